//! Carries messages over TCP, with one connection from each sender to each receiver, opened when it
//! is first needed.
//!
//! After a greeting, each message is sent as its length, its CRC-32 and its bytes. Sending never
//! blocks. When a peer is slow or gone, its queue fills and further messages are dropped, which all
//! the cluster's protocols tolerate.
//!
//! Messages that are queued together are written together. On a busy connection, a message that is
//! not urgent waits briefly for the next urgent one, because sending a packet costs far more than
//! adding bytes to one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::{Buf, Bytes, BytesMut};
use skewproof_control::timing;
use skewproof_security::{Accepted, Connection, Listener, NodeTls};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::message::sign_of_life;
use crate::{hangup, lock};

/// Opens every connection. No HTTP request starts like this, so a web page cannot speak to a node.
const GREETING: [u8; 8] = *b"\0skewprf";
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// A queue holds this much.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// A message of any size counts as at most this much. So one large message fits beside the small ones
/// that are always on their way, and neither has the other dropped.
const MAX_BYTES_COUNTED: usize = MAX_QUEUED_BYTES / 4 * 3;
const MAX_QUEUED_MESSAGES: usize = 4096;
/// Smaller messages are copied together and written with one system call.
const BATCH_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Now,
    Batched,
}

struct Queued {
    message: Bytes,
    urgency: Urgency,
    /// Its share of the queue's bytes, given back when it has been written.
    _room: OwnedSemaphorePermit,
}

struct Peer {
    queue: mpsc::Sender<Queued>,
    room: Arc<Semaphore>,
}

/// The sending side. Its connections run on the runtime in which it was created.
pub struct Outbound {
    runtime: Handle,
    tls: Option<NodeTls>,
    peers: Mutex<BTreeMap<String, Peer>>,
}

impl Outbound {
    /// Creates a sender with no connections yet. With `tls`, it connects only to nodes of the same
    /// cluster.
    pub fn new(tls: Option<NodeTls>) -> Self {
        Self {
            runtime: Handle::current(),
            tls,
            peers: Mutex::default(),
        }
    }

    /// Queues a message for the node at `to`, or drops it if that node's queue is full.
    pub(crate) fn send(&self, to: &str, message: Bytes, urgency: Urgency) {
        let mut peers = lock(&self.peers);
        if peers.get(to).is_none_or(|peer| peer.queue.is_closed()) {
            peers.retain(|_, peer| !peer.queue.is_closed());
            let (queue, receiver) = mpsc::channel(MAX_QUEUED_MESSAGES);
            self.runtime
                .spawn(deliver(to.to_owned(), self.tls.clone(), receiver));
            peers.insert(
                to.to_owned(),
                Peer {
                    queue,
                    room: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
                },
            );
        }
        let Peer { queue, room } = &peers[to];
        let room = room
            .clone()
            .try_acquire_many_owned(message.len().min(MAX_BYTES_COUNTED) as u32);
        let queued = room.map(|_room| Queued {
            message,
            urgency,
            _room,
        });
        if !queued.is_ok_and(|queued| queue.try_send(queued).is_ok()) {
            tracing::debug!("dropped a message: the queue to {to} is full");
        }
    }
}

/// Writes a peer's queue until it has been idle for a while.
async fn deliver(address: String, tls: Option<NodeTls>, mut queue: mpsc::Receiver<Queued>) {
    let (mut connection, mut busy_until) = (None, Instant::now());
    loop {
        let first = match timeout(timing::IDLE_CONNECTION_LIFETIME, queue.recv()).await {
            Ok(Some(first)) => first,
            Ok(None) => return,
            Err(_) => {
                queue.close();
                continue;
            }
        };
        let batch = gather(first, &mut queue, &mut busy_until).await;
        if let Err(error) = write(&address, tls.as_ref(), &mut connection, batch).await {
            tracing::debug!("dropped messages to {address}: {error}");
            connection = None;
            while queue.try_recv().is_ok() {}
            sleep(timing::RECONNECT_PAUSE).await;
        }
    }
}

/// Collects `first` and the queued messages that should be written with it.
async fn gather(
    first: Queued,
    queue: &mut mpsc::Receiver<Queued>,
    busy_until: &mut Instant,
) -> Vec<Queued> {
    let is_urgent = |queued: &Queued| queued.urgency == Urgency::Now;
    let (mut batch, now) = (vec![first], Instant::now());
    while now < *busy_until
        && batch.len() < MAX_QUEUED_MESSAGES
        && !batch.last().is_some_and(is_urgent)
        && let Ok(Some(next)) = timeout_at(now + timing::MAX_LINGER, queue.recv()).await
    {
        batch.push(next);
    }
    batch.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(MAX_QUEUED_MESSAGES));
    if batch.iter().any(is_urgent) {
        *busy_until = now + timing::CONNECTION_BUSY_FOR;
    }
    batch
}

async fn write(
    address: &str,
    tls: Option<&NodeTls>,
    connection: &mut Option<Connection>,
    messages: Vec<Queued>,
) -> io::Result<()> {
    // The peer never writes, so anything to read means that it has closed its end.
    let is_open = |stream: &Connection| {
        stream
            .socket()
            .and_then(|socket| socket.try_read(&mut [0]))
            .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    };
    let stream = match connection.take().filter(is_open) {
        Some(stream) => connection.insert(stream),
        None => connection.insert(connect(address, tls).await?),
    };
    let bytes: usize = messages.iter().map(|it| 8 + it.message.len()).sum();
    let mut batch = Vec::with_capacity(bytes.min(BATCH_BYTES));
    for Queued { message, _room, .. } in messages {
        batch.extend((message.len() as u32).to_le_bytes());
        batch.extend(crc32fast::hash(&message).to_le_bytes());
        if batch.len() + message.len() <= BATCH_BYTES {
            batch.extend_from_slice(&message);
        } else {
            stream
                .write_all_buf(&mut Buf::chain(&batch[..], message))
                .await?;
            batch.clear();
        }
    }
    stream.write_all(&batch).await?;
    stream.flush().await
}

async fn connect(address: &str, tls: Option<&NodeTls>) -> io::Result<Connection> {
    let stream = timeout(timing::CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    // After a partition, TCP's own back-off can outlast it by minutes. So a connection whose data
    // goes unacknowledged for a few seconds is replaced.
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_user_timeout(&stream, 5000)?;
    let mut connection = Connection::to_node(stream, tls).await?;
    connection.write_all(&GREETING).await?;
    Ok(connection)
}

/// Accepts connections for ever, and puts their messages in `inbox`. With `tells_hangups`, it also
/// says when a sender closes one, as the kernel does for a process that dies.
pub async fn listen(mut listener: Listener, inbox: mpsc::Sender<Bytes>, tells_hangups: bool) {
    loop {
        let Accepted {
            connection: stream,
            peer,
            ..
        } = listener.accept().await;
        let inbox = inbox.clone();
        tokio::spawn(async move {
            let mut last = None;
            let note = |message: &Bytes| last = tells_hangups.then(|| message.clone());
            let Err(error) = receive(stream, &inbox, note).await;
            tracing::debug!("the connection from {peer} ended: {error}");
            if matches!(
                error.kind(),
                io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset
            ) && let Some(message) = last.and_then(|last| hangup(&last))
            {
                // Sending fails only if this node is shutting down.
                let _ = inbox.send(message).await;
            }
        });
    }
}

async fn receive(
    stream: Connection,
    inbox: &mpsc::Sender<Bytes>,
    mut note: impl FnMut(&Bytes),
) -> io::Result<Infallible> {
    // Finds the connections of senders that vanished without closing them.
    rustix::net::sockopt::set_socket_keepalive(stream.socket()?, true)?;
    let mut stream = BufReader::with_capacity(16 << 10, stream);
    if stream.read_u64().await?.to_be_bytes() != GREETING {
        return Err(io::Error::other("it is not a node"));
    }
    loop {
        let (length, checksum) = (
            stream.read_u32_le().await? as usize,
            stream.read_u32_le().await?,
        );
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!("a message claims {length} bytes")));
        }
        // Memory grows only as bytes arrive, whatever the length claims.
        let mut message = BytesMut::with_capacity(length.min(1 << 20));
        let mut body = (&mut stream).take(length as u64);
        let mut heard_at = Instant::now();
        while message.len() < length {
            // The sender's pongs wait behind a long message, so its link would seem to be broken.
            if !message.is_empty() && heard_at.elapsed() >= timing::LINK_ROUND {
                heard_at = Instant::now();
                if let Some(pong) = sign_of_life(&message) {
                    inbox.send(pong).await.map_err(io::Error::other)?;
                }
            }
            if body.read_buf(&mut message).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        if crc32fast::hash(&message) != checksum {
            return Err(io::Error::other("a message's checksum is wrong"));
        }
        let message = message.freeze();
        note(&message);
        inbox.send(message).await.map_err(io::Error::other)?;
    }
}

#[cfg(test)]
mod tests {
    use std::error::Error;

    use super::*;
    use crate::Reply;
    use crate::message::{Body, Envelope, MESSAGES};

    #[tokio::test]
    async fn a_message_larger_than_the_queue_is_sent_between_small_ones()
    -> Result<(), Box<dyn Error>> {
        let listener = Listener::from(tokio::net::TcpListener::bind("127.0.0.1:0").await?);
        let (address, outbound) = (listener.address()?.to_string(), Outbound::new(None));
        let (sender, mut inbox) = mpsc::channel(1024);
        tokio::spawn(listen(listener, sender, false));
        let lengths = [1, MAX_QUEUED_BYTES + 1, 2];
        for length in lengths {
            outbound.send(&address, vec![0xff; length].into(), Urgency::Now);
        }
        for length in lengths {
            assert_eq!(inbox.recv().await.map(|it| it.len()), Some(length));
        }
        Ok(())
    }

    #[tokio::test]
    async fn the_sender_of_a_long_message_is_heard_while_it_arrives() -> Result<(), Box<dyn Error>>
    {
        let listener = Listener::from(tokio::net::TcpListener::bind("127.0.0.1:0").await?);
        let mut stream = connect(&listener.address()?.to_string(), None).await?;
        let (sender, mut inbox) = mpsc::channel(1024);
        tokio::spawn(listen(listener, sender, false));
        let message = MESSAGES.encode(&Envelope {
            cluster: None,
            from: "worker:1".into(),
            body: Body::Reply(1, Reply::Refused("x".repeat(10_000))),
        });
        stream.write_u32_le(message.len() as u32).await?;
        stream.write_u32_le(crc32fast::hash(&message)).await?;
        let mut rest = &message[..];
        while inbox.is_empty() && !rest.is_empty() {
            let piece;
            (piece, rest) = rest.split_at(rest.len().min(20));
            stream.write_all(piece).await?;
            sleep(timing::LINK_ROUND / 5).await;
        }
        stream.write_all(rest).await?;
        let mut pongs = 0;
        while let Some(other) = inbox.recv().await.filter(|it| *it != message) {
            let Envelope { from, body, .. } = MESSAGES.decode(&other)?;
            assert!(matches!((&*from, body), ("worker:1", Body::Pong)));
            pongs += 1;
        }
        assert!(pongs > 0);
        Ok(())
    }
}

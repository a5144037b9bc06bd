//! Messages over TCP: one connection from each sender to each receiver, opened when first needed.
//!
//! A message is its length, its CRC-32 and its bytes. Sending never waits: when a peer is slow or
//! gone, its queue fills and further messages are dropped, which every protocol above allows for.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use skewproof_security::{Connection, Listener, NodeTls};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use crate::endpoint::lock;
use crate::message::hangup;

const MOST_MESSAGE_BYTES: usize = 1 << 30;
/// A queue holds this much, or one message of any size.
const MOST_QUEUED_BYTES: usize = 128 << 20;
const MOST_QUEUED_MESSAGES: usize = 4096;
/// Smaller messages are copied together and written with one system call.
const BATCH_BYTES: usize = 64 << 10;
const CONNECT_PATIENCE: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
const IDLE_LIFETIME: Duration = Duration::from_secs(20);

type Queued = (Bytes, OwnedSemaphorePermit);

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
    pub fn new(tls: Option<NodeTls>) -> Self {
        Self {
            runtime: Handle::current(),
            tls,
            peers: Mutex::default(),
        }
    }

    pub fn send(&self, to: &str, message: Bytes) {
        let mut peers = lock(&self.peers);
        if peers.get(to).is_none_or(|peer| peer.queue.is_closed()) {
            peers.retain(|_, peer| !peer.queue.is_closed());
            let (queue, receiver) = mpsc::channel(MOST_QUEUED_MESSAGES);
            self.runtime
                .spawn(deliver(to.to_owned(), self.tls.clone(), receiver));
            peers.insert(
                to.to_owned(),
                Peer {
                    queue,
                    room: Arc::new(Semaphore::new(MOST_QUEUED_BYTES)),
                },
            );
        }
        let Peer { queue, room } = &peers[to];
        let room = room
            .clone()
            .try_acquire_many_owned(message.len().min(MOST_QUEUED_BYTES) as u32);
        if !room.is_ok_and(|room| queue.try_send((message, room)).is_ok()) {
            tracing::debug!("dropped a message: the queue to {to} is full");
        }
    }
}

/// Writes a peer's queue until it has been idle for a while.
async fn deliver(address: String, tls: Option<NodeTls>, mut queue: mpsc::Receiver<Queued>) {
    let mut connection = None;
    loop {
        let first = match timeout(IDLE_LIFETIME, queue.recv()).await {
            Ok(Some(first)) => first,
            Ok(None) => return,
            Err(_) => {
                queue.close();
                continue;
            }
        };
        if let Err(error) = write(&address, tls.as_ref(), &mut connection, first, &mut queue).await
        {
            tracing::debug!("dropped messages to {address}: {error}");
            connection = None;
            while queue.try_recv().is_ok() {}
            sleep(RECONNECT_PAUSE).await;
        }
    }
}

async fn write(
    address: &str,
    tls: Option<&NodeTls>,
    connection: &mut Option<Connection>,
    first: Queued,
    queue: &mut mpsc::Receiver<Queued>,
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
    let mut batch = Vec::with_capacity(8 + first.0.len().min(BATCH_BYTES));
    let mut next = Some(first);
    while let Some((message, _room)) = next {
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
        next = queue.try_recv().ok();
    }
    stream.write_all(&batch).await?;
    stream.flush().await
}

async fn connect(address: &str, tls: Option<&NodeTls>) -> io::Result<Connection> {
    let stream = timeout(CONNECT_PATIENCE, TcpStream::connect(address)).await??;
    // After a partition, TCP's own back-off can outlast it by minutes. So a connection whose data
    // goes unacknowledged for a few seconds is replaced.
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_user_timeout(&stream, 5000)?;
    Connection::to_node(stream, tls).await
}

/// Accepts connections for ever, and puts their messages in `inbox`. With `tells_hangups`, it also
/// says when a sender closes one, as the kernel does for a process that dies.
pub async fn listen(mut listener: Listener, inbox: mpsc::Sender<Bytes>, tells_hangups: bool) {
    loop {
        let (stream, peer) = listener.accept().await;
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
                // A node that has ended needs no news.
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
    loop {
        let (length, checksum) = (
            stream.read_u32_le().await? as usize,
            stream.read_u32_le().await?,
        );
        if length > MOST_MESSAGE_BYTES {
            return Err(io::Error::other(format!("a message claims {length} bytes")));
        }
        // Memory grows only as bytes arrive, whatever the length claims.
        let mut message = BytesMut::with_capacity(length.min(1 << 20));
        let mut body = (&mut stream).take(length as u64);
        while message.len() < length {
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

//! The client of the embedded log, with a pool of connections for each topic.
//!
//! A request is sent at most once, and a connection is reused only after its whole reply has been
//! read. A caller may stop waiting for a reply, for example because it has already read its entry
//! back from the log. A later caller then reads and discards that reply before reusing the
//! connection.
//!
//! The client spawns no task, and its idle connections belong to no runtime. Threads that have
//! separate runtimes can therefore share one client.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use skewproof_security::{Connection, NodeTls, Parked};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{
    reader::PartitionFollower,
    store::Label,
    wire::{self, Reply, Request},
};
use crate::{
    Damage, Log, LogError, Partition, REQUEST_TIMEOUT, Reader, Topic, check_size,
    damage::DamageList, lock,
};

const CONNECTIONS_PER_TOPIC: usize = 64;
const MAX_ABANDONED: usize = 8;
pub const RECONNECT_PAUSE: Duration = Duration::from_millis(25);

/// How to reach the server.
#[derive(Clone)]
pub struct Server {
    pub address: String,
    tls: Option<NodeTls>,
}

pub struct Client {
    server: Server,
    label: Label,
    pools: [Pool; Topic::ALL.len()],
    damage: Arc<DamageList>,
}

struct Pool {
    slots: Semaphore,
    idle: Mutex<Vec<Parked>>,
    /// Connections whose callers stopped waiting. Each has sent a whole request, and none of its
    /// reply has been read.
    abandoned: Mutex<Vec<Parked>>,
}

/// A connection that is waiting for a reply. If this is dropped, the connection is added to its
/// pool's abandoned ones.
struct Awaiting<'a> {
    socket: Option<Connection>,
    pool: &'a Pool,
}

impl Awaiting<'_> {
    async fn reply(mut self) -> io::Result<(Connection, Reply)> {
        let first = match &mut self.socket {
            Some(socket) => socket.read_u8().await,
            None => Err(io::ErrorKind::NotConnected.into()),
        };
        let mut socket = self.socket.take().ok_or(io::ErrorKind::NotConnected)?;
        let reply = receive(&mut AsyncReadExt::chain(&[first?][..], &mut socket)).await?;
        Ok((socket, reply))
    }
}

impl Drop for Awaiting<'_> {
    fn drop(&mut self) {
        if let Some(Ok(parked)) = self.socket.take().map(Connection::park) {
            let mut abandoned = lock(&self.pool.abandoned);
            if abandoned.len() == MAX_ABANDONED {
                abandoned.remove(0);
            }
            abandoned.push(parked);
        }
    }
}

impl Client {
    pub async fn connect(address: &str, tls: Option<NodeTls>) -> Result<Self, LogError> {
        let server = Server {
            address: address.to_owned(),
            tls,
        };
        let (_, label) =
            with_timeout(address, async { Ok(dial_until_answered(&server).await) }).await?;
        Ok(Self {
            server,
            label,
            damage: Arc::default(),
            pools: Topic::ALL.map(|_| Pool {
                slots: Semaphore::new(CONNECTIONS_PER_TOPIC),
                idle: Mutex::default(),
                abandoned: Mutex::default(),
            }),
        })
    }

    async fn call(&self, topic: Topic, request: Request, entry: &[u8]) -> Result<Reply, LogError> {
        let pool = &self.pools[topic as usize];
        with_timeout(&self.server.address, async {
            let _slot = pool.slots.acquire().await;
            pool.reclaim().await;
            let mut socket = match pool.take_open() {
                Some(socket) => socket.resume()?,
                None => self.dial().await?,
            };
            let request = wire::encode(&request)?;
            let mut message = Buf::chain(request.as_slice(), entry);
            socket.write_all_buf(&mut message).await?;
            socket.flush().await?;
            let socket = Some(socket);
            let (socket, reply) = Awaiting { socket, pool }.reply().await?;
            lock(&pool.idle).extend(socket.park());
            Ok(reply)
        })
        .await
    }

    async fn dial(&self) -> Result<Connection, LogError> {
        let (socket, label) = dial_until_answered(&self.server).await;
        if label.identity != self.label.identity {
            let reason = format!(
                "another log has replaced the one at {}",
                self.server.address
            );
            return Err(LogError::Corrupt(reason));
        }
        Ok(socket)
    }
}

impl Pool {
    /// Makes an abandoned connection idle, if its reply has come.
    async fn reclaim(&self) {
        let answered = lock(&self.abandoned)
            .extract_if(.., |parked| !parked.is_quiet())
            .next();
        if let Some(Ok(mut socket)) = answered.map(Parked::resume)
            && let Ok(Ok(_)) = timeout(RECONNECT_PAUSE, receive(&mut socket)).await
        {
            lock(&self.idle).extend(socket.park());
        }
    }

    /// An idle connection that the server has not closed.
    fn take_open(&self) -> Option<Parked> {
        std::iter::from_fn(|| lock(&self.idle).pop()).find(Parked::is_quiet)
    }
}

#[async_trait]
impl Log for Client {
    fn partitions(&self, topic: Topic) -> u32 {
        self.label.partitions.of(topic)
    }

    fn is_end_certain(&self) -> bool {
        true
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        check_size(&bytes, self.max_entry_bytes())?;
        let request = Request::Append {
            partition,
            length: bytes.len() as u32,
            checksum: crc32fast::hash(&bytes),
        };
        match self.call(partition.topic, request, &bytes).await? {
            Reply::Appended(offset) => Ok(Some(offset)),
            other => Err(other.into_error()),
        }
    }

    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        self.label.partitions.check(partition)?;
        let follower = PartitionFollower::new(&self.server, self.label.identity, partition, from);
        Ok(follower.into_reader(self.damage.clone()))
    }

    async fn damage(&self) -> Vec<Damage> {
        let is_gone = |Damage {
                           partition, offset, ..
                       }| async move {
            let mut follower =
                PartitionFollower::new(&self.server, self.label.identity, partition, offset);
            let read = timeout(REQUEST_TIMEOUT, follower.next()).await;
            matches!(read, Ok(Ok(_) | Err(LogError::Missing { .. })))
        };
        self.damage.review(is_gone).await
    }

    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        let request = Request::Bounds(partition);
        match self.call(partition.topic, request, &[]).await? {
            Reply::Bounds(bounds) => Ok(bounds),
            other => Err(other.into_error()),
        }
    }

    async fn place(&self) -> Result<u64, LogError> {
        match self.call(Topic::Control, Request::Place, &[]).await? {
            Reply::Place(place) => Ok(place),
            other => Err(other.into_error()),
        }
    }

    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        let request = Request::Trim { partition, before };
        match self.call(partition.topic, request, &[]).await? {
            Reply::Trimmed => Ok(()),
            other => Err(other.into_error()),
        }
    }
}

pub async fn dial(server: &Server) -> Result<(Connection, Label), LogError> {
    let socket = TcpStream::connect(&server.address).await?;
    let mut socket = Connection::to_node(socket, server.tls.as_ref()).await?;
    socket.write_all(wire::GREETING).await?;
    socket.flush().await?;
    match receive(&mut socket).await? {
        Reply::Label(label) => Ok((socket, label)),
        other => Err(other.into_error()),
    }
}

async fn dial_until_answered(server: &Server) -> (Connection, Label) {
    loop {
        match dial(server).await {
            Ok(answer) => return answer,
            Err(error) => tracing::debug!(address = server.address, %error, "cannot reach the log"),
        }
        sleep(RECONNECT_PAUSE).await;
    }
}

pub async fn receive(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Reply> {
    let mut body = vec![0; socket.read_u16_le().await?.into()];
    socket.read_exact(&mut body).await?;
    wire::decode(&body)
}

pub async fn with_timeout<T>(
    address: &str,
    work: impl Future<Output = Result<T, LogError>>,
) -> Result<T, LogError> {
    let silent =
        |_| LogError::Unavailable(format!("no answer from {address} in {REQUEST_TIMEOUT:?}"));
    timeout(REQUEST_TIMEOUT, work).await.map_err(silent)?
}

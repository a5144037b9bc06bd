//! Serves the file log, with a thread for each connection.
//!
//! Connections share nothing but the store, and hold none of its locks while they use the network.
//! So a paused client stalls only its own thread, until a timeout drops it. Readers are fed from
//! the files (by the kernel, without TLS), and cost no memory however far behind they are.

use std::{
    io::{self, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
    path::Path,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use skewproof_security::{Blocking, Connection, Listener};

use super::{
    ledger::Run,
    store::Store,
    wire::{self, Reply, Request},
};
use crate::{LogError, MAX_ENTRY_BYTES, Partition, Partitions};

const MAX_CONNECTIONS: usize = 4096;
const COPY_BYTES: usize = 64 << 10;
/// A connection keeps the memory of an entry up to this size for the next, since fresh pages are dear.
const REUSED_BYTES: usize = 2 << 20;
const SILENCE_LIMIT: Duration = Duration::from_secs(60);

/// Serves the file log in `dir`, creating it with `partitions` if it is new.
///
/// Returns only if the log cannot be opened: [`LogError::Unavailable`] while another server has it.
/// Dropping the future closes every connection, and unlocks the directory within a second or two.
pub async fn serve(
    dir: impl AsRef<Path>,
    partitions: Partitions,
    listener: impl Into<Listener>,
) -> Result<(), LogError> {
    let dir = dir.as_ref().to_owned();
    tracing::info!(dir = %dir.display(), "the embedded log is fsynced but not replicated");
    let opening = tokio::task::spawn_blocking(move || Store::open(&dir, partitions));
    let store = Arc::new(opening.await.map_err(io::Error::other)??);
    let mut connections = Connections(Vec::new());
    let mut listener = listener.into();
    loop {
        let connection = listener.accept().await.connection;
        if let Err(error) = connections.admit(connection, &store) {
            tracing::warn!(%error, "the log cannot take a connection");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

struct Connections(Vec<Weak<TcpStream>>);

impl Connections {
    fn admit(&mut self, connection: Connection, store: &Arc<Store>) -> io::Result<()> {
        self.0.retain(|socket| socket.strong_count() > 0);
        if self.0.len() >= MAX_CONNECTIONS {
            return Err(io::Error::other("too many connections"));
        }
        let connection = connection.into_blocking()?;
        let socket = &connection.socket;
        socket.set_read_timeout(Some(SILENCE_LIMIT))?;
        socket.set_write_timeout(Some(SILENCE_LIMIT))?;
        self.0.push(Arc::downgrade(socket));
        let store = store.clone();
        let builder = thread::Builder::new().name("log-connection".into());
        builder.spawn(move || {
            if let Err(error) = serve_connection(&store, connection) {
                tracing::debug!(%error, "a connection to the log ended");
            }
        })?;
        Ok(())
    }
}

impl Drop for Connections {
    fn drop(&mut self) {
        for socket in self.0.iter().filter_map(Weak::upgrade) {
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}

fn serve_connection(store: &Store, connection: Blocking) -> io::Result<()> {
    let mut incoming = BufReader::new(connection);
    if take(&mut incoming, wire::GREETING.len())? != wire::GREETING {
        return Err(io::Error::other("not a client of this log"));
    }
    send(incoming.get_mut(), &Reply::Label(store.label))?;
    let mut buffer = BytesMut::new();
    loop {
        let mut length = [0; 2];
        incoming.read_exact(&mut length)?;
        let request = take(&mut incoming, u16::from_le_bytes(length).into())?;
        let reply = match wire::decode(&request)? {
            Request::Append {
                partition,
                length,
                checksum,
            } => {
                let entry = take_entry(&mut incoming, length as usize, &mut buffer)?;
                if crc32fast::hash(&entry) != checksum {
                    tracing::warn!("an entry for {partition} was damaged on its way to the log");
                    return Err(io::Error::other("an entry fails its checksum"));
                }
                store.append(partition, entry).map(Reply::Appended)
            }
            Request::Place => Ok(Reply::Place(store.place)),
            Request::Bounds(partition) => {
                let ledger = store.ledger(partition);
                ledger.map(|ledger| Reply::Bounds(ledger.bounds()))
            }
            Request::Trim { partition, before } => store.ledger(partition).and_then(|ledger| {
                ledger.trim(before)?;
                Ok(Reply::Trimmed)
            }),
            Request::Follow { partition, from } => {
                Err(feed(store, incoming.get_mut(), partition, from)?)
            }
        };
        send(incoming.get_mut(), &reply.unwrap_or_else(Reply::Failed))?;
    }
}

/// Sends a partition's records until the connection fails, or there is a reason to tell the reader.
fn feed(
    store: &Store,
    socket: &mut Blocking,
    partition: Partition,
    from: u64,
) -> io::Result<LogError> {
    let ledger = store.ledger(partition);
    let (ledger, mut cursor) = match ledger.and_then(|ledger| Ok((ledger, ledger.find(from)?))) {
        Ok(start) => start,
        Err(reason) => return Ok(reason),
    };
    send(socket, &Reply::Following { link: cursor.link })?;
    loop {
        match ledger.run_after(cursor, wire::HEARTBEAT) {
            Ok(None) => send(socket, &Reply::Records(0))?,
            Ok(Some(Run { file, from, to })) => {
                send(socket, &Reply::Records(to.offset - from.offset))?;
                let mut position = from.position;
                while position < to.position {
                    position += send_some(socket, &file, to.position - position)?;
                }
                cursor = to;
            }
            Err(reason) => return Ok(reason),
        }
    }
}

/// Sends up to `bytes` from the file's position, and at least one.
fn send_some(socket: &mut Blocking, file: &std::fs::File, bytes: u64) -> io::Result<u64> {
    let sent = match socket.is_plain() {
        #[cfg(target_os = "linux")]
        true => rustix::fs::sendfile(&socket.socket, file, None, bytes as usize)? as u64,
        _ => io::copy(
            &mut BufReader::with_capacity(COPY_BYTES, file.take(bytes)),
            socket,
        )?,
    };
    if sent == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(sent)
}

fn send(socket: &mut Blocking, reply: &Reply) -> io::Result<()> {
    socket.write_all(&wire::encode(reply)?)
}

fn take_entry(incoming: &mut impl Read, length: usize, buffer: &mut BytesMut) -> io::Result<Bytes> {
    if length > REUSED_BYTES {
        return take(incoming, length).map(Bytes::from);
    }
    buffer.resize(length, 0);
    incoming.read_exact(buffer)?;
    Ok(buffer.split().freeze())
}

fn take(incoming: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    if length > MAX_ENTRY_BYTES {
        return Err(io::Error::other("an entry is over the limit"));
    }
    let mut bytes = vec![0; length];
    incoming.read_exact(&mut bytes)?;
    Ok(bytes)
}

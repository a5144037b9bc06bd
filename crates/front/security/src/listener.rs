//! Accepts connections, and passes on only those that have completed their handshake.
//!
//! Handshakes run concurrently, so a peer that connects and sends nothing delays no other
//! connection and occupies no thread. Such a peer is a stranger to the [`ConnectionLimits`], which
//! expel it in time.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{Acceptor, Connection, ConnectionLimits, Place};

/// Connections that may wait to be accepted. Thousands of clients or workers can come at once.
const BACKLOG: u32 = 4096;
const ERROR_PAUSE: Duration = Duration::from_millis(50);
/// A node with the wrong certificate retries many times a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Listens at `address`, even if a process that has just ended did.
pub fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

/// A listening socket, with TLS or without.
pub struct Listener {
    socket: TcpListener,
    tls: Option<Acceptor>,
    limits: ConnectionLimits,
    handshakes: JoinSet<Result<Accepted, (SocketAddr, io::Error)>>,
    next_warning: Instant,
}

/// A connection that has passed any TLS handshake.
pub struct Accepted {
    /// The connection.
    pub connection: Connection,
    /// Where it comes from.
    pub peer: SocketAddr,
    /// Its place within the limits. A port for nodes drops this, since nodes are not limited.
    pub place: Place,
}

impl Listener {
    /// Listens on `socket`, and limits only the strangers.
    pub fn new(socket: TcpListener, tls: Option<Acceptor>) -> Self {
        Self::limited(socket, tls, ConnectionLimits::new(0))
    }

    /// Listens on `socket` under `limits`, which it may share with other listeners.
    pub fn limited(socket: TcpListener, tls: Option<Acceptor>, limits: ConnectionLimits) -> Self {
        Self {
            socket,
            tls,
            limits,
            handshakes: JoinSet::new(),
            next_warning: Instant::now(),
        }
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The next connection, however many errors come first. Cancel-safe.
    pub async fn accept(&mut self) -> Accepted {
        loop {
            let next = async {
                self.limits.make_room().await;
                self.socket.accept().await
            };
            let (socket, peer) = tokio::select! {
                Some(done) = self.handshakes.join_next() => {
                    match done {
                        Ok(Ok(accepted)) => return accepted,
                        Ok(Err((peer, error))) => self.refused(peer, &error),
                        Err(error) => tracing::warn!("a handshake broke off: {error}"),
                    }
                    continue;
                }
                accepted = next => {
                    match accepted {
                        Ok(accepted) => accepted,
                        Err(error) => {
                            tracing::warn!("cannot accept a connection: {error}");
                            tokio::time::sleep(ERROR_PAUSE).await;
                            continue;
                        }
                    }
                }
            };
            // This fails only on a connection that has already gone.
            let _ = socket.set_nodelay(true);
            let place = self.limits.arrive();
            let Some(tls) = self.tls.clone() else {
                let connection = Connection::plain(socket);
                return Accepted {
                    connection,
                    peer,
                    place,
                };
            };
            self.handshakes.spawn(async move {
                let connection = tokio::select! {
                    connection = Connection::accept(socket, &tls) => connection,
                    () = place.expelled() => Err(io::ErrorKind::TimedOut.into()),
                };
                Ok(Accepted {
                    connection: connection.map_err(|error| (peer, error))?,
                    peer,
                    place,
                })
            });
        }
    }

    fn refused(&mut self, peer: SocketAddr, error: &io::Error) {
        // Other kinds come from port checks and from peers that died.
        if error.kind() == io::ErrorKind::InvalidData && Instant::now() >= self.next_warning {
            tracing::warn!("TLS with {peer} failed: {error}");
            self.next_warning = Instant::now() + WARNING_INTERVAL;
        }
    }
}

impl From<TcpListener> for Listener {
    fn from(socket: TcpListener) -> Self {
        Self::new(socket, None)
    }
}

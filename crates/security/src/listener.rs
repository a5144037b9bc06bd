//! Accepts connections, and hands on only those that have passed their handshake.
//!
//! Handshakes run side by side, so a stranger who says nothing delays nobody and costs no thread.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{Acceptor, Connection};

/// Connections that may wait to be accepted. Thousands of clients or workers can come at once.
const BACKLOG: u32 = 4096;
/// Further connections wait in the kernel's queue.
const MOST_HANDSHAKES: usize = 4096;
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
    handshakes: JoinSet<(io::Result<Connection>, SocketAddr)>,
    next_warning: Instant,
}

impl Listener {
    /// Listens on `socket`.
    pub fn new(socket: TcpListener, tls: Option<Acceptor>) -> Self {
        Self {
            socket,
            tls,
            handshakes: JoinSet::new(),
            next_warning: Instant::now(),
        }
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The next connection and its peer, however many errors come first. Cancel-safe.
    pub async fn accept(&mut self) -> (Connection, SocketAddr) {
        loop {
            let (socket, peer) = tokio::select! {
                Some(done) = self.handshakes.join_next() => {
                    match done {
                        Ok((Ok(connection), peer)) => return (connection, peer),
                        Ok((Err(error), peer)) => self.refused(peer, &error),
                        Err(error) => tracing::warn!("a handshake broke off: {error}"),
                    }
                    continue;
                }
                accepted = self.socket.accept(), if self.handshakes.len() < MOST_HANDSHAKES => {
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
            let Some(tls) = self.tls.clone() else {
                return (Connection::plain(socket), peer);
            };
            self.handshakes
                .spawn(async move { (Connection::accept(socket, &tls).await, peer) });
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

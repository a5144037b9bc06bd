//! Accepts connections and speaks version 3 of PostgreSQL's protocol on each.

mod connection;
mod copy;
mod extended;
mod frontend;
mod login;
mod numeric;
mod socket;
mod startup;
mod values;

use std::io;
use std::time::Duration;

use skewproof_cluster::Client;
use skewproof_query::SqlError;
use skewproof_security::Gate;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use self::socket::Socket;
use self::startup::Registry;
use crate::adhoc::Engine;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(30);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Why a message was not carried out.
enum Failure {
    /// The client is told, and the session goes on.
    Statement(SqlError),
    Connection(io::Error),
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self::Statement(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

/// Serves SQL clients for ever: any, or those that pass `gate`. Dropping the future closes their connections.
pub async fn serve(listener: TcpListener, client: Client, gate: Option<Gate>) -> io::Result<()> {
    let engine = Engine::start(&client)?;
    let registry = Registry::default();
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => {
                let served = attend(
                    stream,
                    client.clone(),
                    engine.clone(),
                    registry.clone(),
                    gate.clone(),
                );
                connections.spawn(async move {
                    if let Err(error) = served.await {
                        tracing::debug!(%peer, %error, "a SQL connection ended");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a SQL connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn attend(
    stream: TcpStream,
    client: Client,
    engine: Engine,
    registry: Registry,
    gate: Option<Gate>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let handshake = startup::handshake(Socket::new(stream), &registry, gate.as_ref());
    let Some(admitted) = tokio::time::timeout(HANDSHAKE_LIMIT, handshake).await?? else {
        return Ok(());
    };
    let known = gate.zip(admitted.user.clone());
    let session = connection::run(admitted, client, engine);
    let Some((gate, user)) = known else {
        return session.await;
    };
    tokio::select! {
        biased;
        () = gate.users.revoked(user) => Err(io::ErrorKind::PermissionDenied.into()),
        outcome = session => outcome,
    }
}

//! Accepts connections and speaks version 3 of PostgreSQL's protocol on each.

mod connection;
mod copy;
mod copy_in;
mod copy_rows;
mod cursor;
mod expected;
mod extended;
mod frontend;
mod hang_ups;
mod login;
mod numeric;
mod report;
mod socket;
mod startup;
mod trees;
mod type_lookup;
mod values;

use std::io;

use skewproof_gateway::{Client, Submission};
use skewproof_query::SqlError;
use skewproof_security::{Accepted, ConnectionLimits, Gate, Listener};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use self::socket::Socket;

pub(crate) use self::expected::ExpectedColumns;
pub(crate) use self::values::{modifier_of, type_layout};
use crate::engine::Engine;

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
pub async fn serve(
    listener: TcpListener,
    client: Client,
    gate: Option<Gate>,
    limits: ConnectionLimits,
) -> io::Result<()> {
    let engine = Engine::start()?;
    if let Some(users) = gate.as_ref().map(|it| it.users.clone()) {
        client.find_owners_with(move |name| {
            let unknown = || {
                skewproof_query::SqlError::new("42704", format!("user \"{name}\" does not exist"))
            };
            let user = users.named(name).ok_or_else(unknown)?;
            Ok((!user.rights.administer).then(|| crate::session::owner(&user.name, &user.rights)))
        });
    }
    // This protocol starts TLS only after a greeting, so the listener leaves that to `startup`.
    let mut listener = Listener::limited(listener, None, limits);
    let mut connections = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        let peer = accepted.peer;
        let served = attend(accepted, client.clone(), engine.clone(), gate.clone());
        connections.spawn(async move {
            if let Err(error) = served.await {
                tracing::debug!(%peer, %error, "a SQL connection ended");
            }
        });
        while connections.try_join_next().is_some() {}
    }
}

async fn attend(
    accepted: Accepted,
    client: Client,
    engine: Engine,
    gate: Option<Gate>,
) -> io::Result<()> {
    let connection = hang_ups::Watched::new(accepted.connection);
    let (caller, soundings) = connection.watch();
    let submission = Submission::watching(caller);
    let (socket, place) = (Socket::new(connection), accepted.place);
    let admitted = tokio::select! {
        admitted = startup::handshake(socket, &place, &client, gate.as_ref()) => admitted?,
        () = place.expelled() => return Err(io::ErrorKind::TimedOut.into()),
    };
    let Some(mut admitted) = admitted else {
        return Ok(());
    };
    admitted.socket.soundings = Some(soundings);
    let known = gate.zip(admitted.user.clone());
    let session = connection::run(admitted, accepted.peer, client, engine, submission);
    let Some((gate, user)) = known else {
        return session.await;
    };
    tokio::select! {
        biased;
        () = gate.users.revoked(user) => Err(io::ErrorKind::PermissionDenied.into()),
        outcome = session => outcome,
    }
}

//! Carries a SCRAM exchange in PostgreSQL's messages.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use pgwire::messages::startup::Authentication;
use skewproof_query::SqlError;
use skewproof_security::{Scram, User, Users};

use super::Failure;
use super::socket::Socket;

/// The user called `name`, once the client has proved its password. Every failure reads the same.
pub(super) async fn log_in(
    socket: &mut Socket,
    users: &Users,
    name: &str,
) -> Result<Arc<User>, Failure> {
    let refused = || {
        let message = format!("password authentication failed for user \"{name}\"");
        SqlError::new("28P01", message)
    };
    let offer = Authentication::SASL(vec![Scram::MECHANISM.into()]);
    let reply = ask(socket, offer).await?;
    let first = reply.as_deref().and_then(first_message);
    let (scram, user) = first
        .and_then(|first| users.challenge(name, first))
        .ok_or_else(refused)?;

    let challenge = Authentication::SASLContinue(scram.challenge().to_owned().into());
    let reply = ask(socket, challenge).await?;
    let signature = reply.and_then(|proof| scram.verify(str::from_utf8(&proof).ok()?));
    let signature = signature.ok_or_else(refused)?;
    socket.send(Authentication::SASLFinal(signature.into()));
    Ok(user)
}

/// The client's reply, if it is a part of the exchange.
async fn ask(socket: &mut Socket, question: Authentication) -> Result<Option<Bytes>, Failure> {
    socket.send(question);
    socket.flush().await?;
    let (tag, body) = socket.short_message().await?;
    Ok((tag == b'p').then_some(body))
}

/// A first reply is the mechanism's name, a zero, a length, and the mechanism's own message.
fn first_message(reply: &[u8]) -> Option<&str> {
    let named = reply.strip_prefix(Scram::MECHANISM.as_bytes())?;
    let mut rest = named.strip_prefix(b"\0")?;
    let length = rest.try_get_u32().ok()? as usize;
    str::from_utf8(rest)
        .ok()
        .filter(|text| text.len() == length)
}

//! The handshake.
//!
//! Everything that decides who may connect belongs in [`handshake`]: with a gate, a client must
//! start TLS and then log in. A request to cancel needs only its session's secret, as in PostgreSQL.

use std::io;
use std::sync::Arc;

use pgwire::messages::startup::{Authentication, NegotiateProtocolVersion};
use skewproof_gateway::Client;
use skewproof_query::SqlError;
use skewproof_security::{Gate, Place, User};

use super::frontend::Greeting;
use super::socket::Socket;
use super::{Failure, login};

const PROTOCOL_3_0: i32 = 3 << 16;

/// A client that has been let in.
pub(super) struct Admitted {
    pub socket: Socket,
    pub parameters: Vec<(String, String)>,
    /// `None` where security is off.
    pub user: Option<Arc<User>>,
}

/// Greets a client. `None` if it came only to cancel, or was refused.
pub(super) async fn handshake(
    mut socket: Socket,
    place: &Place,
    client: &Client,
    gate: Option<&Gate>,
) -> io::Result<Option<Admitted>> {
    // The gate, until the client has started TLS.
    let mut unmet = gate;
    let refusal = loop {
        match (Greeting::decode(socket.greeting().await?), unmet) {
            (Ok(Greeting::Tls), Some(gate)) => {
                socket = socket.encrypt(&gate.tls).await?;
                unmet = None;
            }
            (Ok(Greeting::Tls | Greeting::Gss), _) => {
                socket.decline_encryption();
                socket.flush().await?;
            }
            (Ok(Greeting::Cancel { process, secret }), _) => {
                client.cancel_by_secret(process, secret);
                return Ok(None);
            }
            (Ok(Greeting::Start { .. }), Some(_)) => {
                break SqlError::new("28000", "this server accepts only TLS connections");
            }
            (
                Ok(Greeting::Start {
                    minor_version,
                    parameters,
                }),
                None,
            ) => {
                let user = match start(&mut socket, minor_version, &parameters, gate).await {
                    Ok(user) => user,
                    Err(Failure::Statement(refusal)) => break refusal,
                    Err(Failure::Connection(error)) => return Err(error),
                };
                if let Err(refusal) = place.admit(user.as_deref()) {
                    break SqlError::new("53300", refusal.to_string());
                }
                return Ok(Some(Admitted {
                    socket,
                    parameters,
                    user,
                }));
            }
            (Err(error), _) => break error,
        }
    };
    socket.report("FATAL", &refusal);
    socket.flush().await?;
    Ok(None)
}

/// Settles the protocol's version, and who the client is.
async fn start(
    socket: &mut Socket,
    minor_version: u16,
    parameters: &[(String, String)],
    gate: Option<&Gate>,
) -> Result<Option<Arc<User>>, Failure> {
    let names = parameters.iter().map(|(name, _)| name);
    let extensions: Vec<_> = names
        .filter(|name| name.starts_with("_pq_."))
        .cloned()
        .collect();
    if minor_version > 0 || !extensions.is_empty() {
        socket.send(NegotiateProtocolVersion::new(PROTOCOL_3_0, extensions));
    }
    let claimed = parameters.iter().rfind(|(name, _)| name == "user");
    let claimed = claimed.map_or("", |(_, value)| value);
    let user = match gate {
        Some(gate) => Some(login::log_in(socket, &gate.users, claimed).await?),
        None => None,
    };
    socket.send(Authentication::Ok);
    Ok(user)
}

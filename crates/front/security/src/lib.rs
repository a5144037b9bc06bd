//! Who may connect, and what they may do. `docs/operating/security.md` is the operator's side of it.
//!
//! A folder of [`Credentials`] secures a node. Nodes know each other by certificates from the
//! cluster's own authority, and trust each other fully. Clients know a gateway by the same
//! certificate, and it knows them by a [`Token`], which carries [`Rights`].
//!
//! The crate depends on no other part of Skewproof. Start with `credentials.rs`, and then read
//! `tls.rs` for nodes and `users.rs` for clients.

mod connection;
mod credentials;
mod issue;
mod limits;
mod listener;
mod probe;
mod rights;
mod scram;
mod secret;
mod tls;
mod users;
mod wire;

pub use connection::{Blocking, Connection, Parked};
pub use credentials::{Credentials, Gate};
pub use limits::{ConnectionLimits, Place, TooManyConnections};
pub use listener::{Accepted, Listener, bind};
pub use probe::{Pems, answers_over_tls};
pub use rights::{Action, Forbidden, Rights, ViewQuota};
pub use scram::Scram;
pub use secret::Token;
pub use tls::{Acceptor, Connector, NodeTls};
pub use users::{User, Users};

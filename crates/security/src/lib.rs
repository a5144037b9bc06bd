//! Who may connect, and what they may do. `docs/security.md` is the operator's side of it.
//!
//! A folder of [`Credentials`] secures a node. Nodes know each other by certificates from the
//! cluster's own authority, and trust each other fully. Clients know a gateway by the same
//! certificate, and it knows them by a [`Token`], which carries [`Rights`].

mod connection;
mod credentials;
mod issue;
mod listener;
mod rights;
mod scram;
mod secret;
mod tls;
mod users;
mod wire;

pub use connection::{Blocking, Connection, Parked};
pub use credentials::{Credentials, Gate};
pub use listener::{Listener, bind};
pub use rights::{Action, Forbidden, Rights};
pub use scram::Scram;
pub use secret::Token;
pub use tls::{Acceptor, Connector, NodeTls};
pub use users::{User, Users};

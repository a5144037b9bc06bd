//! Where a cluster listens, as its `cluster.json` says, and how to be let in.

use std::ops::Deref;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use skewproof_producer::Gateways;
use skewproof_security::{Connector, Credentials, Token};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config, NoTls};

const TOKEN_VARIABLE: &str = "SKEWPROOF_TOKEN";
/// PostgreSQL's request for TLS: its length and its code.
const TLS_REQUEST: u64 = 8 << 32 | 80_877_103;

/// A running cluster's addresses.
#[derive(Clone, Debug, Deserialize)]
pub struct Endpoints {
    /// A PostgreSQL URL for each gateway.
    pub sql: Vec<String>,
    /// An HTTP URL for each gateway.
    pub http: Vec<String>,
    /// Its processes, if `up` started them.
    #[serde(default)]
    pub nodes: Vec<Node>,
    /// The folder with its `ca.pem`, if it is secured.
    #[serde(default)]
    pub credentials: Option<PathBuf>,
}

/// What a client of a secured cluster needs.
pub struct Access {
    /// Checks the gateways.
    pub tls: Connector,
    pub(crate) token: Token,
}

impl Access {
    /// That of the user whose token is in the environment, who trusts the authority in a `ca.pem`.
    pub fn of_user(authority: &Path) -> Result<Self> {
        let token = std::env::var(TOKEN_VARIABLE)
            .with_context(|| format!("{TOKEN_VARIABLE} is not set"))?;
        Ok(Self {
            tls: Connector::trusting(authority)?,
            token: token.into(),
        })
    }

    /// That of whoever can read the gateways' key.
    pub fn of_node(folder: &Credentials) -> Result<Self> {
        Ok(Self {
            tls: folder.connector()?,
            token: folder.node_token()?,
        })
    }
}

/// One process of a cluster.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    /// Its name.
    pub id: String,
    /// What it does.
    pub role: String,
    /// Its process id on its own host.
    #[serde(default)]
    pub pid: Option<u32>,
    /// What started it.
    #[serde(default)]
    pub command: Vec<String>,
}

impl Node {
    /// Its process id, if that process is running on this host.
    pub fn local_pid(&self) -> Option<u32> {
        let command = std::fs::read_to_string(format!("/proc/{}/cmdline", self.pid?)).ok()?;
        let arguments = command.split_terminator('\0').skip(1);
        let is_same = self.command.len() > 1 && arguments.eq(&self.command[1..]);
        self.pid.filter(|_| is_same)
    }
}

impl Endpoints {
    /// Reads a `cluster.json`.
    pub fn read(path: &Path) -> Result<Self> {
        let reading = || format!("reading {}", path.display());
        let text = std::fs::read(path).with_context(reading)?;
        let endpoints: Self = serde_json::from_slice(&text).with_context(reading)?;
        let has_gateway = !endpoints.sql.is_empty() && !endpoints.http.is_empty();
        ensure!(has_gateway, "{} names no gateway", path.display());
        Ok(endpoints)
    }

    /// Opens a SQL connection. Consecutive values of `turn` spread over the gateways.
    pub async fn connect(&self, turn: usize) -> Result<Connection> {
        let url = &self.sql[turn % self.sql.len()];
        Connection::open(url, self.access()?.as_ref())
            .await
            .with_context(|| format!("connecting to {url}"))
    }

    /// The value of a flag in the command of the first node that has it.
    pub fn given_to_nodes(&self, flag: &str) -> Option<&str> {
        let mut pairs = self.nodes.iter().flat_map(|node| node.command.windows(2));
        Some(&pairs.find(|pair| pair[0] == flag)?[1])
    }

    /// HTTP connections to every gateway.
    pub fn gateways(&self) -> Result<Gateways> {
        let authority = self.folder().map(|folder| folder.authority());
        let token = self
            .access()?
            .map(|access| access.token.reveal().to_owned());
        Ok(Gateways::trusting(
            authority.as_deref(),
            self.http.clone(),
            token,
        )?)
    }

    /// The folder of credentials, if the cluster is secured.
    pub fn folder(&self) -> Option<Credentials> {
        self.credentials.as_deref().map(Credentials::at)
    }

    /// Uses the token in the environment if there is one, and otherwise the folder's node key.
    pub(crate) fn access(&self) -> Result<Option<Access>> {
        let Some(folder) = self.folder() else {
            return Ok(None);
        };
        Ok(Some(match std::env::var(TOKEN_VARIABLE) {
            Ok(token) => Access {
                tls: folder.connector()?,
                token: token.into(),
            },
            Err(_) => {
                Access::of_node(&folder).with_context(|| format!("{TOKEN_VARIABLE} is not set"))?
            }
        }))
    }
}

/// A SQL connection that closes when dropped, even in the middle of a subscription.
pub struct Connection {
    client: Client,
    socket: AbortHandle,
}

impl Connection {
    /// Connects to a PostgreSQL URL. `access` overrides its user and its options.
    pub async fn open(url: &str, access: Option<&Access>) -> Result<Self> {
        let Some(Access { tls, token }) = access else {
            let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
            let socket = tokio::spawn(connection).abort_handle();
            return Ok(Self { client, socket });
        };
        let mut config: Config = url.split_once('?').map_or(url, |(bare, _)| bare).parse()?;
        let ([Host::Tcp(host)], &[port]) = (config.get_hosts(), config.get_ports()) else {
            bail!("expected one host and its port");
        };
        let mut plain = TcpStream::connect((host.as_str(), port)).await?;
        plain.set_nodelay(true)?;
        plain.write_u64(TLS_REQUEST).await?;
        ensure!(plain.read_u8().await? == b'S', "the gateway has no TLS");
        let encrypted = tls.connect(host, plain).await?;
        // The driver takes the stream as it is.
        config.ssl_mode(SslMode::Disable);
        config.user(token.user()).password(token.reveal());
        let (client, connection) = config.connect_raw(encrypted, NoTls).await?;
        let socket = tokio::spawn(connection).abort_handle();
        Ok(Self { client, socket })
    }
}

impl Deref for Connection {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.socket.abort();
    }
}

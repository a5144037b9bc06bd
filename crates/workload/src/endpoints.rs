//! Where a cluster listens, as its `cluster.json` says.

use std::ops::Deref;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tokio::task::AbortHandle;
use tokio_postgres::{Client, NoTls};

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
        let (client, connection) = tokio_postgres::connect(url, NoTls)
            .await
            .with_context(|| format!("connecting to {url}"))?;
        let socket = tokio::spawn(connection).abort_handle();
        Ok(Connection { client, socket })
    }
}

/// A SQL connection that closes when dropped, even in the middle of a subscription.
pub struct Connection {
    client: Client,
    socket: AbortHandle,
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

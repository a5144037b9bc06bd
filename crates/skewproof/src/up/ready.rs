//! Waits for a cluster, asking only what any client could.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use skewproof_load::{Access, Connection};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::SimpleQueryMessage;

use super::layout::LocalCluster;
use crate::node::Role;
use crate::output;

const PAUSE: Duration = Duration::from_millis(50);
/// How long one check may take, and how often the reason for waiting is printed.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// A cluster that stays overloaded or halted is announced after this, so that it can be looked into.
const MAX_UNREADY: Duration = Duration::from_secs(60);

/// Returns once every node has joined and every gateway is ready.
pub async fn wait(layout: &LocalCluster, access: Option<&Access>) {
    until(async || all_joined(layout, access).await).await;
    let all_ready = until(async || {
        for gateway in &layout.gateways {
            ready(gateway.http, access)
                .await
                .with_context(|| format!("the gateway at {}", gateway.http))?;
        }
        Ok(())
    });
    if tokio::time::timeout(MAX_UNREADY, all_ready).await.is_err() {
        tracing::warn!("every node has joined, but the cluster is not healthy");
    }
}

async fn until(check: impl AsyncFn() -> Result<()>) {
    let mut last_word = Instant::now();
    loop {
        let outcome = tokio::time::timeout(CHECK_TIMEOUT, check()).await;
        let Err(reason) = outcome.context("a gateway has not answered").flatten() else {
            return;
        };
        if last_word.elapsed() >= CHECK_TIMEOUT {
            output::note(format_args!("Waiting: {reason:#}"));
            last_word = Instant::now();
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn all_joined(layout: &LocalCluster, access: Option<&Access>) -> Result<()> {
    let joined = joined(&layout.sql_url(&layout.gateways[0]), access).await?;
    // The log's node is not listed among the cluster's nodes, but no gateway is ready without it.
    let listed = layout.nodes.iter().filter(|node| node.role != Role::Log);
    let workers = listed.clone().filter(|node| node.role == Role::Worker);
    let threads = workers
        .flat_map(|it| (1..layout.worker_threads).map(|thread| format!("{}/{thread}", it.id)));
    let names = listed.map(|node| node.id.clone()).chain(threads);
    let mut missing = names.filter(|name| !joined.contains(name));
    match missing.next() {
        Some(name) => bail!("{name} and {} other nodes have not joined", missing.count()),
        None => Ok(()),
    }
}

async fn ready(http: SocketAddr, access: Option<&Access>) -> Result<()> {
    let socket = TcpStream::connect(http).await?;
    match access {
        Some(access) => {
            ask_if_ready(access.tls.connect(&http.ip().to_string(), socket).await?).await
        }
        None => ask_if_ready(socket).await,
    }
}

async fn ask_if_ready(mut connection: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
    connection
        .write_all(b"GET /readyz HTTP/1.0\r\n\r\n")
        .await?;
    connection.flush().await?;
    let mut answer = String::new();
    connection.read_to_string(&mut answer).await?;
    ensure!(
        answer.split(' ').nth(1) == Some("200"),
        "{}",
        answer.lines().last().unwrap_or("no answer")
    );
    Ok(())
}

async fn joined(sql: &str, access: Option<&Access>) -> Result<BTreeSet<String>> {
    let client = Connection::open(sql, access).await?;
    let query =
        "SELECT node FROM skewproof.nodes WHERE state NOT IN ('joining', 'cut off', 'silent')";
    let name = |message| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
        _ => None,
    };
    Ok(client
        .simple_query(query)
        .await?
        .into_iter()
        .filter_map(name)
        .collect())
}

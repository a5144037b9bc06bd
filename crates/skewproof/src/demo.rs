//! `skewproof demo`: a cluster in a temporary directory, Corvane's views, and a feed for them.

use std::io::{IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use skewproof_load::{Endpoints, demo};
use tokio_postgres::SimpleQueryMessage;

use crate::credentials::AllowedHosts;
use crate::{process, up};

#[derive(clap::Args)]
pub struct Args {
    /// Worker processes [default: half the cores, from 4 to 16].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    workers: Option<u32>,
    /// Events a second [default: 5,000 a core, up to 100,000].
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    rate: Option<u64>,
    #[command(flatten)]
    names: AllowedHosts,
}

pub async fn run(args: Args) -> Result<()> {
    let cores = process::cores();
    let workers = args.workers.unwrap_or((cores / 2).clamp(4, 16) as u32);
    let rate = args.rate.unwrap_or(5_000 * cores.min(20) as u64);
    let dir = tempfile::Builder::new()
        .prefix("skewproof-demo-")
        .tempdir()?;
    println!("Starting {workers} workers...");
    up::with_cluster(
        &up::Args::new(dir.path().into(), workers, args.names),
        async |cluster| {
            demo::create_schema(cluster).await?;
            println!("\nConsole: {}", cluster.http[0]);
            println!("SQL:     psql {}", cluster.sql[0]);
            println!("Try:     SELECT * FROM peaks ORDER BY max_cpu DESC LIMIT 10;");
            println!("         SELECT * FROM skewproof.heavy_hitters;");
            println!("Ctrl-C stops the cluster and deletes its data.\n");
            let saved = Arc::new(AtomicU64::new(0));
            tokio::select! {
                outcome = demo::feed(cluster, rate, saved.clone()) => outcome,
                outcome = show_status(cluster, &saved) => outcome,
            }
        },
    )
    .await?;
    println!("\nStopped.");
    Ok(())
}

/// Each second, rewrites one line on a terminal, or adds a line elsewhere.
async fn show_status(cluster: &Endpoints, saved: &AtomicU64) -> Result<()> {
    let (mut then, mut before) = (Instant::now(), 0);
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let total = saved.load(Ordering::Relaxed);
        let rate = (total - before) as f64 / then.elapsed().as_secs_f64();
        (then, before) = (Instant::now(), total);
        let state = describe(cluster)
            .await
            .unwrap_or_else(|error| format!("{error:#}"));
        let (start, end) = if std::io::stdout().is_terminal() {
            ("\r\x1b[K", "")
        } else {
            ("", "\n")
        };
        let mut out = std::io::stdout();
        write!(
            out,
            "{start}{rate:.0} events/s | {total} saved | {state}{end}"
        )?;
        out.flush()?;
    }
}

async fn describe(cluster: &Endpoints) -> Result<String> {
    let client = cluster.connect(0).await?;
    let mut facts = Vec::new();
    for (label, query) in [
        ("version", "SELECT current_version()"),
        ("hot keys", "SELECT count(*) FROM skewproof.heavy_hitters"),
        ("moves", "SELECT count(*) FROM skewproof.migrations"),
    ] {
        for message in client.simple_query(query).await? {
            if let SimpleQueryMessage::Row(row) = message {
                facts.push(format!("{label} {}", row.get(0).unwrap_or("?")));
            }
        }
    }
    Ok(facts.join(" | "))
}

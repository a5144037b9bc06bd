//! The `generate` command: a seeded feed, to a cluster or to files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use skewproof_feed::{Feed, SECOND, Settings};

use crate::files::{self, Format};
use crate::produce::{Producers, Sending};
use crate::{Endpoints, schema};

const FILE_BATCH_ROWS: u64 = 8192;

/// Sends a seeded feed to a cluster at its pace, or writes it to files.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The cluster.json of the cluster to feed.
    #[arg(long, required_unless_present = "out", conflicts_with = "out")]
    cluster: Option<PathBuf>,
    // Gains a feed that needs no setup, which is nothing to measure. Off so that feeding a cluster
    // never changes its definitions unasked. Turn it on for an empty cluster. See
    // journal/benchmark.md.
    /// Create the feed's streams and views, unless they exist.
    #[arg(long, requires = "cluster")]
    create: bool,
    /// Write schema.sql, and a folder for each stream with a file for each producer, here.
    #[arg(long)]
    out: Option<PathBuf>,
    /// The files' format.
    #[arg(long, value_enum, default_value_t = Format::Arrow)]
    format: Format,
    /// Events a second, over all streams.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// The length of the feed.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    sending: Sending,
}

/// Runs the command.
pub async fn run(args: Args) -> Result<()> {
    let feed = Arc::new(Feed::new(Settings {
        rate: args.rate,
        ..args.settings.clone()
    }));
    let micros = u64::from(args.seconds) * SECOND;
    if let Some(dir) = &args.out {
        write_files(&feed, micros, dir, &args)?;
        let records: u64 = feed.streams().iter().map(|stream| stream.due(micros)).sum();
        println!("wrote {records} records to {}", dir.display());
    }
    if let Some(path) = &args.cluster {
        let cluster = Endpoints::read(path)?;
        if args.create {
            schema::create_missing(&*cluster.connect(0).await?, &args.settings, None).await?;
        }
        let producers = Arc::new(Producers::new(feed, args.sending, &cluster)?);
        producers.preload().await?;
        producers.run(producers.start()?, micros).await?;
        let (saved, due) = (producers.acknowledged().records(), producers.due(micros));
        println!("{saved} of {due} records were acknowledged");
        ensure!(
            saved == due || producers.sending.give_up,
            "the cluster did not take them all"
        );
    }
    Ok(())
}

fn write_files(feed: &Feed, micros: u64, dir: &Path, args: &Args) -> Result<()> {
    for (position, stream) in feed.streams().iter().enumerate() {
        let schema = feed.batch(position, 0, 0..0).schema();
        for producer in 0..feed.settings().producers {
            let end = feed.due(position, producer, micros);
            let batches = (0..end).step_by(FILE_BATCH_ROWS as usize).map(|start| {
                feed.batch(position, producer, start..end.min(start + FILE_BATCH_ROWS))
            });
            let name = args.sending.producer_name(producer);
            files::write(&dir.join(stream.name), &name, args.format, &schema, batches)?;
        }
    }
    Ok(std::fs::write(
        dir.join("schema.sql"),
        feed.settings().schema(),
    )?)
}

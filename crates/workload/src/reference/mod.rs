//! The `reference` command: a view's answer on one machine, compared with a cluster's.
//!
//! The joins and aggregates are DataFusion's, as planned in `plan`. Of the cluster's code it uses the
//! reader of the log, the parser, the binder of names and types, and what gives a scalar expression
//! its meaning. Duplicates are dropped here.

mod aggregates;
pub(crate) mod compare;
pub(crate) mod engine;
mod plan;
mod scalar;
mod sources;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use arrow::array::RecordBatch;
use skewproof_log::{Brokers, Location, Partitions};
use skewproof_query::{Catalog, Stream, View};
use tokio_postgres::Client;

use crate::Endpoints;
use crate::prefix::Prefix;
use crate::table::{Table, hold_version};
use engine::Engine;

/// Computes a view from files or from a cluster's log, and compares it with the cluster's.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The view to compute.
    #[arg(long)]
    view: String,
    /// The cluster.json of the cluster to compare with. Without it, the answer is printed as CSV.
    #[arg(long, required_unless_present = "files")]
    cluster: Option<PathBuf>,
    /// Read all records here, not from the log: a folder for each stream, with .arrow, .csv or
    /// .ndjson files. Without --cluster, the definitions are in its schema.sql.
    #[arg(long)]
    files: Option<PathBuf>,
    /// The embedded log's HOST:PORT. [default: the log that the cluster's nodes were given]
    #[arg(long, conflicts_with_all = ["files", "kafka"])]
    log: Option<String>,
    /// The log's Kafka brokers, as HOST:PORT,...
    #[arg(long, conflicts_with = "files")]
    kafka: Option<String>,
    /// What the names of the cluster's Kafka topics start with.
    #[arg(long)]
    kafka_prefix: Option<String>,
    /// A file of settings for TLS and SASL to Kafka. [default: the one that the nodes were given]
    #[arg(long)]
    kafka_settings: Option<PathBuf>,
}

/// One version of a cluster's view, and what it takes to compute it again.
struct Published {
    version: u64,
    time_micros: i64,
    prefix: Prefix,
    rows: Table,
    definitions: Catalog,
    stream_ids: BTreeMap<String, u64>,
}

/// Runs the command. A difference is an error.
pub async fn run(args: Args) -> Result<()> {
    let engine = Engine::new();
    let Some(path) = &args.cluster else {
        let dir = args
            .files
            .as_ref()
            .context("--files or --cluster is needed")?;
        let script =
            std::fs::read_to_string(dir.join("schema.sql")).context("reading schema.sql")?;
        let mut definitions = Catalog::default();
        definitions.apply_all(&script)?;
        let view = find_view(&definitions, &args.view)?;
        streams_of(view).try_for_each(|stream| engine.add_files(stream, dir))?;
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros();
        let answer = compute(&engine, view, now.try_into()?).await?;
        return Ok(arrow::csv::Writer::new(std::io::stdout().lock()).write(&answer)?);
    };
    let cluster = Endpoints::read(path)?;
    let published = Published::read(&*cluster.connect(0).await?, &args.view).await?;
    let view = find_view(&published.definitions, &args.view)?;
    if let Some(dir) = &args.files {
        streams_of(view).try_for_each(|stream| engine.add_files(stream, dir))?;
    } else {
        let unused = Partitions {
            input: 1,
            checkpoints: 1,
        };
        let log = skewproof_log::open(&args.log_location(&cluster)?, unused, false).await?;
        let prefix = Arc::new(published.prefix);
        for stream in streams_of(view) {
            engine.add_log(
                stream,
                published.stream_ids[&stream.name],
                log.clone(),
                prefix.clone(),
            )?;
        }
    }
    let answer = compute(&engine, view, published.time_micros).await?;
    let (view, version) = (&args.view, published.version);
    if let Some(difference) = compare::difference(&answer, &published.rows)? {
        bail!("{view} is wrong at version {version}: {difference}");
    }
    println!(
        "{view} is exact at version {version}: {} rows",
        answer.num_rows()
    );
    Ok(())
}

fn find_view<'a>(definitions: &'a Catalog, name: &str) -> Result<&'a Arc<View>> {
    let view = definitions.view(name);
    view.with_context(|| format!("there is no view {name}"))
}

/// Each once, however many aliases it has.
fn streams_of(view: &View) -> impl Iterator<Item = &Stream> {
    let streams = view.aliases.iter().map(|alias| &*alias.stream);
    BTreeMap::from_iter(streams.map(|stream| (stream.id, stream))).into_values()
}

async fn compute(engine: &Engine, view: &View, now_micros: i64) -> Result<RecordBatch> {
    engine.add_view(view, now_micros).await?;
    engine.query(&select_all(&view.name)).await
}

fn select_all(view: &str) -> String {
    format!("SELECT * FROM \"{}\"", view.replace('"', "\"\""))
}

impl Published {
    async fn read(client: &Client, view: &str) -> Result<Self> {
        let version = hold_version(client).await?;
        let (mut definitions, mut stream_ids) = (Catalog::default(), BTreeMap::new());
        let streams = Table::read(
            client,
            "SELECT stream, id, definition FROM skewproof.streams",
        )
        .await?;
        for [name, id, definition] in streams.rows() {
            definitions.apply(definition)?;
            stream_ids.insert(name.to_owned(), id.parse()?);
        }
        for [definition] in Table::read(client, "SELECT definition FROM skewproof.views")
            .await?
            .rows()
        {
            definitions.apply(definition)?;
        }
        let time = Table::read(client, "SELECT current_version_time()").await?;
        let [time] = time.rows().next().context("the version has no time")?;
        let time_micros =
            arrow::compute::kernels::cast_utils::string_to_timestamp_nanos(time)? / 1000;
        let prefix = Prefix::read(client).await?;
        let rows = Table::read(client, &select_all(view)).await?;
        client.batch_execute("COMMIT").await?;
        Ok(Self {
            version,
            time_micros,
            prefix,
            rows,
            definitions,
            stream_ids,
        })
    }
}

impl Args {
    fn log_location(&self, cluster: &Endpoints) -> Result<Location> {
        let given_to_nodes = |flag: &str| {
            let mut pairs = cluster
                .nodes
                .iter()
                .flat_map(|node| node.command.windows(2));
            pairs
                .find(|pair| pair[0] == flag)
                .map(|pair| pair[1].clone())
        };
        let (log, kafka) = match (&self.log, &self.kafka) {
            (None, None) => (given_to_nodes("--log"), given_to_nodes("--kafka")),
            _ => (self.log.clone(), self.kafka.clone()),
        };
        let Some(brokers) = kafka else {
            return Ok(Location::Embedded {
                address: log.context("name the log with --log or --kafka")?,
                tls: cluster
                    .folder()
                    .map(|folder| folder.node_tls())
                    .transpose()?,
            });
        };
        let prefix = self
            .kafka_prefix
            .clone()
            .or_else(|| given_to_nodes("--kafka-prefix"));
        let settings = self
            .kafka_settings
            .clone()
            .or_else(|| given_to_nodes("--kafka-settings").map(PathBuf::from));
        Ok(Location::Kafka {
            brokers: Brokers::new(brokers, settings.as_deref())?,
            prefix: prefix.context("--kafka-prefix is needed")?,
        })
    }
}

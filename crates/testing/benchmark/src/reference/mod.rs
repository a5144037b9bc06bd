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
pub(crate) mod sources;
mod tables;
pub(crate) mod tasks;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use skewproof_load::Endpoints;
use skewproof_load::prefix::Prefix;
use skewproof_load::table::{Table, hold_version};
use skewproof_log::{Brokers, Location, Partitions};
use skewproof_query::{Catalog, Stream, Type, Value, View, to_array};
use skewproof_sql::Define;
use tokio_postgres::Client;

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
    stream_ids: BTreeMap<String, (u64, Vec<usize>)>,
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
        streams_of(&definitions, view).try_for_each(|stream| engine.add_files(stream, dir))?;
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros();
        let answer = compute(&engine, &definitions, view, now.try_into()?).await?;
        return Ok(arrow::csv::Writer::new(std::io::stdout().lock()).write(&answer)?);
    };
    let cluster = Endpoints::read(path)?;
    let published = Published::read(&*cluster.connect(0).await?, &args.view).await?;
    let definitions = published.definitions;
    let view = find_view(&definitions, &args.view)?;
    if let Some(dir) = &args.files {
        streams_of(&definitions, view).try_for_each(|stream| engine.add_files(stream, dir))?;
    } else {
        let unused = Partitions { input: 1 };
        let log = skewproof_log::open(&args.log_location(&cluster)?, unused, false).await?;
        let prefix = Arc::new(published.prefix);
        for stream in streams_of(&definitions, view) {
            engine.add_log(
                stream,
                published.stream_ids[&stream.name].clone(),
                log.clone(),
                prefix.clone(),
            )?;
        }
    }
    let answer = compute(&engine, &definitions, view, published.time_micros).await?;
    let (view, version) = (&args.view, published.version);
    let answer = as_printed(&answer, find_view(&definitions, view)?)?;
    if let Some(difference) = compare::difference(&answer, &published.rows)? {
        bail!("{view} is wrong at version {version}: {difference}");
    }
    println!(
        "{view} is exact at version {version}: {} rows",
        answer.num_rows()
    );
    Ok(())
}

/// Turns into texts the columns that could not be read back from the cluster's text: a REAL, which is
/// held as a double, and a table's NUMERIC, which is serialized.
fn as_printed(answer: &RecordBatch, view: &View) -> Result<RecordBatch> {
    let mut arrays = answer.columns().to_vec();
    for (array, column) in arrays.iter_mut().zip(&view.columns) {
        if column.ty == Type::Real || *array.data_type() == DataType::Binary {
            let text = |row| {
                Value::from_array(array, row)
                    .printed_as(column.ty)
                    .cast(Type::Text)
            };
            let texts: Result<Vec<_>, _> = (0..array.len()).map(text).collect();
            *array = to_array(Type::Text, texts?)?;
        }
    }
    let names = view.columns.iter().map(|column| &column.name);
    Ok(RecordBatch::try_from_iter(names.zip(arrays))?)
}

fn find_view<'a>(definitions: &'a Catalog, name: &str) -> Result<&'a Arc<View>> {
    let view = definitions.view(name);
    view.with_context(|| format!("there is no view {name}"))
}

/// The streams and tables under a view and under the views that it reads, each once.
fn streams_of<'a>(definitions: &'a Catalog, view: &'a View) -> impl Iterator<Item = &'a Stream> {
    let (mut streams, mut views) = (BTreeMap::new(), vec![view]);
    while let Some(view) = views.pop() {
        streams.extend(view.logged_streams().map(|stream| (stream.id, stream)));
        let sources = view.sources();
        let read = definitions.views().filter(|it| sources.contains(&it.id));
        views.extend(read.map(|source| &**source));
    }
    streams.into_values()
}

async fn compute(
    engine: &Engine,
    definitions: &Catalog,
    view: &View,
    now_micros: i64,
) -> Result<RecordBatch> {
    engine.add_view(definitions, view, now_micros).await?;
    engine.query(&select_all(&view.name)).await
}

fn select_all(view: &str) -> String {
    format!("SELECT * FROM {}", quoted(view))
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Applies the definitions of views, each after those that it reads. One that reads a view which
/// has failed is left out, like that view.
fn define_views(definitions: &mut Catalog, mut waiting: Vec<&str>) {
    loop {
        let before = waiting.len();
        waiting.retain(|definition| definitions.apply(definition).is_err());
        if waiting.len() == before {
            return;
        }
    }
}

impl Published {
    async fn read(client: &Client, view: &str) -> Result<Self> {
        let version = hold_version(client).await?;
        let (mut definitions, mut stream_ids) = (Catalog::default(), BTreeMap::new());
        let streams = Table::read(
            client,
            "SELECT stream, id, definition, column_slots FROM skewproof.streams",
        )
        .await?;
        for [name, id, definition, slots] in streams.rows() {
            definitions.apply(definition)?;
            let slots = Result::from_iter(slots.split_whitespace().map(str::parse))?;
            stream_ids.insert(name.to_owned(), (id.parse()?, slots));
        }
        let views = "SELECT definition FROM skewproof.views
            WHERE reason IS NULL AND view NOT IN (SELECT stream FROM skewproof.streams)
            UNION ALL SELECT definition FROM pg_views WHERE schemaname = 'public'";
        let views = Table::read(client, views).await?;
        define_views(&mut definitions, views.rows().map(|[sql]| sql).collect());
        let time = Table::read(client, "SELECT current_version_time()").await?;
        let [time] = time.rows().next().context("the version has no time")?;
        let time_micros =
            arrow::compute::kernels::cast_utils::string_to_timestamp_nanos(time)? / 1000;
        let prefix = Prefix::read_qualified(client).await?;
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
        let given_to_nodes = |flag| cluster.given_to_nodes(flag).map(str::to_owned);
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
            // It only reads.
            durability: skewproof_log::Durability::Declared,
        })
    }
}

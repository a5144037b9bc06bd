//! DataFusion, reading streams of records that need not fit in memory.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::TableReference;
use datafusion::datasource::MemTable;
use datafusion::error::DataFusionError;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::sqlparser::ast::Statement;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use skewproof_feed::{Settings, Variant};
use skewproof_load::schema;
use skewproof_query::{Catalog, View};

use super::{aggregates, plan, tables};

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// The benchmark's views, whose joins are too large to enumerate, with each stream aggregated first.
const AGGREGATED_FIRST: [(Variant, &str, &str); 4] = [
    (
        Variant::Corvane,
        "peaks",
        include_str!("../../sql/peaks.sql"),
    ),
    (
        Variant::Corvane,
        "task_peaks",
        include_str!("../../sql/task_peaks.sql"),
    ),
    (
        Variant::ManyToMany,
        "crossings",
        include_str!("../../sql/crossings.sql"),
    ),
    (
        Variant::Triangles,
        "triangles",
        include_str!("../../sql/triangles.sql"),
    ),
];

pub struct Engine(SessionContext);

impl Engine {
    pub fn new() -> Self {
        let mut config =
            SessionConfig::new().set_str("datafusion.sql_parser.dialect", "postgresql");
        config.options_mut().sql_parser.parse_float_as_decimal = true;
        let context = SessionContext::new_with_config(config);
        context.register_udf(aggregates::ranked());
        context.register_udf(aggregates::unranked());
        Self(context)
    }

    /// How many parts of a stream can be read at once.
    pub fn parallelism(&self) -> usize {
        self.0.copied_config().target_partitions()
    }

    /// Adds a stream. Every scan calls `open` again, for each part.
    pub fn add_stream(
        &self,
        name: &str,
        schema: SchemaRef,
        parts: usize,
        open: impl Fn(usize) -> Batches + Send + Sync + 'static,
    ) -> Result<()> {
        let open = Arc::new(open);
        let part = |number| {
            Arc::new(Part {
                schema: schema.clone(),
                number,
                open: open.clone(),
            }) as _
        };
        let table = StreamingTable::try_new(schema.clone(), (0..parts).map(part).collect())?;
        self.0
            .register_table(TableReference::bare(name), Arc::new(table))?;
        Ok(())
    }

    /// Computes a view with `now()` at this time, and keeps it as a table. Returns its number of rows.
    /// The views and tables that it reads are computed first, unless they have been.
    pub async fn add_view(&self, catalog: &Catalog, view: &View, now_micros: i64) -> Result<usize> {
        let sources = view.sources();
        for source in catalog.views().filter(|it| sources.contains(&it.id)) {
            if !self.0.table_exist(TableReference::bare(&*source.name))? {
                Box::pin(self.add_view(catalog, source, now_micros)).await?;
            }
        }
        let name = view.name.as_str();
        let own_sql = view.table().map(|table| tables::rows(name, table));
        let frame = match own_sql.or_else(|| aggregated_first(&view.sql)) {
            Some(sql) => self.0.sql(&sql).await?,
            None => plan::plan(&self.0, catalog, view, now_micros).await?,
        };
        let schema = frame.schema().inner().clone();
        let parts = frame.collect_partitioned().await;
        let parts = parts.with_context(|| format!("the reference cannot compute {name}"))?;
        let schema = parts
            .iter()
            .flatten()
            .next()
            .map_or(schema, RecordBatch::schema);
        let rows = parts.iter().flatten().map(RecordBatch::num_rows).sum();
        self.add_table(name, schema, parts)?;
        Ok(rows)
    }

    /// Adds a table of these rows, divided so that all threads can scan it.
    pub fn add_rows(&self, name: &str, rows: &RecordBatch) -> Result<()> {
        const BATCH_ROWS: usize = 8192;
        let (mut parts, count) = (vec![Vec::new(); self.parallelism()], rows.num_rows());
        for (number, first) in (0..count).step_by(BATCH_ROWS).enumerate() {
            parts[number % self.parallelism()]
                .push(rows.slice(first, BATCH_ROWS.min(count - first)));
        }
        self.add_table(name, rows.schema(), parts)
    }

    /// Adds a table whose parts are in memory.
    pub fn add_table(
        &self,
        name: &str,
        schema: SchemaRef,
        parts: Vec<Vec<RecordBatch>>,
    ) -> Result<()> {
        let table = MemTable::try_new(schema, parts)?;
        self.0
            .register_table(TableReference::bare(name), Arc::new(table))?;
        Ok(())
    }

    pub async fn query(&self, sql: &str) -> Result<RecordBatch> {
        let frame = self.0.sql(sql).await?;
        let schema = frame.schema().inner().clone();
        let batches = frame.collect().await?;
        Ok(concat_batches(
            &batches.first().map_or(schema, RecordBatch::schema),
            &batches,
        )?)
    }
}

/// With `tables`, the table `tasks` stands for the stream `task_events`, and so on.
pub fn over_tables_if(tables: bool, sql: &str) -> String {
    sql.replace("_events", if tables { "s" } else { "_events" })
}

pub fn aggregated_first(definition: &str) -> Option<String> {
    let query = view_query(definition).ok()?;
    let mut forms = AGGREGATED_FIRST
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
        .flat_map(|it| [(it, false), (it, true)]);
    forms.find_map(|(((variant, name, sql), tables), numeric_counts)| {
        let settings = Settings {
            variant,
            tables,
            numeric_counts,
            ..Settings::default()
        };
        let view = schema::definitions(&settings).find(|definition| definition.name == name)?;
        let mut sql = over_tables_if(tables, sql);
        if numeric_counts {
            // The last sum is `matches`, and adds up products of counts.
            let (before, product) = sql.rsplit_once("SUM(")?;
            sql = format!(
                "{before}SUM(CAST({}",
                product.replacen(" *", " AS DECIMAL(38, 0)) *", 1)
            );
        }
        (view_query(view.sql).ok()? == query).then_some(sql)
    })
}

struct Part {
    schema: SchemaRef,
    number: usize,
    open: Arc<dyn Fn(usize) -> Batches + Send + Sync>,
}

impl fmt::Debug for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "part {}", self.number)
    }
}

impl PartitionStream for Part {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches =
            (self.open)(self.number).map_err(|error| DataFusionError::External(error.into()));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

/// The SELECT of a view's definition, in a form that ignores layout and comments.
pub fn view_query(definition: &str) -> Result<String> {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, definition)?;
    let [Statement::CreateView(view)] = &statements[..] else {
        bail!("not the definition of a view: {definition}");
    };
    Ok(view.query.to_string())
}

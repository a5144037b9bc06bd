//! Queries that are more than a plain read of one view, run on this gateway: an aggregate over one
//! view by our own code, and anything else by DataFusion.
//!
//! They run on threads of their own, so a heavy one delays no subscription and no ingest. They
//! share one pool of memory and never spill to disk. DataFusion is given no file system, and only
//! ever sees queries.

mod arithmetic;
mod convert;
mod pg_catalog;
mod pushdown;
mod summary;
mod tables;
mod totals;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use datafusion::catalog::SchemaProvider;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::object_store::ObjectStoreUrl;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::{SQLOptions, SessionConfig, SessionContext};
use datafusion::sql::parser::Statement;
use futures::StreamExt;
use skewproof_cluster::Client;
use skewproof_query::{Column, SqlError, Summary, Type, ast};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use self::convert::sql_error;
pub(crate) use self::pg_catalog::adapt_catalog_query;
use crate::error::timed_out;
use crate::read::Reading;
use crate::system::{DATABASE, PUBLIC};
use crate::{Table, names, parameter, rewrite};

/// The name of the threads that run ad hoc queries. A panic on one fails only its query.
pub const QUERY_THREAD: &str = "ad-hoc-query";
const THREADS: usize = 2;
/// DataFusion's planner recurses over the syntax tree with large frames.
const STACK_BYTES: usize = 256 << 20;
const MEMORY_LIMIT_BYTES: usize = 1 << 30;
/// Applies when the session has no `statement_timeout`.
const TIME_LIMIT: Duration = Duration::from_secs(120);
/// Planning cannot be interrupted, and its time grows steeply with the nesting of calls.
const NESTING_LIMIT: usize = 50;
/// These allocate as much as an argument says, outside the memory pool.
const UNBOUNDED_FUNCTIONS: &[&str] = &[
    "repeat",
    "lpad",
    "rpad",
    "array_repeat",
    "array_resize",
    "range",
    "generate_series",
];
/// This rule sums partial sums, which would change the type of a sum of integers.
const UNSOUND_RULE: &str = "single_distinct_aggregation_to_group_by";

/// A handle on the gateway's query processor.
#[derive(Clone)]
pub(crate) struct Engine(Arc<Shared>);

struct Shared {
    threads: Option<Runtime>,
    /// Functions, settings and the memory pool. Each query adds its own tables to a copy.
    template: SessionState,
    pg_catalog: Arc<dyn SchemaProvider>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
        }
    }
}

impl Engine {
    pub fn start(client: &Client) -> io::Result<Self> {
        let template = template()?;
        let pg_catalog = pg_catalog::schema(client.clone())?;
        let threads = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .thread_name(QUERY_THREAD)
            .thread_stack_size(STACK_BYTES)
            .enable_time()
            .build()?;
        Ok(Self(Arc::new(Shared {
            threads: Some(threads),
            template,
            pg_catalog,
        })))
    }

    pub async fn run(
        &self,
        query: Box<ast::Query>,
        reading: &Reading,
        time_limit: Option<Duration>,
    ) -> Result<Table, SqlError> {
        let state = self.state(reading)?;
        self.apart(time_limit.unwrap_or(TIME_LIMIT), async move {
            let (plan, columns) = plan(&state, query).await?;
            let plan = state.create_physical_plan(&plan).await.map_err(sql_error)?;
            let mut batches = execute_stream(plan, state.task_ctx()).map_err(sql_error)?;
            let mut result = convert::Collector::new(columns, &state);
            while let Some(batch) = batches.next().await {
                result.add(&batch.map_err(sql_error)?)?;
                tokio::task::yield_now().await;
            }
            Ok(result.finish())
        })
        .await
    }

    pub async fn summarise(
        &self,
        summary: Summary,
        reading: Reading,
        time_limit: Option<Duration>,
    ) -> Result<Table, SqlError> {
        let memory =
            MemoryConsumer::new("groups").register(&self.0.template.runtime_env().memory_pool);
        self.apart(time_limit.unwrap_or(TIME_LIMIT), async move {
            let input = reading.fetch(summary.input.clone()).await?.rows;
            let rows = summary::rows(&summary, input, memory).await?;
            Ok(Table {
                columns: summary.columns,
                rows,
            })
        })
        .await
    }

    pub async fn describe(
        &self,
        query: Box<ast::Query>,
        reading: &Reading,
    ) -> Result<Vec<Column>, SqlError> {
        let state = self.state(reading)?;
        self.apart(TIME_LIMIT, async move { Ok(plan(&state, query).await?.1) })
            .await
    }

    /// The parameters whose types follow from their places, by position. A query that cannot be
    /// planned has none; its error shows when it is described or run.
    pub async fn infer(
        &self,
        query: Box<ast::Query>,
        reading: &Reading,
    ) -> Result<Vec<(usize, Type)>, SqlError> {
        let state = self.state(reading)?;
        self.apart(TIME_LIMIT, async move {
            let written = parameter::written_types(&query);
            let planned = plan(&state, query).await.ok();
            let types = planned.and_then(|(plan, _)| plan.get_parameter_types().ok());
            let known = types.into_iter().flatten().filter_map(|(name, ty)| {
                Some((parameter::position_of(&name)?, convert::nearest_type(&ty?)))
            });
            Ok(known.chain(written).collect())
        })
        .await
    }

    fn state(&self, reading: &Reading) -> Result<SessionState, SqlError> {
        let catalogs = tables::catalogs(reading, self.0.pg_catalog.clone()).map_err(sql_error)?;
        let mut state = SessionStateBuilder::new_from_existing(self.0.template.clone())
            .with_catalog_list(catalogs)
            .build();
        state.mark_start_execution();
        Ok(state)
    }

    /// Runs `work` on the engine's threads. Dropping the future stops it.
    pub async fn apart<T: Send + 'static>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T, SqlError>> + Send + 'static,
    ) -> Result<T, SqlError> {
        let mut task = JoinSet::new();
        if let Some(threads) = &self.0.threads {
            task.spawn_on(work, threads.handle());
        }
        match tokio::time::timeout(limit, task.join_next())
            .await
            .map_err(|_| timed_out())?
        {
            Some(Ok(result)) => result,
            _ => Err(SqlError::internal(
                "the query processor failed on this query",
            )),
        }
    }
}

fn template() -> datafusion::error::Result<SessionState> {
    let config = SessionConfig::new()
        .with_default_catalog_and_schema(DATABASE, PUBLIC)
        .with_target_partitions(1)
        .set_str("datafusion.sql_parser.dialect", "postgresql")
        .set_bool("datafusion.sql_parser.parse_float_as_decimal", true)
        .set_bool("datafusion.sql_parser.map_string_types_to_utf8view", false)
        .set_bool("datafusion.execution.enable_recursive_ctes", false);
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_limit(MEMORY_LIMIT_BYTES, 1.0)
        .with_disk_manager_builder(
            DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled),
        )
        .build_arc()?;
    let context = SessionContext::new_with_config_rt(config, runtime);
    context.deregister_object_store(ObjectStoreUrl::local_filesystem().as_ref())?;
    context.remove_optimizer_rule(UNSOUND_RULE);
    pg_catalog::register_functions(&context)?;
    let mut state = context.state();
    for name in UNBOUNDED_FUNCTIONS {
        state.deregister_udf(name)?;
    }
    for function in totals::functions() {
        // Left in place under an alias, the old function would return in each copy of the state.
        state.deregister_udaf(function.name())?;
        state.register_udaf(function)?;
    }
    state.register_expr_planner(Arc::new(arithmetic::Planner))?;
    state.register_function_rewrite(Arc::new(arithmetic::Casts))?;
    Ok(state)
}

async fn plan(
    state: &SessionState,
    mut query: Box<ast::Query>,
) -> Result<(LogicalPlan, Vec<Column>), SqlError> {
    rewrite::limit_nesting(&query, NESTING_LIMIT)?;
    rewrite::refuse_bag_operations(&query)?;
    let renamed = name_outputs(&mut query);
    rewrite::unqualify(&mut query);
    let statement = Statement::Statement(Box::new(ast::Statement::Query(query)));
    let plan = state
        .statement_to_plan(statement)
        .await
        .map_err(sql_error)?;
    let only_reads = SQLOptions::new()
        .with_allow_ddl(false)
        .with_allow_dml(false)
        .with_allow_statements(false);
    only_reads.verify_plan(&plan).map_err(sql_error)?;
    // Only after coercion does a union have its final types.
    let options = state.config_options();
    let typed = state
        .analyzer()
        .execute_and_check(plan.clone(), options, |_, _| {});
    let schema = typed.as_ref().unwrap_or(&plan).schema();
    let columns = schema.fields().iter().map(|field| Column {
        name: renamed.get(field.name()).unwrap_or(field.name()).clone(),
        ty: convert::nearest_type(field.data_type()),
        nullable: true,
    });
    let columns = columns.collect();
    Ok((plan, columns))
}

/// Names each output as PostgreSQL would. DataFusion needs names to differ, so a repeated one gets
/// a stand-in; the map leads from the stand-in back to the name.
fn name_outputs(query: &mut ast::Query) -> HashMap<String, String> {
    use ast::{Expr, SelectItem};
    let mut renamed = HashMap::new();
    let items = rewrite::output_items(query);
    let has_wildcard = items.iter().any(|item| names::of_item(item).is_none());
    for (position, item) in items.iter_mut().enumerate() {
        let Some(name) = names::of_item(item) else {
            continue;
        };
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = &*item
        else {
            continue;
        };
        let is_column = matches!(
            item,
            SelectItem::UnnamedExpr(Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        );
        let may_repeat = renamed.contains_key(&name) || (has_wildcard && is_column);
        let alias = if may_repeat {
            format!("{name} {position}")
        } else {
            name.clone()
        };
        if may_repeat || !is_column {
            let expr = arithmetic::with_integer_type(expr);
            *item = SelectItem::ExprWithAlias {
                expr,
                alias: ast::Ident::with_quote('"', &alias),
            };
        }
        renamed.insert(alias, name);
    }
    renamed
}

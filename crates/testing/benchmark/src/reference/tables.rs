//! A table's rows, worked out from its puts and deletions by a query of DataFusion's.
//!
//! It remembers every deletion. So it differs from a cluster that was sent an outdated put after it
//! had forgotten the deletion, which is what `remember_deletions` must be long enough to prevent.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::StreamExt;
use skewproof_query::{DELETED, Table};

use super::engine::Batches;
use super::quoted;

/// The column that numbers the records of a table in which the last wins.
const POSITION: &str = "position of record";
/// The column by which a record names a row of a table without a key.
const ROW: &str = "_row";

/// The name under which the engine has a table's records.
pub fn records_of(table: &str) -> String {
    format!("records of {table}")
}

/// The schema of what [`numbered`] yields.
pub fn numbered_schema(records: &Schema) -> SchemaRef {
    let position = Arc::new(Field::new(POSITION, DataType::Int64, false));
    let fields = records.fields().iter().cloned().chain([position]);
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// Gives each record its position.
pub fn numbered(records: Batches) -> Batches {
    let mut next = 0;
    let number = move |batch: anyhow::Result<RecordBatch>| {
        let batch = batch?;
        let first = next;
        next += batch.num_rows() as i64;
        let mut columns = batch.columns().to_vec();
        columns.push(Arc::new(Int64Array::from_iter_values(first..next)));
        Ok(RecordBatch::try_new(
            numbered_schema(&batch.schema()),
            columns,
        )?)
    };
    records.map(number).boxed()
}

/// The query for a table's rows. It first finds the keys that are alive, which are far fewer than
/// the records, and then breaks ties between puts of the winning rank.
pub fn rows(name: &str, table: &Table) -> String {
    let records = quoted(&records_of(name));
    let column = |&at: &usize| format!("r.{}", quoted(&table.columns[at].name));
    let columns = Vec::from_iter((0..table.columns.len()).map(|at| column(&at)));
    let position = format!("r.{}", quoted(POSITION));
    let rank = table.version.as_ref().map_or(position.clone(), column);
    let mut key = Vec::from_iter(table.key.iter().map(column));
    if key.is_empty() {
        key.push(format!("COALESCE(r.{ROW}, {position})"));
    }
    let each_key = |separator, part: fn(usize, &String) -> String| {
        Vec::from_iter(key.iter().enumerate().map(|(at, it)| part(at, it))).join(separator)
    };
    let named_key = each_key(", ", |at, value| format!("{value} AS k{at}"));
    let same_key = each_key(" AND ", |at, value| format!("alive.k{at} = {value}"));
    let is_put = format!("r.{DELETED} IS NOT TRUE");
    let put = format!("MAX(CASE WHEN {is_put} THEN {rank} END)");
    let deletion = format!("MAX(CASE WHEN r.{DELETED} THEN {rank} END)");
    let greatest_first = columns.join(" DESC NULLS LAST, ") + " DESC NULLS LAST";
    let (key, columns) = (key.join(", "), columns.join(", "));
    format!(
        "WITH alive AS (
            SELECT {named_key}, {put} AS newest FROM {records} r GROUP BY {key}
            HAVING {put} > {deletion} OR {deletion} IS NULL),
        placed AS (
            SELECT {columns}, ROW_NUMBER() OVER (PARTITION BY {key} ORDER BY {greatest_first}) AS \"place in tie\"
            FROM alive JOIN {records} r ON {same_key} AND alive.newest = {rank} WHERE {is_put})
        SELECT {columns} FROM placed r WHERE \"place in tie\" = 1"
    )
}

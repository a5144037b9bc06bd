//! The rows that a transaction has put in a table or deleted from it, by their keys.
//!
//! They are made from its records only when one of its statements reads that table, so a transaction
//! that just loads pays nothing for them.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::array::RecordBatch;
use skewproof_input::batch_bytes;
use skewproof_query::{Row, SqlError, Table, Value};

use super::written::provisional_id;
use super::{Changes, Draft};

/// About the memory of a key and its row, besides their values.
const ENTRY_BYTES: usize = 200;
/// Other tasks get a turn after about this many values.
const VALUES_PER_STEP: usize = 8 << 10;

/// See the [module's documentation](self). A row has the columns of the table's view.
#[derive(Clone, Default)]
pub struct OwnRows {
    by_key: BTreeMap<Row, OwnRecord>,
    /// How many of the transaction's records it reflects.
    pub(super) records: usize,
    pub(super) bytes: usize,
}

/// The record that wins among those that a transaction has for one key.
#[derive(Clone)]
pub struct OwnRecord {
    /// A deletion has only its key and its version.
    pub row: Row,
    /// Whether it deletes the row.
    pub is_deletion: bool,
    /// If it is a put, the other puts that have the same version. Only a cell can choose among them.
    pub ties: Vec<Row>,
}

impl OwnRecord {
    fn compete(&mut self, later: Self, table: &Table) {
        let rank = |record: &Self, at: usize| (record.row[at].clone(), record.is_deletion);
        match table
            .version
            .map(|at| rank(&later, at).cmp(&rank(self, at)))
        {
            None | Some(Ordering::Greater) => *self = later,
            Some(Ordering::Equal) if !self.is_deletion => self.ties.push(later.row),
            Some(_) => {}
        }
    }
}

impl OwnRows {
    /// The columns of a table's view that identify a row.
    pub fn key_columns(table: &Table) -> Vec<usize> {
        match table.key.is_empty() {
            true => vec![table.columns.len()],
            false => table.key.clone(),
        }
    }

    /// How many keys the transaction has written.
    pub fn keys(&self) -> usize {
        self.by_key.len()
    }

    /// Its record for this key, if it has one.
    pub fn get(&self, key: &[Value]) -> Option<&OwnRecord> {
        self.by_key.get(key)
    }

    /// Each row that it has put, and that may win.
    pub fn puts(&self) -> impl Iterator<Item = &Row> + Send {
        let puts = self.by_key.values().filter(|it| !it.is_deletion);
        puts.flat_map(|record| std::iter::once(&record.row).chain(&record.ties))
    }

    fn add(&mut self, table: &Table, batch: &RecordBatch) {
        let key_columns = Self::key_columns(table);
        for at in 0..batch.num_rows() {
            let values = batch.columns().iter().map(|it| Value::from_array(it, at));
            let mut row = Row::from_iter(values);
            let is_deletion = row.remove(table.deleted_column()).is_true();
            if let Some(hidden @ Value::Null) = row.get_mut(table.columns.len()) {
                *hidden = Value::Int(provisional_id(self.records + at));
            }
            let key = Row::from_iter(key_columns.iter().map(|&column| row[column].clone()));
            let record = OwnRecord {
                row,
                is_deletion,
                ties: Vec::new(),
            };
            match self.by_key.entry(key) {
                Entry::Occupied(earlier) => earlier.into_mut().compete(record, table),
                Entry::Vacant(place) => drop(place.insert(record)),
            }
        }
        let values = batch.num_columns() + key_columns.len();
        self.records += batch.num_rows();
        self.bytes += batch_bytes(batch);
        self.bytes += batch.num_rows() * (ENTRY_BYTES + values * size_of::<Value>());
    }
}

impl Changes {
    /// What the transaction has written to the table of this name in `draft`.
    pub async fn own_rows(&self, draft: &Draft, name: &str) -> Result<Arc<OwnRows>, SqlError> {
        self.note_table_read(draft, name)?;
        let (stream, mut rows, batches) = match self.held()?.written_to(name) {
            None => return Ok(Arc::default()),
            Some(written) => {
                let stream = written.unaltered_target(draft.catalog())?;
                written.extent.is_read = written.has_records();
                let rows = written.own_rows.take().unwrap_or_default();
                let batches = written.since(rows.records);
                (stream, rows, batches)
            }
        };
        let table = (stream.table.as_ref()).ok_or_else(|| SqlError::internal("not a table"))?;
        for batch in batches {
            let step = VALUES_PER_STEP.div_ceil(batch.num_columns());
            for first in (0..batch.num_rows()).step_by(step) {
                let part = batch.slice(first, step.min(batch.num_rows() - first));
                Arc::make_mut(&mut rows).add(table, &part);
                self.count(&mut *self.held()?, rows.bytes)?;
                tokio::task::yield_now().await;
            }
        }
        if let Some(written) = self.held()?.written_to(name) {
            written.own_rows = Some(rows.clone());
        }
        Ok(rows)
    }
}

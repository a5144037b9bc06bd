//! The records that a transaction has written to one stream or table, in order.
//!
//! A row of a table without a key is known by the position of the record that inserted it, which
//! only the log decides. Until then it has a [provisional one](provisional_id), and the records that
//! name such a row are folded into one before they are saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::Int64Type;
use arrow::error::ArrowError;
use skewproof_input::{MAX_TOGETHER_BYTES, Producer, batch_bytes};
use skewproof_query::{Catalog, Row, SqlError, Stream, Value};
use skewproof_sql::{MAX_WRITTEN_BYTES, too_much_written};

use super::conflicts::{Basis, Emptied};
use super::{OwnRows, altered_meanwhile, unsaved};

/// Batches are cut into slices of about this size, since readers take a large entry a few slices at a time.
const SLICE_BYTES: usize = 2 << 20;
/// This many small batches in a row are made one, which is then no larger than a slice.
const MERGED_BATCHES: usize = 256;
const SMALL_BYTES: usize = SLICE_BYTES / MERGED_BATCHES;
/// About the memory of an array, besides its values.
const ARRAY_BYTES: usize = 256;
/// What its producer adds to the size of a batch.
const PRODUCER_BYTES: usize = size_of::<Producer>();

const _: () = assert!(MAX_WRITTEN_BYTES == MAX_TOGETHER_BYTES);

pub(super) struct Written {
    pub stream: Arc<Stream>,
    /// Whether the transaction itself has created the stream, so that its id is not settled.
    pub is_new: bool,
    batches: Vec<RecordBatch>,
    /// How many of the last batches are small, and came after the latest savepoint.
    unmerged: usize,
    /// The other relations whose rows it has been given.
    pub sources: Vec<Source>,
    /// The ids that its name and theirs had in the cluster's catalog.
    pub ids: BTreeMap<String, u64>,
    pub extent: Extent,
    /// What its UPDATEs and DELETEs have read, in the order of their records.
    pub bases: Vec<Arc<Basis>>,
    /// The first few records by their keys, if a statement has read the table.
    pub own_rows: Option<Arc<OwnRows>>,
}

/// The part of a [`Written`] that a savepoint restores.
#[derive(Clone, Copy, Default)]
pub(super) struct Extent {
    batches: usize,
    pub records: usize,
    pub bytes: usize,
    sources: usize,
    pub place: Place,
    /// How many of the transaction's definitions came before the first record.
    pub earlier_definitions: usize,
    /// The last statement that may have replaced or deleted a row.
    pub last_harm: Option<Place>,
    pub emptied: Option<Emptied>,
    /// Whether a statement has read any of the records.
    pub is_read: bool,
    /// Whether the transaction has dropped the stream since.
    pub is_dropped: bool,
}

/// A relation that a statement has read in order to write to another.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    pub name: String,
    pub read_at: Place,
}

/// Where a statement stands in its transaction. Unless a copy must come first, a stream's records are
/// saved in the place of its last UPDATE, DELETE or TRUNCATE of saved rows, or else of its first write.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// How many of the transaction's definitions came before it.
    pub after_definitions: usize,
    /// The same for its statements that write.
    pub after_writes: usize,
}

/// The hidden key of the row that a transaction's record number `index` inserts. No real one is negative.
pub(super) fn provisional_id(index: usize) -> i64 {
    -1 - index as i64
}

impl Written {
    pub fn new(stream: Arc<Stream>, is_new: bool) -> Self {
        Self {
            stream,
            is_new,
            batches: Vec::new(),
            unmerged: 0,
            sources: Vec::new(),
            ids: BTreeMap::new(),
            extent: Extent::default(),
            own_rows: None,
            bases: Vec::new(),
        }
    }

    /// Whether it has records that will outlast the commit.
    pub fn has_records(&self) -> bool {
        self.extent.records > 0 && !self.extent.is_dropped
    }

    /// Whether it has records, or has emptied a table that had no rows. That too must still hold at the commit.
    pub fn must_be_staged(&self) -> bool {
        self.has_records() || (self.extent.emptied.is_some() && !self.extent.is_dropped)
    }

    /// Whether a commit has anything to save for it. A table that is read and then dropped may for a
    /// while hold the only copy of another's rows.
    pub fn must_be_saved(&self) -> bool {
        self.must_be_staged() || self.extent.is_read
    }

    /// Notes where a statement's rows came from. Between two definitions, only a relation's first read matters.
    pub fn copy_from(&mut self, sources: impl Iterator<Item = Source>) {
        for source in sources.filter(|it| it.name != self.stream.name) {
            let definitions = source.read_at.after_definitions;
            let mut recent = (self.sources.iter().rev())
                .take_while(|it| it.read_at.after_definitions == definitions);
            if !recent.any(|it| it.name == source.name) {
                self.sources.push(source);
            }
        }
        self.extent.sources = self.sources.len();
    }

    /// Whether some record puts a row that no later one deletes.
    pub async fn keeps_a_row(&self) -> Result<bool, SqlError> {
        let Some(table) = &self.stream.table else {
            return Ok(true);
        };
        let mut deleted = BTreeSet::new();
        for batch in self.settled_batches()?.iter().rev() {
            let flags = batch.column(table.deleted_column()).as_boolean();
            for (row, is_deletion) in flags.iter().enumerate().rev() {
                let value = |column: &usize| Value::from_array(batch.column(*column), row);
                let key = Row::from_iter(table.key.iter().map(value));
                if is_deletion == Some(true) {
                    deleted.insert(key);
                } else if key.is_empty() || !deleted.contains(&key) {
                    return Ok(true);
                }
                tokio::task::consume_budget().await;
            }
        }
        Ok(false)
    }

    /// Fails if a row is deleted and then put back with no greater version, since it would stay deleted.
    pub async fn check_versions(&self) -> Result<(), SqlError> {
        let table = self.stream.table.as_ref();
        let Some((table, version)) = table.and_then(|it| Some((it, it.version?))) else {
            return Ok(());
        };
        let mut deleted = BTreeMap::new();
        for batch in &self.batches {
            let flags = batch.column(table.deleted_column()).as_boolean();
            if deleted.is_empty() && flags.true_count() == 0 {
                continue;
            }
            for (row, is_deletion) in flags.iter().enumerate() {
                let value = |column: &usize| Value::from_array(batch.column(*column), row);
                let (key, own) = (Row::from_iter(table.key.iter().map(value)), value(&version));
                if is_deletion == Some(true) {
                    deleted.insert(key, own);
                } else if deleted.get(&key).is_some_and(|deletion| own <= *deletion) {
                    return Err(unsaved(stays_deleted(&self.stream, version)));
                }
                tokio::task::consume_budget().await;
            }
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        let arrays = self.batches.len() * self.stream.columns.len();
        let hashes = self.bases.last().map_or(0, |it| it.records.end) * size_of::<[u64; 2]>();
        self.extent.bytes
            + hashes
            + arrays * ARRAY_BYTES
            + self.own_rows.as_ref().map_or(0, |it| it.bytes)
    }

    /// The stream in `catalog` that these records are meant for.
    pub fn target<'a>(&self, catalog: &'a Catalog) -> Result<&'a Arc<Stream>, SqlError> {
        let own = &self.stream;
        let is_meant = |it: &&Arc<Stream>| match self.is_new {
            true => {
                (&it.columns, &it.lengths, &it.table) == (&own.columns, &own.lengths, &own.table)
                    && it.schema() == own.schema()
            }
            false => {
                it.id == own.id
                    && it.name_reused_since(&own.schema()).is_none()
                    && it.fits(&own.schema())
                    && types_agree(own, it)
            }
        };
        catalog.stream(&own.name).filter(is_meant).ok_or_else(|| {
            let (noun, name) = (own.noun(), &own.name);
            let why = format!(
                "another session has dropped, created or altered {noun} \"{name}\" meanwhile"
            );
            unsaved(SqlError::new("40001", why))
        })
    }

    /// The same for a statement that reads or adds to these records, and so knows their columns by position.
    pub fn unaltered_target<'a>(&self, catalog: &'a Catalog) -> Result<&'a Arc<Stream>, SqlError> {
        let stream = self.target(catalog)?;
        if stream.schema() != self.stream.schema() {
            return Err(altered_meanwhile(&stream.name));
        }
        Ok(stream)
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<(), SqlError> {
        let (rows, bytes) = (batch.num_rows(), batch_bytes(batch));
        if rows == 0 {
            return Ok(());
        }
        let slice_rows = rows.div_ceil(bytes.div_ceil(SLICE_BYTES));
        for first in (0..rows).step_by(slice_rows) {
            self.push(batch.slice(first, slice_rows.min(rows - first)));
        }
        self.extent.records += rows;
        self.unmerged = (self.unmerged + 1) * usize::from(bytes <= SMALL_BYTES);
        if self.unmerged == MERGED_BATCHES {
            self.merge().map_err(SqlError::internal)?;
        }
        match self.extent.bytes {
            ..=MAX_WRITTEN_BYTES => Ok(()),
            _ => Err(too_much_written()),
        }
    }

    fn push(&mut self, batch: RecordBatch) {
        self.extent.bytes += batch_bytes(&batch) + PRODUCER_BYTES;
        self.batches.push(batch);
        self.extent.batches = self.batches.len();
    }

    fn merge(&mut self) -> Result<(), ArrowError> {
        let first = self.batches.len() - std::mem::take(&mut self.unmerged);
        let merged = concat_batches(self.batches[first].schema_ref(), &self.batches[first..])?;
        for batch in self.batches.drain(first..) {
            self.extent.bytes -= batch_bytes(&batch) + PRODUCER_BYTES;
        }
        self.push(merged);
        Ok(())
    }

    /// The extent for a savepoint. No batch will have records from both sides of it.
    pub fn mark(&mut self) -> Extent {
        self.unmerged = 0;
        self.extent
    }

    pub fn truncate(&mut self, extent: Extent) {
        self.batches.truncate(extent.batches);
        self.sources.truncate(extent.sources);
        let kept = (self.bases).partition_point(|it| it.records.end <= extent.records);
        self.bases.truncate(kept);
        (self.extent, self.unmerged) = (extent, 0);
        self.own_rows.take_if(|it| it.records > extent.records);
    }

    /// The records from number `first` on.
    pub fn since(&self, first: usize) -> Vec<RecordBatch> {
        let (mut wanted, mut found) = (self.extent.records - first, Vec::new());
        let mut batches = self.batches.iter().rev();
        while let Some(batch) = batches.next().filter(|_| wanted > 0) {
            let rows = wanted.min(batch.num_rows());
            found.push(batch.slice(batch.num_rows() - rows, rows));
            wanted -= rows;
        }
        found.reverse();
        found
    }

    /// The records to save. None of them has a provisional id, and no batch is empty.
    pub fn settled_batches(&self) -> Result<Vec<RecordBatch>, SqlError> {
        settle(&self.stream, self.batches.clone())
    }
}

pub(super) fn stays_deleted(table: &Stream, version: usize) -> SqlError {
    let (name, column) = (&table.name, &table.columns[version].name);
    let why = format!(
        "a row of \"{name}\" was deleted and put back without raising its version column \
         \"{column}\", so it would stay deleted"
    );
    SqlError::new("0A000", why)
}

/// Another session may have given another type to a column that `own` got by `ADD COLUMN IF NOT EXISTS`.
fn types_agree(own: &Stream, now: &Stream) -> bool {
    let type_of = |stream: &Stream, at: usize| {
        let length = stream.lengths.iter().find(|it| it.0 == at);
        (stream.columns[at].ty, length.map(|it| it.1))
    };
    (0..own.columns.len()).all(|at| {
        (now.column_in(own.slot(at))).is_none_or(|it| type_of(now, it) == type_of(own, at))
    })
}

fn settle(stream: &Stream, batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>, SqlError> {
    match stream.table.as_ref().filter(|it| it.key.is_empty()) {
        Some(table) => fold(batches, table.deleted_column()).map_err(SqlError::internal),
        None => Ok(batches),
    }
}

/// Keeps only the last record of each row that has a provisional id, as an insertion, unless that
/// record deletes the row. The hidden key follows the column `deleted`.
fn fold(batches: Vec<RecordBatch>, deleted: usize) -> Result<Vec<RecordBatch>, ArrowError> {
    let ids_of = |batch: &RecordBatch| {
        batch
            .column(deleted + 1)
            .as_primitive::<Int64Type>()
            .clone()
    };
    let ids = Vec::from_iter(batches.iter().map(ids_of));
    let mut last = BTreeMap::new();
    for (index, id) in ids.iter().flatten().enumerate() {
        last.extend(id.filter(|id| id.is_negative()).map(|id| (id, index)));
    }
    if last.is_empty() {
        return Ok(batches);
    }
    let (mut folded, mut first) = (Vec::new(), 0);
    for (batch, ids) in batches.iter().zip(&ids) {
        let flags = batch.column(deleted).as_boolean();
        let is_deletion = |row| flags.is_valid(row) && flags.value(row);
        let is_kept = ids.iter().enumerate().map(|(row, id)| match id {
            None => !last.contains_key(&provisional_id(first + row)),
            Some(id @ ..0) => last[&id] == first + row && !is_deletion(row),
            Some(_) => true,
        });
        let is_kept = BooleanArray::from(Vec::from_iter(is_kept));
        let mut columns = batch.columns().to_vec();
        let real = ids.iter().map(|id| id.filter(|id| !id.is_negative()));
        columns[deleted + 1] = Arc::new(Int64Array::from_iter(real));
        let settled = RecordBatch::try_new(batch.schema(), columns)?;
        folded.push(filter_record_batch(&settled, &is_kept)?);
        first += batch.num_rows();
    }
    folded.retain(|batch| batch.num_rows() > 0);
    Ok(folded)
}

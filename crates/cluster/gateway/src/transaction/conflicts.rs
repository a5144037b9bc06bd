//! Keeps an UPDATE or a DELETE from undoing a change that it has not seen.
//!
//! The transaction keeps a hash of each row that it changed, as it read it. Routers discard its commit if
//! those rows *may* have changed. The gateway then claims their keys (see `turns.rs`) and reads them again.
//! If they are the same it sends the commit again, and otherwise the transaction fails with `40001`.
//!
//! A statement that empties a table cannot name the rows that others will move or add. So its transaction
//! fails if any other guarded commit has entered that table since.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use skewproof_control::timing;
use skewproof_input::{Claim, Reach, key_hashes};
use skewproof_query::{Row, Selection, SqlError, Stream, Table, Value};
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::written::{Written, stays_deleted};
use super::{OwnRows, unsaved};
use crate::{Client, Snapshot};

const CONFLICT: &str = "could not serialize access due to concurrent update";
/// So many rows are read again at once.
const KEYS_AT_ONCE: usize = 8 << 10;
/// How often a reading is begun, if faults take its version away.
const READ_TRIES: usize = 5;

/// Whether a transaction has saved nothing, because another changed one of its rows first.
pub fn is_conflict(error: &SqlError) -> bool {
    error.code == "40001" && error.message.contains(CONFLICT)
}

/// The error of a SERIALIZABLE transaction whose [reads](skewproof_control::Reads) are outdated.
pub(super) fn outdated_reads() -> SqlError {
    let why = format!("{CONFLICT} of a relation that this SERIALIZABLE transaction has read");
    unsaved(SqlError::new("40001", why))
}

pub(super) fn conflict(stream: &Stream) -> SqlError {
    unsaved(SqlError::new(
        "40001",
        format!("{CONFLICT} of \"{}\"", stream.name),
    ))
}

/// The same for keys that are equal, as 1.0 and 1.000 are.
fn hash_key<'a>(values: impl IntoIterator<Item = &'a Value>) -> u64 {
    let mut hasher = DefaultHasher::new();
    values.into_iter().for_each(|it| it.hash(&mut hasher));
    hasher.finish()
}

/// The same only for rows that no reader could tell apart.
fn hash_row<'a>(values: impl IntoIterator<Item = &'a Value>) -> u64 {
    let mut hasher = DefaultHasher::new();
    for value in values {
        value.hash(&mut hasher);
        match value {
            Value::Double(number) if *number == 0.0 => number.to_bits().hash(&mut hasher),
            Value::Decimal { scale, .. } => scale.hash(&mut hasher),
            Value::LongDecimal(number) => number.to_string().hash(&mut hasher),
            Value::Interval(it) => (it.months, it.days).hash(&mut hasher),
            Value::Array(items) => hash_row(&items[..]).hash(&mut hasher),
            _ => {}
        }
    }
    hasher.finish()
}

/// The rows that a statement changes, as it read them: for each, the hashes of its key and of its values.
#[derive(Default)]
pub struct RowsRead(Vec<(u64, u64)>);

impl RowsRead {
    /// Each of `rows` begins with the columns of the table's view.
    pub fn new(table: &Table, rows: &[Row]) -> Self {
        let key = OwnRows::key_columns(table);
        let hashes = |row: &Row| {
            let values = row.iter().take(table.columns.len());
            (
                hash_key(key.iter().filter_map(|at| row.get(*at))),
                hash_row(values),
            )
        };
        Self(rows.iter().map(hashes).collect())
    }

    /// Adds more rows of the same statement.
    pub fn extend(&mut self, more: Self) {
        self.0.extend(more.0);
    }
}

/// What one statement's records were computed from. A key that it writes and did not read had no row.
pub(super) struct Basis {
    /// Their places among the transaction's records for the table.
    pub records: Range<usize>,
    /// The table had at least this many records when it was read.
    since: u64,
    rows: RowsRead,
}

impl Basis {
    pub fn new(records: Range<usize>, since: u64, mut rows: RowsRead) -> Self {
        rows.0.sort_unstable();
        Self {
            records,
            since,
            rows,
        }
    }

    fn row(&self, key: u64) -> Option<u64> {
        let at = self.rows.0.binary_search_by_key(&key, |it| it.0).ok()?;
        Some(self.rows.0[at].1)
    }
}

/// When a transaction first emptied a table.
#[derive(Clone, Copy)]
pub(super) struct Emptied {
    /// How many guarded records the table then had.
    pub guarded: u64,
    /// How many records the transaction had for it afterwards.
    pub records: usize,
}

/// What must still be true of a table when a transaction's records enter it.
pub(super) struct Condition {
    pub stream: Arc<Stream>,
    /// The table had at least this many records when any of the rows was read.
    pub since: u64,
    pub emptied: Option<Emptied>,
    /// The columns of a record that identify its row.
    key: Vec<usize>,
    batches: Vec<RecordBatch>,
    bases: Vec<Arc<Basis>>,
    dependents: OnceCell<Dependents>,
}

/// The records that were computed from stored rows. A key's later records were computed from those.
#[derive(Default)]
struct Dependents {
    /// Says it of each record.
    is_dependent: Vec<bool>,
    keys: BTreeSet<u64>,
    /// In a table with a version column, a key's earlier puts may have lost to its stored row. This has
    /// the version and the hash of the greatest, by the key's hash.
    earlier_puts: BTreeMap<u64, (Value, u64)>,
}

impl Condition {
    /// `None` if the records depend on no stored row.
    pub fn of(written: &Written) -> Option<Self> {
        let table = (written.stream.table.as_ref()).filter(|_| written.has_records())?;
        let since = written.bases.iter().map(|it| it.since).min();
        let emptied = written.extent.emptied;
        Some(Self {
            since: since.or(emptied.map(|_| u64::MAX))?,
            emptied,
            stream: written.stream.clone(),
            key: match table.key.is_empty() {
                true => vec![table.deleted_column() + 1],
                false => table.key.clone(),
            },
            batches: written.since(0),
            bases: written.bases.clone(),
            dependents: OnceCell::new(),
        })
    }

    /// Which other commits take turns with this one.
    pub fn reach(&self) -> Reach {
        self.emptied.map_or(Reach::Keys, |_| Reach::Table)
    }

    /// A claim that names all the keys within its [reach](Self::reach), as a stage must.
    pub async fn claim(&self, id: u64) -> Claim {
        let mut claim = self.claim_on_rows(id).await;
        claim.keys.take_if(|_| self.reach() == Reach::Table);
        claim
    }

    /// A claim on the keys whose rows must not change.
    pub async fn claim_on_rows(&self, id: u64) -> Claim {
        let keys = &self.dependents().await.keys;
        Claim {
            id,
            since: self.since,
            key_slots: self.key.iter().map(|at| self.stream.slot(*at)).collect(),
            keys: (keys.len() <= Claim::MAX_KEYS).then(|| keys.iter().copied().collect()),
        }
    }

    /// Fails if a row is not as it was read.
    pub async fn check(&self, client: &Client) -> Result<(), SqlError> {
        let mut tries_left = READ_TRIES;
        loop {
            let snapshot = client.snapshot().await.map_err(unsaved)?;
            tries_left -= 1;
            match self.holds_at(&snapshot).await {
                Ok(true) => return Ok(()),
                Ok(false) => return Err(conflict(&self.stream)),
                Err(error) if error.code == "40001" && tries_left > 0 => {}
                Err(error) => return Err(unsaved(error)),
            }
            sleep(timing::MAX_READ_RETRY_PAUSE).await;
        }
    }

    /// The table's version column. Puts reach such a table through other partitions than its claims.
    pub fn version_column(&self) -> Option<usize> {
        self.stream.table.as_ref()?.version
    }

    /// A record's version, which is in column `at`, and the hash of its row.
    fn rank_of(&self, batch: &RecordBatch, row: usize, at: usize) -> (Value, u64) {
        let declared = &batch.columns()[..self.stream.declared_columns().len()];
        let values = Row::from_iter(declared.iter().map(|it| Value::from_array(it, row)));
        (values[at].clone(), hash_row(&values))
    }

    fn key_of(&self, batch: &RecordBatch, row: usize) -> Row {
        let value = |at: &usize| Value::from_array(batch.column(*at), row);
        self.key.iter().map(value).collect()
    }

    fn basis_of(&self, record: usize) -> Option<&Arc<Basis>> {
        let next = self.bases.partition_point(|it| it.records.end <= record);
        (self.bases.get(next)).filter(|it| it.records.contains(&record))
    }

    async fn dependents(&self) -> &Dependents {
        let is_keyless = (self.stream.table.as_ref()).is_some_and(|it| it.key.is_empty());
        let find = async || {
            let (mut found, mut met) = (Dependents::default(), BTreeSet::new());
            for batch in &self.batches {
                for (row, key) in key_hashes(batch, &self.key).into_iter().enumerate() {
                    let values = self.key_of(batch, row);
                    let is_provisional = is_keyless && !matches!(values[..], [Value::Int(0..)]);
                    let (own, has_basis) = (
                        hash_key(&values),
                        self.basis_of(found.is_dependent.len()).is_some(),
                    );
                    let is_dependent = match self.version_column() {
                        Some(at) if !has_basis && !met.contains(&own) => {
                            let greatest = found
                                .earlier_puts
                                .remove(&own)
                                .max(Some(self.rank_of(batch, row, at)));
                            found.earlier_puts.extend(greatest.map(|it| (own, it)));
                            false
                        }
                        _ => !is_provisional && met.insert(own) && has_basis,
                    };
                    found.keys.extend(is_dependent.then_some(key));
                    found.is_dependent.push(is_dependent);
                    tokio::task::consume_budget().await;
                }
            }
            found
        };
        self.dependents.get_or_init(find).await
    }

    async fn holds_at(&self, snapshot: &Snapshot) -> Result<bool, SqlError> {
        if let Some(emptied) = self.emptied {
            if snapshot.guarded_record_count(&self.stream).await? != emptied.guarded {
                return Ok(false);
            }
            self.check_reloaded(snapshot, emptied.records).await?;
        }
        let is_dependent = &self.dependents().await.is_dependent;
        let (mut expected, mut first) = (Vec::new(), 0);
        for batch in &self.batches {
            for row in 0..batch.num_rows() {
                let record = first + row;
                if let Some(basis) = self.basis_of(record).filter(|_| is_dependent[record]) {
                    let key = self.key_of(batch, row);
                    expected.push((basis.row(hash_key(&key)), key));
                }
                if expected.len() == KEYS_AT_ONCE
                    && !self.finds(snapshot, std::mem::take(&mut expected)).await?
                {
                    return Ok(false);
                }
            }
            first += batch.num_rows();
        }
        self.finds(snapshot, expected).await
    }

    /// Fails if a put from record `first` on would lose to a version that the table remembers, since the
    /// table would then hold only a part of the new load.
    async fn check_reloaded(&self, snapshot: &Snapshot, first: usize) -> Result<(), SqlError> {
        let (catalog, own) = (snapshot.catalog(), &self.stream);
        let now = catalog.streams().find(|it| it.id == own.id);
        let stored =
            now.and_then(|it| Some((catalog.view(&it.name)?, it.table.as_ref()?.version?)));
        let (Some((view, stored)), Some(version)) = (stored, self.version_column()) else {
            return Ok(());
        };
        let rows = (self.batches.iter()).flat_map(|it| (0..it.num_rows()).map(move |at| (it, at)));
        let mut greatest = BTreeMap::new();
        for (batch, row) in rows.skip(first) {
            let flags = batch.column(own.declared_columns().len()).as_boolean();
            if flags.is_null(row) || !flags.value(row) {
                let put = Value::from_array(batch.column(version), row);
                let known = greatest
                    .entry(self.key_of(batch, row))
                    .or_insert(put.clone());
                *known = put.max(known.clone());
            }
            tokio::task::consume_budget().await;
        }
        let (view, keys) = (view.with_deletions(), Vec::from_iter(greatest.keys()));
        for keys in keys.chunks(KEYS_AT_ONCE) {
            for lookup in Vec::from_iter(Selection::lookups(&view, keys, &[stored])) {
                for mut key in snapshot.select(&lookup).await? {
                    let stored = key.pop();
                    if greatest.get(&key) <= stored.as_ref() {
                        return Err(stays_deleted(own, version));
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether each key has a row with that hash, or has none where none is expected.
    async fn finds(
        &self,
        snapshot: &Snapshot,
        expected: Vec<(Option<u64>, Row)>,
    ) -> Result<bool, SqlError> {
        let (catalog, own) = (snapshot.catalog(), &self.stream);
        let now = catalog.streams().find(|it| it.id == own.id);
        let Some((now, view)) = now.and_then(|it| Some((it, catalog.view(&it.name)?))) else {
            return Ok(false);
        };
        // A column that has been dropped since counts as NULL.
        let places =
            Vec::from_iter((0..own.declared_columns().len()).map(|at| now.column_in(own.slot(at))));
        let added = (0..now.declared_columns().len()).filter(|at| !places.contains(&Some(*at)));
        let columns = Vec::from_iter(places.iter().flatten().copied().chain(added));
        let earlier_puts = &self.dependents().await.earlier_puts;
        let keys = Vec::from_iter(expected.iter().map(|it| &it.1));
        let lookups = Vec::from_iter(Selection::lookups(view, &keys, &columns));
        let mut found = BTreeSet::new();
        for lookup in lookups {
            for row in snapshot.select(&lookup).await? {
                let (key, values) = row.split_at(self.key.len());
                let mut values = values.iter();
                let value = |place: &Option<usize>| {
                    place.and_then(|_| values.next()).unwrap_or(&Value::Null)
                };
                let known = Vec::from_iter(places.iter().map(value));
                // The records would wipe the columns that have been added since.
                if values.any(|it| !it.is_null()) {
                    return Ok(false);
                }
                let own = earlier_puts.get(&hash_key(key)).zip(self.version_column());
                if own.is_none_or(|(own, at)| own.0 <= *known[at]) {
                    found.insert((hash_key(key), hash_row(known)));
                }
            }
        }
        let rows = (expected.iter()).filter_map(|(row, key)| Some((hash_key(key), (*row)?)));
        let rows = rows.filter(|(key, row)| earlier_puts.get(key).is_none_or(|own| own.1 != *row));
        Ok(found == BTreeSet::from_iter(rows))
    }
}

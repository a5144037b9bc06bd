//! Counts the records on which an expression of their own alias fails.
//!
//! A count travels as one more row of [`Inputs`](crate::Inputs), whose routed variables are all
//! NULL. So it is routed, copied, migrated, checkpointed and restored by the code that does that
//! for any row, and each cell that should have it gets it exactly once. All such rows of an alias
//! go to the same cells, and the combination in which every variable is NULL meets in one cell.
//! That cell therefore has the whole count for every alias, and a reader asks it alone.
//!
//! A row also keeps its records' step in each range, so that it expires when they do.
//! Rows are told apart by SQLSTATE and not by message, since messages quote the data. A signed
//! alias is the exception. Any of its failures may come to be the least, so each has its own row.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_aggregate::{Failure, FailureCount};
use skewproof_query::{Alias, Scope, View};

use crate::Weight;
use crate::storage::UNSEALED;

const PAGE_ROWS: usize = 256;

/// What the records that are counted together have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Kind {
    pub code: String,
    /// Whether a filter or a binding failed, so that nobody can tell which groups they belong to.
    pub fails_view: bool,
    pub scope: Scope,
    /// Their step in each of the alias's ranges, or `None` where that is what failed.
    pub steps: Vec<Option<i64>>,
}

impl Kind {
    /// When its records leave the first of their ranges in which their time is known.
    fn expiry(&self, view: &View, alias: usize) -> Option<i64> {
        let steps = view.ranges_of(alias).zip(&self.steps);
        (steps.filter_map(|(range, step)| Some(range.expiry((*step)?)))).min()
    }
}

/// Some failed records of one alias.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FailedRow {
    pub kind: Kind,
    /// How many. It can be negative if the alias is signed.
    pub weight: Weight,
    pub least: Failure,
}

impl FailedRow {
    /// About how much memory a cell needs for it.
    fn bytes(&self) -> usize {
        let Failure { error, example } = &self.least;
        3 * (size_of::<Self>() + error.message.len() + example.len())
    }
}

/// Rows that are distinct. A row keeps its position until its weight is zero.
pub(crate) struct FailedRows {
    is_signed: bool,
    rows: Vec<Option<FailedRow>>,
    positions: BTreeMap<(Kind, Option<Failure>), usize>,
    free: Vec<usize>,
}

impl FailedRows {
    pub fn new(is_signed: bool) -> Self {
        Self {
            is_signed,
            rows: Vec::new(),
            positions: BTreeMap::new(),
            free: Vec::new(),
        }
    }

    /// Adds a row to the one that is like it. Returns their position, and what it held before.
    pub fn add(&mut self, added: &FailedRow) -> (usize, Option<FailedRow>) {
        let key = (
            added.kind.clone(),
            self.is_signed.then(|| added.least.clone()),
        );
        let position = self.positions.remove(&key).or_else(|| self.free.pop());
        let position = position.unwrap_or_else(|| {
            self.rows.push(None);
            self.rows.len() - 1
        });
        let (before, mut sum) = (self.rows[position].take(), added.clone());
        if let Some(before) = &before {
            sum.weight = sum.weight + before.weight;
            if before.least < sum.least {
                sum.least = before.least.clone();
            }
        }
        if sum.weight == Weight::ZERO {
            self.free.push(position);
        } else {
            self.positions.insert(key, position);
            self.rows[position] = Some(sum);
        }
        (position, before)
    }

    pub fn into_rows(self) -> Vec<FailedRow> {
        self.rows.into_iter().flatten().collect()
    }
}

/// All of a cell's failed records at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FailedRecords {
    /// By SQLSTATE.
    pub by_code: BTreeMap<String, FailureCount>,
    /// The least failure of a filter or a binding, which could belong to any group.
    pub view_failure: Option<Failure>,
    /// Apart from those, the records that concern only some readers of a shared view.
    pub scoped: Vec<(Scope, FailedRecords)>,
}

/// The rows with positive weights that share a SQLSTATE and a [`Kind::fails_view`].
#[derive(Default)]
struct Tally {
    count: Weight,
    /// The least failure of each row, with the number of rows that have it.
    failures: BTreeMap<Failure, usize>,
}

#[derive(Default)]
struct Tallies(BTreeMap<(String, bool), Tally>);

impl Tallies {
    fn replace(&mut self, before: Option<&FailedRow>, after: Option<&FailedRow>) {
        let key = |row: &FailedRow| (row.kind.code.clone(), row.kind.fails_view);
        if let Some(row) = after.filter(|row| row.weight > Weight::ZERO) {
            let tally = self.0.entry(key(row)).or_default();
            tally.count = tally.count + row.weight;
            *tally.failures.entry(row.least.clone()).or_default() += 1;
        }
        if let Some(row) = before.filter(|row| row.weight > Weight::ZERO)
            && let Some(tally) = self.0.get_mut(&key(row))
            && let Some(rows) = tally.failures.get_mut(&row.least)
        {
            tally.count = tally.count - row.weight;
            *rows -= 1;
            if *rows == 0 {
                tally.failures.remove(&row.least);
            }
        }
    }

    fn sum(&self) -> FailedRecords {
        let mut sum = FailedRecords::default();
        for ((code, fails_view), Tally { count, failures }) in &self.0 {
            let Some((least, _)) = failures.first_key_value() else {
                continue;
            };
            if *fails_view && sum.view_failure.as_ref().is_none_or(|held| least < held) {
                sum.view_failure = Some(least.clone());
            }
            let (count, least) = (count.copies(), least.clone());
            let failures = FailureCount { count, least };
            (sum.by_code.entry(code.clone()))
                .and_modify(|held| held.merge(&failures))
                .or_insert(failures);
        }
        sum
    }
}

/// A cell's failed records: as rows for its snapshots, and summed at each readable version.
pub(crate) struct FailedStore {
    view: Arc<View>,
    /// The rows that will leave a range, each by its expiry, its alias and its position.
    expiries: BTreeSet<(i64, usize, usize)>,
    /// For each alias, its rows and the version that last changed each page of them.
    aliases: Vec<(FailedRows, Vec<u64>)>,
    tallies: BTreeMap<Scope, Tallies>,
    is_sealed: bool,
    /// The sum at each version that changed it, ascending.
    history: Vec<(u64, FailedRecords)>,
    bytes: usize,
}

impl FailedStore {
    pub fn new(view: &Arc<View>) -> Self {
        let rows = |alias: &Alias| (FailedRows::new(alias.stream.is_signed), Vec::new());
        Self {
            view: Arc::clone(view),
            expiries: BTreeSet::new(),
            aliases: view.aliases.iter().map(rows).collect(),
            tallies: BTreeMap::new(),
            is_sealed: true,
            history: Vec::new(),
            bytes: 0,
        }
    }

    pub fn add(&mut self, alias: usize, added: &[FailedRow]) {
        for row in added {
            let (rows, changed_at) = &mut self.aliases[alias];
            let (position, before) = rows.add(row);
            let (before, after) = (before.as_ref(), rows.rows[position].as_ref());
            if let Some(expiry) = row.kind.expiry(&self.view, alias) {
                match after {
                    Some(_) => self.expiries.insert((expiry, alias, position)),
                    None => self.expiries.remove(&(expiry, alias, position)),
                };
            }
            let page = position / PAGE_ROWS;
            changed_at.resize(changed_at.len().max(page + 1), UNSEALED);
            changed_at[page] = UNSEALED;
            self.bytes += after.map_or(0, FailedRow::bytes);
            self.bytes -= before.map_or(0, FailedRow::bytes);
            (self.tallies.entry(row.kind.scope.clone()).or_default()).replace(before, after);
            self.is_sealed = false;
        }
    }

    /// Takes out the rows that have left a range by `now`.
    pub fn expire(&mut self, now: i64) {
        while let Some(&(_, alias, position)) = self.expiries.first().filter(|due| due.0 <= now) {
            let Some(mut row) = self.aliases[alias].0.rows[position].clone() else {
                unreachable!("a row is listed only while it has a weight");
            };
            row.weight = -row.weight;
            self.add(alias, &[row]);
        }
    }

    pub fn seal(&mut self, version: u64) {
        if !std::mem::replace(&mut self.is_sealed, true) {
            for changed_at in self.aliases.iter_mut().flat_map(|(_, pages)| pages) {
                *changed_at = version.min(*changed_at);
            }
            let mut sum = FailedRecords::default();
            for (scope, tallies) in &self.tallies {
                match scope.0.is_empty() {
                    // The empty scope comes first.
                    true => sum = tallies.sum(),
                    false => sum.scoped.push((scope.clone(), tallies.sum())),
                }
            }
            sum.scoped.retain(|(_, failed)| !failed.by_code.is_empty());
            self.history.push((version, sum));
        }
    }

    /// Forgets the sums that only versions before `from` had, except those that are pinned.
    pub fn retain(&mut self, from: u64, pinned: &[u64]) {
        let ends = Vec::from_iter(self.history.iter().skip(1).map(|(version, _)| *version));
        let mut ends = ends.into_iter();
        self.history.retain(|&(start, _)| {
            let is_read = |end| end > from || pinned.iter().any(|pin| (start..end).contains(pin));
            ends.next().is_none_or(is_read)
        });
    }

    /// The sum at a retained version, unless it had no failed records.
    pub fn at(&self, version: u64) -> Option<&FailedRecords> {
        let (_, sum) = self.history.iter().rfind(|(since, _)| *since <= version)?;
        Some(sum).filter(|sum| !(sum.by_code.is_empty() && sum.scoped.is_empty()))
    }

    /// An alias's rows in pages, each with the version that last changed it.
    pub fn pages(&self, alias: usize) -> impl Iterator<Item = (Vec<FailedRow>, u64)> {
        let (rows, changed_at) = &self.aliases[alias];
        let pages = rows.rows.chunks(PAGE_ROWS);
        (pages.map(|page| page.iter().flatten().cloned().collect())).zip(changed_at.iter().copied())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

//! Settles what becomes of a table's gathered changes, by what the table and its origins hold, and records that.
//!
//! Its only I/O is through [`Shown`], so that tests can run all of it against a model.

use std::collections::BTreeSet;

use anyhow::Result;
use arrow::array::RecordBatch;
use skewproof_http::decode_objects;
use skewproof_input::{Progress, SEQUENCE_LIMIT};
use skewproof_query::{Row, Stream, Table, Value};

use crate::checks::Checks;
use crate::message::Message;
use crate::origins::{KeyHash, Ledger, Origin, has_other_writers};
use crate::proofs;
use crate::rows::Rows;
use crate::snapshots::Cutoff;
use crate::stretch::{Sorted, batch_of, number};

const OTHER_HALF: &str = "the row stays under its old key, since its insertion under the new one is \
    rejected; unless that is applied later, change the key here too";

/// What the cluster shows of a table that follows a topic.
pub trait Shown {
    /// Waits until reads see all that has been saved from our partitions.
    fn until_shown(&self) -> Result<()>;

    /// The table's progress, once that is so.
    fn progress(&self) -> Result<Vec<Progress>>;

    /// Those of these keys that have rows.
    fn rows(&self, keys: &[&Row], lookup: Lookup) -> Result<Rows>;

    /// The origin of each of these keys, in their order.
    fn origins(&self, keys: &[KeyHash]) -> Result<Vec<Option<Origin>>>;

    /// The keys of so many rows, or of all if there are fewer.
    fn some_keys(&self, most: usize) -> Result<Vec<Row>>;

    /// Gives each row's key to `take`, with its version or NULL.
    fn each_key(&self, take: impl FnMut(KeyHash, Value)) -> Result<()>;

    /// Gives `take` the key of each origin that has a row from before a cutoff.
    fn each_put_before(&self, cutoff: Cutoff, take: impl FnMut(KeyHash)) -> Result<()>;

    /// Has the next save enter only if nobody else writes the keys of these records from now on.
    fn hold(&mut self, records: &RecordBatch) -> Result<()>;
}

/// What is wanted of some rows.
#[derive(Clone, Copy, Default)]
pub struct Lookup<'a> {
    pub columns: &'a [usize],
    /// Whether the [dropped columns that break ties](Stream::with_tie_breakers) follow those.
    pub has_tie_breakers: bool,
    /// Whether remembered deletions count as rows.
    pub has_deletions: bool,
}

/// Whether some changes may be saved.
#[derive(Debug, PartialEq)]
pub enum Settled {
    Ready,
    /// Only if no other gateway has copied them meanwhile, since they were compared with rows that may be their own.
    UnlessOvertaken,
    /// No, since the table has had its first other writer. They must be read again.
    Outdated,
}

/// Rejects or passes over those of these messages that must not be applied. They come in their order.
pub fn settle(
    mut messages: Vec<&mut Message>,
    ledger: &mut Ledger,
    table: &Stream,
    shown: &mut impl Shown,
    now_millis: u64,
) -> Result<Settled> {
    reject_the_undecodable(&mut messages, table)?;
    keep_rows_that_cannot_move(&mut messages);
    learn_origins(&mut messages, ledger, shown)?;
    let needs_sole_writer = ledger.judge(&mut messages, now_millis);
    messages.retain(|it| !it.is_passed_over);
    hold_the_old(&messages, table, shown)?;
    if needs_sole_writer && has_other_writers(&shown.progress()?) {
        return Ok(Settled::Outdated);
    }
    let needing = messages.iter().filter(|it| it.needs_row);
    let keys = Vec::from_iter(needing.filter_map(|it| it.key()));
    let rows = shown.rows(&keys, Lookup::default())?;
    for it in messages.iter_mut().filter(|it| it.needs_row) {
        it.is_passed_over = it.key().is_none_or(|key| !rows.contains_key(key));
    }
    messages.retain(|it| !it.is_passed_over);
    let settled = compare_with_rows(
        messages.iter_mut().map(|it| &mut **it).collect(),
        table,
        shown,
    )?;
    messages.retain(|it| !it.is_passed_over);
    proofs::find(&mut messages, ledger, table, shown)?;
    Ok(match messages.iter().any(|it| it.proof.is_some()) {
        true => Settled::UnlessOvertaken,
        false => settled,
    })
}

/// Most messages are decoded only as they are saved. But what becomes of an old one, or of the other half of an
/// update of a key, depends on whether they are good.
fn reject_the_undecodable(messages: &mut [&mut Message], table: &Stream) -> Result<()> {
    let is_wanted = |it: &&mut &mut Message| !it.is_bad() && (it.is_old() || it.half.is_some());
    let mut wanted = Vec::from_iter(messages.iter_mut().filter(is_wanted));
    let values = Vec::from_iter(wanted.iter().map(|it| it.bytes()));
    let (_, faults) = decode_objects(table, &values).map_err(anyhow::Error::msg)?;
    for (at, fault) in faults {
        let message = &mut wanted[at];
        message.reject(match message.half {
            Some(half) if !half.is_deletion => {
                format!("a row is missing under its new key: {fault}")
            }
            _ => fault,
        });
    }
    Ok(())
}

/// Rejects each deletion that is half of an update of a key whose other half is bad.
fn keep_rows_that_cannot_move(messages: &mut [&mut Message]) {
    let bad = messages.iter().filter(|it| it.is_bad());
    let stuck = bad.filter_map(|it| it.half.filter(|it| !it.is_deletion));
    let stuck = BTreeSet::from_iter(stuck.map(|it| it.place));
    for message in messages.iter_mut().filter(|it| !it.is_bad()) {
        if (message.half).is_some_and(|it| it.is_deletion && stuck.contains(&it.place)) {
            message.reject(OTHER_HALF.into());
        }
    }
}

fn learn_origins(
    messages: &mut [&mut Message],
    ledger: &mut Ledger,
    shown: &impl Shown,
) -> Result<()> {
    if ledger.must_forget(messages) {
        shown.until_shown()?;
        ledger.forget();
    }
    // Rows are read first, so that one which another gateway has just copied has its origin.
    let arrivals = (messages.iter_mut()).filter_map(|it| it.arrival.as_deref_mut());
    let arrivals = Vec::from_iter(arrivals.filter(|it| ledger.may_find_row(it)));
    let keys = Vec::from_iter(arrivals.iter().filter_map(|it| Some(&it.key.as_ref()?.1)));
    let rows = shown.rows(&keys, Lookup::default())?;
    for it in arrivals {
        it.finds_row = it.key.as_ref().is_some_and(|it| rows.contains_key(&it.1));
    }
    learn(ledger.unknown_among(messages), ledger, shown)
}

fn learn(keys: Vec<KeyHash>, ledger: &mut Ledger, shown: &impl Shown) -> Result<()> {
    let found = shown.origins(&keys)?;
    ledger.learn(keys.into_iter().zip(found));
    Ok(())
}

/// Where rows have versions nothing is held, since any statement outranks the copy of a row that it has read.
fn hold_the_old(messages: &[&mut Message], table: &Stream, shown: &mut impl Shown) -> Result<()> {
    let old = messages.iter().filter(|it| it.is_old() && !it.is_bad());
    let values = Vec::from_iter(old.map(|it| it.bytes()));
    if values.is_empty() || !table.table.as_ref().is_some_and(Table::is_ordered) {
        return Ok(());
    }
    let (records, _) = decode_objects(table, &values).map_err(anyhow::Error::msg)?;
    shown.hold(&records)
}

/// Rejects each change whose doubts its row confirms, and makes the records of those that fill their rows.
fn compare_with_rows(
    messages: Vec<&mut Message>,
    table: &Stream,
    shown: &impl Shown,
) -> Result<Settled> {
    let Some(checks) = Checks::among(messages, table)? else {
        return Ok(Settled::Ready);
    };
    let (keys, inserted) = (checks.keys(), checks.inserted_keys());
    if !(keys.is_empty() && inserted.is_empty()) {
        shown.until_shown()?;
    }
    let of_rows = Lookup {
        columns: &checks.columns,
        has_tie_breakers: checks.has_fills,
        has_deletions: table.lsn_version().is_some(),
    };
    let version = table.table.as_ref().and_then(|it| it.version);
    let of_versions = Lookup {
        columns: version.as_slice(),
        has_tie_breakers: false,
        has_deletions: true,
    };
    let rows = shown.rows(&keys, of_rows)?;
    let versions = shown.rows(&inserted, of_versions)?;
    Ok(match checks.judge(rows, versions, table) {
        true => Settled::UnlessOvertaken,
        false => Settled::Ready,
    })
}

/// Adds to the good requests of some stretches those that save their changes' origins. These take the very
/// numbers that the table's do, so the log keeps both or neither.
pub fn add_origins(
    all: &mut [Sorted],
    ledger: &mut Ledger,
    [table, origins]: [&Stream; 2],
    shown: &impl Shown,
    now_millis: u64,
) -> Result<()> {
    let spans = all.iter().flat_map(|it| &it.outcomes);
    let mut outcomes = Vec::from_iter(spans.flat_map(|it| &it.each).enumerate());
    let rejected = outcomes.iter().filter(|it| !it.1.is_applied);
    let unknown = ledger.unknown_among_rejected(rejected.map(|it| &*it.1.arrival));
    learn(unknown, ledger, shown)?;
    outcomes.sort_by_key(|it| it.1.turn);
    let mut records = vec![[None, None]; outcomes.len()];
    for (at, it) in outcomes {
        records[at] = ledger.record(&it.arrival, it.is_applied, now_millis);
    }
    let mut records = records.into_iter();
    let (no_rows, no_origins) = (batch_of(table, &[])?, batch_of(origins, &[])?);
    for sorted in all {
        for span in std::mem::take(&mut sorted.outcomes) {
            for (note, value) in ledger.take_notes(span.partition) {
                (sorted.good).extend(number(table, &note, &no_rows, &[], 0..value));
            }
            let mut own = Vec::from_iter(records.by_ref().take(span.each.len()));
            for (at, producer) in span.producers.iter().enumerate() {
                let numbers = span.each.iter().map(|it| it.arrival.origin.place.number());
                let numbered = numbers.zip(&mut own);
                let numbered = numbered.filter_map(|(number, it)| Some((number, it[at].take()?)));
                let (numbers, rows): (Vec<_>, Vec<_>) = numbered.unzip();
                let (rows, covered) = (batch_of(origins, &rows)?, span.covered.clone());
                (sorted.good).extend(number(origins, producer, &rows, &numbers, covered));
            }
        }
        for closed in &sorted.closed {
            (sorted.good).extend(number(origins, closed, &no_origins, &[], 0..SEQUENCE_LIMIT));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;

//! Finds the changes which prove that a table differs from its source, although none can say how to mend it.
//!
//! A proof stops the table's reads, so **no history of a healthy table may give one**. What is merely likely is
//! left to the [ledger](crate::origins), which only tells the rejects. [Snapshots](crate::snapshots) have a module
//! of their own.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use skewproof_http::decode_objects;
use skewproof_query::{Row, Stream, Value};

use crate::changes::TRUNCATED;
use crate::message::Message;
use crate::origins::{Arrival, Effect, KeyHash, Ledger, Origin, Sharer};
use crate::settling::{Lookup, Shown};

/// If so many of a table's rows are all newer than a truncation, it is one that Debezium repeats.
const SAMPLE_ROWS: usize = 8192;
/// So many shared keys are remembered. All of them are free again when their transaction ends.
const MOST_SHARED: usize = 1 << 16;
const NEWCOMER_LEFT: &str = "two rows had one deferrable key and the newer has left it, so the row here has \
    the values of one that is gone; update the other at the source";
const SOURCE_HAS_NAN: &str = "the source's row has a NUMERIC that is NaN or infinite, which no such column here \
    can hold; change it at the source, or make the table again with a DOUBLE PRECISION or a TEXT";

/// For each shared key, the time of its transaction, and the rows that the table's has replaced.
#[derive(Default)]
pub struct Displaced(HashMap<KeyHash, (u64, Vec<Row>)>);

/// Gives a proof to those of these settled messages that are one. They come in their order.
pub fn find(
    messages: &mut [&mut Message],
    ledger: &mut Ledger,
    table: &Stream,
    shown: &impl Shown,
) -> Result<()> {
    let is_truncation = |it: &&mut Message| it.arrival.as_ref().is_some_and(|it| it.truncates);
    if let Some(at) = messages.iter().rposition(is_truncation)
        && keeps_truncated_rows(messages, at, ledger, shown)?
    {
        messages[at].proof = Some(TRUNCATED);
    }
    if (messages.iter()).any(|it| it.arrival.as_ref().is_some_and(|it| it.has_nan)) {
        find_nans(messages, ledger.has_own_version());
    }
    find_newcomers_that_left(messages, &mut ledger.displaced, table, shown)
}

/// No option can have a NaN applied, so its row is wrong unless a later change is. Under the source's own
/// versions, nothing says whether an old message was its key's last.
fn find_nans(messages: &mut [&mut Message], has_own_version: bool) {
    let mut later = BTreeSet::new();
    for message in messages.iter_mut().rev() {
        let Some(it) = message.arrival.as_deref() else {
            continue;
        };
        if !message.is_bad() {
            later.extend(it.hash());
        } else if it.has_nan
            && !(it.is_old && has_own_version)
            && it.hash().is_some_and(|it| !later.contains(&it))
        {
            message.proof = Some(SOURCE_HAS_NAN);
        }
    }
}

/// Whether the table has a row from before the truncation `at`, once all these messages have been saved. A row from
/// another partition may yet be deleted, and is left to [a later check](crate::snapshots) if both are dated.
fn keeps_truncated_rows(
    messages: &[&mut Message],
    at: usize,
    ledger: &Ledger,
    shown: &impl Shown,
) -> Result<bool> {
    // Another gateway may have yet to copy such a row, and no origin says when one was made.
    if ledger.has_own_version() {
        return Ok(true);
    }
    let place_of = |it: &Origin, lsn| {
        let made = it.times.source.filter(|it| !it.is_snapshot)?;
        Some((made.millis, lsn))
    };
    let own_place = |it: &Arrival| place_of(&it.origin, it.step.map(|it| it.lsn));
    let truncation = messages[at].arrival.as_deref().and_then(own_place);
    let is_older = |place| truncation.is_none() || place <= truncation;
    shown.until_shown()?;
    let keys = Vec::from_iter(
        shown
            .some_keys(SAMPLE_ROWS + messages.len())?
            .iter()
            .map(|it| KeyHash::of(it)),
    );
    let partition = messages[at].arrival.as_ref().map(|it| it.origin.partition);
    let is_sure =
        |it: &Origin| Some(it.partition) == partition || truncation.and(it.times.source).is_none();
    let is_stale = |origin: &Option<Origin>| match origin {
        Some(it) => it.has_row() && is_older(place_of(it, it.sharing.lsn)) && is_sure(it),
        None => !ledger.has_all_origins(),
    };
    let origins = keys.iter().zip(shown.origins(&keys)?);
    let mut stale = BTreeSet::from_iter(origins.filter(|it| is_stale(&it.1)).map(|it| *it.0));
    for (turn, message) in messages.iter().enumerate().filter(|it| !it.1.is_bad()) {
        let Some((it, key)) = (message.arrival.as_deref()).and_then(|it| Some((it, it.hash()?)))
        else {
            continue;
        };
        match turn < at && it.origin.effect == Effect::Put && is_older(own_place(it)) {
            true if is_sure(&it.origin) => stale.insert(key),
            _ => stale.remove(&key),
        };
    }
    Ok(!stale.is_empty())
}

/// The table keeps the row that came last to a shared key. That is wrong if a deletion then shows that row's
/// values, and not those of any that it replaced.
fn find_newcomers_that_left(
    messages: &mut [&mut Message],
    Displaced(displaced): &mut Displaced,
    table: &Stream,
    shown: &impl Shown,
) -> Result<()> {
    let is_shared = |it: &&&mut Message| it.arrival.as_ref().is_some_and(|it| it.sharer.is_some());
    let keys = BTreeSet::from_iter(
        messages
            .iter()
            .filter(is_shared)
            .filter_map(|it| it.key().cloned()),
    );
    if keys.is_empty() {
        return Ok(());
    } else if displaced.len() > MOST_SHARED {
        displaced.clear();
    }
    let columns = Vec::from_iter(0..table.declared_columns().len());
    let lookup = Lookup {
        columns: &columns,
        ..Lookup::default()
    };
    shown.until_shown()?;
    let (mut rows, mut proved) = (shown.rows(&Vec::from_iter(&keys), lookup)?, BTreeMap::new());
    for (at, message) in messages.iter().enumerate() {
        let Some(it) = message.arrival.as_deref() else {
            continue;
        };
        let Some((hash, key)) = it.key.as_ref().filter(|it| keys.contains(&it.1)) else {
            continue;
        };
        let transaction = it.step.map_or(0, |it| it.millis);
        if displaced.get(hash).is_some_and(|it| it.0 < transaction) {
            displaced.remove(hash);
        }
        if it.sharer == Some(Sharer::Leaves) {
            let is_leaving = |row: &Row| it.leaving_row.iter().all(|(at, it)| row[*at] == *it);
            let Some((_, others)) = displaced.get_mut(hash) else {
                continue;
            };
            if let Some(other) = others.iter().position(is_leaving) {
                others.swap_remove(other);
            } else if !others.is_empty() && rows.get(key).is_some_and(is_leaving) {
                proved.insert(key.clone(), at);
            }
        } else if let Some(new) = decoded(message, table)? {
            let old = match it.origin.effect {
                Effect::Deletion => rows.remove(key),
                _ => rows.insert(key.clone(), new),
            };
            if it.sharer == Some(Sharer::Arrives) {
                let (_, others) = displaced.entry(*hash).or_insert((transaction, Vec::new()));
                others.extend(old);
            }
            proved.remove(key);
        }
    }
    for at in proved.into_values() {
        messages[at].proof = Some(NEWCOMER_LEFT);
    }
    Ok(())
}

/// A message's record, if it has a good one.
fn decoded(message: &Message, table: &Stream) -> Result<Option<Row>> {
    let (batch, faults) = decode_objects(table, &[message.bytes()]).map_err(anyhow::Error::msg)?;
    let row = || Row::from_iter(batch.columns().iter().map(|it| Value::from_array(it, 0)));
    Ok(faults.is_empty().then(row))
}

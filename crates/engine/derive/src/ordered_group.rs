//! One partition of an [ordered](skewproof_query::Ordering) view, and the changes to its rows of the view.
//!
//! A version's updates are applied from first to last, a [`Run`] of rows at a time. A run grows until it has
//! all the [stretches](crate::stretches) that its updates disturb. Each run takes the partition from one
//! state to the next, and gives the difference, so those add up to the version's change.
//!
//! With `lag`, a moving frame or `ASOF JOIN`, a change therefore costs as much as it has neighbours. A
//! running total or a rank sees all earlier rows, but starts from the nearest [`Mark`].

use std::collections::BTreeMap;

use skewproof_aggregate::{Failure, Partial};
use skewproof_execute::Prefix;
use skewproof_hypercube::CellIndex;
use skewproof_query::{OnError, SqlError, Value};

use crate::Changes;
use crate::sorted_rows::{Run, SortedRows, Update};
use crate::stretches::{Context, Mark, Short, Stretch, Survey};

/// Each copy of a row is a row of the window, so a row with more copies than this is an error.
const MAX_COPIES: u32 = 1 << 20;

/// There are at least this many rows between two marks.
const MARK_ROWS: usize = 64;

#[derive(Default)]
pub(crate) struct OrderedGroup {
    rows: SortedRows,
    /// Those of the version that is being merged. Of two for one row and cell, the later counts.
    updates: Vec<Update>,
    /// Ascending. Each is true of `rows`, so a change drops all those after it.
    marks: Vec<Mark>,
    mark_bytes: usize,
    /// The least failure of each part that has any, and the least of all at the earlier version.
    failures: BTreeMap<(CellIndex, Value), Failure>,
    earlier_failure: Option<Box<Failure>>,
    /// How many rows have too many copies. The group then has only an error.
    crowded: usize,
}

impl OrderedGroup {
    pub fn is_empty(&self) -> bool {
        self.rows.blocks() == 0 && self.failures.is_empty()
    }

    pub fn bytes(&self) -> usize {
        let failures = self.failures.len() * 2 * size_of::<Failure>();
        size_of::<Self>() + self.rows.bytes() + self.mark_bytes + failures
    }

    /// How many rows have changed.
    pub fn work(&self) -> usize {
        self.updates.len().max(1)
    }

    /// Replaces what a cell holds of a packed row, which is NULL for the rows that could not be computed.
    pub fn replace(&mut self, cell: CellIndex, row: Value, partial: Option<Partial>) {
        match (partial.as_ref()).and_then(|it| it.failure.as_ref()?.least()) {
            Some(failure) => self.failures.insert((cell, row.clone()), failure.clone()),
            None if self.failures.is_empty() => None,
            None => self.failures.remove(&(cell, row.clone())),
        };
        if let Value::Text(text) = row {
            let copies = partial.map_or(0, |it| u32::try_from(it.count).unwrap_or(u32::MAX));
            self.updates.push((text, cell, copies));
        }
    }

    /// Moves on to the later version, and gives `changes` the difference if it is wanted.
    pub fn settle(&mut self, key: &[Value], on_error: OnError, changes: Option<&mut Changes>) {
        let failure = (self.failures.values().min()).filter(|_| on_error == OnError::Fail);
        let earlier = std::mem::replace(&mut self.earlier_failure, failure.cloned().map(Box::new));
        let mut wanted = changes.and_then(|it| Some((Context::new(it.derivation, key)?, it)));
        if let Some((_, changes)) = &mut wanted {
            changes.replace_failure(earlier.map(|it| *it), failure.cloned());
        }
        let mut updates = std::mem::take(&mut self.updates);
        updates.sort_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
        updates.dedup_by(|later, kept| {
            let is_same = (&later.0, later.1) == (&kept.0, kept.1);
            kept.2 = if is_same { later.2 } else { kept.2 };
            is_same
        });
        let mut rest = &updates[..];
        while let Some((first, ..)) = rest.first() {
            while let Some(mark) = self.marks.pop_if(|it| *it.peers > **first) {
                self.mark_bytes -= mark.bytes();
            }
            let mut blocks = self.rows.block_of(first);
            loop {
                let (run, taken) = self.rows.read(blocks.clone(), rest);
                let crowded = self.crowded_after(&run);
                let outcome = wanted.as_mut().map_or(Ok(()), |(context, changes)| {
                    self.give_changes(&Survey::new(context, &run), crowded, changes)
                });
                match outcome {
                    Err(Short::Before) => blocks.start = blocks.start.saturating_sub(blocks.len()),
                    Err(Short::After) => {
                        blocks.end = self.rows.blocks().min(blocks.end + blocks.len());
                    }
                    Ok(()) => {
                        self.rows.write(&run);
                        (self.crowded, rest) = (crowded, &rest[taken..]);
                        break;
                    }
                }
            }
        }
    }

    /// A row's copies are added up over the cells, so that the verdict does not depend on the plan.
    fn crowded_after(&self, run: &Run) -> usize {
        let is_crowded = |rows: &[crate::sorted_rows::RunRow], version: usize| {
            let copies = rows.iter().map(|it| u64::from(it.copies[version]));
            usize::from(copies.sum::<u64>() > MAX_COPIES.into())
        };
        if is_crowded(&run.rows, 0) + is_crowded(&run.rows, 1) == 0 {
            return self.crowded;
        }
        let alike = (run.rows).chunk_by(|a, b| run.text_of(a) == run.text_of(b));
        alike.fold(self.crowded, |all, rows| {
            all + is_crowded(rows, 1) - is_crowded(rows, 0)
        })
    }

    /// Gives `changes` the difference that a run's updates make, or nothing if the run is too short to tell.
    fn give_changes(
        &mut self,
        survey: &Survey,
        crowded: usize,
        changes: &mut Changes,
    ) -> Result<(), Short> {
        let is_crowded = [self.crowded > 0, crowded > 0];
        let stretches = match is_crowded {
            [false, false] => survey.stretches(&self.marks)?,
            [true, true] => Vec::new(),
            _ => vec![survey.everything()?],
        };
        let [was, is] = is_crowded.map(|is_crowded| {
            let what = format_args!("a window over more than {MAX_COPIES} equal rows");
            is_crowded.then(|| survey.context.failure(&SqlError::unsupported(what)))
        });
        changes.replace_failure(was, is);
        for stretch @ Stretch { rows, .. } in &stretches {
            let [mut old, mut new] = [0, 1].map(|version| {
                let rows = (!is_crowded[version]).then(|| survey.compute(stretch, version));
                rows.into_iter().flatten()
            });
            for [earlier, later] in survey.run.rows[rows.clone()].iter().map(|it| it.copies) {
                // Most copies of a row give what the one before gave, and then only count.
                let mut alike = None;
                for copy in 0..earlier.max(later).min(MAX_COPIES) {
                    skewproof_slice::spend(1);
                    let old = (copy < earlier).then(|| old.next()).flatten();
                    let new = (copy < later).then(|| new.next()).flatten();
                    let pair = [old, new].map(|it| survey.context.contribution(it));
                    if !alike.as_mut().is_some_and(|it| changes.absorb(it, &pair))
                        && let Some([old, new]) = alike.replace(pair)
                    {
                        changes.replace(old, new);
                    }
                }
                (alike.into_iter()).for_each(|[old, new]| changes.replace(old, new));
            }
        }
        if !stretches.is_empty() && crowded == 0 && survey.context.wants_marks() {
            self.add_marks(survey);
        }
        Ok(())
    }

    /// Marks the rest of the partition, all of which the run has since it could be computed.
    fn add_marks(&mut self, survey: &Survey) {
        let (run, none) = (survey.run, Prefix::default());
        let mut start = survey.position(self.marks.last());
        for end in start + MARK_ROWS..run.rows.len() {
            if end - start >= MARK_ROWS && survey.peers(end - 1) != survey.peers(end) {
                let before = self.marks.last().map_or(&none, |it| &it.prefix);
                let mark = survey.mark(before, start..end);
                self.mark_bytes += mark.bytes();
                self.marks.push(mark);
                start = end;
            }
        }
    }
}

#[cfg(test)]
#[path = "ordered_tests.rs"]
mod tests;

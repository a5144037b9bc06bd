//! Remembers where long chains meet, so that a repeated edge between two hubs does not intersect
//! their neighbours all over again.
//!
//! The rows of a chain that has met another are also *listed*, side by side and oldest first. Rows
//! are never deleted, so lists only grow, and a remembered intersection is brought up to date by
//! trying just the rows that each list has gained. It records which keys exist, never payloads, and
//! it is only a cache: forgetting it changes no answer.

use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::search::{DeltaJoin, gather};
use crate::plan::Choice;
use crate::storage::{NO_ROW, STRIDE};
use crate::word::Word;

/// Chains meet if they all have this many rows.
pub(super) const LONG: u32 = 32;

/// What a meeting costs besides its rows.
const OVERHEAD_BYTES: usize = 160;

/// All is forgotten once it takes this much for each row of the tables that meet.
const BYTES_A_ROW: usize = 8;
const LEAST_BUDGET_BYTES: usize = 1 << 16;

struct Meeting {
    /// For each choice, how much of its list has been tried.
    tried: Vec<usize>,
    /// The first choice's rows that every other choice matches.
    rows: Vec<u32>,
}

impl Meeting {
    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.rows.capacity() * size_of::<u32>()
    }
}

/// One node's meetings, by stage and by the values that name the chains.
#[derive(Default)]
pub(crate) struct Meetings {
    known: HashMap<(usize, Vec<Word>), Meeting, FixedState>,
    bytes: usize,
    /// By source, lookup and the lookup's row.
    lists: HashMap<(usize, usize, u32), Arc<Vec<u32>>, FixedState>,
    list_bytes: usize,
}

impl Meetings {
    pub fn bytes(&self) -> usize {
        self.bytes + self.list_bytes
    }
}

/// Whether the choices all bind the same variables, so that a tuple needs a value common to them.
pub(super) fn is_intersection(choices: &[Choice]) -> bool {
    choices.len() > 1 && choices.is_sorted_by(|a, b| a.then.stage == b.then.stage)
}

impl DeltaJoin<'_, '_> {
    /// The rows of a stage's first choice that extend a tuple and match all its other choices. The
    /// stage must be an intersection, and all the tuple's chains must be long.
    pub(super) fn meet(&mut self, stage: usize, tuple: &[Word]) -> Vec<u32> {
        let choices = &self.node.stages[stage][..];
        let lists: Vec<_> = choices
            .iter()
            .map(|choice| self.list(choice, tuple))
            .collect();
        let known = choices.iter().flat_map(|choice| &choice.known);
        let key = (stage, known.map(|&slot| tuple[slot]).collect());
        let shortest = (0..lists.len())
            .min_by_key(|&choice| lists[choice].len())
            .unwrap_or(0);
        let lengths: Vec<_> = lists.iter().map(|list| list.len()).collect();

        let old = self.meetings.known.remove(&key);
        self.meetings.bytes -= old.as_ref().map_or(0, Meeting::bytes);
        let gained =
            |old: &Meeting| lengths.iter().sum::<usize>() - old.tried.iter().sum::<usize>();
        let mut rows = Vec::new();
        match old.filter(|old| gained(old) < lengths[shortest]) {
            None => self.try_rows(choices, shortest, &lists[shortest], tuple, &mut rows),
            Some(old) => {
                for (choice, list) in lists.iter().enumerate() {
                    self.try_rows(
                        choices,
                        choice,
                        &list[old.tried[choice]..],
                        tuple,
                        &mut rows,
                    );
                }
                // A value that is new to two lists has been found twice.
                rows.sort_unstable();
                rows.dedup();
                rows.extend(old.rows);
            }
        }

        let stored = choices
            .iter()
            .map(|choice| self.table(choice.source).rows.len() as usize);
        let budget = LEAST_BUDGET_BYTES.max(stored.sum::<usize>() * BYTES_A_ROW);
        if self.meetings.bytes > budget {
            self.meetings.known.clear();
            self.meetings.bytes = 0;
        }
        let meeting = Meeting {
            tried: lengths,
            rows: rows.clone(),
        };
        self.meetings.bytes += meeting.bytes();
        self.meetings.known.insert(key, meeting);
        rows
    }

    fn list(&mut self, choice: &Choice, tuple: &[Word]) -> Arc<Vec<u32>> {
        let lookup = self.table(choice.source).lookup(choice.lookup);
        gather(
            &mut self.buffers.keys,
            std::iter::once(tuple),
            &choice.known,
        );
        let row = lookup.find(&self.buffers.keys).unwrap_or(NO_ROW);
        let name = (choice.source, choice.lookup, row);
        let shared = self.meetings.lists.entry(name).or_default();
        let (chain, list) = (lookup.chain(row), Arc::make_mut(shared));
        let (listed, room) = (list.len(), list.capacity());
        list.extend(lookup.chains.rows(chain).take(chain.len as usize - listed));
        list[listed..].reverse();
        self.meetings.list_bytes += (list.capacity() - room) * size_of::<u32>();
        Arc::clone(shared)
    }

    /// For each of one choice's `rows` that all the others match, notes the first choice's row.
    fn try_rows(
        &mut self,
        choices: &[Choice],
        taken: usize,
        rows: &[u32],
        tuple: &[Word],
        met: &mut Vec<u32>,
    ) {
        let (node, width, taken) = (self.node, self.width(), choices[taken].source);
        let stored = &self.table(taken).rows;
        let mut tuples = self.buffers.spare.pop().unwrap_or_default();
        for rows in rows.chunks(STRIDE) {
            for &row in rows {
                stored.prefetch(row);
                tuples.extend_from_slice(tuple);
            }
            for (tuple, &row) in tuples.chunks_exact_mut(width).zip(rows) {
                tuple[node.slots + taken] = row.into();
                for (&slot, &word) in node.sources[taken].slots.iter().zip(stored.words(row)) {
                    tuple[slot] = word;
                }
            }
            for other in choices
                .iter()
                .map(|choice| choice.source)
                .filter(|&other| other != taken)
            {
                self.probe(other, &mut tuples, |_| true);
            }
            let first = node.slots + choices[0].source;
            met.extend(tuples.chunks_exact(width).map(|tuple| tuple[first] as u32));
            tuples.clear();
        }
        self.buffers.spare.push(tuples);
    }
}

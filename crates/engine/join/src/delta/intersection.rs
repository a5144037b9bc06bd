//! Caches the intersections of long chains. In a triangle query, for example, a repeated edge
//! between two high-degree vertices would otherwise intersect their neighbours all over again.
//!
//! The rows of a chain that has been intersected are also copied to a *list*, oldest first. The cache
//! is cleared whenever rows are removed, so lists only grow. A match that is missing from a cached
//! intersection must then involve a row that some list has gained since, so trying just those rows
//! brings it up to date. The cache records which keys exist and never their payloads, and clearing it
//! changes no answer.

use std::sync::Arc;

use skewproof_hash::Map;

use super::ordered::OrderedSums;
use super::search::{DeltaJoin, gather};
use crate::plan::Choice;
use crate::storage::{NO_ROW, STRIDE};
use crate::word::Word;

/// The cache is used if all the chains have at least this many rows.
pub(super) const LONG: u32 = 32;

/// The memory that a cached intersection takes besides its rows.
const OVERHEAD_BYTES: usize = 160;

/// The cache is cleared once it takes this many bytes for each row of the intersected tables.
const BYTES_A_ROW: usize = 8;
const MIN_BUDGET_BYTES: usize = 1 << 16;

struct Intersection {
    /// For each choice, how much of its list has been tried.
    tried: Vec<usize>,
    /// The first choice's rows that every other choice matches.
    rows: Vec<u32>,
}

impl Intersection {
    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.rows.capacity() * size_of::<u32>()
    }
}

/// One node's intersections, by stage and by the values that name the chains.
#[derive(Default)]
pub(crate) struct IntersectionCache {
    known: Map<(usize, Vec<Word>), Intersection>,
    bytes: usize,
    /// By source, lookup and the lookup's row.
    lists: Map<(usize, usize, u32), Arc<Vec<u32>>>,
    list_bytes: usize,
    /// The node's other cache, which has to be cleared at the same times.
    pub(super) ordered: OrderedSums,
}

impl IntersectionCache {
    pub fn bytes(&self) -> usize {
        self.bytes + self.list_bytes + self.ordered.bytes
    }
}

/// Whether the choices all bind the same variables, so that a tuple needs a value common to them.
pub(super) fn is_intersection(choices: &[Choice]) -> bool {
    choices.len() > 1 && choices.is_sorted_by(|a, b| a.then.stage == b.then.stage)
}

impl DeltaJoin<'_, '_> {
    /// The rows of a stage's first choice that extend a tuple and match all its other choices. The
    /// stage must be an intersection, and all the tuple's chains must be long.
    pub(super) fn intersect(&mut self, stage: usize, tuple: &[Word]) -> Vec<u32> {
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

        let old = self.intersections.known.remove(&key);
        self.intersections.bytes -= old.as_ref().map_or(0, Intersection::bytes);
        let gained =
            |old: &Intersection| lengths.iter().sum::<usize>() - old.tried.iter().sum::<usize>();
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
        let budget = MIN_BUDGET_BYTES.max(stored.sum::<usize>() * BYTES_A_ROW);
        if self.intersections.bytes > budget {
            self.intersections.known.clear();
            self.intersections.bytes = 0;
        }
        let intersection = Intersection {
            tried: lengths,
            rows: rows.clone(),
        };
        self.intersections.bytes += intersection.bytes();
        self.intersections.known.insert(key, intersection);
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
        let shared = self.intersections.lists.entry(name).or_default();
        let (chain, list) = (lookup.chain(row), Arc::make_mut(shared));
        let (listed, room) = (list.len(), list.capacity());
        list.extend(lookup.chains.rows(chain).take(chain.len as usize - listed));
        list[listed..].reverse();
        self.intersections.list_bytes += (list.capacity() - room) * size_of::<u32>();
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

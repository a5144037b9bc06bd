//! Finds the entries of a cell that may differ between two versions, once for all who ask.
//!
//! Hundreds of dependents may each want a few rows of one source, and a long answer has many pages. So the
//! candidates are kept for a moment, in *chunks* that are each examined and indexed when first needed.
//!
//! **Invariant:** a survey is only a cache. Its entries follow from its [`Subject`], whose versions never change.

use std::collections::{BTreeMap, VecDeque};

use skewproof_hypercube::Spans;
use skewproof_join::{FIRST_FROZEN_ID, FactorRow, Reading, RootRows, STRIDE};
use skewproof_query::Value;
use skewproof_sieve::Index;

use crate::candidates::{Candidate, Relevance};
use crate::{Derivation, Slices};

/// The rows of this many candidates stay in the processor's cache while a page is made of them.
pub(crate) const CHUNK_CANDIDATES: usize = 8 << 10;
/// These bound the memory that a worker keeps.
const MAX_ENTRIES: usize = 32 * CHUNK_CANDIDATES;
const MAX_CHUNKS: usize = 256;
const MAX_SURVEYS: usize = 64;
const FEWEST_CANDIDATES_KEPT: usize = 16;
const SWEEPS_KEPT: u8 = 6;

/// The surveys that one worker has used lately, each with the number of sweeps since.
#[derive(Default)]
pub struct Surveys(VecDeque<(Subject, Survey, u8)>);

#[derive(PartialEq, Eq)]
pub(crate) struct Subject {
    /// Names a cell under one plan.
    pub cell: (u64, u64),
    pub versions: [Option<u64>; 2],
    /// See [`Relevance::aggregates`].
    pub relevant: Option<Vec<usize>>,
}

#[derive(Default)]
pub(crate) struct Survey {
    /// Between two versions, all the candidates, ascending and once each.
    changed: Option<Vec<Candidate>>,
    /// By the ids at which they start.
    chunks: BTreeMap<u32, Chunk>,
}

/// The entries in a range of ids whose root rows do not rule out a change.
#[derive(Default)]
pub(crate) struct Chunk {
    /// Where the next chunk starts, if there is one.
    pub end: Option<u32>,
    pub ids: Vec<u32>,
    /// The slice of each entry's group, or `None` if that is whole. It is empty if a shadow has taken over.
    pub slices: Vec<Option<u32>>,
    /// The positions of those that have a slice.
    pub parts: Vec<u32>,
    /// See `interest.rs`.
    pub index: Index,
}

/// The one or two versions of a cell that a request compares.
#[derive(Clone, Copy)]
pub(crate) struct Sides<'a> {
    pub old: Option<Reading<'a>>,
    pub new: Option<Reading<'a>>,
    /// The later of the two, which has a root row for every candidate unless a shadow has taken over.
    pub latest: Reading<'a>,
}

/// What it takes to examine a chunk.
pub(crate) struct Surveyor<'a> {
    pub derivation: &'a Derivation,
    pub sides: Sides<'a>,
    pub relevance: Relevance,
    /// `None` if no group needs merging.
    pub spans: Option<&'a Spans>,
    pub slices: &'a Slices,
    /// Whether the page has had its time. A row that has changed often since is slow to read.
    pub is_late: &'a dyn Fn() -> bool,
}

impl Surveys {
    pub(crate) fn take(&mut self, subject: &Subject) -> Survey {
        let place = self.0.iter().position(|it| it.0 == *subject);
        place
            .and_then(|at| self.0.remove(at))
            .map(|it| it.1)
            .unwrap_or_default()
    }

    /// Keeps a survey, unless it is so small that it would only crowd out others.
    pub(crate) fn keep(&mut self, subject: Subject, survey: Survey) {
        let examined = || survey.chunks.values().map(|it| it.ids.len()).sum();
        if survey.changed.as_ref().map_or_else(examined, Vec::len) >= FEWEST_CANDIDATES_KEPT {
            self.0.truncate(MAX_SURVEYS - 1);
            self.0.push_front((subject, survey, 0));
        }
    }

    /// Drops those that have not been used for some calls.
    pub fn sweep(&mut self) {
        self.0.iter_mut().for_each(|it| it.2 += 1);
        self.0.retain(|it| it.2 < SWEEPS_KEPT);
    }
}

impl Survey {
    /// Whether a candidate's key may have different ids at the two versions.
    pub fn has_moves(
        &mut self,
        Surveyor {
            sides, relevance, ..
        }: &Surveyor<'_>,
    ) -> bool {
        let has_frozen = |(old, new)| {
            let all = self
                .changed
                .get_or_insert_with(|| relevance.candidates(old, new));
            all.last().is_some_and(|it| it.id >= FIRST_FROZEN_ID)
        };
        sides.is_succession()
            || (sides.has_moves() && sides.old.zip(sides.new).is_some_and(has_frozen))
    }

    /// The chunk that covers the id `first`, and whether it had to be examined.
    pub fn chunk_at(&mut self, first: u32, surveyor: &Surveyor<'_>) -> (&Chunk, bool) {
        let known = self.chunks.range(..=first).next_back();
        let known = known.filter(|(_, chunk)| chunk.end.is_none_or(|end| first < end));
        if let Some((&start, _)) = known {
            return (self.chunks.entry(start).or_default(), false);
        }
        let chunk = surveyor.examine(self.candidates(first, surveyor));
        while self.chunks.len() == MAX_CHUNKS
            || self.chunks.values().map(|it| it.ids.len()).sum::<usize>() >= MAX_ENTRIES
        {
            self.chunks.pop_first();
        }
        (self.chunks.entry(first).or_insert(chunk), true)
    }

    /// Those of a chunk that starts at `first`, and the one after them.
    fn candidates(
        &mut self,
        first: u32,
        Surveyor {
            sides, relevance, ..
        }: &Surveyor<'_>,
    ) -> Vec<Candidate> {
        let Some((old, new)) = sides.old.zip(sides.new) else {
            let ids = sides
                .latest
                .stretches()
                .flat_map(|it| it.start.max(first)..it.end);
            let only_by_root = false;
            return ids
                .take(CHUNK_CANDIDATES + 1)
                .map(|id| Candidate { id, only_by_root })
                .collect();
        };
        let all = self
            .changed
            .get_or_insert_with(|| relevance.candidates(old, new));
        let rest = &all[all.partition_point(|it| it.id < first)..];
        rest[..rest.len().min(CHUNK_CANDIDATES + 1)].to_vec()
    }
}

impl Sides<'_> {
    /// Shows `read` the later root rows of at most a [`STRIDE`] of ascending ids, and how to get the earlier ones.
    pub fn with_root_rows(
        &self,
        ids: &[u32],
        mut read: impl FnMut(&RootRows<'_>, Earlier<'_, '_>),
    ) {
        self.latest.with_root_rows(ids, |latest| {
            match self.old.filter(|_| self.new.is_some()) {
                Some(old) => {
                    let earlier = &ids[..ids.partition_point(|id| *id < old.ids())];
                    old.with_root_rows(earlier, |old| read(latest, Earlier(Some(old))));
                }
                None => read(latest, Earlier(None)),
            }
        });
    }
}

/// The earlier root rows of some hot entries.
#[derive(Clone, Copy)]
pub(crate) struct Earlier<'a, 'r>(Option<&'a RootRows<'r>>);

impl<'r> Earlier<'_, 'r> {
    pub fn row(self, at: usize) -> Option<FactorRow<'r>> {
        self.0.filter(|old| at < old.ids.len())?.row(at)
    }
}

impl Chunk {
    /// How many of its entries are not frozen. They come first.
    pub fn hot(&self) -> usize {
        self.ids.partition_point(|id| *id < FIRST_FROZEN_ID)
    }
}

impl Surveyor<'_> {
    fn examine(&self, mut candidates: Vec<Candidate>) -> Chunk {
        let mut chunk = Chunk {
            end: candidates.get(CHUNK_CANDIDATES).map(|it| it.id),
            ..Chunk::default()
        };
        candidates.truncate(CHUNK_CANDIDATES);
        for (number, stride) in candidates.chunks(STRIDE).enumerate() {
            if number > 0 && (self.is_late)() {
                chunk.end = Some(stride[0].id);
                break;
            }
            let ids = Vec::from_iter(stride.iter().map(|candidate| candidate.id));
            if self.sides.is_succession() {
                chunk.ids.extend(self.differing(&ids));
                continue;
            }
            self.sides.with_root_rows(&ids, |latest, earlier| {
                for (at, (candidate, slice)) in
                    stride.iter().zip(self.slices_of(latest)).enumerate()
                {
                    if !candidate.only_by_root
                        || self.relevance.matters(0, earlier.row(at), latest.row(at))
                    {
                        chunk.parts.extend(slice.map(|_| chunk.ids.len() as u32));
                        chunk.ids.push(candidate.id);
                        chunk.slices.push(slice);
                    }
                }
            });
        }
        chunk
    }

    /// Leaves out the hot ids at which nothing differs. After a shadow has taken over, most are like that.
    fn differing(&self, ids: &[u32]) -> Vec<u32> {
        let (hot, frozen) = ids.split_at(ids.partition_point(|id| *id < FIRST_FROZEN_ID));
        // If counts matter, the survey serves dependents that need different aggregates.
        let reduce = |partial| match self.relevance.aggregates {
            Some(_) => self.derivation.reduce(partial),
            None => partial,
        };
        let pairs = self.sides.pairs(hot, true, &reduce).into_iter();
        let mut ids = Vec::from_iter(pairs.map(|it| hot[it.at]).chain(frozen.iter().copied()));
        ids.dedup();
        ids
    }

    /// The slice of the group that has this key, or `None` if that is whole.
    pub fn slice_of(&self, key: &[Value]) -> Option<u32> {
        let seed = self.sides.latest.view().seed;
        self.slice_by(self.spans?, |at| key[at].fingerprint(&seed))
    }

    /// The same, given the fingerprint of each of the group's keys.
    fn slice_by(&self, spans: &Spans, fingerprint: impl Fn(usize) -> u64 + Copy) -> Option<u32> {
        let keys = 0..self.derivation.source.group_keys;
        (self.derivation.merges_every_group() || spans.of(fingerprint) > 1)
            .then(|| self.slices.of_group(keys.map(fingerprint)))
    }

    /// The slice of each row's group, or `None` for a whole group.
    fn slices_of(&self, rows: &RootRows<'_>) -> Vec<Option<u32>> {
        let Some(spans) = self.spans else {
            return vec![None; rows.ids.len()];
        };
        let mut keys = vec![Vec::new(); self.derivation.source.group_keys];
        for (key, fingerprints) in keys.iter_mut().enumerate() {
            rows.fingerprints(key, fingerprints);
        }
        let slice = |at: usize| self.slice_by(spans, |key| keys[key][at]);
        (0..rows.ids.len()).map(slice).collect()
    }
}

//! Reads one page of the entries that differ between two versions of a source's cell.
//!
//! No expression is evaluated here, so no definition can make a page slow to read.

use skewproof_aggregate::Failure;
use skewproof_hypercube::{Plan, Spans};
use skewproof_join::{Cell, Reading, RootRows, STRIDE};
use skewproof_query::{Expr, OnError, SqlError, Value};

use crate::candidates::{Candidate, Relevance};
use crate::interest::Interest;
use crate::page::{Difference, Entry};
use crate::{Derivation, Page, Request, Side};

/// A page ends after this many candidates, or earlier once it has compared [`PAGE_ENTRIES`] entries.
/// That takes a worker a few milliseconds.
const PAGE_CANDIDATES: usize = 64 << 10;
const PAGE_ENTRIES: usize = 8 << 10;
/// Every page finds all the candidates again. So the millions of a large statement get longer pages, of
/// about one in this many of them, or their cost would grow with their square.
const MAX_PAGES: usize = 64;
const LONGEST_PAGE: usize = 256 << 10;

/// A page that is being worked out.
struct Pass<'a> {
    derivation: &'a Derivation,
    request: &'a Request,
    old: Option<Reading<'a>>,
    new: Option<Reading<'a>>,
    /// The later of the two, which has a root row for every candidate.
    latest: Reading<'a>,
    relevance: Relevance,
    interest: Interest<'a>,
    /// `None` if no group needs merging.
    spans: Option<&'a Spans>,
    page: Page,
}

/// An entry's id, and the slice of its group unless that is whole.
type Wanted = (u32, Option<u32>);

impl Derivation {
    /// Whether any group of the source can need merging under `plan`.
    pub fn has_parts(&self, plan: &Plan) -> bool {
        let keys = self.source.keys[..self.source.group_keys].iter();
        self.merges_every_group()
            || !plan.is_decided_by(&Vec::from_iter(keys.filter_map(Expr::as_column)))
    }

    /// How far the source's groups spread under `plan`, or `None` if every group is whole.
    pub fn spans(&self, plan: &Plan) -> Option<Spans> {
        let keys = self.source.keys[..self.source.group_keys].iter();
        (self.has_parts(plan)).then(|| Spans::new(plan, &Vec::from_iter(keys.map(Expr::as_column))))
    }

    /// Reads the page that `request` asks for from a cell of the source, given the
    /// [spans](Self::spans) of its plan.
    pub fn read_page(
        &self,
        cell: &Cell,
        spans: Option<&Spans>,
        request: &Request,
    ) -> Result<Page, SqlError> {
        let gone = || SqlError::new("40001", "a cell no longer holds the version");
        let read = |side: Side| cell.at(side.version).ok_or_else(gone);
        let old = request.old.map(read).transpose()?;
        let new = request.new.map(read).transpose()?;
        let is_ordered = old
            .zip(new)
            .is_none_or(|(old, new)| old.version() <= new.version());
        let latest = new.or(old).filter(|_| is_ordered).ok_or_else(gone)?;
        let mut pass = Pass {
            derivation: self,
            request,
            old,
            new,
            latest,
            interest: Interest::new(&self.tests, latest),
            relevance: Relevance::new(self, latest),
            spans,
            page: Page::new(request.on_error),
        };
        pass.compare_failed_records();
        pass.page.next_id = pass.run();
        Ok(pass.page)
    }
}

impl Pass<'_> {
    /// Passes on the error that fails the whole source, which belongs to no group.
    fn compare_failed_records(&mut self) {
        let request = self.request;
        if !request.wants_whole || request.first_id > 0 || request.on_error == OnError::Skip {
            return;
        }
        let failure = |side: Option<Side>, reading: Option<Reading<'_>>| -> Option<Failure> {
            side.filter(|side| side.has_failed_records)?;
            reading?.failed_records()?.view_failure.clone()
        };
        let (old, new) = (
            failure(request.old, self.old),
            failure(request.new, self.new),
        );
        self.page.failures = (old, new);
    }

    /// Works through the page, and returns where the next one starts.
    fn run(&mut self) -> Option<u32> {
        let (candidates, beyond, most_entries) = self.candidates();
        let has_moves =
            (self.old.zip(self.new)).is_some_and(|(old, new)| new.moved_ids(old).next().is_some());
        for stride in candidates.chunks(STRIDE) {
            let wanted = self.wanted(stride, has_moves);
            let ids = Vec::from_iter(wanted.iter().map(|(id, _)| *id));
            let (old, new) = (self.read(self.old, &ids), self.read(self.new, &ids));
            for (((id, slice), old), new) in wanted.into_iter().zip(old).zip(new) {
                if self.page.compared >= most_entries {
                    return Some(id);
                }
                self.page.compared += 1;
                // An entry that has frozen or thawed is compared under its new id.
                let old = match (old, &new) {
                    (Some((key, _)), None) if has_moves && self.find(self.new, &key).is_some() => {
                        continue;
                    }
                    (None, Some((key, _))) if has_moves => self.find(self.old, key),
                    (old, _) => old,
                };
                if old != new {
                    self.page.differences.push(Difference {
                        id,
                        slice,
                        old,
                        new,
                    });
                }
            }
        }
        beyond
    }

    /// This page's candidates, ascending and once each, the first id after them, and how many entries
    /// the page may compare.
    fn candidates(&self) -> (Vec<Candidate>, Option<u32>, usize) {
        let first = self.request.first_id;
        let mut candidates = match self.old.zip(self.new) {
            Some((old, new)) => self.relevance.candidates(old, new),
            None => {
                let only_by_root = false;
                let ids = self
                    .latest
                    .stretches()
                    .flat_map(|it| it.start.max(first)..it.end);
                let ids = ids.take(PAGE_CANDIDATES + 1);
                ids.map(|id| Candidate { id, only_by_root }).collect()
            }
        };
        let most_entries = (candidates.len() / MAX_PAGES).clamp(PAGE_ENTRIES, LONGEST_PAGE);
        let most = PAGE_CANDIDATES.max(most_entries);
        candidates.retain(|candidate| candidate.id >= first);
        let beyond = (candidates.len() > most).then(|| {
            let (_, beyond, _) = candidates.select_nth_unstable(most);
            beyond.id.max(first + 1)
        });
        candidates.retain(|candidate| beyond.is_none_or(|beyond| candidate.id < beyond));
        candidates.sort_unstable();
        candidates.dedup_by_key(|candidate| candidate.id);
        (candidates, beyond, most_entries)
    }

    /// Those candidates that the request is for and that may have changed, judged by their root
    /// rows alone.
    fn wanted(&self, candidates: &[Candidate], has_moves: bool) -> Vec<Wanted> {
        let ids = Vec::from_iter(candidates.iter().map(|candidate| candidate.id));
        let mut wanted = Vec::new();
        self.latest.with_root_rows(&ids, |latest| {
            let slices = self.slices(latest);
            let mut keep = |old: Option<&RootRows<'_>>| {
                for (at, (candidate, &slice)) in candidates.iter().zip(&slices).enumerate() {
                    let is_asked = slice.map_or(self.request.wants_whole, |slice| {
                        self.request.slices.has(slice)
                    });
                    let before = || old.filter(|old| at < old.ids.len())?.row(at);
                    let rows = || [before(), latest.row(at)];
                    if is_asked
                        && (candidate.id >= skewproof_join::FIRST_FROZEN_ID
                            || self.interest.covers(rows, slice.is_none() && !has_moves))
                        && (!candidate.only_by_root
                            || self.relevance.matters(0, before(), latest.row(at)))
                    {
                        wanted.push((candidate.id, slice));
                    }
                }
            };
            match self.old.filter(|_| self.new.is_some()) {
                Some(old) => {
                    let earlier = &ids[..ids.partition_point(|id| *id < old.ids())];
                    old.with_root_rows(earlier, |old| keep(Some(old)));
                }
                None => keep(None),
            }
        });
        wanted
    }

    /// The slice of each row's group, or `None` for a whole group.
    fn slices(&self, rows: &RootRows<'_>) -> Vec<Option<u32>> {
        let Some(spans) = self.spans else {
            return vec![None; rows.ids.len()];
        };
        let mut keys = vec![Vec::new(); self.derivation.source.group_keys];
        for (key, fingerprints) in keys.iter_mut().enumerate() {
            rows.fingerprints(key, fingerprints);
        }
        let slice = |at: usize| {
            (self.derivation.merges_every_group() || spans.of(|key| keys[key][at]) > 1)
                .then(|| (self.request.slices).of_group(keys.iter().map(|key| key[at])))
        };
        (0..rows.ids.len()).map(slice).collect()
    }

    fn find(&self, reading: Option<Reading<'_>>, key: &[Value]) -> Option<Entry> {
        let fixed = Vec::from_iter(key.iter().cloned().enumerate());
        let (ids, _) = reading?.lookup(&fixed, usize::MAX)?;
        self.read(reading, &ids).pop()?
    }

    /// The key and the reduced partial of each of these ascending ids that has an entry.
    fn read(&self, reading: Option<Reading<'_>>, ids: &[u32]) -> Vec<Option<Entry>> {
        let mut found = vec![None; ids.len()];
        if let Some(reading) = reading {
            reading.entries(ids, |entry| {
                let at = ids.partition_point(|id| *id < entry.id());
                found[at] = Some((entry.key(), self.derivation.reduce(entry.partial())));
            });
        }
        found
    }
}

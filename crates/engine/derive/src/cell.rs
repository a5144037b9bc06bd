//! Reads one page of the entries that differ between two versions of a source's cell.
//!
//! No expression is evaluated here, so no definition can make a page slow to read. Old versions can, so a
//! page also ends when its time is up.

use skewproof_aggregate::Failure;
use skewproof_hypercube::{Plan, Spans};
use skewproof_join::{Cell, Reading, STRIDE};
use skewproof_query::{Expr, OnError, SqlError};

use crate::candidates::Relevance;
use crate::page::{Difference, RESPONSE_BYTES};
use crate::pairs::Pair;
use crate::plain::{Plain, PlainRows};
use crate::protocol::part_bytes;
use crate::survey::{Chunk, Sides, Subject, Survey, Surveyor};
use crate::{Derivation, Page, Request, Side, Surveys};

/// A page ends once it has had to examine this many chunks, or has compared about [`PAGE_ENTRIES`] entries.
/// That takes a worker a few milliseconds.
const PAGE_CHUNKS: usize = 8;
const PAGE_ENTRIES: usize = 8 << 10;

/// A page that is being worked out.
struct Pass<'a> {
    derivation: &'a Derivation,
    request: &'a Request,
    sides: Sides<'a>,
    /// See [`Survey::has_moves`].
    has_moves: bool,
    plain: Option<Plain>,
    /// The size of the page's parts, if it is plain.
    part_bytes: usize,
    page: Page,
}

/// An entry's id, and the slice of its group unless that is whole or a shadow has taken over.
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
    /// [spans](Self::spans) of its plan. Within `surveys`, `name` must always mean this cell and this plan.
    /// The page ends soon after it `is_late`, but always gets somewhere.
    pub fn read_page(
        &self,
        (cell, name): (&Cell, (u64, u64)),
        spans: Option<&Spans>,
        request: &Request,
        surveys: &mut Surveys,
        is_late: &dyn Fn() -> bool,
    ) -> Result<Page, SqlError> {
        let gone = || SqlError::new("40001", "a cell no longer holds the version");
        let read = |side: Side| cell.at(side.version).ok_or_else(gone);
        let old = request.old.map(read).transpose()?;
        let new = request.new.map(read).transpose()?;
        let is_ordered = old
            .zip(new)
            .is_none_or(|(old, new)| old.version() <= new.version());
        let latest = new.or(old).filter(|_| is_ordered).ok_or_else(gone)?;
        let sides = Sides { old, new, latest };
        let surveyor = Surveyor {
            derivation: self,
            sides,
            relevance: Relevance::new(self, latest),
            spans,
            slices: &request.slices,
            is_late,
        };
        let subject = Subject {
            cell: name,
            versions: [request.old, request.new].map(|side| Some(side?.version)),
            relevant: old.and(new).and(surveyor.relevance.aggregates.clone()),
        };
        let mut survey = surveys.take(&subject);
        let has_moves = survey.has_moves(&surveyor);
        let mut pass = Pass {
            derivation: self,
            request,
            sides,
            has_moves,
            plain: Plain::new(self, latest).filter(|_| !has_moves),
            part_bytes: 0,
            page: Page::new(request.on_error),
        };
        pass.page.plain = pass.plain.as_ref().map(|_| PlainRows::default());
        pass.compare_failed_records();
        pass.page.next_id = pass.run(&mut survey, &surveyor);
        surveys.keep(subject, survey);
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
            failure(request.old, self.sides.old),
            failure(request.new, self.sides.new),
        );
        self.page.failures = (old, new);
    }

    /// Works through the page, and returns where the next one starts.
    fn run(&mut self, survey: &mut Survey, surveyor: &Surveyor<'_>) -> Option<u32> {
        let (mut first, mut examined) = (self.request.first_id, 0);
        while examined < PAGE_CHUNKS && !self.is_full() {
            let (chunk, is_new) = survey.chunk_at(first, surveyor);
            examined += usize::from(is_new);
            self.page.examined += chunk.ids.len() * usize::from(is_new);
            for stride in self.wanted(chunk, first).chunks(STRIDE) {
                if self.is_full() || (self.page.compared > 0 && (surveyor.is_late)()) {
                    return Some(stride[0].0);
                } else if let Some(next) = self.compare(stride, surveyor) {
                    return Some(next);
                }
            }
            first = chunk.end?;
            if (surveyor.is_late)() {
                break;
            }
        }
        Some(first)
    }

    /// The entries of a chunk that may be asked for, from `first` on.
    fn wanted(&self, chunk: &Chunk, first: u32) -> Vec<Wanted> {
        if self.sides.is_succession() {
            let ids = chunk.ids.iter().filter(|id| **id >= first);
            return ids.map(|id| (*id, None)).collect();
        }
        let found = (self.derivation.interest).among(chunk, self.sides, self.has_moves);
        let found =
            (found.into_iter()).map(|at| (chunk.ids[at as usize], chunk.slices[at as usize]));
        (found.filter(|(id, slice)| *id >= first && self.is_asked(*slice))).collect()
    }

    fn is_asked(&self, slice: Option<u32>) -> bool {
        slice.map_or(self.request.wants_whole, |it| self.request.slices.has(it))
    }

    fn is_full(&self) -> bool {
        self.page.compared >= PAGE_ENTRIES
    }

    /// Adds the differences of at most a stride of entries. Returns the first for which there is no room.
    fn compare(&mut self, wanted: &[Wanted], surveyor: &Surveyor<'_>) -> Option<u32> {
        self.page.compared += wanted.len();
        let is_plain = |(_, slice): &&Wanted| slice.is_none() && self.plain.is_some();
        let (whole, others): (Vec<Wanted>, Vec<Wanted>) = wanted.iter().partition(is_plain);
        let (mut differences, mut next) = (self.differences(&others, surveyor), None);
        if let Some((plain, rows)) = self.plain.as_ref().zip(self.page.plain.as_mut()) {
            let has_no_room = |it: &&Difference| {
                let entry = it.new.as_ref().or(it.old.as_ref());
                let bytes = entry.map_or(0, |(key, partial)| part_bytes(key, Some(partial)));
                self.part_bytes += bytes;
                self.part_bytes - bytes >= RESPONSE_BYTES
            };
            next = differences.iter().find(has_no_room).map(|it| it.id);
            let ids = whole.iter().map(|(id, _)| *id);
            let ids = Vec::from_iter(ids.filter(|id| next.is_none_or(|next| *id < next)));
            let done = plain.compare(self.derivation, self.sides, &ids, (rows, RESPONSE_BYTES));
            next = ids.get(done).copied().or(next);
            differences.retain(|it| next.is_none_or(|next| it.id < next));
        }
        self.page.differences.append(&mut differences);
        next
    }

    fn differences(&self, wanted: &[Wanted], surveyor: &Surveyor<'_>) -> Vec<Difference> {
        let ids = Vec::from_iter(wanted.iter().map(|(id, _)| *id));
        let pairs = (self.sides).pairs(&ids, self.has_moves, &|it| self.derivation.reduce(it));
        let difference = |pair: Pair| {
            let (id, slice) = match wanted[pair.at] {
                (id, _) if self.sides.is_succession() => (id, surveyor.slice_of(pair.key())),
                known => known,
            };
            self.is_asked(slice).then_some(Difference {
                id,
                slice,
                old: pair.old,
                new: pair.new,
            })
        };
        pairs.into_iter().filter_map(difference).collect()
    }
}

//! One selection on the gateway: decides from the cells' reports whether the answer is known yet,
//! and what to ask next if not.
//!
//! **Invariant:** every group that makes the cut is held, nominated or a suspect. Once the last
//! two kinds have been completed from all their cells, the held rows that make the cut are exactly
//! the first rows of the result. If they are too few, the search opens again and goes deeper.

mod following;
mod succession;

use std::sync::Arc;

use skewproof_aggregate::{Count, Group};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Expr, Row, Selection, Shape, SqlError, Value};

use crate::compile::compile;
use crate::held::{Held, narrow};
use crate::links::Links;
use crate::protocol::{Key, Order, Report, WatchId};
use crate::rank::{Rank, makes};
use crate::search::{Found, Parts, Search, cells_meeting};
use crate::tally::Tally;
use crate::window::{wanted, window};
use crate::{MAX_ROWS, Map, too_large};

/// Versions after which a search that had to stream or refine its bounds tries without again. A
/// young view is flat, and soon outgrows that. But trying costs a scan, so each wait is longer.
const FIRST_RETRY_VERSIONS: u64 = 128;

/// Whether a tracker has its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It has queued orders, and needs another round.
    Waiting,
    Settled,
}

#[derive(Debug)]
pub(crate) struct Tracker {
    id: WatchId,
    pub selection: Selection,
    /// As compiled, before the plan or the data changed how parts are treated.
    compiled: Search,
    search: Arc<Search>,
    cells: Vec<CellIndex>,
    pub held: Held,
    cut: Option<Rank>,
    /// The cells that have put something forward since the last answer. Only they are told the
    /// cut: an old one costs a cell nothing until it lets a group through.
    contenders: Vec<CellIndex>,
    /// How many rows to keep within the cut. Any beyond those wanted replace rows that fall out.
    depth: usize,
    /// Whether it was opened only to find the first cut, which a tally needs.
    is_seeding: bool,
    /// Whether some cell kept candidates back while seeding.
    was_cut_short: bool,
    nominees: Map<Key, Rank>,
    tally: Tally,
    followed: usize,
    /// Rounds of completion since it was last opened or settled.
    completions: u32,
    /// Whether it has settled since it was last opened.
    pub has_settled: bool,
    /// The version from which to go back to `compiled`.
    retry_at: Option<u64>,
    retry_versions: u64,
}

impl Tracker {
    pub fn new(id: WatchId, selection: Selection) -> Self {
        let (compiled, cut) = compile(&selection);
        Self {
            id,
            search: Arc::new(compiled.clone()),
            compiled,
            cells: Vec::new(),
            held: Held::default(),
            cut,
            contenders: Vec::new(),
            depth: wanted(&selection),
            is_seeding: false,
            was_cut_short: false,
            nominees: Map::default(),
            tally: Tally::default(),
            followed: 0,
            completions: 0,
            has_settled: false,
            retry_at: None,
            retry_versions: FIRST_RETRY_VERSIONS,
            selection,
        }
    }

    /// Opens the search on links that do not have it. The last cut is kept as a good guess.
    pub fn open(&mut self, links: &mut Links) {
        let parts;
        (self.cells, parts) = self.reach(links.plan());
        self.retry_at = None;
        self.start(parts, links);
    }

    /// The cells that the search concerns under `plan`, and how it treats parts there at first.
    fn reach(&self, plan: &Plan) -> (Vec<CellIndex>, Parts) {
        let view = &*self.selection.view;
        let fixed = self.compiled.fixed.iter().map(|(key, value)| (*key, value));
        let cells = cells_meeting(view, plan, fixed);
        let grouped: Vec<_> = view.keys[..view.group_keys]
            .iter()
            .filter_map(Expr::as_column)
            .collect();
        let is_whole = cells.len() == 1 || plan.is_decided_by(&grouped);
        if is_whole && view.shape != Shape::Total {
            (cells, Parts::Absent)
        } else {
            (cells, self.compiled.parts)
        }
    }

    pub fn close(&self, links: &mut Links) {
        links.send(&self.cells, self.id, &Order::Close);
    }

    fn reopen(&mut self, parts: Parts, links: &mut Links) -> Progress {
        self.close(links);
        self.start(parts, links);
        Progress::Waiting
    }

    fn start(&mut self, parts: Parts, links: &mut Links) {
        self.search = Arc::new(Search {
            parts,
            ..self.compiled.clone()
        });
        self.held.clear();
        if self.selection.view.shape == Shape::Total {
            self.held.touch(Key::from([]));
        }
        (self.nominees, self.tally) = Default::default();
        (self.followed, self.completions) = (0, 0);
        (self.has_settled, self.was_cut_short) = (false, false);
        self.is_seeding = matches!(parts, Parts::Tallied { .. }) && self.cut.is_none();
        self.contenders.clear();
        self.open_in(&self.cells, links);
    }

    fn open_in(&self, cells: &[CellIndex], links: &mut Links) {
        let (search, depth) = (self.search.clone(), self.depth);
        let cut = self.cut.clone().map(Arc::new);
        links.send(cells, self.id, &Order::Open { search, depth, cut });
    }

    pub fn hear(&mut self, cell: CellIndex, report: Report) {
        if self.search.is_limited && report.len() > report.parts.len() {
            self.contenders.push(cell);
        }
        match report.cut {
            Some(_) if self.is_seeding => self.was_cut_short = true,
            Some(cut) if makes(&cut, self.cut.as_ref()) => self.cut = Some(cut),
            _ => {}
        }
        let width = self.selection.view.group_keys;
        for (key, outcome) in report
            .rows
            .into_iter()
            .filter(|(key, _)| key.len() == width)
        {
            self.held.set_whole(cell, key, outcome);
        }
        let view = self.selection.view.clone();
        report
            .parts
            .unpack(&view, |key, part| self.hear_part(cell, key, part));
        for (key, rank) in report
            .nominees
            .into_iter()
            .filter(|(key, _)| key.len() == width)
        {
            self.nominate(key, rank);
        }
        let bar = self.bar();
        for (key, rise) in report
            .rises
            .into_iter()
            .filter(|(key, _)| key.len() == width)
        {
            self.tally.add(key, rise, bar);
        }
    }

    fn hear_part(&mut self, cell: CellIndex, key: &[Value], part: &mut Group) {
        if self.held.swap_part(cell, key, part) {
            return;
        }
        if self.search.parts == Parts::Streamed {
            self.held.touch(key.into());
            self.held.swap_part(cell, key, part);
        } else {
            // The cell takes this group for one that is followed, and so does not nominate it.
            let rank = self.search.rank_part(&self.selection.view, key, part);
            self.nominate(key.into(), rank);
        }
    }

    fn nominate(&mut self, key: Key, rank: Rank) {
        if self.nominees.get(&key).is_none_or(|best| rank < *best) {
            self.nominees.insert(key, rank);
        }
    }

    /// Whether cells send it all that it needs unasked, so that every step settles.
    pub fn hears_everything(&self) -> bool {
        !self.search.is_limited
            && matches!(self.search.parts, Parts::Absent | Parts::Streamed)
            && self.retry_at.is_none()
    }

    /// Call after hearing a whole round.
    pub fn step(&mut self, version: u64, links: &mut Links) -> Result<Progress, SqlError> {
        if self.held.groups.len() > MAX_ROWS {
            return Err(too_large(MAX_ROWS));
        }
        self.held.finish(&self.selection.view, &self.search)?;
        let has_enough = self.tighten();
        if let Some(parts) = self.cheaper_parts(version) {
            return Ok(self.reopen(parts, links));
        }
        // A cell that has been asked ahead may yet report a row that it is told to release.
        if self.search.is_limited && has_enough && !self.is_seeding && links.ahead().is_none() {
            self.evict(links);
        }
        if self.complete(links) {
            return Ok(Progress::Waiting);
        }
        if !has_enough {
            let least = wanted(&self.selection).saturating_mul(2).saturating_add(16);
            self.depth = if self.has_settled {
                least
            } else {
                self.depth.saturating_mul(4).max(least)
            };
            self.cut = None;
            return Ok(self.reopen(self.search.parts, links));
        }
        if self.is_seeding && self.cut.is_some() {
            return Ok(self.reopen(self.search.parts, links));
        }
        (self.completions, self.has_settled) = (0, true);
        Ok(Progress::Settled)
    }

    /// Moves the cut up to the last row within the depth. Returns whether the rows that make it
    /// are all that the reader wants.
    fn tighten(&mut self) -> bool {
        if !self.search.is_limited {
            return true;
        }
        let mut rows: Count = 0;
        let reaches_depth = |row: &&Found| {
            rows = rows.saturating_add(row.copies);
            rows >= self.depth as Count
        };
        if let Some(last) = self
            .held
            .ranked(self.cut.as_ref())
            .into_iter()
            .find(reaches_depth)
        {
            self.cut = Some(last.rank.clone());
        }
        match self.cut {
            Some(_) => rows >= wanted(&self.selection) as Count,
            None => !self.was_cut_short,
        }
    }

    /// The settled result, in order, with the copies of each row.
    pub fn rows(&self) -> Result<Vec<(&Row, i64)>, SqlError> {
        let cut = self.cut.as_ref().filter(|_| self.search.is_limited);
        let rows = window(&self.selection, self.held.ranked(cut)).into_iter();
        rows.map(|(row, copies)| Ok((&row.values, narrow(copies)?)))
            .collect()
    }
}

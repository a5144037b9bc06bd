//! One selection on the gateway. From the cells' reports it decides whether the answer is known
//! yet, and what to ask next if it is not.
//!
//! For a top-N, the tracker keeps a *threshold*: the rank of the last of the best `depth` rows that
//! it holds. Cells report only groups that may be within it. To *complete* a spanning group is to
//! ask every cell that it may lie in for its part, now and whenever that changes.
//!
//! # Invariant
//!
//! After a round in which no cell is still scanning, every group that is within the threshold is held, nominated, mirrored
//! or a suspect.
//!
//! The tracker's threshold is never looser than any cell's, because it adopts the threshold of a
//! cell that truncates its report. (While seeding a tally it does not, but it then opens the search
//! again before it answers.) So by the invariant of `cell::watch`, a whole group within the
//! threshold has been reported, and is held. A spanning group within it has had its parts streamed,
//! or has a part within it that nominated the group, or has enough ceilings to be a suspect (see
//! `ranking::tally`). A held group is evicted only when it is outside the threshold and cells would
//! report it again if it came back.
//!
//! # Why a settled answer is exact
//!
//! The tracker settles only when no nominee, suspect or mirrored group within the threshold is left to
//! complete. The held rows within
//! the threshold are then all such rows of the view, with their exact values, and every other row
//! ranks later. So they are the first rows of the result.
//!
//! # Rows that fall
//!
//! The invariant is about one version, so it holds however ranks move, and a group may vanish and
//! return. But loosening a threshold takes a scan. A standing search therefore keeps *spare* rows
//! within it, which take the places of those that fall, vanish or leave the filter. If too few are left,
//! the depth is doubled, and the threshold is lowered to the rows that fell. If those have gone too, the
//! search is opened again without one.

mod following;
mod margins;
mod mirroring;
mod precision;
mod replacement;

use std::sync::Arc;

use skewproof_aggregate::{Count, Group};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Expr, Row, Selection, Shape, SqlError, Value};

use self::precision::Change;
use crate::gateway::compile::{compile, extremes_read, fixed_keys};
use crate::gateway::held::{Held, check_copies, narrow};
use crate::gateway::limit::{apply_limit, has_limit_or_offset, wanted};
use crate::gateway::links::Links;
use crate::gateway::warming::BATCH;
use crate::protocol::key_set::Fixed;
use crate::protocol::search::{Found, Parts, Search};
use crate::protocol::{WatchCommand, WatchId, WatchReport};
use crate::ranking::mirror::Mirror;
use crate::ranking::rank::{Place, Rank, is_within};
use crate::ranking::tally::{FINEST, Tally};
use crate::{Key, MAX_ROWS, Map, Set, too_large};

/// The versions after which a search that fell back to streaming or to finer bounds tries the
/// cheaper way again. In a young view most groups rank about the same, but that soon changes. Each
/// try costs a scan, so each wait is longer than the last.
const FIRST_RETRY_VERSIONS: u64 = 128;

/// Repeated shortages raise the depth to at most this many times the least that has spares.
const MAX_SPARE_FACTOR: usize = 4;

/// Whether a tracker has its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It has queued commands, and needs another round.
    Waiting,
    /// Some cells have yet to finish their scans for it, or a crowd has yet to be mirrored. That may end at a later version.
    Scanning,
    Settled,
}

#[derive(Debug)]
pub(crate) struct Tracker {
    /// It may change only while the search is closed.
    pub id: WatchId,
    pub selection: Selection,
    /// As compiled, before the plan or the data changed how parts are treated.
    compiled: Search,
    fixed: Fixed,
    search: Arc<Search>,
    cells: Vec<CellIndex>,
    /// Those of them that have said that they are still scanning for it.
    scanning: Set<CellIndex>,
    /// Whether it has asked some for a scan since its last step.
    pub has_asked_for_scan: bool,
    pub held: Held,
    threshold: Option<Rank>,
    /// The cells that have reported a candidate since the last answer. Only they are sent the new
    /// threshold, because an old one costs nothing until it lets a group through.
    contenders: Vec<CellIndex>,
    /// How many rows to keep within the threshold. Any beyond those wanted replace rows that fall
    /// out.
    depth: usize,
    /// Whether it was opened only to find the first threshold, which a tally needs.
    is_seeding: bool,
    /// Whether some cell truncated its report while the search was seeding.
    was_truncated: bool,
    nominees: Map<Key, Rank>,
    tally: Tally,
    /// The groups whose margins are yet to be reconsidered.
    unreviewed: Vec<Key>,
    mirror: Mirror,
    /// Whether its last step left some suspects to be mirrored by later ones.
    is_paging: bool,
    /// Where the next review of the mirror starts.
    reviewed: usize,
    /// In about how many more steps the mirror has lately been busy than quiet.
    busy_steps: u32,
    followed: usize,
    /// How many groups were followed after the last eviction.
    followed_when_evicted: usize,
    /// Rounds of completion since it was last opened or settled.
    completions: u32,
    /// Whether its threshold has been loosened since it last settled.
    is_loosened: bool,
    /// Whether it has settled since it was last opened.
    pub has_settled: bool,
    /// The version from which to go back to `compiled`.
    retry_at: Option<u64>,
    retry_versions: u64,
    /// The tally that a successor should have, if a settled top-N would be cheaper with one that it cannot change to.
    better_parts: Option<Parts>,
    change: Option<Change>,
    /// Whether it is in a lane apart, which is the only place for the finest tally.
    pub is_apart: bool,
    /// The steps for which it has waited for scans since it was last opened.
    scan_steps: u32,
}

impl Tracker {
    pub fn new(id: WatchId, selection: Selection) -> Self {
        let (compiled, threshold) = compile(&selection);
        Self::of_search(id, selection, compiled, threshold)
    }

    pub fn of_search(
        id: WatchId,
        selection: Selection,
        compiled: Search,
        threshold: Option<Rank>,
    ) -> Self {
        Self {
            id,
            search: Arc::new(compiled.clone()),
            compiled,
            fixed: fixed_keys(&selection),
            cells: Vec::new(),
            scanning: Set::default(),
            has_asked_for_scan: false,
            held: Held::default(),
            threshold,
            contenders: Vec::new(),
            depth: wanted(&selection),
            is_seeding: false,
            was_truncated: false,
            nominees: Map::default(),
            tally: Tally::default(),
            unreviewed: Vec::new(),
            mirror: Mirror::default(),
            is_paging: false,
            reviewed: 0,
            busy_steps: 0,
            followed: 0,
            followed_when_evicted: 0,
            completions: 0,
            is_loosened: false,
            has_settled: false,
            retry_at: None,
            retry_versions: FIRST_RETRY_VERSIONS,
            better_parts: None,
            change: None,
            is_apart: false,
            scan_steps: 0,
            selection,
        }
    }

    /// Whether it is a top-N with a tally and an answer, which only a scan would give it again.
    pub fn is_costly_to_reopen(&self) -> bool {
        self.search.is_limited && self.precision().is_some() && self.has_settled
    }

    /// Whether it has yet to settle, after a scan of several pages.
    pub fn is_slow_to_open(&self) -> bool {
        !self.has_settled && self.scan_steps > 0
    }

    pub fn wants_successor(&self) -> bool {
        self.better_parts.is_some()
    }

    /// A tracker that has yet to be opened, and that starts from what this one has learned.
    pub fn successor(&mut self, id: WatchId) -> Self {
        let parts = self.better_parts.take().unwrap_or(self.search.parts);
        Self {
            search: Arc::new(Search {
                parts,
                ..self.compiled.clone()
            }),
            threshold: self.threshold.clone(),
            depth: self.depth,
            retry_at: self.retry_at,
            retry_versions: self.retry_versions,
            ..Self::new(id, self.selection.clone())
        }
    }

    /// The tracker of a subscription, whose readers are not sent its last `hidden_columns`.
    pub fn standing(id: WatchId, selection: Selection, hidden_columns: usize) -> Self {
        let (mut compiled, threshold) = compile(&selection);
        compiled.packs_rows = !has_limit_or_offset(&selection);
        compiled.extremes_read = extremes_read(&selection);
        compiled.is_slice &= selection.view.shape == Shape::Total;
        let mut tracker = Self::of_search(id, selection, compiled, threshold);
        tracker.held.hidden_columns = hidden_columns;
        // In such a view, leaders are expected to fall.
        if tracker.selection.view.rows_can_leave() {
            tracker.depth = tracker.depth_with_spares();
        }
        tracker
    }

    fn depth_with_spares(&self) -> usize {
        wanted(&self.selection).saturating_mul(2).saturating_add(16)
    }

    /// Opens the search on links that do not have it. The last threshold is kept as a good guess,
    /// and so is the last way of reporting parts.
    pub fn open(&mut self, links: &mut Links) {
        let mut parts;
        (self.cells, parts) = self.reach(links.plan());
        match (parts, self.search.parts) {
            (Parts::Absent, _) | (_, Parts::Absent) => self.retry_at = None,
            (_, last) => parts = last,
        }
        self.start(parts, links);
    }

    /// The cells that the search concerns under `plan`, and how it treats parts there at first.
    fn reach(&self, plan: &Plan) -> (Vec<CellIndex>, Parts) {
        let view = &*self.selection.view;
        let cells = self.compiled.keys.cells(view, plan);
        let grouped: Vec<_> = view.keys[..view.group_keys]
            .iter()
            .filter_map(Expr::as_column)
            .collect();
        let adds_copies =
            view.shape == Shape::Bag && self.compiled.packs_rows && !self.compiled.is_volatile;
        let is_whole = adds_copies || cells.len() == 1 || plan.is_decided_by(&grouped);
        // A cell hides a table's deletions from any row that it finishes itself.
        let wants_deletions = view.table().is_some() && view.having.is_none();
        if is_whole && view.shape != Shape::Total && !wants_deletions {
            (cells, Parts::Absent)
        } else {
            (cells, self.compiled.parts)
        }
    }

    /// Fails if a record has failed that concerns this reader of a shared view.
    pub fn check_scope(&self, links: &Links) -> Result<(), SqlError> {
        links.check_scope(&self.fixed)
    }

    pub fn close(&self, links: &mut Links) {
        links.send(&self.cells, self.id, &WatchCommand::Close);
    }

    fn reopen(&mut self, parts: Parts, links: &mut Links) -> Progress {
        let (id, depth, followed, threshold) =
            (self.id, self.depth, self.followed, &self.threshold);
        tracing::debug!(
            id,
            ?parts,
            depth,
            followed,
            ?threshold,
            "a search is opened again"
        );
        self.close(links);
        self.start(parts, links);
        Progress::Waiting
    }

    fn start(&mut self, parts: Parts, links: &mut Links) {
        self.search = Arc::new(Search {
            parts,
            on_error: links.on_error,
            ..self.compiled.clone()
        });
        self.held.clear();
        if self.selection.view.shape == Shape::Total {
            // Only a shared view of this shape has keys, and its readers fix them all.
            for fixed in self.compiled.keys.slices() {
                (self.held).touch(fixed.map(|(_, value)| value.clone()).collect());
            }
        }
        (self.nominees, self.unreviewed, self.mirror, self.busy_steps) = Default::default();
        self.tally = Tally::new(self.search.is_limited && self.selection.view.rows_can_leave());
        (self.followed, self.followed_when_evicted, self.completions) = (0, 0, 0);
        (self.has_settled, self.was_truncated, self.is_paging) = (false, false, false);
        self.is_seeding = matches!(parts, Parts::Tallied { .. }) && self.threshold.is_none();
        self.contenders.clear();
        (self.better_parts, self.change, self.scan_steps) = (None, None, 0);
        self.scanning.clear();
        self.open_in(&self.cells.clone(), links);
    }

    fn open_in(&mut self, cells: &[CellIndex], links: &mut Links) {
        self.has_asked_for_scan |= !cells.is_empty();
        let (search, depth) = (self.search.clone(), self.depth);
        let threshold = self.threshold.clone().map(Arc::new);
        links.send(
            cells,
            self.id,
            &WatchCommand::Open {
                search,
                depth,
                threshold,
            },
        );
    }

    pub fn receive(&mut self, cell: CellIndex, mut report: WatchReport) {
        if self.search.is_limited && report.len() > report.parts.len() {
            self.contenders.push(cell);
        }
        match report.is_scanning {
            Some(true) => drop(self.scanning.insert(cell)),
            Some(false) => drop(self.scanning.remove(&cell)),
            None => {}
        }
        if report.is_refined {
            self.note_refined(cell);
        }
        match report.threshold {
            Some(_) if self.is_seeding => self.was_truncated = true,
            Some(threshold) if is_within(&threshold, self.threshold.as_ref()) => {
                self.threshold = Some(threshold)
            }
            _ => {}
        }
        let view = self.selection.view.clone();
        let is_valid = |key: &Key| key.len() == view.group_keys;
        for (key, outcome) in report.rows.into_iter().filter(|it| is_valid(&it.0)) {
            self.held.set_whole(cell, key, outcome);
        }
        self.held.set_packed(cell, &report.packed, view.shape);
        let changes = report.parts.take_changes();
        for (key, changes) in changes.into_iter().filter(|it| is_valid(&it.0)) {
            // The cell mistook this group for a followed one. Changes alone do not bound its rank.
            if !self.held.change_part(cell, &key, changes) {
                self.nominate(key, vec![Place::Best]);
            }
        }
        let mut received = 0;
        report.parts.unpack_with_next(&view, |key, part, next| {
            if received % BATCH == 0 && !next.is_empty() {
                (self.held).warm(next.chunks(key.len()).take(BATCH), Some(cell));
            }
            received += 1;
            self.receive_part(cell, key, part);
        });
        for (key, rank) in report.nominees.into_iter().filter(|it| is_valid(&it.0)) {
            self.nominate(key, rank);
        }
        (self.mirror).receive(cell, &report.formulas, view.group_keys);
        let bar = self.bar();
        (self.tally).receive(cell, report.ceilings, view.group_keys, bar);
    }

    fn receive_part(&mut self, cell: CellIndex, key: &[Value], part: &mut Group) {
        let is_empty = part.is_empty();
        if self.held.swap_part(cell, key, part) || is_empty {
            return;
        }
        if self.search.parts == Parts::Streamed {
            self.held.touch(key.into());
            self.held.swap_part(cell, key, part);
        } else {
            // The cell mistook this group for a followed one with the same hash, and so did not
            // nominate it.
            let rank = self.search.rank_part(&self.selection.view, key, part);
            self.nominate(key.into(), rank);
        }
    }

    fn nominate(&mut self, key: Key, rank: Rank) {
        if self.nominees.get(&key).is_none_or(|best| rank < *best) {
            self.nominees.insert(key, rank);
        }
    }

    pub fn is_scanning(&self) -> bool {
        !self.scanning.is_empty() || self.is_paging
    }

    /// Whether it should take a step at every version, even at one that brings no news.
    pub fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// Whether cells send it all that it needs unasked, so that every step settles.
    pub fn needs_no_completion(&self) -> bool {
        !self.search.is_limited
            && self.has_settled
            && !self.is_scanning()
            && matches!(self.search.parts, Parts::Absent | Parts::Streamed)
            && self.retry_at.is_none()
    }

    /// Works on the reports received so far, and queues the next commands. Call it only after a
    /// whole round.
    pub fn step(&mut self, version: u64, links: &mut Links) -> Result<Progress, SqlError> {
        self.check_scope(links)?;
        if self.held.len() > MAX_ROWS {
            return Err(too_large(MAX_ROWS));
        }
        (self.is_paging, self.has_asked_for_scan) = (false, false);
        if self.is_scanning() {
            self.scan_steps = self.scan_steps.saturating_add(1);
            self.tighten_during_scan(links)?;
            return Ok(Progress::Scanning);
        }
        self.held.check_listed_values(links.max_listed_values)?;
        self.held.finish(&self.selection.view, &self.search)?;
        let has_enough = self.tighten();
        self.note_formulas(links);
        match self.cheaper_parts(version, links) {
            Some(parts @ Parts::Tallied { precision })
                if self.has_settled && self.search.is_limited =>
            {
                match self
                    .precision()
                    .filter(|_| self.is_apart || precision < FINEST)
                {
                    Some(from) => self.begin_change(from, precision, links),
                    None => self.better_parts = Some(parts),
                }
            }
            Some(parts) => return Ok(self.reopen(parts, links)),
            None => {}
        }
        // A cell that has been asked ahead may yet report a row that it is told to release.
        if has_enough && self.is_eviction_due() && links.ahead().is_none() {
            self.evict(links);
        }
        if has_enough {
            self.go_on_changing(links);
        }
        self.is_paging = self.mirror_page(links);
        if self.is_paging {
            return Ok(Progress::Scanning);
        } else if self.complete(links) {
            return Ok(Progress::Waiting);
        }
        if !has_enough {
            let least = self.depth_with_spares();
            self.depth = if self.has_settled {
                (self.depth.saturating_mul(2)).clamp(least, least.saturating_mul(MAX_SPARE_FACTOR))
            } else {
                self.depth.saturating_mul(4).max(least)
            };
            if !std::mem::replace(&mut self.is_loosened, true) && self.loosen(links) {
                return Ok(Progress::Waiting);
            }
            self.threshold = None;
            return Ok(self.reopen(self.search.parts, links));
        }
        if self.is_seeding && self.threshold.is_some() {
            return Ok(self.reopen(self.search.parts, links));
        }
        debug_assert!(self.nominees.is_empty(), "a nominee was not completed");
        (self.completions, self.has_settled, self.is_loosened) = (0, true, false);
        Ok(Progress::Settled)
    }

    /// Logs what a search with a limit over all groups is waiting for.
    pub fn trace_wait(&self, version: u64, progress: Progress, is_unread: bool) {
        if self.search.is_limited && self.search.keys.has_every_group() {
            tracing::trace!(
                target: "searches",
                id = self.id,
                version,
                ?progress,
                is_unread,
                parts = ?self.search.parts,
                self.has_settled,
                self.completions,
                scanning = self.scanning.len(),
                nominees = self.nominees.len(),
                suspects = self.tally.suspects(),
                mirrored = self.mirror.len(),
                self.followed,
                threshold = ?self.threshold.as_ref().and_then(|it| it.first()),
            );
        }
    }

    /// Lowers the threshold to a row that has fallen, if enough of those are held. Unlike opening the
    /// search again, that keeps all that the cells have said.
    fn loosen(&mut self, links: &mut Links) -> bool {
        let is_in_reach = |row: &&Found| self.tally.can_lower_to(self.bar_at(Some(&row.rank)));
        let rows = Vec::from_iter(
            self.held
                .ranked(None)
                .into_iter()
                .take(self.depth)
                .take_while(is_in_reach),
        );
        let Some(last) = rows.last().filter(|_| {
            self.has_settled && rows.len() >= wanted(&self.selection).max(self.depth / 5 * 2)
        }) else {
            return false;
        };
        let command = WatchCommand::Loosen(Arc::new(last.rank.clone()), self.depth);
        tracing::debug!(self.id, ?command, "a search is loosened");
        links.send(&self.cells, self.id, &command);
        (self.threshold, self.completions) = (Some(last.rank.clone()), 0);
        self.tally.lower();
        self.has_asked_for_scan = true;
        true
    }

    /// Tightens the threshold to the last row within the depth. Returns whether enough rows are
    /// within it to answer the reader.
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
            .ranked(self.threshold.as_ref())
            .into_iter()
            .find(reaches_depth)
        {
            self.threshold = Some(last.rank.clone());
        }
        match self.threshold {
            Some(_) => rows >= wanted(&self.selection) as Count,
            None => !self.was_truncated,
        }
    }

    /// The settled result, in order, with the copies of each row.
    pub fn rows(&self) -> Result<Vec<(&Row, i64)>, SqlError> {
        let threshold = self.threshold.as_ref().filter(|_| self.search.is_limited);
        let rows = apply_limit(&self.selection, self.held.ranked(threshold))?;
        let rows = rows.iter().map(|&(row, copies)| (&row.values, copies));
        check_copies(rows.clone().map(|(row, copies)| (&row[..], copies)))?;
        rows.map(|(row, copies)| Ok((row, narrow(copies)?)))
            .collect()
    }
}

//! A cell's side of the protocol: keeps one gateway's watches, and runs them at each version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_hypercube::Spans;
use skewproof_join::{Cell, Interest};
use skewproof_query::Expr;

use crate::Set;
use crate::digest::digest_of;
use crate::dispatch::{Directory, Follower, Pass};
use crate::followed::Followed;
use crate::local::Local;
use crate::protocol::{
    Answer, Following, Key, Order, Page, Refusal, Report, Request, Response, WatchId,
};
use crate::watch::Watch;

/// What one request may spend on new watches: some milliseconds either way.
const MOST_ROWS_BY_INDEX: usize = 16 << 10;
const MOST_ROWS_SCANNED: usize = 256 << 10;
/// An entry that is seen costs about as much as this many rows that are passed over.
const ROWS_PER_ENTRY_SEEN: usize = 16;
/// A scan may stop after this many rows.
const SCAN_STEP: u32 = 256;

/// Answers one gateway's requests to one cell. Its state is only a cache: it may be replaced by a
/// new one at any time, and must be when the cell is.
#[derive(Default)]
pub struct Responder {
    digest: Option<u64>,
    spans: Option<Arc<Spans>>,
    /// The watches that have reported on `version`.
    open: Directory,
    /// The watches that have been shown only some of the entries so far.
    opening: Directory,
    followed: Followed,
    version: u64,
    interest: Interest,
}

/// What one request's orders leave to be done.
#[derive(Default)]
struct Errands {
    opened: BTreeSet<WatchId>,
    /// Those that were closed, or opened again.
    closed: BTreeSet<WatchId>,
}

impl Responder {
    /// Answers at `version`, which the cell must have sealed.
    pub fn answer(&mut self, cell: &Cell, version: u64, request: Request) -> Response {
        let Some(thread) = request.thread else {
            return Response(Self::default().run(cell, version, request));
        };
        if thread.before.is_none() {
            *self = Self::default();
        } else if thread.before != self.digest {
            return Response(Err(Refusal::LostThread));
        }
        let answer = self.run(cell, version, request);
        self.digest = answer.is_ok().then_some(thread.after);
        Response(answer)
    }

    fn run(&mut self, cell: &Cell, version: u64, request: Request) -> Result<Answer, Refusal> {
        let reading = cell.at(version).ok_or(Refusal::VersionGone)?;
        if let Some(error) = reading.failure() {
            return Err(Refusal::Spoiled(error.clone()));
        }
        let view = &**reading.view();
        if let Some(plan) = request.plan {
            let keys = Vec::from_iter(view.keys[..view.group_keys].iter().map(Expr::as_column));
            self.spans = Some(Arc::new(Spans::new(&plan, &keys)));
        }
        let spans = self.spans.clone();
        let local = Local {
            reading,
            view,
            version,
            spans: spans.as_deref(),
        };
        let errands = self.obey(local, request.orders)?;
        self.followed.close(&errands.closed);
        let mut wanted = BTreeMap::new();
        for following in &request.following {
            self.follow(local, following, &mut wanted)?;
        }

        let mut roused = Vec::new();
        self.catch_up(local, &mut roused);
        if !errands.closed.is_empty() {
            self.restate_interest(local);
        }
        if request.page.below.is_none() {
            self.start_by_index(local, errands.opened, &mut roused);
        }
        let rest = self.scan(local, request.page, &mut roused);

        let report = |id| {
            let watch = self.open.get_mut(id).or_else(|| self.opening.get_mut(id))?;
            Some((id, watch.report(local, &mut self.followed)?))
        };
        let mut reports: Vec<_> = roused.into_iter().filter_map(report).collect();
        for (id, keys) in wanted {
            let report = self.parts(local, keys);
            reports.extend((report.len() > 0).then_some((id, report)));
        }
        Ok(Answer { reports, rest })
    }

    fn obey(
        &mut self,
        local: Local<'_>,
        orders: Vec<(WatchId, Order)>,
    ) -> Result<Errands, Refusal> {
        let mut errands = Errands::default();
        for (id, order) in orders {
            if matches!(order, Order::Open { .. } | Order::Close) {
                self.open.remove(id);
                self.opening.remove(id);
                errands.opened.remove(&id);
                errands.closed.insert(id);
            }
            match order {
                Order::Open { search, .. } if !search.suits(local.view) => {
                    return Err(Refusal::Unsuitable);
                }
                Order::Open { search, depth, cut } => {
                    let cut = cut.map(Arc::unwrap_or_clone);
                    let cells = local.spans.map_or(1, Spans::cells);
                    self.opening.add(Watch::new(id, search, depth, cut, cells));
                    errands.opened.insert(id);
                }
                Order::Close => {}
                Order::Release(key) => drop(self.followed.remove_whole(id, &key)),
                Order::Tighten(cut) => {
                    if let Some(watch) = self.open.get_mut(id) {
                        watch.tighten(Arc::unwrap_or_clone(cut));
                    }
                }
            }
        }
        Ok(errands)
    }

    /// Adds to `wanted` those of the newly followed groups that this cell may have a part of.
    fn follow(
        &mut self,
        local: Local<'_>,
        Following { ended, begun, keys }: &Following,
        wanted: &mut BTreeMap<WatchId, Set<Key>>,
    ) -> Result<(), Refusal> {
        let width = local.view.group_keys;
        if keys.len() != begun.len() * width {
            return Err(Refusal::Unsuitable);
        }
        for &(id, digest) in ended {
            self.followed.remove_spanning(id, digest);
        }
        let keys = Vec::from_iter((0..begun.len()).map(|at| &keys[at * width..][..width]));
        for ((&id, &key), may_be_here) in begun.iter().zip(&keys).zip(local.reading.may_have(&keys))
        {
            self.followed.add_spanning(id, digest_of(key));
            if may_be_here {
                wanted.entry(id).or_default().insert(key.into());
            }
        }
        Ok(())
    }

    /// Shows the watches that were open already what has changed since.
    fn catch_up(&mut self, local: Local<'_>, roused: &mut Vec<WatchId>) {
        let since = std::mem::replace(&mut self.version, local.version);
        if since == self.version {
            return;
        }
        if self.open.is_empty() {
            self.interest = Interest::default();
        } else {
            let pass = &mut Pass::new(local, &mut self.open, &mut self.followed, roused);
            local
                .reading
                .observe_changes(since, &mut self.interest, pass);
        }
    }

    fn restate_interest(&mut self, local: Local<'_>) {
        let watches = || self.open.watches().chain(self.opening.watches());
        let rankings = watches().filter_map(|watch| watch.ranking);
        self.interest.rankings = rankings.collect::<Set<_>>().into_iter().collect();
        self.interest.is_total = watches().any(|watch| watch.wants_everything(local));
    }

    /// Opens those of the new watches whose entries are few, and are found by an index.
    fn start_by_index(
        &mut self,
        local: Local<'_>,
        opened: BTreeSet<WatchId>,
        roused: &mut Vec<WatchId>,
    ) {
        let mut most = MOST_ROWS_BY_INDEX;
        for id in opened {
            let Some(watch) = self.opening.remove(id) else {
                continue;
            };
            let (fixed, mut alone) = (watch.fixed().to_vec(), Directory::default());
            alone.add(watch);
            let pass = &mut Pass::new(local, &mut alone, &mut self.followed, roused);
            let rows = (local.reading).observe_slice(&fixed, most, &mut self.interest, pass);
            most = most.saturating_sub(rows.unwrap_or(0));
            match rows {
                Some(_) => self.open.absorb(alone),
                None => self.opening.absorb(alone),
            }
        }
    }

    /// Shows one page of entries to the watches that are opening, and says where it stopped.
    fn scan(&mut self, local: Local<'_>, page: Page, roused: &mut Vec<WatchId>) -> Option<u32> {
        if self.opening.is_empty() {
            return None;
        }
        let first = local.reading.ids().min(page.below.unwrap_or(u32::MAX));
        let mut pass = Pass::new(local, &mut self.opening, &mut self.followed, roused);
        let mut below = first;
        while below > 0 {
            let ids = below.saturating_sub(SCAN_STEP)..below;
            below = ids.start;
            (local.reading).observe_ids(ids, &mut self.interest, &mut pass);
            let work = (first - below) as usize + pass.seen * ROWS_PER_ENTRY_SEEN;
            let is_spent = work >= MOST_ROWS_SCANNED || pass.told >= page.items as usize;
            // With COUNT(DISTINCT), each page would gather the same large groups again.
            if below > 0 && is_spent && !local.has_distinct() {
                return Some(below);
            }
        }
        self.open.absorb(std::mem::take(&mut self.opening));
        None
    }

    /// This cell's parts of groups that are now followed.
    fn parts(&mut self, local: Local<'_>, keys: Set<Key>) -> Report {
        let mut report = Report::default();
        for (key, (id, part)) in local.groups(keys) {
            // In a view with COUNT(DISTINCT), watches ask to be reminded of every entry anyway.
            if !local.has_distinct() {
                (local.reading).observe_ids(id..id + 1, &mut self.interest, &mut Follower);
            }
            report.parts.push(&key, part);
        }
        report
    }
}

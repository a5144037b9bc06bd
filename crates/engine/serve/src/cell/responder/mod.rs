//! A cell's side of the protocol. It keeps one reader's watches, and runs them at each version.
//!
//! A request is answered in short steps, each of which looks at a few rows. Between two steps the
//! worker may answer other requests, apply later versions, or drop this one. That is safe because a
//! step keeps only ids from the one before, and ids mean the same at every retained version.
//!
//! This file has the handling of commands, and `stages` and `opening` have the work that follows them.

mod ending;
mod opening;
mod stages;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_hypercube::Spans;
use skewproof_join::{Cell, STRIDE};
use skewproof_query::{Expr, OnError, Scope};

use self::stages::{Stage, Task};
use crate::cell::aggregator::Aggregator;
use crate::cell::answer_room::AnswerRoom;
use crate::cell::directory::Directory;
use crate::cell::followed::Followed;
use crate::cell::local::Local;
use crate::cell::share::Room;
use crate::cell::watch::Watch;
use crate::cell::watch_memory::{Holding, WatchMemory};
use crate::protocol::key_hash::hash_key;
use crate::protocol::{Answer, Following, Refusal, Request, Response, WatchCommand, WatchId};
use crate::ranking::ChangeFilter;
use crate::{Key, Set};

/// The directory of the watches that have been shown every entry.
const OPEN: usize = 0;
/// That of the watches that the scan under way is for.
const SCANNING: usize = 1;
/// That of the watches that wait for the next scan.
const QUEUED: usize = 2;
/// That of the watches that wait for a later request to open them by an index.
const PUT_OFF: usize = 3;

/// How much one request may read and report for its watches. Only tests need other than the default, with
/// which each limit amounts to at most a few milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct PageLimits {
    /// Through indexes, in a small cell. A watch that would need more is opened by a scan.
    pub rows_by_index: usize,
    /// By a scan, which goes on in the next request.
    pub rows_scanned: usize,
    /// To gather one changed group. A subscription keeps its share of a group that has more entries.
    pub rows_gathered: usize,
    /// An item of a report is wide if its texts have so many bytes.
    pub wide_bytes: usize,
    /// An answer is full once its wide items have more than this.
    pub answer_bytes: usize,
}

impl Default for PageLimits {
    fn default() -> Self {
        Self {
            rows_by_index: 16 << 10,
            rows_scanned: 256 << 10,
            rows_gathered: 16,
            wide_bytes: 256,
            answer_bytes: 16 << 20,
        }
    }
}

/// Answers one reader's requests to one cell. Its state is only a cache: it may be replaced by a
/// new one at any time, and must be when the cell is.
#[derive(Default)]
pub struct Responder {
    limits: PageLimits,
    /// `None` while a request is half answered, so that giving it up leaves nothing to trust.
    digest: Option<u64>,
    spans: Option<Arc<Spans>>,
    value_spans: Arc<[Spans]>,
    /// Every one of these is shown every change, so a scan may span versions.
    watches: [Directory; 4],
    /// The scan's [cursor](Local::ids_at).
    scan_below: u32,
    /// In how many requests in a row the scan has got nowhere, for want of a block.
    stalls: u32,
    followed: Followed,
    /// The open watches that have ever mirrored a group.
    mirroring: BTreeSet<WatchId>,
    /// Those that have put off groups.
    behind: BTreeSet<WatchId>,
    holding: Holding,
    room: Room,
    version: u64,
    filter: ChangeFilter,
    /// How many rows one step may show, which is fewer if any watch's expressions are costly.
    rows_per_step: usize,
}

/// A request that has been begun. It belongs to one [`Responder`], which must be given no other
/// request until this one has been answered or dropped.
pub struct Answering {
    version: u64,
    /// The responder's digest once this has been answered.
    digest: Option<u64>,
    rows_read: u32,
    room: AnswerRoom,
    progress: Progress,
}

enum Progress {
    New(Request),
    Refused(Refusal),
    Watching(Box<Task>),
    Aggregating(Box<Aggregator>, Box<Answer>),
}

impl Responder {
    /// A responder with other limits than the default.
    pub fn with_limits(limits: PageLimits) -> Self {
        Self {
            limits,
            ..Self::default()
        }
    }

    /// The same responder, with its watches counted in `memory`.
    #[must_use]
    pub fn within(self, memory: &WatchMemory) -> Self {
        Self {
            holding: memory.holding(),
            ..self
        }
    }

    /// The version of the last request. The next can be answered only while the cell retains it.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Takes a request for `version`, and does none of its work yet. One that is not
    /// [standing](Request::is_standing) makes it forget its watches, so it should have a responder
    /// of its own.
    pub fn begin(&mut self, version: u64, request: Request) -> Answering {
        let chain = request.chain;
        let progress = match chain.and_then(|chain| chain.before) {
            Some(before) if Some(before) != self.digest => Progress::Refused(Refusal::OutOfSync),
            before => {
                if before.is_none() {
                    *self = Self {
                        holding: std::mem::take(&mut self.holding),
                        ..Self::with_limits(self.limits)
                    };
                }
                self.digest = None;
                Progress::New(request)
            }
        };
        Answering {
            version,
            digest: chain.map(|chain| chain.after),
            rows_read: 0,
            room: AnswerRoom::new(self.limits, chain.is_some()),
            progress,
        }
    }

    /// Works on a request, and returns its response if it gets that far. The cell must have sealed
    /// the request's version. After each step, `may_go_on` is told how many rows that step visited
    /// in order to open watches or to aggregate, and says whether to take another.
    pub fn resume(
        &mut self,
        answering: &mut Answering,
        cell: &Cell,
        mut may_go_on: impl FnMut(usize) -> bool,
    ) -> Option<Response> {
        loop {
            let mut rows = 0;
            let outcome = self.step(answering, cell, &mut rows).transpose();
            answering.rows_read = answering.rows_read.saturating_add(rows as u32);
            let goes_on = may_go_on(rows);
            if let Some(Ok(_)) = outcome {
                self.digest = answering.digest;
            }
            if outcome.is_some() || !goes_on {
                let mut response = Response::new(outcome?);
                response.rows_read = answering.rows_read;
                return Some(response);
            }
        }
    }

    fn step(
        &mut self,
        answering: &mut Answering,
        cell: &Cell,
        rows: &mut usize,
    ) -> Result<Option<Answer>, Refusal> {
        let (version, spans) = (answering.version, self.spans.clone());
        let value_spans = self.value_spans.clone();
        let reading = cell.at(version).ok_or(Refusal::VersionGone);
        let local = reading.map(|reading| Local {
            reading,
            view: reading.view(),
            version,
            spans: spans.as_deref(),
            value_spans: &value_spans,
            answer: &answering.room,
        });
        match &mut answering.progress {
            Progress::Refused(refusal) => Err(refusal.clone()),
            Progress::New(request) => {
                answering.progress = self.start(local?, std::mem::take(request))?;
                Ok(None)
            }
            Progress::Watching(task) => self.run_stage(local?, task, rows),
            Progress::Aggregating(aggregator, answer) => {
                Ok(aggregator.step(local?, rows).map(|page| Answer {
                    aggregated: Some(page),
                    ..std::mem::take(answer)
                }))
            }
        }
    }

    fn start(&mut self, local: Local<'_>, request: Request) -> Result<Progress, Refusal> {
        let (view, answer) = (local.view, answer_with_failures(local, &request)?);
        if let Some(plan) = &request.plan {
            let keys = Vec::from_iter(view.keys[..view.group_keys].iter().map(Expr::as_column));
            self.spans = Some(Arc::new(Spans::new(plan, &keys)));
            let with_argument = |argument: usize| {
                let mut keys = keys.clone();
                keys.resize(argument, None);
                keys.push(view.keys[argument].as_column());
                Spans::new(plan, &keys)
            };
            self.value_spans =
                Arc::from_iter((view.group_keys..view.keys.len()).map(with_argument));
        }
        if let Some((plan, pass)) = request.plan.as_deref().zip(request.aggregate) {
            let aggregator = Aggregator::new(local, plan, pass, request.page, self.limits)?;
            return Ok(Progress::Aggregating(Box::new(aggregator), answer.into()));
        }
        let mut task = Task::new(request.page, request.chain.is_some(), answer);
        task.has_closed = self.apply_commands(local, request.commands, &mut task)?;
        for &id in &self.behind {
            if let Some(watch) = find_watch(&mut self.watches, id) {
                watch.is_dirty = true;
                task.dirty.push(id);
            }
        }
        for following in &request.following {
            self.follow(local, following, &mut task.wanted)?;
            self.mirror(local, following, &mut task.remirrored)?;
        }
        if local.has_distinct() {
            let watches = self.watches.iter().flat_map(Directory::iter);
            self.room = Room::new(local, self.limits, watches.map(|it| it.kept_bytes).sum());
        }
        let since = std::mem::replace(&mut self.version, local.version);
        task.since = since;
        if since != local.version {
            task.stage = Stage::FindChanges { since };
        }
        Ok(Progress::Watching(Box::new(task)))
    }

    /// Puts the watches that are opened in `new`. Returns whether any was closed.
    fn apply_commands(
        &mut self,
        local: Local<'_>,
        commands: Vec<(WatchId, WatchCommand)>,
        Task { new, loosened, .. }: &mut Task,
    ) -> Result<bool, Refusal> {
        let (seed, mut closed) = (&local.view.seed, BTreeSet::new());
        for (id, command) in commands {
            if matches!(command, WatchCommand::Open { .. } | WatchCommand::Close) {
                let old = (self.watches.iter_mut()).find_map(|all| all.remove(id, seed));
                if old.or(new.remove(&id)).is_some() || matches!(command, WatchCommand::Close) {
                    closed.insert(id);
                }
            }
            match command {
                WatchCommand::Open { search, .. } if !search.suits(local.view) => {
                    return Err(Refusal::Unsuitable);
                }
                WatchCommand::Open {
                    search,
                    depth,
                    threshold,
                } => {
                    let threshold = threshold.map(Arc::unwrap_or_clone);
                    let cells = self.spans.as_deref().map_or(1, Spans::cells);
                    new.insert(id, Watch::new(id, search, depth, threshold, cells));
                }
                WatchCommand::Close => {}
                WatchCommand::Loosen(threshold, depth) => {
                    if let Some(watch) = find_watch(&mut self.watches, id) {
                        watch.loosen(Arc::unwrap_or_clone(threshold), depth);
                        loosened.push(id);
                    }
                }
                WatchCommand::Precision(precision) => {
                    let watch = find_watch(&mut self.watches, id).or(new.get_mut(&id));
                    if watch.is_some_and(|it| it.set_precision(precision)) {
                        loosened.push(id);
                    }
                }
                WatchCommand::Release(key) => drop(self.followed.remove_whole(id, &key, seed)),
                WatchCommand::Tighten(threshold) => {
                    if let Some(watch) = find_watch(&mut self.watches, id) {
                        watch.tighten(Arc::unwrap_or_clone(threshold));
                    }
                }
            }
        }
        self.forget(&closed);
        Ok(!closed.is_empty())
    }

    /// Drops all that it has noted of some watches that are gone.
    fn forget(&mut self, closed: &BTreeSet<WatchId>) {
        self.followed.close(closed);
        self.mirroring.retain(|id| !closed.contains(id));
        self.behind.retain(|id| !closed.contains(id));
    }

    /// Adds to `wanted` those of the newly followed groups that this cell may have a part of.
    fn follow(
        &mut self,
        local: Local<'_>,
        Following {
            ended,
            begun,
            keys,
            margins,
            margins_ended,
            ..
        }: &Following,
        wanted: &mut BTreeMap<WatchId, Set<Key>>,
    ) -> Result<(), Refusal> {
        let width = local.view.group_keys;
        if keys.len() != begun.len() * width || margins.len() != begun.len() {
            return Err(Refusal::Unsuitable);
        }
        for &(id, hash) in ended {
            self.followed.remove_spanning(id, hash);
        }
        for &(id, hash) in margins_ended {
            self.followed.remove_margin(id, hash);
        }
        let keys = Vec::from_iter((0..begun.len()).map(|at| &keys[at * width..][..width]));
        let found = keys.iter().zip(local.reading.may_have(&keys));
        for ((&id, &margin), (&key, may_be_here)) in begun.iter().zip(margins).zip(found) {
            let kept = local.reading.may_freeze().then(|| key.into());
            (self.followed).add_spanning(id, (hash_key(key, &local.view.seed), kept), margin);
            if may_be_here {
                wanted.entry(id).or_default().insert(key.into());
            }
        }
        Ok(())
    }

    /// Adds to `changed` those of the groups that begin or cease to be mirrored that this cell may have a part of.
    fn mirror(
        &mut self,
        local: Local<'_>,
        following: &Following,
        changed: &mut BTreeMap<WatchId, Vec<Key>>,
    ) -> Result<(), Refusal> {
        let (groups, width) = (&following.mirrored, local.view.group_keys);
        if groups.is_empty() {
            return Ok(());
        } else if following.mirrored_keys.len() != groups.len() * width || !local.can_mirror() {
            return Err(Refusal::Unsuitable);
        }
        let keys = Vec::from_iter(
            (0..groups.len()).map(|at| &following.mirrored_keys[at * width..][..width]),
        );
        let found = keys.iter().zip(local.reading.may_have(&keys));
        for (&(id, is_mirrored), (&key, may_be_here)) in groups.iter().zip(found) {
            self.mirroring.insert(id);
            (self.followed).set_mirrored(id, hash_key(key, &local.view.seed), is_mirrored);
            if may_be_here {
                changed.entry(id).or_default().push(key.into());
            }
        }
        Ok(())
    }

    /// Has the filter serve the `new` watches too. The others are looked at only if one `has_closed`.
    fn update_filter(
        &mut self,
        local: Local<'_>,
        new: &BTreeMap<WatchId, Watch>,
        has_closed: bool,
    ) {
        let is_afresh = has_closed || self.watches.iter().all(Directory::is_empty);
        if is_afresh {
            self.filter.rankings.clear();
            self.filter.compared = 0;
            (self.filter.wants_all, self.rows_per_step) = (false, STRIDE);
        }
        let old = self.watches.iter().filter(|_| is_afresh);
        let rankings = &mut self.filter.rankings;
        for watch in old.flat_map(Directory::iter).chain(new.values()) {
            rankings.extend(watch.ranking.filter(|it| !rankings.contains(it)));
            self.filter.wants_all |= watch.wants_everything(local);
            self.filter.compared |= watch.compared();
            if !watch.is_cheap() {
                self.rows_per_step = 1;
            }
        }
    }
}

/// An answer that has only what the request needs to know of failed records.
fn answer_with_failures(local: Local<'_>, request: &Request) -> Result<Answer, Refusal> {
    let mut answer = Answer {
        entries: local.reading.id_count(),
        has_shared_factors: request.is_standing()
            && (local.reading.factors() > 1 || local.reading.heavy_keys().next().is_some())
            && local.can_mirror(),
        ..Answer::default()
    };
    let Some(failed) = local.reading.failed_records() else {
        return Ok(answer);
    };
    if request.on_error == OnError::Fail {
        if let Some(failure) = &failed.view_failure {
            return Err(Refusal::ViewFailed(failure.explain(local.view)));
        }
        let failures = failed.scoped.iter().filter_map(|(scope, of)| {
            Some((scope.clone(), of.view_failure.as_ref()?.explain(local.view)))
        });
        answer.scoped_failures = failures.collect();
    }
    if request.wants_failed_records {
        let scoped = failed.scoped.iter().map(|(scope, of)| (scope.clone(), of));
        let all = scoped.chain([(Scope::default(), failed)]);
        let counts = all.map(|(scope, of)| (scope, of.by_code.values().cloned().collect()));
        answer.failed_records = counts.collect();
    }
    Ok(answer)
}

fn find_watch(directories: &mut [Directory], id: WatchId) -> Option<&mut Watch> {
    directories.iter_mut().find_map(|all| all.get_mut(id))
}

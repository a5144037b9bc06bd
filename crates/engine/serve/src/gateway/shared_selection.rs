//! One selection that has subscribers: its tracker, and the publishing of what that finds.
//!
//! Opening a tally takes a scan of the view, which can last seconds. So a top-N that needs one in another
//! lane, or in place of streaming, starts a *successor*, and goes on publishing until that has settled.
//! Its subscribers then move to the successor, and notice nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skewproof_hypercube::CellIndex;
use skewproof_query::{Selection, SqlError};

use crate::gateway::audience::Audience;
use crate::gateway::changes::{Bag, Changes, News};
use crate::gateway::fair_pool::{Account, Claim};
use crate::gateway::lane::Cost;
use crate::gateway::limit::has_limit_or_offset;
use crate::gateway::links::Links;
use crate::gateway::quiet::Clock;
use crate::gateway::subscribers::Subscriber;
use crate::gateway::tracker::{Progress, Tracker};
use crate::protocol::{WatchId, WatchReport};

/// Versions for which a top-N outlives its last reader. Opening one scans the view, and
/// dashboards that lose their connections all come back at once.
const LINGER_VERSIONS: u64 = 100;

/// A selection whose reports mention more groups than this is processed after the others.
const MAX_PROMPT_NEWS: usize = 256;

/// Memory is counted in these, so that most versions change no claim.
const COUNTED_UNIT_BYTES: usize = 4 << 10;

/// What is known of an alert as a host for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hosting {
    Untried,
    /// It is opened to find out, even if a looser one may prove small too.
    OnTrial,
    Small,
    /// It has had too many rows, or been too costly.
    Unfit,
}

#[derive(Debug)]
pub(super) struct SharedSelection {
    pub tracker: Tracker,
    pub audience: Audience,
    /// The rows last published, if the selection has a LIMIT or an OFFSET.
    published: Bag,
    published_version: u64,
    pub is_open: bool,
    /// Whether it is on its lane's list of those that the next advance must look at.
    pub is_active: bool,
    pub hosting: Hosting,
    /// The version from which it may be closed if it has no readers.
    kept_until: u64,
    /// Whether the tracker has anything to work on.
    pub has_news: bool,
    /// Reports that wait for its next step, if it can be put off.
    deferred: Vec<(CellIndex, WatchReport)>,
    pub cost: Cost,
    /// Counts what its tracker holds.
    memory: Option<Claim>,
    /// Whether its successor has settled. Only the two of them have a copy of this.
    successor: Option<Arc<AtomicBool>>,
    /// The same, if it is a successor itself.
    predecessor: Option<Arc<AtomicBool>>,
}

impl SharedSelection {
    pub fn new(
        id: WatchId,
        selection: Selection,
        audience: Audience,
        account: Option<&Account>,
    ) -> Self {
        let hidden_columns = usize::from(audience.alert.is_some());
        Self::of_tracker(
            Tracker::standing(id, selection, hidden_columns),
            audience,
            account,
        )
    }

    fn of_tracker(tracker: Tracker, audience: Audience, account: Option<&Account>) -> Self {
        Self {
            tracker,
            audience,
            is_active: false,
            hosting: Hosting::Untried,
            published: Bag::default(),
            published_version: 0,
            is_open: false,
            kept_until: 0,
            has_news: false,
            deferred: Vec::new(),
            cost: Cost::default(),
            memory: account.map(Account::claim),
            successor: None,
            predecessor: None,
        }
    }

    pub fn is_unused(&self, version: u64) -> bool {
        self.audience.is_empty() && version >= self.kept_until && !is_shared(&self.predecessor)
    }

    pub fn needs_successor(&self) -> bool {
        self.tracker.wants_successor() && !is_shared(&self.successor)
    }

    /// Whether it should stay in the shared lane, although it is too costly, while a successor opens apart.
    /// It does not wait for a second one, since that may fail as the first did.
    pub fn leaves_by_successor(&self) -> bool {
        let may_wait = self.successor.is_none() || is_shared(&self.successor);
        may_wait && self.tracker.is_costly_to_reopen() && !self.audience.is_empty()
    }

    pub fn has_successor(&self) -> bool {
        is_shared(&self.successor)
    }

    pub fn start_successor(&mut self, id: WatchId) -> Self {
        self.successor = Some(Arc::default());
        Self {
            predecessor: self.successor.clone(),
            cost: self.cost.of_successor(),
            ..Self::of_tracker(
                self.tracker.successor(id),
                Audience::default(),
                self.memory.as_ref().map(Claim::account),
            )
        }
    }

    /// Notes that it is about to be opened again in another lane, so that its predecessor goes on.
    pub fn unsettle(&self) {
        (self.predecessor.iter()).for_each(|has_settled| has_settled.store(false, Relaxed));
    }

    /// Whether its subscribers should move to its successor now.
    pub fn is_succeeded(&self) -> bool {
        is_shared(&self.successor) && self.successor.iter().any(|it| it.load(Relaxed))
    }

    /// Whether it has yet to be opened for its readers' first answer.
    pub fn is_new(&self) -> bool {
        !self.is_open && self.published_version == 0 && self.audience.is_new()
    }

    /// Opens it if need be, unless it is unused. One that has come from a lane that was further
    /// ahead waits until `version` has caught up, since its readers cannot go back.
    pub fn prepare(&mut self, version: u64, links: &mut Links) {
        self.linger(version);
        if !self.is_open && !self.is_unused(version) && version >= self.published_version {
            self.deferred.clear();
            self.tracker.is_apart = self.cost.has_left;
            self.tracker.open(links);
            (self.is_open, self.has_news) = (true, true);
        }
    }

    fn linger(&mut self, version: u64) {
        if self.tracker.selection.limit.is_some() && !self.audience.is_empty() {
            self.kept_until = version.saturating_add(LINGER_VERSIONS);
        }
    }

    /// Whether nothing need be done for it until a cell reports on it, or a reader joins it.
    pub fn can_rest(&self) -> bool {
        let is_evicted = self.memory.iter().any(|it| it.account().check().is_err());
        let is_paired = is_shared(&self.successor) || is_shared(&self.predecessor);
        let is_read = !self.audience.is_empty() && !self.audience.has_newcomers();
        self.is_open
            && is_read
            && !(self.has_news || is_evicted || is_paired || self.tracker.is_changing())
    }

    /// Does what cannot be left for ever to one that rests.
    pub fn sweep(&mut self, version: u64) {
        self.audience.sweep();
        self.linger(version);
    }

    /// Keeps its readers from going on to a version that it has not published.
    pub fn halt(&mut self) {
        self.published_version = self.audience.halt();
    }

    pub fn close(&mut self, links: &mut Links) {
        if std::mem::take(&mut self.is_open) {
            self.tracker.close(links);
        }
    }

    /// Removes the subscribers that must move, judged by what they asked for.
    pub fn release(&mut self, must_move: impl Fn(&Selection) -> bool) -> Vec<Subscriber> {
        (self.audience).release(must_move, || published(&self.tracker, &self.published))
    }

    pub fn release_riders(&mut self) -> Vec<Subscriber> {
        (self.audience).release_riders(|_| true, || published(&self.tracker, &self.published))
    }

    /// Whether it needed more rounds than its last version had.
    pub fn is_behind(&self) -> bool {
        self.is_open && self.has_news && !self.tracker.is_scanning()
    }

    /// Whether it has readers who get nothing until a scan has ended.
    pub fn awaits_scan(&self) -> bool {
        self.is_open && self.tracker.is_scanning() && !self.audience.is_empty()
    }

    /// The same, or it has asked for a scan that may not end within the next round.
    pub fn may_await_scan(&self) -> bool {
        self.awaits_scan()
            || (self.is_open && self.tracker.has_asked_for_scan && !self.audience.is_empty())
    }

    pub fn receive(&mut self, cell: CellIndex, report: WatchReport) {
        self.has_news = true;
        let is_scanning = report.is_scanning.is_some() || self.tracker.is_scanning();
        if self.tracker.has_settled && !is_scanning && !self.tracker.is_changing() {
            self.cost.charge(report.len());
        }
        match self.tracker.needs_no_completion() && !is_scanning {
            true => self.deferred.push((cell, report)),
            false => {
                self.receive_deferred();
                self.tracker.receive(cell, report);
            }
        }
    }

    pub fn receive_deferred(&mut self) {
        for (cell, report) in self.deferred.drain(..) {
            self.tracker.receive(cell, report);
        }
    }

    /// Whether it has much to do, all of which it can do without asking the cells again.
    pub fn can_be_put_off(&self) -> bool {
        let news = self.deferred.iter().map(|(_, report)| report.len());
        news.sum::<usize>() > MAX_PROMPT_NEWS
    }

    /// Fails if its user may not hold so much, or has had to make room for another.
    fn count_memory(&mut self) -> Result<(), SqlError> {
        let bytes = self
            .tracker
            .held
            .bytes()
            .next_multiple_of(COUNTED_UNIT_BYTES);
        self.memory.as_mut().map_or(Ok(()), |it| it.set(bytes))
    }

    /// Publishes `version` if the tracker settles.
    pub fn step(
        &mut self,
        version: u64,
        links: &mut Links,
        clock: &Arc<Clock>,
    ) -> Result<Progress, SqlError> {
        self.tracker.check_scope(links)?;
        self.receive_deferred();
        self.count_memory()?;
        self.has_news |= self.tracker.is_changing();
        if self.has_news {
            let progress = self.tracker.step(version, links)?;
            self.count_memory()?;
            self.cost.review(version, &self.tracker);
            if progress != Progress::Settled {
                self.tracker
                    .trace_wait(version, progress, self.audience.is_empty());
                return Ok(progress);
            }
        }
        let needs_rows = self.audience.awaits_rows(version);
        let (rows, changes) = if has_limit_or_offset(&self.tracker.selection) {
            let changes = match self.has_news {
                true => self.published.replace(&self.tracker.rows()?),
                false => Changes::new(),
            };
            (
                needs_rows.then(|| self.published.rows()),
                News::Rows(changes),
            )
        } else {
            // Every held row is in the result, so their changes are its changes.
            let held = &mut self.tracker.held;
            let rows = needs_rows.then(|| held.all_rows()).transpose()?;
            (rows, held.take_news())
        };
        self.has_news = false;
        self.audience.publish(version, changes, rows, clock);
        self.published_version = version;
        (self.predecessor.iter()).for_each(|has_settled| has_settled.store(true, Relaxed));
        Ok(Progress::Settled)
    }
}

/// The rows that its readers have been sent.
fn published(tracker: &Tracker, limited: &Bag) -> Changes {
    match has_limit_or_offset(&tracker.selection) {
        true => limited.rows(),
        false => tracker.held.published_rows(),
    }
}

/// Whether the other selection of a pair still exists.
fn is_shared(flag: &Option<Arc<AtomicBool>>) -> bool {
    flag.as_ref().is_some_and(|it| Arc::strong_count(it) > 1)
}

//! Some of a gateway's subscriptions to one view, advanced together from version to version. They
//! make one *lane*, and `lane` says which selections do not belong in it.
//!
//! Equal selections share one tracker, and all trackers share each round. A selection is published
//! as soon as it settles, so one that needs a second round delays no other.
//!
//! If a later version exists by the time of that second round, the later version's first round is
//! sent right behind it. No third round is then possible, so a selection that turns out to need one
//! skips this version and is published at the next. That next advance sends nothing ahead, so no
//! selection skips two versions in a row for that reason.
//!
//! Nor does a scan hold a version back. It gets one page in each round, and its selection is published
//! again once it has ended. After the others have been published, scans get rounds of their own: for
//! as long as there is no later version, and for a share of the time even if there is. Pages are short while
//! other readers wait for the same round. The rounds that complete such a selection's groups are shared out
//! likewise, so no selection needs its version for long, and cells can let old ones go.
//!
//! Groups that a cell has put off do hold it back, as one large answer would. The next version's changes would
//! put them off again, and their selection might never settle.
//!
//! An advance looks only at the *active* selections. The others *rest*: no cell has reported on them,
//! so their readers learn of the version from the lane's [clock](super::quiet).

mod hosting;
mod membership;
mod openings;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_query::{Selection, SqlError, View};

use self::openings::Openings;
use crate::gateway::alert::Family;
use crate::gateway::links::{Links, Receiver, RoundError};
use crate::gateway::quiet::Clock;
use crate::gateway::shared_selection::SharedSelection;
use crate::gateway::tracker::Progress;
use crate::protocol::{PageLength, WatchId};
use crate::ranking::rank::Place;
use crate::{Cells, Class, Map, Unavailable};

/// Limits on the time for which the scans that readers wait for may put off the next version.
const MIN_SCAN_TIME: Duration = Duration::from_millis(50);
const MAX_SCAN_TIME: Duration = Duration::from_millis(250);
/// A selection that has yet to settle gets at least so many rounds at a version, which is as many as one that is
/// up to date can need: for the news, for a crowd's formulas, and for its leaders.
const LEAST_ROUNDS: u32 = 4;

/// One advance opens its searches again at most so many times, in cells that it finds to have lost them.
const MAX_RETRIES: u32 = 8;

/// After this many rounds in a row that ask no cell anything, the searches are opened again.
const MAX_IDLE_ROUNDS: u32 = 1000;

/// Every selection is looked at within this many versions, to see whether its readers have gone.
const SWEEP_VERSIONS: usize = 64;
const MIN_SWEPT: usize = 32;

/// The subscriptions in one lane.
pub struct Standing {
    view: Arc<View>,
    class: Class,
    selections: BTreeMap<WatchId, Box<SharedSelection>>,
    active: BTreeSet<WatchId>,
    /// Where the next sweep starts.
    unswept: WatchId,
    clock: Arc<Clock>,
    /// The selections that are alerts, by their bounds.
    families: Map<Arc<Family>, BTreeMap<Place, WatchId>>,
    /// One alert of each family in which some may now ride on another.
    unreviewed: Vec<WatchId>,
    ids: Map<Selection, WatchId>,
    next_id: WatchId,
    /// The links of the last advance, if it succeeded or was only interrupted.
    links: Option<Links>,
    version: Option<u64>,
    /// The latest version that any reader may have been sent.
    tried: u64,
    has_newcomers: bool,
    openings: Openings,
}

impl Standing {
    /// No subscriptions yet.
    pub fn new(view: Arc<View>) -> Self {
        Self::for_class(view, Class::Prompt)
    }

    /// The same, for subscribers of any one class.
    pub fn for_class(view: Arc<View>, class: Class) -> Self {
        Self {
            view,
            class,
            selections: BTreeMap::new(),
            active: BTreeSet::new(),
            unswept: 0,
            clock: Arc::default(),
            families: Map::default(),
            unreviewed: Vec::new(),
            ids: Map::default(),
            next_id: 0,
            links: None,
            version: None,
            tried: 0,
            has_newcomers: false,
            openings: Openings::default(),
        }
    }

    /// Has the next advance look at a selection, and returns it.
    fn activate(&mut self, id: WatchId) -> Option<&mut SharedSelection> {
        let shared = self.selections.get_mut(&id)?;
        if !std::mem::replace(&mut shared.is_active, true) {
            self.active.insert(id);
        }
        Some(shared)
    }

    fn activate_all(&mut self) {
        self.selections
            .values_mut()
            .for_each(|it| it.is_active = true);
        self.active = self.selections.keys().copied().collect();
    }

    /// Those of the active selections that are wanted.
    fn ids_of(&self, is_wanted: impl Fn(&SharedSelection) -> bool) -> Vec<WatchId> {
        let active = self.active.iter().copied();
        active
            .filter(|id| is_wanted(&self.selections[id]))
            .collect()
    }

    /// Lets those rest that can, and looks in on some of those that do.
    fn sweep(&mut self) {
        self.active.retain(|id| {
            self.selections.get_mut(id).is_some_and(|shared| {
                shared.is_active = !shared.can_rest();
                shared.is_active
            })
        });
        let (all, mut waking) = (self.selections.len(), Vec::new());
        let mut unswept = self.selections.range_mut(self.unswept..);
        for (id, shared) in unswept.by_ref().take(MIN_SWEPT.max(all / SWEEP_VERSIONS)) {
            shared.sweep(self.tried);
            waking.extend((!shared.can_rest()).then_some(*id));
        }
        self.unswept = unswept.next().map_or(0, |(id, _)| *id);
        for id in waking {
            self.activate(id);
        }
    }

    /// Whatever an idle lane has left has not been advanced, so its thresholds are out of date.
    fn clear_if_idle(&mut self) {
        if self.is_idle() {
            self.clear();
        }
    }

    /// Whether there is no need to advance: nobody is subscribed, and no top-N is being kept for
    /// readers that may come back.
    pub fn is_idle(&self) -> bool {
        // The newest is the likeliest to be in use.
        (self.selections.values().rev()).all(|shared| shared.is_unused(self.tried))
    }

    /// Whether a subscriber has come since the last advance. Another to the same version would serve it.
    pub fn has_newcomers(&self) -> bool {
        self.has_newcomers
    }

    /// The version last advanced to. The next advance is cheaper if cells can still read it.
    pub fn version(&self) -> Option<u64> {
        self.version
    }

    /// Ends every subscription with `error`.
    pub fn close(&mut self, error: SqlError) {
        self.selections
            .values_mut()
            .for_each(|shared| shared.audience.close(&error));
        self.clear();
    }

    fn clear(&mut self) {
        self.selections.clear();
        self.active.clear();
        self.families.clear();
        self.unreviewed.clear();
        self.ids.clear();
        self.links = None;
    }

    /// Brings the subscriptions to the cells' version. It fails if a later version has been tried
    /// already. A subscription may skip the version only if it has just been adopted, if it is
    /// new and must wait its turn, or if this call [holds a later
    /// one](Cells::hold_later). If the call fails because some responses are
    /// [missing](crate::Response::missing), or some cells have lost this version, the next one opens the
    /// searches again only in those cells. If it fails otherwise or is cancelled, the next one opens every search again.
    pub async fn advance(&mut self, cells: &impl Cells) -> Result<(), Unavailable> {
        if cells.version() < self.tried {
            return Err(Unavailable(
                "subscriptions are past this version".to_owned(),
            ));
        }
        (self.tried, self.has_newcomers) = (cells.version(), false);
        // Every search must be opened again if `on_error` has been altered.
        let links = (self.links.take()).filter(|links| links.on_error == cells.on_error());
        let mut kept = links.and_then(|links| self.carry_over(links, cells));
        let mut retries = 0;
        loop {
            let mut links = kept.take().unwrap_or_else(|| self.new_links(cells));
            match self.run(cells, &mut links).await {
                Ok(()) => self.links = Some(links),
                Err(RoundError::Failed(error)) => self.close(error),
                Err(RoundError::Unavailable(unavailable)) => return Err(unavailable),
                Err(RoundError::Interrupted(unavailable)) => {
                    let can_retry = links.are_only_out_of_step() && retries < MAX_RETRIES;
                    tracing::debug!(version = cells.version(), can_retry, "{unavailable}");
                    self.suspend(links);
                    if !can_retry {
                        return Err(unavailable);
                    }
                    kept = (self.links.take()).and_then(|links| self.carry_over(links, cells));
                    retries += 1;
                    continue;
                }
            }
            self.version = Some(cells.version());
            self.start_successors();
            return Ok(());
        }
    }

    /// After an advance in which responses were missing, hears what has changed in the other cells,
    /// and publishes nothing. That leaves less for the advance that follows a recovery. It opens no
    /// search, so it costs a cell no more than an ordinary version does. Returns whether it asked,
    /// in which case the cells go on from this version.
    pub async fn keep_up(&mut self, cells: &impl Cells) -> bool {
        let can_ask =
            |links: &mut Links| cells.version() >= self.tried && links.lack_some_of(cells);
        let Some(mut links) = self.links.take_if(can_ask) else {
            return false;
        };
        self.tried = cells.version();
        links.start_version();
        if let Err(RoundError::Interrupted(_)) = links.round(cells, self.receiver()).await {
            self.suspend(links);
        }
        true
    }

    /// Keeps what the cells that answered have said. Their reports are changes, which add up over
    /// versions, so the trackers go on at a later one as if the other cells had been replaced.
    fn suspend(&mut self, links: Links) {
        for shared in self.selections.values_mut().filter(|shared| shared.is_open) {
            shared.receive_deferred();
        }
        self.links = Some(links);
    }

    /// The last advance's links, with the searches reopened in whichever cells are new.
    fn carry_over(&mut self, mut links: Links, cells: &impl Cells) -> Option<Links> {
        if let Some(ahead) = links.ahead() {
            return (ahead == cells.version() && links.lead_to(cells)).then_some(links);
        } else if !links.lead_to(cells) {
            let replacement = links.pass_to(&self.view, cells)?;
            for (id, shared) in &mut self.selections {
                if shared.is_open && shared.tracker.replace_cells(&replacement, &mut links) {
                    (shared.has_news, shared.is_active) = (true, true);
                    self.active.insert(*id);
                }
            }
        }
        Some(links)
    }

    fn new_links(&mut self, cells: &impl Cells) -> Links {
        self.activate_all();
        self.selections
            .values_mut()
            .for_each(|shared| shared.is_open = false);
        Links::new(&self.view, cells, cells.on_error(), true)
    }

    async fn run(&mut self, cells: &impl Cells, links: &mut Links) -> Result<(), RoundError> {
        let (version, started) = (cells.version(), cells.clock());
        let (mut scan_deadline, mut idle_rounds, mut rounds) = (None, 0, 1);
        let may_overlap =
            self.class != Class::Paced && self.ids_of(SharedSelection::is_behind).is_empty();
        self.hand_over(Some(links));
        self.review_families();
        self.sweep();
        self.open_and_close(links);
        links.page_length = self.page_length(PageLength::Spare);
        links.start_version();
        links.round(cells, self.receiver()).await?;
        if links.has_scoped_failures() {
            self.activate_all();
        }
        let (open, closed) = (self.ids_of(|it| it.is_open), self.ids_of(|it| !it.is_open));
        let (mut put_off, mut unsettled): (Vec<_>, Vec<_>) =
            (open.into_iter()).partition(|id| self.selections[id].can_be_put_off());
        let mut waiting = self.step(&mut unsettled, version, links);
        for id in unsettled.iter().chain(&put_off).chain(&closed) {
            self.selections
                .get_mut(id)
                .into_iter()
                .for_each(|it| it.halt());
        }
        self.clock.tick(version);
        loop {
            let mut may_scan = true;
            let is_overdue = rounds >= LEAST_ROUNDS
                && (waiting.iter()).all(|id| self.selections[id].tracker.is_slow_to_open())
                && cells.clock().saturating_sub(started) >= MAX_SCAN_TIME;
            if waiting.is_empty() || is_overdue || links.ahead().is_some() {
                self.step(&mut put_off, version, links);
                if unsettled.is_empty() || links.ahead().is_some() {
                    return Ok(());
                }
                let now = cells.clock();
                if scan_deadline.is_none() && !links.are_behind() {
                    scan_deadline = Some(now + self.scan_time(now.saturating_sub(started)));
                }
                let is_late = scan_deadline.is_some_and(|deadline| now >= deadline);
                if is_late && !links.are_behind() && cells.hold_later().is_some() {
                    return Ok(());
                }
                may_scan = !(links.are_behind() && (is_late || scan_deadline.is_none()));
            }
            // A scan that no reader waits for gets only the rounds that nothing else needs.
            links.page_length = self.page_length(match waiting.is_empty() {
                true => PageLength::Spare,
                false => PageLength::Nothing,
            });
            if links.page_length != PageLength::Nothing {
                links.continue_scans();
            }
            if !may_scan {
                links.page_length = PageLength::Nothing;
            }
            // A search that awaits a scan which no cell is making would go round for ever, and never yield.
            idle_rounds = if links.has_requests() {
                0
            } else {
                idle_rounds + 1
            };
            if idle_rounds > MAX_IDLE_ROUNDS {
                let why = "a search awaits a scan that no cell is making";
                return Err(RoundError::Unavailable(Unavailable(why.to_owned())));
            }
            let is_steady = |id: &WatchId| self.selections[id].tracker.has_settled;
            // Asking ahead would leave the scans no rounds of their own.
            let overlaps = may_overlap
                && !waiting.is_empty()
                && waiting.iter().all(is_steady)
                && !unsettled.iter().any(|id| self.selections[id].awaits_scan());
            match overlaps.then(|| cells.hold_later()).flatten() {
                Some(later) => links.last_round(cells, later, self.receiver()).await?,
                None => links.round(cells, self.receiver()).await?,
            }
            (waiting, rounds) = (self.step(&mut unsettled, version, links), rounds + 1);
        }
    }

    /// How long the next round's pages of scans may be, given how long if no reader waits for them.
    fn page_length(&self, unawaited: PageLength) -> PageLength {
        let read = || (self.selections.values()).filter(|it| !it.audience.is_empty());
        let active = self.active.iter().map(|id| &self.selections[id]);
        match active.into_iter().any(|it| it.may_await_scan()) {
            _ if read().all(|it| it.may_await_scan()) => PageLength::Full,
            true => PageLength::Short,
            false => unawaited,
        }
    }

    /// For how long scans may put off the next version, if the other selections `took` so long for
    /// this one. Equal time makes neither the scans nor the versions more than twice as slow as they
    /// would be alone.
    fn scan_time(&self, took: Duration) -> Duration {
        let read = || (self.selections.values()).filter(|it| !it.audience.is_empty());
        if self.ids_of(SharedSelection::awaits_scan).is_empty() {
            Duration::ZERO
        } else if read().all(|it| it.awaits_scan()) {
            // Each version may bring more changes than the last, so a fixed time might never do.
            took.max(MAX_SCAN_TIME)
        } else {
            took.clamp(MIN_SCAN_TIME, MAX_SCAN_TIME)
        }
    }

    fn receiver(&mut self) -> impl Receiver {
        |cell, id, report| {
            if let Some(shared) = self.activate(id) {
                shared.receive(cell, report);
            }
            Ok(())
        }
    }

    /// Publishes those of these selections that settle, and leaves the rest. Returns those that wait
    /// for the next round, as opposed to the end of a scan.
    fn step(&mut self, ids: &mut Vec<WatchId>, version: u64, links: &mut Links) -> Vec<WatchId> {
        let (mut waiting, mut has_riders) = (Vec::new(), false);
        ids.retain(|id| {
            let Some(shared) = self.selections.get_mut(id) else {
                return false;
            };
            match shared.step(version, links, &self.clock) {
                Ok(progress) => {
                    has_riders |= shared.audience.has_riders();
                    if shared.audience.alert.is_some() {
                        self.review_host(*id, progress == Progress::Settled);
                    }
                    waiting.extend((progress == Progress::Waiting).then_some(*id));
                    progress != Progress::Settled
                }
                Err(error) => {
                    self.evict_riders(*id);
                    (self.remove(*id, Some(links)).iter_mut())
                        .for_each(|it| it.audience.close(&error));
                    false
                }
            }
        });
        if has_riders {
            self.clock.ticked.notify_waiters();
        }
        waiting
    }

    fn open_and_close(&mut self, links: &mut Links) {
        let mut unused = Vec::new();
        let (listed, has_one_group) = (links.most_listed_values(), self.view.group_keys == 0);
        self.openings.begin(listed, has_one_group, &self.selections);
        for &id in &self.active {
            let Some(shared) = self.selections.get_mut(&id) else {
                continue;
            };
            if shared.is_new() && !self.openings.admit(id) {
                continue;
            }
            shared.prepare(self.tried, links);
            unused.extend(shared.is_unused(self.tried).then_some(id));
        }
        for id in unused {
            self.remove(id, Some(links));
        }
    }
}

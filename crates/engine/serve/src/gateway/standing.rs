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
//! as long as there is no later version, and for a share of the time even if there is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_query::{Selection, SqlError, View};

use crate::gateway::lane::{Lane, Leaver};
use crate::gateway::links::{Links, Receiver, RoundError};
use crate::gateway::shared_selection::SharedSelection;
use crate::gateway::tracker::Progress;
use crate::protocol::WatchId;
use crate::{Cells, Map, Subscriber, Subscription, Unavailable};

/// Limits on the time for which the scans that readers wait for may put off the next version.
const MIN_SCAN_TIME: Duration = Duration::from_millis(50);
const MAX_SCAN_TIME: Duration = Duration::from_millis(500);

/// A group's distinct values come all at once, and only then count against their user's memory. In a
/// view without GROUP BY every selection brings them all, so one advance opens new selections only
/// until they could bring this many. The others wait their turn.
const OPENING_VALUES: usize = 1 << 20;
/// How many are opened while the cells' sizes are not known yet.
const GUESSED_OPENINGS: usize = 8;

/// The subscriptions in one lane.
pub struct Standing {
    view: Arc<View>,
    selections: BTreeMap<WatchId, SharedSelection>,
    ids: Map<Selection, WatchId>,
    next_id: WatchId,
    /// The links of the last advance, if it succeeded or was only interrupted.
    links: Option<Links>,
    version: Option<u64>,
    /// The latest version that any reader may have been sent.
    tried: u64,
}

impl Standing {
    /// No subscriptions yet.
    pub fn new(view: Arc<View>) -> Self {
        Self {
            view,
            selections: BTreeMap::new(),
            ids: Map::default(),
            next_id: 0,
            links: None,
            version: None,
            tried: 0,
        }
    }

    /// A subscription that starts with the next advance to `not_before` or later.
    pub fn subscribe(&mut self, selection: Selection, not_before: u64) -> Subscription {
        let (subscriber, subscription) = Subscriber::new(Some(selection.clone()), not_before);
        self.admit(selection, subscriber);
        subscription
    }

    /// Has `subscriber` sent the rows of `selection`, which is a selection from this view.
    pub fn admit(&mut self, selection: Selection, subscriber: Subscriber) {
        self.clear_if_idle();
        let id = self.ids.get(&selection).copied().unwrap_or_else(|| {
            let id = self.unused_id();
            self.ids.insert(selection.clone(), id);
            id
        });
        let new = || SharedSelection::new(id, selection, subscriber.account.as_ref());
        let shared = self.selections.entry(id).or_insert_with(new);
        shared.subscribers.join(subscriber)
    }

    /// Removes the subscribers that must move, judged by what they asked for. Each can then be
    /// admitted elsewhere, or closed.
    pub fn release(&mut self, must_move: impl Fn(&Selection) -> bool) -> Vec<Subscriber> {
        let selections = self.selections.values_mut();
        selections
            .flat_map(|shared| shared.release(&must_move))
            .collect()
    }

    /// Takes out the selections that do not belong in a lane of this kind. Those that are left in
    /// stay exact, so calling this is optional.
    pub fn take_leavers(&mut self, lane: Lane) -> Vec<Leaver> {
        let misplaced = self.selections.values().filter(|it| it.lane() != lane);
        misplaced.for_each(SharedSelection::unsettle);
        let leaving = |shared: &SharedSelection| shared.lane() != lane || shared.is_succeeded();
        let mut links = self.links.take();
        self.hand_over(links.as_mut());
        let leavers = (self.ids_of(leaving).into_iter())
            .filter_map(|id| Some(Leaver(Box::new(self.remove(id, links.as_mut())?))))
            .collect();
        self.links = links;
        leavers
    }

    fn ids_of(&self, is_wanted: impl Fn(&SharedSelection) -> bool) -> Vec<WatchId> {
        let wanted = self.selections.iter().filter(|(_, it)| is_wanted(it));
        wanted.map(|(id, _)| *id).collect()
    }

    /// Each successor takes the new subscribers of its selection from now on.
    fn start_successors(&mut self) {
        for old in self.ids_of(SharedSelection::needs_successor) {
            let id = self.unused_id();
            if let Some(new) = (self.selections.get_mut(&old)).map(|it| it.start_successor(id)) {
                self.ids.insert(new.tracker.selection.clone(), id);
                self.selections.insert(id, new);
            }
        }
    }

    /// Moves subscribers to the successors that have settled in this lane.
    fn hand_over(&mut self, mut links: Option<&mut Links>) {
        for id in self.ids_of(SharedSelection::is_succeeded) {
            let current = self.ids.get(&self.selections[&id].tracker.selection);
            if current.is_some_and(|current| *current != id)
                && let Some(old) = self.remove(id, links.as_deref_mut())
            {
                self.adopt(Leaver(Box::new(old)));
            }
        }
    }

    /// Takes over a selection of the same view. Its readers go on from the version that they have.
    pub fn adopt(&mut self, Leaver(mut shared): Leaver) {
        self.clear_if_idle();
        let known = self.ids.get(&shared.tracker.selection);
        if let Some(equal) = known.and_then(|id| self.selections.get_mut(id)) {
            let subscribers = shared.release(|_| true).into_iter();
            return subscribers.for_each(|it| equal.subscribers.join(it));
        }
        let id = self.unused_id();
        shared.tracker.id = id;
        self.ids.insert(shared.tracker.selection.clone(), id);
        self.selections.insert(id, *shared);
    }

    fn unused_id(&mut self) -> WatchId {
        while self.selections.contains_key(&self.next_id) {
            self.next_id = self.next_id.wrapping_add(1);
        }
        let id = self.next_id;
        self.next_id = id.wrapping_add(1);
        id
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
        self.selections
            .values()
            .all(|shared| shared.is_unused(self.tried))
    }

    /// The version last advanced to. The next advance is cheaper if cells can still read it.
    pub fn version(&self) -> Option<u64> {
        self.version
    }

    /// Ends every subscription with `error`.
    pub fn close(&mut self, error: SqlError) {
        self.selections
            .values_mut()
            .for_each(|shared| shared.subscribers.close(&error));
        self.clear();
    }

    fn clear(&mut self) {
        self.selections.clear();
        self.ids.clear();
        self.links = None;
    }

    /// Brings the subscriptions to the cells' version. It fails if a later version has been tried
    /// already. A subscription may skip the version only if it has just been adopted, if it is
    /// new and must wait its turn, or if this call [holds a later
    /// one](Cells::hold_later). If the call fails because some responses are
    /// [missing](crate::Response::missing), the next one opens the searches again only in those
    /// cells. If it fails otherwise or is cancelled, the next one opens every search again.
    pub async fn advance(&mut self, cells: &impl Cells) -> Result<(), Unavailable> {
        if cells.version() < self.tried {
            return Err(Unavailable(
                "subscriptions are past this version".to_owned(),
            ));
        }
        self.tried = cells.version();
        // Every search must be opened again if `on_error` has been altered.
        let links = (self.links.take()).filter(|links| links.on_error == cells.on_error());
        let mut kept = links.and_then(|links| self.carry_over(links, cells));
        loop {
            let is_resync = kept.is_none();
            let mut links = kept.take().unwrap_or_else(|| self.new_links(cells));
            match self.run(cells, &mut links).await {
                Ok(()) => self.links = Some(links),
                Err(RoundError::Failed(error)) => self.close(error),
                Err(RoundError::Unavailable(unavailable)) => return Err(unavailable),
                Err(RoundError::Interrupted(unavailable)) => {
                    self.suspend(links);
                    return Err(unavailable);
                }
                Err(RoundError::OutOfSync) if is_resync => {
                    return Err(Unavailable("a cell keeps losing its watches".to_owned()));
                }
                Err(RoundError::OutOfSync) => continue,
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
    fn suspend(&mut self, mut links: Links) {
        for shared in self.selections.values_mut().filter(|shared| shared.is_open) {
            shared.receive_deferred();
            // A search that is still looking for its first threshold starts again.
            if !shared.tracker.has_settled {
                shared.close(&mut links);
            }
        }
        self.links = Some(links);
    }

    /// The last advance's links, with the searches reopened in whichever cells are new.
    fn carry_over(&mut self, mut links: Links, cells: &impl Cells) -> Option<Links> {
        if let Some(ahead) = links.ahead() {
            return (ahead == cells.version() && links.lead_to(cells)).then_some(links);
        } else if !links.lead_to(cells) {
            let replacement = links.pass_to(&self.view, cells)?;
            for shared in self.selections.values_mut().filter(|shared| shared.is_open) {
                shared.has_news |= shared.tracker.replace_cells(&replacement, &mut links);
            }
        }
        Some(links)
    }

    fn new_links(&mut self, cells: &impl Cells) -> Links {
        self.selections
            .values_mut()
            .for_each(|shared| shared.is_open = false);
        Links::new(&self.view, cells, cells.on_error(), true)
    }

    async fn run(&mut self, cells: &impl Cells, links: &mut Links) -> Result<(), RoundError> {
        let (version, started) = (cells.version(), cells.clock());
        let mut scan_deadline = None;
        let may_overlap = !self.selections.values().any(SharedSelection::is_behind);
        self.hand_over(Some(links));
        self.open_and_close(links);
        links.start_version();
        links.round(cells, self.receiver()).await?;
        let open = self.selections.iter().filter(|(_, shared)| shared.is_open);
        let (mut put_off, mut unsettled): (Vec<_>, Vec<_>) =
            (open.map(|(id, _)| *id)).partition(|id| self.selections[id].can_be_put_off());
        loop {
            let waiting = self.step(&mut unsettled, version, links);
            if waiting.is_empty() || links.ahead().is_some() {
                self.step(&mut put_off, version, links);
                if unsettled.is_empty() || links.ahead().is_some() {
                    return Ok(());
                }
                let now = cells.clock();
                let deadline = *scan_deadline
                    .get_or_insert_with(|| now + self.scan_time(now.saturating_sub(started)));
                if now >= deadline && cells.hold_later().is_some() {
                    return Ok(());
                }
            }
            links.continue_scans();
            let is_steady = |id: &WatchId| self.selections[id].tracker.has_settled;
            // Asking ahead would leave the scans no rounds of their own.
            let overlaps = may_overlap
                && !waiting.is_empty()
                && waiting.iter().all(is_steady)
                && !self.selections.values().any(SharedSelection::awaits_scan);
            match overlaps.then(|| cells.hold_later()).flatten() {
                Some(later) => links.last_round(cells, later, self.receiver()).await?,
                None => links.round(cells, self.receiver()).await?,
            }
        }
    }

    /// For how long scans may put off the next version, if the other selections `took` so long for
    /// this one. Equal time makes neither the scans nor the versions more than twice as slow as they
    /// would be alone.
    fn scan_time(&self, took: Duration) -> Duration {
        let read = || (self.selections.values()).filter(|it| !it.subscribers.is_empty());
        if !read().any(SharedSelection::awaits_scan) {
            Duration::ZERO
        } else if read().all(SharedSelection::awaits_scan) {
            // Each version may bring more changes than the last, so a fixed time might never do.
            took.max(MAX_SCAN_TIME)
        } else {
            took.clamp(MIN_SCAN_TIME, MAX_SCAN_TIME)
        }
    }

    fn receiver(&mut self) -> impl Receiver {
        |cell, id, report| {
            if let Some(shared) = self.selections.get_mut(&id) {
                shared.receive(cell, report);
            }
            Ok(())
        }
    }

    /// Publishes those of these selections that settle, and leaves the rest. Returns those that wait
    /// for the next round, as opposed to the end of a scan.
    fn step(&mut self, ids: &mut Vec<WatchId>, version: u64, links: &mut Links) -> Vec<WatchId> {
        let mut waiting = Vec::new();
        ids.retain(|id| {
            let Some(shared) = self.selections.get_mut(id) else {
                return false;
            };
            match shared.step(version, links) {
                Ok(progress) => {
                    waiting.extend((progress == Progress::Waiting).then_some(*id));
                    progress != Progress::Settled
                }
                Err(error) => {
                    shared.subscribers.close(&error);
                    self.remove(*id, Some(links));
                    false
                }
            }
        });
        waiting
    }

    fn open_and_close(&mut self, links: &mut Links) {
        let (mut unused, mut coming, listed) = (Vec::new(), 0, links.most_listed_values());
        for (&id, shared) in &mut self.selections {
            if self.view.group_keys == 0 && shared.is_new() {
                if coming >= OPENING_VALUES {
                    continue;
                }
                coming += listed.unwrap_or(OPENING_VALUES / GUESSED_OPENINGS);
            }
            shared.prepare(self.tried, links);
            unused.extend(shared.is_unused(self.tried).then_some(id));
        }
        for id in unused {
            self.remove(id, Some(links));
        }
    }

    fn remove(&mut self, id: WatchId, links: Option<&mut Links>) -> Option<SharedSelection> {
        let mut shared = self.selections.remove(&id)?;
        if self.ids.get(&shared.tracker.selection) == Some(&id) {
            self.ids.remove(&shared.tracker.selection);
        }
        match links {
            Some(links) => shared.close(links),
            None => shared.is_open = false,
        }
        Some(shared)
    }
}

//! How subscribers and selections join a lane, and leave it.

use skewproof_query::Selection;

use super::Standing;
use crate::gateway::alert::Family;
use crate::gateway::audience::Audience;
use crate::gateway::lane::{Lane, Leaver};
use crate::gateway::links::Links;
use crate::gateway::shared_selection::SharedSelection;
use crate::protocol::WatchId;
use crate::{Subscriber, Subscription};

impl Standing {
    /// A subscription that starts with the next advance to `not_before` or later.
    pub fn subscribe(&mut self, selection: Selection, not_before: u64) -> Subscription {
        let (subscriber, subscription) = Subscriber::new(Some(selection.clone()), not_before);
        self.admit(selection, subscriber);
        subscription
    }

    /// Has `subscriber` sent the rows of `selection`, which is a selection from this view.
    pub fn admit(&mut self, selection: Selection, mut subscriber: Subscriber) {
        self.clear_if_idle();
        self.has_newcomers = true;
        let (family, bound) = Family::of(&selection).unzip();
        subscriber.bound = bound;
        match (family, self.ids.get(&selection)) {
            (Some(family), _) => self.admit_alert(family.into(), subscriber, false),
            (None, Some(&id)) => self.join(id, subscriber),
            (None, None) => {
                let (id, account) = (self.unused_id(), subscriber.account.as_ref());
                self.insert(
                    SharedSelection::new(id, selection, Audience::default(), account).into(),
                );
                self.join(id, subscriber);
            }
        }
    }

    pub(super) fn join(&mut self, id: WatchId, subscriber: Subscriber) {
        if let Some(shared) = self.activate(id) {
            shared.audience.join(subscriber);
        }
    }

    pub(super) fn insert(&mut self, mut shared: Box<SharedSelection>) {
        let id = shared.tracker.id;
        if let Some((family, bound)) = shared.audience.alert.clone() {
            self.families.entry(family).or_default().insert(bound, id);
            self.unreviewed.push(id);
        }
        shared.is_active = true;
        self.active.insert(id);
        self.ids.insert(shared.tracker.selection.clone(), id);
        self.selections.insert(id, shared);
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
        let stays = |it: &SharedSelection| lane == Lane::Shared && it.leaves_by_successor();
        for old in self.ids_of(|it| it.lane() != lane && stays(it) && !it.has_successor()) {
            self.start_successor(old, true);
        }
        let is_misplaced = |it: &SharedSelection| it.lane() != lane && !stays(it);
        for id in self.ids_of(is_misplaced) {
            self.selections[&id].unsettle();
            if lane == Lane::Shared && self.selections[&id].cost.was_excessive() {
                self.evict_riders(id);
            }
        }
        let leaving = |shared: &SharedSelection| is_misplaced(shared) || shared.is_succeeded();
        let mut links = self.links.take();
        self.hand_over(links.as_mut());
        let leavers = (self.ids_of(leaving).into_iter())
            .filter_map(|id| self.remove(id, links.as_mut()))
            .map(|mut shared| {
                shared.cost.has_left |= lane == Lane::Shared;
                Leaver(shared)
            })
            .collect();
        self.links = links;
        leavers
    }

    /// Each successor takes the new subscribers of its selection from now on.
    pub(super) fn start_successors(&mut self) {
        for old in self.ids_of(SharedSelection::needs_successor) {
            self.start_successor(old, false);
        }
    }

    fn start_successor(&mut self, old: WatchId, must_leave: bool) {
        let id = self.unused_id();
        if let Some(mut new) = (self.selections.get_mut(&old)).map(|it| it.start_successor(id)) {
            new.cost.has_left |= must_leave;
            self.insert(new.into());
        }
    }

    /// Moves subscribers to the successors that have settled in this lane.
    pub(super) fn hand_over(&mut self, mut links: Option<&mut Links>) {
        for id in self.ids_of(SharedSelection::is_succeeded) {
            let current = self.ids.get(&self.selections[&id].tracker.selection);
            if current.is_some_and(|current| *current != id)
                && let Some(old) = self.remove(id, links.as_deref_mut())
            {
                self.adopt(Leaver(old));
            }
        }
    }

    /// Takes over a selection of the same view. Its readers go on from the version that they have.
    pub fn adopt(&mut self, Leaver(mut shared): Leaver) {
        self.clear_if_idle();
        if let Some(&equal) = self.ids.get(&shared.tracker.selection) {
            let subscribers = shared.release(|_| true).into_iter();
            return subscribers.for_each(|it| self.join(equal, it));
        }
        shared.tracker.id = self.unused_id();
        self.insert(shared);
    }

    pub(super) fn unused_id(&mut self) -> WatchId {
        while self.selections.contains_key(&self.next_id) {
            self.next_id = self.next_id.wrapping_add(1);
        }
        let id = self.next_id;
        self.next_id = id.wrapping_add(1);
        id
    }

    pub(super) fn remove(
        &mut self,
        id: WatchId,
        links: Option<&mut Links>,
    ) -> Option<Box<SharedSelection>> {
        let mut shared = self.selections.remove(&id)?;
        shared.halt();
        self.active.remove(&id);
        if let Some((family, bound)) = &shared.audience.alert
            && let Some(members) = self.families.get_mut(family)
        {
            members.remove(bound);
            if members.is_empty() {
                self.families.remove(family);
            }
        }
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

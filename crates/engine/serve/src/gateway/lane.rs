//! Decides which selections are too costly to share their rounds with the others.
//!
//! A *lane* is one series of rounds, run by one [`Standing`](crate::Standing). All its selections
//! wait for each round, so a costly one would make them all stale. A view's subscriptions therefore
//! start in its shared lane, and a costly one moves to a lane apart, where it can fall behind alone.
//! It is opened again there, and its readers notice only a pause. No decision here can change an
//! answer.

use std::sync::{Arc, Weak};

use skewproof_query::Selection;

use crate::gateway::shared_selection::SharedSelection;
use crate::gateway::tracker::Tracker;

/// A selection is costly if its reports mention more groups than this for each version, on average.
const ITEMS_PER_VERSION: usize = 4 << 10;
/// It may pass that average by this many items, as it does when one record changes many rows,
const BURST_ITEMS: usize = 16 << 10;
/// or by this many if it has a limit. Opening such a one again may take a scan of the view.
const TOP_BURST_ITEMS: usize = 256 << 10;
/// It is also costly if the gateway holds more groups than this for it,
const MAX_HELD: usize = 64 << 10;
/// or has every cell look out for more than this.
const MAX_FOLLOWED: usize = 4 << 10;

/// The two kinds of lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// For cheap selections. A view has one on each gateway.
    Shared,
    /// For costly selections.
    Apart,
}

/// What one selection has cost.
#[derive(Debug, Default)]
pub(super) struct Cost {
    /// The items beyond the allowed average, up to `version`.
    excess: usize,
    version: u64,
    /// Whether it has ever passed a limit.
    was_excessive: bool,
    /// Whether it, or one that it succeeds, has left the shared lane. It never comes back, since that
    /// would cost the others a scan, and it another pause if it had to leave again.
    pub has_left: bool,
    /// Lives for as long as the selection or a successor of it does.
    token: Arc<()>,
}

impl Cost {
    /// A successor has cost nothing yet, and new subscribers must still find its lane.
    pub fn of_successor(&self) -> Self {
        Self {
            has_left: self.has_left,
            token: self.token.clone(),
            ..Self::default()
        }
    }

    pub fn was_excessive(&self) -> bool {
        self.was_excessive
    }

    pub fn charge(&mut self, items: usize) {
        self.excess = self.excess.saturating_add(items);
    }

    pub fn review(&mut self, version: u64, tracker: &Tracker) {
        let versions = version.saturating_sub(std::mem::replace(&mut self.version, version));
        let allowed = (versions as usize).saturating_mul(ITEMS_PER_VERSION);
        self.excess = self.excess.saturating_sub(allowed);
        let burst = (tracker.selection.limit).map_or(BURST_ITEMS, |_| TOP_BURST_ITEMS);
        self.was_excessive |= self.excess > burst
            || tracker.held.len() > MAX_HELD
            || tracker.followed() > MAX_FOLLOWED;
    }
}

impl SharedSelection {
    /// The kind of lane that it belongs in.
    pub(super) fn lane(&self) -> Lane {
        match self.cost.has_left || self.cost.was_excessive || self.tracker.has_costly_search() {
            true => Lane::Apart,
            false => Lane::Shared,
        }
    }
}

/// A selection and its readers, on their way to another lane. Dropping it ends their subscriptions.
#[derive(Debug)]
pub struct Leaver(pub(super) Box<SharedSelection>);

impl Leaver {
    /// What they have subscribed to.
    pub fn selection(&self) -> &Selection {
        &self.0.tracker.selection
    }

    /// Tells later whether the selection is still kept by some lane.
    pub fn presence(&self) -> Presence {
        Presence(Arc::downgrade(&self.0.cost.token))
    }
}

/// See [`Leaver::presence`].
#[derive(Debug)]
pub struct Presence(Weak<()>);

impl Presence {
    /// Whether the selection has been closed.
    pub fn has_ended(&self) -> bool {
        self.0.strong_count() == 0
    }
}

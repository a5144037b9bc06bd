//! Applies the entries of releases that had no [pins](crate::pins), so that they have the effect that they had.
//!
//! Those *cleared* a view with a range if its records were going to leave that within a retention, and then kept
//! no input for it. Nothing here acts once a leader has logged [`Rules::has_pins`](crate::Rules::has_pins).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::View;

use crate::holding::input_bytes;
use crate::pins::has_moving_pin;
use crate::rewind::longest_range_micros;
use crate::{ControlState, Layout, Subject, Version, ViewId};

/// See the [module's documentation](self).
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Clearances {
    /// The views that the last checkpoint has cleared.
    cleared: BTreeSet<ViewId>,
    /// The views that may already have rows which are older than a retention.
    overdue: BTreeMap<ViewId, Overdue>,
    /// For views without a checkpoint, how many bytes their streams had logged when they were last cleared.
    released_bytes: BTreeMap<ViewId, u64>,
}

/// The records of such rows can be trimmed at once, and not only a retention after the next checkpoint.
/// So unless the view is saved again, it is cleared only once they have left its ranges.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Overdue {
    /// The last version before that began.
    after: Version,
    /// The running time by which they have left: one range after the next checkpoint, unless the routers
    /// find there that some are dated in the future.
    until_micros: Option<i64>,
}

impl ControlState {
    fn has_clearances(&self) -> bool {
        self.rules.holds_in_doubt && !self.rules.has_pins
    }

    /// Whether `view` has a range over input that can be trimmed, and no checkpoint has cleared it.
    pub(crate) fn is_uncleared(&self, view: &View) -> bool {
        self.has_clearances() && !self.clearances.cleared.contains(&view.id) && has_moving_pin(view)
    }

    /// Whether a cleared `view` still needs its checkpoint at `version`, although the origin may have passed
    /// that. Its trimmed records have a retention in which to leave, and the later ones are archived as long.
    pub(crate) fn is_within_retention(&self, view: &View, version: Version) -> bool {
        let saved = self
            .checkpoints
            .all()
            .iter()
            .find(|it| it.version == version);
        let retention = view
            .logged_streams()
            .filter_map(|it| it.retention_micros)
            .min();
        self.has_clearances()
            && has_moving_pin(view)
            && (saved.zip(retention)).is_some_and(|(saved, retention)| {
                self.next_time_micros().saturating_sub(saved.time_micros) < retention
            })
    }

    /// How much of its streams' input was logged while the view with this id held none.
    pub(crate) fn released_bytes(&self, view: ViewId) -> Option<u64> {
        self.clearances.released_bytes.get(&view).copied()
    }

    /// Clears the views that the newest checkpoint allows. It began under the layout `judged`.
    pub(crate) fn review_clearances(&mut self, judged: &Layout) {
        let newest = self.checkpoints.newest(Subject::Partitions);
        let Some(newest) = newest.filter(|_| self.has_clearances()) else {
            Arc::make_mut(&mut self.clearances).cleared.clear();
            return;
        };
        let mut overdue = self.clearances.overdue.clone();
        overdue.retain(|id, it| {
            let view = self.layout.views.get(id);
            let Some(range) = view.and_then(|it| longest_range_micros(&it.view)) else {
                return false;
            };
            if newest.version <= it.after {
                return true;
            }
            let until = (it.until_micros).get_or_insert(self.clock_micros.saturating_add(range));
            *until > self.clock_micros && !newest.views.contains_key(id)
        });
        let cleared = self.layout.named().map(|it| &it.view).filter(|view| {
            has_moving_pin(view)
                && judged.views.contains_key(&view.id)
                && !overdue.contains_key(&view.id)
                && !newest.outlasting.contains(&view.id)
        });
        let cleared = BTreeSet::from_iter(cleared.map(|view| view.id));
        let unsaved = (self.layout.named())
            .filter(|it| self.checkpoints.newest(Subject::View(it.view.id)).is_none());
        let released_bytes = unsaved.filter_map(|it| {
            let id = it.view.id;
            let is_free = cleared.contains(&id) && !self.needs_its_input(it);
            let bytes = is_free.then(|| input_bytes(&it.view, newest));
            Some((id, bytes.or(self.released_bytes(id))?))
        });
        self.clearances = Arc::new(Clearances {
            released_bytes: released_bytes.collect(),
            cleared,
            overdue,
        });
    }

    /// Notes that `heir` has the rows of `donor`, which may be older than a retention.
    pub(crate) fn note_inherited_rows(&mut self, heir: ViewId, donor: ViewId) {
        if (self.layout.views.get(&donor)).is_some_and(|it| self.needs_its_input(it)) {
            self.note_overdue(heir);
        } else if let Some(overdue) = self.clearances.overdue.get(&donor).copied() {
            (Arc::make_mut(&mut self.clearances).overdue).insert(heir, overdue);
        }
    }

    pub(crate) fn note_overdue(&mut self, id: ViewId) -> Option<()> {
        let deployment = (self.layout.views.get(&id)).filter(|_| self.has_clearances())?;
        longest_range_micros(&deployment.view)?;
        let overdue = Overdue {
            after: self.head(),
            until_micros: None,
        };
        let clearances = Arc::make_mut(&mut self.clearances);
        clearances.cleared.remove(&id);
        clearances.overdue.insert(id, overdue);
        Some(())
    }
}

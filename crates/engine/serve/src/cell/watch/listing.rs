//! Reports every entry as a row, for a subscription that wants all of a view's whole groups.
//!
//! Nothing is ruled out or followed, so no key needs hashing. If the row is just the key, it is encoded
//! from where the cell keeps it.

use skewproof_aggregate::Group;
use skewproof_join::Entry;
use skewproof_query::{Expr, Shape, Value, View};

use super::Watch;
use crate::cell::followed::Followed;
use crate::cell::local::Local;
use crate::protocol::search::Parts;

/// Whether each row of the view is its group's key.
pub(crate) fn shows_keys(view: &View) -> bool {
    let outputs = view.outputs.iter().map(Expr::as_column);
    view.having.is_none() && outputs.eq((0..view.group_keys).map(Some))
}

impl Watch {
    /// Whether it may be shown entries by [`Self::list`].
    pub fn lists_everything(&self, local: Local<'_>) -> bool {
        self.search.packs_rows
            && self.search.parts == Parts::Absent
            && !(self.follows_rows() || self.search.lists_errors || local.has_distinct())
            && self.wants_everything(local)
    }

    /// Reports an entry that may have changed. `key` only saves an allocation.
    pub fn list(
        &mut self,
        (local, shows_keys): (Local<'_>, bool),
        entry: Entry<'_>,
        key: &mut [Value],
        followed: &mut Followed,
    ) {
        self.is_dirty = true;
        let search = &self.search;
        if (shows_keys && !local.answer.is_full())
            && (search.filter.is_empty() && search.outputs.is_none() && search.order.is_none())
            && let Some(Ok(count @ 1..)) = entry.count_unless_failed().map(i64::try_from)
        {
            let copies = if local.view.shape == Shape::Bag {
                count
            } else {
                1
            };
            let values = (0..key.len()).map(|at| entry.lend_key(at));
            let before = self.report.packed.bytes();
            self.report.packed.push_key(values, copies);
            return self.weigh(&local, self.report.packed.bytes() - before);
        }
        for (at, value) in key.iter_mut().enumerate() {
            *value = entry.key_value(at);
        }
        if self.has_no_room_for(&local, key) {
            return self.put_off(key);
        }
        self.judge_whole(local, key, &Group::new(&[], entry.partial()), followed);
    }
}

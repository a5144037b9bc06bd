//! The groups that a watch leaves for later, because [its answer is full](crate::cell::answer_room) or because
//! too many were gathered at once.

use skewproof_query::Value;

use super::Watch;
use crate::Key;
use crate::cell::answer_room::{place, text_bytes};
use crate::cell::local::Local;
use crate::cell::share::{Room, Share};
use crate::protocol::search::Parts;

/// So many bytes of a report count as one more item.
const ITEM_BYTES: usize = 2048;
/// A subscription takes up at most so many groups at once, since it may have to put most of them off again.
const MAX_TAKEN_UP: usize = 64 << 10;

impl Watch {
    /// Notes that an item with so many bytes of texts is being added to the report.
    pub(super) fn weigh(&mut self, local: &Local<'_>, bytes: usize) {
        self.extra_items += bytes / ITEM_BYTES;
        self.is_wide |= local.answer.take(bytes);
    }

    /// Whether the answer is full, and it may leave groups for the next. A subscription's tally may not, since
    /// the gateway relies on its followed groups even during a scan.
    #[inline]
    fn must_wait(&self, local: &Local<'_>) -> bool {
        local.answer.is_full()
            && !(local.answer.is_standing && matches!(self.search.parts, Parts::Tallied { .. }))
    }

    /// Whether a group must be put off. A watch of narrow rows never waits for another's wide ones.
    #[inline]
    pub(super) fn has_no_room_for(&self, local: &Local<'_>, key: &[Value]) -> bool {
        self.must_wait(local) && (self.is_wide || text_bytes(key) >= local.answer.limits.wide_bytes)
    }

    pub(super) fn put_off(&mut self, key: &[Value]) {
        self.is_dirty = true;
        self.put_off.get_or_insert_with(key, |key| Key::from(key));
    }

    /// Puts off a group that has been gathered. A share that is kept stays up to date meanwhile.
    pub(super) fn put_off_gathered(&mut self, key: Key, mut share: Share, room: &mut Room) {
        self.put_off.insert(key.clone());
        if room.admit(&share) {
            share.forget_sending();
            self.keep(key, share);
        }
    }

    /// Puts off groups for which a gathering had no room, and takes up only as many as it had `left` from now on.
    pub fn put_off_ungathered(&mut self, keys: Vec<Key>, left: usize) {
        self.put_off.extend(keys);
        self.most_gathered = Some(left.max(1));
    }

    /// Whether it has put off any group.
    pub fn is_behind(&self) -> bool {
        !self.put_off.is_empty()
    }

    /// Where a one-off read must go on, if it is behind.
    pub fn next_place(&self, local: Local<'_>) -> Option<u32> {
        let places = self.put_off.iter().map(|key| place(local.view, key) + 1);
        places.max()
    }

    /// Touches the next of the groups that were put off, if the answer has room.
    pub(super) fn take_up(&mut self, local: Local<'_>) {
        if self.put_off.is_empty() {
            return self.most_gathered = None;
        } else if self.must_wait(&local) {
            return;
        }
        // The next groups may be smaller than the last.
        let most = (self.most_gathered).map(|it| it.saturating_add(it.div_ceil(4)));
        self.most_gathered = most;
        if local.answer.is_standing {
            let mut bytes = 0;
            for key in (self.put_off.extract_if(|_| true)).take(most.unwrap_or(MAX_TAKEN_UP)) {
                bytes += text_bytes(&key);
                self.touched.insert(key);
                if bytes > local.answer.limits.answer_bytes {
                    break;
                }
            }
            return;
        }
        let mut places = Vec::from_iter(self.put_off.iter().map(|key| place(local.view, key)));
        let first = places.len().saturating_sub(most.unwrap_or(usize::MAX));
        let least = *places.select_nth_unstable(first).1;
        let is_next = |key: &Key| place(local.view, key) >= least;
        self.touched.extend(self.put_off.extract_if(is_next));
    }
}

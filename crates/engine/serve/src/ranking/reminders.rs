//! The entries that an observer must be shown again after changes too small to leave a band.
//!
//! A tally's ceiling is only a little above its part, so nearly every part that has one could pass
//! it within its bands. A heavy key changes at every version, and a side's row perhaps every second.
//! Showing all their entries each time would cost more than the join. So a reminder has *slack*: the
//! factor by which the counts that the score is a multiple of may grow before it could matter.
//!
//! # Why slack hides nothing
//!
//! A reminder is due when one count has passed a number, which is fixed when the entry is shown.
//!
//! - A score is multiplied by each side's count, so the sides divide their slack among them. A side
//!   whose count is the top of its band needs none: all its entries are offered as soon as it grows.
//! - A root row's count is a sum of terms that are not negative, each a multiple of at most one heavy
//!   key's count. It grows by no more than the key that grows most, so each key has the whole slack.
//!
//! An entry may also have reminders from earlier showings. Those can only bring it back sooner.

use skewproof_hash::Map;
use skewproof_join::{Entry, FIRST_FROZEN_ID, FactorRow, as_double};

use super::scorer::band_top;

/// The changes within their bands after which an observer must be shown an entry again. Each field
/// is a slack, which is 1 if any change matters and infinite if none does. Only
/// [`Scorer::reminders`](super::Scorer::reminders) gives those in between.
#[derive(Clone, Copy, Debug)]
pub struct Reminders {
    /// For the product of the counts of its rows in side factors.
    pub(crate) sides: f64,
    /// For the count of each heavy key that it is under.
    pub(crate) heavy_keys: f64,
}

impl Reminders {
    /// No change.
    pub const NONE: Self = Self {
        sides: f64::INFINITY,
        heavy_keys: f64::INFINITY,
    };

    /// Every change to a side, and none to a heavy key.
    pub const SIDES: Self = Self {
        sides: 1.0,
        ..Self::NONE
    };

    /// Every change.
    pub const ALL: Self = Self {
        heavy_keys: 1.0,
        ..Self::SIDES
    };

    /// Every change that either asks for.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            sides: self.sides.min(other.sides),
            heavy_keys: self.heavy_keys.min(other.heavy_keys),
        }
    }
}

/// The reminders that wait for one count: each an id, and the count above which it is due. An id may
/// repeat.
#[derive(Debug, Default)]
pub(super) struct Waiting(Vec<(u32, f32)>);

impl Waiting {
    fn add(&mut self, id: u32, count: f64, slack: f64) {
        let due_above = match slack > 1.0 {
            true => ((count * slack) as f32).next_down(),
            false => f32::NEG_INFINITY,
        };
        if self.0.len() == self.0.capacity() {
            (self.0).sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
            self.0.dedup_by_key(|(id, _)| *id);
            self.0.reserve(self.0.len());
        }
        self.0.push((id, due_above));
    }

    /// Removes those that are due after a change that has left this count, which is all of them if it
    /// is zero. Adds their ids to `out`, if they are frozen or under `ids`.
    pub fn take_due(&mut self, count: f64, ids: u32, out: &mut Vec<u32>) {
        self.0.retain(|&(id, due_above)| {
            let is_due = count > f64::from(due_above) || count == 0.0;
            out.extend((is_due && !(ids..FIRST_FROZEN_ID).contains(&id)).then_some(id));
            !is_due
        });
    }
}

/// All the reminders that one reader has in a cell.
#[derive(Debug, Default)]
pub(super) struct Agenda {
    /// By a side factor and one of its rows.
    sides: Map<(u32, u32), Waiting>,
    /// By the id of a heavy key.
    pub heavy_keys: Map<u64, Waiting>,
}

impl Agenda {
    pub fn add(&mut self, entry: Entry<'_>, reminders: Reminders) {
        if reminders.sides.is_finite() {
            self.add_to_sides(entry, reminders.sides);
        }
        if reminders.heavy_keys.is_finite() {
            for key in entry.heavy_keys() {
                let waiting = self.heavy_keys.entry(key.id()).or_default();
                waiting.add(entry.id(), as_double(key.count()), reminders.heavy_keys);
            }
        }
    }

    fn add_to_sides(&mut self, entry: Entry<'_>, slack: f64) {
        let needs_one =
            |row: &FactorRow<'_>| slack <= 1.0 || band_top(*row) > as_double(row.count());
        let sides = || {
            (0..)
                .zip(entry.rows())
                .skip(1)
                .filter(|(_, row)| needs_one(row))
        };
        let share = match sides().count() {
            sharing @ 2.. if slack > 1.0 => slack.powf(1.0 / sharing as f64),
            _ => slack,
        };
        for (side, row) in sides() {
            let waiting = self.sides.entry((side, row.number)).or_default();
            waiting.add(entry.id(), as_double(row.count()), share);
        }
    }

    /// [`Waiting::take_due`], for a side factor's row that has changed.
    pub fn take_due(&mut self, side: usize, row: FactorRow<'_>, ids: u32, out: &mut Vec<u32>) {
        let key = (side as u32, row.number);
        if let Some(waiting) = self.sides.get_mut(&key) {
            waiting.take_due(as_double(row.count()), ids, out);
            if waiting.0.is_empty() {
                self.sides.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn due_at(waiting: &mut Waiting, count: f64) -> Vec<u32> {
        let mut ids = Vec::new();
        waiting.take_due(count, u32::MAX, &mut ids);
        ids
    }

    #[test]
    fn a_reminder_waits_until_its_slack_is_used_or_its_count_is_zero() {
        let mut waiting = Waiting::default();
        for (id, slack) in [(1, 1.0), (2, 1.1), (3, 2.0)] {
            waiting.add(id, 100.0, slack);
        }
        assert_eq!(due_at(&mut waiting, 99.0), [1]);
        assert!(due_at(&mut waiting, 109.0).is_empty());
        assert_eq!(due_at(&mut waiting, 110.0), [2]);
        assert_eq!(due_at(&mut waiting, 0.0), [3]);
    }

    #[test]
    fn repeats_take_no_more_room_and_the_soonest_is_kept() {
        let mut waiting = Waiting::default();
        waiting.add(7, 100.0, 1.1);
        (0..1000).for_each(|_| waiting.add(7, 100.0, 2.0));
        assert!(waiting.0.capacity() <= 8);
        assert_eq!(due_at(&mut waiting, 111.0), [7]);
    }
}

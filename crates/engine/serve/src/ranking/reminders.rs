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
//! # Reminders from earlier showings
//!
//! They can only bring an entry back sooner. But each showing adds one for every heavy key of the entry, so
//! they would multiply. A pass over changes asks every observer what it needs from then on, so it *outdates*
//! such an entry's reminders from earlier passes, which are dropped when they fall due.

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
    /// The bits of the side factors whose changes do not matter.
    pub(crate) ignored: u64,
}

impl Reminders {
    /// No change.
    pub const NONE: Self = Self {
        sides: f64::INFINITY,
        heavy_keys: f64::INFINITY,
        ignored: u64::MAX,
    };

    /// Every change to a side, and none to a heavy key.
    pub const SIDES: Self = Self {
        sides: 1.0,
        ignored: 0,
        ..Self::NONE
    };

    /// Every change.
    pub const ALL: Self = Self {
        heavy_keys: 1.0,
        ..Self::SIDES
    };

    /// Every change to a side other than this one.
    pub(crate) fn sides_but(side: Option<usize>) -> Self {
        Self {
            ignored: side.map_or(0, bit),
            ..Self::SIDES
        }
    }

    /// Every change that either asks for.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            sides: self.sides.min(other.sides),
            heavy_keys: self.heavy_keys.min(other.heavy_keys),
            ignored: self.ignored & other.ignored,
        }
    }
}

fn bit(side: usize) -> u64 {
    1_u64.unbounded_shl(side as u32)
}

/// Stands for the pass of a reminder that is never outdated, because its entry is under no heavy key.
const LASTING: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
struct Reminder {
    id: u32,
    due_above: f32,
    /// The latest pass over changes when it was asked for, or [`LASTING`].
    pass: u32,
}

impl Reminder {
    fn new(id: u32, count: f64, slack: f64, pass: u32) -> Self {
        let due_above = match slack > 1.0 {
            true => ((count * slack) as f32).next_down(),
            false => f32::NEG_INFINITY,
        };
        Self {
            id,
            due_above,
            pass,
        }
    }
}

/// Tells which reminders are outdated.
#[derive(Debug, Default)]
pub(super) struct Passes {
    /// Once this can grow no more, no later reminder is ever outdated.
    latest: u32,
    /// By the id of an entry under heavy keys, a pass that showed it.
    shown: Map<u32, u32>,
}

impl Passes {
    pub fn begin(&mut self) {
        self.latest = self.latest.saturating_add(1);
    }

    fn is_current(&self, reminder: &Reminder) -> bool {
        reminder.pass == LASTING
            || (self.shown.get(&reminder.id)).is_none_or(|pass| *pass <= reminder.pass)
    }
}

/// The reminders that wait for one count. An id may repeat.
#[derive(Debug, Default)]
pub(super) struct Waiting(Vec<Reminder>);

impl Waiting {
    fn add(&mut self, reminder: Reminder, passes: &Passes) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|it| passes.is_current(it));
            (self.0).sort_by(|a, b| (a.id.cmp(&b.id)).then(a.due_above.total_cmp(&b.due_above)));
            self.0.dedup_by_key(|it| it.id);
            self.0.reserve(self.0.len());
        }
        self.0.push(reminder);
    }

    /// Removes those that are due after a change that has left this count, which is all of them if it
    /// is zero. Adds the ids of the current ones to `out`, if they are frozen or under `ids`.
    pub fn take_due(&mut self, count: f64, ids: u32, passes: &Passes, out: &mut Vec<u32>) {
        let is_due = |it: &Reminder| count > f64::from(it.due_above) || count == 0.0;
        let mut kept = 0;
        // Few of a long list are due at a time, so the others are not moved.
        while let Some(skipped) = self.0[kept..].iter().position(is_due) {
            kept += skipped;
            let due = self.0.swap_remove(kept);
            if !(ids..FIRST_FROZEN_ID).contains(&due.id) && passes.is_current(&due) {
                out.push(due.id);
            }
        }
    }
}

/// All the reminders that one reader has in a cell.
#[derive(Debug, Default)]
pub(super) struct Agenda {
    /// By a side factor and one of its rows.
    sides: Map<(u32, u32), Waiting>,
    /// By the id of a heavy key.
    pub heavy_keys: Map<u64, Waiting>,
    pub passes: Passes,
}

impl Agenda {
    /// They `are_all` that any observer needs if the latest pass over changes has shown the entry.
    pub fn add(&mut self, entry: Entry<'_>, reminders: Reminders, are_all: bool) {
        if !reminders.sides.min(reminders.heavy_keys).is_finite() {
            return;
        }
        let mut keys = entry.heavy_keys().peekable();
        let pass = keys.peek().map_or(LASTING, |_| self.passes.latest);
        if are_all && pass != LASTING {
            self.passes.shown.insert(entry.id(), pass);
        }
        if reminders.sides.is_finite() {
            self.add_to_sides(entry, reminders, pass);
        }
        let slack = reminders.heavy_keys;
        for key in keys.take_while(|_| slack.is_finite()) {
            let reminder = Reminder::new(entry.id(), as_double(key.count()), slack, pass);
            (self.heavy_keys.entry(key.id()).or_default()).add(reminder, &self.passes);
        }
    }

    fn add_to_sides(&mut self, entry: Entry<'_>, reminders: Reminders, pass: u32) {
        let slack = reminders.sides;
        let needs_one =
            |row: &FactorRow<'_>| slack <= 1.0 || band_top(*row) > as_double(row.count());
        let sides = || {
            (0..).zip(entry.rows()).skip(1).filter(|(side, row)| {
                reminders.ignored & bit(*side as usize) == 0 && needs_one(row)
            })
        };
        let share = match sides().count() {
            sharing @ 2.. if slack > 1.0 => slack.powf(1.0 / sharing as f64),
            _ => slack,
        };
        for (side, row) in sides() {
            let waiting = self.sides.entry((side, row.number)).or_default();
            let reminder = Reminder::new(entry.id(), as_double(row.count()), share, pass);
            waiting.add(reminder, &self.passes);
        }
    }

    /// [`Waiting::take_due`], for a side factor's row that has changed.
    pub fn take_due(&mut self, side: usize, row: FactorRow<'_>, ids: u32, out: &mut Vec<u32>) {
        let key = (side as u32, row.number);
        if let Some(waiting) = self.sides.get_mut(&key) {
            waiting.take_due(as_double(row.count()), ids, &self.passes, out);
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
        waiting.take_due(count, u32::MAX, &Passes::default(), &mut ids);
        ids
    }

    #[test]
    fn a_reminder_waits_until_its_slack_is_used_or_its_count_is_zero() {
        let mut waiting = Waiting::default();
        for (id, slack) in [(1, 1.0), (2, 1.1), (3, 2.0)] {
            waiting.add(Reminder::new(id, 100.0, slack, 0), &Passes::default());
        }
        assert_eq!(due_at(&mut waiting, 99.0), [1]);
        assert!(due_at(&mut waiting, 109.0).is_empty());
        assert_eq!(due_at(&mut waiting, 110.0), [2]);
        assert_eq!(due_at(&mut waiting, 0.0), [3]);
    }

    #[test]
    fn repeats_take_no_more_room_and_the_soonest_is_kept() {
        let mut waiting = Waiting::default();
        waiting.add(Reminder::new(7, 100.0, 1.1, 0), &Passes::default());
        (0..1000).for_each(|_| waiting.add(Reminder::new(7, 100.0, 2.0, 0), &Passes::default()));
        assert!(waiting.0.capacity() <= 8);
        assert_eq!(due_at(&mut waiting, 111.0), [7]);
    }

    #[test]
    fn an_outdated_reminder_is_dropped_and_never_displaces_a_current_one() {
        let (mut waiting, mut passes) = (Waiting::default(), Passes::default());
        waiting.add(Reminder::new(7, 100.0, 1.1, 0), &passes);
        waiting.add(Reminder::new(8, 100.0, 1.1, 0), &passes);
        passes.begin();
        passes.shown.insert(7, passes.latest);
        (0..100).for_each(|_| waiting.add(Reminder::new(7, 100.0, 2.0, 1), &passes));
        for (count, due) in [(111.0, 8), (201.0, 7)] {
            let mut ids = Vec::new();
            waiting.take_due(count, u32::MAX, &passes, &mut ids);
            ids.dedup();
            assert_eq!(ids, [due]);
        }
    }
}

//! Corvane's machines, and the order in which tasks are placed on them.
//!
//! A machine has one *slot*, and a busy machine has 100. Consecutive numbers walk through all the
//! slots, so a job with as many tasks as there are slots has a task on every machine.

use crate::Settings;
use crate::random::Salt;

const MACHINES: u64 = 150_000;
const BUSY_MACHINES: u64 = 20;
const BUSY_SLOTS: u64 = 100;
/// A prime that divides no number of slots, so that stepping by it reaches them all.
const SLOT_STEP: u64 = 1_000_003;

pub(crate) struct Machines {
    count: u64,
    pub slots: u64,
    ids: Salt,
}

impl Machines {
    pub fn new(settings: &Settings) -> Self {
        let count = settings.scaled(MACHINES);
        let busy = if settings.variant.is_skewed() {
            (BUSY_MACHINES * settings.grow).div_ceil(settings.shrink)
        } else {
            0
        };
        Self {
            count,
            slots: count + busy * (BUSY_SLOTS - 1),
            ids: Salt::new(settings.seed, "machines"),
        }
    }

    /// The machine that is reached after `number` steps through the slots.
    pub fn id(&self, number: u64) -> i64 {
        let slot = number.wrapping_mul(SLOT_STEP) % self.slots;
        let machine = match slot.checked_sub(self.count) {
            Some(extra) => extra / (BUSY_SLOTS - 1),
            None => slot,
        };
        self.ids.id(machine)
    }
}

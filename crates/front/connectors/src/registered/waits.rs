//! Decides whether to wait for a schema that the registry does not have. No I/O.
//!
//! A new schema may reach one server of a registry later than another. But bytes that no registry's serializer
//! wrote can also look as if they named a schema, and each wait holds up the whole topic.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Part;

const BETWEEN_WAITS: Duration = Duration::from_secs(60);
/// So many different numbers of values' schemas may each have a wait in that time, if they are small enough
/// to be a registry's. So a stray message does not cost a new schema its wait.
const MOST_WAITS: usize = 8;
const LIKELY_NUMBERS: u32 = 1 << 24;

pub struct Waits {
    /// The schemas that it has lately waited for in vain, and when.
    vain: BTreeMap<(Part, u32), Instant>,
    /// From a wait in vain for a key's schema until the registry has one, the keys are taken for binary numbers.
    are_keys_binary: bool,
}

impl Waits {
    pub fn new(are_keys_binary: bool) -> Self {
        Self {
            vain: BTreeMap::new(),
            are_keys_binary,
        }
    }

    pub fn is_allowed(&mut self, part: Part, id: u32, now: Instant) -> bool {
        self.vain.retain(|_, at| now - *at <= BETWEEN_WAITS);
        let room = match part {
            Part::Key if self.are_keys_binary => 0,
            Part::Value if id < LIKELY_NUMBERS => MOST_WAITS,
            _ => 1,
        };
        // No schema has the number 0, with which a small binary key starts.
        id != 0 && self.vain.len() < room && !self.vain.contains_key(&(part, id))
    }

    pub fn note_vain(&mut self, part: Part, id: u32, now: Instant) {
        self.vain.insert((part, id), now);
        self.are_keys_binary |= part == Part::Key;
    }

    pub fn note_found(&mut self, part: Part) {
        self.are_keys_binary &= part != Part::Key;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn binary_keys_have_one_wait_at_most() {
        let (mut waits, start) = (Waits::new(false), Instant::now());
        let later = start + 2 * BETWEEN_WAITS;
        assert!(!Waits::new(true).is_allowed(Part::Key, 7, start));
        assert!(waits.is_allowed(Part::Key, 7, start));
        waits.note_vain(Part::Key, 7, start);
        waits.note_found(Part::Value);
        assert!(!waits.is_allowed(Part::Key, 8, later));
        assert!(waits.is_allowed(Part::Value, 8, later));
        waits.note_found(Part::Key);
        assert!(waits.is_allowed(Part::Key, 8, later));
    }
}

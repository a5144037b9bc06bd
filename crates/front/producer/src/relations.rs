//! Says which relation each of a producer's batches is for, in case its name passes to another.
//!
//! Numbers count within one relation. So every copy of a batch names the same one, until a gateway says that the
//! name has passed on and that no copy has entered. A producer's first batches name none until it has been
//! told. Nor do those that use numbers again, which the name's last relation might wrongly be found to hold.

use std::collections::BTreeMap;

/// Batches that nobody sends again must not fill the memory.
const MAX_UNSAVED: usize = 4096;

/// For one producer and one name.
#[derive(Default)]
pub struct Relations {
    /// The id that the name was last said to have.
    current: Option<u64>,
    /// By their first numbers, the batches that are not known to be saved, and what their copies name.
    unsaved: BTreeMap<u64, Option<u64>>,
    /// The greatest first number of any batch.
    newest: Option<u64>,
    /// Whether a gateway has answered a question about the name. One of 0.2.0 tells no relation.
    pub has_asked: bool,
    has_saved: bool,
}

impl Relations {
    /// The relation for an attempt with the batch that starts at `sequence`.
    pub fn begin(&mut self, sequence: u64) -> Option<u64> {
        if Some(sequence) <= self.newest && !self.unsaved.contains_key(&sequence) {
            *self = Self::default();
        }
        if self.unsaved.len() >= MAX_UNSAVED && Some(sequence) > self.newest {
            self.unsaved.pop_first();
        }
        self.newest = self.newest.max(Some(sequence));
        let named = self.unsaved.entry(sequence).or_default();
        *named = named.or(self.current);
        *named
    }

    /// Notes which relation the name was said to mean, in the answer to a question.
    pub fn note_asked(&mut self, told: Option<u64>) {
        (self.current, self.has_asked) = (told.or(self.current), true);
    }

    /// For a run that starts later, whose numbers the relation that was told may hold from some other load.
    pub fn forget_question(&mut self) {
        if self.has_asked && !self.has_saved {
            *self = Self::default();
        }
    }

    /// Notes that the batch is saved, and which relation its name was said to mean.
    pub fn note_saved(&mut self, sequence: u64, told: Option<u64>) {
        self.has_saved = true;
        if self.unsaved.remove(&sequence) == Some(None) {
            self.current = told.or(self.current);
        }
    }

    /// Notes that the batch will never enter the relation that it `named`, whose name `successor` now has.
    pub fn note_passed_on(&mut self, sequence: u64, named: u64, successor: u64) {
        if let Some(own) = (self.unsaved.get_mut(&sequence)).filter(|it| **it == Some(named)) {
            (*own, self.current) = (Some(successor), Some(successor));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn told_of(relation: u64) -> Relations {
        let mut relations = Relations::default();
        assert_eq!(relations.begin(0), None);
        relations.note_saved(0, Some(relation));
        relations
    }

    #[test]
    fn a_batch_in_doubt_keeps_its_relation_while_later_ones_move_on() {
        let mut relations = told_of(7);
        assert_eq!([10, 20].map(|it| relations.begin(it)), [Some(7); 2]);
        relations.note_passed_on(20, 7, 8);
        assert_eq!(
            [10, 20, 30].map(|it| relations.begin(it)),
            [7, 8, 8].map(Some)
        );
    }

    #[test]
    fn a_later_run_asks_again_if_nothing_was_saved() {
        let mut relations = Relations::default();
        assert_eq!(relations.begin(0), None);
        relations.note_asked(Some(7));
        assert_eq!(relations.begin(0), Some(7));
        relations.forget_question();
        assert_eq!((relations.begin(0), relations.has_asked), (None, false));
    }

    #[test]
    fn numbers_that_are_used_again_are_not_looked_for_in_the_last_relation() {
        let mut relations = told_of(7);
        relations.begin(10);
        assert_eq!([0, 10].map(|it| relations.begin(it)), [None; 2]);
        relations.note_saved(0, Some(8));
        assert_eq!(relations.begin(10), Some(8));
    }
}

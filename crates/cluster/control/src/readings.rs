//! Gives entries of format 26 the effect that they had for whoever went on with the log.
//!
//! The release of format 27 applied two things differently, and no [rule](crate::Rules) said so. Where it has
//! taken a log over, its own entries rest on its reading of the earlier ones. Otherwise all rests on the reading
//! of those who wrote them. Only a later entry can show which it is, so both are followed until one comes.
//!
//! **Invariant:** a state that has applied an entry of any later format has one reading. A node acts on no other,
//! since it first reads back a marker of its own.

use std::sync::Arc;

use crate::{Answer, ControlState, Entry};

const READ_IN_TWO_WAYS: u8 = 26;
const READ_IT_OTHERWISE: u8 = 27;

/// It is never stored.
#[derive(Clone, Default)]
pub(crate) enum Reading {
    #[default]
    Settled,
    /// That of the writers of format 26, with the other one.
    Of26(Arc<ControlState>),
    /// The other one.
    Of27,
}

impl ControlState {
    /// Applies the log's next entry, whose encoding is `bytes`. For a command, returns its id and
    /// its answer.
    pub fn apply(&mut self, entry: Entry, bytes: &[u8]) -> Option<(u64, Answer)> {
        let other = match std::mem::take(&mut self.reading) {
            Reading::Of26(other) => Some(Arc::unwrap_or_clone(other)),
            Reading::Settled | Reading::Of27 => None,
        };
        match (bytes.first().copied(), other) {
            (Some(READ_IN_TWO_WAYS), other) => {
                let Ok(same) = Entry::decode(bytes) else {
                    return self.apply_as_read(entry, bytes);
                };
                let mut other = other.unwrap_or_else(|| self.clone());
                other.reading = Reading::Of27;
                other.apply_as_read(same, bytes);
                let answer = self.apply_as_read(entry, bytes);
                self.reading = Reading::Of26(Arc::new(other));
                return answer;
            }
            (Some(READ_IT_OTHERWISE), Some(other)) => {
                *self = other;
                self.reading = Reading::Settled;
            }
            _ => {}
        }
        self.apply_as_read(entry, bytes)
    }

    /// Whether a decision has the effects that format 27 has added. Its leaders log that they have pins before
    /// anything else, and no earlier leader does.
    pub(crate) fn decides_as_in_27(&self) -> bool {
        self.rules.has_pins || matches!(self.reading, Reading::Of27)
    }
}

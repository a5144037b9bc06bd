//! Bounds the bytes of one answer.
//!
//! Pages count items, which says nothing of a long text or list. So every *wide* item that a watch reports takes
//! its bytes from the answer's room. Once that is full, the rest wait for the next request:
//!
//! - A subscription's watch *puts off* their groups. It keeps only their keys, tells the gateway that it is scanning,
//!   and reports them as they are at a later request. The gateway publishes nothing of it meanwhile.
//! - A one-off read is told where to go on. That is an entry's id, or a group's [place] if each has many entries.

use std::cell::Cell;

use skewproof_aggregate::{Group, State};
use skewproof_query::{Value, View};

use crate::cell::PageLimits;
use crate::protocol::key_hash::hash_key;
use crate::protocol::values_bytes;

pub(crate) struct AnswerRoom {
    pub limits: PageLimits,
    pub is_standing: bool,
    taken: Cell<usize>,
}

impl AnswerRoom {
    pub fn new(limits: PageLimits, is_standing: bool) -> Self {
        Self {
            limits,
            is_standing,
            taken: Cell::new(0),
        }
    }

    /// Counts an item whose texts have so many bytes, if that makes it wide. Returns whether it does.
    pub fn take(&self, bytes: usize) -> bool {
        let is_wide = bytes >= self.limits.wide_bytes;
        if is_wide {
            self.taken.update(|taken| taken + bytes.max(1));
        }
        is_wide
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.taken.get() > self.limits.answer_bytes
    }
}

/// What the texts and arrays among some values take.
pub(crate) fn text_bytes(values: &[Value]) -> usize {
    values_bytes(values) - size_of_val(values)
}

/// The same for a part's extremes and listed values.
pub(crate) fn part_text_bytes(part: &Group) -> usize {
    let extremes = part.partial.states.iter().filter_map(|state| match state {
        State::Min(value) | State::Max(value) | State::Latest(value) => Some(value),
        _ => None,
    });
    let values = extremes.chain(part.distinct.iter().flat_map(|it| it.keys()));
    values.map(|it| text_bytes(std::slice::from_ref(it))).sum()
}

/// Orders groups in a way that every request agrees on. Pages go from the highest place down.
pub(crate) fn place(view: &View, key: &[Value]) -> u32 {
    (hash_key(key, &view.seed) >> 33) as u32
}

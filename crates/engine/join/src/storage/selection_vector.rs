//! A selection vector: some positions within a stride. It is filled without branching, because
//! which positions are selected is seldom predictable.

use super::STRIDE;

pub(crate) struct SelectionVector {
    positions: [u8; STRIDE],
    len: usize,
}

impl SelectionVector {
    pub fn new() -> Self {
        Self {
            positions: [0; STRIDE],
            len: 0,
        }
    }

    #[inline(always)]
    pub fn push_if(&mut self, position: usize, is_selected: bool) {
        self.positions[self.len % STRIDE] = position as u8;
        self.len += usize::from(is_selected);
    }

    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = usize> + Clone {
        self.positions[..self.len].iter().copied().map(usize::from)
    }
}

const _: () = assert!(STRIDE <= 1 << u8::BITS);

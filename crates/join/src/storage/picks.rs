//! Some positions in a stride, picked without a branch: which ones is seldom predictable.

use super::STRIDE;

pub(crate) struct Picks {
    positions: [u8; STRIDE],
    len: usize,
}

impl Picks {
    pub fn new() -> Self {
        Self {
            positions: [0; STRIDE],
            len: 0,
        }
    }

    #[inline(always)]
    pub fn push_if(&mut self, position: usize, is_picked: bool) {
        self.positions[self.len % STRIDE] = position as u8;
        self.len += usize::from(is_picked);
    }

    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = usize> {
        self.positions[..self.len].iter().copied().map(usize::from)
    }
}

const _: () = assert!(STRIDE <= 1 << u8::BITS);

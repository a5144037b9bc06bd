//! A set of row numbers, at one bit for each row of the table.

#[derive(Clone, Default)]
pub(crate) struct RowSet {
    words: Vec<u64>,
}

impl RowSet {
    /// Returns whether the row was missing.
    #[inline(always)]
    pub fn insert(&mut self, row: u32) -> bool {
        let (word, bit) = split(row);
        if word >= self.words.len() {
            self.words.resize(word + 1, 0);
        }
        let was_missing = self.words[word] & bit == 0;
        self.words[word] |= bit;
        was_missing
    }

    #[inline(always)]
    pub fn remove(&mut self, row: u32) {
        let (word, bit) = split(row);
        if let Some(word) = self.words.get_mut(word) {
            *word &= !bit;
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, row: u32) {
        super::prefetch(self.words.as_ptr().wrapping_add(split(row).0));
    }

    pub fn contains(&self, row: u32) -> bool {
        let (word, bit) = split(row);
        self.words.get(word).is_some_and(|word| word & bit != 0)
    }

    /// The least row in the set that is not below `row`.
    #[inline]
    pub fn first_from(&self, row: u32) -> Option<u32> {
        let (mut word, bit) = split(row);
        let mut bits = self.words.get(word)? & !(bit - 1);
        while bits == 0 {
            word += 1;
            bits = *self.words.get(word)?;
        }
        Some(word as u32 * u64::BITS + bits.trailing_zeros())
    }

    pub fn bytes(&self) -> usize {
        self.words.capacity() * size_of::<u64>()
    }
}

#[inline(always)]
fn split(row: u32) -> (usize, u64) {
    ((row / u64::BITS) as usize, 1 << (row % u64::BITS))
}

/// The places of the bits that are set.
pub(crate) fn ones(bits: u64) -> impl Iterator<Item = u32> {
    let rest = std::iter::successors(Some(bits), |it| Some(it & it.wrapping_sub(1)));
    rest.take_while(|it| *it != 0).map(u64::trailing_zeros)
}

//! A Bloom filter with one hash function, over the keys of a hash table.

/// Rules out most rows without a branch, where probing the hash table would often be mispredicted.
/// A hash that leaves the table stays in the filter until the filter is next rebuilt.
#[derive(Default)]
pub(crate) struct BloomFilter {
    /// None, or a power of two of them.
    words: Vec<u64>,
    /// How many more hashes it can take.
    room: usize,
}

impl BloomFilter {
    const BITS_A_HASH: usize = 16;

    /// Adds a hash. `all` are the table's hashes, including this one, from which the filter is
    /// rebuilt when it is full.
    pub fn add(&mut self, hash: u64, all: impl ExactSizeIterator<Item = u64>) {
        if self.room == 0 {
            let words = (2 * all.len() * Self::BITS_A_HASH).div_ceil(64);
            self.words = vec![0; words.next_power_of_two().max(8)];
            self.room = self.words.len() * 64 / Self::BITS_A_HASH;
            all.for_each(|hash| self.set(hash));
        } else {
            self.set(hash);
        }
    }

    fn set(&mut self, hash: u64) {
        let word = (hash >> 6) as usize & (self.words.len() - 1);
        self.words[word] |= 1 << (hash % 64);
        self.room -= 1;
    }

    /// Makes `out` the positions of the hashes that may be in the table.
    pub fn pass(&self, hashes: &[u64], out: &mut Vec<usize>) {
        let mut len = 0;
        if let Some(mask) = self.words.len().checked_sub(1) {
            out.resize(hashes.len(), 0);
            for (position, &hash) in hashes.iter().enumerate() {
                out[len] = position;
                len += (self.words[(hash >> 6) as usize & mask] >> (hash % 64)) as usize & 1;
            }
        }
        out.truncate(len);
    }
}

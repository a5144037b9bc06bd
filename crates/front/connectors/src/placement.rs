//! Tells from where messages are that their keys have not moved. No I/O.
//!
//! If every message from some time on is in the partition that one hash of its key gives, then no key
//! has had changes in two partitions since that time. That needs no memory of the keys.

/// A hash is believed once this many different keys in a row are where it puts them.
const WITNESSES: usize = 32;
/// The default partitioners of Java's client, of librdkafka and of Sarama.
const HASHES: [fn(&[u8]) -> u32; 3] = [murmur2, crc32fast::hash, fnv1a];

pub struct Placement {
    partitions: u32,
    records: [Record; HASHES.len()],
}

/// How well one hash has explained the messages.
#[derive(Default)]
struct Record {
    /// Every message from this time on is where the hash puts it.
    since_millis: u64,
    /// The hashes and times of some such messages.
    witnesses: Vec<(u32, u64)>,
}

impl Placement {
    pub fn new(partitions: usize) -> Self {
        Self {
            partitions: partitions as u32,
            records: Default::default(),
        }
    }

    /// Notes a message. One without a `key` could be anywhere.
    pub fn note(&mut self, key: Option<&[u8]>, partition: i32, millis: u64) {
        for (hash, it) in HASHES.iter().zip(&mut self.records) {
            if millis < it.since_millis {
                continue;
            }
            match (key.map(hash)).filter(|hash| hash % self.partitions == partition as u32) {
                None => {
                    it.since_millis = millis + 1;
                    it.witnesses.retain(|witness| witness.1 > millis);
                }
                Some(_) if it.witnesses.len() == WITNESSES => {}
                Some(hash) if it.witnesses.iter().any(|witness| witness.0 == hash) => {}
                Some(hash) => it.witnesses.push((hash, millis)),
            }
        }
    }

    /// The time since which no key is known to have moved, or `u64::MAX`.
    pub fn fixed_since_millis(&self) -> u64 {
        let believed = (self.records.iter()).filter(|it| it.witnesses.len() == WITNESSES);
        believed.map(|it| it.since_millis).min().unwrap_or(u64::MAX)
    }
}

fn murmur2(key: &[u8]) -> u32 {
    const M: u32 = 0x5bd1_e995;
    let (words, rest) = key.as_chunks();
    let mut hash = 0x9747_b28c ^ key.len() as u32;
    for word in words {
        let mixed = u32::from_le_bytes(*word).wrapping_mul(M);
        hash = hash.wrapping_mul(M) ^ (mixed ^ (mixed >> 24)).wrapping_mul(M);
    }
    if !rest.is_empty() {
        let last = (rest.iter().rev()).fold(0, |word, byte| (word << 8) | u32::from(*byte));
        hash = (hash ^ last).wrapping_mul(M);
    }
    hash = (hash ^ (hash >> 13)).wrapping_mul(M);
    (hash ^ (hash >> 15)) & 0x7fff_ffff
}

fn fnv1a(key: &[u8]) -> u32 {
    let step = |hash: u32, byte: &u8| (hash ^ u32::from(*byte)).wrapping_mul(0x0100_0193);
    (key.iter().fold(0x811c_9dc5, step).cast_signed()).unsigned_abs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_fixed_since_the_topic_last_grew() {
        let mut placement = Placement::new(3);
        for millis in 0..200u64 {
            let (key, partitions) = (millis.to_string(), if millis < 100 { 2 } else { 3 });
            let partition = murmur2(key.as_bytes()) % partitions;
            placement.note(Some(key.as_bytes()), partition as i32, millis);
            assert!(millis > 120 || placement.fixed_since_millis() == u64::MAX);
        }
        assert!((90..=100).contains(&placement.fixed_since_millis()));
        placement.note(None, 0, 200);
        assert_eq!(placement.fixed_since_millis(), u64::MAX);
    }
}

//! Protects readers from a batch whose offset is damaged on its way from an intact broker.
//!
//! No checksum covers that offset, and the client silently drops entries that seem to come before
//! the one that it asked for. So a shifted batch can arrive with the very offsets that were expected.
//!
//! Each producer therefore numbers its entries for each partition, in a header. Entries are believed
//! if those numbers carry on from the ones before. A failed append leaves a gap too, and a new reader
//! has no earlier numbers, so any other entries are fetched again, and believed if they come twice.

use std::{
    collections::{HashMap, VecDeque},
    ffi::CStr,
};

use bytes::Bytes;
use rdkafka::{
    error::RDKafkaErrorCode,
    message::{BorrowedMessage, Header, OwnedHeaders},
};

use super::{checksum, fetched::header};

const HEADER: &CStr = c"serial";
/// A reader that has met this many producers forgets them all.
const MOST_PRODUCERS: usize = 1 << 16;

/// Which producer sent an entry, and how many it had sent to the same partition before.
#[derive(Clone, Copy)]
pub struct Serial {
    pub producer: u64,
    pub count: u64,
}

impl Serial {
    pub fn headers(self) -> OwnedHeaders {
        let serial = (u128::from(self.producer) << 64 | u128::from(self.count)).to_le_bytes();
        // The entry's own checksum leaves this out, and damage to it must be reported too.
        let value = [&serial[..], &checksum(&serial)].concat();
        OwnedHeaders::new_with_capacity(1).insert(Header {
            key: &HEADER.to_string_lossy(),
            value: Some(&value),
        })
    }

    /// `None` for an entry from a build that gave none. Fails if the message is damaged.
    pub fn of(message: &BorrowedMessage) -> Result<Option<Self>, RDKafkaErrorCode> {
        let Some(value) = header(message, HEADER)? else {
            return Ok(None);
        };
        let checked =
            (value.split_first_chunk()).filter(|(serial, sum)| **sum == checksum(*serial));
        let serial = u128::from_le_bytes(*checked.ok_or(RDKafkaErrorCode::BadMessage)?.0);
        Ok(Some(Self {
            producer: (serial >> 64) as u64,
            count: serial as u64,
        }))
    }
}

/// Entries that a broker gave with consecutive offsets.
#[derive(Default)]
pub struct Fetch {
    pub entries: VecDeque<Bytes>,
    pub serials: Vec<Option<Serial>>,
    /// Whether they end where the broker says that the partition does. A shifted batch would not.
    pub reaches_end: bool,
}

/// What one reader has learnt of the entries so far.
#[derive(Default)]
pub struct Continuity {
    /// The count of each producer's last entry.
    counts: HashMap<u64, u64>,
    /// Entries that have come once, and the offset of the first.
    doubted: (u64, VecDeque<Bytes>),
}

impl Continuity {
    /// Those of the entries from `offset` onwards that can be believed, and whether the rest must
    /// be fetched again.
    pub fn believe(&mut self, offset: u64, fetch: Fetch) -> (VecDeque<Bytes>, bool) {
        let (start, mut doubted) = std::mem::take(&mut self.doubted);
        let mut entries = fetch.entries;
        let pairs = entries.iter().zip(&doubted);
        let confirmed =
            (pairs.take_while(|(now, before)| start == offset && now == before)).count();
        let mut is_continuous = true;
        for (index, serial) in fetch.serials.into_iter().enumerate() {
            let follows = serial.is_none_or(|it| self.follows(it, offset, fetch.reaches_end));
            is_continuous &= follows || index < confirmed;
        }
        let next = offset + confirmed as u64;
        if confirmed == entries.len() {
            self.doubted = (next, doubted.split_off(confirmed));
        } else if !is_continuous {
            self.doubted = (next, entries.split_off(confirmed));
        }
        (entries, !is_continuous)
    }

    fn follows(&mut self, serial: Serial, offset: u64, reaches_end: bool) -> bool {
        if self.counts.len() >= MOST_PRODUCERS {
            self.counts.clear();
        }
        // A new reader may start within a batch, and so be given entries from before its offset.
        let is_first_met = self.counts.is_empty() && offset > 0;
        match self.counts.insert(serial.producer, serial.count) {
            Some(last) => last.checked_add(1) == Some(serial.count),
            None => reaches_end || (serial.count == 0 && !is_first_met),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of one producer's entries are believed, and whether the rest are fetched again.
    fn believe(reader: &mut Continuity, offset: u64, counts: &[u8], at_end: bool) -> (usize, bool) {
        let serial = |count: &u8| Serial {
            producer: 1,
            count: u64::from(*count),
        };
        let fetch = Fetch {
            entries: counts.iter().map(|count| vec![*count].into()).collect(),
            serials: counts.iter().map(serial).map(Some).collect(),
            reaches_end: at_end,
        };
        let (entries, is_fetched_again) = reader.believe(offset, fetch);
        (entries.len(), is_fetched_again)
    }

    #[test]
    fn entries_are_believed_if_they_carry_on_or_come_twice() {
        let reader = &mut Continuity::default();
        assert_eq!(believe(reader, 0, &[0, 1], false), (2, false));
        // A batch is shifted, and then comes as it is.
        assert_eq!(believe(reader, 2, &[3, 4], false), (0, true));
        assert_eq!(believe(reader, 2, &[2, 3, 4], true), (0, true));
        assert_eq!(believe(reader, 2, &[2], false), (1, false));
        assert_eq!(believe(reader, 3, &[3, 4, 5], true), (3, false));
        // An append failed.
        assert_eq!(believe(reader, 6, &[7], true), (0, true));
        assert_eq!(believe(reader, 6, &[7, 8], true), (2, false));
    }

    #[test]
    fn a_new_reader_fetches_twice_unless_it_reaches_the_end() {
        let first = |counts, at_end| believe(&mut Continuity::default(), 9, counts, at_end);
        assert_eq!(first(&[5, 6], true), (2, false));
        assert_eq!(first(&[5, 6], false), (0, true));
        assert_eq!(first(&[0, 1], false), (0, true));
    }
}

//! Which records a version holds, as `skewproof.producers` lists them.

use std::ops::Range;

use anyhow::{Context, Result};
use foldhash::HashMap;
use rangemap::RangeSet;
use tokio_postgres::Client;

use crate::table::Table;

/// Sequence numbers, by stream and then by producer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Prefix(HashMap<String, HashMap<String, RangeSet<u64>>>);

impl Prefix {
    /// What the connection's version holds, by producers' names alone. That will do for one user's feed.
    pub async fn read(client: &Client) -> Result<Self> {
        Self::read_keyed(client, |_, name| name.to_owned()).await
    }

    /// The same for any mix of users, with producers under their [`qualified`] names.
    pub async fn read_qualified(client: &Client) -> Result<Self> {
        Self::read_keyed(client, qualified).await
    }

    async fn read_keyed(client: &Client, key: fn(&str, &str) -> String) -> Result<Self> {
        let sql =
            "SELECT stream, user_name, producer, next_sequence, beyond FROM skewproof.producers";
        let mut prefix = Self::default();
        for [stream, user, producer, next, beyond] in Table::read(client, sql).await?.rows() {
            for range in parse_ranges(next, beyond) {
                prefix.insert(stream, &key(user, producer), range?, |_| {});
            }
        }
        Ok(prefix)
    }

    /// Adds a range, and reports the parts of it that are new.
    pub fn insert(
        &mut self,
        stream: &str,
        producer: &str,
        range: Range<u64>,
        new: impl FnMut(Range<u64>),
    ) {
        if !range.is_empty() {
            let held = slot(slot(&mut self.0, stream), producer);
            held.gaps(&range).for_each(new);
            held.insert(range);
        }
    }

    /// Every range of one stream, with its producer.
    pub fn ranges(&self, stream: &str) -> impl Iterator<Item = (&str, Range<u64>)> {
        let producers = self.0.get(stream).into_iter().flatten();
        producers.flat_map(|(name, held)| held.iter().map(|range| (name.as_str(), range.clone())))
    }

    /// The parts of a range that are held.
    pub fn within(&self, stream: &str, producer: &str, range: Range<u64>) -> Vec<Range<u64>> {
        let held = self
            .0
            .get(stream)
            .and_then(|producers| producers.get(producer));
        let overlapping = held
            .into_iter()
            .flat_map(|held| held.overlapping(range.clone()));
        overlapping
            .map(|part| part.start.max(range.start)..part.end.min(range.end))
            .collect()
    }

    /// Whether this holds every record of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.keys().all(|stream| {
            let holds = |(producer, range): (_, Range<u64>)| {
                self.within(stream, producer, range.clone()) == [range]
            };
            other.ranges(stream).all(holds)
        })
    }

    /// How many records this holds.
    pub fn records(&self) -> u64 {
        let ranges = self.0.keys().flat_map(|stream| self.ranges(stream));
        ranges.map(|(_, range)| range.end - range.start).sum()
    }
}

/// A name that tells a producer from all others. The engine's own producers have an empty user.
pub fn qualified(user: &str, producer: &str) -> String {
    format!("{user}\0{producer}")
}

/// The ranges of one row of `skewproof.producers`. `beyond` is like `10-20,35-36`.
pub fn parse_ranges<'a>(
    next: &'a str,
    beyond: &'a str,
) -> impl Iterator<Item = Result<Range<u64>>> + use<'a> {
    let beyond = beyond
        .split_terminator(',')
        .map(|range| range.split_once('-'));
    std::iter::once(Some(("0", next)))
        .chain(beyond)
        .map(|bounds| {
            let (start, end) = bounds.context("a range of sequence numbers has no end")?;
            Ok(start.parse()?..end.parse()?)
        })
}

/// Like `entry`, without copying a name that is already there.
fn slot<'a, T: Default>(map: &'a mut HashMap<String, T>, name: &str) -> &'a mut T {
    if !map.contains_key(name) {
        map.insert(name.to_owned(), T::default());
    }
    map.get_mut(name).expect("it was just inserted")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unseen_numbers_are_new_and_gaps_are_not_covered() -> Result<()> {
        let (mut held, mut whole, mut new) = (Prefix::default(), Prefix::default(), Vec::new());
        for range in parse_ranges("5", "10-20,35-36") {
            held.insert("s", "p", range?, |_| {});
        }
        whole.insert("s", "p", 0..30, |_| {});
        assert_eq!((held.records(), held.covers(&whole)), (16, false));
        assert_eq!(held.within("s", "p", 3..12), [3..5, 10..12]);
        held.insert("s", "p", 3..30, |range| new.push(range));
        assert_eq!(new, [5..10, 20..30]);
        assert!(held.covers(&whole) && !whole.covers(&held));
        Ok(())
    }
}

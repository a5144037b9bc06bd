//! Puts the messages of a topic's partitions in the order of their timestamps. No I/O.
//!
//! A key moves to another partition when partitions are added, and only timestamps say which of its
//! changes is the later. A table in which the last change wins must apply them in that order.
//!
//! The merge goes in *rounds*. A round covers the offsets below the ends that the partitions had when
//! it began, and gives a message only while every other partition has shown its next one, or has
//! reached its end. So a slow partition holds the others back, and an idle one does not. What was
//! written after a round began comes after all of it. Each partition keeps its own order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The partitions share this much room for the messages that wait.
const WAITING_BYTES: usize = 128 << 20;
const LEAST_WAITING_BYTES: usize = 256 << 10;

/// A message that waits for its turn.
pub struct Waiting<T> {
    pub offset: u64,
    pub millis: u64,
    /// Whether it is dated after the time at which it was fetched.
    pub is_ahead: bool,
    pub bytes: usize,
    pub message: T,
}

/// What a partition has to give in this round. The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Next {
    Unfetched,
    /// A message from before where the copier had got to.
    Repeat,
    WrittenAt(u64),
}

struct Lane<T> {
    waiting: VecDeque<Waiting<T>>,
    bytes: usize,
    is_full: bool,
    copied: u64,
    /// No further message will come from below this offset.
    reached: u64,
    end: u64,
    /// The timestamp of the last message that it gave.
    previous_millis: u64,
}

pub struct Merge<T> {
    lanes: BTreeMap<i32, Lane<T>>,
    /// Has each partition that has not finished the round.
    order: BTreeSet<(Next, i32)>,
    lane_bytes: usize,
    waiting: usize,
    fullness: BTreeMap<i32, bool>,
}

impl<T> Lane<T> {
    fn next(&self) -> Option<Next> {
        let Some((first, last)) = self.waiting.front().zip(self.waiting.back()) else {
            return (self.reached < self.end).then_some(Next::Unfetched);
        };
        // A message that is dated too late must not keep those behind it waiting. But if it is they that
        // are dated too early, as in a backfill, they must not hurry it.
        let stands_out = (self.waiting.get(1))
            .is_some_and(|next| (self.previous_millis..first.millis).contains(&next.millis));
        let behind = self.waiting[self.waiting.len() / 2].millis.max(last.millis);
        (first.offset < self.end).then_some(match first.offset < self.copied {
            true => Next::Repeat,
            false if first.is_ahead || stands_out => Next::WrittenAt(first.millis.min(behind)),
            false => Next::WrittenAt(first.millis),
        })
    }
}

impl<T> Merge<T> {
    /// For partitions that have been copied up to these offsets.
    pub fn new(copied: &BTreeMap<i32, u64>) -> Self {
        let lane = |copied| Lane {
            waiting: VecDeque::new(),
            bytes: 0,
            is_full: false,
            copied,
            reached: 0,
            end: 0,
            previous_millis: 0,
        };
        Self {
            lanes: copied.iter().map(|(at, it)| (*at, lane(*it))).collect(),
            order: BTreeSet::new(),
            lane_bytes: (WAITING_BYTES / copied.len().max(1)).max(LEAST_WAITING_BYTES),
            waiting: 0,
            fullness: BTreeMap::new(),
        }
    }

    fn change<R>(&mut self, partition: i32, work: impl FnOnce(&mut Lane<T>) -> R) -> Option<R> {
        let lane = self.lanes.get_mut(&partition)?;
        let (before, result) = (lane.next(), work(lane));
        if before != lane.next() {
            if let Some(before) = before {
                self.order.remove(&(before, partition));
            }
            self.order.extend(lane.next().map(|it| (it, partition)));
        }
        let limit = self.lane_bytes >> u8::from(lane.is_full);
        if lane.is_full != (lane.bytes > limit) {
            lane.is_full = !lane.is_full;
            self.fullness.insert(partition, lane.is_full);
        }
        Some(result)
    }

    pub fn push(&mut self, partition: i32, message: Waiting<T>) {
        let pushed = self.change(partition, |lane| {
            (lane.reached, lane.bytes) = (message.offset + 1, lane.bytes + message.bytes);
            lane.waiting.push_back(message);
        });
        self.waiting += usize::from(pushed.is_some());
    }

    /// Notes that no further message of a partition will come from below `offset`.
    pub fn reach(&mut self, partition: i32, offset: u64) {
        self.change(partition, |lane| lane.reached = lane.reached.max(offset));
    }

    /// The earliest message of the round, if that is known.
    pub fn pop(&mut self) -> Option<T> {
        let &(_, partition) = self.order.first()?;
        let first = self.change(partition, |lane| {
            (lane.waiting.pop_front()).inspect(|it| {
                lane.bytes -= it.bytes;
                lane.previous_millis = it.millis;
            })
        })??;
        self.waiting -= 1;
        Some(first.message)
    }

    fn is_round_over(&self) -> bool {
        self.order.is_empty()
    }

    /// Whether the round is over, and messages wait for the next.
    pub fn needs_round(&self) -> bool {
        self.is_round_over() && self.waiting > 0
    }

    pub fn begin_round(&mut self, ends: BTreeMap<i32, u64>) {
        for (partition, end) in ends {
            self.change(partition, |lane| lane.end = end);
        }
    }

    /// The partitions that hold the round up, each with its end.
    pub fn awaited(&self) -> Vec<(i32, u64)> {
        let awaited = self.order.iter().take_while(|it| it.0 == Next::Unfetched);
        Vec::from_iter(awaited.map(|(_, partition)| (*partition, self.lanes[partition].end)))
    }

    /// Whether any message of this partition waits.
    pub fn holds(&self, partition: i32) -> bool {
        (self.lanes.get(&partition)).is_some_and(|it| !it.waiting.is_empty())
    }

    /// A partition that has become full, or has room again, since it was last named.
    pub fn take_fullness(&mut self) -> Option<(i32, bool)> {
        self.fullness.pop_first()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn merge_of(ends: &[u64]) -> Merge<u64> {
        let mut merge = Merge::new(&(0..ends.len() as i32).map(|it| (it, 0)).collect());
        merge.begin_round((0..).zip(ends.iter().copied()).collect());
        merge
    }

    fn at(offset: u64, millis: u64) -> Waiting<u64> {
        Waiting {
            offset,
            millis,
            is_ahead: false,
            bytes: 1 << 20,
            message: millis,
        }
    }

    fn drain(merge: &mut Merge<u64>) -> Vec<u64> {
        std::iter::from_fn(|| merge.pop()).collect()
    }

    proptest! {
        /// Each step writes to a partition or fetches from it.
        #[test]
        fn messages_come_as_they_were_written_however_they_are_fetched(
            steps in prop::collection::vec((any::<bool>(), 0..4usize), 0..200),
        ) {
            let (mut merge, mut given) = (merge_of(&[0; 4]), Vec::new());
            let (mut written, mut fetched, mut now) = (vec![Vec::new(); 4], [0; 4], 0);
            let rest = (0..800).map(|step| (false, step / 200));
            for (writes, lane) in steps.into_iter().chain(rest) {
                if writes {
                    written[lane].push(now);
                    now += 1;
                } else if let Some(&millis) = written[lane].get(fetched[lane]) {
                    merge.push(lane as i32, at(fetched[lane] as u64, millis));
                    fetched[lane] += 1;
                }
                if merge.needs_round() {
                    merge.begin_round((0..).zip(written.iter().map(|it| it.len() as u64)).collect());
                }
                given.extend(drain(&mut merge));
            }
            prop_assert_eq!(given, Vec::from_iter(0..now));
        }
    }

    #[test]
    fn a_partition_that_ends_in_markers_is_awaited_until_they_are_passed() {
        let mut merge = merge_of(&[1, 2]);
        merge.push(0, at(0, 5));
        assert_eq!((merge.pop(), merge.awaited()), (None, vec![(1, 2)]));
        merge.reach(1, 2);
        assert_eq!(drain(&mut merge), [5]);
    }

    #[test]
    fn one_message_from_the_future_holds_no_others_back() {
        let mut merge = merge_of(&[3, 1]);
        for (offset, millis) in (0..).zip([999, 2, 3]) {
            merge.push(0, at(offset, millis));
        }
        merge.push(1, at(0, 4));
        assert_eq!(drain(&mut merge), [999, 2, 3, 4]);
    }

    #[test]
    fn a_run_of_messages_is_hurried_by_older_ones_only_if_it_is_dated_ahead() {
        for (is_ahead, order) in [(false, [7, 8, 9, 1, 1, 1]), (true, [8, 9, 1, 1, 1, 7])] {
            let mut merge = merge_of(&[5, 1]);
            for (offset, millis) in (0..).zip([8, 9, 1, 1, 1]) {
                merge.push(
                    0,
                    Waiting {
                        is_ahead,
                        ..at(offset, millis)
                    },
                );
            }
            merge.push(1, at(0, 7));
            assert_eq!(drain(&mut merge), order);
        }
    }

    #[test]
    fn a_partition_is_full_from_its_limit_until_half_has_gone() {
        let mut merge = merge_of(&[65, 0]);
        (0..65).for_each(|it| merge.push(0, at(it, it)));
        assert_eq!(merge.take_fullness(), Some((0, true)));
        (0..32).for_each(|it| assert_eq!(merge.pop(), Some(it)));
        assert_eq!(merge.take_fullness(), None);
        merge.pop();
        assert_eq!(merge.take_fullness(), Some((0, false)));
    }
}

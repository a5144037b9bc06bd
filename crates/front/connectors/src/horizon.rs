//! Keeps a merge from going far past a message that an open transaction hides. No I/O.
//!
//! That message may be an older change of a key which has since moved. It is [recognised](crate::recent)
//! only while the newer one is remembered. So no partition may go further than its remembered messages
//! beyond where it ended before the hidden one was written.

use std::collections::BTreeMap;

/// An offset for each partition.
pub type Ends = BTreeMap<i32, u64>;

const MOST_UNSETTLED: usize = 64;

pub struct Horizon {
    /// How many of each partition's messages are remembered.
    depth: u64,
    /// Where the partitions ended at some time. No transaction is open below these offsets.
    settled: Ends,
    /// Where they ended at later times, oldest first.
    unsettled: Vec<Ends>,
}

impl Horizon {
    pub fn new(depth: u64) -> Self {
        Self {
            depth,
            settled: Ends::new(),
            unsettled: Vec::new(),
        }
    }

    /// Whether a transaction was open when the ends were last given.
    pub fn is_held_back(&self) -> bool {
        !self.unsettled.is_empty()
    }

    /// How far the partitions may be copied, if they are `written` and `committed` up to these offsets.
    pub fn limit(&mut self, written: Ends, mut committed: Ends) -> Ends {
        if self.unsettled.len() >= MOST_UNSETTLED {
            self.unsettled = self.unsettled.drain(..).step_by(2).collect();
        }
        if self.unsettled.last() != Some(&written) {
            self.unsettled.push(written);
        }
        let is_settled = |ends: &Ends| ends.iter().all(|(at, end)| committed.get(at) >= Some(end));
        if let Some(last) = self.unsettled.iter().rposition(is_settled) {
            self.settled = self.unsettled.remove(last);
            self.unsettled.drain(..last);
        }
        for (partition, end) in &mut committed {
            *end = (*end).min(self.settled.get(partition).unwrap_or(&0) + self.depth);
        }
        committed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(horizon: &mut Horizon, written: [u64; 2], committed: [u64; 2]) -> Vec<u64> {
        let [written, committed] = [written, committed].map(|it| (0..).zip(it).collect());
        horizon.limit(written, committed).into_values().collect()
    }

    #[test]
    fn others_pass_an_open_transaction_only_by_what_is_remembered() {
        let horizon = &mut Horizon::new(10);
        assert_eq!(limit(horizon, [100, 200], [100, 200]), [100, 200]);
        assert_eq!(limit(horizon, [101, 205], [100, 205]), [100, 205]);
        for end in 210..900 {
            assert_eq!(limit(horizon, [101, end], [100, end]), [100, 210]);
        }
        assert_eq!(limit(horizon, [102, 900], [102, 900]), [102, 900]);
        assert!(!horizon.is_held_back());
    }

    #[test]
    fn a_producer_that_always_has_a_transaction_open_is_copied_at_each_commit() {
        let horizon = &mut Horizon::new(10);
        for written in 1..5000 {
            let committed = [(written - 1) / 1000 * 1000; 2];
            assert_eq!(limit(horizon, [written; 2], committed), committed);
        }
    }
}

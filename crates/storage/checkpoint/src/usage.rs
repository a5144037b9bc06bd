//! Finds the packs that are worth emptying. No I/O happens here.
//!
//! A pack can be deleted only once none of its extents is needed, and only a whole process knows how much of
//! it still is. Emptying one means writing its extents again, so that waits until half of all the
//! process's packed bytes are garbage. Each byte that is written again then frees at least one. Only a few
//! packs are emptied at a time, since a cell must copy the busy pages among those that are written again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use crate::{Blob, Extent, lock};

/// Packs are emptied until the process has at most this many quarters of the bytes that it needs.
const QUARTERS_LEFT: u64 = 7;

/// How many bytes of each pack one cell needs.
pub type Claim = BTreeMap<Blob, u64>;

/// What the cells of a process needed when each was last saved.
#[derive(Default)]
pub struct PackUsage(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    claims: BTreeMap<u64, Weak<Claim>>,
    /// How much it has ever needed of the packs that other processes wrote. The rest may be in use elsewhere.
    adopted: Claim,
    /// The last answer of [`PackUsage::sparse`], and its version.
    sparse: (u64, Arc<BTreeSet<Blob>>),
}

impl PackUsage {
    /// Replaces the claim of `cell`. It ends when the caller drops it.
    pub fn claim(&self, cell: u64, claim: &Arc<Claim>) {
        lock(&self.0).claims.insert(cell, Arc::downgrade(claim));
    }

    /// Notes that a recovered cell goes on using these extents.
    pub fn adopt<'a>(&self, extents: impl Iterator<Item = &'a Extent>) {
        let adopted = &mut lock(&self.0).adopted;
        extents.for_each(|it| *adopted.entry(it.blob).or_default() += it.bytes());
    }

    /// The packs that no cell should refer to in the checkpoint at `version`.
    pub fn sparse(&self, version: u64) -> Arc<BTreeSet<Blob>> {
        let mut ledger = lock(&self.0);
        if ledger.sparse.0 < version {
            ledger.claims.retain(|_, claim| claim.strong_count() > 0);
            let mut needed = Claim::new();
            for claim in ledger.claims.values().filter_map(Weak::upgrade) {
                for (pack, bytes) in &*claim {
                    *needed.entry(*pack).or_default() += bytes;
                }
            }
            let size = |pack: &Blob| {
                pack.bytes()
                    .min(ledger.adopted.get(pack).map_or(u64::MAX, |it| *it))
            };
            let packs = needed
                .iter()
                .map(|(pack, bytes)| (*pack, size(pack), *bytes));
            ledger.sparse = (version, Arc::new(emptiest(packs.collect())));
        }
        ledger.sparse.1.clone()
    }
}

/// The packs to empty now, of some that each come with their size and the bytes that are needed.
fn emptiest<P: Ord>(mut packs: Vec<(P, u64, u64)>) -> BTreeSet<P> {
    let (mut packed, needed) = (packs.iter()).fold((0, 0), |sum, it| (sum.0 + it.1, sum.1 + it.2));
    let is_due = packed > 2 * needed;
    packs.retain(|(_, size, bytes)| is_due && *size > 2 * bytes);
    packs.sort_by_key(|(_, size, bytes)| (u128::from(*bytes) << 32) / u128::from(*size));
    let chosen = packs.into_iter().take_while(|(_, size, bytes)| {
        packed -= size - bytes;
        (packed + size - bytes) * 4 > QUARTERS_LEFT * needed
    });
    chosen.map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_emptiest_packs_are_written_again_once_half_of_all_is_garbage() {
        let packs =
            |needs: &[u64]| emptiest((0..).zip(needs).map(|(at, it)| (at, 100, *it)).collect());
        assert_eq!(packs(&[100, 90, 5, 5]), BTreeSet::<u8>::new());
        assert_eq!(packs(&[100, 40, 40, 10, 45, 45, 45, 45]), [1, 2, 3].into());
        assert_eq!(packs(&[1, 1]), [0, 1].into());
    }
}

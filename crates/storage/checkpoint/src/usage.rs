//! Finds the packs that are worth emptying. No I/O happens here.
//!
//! A pack can be deleted only once none of its extents is needed, and only a whole process knows how much of
//! it still is. Emptying one means writing its extents again, so that waits until half of all the
//! process's packed bytes are garbage. Each byte that is written again then frees at least one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use crate::{Blob, Extent, lock};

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
            let packed: u64 = needed.keys().map(size).sum();
            let is_due = packed > 2 * needed.values().sum::<u64>();
            needed.retain(|pack, bytes| is_due && size(pack) > 2 * *bytes);
            ledger.sparse = (version, Arc::new(needed.into_keys().collect()));
        }
        ledger.sparse.1.clone()
    }
}

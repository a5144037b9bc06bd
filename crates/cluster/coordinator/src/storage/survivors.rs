//! Finds the checkpoints that a pack's damage has missed.
//!
//! A pack holds pages of many views. If it is beyond repair, a view loses its checkpoint only if one of
//! its own extents there fails its checksum.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_checkpoint::{Error, Store, Unavailable};
use skewproof_control::{Blob, ControlState, Extent, Version, ViewId};
use skewproof_transfer::Manifest;

/// Each damaged pack, with each view and checkpoint whose extents in it are all intact.
pub type Survivors = BTreeSet<(Blob, ViewId, Version)>;

/// `packs` has those that each manifest refers to, if the manifest could be read.
pub async fn survivors(
    store: &Store,
    state: &ControlState,
    (packs, faults): (&BTreeMap<Extent, BTreeSet<Blob>>, &BTreeMap<Blob, Error>),
) -> Result<Survivors, Unavailable> {
    let mut needs = BTreeMap::<_, Vec<Extent>>::new();
    for checkpoint in state.needed_checkpoints().filter(|_| !faults.is_empty()) {
        for (view, saved) in &checkpoint.views {
            for manifest in &saved.manifests {
                let referred = packs.get(manifest).into_iter().flatten();
                for pack in BTreeSet::from_iter(referred.chain([&manifest.blob])) {
                    if let Some(Error::Damaged(_)) = faults.get(pack) {
                        let user = (*pack, *view, checkpoint.version);
                        needs.entry(user).or_default().push(*manifest);
                    }
                }
            }
        }
    }
    let mut survivors = Survivors::new();
    'users: for (user @ (pack, ..), manifests) in needs {
        for manifest in manifests {
            match Manifest::survives(store, manifest, pack).await {
                Ok(true) => {}
                Ok(false) | Err(Error::Damaged(_)) => continue 'users,
                Err(Error::Unavailable(why)) => return Err(why),
            }
        }
        survivors.insert(user);
    }
    Ok(survivors)
}

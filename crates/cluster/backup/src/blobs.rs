//! Finds the blobs that a control state needs, and copies blobs from one store to another.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use skewproof_checkpoint::{Blob, Error, Listing, Store};
use skewproof_control::ControlState;
use skewproof_follower::Archive;
use skewproof_transfer::Manifest;

use crate::Progress;

/// Few, since the cluster's own checkpoints share the store.
const BLOBS_AT_ONCE: usize = 4;

/// The blobs that a state refers to, by itself or through an index.
pub struct Needed {
    pub all: Vec<Blob>,
    /// Those of the origin and the archives. A cluster that loses one carries on, and still refers to it.
    pub of_history: BTreeSet<Blob>,
}

/// What `state` needs of `store`. An archive's index that `store` has lost is looked for in `backups`.
pub async fn needed_by(state: &ControlState, store: &Store, backups: &Store) -> Result<Needed> {
    let origin = state.retention.origin.iter();
    let mut of_history = BTreeSet::from_iter(origin.flat_map(|it| &it.partitions).copied());
    for &index in state.needed_archives() {
        let archive = match store.get::<Archive>(index).await {
            Err(Error::Damaged(_)) => backups.get(index).await.unwrap_or_default(),
            read => read?,
        };
        of_history.extend(archive.blobs().chain([index]));
    }
    let mut needed = of_history.clone();
    needed.extend(state.needed_checkpoints().flat_map(|it| &it.partitions));
    needed.extend(state.needed_trim_points().flat_map(|it| &it.partitions));
    let views = state.needed_checkpoints().flat_map(|it| it.views.values());
    let manifests = BTreeSet::from_iter(views.flat_map(|it| &it.manifests).copied());
    needed.extend(manifests.iter().map(|it| it.blob));
    let reads = stream::iter(manifests).map(|address| Manifest::read(store, address));
    let mut reads = reads.buffer_unordered(BLOBS_AT_ONCE);
    while let Some(manifest) = reads.try_next().await? {
        needed.extend(manifest.extents().map(|it| it.blob));
    }
    let all = needed.into_iter().collect();
    Ok(Needed { all, of_history })
}

/// Whether `store`, which lists what is `held`, has an intact copy of `blob`. Parity mends what it can.
pub async fn is_intact(blob: Blob, (store, held): (&Store, &Listing)) -> bool {
    held.has(blob) && store.scrub(blob).await.is_ok()
}

/// Copies those of `blobs` that `to` does not hold intact. A failure to read one is reported as
/// `unreadable`, except that those of `may_be_lost` which are beyond repair are returned.
pub async fn copy(
    (blobs, may_be_lost): (&[Blob], &BTreeSet<Blob>),
    (from, unreadable): (&Store, &str),
    (to, held): (&Store, &Listing),
    progress: &Progress,
) -> Result<BTreeSet<Blob>> {
    let missing = blobs.iter().filter(|blob| !held.has(**blob));
    (progress.blob_bytes).expect(missing.map(Blob::bytes).sum());
    let copy = async |blob: Blob| {
        if is_intact(blob, (to, held)).await {
            return Ok(None);
        } else if held.has(blob) {
            progress.blob_bytes.expect(blob.bytes());
        }
        let objects = match from.objects_of(blob).await {
            Err(Error::Damaged(_)) if may_be_lost.contains(&blob) => return Ok(Some(blob)),
            read => read.with_context(|| unreadable.to_owned())?,
        };
        to.put_objects(objects).await?;
        progress.blob_bytes.add(blob.bytes());
        anyhow::Ok(None)
    };
    let copies = stream::iter(blobs.iter().copied()).map(copy);
    let lost = (copies.buffer_unordered(BLOBS_AT_ONCE)).try_filter_map(async |lost| Ok(lost));
    lost.try_collect().await
}

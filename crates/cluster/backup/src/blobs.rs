//! Finds the blobs that a control state needs, and copies blobs from one store to another.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use skewproof_checkpoint::{Blob, Listing, Store};
use skewproof_control::ControlState;
use skewproof_follower::Archive;
use skewproof_transfer::Manifest;

use crate::Progress;

/// Few, since the cluster's own checkpoints share the store.
const BLOBS_AT_ONCE: usize = 4;

/// Every blob of `store` that `state` refers to, by itself or through an index.
pub async fn needed_by(state: &ControlState, store: &Store) -> Result<Vec<Blob>> {
    let mut needed = BTreeSet::<Blob>::new();
    needed.extend(state.needed_checkpoints().flat_map(|it| &it.partitions));
    needed.extend(state.needed_trim_points().flat_map(|it| &it.partitions));
    for &index in state.needed_archives() {
        needed.extend(store.get::<Archive>(index).await?.blobs().chain([index]));
    }
    let views = state.needed_checkpoints().flat_map(|it| it.views.values());
    let manifests = BTreeSet::from_iter(views.flat_map(|it| &it.manifests).copied());
    needed.extend(&manifests);
    let reads = stream::iter(manifests).map(|blob| store.get::<Manifest>(blob));
    let mut reads = reads.buffer_unordered(BLOBS_AT_ONCE);
    while let Some(manifest) = reads.try_next().await? {
        needed.extend(manifest.into_values());
    }
    Ok(needed.into_iter().collect())
}

/// Copies those of `blobs` that `to` does not hold yet. A failure to read one is reported as `unreadable`.
pub async fn copy(
    blobs: &[Blob],
    (from, unreadable): (&Store, &str),
    (to, held): (&Store, &Listing),
    progress: &Progress,
) -> Result<()> {
    let missing = Vec::from_iter(blobs.iter().copied().filter(|blob| !held.has(*blob)));
    (progress.blob_bytes).expect(missing.iter().map(Blob::bytes).sum());
    let copy = async |blob: Blob| {
        let objects = from.objects_of(blob).await;
        (to.put_objects(objects.with_context(|| unreadable.to_owned())?)).await?;
        progress.blob_bytes.add(blob.bytes());
        anyhow::Ok(())
    };
    let copies = stream::iter(missing).map(copy);
    copies.buffer_unordered(BLOBS_AT_ONCE).try_collect().await
}

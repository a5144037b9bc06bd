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
struct Needed {
    all: BTreeSet<Blob>,
    /// Those of the origin and the archives. A cluster that loses one carries on, and still refers to it.
    of_history: BTreeSet<Blob>,
    /// The archives' indexes that could not be read. What they refer to is unknown, so they are not among `all`.
    unread: BTreeSet<Blob>,
}

/// Copies what `state` needs of its store to `backups`. Returns the blobs that are there, and those that are lost.
///
/// A store may misread for a while. So what seems lost is sought again, until two rounds agree.
pub async fn save(
    state: &ControlState,
    (store, unreadable): (&Store, &str),
    backups: (&Store, &Listing),
    progress: &Progress,
) -> Result<(Vec<Blob>, BTreeSet<Blob>)> {
    let (mut saved, mut lost_before) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let needed = needed_by(state, store, backups.0).await;
        let needed = needed.with_context(|| unreadable.to_owned())?;
        let wanted = Vec::from_iter(needed.all.difference(&saved).copied());
        let from = (store, unreadable);
        let mut lost = copy((&wanted, &needed.of_history), from, backups, progress).await?;
        saved.extend(wanted.into_iter().filter(|it| !lost.contains(it)));
        lost.extend(needed.unread.difference(&saved));
        if lost.is_subset(&lost_before) {
            return Ok((Vec::from_iter(saved), lost));
        }
        lost_before.extend(lost);
    }
}

/// What `state` needs of `store`. An archive's index that `store` has lost is looked for in `backups`.
async fn needed_by(state: &ControlState, store: &Store, backups: &Store) -> Result<Needed> {
    let origin = state.retention.origin.iter();
    let mut of_history = BTreeSet::from_iter(origin.flat_map(|it| &it.partitions).copied());
    let mut unread = BTreeSet::new();
    for &index in state.needed_archives() {
        let archive = match store.get::<Archive>(index).await {
            Err(Error::Damaged(_)) => backups.get(index).await.ok(),
            read => Some(read?),
        };
        match archive {
            Some(archive) => of_history.extend(archive.blobs().chain([index])),
            None => drop(unread.insert(index)),
        }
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
    Ok(Needed {
        all: needed,
        of_history,
        unread,
    })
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

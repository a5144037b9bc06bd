//! Decides when the store's marker may be brought up to date.
//!
//! A node gives a blob up for lost only if the marker is as recent as the blob, and views are then
//! suspended or built from older checkpoints. So the marker stays behind in a store that has missed all the checkpoints of
//! some view, as an old snapshot has. Recoveries then wait for the right store, or replay the log.
//! A store that has missed only the newest is accepted, because the one before it can take its place.

use std::collections::BTreeSet;

use skewproof_checkpoint::Listing;
use skewproof_control::{Blob, Checkpoint, ControlState, Subject, TrimPoint, Version};

/// The version of the newest blob that `state` refers to.
pub fn newest_version(state: &ControlState) -> Version {
    let archives = state.retention.archives.iter().map(|index| index.version);
    let trim_points = state.retention.all().map(|point| point.version);
    let checkpoint = state.checkpoints.newest_version(Subject::Partitions);
    (archives.chain(trim_points).chain(checkpoint).max()).unwrap_or(0)
}

/// Whether the log's origin is needed for more than new views of recent records. It is then what
/// archives are made from, and it is never saved again.
pub fn may_archive(state: &ControlState) -> bool {
    let retentions = BTreeSet::from_iter(state.catalog.streams().map(|it| it.retention_micros));
    retentions.len() > 1 || !state.retention.archives.is_empty()
}

/// The blobs that [`next_version`] looks for.
pub fn evidence(state: &ControlState) -> Vec<Blob> {
    let checkpoints = state.checkpoints.all().iter().map(|it| &it.partitions);
    let origin = state.retention.origin.iter().map(|it| &it.partitions);
    let lists = checkpoints
        .chain(origin)
        .chain([&*state.retention.archives]);
    lists.flatten().copied().collect()
}

/// The version to give a marker that has `marked`, if that should change.
pub fn next_version(state: &ControlState, listing: &Listing, marked: Version) -> Option<Version> {
    // A node may still be reading a checkpoint that has been replaced, so a marker goes back only
    // from a version that this log has never had.
    if marked > state.head() {
        return Some(state.head());
    }
    let newest = newest_version(state);
    (marked < newest && is_recent_enough(state, listing, marked)).then_some(newest)
}

/// Whether a store was given the archives and their origin, and some checkpoint of each view whose input may have
/// been trimmed for a verified one. The partition states stand for their whole checkpoint.
fn is_recent_enough(state: &ControlState, listing: &Listing, marked: Version) -> bool {
    let was_given = |checkpoint: &Checkpoint| {
        checkpoint.version <= marked || checkpoint.partitions.iter().all(|it| listing.has(*it))
    };
    let kept = state.checkpoints.all();
    let given = Vec::from_iter(kept.iter().filter(|it| was_given(it)));
    let verified = (kept.iter()).filter(|it| it.version <= state.checkpoints.verified);
    let mut views = verified.flat_map(|it| it.views.keys());
    let mut archives = state.retention.archives.iter();
    let has_origin = |origin: &TrimPoint| {
        origin.version <= marked || origin.partitions.iter().all(|it| listing.has(*it))
    };
    let origin = state.retention.origin.as_deref();
    views.all(|view| given.iter().any(|it| it.has(Subject::View(*view))))
        && archives.all(|index| index.version <= marked || listing.has(*index))
        && (!may_archive(state) || origin.is_none_or(has_origin))
}

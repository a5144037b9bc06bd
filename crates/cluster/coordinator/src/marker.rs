//! Decides when the store's marker may be brought up to date.
//!
//! A node gives a blob up for lost only if the marker is as recent as the blob, and what has been
//! given up is deleted. So the marker stays behind in a store that has missed all the checkpoints of
//! some view, as an old snapshot has. Recoveries then wait for the right store, or replay the log.
//! A store that has missed only the newest is accepted, because the one before it can take its place.

use skewproof_checkpoint::Listing;
use skewproof_control::{Checkpoint, ControlState, Subject, Version};

/// The version of the newest blob that `state` refers to.
pub fn newest_version(state: &ControlState) -> Version {
    let archives = state.retention.archives.iter().map(|index| index.version);
    let checkpoint = state.checkpoints.newest_version(Subject::Partitions);
    archives.chain(checkpoint).max().unwrap_or(0)
}

/// Whether a store whose marker has the version `marked` was given the archives, and some checkpoint
/// of every subject. The partition states stand for their whole checkpoint.
pub fn is_recent_enough(state: &ControlState, listing: &Listing, marked: Version) -> bool {
    let was_given = |checkpoint: &Checkpoint| {
        checkpoint.version <= marked || checkpoint.partitions.iter().all(|it| listing.has(*it))
    };
    let kept = state.checkpoints.all();
    let given = Vec::from_iter(kept.iter().filter(|it| was_given(it)));
    let mut views = kept.iter().flat_map(|it| it.views.keys());
    let mut archives = state.retention.archives.iter();
    (kept.is_empty() || !given.is_empty())
        && views.all(|view| given.iter().any(|it| it.has(Subject::View(*view))))
        && archives.all(|index| index.version <= marked || listing.has(*index))
}

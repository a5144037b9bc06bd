//! Tells whether a view can be built from a log that has been trimmed.
//!
//! A build and the check before a `DROP` both ask here, so they cannot disagree.

use std::collections::BTreeSet;

use skewproof_control::{Blob, ControlState, ViewId, timing};
use skewproof_follower::{Archive, ArchivedEntries, PartitionState, Segment};
use skewproof_query::View;
use skewproof_transfer::Blobs;

/// Why a view cannot be built from the origin.
pub enum Lack {
    Gone(String),
    /// The store may be damaged, or may read well later.
    Misread(String),
}

/// Why a build cannot have a saved part of the log.
pub fn unreadable(what: &str, why: &str) -> String {
    format!("the log has been trimmed, and its {what} is unreadable: {why}")
}

/// One partition's state at the origin, and its archive.
pub async fn read(
    blobs: &Blobs,
    (origin, index): (Blob, Option<Blob>),
) -> Result<(PartitionState, Archive), String> {
    let origin = blobs.read::<PartitionState>(origin).await;
    let origin = origin.map_err(|why| unreadable("new start", &why))?;
    let mut archive = match index {
        Some(index) => (blobs.read(index).await).map_err(|why| unreadable("archive", &why))?,
        None => Archive::default(),
    };
    archive.end_at(&origin, i64::MAX);
    Ok((origin, archive))
}

/// Checks the segments of `stream`, if an earlier release wrote them. It may have left records out, so
/// those that claim to be all of them are counted.
pub async fn adopt(
    blobs: &Blobs,
    origin: &PartitionState,
    archive: &mut Archive,
    stream: u64,
) -> Result<(), String> {
    if archive.needs_adoption(stream) {
        let segments = archive.of(stream);
        let has_gap = segments[0].marks_before.is_none()
            && count(blobs, segments).await? != origin.seen.records(stream);
        archive.adopt(stream, origin, has_gap);
    }
    Ok(())
}

/// How many records `segments` hold, unless one is beyond repair.
async fn count(blobs: &Blobs, segments: &[Segment]) -> Result<u64, String> {
    let mut records = 0;
    for segment in segments {
        for entry in blobs.read::<ArchivedEntries>(segment.blob).await? {
            records += Archive::unpack(entry)
                .map_err(|it| it.to_string())?
                .records() as u64;
        }
    }
    Ok(records)
}

/// Like [`read`], but fails if `view` may need, at `time_micros`, records that are gone.
pub async fn open(
    blobs: &Blobs,
    saved: (Blob, Option<Blob>),
    view: &View,
    time_micros: i64,
) -> Result<(PartitionState, Archive), Lack> {
    let (origin, mut archive) = read(blobs, saved).await.map_err(Lack::Misread)?;
    for stream in view.logged_streams() {
        let adopted = adopt(blobs, &origin, &mut archive, stream.id).await;
        adopted.map_err(|why| Lack::Misread(unreadable("archive", &why)))?;
    }
    if let Some(stream) = origin.marks_of_gone(&archive).needed_by(view, time_micros) {
        return Err(Lack::Gone(format!(
            "it may need records of \"{stream}\" that have been trimmed from the log; \
             only a recent range within the stream's retention can do without them, \
             or else WITH (history = 'retained') starts a view from the records that are kept; \
             a view that has that option already must be dropped first"
        )));
    }
    // The marks show what a stream with a retention has lost, just as they show what has expired.
    let unmarked =
        (view.logged_streams()).filter(|it| it.retention_micros.is_none() || it.table.is_some());
    let streams = BTreeSet::from_iter(unmarked.map(|stream| stream.id));
    if !archive.damaged.is_disjoint(&streams) {
        let why = unreadable("archive", "an earlier index was beyond repair");
        return Err(Lack::Gone(why));
    }
    Ok((origin, archive))
}

/// The views whose ranges lie within their retentions, and that will need records of `partition` after those
/// have been trimmed all the same. That takes more records from the future than can be kept.
/// Also the views that have a gap, if a record in it may be from the future. This forecast only makes views hold more.
pub fn outlasting_views(partition: &PartitionState, state: &ControlState) -> Vec<ViewId> {
    let soon = (state.time_micros()).saturating_add(timing::REBUILD_MAY_WAIT.as_micros() as i64);
    let marks = partition.marks_of_gone(&Archive::default());
    let views = state.layout.named().map(|it| &it.view);
    let keeps_gap_open = |view: &View| {
        let end = state.gap_may_end_micros(view);
        end.is_some_and(|end| !partition.has_left_ranges(view, &state.catalog, end))
    };
    let outlasting = (views.filter(|view| !view.ranges.is_empty())).filter(|view| {
        (marks.outlast_retention_in(view, soon) && !view.could_hold_input()) || keeps_gap_open(view)
    });
    outlasting.map(|view| view.id).collect()
}

/// For each view whose pin can move, the time by which it will need none of the records of `partition`.
pub fn leaving_times(partition: &PartitionState, state: &ControlState) -> Vec<(ViewId, i64)> {
    let marks = partition.marks_of_gone(&Archive::default());
    let views = state.views_with_moving_pins();
    Vec::from_iter(views.map(|view| (view.id, marks.leave_at(view, state.time_micros()))))
}

/// Fails if a view that is defined now, and is like the one with this id, would be refused.
pub async fn check(blobs: &Blobs, state: &ControlState, id: ViewId) -> Result<(), String> {
    let view = state.catalog.views().find(|view| view.id == id);
    let Some((view, origin)) = view.zip(state.retention.origin_for(None)) else {
        return Ok(());
    };
    let saved = (0..).zip(&origin.point.partitions);
    let passed =
        saved.filter(|(at, _)| origin.point.is_after(*at, state.before_streams(view, *at)));
    let checks = passed.map(async |(partition, saved)| {
        let blobs_of_partition = (*saved, origin.archives.get(partition as usize).copied());
        (open(blobs, blobs_of_partition, view, state.time_micros()).await).map(drop)
    });
    match futures::future::try_join_all(checks).await {
        Ok(_) => Ok(()),
        Err(Lack::Gone(why) | Lack::Misread(why)) => Err(why),
    }
}

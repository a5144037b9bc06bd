//! Packs a router's frames for one version into one parcel for each worker process.
//!
//! All that frames have in common is encoded once. A worker's part has only its membership and its rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use skewproof_control::{Layout, WorkerId, split_address};

use crate::parcel::{Contents, Packing};
use crate::{Endpoint, Frame, Notice, Section};

/// What differs between the frames of one version: [`Frame::worker`] and [`Frame::partitions`].
pub type FrameRows = (WorkerId, Vec<(u32, Vec<Section>)>);

/// The frames that have been sent for one version.
#[derive(Default)]
pub struct SentFrames {
    /// The parcel that held each worker's frame.
    pub parcels: BTreeMap<WorkerId, Bytes>,
    /// The size of the largest frame.
    pub largest: usize,
    /// The size of all the parcels.
    pub bytes: usize,
}

/// Sends each of these members of `layout` a frame like `common`, but with its own rows.
pub fn send_frames(
    endpoint: &Endpoint,
    layout: &Layout,
    common: Frame,
    rows: &[FrameRows],
) -> SentFrames {
    let contents = Contents::Frames {
        version: common.version,
        partitions: rows.first().map_or(0, |(_, all)| all.len() as u32),
        of: layout.assignment.len() as u32,
    };
    let common = endpoint.encode_notice(Notice::Frame(common));
    let place = |rows: &FrameRows| split_address(&layout.workers[&rows.0].node.address);
    let mut frames = Vec::from_iter(rows.iter().map(|rows| (place(rows), rows)));
    frames.sort_by_key(|(place, _)| *place);
    let mut sent = SentFrames::default();
    for frames in frames.chunk_by(|((one, _), _), ((other, _), _)| one == other) {
        let sections = frames
            .iter()
            .flat_map(|(_, rows)| &rows.1)
            .flat_map(|it| &it.1);
        let mut packing = Packing::with_capacity(sections.map(|it| it.rows.len() + 32).sum());
        for ((_, thread), rows) in frames {
            sent.largest = sent.largest.max(common.len() + packing.add(*thread, rows));
        }
        let (((process, _), _), parcel) = (frames[0], packing.finish(contents, &common));
        sent.bytes += parcel.len();
        (sent.parcels).extend(frames.iter().map(|(_, rows)| (rows.0, parcel.clone())));
        endpoint.host().send(process, parcel);
    }
    sent
}

/// Reads one worker's part. Its sections share one copy of that, so a cell that is behind keeps no other
/// worker's rows.
pub(crate) fn read_rows(part: &[u8]) -> Option<FrameRows> {
    type Borrowed<'a> = (u32, Vec<Section<&'a [u8]>>);
    let part = Bytes::copy_from_slice(part);
    let (worker, partitions): (_, Vec<Borrowed>) = postcard::from_bytes(&part).ok()?;
    let mut cells = partitions.iter().flat_map(|it| &it.1).map(|it| it.cell);
    // Nor may it keep much of another cell's, which would not count as its backlog.
    let is_for_one_cell = cells
        .next()
        .is_some_and(|first| cells.all(|it| it == first));
    let own = |section: Section<&[u8]>| Section {
        cell: section.cell,
        repartition: section.repartition,
        alias: section.alias,
        rows: match is_for_one_cell {
            true => part.slice_ref(section.rows),
            false => Bytes::copy_from_slice(section.rows),
        },
    };
    let own = |(at, sections): Borrowed| (at, sections.into_iter().map(own).collect());
    Some((worker, partitions.into_iter().map(own).collect()))
}

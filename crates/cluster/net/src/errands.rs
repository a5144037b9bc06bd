//! What gateways and routers say about *errands*, which are the long jobs that a router does for a gateway.

use serde::{Deserialize, Serialize};
use skewproof_control::{Blob, Position, Version, ViewId};
use skewproof_query::{RecordSearch, Row};
use skewproof_serve::{BucketPage, RecordGrouping};

/// What a gateway asks of a router that works out lost versions for its sinks.
#[derive(Serialize, Deserialize)]
pub enum Retrace {
    /// Make a stand-in, and answer once it is ready.
    Open {
        /// The deployment that it is of.
        view: ViewId,
        /// Its first version.
        version: Version,
        /// The call waits until the router has read this many entries of the control log.
        offset: u64,
    },
    /// Move it on to this version, and answer as a worker's cell would.
    Read(Version, Vec<skewproof_serve::Request>),
    /// It is still wanted.
    Keep,
}

/// A search of some of a stream's records.
#[derive(Serialize, Deserialize)]
pub struct Scan {
    /// What is wanted.
    pub search: RecordSearch,
    /// If there is one, the records are added to buckets, and give no rows.
    pub grouping: Option<RecordGrouping>,
    /// The input partition that is searched.
    pub partition: u32,
    /// Which part of it.
    pub stretch: Stretch,
}

/// A part of what is kept of an input partition.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Stretch {
    /// The log between two prefixes. The first has this saved state, or else no record of the stream. The router
    /// may begin later.
    Log(Position, Option<Blob>, Position),
    /// What is kept before the origin that has this saved state and this archive, among so many of the stream's
    /// first records.
    Archive(Blob, Option<Blob>, u64),
}

/// What a scan has found since its last page.
#[derive(Serialize, Deserialize)]
pub struct ScanPage {
    /// There may be none.
    pub rows: Vec<Row>,
    /// Each record of a scan with a grouping is in the buckets of one page.
    pub buckets: Vec<BucketPage>,
    /// On the last page, the prefix before what was searched, and how many records of the stream it has. That
    /// is 0 if none of those is wanted.
    pub earlier: Option<(Position, u64)>,
}

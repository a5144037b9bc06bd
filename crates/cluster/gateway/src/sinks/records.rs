//! What a sink's journal stores, as JSON. Fields and variants must keep their names.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_control::{ClusterId, Version};

use super::alerts::{Paging, Saved};
use super::aside::Refused;
use super::rows::CHANGE_BYTES;
use super::timing::Moment;

/// One item of what a sink sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkChange {
    /// One more than that of the change before.
    pub sequence: u64,
    /// When it was numbered, in milliseconds since 1970. It is never less than that of the change before.
    #[serde(default)]
    pub time_ms: i64,
    /// The version that it is part of. For a gap, the first that is left out.
    pub version: Version,
    /// How many copies of the row are added, or removed if it is negative.
    pub diff: i64,
    /// `None` tells of a gap.
    pub row: Option<Arc<str>>,
    /// For a gap that leaves out only some rows, what is wrong with them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Arc<str>>,
    /// If the change was set aside, the number that it first had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub cluster: ClusterId,
    pub content: Content,
    /// If the sink pages, the running times of the versions that it names, in their order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moments: Vec<Moment>,
}

#[derive(Serialize, Deserialize)]
pub enum Content {
    Changes(Vec<SinkChange>),
    Summary(Box<SummaryPart>),
    /// From this version on some of the view's rows fail, or else none does. Only a sink that pages records it.
    /// The moment has a time of day.
    Failing(bool, Moment),
    /// A gap takes the place of an undelivered change.
    SetAside {
        sequence: u64,
        error: Arc<str>,
        /// `None` if another cluster has numbered it, since this one sends all the rows anyway.
        kept: Option<Refused>,
    },
    /// No version is left out from this one on.
    GapEnded(Version),
    /// A gateway is about to send the changes from this one on, to the sink's address with this number.
    Sending {
        sequence: u64,
        address: u64,
    },
    /// No alert fires or is resolved after this version, until this running time.
    Hold(Moment, i64),
}

/// A part of a summary, which counts once its last part has followed the others.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SummaryPart {
    pub is_first: bool,
    pub is_last: bool,
    pub version: Version,
    pub next_sequence: u64,
    pub time_ms: i64,
    pub gaps: u64,
    pub rows: Vec<(Arc<str>, i64)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub aside: Vec<Refused>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub alerts: Vec<Saved>,
    pub is_failing: bool,
    pub is_in_gap: bool,
    /// The last [`Content::Sending`]'s address.
    pub address: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub paging: Option<Paging>,
}

impl SinkChange {
    /// Whether it stands for whole versions that are left out.
    pub(super) fn leaves_out_versions(&self) -> bool {
        self.row.is_none() && self.error.is_none()
    }

    pub(super) fn first_sequence(&self) -> u64 {
        self.late.unwrap_or(self.sequence)
    }

    pub(super) fn bytes(&self) -> usize {
        let text = self.row.as_ref().or(self.error.as_ref());
        CHANGE_BYTES + text.map_or(0, |it| it.len())
    }
}

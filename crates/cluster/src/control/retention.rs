//! Which input the log may forget.
//!
//! A reader cannot start just anywhere: it needs the duplicate filter as it was there. So the start
//! of the input, its *origin*, only moves to where a checkpoint was taken, and that checkpoint's
//! lanes are kept for as long. The origin is part of the control state, so a view is defined either
//! before it moves or after, and nothing is trimmed on a decision that did not count.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::Catalog;

use super::{Layout, Position, Source};
use crate::Version;
use crate::checkpoint::{Blob, Checkpoint};

/// The log is trimmed about this many times in one length of the retention.
const LANDMARKS_PER_RETENTION: i64 = 8;
/// More than this pile up only while something keeps the origin from moving.
const MOST_LANDMARKS: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Retention {
    /// The input before this may be gone. `None` while all of it is kept.
    pub origin: Option<Arc<Landmark>>,
    /// Where the origin can move to, oldest first.
    landmarks: Vec<Arc<Landmark>>,
}

/// What remains of a checkpoint once its cells are no longer needed.
#[derive(Serialize, Deserialize)]
pub struct Landmark {
    pub version: Version,
    /// All input before it had been logged by this time.
    time_micros: i64,
    pub positions: Vec<Position>,
    pub lanes: Vec<Blob>,
}

impl Landmark {
    fn age(&self, time_micros: i64) -> i64 {
        time_micros.saturating_sub(self.time_micros)
    }
}

impl Retention {
    pub fn origin_version(&self) -> Option<Version> {
        self.origin.as_ref().map(|origin| origin.version)
    }

    /// The first entry of an input partition that must still be in the log. A reader that starts at
    /// the origin checks the entry before it.
    pub fn first_kept(&self, partition: u32) -> u64 {
        let origin = self.origin.as_ref();
        let position = origin.and_then(|origin| origin.positions.get(partition as usize));
        position.map_or(0, |position| position.offset.saturating_sub(1))
    }

    /// The origin and the later landmarks. Their lanes must stay readable.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Landmark>> {
        self.origin.iter().chain(&self.landmarks)
    }

    pub(super) fn note(&mut self, checkpoint: &Checkpoint, catalog: &Catalog, time_micros: i64) {
        let Some(retention) = longest_retention(catalog) else {
            return self.landmarks.clear();
        };
        let is_apart =
            |last: &Arc<Landmark>| last.age(time_micros) >= retention / LANDMARKS_PER_RETENTION;
        if self.landmarks.len() < MOST_LANDMARKS && self.landmarks.last().is_none_or(is_apart) {
            self.landmarks.push(Arc::new(Landmark {
                version: checkpoint.version,
                time_micros,
                positions: checkpoint.positions.clone(),
                lanes: checkpoint.lanes.clone(),
            }));
        }
    }

    /// Forgets a checkpoint that turned out to be damaged.
    pub(super) fn discard(&mut self, version: Version) {
        self.landmarks
            .retain(|landmark| landmark.version != version);
    }

    /// Moves the origin as far as the streams, the checkpoints and the builds allow.
    pub(super) fn advance(
        &mut self,
        catalog: &Catalog,
        layout: &Layout,
        checkpoints: &[Arc<Checkpoint>],
        time_micros: i64,
    ) -> Option<()> {
        self.landmarks.first()?;
        let (retention, oldest) = (longest_retention(catalog)?, checkpoints.first()?);
        let passed = self.landmarks.partition_point(|landmark| {
            landmark.version <= oldest.version && landmark.age(time_micros) >= retention
        });
        let newest = passed.checked_sub(1)?;
        // A view that a checkpoint lacks would have to be rebuilt from the origin.
        let mut views = layout.views.iter().filter(|(_, view)| view.lost.is_none());
        let all_saved = views.all(|(id, _)| checkpoints.iter().all(|c| c.views.contains_key(id)));
        let mut sources = layout.builds().flat_map(|(_, build)| &build.sources);
        if all_saved && !sources.any(|source| matches!(source, Source::Replay { .. })) {
            self.origin = self.landmarks.drain(..passed).nth(newest);
        }
        Some(())
    }
}

/// Streams share the partitions, so the longest holds for all. `None` if any is kept for ever.
fn longest_retention(catalog: &Catalog) -> Option<i64> {
    let mut retentions = catalog.streams().map(|stream| stream.retention_micros);
    let first = retentions.next()??;
    retentions.try_fold(first, |longest, retention| Some(longest.max(retention?)))
}

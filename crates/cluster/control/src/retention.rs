//! Decides how much of the input log may be trimmed, and what must be archived first.
//!
//! A reader cannot start at an arbitrary offset, because it needs the duplicate filter as it was at
//! that offset. The start of the input, called its *origin*, therefore moves only to a point where
//! a checkpoint was taken. That checkpoint's partition states are kept for as long as it is the
//! origin.
//!
//! Streams share the log's partitions, but each has its own retention. So before the origin passes
//! records that must still be kept, the routers copy them to the checkpoint store, into one
//! *archive* for each partition. That is worth doing if those records are few, or if at least as
//! much is freed as is copied. Otherwise the origin waits, and the log is then at most about twice
//! as large as the retentions require.
//!
//! # Why trimming loses nothing that is needed
//!
//! The origin moves to a trim point only when all of these hold:
//!
//! - Each record before the point is older than its stream's retention, or is in an archive.
//! - Every view that has neither failed nor been suspended can be recovered from verified
//!   checkpoints at or after the point.
//! - No build is replaying the log.
//!
//! The origin and the archives are part of the control state and change together, and the leader
//! trims only up to an origin that it has read back. So a decision that did not take effect trims
//! nothing, and a new view is defined either before the origin moves or after it. In the second
//! case, the view's backfill reads the archives, and refuses the view if it would need records that
//! are gone.
//!
//! # Why new views cannot hold back trimming for ever
//!
//! A new view needs the origin until it has its checkpoints, and on a busy cluster some view is always
//! new. So a move that has to wait notes which views there are, and waits for those alone. To a view
//! that is defined later, the origin has already moved. It reads nothing before the new one, and so
//! the last two conditions need not hold for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::Catalog;

use crate::checkpoints::Checkpoints;
use crate::{Blob, Checkpoint, Cut, HistorySource, Layout, Position, Subject, Version, ViewId};

/// The log is trimmed about this many times in one length of the shortest retention.
const TRIM_POINTS_PER_RETENTION: i64 = 8;
/// Beyond this many trim points, the one that is closest to its neighbours is dropped.
const MAX_TRIM_POINTS: usize = 32;
/// A trim point gives way to a later checkpoint whose partition states are smaller by this much. It held
/// the pieces of a large statement, which are not worth keeping for a whole retention.
const MAX_EXTRA_BYTES: u64 = 2 << 20;
/// While new views hold the origin back, this many of the newest trim points are not considered. So a
/// few views that are created together all start from the same origin.
const POINTS_OF_GRACE: usize = 4;
/// That grace ends when a point is this old, or rare checkpoints would let the log grow for minutes.
const LONGEST_GRACE_MICROS: i64 = 10_000_000;
/// Up to this many values are archived at a time, however little that frees.
const FEW_VALUES: u64 = 4 << 20;

/// The start of the input, and its archives.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Retention {
    /// The input before this may be gone. `None` while all of it is kept.
    pub origin: Option<Arc<TrimPoint>>,
    /// The index of each partition's archive. Empty while nothing is archived.
    pub archives: Arc<Vec<Blob>>,
    /// The next move of the origin, which waits for its archives and then for views.
    pub archiving: Option<Arc<Archiving>>,
    /// The points to which the origin can move, oldest first.
    trim_points: Vec<Arc<TrimPoint>>,
}

/// The positions and partition states of a checkpoint, kept as a possible start of the log.
#[derive(Serialize, Deserialize)]
pub struct TrimPoint {
    /// The checkpoint's version.
    pub version: Version,
    /// All input before it had been logged by this time.
    pub time_micros: i64,
    /// The prefix of each partition that lies before it.
    pub positions: Vec<Position>,
    /// The saved state of each partition.
    pub partitions: Vec<Blob>,
    /// How many records of each stream lie before it.
    records: BTreeMap<u64, u64>,
}

/// The routers' task of writing the archives that go with a later origin.
#[derive(Clone, Serialize, Deserialize)]
pub struct Archiving {
    /// The version at which it began. Its blobs are written under this version.
    pub version: Version,
    /// The next origin.
    pub point: Arc<TrimPoint>,
    /// The streams whose records between the two origins must be copied.
    pub streams: BTreeSet<u64>,
    /// The next value of [`Retention::archives`], once the routers have finished.
    pub written: Option<Vec<Blob>>,
    /// The views that the move waits for, if it could not be made once the archives were written.
    awaited: Option<BTreeSet<ViewId>>,
}

/// Where a view that has no checkpoint starts to read: a point in the log, and the archives of what
/// lies before it.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    /// The view reads no entry of the log before this.
    pub point: &'a TrimPoint,
    /// The index of each partition's archive. Empty while nothing is archived.
    pub archives: &'a [Blob],
}

impl TrimPoint {
    /// The first entry of an input partition that a reader needs in order to start here. It checks
    /// the entry before the point.
    pub fn first_needed(&self, partition: u32) -> u64 {
        let position = self.positions.get(partition as usize);
        position.map_or(0, |position| position.offset.saturating_sub(1))
    }

    /// Whether some entry of an input partition that follows the prefix `birth` lies before it.
    pub fn is_after(&self, partition: u32, birth: Position) -> bool {
        (self.positions.get(partition as usize)).is_some_and(|it| it.offset > birth.offset)
    }

    fn age(&self, time_micros: i64) -> i64 {
        time_micros.saturating_sub(self.time_micros)
    }
}

impl Retention {
    /// The version of the checkpoint at the origin.
    pub fn origin_version(&self) -> Option<Version> {
        self.origin.as_ref().map(|origin| origin.version)
    }

    /// The origin for `view`, or with `None` for a view that is defined now. There is none while the
    /// view may read the whole log.
    pub fn origin_for(&self, view: Option<ViewId>) -> Option<Origin<'_>> {
        let next = self.archiving.as_deref().and_then(|next| {
            let (awaited, archives) = next.awaited.as_ref().zip(next.written.as_ref())?;
            let point = &next.point;
            (view.is_none_or(|view| !awaited.contains(&view))).then_some(Origin { point, archives })
        });
        let archives = &self.archives;
        next.or((self.origin.as_deref()).map(|point| Origin { point, archives }))
    }

    /// Whether some records of the stream with this id lie before a new view's origin.
    pub(crate) fn has_passed(&self, stream: u64) -> bool {
        (self.origin_for(None)).is_some_and(|origin| origin.point.records.get(&stream) > Some(&0))
    }

    /// Whether some records of the stream with this id lie before the origin.
    pub(crate) fn has_trimmed(&self, stream: u64) -> bool {
        (self.origin.as_ref()).is_some_and(|origin| origin.records.get(&stream) > Some(&0))
    }

    /// The first entry of an input partition that must still be in the log.
    pub fn first_kept(&self, partition: u32) -> u64 {
        (self.origin.as_ref()).map_or(0, |origin| origin.first_needed(partition))
    }

    /// The origin and the later trim points. Their partition states must stay in the store.
    pub fn all(&self) -> impl Iterator<Item = &Arc<TrimPoint>> {
        let next = self.archiving.iter().map(|archiving| &archiving.point);
        self.origin.iter().chain(next).chain(&self.trim_points)
    }

    /// Keeps a new checkpoint as a trim point, unless the previous trim point is too recent.
    pub(crate) fn note(&mut self, checkpoint: &Checkpoint, catalog: &Catalog, time_micros: i64) {
        let retentions = catalog.streams().filter_map(|it| it.retention_micros);
        let Some(shortest) = retentions.min() else {
            return self.trim_points.clear();
        };
        let bytes = |blobs: &[Blob]| blobs.iter().map(Blob::bytes).fold(0, u64::saturating_add);
        let most = bytes(&checkpoint.partitions).saturating_add(MAX_EXTRA_BYTES);
        self.trim_points.retain(|it| bytes(&it.partitions) <= most);
        let is_apart =
            |last: &Arc<TrimPoint>| last.age(time_micros) >= shortest / TRIM_POINTS_PER_RETENTION;
        if self.trim_points.last().is_none_or(is_apart) {
            self.trim_points.push(Arc::new(TrimPoint {
                version: checkpoint.version,
                time_micros,
                positions: checkpoint.positions.clone(),
                partitions: checkpoint.partitions.clone(),
                records: checkpoint.records.clone(),
            }));
        }
        if self.trim_points.len() > MAX_TRIM_POINTS {
            let gaps = (self.trim_points.windows(3)).map(|it| it[0].age(it[2].time_micros));
            let (_, closest) = gaps.zip(1..).min().expect("there are over three points");
            self.trim_points.remove(closest);
        }
    }

    /// Forgets a checkpoint that turned out to be damaged.
    pub(crate) fn discard(&mut self, version: Version) {
        self.trim_points
            .retain(|trim_point| trim_point.version != version);
        (self.archiving).take_if(|archiving| archiving.point.version == version);
    }

    /// Records the result of the archiving that began at `version`, unless it has been given up.
    pub(crate) fn note_archives(&mut self, version: Version, archives: Vec<Blob>) {
        if let Some(archiving) = (self.archiving.as_mut()).filter(|it| it.version == version) {
            Arc::make_mut(archiving).written.get_or_insert(archives);
        }
    }

    /// Moves the origin as far as the streams, the checkpoints and the builds allow, or begins the
    /// archiving that this needs.
    pub(crate) fn advance(
        &mut self,
        catalog: &Catalog,
        layout: &Layout,
        checkpoints: &Checkpoints,
        cut: &Cut,
    ) -> Option<()> {
        if self.trim_points.is_empty() && self.archiving.is_none() {
            return None;
        }
        if self.archiving.is_none() {
            self.archiving = Some(Arc::new(self.next_move(
                catalog,
                layout,
                checkpoints,
                cut,
            )?));
        }
        let next = self.archiving.clone()?;
        let written = next.written.as_ref()?;
        let is_awaited = |view| next.awaited.as_ref().is_none_or(|it| it.contains(&view));
        if self.unneeded_through(layout, checkpoints, cut, is_awaited) >= Some(next.point.version) {
            self.archives = Arc::new(written.clone());
            self.trim_points
                .retain(|it| it.version > next.point.version);
            (self.origin, self.archiving) = (Some(next.point.clone()), None);
        } else if next.awaited.is_none() {
            Arc::make_mut(self.archiving.as_mut()?).awaited =
                Some(layout.views.keys().copied().collect());
        }
        Some(())
    }

    /// The furthest move that is worth making, and that only new views can be in the way of.
    fn next_move(
        &self,
        catalog: &Catalog,
        layout: &Layout,
        checkpoints: &Checkpoints,
        cut: &Cut,
    ) -> Option<Archiving> {
        let is_new = |view| {
            checkpoints.covers([view].into_iter()).is_none()
                && checkpoints.trouble(Subject::View(view)).is_none()
        };
        let (unneeded, grace) = match self.unneeded_through(layout, checkpoints, cut, |_| true) {
            Some(unneeded) => (unneeded, 0),
            None => (
                self.unneeded_through(layout, checkpoints, cut, |view| !is_new(view))?,
                POINTS_OF_GRACE,
            ),
        };
        let is_recent = |point: &&Arc<TrimPoint>| point.age(cut.time_micros) < LONGEST_GRACE_MICROS;
        let grace = grace.min(self.trim_points.iter().filter(is_recent).count());
        let points = self.trim_points.iter().rev().skip(grace);
        let (point, streams) = (points.filter(|point| point.version <= unneeded))
            .find_map(|point| Some((point.clone(), self.to_archive(point, catalog, cut)?)))?;
        Some(Archiving {
            version: cut.version,
            point,
            written: (streams.is_empty() && self.archives.is_empty()).then(Vec::new),
            streams,
            awaited: None,
        })
    }

    /// The streams that would have to be archived for the origin to move to `point` now, or `None`
    /// if the move is not worth that.
    fn to_archive(&self, point: &TrimPoint, catalog: &Catalog, cut: &Cut) -> Option<BTreeSet<u64>> {
        let (mut kept, mut kept_values, mut freed_values) = (BTreeSet::new(), 0_u64, 0_u64);
        let (age, mut frees_a_stream) = (point.age(cut.time_micros), false);
        for stream in catalog.streams() {
            let before = |point: &TrimPoint| point.records.get(&stream.id).copied().unwrap_or(0);
            let records = before(point).abs_diff(self.origin.as_deref().map_or(0, before));
            let values = records.saturating_mul(stream.columns.len() as u64);
            if stream.retention_micros.is_some_and(|it| it <= age.max(0)) {
                freed_values = freed_values.saturating_add(values);
                frees_a_stream |= records > 0 && stream.table.is_none();
            } else if records > 0 {
                kept.insert(stream.id);
                kept_values = kept_values.saturating_add(values);
            }
        }
        // A whole log can rebuild anything, and `skewproof reference` can read it. That is not given
        // up for a few records of tables, on which nobody has set a retention.
        if !frees_a_stream && (1..FEW_VALUES).contains(&freed_values) {
            return None;
        }
        let is_worth_it = freed_values > 0 && kept_values <= freed_values.max(FEW_VALUES);
        (kept.is_empty() || is_worth_it).then_some(kept)
    }

    /// The version up to which neither the routers nor the views for which `counts` holds need the input. A view that
    /// has no checkpoint would have to be rebuilt from the origin.
    fn unneeded_through(
        &self,
        layout: &Layout,
        checkpoints: &Checkpoints,
        cut: &Cut,
        counts: impl Fn(ViewId) -> bool,
    ) -> Option<Version> {
        let builds = layout.builds().filter(|(it, _)| counts(it.view.id));
        let mut sources = builds.flat_map(|(_, build)| &build.sources);
        if sources.any(|source| matches!(source, HistorySource::Replay { .. })) {
            return None;
        }
        let is_in_grace = |view: ViewId| {
            let grace = layout.views[&view].lifecycle.keeps_input_for();
            // An idle cluster takes no checkpoints, so the view's own may be far older than that input.
            let saved = checkpoints.newest_version(Subject::View(view));
            let next = self.trim_points.iter().find(|it| Some(it.version) > saved);
            let age = next.map_or(0, |it| it.age(cut.time_micros));
            saved.is_some() && grace.is_some_and(|grace| age < grace)
        };
        let holds = |view: &ViewId| layout.holds_input(*view) || is_in_grace(*view);
        let views = layout.views.keys().copied().filter(holds);
        checkpoints.covers(views.filter(|view| counts(*view)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CheckpointChange, ControlState, ViewCheckpoint};
    use skewproof_sql::Define;

    const SECOND: i64 = 1_000_000;

    /// What a move past these counts of records, all a minute old, would have to archive.
    fn to_archive(records: [u64; 4]) -> Option<Vec<u64>> {
        let mut catalog = Catalog::default();
        let script = "CREATE STREAM for_ever (a INT);
            CREATE STREAM long (a INT) WITH (retention = '1 hour');
            CREATE STREAM short (a INT) WITH (retention = '1 minute');
            CREATE TABLE t (a INT PRIMARY KEY)";
        catalog.apply_all(script).unwrap();
        let point = TrimPoint {
            version: 1,
            time_micros: 0,
            positions: Vec::new(),
            partitions: Vec::new(),
            records: (1..).zip(records).collect(),
        };
        let cut = Cut {
            time_micros: 60 * SECOND,
            ..Cut::default()
        };
        (Retention::default().to_archive(&point, &catalog, &cut)).map(Vec::from_iter)
    }

    #[test]
    fn records_are_archived_if_they_are_few_or_as_many_are_freed() {
        let many = 10 * FEW_VALUES;
        assert_eq!(to_archive([0, 0, many, many]), Some(vec![]));
        assert_eq!(to_archive([5, 5, 1, 0]), Some(vec![1, 2]));
        assert_eq!(to_archive([0, many, many, 0]), Some(vec![2]));
        assert_eq!(to_archive([0, many, many / 2, 0]), None);
        assert_eq!(to_archive([5, 5, 0, 0]), None);
    }

    #[test]
    fn tables_alone_trim_the_log_only_once_they_have_many_records() {
        assert_eq!(to_archive([5, 0, 0, 1000]), None);
        assert_eq!(to_archive([5, 0, 0, FEW_VALUES]), Some(vec![1]));
    }

    #[test]
    fn the_origin_moves_on_though_some_view_is_always_new_and_never_passes_what_one_needs() {
        assert!(origin_among_new_views(SECOND, 20) > Some(10));
    }

    #[test]
    fn rare_checkpoints_give_new_views_no_longer_grace() {
        assert!(origin_among_new_views(10 * SECOND, 7) >= Some(4));
    }

    /// The origin after some checkpoints, each of which is followed by a new view.
    fn origin_among_new_views(interval: i64, checkpoints: Version) -> Option<Version> {
        let mut state = ControlState::default();
        let define = |state: &mut ControlState, sql: &str| {
            let view = Arc::make_mut(&mut state.catalog).apply(sql).unwrap().view;
            state.share(view.as_ref());
            view.map(|view| view.id)
        };
        define(
            &mut state,
            "CREATE STREAM s (a INT) WITH (retention = '1 ms')",
        );
        let saved = Arc::new(ViewCheckpoint {
            plan: Arc::default(),
            manifests: Vec::new(),
            bytes: 0,
        });
        let mut starts = BTreeMap::new();
        for version in 1..=checkpoints {
            state.clock_micros += interval;
            let checkpoint = Checkpoint {
                version,
                time_micros: state.clock_micros,
                positions: Vec::new(),
                partitions: Vec::new(),
                records: [(1, version)].into(),
                views: state
                    .layout
                    .views
                    .keys()
                    .map(|view| (*view, saved.clone()))
                    .collect(),
            };
            let failures = BTreeMap::new();
            state.change_checkpoints(CheckpointChange::Complete {
                checkpoint,
                failures,
            });
            state.change_checkpoints(CheckpointChange::Verify(version));
            let sql = format!("CREATE MATERIALIZED VIEW v{version} AS SELECT a + {version} FROM s");
            let view = define(&mut state, &sql);
            starts.insert(
                version,
                state.retention.origin_for(view).map(|it| it.point.version),
            );
            let cut = Cut {
                version,
                time_micros: state.clock_micros,
                ..Cut::default()
            };
            (state.retention).advance(&state.catalog, &state.layout, &state.checkpoints, &cut);
            // The two newest views have yet to get both their checkpoints.
            let mut new = starts.values().rev().take(2);
            assert!(new.all(|start| state.retention.origin_version() <= *start));
        }
        state.retention.origin_version()
    }

    #[test]
    fn trim_points_stay_spread_over_a_long_wait() {
        let (mut catalog, mut retention) = (Catalog::default(), Retention::default());
        catalog.apply("CREATE TABLE t (a INT)").unwrap();
        for version in 0..1000 {
            let checkpoint = Checkpoint {
                version,
                time_micros: 0,
                positions: Vec::new(),
                partitions: Vec::new(),
                records: BTreeMap::new(),
                views: BTreeMap::new(),
            };
            retention.note(&checkpoint, &catalog, version.cast_signed() * SECOND);
        }
        let points = retention.trim_points;
        assert_eq!(points.len(), MAX_TRIM_POINTS);
        assert!(
            points
                .windows(2)
                .all(|it| it[1].version - it[0].version < 100)
        );
    }
}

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
//! # Why a full disk heals
//!
//! Archiving needs room before trimming frees any, and the store may share the log's disk. So an archiving
//! that fails is given up, and the origin then moves in *steps*: each router stops once it has copied a
//! limited amount, and saves the partition's state there. Steps shrink while they fail, and grow otherwise.
//!
//! # Why trimming loses nothing that is needed
//!
//! The origin moves to a trim point only when all of these hold:
//!
//! - Each record before the point is older than its stream's retention, or is in an archive.
//! - Every view that has neither failed nor been suspended can be recovered from verified
//!   checkpoints at or after the point.
//! - So can every suspended view that holds input (see `holding.rs`), or else its streams' records since
//!   its checkpoints are in an archive.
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
//! the last three conditions need not hold for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, History, Stream, View};

use crate::checkpoints::Checkpoints;
use crate::holding::held_streams;
use crate::{
    Blob, Checkpoint, Cut, HistorySource, Layout, Position, Rules, Subject, Version, ViewId,
};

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
    /// The size of the next step, if the origin is moving in steps.
    #[serde(default)]
    step_bytes: Option<u64>,
    /// The streams up to this id may have had records in an archive that is beyond repair.
    #[serde(default)]
    pub damaged_through: u64,
    /// Whether the next move may leave behind what cannot be read, because an operator has accepted its loss.
    #[serde(default)]
    pub may_lose_archives: bool,
}

/// The positions and partition states of a checkpoint, kept as a possible start of the log.
#[derive(Clone, Serialize, Deserialize)]
pub struct TrimPoint {
    /// The checkpoint's version. The end of a step has that of the checkpoint which it leads to.
    pub version: Version,
    /// All input before it had been logged by this running time.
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
    /// The streams that suspended views hold, each with the version after which none of its records may
    /// be given up.
    #[serde(default)]
    pub held: BTreeMap<u64, Version>,
    /// If this is a step, how many bytes of those streams each router copies before it stops.
    #[serde(default)]
    pub step_bytes: Option<u64>,
    /// The next value of [`Retention::archives`], once the routers have finished.
    pub written: Option<Vec<Blob>>,
    /// The views that the move waits for, if it could not be made once the archives were written.
    awaited: Option<BTreeSet<ViewId>>,
}

/// Where the routers stopped in a step. The fields are those of a [`TrimPoint`].
#[derive(Serialize, Deserialize)]
pub struct StepEnd {
    /// The prefix of each partition that lies before it.
    pub positions: Vec<Position>,
    /// The saved state of each partition.
    pub partitions: Vec<Blob>,
    /// How many records of each stream lie before it.
    pub records: BTreeMap<u64, u64>,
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

/// Those for whom input is kept beyond its retention.
#[derive(Clone, Copy)]
pub(crate) struct Needs<'a> {
    pub layout: &'a Layout,
    pub checkpoints: &'a Checkpoints,
    /// The suspended views that hold input, each with the version after which it does.
    pub holders: &'a BTreeMap<ViewId, Version>,
}

impl Needs<'_> {
    /// The version up to which neither the routers nor the running views for which `counts` holds need the
    /// input. A view that has no checkpoint would have to be rebuilt from the origin.
    fn unneeded_through(self, counts: impl Fn(ViewId) -> bool) -> Option<Version> {
        if self.is_replaying(&counts) {
            return None;
        }
        let views = self.layout.views.keys().copied();
        (self.checkpoints)
            .covers(views.filter(|it| self.layout.needs_checkpoints(*it) && counts(*it)))
    }

    fn is_replaying(self, counts: impl Fn(ViewId) -> bool) -> bool {
        let builds = self.layout.builds().filter(|(it, _)| counts(it.view.id));
        let mut sources = builds.flat_map(|(_, build)| &build.sources);
        sources.any(|source| matches!(source, HistorySource::Replay { .. }))
    }

    /// What the suspended views for which `counts` holds need of the input before `point`: some
    /// streams, each with the version after which it is needed.
    fn held_before(
        self,
        point: &TrimPoint,
        counts: impl Fn(ViewId) -> bool,
    ) -> BTreeMap<u64, Version> {
        let mut held = BTreeMap::new();
        let holders = self.holders.iter();
        for (view, &from) in holders.filter(|(id, from)| **from < point.version && counts(**id)) {
            for stream in held_streams(&self.layout.views[view].view) {
                let oldest = held.entry(stream).or_insert(from);
                *oldest = from.min(*oldest);
            }
        }
        held
    }

    /// Whether a running view for which `counts` holds is reading its origin, or would have to find exactly
    /// the same records there again.
    fn relies_on_origin(self, counts: impl Fn(ViewId) -> bool) -> bool {
        let mut views = self.layout.named().filter(|it| counts(it.view.id));
        self.is_replaying(&counts)
            || views.any(|it| {
                it.options.history == History::Retained
                    && it.lifecycle.is_active()
                    && self.checkpoints.newest(Subject::View(it.view.id)).is_none()
            })
    }
}

impl TrimPoint {
    /// Whether some records of the stream with this id lie before it.
    pub(crate) fn has_records_of(&self, stream: u64) -> bool {
        self.records.get(&stream) > Some(&0)
    }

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

    /// Whether all that lies before it has passed the retention of `stream` at the running time `now`.
    pub fn has_expired(&self, stream: &Stream, now: i64) -> bool {
        (stream.retention_micros).is_some_and(|it| it <= self.age(now).max(0))
    }

    pub(crate) fn age(&self, time_micros: i64) -> i64 {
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

    /// How many entries of the log lie before [the origin for](Self::origin_for) `view`. That tells one
    /// origin from another.
    pub fn extent_for(&self, view: Option<ViewId>) -> u64 {
        let positions = self
            .origin_for(view)
            .into_iter()
            .flat_map(|it| &it.point.positions);
        positions.map(|it| it.offset).fold(0, u64::saturating_add)
    }

    /// Whether some records of the stream with this id lie before a new view's origin.
    pub(crate) fn has_passed(&self, stream: u64) -> bool {
        (self.origin_for(None)).is_some_and(|origin| origin.point.has_records_of(stream))
    }

    /// Whether some records of the stream with this id lie before the origin.
    pub(crate) fn has_trimmed(&self, stream: u64) -> bool {
        (self.origin.as_ref()).is_some_and(|origin| origin.has_records_of(stream))
    }

    /// Whether archived records of `view`'s streams may be gone, so that it may be their only record.
    pub(crate) fn may_have_lost(&self, view: &View) -> bool {
        (view.logged_streams()).any(|stream| stream.id <= self.damaged_through)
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
    pub(crate) fn note(
        &mut self,
        checkpoint: &Checkpoint,
        catalog: &Catalog,
        rules: &Rules,
        time_micros: i64,
    ) {
        let retentions = catalog.streams().filter_map(|it| it.retention_micros);
        let Some(shortest) = retentions.min() else {
            return self.trim_points.clear();
        };
        let bytes = |blobs: &[Blob]| blobs.iter().map(Blob::bytes).fold(0, u64::saturating_add);
        let most = bytes(&checkpoint.partitions).saturating_add(rules.max_extra_bytes);
        self.trim_points.retain(|it| bytes(&it.partitions) <= most);
        let gap = (shortest / rules.trim_points_per_retention)
            .min(rules.recent_gap_micros.unwrap_or(i64::MAX));
        let is_apart = |last: &Arc<TrimPoint>| last.age(time_micros) >= gap;
        if self.trim_points.last().is_none_or(is_apart) {
            self.trim_points.push(Arc::new(TrimPoint {
                version: checkpoint.version,
                time_micros,
                positions: checkpoint.positions.clone(),
                partitions: checkpoint.partitions.clone(),
                records: checkpoint.records.clone(),
            }));
        }
        if self.trim_points.len() > rules.max_trim_points {
            // Recent points stay closer together, since a retention may be shortened to any of their ages.
            let recent = self.trim_points[0].age(time_micros) / 4;
            let gaps = self.trim_points.windows(3).map(|it| {
                let scale = (rules.recent_gap_micros)
                    .map_or(1, |gap| it[2].age(time_micros).min(recent).max(gap));
                (i128::from(it[0].age(it[2].time_micros)) << 32) / i128::from(scale.max(1))
            });
            let (_, closest) = gaps.zip(1..).min().expect("there are over three points");
            self.trim_points.remove(closest);
        }
    }

    /// Adds partitions that were `empty` at every point, up to `count`.
    pub(crate) fn widen(&mut self, count: usize, empty: crate::EmptyPartition) {
        let next = self.archiving.as_mut().map(Arc::make_mut);
        let (next, written) = next.map(|it| (&mut it.point, it.written.as_mut())).unzip();
        let points = self
            .origin
            .iter_mut()
            .chain(next)
            .chain(&mut self.trim_points);
        for point in points.map(Arc::make_mut) {
            point.positions.resize(count, Position::default());
            point.partitions.resize(count, empty.state);
        }
        let archives = written
            .flatten()
            .into_iter()
            .chain([Arc::make_mut(&mut self.archives)]);
        for indexes in archives.filter(|it| !it.is_empty()) {
            indexes.resize(count, empty.archive);
        }
    }

    /// Has the next move wait for `heir` if it waits for `donor`.
    pub(crate) fn await_too(&mut self, donor: ViewId, heir: ViewId) {
        let awaited = self
            .archiving
            .as_mut()
            .and_then(|it| Arc::make_mut(it).awaited.as_mut());
        if let Some(awaited) = awaited.filter(|it| it.contains(&donor)) {
            awaited.insert(heir);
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

    /// Gives up the archiving that began at `version`, unless it has ended. The next one copies less.
    pub(crate) fn give_up_archiving(&mut self, version: Version, rules: &Rules) {
        let is_it = |it: &mut Arc<Archiving>| it.version == version && it.written.is_none();
        if self.archiving.take_if(is_it).is_some() {
            let less = self
                .step_bytes
                .map_or(rules.first_step_bytes, |bytes| bytes / 2);
            self.step_bytes = Some(less.max(rules.smallest_step_bytes));
        }
    }

    /// Makes `end` the next origin, if the step that began at `version` is still running.
    pub(crate) fn shorten_archiving(&mut self, version: Version, end: StepEnd) {
        let is_it = |it: &&mut Arc<Archiving>| it.version == version && it.written.is_none();
        if let Some(step) = self.archiving.as_mut().filter(is_it).map(Arc::make_mut) {
            step.point = Arc::new(TrimPoint {
                positions: end.positions,
                partitions: end.partitions,
                records: end.records,
                ..*step.point
            });
        }
    }

    /// Moves the origin as far as the streams, the checkpoints and the builds allow, or begins the
    /// archiving that this needs. `now` is the running time.
    pub(crate) fn advance(
        &mut self,
        catalog: &Catalog,
        needs: Needs<'_>,
        cut: &Cut,
        now: i64,
        rules: &Rules,
    ) -> Option<()> {
        if self.trim_points.is_empty() && self.archiving.is_none() {
            return None;
        }
        if self.archiving.is_none() {
            self.archiving = Some(Arc::new(self.next_move(catalog, needs, cut, now, rules)?));
        }
        let next = self.archiving.clone()?;
        let is_awaited = |view| next.awaited.as_ref().is_none_or(|it| it.contains(&view));
        let is_archived = |(stream, from)| next.held.get(&stream).is_some_and(|it| *it <= from);
        if !(needs.held_before(&next.point, is_awaited).into_iter()).all(is_archived) {
            // A view has been suspended since the move was planned, so it is planned again.
            (self.archiving).take_if(|_| !needs.relies_on_origin(|view| !is_awaited(view)));
            return None;
        }
        let written = next.written.as_ref()?;
        if needs.unneeded_through(is_awaited) >= Some(next.point.version) {
            self.archives = Arc::new(written.clone());
            let is_unreached = |it: &Arc<TrimPoint>| {
                it.version == next.point.version && it.positions != next.point.positions
            };
            (self.trim_points).retain(|it| it.version > next.point.version || is_unreached(it));
            self.step_bytes = (next.step_bytes.map(|bytes| bytes.saturating_mul(2)))
                .filter(|_| self.trim_points.iter().any(is_unreached));
            (self.origin, self.archiving) = (Some(next.point.clone()), None);
            self.may_lose_archives = false;
        } else if next.awaited.is_none() {
            Arc::make_mut(self.archiving.as_mut()?).awaited =
                Some(needs.layout.views.keys().copied().collect());
        }
        Some(())
    }

    /// The furthest move that is worth making, and that only new views can be in the way of.
    fn next_move(
        &self,
        catalog: &Catalog,
        needs: Needs<'_>,
        cut: &Cut,
        now: i64,
        rules: &Rules,
    ) -> Option<Archiving> {
        let checkpoints = needs.checkpoints;
        let is_new = |view| {
            checkpoints.covers([view].into_iter()).is_none()
                && checkpoints.trouble(Subject::View(view)).is_none()
        };
        let (unneeded, grace) = match needs.unneeded_through(|_| true) {
            Some(unneeded) => (unneeded, 0),
            None => (
                needs.unneeded_through(|view| !is_new(view))?,
                rules.points_of_grace,
            ),
        };
        let is_recent = |point: &&Arc<TrimPoint>| point.age(now) < rules.longest_grace_micros;
        let grace = grace.min(self.trim_points.iter().filter(is_recent).count());
        let points = self.trim_points.iter().rev().skip(grace);
        let mut points = points.filter(|point| point.version <= unneeded);
        let (point, streams, held) = points.find_map(|point| {
            let held = needs.held_before(point, |_| true);
            let streams = self.to_archive(point, catalog, &held, now, rules)?;
            Some((point.clone(), streams, held))
        })?;
        // A view that holds everything may need records from the future that only the old origin has.
        let has_work = !streams.is_empty() || held.values().any(|after| *after == 0);
        Some(Archiving {
            version: cut.version,
            point,
            written: (!has_work && self.archives.is_empty()).then(Vec::new),
            streams,
            held,
            step_bytes: self.step_bytes,
            awaited: None,
        })
    }

    /// The streams that would have to be archived for the origin to move to `point` now, or `None`
    /// if the move is not worth that.
    fn to_archive(
        &self,
        point: &TrimPoint,
        catalog: &Catalog,
        held: &BTreeMap<u64, Version>,
        now: i64,
        rules: &Rules,
    ) -> Option<BTreeSet<u64>> {
        let (mut kept, mut kept_values, mut freed_values) = (BTreeSet::new(), 0_u64, 0_u64);
        let mut frees_a_stream = false;
        for stream in catalog.streams() {
            let before = |point: &TrimPoint| point.records.get(&stream.id).copied().unwrap_or(0);
            let records = before(point).abs_diff(self.origin.as_deref().map_or(0, before));
            let values = records.saturating_mul(stream.columns.len() as u64);
            if point.has_expired(stream, now) && !held.contains_key(&stream.id) {
                freed_values = freed_values.saturating_add(values);
                frees_a_stream |= records > 0 && stream.table.is_none();
            } else if records > 0 {
                kept.insert(stream.id);
                kept_values = kept_values.saturating_add(values);
            }
        }
        // A whole log can rebuild anything, and `skewproof reference` can read it. That is not given
        // up for a few records of tables, on which nobody has set a retention.
        if !frees_a_stream && (1..rules.few_values).contains(&freed_values) {
            return None;
        }
        let is_worth_it = freed_values > 0 && kept_values <= freed_values.max(rules.few_values);
        // A move that has failed was worth making, and still is if the streams that it frees have been dropped.
        let frees_dropped = self.step_bytes.is_some()
            && (point.records.keys()).any(|id| catalog.streams().all(|it| it.id != *id));
        (kept.is_empty() || is_worth_it || frees_dropped).then_some(kept)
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
        (Retention::default().to_archive(
            &point,
            &catalog,
            &BTreeMap::new(),
            60 * SECOND,
            &Rules::default(),
        ))
        .map(Vec::from_iter)
    }

    #[test]
    fn records_are_archived_if_they_are_few_or_as_many_are_freed() {
        let many = 10 * Rules::default().few_values;
        assert_eq!(to_archive([0, 0, many, many]), Some(vec![]));
        assert_eq!(to_archive([5, 5, 1, 0]), Some(vec![1, 2]));
        assert_eq!(to_archive([0, many, many, 0]), Some(vec![2]));
        assert_eq!(to_archive([0, many, many / 2, 0]), None);
        assert_eq!(to_archive([5, 5, 0, 0]), None);
    }

    #[test]
    fn tables_alone_trim_the_log_only_once_they_have_many_records() {
        assert_eq!(to_archive([5, 0, 0, 1000]), None);
        assert_eq!(
            to_archive([5, 0, 0, Rules::default().few_values]),
            Some(vec![1])
        );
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
            state.share(Default::default());
            view.map(|view| view.id)
        };
        define(
            &mut state,
            "CREATE STREAM s (a INT) WITH (retention = '1 ms')",
        );
        let saved = Arc::new(ViewCheckpoint {
            saved_by: None,
            plan: Arc::default(),
            manifests: Vec::new(),
            attachable: Default::default(),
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
                input_bytes: BTreeMap::new(),
                outlasting: BTreeSet::new(),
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
                unchanged: Default::default(),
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
            state.advance_origin(&cut);
            // The two newest views have yet to get both their checkpoints.
            let mut new = starts.values().rev().take(2);
            assert!(new.all(|start| state.retention.origin_version() <= *start));
        }
        state.retention.origin_version()
    }

    #[test]
    fn a_retention_that_is_shortened_to_any_length_finds_a_trim_point_of_about_that_age() {
        let (mut catalog, mut retention) = (Catalog::default(), Retention::default());
        (catalog.apply("CREATE STREAM s (a INT) WITH (retention = '1 day')")).unwrap();
        let day = 86_400 * SECOND;
        for time in (0..=day).step_by(10_000_000) {
            retention.note(&Checkpoint::default(), &catalog, &Rules::current(), time);
        }
        for pair in retention.trim_points.windows(2) {
            let (gap, age) = (pair[0].age(pair[1].time_micros), pair[1].age(day));
            assert!(
                gap <= (age * 2 / 3).clamp(10 * SECOND, day / 7),
                "{gap} at {age}"
            );
        }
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
                input_bytes: BTreeMap::new(),
                outlasting: BTreeSet::new(),
                views: BTreeMap::new(),
            };
            retention.note(
                &checkpoint,
                &catalog,
                &Rules::default(),
                version.cast_signed() * SECOND,
            );
        }
        let points = retention.trim_points;
        assert_eq!(points.len(), Rules::default().max_trim_points);
        assert!(
            points
                .windows(2)
                .all(|it| it[1].version - it[0].version < 100)
        );
    }
}

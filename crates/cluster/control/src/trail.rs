//! Keeps what it takes to *retrace* the versions that some sink has not saved: to work them out again,
//! one by one, after the cells that had them are gone.
//!
//! A view at a version is a function of the version's prefix of the log, its time and its tables' eras. The
//! *trail* has those for each such version. Besides that, each view keeps a checkpoint from before them, and
//! the log is not trimmed past it.
//!
//! Rows that a router has deferred and lost are routed again from the trail too. That starts from the logged
//! duplicate filters, which stay behind those rows, and so it needs no checkpoint.
//!
//! **Invariant:** the trail is bounded, and a sink that has fallen off its end keeps nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checkpoints::KEPT;
use crate::{
    Checkpoint, ControlState, Cut, Deployment, Hold, Layout, Position, Stride, Subject, Version,
    ViewId,
};

const MIN_FOOTSTEPS: usize = 64;
const MAX_FOOTSTEPS: usize = 16 << 10;
/// A longer time between two versions is an outage, and does not count as uptime.
const LONGEST_STEP_MICROS: i64 = 1_000_000;

/// Consecutive versions, up to the newest.
pub(crate) type Trail = imbl::Vector<Arc<Footstep>>;

/// What the trail keeps of one cut.
#[derive(Serialize, Deserialize)]
pub struct Footstep {
    /// Its version.
    pub version: Version,
    /// Its time.
    pub time_micros: i64,
    /// Which views took it.
    pub stride: Arc<Stride>,
    /// Whether it has any entry that the version before lacks.
    pub has_input: bool,
    positions: Vec<Position>,
    eras: BTreeMap<ViewId, i64>,
    uptime_micros: i64,
    /// Its running time, unless format 27 has stored it.
    #[serde(default)]
    clock_micros: Option<i64>,
    /// Both times of the version before, which may have left the trail.
    #[serde(default)]
    times_before: Option<(i64, i64)>,
}

impl Footstep {
    /// The prefix of `partition` that it holds.
    pub fn position(&self, partition: u32) -> Position {
        (self.positions.get(partition as usize).copied()).unwrap_or_default()
    }

    /// As much of its cut as it takes to route rows.
    pub fn cut(&self) -> Cut {
        let hold = Hold {
            eras: self.eras.clone(),
            stride: self.stride.clone(),
            ..Hold::default()
        };
        Cut {
            version: self.version,
            time_micros: self.time_micros,
            hold,
            ..Cut::default()
        }
    }

    /// The era of its records, if `view` is a table's.
    pub fn era_of(&self, view: ViewId) -> i64 {
        (self.eras.get(&view).copied()).unwrap_or(skewproof_query::Table::FIRST_ERA)
    }
}

impl Layout {
    /// The deployment with this id and all that it reads, each after its sources.
    pub fn with_sources(&self, view: ViewId) -> Vec<&Deployment> {
        let Some(own) = self.views.get(&view) else {
            return Vec::new();
        };
        Vec::from_iter(self.all_sources(own).into_iter().rev().chain([own]))
    }
}

impl ControlState {
    /// The trail's record of `version`, if it has one.
    pub fn footstep(&self, version: Version) -> Option<&Arc<Footstep>> {
        let place = version.checked_sub(self.trail.front()?.version)?;
        self.trail.get(place.try_into().ok()?)
    }

    /// The time and the running time of a version that is on the trail, or just before it.
    pub fn times_at(&self, version: Version) -> Option<(i64, i64)> {
        let Some(step) = self.footstep(version) else {
            return self.footstep(version.checked_add(1)?)?.times_before;
        };
        let by_age = || self.clock_micros - (self.next_time_micros() - step.time_micros).max(0);
        Some((step.time_micros, step.clock_micros.unwrap_or_else(by_age)))
    }

    /// The checkpoint from which `view` is retraced, to begin at `version`.
    pub fn checkpoint_before(&self, view: ViewId, version: Version) -> Option<&Arc<Checkpoint>> {
        let is_before = |it: &&Arc<Checkpoint>| it.version <= version;
        (self.checkpoints.to_restore(view).rfind(is_before))
            .or_else(|| self.checkpoints.of(Subject::View(view)).rfind(is_before))
    }

    /// Whether the checkpoints of `view` may lack records, because the versions' time has fallen.
    pub fn has_been_rewound(&self, view: ViewId) -> bool {
        self.time.gaps.contains_key(&view)
    }

    /// See [`Cut::owed_after`].
    pub fn owed_after(&self) -> Option<Version> {
        self.cuts.back()?.owed_after
    }

    /// The last full version before `from`, if the rows of `view` can be routed again from there.
    pub fn start_of_rerouting(&self, view: &Deployment, from: Version) -> Option<&Arc<Footstep>> {
        view.grid_at(from)?;
        let start = self.footstep(from.checked_sub(1 + self.footstep(from)?.stride.skipped)?)?;
        let has_filter = |partition| match self.logged_filters.of(partition) {
            Some(filter) => filter.offset() <= start.position(partition).offset,
            None => self.retention.first_kept(partition) == 0,
        };
        (0..self.input_partitions()?)
            .all(has_filter)
            .then_some(start)
    }

    /// Adds the next cut to the trail, and forgets what nobody can use.
    pub(crate) fn extend_trail(&mut self, cut: &Cut) {
        if self.sinks.is_empty() && cut.owed_after.is_none() {
            return self.trail.clear();
        }
        self.begin_sinks(cut.version);
        let uptime_micros = self.trail.back().map_or(0, |last| {
            let step = cut.time_micros.saturating_sub(last.time_micros);
            (last.uptime_micros).saturating_add(step.clamp(0, LONGEST_STEP_MICROS))
        });
        let start = self.trail.front().map_or(cut.version, |it| it.version);
        let times_before = self.trail.back().and_then(|it| self.times_at(it.version));
        self.trail.push_back(Arc::new(Footstep {
            version: cut.version,
            time_micros: cut.time_micros,
            stride: cut.hold.stride.clone(),
            has_input: (self.cuts.back()).is_none_or(|last| last.positions != cut.positions),
            positions: cut.positions.clone(),
            eras: cut.hold.eras.clone(),
            uptime_micros,
            clock_micros: Some(self.clock_micros),
            times_before,
        }));
        let reached = self.sinks.values().flat_map(|it| [it.saved, it.read]);
        let owed = (cut.owed_after).map(|it| it.saturating_sub(self.rules.max_skipped + 1));
        let spent = reached
            .filter(|it| it.saturating_add(1) >= start)
            .chain(owed)
            .min();
        while self.trail.len() > MIN_FOOTSTEPS
            && let Some(oldest) = self.trail.front()
            && (spent.is_none_or(|it| oldest.version <= it)
                || self.trail.len() > MAX_FOOTSTEPS
                || oldest.uptime_micros
                    < uptime_micros.saturating_sub(self.rules.longest_trail_micros))
        {
            self.trail.pop_front();
        }
    }

    /// Each deployment that some sink may have to retrace, with the first version that it would.
    fn retraceable(&self, before: Version) -> BTreeSet<(ViewId, Version)> {
        let mut providers = BTreeSet::new();
        for place in self.sinks.values() {
            let next = place.saved.saturating_add(1);
            if next < before && self.footstep(next).is_some() {
                providers.extend(place.providers.iter().map(|it| (*it, next)));
            }
        }
        let with_sources = |(provider, next)| {
            (self.layout.with_sources(provider).into_iter()).map(move |it| (it.view.id, next))
        };
        providers.into_iter().flat_map(with_sources).collect()
    }

    /// The checkpoints that sinks may need, though there are newer ones. A view that has replaced another may have
    /// none from before its sink's place. The sink will still come to its versions, so it keeps its oldest.
    pub(crate) fn checkpoints_for_sinks(&self) -> impl Iterator<Item = (ViewId, Version)> {
        let newest = self.checkpoints.newest_version(Subject::Partitions);
        let pin = |(view, next)| {
            let oldest = (self.checkpoints.of(Subject::View(view)).next())
                .filter(|_| self.rules.pins_for_successors);
            Some((view, self.checkpoint_before(view, next).or(oldest)?.version))
        };
        self.retraceable(newest.unwrap_or(0))
            .into_iter()
            .filter_map(pin)
    }

    /// Whether some sink may need input that no recovery would.
    pub(crate) fn do_sinks_hold_input(&self) -> bool {
        let fallback =
            |subject| (self.checkpoints.of(subject).nth_back(KEPT - 1)).map(|it| it.version);
        let behind = self.retraceable(fallback(Subject::Partitions).unwrap_or(0));
        (behind.into_iter()).any(|(view, next)| fallback(Subject::View(view)) > Some(next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CheckpointChange, Command, Rules, ViewCheckpoint};

    /// The checkpoint from which a view can be retraced at its first version, after its sink has stayed before that.
    fn kept_for_a_sink_that_is_behind(rules: Rules) -> Option<Version> {
        const FIRST: Version = 10;
        let mut state = ControlState::default();
        state.rules = rules;
        for sql in [
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW v AS SELECT k FROM s",
            "CREATE SINK pager FROM v WITH (webhook = 'http://localhost/')",
        ] {
            let Command::Define(definitions) = state.compile(sql) else {
                unreachable!("it is a definition");
            };
            state.define(definitions).unwrap();
        }
        let view = state.catalog.view("v").unwrap().id;
        let saved = Arc::new(ViewCheckpoint {
            saved_by: None,
            plan: Arc::default(),
            manifests: Vec::new(),
            attachable: BTreeSet::new(),
            bytes: 0,
        });
        for version in 1..2 * FIRST {
            state.extend_trail(&Cut {
                version,
                ..Cut::default()
            });
            let views = BTreeMap::from_iter((version >= FIRST).then(|| (view, saved.clone())));
            state.change_checkpoints(CheckpointChange::Complete {
                checkpoint: Checkpoint {
                    version,
                    views,
                    ..Checkpoint::default()
                },
                unchanged: crate::Unchanged::default(),
                failures: BTreeMap::new(),
            });
        }
        Some(state.checkpoint_before(view, FIRST)?.version)
    }

    #[test]
    fn a_successor_keeps_a_checkpoint_for_a_sink_that_has_yet_to_reach_it_except_in_format_27() {
        assert_eq!(kept_for_a_sink_that_is_behind(Rules::current()), Some(10));
        assert_eq!(kept_for_a_sink_that_is_behind(Rules::default()), None);
    }

    /// A known issue. See journal/bug-retracing-given-up.md.
    #[test]
    #[should_panic(expected = "the sink has a gap")]
    fn a_sink_that_is_six_minutes_behind_can_still_retrace_every_version() {
        let mut state = ControlState::default();
        Arc::make_mut(&mut state.sinks).entry(1).or_default();
        for version in 1..=360 {
            state.extend_trail(&Cut {
                version,
                time_micros: version.cast_signed() * LONGEST_STEP_MICROS,
                ..Cut::default()
            });
            let is_kept = state.footstep(1).is_some();
            assert!(is_kept || version > 300, "it lasts five minutes");
        }
        assert!(state.footstep(1).is_some(), "the sink has a gap");
    }
}

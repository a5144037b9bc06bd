//! A suspended view can always be built again, whatever happens to retentions, heirs and sharing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skewproof_query::View;

use crate::lifecycle::Event;
use crate::rewind::longest_range_micros;
use crate::{
    Checkpoint, CheckpointChange, Command, ControlState, Cut, Definition, Family, Format,
    LagChange, NewInstance, Provider, Rules, SHARED_IDS, Subject, Version, ViewCheckpoint, ViewId,
    timing,
};

const SECOND: i64 = 1_000_000;
const MAY_WAIT: i64 = timing::REBUILD_MAY_WAIT.as_micros() as i64;
const STREAM: u64 = 1;

/// A control state, and a model of what its leader and routers would do.
#[derive(Default)]
struct World {
    state: ControlState,
    /// Each record's version and date.
    records: Vec<(Version, i64)>,
    /// For each archived segment, the version and time of its end, and the version that wrote it.
    segments: Vec<(Version, i64, Version)>,
    gone_through: Version,
    /// What the routers have reported for the running attempt.
    attempt: Checkpoint,
    leaving: BTreeMap<ViewId, i64>,
}

impl World {
    fn new(options: &str) -> Self {
        let mut world = Self::default();
        world.state.rules = Rules::current();
        world.run(&format!("CREATE STREAM s (k INT, at BIGINT) {options}"));
        world.run("CREATE STREAM noise (n INT) WITH (retention = '1 second')");
        world.tick();
        world
    }

    fn define(&mut self, sql: &str, edit: impl FnOnce(&mut Definition, &ControlState)) {
        let Command::Define(mut definitions) = self.state.compile(sql) else {
            unreachable!("it is a definition");
        };
        let alone = self.state.defined(definitions.statements.clone()).unwrap();
        edit(&mut definitions.statements[0], &alone);
        self.state.define(definitions).unwrap();
    }

    fn run(&mut self, sql: &str) {
        self.define(sql, |_, _| ());
    }

    fn view_sql(&self, seconds: i64) -> (ViewId, String) {
        let id = self.state.catalog.last_id + 1;
        let range = format!("to_timestamp(at) > now() - INTERVAL '{seconds} seconds'");
        let query = format!("SELECT count(*) FROM s WHERE k = 1 AND {range}");
        (id, format!("CREATE MATERIALIZED VIEW v{id} AS {query}"))
    }

    fn create(&mut self, seconds: i64, donor: Option<ViewId>) -> ViewId {
        let (id, sql) = self.view_sql(seconds);
        let donor = donor.map(|it| self.state.donor(it).unwrap().view.id);
        self.define(&sql, |it, _| it.heirs.extend(donor.map(|it| (id, it))));
        id
    }

    /// Creates a view like `peer`, with a new shared view for both.
    fn share_with(&mut self, peer: ViewId) {
        let (id, sql) = self.view_sql(self.range(peer) / SECOND);
        let instance = |view: &View, provider| {
            let (template, constants) = view.template().unwrap();
            NewInstance {
                view: view.id,
                family: Family::New(template),
                constants,
                can_inherit: true,
                provider,
            }
        };
        let new = Some(instance(
            &self.state.layout.views[&peer].view,
            Provider::Own,
        ));
        (self.state).share(crate::SharingChange {
            new,
            ..Default::default()
        });
        self.define(&sql, |definition, alone| {
            let view = &alone.layout.views[&id].view;
            let shared = Arc::new(View {
                id: SHARED_IDS + id,
                ..view.shared(&[0], std::iter::empty()).unwrap()
            });
            let (options, peers) = (Default::default(), vec![peer]);
            definition.sharing.new = Some(instance(
                view,
                Provider::New {
                    shared,
                    options,
                    peers,
                },
            ));
        });
    }

    fn range(&self, view: ViewId) -> i64 {
        longest_range_micros(&self.state.provider(view).unwrap().view).unwrap()
    }

    fn suspend(&mut self, view: ViewId) {
        (self.state).change_lag(view, LagChange::Suspend("it is large".into()));
    }

    fn send(&mut self, seconds_ahead: i64) {
        let date = self.state.clock_micros + seconds_ahead * SECOND;
        self.records.push((self.state.head() + 1, date));
    }

    /// Cuts a version a second later, and does the archiving that it asks for.
    fn tick(&mut self) {
        let state = &mut self.state;
        state.clock_micros += SECOND;
        let cut = Cut {
            version: state.head() + 1,
            time_micros: state.clock_micros,
            ..Cut::default()
        };
        let (task, origin) = (
            state.retention.archiving.clone(),
            state.retention.origin_version(),
        );
        state.change_providers();
        state.advance_origin(&cut);
        state.cuts.push_back(Arc::new(cut));
        if let Some(next) = &state.retention.archiving {
            let any_blob = Format(0).decode(&[0; 8]).unwrap();
            state.change_checkpoints(CheckpointChange::Archived(next.version, vec![any_blob]));
        }
        let Some(point) = (state.retention.origin.as_ref()).filter(|it| Some(it.version) != origin)
        else {
            return;
        };
        let (written, held) =
            task.map_or((0, None), |it| (it.version, it.held.get(&STREAM).copied()));
        let retention = state.catalog.streams["s"].retention_micros;
        self.segments
            .push((point.version, point.time_micros, written));
        for &(end, time, written) in &self.segments {
            if retention.is_some_and(|it| time + it < state.clock_micros)
                && held.is_none_or(|it| written <= it)
            {
                self.gone_through = self.gone_through.max(end);
            }
        }
    }

    fn begin_checkpoint(&mut self) {
        self.tick();
        let (state, now) = (&self.state, self.state.clock_micros);
        let is_outlasting = |view: &&Arc<View>| {
            let retention = view.logged_streams().find_map(|it| it.retention_micros);
            let stays = |it: i64| {
                (self.records.iter())
                    .any(|(_, date)| date + self.range(view.id) > now + MAY_WAIT + it)
            };
            !view.could_hold_input() && retention.is_some_and(stays)
        };
        let latest = self.records.iter().map(|(_, date)| *date).max();
        let leave_at = |id| latest.map_or(now, |it| now.max(it + self.range(id)));
        let moving = state.views_with_moving_pins();
        let leaving = moving.map(|it| (it.id, leave_at(it.id))).collect();
        let views = state.layout.named().map(|it| &it.view);
        let count = self.records.len() as u64;
        self.attempt = Checkpoint {
            version: state.head(),
            time_micros: now,
            records: [(STREAM, count), (STREAM + 1, state.head())].into(),
            input_bytes: [(STREAM, count)].into(),
            outlasting: views.filter(is_outlasting).map(|it| it.id).collect(),
            ..Checkpoint::default()
        };
        let saved = Arc::new(ViewCheckpoint {
            saved_by: None,
            plan: Arc::default(),
            manifests: Vec::new(),
            attachable: BTreeSet::new(),
            bytes: 0,
        });
        let built = state
            .layout
            .named()
            .filter(|it| it.lifecycle.is_active() && it.view.id < SHARED_IDS);
        self.leaving = leaving;
        self.attempt.views = built.map(|it| (it.view.id, saved.clone())).collect();
        self.state.checkpoint_attempt = state.cuts.back().cloned().zip(Some(state.layout.clone()));
    }

    fn end_checkpoint(&mut self) {
        let (state, mut checkpoint) = (&mut self.state, std::mem::take(&mut self.attempt));
        if state.checkpoint_attempt.is_none() {
            return;
        }
        let earlier = state.checkpoints.newest(Subject::Partitions).into_iter();
        let earlier = earlier.flat_map(|it| &it.outlasting);
        (checkpoint.outlasting).extend(earlier.filter(|id| !checkpoint.views.contains_key(id)));
        let version = checkpoint.version;
        state.change_checkpoints(CheckpointChange::Complete {
            checkpoint,
            unchanged: Default::default(),
            failures: BTreeMap::new(),
        });
        let leaving = std::mem::take(&mut self.leaving);
        state.change_checkpoints(CheckpointChange::Leaving(version, leaving));
        state.change_checkpoints(CheckpointChange::Verify(version));
    }

    fn checkpoints(&mut self, count: usize) {
        for _ in 0..count {
            self.begin_checkpoint();
            self.end_checkpoint();
        }
    }

    /// Whether a record after version `saved` is gone, which a range this long would have at `time`.
    fn lacks(&self, saved: Version, range: i64, time: i64) -> bool {
        let gone = saved + 1..=self.gone_through;
        (self.records.iter()).any(|(version, date)| gone.contains(version) && date + range > time)
    }

    fn is_lost(&self, view: ViewId) -> bool {
        let provider = self.state.provider(view).unwrap().view.id;
        let saved = self
            .state
            .checkpoints
            .newest_version(Subject::View(provider));
        self.lacks(
            saved.unwrap_or(0),
            self.range(provider),
            self.state.clock_micros,
        )
    }

    fn drop_view(&mut self, view: ViewId) {
        self.run(&format!("DROP MATERIALIZED VIEW v{view}"));
    }

    /// There is only one `view`, since what another held would hide its loss.
    fn take_drawn_step(&mut self, draw: &mut StdRng, view: &mut ViewId) {
        let seconds = *[0, 2, 10, 60].choose(draw).unwrap();
        let shared = self
            .state
            .layout
            .views
            .keys()
            .find(|it| **it > SHARED_IDS)
            .copied();
        match (draw.random_range(0..20), shared) {
            (0, _) => self.run(&format!(
                "ALTER STREAM s SET (retention = '{} seconds')",
                seconds + 3
            )),
            (1, _) if seconds * SECOND <= self.range(*view) => {
                let heir = self.create(seconds, Some(*view));
                self.drop_view(std::mem::replace(view, heir));
            }
            (2, _) if !self.state.instances().contains_key(view) => self.share_with(*view),
            (3, Some(shared)) => {
                (self.state).drop_cells(shared, "", Event::Fail("it cannot be built".into()));
                self.state.change_providers();
            }
            (3..6, _) => self.suspend(*view),
            (6, _) => self.state.resume(*view),
            (7..10, _) => self.send(*[0, 0, 0, 20, 1000].choose(draw).unwrap()),
            (10, _) => self.begin_checkpoint(),
            (11, _) => self.end_checkpoint(),
            (12..16, _) => self.checkpoints(1),
            _ => self.tick(),
        }
    }
}

/// The drawn runs that lose their view under these rules, and how many of all trim some input.
fn losses(rules: Rules) -> (Vec<u64>, usize) {
    let (mut seeds, mut trimmed) = (Vec::new(), 0);
    for seed in 0..500 {
        let (mut draw, mut world) = (StdRng::seed_from_u64(seed), World::new(""));
        world.state.rules = rules;
        let mut view = world.create([0, 10, 60][seed as usize % 3], None);
        let is_lost = (0..150).any(|_| {
            world.take_drawn_step(&mut draw, &mut view);
            world.is_lost(view)
        });
        seeds.extend(is_lost.then_some(seed));
        trimmed += usize::from(world.gone_through > 0);
    }
    (seeds, trimmed)
}

#[test]
fn no_view_is_lost_by_drawn_suspensions_retentions_heirs_and_shared_views() {
    let (seeds, trimmed) = losses(Rules::current());
    assert!(seeds.is_empty(), "these seeds lose a view: {seeds:?}");
    assert!(trimmed > 250, "only {trimmed} runs trimmed anything");
}

#[test]
fn the_same_draws_lose_views_under_the_rules_of_earlier_logs() {
    assert!(!losses(Rules::default()).0.is_empty());
}

#[test]
fn the_same_draws_lose_views_under_forecasts() {
    let (has_pins, current) = (false, Rules::current());
    assert!(
        !losses(Rules {
            has_pins,
            ..current
        })
        .0
        .is_empty()
    );
}

#[test]
fn a_view_that_was_never_saved_holds_a_record_from_the_future_until_it_has_left() {
    let mut world = World::new("WITH (retention = '40 seconds')");
    world.send(75);
    world.checkpoints(30);
    let view = world.create(1, None);
    world.suspend(view);
    for _ in 0..60 {
        world.checkpoints(1);
        assert!(!world.is_lost(view));
    }
    assert!(world.gone_through >= world.records[0].0);
}

#[test]
fn a_producer_with_a_fast_clock_delays_trimming_only_by_its_lead() {
    let mut world = World::new("WITH (retention = '16 seconds')");
    let view = world.create(16, None);
    world.checkpoints(3);
    world.suspend(view);
    for _ in 0..200 {
        world.send(4);
        world.checkpoints(1);
        assert!(!world.is_lost(view));
    }
    assert!(world.gone_through + 30 > world.state.head());
}

#[test]
fn a_first_retention_takes_nothing_that_a_suspended_view_needs() {
    let mut world = World::new("");
    let view = world.create(0, None);
    world.checkpoints(2);
    world.suspend(view);
    world.send(1000);
    world.checkpoints(10);
    world.run("ALTER STREAM s SET (retention = '2 seconds')");
    (0..5).for_each(|_| world.tick());
    world.checkpoints(10);
    assert!(!world.is_lost(view));
}

#[test]
fn a_suspended_view_that_needs_nothing_old_holds_for_one_range_after_a_shorter_retention() {
    let mut world = World::new("WITH (retention = '1 day')");
    let view = world.create(2, None);
    world.suspend(view);
    world.send(0);
    world.checkpoints(40);
    world.run("ALTER STREAM s SET (retention = '30 seconds')");
    (0..3).for_each(|_| world.tick());
    assert!(world.state.awaits_pin_report());
    world.checkpoints(6);
    assert!(!world.state.awaits_pin_report() && world.gone_through > 0);
}

#[test]
fn a_suspended_view_keeps_its_checkpoint_until_its_trimmed_records_have_left() {
    let mut world = World::new("WITH (retention = '40 seconds')");
    let view = world.create(0, None);
    world.send(88);
    world.checkpoints(50);
    world.suspend(view);
    for _ in 0..50 {
        world.checkpoints(1);
        assert!(!world.is_lost(view));
    }
    assert!(
        world
            .state
            .checkpoints
            .newest(Subject::View(view))
            .is_none()
    );
}

#[test]
fn a_shorter_retention_on_an_idle_cluster_releases_no_view_early() {
    let mut world = World::new("");
    let view = world.create(20, None);
    world.send(37);
    world.suspend(view);
    world.checkpoints(15);
    world.run("ALTER STREAM s SET (retention = '21 seconds')");
    (0..22).for_each(|_| world.tick());
    world.checkpoints(8);
    assert!(!world.is_lost(view));
}

#[test]
fn a_suspended_view_stays_with_its_checkpoints_until_a_shared_view_is_built() {
    let mut world = World::new("WITH (retention = '1 second')");
    let view = world.create(60, None);
    world.send(0);
    world.checkpoints(8);
    world.suspend(view);
    world.share_with(view);
    world.checkpoints(3);
    assert!(world.gone_through > 0 && !world.is_lost(view));
}

#[test]
fn input_that_was_trimmed_before_a_view_began_to_hold_is_not_counted() {
    let mut world = World::new("WITH (retention = '3 seconds')");
    let view = world.create(2, None);
    let start = world.state.start_of(&world.state.layout.views[&view]);
    (world.state.edit_layout().views).edit(view, |it| it.start = Some(start));
    world.suspend(view);
    (0..100).for_each(|_| world.send(0));
    world.checkpoints(10);
    world.send(1000);
    world.checkpoints(1);
    assert_eq!(
        world
            .state
            .unsaved_input_bytes(&world.state.layout.views[&view]),
        1
    );
}

#[test]
fn nothing_is_trimmed_while_the_store_cannot_be_checked() {
    let mut world = World::new("WITH (retention = '1 second')");
    world
        .state
        .change_checkpoints(CheckpointChange::StoreUnchecked(true));
    world.checkpoints(10);
    assert_eq!(world.state.retention.origin_version(), None);
    world
        .state
        .change_checkpoints(CheckpointChange::StoreUnchecked(false));
    world.tick();
    assert!(world.state.retention.origin.is_some());
}

#[test]
fn a_view_that_starts_after_an_archive_was_lost_says_that_it_lacks_records() {
    let mut world = World::new("");
    world.send(0);
    world.checkpoints(10);
    world
        .run("CREATE MATERIALIZED VIEW late WITH (history = 'retained') AS SELECT count(*) FROM s");
    let since = |state: &ControlState| {
        let mut late = state.layout.views[&state.catalog.last_id].clone();
        late.start = Some(state.start_of(&late));
        state.history_from_micros(&late)
    };
    assert_eq!(since(&world.state), None);
    world
        .state
        .change_checkpoints(CheckpointChange::ArchiveDamaged);
    assert!(since(&world.state) > Some(world.records[0].1));
}

#[test]
fn a_views_history_begins_no_earlier_for_a_pause_in_the_versions() {
    let mut world = World::new("WITH (retention = '3 seconds')");
    world.send(0);
    world.checkpoints(10);
    world
        .run("CREATE MATERIALIZED VIEW late WITH (history = 'retained') AS SELECT count(*) FROM s");
    let since = |state: &ControlState| {
        let late = &state.layout.views[&state.catalog.last_id];
        state.start_of(late).complete_since_micros.unwrap()
    };
    let before = since(&world.state);
    world.state.clock_micros += 60 * SECOND;
    assert!(since(&world.state) >= before);
}

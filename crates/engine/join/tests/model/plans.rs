//! Histories with deletions and ranges, in cells that keep moving to arbitrary plans.
//!
//! A build takes live versions at once and its history over the next few, so deletions often come
//! first. The history is either the old cells' rows, or an incremental checkpoint and a replay.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::prelude::*;
use skewproof_hypercube::{JoinGraph, Plan, Routes, Transfer};
use skewproof_join::{
    Cell, HeavyPolicy, Inputs, MovedKeys, Program, Shedding, cells_to_rebuild, join_graph,
};
use skewproof_query::Value;

use crate::naive::Answer;
use crate::signed::{Churn, mixed};
use crate::{draw, heavy, ranges, ranked, read_all};

/// Encoded rows of an alias, for a cell.
type Parcel = (usize, usize, Vec<u8>);

/// A plan and its cells. A build has none where the old cell is repartitioned in place.
struct Grid {
    plan: Plan,
    cells: Vec<Option<Cell>>,
}

struct Build {
    grid: Grid,
    history: Vec<Parcel>,
    /// What the cells that are kept will gain.
    gained: Vec<Parcel>,
    /// What they will lose.
    shed: BTreeMap<usize, Shedding>,
}

/// Each cell's own rows by page, and how many inputs they cover.
#[derive(Default)]
struct Checkpoint {
    pages: BTreeMap<(usize, usize, u32), Vec<Parcel>>,
    inputs: usize,
    /// Its version, unless the plan has changed since.
    base: Option<u64>,
}

struct Cluster {
    rng: StdRng,
    program: Arc<Program>,
    graph: JoinGraph,
    policy: HeavyPolicy,
    grid: Grid,
    build: Option<Build>,
    checkpoint: Checkpoint,
}

impl Grid {
    fn insert(&mut self, (cell, alias, bytes): &Parcel) {
        let cell = self.cells[*cell].as_mut().expect("a cell");
        (cell.insert_encoded(*alias, &[bytes])).expect("its own bytes");
    }
}

impl Cluster {
    fn new(program: Arc<Program>, policy: HeavyPolicy, seed: u64) -> Self {
        let cells = vec![Some(Cell::with_policy(Arc::clone(&program), policy))];
        let plan = Plan::default();
        Self {
            rng: StdRng::seed_from_u64(seed),
            graph: join_graph(program.view()),
            grid: Grid { plan, cells },
            build: None,
            checkpoint: Checkpoint::default(),
            program,
            policy,
        }
    }

    fn fingerprints(&self, inputs: &Inputs) -> Vec<Vec<u64>> {
        let (variables, seed) = (
            &self.graph.aliases[inputs.alias()],
            &self.program.view().seed,
        );
        (variables.iter().map(|&it| inputs.fingerprints(it, seed))).collect()
    }

    fn route(&self, inputs: &Inputs, plan: &Plan) -> Vec<Vec<u32>> {
        let (mut rows, prints) = (vec![Vec::new(); plan.cells()], self.fingerprints(inputs));
        Routes::new(&self.graph, plan).route(inputs.alias(), inputs.len(), &prints, &mut rows);
        rows
    }

    /// The parcels that old cell `source` must send to the cells of `plan`.
    fn hand_over(&self, inputs: &Inputs, source: usize, plan: &Plan) -> Vec<Parcel> {
        let is_beside = self.grid.plan.has_shape_of(plan);
        let beside = Vec::from_iter((0..plan.cells()).map(|cell| is_beside.then_some(cell)));
        let transfer = Transfer::new(&self.graph, &self.grid.plan, plan, source, &beside);
        let (mut rows, prints) = (vec![Vec::new(); plan.cells()], self.fingerprints(inputs));
        transfer.route(inputs.alias(), inputs.len(), &prints, &mut rows);
        parcels(inputs, &rows)
    }

    fn feed(&mut self, inputs: &Inputs) {
        let had = self.route(inputs, &self.grid.plan);
        (parcels(inputs, &had).iter()).for_each(|parcel| self.grid.insert(parcel));
        let Some(mut build) = self.build.take() else {
            return;
        };
        let mut rows = self.route(inputs, &build.grid.plan);
        for (cell, rows) in rows.iter_mut().enumerate() {
            rows.retain(|row| build.grid.cells[cell].is_some() || !had[cell].contains(row));
        }
        (parcels(inputs, &rows).into_iter()).for_each(|parcel| build.take(parcel));
        self.build = Some(build);
    }

    /// Gives the build some of its history. If that was the last, its plan takes over.
    fn advance_build(&mut self) -> bool {
        let Some(build) = &mut self.build else {
            return false;
        };
        let rest = self.rng.random_range(0..=build.history.len()) * self.rng.random_range(0..2);
        (build.history.split_off(rest).into_iter()).for_each(|parcel| build.take(parcel));
        for (cell, shedding) in build.shed.iter_mut().filter(|_| self.rng.random_bool(0.5)) {
            (self.grid.cells[*cell].as_mut().expect("a cell")).survey(shedding);
        }
        let Some(mut build) = self.build.take_if(|build| build.history.is_empty()) else {
            return false;
        };
        for (cell, old) in build.grid.cells.iter_mut().zip(&mut self.grid.cells) {
            *cell = cell.take().or(old.take());
        }
        for (cell, shedding) in &build.shed {
            (build.grid.cells[*cell].as_mut().expect("a cell")).shed(shedding);
        }
        (build.gained.iter()).for_each(|parcel| build.grid.insert(parcel));
        (self.grid, self.checkpoint.base) = (build.grid, None);
        true
    }

    fn all_cells(&mut self) -> impl Iterator<Item = &mut Cell> {
        let building = self
            .build
            .iter_mut()
            .flat_map(|build| &mut build.grid.cells);
        self.grid.cells.iter_mut().chain(building).flatten()
    }

    fn seal(&mut self, version: u64) {
        for cell in self.all_cells() {
            cell.seal(version);
            cell.retain(version.saturating_sub(1), &[]);
        }
    }

    fn save(&mut self, version: u64, inputs: usize) {
        let mut old = std::mem::take(&mut self.checkpoint);
        for source in 0..self.grid.cells.len() {
            for page in self.grid.cells[source]
                .iter_mut()
                .flat_map(Cell::snapshot)
                .collect::<Vec<_>>()
            {
                let name = (source, page.alias(), page.number());
                let rows = match old.base.is_some_and(|base| page.changed_at() <= base) {
                    true => old.pages.remove(&name).unwrap_or_default(),
                    false => self.owned(&page.inputs(), source),
                };
                self.checkpoint.pages.insert(name, rows);
            }
        }
        (self.checkpoint.base, self.checkpoint.inputs) = (Some(version), inputs);
    }

    /// The rows that no earlier cell holds.
    fn owned(&self, inputs: &Inputs, source: usize) -> Vec<Parcel> {
        let transfer = Transfer::new(
            &self.graph,
            &self.grid.plan,
            &Plan::default(),
            source,
            &[None],
        );
        let (mut rows, prints) = ([Vec::new()], self.fingerprints(inputs));
        transfer.route(inputs.alias(), inputs.len(), &prints, &mut rows);
        parcels(inputs, &rows)
    }

    /// `log` is all the input so far.
    fn start_build(&mut self, log: &[Inputs]) {
        let seed = &self.program.view().seed;
        let likely = Vec::from_iter((0..4).map(|int| Value::Int(int).fingerprint(seed)));
        let plan = match self.rng.random_bool(0.5) {
            true => Plan::arbitrary(&self.graph, self.rng.random(), 6, &likely),
            false => {
                (self.grid.plan).arbitrary_repartition(&self.graph, self.rng.random(), &likely)
            }
        };
        let (disturbed, mut history) = (self.grid.plan.disturbed_by(&plan), Vec::new());
        let is_restored = self.rng.random_bool(0.3);
        let (view, mut shed) = (Arc::clone(self.program.view()), BTreeMap::new());
        let rebuilt = match self.rng.random_bool(0.8) {
            true => cells_to_rebuild(&view, &self.grid.plan, &plan),
            false => disturbed.clone(),
        };
        if is_restored {
            let decode =
                |(_, alias, bytes): &Parcel| self.program.decode(*alias, bytes).expect("saved");
            let saved = Vec::from_iter(self.checkpoint.pages.values().flatten().map(decode));
            for inputs in saved.iter().chain(&log[self.checkpoint.inputs..]) {
                history.extend(parcels(inputs, &self.route(inputs, &plan)));
            }
        } else {
            for source in (0..disturbed.len()).filter(|&cell| disturbed[cell]) {
                let (plans, sheds) = ((&self.grid.plan, &plan), !rebuilt[source]);
                let moved = sheds.then(|| MovedKeys::new(&view, plans, source).expect("some"));
                let cell = self.grid.cells[source].as_mut().expect("a cell");
                let mut pages = cell.snapshot();
                if let Some(moved) = moved {
                    pages = cell.snapshot_for(&moved);
                    pages.retain(|page| moved.may_be_in(page));
                    shed.extend(Shedding::new(&view, plans, source).map(|it| (source, it)));
                }
                for page in pages {
                    let parcels = self.hand_over(&page.inputs(), source, &plan).into_iter();
                    history.extend(parcels.filter(|parcel| !sheds || parcel.0 != source));
                }
            }
        }
        history.shuffle(&mut self.rng);
        let new = |cell| {
            let is_new = is_restored || rebuilt.get(cell) != Some(&false);
            is_new.then(|| Cell::with_policy(Arc::clone(&self.program), self.policy))
        };
        let cells = (0..plan.cells()).map(new).collect();
        let (grid, gained) = (Grid { plan, cells }, Vec::new());
        self.build = Some(Build {
            grid,
            history,
            gained,
            shed,
        });
    }

    /// The parts of every entry merged, and the failed records of the cell that has them all.
    fn read(&self, version: u64) -> Answer {
        let null = Value::Null.fingerprint(&self.program.view().seed);
        let nulls =
            Vec::from_iter((0..self.graph.variables.len()).map(|variable| (variable, null)));
        let (counter, mut answer) = (self.grid.plan.cells_meeting(&nulls), Answer::default());
        for (index, cell) in self.grid.cells.iter().flatten().enumerate() {
            let part = read_all(cell.at(version).expect("retained"));
            for (key, partial) in part.entries {
                let entry = answer.entries.entry(key);
                (entry.and_modify(|held| held.merge(&partial))).or_insert(partial);
            }
            if counter == [index] {
                answer.failed = part.failed;
            }
        }
        ranked::keep_leaders(self.program.view(), &mut answer.entries);
        answer
    }
}

impl Build {
    fn take(&mut self, parcel: Parcel) {
        match self.grid.cells[parcel.0] {
            Some(_) => self.grid.insert(&parcel),
            None => self.gained.push(parcel),
        }
    }
}

fn parcels(inputs: &Inputs, rows: &[Vec<u32>]) -> Vec<Parcel> {
    let parcel = |(cell, rows): (usize, &Vec<u32>)| {
        let mut bytes = Vec::new();
        inputs.encode(rows, &mut bytes);
        (cell, inputs.alias(), bytes)
    };
    let given = rows.iter().enumerate().filter(|(_, rows)| !rows.is_empty());
    given.map(parcel).collect()
}

/// Checks a history whose cells keep moving, and returns how many moves finished.
pub fn play(mut churn: Churn, policy: HeavyPolicy, seed: u64) -> u64 {
    let mut builds = 0;
    let max_records = [10, 6, 4, 3][churn.run.view.aliases.len() - 1];
    let mut cluster = Cluster::new(Arc::clone(churn.run.cell.program()), policy, seed);
    let mut previous = None;
    for version in 1..=12 {
        let first = churn.history.len();
        let now = churn.run.clock.advance(&mut churn.run.rng);
        cluster.all_cells().for_each(|cell| cell.expire(now));
        churn.draw_version(max_records, 3);
        (churn.history[first..].iter()).for_each(|inputs| cluster.feed(inputs));
        let has_moved = cluster.advance_build();
        builds += u64::from(has_moved);
        cluster.seal(version);
        let answer = churn.run.answer();
        assert_eq!(cluster.read(version), answer, "at version {version}");
        if let Some(previous) = previous.replace(answer).filter(|_| !has_moved) {
            assert_eq!(cluster.read(version - 1), previous, "before {version}");
        }
        if cluster.rng.random_bool(0.5) {
            cluster.save(version, churn.history.len());
        }
        if cluster.build.is_none() && cluster.rng.random_bool(0.6) {
            cluster.start_build(&churn.history);
        }
    }
    builds
}

#[test]
fn random_views_with_deletions_and_ranges_agree_with_nested_loops_through_changes_of_plan() {
    let seeds = std::env::var("SEEDS").map_or(3000, |seeds| seeds.parse().expect("a number"));
    let mut builds = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(!seed);
        let select = draw::select(&mut rng, 4);
        println!("seed {seed}: {select}");
        let policy = heavy::policy(&mut rng);
        let churn = if seed % 3 == 0 {
            ranges::churn(rng, &select, 4, policy)
        } else {
            let view = mixed(&mut rng, &select);
            Churn::new(rng, view, policy)
        };
        builds += play(churn, policy, seed);
    }
    assert!(builds > 3 * seeds, "only {builds} builds finished");
}

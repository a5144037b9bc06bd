//! The planner on views that store much which their traffic does not show.

use skewproof_hypercube::{
    CellLoad, JoinGraph, Partitioning, Plan, Planner, Routes, Situation, StoredCell, StoredRows,
    Traffic,
};

const TICK_MS: u64 = 250;
const BYTES_A_ROW: u64 = 100;
/// Each row of the model stands for this many stored rows.
const STEP: u64 = 100;

/// By alias, a column for each variable.
type Rows = [Vec<Vec<u64>>; 3];

fn rows(machines: u64, jobs: u64, usage: impl Iterator<Item = (u64, u64)>) -> Rows {
    let (on, of) = usage.unzip();
    let all = |count: u64| vec![Vec::from_iter(1..=count)];
    [all(machines), all(jobs), vec![on, of]]
}

/// Job 0 on this many machines.
fn large_job(machines: u64) -> Rows {
    rows(0, 0, (0..machines).map(|machine| (machine, 0)))
}

/// Traffic that favours an axis of jobs.
fn small_jobs() -> Rows {
    rows(0, 2000, (1..2000).map(|job| (job, job)))
}

/// A view of machines, jobs and their usage, which follows every proposal at once.
struct View {
    graph: JoinGraph,
    planner: Planner,
    plan: Plan,
    workers: usize,
    stored: Rows,
    limit_rows: Option<u64>,
    /// What the workers report of the cells. Without it, the planner takes the view to be small.
    loads: Vec<CellLoad>,
    now_ms: u64,
    moves: Vec<String>,
}

impl View {
    /// A view whose plan has been fitted to `traffic`, and which stores nothing.
    fn fitted_to(traffic: &Rows, workers: usize) -> View {
        let graph = JoinGraph {
            variables: vec!["machine".into(), "job".into()],
            aliases: vec![vec![0], vec![1], vec![0, 1]],
            grouped: vec![0, 1],
        };
        let mut planner = Planner::new(graph.clone(), Partitioning::SkewAware);
        let mut view = View {
            plan: planner.guess(workers),
            graph,
            planner,
            workers,
            stored: large_job(0),
            limit_rows: None,
            loads: Vec::new(),
            now_ms: 0,
            moves: Vec::new(),
        };
        view.run(20, Some(traffic));
        view.moves.clear();
        view
    }

    /// What each cell gets of `rows`, by alias, as their positions.
    fn route(&self, rows: &Rows) -> Vec<[Vec<u32>; 3]> {
        let routes = Routes::new(&self.graph, &self.plan);
        let by_alias = [0, 1, 2].map(|alias| {
            let mut out = vec![Vec::new(); self.plan.cells()];
            routes.route(alias, rows[alias][0].len(), &rows[alias], &mut out);
            out
        });
        let of_cell = |cell: usize| by_alias.each_ref().map(|out| out[cell].clone());
        (0..self.plan.cells()).map(of_cell).collect()
    }

    fn most_in_a_cell(&self, rows: &Rows) -> u64 {
        let size = |cell: &[Vec<u32>; 3]| cell.iter().map(Vec::len).sum::<usize>() as u64;
        self.route(rows).iter().map(size).max().unwrap_or(0)
    }

    fn fullest(&self) -> u64 {
        self.most_in_a_cell(&self.stored) * STEP
    }

    fn sample(&self, cell: &[Vec<u32>; 3]) -> StoredCell {
        let alias = |(columns, own): (&Vec<Vec<u64>>, &Vec<u32>)| {
            let pick = |column: &Vec<u64>| own.iter().map(|at| column[*at as usize]).collect();
            columns.iter().map(pick).collect()
        };
        StoredCell {
            rows: StoredRows {
                step: STEP,
                aliases: self.stored.iter().zip(cell).map(alias).collect(),
            },
            bytes: cell.iter().map(Vec::len).sum::<usize>() as u64 * STEP * BYTES_A_ROW,
            room_bytes: self.limit_rows.map(|rows| rows * BYTES_A_ROW),
        }
    }

    fn run(&mut self, seconds: u64, traffic: Option<&Rows>) {
        for _ in 0..seconds * 1000 / TICK_MS {
            self.now_ms += TICK_MS;
            let is_refused = self.limit_rows.is_some_and(|limit| self.fullest() >= limit);
            if let Some(rows) = traffic.filter(|_| !is_refused) {
                let mut report = Traffic::new(&self.graph);
                for (alias, columns) in rows.iter().enumerate() {
                    report.observe(alias, columns[0].len(), columns, &|_, _| String::new());
                }
                self.planner.observe(self.now_ms, &report);
            }
            let cells = Vec::from_iter(self.route(&self.stored).iter().map(|it| self.sample(it)));
            (self.planner).observe_stored(&self.plan, &Vec::from_iter(&cells));
            let situation = Situation {
                plan: &self.plan,
                workers: self.workers,
                cells: &self.loads,
            };
            let (planner, now_ms) = (&mut self.planner, self.now_ms);
            let for_memory = is_refused.then(|| planner.propose_for_memory(now_ms, &situation));
            if let Some(next) =
                (for_memory.flatten()).or_else(|| planner.propose(now_ms, &situation))
            {
                assert!(next.plan.suits(&self.graph) && next.plan.cells() <= self.workers);
                self.plan = next.plan;
                self.moves.push(next.reason);
            }
        }
    }
}

/// A view whose large job is spread over four workers, under a planner that never saw it hot.
fn spread_over_four() -> View {
    let mut view = View::fitted_to(&rows(2000, 0, (0..6000).map(|machine| (machine, 0))), 4);
    view.stored = large_job(4000);
    view.planner = Planner::new(view.graph.clone(), Partitioning::SkewAware);
    assert!(view.fullest() < 110_000);
    view
}

#[test]
fn a_quiet_value_stays_spread_when_the_traffic_and_the_workers_change() {
    let mut view = spread_over_four();
    for (workers, most) in [(4, 110_000), (6, 75_000), (8, 60_000), (3, 145_000)] {
        view.workers = workers;
        view.run(90, Some(&small_jobs()));
        assert_eq!(view.plan.cells(), workers);
        assert!(view.fullest() < most, "{} {:?}", view.fullest(), view.moves);
    }
    assert!(view.moves.len() <= 5, "{:?}", view.moves);
}

#[test]
fn traffic_does_not_have_a_large_quiet_alias_copied_to_every_cell() {
    let mut view = View::fitted_to(&rows(2000, 0, (1..2000).map(|n| (n, n))), 8);
    view.stored = rows(8000, 0, [].into_iter());
    let before = view.fullest();
    view.run(120, Some(&small_jobs()));
    assert!(view.fullest() <= before * 3 / 2, "{:?}", view.moves);
}

#[test]
fn a_full_cell_is_spread_in_one_move_without_traffic() {
    let mut view = View::fitted_to(&small_jobs(), 4);
    (view.stored, view.limit_rows) = (large_job(4000), Some(300_000));
    view.run(10, None);
    assert!(view.fullest() < 110_000);
    view.run(900, Some(&small_jobs()));
    assert!(view.fullest() < 110_000);
    assert_eq!(view.moves.len(), 1, "{:?}", view.moves);
}

#[test]
fn cells_that_are_all_full_stay_where_they_are_until_one_more_worker_comes() {
    let mut view = View::fitted_to(&small_jobs(), 12);
    view.stored = rows(0, 0, (1..240_000).map(|n| (n, n)));
    view.limit_rows = Some(1_950_000);
    view.run(10, None);
    assert!(view.moves.is_empty(), "{:?}", view.moves);
    view.workers = 13;
    view.run(5, None);
    assert!(
        view.fullest() < 1_950_000 && view.moves.len() == 1,
        "{:?}",
        view.moves
    );
}

#[test]
fn a_hot_value_is_still_spread_beside_a_quiet_one_near_the_limit() {
    let mut view = spread_over_four();
    view.limit_rows = Some(115_000);
    view.run(90, Some(&small_jobs()));
    let hot = rows(0, 2000, (0..8000).map(|machine| (machine, 7)));
    view.run(10, Some(&hot));
    assert!(view.most_in_a_cell(&hot) < 4500, "{:?}", view.moves);
    assert!(view.fullest() < 115_000, "{:?}", view.moves);
}

#[test]
fn a_hot_value_is_spread_soon_after_a_move_for_memory_if_there_is_plenty_of_room() {
    for hot_job in 1..=4 {
        let mut view = View::fitted_to(&small_jobs(), 4);
        (view.stored, view.limit_rows) = (large_job(8000), Some(800_000));
        // Spreading one of these jobs copies its rows, and so makes the fullest cell fuller.
        view.stored[1] = vec![(0..4800).map(|row| 1 + row % 12).collect()];
        view.run(10, None);
        assert_eq!(view.moves.len(), 1, "{:?}", view.moves);
        let large = CellLoad {
            stored_rows: view.fullest(),
            ..CellLoad::default()
        };
        (view.loads, view.limit_rows) = (vec![large; 4], Some(2_000_000));
        let hot = rows(0, 2000, (0..8000).map(|machine| (machine, hot_job)));
        view.run(10, Some(&hot));
        assert!(view.most_in_a_cell(&hot) < 4500, "{:?}", view.moves);
    }
}

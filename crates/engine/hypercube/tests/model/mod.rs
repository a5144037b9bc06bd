//! Synthetic traffic, and a stand-in cluster that runs a planner on it in simulated time.

pub mod feeds;

use std::{array::from_fn, collections::BTreeSet};

use rand::{SeedableRng, rngs::SmallRng};
use skewproof_hypercube::{CellLoad, Partitioning, Plan, Planner, Routes, Situation, Traffic};

use self::feeds::Feed;

/// The time between a router's reports, and between calls to the planner.
pub const TICK_MS: u64 = 250;

const ROUTERS: usize = 4;

/// The rows that one of four routers combines at a time, at 2M a second and a cut every 25 ms.
pub const CUT_ROWS: usize = 12_500;

/// Rows by alias, as a column for each variable.
pub type Batch = Vec<Vec<Vec<u64>>>;

/// How evenly and how cheaply a plan spreads some rows.
#[derive(Clone, Copy, Debug)]
pub struct Figures {
    /// The busiest worker's rows over the mean.
    pub imbalance: f64,
    /// Rows delivered over rows routed.
    pub copies: f64,
}

impl Figures {
    pub fn new(received: &[usize], workers: usize, rows: usize) -> Figures {
        let total = received.iter().sum::<usize>() as f64;
        let most = received.iter().copied().max().unwrap_or(0) as f64;
        Figures {
            imbalance: most * workers as f64 / total,
            copies: total / rows as f64,
        }
    }
}

pub struct Cluster {
    pub feed: Feed,
    pub planner: Planner,
    pub plan: Plan,
    pub workers: usize,
    /// Rows a second, over all routers.
    pub rate: usize,
    pub cells: Vec<CellLoad>,
    pub now_ms: u64,
    /// When the plan changed, and why.
    pub moves: Vec<(u64, String)>,
    /// How many cells each of those changes rebuilt.
    pub rebuilt: Vec<usize>,
    routers: Vec<Traffic>,
    reported_bytes: usize,
    rng: SmallRng,
}

impl Cluster {
    pub fn new(feed: Feed, workers: usize, partitioning: Partitioning, seed: u64) -> Cluster {
        let mut planner = Planner::new(feed.graph.clone(), partitioning);
        Cluster {
            plan: planner.guess(workers),
            routers: vec![Traffic::new(&feed.graph); ROUTERS],
            feed,
            planner,
            workers,
            rate: 500_000,
            cells: vec![CellLoad::default(); workers],
            now_ms: 0,
            moves: Vec::new(),
            rebuilt: Vec::new(),
            reported_bytes: 0,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Draws rows of the feed as it is now.
    pub fn draw(&mut self, rows: usize) -> Batch {
        let empty = |bound: &Vec<usize>| vec![Vec::new(); bound.len()];
        let mut batch: Batch = self.feed.graph.aliases.iter().map(empty).collect();
        let mut cut = BTreeSet::new();
        for row in 0..rows {
            if row % CUT_ROWS == 0 {
                cut.clear();
            }
            let (alias, values) = (self.feed.draw)(&mut self.rng, self.now_ms);
            let key = || {
                from_fn::<_, 3, _>(|v| {
                    self.feed.graph.aliases[alias]
                        .contains(&v)
                        .then_some(values[v])
                })
            };
            if self.feed.combined && !cut.insert((alias, key())) {
                continue;
            }
            for (column, &variable) in batch[alias].iter_mut().zip(&self.feed.graph.aliases[alias])
            {
                column.push(values[variable]);
            }
        }
        batch
    }

    /// Lets one tick of traffic pass, and gives the planner each router's report on it.
    pub fn report(&mut self) {
        let rows = self.rate * TICK_MS as usize / 1000 / ROUTERS;
        let batches: Vec<Batch> = (0..ROUTERS).map(|_| self.draw(rows)).collect();
        self.now_ms += TICK_MS;
        // As in Corvane's feed, state grows until it holds the rows of two seconds.
        let state = (self.rate / self.workers) as u64 * self.now_ms.min(2000) / 1000;
        for cell in &mut self.cells {
            cell.stored_rows = cell.stored_rows.max(state);
        }
        for (batch, traffic) in batches.iter().zip(&mut self.routers) {
            for (alias, columns) in batch.iter().enumerate() {
                let bound = &self.feed.graph.aliases[alias];
                let label = |row: usize, variable| {
                    columns[bound.binary_search(&variable).expect("bound")][row].to_string()
                };
                traffic.observe(alias, columns[0].len(), columns, &label);
            }
            let bytes = postcard::to_stdvec(&traffic.take(&self.feed.graph)).expect("encodes");
            self.reported_bytes += bytes.len();
            let allowed = ROUTERS * (800_000 + 80_000 * (self.now_ms / TICK_MS) as usize);
            assert!(
                self.reported_bytes < allowed,
                "a report of {} bytes",
                bytes.len()
            );
            let report = postcard::from_bytes(&bytes).expect("decodes");
            self.planner.observe(self.now_ms, &report);
        }
    }

    /// Asks the planner, and follows its proposal at once.
    pub fn decide(&mut self) {
        let situation = Situation {
            plan: &self.plan,
            workers: self.workers,
            cells: &self.cells[..self.plan.cells().min(self.cells.len())],
        };
        let (planner, now_ms) = (&mut self.planner, self.now_ms);
        let first = planner.replace_guess(now_ms, &situation);
        if let Some(proposal) = first.or_else(|| planner.propose(now_ms, &situation)) {
            assert!(proposal.plan.suits(&self.feed.graph));
            assert!(proposal.plan.cells() <= self.workers);
            assert_ne!(proposal.plan, self.plan);
            let disturbed = self.plan.disturbed_by(&proposal.plan);
            (self.rebuilt).push(disturbed.iter().filter(|&&is| is).count());
            self.plan = proposal.plan;
            self.moves.push((self.now_ms, proposal.reason));
        }
    }

    pub fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            self.report();
            self.decide();
        }
    }

    /// Routes fresh rows by the plan in force.
    pub fn figures(&mut self) -> Figures {
        let rows = 5000 * self.workers.max(100);
        let routes = Routes::new(&self.feed.graph, &self.plan);
        let mut out = vec![Vec::new(); self.plan.cells()];
        for (alias, columns) in self.draw(rows).iter().enumerate() {
            routes.route(alias, columns[0].len(), columns, &mut out);
        }
        let received: Vec<usize> = out.iter().map(Vec::len).collect();
        Figures::new(&received, self.workers, rows)
    }
}

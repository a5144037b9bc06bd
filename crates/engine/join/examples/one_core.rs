//! Times each step of a view's maintenance on one core. Making the records is not timed.
//!
//! ```text
//! cargo run --release -p skewproof-join --example one_core -- peaks
//! cargo run --release -p skewproof-join --example one_core -- peaks --cells 200 --routers 8
//! cargo run --release -p skewproof-join --example one_core -- peaks --cells 16 --routers 4 --rate 10000000 --seconds 4
//! cargo run --release -p skewproof-join --example one_core -- triangles --feed triangles --seconds 1
//! cargo run --release -p skewproof-join --example one_core -- peaks --feed lifecycle --range 60 --seconds 120
//! cargo run --release -p skewproof-join --example one_core -- task_peaks --feed lifecycle --preload 20000000 --hot-mib 256
//! ```
//!
//! With many cells, each finds the caches cold and gets small frames, as workers on one host do.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use arrow::array::RecordBatch;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use skewproof_feed::{Feed, SECOND, Settings};
use skewproof_hypercube::{Partitioning, Planner, Routes};
use skewproof_join::{Allowance, Cell, Freezer, MemoryShelf, Page, Program, join_graph, routed_by};
use skewproof_query::{Catalog, View};
use skewproof_sql::Define;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VERSIONS_A_SECOND: u64 = 25;

const PRELOADED_A_VERSION: u64 = 20_000;

const RETAINED_VERSIONS: u64 = 4;

#[derive(Parser)]
struct Args {
    /// A view of the feed.
    view: String,
    /// How much of the feed to take.
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// Events a second, in 25 versions.
    #[arg(long, default_value_t = 2_000_000)]
    rate: u64,
    /// Cells to route to. They all share the core.
    #[arg(long, default_value_t = 1)]
    cells: usize,
    /// Parts that each version's records are projected in.
    #[arg(long, default_value_t = 1)]
    routers: usize,
    /// Takes a snapshot after this many versions, and holds it until the next, as a checkpoint may.
    #[arg(long, default_value_t = 125)]
    snapshot_every: u64,
    /// Limits the aliases `t` and `u` to this many recent seconds.
    #[arg(long)]
    range: Option<u64>,
    /// How many steps the range has, or 0 for a plain `now()`.
    #[arg(long, default_value_t = 12)]
    steps: u64,
    /// Has each cell freeze rows to stay under this size.
    #[arg(long)]
    hot_mib: Option<usize>,
    /// Has shadows take the range's steps. Their work is timed apart from the versions'.
    #[arg(long, requires = "hot_mib")]
    ahead: bool,
    #[command(flatten)]
    feed: Settings,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Project,
    Route,
    Encode,
    /// With decoding.
    Insert,
    Expire,
    /// Making shadows, and expiring them.
    Prepare,
}

#[derive(Default)]
struct Totals {
    times: [Duration; 6],
    events: usize,
    bytes: usize,
    /// What each cell spent on each version.
    applying: Vec<Duration>,
}

/// This thread's, so that other work on the host disturbs the figures less.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .unwrap_or_default()
}

impl Totals {
    fn time<T>(&mut self, step: Step, work: impl FnOnce() -> T) -> T {
        let start = cpu_time();
        let result = work();
        self.times[step as usize] += cpu_time() - start;
        result
    }
}

struct Worker {
    cell: Cell,
    /// By alias.
    frames: Vec<Vec<Vec<u8>>>,
    snapshot: Vec<Page>,
    freezer: Freezer,
    allowance: Option<Allowance>,
    /// With the time of its step.
    shadow: Option<(Cell, i64)>,
}

impl Worker {
    fn new(program: &Arc<Program>, hot_mib: Option<usize>) -> Self {
        Self {
            cell: Cell::new(Arc::clone(program)),
            frames: vec![Vec::new(); program.view().aliases.len()],
            snapshot: Vec::new(),
            freezer: Freezer::default(),
            shadow: None,
            allowance: hot_mib.map(|mib| Allowance {
                bytes: mib << 20,
                shelf: Arc::new(MemoryShelf),
            }),
        }
    }

    fn apply(&mut self, version: u64, time: i64, totals: &mut Totals) -> anyhow::Result<()> {
        let (cell, start) = (&mut self.cell, cpu_time());
        totals.bytes += self.frames.iter().flatten().map(Vec::len).sum::<usize>();
        cell.limit_thawing(self.allowance.as_ref().map(Allowance::thaw_limit));
        if let Some((shadow, _)) = self.shadow.take_if(|(_, step)| *step <= time) {
            cell.give_way_to(shadow, version);
        }
        totals.time(Step::Expire, || cell.expire(time));
        totals.time(Step::Insert, || {
            for (alias, frames) in self.frames.iter().enumerate() {
                cell.insert_encoded(alias, frames)?;
            }
            self.freezer.end_task(cell, self.allowance.clone());
            cell.seal(version);
            cell.retain(version.saturating_sub(RETAINED_VERSIONS), &[]);
            anyhow::Ok(())
        })?;
        totals.applying.push(cpu_time() - start);
        self.frames.iter_mut().for_each(Vec::clear);
        Ok(())
    }

    /// Makes a shadow if the next version, at `time`, takes a step that thaws rows.
    fn prepare(&mut self, time: i64) -> anyhow::Result<()> {
        let step = self.cell.next_step();
        if let Some(step) = step.filter(|it| it.frozen_rows > 0 && it.time_micros <= time)
            && let Some(blueprint) = self.cell.blueprint()
        {
            let mut cell = blueprint.build()?;
            cell.limit_thawing(self.allowance.as_ref().map(Allowance::thaw_limit));
            cell.expire(step.time_micros);
            cell.seal(0);
            self.shadow = Some((cell, step.time_micros));
        }
        Ok(())
    }
}

fn send(
    program: &Program,
    routes: &Routes,
    alias: usize,
    records: RecordBatch,
    workers: &mut [Worker],
    totals: &mut Totals,
) {
    let inputs = totals.time(Step::Project, || program.project(alias, &[records]));
    let mut rows = vec![Vec::new(); workers.len()];
    totals.time(Step::Route, || {
        let prints: Vec<_> = routed_by(program.view(), alias)
            .map(|variable| inputs.fingerprints(variable, &program.view().seed))
            .collect();
        routes.route(alias, inputs.len(), &prints, &mut rows);
    });
    totals.time(Step::Encode, || {
        for (worker, rows) in workers
            .iter_mut()
            .zip(&rows)
            .filter(|(_, rows)| !rows.is_empty())
        {
            let mut bytes = Vec::new();
            inputs.encode(rows, &mut bytes);
            worker.frames[alias].push(bytes);
        }
    });
}

/// The chosen view, with the range if there is one.
fn limited(catalog: &mut Catalog, args: &Args) -> anyhow::Result<Arc<View>> {
    let view = Arc::clone(catalog.view(&args.view).context("no such view")?);
    let Some(seconds) = args.range else {
        return Ok(view);
    };
    let now = match (1000 * seconds).checked_div(args.steps) {
        Some(step) => format!("date_bin('{step} ms', now(), TIMESTAMP '2000-01-01')"),
        None => "now()".to_owned(),
    };
    let [tasks, usage] = ["t", "u"]
        .map(|alias| format!("to_timestamp({alias}.ts / 1e6) >= {now} - INTERVAL '{seconds} s'"));
    let sql = (view.sql).replace("GROUP BY", &format!("WHERE {tasks} AND {usage} GROUP BY"));
    catalog.apply(&format!("DROP MATERIALIZED VIEW {}", view.name))?;
    catalog.apply(&sql)?.view.context("no view")
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut catalog = Catalog::default();
    catalog.apply_all(args.feed.schema())?;
    let view = &limited(&mut catalog, &args)?;
    let (program, feed, graph) = (
        Program::new(Arc::clone(view)),
        Feed::new(Settings {
            rate: args.rate,
            ..args.feed
        }),
        join_graph(view),
    );
    let plan = Planner::new(graph.clone(), Partitioning::Static).guess(args.cells);
    let routes = Routes::new(&graph, &plan);
    let worker = |_| Worker::new(&program, args.hot_mib);
    let mut workers: Vec<_> = (0..plan.cells()).map(worker).collect();
    let (mut totals, versions, tick) = (
        Totals::default(),
        args.seconds * VERSIONS_A_SECOND,
        SECOND / VERSIONS_A_SECOND,
    );
    let preloading = feed
        .streams()
        .iter()
        .map(|it| it.preloaded)
        .max()
        .unwrap_or(0)
        .div_ceil(PRELOADED_A_VERSION);
    for version in 0..preloading + versions {
        let ticks = (version + 1).saturating_sub(preloading);
        for (index, alias) in view.aliases.iter().enumerate() {
            let stream =
                (feed.streams().iter()).position(|stream| stream.name == alias.stream.name);
            let stream = stream.context("no such stream")?;
            let loaded = |versions| feed.streams()[stream].preloaded * versions / preloading;
            let records = match ticks {
                0 => feed.records(stream, loaded(version)..loaded(version + 1)),
                _ => feed.between(stream, (ticks - 1) * tick..ticks * tick),
            };
            let (len, is_repeat) = (
                records.num_rows(),
                view.aliases[..index]
                    .iter()
                    .any(|other| other.stream == alias.stream),
            );
            totals.events += if is_repeat { 0 } else { len };
            for router in 0..args.routers {
                let (start, end) = (
                    len * router / args.routers,
                    len * (router + 1) / args.routers,
                );
                send(
                    &program,
                    &routes,
                    index,
                    records.slice(start, end - start),
                    &mut workers,
                    &mut totals,
                );
            }
        }
        for worker in &mut workers {
            let time = feed.first_ts() + (ticks * tick) as i64;
            if args.ahead {
                totals.time(Step::Prepare, || worker.prepare(time))?;
            }
            worker.apply(version, time, &mut totals)?;
            if (version + 1).is_multiple_of(args.snapshot_every) {
                worker.snapshot = worker.cell.snapshot();
            }
        }
    }
    report(&mut totals, &mut workers);
    Ok(())
}

fn report(totals: &mut Totals, workers: &mut [Worker]) {
    totals.applying.sort_unstable();
    use Step::{Encode, Expire, Insert, Prepare, Project, Route};
    let events = totals.events as f64;
    let seconds = |step: Step| totals.times[step as usize].as_secs_f64();
    for step in [Project, Route, Encode, Insert, Expire, Prepare] {
        print!("{step:?} {:.1}  ", seconds(step) * 1e9 / events);
    }
    println!(
        "ns an event; {:.1} bytes sent an event",
        totals.bytes as f64 / events
    );
    let [median, slow, slowest] =
        [500, 990, 1000].map(|rank| totals.applying[(totals.applying.len() - 1) * rank / 1000]);
    println!("a cell's version: median {median:.0?}, p99 {slow:.0?}, slowest {slowest:.1?}");
    let bytes: usize = workers.iter().map(|worker| worker.cell.state_bytes()).sum();
    if workers[0].allowance.is_some() {
        let frozen = workers[0].cell.frozen_size();
        return println!(
            "{} MB; {events} events; the first cell has {frozen:?}",
            bytes / 1_000_000
        );
    }
    let program = Arc::clone(workers[0].cell.program());
    let mut stored = vec![0; program.view().aliases.len()];
    let mut rebuilding = Duration::ZERO;
    for worker in workers {
        let (mut copy, start) = (Cell::new(Arc::clone(&program)), cpu_time());
        for inputs in worker.cell.snapshot().iter().map(|page| page.inputs()) {
            stored[inputs.alias()] += inputs.len();
            copy.insert(&inputs);
        }
        rebuilding += cpu_time() - start;
    }
    let most = stored.iter().copied().max().unwrap_or(0).max(1);
    println!(
        "{} MB, {} bytes for each row of the largest alias; rows {stored:?}, rebuilt in {rebuilding:.2?}",
        bytes / 1_000_000,
        bytes / most
    );
    let rate = events / (seconds(Project) + seconds(Insert) + seconds(Expire)) / 1e6;
    println!("{events} events; project and insert: {rate:.2} million a second");
}

//! What 400 dashboards cost to serve, with all cells in this process and on one thread.
//!
//! `cargo run --release -p skewproof-serve --example dashboards -- --view task_peaks`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/support/mod.rs"]
mod support;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use clap::Parser;
use futures::FutureExt;
use skewproof_feed::{Feed, SECOND, Settings};
use skewproof_hypercube::{Partitioning, Plan, Planner, Situation, Traffic};
use skewproof_join::{Allowance, Freezer, MemoryShelf, SegmentFile, Shelf};
use skewproof_query::plan::Source;
use skewproof_query::{Catalog, Selection};
use skewproof_serve::{Cells, Standing, aggregate, select};
use skewproof_sql::Define;
use support::{Cost, Grid, Kept, cpu_time, deliver, query, selection};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The threads that load the feed, which is not measured.
const LOADERS: u64 = 6;
/// The plan is made for so many moments of the feed at once, since no cell is ever moved.
const SAMPLES: u64 = 16;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "task_peaks")]
    view: String,
    #[arg(long, default_value_t = 200)]
    cells: usize,
    /// Events a second.
    #[arg(long, default_value_t = Settings::default().rate)]
    rate: u64,
    /// Seconds of the feed to load first.
    #[arg(long, default_value_t = 15)]
    loaded: u64,
    /// Versions to measure.
    #[arg(long, default_value_t = 200)]
    versions: u64,
    /// Milliseconds of the feed in each.
    #[arg(long, default_value_t = 25)]
    version_ms: u64,
    /// Measure again this many times, to see what grows with the view's age.
    #[arg(long, default_value_t = 0)]
    repeats: u64,
    /// Seconds of the feed between those measurements.
    #[arg(long, default_value_t = 60)]
    gap: u64,
    /// Only the dashboards whose SQL has this in it. Several are measured one after another.
    #[arg(long, default_value = "")]
    only: Vec<String>,
    /// Leave out the measurements of new cells and of one-off reads.
    #[arg(long)]
    no_reads: bool,
    /// Have each cell freeze rows to stay within so many MiB.
    #[arg(long)]
    hot_mib: Option<usize>,
    #[command(flatten)]
    feed: Settings,
}

/// How many blocks and listings have been read from segments.
static DISK_READS: AtomicUsize = AtomicUsize::new(0);

/// Keeps segments in memory, and counts the reads that a disk would have.
struct Disk;
struct File(Arc<dyn SegmentFile>);

impl Shelf for Disk {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        Arc::new(File(MemoryShelf.put(bytes)))
    }
}

impl SegmentFile for File {
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        DISK_READS.fetch_add(1, Relaxed);
        self.0.read(range)
    }

    fn reject(&self) {}

    fn memory_bytes(&self) -> usize {
        0
    }
}

/// The feed, and how far the cells have got in it.
struct Loader {
    feed: Feed,
    micros: u64,
    allowance: Option<Allowance>,
    freezers: Vec<Freezer>,
}

/// The plan that the planner settles on for samples of so many seconds of the feed.
fn settled_plan(feed: &Feed, grid: &Grid, workers: usize, seconds: u64) -> Plan {
    let mut planner = Planner::new(grid.graph.clone(), Partitioning::SkewAware);
    let mut plan = planner.guess(workers);
    for report in 0..24 {
        let mut traffic = Traffic::new(&grid.graph);
        for (index, stream) in feed.streams().iter().enumerate() {
            let sample = |at: u64| {
                let first = at * seconds * SECOND / SAMPLES + report * SECOND / 4;
                let batch = feed.between(index, first..first + SECOND / 4 / SAMPLES);
                grid.project(stream.name, &batch)
            };
            for (inputs, fingerprints) in (0..SAMPLES).flat_map(sample) {
                traffic.observe(inputs.alias(), inputs.len(), &fingerprints, &|_, _| {
                    String::new()
                });
            }
        }
        planner.observe(report * 250, &traffic);
        let situation = Situation {
            plan: &plan,
            workers,
            cells: &[],
        };
        plan = planner
            .propose(report * 250, &situation)
            .map_or(plan.clone(), |proposal| proposal.plan);
    }
    plan
}

/// Loads the records that some feeds have before their first second.
fn preload(feed: &Feed, grid: &mut Grid) {
    const BATCH: u64 = 1 << 18;
    for (index, stream) in feed.streams().iter().enumerate() {
        for first in (0..stream.due(0)).step_by(BATCH as usize) {
            let batch = feed.records(index, first..stream.due(0).min(first + BATCH));
            grid.insert(stream.name, &batch);
        }
    }
    grid.seal(1);
}

/// Makes a version of so much more of the feed.
fn load(loader: &mut Loader, grid: &mut Grid, micros: u64) {
    let (feed, allowance) = (&loader.feed, &loader.allowance);
    let micros = loader.micros..loader.micros + micros;
    loader.micros = micros.end;
    let edge = |share| micros.start + (micros.end - micros.start) * share / LOADERS;
    let route = |share| {
        let streams = feed.streams().iter().enumerate();
        let batch = |index| feed.between(index, edge(share)..edge(share + 1));
        let routed =
            streams.map(|(i, stream)| grid.route(stream.name, &batch(i), &Kept::default()));
        routed.flatten().collect::<Vec<_>>()
    };
    let parcels: Vec<_> = thread::scope(|scope| {
        let threads = Vec::from_iter((0..LOADERS).map(|share| scope.spawn(move || route(share))));
        (threads.into_iter())
            .flat_map(|thread| thread.join().expect("no panic"))
            .collect()
    });
    let each = grid.cells.len().div_ceil(LOADERS as usize);
    thread::scope(|scope| {
        let chunks = (grid.cells.chunks_mut(each)).zip(loader.freezers.chunks_mut(each));
        for (chunk, (cells, freezers)) in chunks.enumerate() {
            let parcels = &parcels;
            scope.spawn(move || {
                deliver(parcels, chunk * each, cells);
                for (cell, freezer) in cells.iter_mut().zip(freezers) {
                    freezer.end_task(cell, allowance.clone());
                }
            });
        }
    });
    grid.seal(1);
}

/// The 350 subscriptions, and the read that the other 50 dashboards poll with.
fn dashboards(feed: &Feed, view: &str) -> (Vec<String>, String) {
    // As in the benchmark, keys are those of usage records, so that busy ones are asked for more.
    let records = feed.records(3, (1..=400).map(|index| index * 397));
    let ids = |column: &str| records[column].as_primitive::<Int64Type>().values().iter();
    let hot = feed.hot_keys(0);
    let mut jobs = Vec::from_iter(ids("job_id").filter(|job| !hot.contains(job)).take(50));
    jobs.extend([hot.first().unwrap_or(jobs[0]); 50]);
    let machines = Vec::from_iter(ids("machine_id").take(150));
    let all = format!("SELECT * FROM {view}");
    let columns = ["max_cpu", "max_memory", "matches"]
        .iter()
        .cycle()
        .take(100);
    let subscriptions = (machines
        .iter()
        .map(|id| format!("{all} WHERE machine_id = {id}")))
    .chain(
        jobs.iter()
            .map(|id| format!("{all} WHERE job_id = {id} ORDER BY max_cpu DESC LIMIT 20")),
    )
    .chain(columns.map(|column| format!("{all} ORDER BY {column} DESC LIMIT 50")));
    (
        subscriptions.collect(),
        format!(
            "{all} WHERE machine_id = {} AND job_id = {}",
            machines[0], jobs[99]
        ),
    )
}

/// Round trips, requests, kB each way, then ms at the gateway, in all cells and in the slowest, and disk reads.
type Figures = [f64; 8];

fn measure(grid: &Grid, work: impl FnOnce()) -> Figures {
    grid.take_cost();
    let (start, reads) = (cpu_time(), DISK_READS.load(Relaxed));
    work();
    let (elapsed, cost): (_, Cost) = (cpu_time() - start, grid.take_cost());
    let ms = |time: Duration| time.as_secs_f64() * 1e3;
    let kb = |bytes| bytes as f64 / 1e3;
    [
        cost.round_trips as f64,
        cost.requests as f64,
        kb(cost.request_bytes),
        kb(cost.response_bytes),
        ms(elapsed - cost.in_cells),
        ms(cost.in_cells),
        ms(cost.in_slowest),
        (DISK_READS.load(Relaxed) - reads) as f64,
    ]
}

fn print_heading() {
    let heads = [
        "round trips",
        "requests",
        "kB sent",
        "kB back",
        "gateway ms",
        "cells ms",
        "slowest ms",
        "disk reads",
    ];
    println!(
        "{:<18}{}",
        "",
        heads.map(|head| format!("{head:>12}")).concat()
    );
}

fn print(label: &str, figures: &Figures) {
    println!(
        "{label:<18}{}",
        figures
            .iter()
            .map(|figure| format!("{figure:>12.2}"))
            .collect::<String>()
    );
}

fn summarise(samples: &[Figures]) {
    let column = |index: usize| samples.iter().map(move |sample| sample[index]);
    let mean = |index| column(index).sum::<f64>() / samples.len() as f64;
    print("version, mean", &std::array::from_fn(mean));
    for (label, percent) in [
        ("version, p50", 50),
        ("version, p99", 99),
        ("version, most", 100),
    ] {
        let percentile = |index| {
            let mut values = Vec::from_iter(column(index));
            values.sort_by(f64::total_cmp);
            values[(values.len() - 1) * percent / 100]
        };
        print(label, &std::array::from_fn(percentile));
    }
}

fn measure_aggregates(catalog: &Catalog, grid: &Grid, view: &str) {
    for (name, calls, rest) in [
        ("count", "count(*)", ""),
        (
            "top jobs",
            "job_id, sum(matches)",
            "GROUP BY 1 ORDER BY 2 DESC LIMIT 20",
        ),
        (
            "the same, filtered",
            "job_id, count(*)",
            "WHERE max_cpu > 0.1 GROUP BY 1 ORDER BY 2 DESC LIMIT 20",
        ),
    ] {
        let sources = query(catalog, &format!("SELECT {calls} FROM {view} {rest}")).sources();
        if let [Source::Aggregation(aggregation)] = &sources[..] {
            let read = || {
                aggregate(aggregation, grid, &())
                    .now_or_never()
                    .expect("no waits")
            };
            print(name, &measure(grid, || drop(read().expect("rows"))));
        }
    }
}

fn measure_subscriptions(
    args: &Args,
    loader: &mut Loader,
    grid: &mut Grid,
    selections: Vec<Selection>,
) {
    let mut standing = Standing::new(selections[0].view.clone());
    let mut readers = Vec::from_iter(selections.into_iter().map(|it| standing.subscribe(it, 0)));
    let mut advance = |grid: &Grid| {
        let figures = measure(grid, || grid.advance(&mut standing).expect("nothing fails"));
        // Readers have tasks of their own, which the next round does not wait for.
        for reader in &mut readers {
            let update = reader.next().now_or_never().expect("published");
            update.expect("no error");
        }
        figures
    };
    print_heading();
    print("all connect", &advance(grid));
    for repeat in 0..=args.repeats {
        let mut version = |micros| {
            load(loader, grid, micros);
            advance(grid)
        };
        for _ in 0..args.gap * repeat.min(1) {
            version(SECOND);
        }
        // These clear up after the long version before them.
        for _ in 0..2 {
            version(args.version_ms * 1000);
        }
        let samples = Vec::from_iter((0..args.versions).map(|_| version(args.version_ms * 1000)));
        println!("at second {}", loader.micros / SECOND);
        summarise(&samples);
    }
    for (name, cells) in [("five new cells", 5), ("all cells new", args.cells)] {
        if args.no_reads {
            break;
        }
        (grid.identities.iter_mut().take(cells)).for_each(|identity| *identity += 1);
        grid.seal(1);
        print(name, &advance(grid));
    }
}

fn main() {
    let args = Args::parse();
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).init();
    let feed = Feed::new(Settings {
        rate: args.rate,
        ..args.feed.clone()
    });
    let mut catalog = Catalog::default();
    catalog
        .apply_all(args.feed.schema())
        .expect("the feed's schema");
    let view = catalog
        .view(&args.view)
        .expect("a view of the feed")
        .clone();
    let mut grid = Grid::new(&view);
    let each_repeat = args.versions * args.version_ms / 1000;
    let seconds = args.loaded + each_repeat + args.repeats * (args.gap + each_repeat);
    grid.replace_cells(settled_plan(&feed, &grid, args.cells, seconds));
    println!("{}", grid.plan().explain(&grid.graph).join("\n"));
    preload(&feed, &mut grid);
    let (queries, poll) = dashboards(&feed, &args.view);
    let loader = &mut Loader {
        feed,
        micros: 0,
        allowance: args.hot_mib.map(|mib| Allowance {
            bytes: mib << 20,
            shelf: Arc::new(Disk),
        }),
        freezers: grid.cells.iter().map(|_| Freezer::default()).collect(),
    };
    (0..args.loaded).for_each(|_| load(loader, &mut grid, SECOND));

    for only in &args.only {
        println!("dashboards with {only:?}");
        let chosen = queries.iter().filter(|sql| sql.contains(only));
        let selections = chosen.map(|sql| selection(&catalog, sql)).collect();
        measure_subscriptions(&args, loader, &mut grid, selections);
    }
    if args.no_reads {
        return;
    }
    let read = |sql: &str| {
        select(&selection(&catalog, sql), &grid, &())
            .now_or_never()
            .expect("no waits")
            .expect("rows")
    };
    print("one poll", &measure(&grid, || drop(read(&poll))));
    measure_aggregates(&catalog, &grid, &args.view);
    let (all, mut rows) = (format!("SELECT * FROM {}", args.view), 0);
    print("whole view", &measure(&grid, || rows = read(&all).len()));
    println!("the view has {rows} rows");
}

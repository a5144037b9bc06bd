//! What 400 dashboards cost to serve, with all cells in this process and on one thread.
//!
//! `cargo run --release -p skewproof-serve --example dashboards -- --view task_peaks`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/support/mod.rs"]
mod support;

use std::ops::Range;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use clap::Parser;
use futures::FutureExt;
use skewproof_feed::{Feed, SECOND, Settings};
use skewproof_hypercube::{Partitioning, Plan, Planner, Situation, Traffic};
use skewproof_query::Catalog;
use skewproof_serve::{Cells, Standing, select};
use support::{Cost, Grid, cpu_time, selection};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "task_peaks")]
    view: String,
    #[arg(long, default_value_t = 200)]
    cells: usize,
    /// Seconds of the feed to load first.
    #[arg(long, default_value_t = 15)]
    loaded: u64,
    /// Versions to measure.
    #[arg(long, default_value_t = 200)]
    versions: u64,
    /// Milliseconds of the feed in each.
    #[arg(long, default_value_t = 25)]
    version_ms: u64,
    /// Only the dashboards whose SQL has this in it.
    #[arg(long, default_value = "")]
    only: String,
    #[command(flatten)]
    feed: Settings,
}

/// The plan that the planner settles on after some seconds of the feed.
fn settled_plan(feed: &Feed, grid: &Grid, workers: usize) -> Plan {
    let mut planner = Planner::new(grid.graph.clone(), Partitioning::SkewAware);
    let mut plan = planner.initial(workers);
    for report in 0..24 {
        let mut traffic = Traffic::new(&grid.graph);
        for (index, stream) in feed.streams().iter().enumerate() {
            let batch = feed.between(index, report * SECOND / 4..(report + 1) * SECOND / 4);
            for (inputs, fingerprints) in grid.project(stream.name, &batch) {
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

fn load(feed: &Feed, grid: &mut Grid, micros: Range<u64>) {
    for (index, stream) in feed.streams().iter().enumerate() {
        grid.insert(stream.name, &feed.between(index, micros.clone()));
    }
    grid.seal(1);
}

/// The 350 subscriptions, and the read that the other 50 dashboards poll with.
fn dashboards(feed: &Feed, view: &str) -> (Vec<String>, String) {
    let ids = |stream, column: &str, count| {
        let batch = feed.records(stream, (1..=count).map(|index| index * 397));
        let ids = batch
            .column_by_name(column)
            .expect("in the schema")
            .as_primitive::<Int64Type>();
        ids.values().to_vec()
    };
    let mut jobs = ids(1, "job_id", 50);
    jobs.extend([feed.hot_keys(0).first().copied().unwrap_or(jobs[0]); 50]);
    let machines = ids(3, "machine_id", 150);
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

/// Round trips, requests, kB each way, then ms at the gateway, in all cells and in the slowest.
type Figures = [f64; 7];

fn measure(grid: &Grid, work: impl FnOnce()) -> Figures {
    grid.take_cost();
    let start = cpu_time();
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
    print(
        "version, most",
        &std::array::from_fn(|index| column(index).fold(0.0, f64::max)),
    );
}

fn main() {
    let args = Args::parse();
    let feed = Feed::new(args.feed.clone());
    let mut catalog = Catalog::default();
    catalog
        .apply_all(args.feed.variant.schema())
        .expect("the feed's schema");
    let view = catalog
        .view(&args.view)
        .expect("a view of the feed")
        .clone();
    let mut grid = Grid::new(&view);
    grid.replace_cells(settled_plan(&feed, &grid, args.cells));
    println!("{}", grid.plan().explain(&grid.graph).join("\n"));
    (0..args.loaded)
        .for_each(|second| load(&feed, &mut grid, second * SECOND..(second + 1) * SECOND));

    let (queries, poll) = dashboards(&feed, &args.view);
    let mut standing = Standing::new(view);
    let chosen = queries.iter().filter(|sql| sql.contains(&args.only));
    let mut readers: Vec<_> = chosen
        .map(|sql| standing.subscribe(selection(&catalog, sql), 0))
        .collect();
    let mut advance = |grid: &Grid| {
        measure(grid, || {
            grid.advance(&mut standing).expect("nothing fails");
            for reader in &mut readers {
                reader
                    .next()
                    .now_or_never()
                    .expect("published")
                    .expect("no error");
            }
        })
    };
    print_heading();
    print("all connect", &advance(&grid));
    let mut samples = Vec::new();
    let mut now = args.loaded * SECOND;
    for _ in 0..args.versions {
        load(&feed, &mut grid, now..now + args.version_ms * 1000);
        now += args.version_ms * 1000;
        samples.push(advance(&grid));
    }
    summarise(&samples);
    for (name, cells) in [("five new cells", 5), ("all cells new", args.cells)] {
        (grid.identities.iter_mut().take(cells)).for_each(|identity| *identity += 1);
        grid.seal(1);
        print(name, &advance(&grid));
    }
    let read = |sql: &str| {
        select(&selection(&catalog, sql), &grid)
            .now_or_never()
            .expect("no waits")
            .expect("rows")
    };
    print("one poll", &measure(&grid, || drop(read(&poll))));
    let (all, mut rows) = (format!("SELECT * FROM {}", args.view), 0);
    print("whole view", &measure(&grid, || rows = read(&all).len()));
    println!("the view has {rows} rows");
}

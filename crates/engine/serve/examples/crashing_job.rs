//! What the `lifecycle` feed's crashing job costs the cell that holds it, in `task_peaks`.
//!
//! `cargo run --release -p skewproof-serve --example crashing_job -- --age 900`
//!
//! Only that job's records and the machines' events are made, at the rates that they have in a feed
//! of two million events a second. So the job can be aged by a quarter of an hour in seconds.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/support/mod.rs"]
mod support;

use std::ops::Range;
use std::time::Duration;

use arrow::array::RecordBatch;
use clap::Parser;
use futures::FutureExt;
use rand::prelude::*;
use skewproof_feed::Settings;
use skewproof_query::{Catalog, Type, Value, to_array};
use skewproof_serve::Standing;
use skewproof_sql::Define;
use support::{Grid, cpu_time, selection};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const JOB: i64 = 7;
const TASKS: i64 = 20;
const MACHINES: i64 = 150_000;
const MACHINES_PER_TASK: i64 = 50_000;
const VERSION_MS: i64 = 25;

/// Each stream, with its records a second. Readings come first, so that ageing has no fan-out.
const RATES: [(&str, i64); 4] = [
    ("task_usage", 1_400),
    ("task_events", 4_000),
    ("machine_events", 4_000),
    ("job_events", 1),
];

#[derive(Parser)]
struct Args {
    /// Seconds that the job has been crashing for.
    #[arg(long, default_value_t = 900)]
    age: i64,
    /// Versions to measure.
    #[arg(long, default_value_t = 400)]
    versions: i64,
    // Gains the run to compare heavy keys with: the join took 27 ms a version, against 0.15. Off
    // because workers do use heavy keys. Turn it on only to repeat that. See journal/heavy-keys.md.
    /// Join every change on arrival.
    #[arg(long)]
    no_heavy_keys: bool,
    /// Be one of this many cells that share the job by machine.
    #[arg(long, default_value_t = 1)]
    spread: i64,
    /// Only the dashboards whose SQL has this in it.
    #[arg(long, default_value = "")]
    only: String,
}

/// A record's task, machine, and two readings.
type Draft = (i64, i64, [f64; 2]);

fn draft(stream: &str, index: i64, seconds: f64, rng: &mut StdRng) -> Draft {
    let task = match stream {
        "task_usage" => rng.random_range(0..TASKS),
        _ => index % TASKS,
    };
    let machine = match stream {
        "task_events" => (task * MACHINES / TASKS + index / TASKS % MACHINES_PER_TASK) % MACHINES,
        _ => rng.random_range(0..MACHINES),
    };
    let drift = (5_000.0 * seconds / (seconds + 600.0)) as i64 * (1 - 2 * (task % 2));
    let reading = |_| (5_000 + drift + rng.random_range(0..5_000)) as f64 / 10_000.0;
    (task, machine, [0, 1].map(reading))
}

/// The batches of some milliseconds of the feed, each with its stream.
fn batches(
    catalog: &Catalog,
    millis: Range<i64>,
    spread: i64,
    rng: &mut StdRng,
) -> [(&'static str, RecordBatch); 4] {
    RATES.map(|(name, rate)| {
        let indexes = millis.start * rate / 1000..millis.end * rate / 1000;
        let drafts = indexes.map(|index| draft(name, index, index as f64 / rate as f64, rng));
        let is_copied = matches!(name, "task_usage" | "job_events");
        let drafts = Vec::from_iter(drafts.filter(|draft| is_copied || draft.1 % spread == 0));
        let stream = catalog.stream(name).expect("a stream of the feed");
        let columns = stream.columns.iter().map(|column| {
            let value = |&(task, machine, [cpu, memory]): &Draft| match column.name.as_str() {
                "job_id" => Value::Int(JOB),
                "task_index" => Value::Int(task),
                "machine_id" => Value::Int(machine),
                "cpu" => Value::Double(cpu),
                "memory" => Value::Double(memory),
                _ if matches!(column.ty, Type::Int | Type::BigInt) => Value::Int(0),
                _ => Value::Null,
            };
            to_array(column.ty, drafts.iter().map(value)).expect("typed")
        });
        let batch = RecordBatch::try_new(stream.schema(), columns.collect());
        (name, batch.expect("typed"))
    })
}

/// The benchmark's subscriptions, in which the top 20 are of other jobs.
fn dashboards() -> impl Iterator<Item = String> {
    let machines = (0..150).map(|id| format!("WHERE machine_id = {}", id * 997));
    let jobs = (100..150).map(|id| format!("WHERE job_id = {id} ORDER BY max_cpu DESC LIMIT 20"));
    let tops =
        ["max_cpu", "max_memory", "matches"].map(|by| format!("ORDER BY {by} DESC LIMIT 50"));
    (machines.chain(jobs).chain(tops)).map(|clauses| format!("SELECT * FROM task_peaks {clauses}"))
}

fn print(label: &str, mut times: Vec<Duration>) {
    times.sort();
    let ms = |time: Duration| time.as_secs_f64() * 1e3;
    let mean = ms(times.iter().sum()) / times.len() as f64;
    let [p50, p99, most] = [50, 99, 100].map(|at| ms(times[(times.len() - 1) * at / 100]));
    println!("{label:<9} ms a version: mean {mean:.2}, p50 {p50:.2}, p99 {p99:.2}, most {most:.2}");
}

fn main() {
    let (args, rng) = (Args::parse(), &mut StdRng::seed_from_u64(1));
    let mut catalog = Catalog::default();
    (catalog.apply_all(Settings::default().schema())).expect("the feed's schema");
    let view = catalog.view("task_peaks").expect("its view").clone();
    let mut grid = Grid::new(&view);
    if args.no_heavy_keys {
        grid.set_policy(skewproof_join::HeavyPolicy {
            min_fan_out: u32::MAX,
            ..Default::default()
        });
    }
    let mut now = args.age * 1000;
    for (stream, batch) in batches(&catalog, 0..now, args.spread, rng) {
        grid.insert(stream, &batch);
    }
    let mut standing = Standing::new(view);
    let chosen = dashboards().filter(|sql| sql.contains(&args.only));
    let mut readers =
        Vec::from_iter(chosen.map(|sql| standing.subscribe(selection(&catalog, &sql), 0)));
    let (mut joins, mut passes) = (Vec::new(), Vec::new());
    for _ in 0..2 * args.versions {
        let batches = batches(&catalog, now..now + VERSION_MS, args.spread, rng);
        now += VERSION_MS;
        let start = cpu_time();
        (batches.iter()).for_each(|(stream, batch)| grid.insert(stream, batch));
        grid.seal(4);
        joins.push(cpu_time() - start);
        grid.advance(&mut standing).expect("nothing fails");
        passes.push(grid.take_cost().in_cells);
        for reader in &mut readers {
            let update = reader.next().now_or_never().expect("published");
            update.expect("no error");
        }
    }
    // The first half was a warm-up.
    print("join", joins.split_off(args.versions as usize));
    print("watches", passes.split_off(args.versions as usize));
    let cell = &grid.cells[0];
    let reading = cell.at(skewproof_serve::Cells::version(&grid));
    let heavy = reading.map_or(0, |reading| reading.heavy_keys().count());
    println!("{heavy} heavy keys, {} MB", cell.state_bytes() / 1_000_000);
}

//! Runs the planner on synthetic feeds, and prints how well and how fast it works.
//!
//! `cargo run --release -p skewproof-hypercube --example planner`

#[path = "../tests/model/mod.rs"]
mod model;

use std::{hint::black_box, time::Instant};

use model::{
    CUT_ROWS, Cluster,
    feeds::{self, Feed, SHIFT_MS, Skew, View},
};
use skewproof_hypercube::{Partitioning, Routes, Traffic};

fn main() {
    time_a_router(View::Peaks);
    time_a_router(View::TaskPeaks);
    println!("Each pair is imbalance and copies. Times are per call of `propose`.");
    println!(
        "| feed | workers | hash | static | 2 s after a shift | settled | moves | hot values | plan bytes | mean ms | worst ms |"
    );
    for view in [View::Peaks, View::TaskPeaks] {
        let run = |skew, workers| {
            compare(&format!("{view:?} {skew:?}"), workers, || {
                feeds::corvane(view, skew)
            });
        };
        for workers in [16, 64, 199, 200, 1000] {
            run(Skew::Corvane, workers);
        }
        for skew in [Skew::Narrow, Skew::OneTask, Skew::Roaming, Skew::Many] {
            run(skew, 64);
        }
        run(Skew::Uniform, 200);
        run(Skew::Flapping, 200);
        run(Skew::Lifecycle, 200);
    }
    for workers in [64, 1000] {
        compare("many-to-many", workers, || feeds::many_to_many(0.3));
        compare("triangles", workers, feeds::triangles);
    }
}

fn compare(name: &str, workers: usize, feed: impl Fn() -> Feed) {
    let figures = |cluster: &mut Cluster| {
        let figures = cluster.figures();
        format!("{:.2}, {:.2}", figures.imbalance, figures.copies)
    };
    let baseline = |partitioning| {
        let mut cluster = Cluster::new(feed(), workers, partitioning, 1);
        cluster.run_until(7000);
        figures(&mut cluster)
    };
    let (hash, fixed) = (
        baseline(Partitioning::Hash(None)),
        baseline(Partitioning::Static),
    );
    let mut cluster = Cluster::new(feed(), workers, Partitioning::SkewAware, 1);
    cluster.rate = 2_000_000;
    let (mut times, mut soon) = (Vec::new(), String::new());
    while cluster.now_ms < 3 * SHIFT_MS - 1000 {
        cluster.report();
        let start = Instant::now();
        cluster.decide();
        times.push(start.elapsed().as_secs_f64() * 1000.0);
        if cluster.now_ms == 2 * SHIFT_MS + 2000 {
            soon = figures(&mut cluster);
        }
    }
    println!(
        "| {name} | {workers} | {hash} | {fixed} | {soon} | {} | {} | {} | {} | {:.2} | {:.1} |",
        figures(&mut cluster),
        cluster.moves.len(),
        cluster.plan.hot_values(),
        postcard::to_stdvec(&cluster.plan).map_or(0, |bytes| bytes.len()),
        times.iter().sum::<f64>() / times.len() as f64,
        times.iter().copied().fold(0.0, f64::max),
    );
}

/// One of four routers at 2M rows a second, which cuts every 25 ms and reports every tenth cut.
/// Prints the best of many tries.
fn time_a_router(view: View) {
    const REPORTS: usize = 200;
    let feed = feeds::corvane(view, Skew::Corvane);
    let mut cluster = Cluster::new(feed, 200, Partitioning::SkewAware, 1);
    cluster.run_until(7000);
    let cuts: Vec<_> = (0..10).map(|_| cluster.draw(CUT_ROWS)).collect();
    let batches = || cuts.iter().flat_map(|cut| cut.iter().enumerate());
    let per_row = |work: &mut dyn FnMut()| {
        let time = |_| {
            let start = Instant::now();
            work();
            start.elapsed().as_nanos() as f64 / (cuts.len() * CUT_ROWS) as f64
        };
        (0..REPORTS).map(time).fold(f64::MAX, f64::min)
    };
    let routes = Routes::new(&cluster.feed.graph, &cluster.plan);
    let mut out = vec![Vec::new(); cluster.plan.cells()];
    let routing = per_row(&mut || {
        for (alias, columns) in batches() {
            routes.route(alias, columns[0].len(), columns, black_box(&mut out));
            out.iter_mut().for_each(Vec::clear);
        }
    });
    let mut traffic = Traffic::new(&cluster.feed.graph);
    let sampling = per_row(&mut || {
        traffic.take(&cluster.feed.graph);
        for (alias, columns) in batches() {
            traffic.observe(alias, columns[0].len(), columns, &|row, _| row.to_string());
        }
    });
    let bytes = postcard::to_stdvec(&traffic).map_or(0, |bytes| bytes.len());
    println!("{view:?}: route {routing:.1} ns a row, observe {sampling:.1}, report {bytes} bytes");
}

//! Other ways to find and to spread hot values, measured on the planner's feeds.

#![allow(clippy::too_many_lines)]

#[allow(dead_code)]
#[path = "../tests/model/mod.rs"]
mod model;

use std::{collections::BTreeSet, time::Instant};

use datasketches::frequencies::{ErrorType, FrequentItemsSketch};
use hashbrown::HashMap;
use model::{
    Batch, Cluster, Figures,
    feeds::{self, SHIFT_MS, Skew, View},
};
use skewproof_hypercube::{Partitioning, Plan, Planner, Routes, Traffic};

const WORKERS: usize = 200;
type Counts = HashMap<u64, f64>;

fn main() {
    detectors();
    for view in [View::Peaks, View::TaskPeaks] {
        for skew in [Skew::Corvane, Skew::Many] {
            schemes(view, skew);
        }
    }
}

/// Column 1 of aliases 2 and 3 is the job.
fn detectors() {
    let feed = feeds::corvane(View::Peaks, Skew::Corvane);
    let graph = feed.graph.clone();
    let mut cluster = Cluster::new(feed, WORKERS, Partitioning::SkewAware, 1);
    let reports: Vec<Batch> = (0..64).map(|_| cluster.draw(125_000)).collect();
    let mut truth = Counts::new();
    let jobs = |report: &Batch| {
        report[2][1]
            .iter()
            .chain(&report[3][1])
            .copied()
            .collect::<Vec<_>>()
    };
    reports
        .iter()
        .flat_map(jobs)
        .for_each(|job| *truth.entry(job).or_default() += 1.0);
    let bar = 0.08 * 1.4 * 8e6 / WORKERS as f64;
    let judge = |name: &str, detect: &dyn Fn(&Batch, &mut Counts) -> (u128, usize)| {
        let mut found = Counts::new();
        let costs: Vec<_> = reports.iter().map(|r| detect(r, &mut found)).collect();
        let above = |counts: &Counts, bar| -> BTreeSet<u64> {
            counts.iter().filter(|c| *c.1 > bar).map(|c| *c.0).collect()
        };
        println!(
            "{name}: {:.1} ns a row, {} bytes, found {} of {} over the bar, {} of {} over twice it, {} under half",
            costs.iter().map(|c| c.0).min().unwrap_or(0) as f64 / 125e3,
            costs[0].1,
            (&above(&truth, bar) & &above(&found, bar)).len(),
            above(&truth, bar).len(),
            (&above(&truth, 2.0 * bar) & &above(&found, bar)).len(),
            above(&truth, 2.0 * bar).len(),
            (&above(&found, bar) - &above(&truth, bar / 2.0)).len(),
        );
    };
    let columns = |report: &Batch, variable: usize| -> Vec<u64> {
        report[2][variable]
            .iter()
            .chain(&report[3][variable])
            .copied()
            .collect()
    };
    for (size, step) in [(4096, 1), (1024, 1), (4096, 16)] {
        judge(
            &format!("frequent items {size}, 1 in {step}"),
            &|report, found| {
                let (mut nanos, mut bytes) = (0, 0);
                for variable in 0..3 {
                    let values = columns(report, variable);
                    let start = Instant::now();
                    let mut sketch = FrequentItemsSketch::<u64>::new(size).expect("a valid size");
                    values.iter().step_by(step).for_each(|&v| sketch.update(v));
                    bytes += sketch.serialize().len();
                    nanos += start.elapsed().as_nanos();
                    if variable == 1 {
                        for row in
                            sketch.frequent_items_with_threshold(ErrorType::NoFalseNegatives, 0)
                        {
                            *found.entry(*row.item()).or_default() +=
                                (row.estimate() * step as u64) as f64;
                        }
                    }
                }
                (nanos, bytes)
            },
        );
    }
    judge("SpaceSaving 1024", &|report, found| {
        let mut nanos = 0;
        for variable in 0..3 {
            let values = columns(report, variable);
            let start = Instant::now();
            let counters = space_saving(&values, 1024);
            nanos += start.elapsed().as_nanos();
            if variable == 1 {
                counters
                    .iter()
                    .for_each(|&(v, n)| *found.entry(v).or_default() += n as f64);
            }
        }
        (nanos, 3 * 1024 * 16)
    });
    judge("row sample, 1 in 128", &|report, found| {
        let start = Instant::now();
        let mut traffic = Traffic::new(&graph);
        for (alias, columns) in report.iter().enumerate() {
            traffic.observe(alias, columns[0].len(), columns, &|row, _| row.to_string());
        }
        let bytes = postcard::to_stdvec(&traffic).expect("encodes").len();
        let nanos = start.elapsed().as_nanos();
        jobs(report)
            .iter()
            .step_by(128)
            .for_each(|&job| *found.entry(job).or_default() += 128.0);
        (nanos, bytes)
    });
}

/// Counters are kept in descending order, so the last is the one to replace.
fn space_saving(values: &[u64], size: usize) -> Vec<(u64, u32)> {
    let mut counters: Vec<(u64, u32)> = Vec::new();
    let mut places = HashMap::<u64, usize>::with_capacity(4 * size);
    for &value in values {
        let at = places.get(&value).copied().unwrap_or_else(|| {
            if counters.len() < size {
                counters.push((value, 0));
            } else {
                places.remove(&std::mem::replace(&mut counters[size - 1].0, value));
            }
            counters.len() - 1
        });
        let first = counters.partition_point(|c| c.1 > counters[at].1);
        counters.swap(first, at);
        counters[first].1 += 1;
        places.insert(counters[at].0, at);
        places.insert(value, first);
    }
    counters
}

fn hash(value: u64, ways: usize) -> usize {
    let bits = value.wrapping_mul(0xd6e8_feb8_6659_fd93);
    ((bits ^ (bits >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % ways
}

fn job(cluster: &Cluster, batch: &Batch, alias: usize, row: usize) -> Option<u64> {
    Some(batch[alias][cluster.feed.graph.aliases[alias].binary_search(&1).ok()?][row])
}

/// Rows by alias and cell.
type Routed = Vec<Vec<Vec<u32>>>;

fn by_plan(cluster: &Cluster, plan: &Plan, batch: &Batch) -> Routed {
    let routes = Routes::new(&cluster.feed.graph, plan);
    let route = |(alias, columns): (usize, &Vec<Vec<u64>>)| {
        let mut out = vec![Vec::new(); WORKERS];
        routes.route(alias, columns[0].len(), columns, &mut out);
        out
    };
    batch.iter().enumerate().map(route).collect()
}

/// Gives each job with a fair load or more, by exact counts of `known`, workers of its own. The
/// other jobs share the best grid on the workers that remain.
fn by_slabs(cluster: &Cluster, view: View, known: &Batch, batch: &Batch) -> Routed {
    let mut counts = Counts::new();
    for alias in [2, 3] {
        for row in 0..known[alias][0].len() {
            *counts
                .entry(job(cluster, known, alias, row).expect("bound"))
                .or_default() += 1.0;
        }
    }
    let fair = counts.values().sum::<f64>() / WORKERS as f64;
    let mut hot: Vec<_> = counts.into_iter().filter(|c| c.1 >= fair).collect();
    hot.sort_by(|a, b| b.1.total_cmp(&a.1));
    let (mut slabs, mut rest) = (HashMap::new(), WORKERS);
    for (job, count) in hot {
        let width = (count / fair).round() as usize;
        rest -= width;
        slabs.insert(job, (rest, width));
    }
    let planner: &Planner = &cluster.planner;
    let mut routed = by_plan(cluster, &planner.initial(rest), batch);
    for (alias, out) in routed.iter_mut().enumerate() {
        let slab = |row: usize| slabs.get(&job(cluster, batch, alias, row)?);
        out.iter_mut()
            .for_each(|rows| rows.retain(|&row| slab(row as usize).is_none()));
        let by = if view == View::Peaks { 0 } else { 2 };
        let column = cluster.feed.graph.aliases[alias].binary_search(&by).ok();
        for row in 0..batch[alias][0].len() {
            let met: Vec<_> = if alias == 0 {
                slabs.values().collect()
            } else {
                slab(row).into_iter().collect()
            };
            for &(start, width) in met {
                match column {
                    Some(at) => out[start + hash(batch[alias][at][row], width)].push(row as u32),
                    None => (start..start + width).for_each(|cell| out[cell].push(row as u32)),
                }
            }
        }
    }
    routed
}

fn schemes(view: View, skew: Skew) {
    const ROWS: usize = 2_000_000;
    let mut cluster = Cluster::new(
        feeds::corvane(view, skew),
        WORKERS,
        Partitioning::SkewAware,
        1,
    );
    cluster.rate = 2_000_000;
    cluster.run_until(SHIFT_MS - 250);
    let (old_plan, stored) = (cluster.plan.clone(), cluster.draw(ROWS));
    cluster.run_until(SHIFT_MS + 4750);
    let batch = cluster.draw(ROWS);
    let show = |name: &str, routed: Routed, change: Option<(Routed, Routed)>| {
        let received: Vec<usize> = (0..WORKERS)
            .map(|c| routed.iter().map(|a| a[c].len()).sum())
            .collect();
        let moved = change.map_or(0, |(before, after)| {
            let cells = before
                .into_iter()
                .flatten()
                .zip(after.into_iter().flatten());
            cells
                .map(|(a, b)| (&BTreeSet::from_iter(b) - &BTreeSet::from_iter(a)).len())
                .sum()
        });
        let figures = Figures::new(&received, WORKERS, ROWS);
        println!(
            "{view:?} {skew:?} {name}: {figures:.2?}, moved {:.1}%",
            moved as f64 * 100.0 / ROWS as f64
        );
    };
    let graph = &cluster.feed.graph;
    for name in ["hash:job", "hash:machine"] {
        let plan = Planner::new(graph.clone(), name.parse().expect("valid")).initial(WORKERS);
        show(name, by_plan(&cluster, &plan, &batch), None);
    }
    show(
        "static",
        by_plan(&cluster, &cluster.planner.initial(WORKERS), &batch),
        None,
    );
    let composite = |(alias, columns): (usize, &Vec<Vec<u64>>)| {
        let mut out = vec![Vec::new(); WORKERS];
        for row in 0..columns[0].len() {
            match &columns[..] {
                [.., job, task] if alias >= 2 => {
                    out[hash(job[row] ^ task[row], WORKERS)].push(row as u32)
                }
                _ => out.iter_mut().for_each(|rows| rows.push(row as u32)),
            }
        }
        out
    };
    show(
        "composite",
        batch.iter().enumerate().map(composite).collect(),
        None,
    );
    let slabs = |known, batch| by_slabs(&cluster, view, known, batch);
    show(
        "slabs",
        slabs(&batch, &batch),
        Some((slabs(&stored, &stored), slabs(&batch, &stored))),
    );
    let change = (
        by_plan(&cluster, &old_plan, &stored),
        by_plan(&cluster, &cluster.plan, &stored),
    );
    show(
        "lending",
        by_plan(&cluster, &cluster.plan, &batch),
        Some(change),
    );
}

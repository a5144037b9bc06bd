//! Feeds with known skew.

use rand::{Rng, rngs::SmallRng};
use skewproof_hypercube::JoinGraph;

/// Draws a row at a time in milliseconds: its alias, and a value for every variable.
pub type Draw = Box<dyn Fn(&mut SmallRng, u64) -> (usize, [u64; 3])>;

pub struct Feed {
    pub graph: JoinGraph,
    pub draw: Draw,
    /// Whether routers combine equal rows. That only helps a plan, so most feeds go without.
    pub combined: bool,
}

/// The hot job changes this often.
pub const SHIFT_MS: u64 = 10_000;
const MACHINES: u64 = 150_000;
const JOBS: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum View {
    Peaks,
    TaskPeaks,
}

/// What owns 30% of task events and usage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Skew {
    /// Nothing, and the other jobs are even too.
    Uniform,
    /// One job on every machine.
    Corvane,
    /// One job on 30 machines.
    Narrow,
    /// One task on one machine.
    OneTask,
    /// One job of 27 tasks, each visiting 1,000 machines.
    Roaming,
    /// Fifty jobs, three of which are replaced every 5 s.
    Many,
    /// One job, but only for two seconds in four.
    Flapping,
    /// One job on every machine, among hundreds of warm jobs that are born and end. One small job
    /// has twenty tasks that keep moving.
    Lifecycle,
}

fn graph(variables: [&str; 3], aliases: &[&[usize]], grouped: &[usize]) -> JoinGraph {
    JoinGraph {
        variables: variables.map(String::from).to_vec(),
        aliases: aliases.iter().map(|bound| bound.to_vec()).collect(),
        grouped: grouped.to_vec(),
    }
}

fn scatter(number: u64) -> u64 {
    let bits = number.wrapping_add(1).wrapping_mul(0xff51_afd7_ed55_8ccd);
    (bits ^ (bits >> 29)).wrapping_mul(0xc4ce_b9fe_1a85_ec53)
}

/// A rank in `0..count` with a chance close to proportional to `1 / (rank + 1)`.
fn zipf(rng: &mut SmallRng, count: u64) -> u64 {
    const START: f64 = 0.5615;
    let point = START * ((count as f64 + START) / START).powf(rng.random());
    (point - START) as u64
}

/// The fingerprint of the job with this rank in traffic, from 0.
pub fn job(rank: u64) -> u64 {
    scatter(rank)
}

/// The fingerprint of the job that is hot at this time.
pub fn hot_job(now_ms: u64) -> u64 {
    job(JOBS / 2 + now_ms / SHIFT_MS)
}

/// The fingerprint of the job whose tasks keep moving.
pub fn crashing_job() -> u64 {
    job(JOBS)
}

/// Machine events, job events, task events and usage, in Corvane's proportions.
pub fn corvane(view: View, skew: Skew) -> Feed {
    let usage: &[usize] = if view == View::Peaks {
        &[0, 1, 2]
    } else {
        &[1, 2]
    };
    let draw = move |rng: &mut SmallRng, now_ms| match rng.random_range(0..1000) {
        0..2 => (0, [machine(rng.random()), 0, 0]),
        2..10 => (1, [0, scatter(rng.random_range(0..JOBS)), 0]),
        kind @ (10..12 | 999) if skew == Skew::Lifecycle => {
            let row = [
                machine(rng.random()),
                crashing_job(),
                rng.random_range(0..20),
            ];
            (if kind == 999 { 3 } else { 2 }, row)
        }
        10..300 => (2, task(rng, skew, now_ms)),
        _ => (3, task(rng, skew, now_ms)),
    };
    Feed {
        graph: graph(
            ["machine", "job", "task"],
            &[&[0], &[1], &[0, 1, 2], usage],
            &[0, 1],
        ),
        draw: Box::new(draw),
        combined: matches!(skew, Skew::OneTask | Skew::Roaming),
    }
}

/// Twenty machines are a hundred times as likely as the rest.
fn machine(seed: u64) -> u64 {
    match (scatter(seed) >> 16) % (MACHINES + 2000) {
        number @ 0..MACHINES => scatter(number),
        number => scatter(number % 20),
    }
}

fn task(rng: &mut SmallRng, skew: Skew, now_ms: u64) -> [u64; 3] {
    let placed = |job: u64, task: u64| [machine(job ^ task), job, task];
    let resting = skew == Skew::Flapping && now_ms % 4000 < 2000;
    if skew == Skew::Uniform {
        return placed(scatter(rng.random_range(0..JOBS)), rng.random_range(0..100));
    }
    if skew == Skew::Lifecycle && rng.random_range(0..10) >= 3 {
        // The part of these rows, the jobs alive at once, and how long each lives.
        let (class, alive, life_ms) = match rng.random_range(0..100) {
            0..12 => (1, 60, 400_000),
            12..32 => (2, 130, 50_000),
            32..54 => (3, 650, 25_000),
            _ => (4, 100_000, 20_000),
        };
        let number = now_ms * alive / life_ms + rng.random_range(0..alive);
        return placed(scatter(class << 40 | number), rng.random_range(0..5000));
    }
    if skew != Skew::Lifecycle && (resting || rng.random_range(0..10) >= 3) {
        let rank = zipf(rng, JOBS);
        return placed(scatter(rank), rng.random_range(0..1 + 130_000 / (rank + 1)));
    }
    let (job, task) = (hot_job(now_ms), rng.random_range(0..600_000));
    match skew {
        Skew::Narrow => [machine(job ^ (task % 30)), job, task],
        Skew::OneTask => placed(job, 0),
        Skew::Roaming => [machine(task % 27_000), job, task % 27],
        Skew::Many => placed(scatter(JOBS / 2 + now_ms / 5000 * 3 + task % 50), task / 50),
        Skew::Flapping => placed(hot_job(0), task),
        Skew::Uniform | Skew::Corvane | Skew::Lifecycle => placed(job, task),
    }
}

/// `r(key, x)` joined to `s(key, y)`, where key 7 has `hot` of the rows of each.
pub fn many_to_many(hot: f64) -> Feed {
    let draw = move |rng: &mut SmallRng, _| {
        let key = if rng.random_bool(hot) {
            7
        } else {
            rng.random_range(0..1_000_000)
        };
        (rng.random_range(0..2), [key, rng.random(), rng.random()])
    };
    Feed {
        graph: graph(["key", "x", "y"], &[&[0, 1], &[0, 2]], &[]),
        draw: Box::new(draw),
        combined: false,
    }
}

/// Triangles in a graph whose vertex 0 is at one end of 40% of the edges.
pub fn triangles() -> Feed {
    let vertex = |rng: &mut SmallRng| {
        if rng.random_bool(0.2) {
            0
        } else {
            zipf(rng, 1 << 20)
        }
    };
    Feed {
        graph: graph(["a", "b", "c"], &[&[0, 1], &[1, 2], &[0, 2]], &[]),
        combined: false,
        draw: Box::new(move |rng, _| {
            loop {
                let ends = [vertex(rng), vertex(rng), vertex(rng)];
                // An edge between two hubs would be repeated, and routers would combine it.
                if ends.iter().filter(|&&end| end < 50).count() < 2 {
                    break (rng.random_range(0..3), ends);
                }
            }
        }),
    }
}

//! What a run yields, and the table of all runs.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use rustix::time::{ClockId, clock_gettime};

use crate::workload::Workload;

pub struct Outcome {
    /// CPU time, over all its threads.
    pub time: Duration,
    /// The part of that time which a worker would spend, as against a router.
    pub cell_time: Option<Duration>,
    pub state_bytes: Option<usize>,
    pub answer: Answer,
}

/// Stands for a view's rows, in any order. The Flink benchmark computes the same numbers.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Answer {
    pub rows: u64,
    pub digest: i64,
}

impl Answer {
    /// Adds a row. A double is given as its bits, and a decimal as its digits.
    pub fn add(&mut self, row: impl IntoIterator<Item = i64>) {
        let hash = row.into_iter().fold(1, |hash: u64, word| {
            let mixed = (hash ^ word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            mixed ^ mixed >> 29
        });
        self.rows += 1;
        self.digest = self.digest.wrapping_add(hash as i64);
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows with digest {:016x}", self.rows, self.digest)
    }
}

/// Runs `work`, and returns the CPU time that this thread spent on it.
pub fn timed(work: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = now();
    work();
    now() - start
}

/// What the command line calls it.
pub fn name(value: &impl ValueEnum) -> String {
    let value = value.to_possible_value();
    value.map_or_else(String::new, |value| value.get_name().to_owned())
}

/// Prints a Markdown table. Each ratio is of two runs in the same round.
pub fn report(workload: &Workload, answer: Answer, entries: &[(impl ValueEnum, Vec<Outcome>)]) {
    let (events, tasks) = (workload.events(), workload.tasks());
    let of_tasks = tasks.map_or_else(String::new, |tasks| format!(" of {tasks} tasks"));
    let query = name(&workload.query);
    println!("\n{query}: {events} events{of_tasks}; every run gave {answer}\n");
    let (first, baseline) = &entries[0];
    println!(
        "| contestant | million events per CPU-second | {} is this many times as fast | MB | bytes a task |",
        name(first)
    );
    println!("|---|---|---|---|---|");
    let rate = |time: Duration| events as f64 / time.as_secs_f64() / 1e6;
    for (contestant, runs) in entries {
        let ratios =
            (runs.iter().zip(baseline)).map(|(run, ours)| run.time.div_duration_f64(ours.time));
        let per = |unit: Option<usize>| match runs[0].state_bytes.zip(unit) {
            Some((bytes, unit)) => (bytes / unit.max(1)).to_string(),
            None => String::new(),
        };
        println!(
            "| {} | {} | {} | {} | {} |",
            name(contestant),
            list(runs.iter().map(|run| rate(run.time))),
            list(ratios),
            per(Some(1_000_000)),
            per(tasks)
        );
        if runs[0].cell_time.is_some() {
            let rates = list(runs.iter().filter_map(|run| run.cell_time.map(rate)));
            println!("| {}, the cell alone | {rates} | | | |", name(contestant));
        }
    }
}

fn list(figures: impl Iterator<Item = f64>) -> String {
    let show = |figure: f64| format!("{figure:.*}", if figure < 0.2 { 3 } else { 2 });
    figures.map(show).collect::<Vec<_>>().join(", ")
}

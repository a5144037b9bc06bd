//! Times the join against its peers: the same records, in turns, with every answer compared.
//!
//! Each contestant is given Arrow batches, one version after another, and must have a version
//! ready to read before it takes the next. Making the records and reading the answer are not timed.

mod by_hand;
mod churn;
mod columns;
mod compiled;
mod csv;
mod differential;
mod outcome;
mod tpch;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use differential::Aggregates;
use outcome::{Outcome, name};
use workload::{Query, Signed, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// By default, all of them.
    queries: Vec<Query>,
    /// How many times each contestant runs.
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Multiplies the input: 20M events of the feed, 2M edges, or TPC-H at scale factor 1.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// In these streams of the feed, a third of the changes are deletions or replacements.
    #[arg(long, conflicts_with = "export")]
    signed: Option<Signed>,
    /// Runs only these contestants.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Contestant>,
    /// Also writes the records and the answer into this folder, for the Flink benchmark.
    #[arg(long)]
    export: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Contestant {
    /// The join compiled from SQL.
    Skewproof,
    ByHand,
    /// differential-dataflow, with the aggregates carried in its differences.
    Differential,
    #[value(name = "differential-8")]
    Differential8,
    /// differential-dataflow, with MAX computed by its `reduce` operator.
    DifferentialReduce,
    #[value(name = "differential-reduce-8")]
    DifferentialReduce8,
}

impl Contestant {
    fn enters(self, query: Query) -> bool {
        query.has_tasks()
            || matches!(
                self,
                Self::Skewproof | Self::Differential | Self::Differential8
            )
    }

    fn can_retract(self) -> bool {
        matches!(
            self,
            Self::Skewproof | Self::DifferentialReduce | Self::DifferentialReduce8
        )
    }

    fn run(self, workload: &Arc<Workload>) -> Result<Outcome> {
        match self {
            Self::Skewproof => compiled::run(workload),
            Self::ByHand => Ok(by_hand::run(workload)),
            Self::Differential => differential::run(workload, Aggregates::InDifferences, 1),
            Self::Differential8 => differential::run(workload, Aggregates::InDifferences, 8),
            Self::DifferentialReduce => differential::run(workload, Aggregates::ByReduce, 1),
            Self::DifferentialReduce8 => differential::run(workload, Aggregates::ByReduce, 8),
        }
    }
}

/// Fresh pages are dear, so no contestant may start on those that the one before it freed.
#[allow(unsafe_code)]
fn return_freed_memory() {
    // SAFETY: this only gives back memory that the allocator holds free.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

fn race(query: Query, args: &Args) -> Result<()> {
    let mut workload = Workload::new(query, args.scale)?;
    if let Some(signed) = args.signed {
        ensure!(query.has_tasks(), "only peaks and task_peaks can be signed");
        workload.sign(signed)?;
    }
    let workload = Arc::new(workload);
    let mut entries: Vec<_> = (Contestant::value_variants().iter())
        .filter(|contestant| contestant.enters(query))
        .filter(|contestant| args.signed.is_none() || contestant.can_retract())
        .filter(|contestant| args.only.is_empty() || args.only.contains(contestant))
        .map(|&contestant| (contestant, Vec::new()))
        .collect();
    let mut agreed = None;
    for _ in 0..args.rounds {
        for (contestant, outcomes) in &mut entries {
            return_freed_memory();
            let outcome = contestant.run(&workload)?;
            let (who, answer) = (name(contestant), outcome.answer);
            let expected = *agreed.get_or_insert(answer);
            ensure!(
                answer == expected,
                "{who} answered {answer}, not {expected}"
            );
            eprintln!("{}: {who} took {:.2?}", name(&query), outcome.time);
            outcomes.push(outcome);
        }
    }
    let Some(answer) = agreed else { return Ok(()) };
    if let Some(folder) = &args.export {
        csv::export(&workload, answer, folder)?;
    }
    outcome::report(&workload, answer, &entries);
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    let queries = match &args.queries[..] {
        [] => Query::value_variants(),
        chosen => chosen,
    };
    queries.iter().try_for_each(|&query| race(query, &args))
}

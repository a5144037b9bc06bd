//! The queries in differential-dataflow, with aggregates pushed down by hand.
//!
//! A version is one timestamp. Workers share each batch, and park while they wait, so that waiting
//! costs no CPU time. Results are left in arrangements, compacted to the latest version.

mod peaks;
mod tpch;
mod triangles;

use std::cell::RefCell;
use std::hash::Hash;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use arrow::array::RecordBatch;
use differential_dataflow::difference::Semigroup;
use differential_dataflow::input::{Input, InputSession};
use differential_dataflow::trace::TraceReader;
use differential_dataflow::trace::cursor::{Cursor, cursor_list};
use differential_dataflow::{Data, ExchangeData, Hashable, VecCollection};
use timely::dataflow::operators::Probe;
use timely::dataflow::{ProbeHandle, Scope};
use timely::progress::frontier::AntichainRef;

use crate::outcome::{Answer, Outcome, timed};
use crate::workload::{Query, Version, Workload};

/// How MAX is computed. Sums and counts are always in the differences.
#[derive(Clone, Copy)]
pub enum Aggregates {
    /// As a semigroup. This is the fastest way, but it cannot retract.
    InDifferences,
    /// By `reduce`, the usual way, which keeps every value.
    ByReduce,
}

type Collection<'scope, D, R = isize> = VecCollection<'scope, u64, D, R>;

/// The rows of one arrangement.
type Rows = Vec<Vec<i64>>;

/// Gives an input one worker's share of a version, and closes that version's time.
type Source = Box<dyn FnMut(&Version, u64)>;

struct Sink {
    compact: Box<dyn FnMut(u64)>,
    read: Box<dyn FnOnce() -> Rows>,
}

/// One worker's ends of a dataflow.
#[derive(Default)]
struct Ends {
    sources: Vec<Source>,
    sinks: Vec<Sink>,
    probe: ProbeHandle<u64>,
}

impl Ends {
    fn input<'scope, D: Data, R: Semigroup + 'static>(
        &mut self,
        scope: Scope<'scope, u64>,
        stream: &'static str,
        send: impl Fn(&RecordBatch, &mut InputSession<u64, D, R>) + 'static,
    ) -> Collection<'scope, D, R> {
        let (mut session, collection) = scope.new_collection();
        let (worker, workers) = (scope.index(), scope.peers());
        self.sources.push(Box::new(move |version, next| {
            send(&share(version.of(stream), worker, workers), &mut session);
            session.advance_to(next);
            session.flush();
        }));
        collection
    }

    fn output<K, R>(
        &mut self,
        collection: Collection<'_, K, R>,
        row: impl Fn(K, R) -> Vec<i64> + 'static,
    ) where
        K: ExchangeData + Hashable + Hash,
        R: ExchangeData + Semigroup,
    {
        let arranged = collection.arrange_by_self();
        arranged.stream.probe_with(&self.probe);
        let trace = Rc::new(RefCell::new(arranged.trace));
        let compacted = Rc::clone(&trace);
        let compact = Box::new(move |time| {
            let mut trace = compacted.borrow_mut();
            trace.set_logical_compaction(AntichainRef::new(&[time]));
            trace.set_physical_compaction(AntichainRef::new(&[time]));
        });
        let read = Box::new(move || {
            let spans = trace.borrow_mut().spans_through(AntichainRef::new(&[]));
            let batches = spans.into_iter().flatten().filter_map(|span| span.inner);
            let (mut cursor, storage) = cursor_list(batches.collect());
            let histories = cursor.to_vec(&storage, K::clone, |_| ());
            let totals = histories.into_iter().filter_map(|((key, ()), history)| {
                let changes = history.into_iter().map(|(_, change)| change);
                let total = changes.reduce(|mut total: R, change| {
                    total.plus_equals(&change);
                    total
                })?;
                (!total.is_zero()).then(|| row(key, total))
            });
            totals.collect()
        });
        self.sinks.push(Sink { compact, read });
    }
}

fn share(batch: &RecordBatch, worker: usize, workers: usize) -> RecordBatch {
    let [start, end] = [worker, worker + 1].map(|worker| batch.num_rows() * worker / workers);
    batch.slice(start, end - start)
}

pub fn run(workload: &Arc<Workload>, aggregates: Aggregates, workers: usize) -> Result<Outcome> {
    let query = workload.query;
    let results = match query {
        Query::Triangles => triangles::execute(Arc::clone(workload), workers),
        _ => execute(Arc::clone(workload), aggregates, workers),
    };
    let (mut time, mut outputs) = (Duration::ZERO, Vec::new());
    for (spent, parts) in results.map_err(|error| anyhow!(error))? {
        time += spent;
        outputs.resize_with(parts.len(), Rows::new);
        outputs
            .iter_mut()
            .zip(parts)
            .for_each(|(rows, part)| rows.extend(part));
    }
    let rows = match &mut outputs[..] {
        [groups, machines, jobs] => peaks::multiply(groups, machines, jobs),
        _ => outputs.concat(),
    };
    let mut answer = Answer::default();
    rows.into_iter().for_each(|row| answer.add(row));
    Ok(Outcome {
        time,
        cell_time: None,
        state_bytes: None,
        answer,
    })
}

/// For each worker, its CPU time and its rows of each output.
type Results = Result<Vec<(Duration, Vec<Rows>)>, String>;

fn execute(workload: Arc<Workload>, aggregates: Aggregates, workers: usize) -> Results {
    let config = match workers {
        1 => timely::Config::thread(),
        _ => timely::Config::process(workers),
    };
    let threads = timely::execute(config, move |worker| {
        let mut ends = Ends::default();
        worker.dataflow(|scope| match workload.query {
            Query::Q3 => tpch::q3(scope, &mut ends),
            Query::Q5 => tpch::q5(scope, &mut ends),
            query => peaks::build(scope, &mut ends, query, aggregates),
        });
        let time = timed(|| {
            for (next, version) in (1..).zip(&workload.versions) {
                ends.sources.iter_mut().for_each(|send| send(version, next));
                worker.step_or_park_while(None, || ends.probe.less_than(&next));
                ends.sinks.iter_mut().for_each(|sink| (sink.compact)(next));
            }
        });
        (
            time,
            ends.sinks.into_iter().map(|sink| (sink.read)()).collect(),
        )
    })?;
    threads.join().into_iter().collect()
}

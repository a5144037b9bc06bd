//! `peaks` and `task_peaks`. As in the compiled join, machines and jobs are multiplied in on read,
//! which spares the dataflow from rewriting a job's groups at each of its events.

use std::collections::HashMap;
use std::hash::Hash;

use arrow::array::RecordBatch;
use differential_dataflow::ExchangeData;
use differential_dataflow::difference::{IsZero, Multiply, Semigroup};

use serde::{Deserialize, Serialize};
use timely::dataflow::Scope;

use super::{Aggregates, Collection, Ends, Rows};
use crate::columns::{bigints, ints, placed, readings, weights};
use crate::workload::Query;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Peak {
    count: i64,
    cpu: i64,
    memory: i64,
}

impl IsZero for Peak {
    fn is_zero(&self) -> bool {
        self.count == 0
    }
}

impl Semigroup for Peak {
    fn plus_equals(&mut self, other: &Self) {
        self.count += other.count;
        self.cpu = self.cpu.max(other.cpu);
        self.memory = self.memory.max(other.memory);
    }
}

impl Multiply<isize> for Peak {
    type Output = Self;

    fn multiply(self, copies: &isize) -> Self {
        Self {
            count: self.count * *copies as i64,
            ..self
        }
    }
}

pub fn build(scope: Scope<'_, u64>, ends: &mut Ends, query: Query, aggregates: Aggregates) {
    if query == Query::Peaks {
        let key = |job, index, machine| ((job, index, machine), ());
        groups(scope, ends, aggregates, key, |&(job, _, machine), ()| {
            (machine, job)
        });
    } else {
        let key = |job, index, machine| ((job, index), machine);
        groups(scope, ends, aggregates, key, |&(job, _), &machine| {
            (machine, job)
        });
    }
    for (stream, column) in [("machine_events", "machine_id"), ("job_events", "job_id")] {
        let ids = ends.input(scope, stream, move |batch, input| {
            let (ids, weight) = (bigints(batch, column).iter().enumerate(), weights(batch));
            ids.for_each(|(row, &id)| input.update(id, weight(row)));
        });
        ends.output(ids, |id, count| vec![id, count as i64]);
    }
}

/// `split` parts a job, an index and a machine into the join's key and the rest.
fn groups<K: ExchangeData + Hash, V: ExchangeData>(
    scope: Scope<'_, u64>,
    ends: &mut Ends,
    aggregates: Aggregates,
    split: impl Fn(i64, i32, i64) -> (K, V) + Copy + 'static,
    group: impl Fn(&K, &V) -> (i64, i64) + 'static,
) {
    let events = ends.input(scope, "task_events", move |batch, input| {
        let (jobs, indexes) = (bigints(batch, "job_id"), ints(batch, "task_index"));
        let (machines, weight) = (bigints(batch, "machine_id"), weights(batch));
        for row in placed(batch) {
            input.update(split(jobs[row], indexes[row], machines[row]), weight(row));
        }
    });
    let row = |(machine, job), peak: Peak| vec![machine, job, peak.cpu, peak.memory, peak.count];
    match aggregates {
        Aggregates::InDifferences => {
            let usage = ends.input(scope, "task_usage", move |batch, input| {
                usage(batch, split).for_each(|(key, peak)| input.update(key, peak));
            });
            let joined = usage
                .arrange_by_self()
                .join_core(events.arrange_by_key(), move |key, (), rest| {
                    Some(group(key, rest))
                });
            ends.output(joined, row);
        }
        Aggregates::ByReduce => {
            let usage = ends.input(scope, "task_usage", move |batch, input| {
                let (readings, weight) = (usage(batch, split).enumerate(), weights(batch));
                readings.for_each(|(row, reading)| input.update(reading, weight(row)));
            });
            let joined =
                reduce(usage).join_map(events, move |key, &peak, rest| (group(key, rest), peak));
            ends.output(reduce(joined), move |(key, peak), _| row(key, peak));
        }
    }
}

/// Each reading, under the join's key.
fn usage<K, V>(
    batch: &RecordBatch,
    split: impl Fn(i64, i32, i64) -> (K, V),
) -> impl Iterator<Item = (K, Peak)> {
    let (jobs, indexes) = (bigints(batch, "job_id"), ints(batch, "task_index"));
    let machines = bigints(batch, "machine_id");
    let (cpu, memory) = (readings(batch, "cpu"), readings(batch, "memory"));
    (0..batch.num_rows()).map(move |row| {
        let peak = Peak {
            count: 1,
            cpu: cpu[row],
            memory: memory[row],
        };
        (split(jobs[row], indexes[row], machines[row]).0, peak)
    })
}

fn reduce<K: ExchangeData + Hash>(peaks: Collection<'_, (K, Peak)>) -> Collection<'_, (K, Peak)> {
    peaks.reduce(|_, values, output| {
        let mut total = Peak {
            count: 0,
            cpu: 0,
            memory: 0,
        };
        values
            .iter()
            .for_each(|(peak, copies)| total.plus_equals(&peak.multiply(copies)));
        output.push((total, 1));
    })
}

/// The view's rows, from its three factors.
pub fn multiply(groups: &Rows, machines: &Rows, jobs: &Rows) -> Rows {
    let counts =
        |rows: &Rows| -> HashMap<_, _> { rows.iter().map(|row| (row[0], row[1])).collect() };
    let (machines, jobs) = (counts(machines), counts(jobs));
    let rows = groups.iter().filter_map(|group| {
        let matches = group[4] * machines.get(&group[0])? * jobs.get(&group[1])?;
        Some([&group[..4], &[matches]].concat())
    });
    rows.collect()
}

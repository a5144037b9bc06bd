//! `peaks` and `task_peaks` written by hand, as fast as we know how.
//!
//! Like the compiled join, they sum out the task and multiply by machines and jobs only on read.
//! Unlike it, they keep no past versions, cannot be snapshotted, and never check for overflow.

mod map;

use arrow::array::RecordBatch;

use crate::columns::{bigints, ints, placed, readings};
use crate::outcome::{Answer, Outcome, timed};
use crate::workload::{Query, Workload};
use map::Map;

/// Records that are staged together, so that they stay in the processor's cache.
const CHUNK: usize = 2048;

#[derive(Clone, Copy, Default)]
struct Peak {
    count: i64,
    cpu: i64,
    memory: i64,
}

impl Peak {
    #[inline]
    fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.cpu = self.cpu.max(other.cpu);
        self.memory = self.memory.max(other.memory);
    }

    #[inline]
    fn times(self, copies: i64) -> Self {
        Self {
            count: self.count * copies,
            ..self
        }
    }
}

/// A job, a task's index and a machine.
type Placement = (i64, i32, i64);

/// Additions to groups, which are keyed by machine and job.
type Changes = Vec<((i64, i64), Peak)>;

/// The join of task events with usage.
trait Tasks {
    fn add_events(&mut self, events: &[(Placement, ())], changes: &mut Changes);
    fn add_usage(&mut self, usage: &[(Placement, Peak)], changes: &mut Changes);
    fn bytes(&self) -> usize;
}

/// For `peaks`: each placement's count of events, and its usage.
struct ByPlacement(Map<Placement, (i64, Peak)>);

impl Tasks for ByPlacement {
    fn add_events(&mut self, events: &[(Placement, ())], changes: &mut Changes) {
        self.0
            .update(events, |&(job, _, machine), (events, usage), ()| {
                *events += 1;
                if usage.count > 0 {
                    changes.push(((machine, job), *usage));
                }
            });
    }

    fn add_usage(&mut self, usage: &[(Placement, Peak)], changes: &mut Changes) {
        self.0
            .update(usage, |&(job, _, machine), (events, usage), reading| {
                usage.add(reading);
                if *events > 0 {
                    changes.push(((machine, job), reading.times(*events)));
                }
            });
    }

    fn bytes(&self) -> usize {
        self.0.bytes()
    }
}

/// A task's events on one machine.
#[derive(Clone, Copy, Default)]
struct Visit {
    machine: i64,
    events: u32,
    /// One more than the position of the task's next visit, or zero.
    next: u32,
}

/// For `task_peaks`: each task's usage and first visit. Few tasks have more.
struct ByTask {
    tasks: Map<(i64, i32), (Peak, Visit)>,
    visits: Vec<Visit>,
}

fn by_task<U: Copy>(records: &[(Placement, U)]) -> Vec<((i64, i32), (i64, U))> {
    let rekey = |&((job, index, machine), rest)| ((job, index), (machine, rest));
    records.iter().map(rekey).collect()
}

impl Tasks for ByTask {
    fn add_events(&mut self, events: &[(Placement, ())], changes: &mut Changes) {
        let visits = &mut self.visits;
        self.tasks.update(
            &by_task(events),
            |&(job, _), (usage, first), &(machine, ())| {
                if first.events == 0 || first.machine == machine {
                    (first.machine, first.events) = (machine, first.events + 1);
                } else {
                    let mut next = first.next as usize;
                    while next > 0 && visits[next - 1].machine != machine {
                        next = visits[next - 1].next as usize;
                    }
                    if next == 0 {
                        visits.push(Visit {
                            machine,
                            events: 0,
                            next: first.next,
                        });
                        next = visits.len();
                        first.next = next as u32;
                    }
                    visits[next - 1].events += 1;
                }
                if usage.count > 0 {
                    changes.push(((machine, job), *usage));
                }
            },
        );
    }

    fn add_usage(&mut self, usage: &[(Placement, Peak)], changes: &mut Changes) {
        self.tasks.update(
            &by_task(usage),
            |&(job, _), (usage, first), (_, reading)| {
                usage.add(reading);
                let mut visit = Some(*first).filter(|first| first.events > 0);
                while let Some(Visit {
                    machine,
                    events,
                    next,
                }) = visit
                {
                    changes.push(((machine, job), reading.times(events.into())));
                    visit = next.checked_sub(1).map(|next| self.visits[next as usize]);
                }
            },
        );
    }

    fn bytes(&self) -> usize {
        self.tasks.bytes() + self.visits.capacity() * size_of::<Visit>()
    }
}

pub fn run(workload: &Workload) -> Outcome {
    match workload.query {
        Query::Peaks => maintain(workload, ByPlacement(Map::new())),
        _ => maintain(
            workload,
            ByTask {
                tasks: Map::new(),
                visits: Vec::new(),
            },
        ),
    }
}

fn maintain(workload: &Workload, mut tasks: impl Tasks) -> Outcome {
    let (mut machines, mut jobs, mut groups) = (Map::new(), Map::new(), Map::new());
    let changes = &mut Changes::new();
    let mut flush = |changes: &mut Changes| {
        groups.update(changes, |_, group, change| Peak::add(group, change));
        changes.clear();
    };
    let time = timed(|| {
        for version in &workload.versions {
            count(
                &mut machines,
                bigints(version.of("machine_events"), "machine_id"),
            );
            count(&mut jobs, bigints(version.of("job_events"), "job_id"));
            stage(
                version.of("task_events"),
                |_| (),
                |events| {
                    tasks.add_events(events, changes);
                    flush(changes);
                },
            );
            let usage = version.of("task_usage");
            let (cpu, memory) = (readings(usage, "cpu"), readings(usage, "memory"));
            let reading = |row: usize| Peak {
                count: 1,
                cpu: cpu[row],
                memory: memory[row],
            };
            stage(usage, reading, |usage| {
                tasks.add_usage(usage, changes);
                flush(changes);
            });
        }
    });
    let mut answer = Answer::default();
    for &((machine, job), peak) in groups.iter() {
        let matches = peak.count * machines.get(&machine) * jobs.get(&job);
        if matches > 0 {
            answer.add([machine, job, peak.cpu, peak.memory, matches]);
        }
    }
    let bytes = tasks.bytes() + groups.bytes() + machines.bytes() + jobs.bytes();
    Outcome {
        time,
        cell_time: None,
        state_bytes: Some(bytes),
        answer,
    }
}

fn count(counts: &mut Map<i64, i64>, ids: &[i64]) {
    let updates: Vec<_> = ids.iter().map(|&id| (id, ())).collect();
    counts.update(&updates, |_, count, ()| *count += 1);
}

/// Passes on the records that name a machine, a chunk at a time.
fn stage<U>(
    batch: &RecordBatch,
    rest: impl Fn(usize) -> U,
    mut take: impl FnMut(&[(Placement, U)]),
) {
    let (jobs, indexes) = (bigints(batch, "job_id"), ints(batch, "task_index"));
    let machines = bigints(batch, "machine_id");
    let mut chunk = Vec::with_capacity(CHUNK);
    for row in placed(batch) {
        chunk.push(((jobs[row], indexes[row], machines[row]), rest(row)));
        if chunk.len() == CHUNK {
            take(&chunk);
            chunk.clear();
        }
    }
    take(&chunk);
}

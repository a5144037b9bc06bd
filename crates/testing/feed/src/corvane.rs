//! The records of Corvane's four streams, of which the first three may feed tables.

use arrow::array::{Float64Array, Int32Array, Int64Array, RecordBatch, StringArray};

use crate::draft::{Draft, Row, assemble, optional, required};
use crate::machines::Machines;
use crate::{SECOND, Settings, Stream};

/// The values of `machine_events.platform`.
pub const PLATFORMS: [&str; 3] = ["x86-64-v3", "x86-64-v4", "arm64"];
/// The values of `job_events.owner`.
pub const OWNERS: [&str; 6] = ["search", "billing", "storage", "research", "mail", "video"];
const LATE_PERCENT: u64 = 1;
const LATENESS: u64 = 60 * SECOND;

/// A task and where it runs.
pub(crate) struct Placement {
    pub job_id: i64,
    pub task_index: i32,
    pub machine_id: i64,
}

/// What a task event says.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Status {
    /// It names no machine.
    Waiting,
    Placed,
    /// It deletes the task's row. Only a feed of tables has these.
    Ended,
}

impl Status {
    pub fn placed_if(is_placed: bool) -> Self {
        if is_placed {
            Self::Placed
        } else {
            Self::Waiting
        }
    }
}

/// The jobs and tasks of a feed: it decides whom each record is about.
pub(crate) trait Population {
    /// How many job events precede the run.
    fn preloaded_job_events(&self) -> u64;
    /// How many tasks precede the run. Each has one task event and one reading.
    fn preloaded_tasks(&self) -> u64;
    fn machines(&self) -> &Machines;
    /// The id of a job event's job, and whether the job ends.
    fn job_event(&self, row: &mut Row) -> (i64, bool);
    fn task_event(&self, row: &mut Row) -> (Placement, Status);
    /// The task that a usage record is about.
    fn usage(&self, row: &mut Row) -> Placement;
    /// One of that record's readings.
    fn reading(&self, task: &Placement, row: &mut Row) -> f64;
}

pub(crate) fn streams(fleet: &impl Population, settings: &Settings) -> Vec<Stream> {
    let entities = |events, table, share, preloaded| {
        let name = if settings.tables { table } else { events };
        let mut stream = Stream::new(name, share, preloaded, settings);
        stream.is_table = settings.tables;
        stream
    };
    vec![
        entities("machine_events", "machines", 0.002, 0)
            .with_announcements(&settings.announce_at, fleet.machines().slots),
        entities("job_events", "jobs", 0.008, fleet.preloaded_job_events()),
        entities("task_events", "tasks", 0.29, fleet.preloaded_tasks()),
        Stream::new("task_usage", 0.70, fleet.preloaded_tasks(), settings),
    ]
}

pub(crate) fn records(fleet: &impl Population, stream: usize, draft: Draft) -> RecordBatch {
    match stream {
        0 => machine_events(fleet, draft),
        1 => job_events(fleet, draft),
        2 => task_events(fleet, draft),
        _ => task_usage(fleet, draft),
    }
}

fn machine_events(fleet: &impl Population, mut draft: Draft) -> RecordBatch {
    let ids = Int64Array::from(draft.column(|row| fleet.machines().id(row.index)));
    let models = || ids.values().iter().map(|&id| id as usize % PLATFORMS.len());
    let platforms = StringArray::from_iter_values(models().map(|model| PLATFORMS[model]));
    let capacities = Float64Array::from_iter_values(models().map(|model| (model + 2) as f64 / 4.0));
    let columns = [
        draft.timestamps(),
        required("machine_id", ids),
        required("event_type", draft.integers_below(3)),
        optional("platform", platforms),
        optional("cpu_capacity", capacities.clone()),
        optional("memory_capacity", capacities),
    ];
    draft.finish(columns, vec![false; draft.rows.len()])
}

fn job_events(fleet: &impl Population, mut draft: Draft) -> RecordBatch {
    let (ids, ended): (Vec<_>, Vec<_>) = (draft.rows.iter_mut())
        .map(|row| fleet.job_event(row))
        .unzip();
    let ids = Int64Array::from(ids);
    let owners = ids
        .values()
        .iter()
        .map(|&id| OWNERS[id as usize % OWNERS.len()]);
    let owners = StringArray::from_iter_values(owners);
    let classes: Int32Array = ids.unary(|id| (id >> 8 & 3) as i32);
    let columns = [
        draft.timestamps(),
        required("job_id", ids),
        required("event_type", draft.integers_below(9)),
        optional("owner", owners),
        optional("scheduling_class", classes),
    ];
    draft.finish(columns, ended)
}

fn task_events(fleet: &impl Population, mut draft: Draft) -> RecordBatch {
    let (drawn, statuses): (Vec<_>, Vec<_>) = (draft.rows.iter_mut())
        .map(|row| fleet.task_event(row))
        .unzip();
    let (jobs, tasks, machines) = columns(&drawn);
    let placed = statuses.iter().map(|&status| status != Status::Waiting);
    let machines = Int64Array::new(machines.values().clone(), Some(placed.collect()));
    let priorities: Int32Array = jobs.unary(|id| (id as u64 % 12) as i32);
    let cpu: Float64Array = jobs.unary(|id| (1 + (id >> 16 & 63)) as f64 / 128.0);
    let memory: Float64Array = jobs.unary(|id| (1 + (id >> 24 & 63)) as f64 / 128.0);
    let columns = [
        draft.timestamps(),
        required("job_id", jobs),
        required("task_index", tasks),
        optional("machine_id", machines),
        required("event_type", draft.integers_below(9)),
        optional("priority", priorities),
        optional("cpu_request", cpu),
        optional("memory_request", memory),
    ];
    let ended = statuses.iter().map(|&status| status == Status::Ended);
    draft.finish(columns, ended.collect())
}

/// Usage is drawn apart from task events, so it often comes before its task's first event.
fn task_usage(fleet: &impl Population, mut draft: Draft) -> RecordBatch {
    for row in &mut draft.rows {
        if row.dice.percent(LATE_PERCENT) && row.micros >= LATENESS {
            row.micros -= LATENESS;
        }
    }
    let drawn = draft.column(|row| fleet.usage(row));
    let (jobs, tasks, machines) = columns(&drawn);
    let mut readings = || {
        let rows = drawn.iter().zip(&mut draft.rows);
        Float64Array::from_iter_values(rows.map(|(task, row)| fleet.reading(task, row)))
    };
    let (cpu, memory) = (readings(), readings());
    assemble([
        draft.timestamps(),
        required("job_id", jobs),
        required("task_index", tasks),
        required("machine_id", machines),
        optional("cpu", cpu),
        optional("memory", memory),
    ])
}

fn columns(tasks: &[Placement]) -> (Int64Array, Int32Array, Int64Array) {
    (
        Int64Array::from_iter_values(tasks.iter().map(|task| task.job_id)),
        Int32Array::from_iter_values(tasks.iter().map(|task| task.task_index)),
        Int64Array::from_iter_values(tasks.iter().map(|task| task.machine_id)),
    )
}

//! The records of Corvane's four streams.

use arrow::array::{Float64Array, Int32Array, Int64Array, RecordBatch, StringArray};

use crate::draft::{Draft, assemble, optional, required};
use crate::fleet::{Fleet, Placement, Report};
use crate::random::Dice;
use crate::{SECOND, Settings, Stream};

const PLATFORMS: [&str; 3] = ["x86-64-v3", "x86-64-v4", "arm64"];
const OWNERS: [&str; 6] = ["search", "billing", "storage", "research", "mail", "video"];
const LATE_PERCENT: u64 = 1;
const LATENESS: u64 = 60 * SECOND;
/// A reading is noise of up to a half, over a floor that rises by a half in ten minutes.
const DRIFT_PER_MICROSECOND: f64 = 0.5 / (600 * SECOND) as f64;

pub(crate) fn streams(fleet: &Fleet, settings: &Settings) -> Vec<Stream> {
    vec![
        Stream::new("machine_events", 0.002, 0, settings),
        Stream::new("job_events", 0.008, 0, settings),
        Stream::new("task_events", 0.29, fleet.ended_tasks, settings),
        Stream::new("task_usage", 0.70, fleet.ended_tasks, settings),
    ]
}

pub(crate) fn records(fleet: &Fleet, stream: usize, draft: Draft) -> RecordBatch {
    match stream {
        0 => machine_events(fleet, draft),
        1 => job_events(fleet, draft),
        2 => task_events(fleet, draft),
        _ => task_usage(fleet, draft),
    }
}

fn machine_events(fleet: &Fleet, mut draft: Draft) -> RecordBatch {
    let ids = Int64Array::from(draft.column(|row| fleet.machine_id(row.index)));
    let models = || ids.values().iter().map(|&id| id as usize % PLATFORMS.len());
    let platforms = StringArray::from_iter_values(models().map(|model| PLATFORMS[model]));
    let capacities = Float64Array::from_iter_values(models().map(|model| (model + 2) as f64 / 4.0));
    assemble([
        draft.timestamps(),
        required("machine_id", ids),
        required("event_type", draft.integers_below(3)),
        optional("platform", platforms),
        optional("cpu_capacity", capacities.clone()),
        optional("memory_capacity", capacities),
    ])
}

fn job_events(fleet: &Fleet, mut draft: Draft) -> RecordBatch {
    let ids = Int64Array::from(draft.column(|row| fleet.job_id(row.index)));
    let owners = ids
        .values()
        .iter()
        .map(|&id| OWNERS[id as usize % OWNERS.len()]);
    let owners = StringArray::from_iter_values(owners);
    let classes: Int32Array = ids.unary(|id| (id >> 8 & 3) as i32);
    assemble([
        draft.timestamps(),
        required("job_id", ids),
        required("event_type", draft.integers_below(9)),
        optional("owner", owners),
        optional("scheduling_class", classes),
    ])
}

fn task_events(fleet: &Fleet, mut draft: Draft) -> RecordBatch {
    let (jobs, tasks, machines) = draw_tasks(fleet, Report::Event, &mut draft);
    let placed = draft.column(|row| row.index < fleet.ended_tasks || row.dice.below(3) != 0);
    let machines = Int64Array::new(machines.values().clone(), Some(placed.into()));
    let priorities: Int32Array = jobs.unary(|id| (id as u64 % 12) as i32);
    let cpu: Float64Array = jobs.unary(|id| (1 + (id >> 16 & 63)) as f64 / 128.0);
    let memory: Float64Array = jobs.unary(|id| (1 + (id >> 24 & 63)) as f64 / 128.0);
    assemble([
        draft.timestamps(),
        required("job_id", jobs),
        required("task_index", tasks),
        optional("machine_id", machines),
        required("event_type", draft.integers_below(9)),
        optional("priority", priorities),
        optional("cpu_request", cpu),
        optional("memory_request", memory),
    ])
}

/// Usage is drawn apart from task events, so it often comes before its task's first event.
fn task_usage(fleet: &Fleet, mut draft: Draft) -> RecordBatch {
    for row in &mut draft.rows {
        if row.dice.percent(LATE_PERCENT) && row.micros >= LATENESS {
            row.micros -= LATENESS;
        }
    }
    let (jobs, tasks, machines) = draw_tasks(fleet, Report::Usage, &mut draft);
    let mut readings =
        || Float64Array::from(draft.column(|row| reading(row.micros, &mut row.dice)));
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

fn reading(micros: u64, dice: &mut Dice) -> f64 {
    0.5 * dice.fraction() + micros as i64 as f64 * DRIFT_PER_MICROSECOND
}

fn draw_tasks(
    fleet: &Fleet,
    report: Report,
    draft: &mut Draft,
) -> (Int64Array, Int32Array, Int64Array) {
    let (jobs, tasks, machines): (Vec<_>, Vec<_>, Vec<_>) = (draft.rows.iter_mut())
        .map(|row| {
            let Placement {
                job_id,
                task_index,
                machine_id,
            } = if row.index < fleet.ended_tasks {
                fleet.ended_task(row.index)
            } else {
                fleet.draw(report, row.micros, &mut row.dice)
            };
            (job_id, task_index, machine_id)
        })
        .collect();
    (jobs.into(), tasks.into(), machines.into())
}

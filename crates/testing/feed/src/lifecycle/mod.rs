//! The `lifecycle` feed: a fleet whose jobs are born and end, with no state that changes.
//!
//! It has four kinds of job:
//!
//! - [Batch jobs](batch), whose tasks live for 20 s. They make the views grow.
//! - One hot job, with a task on every machine. In even turns it is an old job that has been silent
//!   since its last turn or since the preload, and in odd turns it is brand new.
//! - One small job whose tasks crash, and are placed on another machine each time.
//! - Services, which are placed once in the first seconds and report for ever.
//!
//! Births are a fixed share of the records, so they scale with the rate. A record that must be sent
//! exactly once, such as a task's placement, is chosen by its index through a [`Share`]. All others
//! draw one of the tasks that are alive at their time.
//!
//! Published figures depend on the constants here, so they must not change.

mod batch;
mod rows;

use crate::corvane::{Placement, Population, Status};
use crate::draft::Row;
use crate::machines::Machines;
use crate::random::{Dice, Salt, scatter};
use crate::{SECOND, Settings};
use batch::{BatchJobs, FIRST_TASK, JOB_EVENTS_PER_HUNDRED_TASKS, TASK_LIFETIME};

/// Of 2,000 records, 580 are task events. These many of them place a new batch task, place a
/// crashed task again, and are about the hot job.
const RECORDS: u64 = 2_000;
const TASK_EVENTS: u64 = 580;
const BATCH_BIRTHS: u64 = 100;
const RESTARTS: u64 = 4;
const HOT_EVENTS: u64 = 174;
/// How many of the hot job's tasks are replaced in that time.
const HOT_BIRTHS: u64 = 40;
/// The task events that are not placements, and how many of them have no machine: a third of all.
const DRAWN_EVENTS: u64 = TASK_EVENTS - BATCH_BIRTHS - RESTARTS;
const UNPLACED_EVENTS: u64 = 193;

/// Shares of usage, in ten-thousandths. Batch tasks have the rest.
const HOT_USAGE: u64 = 3_000;
const SERVICE_USAGE: u64 = 1_500;
const CRASHING_USAGE: u64 = 10;

const CRASHING_TASKS: u64 = 20;
/// A crashing task starts again at its first machine after this many.
const CRASHING_MACHINES: u64 = 50_000;
const SERVICES: u64 = 20_000;
const TASKS_PER_SERVICE: u64 = 10;
/// Until all services are placed, one in this many of the drawn task events places one instead.
const SERVICE_SPACING: u64 = 16;
/// One batch task in this many moves, halfway through its life.
const MOVER_SPACING: u64 = 20;

/// A preload gives a fifth of its tasks to each of the old jobs, up to this many.
const OLD_JOBS: u64 = 4;
const OLD_JOB_TASKS: u64 = 20_000_000;
/// Task indexes that the hot job's live tasks do not reach in ten hours.
const FIRST_PRELOADED_TASK: u64 = 1_500_000_000;
/// Readings have drifted half as far as they ever will after this long.
const DRIFT_HALF_TIME: u64 = 600 * SECOND;

/// An exact fraction of a sequence, spread evenly through it.
#[derive(Clone, Copy)]
struct Share {
    part: u64,
    whole: u64,
}

impl Share {
    const fn new(part: u64, whole: u64) -> Self {
        Self { part, whole }
    }

    /// `Ok` with the item's number among those in the share, or `Err` with its number among the rest.
    fn split(self, index: u64) -> Result<u64, u64> {
        let taken = |items: u64| (items * self.part).div_ceil(self.whole);
        if taken(index + 1) > taken(index) {
            Ok(taken(index))
        } else {
            Err(index - taken(index))
        }
    }
}

pub(crate) struct Lifecycle {
    is_skewed: bool,
    has_tables: bool,
    /// Microseconds between changes of the hot job.
    pub turn: u64,
    records_per_microsecond: f64,
    /// Microseconds between job events.
    job_event_gap: u64,
    machines: Machines,
    batch: BatchJobs,
    live_batch_tasks: u64,
    services: u64,
    crashing_machines: u64,
    /// Preloaded tasks, and those of them that belong to the old jobs.
    preloaded_tasks: u64,
    old_tasks: u64,
    batch_ids: Salt,
    service_ids: Salt,
    hot_ids: Salt,
    crashing_job: i64,
}

impl Lifecycle {
    pub fn new(settings: &Settings) -> Self {
        let Settings { seed, shrink, .. } = *settings;
        let (rate, is_skewed) = (settings.rate.max(1), settings.variant.is_skewed());
        let births = (rate * BATCH_BIRTHS).div_ceil(RECORDS);
        let preloaded_tasks = settings.preload.unwrap_or(0);
        Self {
            is_skewed,
            has_tables: settings.tables,
            turn: settings.shift_every.saturating_mul(SECOND),
            records_per_microsecond: rate as f64 / SECOND as f64,
            job_event_gap: (100 * SECOND).div_ceil(births * JOB_EVENTS_PER_HUNDRED_TASKS),
            machines: Machines::new(settings),
            batch: BatchJobs::new(is_skewed, births),
            live_batch_tasks: births * (TASK_LIFETIME / SECOND),
            services: settings.scaled(SERVICES),
            crashing_machines: settings.scaled(CRASHING_MACHINES),
            preloaded_tasks,
            old_tasks: OLD_JOBS * (preloaded_tasks / (OLD_JOBS + 1)).min(OLD_JOB_TASKS / shrink),
            batch_ids: Salt::new(seed, "batch jobs"),
            service_ids: Salt::new(seed, "services"),
            hot_ids: Salt::new(seed, "hot jobs"),
            crashing_job: Salt::new(seed, "crashing job").id(0),
        }
    }

    /// The job that is hot at this time, if the feed has one.
    pub fn hot_jobs(&self, micros: u64) -> Vec<i64> {
        Vec::from_iter(self.is_skewed.then(|| self.hot_job(micros)))
    }

    fn hot_job(&self, micros: u64) -> i64 {
        let turn = micros / self.turn;
        self.hot_ids.id(match turn % 2 {
            1 => OLD_JOBS + turn,
            // Without a preload, only the job of the first turn has any state to come back to.
            _ if self.old_tasks == 0 => 0,
            _ => turn / 2 % OLD_JOBS,
        })
    }

    /// How often something that happens `times` in every [`RECORDS`] has happened by this time.
    fn count_at(&self, times: u64, micros: u64) -> u64 {
        (micros as f64 * self.records_per_microsecond) as u64 * times / RECORDS
    }

    /// The number of the first batch task to be born after the preload.
    fn first_live_task(&self) -> u64 {
        FIRST_TASK + self.preloaded_tasks - self.old_tasks
    }

    /// A job's tasks take consecutive slots, starting from one that its id chooses.
    fn place(&self, job_id: i64, task: u64, steps: u64) -> Placement {
        Placement {
            job_id,
            task_index: task as i32,
            machine_id: self.machines.id(u64::from(job_id as u32) + steps),
        }
    }

    fn batch_task(&self, number: u64, has_moved: bool) -> Placement {
        let (job, task) = self.batch.task(number);
        let steps = task + u64::from(has_moved) * self.machines.slots / 2;
        self.place(self.batch_ids.id(job), task, steps)
    }

    fn draw_batch_task(&self, micros: u64, dice: &mut Dice) -> Placement {
        let age = dice.below(self.live_batch_tasks);
        let number = self.first_live_task() + self.count_at(BATCH_BIRTHS, micros) - age;
        let is_mover = scatter(number).is_multiple_of(MOVER_SPACING);
        self.batch_task(number, is_mover && age > self.live_batch_tasks / 2)
    }

    /// Without skew, the hot job's tasks are shared among the services, one service to a slot.
    fn hot_task(&self, job_id: i64, task: u64) -> Placement {
        if self.is_skewed {
            return self.place(job_id, task, task);
        }
        let slot = task % self.machines.slots;
        let service = self.service_ids.id(slot % self.services);
        self.place(service, TASKS_PER_SERVICE + task, slot)
    }

    fn draw_hot_task(&self, micros: u64, dice: &mut Dice) -> Placement {
        let task = self.count_at(HOT_BIRTHS, micros) + dice.below(self.machines.slots);
        self.hot_task(self.hot_job(micros), task)
    }

    /// The task that is placed again at this restart, on its next machine.
    fn crashing_task(&self, restart: u64) -> Placement {
        let (task, stop) = (restart % CRASHING_TASKS, restart / CRASHING_TASKS);
        let first = task * self.machines.slots / CRASHING_TASKS;
        self.place(
            self.crashing_job,
            task,
            first + stop % self.crashing_machines,
        )
    }

    fn service_task(&self, number: u64) -> Placement {
        let task = number % TASKS_PER_SERVICE;
        self.place(self.service_ids.id(number / TASKS_PER_SERVICE), task, task)
    }

    fn preloaded_task(&self, index: u64) -> Placement {
        match Share::new(self.old_tasks, self.preloaded_tasks).split(index) {
            Ok(old) => self.hot_task(
                self.hot_ids.id(old % OLD_JOBS),
                FIRST_PRELOADED_TASK + old % OLD_JOBS * OLD_JOB_TASKS + old / OLD_JOBS,
            ),
            Err(ended) => self.batch_task(FIRST_TASK + ended, false),
        }
    }

    /// What the task event with this number says, unless it is about a task drawn at random.
    fn planned_event(&self, number: u64, micros: u64) -> Option<(Placement, Status)> {
        let placed = |task| (task, Status::Placed);
        let rest = match Share::new(BATCH_BIRTHS, TASK_EVENTS).split(number) {
            Ok(birth) => {
                return Some(placed(
                    self.batch_task(self.first_live_task() + birth, false),
                ));
            }
            Err(rest) => rest,
        };
        let rest = match Share::new(RESTARTS, TASK_EVENTS - BATCH_BIRTHS).split(rest) {
            Ok(restart) => return self.is_skewed.then(|| placed(self.crashing_task(restart))),
            Err(rest) => rest,
        };
        let unplaced = if self.has_tables { UNPLACED_EVENTS } else { 0 };
        let rest = match Share::new(unplaced, DRAWN_EVENTS).split(rest) {
            Ok(number) => return Some(self.end_or_wait(number, micros)),
            Err(rest) => rest,
        };
        let service = Share::new(1, SERVICE_SPACING).split(rest).ok()?;
        (service < self.services * TASKS_PER_SERVICE).then(|| placed(self.service_task(service)))
    }
}

impl Population for Lifecycle {
    fn preloaded_job_events(&self) -> u64 {
        (self.preloaded_tasks - self.old_tasks) * JOB_EVENTS_PER_HUNDRED_TASKS / 100
    }

    fn preloaded_tasks(&self) -> u64 {
        self.preloaded_tasks
    }

    fn machines(&self) -> &Machines {
        &self.machines
    }

    fn job_event(&self, row: &mut Row) -> (i64, bool) {
        // The hot job and the crashing job each report once a second, whatever the rate.
        if self.is_skewed && !row.is_preloaded && row.micros % (SECOND / 2) < self.job_event_gap {
            return if row.micros % SECOND < SECOND / 2 {
                (self.hot_job(row.micros), false)
            } else {
                (self.crashing_job, false)
            };
        }
        match self.batch.job_event(row.index) {
            Ok((job, is_end)) => (self.batch_ids.id(job), is_end),
            Err(spare) if spare % 2 == 0 => (self.service_ids.id(spare / 2 % self.services), false),
            // These reach the large jobs, which may have been submitted before the feed began.
            Err(_) => (
                self.draw_batch_task(row.micros, &mut row.dice).job_id,
                false,
            ),
        }
    }

    fn task_event(&self, row: &mut Row) -> (Placement, Status) {
        if row.is_preloaded {
            return (self.preloaded_task(row.index), Status::Placed);
        }
        if let Some(event) = self.planned_event(row.index - self.preloaded_tasks, row.micros) {
            return event;
        }
        let task = if row.dice.below(DRAWN_EVENTS) < HOT_EVENTS {
            self.draw_hot_task(row.micros, &mut row.dice)
        } else {
            self.draw_batch_task(row.micros, &mut row.dice)
        };
        let is_placed = self.has_tables || row.dice.below(DRAWN_EVENTS) >= UNPLACED_EVENTS;
        (task, Status::placed_if(is_placed))
    }

    fn usage(&self, row: &mut Row) -> Placement {
        if row.is_preloaded {
            return self.preloaded_task(row.index);
        }
        let (micros, dice) = (row.micros, &mut row.dice);
        let choice = dice.below(10_000);
        if choice < HOT_USAGE {
            self.draw_hot_task(micros, dice)
        } else if choice < HOT_USAGE + SERVICE_USAGE {
            self.service_task(dice.below(self.services * TASKS_PER_SERVICE))
        } else if choice < HOT_USAGE + SERVICE_USAGE + CRASHING_USAGE && self.is_skewed {
            let restarts = self.count_at(RESTARTS, micros);
            self.crashing_task(restarts.saturating_sub(dice.below(CRASHING_TASKS)))
        } else {
            self.draw_batch_task(micros, dice)
        }
    }

    /// Noise of up to a half, over a level that starts at a half and tends to one or to zero.
    fn reading(&self, task: &Placement, row: &mut Row) -> f64 {
        let elapsed = row.micros as i64 as f64;
        let drift = (5_000.0 * elapsed / (elapsed + DRIFT_HALF_TIME as f64)) as i64;
        let sign = 1 - 2 * (scatter(task.job_id as u64 ^ task.task_index as u64) & 1) as i64;
        (5_000 + sign * drift + row.dice.below(5_000) as i64) as f64 / 10_000.0
    }
}

//! The jobs and tasks of the `corvane` feed and its variants, with no state that changes.
//!
//! A job's live tasks are a window of task numbers that slides by its own length in one task
//! lifetime. Consecutive tasks take consecutive [slots](crate::machines).

use crate::corvane::{Placement, Population, Status};
use crate::draft::Row;
use crate::machines::Machines;
use crate::random::{Dice, Salt, Weighted};
use crate::stream::in_burst;
use crate::{SECOND, Settings, Variant};

const JOBS: u64 = 20_000;
const LIVE_TASKS: u64 = 2_000_000;
/// With two million live tasks, 10,000 end each second.
const TASK_LIFETIME: u64 = 200 * SECOND;
/// One task in this many moves, halfway through its life.
const MOVER_SPACING: u64 = 20;
/// Hot jobs come from this rank on: they have state, yet add little to the hot share.
const FIRST_HOT_RANK: u64 = 10;
const NARROW_MACHINES: u64 = 30;
const ROAMING_TASKS: u64 = 27;
const ROAMING_MACHINES: u64 = 1_000;
const MANY_JOBS: u64 = 50;
const MANY_REPLACED: u64 = 3;
const DEEP_TASKS: u64 = 50_000_000;
const DEEP_HOT_JOBS: u64 = 4;
/// Task numbers that no sliding window reaches: preloaded tasks, then the odd hot ones.
const FIRST_ENDED_TASK: u64 = 1_500_000_000;
const FIRST_ODD_TASK: u64 = 2_000_000_000;
/// A reading is noise of up to a half, over a floor that rises by a half in ten minutes.
const DRIFT_PER_MICROSECOND: f64 = 0.5 / (600 * SECOND) as f64;

/// What a task is drawn for.
#[derive(Clone, Copy, PartialEq)]
enum Report {
    Event,
    Usage,
    /// The deletion of a task that has ended.
    End,
}

impl Report {
    /// The first of the tasks to draw from, and their number, given the same for the live ones.
    fn window(self, oldest: u64, tasks: u64) -> (u64, u64) {
        if self != Self::End {
            return (oldest, tasks);
        }
        let just_ended = (tasks / 20).min(oldest).max(1);
        (oldest.saturating_sub(just_ended), just_ended)
    }
}

struct Job {
    tasks: u32,
    first_slot: u32,
}

pub(crate) struct Fleet {
    variant: Variant,
    has_tables: bool,
    /// Microseconds between changes of the hot jobs.
    pub turn: u64,
    ended_tasks: u64,
    machines: Machines,
    hot_tasks: u64,
    /// By rank in traffic.
    jobs: Vec<Job>,
    traffic: Weighted,
    /// The ranks that become hot, in order.
    succession: Vec<usize>,
    job_ids: Salt,
}

impl Fleet {
    pub fn new(settings: &Settings) -> Self {
        let Settings { variant, seed, .. } = *settings;
        let (skewed, machines) = (variant.is_skewed(), Machines::new(settings));
        let slots = machines.slots;
        let weight = |rank| if skewed { 1.0 / rank as f64 } else { 1.0 };
        let weights: Vec<f64> = (1..=settings.scaled(JOBS)).map(weight).collect();
        let cold_tasks = settings.scaled(LIVE_TASKS) - if skewed { slots } else { 0 };
        let tasks_per_weight = cold_tasks as f64 / weights.iter().sum::<f64>();
        let layout = Salt::new(seed, "layout");
        let jobs = weights.iter().zip(0..).map(|(weight, rank)| Job {
            tasks: (weight * tasks_per_weight).round().max(1.0) as u32,
            first_slot: layout.dice(rank).below(slots) as u32,
        });
        let (turn, candidates) = match variant {
            Variant::Many => (5, 512),
            Variant::Flapping => (2, 1),
            Variant::Deep => (settings.shift_every, DEEP_HOT_JOBS),
            _ => (settings.shift_every, 32),
        };
        let mut succession: Vec<usize> = (FIRST_HOT_RANK as usize..weights.len())
            .take(candidates as usize)
            .collect();
        let order = Salt::new(seed, "succession");
        succession.sort_by_key(|&rank| order.id(rank as u64));
        Self {
            variant,
            has_tables: settings.tables,
            turn: turn.saturating_mul(SECOND),
            ended_tasks: settings.preload.unwrap_or(match variant {
                Variant::Deep => settings.scaled(DEEP_TASKS),
                _ => 0,
            }),
            machines,
            hot_tasks: if variant == Variant::Many {
                slots / MANY_JOBS
            } else {
                slots
            },
            jobs: jobs.collect(),
            traffic: Weighted::new(&weights),
            succession,
            job_ids: Salt::new(seed, "jobs"),
        }
    }

    /// The jobs that are hot at this time.
    pub fn hot_jobs(&self, micros: u64) -> Vec<i64> {
        let seats = match self.variant {
            Variant::Uniform => 0,
            Variant::Many => MANY_JOBS,
            _ => 1,
        };
        (0..seats)
            .map(|seat| self.job_ids.id(self.hot_job(seat, micros).0 as u64))
            .collect()
    }

    /// A live task, drawn by traffic.
    fn draw(&self, report: Report, micros: u64, dice: &mut Dice) -> Placement {
        let hot_percent = match self.variant {
            Variant::Uniform => 0,
            Variant::Burst if in_burst(micros) => 85,
            Variant::Flapping if micros / self.turn % 2 == 1 => 0,
            _ => 30,
        };
        if dice.percent(hot_percent) {
            return self.draw_hot(report, micros, dice);
        }
        let rank = self.traffic.draw(dice);
        let tasks = u64::from(self.jobs[rank].tasks);
        let (oldest, tasks) = report.window(tasks * micros / TASK_LIFETIME, tasks);
        self.draw_from_window(rank, oldest, tasks, dice)
    }

    /// The `number`th preloaded task. The hot jobs have a fifth of them each.
    fn ended_task(&self, number: u64) -> Placement {
        let rank = match self.succession.get((number % (DEEP_HOT_JOBS + 1)) as usize) {
            Some(&rank) if self.variant.is_skewed() => rank,
            _ => self.traffic.draw(&mut self.job_ids.dice(!number)),
        };
        self.place(
            rank,
            FIRST_ENDED_TASK + number,
            number / (DEEP_HOT_JOBS + 1),
        )
    }

    /// The rank of the job in one of the hot seats, and when it took the seat.
    fn hot_job(&self, seat: u64, micros: u64) -> (usize, u64) {
        let turns = micros / self.turn;
        let (place, since) = match self.variant {
            Variant::Flapping => (0, 0),
            Variant::Many => {
                let replaced = turns * MANY_REPLACED;
                let place = seat + replaced.saturating_sub(seat).div_ceil(MANY_JOBS) * MANY_JOBS;
                (
                    place,
                    (place + 1)
                        .saturating_sub(MANY_JOBS)
                        .div_ceil(MANY_REPLACED),
                )
            }
            _ => (turns, turns),
        };
        (
            self.succession[place as usize % self.succession.len()],
            since * self.turn,
        )
    }

    fn draw_hot(&self, report: Report, micros: u64, dice: &mut Dice) -> Placement {
        let seat = if self.variant == Variant::Many {
            dice.below(MANY_JOBS)
        } else {
            0
        };
        let (rank, since) = self.hot_job(seat, micros);
        let cold_tasks = u64::from(self.jobs[rank].tasks);
        let tasks = self.hot_tasks.max(cold_tasks);
        let oldest = (cold_tasks * since + tasks * (micros - since)) / TASK_LIFETIME;
        let (oldest, tasks) = report.window(oldest, tasks);
        match self.variant {
            Variant::Narrow => {
                let task = oldest + dice.below(tasks);
                let hops = u64::from(has_moved(task, oldest, tasks));
                self.place(rank, FIRST_ODD_TASK + task, (task + hops) % NARROW_MACHINES)
            }
            Variant::Roaming => {
                let task = dice.below(ROAMING_TASKS);
                let stop = task * ROAMING_MACHINES + dice.below(ROAMING_MACHINES);
                self.place(rank, FIRST_ODD_TASK + task, stop)
            }
            // The one task has no more task events than any other.
            Variant::OneTask if report == Report::Usage || dice.below(tasks) == 0 => {
                self.place(rank, FIRST_ODD_TASK, 0)
            }
            _ => self.draw_from_window(rank, oldest, tasks, dice),
        }
    }

    fn draw_from_window(&self, rank: usize, oldest: u64, tasks: u64, dice: &mut Dice) -> Placement {
        let task = oldest + dice.below(tasks);
        // A mover takes the slot that the next mover leaves, so no machine is left empty.
        let moved_by = if has_moved(task, oldest, tasks) {
            MOVER_SPACING
        } else {
            0
        };
        self.place(rank, task, task + moved_by)
    }

    fn place(&self, rank: usize, task: u64, steps: u64) -> Placement {
        Placement {
            job_id: self.job_ids.id(rank as u64),
            task_index: task as i32,
            machine_id: self
                .machines
                .id(u64::from(self.jobs[rank].first_slot) + steps),
        }
    }
}

impl Population for Fleet {
    fn preloaded_job_events(&self) -> u64 {
        0
    }

    fn preloaded_tasks(&self) -> u64 {
        self.ended_tasks
    }

    fn machines(&self) -> &Machines {
        &self.machines
    }

    /// Jobs take turns.
    fn job_event(&self, row: &mut Row) -> (i64, bool) {
        (self.job_ids.id(row.index % self.jobs.len() as u64), false)
    }

    fn task_event(&self, row: &mut Row) -> (Placement, Status) {
        if row.is_preloaded {
            return (self.ended_task(row.index), Status::Placed);
        }
        if self.has_tables {
            let (report, status) = match row.dice.below(3) {
                0 => (Report::End, Status::Ended),
                _ => (Report::Event, Status::Placed),
            };
            return (self.draw(report, row.micros, &mut row.dice), status);
        }
        let task = self.draw(Report::Event, row.micros, &mut row.dice);
        (task, Status::placed_if(row.dice.below(3) != 0))
    }

    fn usage(&self, row: &mut Row) -> Placement {
        if row.is_preloaded {
            return self.ended_task(row.index);
        }
        self.draw(Report::Usage, row.micros, &mut row.dice)
    }

    fn reading(&self, _: &Placement, row: &mut Row) -> f64 {
        0.5 * row.dice.fraction() + row.micros as i64 as f64 * DRIFT_PER_MICROSECOND
    }
}

fn has_moved(task: u64, oldest: u64, tasks: u64) -> bool {
    task % MOVER_SPACING == MOVER_SPACING / 2 && task - oldest < tasks / 2
}

//! Corvane's machines, jobs and tasks, with no state that changes.
//!
//! A job's live tasks are a window of task numbers that slides by its own length in one task
//! lifetime. Consecutive tasks walk through all *berths*: a machine has one, a busy machine 100.
//! So a job with as many tasks as there are berths has a task on every machine.

use crate::random::{Dice, Salt, Weighted};
use crate::stream::in_burst;
use crate::{SECOND, Settings, Variant};

const MACHINES: u64 = 150_000;
const BUSY_MACHINES: u64 = 20;
const BUSY_BERTHS: u64 = 100;
const JOBS: u64 = 20_000;
const LIVE_TASKS: u64 = 2_000_000;
/// With two million live tasks, 10,000 end each second.
const TASK_LIFETIME: u64 = 200 * SECOND;
/// One task in this many moves, halfway through its life.
const MOVER_SPACING: u64 = 20;
/// A prime above any number of berths, so that stepping by it reaches them all.
const BERTH_STEP: u64 = 1_000_003;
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

/// A task and where it runs.
pub(crate) struct Placement {
    pub job_id: i64,
    pub task_index: i32,
    pub machine_id: i64,
}

/// Which stream a task is drawn for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Report {
    Event,
    Usage,
}

struct Job {
    tasks: u32,
    first_berth: u32,
}

pub(crate) struct Fleet {
    variant: Variant,
    /// Microseconds between changes of the hot jobs.
    pub turn: u64,
    pub ended_tasks: u64,
    machines: u64,
    berths: u64,
    hot_tasks: u64,
    /// By rank in traffic.
    jobs: Vec<Job>,
    traffic: Weighted,
    /// The ranks that become hot, in order.
    succession: Vec<usize>,
    machine_ids: Salt,
    job_ids: Salt,
}

impl Fleet {
    pub fn new(settings: &Settings) -> Self {
        let Settings {
            variant,
            seed,
            shrink,
            ..
        } = *settings;
        let skewed = variant != Variant::Uniform;
        let machines = MACHINES / shrink;
        let busy = if skewed {
            BUSY_MACHINES.div_ceil(shrink)
        } else {
            0
        };
        let berths = machines + busy * (BUSY_BERTHS - 1);
        let weight = |rank| if skewed { 1.0 / rank as f64 } else { 1.0 };
        let weights: Vec<f64> = (1..=JOBS / shrink).map(weight).collect();
        let cold_tasks = LIVE_TASKS / shrink - if skewed { berths } else { 0 };
        let tasks_per_weight = cold_tasks as f64 / weights.iter().sum::<f64>();
        let layout = Salt::new(seed, "layout");
        let jobs = weights.iter().zip(0..).map(|(weight, rank)| Job {
            tasks: (weight * tasks_per_weight).round().max(1.0) as u32,
            first_berth: layout.dice(rank).below(berths) as u32,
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
            turn: turn.saturating_mul(SECOND),
            ended_tasks: if variant == Variant::Deep {
                DEEP_TASKS / shrink
            } else {
                0
            },
            machines,
            berths,
            hot_tasks: if variant == Variant::Many {
                berths / MANY_JOBS
            } else {
                berths
            },
            jobs: jobs.collect(),
            traffic: Weighted::new(&weights),
            succession,
            machine_ids: Salt::new(seed, "machines"),
            job_ids: Salt::new(seed, "jobs"),
        }
    }

    /// The machine that sends the `number`th machine event. Berths take turns.
    pub fn machine_id(&self, number: u64) -> i64 {
        let berth = number.wrapping_mul(BERTH_STEP) % self.berths;
        let machine = match berth.checked_sub(self.machines) {
            Some(extra) => extra / (BUSY_BERTHS - 1),
            None => berth,
        };
        self.machine_ids.id(machine)
    }

    /// The job that sends the `number`th job event. Jobs take turns.
    pub fn job_id(&self, number: u64) -> i64 {
        self.job_ids.id(number % self.jobs.len() as u64)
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
    pub fn draw(&self, report: Report, micros: u64, dice: &mut Dice) -> Placement {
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
        self.draw_from_window(rank, tasks * micros / TASK_LIFETIME, tasks, dice)
    }

    /// The `number`th preloaded task. The hot jobs have a fifth of them each.
    pub fn ended_task(&self, number: u64) -> Placement {
        let rank = match self.succession.get((number % (DEEP_HOT_JOBS + 1)) as usize) {
            Some(&rank) => rank,
            None => self.traffic.draw(&mut self.job_ids.dice(!number)),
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
        // A mover takes the berth that the next mover leaves, so no machine is left empty.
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
            machine_id: self.machine_id(u64::from(self.jobs[rank].first_berth) + steps),
        }
    }
}

fn has_moved(task: u64, oldest: u64, tasks: u64) -> bool {
    task % MOVER_SPACING == MOVER_SPACING / 2 && task - oldest < tasks / 2
}

//! Batch jobs, which are born and end all the time.
//!
//! All batch tasks are numbered in order of birth, and a task's number decides its job. Of every
//! hundred consecutive tasks, each *class* of job size gets a fixed share. A class deals its tasks
//! out to several jobs at once, whose starts are staggered, so that a large job launches its tasks
//! over minutes and not in one instant.

use super::Share;
use crate::SECOND;

/// Tasks in a job, and the percentage of all tasks that are in jobs of that size.
const SKEWED_CLASSES: &[(u64, u64)] = &[
    (1, 4),
    (10, 8),
    (100, 20),
    (1_000, 28),
    (10_000, 25),
    (100_000, 15),
];
const UNIFORM_CLASSES: &[(u64, u64)] = &[(20, 100)];
/// How many tasks one job launches in a second, at most.
const LAUNCH_RATE: u64 = 250;
pub const TASK_LIFETIME: u64 = 20 * SECOND;
/// The feed has this many job events for every hundred batch tasks.
pub const JOB_EVENTS_PER_HUNDRED_TASKS: u64 = 16;
/// A job is submitted, is scheduled and ends.
const EVENTS_PER_JOB: u64 = 3;
/// The number of the feed's first task. Earlier ones are alive when it starts. Every class has
/// finished a whole number of jobs by then.
pub const FIRST_TASK: u64 = 10_000_000_000;

struct Class {
    size: u64,
    percent: u64,
    /// How many of its jobs are launching tasks at any moment.
    launching: u64,
    /// How many of its jobs are submitted while one of them lives.
    live_jobs: u64,
    /// Its share of the job events that the classes before it leave.
    events: Share,
}

pub struct BatchJobs {
    classes: Vec<Class>,
    /// For each of a hundred consecutive tasks: its class, and how many before it have that class.
    pattern: Vec<(usize, u64)>,
}

impl BatchJobs {
    pub fn new(is_skewed: bool, tasks_per_second: u64) -> Self {
        let sizes = if is_skewed {
            SKEWED_CLASSES
        } else {
            UNIFORM_CLASSES
        };
        // Shares are counted over this many hundreds of tasks, in which every class has whole jobs.
        let hundreds = 100_000;
        let mut events_left = JOB_EVENTS_PER_HUNDRED_TASKS * hundreds;
        let (mut classes, mut pattern) = (Vec::new(), Vec::new());
        for &(size, percent) in sizes {
            let rate = tasks_per_second * percent / 100;
            let launching = rate.div_ceil(LAUNCH_RATE).max(1);
            let events = EVENTS_PER_JOB * percent * hundreds / size;
            pattern.extend((0..percent).map(|earlier| (classes.len(), earlier)));
            classes.push(Class {
                size,
                percent,
                launching,
                live_jobs: launching + rate * (TASK_LIFETIME / SECOND) / size,
                events: Share::new(events, events_left),
            });
            events_left -= events;
        }
        assert_eq!(pattern.len(), 100, "the classes share all the tasks");
        Self { classes, pattern }
    }

    /// The job of the task with this number, and the task's index in that job.
    pub fn task(&self, number: u64) -> (u64, u64) {
        let (position, earlier) = self.pattern[(number % 100) as usize];
        let class = &self.classes[position];
        let in_class = number / 100 * class.percent + earlier;
        let seat = in_class % class.launching;
        let in_seat = in_class / class.launching - seat * class.size / class.launching;
        let job = in_seat / class.size * class.launching + seat;
        (self.job(position, job), in_seat % class.size)
    }

    /// The job whose submission, scheduling or end is the job event with this index, and whether
    /// it is the end. A few events are left over: for those the error is how many were before.
    pub fn job_event(&self, mut index: u64) -> Result<(u64, bool), u64> {
        for (position, class) in self.classes.iter().enumerate() {
            match class.events.split(index) {
                Ok(number) => {
                    let first = FIRST_TASK / 100 * class.percent / class.size;
                    let newest = first + number / EVENTS_PER_JOB;
                    let is_end = number % EVENTS_PER_JOB == EVENTS_PER_JOB - 1;
                    let job = newest.saturating_sub(if is_end { class.live_jobs } else { 0 });
                    return Ok((self.job(position, job), is_end));
                }
                Err(rest) => index = rest,
            }
        }
        Err(index)
    }

    /// A number that no job of another class has.
    fn job(&self, class: usize, job: u64) -> u64 {
        job * self.classes.len() as u64 + class as u64
    }
}

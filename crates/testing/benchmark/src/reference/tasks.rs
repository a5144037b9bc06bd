//! Finds the tasks that some rows of Corvane's views depend on.
//!
//! A row for a machine and a job depends on the tasks of that job which were ever placed on that machine,
//! and on all those tasks' records, wherever they were made.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Int32Type, Int64Type};
use foldhash::quality::FixedState;
use futures::TryStreamExt;
use tokio::task::JoinSet;

use super::engine::Batches;

const WORDS: usize = 1 << 20;

/// A Bloom filter of tasks, each of which is a job and an index.
pub struct Tasks(Vec<AtomicU64>);

impl Tasks {
    /// The tasks for which one of `events` names a machine and a job that `is_wanted`.
    pub async fn placed(
        events: impl Iterator<Item = Batches>,
        is_wanted: impl Fn(i64, i64) -> bool + Clone + Send + 'static,
    ) -> Result<Arc<Self>> {
        let tasks = Arc::new(Self((0..WORDS).map(|_| AtomicU64::new(0)).collect()));
        let search = |mut events: Batches| {
            let (tasks, is_wanted) = (tasks.clone(), is_wanted.clone());
            async move {
                while let Some(batch) = events.try_next().await? {
                    let machines = batch["machine_id"].as_primitive::<Int64Type>();
                    for (machine, task) in machines.iter().zip(tasks_of(&batch)) {
                        if machine.is_some_and(|machine| is_wanted(machine, task.0)) {
                            let (word, bits) = tasks.place_of(task);
                            word.fetch_or(bits, Relaxed);
                        }
                    }
                }
                anyhow::Ok(())
            }
        };
        let searches = JoinSet::from_iter(events.map(search)).join_all().await;
        searches.into_iter().collect::<Result<()>>()?;
        Ok(tasks)
    }

    fn place_of(&self, task: (i64, i32)) -> (&AtomicU64, u64) {
        let hash = FixedState::default().hash_one(task);
        let bits = 1 << (hash >> 58) | 1 << (hash >> 52 & 63);
        (&self.0[hash as usize % WORDS], bits)
    }

    /// Which records of `batch` are about these tasks, and about a few others.
    pub fn select(&self, batch: &RecordBatch) -> BooleanArray {
        let places = tasks_of(batch).map(|task| self.place_of(task));
        let are_in = places.map(|(word, bits)| word.load(Relaxed) & bits == bits);
        BooleanArray::new(are_in.collect(), None)
    }
}

fn tasks_of(batch: &RecordBatch) -> impl Iterator<Item = (i64, i32)> {
    let jobs = batch["job_id"].as_primitive::<Int64Type>().values();
    let indexes = batch["task_index"].as_primitive::<Int32Type>().values();
    jobs.iter().copied().zip(indexes.iter().copied())
}

//! Where the reference gets its records: a feed made again, files, or a cluster's log.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{Int64Type, SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use skewproof_feed::Feed;
use skewproof_input::{
    Claims, Discards, Producer, Records, RequestId, Seen, Stamp, Unfinished, Verdict,
};
use skewproof_load::files;
use skewproof_load::prefix::{Prefix, qualified};
use skewproof_load::produce::Sending;
use skewproof_log::{Log, Partition, Topic};
use skewproof_query::{Stream, Table};

use super::engine::{Batches, Engine};
use super::tables;
use super::tasks::Tasks;

const BATCH_ROWS: u64 = 8192;
/// The streams that a benchmark's range limits.
const RANGED_STREAMS: [&str; 2] = ["task_events", "task_usage"];

/// Which of a feed's records to use. The default is all of them.
#[derive(Clone, Default)]
pub struct Selection {
    /// The oldest `ts` of tasks and usage.
    pub range_start: Option<i64>,
    /// A remainder and a divisor that a record's job must have, if it has a job.
    pub jobs: Option<(u64, u64)>,
    /// The tasks that a record must be about, if it is about one.
    pub tasks: Option<Arc<Tasks>>,
}

impl Selection {
    fn apply(&self, mut batch: RecordBatch) -> Result<RecordBatch> {
        if let Some((tasks, _)) = self.tasks.as_ref().zip(batch.column_by_name("task_index")) {
            batch = filter_record_batch(&batch, &tasks.select(&batch))?;
        }
        if let Some(((remainder, divisor), jobs)) = self.jobs.zip(batch.column_by_name("job_id")) {
            let is_ours = |job: i64| job.cast_unsigned() % divisor == remainder;
            let ours = BooleanArray::from_unary(jobs.as_primitive::<Int64Type>(), is_ours);
            batch = filter_record_batch(&batch, &ours)?;
        }
        if let Some(start) = self.range_start {
            let times = batch["ts"].as_primitive::<Int64Type>();
            let recent = BooleanArray::from_unary(times, |ts| ts >= start);
            batch = filter_record_batch(&batch, &recent)?;
        }
        Ok(batch)
    }
}

/// Makes each of so many `parts` of the selected records that `prefix` has of the stream at `position`.
pub fn made_again(
    feed: &Arc<Feed>,
    position: usize,
    sending: &Sending,
    prefix: &Prefix,
    mut selection: Selection,
    parts: usize,
) -> Result<impl Fn(usize) -> Batches + use<>> {
    let stream = feed.streams()[position].name;
    (selection.range_start).take_if(|_| !RANGED_STREAMS.contains(&stream));
    // No record's `ts` is later than its scheduled time, so earlier records need not be made.
    let expired_by =
        (selection.range_start).and_then(|ts| u64::try_from(ts - feed.first_ts()).ok());
    let mut batches = Vec::new();
    for (name, mut range) in prefix.ranges(stream) {
        let producer = sending.producer_number(name);
        let producer = producer.with_context(|| format!("{name} is not of this feed"))?;
        if let Some(micros) = expired_by {
            range.start = range.start.max(feed.due(position, producer, micros));
        }
        let starts = range.clone().step_by(BATCH_ROWS as usize);
        batches.extend(starts.map(|from| (producer, from..range.end.min(from + BATCH_ROWS))));
    }
    let feed = feed.clone();
    Ok(move |part| {
        let ours: Vec<_> = batches.iter().skip(part).step_by(parts).cloned().collect();
        let (feed, selection) = (feed.clone(), selection.clone());
        let make =
            move |(producer, sequences)| selection.apply(feed.batch(position, producer, sequences));
        stream::iter(ours).map(make).boxed()
    })
}

impl Engine {
    /// Adds every stream of a feed, with the selected records of `prefix`.
    pub fn add_feed(
        &self,
        feed: &Arc<Feed>,
        sending: &Sending,
        prefix: &Prefix,
        selection: Selection,
    ) -> Result<()> {
        let parts = self.parallelism();
        for (position, stream) in feed.streams().iter().enumerate() {
            let name = match stream.is_table {
                true => tables::records_of(stream.name),
                false => stream.name.to_owned(),
            };
            let open = made_again(feed, position, sending, prefix, selection.clone(), parts)?;
            self.add_stream(&name, feed.batch(position, 0, 0..0).schema(), parts, open)?;
        }
        Ok(())
    }

    /// Adds a stream with the records of every file in the folder of its name. Where the order of
    /// records matters, it is that of the files' names.
    pub fn add_files(&self, stream: &Stream, dir: &Path) -> Result<()> {
        let dir = dir.join(&stream.name);
        let listing =
            std::fs::read_dir(&dir).with_context(|| format!("listing {}", dir.display()))?;
        let paths: BTreeSet<PathBuf> = listing
            .map(|file| Ok(file?.path()))
            .collect::<Result<_>>()?;
        let is_ordered = stream.table.as_ref().is_some_and(Table::is_ordered);
        let (schema, parts) = (
            stream.schema(),
            if is_ordered { 1 } else { self.parallelism() },
        );
        self.add_records(stream, parts, move |part| {
            let ours: Vec<_> = paths.iter().skip(part).step_by(parts).cloned().collect();
            let schema = schema.clone();
            let open = move |path: PathBuf| files::read(&path, schema.clone()).map(stream::iter);
            stream::iter(ours).map(open).try_flatten().boxed()
        })
    }

    /// Adds the stream that has this `id` and these `slots` in the log, with the first copy of each record of `prefix`,
    /// whose producers have their qualified names.
    pub fn add_log(
        &self,
        stream: &Stream,
        (id, slots): (u64, Vec<usize>),
        log: Arc<dyn Log>,
        prefix: Arc<Prefix>,
    ) -> Result<()> {
        let (name, schema) = (stream.name.clone(), stream.schema());
        let mut logged = stream.clone();
        logged.past.slots = slots;
        let parts = log.partitions(Topic::Input) as usize;
        self.add_records(stream, parts, move |part| {
            let (name, schema, prefix) = (name.clone(), schema.clone(), prefix.clone());
            let filter = Filter {
                name,
                id,
                logged: logged.clone(),
                schema,
                prefix,
                seen: Prefix::default(),
                entries: BTreeSet::new(),
                unfinished: Unfinished::default(),
                unnumbered: BTreeMap::new(),
                judge: Default::default(),
            };
            stream::once(filter.read(log.clone(), Partition::input(part as u32)))
                .try_flatten()
                .boxed()
        })
    }

    /// The records of a table in which the last wins must all be in one part.
    fn add_records(
        &self,
        stream: &Stream,
        parts: usize,
        open: impl Fn(usize) -> Batches + Send + Sync + 'static,
    ) -> Result<()> {
        if stream.table.is_none() {
            return self.add_stream(&stream.name, stream.schema(), parts, open);
        }
        let schema = tables::numbered_schema(&stream.schema());
        let open = move |part| tables::numbered(open(part));
        self.add_stream(&tables::records_of(&stream.name), schema, parts, open)
    }
}

/// Picks one stream's records out of one partition. A producer keeps to one partition.
struct Filter {
    name: String,
    id: u64,
    logged: Stream,
    schema: SchemaRef,
    prefix: Arc<Prefix>,
    seen: Prefix,
    /// The ids of the entries so far.
    entries: BTreeSet<u64>,
    unfinished: Unfinished,
    /// The next number of each producer whose records are numbered by their order in the log.
    unnumbered: BTreeMap<String, u64>,
    /// The engine's own filter. It is asked only which guarded commits and staged records enter.
    judge: (Seen, Claims),
}

impl Filter {
    async fn read(mut self, log: Arc<dyn Log>, partition: Partition) -> Result<Batches> {
        let bounds = log.bounds(partition).await?;
        ensure!(
            bounds.start == 0,
            "{partition} has been trimmed, so the log no longer holds every record: give --files"
        );
        let entries = stream::try_unfold(log.read(partition, 0).await?, async |mut reader| {
            anyhow::Ok(Some((reader.next().await?, reader)))
        });
        Ok(entries
            .take(bounds.end as usize)
            .map(move |entry| self.pick(&entry?.bytes))
            .boxed())
    }

    fn pick(&mut self, entry: &[u8]) -> Result<RecordBatch> {
        let Some(entry) = &self.unfinished.assemble(entry.to_vec().into())? else {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        };
        let mut picked = Vec::new();
        let id = Stamp::of(entry)?.id;
        let is_repeat = !self.entries.insert(id);
        let ((seen, claims), mut discards) = (&mut self.judge, Discards::default());
        let fresh = seen.admit_under(entry.clone(), claims)?;
        discards.note(&fresh);
        let (mut requests, mut verdict) = (skewproof_input::unpack(entry)?, None);
        if let Some(Producer::Guarded(guard)) = requests.first().map(|it| &it.producer)
            && guard.stage().is_some()
        {
            requests.clear();
        }
        if let Some(producer) = fresh.staged_by() {
            let take = |stream, batch| {
                let blank = Records::none(stream, producer.clone());
                requests.push(Records { batch, ..blank });
            };
            fresh.decode(|_, _| true, take)?;
        }
        requests.retain(|it| it.stream == self.id);
        for (index, records) in (0..).zip(requests) {
            let request = RequestId {
                entry: id,
                stream: self.id,
                index,
            };
            verdict = (discards.of(request).and_then(Verdict::from_discards)).or(verdict);
            let is_kept_out = matches!(records.producer, Producer::Guarded(_))
                && (verdict != Some(Verdict::Unchanged) || records.batch.num_rows() == 0);
            if is_kept_out || (is_repeat && records.producer.is_unnumbered()) {
                continue;
            }
            let user = records.producer.user().map_or("", |user| user);
            let producer = &qualified(user, &records.producer.name());
            let first = if records.producer.is_unnumbered() {
                let next = self.unnumbered.entry(producer.clone()).or_default();
                std::mem::replace(next, *next + records.batch.num_rows() as u64)
            } else {
                records.sequence
            };
            let skipped = first - records.skipped..first;
            self.seen.insert(&self.name, producer, skipped, drop);
            // The prefix names a topic's records by their offsets, which are only part of their numbers.
            let shown = records.producer.shown(first);
            let carried = shown..shown + records.batch.num_rows() as u64;
            for held in self.prefix.within(&self.name, producer, carried) {
                let held = held.start - shown + first..held.end - shown + first;
                self.seen.insert(&self.name, producer, held, |new| {
                    let (skipped, rows) = (new.start - first, new.end - new.start);
                    let batch = records.batch.slice(skipped as usize, rows as usize);
                    picked.push(self.logged.conform(&batch));
                });
            }
        }
        Ok(concat_batches(&self.schema, &picked)?)
    }
}

//! Where the reference gets its records: a feed made again, files, or a cluster's log.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use skewproof_feed::Feed;
use skewproof_log::{Log, Partition, Topic};
use skewproof_query::Stream;

use super::engine::{Batches, Engine};
use crate::files;
use crate::prefix::Prefix;
use crate::produce::Sending;

const BATCH_ROWS: u64 = 8192;

impl Engine {
    /// Adds every stream of a feed, with the records of `prefix`.
    pub fn add_feed(&self, feed: &Arc<Feed>, sending: &Sending, prefix: &Prefix) -> Result<()> {
        let parts = self.parallelism();
        for (position, stream) in feed.streams().iter().enumerate() {
            let mut batches = Vec::new();
            for (name, range) in prefix.ranges(stream.name) {
                let producer = sending.producer_number(name);
                let producer = producer.with_context(|| format!("{name} is not of this feed"))?;
                let starts = range.clone().step_by(BATCH_ROWS as usize);
                batches
                    .extend(starts.map(|from| (producer, from..range.end.min(from + BATCH_ROWS))));
            }
            let (feed, schema) = (feed.clone(), feed.batch(position, 0, 0..0).schema());
            self.add_stream(stream.name, schema, parts, move |part| {
                let ours: Vec<_> = batches.iter().skip(part).step_by(parts).cloned().collect();
                let feed = feed.clone();
                let make =
                    move |(producer, sequences)| Ok(feed.batch(position, producer, sequences));
                stream::iter(ours).map(make).boxed()
            })?;
        }
        Ok(())
    }

    /// Adds a stream with the records of every file in the folder of its name.
    pub fn add_files(&self, stream: &Stream, dir: &Path) -> Result<()> {
        let dir = dir.join(&stream.name);
        let listing =
            std::fs::read_dir(&dir).with_context(|| format!("listing {}", dir.display()))?;
        let paths: Vec<PathBuf> = listing
            .map(|file| Ok(file?.path()))
            .collect::<Result<_>>()?;
        let (schema, parts) = (stream.schema(), self.parallelism());
        self.add_stream(&stream.name, schema.clone(), parts, move |part| {
            let ours: Vec<_> = paths.iter().skip(part).step_by(parts).cloned().collect();
            let schema = schema.clone();
            let open = move |path: PathBuf| files::read(&path, schema.clone()).map(stream::iter);
            stream::iter(ours).map(open).try_flatten().boxed()
        })
    }

    /// Adds the stream that has this `id` in the log, with the first copy of each record of `prefix`.
    pub fn add_log(
        &self,
        stream: &Stream,
        id: u64,
        log: Arc<dyn Log>,
        prefix: Arc<Prefix>,
    ) -> Result<()> {
        let (name, schema) = (stream.name.clone(), stream.schema());
        let parts = log.partitions(Topic::Input) as usize;
        self.add_stream(&stream.name, schema.clone(), parts, move |part| {
            let (name, schema, prefix) = (name.clone(), schema.clone(), prefix.clone());
            let filter = Filter {
                name,
                id,
                schema,
                prefix,
                seen: Prefix::default(),
            };
            stream::once(filter.read(log.clone(), Partition::input(part as u32)))
                .try_flatten()
                .boxed()
        })
    }
}

/// Picks one stream's records out of one partition. A producer keeps to one partition.
struct Filter {
    name: String,
    id: u64,
    schema: SchemaRef,
    prefix: Arc<Prefix>,
    seen: Prefix,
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
        let mut picked = Vec::new();
        for records in skewproof_input::unpack(entry)? {
            if records.stream != self.id {
                continue;
            }
            let (first, producer) = (records.sequence, &records.producer);
            let skipped = first - records.skipped..first;
            self.seen.insert(&self.name, producer, skipped, drop);
            let carried = first..first + records.batch.num_rows() as u64;
            for held in self.prefix.within(&self.name, producer, carried) {
                self.seen.insert(&self.name, producer, held, |new| {
                    let (skipped, rows) = (new.start - first, new.end - new.start);
                    picked.push(records.batch.slice(skipped as usize, rows as usize));
                });
            }
        }
        Ok(concat_batches(&self.schema, &picked)?)
    }
}

//! The file log, opened by a tool that works on a stopped cluster. No port is opened.
//!
//! Calls block the caller's thread while the disk works, so a node must use the server instead.

use std::{
    io::{self, Read},
    ops::Range,
    path::Path,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;

use super::{
    format::{Cursor, HEADER_BYTES, Header},
    ledger::Run,
    store::Store,
};
use crate::{
    Entry, Log, LogError, Partition, Partitions, Reader, Topic, check_size,
    stream_reader::StreamReader,
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Opens the file log in `dir` for this process alone, creating it with `partitions` if it is new.
///
/// It fails with [`LogError::Unavailable`] while a server has the log.
pub fn open_files(dir: &Path, partitions: Partitions) -> Result<Arc<dyn Log>, LogError> {
    Ok(Arc::new(LocalLog(Arc::new(Store::open(dir, partitions)?))))
}

struct LocalLog(Arc<Store>);

#[async_trait]
impl Log for LocalLog {
    fn partitions(&self, topic: Topic) -> u32 {
        self.0.label.partitions.of(topic)
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        check_size(&bytes, self.max_entry_bytes())?;
        self.0.append(partition, bytes).map(Some)
    }

    /// The entries share their fsyncs.
    async fn append_all(
        &self,
        partition: Partition,
        first: u64,
        entries: Vec<Bytes>,
    ) -> Result<(), LogError> {
        entries
            .iter()
            .try_for_each(|entry| check_size(entry, self.max_entry_bytes()))?;
        let submit = |(entry, offset)| self.0.submit(partition, Some(offset), entry);
        let waits: Result<Vec<_>, _> = entries.into_iter().zip(first..).map(submit).collect();
        waits?.into_iter().try_for_each(|wait| wait().map(drop))
    }

    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        let start = (self.0.clone(), self.0.ledger(partition)?.find(from)?);
        let entries = futures::stream::try_unfold(start, move |(store, cursor)| async move {
            loop {
                if let Some(run) = store.ledger(partition)?.run_after(cursor, Duration::ZERO)? {
                    let (entry, next) = first_entry(run, partition)?;
                    return Ok(Some((entry, (store, next))));
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        Ok(StreamReader::boxed(entries))
    }

    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        Ok(self.0.ledger(partition)?.bounds())
    }

    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        Ok(self.0.ledger(partition)?.trim(before)?)
    }

    async fn place(&self) -> Result<u64, LogError> {
        Ok(self.0.place)
    }
}

/// The first entry of a run, and the cursor after it.
fn first_entry(mut run: Run, partition: Partition) -> Result<(Entry, Cursor), LogError> {
    let offset = run.from.offset;
    let damaged = || LogError::Corrupt(format!("entry {offset} of {partition} fails its checksum"));
    let mut header = [0; HEADER_BYTES];
    run.file.read_exact(&mut header)?;
    let header = Header::decode(run.from.link, &header).ok_or_else(damaged)?;
    let mut bytes = Vec::with_capacity(header.length as usize);
    io::copy(&mut run.file.take(header.length.into()), &mut bytes)?;
    if !header.covers(&bytes) {
        return Err(damaged());
    }
    let bytes = bytes.into();
    Ok((Entry { offset, bytes }, run.from.past(header)))
}

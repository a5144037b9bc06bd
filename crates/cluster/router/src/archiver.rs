//! Brings one partition's archive up to date for the log's next origin.
//!
//! It reads the log between the two origins, and writes the records of the streams that must still
//! be kept as new segments. It changes no existing blob, so an attempt that fails or is given up
//! leaves only garbage. The `control` crate's `retention.rs` says when this is done, and why.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use skewproof_control::{Archiving, Blob, CheckpointPart, ControlState, Position, Saved};
use skewproof_follower::{Archive, ArchivedEntries, InputReader, PartitionState, Segment};
use skewproof_log::Log;
use skewproof_query::Row;
use skewproof_transfer::{Blobs, Pace};

use crate::origin;

/// Records are packed once they take this much memory, which takes about a millisecond.
const ENTRY_BYTES: usize = 512 << 10;
/// A segment is written once it is this large.
const SEGMENT_BYTES: usize = 4 << 20;

pub struct Archiver {
    pub log: Arc<dyn Log>,
    pub blobs: Blobs,
    pub pace: Pace,
    /// A state in which `task` is running.
    pub state: Arc<ControlState>,
    pub task: Arc<Archiving>,
    pub partition: u32,
}

/// The records of one stream that are not yet in a blob.
#[derive(Default)]
struct OpenSegment {
    /// The time of the first trim point whose records it holds.
    first_time_micros: i64,
    /// See [`Segment::marks_before`].
    marks_before: Option<Row>,
    entries: ArchivedEntries,
    batches: Vec<RecordBatch>,
    batch_bytes: usize,
}

impl Archiver {
    /// Reports the index of the new archive, and its size, which is zero only if it is empty.
    pub async fn run(&self) -> Result<Saved, String> {
        let (retention, index) = (&self.state.retention, self.partition as usize);
        let start = match &retention.origin {
            Some(origin) => self.blobs.read(origin.partitions[index]).await,
            None => Ok(PartitionState::default()),
        };
        let (mut archive, mut old) = (Archive::default(), None);
        if let Some(&blob) = retention.archives.get(index) {
            match self.blobs.read::<Archive>(blob).await {
                Ok(read) => (archive, old) = (read.clone(), Some((read, blob))),
                Err(why) => {
                    self.do_without("archive", &why)?;
                    let known = match &start {
                        Ok(start) => start,
                        Err(_) => &self.blobs.read(self.task.point.partitions[index]).await?,
                    };
                    let origin = retention.origin.as_ref().unwrap_or(&self.task.point);
                    for stream in known.seen.streams() {
                        archive.lose(stream, origin.time_micros);
                    }
                }
            }
        }
        for stream in self.state.catalog.streams() {
            if let Ok(start) = &start
                && let Err(why) = origin::adopt(&self.blobs, start, &mut archive, stream.id).await
            {
                tracing::error!("a part of the archive of input partition {index} is lost: {why}");
            }
        }
        archive.expire(
            &self.state.catalog,
            &self.task.held,
            self.state.clock_micros,
        );
        let point = &self.task.point;
        let (mut end, kept) = (
            (point.positions[index], point.partitions[index]),
            self.kept_streams(),
        );
        let start = match start {
            Ok(start) => Some(start),
            // Repeats cannot be told from new records without it, so no view could read those that follow it.
            Err(why) => {
                self.do_without("start", &why)?;
                (self.task.streams.iter()).for_each(|id| archive.lose(*id, point.time_micros));
                self.later_start().await
            }
        };
        if let Some(start) = start {
            end = self.end_of_step(start.clone()).await?.unwrap_or(end);
            if !self.task.held.is_empty() {
                archive.hold_dated_ahead(&self.task.held, &start, &self.blobs.read(end.1).await?);
            }
            archive.end_at(&start, point.time_micros);
            self.copy(&kept, start, end.1, &mut archive).await?;
        }
        let bytes = archive.bytes();
        let written = match old.filter(|(old, _)| *old == archive) {
            Some((_, blob)) => blob,
            None => self.blobs.write(self.task.version, archive).await?,
        };
        let part = CheckpointPart::Archive(self.partition);
        let mut saved = Saved::new(self.task.version, part, Ok((written.into(), bytes)));
        saved.end = Some(end);
        if self.task.step_bytes.is_some() {
            let seen = self.blobs.read::<PartitionState>(end.1).await?.seen;
            saved.records = seen.streams().map(|id| (id, seen.records(id))).collect();
        }
        Ok(saved)
    }

    /// Fails unless an operator has accepted a loss, since the store may only be misreading.
    fn do_without(&self, what: &str, why: &str) -> Result<(), String> {
        let what = format!("the {what} of input partition {}", self.partition);
        if !self.state.retention.may_lose_archives {
            return Err(format!(
                "{what} cannot be read: {why}. No input is trimmed until it can, or you accept the loss"
            ));
        }
        tracing::error!("{what} is lost: {why}");
        Ok(())
    }

    /// The oldest state between the two origins that can be read. A suspended view may have been saved there,
    /// and then needs all that follows.
    async fn later_start(&self) -> Option<PartitionState> {
        let (origin, index) = (
            self.state.retention.origin.as_ref()?,
            self.partition as usize,
        );
        let between = origin.positions[index].offset..self.task.point.positions[index].offset;
        for checkpoint in self.state.checkpoints.all() {
            if between.contains(&checkpoint.positions[index].offset)
                && let Ok(saved) = self.blobs.read(checkpoint.partitions[index]).await
            {
                return Some(saved);
            }
        }
        None
    }

    /// Where a limited step ends, with the partition's saved state there, if that is before the task's
    /// point. It follows from the log, so a router that takes over finds the same place.
    async fn end_of_step(
        &self,
        mut state: PartitionState,
    ) -> Result<Option<(Position, Blob)>, String> {
        let Some(mut left) = self
            .task
            .step_bytes
            .filter(|_| !self.task.streams.is_empty())
        else {
            return Ok(None);
        };
        let end = self.task.point.positions[self.partition as usize];
        let mut reader = InputReader::new(self.log.clone(), self.partition, &state);
        while state.position.offset < end.offset {
            if left == 0 {
                let position = state.position;
                return Ok(Some((
                    position,
                    self.blobs.write(self.task.version, state).await?,
                )));
            }
            let entry = reader.next(|| end.offset).await.map_err(text)?;
            let fresh = state.admit(entry).map_err(text)?;
            state.note(&fresh, &self.state.catalog).map_err(text)?;
            let kept = fresh
                .stream_bytes()
                .filter(|(id, _)| self.task.streams.contains(id));
            left = left.saturating_sub(kept.map(|(_, bytes)| bytes as u64).sum());
            self.pace.step().await;
        }
        Ok(None)
    }

    /// The streams whose records must be copied. A retention may have grown since the task was planned. The
    /// stream's older segments have then been kept, and would be followed by a gap.
    fn kept_streams(&self) -> BTreeSet<u64> {
        let (task, now) = (&self.task, self.state.clock_micros);
        let unexpired =
            (self.state.catalog.streams()).filter(|it| !task.point.has_expired(it, now));
        let planned = task.streams.iter().chain(task.held.keys()).copied();
        unexpired.map(|it| it.id).chain(planned).collect()
    }

    async fn copy(
        &self,
        kept: &BTreeSet<u64>,
        mut state: PartitionState,
        saved_end: Blob,
        archive: &mut Archive,
    ) -> Result<(), String> {
        if kept.is_empty() {
            return Ok(());
        }
        let (mut open, last) = (
            BTreeMap::new(),
            self.blobs.read::<PartitionState>(saved_end).await?,
        );
        let has_records = |id: &&u64| last.seen.records(**id) != state.seen.records(**id);
        for &stream in kept.iter().filter(has_records) {
            open.insert(stream, self.reopen(stream, &state, archive).await);
        }
        if open.is_empty() {
            return Ok(());
        }
        let end = last.position;
        let mut reader = InputReader::new(self.log.clone(), self.partition, &state);
        while state.position.offset < end.offset {
            let entry = reader.next(|| end.offset).await.map_err(text)?;
            let fresh = state.admit(entry).map_err(text)?;
            for part in fresh.into_parts().map_err(text)? {
                if part.streams().any(|(id, _)| open.contains_key(&id)) {
                    let keep = |stream, batch: RecordBatch| {
                        if let Some(segment) = open.get_mut(&stream) {
                            segment.batch_bytes += batch.get_array_memory_size();
                            segment.batches.push(batch);
                        }
                    };
                    let is_kept = |stream, _| kept.contains(&stream);
                    part.decode(is_kept, keep).map_err(text)?;
                    for (stream, segment) in &mut open {
                        self.flush(*stream, segment, false, &last, archive).await?;
                    }
                }
                self.pace.step().await;
            }
        }
        check_position(state.position, end)?;
        for (stream, segment) in &mut open {
            self.flush(*stream, segment, true, &last, archive).await?;
            archive.note_copied(*stream, &last);
        }
        Ok(())
    }

    /// Starts from the stream's last segment if that is small, and can be read.
    async fn reopen(
        &self,
        stream: u64,
        start: &PartitionState,
        archive: &mut Archive,
    ) -> OpenSegment {
        let known = self.state.catalog.streams().find(|it| it.id == stream);
        let retention = known.and_then(|known| known.retention_micros);
        let mut open = OpenSegment {
            first_time_micros: self.task.point.time_micros,
            marks_before: start.marks_of(stream),
            ..OpenSegment::default()
        };
        if let Some(last) = archive.reopen(stream, retention, self.task.point.time_micros) {
            match self.blobs.read(last.blob).await {
                Ok(entries) => {
                    (open.entries, open.marks_before) = (entries, last.marks_before);
                    open.first_time_micros = last.times_micros.0;
                }
                Err(_) => archive.push(stream, last),
            }
        }
        open
    }

    /// Packs and writes what has grown large enough, or at the end all that is left.
    async fn flush(
        &self,
        stream: u64,
        open: &mut OpenSegment,
        is_end: bool,
        end: &PartitionState,
        archive: &mut Archive,
    ) -> Result<(), String> {
        if open.batch_bytes >= ENTRY_BYTES || (is_end && !open.batches.is_empty()) {
            let batches = std::mem::take(&mut open.batches);
            (open.entries).push(Archive::pack(stream, batches).map_err(text)?);
            open.batch_bytes = 0;
        }
        let bytes: usize = open.entries.iter().map(|entry| entry.len()).sum();
        if bytes >= SEGMENT_BYTES || (is_end && bytes > 0) {
            let entries = std::mem::take(&mut open.entries);
            let time = self.task.point.time_micros;
            let first_time = std::mem::replace(&mut open.first_time_micros, time);
            // The next segment may be reopened by a later move, and so outlive this one.
            let marks_before = std::mem::replace(&mut open.marks_before, end.marks_of(stream));
            let segment = Segment {
                blob: self.blobs.write(self.task.version, entries).await?,
                times_micros: (first_time, time),
                marks_before,
            };
            archive.push(stream, segment);
        }
        Ok(())
    }
}

fn check_position(read: Position, expected: Position) -> Result<(), String> {
    match read == expected {
        true => Ok(()),
        false => Err("the input partition has been rewritten".into()),
    }
}

fn text(error: impl ToString) -> String {
    error.to_string()
}

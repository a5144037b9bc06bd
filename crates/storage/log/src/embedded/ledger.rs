//! The list of one partition's durable segments. The partition's writer extends it, and readers
//! wait on it.
//!
//! The list is never empty, each segment starts where the previous one ends, and the list's lock is
//! never held during I/O.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    ops::Range,
    path::PathBuf,
    sync::{Condvar, Mutex},
    time::Duration,
};

use super::{
    format::{Cursor, Summary},
    segment,
};
use crate::{LogError, Partition, lock};

pub struct Ledger {
    pub partition: Partition,
    pub dir: PathBuf,
    segments: Mutex<VecDeque<Summary>>,
    extended: Condvar,
    /// Held while trimming. Files are deleted one at a time, oldest first, so that a crash leaves
    /// no gap.
    trimming: Mutex<()>,
}

/// Durable records that lie together in one file.
pub struct Run {
    /// Positioned at `from`.
    pub file: File,
    pub from: Cursor,
    pub to: Cursor,
}

impl Ledger {
    /// Reads a partition's directory, changing nothing. Also returns the last segment.
    pub fn recover(partition: Partition, dir: PathBuf) -> Result<(Self, Summary), LogError> {
        let mut segments = VecDeque::<Summary>::new();
        for path in segment::list(&dir)? {
            let summary = segment::recover(&path)?;
            let first = summary.first;
            let follows = |end: Cursor| first == Cursor::at_start(end.offset, end.link);
            if !segments.back().is_none_or(|before| follows(before.end))
                || path != segment::path(&dir, first.offset)
            {
                return Err(segment::damaged(&path, "the entries before it are missing"));
            }
            segments.push_back(summary);
        }
        let Some(&last) = segments.back().filter(|last| !last.sealed) else {
            return Err(segment::damaged(&dir, "its last segment is missing"));
        };
        let ledger = Self {
            partition,
            dir,
            segments: Mutex::new(segments),
            extended: Condvar::new(),
            trimming: Mutex::new(()),
        };
        Ok((ledger, last))
    }

    pub fn bounds(&self) -> Range<u64> {
        bounds(&lock(&self.segments))
    }

    /// Records that the last segment has grown, or that a new one follows it.
    pub fn publish(&self, summary: Summary) {
        let mut segments = lock(&self.segments);
        segments.pop_back_if(|last| last.first == summary.first);
        segments.push_back(summary);
        self.extended.notify_all();
    }

    /// Deletes the segments that end by `before`, except the last.
    pub fn trim(&self, before: u64) -> io::Result<()> {
        let _alone = lock(&self.trimming);
        loop {
            let mut segments = lock(&self.segments);
            let spare = segments.len() > 1;
            let Some(oldest) = segments.pop_front_if(|s| spare && s.end.offset <= before) else {
                return Ok(());
            };
            drop(segments);
            let path = segment::path(&self.dir, oldest.first.offset);
            if let Err(error) = fs::remove_file(&path) {
                lock(&self.segments).push_front(oldest);
                return Err(error);
            }
            segment::sync_parent(&path)?;
        }
    }

    pub fn find(&self, offset: u64) -> Result<Cursor, LogError> {
        let (path, file, summary) = self.open(offset)?;
        segment::find(&path, &file, &summary, offset)
    }

    /// The records after a cursor, or `None` if none comes in time.
    pub fn run_after(&self, cursor: Cursor, wait: Duration) -> Result<Option<Run>, LogError> {
        let idle = |segments: &mut VecDeque<Summary>| bounds(segments).end == cursor.offset;
        let waited = self
            .extended
            .wait_timeout_while(lock(&self.segments), wait, idle);
        if waited.ok().is_none_or(|(_, waited)| waited.timed_out()) {
            return Ok(None);
        }
        let (path, mut file, summary) = self.open(cursor.offset)?;
        segment::check_length(&path, &file, summary.end)?;
        let starts_here = cursor.offset == summary.first.offset;
        let from = if starts_here { summary.first } else { cursor };
        file.seek(SeekFrom::Start(from.position))?;
        let to = summary.end;
        Ok(Some(Run { file, from, to }))
    }

    /// Opens the segment that holds an offset, or will.
    fn open(&self, offset: u64) -> Result<(PathBuf, File, Summary), LogError> {
        let summary = self.holder(offset)?;
        let path = segment::path(&self.dir, summary.first.offset);
        match File::open(&path) {
            Ok(file) => Ok((path, file, summary)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.holder(offset)?; // It may just have been trimmed.
                Err(segment::damaged(&path, "it has vanished"))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn holder(&self, offset: u64) -> Result<Summary, LogError> {
        let segments = lock(&self.segments);
        let held = bounds(&segments);
        if offset < held.start || offset > held.end {
            return Err(LogError::outside(self.partition, offset, &held));
        }
        Ok(segments[segments.partition_point(|s| s.first.offset <= offset) - 1])
    }
}

fn bounds(segments: &VecDeque<Summary>) -> Range<u64> {
    segments[0].first.offset..segments[segments.len() - 1].end.offset
}

//! Appends to one partition, on a thread of its own, with one fsync for all that are waiting.
//!
//! A group is published whole or not at all. After any failure the file is cut back to the last
//! published record before it is written again, so a failed fsync is never trusted a second time.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender},
    },
};

use bytes::Bytes;

use super::{
    format::{Cursor, HEADER_BYTES, Header, Summary},
    ledger::Ledger,
    segment,
};
use crate::{LogError, Topic};

const SEGMENT_BYTES: u64 = 32 << 20;
/// Bounds the walk that finds an offset, and lets a partition of small entries be trimmed.
const SEGMENT_ENTRIES: u64 = 4096;
const GROUP_BYTES: usize = 16 << 20;
/// Input is refused when the disk has less than this much free. See [`Writer::check_room`].
const RESERVE_BYTES: u64 = 256 << 20;
/// An entry this small holds no record, and may use that reserve. Routers need such entries to drop a
/// large statement that the full disk has cut short.
const TINY_ENTRY_BYTES: usize = 16;

pub struct Append {
    pub entry: Bytes,
    /// If the entry would get another offset than this, its group fails.
    pub only_at: Option<u64>,
    pub reply: SyncSender<Result<u64, LogError>>,
}

pub struct Writer {
    ledger: Arc<Ledger>,
    file: File,
    summary: Summary,
    /// Whether anything may follow the last published record in the file.
    torn: bool,
}

impl Writer {
    /// Cuts off a torn tail, and makes durable whatever recovery kept.
    pub fn resume(ledger: Arc<Ledger>, summary: Summary) -> io::Result<Self> {
        let path = segment::path(&ledger.dir, summary.first.offset);
        let mut writer = Self {
            ledger,
            file: File::options().write(true).open(&path)?,
            summary,
            torn: true,
        };
        writer.cut_back()?;
        segment::sync_parent(&path)?;
        writer.write_summary(summary);
        Ok(writer)
    }

    /// Serves appends until every sender is gone.
    pub fn run(mut self, appends: &Receiver<Append>) {
        while let Ok(first) = appends.recv() {
            let mut bytes = first.entry.len();
            let mut group = vec![first];
            while bytes < GROUP_BYTES
                && let Ok(next) = appends.try_recv()
            {
                bytes += next.entry.len();
                group.push(next);
            }
            let first_offset = self.commit(&group, bytes as u64);
            for (append, index) in group.into_iter().zip(0..) {
                let _ = append.reply.send(first_offset.clone().map(|n| n + index));
            }
        }
    }

    fn commit(&mut self, group: &[Append], bytes: u64) -> Result<u64, LogError> {
        self.cut_back()?;
        if group.iter().any(|it| it.entry.len() > TINY_ENTRY_BYTES) {
            self.check_room(bytes)?;
        }
        let Summary { first, end, .. } = self.summary;
        let mut offsets = group.iter().zip(end.offset..);
        if offsets.any(|(it, offset)| it.only_at.is_some_and(|wanted| wanted != offset)) {
            let reason = format!("{} ends at {}", self.ledger.partition, end.offset);
            return Err(LogError::Misconfigured(reason));
        }
        if end.position >= SEGMENT_BYTES || end.offset - first.offset >= SEGMENT_ENTRIES {
            self.roll()?;
        }
        self.summary.end = self.write(group).inspect_err(|error| {
            tracing::warn!(partition = %self.ledger.partition, %error, "cannot append");
            let _ = self.cut_back(); // Frees the space now. The next append tries again.
        })?;
        self.write_summary(self.summary);
        self.ledger.publish(self.summary);
        Ok(end.offset)
    }

    fn write(&mut self, group: &[Append]) -> io::Result<Cursor> {
        self.torn = true;
        let mut end = self.summary.end;
        for Append { entry, .. } in group {
            let header = Header::after(end.link, entry);
            self.file
                .write_all_at(header.encode().as_flattened(), end.position)?;
            self.file
                .write_all_at(entry, end.position + HEADER_BYTES as u64)?;
            end = end.past(header);
        }
        self.file.sync_data()?;
        self.torn = false;
        Ok(end)
    }

    /// Makes sure that nothing follows the last published record.
    fn cut_back(&mut self) -> io::Result<()> {
        if self.torn {
            self.file.set_len(self.summary.end.position)?;
            self.file.sync_all()?;
            self.torn = false;
        }
        Ok(())
    }

    fn roll(&mut self) -> io::Result<()> {
        let end = self.summary.end;
        let (file, summary) = segment::create(&self.ledger.dir, end.offset, end.link)?;
        self.write_summary(Summary {
            sealed: true,
            ..self.summary
        });
        (self.file, self.summary) = (file, summary);
        self.ledger.publish(summary);
        Ok(())
    }

    /// Rewrites the segment's summary. An older summary is still correct, so this needs no fsync
    /// and is allowed to fail.
    fn write_summary(&self, summary: Summary) {
        if let Err(error) = self.file.write_all_at(&summary.encode(), 0) {
            tracing::warn!(partition = %self.ledger.partition, %error, "cannot write a summary");
        }
    }

    /// Refuses input when the disk is nearly full. Freeing space requires a checkpoint, which may
    /// be on the same disk, and then a control entry. So control entries are accepted until a write
    /// actually fails.
    fn check_room(&self, bytes: u64) -> Result<(), LogError> {
        let topic = self.ledger.partition.topic;
        if topic == Topic::Control {
            return Ok(());
        }
        let disk = rustix::fs::fstatvfs(&self.file).map_err(io::Error::from)?;
        let reserve = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 8);
        let free = disk.f_bavail * disk.f_frsize;
        if disk.f_blocks > 0 && free < reserve + bytes {
            let reason = format!(
                "{} MiB free on its disk: too little for {topic}",
                free >> 20
            );
            return Err(LogError::Full(reason));
        }
        Ok(())
    }
}

//! The log's directory: a lock, a label, and a folder of segments for each partition.
//!
//! The label is written last when a log is created. With it, everything else must be there.

use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::UNIX_EPOCH,
};

use serde::{Deserialize, Serialize};

use bytes::Bytes;

use super::{
    ledger::Ledger,
    segment,
    writer::{Append, Writer},
};
use crate::{LogError, Partition, Partitions};

const WAITING_APPENDS: usize = 1024;

/// Starts the label's file, and gives the version of the directory's layout. A checksum ends the file.
const LABEL_MAGIC: &[u8] = b"SKEWDIR2";
/// The same for the layout before this one.
const EARLIER_LABEL_MAGIC: &[u8] = b"SKEWDIR1";

/// What never changes about a log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Label {
    /// Random, so that clients can tell a log from one that took its address.
    pub identity: u64,
    pub partitions: Partitions,
}

impl Label {
    fn encode(&self) -> io::Result<Vec<u8>> {
        let mut bytes =
            postcard::to_extend(self, LABEL_MAGIC.to_vec()).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        Ok(bytes)
    }

    /// Whether `bytes` are a label of the earlier layout, and not a damaged one of this.
    fn is_earlier(bytes: &[u8]) -> bool {
        let rest = bytes.strip_prefix(EARLIER_LABEL_MAGIC);
        rest.is_some_and(|rest| Self::decode(&[LABEL_MAGIC, rest].concat()).is_none())
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        let is_intact = crc32fast::hash(body).to_le_bytes() == *checksum;
        postcard::from_bytes(body.strip_prefix(LABEL_MAGIC).filter(|_| is_intact)?).ok()
    }
}

/// The partitions of the embedded log in `dir`, if there is one and its label can be read.
pub fn partitions_in(dir: &Path) -> Option<Partitions> {
    Some(Label::decode(&fs::read(dir.join("label")).ok()?)?.partitions)
}

pub struct Store {
    pub label: Label,
    /// See [`crate::Log::place`].
    pub place: u64,
    partitions: BTreeMap<Partition, (Arc<Ledger>, SyncSender<Append>)>,
}

impl Store {
    pub fn open(dir: &Path, partitions: Partitions) -> Result<Self, LogError> {
        let dir = &std::path::absolute(dir)?;
        fs::create_dir_all(dir)?;
        let ownership = Arc::new(take_ownership(dir)?);
        let path = dir.join("label");
        let label = match fs::read(&path) {
            Ok(bytes) if Label::is_earlier(&bytes) => {
                return Err(LogError::Misconfigured(format!(
                    "{} was written by an earlier build, in a format that this one does not read. \
                     Nothing in it has been changed",
                    dir.display()
                )));
            }
            Ok(bytes) => Label::decode(&bytes).ok_or_else(|| {
                segment::damaged(&path, "it is unreadable, or of another version")
            })?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => create(dir, partitions)?,
            Err(error) => return Err(error.into()),
        };
        let mut store = Self {
            label,
            place: place_of(&path)?,
            partitions: BTreeMap::new(),
        };
        for partition in label.partitions.all() {
            let folder = dir.join(partition.to_string());
            if !folder.is_dir() {
                return Err(segment::damaged(&folder, "it is missing"));
            }
            let (ledger, last) = Ledger::recover(partition, folder)?;
            let ledger = Arc::new(ledger);
            let writer = Writer::resume(ledger.clone(), last)?;
            let (sender, appends) = sync_channel(WAITING_APPENDS);
            let ownership = ownership.clone();
            thread::Builder::new()
                .name(partition.to_string())
                .spawn(move || {
                    writer.run(&appends);
                    drop(ownership); // The directory stays locked until the last write is over.
                })?;
            store.partitions.insert(partition, (ledger, sender));
        }
        Ok(store)
    }

    pub fn ledger(&self, partition: Partition) -> Result<&Ledger, LogError> {
        Ok(&self.parts(partition)?.0)
    }

    /// Blocks until the entry is durable.
    pub fn append(&self, partition: Partition, entry: Bytes) -> Result<u64, LogError> {
        self.submit(partition, None, entry)?()
    }

    /// Queues an entry behind the earlier ones, and returns a function that waits until it is durable.
    pub fn submit(
        &self,
        partition: Partition,
        only_at: Option<u64>,
        entry: Bytes,
    ) -> Result<impl FnOnce() -> Result<u64, LogError> + use<>, LogError> {
        let (reply, offset) = sync_channel(1);
        let _ = self.parts(partition)?.1.send(Append {
            entry,
            only_at,
            reply,
        });
        let stopped =
            move |_| LogError::Unavailable(format!("the writer of {partition} has stopped"));
        Ok(move || offset.recv().map_err(stopped)?)
    }

    fn parts(&self, partition: Partition) -> Result<&(Arc<Ledger>, SyncSender<Append>), LogError> {
        let found = self.partitions.get(&partition);
        found.ok_or_else(|| partition.unknown())
    }
}

/// When the label's file was created, or its inode if the file system does not say. Renaming a
/// directory keeps both, and no tool that copies files can.
fn place_of(label: &Path) -> io::Result<u64> {
    let file = fs::metadata(label)?;
    let created = (file.created().ok()).and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    let created = created.filter(|since| !since.is_zero());
    Ok(created.map_or(file.ino(), |since| since.as_nanos() as u64))
}

fn take_ownership(dir: &Path) -> Result<File, LogError> {
    let file = File::create(dir.join("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(LogError::Unavailable(format!(
            "{} is locked by another process",
            dir.display()
        ))),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn create(dir: &Path, partitions: Partitions) -> Result<Label, LogError> {
    for partition in partitions.all() {
        let folder = dir.join(partition.to_string());
        fs::create_dir_all(&folder)?;
        // An interrupted creation leaves only empty segments.
        for path in segment::list(&folder)? {
            if segment::recover(&path)?.end.offset > 0 {
                return Err(segment::damaged(dir, "it has entries but no label"));
            }
        }
        segment::create(&folder, 0, 0)?;
    }
    let label = Label {
        identity: rand::random(),
        partitions,
    };
    File::open(dir)?.sync_all()?;
    segment::create_atomically(&dir.join("label"), &label.encode()?)?;
    segment::sync_parent(dir)?;
    Ok(label)
}

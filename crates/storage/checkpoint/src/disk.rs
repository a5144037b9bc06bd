//! A process's own disk, as a cache of bytes that it can get or make again.
//!
//! Nothing here is trusted. Readers check what they read, and a process uses no file that it did not write.
//! Copies are appended to a large file, and freed by punching holes in it. No place is ever written twice,
//! so a disk that has lost writes can give zeros, but never another copy's bytes.
//!
//! The kernel caches as much of the file as it has memory to spare for, and a caller's own thread reads only what is
//! there. The rest is read by threads that do nothing else, and so is never queued behind a write.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, LazyLock, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, timeout};

use crate::folder::check_room;

const FILE_PREFIX: &str = "segments-";
/// A file takes no more copies once it is this long. It is deleted with its last one.
const FILE_BYTES: u64 = 16 << 30;
/// A file remembers this many of the reads that are expected.
const MAX_EXPECTED: usize = 1024;
/// The threads that wait for reads. They allocate next to nothing.
const READING_THREADS: usize = 16;
/// While one write has taken this long, the others fail, as on a full disk. They look so often.
const HUNG_AFTER: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);

static READERS: LazyLock<Runtime> = LazyLock::new(|| threads("disk-reads", READING_THREADS));
/// On a disk that hangs, each freeing would hold a thread that checkpoints need.
static FREER: LazyLock<Runtime> = LazyLock::new(|| threads("disk-frees", 1));

fn threads(name: &str, count: usize) -> Runtime {
    let mut runtime = Builder::new_current_thread();
    let runtime = runtime.thread_name(name).max_blocking_threads(count);
    runtime.build().expect("it needs no resources")
}

/// A real disk, or the simulator's.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Writes a copy of `bytes`.
    async fn write(&self, bytes: Bytes) -> io::Result<Arc<dyn DiskCopy>>;
}

/// Some bytes on a disk. Dropping it frees their room.
///
/// Whatever is read may be damaged.
#[async_trait]
pub trait DiskCopy: Send + Sync {
    /// Reads a part, unless that would mean waiting, or fails. The disk is then asked for it.
    fn read_at_once(&self, range: Range<u64>) -> Option<Vec<u8>>;

    /// Reads a part, and leaves the caller's thread free meanwhile.
    async fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Reads a part, and makes the caller's thread wait.
    fn read_blocking(&self, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Says that a part is about to be read. It is asked for together with the next that is not at hand.
    fn expect(&self, _range: Range<u64>) {}
}

pub(crate) struct LocalDisk {
    folder: Arc<Path>,
    threads: Handle,
    /// Writes take turns, so a disk that hangs holds only one thread.
    tail: Arc<Mutex<Option<Tail>>>,
    /// When the last turn began.
    began: std::sync::Mutex<Instant>,
}

/// The newest file, and its length.
type Tail = (Arc<CacheFile>, u64);

struct CacheFile {
    file: File,
    path: PathBuf,
    /// The newest last.
    expected: std::sync::Mutex<VecDeque<Range<u64>>>,
}

struct LocalCopy(Arc<CacheFile>, Range<u64>);

impl LocalDisk {
    /// Deletes the files that earlier processes have left in `folder`.
    pub fn new(folder: &Path, threads: Handle) -> Self {
        let files = fs::read_dir(folder).into_iter().flatten().flatten();
        let is_old = |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with(FILE_PREFIX);
        let old = Vec::from_iter(files.filter(is_old).map(|it| it.path()));
        if !old.is_empty() {
            threads.spawn_blocking(move || old.iter().for_each(|path| remove(path)));
        }
        Self {
            folder: folder.into(),
            threads,
            tail: Arc::default(),
            began: Instant::now().into(),
        }
    }

    /// Only those that wait give up. The write that has the turn goes on, so a disk that is merely slow still fills.
    async fn turn(&self) -> io::Result<OwnedMutexGuard<Option<Tail>>> {
        let mut turn = pin!(self.tail.clone().lock_owned());
        loop {
            let tail = timeout(LOOK_EVERY, &mut turn).await;
            let mut began = crate::lock(&self.began);
            if let Ok(tail) = tail {
                *began = Instant::now();
                return Ok(tail);
            } else if began.elapsed() >= HUNG_AFTER {
                let why = format!("a write to {} hangs", self.folder.display());
                return Err(io::Error::new(io::ErrorKind::TimedOut, why));
            }
        }
    }
}

#[async_trait]
impl Disk for LocalDisk {
    async fn write(&self, bytes: Bytes) -> io::Result<Arc<dyn DiskCopy>> {
        let (folder, mut tail) = (self.folder.clone(), self.turn().await?);
        let append = move || -> io::Result<Arc<dyn DiskCopy>> {
            check_room(&folder, bytes.len() as u64)?;
            let (file, start) = match tail.take().filter(|(_, length)| *length < FILE_BYTES) {
                Some(tail) => tail,
                None => (Arc::new(CacheFile::create(&folder)?), 0),
            };
            let copy = LocalCopy(file.clone(), start..start + bytes.len() as u64);
            *tail = Some((file.clone(), copy.1.end.next_multiple_of(PAGE_BYTES)));
            file.file.write_all_at(&bytes, start)?;
            // Only now would a failure show.
            file.file.sync_data()?;
            Ok(Arc::new(copy))
        };
        self.threads.spawn_blocking(append).await?
    }
}

impl CacheFile {
    fn create(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let nanos = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let path = folder.join(format!("{FILE_PREFIX}{nanos:x}"));
        let mut options = File::options();
        let file = (options.read(true).write(true).create_new(true).mode(0o600)).open(&path)?;
        advise(&file, 0..0, Advice::NoReadAhead);
        Ok(Self {
            file,
            path,
            expected: Default::default(),
        })
    }

    fn expected(&self) -> MutexGuard<'_, VecDeque<Range<u64>>> {
        self.expected.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Has the disk work on all the reads that are expected. Most are in the cache by now, and cost little.
    fn fetch_expected(self: &Arc<Self>) {
        let (cache, expected) = (self.clone(), std::mem::take(&mut *self.expected()));
        let fetch = move |range| advise(&cache.file, range, Advice::Fetch);
        READERS.spawn_blocking(move || expected.into_iter().rev().for_each(fetch));
    }
}

impl Drop for CacheFile {
    fn drop(&mut self) {
        remove(&self.path);
    }
}

impl LocalCopy {
    /// A buffer for a part, and the part's place in the file.
    fn buffer_for(&self, range: Range<u64>) -> (Vec<u8>, u64) {
        let length = (range.end - range.start) as usize;
        (vec![0; length], self.1.start + range.start)
    }
}

#[async_trait]
impl DiskCopy for LocalCopy {
    fn read_at_once(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let (mut bytes, at) = self.buffer_for(range.clone());
        if read_cached(&self.0.file, &mut bytes, at) {
            return Some(bytes);
        }
        self.expect(range);
        self.0.fetch_expected();
        None
    }

    async fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (cache, (mut bytes, at)) = (self.0.clone(), self.buffer_for(range));
        let read = move || cache.file.read_exact_at(&mut bytes, at).map(|()| bytes);
        READERS.spawn_blocking(read).await?
    }

    fn read_blocking(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (mut bytes, at) = self.buffer_for(range);
        self.0.file.read_exact_at(&mut bytes, at).map(|()| bytes)
    }

    fn expect(&self, range: Range<u64>) {
        let mut expected = self.0.expected();
        if expected.len() == MAX_EXPECTED {
            expected.pop_front();
        }
        expected.push_back(self.1.start + range.start..self.1.start + range.end);
    }
}

impl Drop for LocalCopy {
    fn drop(&mut self) {
        let pages = self.1.start..self.1.end.next_multiple_of(PAGE_BYTES);
        let cache = self.0.clone();
        FREER.spawn_blocking(move || advise(&cache.file, pages, Advice::Free));
    }
}

/// Fills `bytes` from the kernel's cache, if all are there. A file system that cannot tell, such as one in memory,
/// is simply read.
fn read_cached(file: &File, bytes: &mut [u8], at: u64) -> bool {
    #[cfg(target_os = "linux")]
    {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let buffers = &mut [io::IoSliceMut::new(bytes)];
        match preadv2(file, buffers, at, ReadWriteFlags::NOWAIT) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => {}
            read => return read == Ok(bytes.len()),
        }
    }
    file.read_exact_at(bytes, at).is_ok()
}

fn remove(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::debug!("{} stays for now: {error}", path.display());
    }
}

const PAGE_BYTES: u64 = 4096;

enum Advice {
    NoReadAhead,
    Fetch,
    Free,
}

/// An empty range stands for the whole file. A failure costs only time or room.
#[cfg(target_os = "linux")]
fn advise(file: &File, range: Range<u64>, advice: Advice) {
    use rustix::fs::{Advice as Hint, FallocateFlags, fadvise, fallocate};
    let (start, length) = (range.start, range.end - range.start);
    let hint = |hint| fadvise(file, start, std::num::NonZeroU64::new(length), hint);
    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _harmless = match advice {
        Advice::NoReadAhead => hint(Hint::Random),
        Advice::Fetch => hint(Hint::WillNeed),
        Advice::Free => fallocate(file, hole, start, length),
    };
}

#[cfg(not(target_os = "linux"))]
fn advise(_: &File, _: Range<u64>, _: Advice) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn copies_outlive_their_folder_and_their_neighbours() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(&folder.path().join("worker"), Handle::current());
        let mut copies = Vec::new();
        for byte in 1..=3 {
            copies.push(disk.write(vec![byte; 5000].into()).await.unwrap());
        }
        let file = disk.tail.lock().await.clone().unwrap().0;
        drop((copies.remove(1), folder));
        let mut freed = [1];
        while cfg!(target_os = "linux") && freed != [0] {
            tokio::task::yield_now().await;
            file.file.read_exact_at(&mut freed, 2 * PAGE_BYTES).unwrap();
        }
        assert_eq!(copies[0].read(4990..5000).await.unwrap(), [1; 10]);
        assert_eq!(copies[1].read_blocking(0..10).unwrap(), [3; 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn writes_fail_while_an_earlier_one_hangs() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(folder.path(), Handle::current());
        let hanging = disk.turn().await.unwrap();
        let behind = timeout(10 * HUNG_AFTER, disk.write(vec![1].into())).await;
        let error = behind.expect("it gives up").err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        drop(hanging);
        let copy = disk.write(vec![2].into()).await.unwrap();
        assert_eq!(copy.read_blocking(0..1).unwrap(), [2]);
    }

    #[tokio::test]
    async fn a_part_that_is_not_at_hand_comes_without_being_waited_for() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(folder.path(), Handle::current());
        let bytes = Vec::from_iter((0..100_000_u32).map(|it| (it % 251) as u8));
        let copy = disk.write(bytes.clone().into()).await.unwrap();
        #[cfg(target_os = "linux")]
        {
            let file = disk.tail.lock().await.clone().unwrap().0;
            rustix::fs::fadvise(&file.file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
        let read = loop {
            match copy.read_at_once(5000..70_000) {
                Some(read) => break read,
                None => tokio::task::yield_now().await,
            }
        };
        assert_eq!(read, bytes[5000..70_000]);
    }
}

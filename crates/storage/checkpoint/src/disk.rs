//! A process's own disk, as a cache of bytes that it can get or make again.
//!
//! Nothing here is trusted. Readers check what they read, and a process uses no file that it did not write.
//! Copies are appended to a large file, and freed by punching holes in it. No place is ever written twice,
//! so a disk that has lost writes can give zeros, but never another copy's bytes.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use crate::folder::check_room;

const FILE_PREFIX: &str = "segments-";
/// A file takes no more copies once it is this long. It is deleted with its last one.
const FILE_BYTES: u64 = 16 << 30;
/// A file's pages are dropped from the kernel's cache whenever this much has been read from it.
const CACHED_BYTES: u64 = 64 << 20;

/// A real disk, or the simulator's.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Writes a copy of `bytes`.
    async fn write(&self, bytes: Bytes) -> io::Result<Arc<dyn DiskCopy>>;
}

/// Some bytes on a disk. Dropping it frees their room.
pub trait DiskCopy: Send + Sync {
    /// Reads a part, on the caller's thread. The bytes may be damaged.
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Says that a part is about to be read.
    fn prefetch(&self, _range: Range<u64>) {}
}

pub(crate) struct LocalDisk {
    folder: Arc<Path>,
    threads: Handle,
    /// Writes take turns, so a disk that hangs holds only one thread.
    tail: Arc<Mutex<Option<Tail>>>,
}

/// The newest file, and its length.
type Tail = (Arc<CacheFile>, u64);

struct CacheFile {
    file: File,
    path: PathBuf,
    threads: Handle,
    cached_bytes: AtomicU64,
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
        }
    }
}

#[async_trait]
impl Disk for LocalDisk {
    async fn write(&self, bytes: Bytes) -> io::Result<Arc<dyn DiskCopy>> {
        let (folder, threads) = (self.folder.clone(), self.threads.clone());
        let mut tail = self.tail.clone().lock_owned().await;
        let append = move || -> io::Result<Arc<dyn DiskCopy>> {
            check_room(&folder, bytes.len() as u64)?;
            let (file, start) = match tail.take().filter(|(_, length)| *length < FILE_BYTES) {
                Some(tail) => tail,
                None => (Arc::new(CacheFile::create(&folder, threads)?), 0),
            };
            let copy = LocalCopy(file.clone(), start..start + bytes.len() as u64);
            *tail = Some((file.clone(), copy.1.end.next_multiple_of(PAGE_BYTES)));
            file.file.write_all_at(&bytes, start)?;
            // Only pages that have been written out can be dropped, and only now would a failure show.
            file.file.sync_data()?;
            advise(&file.file, copy.1.clone(), Advice::Forget);
            Ok(Arc::new(copy))
        };
        self.threads.spawn_blocking(append).await?
    }
}

impl CacheFile {
    fn create(folder: &Path, threads: Handle) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let nanos = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let path = folder.join(format!("{FILE_PREFIX}{nanos:x}"));
        let mut options = File::options();
        let file = (options.read(true).write(true).create_new(true).mode(0o600)).open(&path)?;
        advise(&file, 0..0, Advice::NoReadAhead);
        Ok(Self {
            file,
            path,
            threads,
            cached_bytes: AtomicU64::new(0),
        })
    }

    fn advise_later(self: &Arc<Self>, range: Range<u64>, advice: Advice) {
        let cache = self.clone();
        (self.threads).spawn_blocking(move || advise(&cache.file, range, advice));
    }
}

impl Drop for CacheFile {
    fn drop(&mut self) {
        remove(&self.path);
    }
}

impl DiskCopy for LocalCopy {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (Self(cache, place), length) = (self, range.end - range.start);
        let mut bytes = vec![0; length as usize];
        (cache.file).read_exact_at(&mut bytes, place.start + range.start)?;
        if (cache.cached_bytes).fetch_add(length + PAGE_BYTES, Ordering::Relaxed) > CACHED_BYTES {
            cache.cached_bytes.store(0, Ordering::Relaxed);
            cache.advise_later(0..0, Advice::Forget);
        }
        Ok(bytes)
    }

    fn prefetch(&self, range: Range<u64>) {
        let range = self.1.start + range.start..self.1.start + range.end;
        advise(&self.0.file, range, Advice::Fetch);
    }
}

impl Drop for LocalCopy {
    fn drop(&mut self) {
        let pages = self.1.start..self.1.end.next_multiple_of(PAGE_BYTES);
        self.0.advise_later(pages, Advice::Free);
    }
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
    Forget,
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
        Advice::Forget => hint(Hint::DontNeed),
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
        assert_eq!(copies[0].read(4990..5000).unwrap(), [1; 10]);
        assert_eq!(copies[1].read(0..10).unwrap(), [3; 10]);
    }
}

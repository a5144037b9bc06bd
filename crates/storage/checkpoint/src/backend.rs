//! Real storage, through the `object_store` crate: a folder or an S3 bucket.
//!
//! Requests run on the store's own threads, not on their caller's. A worker's own thread thus does
//! no signing and no TLS, and a disk that hangs uses up no thread that anything else needs.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::spread::Spread;
use crate::{Objects, Store, Unavailable, marker, stamp};

/// A file that a writer was still filling this long ago was left by one that died.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

/// A folder leaves this much of its disk free, or a sixteenth if that is less. The embedded log may
/// share the disk. Nothing can be deleted until it has logged a decision, so it must have room.
const RESERVE_BYTES: u64 = 128 << 20;

/// Threads for files, encoding and decoding. They must be few, because the allocator keeps pages of
/// every size for each thread, which comes to about 35 MiB for one that handles objects.
const BLOCKING_THREADS: usize = 4;
/// A thread that ends gives those pages back, so none is kept from one checkpoint to the next.
const IDLE_THREAD_ENDS_AFTER: Duration = Duration::from_millis(200);

/// Where checkpoints are kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// A folder that every node sees.
    Folder(PathBuf),
    /// A URL of the form `s3://BUCKET/PREFIX`.
    S3(String),
}

impl std::str::FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Folder(text.into())),
            // The URL is logged, and is in every node's command line.
            Some(("s3", rest))
                if rest
                    .split('/')
                    .next()
                    .is_some_and(|it| it.contains([':', '@'])) =>
            {
                Err("expected a bucket's name alone: keys belong in --checkpoints-settings".into())
            }
            Some(("s3", rest)) if !rest.is_empty() => Ok(Self::S3(text.into())),
            _ => Err("expected a folder, or s3://BUCKET/PREFIX".into()),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::S3(url) => url.fmt(f),
        }
    }
}

/// Opens a store, and creates its folder if it has one. It sends no request,
/// so a node can start while S3 is down. `settings` names a file of settings for S3.
pub fn open(location: &Location, settings: Option<&Path>) -> io::Result<Store> {
    let (servers, place, folder) = match (location, settings) {
        (Location::Folder(path), None) => {
            let servers = vec![open_folder(path)?];
            // Its age tells it from another disk at the same path, where the file system records that.
            let created = fs::metadata(path)?.created().ok();
            let created = created.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
            let nanos = created.unwrap_or_default().as_nanos();
            let place = format!("{} {nanos}", fs::canonicalize(path)?.display());
            (servers, place, Some(path.clone()))
        }
        (Location::Folder(_), Some(_)) => return Err(io::Error::other("a folder has no settings")),
        (Location::S3(url), _) => {
            let (servers, endpoints) = crate::s3::open(url, settings)?;
            (servers, format!("{url} {endpoints}"), None)
        }
    };
    let threads = Arc::new(Threads::start()?);
    let backend = |objects| -> Arc<dyn Objects> {
        Arc::new(Backend {
            objects,
            folder: folder.clone(),
            threads: threads.clone(),
        })
    };
    let objects = match &Vec::from_iter(servers.into_iter().map(backend))[..] {
        [only] => only.clone(),
        several => Arc::new(Spread(several.to_vec())),
    };
    let store = Store::new(objects).in_place(place.as_bytes());
    Ok(store.with_threads(threads.handle.clone()))
}

/// Nobody but its owner can enter the folder, unless it is shared on purpose, and it survives a loss
/// of power.
fn open_folder(path: &Path) -> io::Result<Arc<dyn ObjectStore>> {
    let path = std::path::absolute(path)?;
    let created = path.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&path)?;
    let mode = fs::metadata(&path)?.permissions().mode();
    if rustix::fs::Mode::from_raw_mode(mode).contains(rustix::fs::Mode::SVTX) {
        tracing::warn!("{} stays open to other accounts", path.display());
    } else {
        fs::set_permissions(&path, Permissions::from_mode(0o700))?;
    }
    for folder in path.ancestors().take(created + 1) {
        fs::File::open(folder)?.sync_all()?;
    }
    Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?))
}

struct Backend {
    objects: Arc<dyn ObjectStore>,
    /// The root of the objects, if they are files.
    folder: Option<PathBuf>,
    threads: Arc<Threads>,
}

/// The store's own runtime, which ends with it.
struct Threads {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Threads {
    fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name("checkpoints")
            .worker_threads(1)
            .max_blocking_threads(BLOCKING_THREADS)
            .thread_keep_alive(IDLE_THREAD_ENDS_AFTER)
            .enable_all()
            .build()?;
        Ok(Self {
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        })
    }
}

impl Drop for Threads {
    /// Does not wait for a disk that hangs.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Backend {
    /// Runs a request, and cancels it if the caller stops waiting.
    async fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let (task, answer) = request.remote_handle();
        self.threads.handle.spawn(task);
        answer.await.map_err(|error| Unavailable(error.to_string()))
    }

    fn file(&self, key: &str) -> Option<PathBuf> {
        self.folder.as_ref().map(|folder| folder.join(key))
    }
}

#[async_trait]
impl Objects for Backend {
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable> {
        let is_marker = marker::is_key(key);
        let (objects, file, key) = (self.objects.clone(), self.file(key), key.into());
        self.run(async move {
            let mut is_written = false;
            if let Some(file) = file.clone() {
                let bytes = bytes.clone();
                let begin = move || {
                    check_room(&file, bytes.len() as u64)?;
                    io::Result::Ok(is_marker && stamp::write_file(&file, &bytes)?)
                };
                is_written = tokio::task::spawn_blocking(begin).await??;
            }
            if !is_written {
                objects.put(&key, bytes.clone().into()).await?;
            }
            if let Some(file) = file {
                tokio::task::spawn_blocking(move || make_durable(&file)).await??;
            } else if is_marker
                && let Err(error) = stamp::stamp_object(&*objects, &key, &bytes).await
            {
                tracing::debug!("{key} has no stamp for now: {error}");
            }
            Ok(())
        })
        .await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable> {
        let is_marker = marker::is_key(key);
        let (objects, file, key) = (self.objects.clone(), self.file(key), key.into());
        self.run(async move {
            if let Some(file) = file.filter(|_| is_marker) {
                return tokio::task::spawn_blocking(move || stamp::read_file(&file)).await?;
            }
            match objects.get(&key).await {
                Ok(found) if is_marker => {
                    let seconds = found.meta.last_modified.timestamp();
                    Ok(Some(stamp::read_object(found.bytes().await?, seconds)))
                }
                Ok(found) => Ok(Some(found.bytes().await?)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error.into()),
            }
        })
        .await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable> {
        let (objects, files, folder) = (self.objects.clone(), self.file(folder), folder.into());
        self.run(async move {
            if let Some(files) = files {
                tokio::task::spawn_blocking(move || remove_abandoned_files(&files)).await?;
            }
            let keys = (objects.list(Some(&folder))).map_ok(|object| object.location.into());
            Ok(keys.try_collect().await?)
        })
        .await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), Unavailable> {
        let objects = self.objects.clone();
        self.run(async move {
            let keys = stream::iter(keys).map(|key| Ok(key.into()));
            let mut answers = objects.delete_stream(keys.boxed());
            while let Some(answer) = answers.next().await {
                match answer {
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(())
        })
        .await
    }
}

fn check_room(file: &Path, bytes: u64) -> io::Result<()> {
    let disk = rustix::fs::statvfs(file.ancestors().find(|it| it.exists()).unwrap_or(file))?;
    let reserve = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 16);
    let free = disk.f_bavail * disk.f_frsize;
    if disk.f_blocks > 0 && free < reserve + bytes {
        let why = format!("its disk is full: {} MiB are free", free >> 20);
        return Err(io::Error::new(io::ErrorKind::StorageFull, why));
    }
    Ok(())
}

/// `object_store` does not fsync. This syncs a file, its cluster's folder, which names it, and the
/// root, which names that folder. It also makes the file private.
fn make_durable(file: &Path) -> io::Result<()> {
    fs::set_permissions(file, Permissions::from_mode(0o600))?;
    (file.ancestors().take(3)).try_for_each(|path| fs::File::open(path)?.sync_all())
}

/// `object_store` fills a file named `KEY#N` and then renames it. It never lists such files.
fn remove_abandoned_files(folder: &Path) {
    let is_abandoned = |file: &fs::DirEntry| {
        let age = || file.metadata().ok()?.modified().ok()?.elapsed().ok();
        file.file_name().as_encoded_bytes().contains(&b'#') && age() > Some(ABANDONED_AFTER)
    };
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    for file in files.filter(is_abandoned) {
        if let Err(error) = fs::remove_file(file.path()) {
            tracing::debug!("{} stays for now: {error}", file.path().display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_may_not_hold_a_key() {
        assert!("s3://bucket/a@b".parse::<Location>().is_ok());
        for url in ["s3://id:secret@bucket/prefix", "s3://id:sec/ret@bucket"] {
            assert!(url.parse::<Location>().is_err(), "{url}");
        }
    }
}

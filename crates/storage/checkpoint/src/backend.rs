//! Real storage, through the `object_store` crate: a folder or an S3 bucket.
//!
//! Requests run on the store's own threads, not on their caller's. A worker's own thread thus does
//! no signing and no TLS, and a disk that hangs uses up no thread that anything else needs.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;
use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::folder::{Folder, check_room, make_durable, remove_abandoned_files};
use crate::s3::Bucket;
use crate::spread::Spread;
use crate::{Objects, Store, Unavailable, marker, stamp};

/// Threads for files, encoding and decoding. They must be few, because the allocator keeps pages of
/// every size for each thread, which comes to about 35 MiB for one that handles objects.
const BLOCKING_THREADS: usize = 4;
/// They last from one checkpoint to the next, since a new thread's pages must all be cleared again.
const IDLE_THREAD_ENDS_AFTER: Duration = Duration::from_secs(60);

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

impl Location {
    /// Fails if it is a folder that cannot be used now.
    pub fn check(&self) -> io::Result<()> {
        match self {
            Self::Folder(path) => Folder::new(path).open().map(drop),
            Self::S3(_) => Ok(()),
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

/// Opens a store, and creates its folder if it has one. `settings` names a file of settings for S3.
///
/// Only a mistake in the settings is an error, so a node can start while S3 is down or the folder's disk
/// is missing. Its requests fail until then.
pub fn open(location: &Location, settings: Option<&Path>) -> io::Result<Store> {
    let (servers, place) = match (location, settings) {
        (Location::Folder(path), None) => {
            let folder = Arc::new(Folder::new(path));
            if let Err(error) = folder.open() {
                tracing::warn!("the checkpoint store is down for now: {error}");
            }
            (vec![Server::Folder(folder.clone())], folder.place.clone())
        }
        (Location::Folder(_), Some(_)) => return Err(io::Error::other("a folder has no settings")),
        (Location::S3(url), _) => {
            let (buckets, endpoints) = crate::s3::open(url, settings)?;
            let place = marker::place(format!("{url} {endpoints}").as_bytes());
            let servers = buckets.into_iter().map(Arc::new).map(Server::Bucket);
            (servers.collect(), Arc::new(place.into()))
        }
    };
    let threads = Arc::new(Threads::start()?);
    let backend = |server| -> Arc<dyn Objects> {
        let threads = threads.clone();
        Arc::new(Backend {
            server,
            threads,
            clock_skew: Arc::default(),
        })
    };
    let objects = match &Vec::from_iter(servers.into_iter().map(backend))[..] {
        [only] => only.clone(),
        several => Arc::new(Spread(several.to_vec())),
    };
    let store = Store::new(objects).in_place(place);
    Ok(store.with_threads(threads.handle.clone()))
}

struct Backend {
    server: Server,
    threads: Arc<Threads>,
    /// How many seconds a bucket's clock is ahead of ours.
    clock_skew: Arc<AtomicI64>,
}

#[derive(Clone)]
enum Server {
    Folder(Arc<Folder>),
    Bucket(Arc<Bucket>),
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
        match &self.server {
            Server::Folder(folder) => Some(folder.path.join(key)),
            Server::Bucket(_) => None,
        }
    }

    /// The client. A folder that could not be opened is tried again.
    async fn objects(&self) -> Result<Arc<dyn ObjectStore>, Unavailable> {
        let folder = match &self.server {
            Server::Folder(folder) => folder.clone(),
            Server::Bucket(bucket) => return Ok(bucket.objects.clone()),
        };
        match folder.opened.get() {
            Some(objects) => Ok(objects.clone()),
            None => {
                self.run(async move { tokio::task::spawn_blocking(move || folder.open()).await? })
                    .await
            }
        }
    }
}

#[async_trait]
impl Objects for Backend {
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable> {
        let is_marker = marker::is_key(key);
        let (objects, file, key) = (self.objects().await?, self.file(key), key.into());
        let skew = self.clock_skew.clone();
        self.run(async move {
            if is_marker && file.is_none() {
                return stamp::write_object(&*objects, (&key, &bytes), &skew).await;
            }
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
            }
            Ok(())
        })
        .await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable> {
        let is_marker = marker::is_key(key);
        let (objects, file, key) = (self.objects().await?, self.file(key), key.into());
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

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, Unavailable> {
        let (objects, key) = (self.objects().await?, key.into());
        self.run(async move {
            match objects.get_range(&key, range).await {
                Ok(bytes) => Ok(Some(bytes)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error.into()),
            }
        })
        .await
    }

    async fn exists(&self, key: &str) -> Result<bool, Unavailable> {
        let (objects, key) = (self.objects().await?, key.into());
        self.run(async move {
            match objects.head(&key).await {
                Ok(_) => Ok(true),
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                Err(error) => Err(error.into()),
            }
        })
        .await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable> {
        let (objects, files, folder) = (self.objects().await?, self.file(folder), folder.into());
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
        if let Server::Bucket(bucket) = self.server.clone() {
            return self.run(async move { bucket.delete(keys).await }).await;
        }
        let objects = self.objects().await?;
        self.run(async move { delete_together(&*objects, keys).await })
            .await
    }
}

/// Deletes objects with as few requests as the storage allows.
pub(crate) async fn delete_together(
    objects: &dyn ObjectStore,
    keys: Vec<String>,
) -> io::Result<()> {
    let keys = stream::iter(keys).map(|key| Ok(key.into()));
    let mut answers = objects.delete_stream(keys.boxed());
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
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

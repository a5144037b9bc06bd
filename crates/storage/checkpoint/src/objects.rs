//! What a [`Store`](crate::Store) needs from object storage.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use async_trait::async_trait;
use bytes::Bytes;

/// A request failed, and may succeed later. A write that fails this way may still take effect.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// Named objects. A key is a folder's name, a slash, and a name within that folder.
#[async_trait]
pub trait Objects: Send + Sync + 'static {
    /// Creates or replaces an object, all at once. It has been saved durably when this returns.
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable>;

    /// An object's bytes, or `None` if there is no such object.
    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable>;

    /// Some of an object's bytes. If it is too short, there are fewer, or an error.
    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, Unavailable> {
        let part = |all: Bytes| {
            let within = |at: u64| at.min(all.len() as u64) as usize;
            all.slice(within(range.start)..within(range.end))
        };
        Ok(self.get(key).await?.map(part))
    }

    /// Whether there is such an object.
    async fn exists(&self, key: &str) -> Result<bool, Unavailable> {
        Ok(self.get(key).await?.is_some())
    }

    /// The keys in a folder, including every one whose `put` returned before this was called.
    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable>;

    /// Deletes objects. It is no error if some do not exist.
    async fn delete(&self, keys: Vec<String>) -> Result<(), Unavailable>;
}

/// Objects in memory, for tests. No request waits or fails.
#[derive(Default)]
pub struct MemoryObjects(Mutex<BTreeMap<String, Bytes>>);

impl MemoryObjects {
    /// Every object, for a test to inspect or damage.
    pub fn contents(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        crate::lock(&self.0)
    }
}

#[async_trait]
impl Objects for MemoryObjects {
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable> {
        self.contents().insert(key.into(), bytes);
        Ok(())
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable> {
        Ok(self.contents().get(key).cloned())
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable> {
        let (contents, prefix) = (self.contents(), format!("{folder}/"));
        let keys = contents.keys().filter(|key| key.starts_with(&prefix));
        Ok(keys.cloned().collect())
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), Unavailable> {
        let mut contents = self.contents();
        for key in keys {
            contents.remove(&key);
        }
        Ok(())
    }
}

//! A checkpoint store that can be slow, down or full, and whose objects can be damaged.
//!
//! A write or a deletion is on its way once it has been called: it lands even if its caller dies,
//! and one that fails may still land later.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_checkpoint::{MemoryObjects, Objects, Store, Unavailable};
use tokio::time::sleep;

use crate::random::{Random, lock};

/// How the store treats each request. The default is a healthy store.
#[derive(Clone, Copy, Debug, Default)]
pub struct BucketHealth {
    /// Each request takes a millisecond or two, and up to this many more.
    pub slowness_ms: u64,
    /// The chance that a request fails.
    pub failure: f64,
    pub full: bool,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Bucket {
    objects: Arc<MemoryObjects>,
    health: Arc<Mutex<BucketHealth>>,
    /// The blobs that have lost an object, and may not have been repaired.
    damaged_blobs: Arc<Mutex<BTreeSet<String>>>,
    shard_bytes: usize,
    random: Random,
}

impl Bucket {
    pub fn new(shard_bytes: usize, random: Random) -> Self {
        Self {
            objects: Arc::default(),
            health: Arc::default(),
            damaged_blobs: Arc::default(),
            shard_bytes,
            random,
        }
    }

    pub fn connect(&self) -> Store {
        Store::new(Arc::new(self.clone())).with_shard_bytes(self.shard_bytes)
    }

    pub fn set_health(&self, health: BucketHealth) {
        *lock(&self.health) = health;
    }

    /// Damages or removes one object of every blob that has not been damaged yet. Parity must make
    /// up for all of it.
    pub fn damage_repairably(&self) {
        let keys = self.shards();
        for shards in keys.chunk_by(|a, b| blob(a) == blob(b)) {
            if lock(&self.damaged_blobs).insert(blob(&shards[0]).into()) {
                self.damage(&self.random.pick(shards));
            }
        }
    }

    /// Damages or removes so many objects that some blobs are beyond repair.
    pub fn damage_beyond_repair(&self) {
        let share = self.random.pick(&[0.1, 0.5, 1.0]);
        for key in self.shards().iter().filter(|_| self.random.chance(share)) {
            self.damage(key);
        }
    }

    /// Leaves it as if it were new.
    pub fn lose_all(&self) {
        self.objects.contents().clear();
    }

    /// Every key but the cluster's marker.
    fn shards(&self) -> Vec<String> {
        let objects = self.objects.contents();
        objects
            .keys()
            .filter(|key| key.contains('.'))
            .cloned()
            .collect()
    }

    fn damage(&self, key: &str) {
        let mut objects = self.objects.contents();
        if let Some(bytes) = objects.remove(key).filter(|_| self.random.chance(0.7)) {
            objects.insert(key.into(), self.random.mutate(&bytes).into());
        }
    }

    /// Waits for as long as a request takes, and says whether it works.
    async fn simulate_request(&self) -> Result<(), Unavailable> {
        let health = *lock(&self.health);
        sleep(self.random.millis(1..3 + health.slowness_ms)).await;
        match self.random.chance(health.failure) {
            true => Err(Unavailable("the store is down".into())),
            false => Ok(()),
        }
    }

    async fn change(
        &self,
        change: impl FnOnce(&MemoryObjects) + Send + 'static,
    ) -> Result<(), Unavailable> {
        let (bucket, (sender, answer)) = (self.clone(), tokio::sync::oneshot::channel());
        tokio::spawn(async move {
            let outcome = bucket.simulate_request().await;
            let delay = match outcome {
                Ok(()) => Some(Duration::ZERO),
                Err(_) => bucket
                    .random
                    .chance(0.5)
                    .then(|| bucket.random.millis(1..4000)),
            };
            // The caller wakes only after this task has next waited.
            let _unheard = sender.send(outcome);
            if let Some(delay) = delay {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                change(&bucket.objects);
            }
        });
        (answer.await).unwrap_or_else(|_| Err(Unavailable("the run is over".into())))
    }
}

fn blob(key: &str) -> &str {
    key.split('.').next().unwrap_or(key)
}

#[async_trait]
impl Objects for Bucket {
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable> {
        if lock(&self.health).full {
            self.simulate_request().await?;
            return Err(Unavailable("the store is full".into()));
        }
        let key = key.to_owned();
        (self.change(|objects| drop(objects.contents().insert(key, bytes)))).await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable> {
        self.simulate_request().await?;
        self.objects.get(key).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable> {
        let keys = self.objects.list(folder).await;
        self.simulate_request().await?;
        keys
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), Unavailable> {
        let remove = move |objects: &MemoryObjects| {
            keys.iter()
                .for_each(|key| drop(objects.contents().remove(key)));
        };
        self.change(remove).await
    }
}

//! A store that is out of date, or that answers wrongly, proves no blob lost.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_checkpoint::{Error, MemoryObjects, Objects, Spread, Store, Unavailable};

const MARKER: &str = "default/cluster";

#[tokio::test]
async fn a_loss_is_believed_only_of_a_marker_that_is_intact_and_as_recent_as_the_blob() {
    let objects = Arc::new(MemoryObjects::default());
    let store = Store::new(objects.clone());
    let blob = store.put(5, 1, 'a').await.unwrap();
    objects.contents().clear();
    let is_lost = async || matches!(store.get::<char>(blob).await, Err(Error::Damaged(_)));

    objects.put(MARKER, "<html>".into()).await.unwrap();
    assert!(!is_lost().await);
    store.mark(5).await.unwrap();
    assert!(is_lost().await);
    store.mark(4).await.unwrap();
    assert!(!is_lost().await);

    // An operator accepts the loss by keeping only the first line.
    let text = objects.contents()[MARKER].clone();
    let first_line = text.split(|byte| *byte == b'\n').next().unwrap();
    (objects.put(MARKER, text.slice_ref(first_line)).await).unwrap();
    assert!(is_lost().await);
}

#[tokio::test]
async fn one_server_of_several_that_answers_wrongly_proves_nothing_lost() {
    let servers = [(); 2].map(|()| Arc::new(MemoryObjects::default()));
    let spread = Spread(servers.iter().map(|it| it.clone() as _).collect());
    let store = Store::new(Arc::new(spread)).with_shard_bytes(64);
    let blob = store.put(1, 1, Vec::from_iter(0..4000_u32)).await.unwrap();
    store.mark(1).await.unwrap();
    // One sorts before a marker's text, and the other after it.
    for answer in ["<html>", "upstream is down"] {
        for object in servers[1].contents().values_mut() {
            *object = answer.into();
        }
        let read = store.get::<Vec<u32>>(blob).await;
        assert!(matches!(read, Err(Error::Unavailable(_))), "{answer}");
    }
}

/// Finds a shard in only one read of five.
#[derive(Default)]
struct Forgetful(Arc<MemoryObjects>, AtomicU32);

#[async_trait]
impl Objects for Forgetful {
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable> {
        self.0.put(key, bytes).await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable> {
        match key == MARKER || self.1.fetch_add(1, Ordering::Relaxed) % 5 == 4 {
            true => self.0.get(key).await,
            false => Ok(None),
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), Unavailable> {
        self.0.delete(keys).await
    }
}

#[tokio::test]
async fn shards_that_are_found_only_now_and_then_are_not_lost() {
    let objects = Arc::new(Forgetful::default());
    let sound = Store::new(objects.0.clone());
    let blob = sound.put(1, 1, 'a').await.unwrap();
    sound.mark(1).await.unwrap();
    let store = Store::new(objects);
    for _ in 0..20 {
        let read = store.get::<char>(blob).await;
        assert!(matches!(read, Ok('a') | Err(Error::Unavailable(_))));
    }
}

/// Never answers the first read of each object.
#[derive(Default)]
struct Silent(Arc<MemoryObjects>, Mutex<BTreeSet<String>>);

#[async_trait]
impl Objects for Silent {
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable> {
        self.0.put(key, bytes).await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable> {
        let is_first = self.1.lock().expect("no test panics").insert(key.into());
        match is_first {
            true => std::future::pending().await,
            false => self.0.get(key).await,
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), Unavailable> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_never_answered_is_repeated_long_before_it_times_out() {
    let objects = Arc::new(Silent::default());
    let blob = Store::new(objects.0.clone()).put(1, 1, 'a').await.unwrap();
    let store = Store::new(objects);
    let read = tokio::time::timeout(Duration::from_secs(5), store.get::<char>(blob));
    assert!(matches!(read.await, Ok(Ok('a'))));
}

//! A cache in two generations. When the young one is full the old one is dropped, so an item stays
//! for as long as it is used once in each generation.

use std::hash::Hash;
use std::sync::{Mutex, MutexGuard, PoisonError};

use skewproof_hash::Map;

/// Readers share it, but only ever on one thread at a time.
pub(crate) struct Cache<K, V>(Mutex<Generations<K, V>>);

struct Generations<K, V> {
    /// The young and the old. Each item has its size.
    items: [Map<K, (V, u32)>; 2],
    bytes: [usize; 2],
    limit: usize,
}

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    pub fn new() -> Self {
        Self(Mutex::new(Generations {
            items: Default::default(),
            bytes: [0; 2],
            limit: 0,
        }))
    }

    fn lock(&self) -> MutexGuard<'_, Generations<K, V>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_limit(&self, bytes: usize) {
        let mut all = self.lock();
        all.limit = bytes;
        while all.bytes[0] + all.bytes[1] > bytes {
            all.turn();
        }
    }

    pub fn bytes(&self) -> usize {
        self.lock().bytes.iter().sum()
    }

    pub fn get(&self, key: K) -> Option<V> {
        let mut all = self.lock();
        if let Some((value, _)) = all.items[0].get(&key) {
            return Some(value.clone());
        }
        let (value, bytes) = all.items[1].remove(&key)?;
        all.bytes[1] -= bytes as usize;
        all.insert(key, value.clone(), bytes);
        Some(value)
    }

    /// `bytes` is what the value holds outside itself.
    pub fn insert(&self, key: K, value: V, bytes: usize) {
        let bytes = bytes + 2 * size_of::<(K, V, u32)>();
        self.lock().insert(key, value, bytes as u32);
    }
}

impl<K: Hash + Eq, V> Generations<K, V> {
    fn insert(&mut self, key: K, value: V, bytes: u32) {
        if self.bytes[0] + bytes as usize > self.limit / 2 {
            self.turn();
        }
        if self.items[0].insert(key, (value, bytes)).is_none() {
            self.bytes[0] += bytes as usize;
        }
    }

    fn turn(&mut self) {
        self.items[1] = std::mem::take(&mut self.items[0]);
        self.bytes = [0, self.bytes[0]];
    }
}

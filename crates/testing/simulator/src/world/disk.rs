//! Workers' own disks, which can be slow or full, and can lose or damage what they hold.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_checkpoint::{Disk, DiskCopy};
use tokio::time::sleep;

use crate::random::{Random, lock};
use crate::world::bucket::BucketHealth;

/// One part in this many is not at hand, unless it is among the last few that were read from its copy.
const PARTS_A_MISS: u64 = 8;
const CACHED_PARTS: usize = 16;
const READ_TIME: Duration = Duration::from_millis(1);

/// The disks of all machines. Clones share everything.
#[derive(Clone)]
pub struct Disks {
    copies: Arc<Mutex<Vec<Weak<Held>>>>,
    health: Arc<Mutex<BucketHealth>>,
    random: Random,
}

/// The bytes, unless they cannot be read, and where the cached parts start.
struct Held(Mutex<Option<Bytes>>, Mutex<VecDeque<u64>>);

impl Disks {
    pub fn new(random: Random) -> Self {
        Self {
            copies: Arc::default(),
            health: Arc::default(),
            random,
        }
    }

    pub fn set_health(&self, health: BucketHealth) {
        *lock(&self.health) = health;
    }

    /// Makes a drawn share of all copies unreadable, zero or wrong in one bit.
    pub fn damage(&self) {
        let share = self.random.pick(&[0.02, 0.2, 1.0]);
        let copies = Vec::from_iter(lock(&self.copies).iter().filter_map(Weak::upgrade));
        for copy in copies.iter().filter(|_| self.random.chance(share)) {
            let mut held = lock(&copy.0);
            *held = held.take().filter(|_| self.random.chance(0.7)).map(|good| {
                let mut bytes = good.to_vec();
                bytes[self.random.within(0..good.len())] ^= 1;
                if self.random.chance(0.5) {
                    bytes.fill(0);
                }
                bytes.into()
            });
        }
    }
}

#[async_trait]
impl Disk for Disks {
    async fn write(&self, bytes: Bytes) -> io::Result<Arc<dyn DiskCopy>> {
        let health = *lock(&self.health);
        sleep(self.random.millis(1..3 + health.slowness_ms)).await;
        if health.full || self.random.chance(health.failure) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (copy, mut copies) = (
            Arc::new(Held(Mutex::new(Some(bytes)), Mutex::default())),
            lock(&self.copies),
        );
        copies.retain(|copy| copy.strong_count() > 0);
        copies.push(Arc::downgrade(&copy));
        Ok(copy)
    }
}

#[async_trait]
impl DiskCopy for Held {
    fn read_at_once(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let misses =
            range.end.is_multiple_of(PARTS_A_MISS) && !lock(&self.1).contains(&range.start);
        self.read_blocking(range).ok().filter(|_| !misses)
    }

    async fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        sleep(READ_TIME).await;
        let mut cached = lock(&self.1);
        cached.push_front(range.start);
        cached.truncate(CACHED_PARTS);
        self.read_blocking(range)
    }

    fn read_blocking(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let bytes = lock(&self.0).clone().ok_or(io::ErrorKind::Other)?;
        Ok(bytes[range.start as usize..range.end as usize].to_vec())
    }
}

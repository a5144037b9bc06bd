//! Workers' own disks, which can be slow or full, and can lose or damage what they hold.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_checkpoint::{Disk, DiskCopy};
use tokio::time::sleep;

use crate::random::{Random, lock};
use crate::world::bucket::BucketHealth;

/// The disks of all machines. Clones share everything.
#[derive(Clone)]
pub struct Disks {
    copies: Arc<Mutex<Vec<Weak<Held>>>>,
    health: Arc<Mutex<BucketHealth>>,
    random: Random,
}

/// `None` if it cannot be read.
struct Held(Mutex<Option<Bytes>>);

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
        let (copy, mut copies) = (Arc::new(Held(Mutex::new(Some(bytes)))), lock(&self.copies));
        copies.retain(|copy| copy.strong_count() > 0);
        copies.push(Arc::downgrade(&copy));
        Ok(copy)
    }
}

impl DiskCopy for Held {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let bytes = lock(&self.0).clone().ok_or(io::ErrorKind::Other)?;
        Ok(bytes[range.start as usize..range.end as usize].to_vec())
    }
}

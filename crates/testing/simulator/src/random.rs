//! The run's only source of chance.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rand::distr::uniform::SampleUniform;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A seeded generator. Clones draw from the same sequence.
#[derive(Clone)]
pub struct Random(Arc<Mutex<StdRng>>);

/// A run has one thread, so its locks are only there to satisfy `Send`.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(StdRng::seed_from_u64(seed))))
    }

    /// A generator whose draws do not disturb this one's.
    pub fn fork(&self) -> Self {
        Self::new(self.any())
    }

    pub fn any(&self) -> u64 {
        lock(&self.0).random()
    }

    pub fn within<T: SampleUniform + PartialOrd>(&self, range: Range<T>) -> T {
        lock(&self.0).random_range(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && lock(&self.0).random_bool(probability)
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.within(range))
    }

    /// One of `choices`, which must not be empty.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())].clone()
    }

    /// `bytes` with a few small changes, of the kinds that often leave a message decodable.
    pub fn mutate(&self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        for _ in 0..self.pick(&[1, 1, 1, 2, 4]) {
            if bytes.is_empty() {
                break;
            }
            let at = self.within(0..bytes.len());
            match self.within(0..8) {
                0 => bytes[at] = bytes[at].wrapping_add(1),
                1 => bytes[at] = bytes[at].wrapping_sub(1),
                2 => bytes[at] = 0,
                3 => bytes[at] = self.within(0..128),
                4 => bytes[at] ^= 1 << self.within(0..8),
                5 => drop(bytes.remove(at)),
                // The largest integers of 32 and of 64 bits.
                6 => drop(bytes.splice(at..=at, [0xff; 4].into_iter().chain([0x0f]))),
                _ => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([0x01]))),
            }
        }
        bytes
    }
}

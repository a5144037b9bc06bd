//! Bounds the bytes that are on their way from the store.

use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) struct Room {
    free_kib: Semaphore,
    kib: u64,
}

impl Room {
    pub fn new(bytes: u64) -> Self {
        let kib = bytes >> 10;
        Self {
            free_kib: Semaphore::new(kib as usize),
            kib,
        }
    }

    /// Waits in turn for room for so many `bytes`. More than would ever fit take all of it.
    pub async fn take(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let kib = bytes.div_ceil(1 << 10).min(self.kib);
        self.free_kib.acquire_many(kib as u32).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn what_is_larger_than_the_room_comes_alone() {
        let room = Room::new(8 << 20);
        let small = room.take(1 << 20).now_or_never().expect("it fits");
        assert!(room.take(40 << 20).now_or_never().is_none());
        drop(small);
        let _large = room.take(40 << 20).now_or_never().expect("it is alone");
        assert!(room.take(1).now_or_never().is_none());
    }
}

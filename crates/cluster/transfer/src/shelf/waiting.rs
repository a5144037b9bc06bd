//! How a computation waits for the worker's disk, or for the store in its place, while its thread does other work.

use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use skewproof_checkpoint::DiskCopy;
use skewproof_join::Wait;
use tokio::time::timeout;

use super::Shared;

/// A disk has failed if a read outlasts this many spells of this length. A pause of the process counts as one.
const SPELLS: usize = 20;
const SPELL: Duration = Duration::from_millis(250);
/// A read keeps its cell's next version waiting for the store at most this long.
const STORE_PATIENCE: Duration = Duration::from_secs(1);

impl Wake for Shared {
    fn wake(self: Arc<Self>) {
        self.arrived.notify_one();
    }
}

impl Shared {
    /// Reads a part of a copy. The running computation pauses for that, and the shelf announces the arrival.
    pub(super) fn read(
        self: &Arc<Self>,
        copy: &dyn DiskCopy,
        range: Range<u64>,
    ) -> io::Result<Vec<u8>> {
        if let Some(bytes) = copy.read_at_once(range.clone()) {
            return Ok(bytes);
        } else if !skewproof_slice::can_pause() {
            return copy.read_blocking(range);
        }
        self.pause_for(in_time(copy, range))
    }

    /// Pauses until `look` finds bytes that the store has been asked for, if the disk is full. No copy is then on its
    /// way, so a long read that started again at each miss would never end.
    pub(super) fn await_store(
        self: &Arc<Self>,
        look: impl Fn() -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let is_worth_it = self.is_full.load(Relaxed) && !self.is_store_silent.load(Relaxed);
        if !(is_worth_it && skewproof_slice::can_pause()) {
            return None;
        }
        let arrival = poll_fn(|_| look().map_or(Poll::Pending, Poll::Ready));
        let bytes = self.pause_for(timeout(STORE_PATIENCE, arrival)).ok();
        self.is_store_silent.store(bytes.is_none(), Relaxed);
        bytes
    }

    fn pause_for<T>(self: &Arc<Self>, read: impl Future<Output = T>) -> T {
        let (mut read, waker) = (pin!(read), Waker::from(self.clone()));
        loop {
            match read.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(outcome) => return outcome,
                Poll::Pending => Wait::Disk.pause(),
            }
        }
    }
}

pub(super) async fn in_time(copy: &dyn DiskCopy, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut read = copy.read(range);
    for _ in 0..SPELLS {
        if let Ok(outcome) = timeout(SPELL, &mut read).await {
            return outcome;
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use skewproof_join::SegmentFile;
    use skewproof_net::lock;
    use skewproof_slice::Sliced;
    use tokio::time::sleep;

    use super::*;
    use crate::shelf::Segment;

    /// It has nothing at hand, and takes this long over a read.
    struct Slow(Duration);

    #[async_trait::async_trait]
    impl DiskCopy for Slow {
        fn read_at_once(&self, _: Range<u64>) -> Option<Vec<u8>> {
            None
        }

        async fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
            sleep(self.0).await;
            Ok(range.map(|at| at as u8).collect())
        }

        fn read_blocking(&self, _: Range<u64>) -> io::Result<Vec<u8>> {
            panic!("the thread waited for the disk")
        }
    }

    /// What a read gives, and whether the segment is still taken to be on the disk.
    async fn read_from(disk: Slow) -> (Option<Vec<u8>>, bool) {
        let shared = Arc::<Shared>::default();
        let segment = Segment::in_memory(&shared, vec![0; 9].into());
        lock(&segment.places).memory = None;
        lock(&segment.places).disk = Some(Arc::new(disk));
        let file = segment.clone();
        let mut reading = Sliced::new(move || file.read(2..5));
        loop {
            match reading.step() {
                Some(read) => return (read, segment.is_on_disk()),
                None => assert_eq!(Wait::take(), Some(Wait::Disk)),
            }
            shared.arrived.notified().await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn beside_a_full_disk_a_computation_pauses_for_the_store_unless_that_is_silent() {
        let shared = Arc::<Shared>::default();
        let segment = Segment::in_memory(&shared, vec![7; 9].into());
        let begin = || {
            lock(&segment.places).memory = None;
            let file = segment.clone();
            Sliced::new(move || file.read(2..4))
        };
        assert_eq!(begin().step(), Some(None), "a copy is on its way");
        shared.is_full.store(true, Relaxed);
        for _ in 0..2 {
            let mut reading = begin();
            assert_eq!((reading.step(), Wait::take()), (None, Some(Wait::Disk)));
            segment.note_fetched(vec![7; 9].into());
            assert_eq!(reading.step(), Some(Some(vec![7, 7])));

            let mut in_vain = begin();
            assert_eq!(in_vain.step(), None);
            sleep(2 * STORE_PATIENCE).await;
            assert_eq!(in_vain.step(), Some(None));
            assert_eq!(begin().step(), Some(None), "the store is silent");
            segment.note_fetched(vec![7; 9].into());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_computation_pauses_for_a_slow_disk_and_gives_up_one_that_hangs() {
        let (slow, hung) = (Duration::from_secs(2), Duration::from_secs(3600));
        assert_eq!(read_from(Slow(slow)).await, (Some(vec![2, 3, 4]), true));
        assert_eq!(read_from(Slow(hung)).await, (None, false));
    }
}

//! Work that reads a cell, and may have to pause for the disk in the middle of a step.
//!
//! Such work has the cell *on loan*. Other readers can share it, but no task can change it. So a version waits for
//! the disk no longer than the rest of one step does, and the worker's thread does not wait at all. Bytes that are
//! absent may never come, so work that meets those is given up instead.

use std::rc::Rc;

use skewproof_join::{Cell, Wait};
use skewproof_slice::{Sliced, contain};

use crate::hosted::Contents;

/// Dropping it cancels the work, and gives the cell back.
pub struct Loan<T>(Sliced<Box<T>>);

pub enum Progress<T> {
    Done(T),
    /// It should be run again once some bytes have come.
    AwaitsDisk(Loan<T>),
    /// It has been given up, and all that it owned has been dropped.
    MetAbsentBytes,
    /// The same. It has changed no cell.
    Panicked,
}

impl<T: 'static> Loan<T> {
    pub fn new(contents: Rc<Contents>, work: impl FnOnce(&Cell) -> T + 'static) -> Self {
        // Only small values can pass to and from a computation's stack.
        let work = Box::new(work);
        Self(Sliced::new(move || Box::new(work(&contents.cell))))
    }

    /// Runs the work until it ends or has to wait.
    pub fn run(mut self) -> Progress<T> {
        let mut wait = None;
        let may_go_on = || {
            wait = Wait::take();
            wait.is_none()
        };
        match (contain(|| self.0.run_while(may_go_on)), wait) {
            (None, _) => Progress::Panicked,
            (Some(Some(outcome)), _) => Progress::Done(*outcome),
            (Some(None), Some(Wait::Disk)) => Progress::AwaitsDisk(self),
            (Some(None), _) => Progress::MetAbsentBytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::{ControlFlow, Range};
    use std::sync::{Arc, Mutex};

    use skewproof_join::{MemoryShelf, SegmentFile, Shelf};

    use super::*;
    use crate::hosted::{Hosted, Input};
    use crate::shadowing_tests::{apply, cell, receive};

    /// What each read waits for, once.
    #[derive(Clone, Default)]
    struct Slowness(Arc<Mutex<Option<Wait>>>);

    struct File(Arc<dyn SegmentFile>, Slowness);

    impl Shelf for Slowness {
        fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
            Arc::new(File(MemoryShelf.put(bytes), self.clone()))
        }
    }

    impl SegmentFile for File {
        fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
            let wait = *self.1.0.lock().unwrap();
            wait.into_iter().for_each(Wait::pause);
            self.0.read(range)
        }

        fn reject(&self) {}

        fn memory_bytes(&self) -> usize {
            0
        }
    }

    /// A cell with 50,000 results at version 50, most of them frozen, and a loan that counts them.
    fn counting(wait: Wait) -> (Hosted, Loan<usize>) {
        let (mut hosted, slowness) = (cell(), Slowness::default());
        hosted.allowance.as_mut().unwrap().shelf = Arc::new(slowness.clone());
        for version in 1..=50 {
            apply(
                &mut hosted,
                version,
                version as i64 * 1000..(version as i64 + 1) * 1000,
            );
        }
        *slowness.0.lock().unwrap() = Some(wait);
        let loan = Loan::new(hosted.lend().unwrap(), |cell| {
            let mut entries = 0;
            cell.at(50).unwrap().scan(&[], |_| {
                entries += 1;
                ControlFlow::Continue(())
            });
            entries
        });
        (hosted, loan)
    }

    #[test]
    fn a_read_pauses_for_the_disk_and_the_next_version_waits_only_until_it_has_ended() {
        let ((mut hosted, mut loan), mut pauses) = (counting(Wait::Disk), 0);
        receive(&mut hosted, 51, 0..10);
        let entries = loop {
            match loan.run() {
                Progress::AwaitsDisk(paused) => (loan, pauses) = (paused, pauses + 1),
                Progress::Done(entries) => break entries,
                _ => panic!("it was given up"),
            }
            assert!(!hosted.take_back() && !hosted.has(Input::Version));
            assert_eq!(hosted.readable(), 0, "no other read may prolong the loan");
        };
        assert!(entries == 50_000 && pauses > 10, "{entries}, {pauses}");
        assert!(hosted.take_back() && hosted.has(Input::Version));
    }

    #[test]
    fn no_version_waits_for_a_read_of_bytes_that_are_absent() {
        let (mut hosted, loan) = counting(Wait::Absent);
        assert!(matches!(loan.run(), Progress::MetAbsentBytes));
        assert!(hosted.take_back());
    }
}

//! Counts the memory that a node's jobs hold for each view, and the views whose jobs were given up.
//!
//! Every count is kept by a guard in the job, so cancelling a job takes back all that it has added.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use skewproof_control::ViewId;
use skewproof_net::{Host, Setback};

/// The most memory that all unfinished work together may take. Past it, the jobs that have taken a
/// large part of it are given up.
const MAX_GROWTH_BYTES: i64 = 512 << 20;

/// The counts of one node. Clones share them.
#[derive(Clone, Default)]
pub struct Footprints(Rc<Counts>);

#[derive(Default)]
struct Counts {
    growth: Rc<Cell<i64>>,
    kept: RefCell<BTreeMap<ViewId, Rc<Cell<i64>>>>,
    given_up: RefCell<BTreeMap<ViewId, Setback>>,
}

/// One job's part of a total number of bytes.
pub struct Tally {
    total: Rc<Cell<i64>>,
    own: Cell<i64>,
}

impl Tally {
    fn new(total: Rc<Cell<i64>>) -> Self {
        let own = Cell::new(0);
        Self { total, own }
    }

    /// Says how much the job holds now.
    pub fn set(&self, bytes: i64) {
        self.total
            .update(|total| total + bytes - self.own.replace(bytes));
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// The memory that one piece of a view's unfinished work has taken.
pub struct Growth {
    footprints: Footprints,
    view: ViewId,
    is_critical: bool,
    tally: Tally,
}

impl Growth {
    /// How much that is now.
    pub fn bytes(&self) -> i64 {
        self.tally.own.get()
    }

    pub(crate) fn add(&self, bytes: i64) {
        self.tally.set(self.bytes() + bytes);
    }

    pub(crate) fn is_excessive(&self) -> bool {
        !self.is_critical
            && self.tally.total.get() > MAX_GROWTH_BYTES
            && self.bytes() > MAX_GROWTH_BYTES / 8
    }

    /// Whether it alone has passed the limit, and the machine has almost no memory left. Not even critical
    /// work is worth the node, which would only meet it again after its restart.
    pub(crate) fn is_fatal(&self, host: &dyn Host) -> bool {
        self.bytes() > MAX_GROWTH_BYTES && host.is_short_of_memory()
    }

    /// Adds input that has to wait in memory. If that is too much, the view is given up, and this
    /// never returns.
    pub async fn add_backlog(&self, bytes: usize) {
        self.add(bytes as i64);
        if self.is_excessive() {
            self.give_up().await
        }
    }

    /// Gives the view up for its backlog, even if it is critical. This never returns.
    pub async fn give_up(&self) {
        let setback = Setback::Backlog(self.bytes() as u64);
        self.footprints.give_up(self.view, setback).await
    }
}

/// Withdraws a view's setback when it is dropped.
struct GivenUp<'a>(&'a Counts, ViewId);

impl Drop for GivenUp<'_> {
    fn drop(&mut self) {
        self.0.given_up.borrow_mut().remove(&self.1);
    }
}

impl Footprints {
    /// Starts counting a piece of work. That of a critical view is given up only to save the node.
    pub fn growth(&self, view: ViewId, is_critical: bool) -> Growth {
        Growth {
            footprints: self.clone(),
            view,
            is_critical,
            tally: Tally::new(self.0.growth.clone()),
        }
    }

    /// Starts counting state that a job keeps for `view`, which is part of the view's size.
    pub fn state(&self, view: ViewId) -> Tally {
        Tally::new(self.0.kept.borrow_mut().entry(view).or_default().clone())
    }

    /// The size of the state that jobs now keep for each view.
    pub fn state_bytes(&self) -> BTreeMap<ViewId, u64> {
        let mut kept = self.0.kept.borrow_mut();
        kept.retain(|_, total| Rc::strong_count(total) > 1);
        let sizes = kept.iter().map(|(view, total)| (*view, total.get() as u64));
        sizes.filter(|(_, bytes)| *bytes > 0).collect()
    }

    /// Never ends, and lists `view` as [given up](Self::given_up) until it is dropped. The coordinator
    /// takes away the cells of such a view, which cancels all its jobs.
    pub(crate) async fn give_up<T>(&self, view: ViewId, why: Setback) -> T {
        self.0.given_up.borrow_mut().insert(view, why);
        let _listed = GivenUp(&self.0, view);
        std::future::pending().await
    }

    /// The views that have a job which cannot go on.
    pub fn given_up(&self) -> BTreeMap<ViewId, Setback> {
        self.0.given_up.borrow().clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_large_backlog_is_given_up_and_only_until_its_job_is_cancelled() {
        let footprints = Footprints::default();
        let [small, large, critical] = [1, 2, 3].map(|view| footprints.growth(view, view == 3));
        assert!(critical.add_backlog(1 << 30).now_or_never().is_some());
        assert!(small.add_backlog(1 << 20).now_or_never().is_some());
        let mut job = Box::pin(large.add_backlog(1 << 28));
        assert!((&mut job).now_or_never().is_none());
        assert_eq!(
            footprints.given_up(),
            [(2, Setback::Backlog(1 << 28))].into()
        );

        drop(job);
        drop(critical);
        assert_eq!(footprints.given_up(), [].into());
        assert!(large.add_backlog(1).now_or_never().is_some());
    }
}

//! How a run ends: with the first broken promise, or with a summary of what it went through.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// What a run can find broken: the seven promises to clients, and two more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged record is in the log.
    Saved,
    /// A version holds each record once: `skewproof.producers` names exactly its records.
    Once,
    /// A version is the exact answer over one prefix, for ever.
    Exact,
    /// No read is older than one that returned before it began.
    Forward,
    /// Once faults end, every view comes to hold every acknowledged record.
    Converges,
    /// Once faults end, new records show within two seconds again.
    Fresh,
    /// A view that cannot keep up makes no other stale.
    Apart,
    /// A request is refused only for a reason, and a healthy cluster answers.
    Answers,
    /// The cluster halts if its log has lost a cut or a cut's input, and only then.
    Halts,
    /// No node panics, spins or gives up.
    Survives,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// When, in virtual time.
    pub at: Duration,
    /// What was seen.
    pub evidence: String,
}

/// What a run that kept its promises went through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A checksum of every message and of its time.
    pub trace: u32,
    /// How often each fault and each check happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// From the end of the last fault until the cluster was fresh again.
    pub recovery: Duration,
}

/// Collects a run's findings. Clones share them.
#[derive(Clone)]
pub struct Verdict(Rc<Findings>);

struct Findings {
    started: Instant,
    first: RefCell<Option<Violation>>,
    found: Notify,
    counts: RefCell<BTreeMap<&'static str, u64>>,
}

impl Verdict {
    pub fn new() -> Self {
        Self(Rc::new(Findings {
            started: Instant::now(),
            first: RefCell::default(),
            found: Notify::new(),
            counts: RefCell::default(),
        }))
    }

    pub fn count(&self, event: &'static str, times: u64) {
        *self.0.counts.borrow_mut().entry(event).or_default() += times;
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.0.counts.borrow().clone()
    }

    pub fn broken(&self, promise: Promise, evidence: String) {
        self.0.first.borrow_mut().get_or_insert(Violation {
            promise,
            at: self.0.started.elapsed(),
            evidence,
        });
        self.0.found.notify_one();
    }

    pub fn violation(&self) -> Option<Violation> {
        self.0.first.borrow().clone()
    }

    pub async fn until_broken(&self) {
        self.0.found.notified().await;
    }
}

//! Updates, which readers share wherever they can.
//!
//! Readers that keep up are given the same update. Those that have missed the same few share the sum
//! of them too, so that many slow readers of a large result do not each hold a copy.

use std::sync::{Arc, Mutex, OnceLock, Weak};

use skewproof_query::Row;

use crate::gateway::changes::{Changes, change_bytes, net};
use crate::gateway::inbox::lock;

/// The step from the version last read (or from no rows, the first time) to `version`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// The version that the reader has once it applies `changes`.
    pub version: u64,
    /// Rows with the copies of each to add. Removals are negative, and come first.
    pub changes: Vec<(Row, i64)>,
}

/// How much of an update has been written out.
#[derive(Debug, Default)]
pub struct Cursor {
    change: usize,
    copies: u64,
}

impl Cursor {
    /// The next change, which comes once for each copy that it adds or removes.
    pub fn next<'a>(&mut self, update: &'a SharedUpdate) -> Option<&'a (Row, i64)> {
        let change = update.changes().get(self.change)?;
        self.copies += 1;
        if self.copies >= change.1.unsigned_abs() {
            (self.change, self.copies) = (self.change + 1, 0);
        }
        Some(change)
    }
}

/// An update that other readers may have been given too.
#[derive(Debug)]
pub struct SharedUpdate {
    version: u64,
    pub(super) step: Arc<Step>,
    /// Its lines of COPY text, once the first of its readers has made them.
    pub text: OnceLock<Vec<u8>>,
}

impl SharedUpdate {
    pub(super) fn new(version: u64, step: Arc<Step>) -> Arc<Self> {
        let text = OnceLock::new();
        Arc::new(Self {
            version,
            step,
            text,
        })
    }

    /// See [`Update::version`].
    pub fn version(&self) -> u64 {
        self.version
    }

    /// See [`Update::changes`].
    pub fn changes(&self) -> &[(Row, i64)] {
        self.step.changes()
    }

    /// About the memory that the changes take.
    pub fn bytes(&self) -> usize {
        self.step.bytes()
    }
}

/// The changes between two versions. The first to need them adds them up.
#[derive(Debug)]
pub(super) struct Step {
    /// Whether it is known to be empty without adding it up.
    pub is_empty: bool,
    /// Taken to make `changes`: either a list, or the steps that it is the sum of.
    parts: Mutex<(Changes, Vec<Arc<Step>>)>,
    changes: OnceLock<Changes>,
    bytes: OnceLock<usize>,
    /// The sums that end with this step, and that some reader may still hold.
    sums: Mutex<Vec<Sum>>,
}

#[derive(Debug)]
struct Sum {
    of: Vec<Weak<Step>>,
    step: Weak<Step>,
}

impl Step {
    pub fn new(listed: Changes) -> Arc<Self> {
        Self::of_parts(listed, Vec::new())
    }

    pub fn empty() -> Arc<Self> {
        Self::new(Changes::new())
    }

    fn of_parts(listed: Changes, steps: Vec<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            is_empty: listed.is_empty() && steps.is_empty(),
            parts: Mutex::new((listed, steps)),
            changes: OnceLock::new(),
            bytes: OnceLock::new(),
            sums: Mutex::default(),
        })
    }

    /// One step that does what `steps` do together.
    pub fn sum(steps: Vec<Arc<Self>>) -> Arc<Self> {
        let Some(last) = steps.last().cloned() else {
            return Self::empty();
        };
        if steps.len() == 1 {
            return last;
        }
        let mut sums = lock(&last.sums);
        sums.retain(|sum| sum.step.strong_count() > 0);
        let is_same =
            |sum: &&Sum| (sum.of.iter().map(Weak::as_ptr)).eq(steps.iter().map(Arc::as_ptr));
        if let Some(known) = sums.iter().find(is_same).and_then(|it| it.step.upgrade()) {
            return known;
        }
        let of = steps.iter().map(Arc::downgrade).collect();
        let sum = Self::of_parts(Changes::new(), steps);
        let step = Arc::downgrade(&sum);
        sums.push(Sum { of, step });
        sum
    }

    pub fn changes(&self) -> &Changes {
        self.changes.get_or_init(|| {
            let (listed, steps) = std::mem::take(&mut *lock(&self.parts));
            let mut changes = if steps.is_empty() {
                net(listed)
            } else {
                // Most of them may cancel, so only the rest are copied.
                let all = steps.iter().flat_map(|step| step.changes());
                let left = net(Vec::from_iter(all.map(|(row, copies)| (row, *copies))));
                Vec::from_iter(left.into_iter().map(|(row, copies)| (row.clone(), copies)))
            };
            changes.shrink_to_fit();
            changes
        })
    }

    /// About the memory that its changes take.
    pub fn bytes(&self) -> usize {
        let rows = || self.changes().iter().map(|(row, _)| row);
        *self.bytes.get_or_init(|| rows().map(change_bytes).sum())
    }

    /// One holder's part of its memory.
    pub fn share(self: &Arc<Self>) -> usize {
        self.bytes() / Arc::strong_count(self)
    }
}

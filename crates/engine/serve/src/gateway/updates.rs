//! Updates, which readers share wherever they can.
//!
//! Readers that keep up are given the same update. Those that have missed the same few share the sum
//! of them too, so that many slow readers of a large result do not each hold a copy.

use std::sync::{Arc, Mutex, OnceLock, Weak};

use skewproof_query::Row;

use crate::gateway::changes::{Changes, News, change_bytes, net, net_packed};
use crate::gateway::inbox::lock;
use crate::protocol::packed_rows::PackedRow;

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
    /// The current change, if the update is packed.
    unpacked: (Row, i64),
}

impl Cursor {
    /// The next change, which comes once for each copy that it adds or removes.
    pub fn next<'a>(&'a mut self, update: &'a SharedUpdate) -> Option<&'a (Row, i64)> {
        let change = match update.step.news() {
            News::Rows(rows) => rows.get(self.change)?,
            News::Packed(rows) => {
                if self.copies == 0 {
                    rows.get(self.change)?.unpack_into(&mut self.unpacked);
                }
                &self.unpacked
            }
        };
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

    /// See [`Update::changes`]. For a large update, a [`Cursor`] needs much less memory.
    pub fn changes(&self) -> &[(Row, i64)] {
        self.step.changes()
    }

    /// How many copies of rows it adds or removes.
    pub fn copies(&self) -> u64 {
        let add = |sum: u64, copies: i64| sum.saturating_add(copies.unsigned_abs());
        match self.step.news() {
            News::Rows(rows) => rows.iter().map(|it| it.1).fold(0, add),
            News::Packed(rows) => rows.iter().map(|it| it.head.copies).fold(0, add),
        }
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
    /// Taken to make `news`: either a list, or the steps that it is the sum of.
    parts: Mutex<(Option<News>, Vec<Arc<Step>>)>,
    news: OnceLock<News>,
    /// The values of packed `news`, if any reader has needed them all at once.
    unpacked: OnceLock<Changes>,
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
        Self::of(News::Rows(listed))
    }

    pub fn of(listed: News) -> Arc<Self> {
        Self::of_parts(Some(listed), Vec::new())
    }

    pub fn empty() -> Arc<Self> {
        Self::new(Changes::new())
    }

    fn of_parts(listed: Option<News>, steps: Vec<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            is_empty: matches!(&listed, Some(News::Rows(rows)) if rows.is_empty()),
            parts: Mutex::new((listed, steps)),
            news: OnceLock::new(),
            unpacked: OnceLock::new(),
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
        let sum = Self::of_parts(None, steps);
        let step = Arc::downgrade(&sum);
        sums.push(Sum { of, step });
        sum
    }

    fn news(&self) -> &News {
        self.news.get_or_init(|| {
            let parts = std::mem::take(&mut *lock(&self.parts));
            let mut rows = match parts {
                (Some(News::Packed(rows)), _) => return News::Packed(net_packed(rows)),
                (Some(News::Rows(rows)), _) => net(rows),
                (None, steps) if steps.iter().any(|it| matches!(it.news(), News::Packed(_))) => {
                    let all = steps.iter().flat_map(|it| it.packed());
                    return News::Packed(net_packed(all.collect()));
                }
                (None, steps) => {
                    // Most of them may cancel, so only the rest are copied.
                    let all = steps.iter().flat_map(|step| step.changes());
                    let left = net(Vec::from_iter(all.map(|(row, copies)| (row, *copies))));
                    Vec::from_iter(left.into_iter().map(|(row, copies)| (row.clone(), copies)))
                }
            };
            rows.shrink_to_fit();
            News::Rows(rows)
        })
    }

    fn packed(&self) -> Vec<PackedRow> {
        match self.news() {
            News::Packed(rows) => rows.clone(),
            News::Rows(rows) => rows.iter().map(|it| PackedRow::new(&it.0, it.1)).collect(),
        }
    }

    pub fn changes(&self) -> &Changes {
        match self.news() {
            News::Rows(rows) => rows,
            News::Packed(rows) => {
                (self.unpacked).get_or_init(|| rows.iter().map(PackedRow::unpacked).collect())
            }
        }
    }

    /// How many rows it changes.
    pub fn len(&self) -> usize {
        match self.news() {
            News::Rows(rows) => rows.len(),
            News::Packed(rows) => rows.len(),
        }
    }

    /// About the memory that its changes take as values. Limits go by that, whatever form they have.
    pub fn bytes(&self) -> usize {
        *self.bytes.get_or_init(|| match self.news() {
            News::Rows(rows) => rows.iter().map(|(row, _)| change_bytes(row)).sum(),
            News::Packed(rows) => {
                let values: usize = rows.iter().map(PackedRow::unpacked_bytes).sum();
                values + rows.len() * change_bytes(&Row::new())
            }
        })
    }

    /// About the memory that is freed with it. A packed row that has come is held anyway.
    pub fn own_bytes(&self) -> usize {
        let News::Packed(rows) = self.news() else {
            return self.bytes();
        };
        let gone = rows.iter().take_while(|it| it.head.copies < 0);
        size_of_val(&rows[..]) + gone.map(|it| it.bytes.len()).sum::<usize>()
    }

    /// One holder's part of its memory.
    pub fn share(self: &Arc<Self>) -> usize {
        self.bytes() / Arc::strong_count(self)
    }
}

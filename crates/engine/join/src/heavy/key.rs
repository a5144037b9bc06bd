//! One heavy key: its payloads and its coefficients, each readable at past versions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::HeavyPolicy;
use crate::plan::{Program, Relation};
use crate::product::Substitution;
use crate::signed::{Target, Totals, Used};
use crate::storage::{Batch, Block, Factor, Row, STRIDE, TableShape, UNSEALED, Width};
use crate::word::{Boxes, Word};

/// A row of a key's factors starts with one word: a [`Part`], or the number of a root row.
const KEY: Width = Width { words: 1, sums: 0 };

/// The rows of [`Heavy::payloads`].
#[derive(Clone, Copy)]
pub(crate) enum Part {
    /// What the stored root rows include.
    Base,
    /// What they lack.
    Pending,
    /// The sum of the two.
    Total,
}

pub(crate) struct Heavy {
    /// No other key of the cell has ever had it, nor this key at another time.
    pub id: u64,
    pub operand: Arc<Relation>,
    /// The words of the operand's key.
    pub key: Vec<Word>,
    root: Arc<Relation>,
    pub substitution: Substitution,
    payloads: Factor,
    /// By the number of a root row. They are laid out as that row's payload is.
    pub coefficients: Factor,
    /// What the coefficients need if they can shrink.
    totals: Totals,
    /// The version in which it became light again.
    ended: Option<u64>,
    credit: f64,
    fan_out: u32,
    /// How many coefficients have been read since the last seal.
    reads: AtomicU64,
}

/// A heavy key at one version, as an index into the marks of its factors.
#[derive(Clone, Copy)]
pub(crate) struct HeavyAt<'a> {
    pub heavy: &'a Heavy,
    mark: usize,
}

impl Heavy {
    /// `row` is the key's row of the dimension's table.
    pub fn new(
        program: &Program,
        id: u64,
        relation: usize,
        row: Row<'_>,
        credit: f64,
        boxes: &Boxes,
    ) -> Self {
        let operand = Arc::clone(&program.relations[relation]);
        let root = Arc::clone(&program.relations[program.factors[0].relation]);
        let mut heavy = Self {
            id,
            key: row.words[..operand.keys.len()].to_vec(),
            substitution: Substitution::new(program, relation),
            payloads: Factor::new(&TableShape::simple(KEY.words, &operand.layout)),
            coefficients: Factor::new(&TableShape {
                width: KEY + root.stored_width(),
                ..TableShape::simple(KEY.words, &root.layout)
            }),
            totals: Totals::default(),
            ended: None,
            credit,
            fan_out: 0,
            reads: AtomicU64::new(0),
            operand,
            root,
        };
        let parts = [Part::Base, Part::Pending, Part::Total].map(|part| [part as Word]);
        (heavy.payloads.table.rows).push_keys(parts.iter().map(|key| &key[..]));
        let payload = row.after(heavy.operand.place);
        assert!(heavy.operand.layout.holds_any(payload.words));
        let part = if heavy.root.can_shrink {
            Part::Pending
        } else {
            Part::Base
        };
        heavy.add_to([part, Part::Total], payload, boxes);
        heavy
    }

    fn add_to(&mut self, parts: [Part; 2], payload: Row<'_>, boxes: &Boxes) {
        let layout = &self.operand.layout;
        let mut rows = Block::new(KEY + layout.width());
        for _ in parts {
            rows.words.push(0);
            rows.push(payload.first(layout.width()));
        }
        (self.payloads).add(&parts.map(|part| part as u32), rows.batch(), layout, boxes);
    }

    /// Takes a change that would have been joined with `fan_out` fact rows. Where the root factor can
    /// shrink, that is the key's whole new payload.
    pub fn defer(&mut self, change: Row<'_>, fan_out: u32, policy: &HeavyPolicy, boxes: &Boxes) {
        let parts = [Part::Pending, Part::Total];
        if self.root.can_shrink {
            let (rows, layout) = (parts.map(|part| part as u32), &self.operand.layout);
            let change = change.first(layout.width());
            self.payloads.edit(&rows, layout, |_, payload| {
                payload.words[..change.words.len()].copy_from_slice(change.words);
                payload.sums.clone_from_slice(change.sums);
            });
        } else {
            self.add_to(parts, change, boxes);
        }
        self.credit = policy.earn(self.credit, fan_out);
        self.fan_out = fan_out;
    }

    /// Adds to at most a stride of root rows each of `coefficients` times one of the key's payloads.
    pub fn add_to_root(
        &self,
        part: Part,
        coefficients: Batch<'_>,
        root: &mut Factor,
        boxes: &Boxes,
    ) {
        let payload = self.payloads.table.rows.get(part as u32).after(KEY);
        if !self.operand.layout.holds_any(payload.words) {
            return;
        }
        let (mut products, mut rows) = (Block::new(self.root.delta_shape().width), Vec::new());
        products.resize(coefficients.len());
        for index in 0..coefficients.len() {
            let (coefficient, product) = (coefficients.row(index), products.row_mut(index));
            rows.push(coefficient.words[0] as u32);
            root.table.rows.prefetch(rows[index]);
            (self.substitution).apply(
                coefficient.after(KEY),
                payload,
                product.after(self.root.place),
            );
        }
        root.add(&rows, products.batch(), &self.root.layout, boxes);
    }

    /// The key with its base and then with what is pending, and a version after which neither has changed.
    pub fn snapshot(&mut self) -> (Block, u64) {
        let (stored, width) = (&mut self.payloads.table.rows, self.operand.layout.width());
        let mut rows = Block::new(self.operand.delta_shape().width);
        for part in [Part::Base, Part::Pending] {
            rows.words.extend(&self.key);
            rows.push(stored.get(part as u32).after(KEY).first(width));
        }
        (rows, stored.watch(0))
    }

    /// The coefficients, where they can shrink.
    pub fn target(&mut self) -> Target<'_> {
        Target::of_factor(&mut self.coefficients, &self.root.layout, &mut self.totals)
    }

    /// The root row that a coefficient belongs to.
    pub fn root_of(&self, coefficient: u32) -> u32 {
        self.coefficients.table.rows.words(coefficient)[0] as u32
    }

    /// Charges the key for the version that is ending. Returns whether it should stay heavy.
    pub fn settle(&mut self, policy: &HeavyPolicy) -> bool {
        let fan_out = self.fan_out.max(self.coefficients.table.used_rows() as u32);
        self.credit = policy.charge(self.credit, std::mem::take(self.reads.get_mut()), fan_out);
        self.credit >= 0.0
    }

    /// `removed` is given the root row of each vacant coefficient that is removed.
    pub fn seal(&mut self, version: u64, mut removed: impl FnMut(u32)) {
        if let Some(ended) = &mut self.ended {
            *ended = version.min(*ended);
            return;
        }
        (self.coefficients).remove_vacant(|row| removed(row.words[0] as u32));
        self.payloads.seal(version);
        self.coefficients.seal(version);
    }

    /// Makes the key light from the next seal on.
    pub(super) fn end(&mut self) {
        self.ended = Some(UNSEALED);
    }

    /// Adds what is pending to the rows of a root factor that only grows.
    pub fn fold(&self, root: &mut Factor, boxes: &Boxes) {
        let batches = self.coefficients.table.rows.batches();
        for stride in batches.flat_map(|batch| batch.chunks(STRIDE)) {
            self.add_to_root(Part::Pending, stride, root, boxes);
        }
    }

    /// Forgets old versions, and returns whether the key is still needed.
    pub fn retain(&mut self, from: u64, pinned: &[u64]) -> bool {
        self.payloads.retain(from, pinned);
        self.coefficients.retain(from, pinned);
        self.ended.is_none() || !self.payloads.marks().is_empty()
    }

    /// The key at a version that the cell retains, if it was heavy then.
    #[inline]
    pub fn at(&self, version: u64) -> Option<HeavyAt<'_>> {
        let marks = self.payloads.marks();
        let mark = match marks.last()? {
            _ if self.ended.is_some_and(|ended| version >= ended) => return None,
            last if last.version == version => marks.len() - 1,
            _ => marks
                .binary_search_by_key(&version, |mark| mark.version)
                .ok()?,
        };
        Some(HeavyAt { heavy: self, mark })
    }

    /// Marks the boxed words that it holds at any readable version.
    pub fn mark(&self, used: &mut Used) {
        used.mark_all(&self.key);
        used.mark_extremes(self.payloads.all_rows(), KEY, &self.operand.layout);
        used.mark_extremes(self.coefficients.all_rows(), KEY, &self.root.layout);
        self.totals.mark(used);
    }

    pub fn bytes(&self) -> usize {
        self.payloads.bytes() + self.coefficients.bytes() + self.totals.bytes()
    }
}

impl<'a> HeavyAt<'a> {
    #[inline]
    pub fn payload(self, part: Part) -> Row<'a> {
        let payloads = &self.heavy.payloads;
        let Some(row) = payloads.row_at(part as u32, &payloads.marks()[self.mark]) else {
            unreachable!("a key has all its payloads before its first version");
        };
        row.after(KEY)
    }

    /// Whether the key's payload has changed since an earlier version.
    pub fn has_changed_since(self, old: Self) -> bool {
        let (payloads, total) = (&self.heavy.payloads, Part::Total as u32);
        let row = payloads.row_at(total, &payloads.marks()[self.mark]);
        row.is_some_and(|row| payloads.marks()[old.mark].predates(total, row))
    }

    /// The root rows in which it had a coefficient.
    pub fn roots(self) -> impl Iterator<Item = u32> {
        let rows = 0..self.heavy.coefficients.marks()[self.mark].rows;
        rows.filter_map(move |row| match self.heavy.root.can_shrink {
            true => Some(self.stored_coefficient(row)?.words[0] as u32),
            false => Some(self.heavy.root_of(row)),
        })
    }

    /// A row of the coefficients, unless it came later or was empty.
    #[inline]
    fn stored_coefficient(self, row: u32) -> Option<Row<'a>> {
        let coefficients = &self.heavy.coefficients;
        let row = coefficients.row_at(row, &coefficients.marks()[self.mark])?;
        (!self.heavy.root.is_empty(row.after(KEY).words)).then_some(row)
    }

    /// A coefficient, if it had that one. The key is charged for the read.
    #[inline]
    pub fn coefficient(self, row: u32) -> Option<Row<'a>> {
        let reads = &self.heavy.reads;
        // A count that is lost to a race only delays a decision.
        reads.store(reads.load(Relaxed) + 1, Relaxed);
        Some(self.stored_coefficient(row)?.after(KEY))
    }
}

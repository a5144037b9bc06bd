//! Applies the pending changes of heavy keys to root rows as they are read, and tells a reader that
//! ranks entries which of those changes it can ignore.
//!
//! A heavy key's change is not among [`Reading::changed_ids`]. Instead, the key's counts and sums
//! have *bands*. While they stay in them, no root row's count or sum moves by more than its
//! [`drift`](Reading::drift), so a reader need look again only at the rows that are close to mattering.

use skewproof_aggregate::Count;
use skewproof_query::Value;

use super::measure::Stored;
use super::{Entry, FactorRow, Measure, Reading, as_double};
use crate::heavy::{HeavyAt, Part};
use crate::storage::{Block, Row};

/// A key that is heavy at some version.
#[derive(Clone, Copy)]
pub struct HeavyKey<'a> {
    pub(super) reading: Reading<'a>,
    pub(super) at: HeavyAt<'a>,
}

/// What the changes to a heavy key can have done to one measure of the entries under it.
pub enum Effect {
    /// It has moved by no more than its drift, which is nothing unless it [is scaled](Measure::is_scaled).
    WithinDrift,
    /// It is as it was, or has become this value.
    MayBecome(Value),
    /// It may be anything.
    Unbounded,
}

impl<'a> Reading<'a> {
    /// The keys that are heavy at this version.
    pub fn heavy_keys(self) -> impl Iterator<Item = HeavyKey<'a>> {
        let keys = self.cell.heavy.iter();
        keys.filter_map(move |heavy| heavy.at(self.version()))
            .map(move |at| HeavyKey { reading: self, at })
    }

    /// A root row's coefficients at this version, each with its key.
    pub(super) fn terms(self, root: u32) -> impl Iterator<Item = (HeavyAt<'a>, Row<'a>)> {
        let (heavy, version) = (&self.cell.heavy, self.version());
        heavy.terms(root).iter().filter_map(move |term| {
            let key = heavy.get(term.slot).at(version)?;
            Some((key, key.coefficient(term.row)?))
        })
    }

    /// Whether a stored root row may lack pending changes.
    #[inline]
    pub(super) fn is_under_heavy_key(&self, root: u32) -> bool {
        !self.cell.heavy.is_unused() && !self.cell.heavy.terms(root).is_empty()
    }

    /// Asks for the memory that completing a root row will read.
    pub(super) fn prefetch_terms(&self, root: u32) {
        for term in self.cell.heavy.terms(root) {
            let coefficients = &self.cell.heavy.get(term.slot).coefficients;
            coefficients.table.rows.prefetch(term.row);
        }
    }

    /// Appends to `rows` a stored root row with what is pending for it.
    pub(super) fn complete(&self, root: u32, stored: Row<'_>, rows: &mut Block) {
        let (relation, boxes) = (self.relation(0), self.cell.dictionary.boxes());
        let (layout, index) = (&relation.layout, rows.batch().len());
        rows.push(stored);
        // The row after it is room for one product at a time.
        rows.resize(index + 2);
        for (key, coefficient) in self.terms(root) {
            let pending = key.payload(Part::Pending);
            if key.heavy.operand.layout.holds_any(pending.words) {
                let (total, mut product) = rows.pair_mut(index);
                (key.heavy.substitution).apply(coefficient, pending, product.reborrow());
                layout.add(
                    layout.form(),
                    total.after(relation.place),
                    product.as_row(),
                    boxes,
                );
            }
        }
        rows.resize(index + 1);
    }

    /// The most by which a measure of a root row can move while heavy keys stay in their bands. For
    /// a measure of a side factor, it is the most by which the root row's count can.
    pub fn drift(&self, root: FactorRow<'_>, measure: &Measure) -> f64 {
        if !measure.is_scaled || !self.is_under_heavy_key(root.number) {
            return 0.0;
        }
        let count = |at| as_double(root.relation.layout.count(root.payload().words, at));
        // Terms that cannot be negative come to no more than the whole.
        let terms = match measure.stored {
            Stored::Sum(sum, _, unit) if measure.factor == 0 => {
                let term = |(key, coefficient): (HeavyAt<'_>, Row<'_>)| {
                    let own = key.heavy.substitution.own_sum(sum);
                    let other = match own {
                        Some(_) => as_double(root.relation.layout.count(coefficient.words, 0)),
                        None => coefficient.sums[sum].to_double(),
                    };
                    (other * sum_or_count(key, own)).abs()
                };
                self.terms(root.number).map(term).sum::<f64>() / unit
            }
            Stored::Count(at) if measure.factor == 0 => count(at),
            _ => count(0),
        };
        match terms.is_nan() {
            true => f64::INFINITY,
            false => terms * self.cell.heavy.policy.band_width(),
        }
    }
}

/// One of a heavy key's sums, or else its count.
fn sum_or_count(key: HeavyAt<'_>, sum: Option<usize>) -> f64 {
    let total = key.payload(Part::Total);
    match sum {
        Some(sum) => total.sums[sum].to_double(),
        None => as_double(key.heavy.operand.layout.count(total.words, 0)),
    }
}

impl<'a> Entry<'a> {
    /// [`Reading::drift`] of its root row.
    #[inline]
    pub fn drift(&self, measure: &Measure) -> f64 {
        self.reading.drift(self.row(0), measure)
    }

    /// At least the keys that it is under, of those that are heavy at this version.
    pub fn heavy_keys(&self) -> impl Iterator<Item = HeavyKey<'a>> {
        let (reading, heavy) = (self.reading, &self.reading.cell.heavy);
        let terms = heavy.terms(self.id()).iter();
        let keys = terms.filter_map(move |term| heavy.get(term.slot).at(reading.version()));
        keys.map(move |at| HeavyKey { reading, at })
    }
}

impl<'a> HeavyKey<'a> {
    /// A number that names it for as long as it stays heavy, and never names another.
    pub fn id(&self) -> u64 {
        self.at.heavy.id
    }

    /// The [`Entry::id`] of each root row under it.
    pub fn ids(self) -> impl Iterator<Item = u32> {
        self.at.roots()
    }

    /// The value that one of the view's keys has in every entry under it, if it fixes that key.
    pub fn key_value(&self, key: usize) -> Option<Value> {
        let (cell, heavy) = (self.reading.cell, self.at.heavy);
        let variable = self.reading.relation(0).keys[*cell.program.key_columns.get(key)?];
        let column = heavy.operand.keys.binary_search(&variable).ok()?;
        Some((cell.dictionary.boxes()).value(heavy.key[column], heavy.operand.types[column]))
    }

    /// The same key at another version, if it is heavy there.
    pub fn at(&self, reading: Reading<'a>) -> Option<Self> {
        let at = self.at.heavy.at(reading.version())?;
        Some(Self { reading, at })
    }

    /// Whether any record has reached it, or left it, since `old`.
    pub fn has_changed_since(&self, old: Self) -> bool {
        self.at.has_changed_since(old.at)
    }

    /// How many records it has on which nothing failed.
    pub fn count(&self) -> Count {
        let total = self.at.payload(Part::Total);
        self.at.heavy.operand.layout.count(total.words, 0)
    }

    /// Whether it has any such record.
    pub fn has_records(&self) -> bool {
        self.count() > 0
    }

    /// Whether an expression has failed on any of its records.
    pub fn has_failed(&self) -> bool {
        let total = self.at.payload(Part::Total);
        (self.at.heavy.operand.layout.failures(total.words).next()).is_some()
    }

    /// What its changes since `old` can have done to a measure, unless it [has failed](Self::has_failed).
    pub fn effect_since(&self, old: Self, measure: &Measure) -> Effect {
        let (cell, heavy) = (self.reading.cell, self.at.heavy);
        let stays = |value: &dyn Fn(HeavyAt<'_>) -> f64| {
            (cell.heavy.policy).share_a_band(heavy.id, value(old.at), value(self.at))
        };
        // A counter of another operand is multiplied by the key's count.
        let counter_stays = |position| {
            let own = heavy.substitution.own_counter(position).unwrap_or(0);
            stays(&|at| {
                as_double(
                    heavy
                        .operand
                        .layout
                        .count(at.payload(Part::Total).words, own),
                )
            })
        };
        let is_bounded = match measure.stored {
            _ if old.has_failed() => false,
            _ if measure.factor != 0 => !measure.is_scaled || counter_stays(0),
            Stored::Value(word, ty) => {
                let root = self.reading.relation(0);
                let own = word.checked_sub(root.place.words + root.layout.extremes_at());
                if let Some(own) = own.and_then(|extreme| heavy.substitution.own_extreme(extreme)) {
                    let (layout, boxes) = (&heavy.operand.layout, cell.dictionary.boxes());
                    let word = layout.extremes_at() + own;
                    let [before, after] =
                        [old.at, self.at].map(|at| at.payload(Part::Total).words[word]);
                    if layout.extremes[own].winner(layout.form(), before, after, boxes) != after {
                        return Effect::Unbounded;
                    } else if before != after {
                        return Effect::MayBecome(boxes.value(after, ty));
                    }
                }
                true
            }
            Stored::Count(position) => counter_stays(position),
            // A mean has no drift. A sum's counter says whether it is NULL.
            Stored::Sum(sum, counter, _) => {
                let own = heavy.substitution.own_sum(sum);
                measure.is_scaled && counter_stays(counter) && stays(&|at| sum_or_count(at, own))
            }
        };
        match is_bounded {
            true => Effect::WithinDrift,
            false => Effect::Unbounded,
        }
    }
}

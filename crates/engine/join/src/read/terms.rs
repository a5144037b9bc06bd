//! An entry's count or sum as a product of plain numbers, for a reader that multiplies them itself.
//!
//! It is the sum of the [root's terms](Entry::root_terms), times each side's [amount](FactorRow::amount).
//! A decimal comes as its digits, and a NULL as zero. An integer is exact unless it is too large for a double.

use super::measure::Stored;
use super::{Entry, FactorRow, HeavyKey, Measure, as_double};
use crate::heavy::Part;

/// What a factor's row puts into a scaled measure.
fn stored_in(factor: usize, measure: &Measure) -> Stored {
    match measure.factor == factor {
        true => measure.stored,
        false => Stored::Count(0),
    }
}

fn counter(stored: Stored) -> usize {
    match stored {
        Stored::Count(position) => position,
        _ => 0,
    }
}

impl FactorRow<'_> {
    /// What this row of `factor` multiplies a [scaled](Measure::is_scaled) measure by.
    pub fn amount(&self, factor: usize, measure: &Measure) -> f64 {
        match stored_in(factor, measure) {
            Stored::Sum(sum, ..) => self.payload().sums[sum].to_double(),
            stored => {
                as_double((self.relation.layout).count(self.payload().words, counter(stored)))
            }
        }
    }
}

impl HeavyKey<'_> {
    /// What it multiplies its coefficients by, in the [terms](Entry::root_terms) of a scaled measure.
    pub fn amount(&self, measure: &Measure) -> f64 {
        let (heavy, total) = (self.at.heavy, self.at.payload(Part::Total));
        let count = |position| as_double(heavy.operand.layout.count(total.words, position));
        match stored_in(0, measure) {
            Stored::Sum(sum, ..) => (heavy.substitution.own_sum(sum))
                .map_or_else(|| count(0), |own| total.sums[own].to_double()),
            stored => count((heavy.substitution.own_counter(counter(stored))).unwrap_or(0)),
        }
    }
}

impl<'a> Entry<'a> {
    /// Visits the terms of its root row's [amount](FactorRow::amount): a coefficient for each heavy key that it is
    /// under, and then the rest unless that is zero. They stay the same while those keys change.
    pub fn root_terms(&self, measure: &Measure, mut visit: impl FnMut(Option<HeavyKey<'a>>, f64)) {
        let (reading, root) = (self.reading, self.row(0));
        let (layout, terms) = (&root.relation.layout, reading.terms(self.id()));
        let rest = match stored_in(0, measure) {
            Stored::Sum(sum, ..) => {
                let mut rest = root.payload().sums[sum].clone();
                for (at, coefficient) in terms {
                    let (total, held) =
                        (at.payload(Part::Total), layout.count(coefficient.words, 0));
                    let copies = at.heavy.operand.layout.count(total.words, 0);
                    let (number, term) = match at.heavy.substitution.own_sum(sum) {
                        Some(own) => (as_double(held), total.sums[own].times(held)),
                        None => (
                            coefficient.sums[sum].to_double(),
                            coefficient.sums[sum].times(copies),
                        ),
                    };
                    rest.subtract(&term);
                    visit(Some(HeavyKey { reading, at }), number);
                }
                rest.to_double()
            }
            stored => {
                let position = counter(stored);
                let mut rest = layout.count(root.payload().words, position);
                for (at, coefficient) in terms {
                    let own = at.heavy.substitution.own_counter(position);
                    let number = layout.count(coefficient.words, own.map_or(position, |_| 0));
                    let total = at.payload(Part::Total).words;
                    let count = at.heavy.operand.layout.count(total, own.unwrap_or(0));
                    rest = rest.saturating_sub(number.saturating_mul(count));
                    visit(Some(HeavyKey { reading, at }), as_double(number));
                }
                as_double(rest)
            }
        };
        if rest != 0.0 {
            visit(None, rest);
        }
    }
}

//! A cell's side of a [mirror](crate::ranking::mirror): it writes formulas, and keeps their bases up to date.
//!
//! A formula holds until its root row changes, one of its keys becomes heavy or light, or a side row that is not in its
//! basis changes. A pass offers the entry after each of those, the last because the formula asks for a reminder.

use skewproof_join::{Entry, FactorRow, Measure, Reading};
use skewproof_query::Value;

use crate::Map;
use crate::ranking::mirror::Formulas;
use crate::ranking::{Ranked, Ranking, Reminders};

/// A side row with so many mirrored entries may be in their bases.
const SHARED: u32 = 4;

/// A side factor, and one of its rows.
type SideRow = (usize, u32);

/// The id of a heavy key, and a side row.
type Factors = (Option<u64>, Option<SideRow>);

#[derive(Default)]
pub(super) struct Bases {
    /// Each one's number, and the value that the gateway has.
    sent: Map<Factors, (u32, f64)>,
    next_number: u32,
    /// About how many mirrored entries each side row has. It cannot change an answer.
    sharing: Map<SideRow, u32>,
    /// Only saves an allocation.
    terms: Vec<(u32, f64)>,
}

impl Bases {
    /// Writes an entry's formula, and returns the changes after which it must be written again. If it
    /// `is_new`, it has not had one before.
    pub fn write(
        &mut self,
        (reading, ranking): (Reading<'_>, Ranking),
        (entry, is_new): (Entry<'_>, bool),
        key: &[Value],
        out: &mut Formulas,
    ) -> Reminders {
        self.terms.clear();
        let Some(measure) = &scaled_measure(reading, ranking) else {
            let one = self.number((None, None), 1.0, out);
            out.push(key, &[(one, f64::INFINITY)]);
            return Reminders::NONE;
        };
        let shared = self.most_shared(entry, is_new);
        let (mut own, mut common) = (if ranking.descending { 1.0 } else { -1.0 }, 1.0);
        for (side, row) in entry.rows().enumerate().skip(1) {
            match shared.is_some_and(|it| it.0 == side) {
                true => common = row.amount(side, measure),
                false => own *= row.amount(side, measure),
            }
        }
        entry.root_terms(measure, |heavy, coefficient| {
            let value = heavy.map_or(1.0, |it| it.amount(measure)) * common;
            let basis = self.number((heavy.map(|it| it.id()), shared), value, out);
            self.terms.push((basis, coefficient * own));
        });
        out.push(key, &self.terms);
        Reminders::sides_but(shared.map(|it| it.0))
    }

    fn most_shared(&mut self, entry: Entry<'_>, is_new: bool) -> Option<SideRow> {
        let count = |(side, row): (usize, FactorRow<'_>)| {
            let count = self.sharing.entry((side, row.number)).or_default();
            *count = count.saturating_add(is_new.into());
            (*count, (side, row.number))
        };
        let (count, row) = entry.rows().enumerate().skip(1).map(count).max()?;
        (count >= SHARED).then_some(row)
    }

    fn number(&mut self, factors: Factors, value: f64, out: &mut Formulas) -> u32 {
        let new = || {
            let number = self.next_number;
            self.next_number = number.wrapping_add(1);
            out.bases.push((number, value));
            (number, value)
        };
        self.sent.entry(factors).or_insert_with(new).0
    }

    /// Reports the bases that have changed. It must be called at each version that the watch is asked about.
    ///
    /// A basis ends, as zero, when its key becomes light or its side row is empty. Such a row may go to another key.
    pub fn update(&mut self, reading: Reading<'_>, ranking: Ranking, out: &mut Formulas) {
        let Some(measure) = &scaled_measure(reading, ranking) else {
            return;
        };
        let heavy = Map::from_iter(reading.heavy_keys().map(|it| (it.id(), it.amount(measure))));
        self.sent.retain(|&(key, side), (number, sent)| {
            let key = key.map_or(Some(1.0), |id| heavy.get(&id).copied());
            let side = side.map_or(Some(1.0), |(side, row)| {
                let row = reading.factor_row(side, row).filter(|it| !it.is_empty())?;
                Some(row.amount(side, measure))
            });
            let value = key.zip(side).map(|(key, side)| key * side);
            let now = value.unwrap_or(0.0);
            if now.to_bits() != std::mem::replace(sent, now).to_bits() {
                out.bases.push((*number, now));
            }
            out.ended.extend(value.is_none().then_some(*number));
            value.is_some()
        });
    }

    /// For when every entry will count as new again.
    pub fn forget_sharing(&mut self) {
        self.sharing.clear();
    }
}

fn scaled_measure(reading: Reading<'_>, ranking: Ranking) -> Option<Measure> {
    let Ranked::Aggregate(index) = ranking.by else {
        return None;
    };
    reading.aggregate_measure(index).filter(|it| it.is_scaled)
}

//! Finding the entries that rank highest, without finishing them and without scanning each version.
//!
//! A *score* is a double that rises as an entry sorts earlier. It is close to the exact value but
//! not equal to it, so thresholds are lowered a little and a search may return extra entries.
//!
//! A count or a sum is scaled by the sides' counts, so one record for a side moves the scores of
//! all its entries. A [`Watch`] therefore keeps the entries whose score could reach the threshold
//! while each side's count stays in its *band*, which is at most a quarter wide. It looks at a
//! side's other entries only when the count leaves its band: a few times for each doubling.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use skewproof_aggregate::Count;
use skewproof_query::{Argument, Function, Value};

use super::{Entry, Reading, pairs};
use crate::payload::argument;
use crate::storage::Row;

/// What entries are ranked by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ranked {
    /// An aggregate of the view, over the entry's combinations in this cell.
    Aggregate(usize),
    /// A key of the view.
    Key(usize),
}

/// An order on entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ranking {
    /// The value to sort on.
    pub by: Ranked,
    /// Whether larger values come first.
    pub descending: bool,
    /// Whether NULL comes first.
    pub nulls_first: bool,
}

impl Ranking {
    /// The score of a finished value: never NaN, and never lower for a value that sorts earlier.
    pub fn score(&self, value: &Value) -> f64 {
        self.of_number(match value {
            Value::Null => {
                return if self.nulls_first {
                    f64::INFINITY
                } else {
                    f64::NEG_INFINITY
                };
            }
            Value::Boolean(flag) => f64::from(u8::from(*flag)),
            Value::Int(int) | Value::Timestamp(int) => *int as f64,
            Value::Date(days) => f64::from(*days),
            Value::Double(double) => *double,
            Value::Decimal { digits, scale } => *digits as f64 / 10_f64.powi(i32::from(*scale)),
            Value::Text(text) => {
                let start = text.bytes().chain(std::iter::repeat(0)).take(8);
                start.fold(0, |number, byte| number << 8 | u64::from(byte)) as f64
            }
        })
    }

    fn of_number(&self, number: f64) -> f64 {
        let number = if number.is_nan() {
            f64::INFINITY
        } else {
            number
        };
        if self.descending { number } else { -number }
    }
}

/// Where the ranked value is found.
#[derive(Clone, Copy)]
enum Measure {
    Key(usize),
    /// A counter of a factor; position 0 is its count.
    Count {
        factor: usize,
        position: usize,
    },
    Sum {
        factor: usize,
        counter: usize,
        sum: usize,
        unit: f64,
        is_mean: bool,
    },
    Extreme {
        factor: usize,
        position: usize,
    },
    /// One entry cannot tell, as for COUNT(DISTINCT).
    Unknown,
}

impl Measure {
    fn find(reading: &Reading<'_>, by: Ranked) -> Self {
        let view = reading.view();
        let index = match by {
            Ranked::Key(key) if key < view.keys.len() => return Self::Key(key),
            Ranked::Aggregate(index) if index < view.aggregates.len() => index,
            _ => return Self::Unknown,
        };
        if view.aggregates[index].argument == Argument::Star {
            return Self::Count {
                factor: 0,
                position: 0,
            };
        }
        for factor in 0..reading.cell.factors.len() {
            let layout = &reading.relation(factor).layout;
            if let Some(position) = layout
                .extremes
                .iter()
                .position(|extreme| extreme.aggregate == Some(index))
            {
                return Self::Extreme { factor, position };
            }
            let position = |aggregates: &[usize]| aggregates.iter().position(|&held| held == index);
            match (position(&layout.counters), position(&layout.sums)) {
                (Some(counter), Some(sum)) => {
                    let unit = 10_f64
                        .powi(argument(view, index).map_or(0, |expr| expr.ty().scale().into()));
                    let is_mean = view.aggregates[index].function == Function::Avg;
                    return Self::Sum {
                        factor,
                        counter: counter + 1,
                        sum,
                        unit,
                        is_mean,
                    };
                }
                (Some(counter), None) => {
                    return Self::Count {
                        factor,
                        position: counter + 1,
                    };
                }
                (None, _) => {}
            }
        }
        Self::Unknown
    }

    fn holder(self) -> Option<usize> {
        match self {
            Self::Count { factor, .. }
            | Self::Sum { factor, .. }
            | Self::Extreme { factor, .. } => Some(factor),
            Self::Key(_) | Self::Unknown => None,
        }
    }

    /// Whether the other factors' counts multiply it.
    fn is_scaled(self) -> bool {
        matches!(self, Self::Count { .. } | Self::Sum { is_mean: false, .. })
    }
}

/// The least and greatest counts that start with the same three bits.
fn band(count: Count) -> (Count, Count) {
    let loose = (Count::MAX >> 3)
        .checked_shr(count.leading_zeros())
        .unwrap_or(0);
    (count & !loose, count | loose)
}

/// Room for the rounding in a score, and in an average of decimals.
fn lowered(threshold: f64) -> f64 {
    threshold.min(f64::MAX) * (1.0 - 1e-12_f64.copysign(threshold)) - 1e-15
}

impl Entry<'_> {
    /// About [`Ranking::score`] of its value in this cell. It is infinite if the entry has failed
    /// or cannot be ranked by itself, so that no search misses it.
    pub fn score(&self, ranking: &Ranking) -> f64 {
        self.scores(ranking, Measure::find(&self.reading, ranking.by))
            .0
    }

    /// Its score, and the most that could become while the sides' counts stay in their bands.
    fn scores(&self, ranking: &Ranking, measure: Measure) -> (f64, f64) {
        let own = self.unscaled_score(ranking, measure);
        let (mut score, mut ceiling) = (own, own);
        for factor in 0..self.parts.len() {
            let (layout, payload) = self.payload(factor);
            if layout.failures(payload.words).next().is_some() {
                return (f64::INFINITY, f64::INFINITY);
            }
            if measure.is_scaled() && measure.holder() != Some(factor) {
                let count = self.count(factor);
                let (least, most) = if factor == 0 {
                    (count, count)
                } else {
                    band(count)
                };
                score *= as_double(count);
                ceiling *= as_double(if own < 0.0 { least } else { most });
            }
        }
        (score, ceiling)
    }

    fn unscaled_score(&self, ranking: &Ranking, measure: Measure) -> f64 {
        match measure {
            Measure::Unknown => f64::INFINITY,
            Measure::Key(key) => ranking.score(&self.key_value(key)),
            Measure::Count { factor, position } => {
                let (layout, payload) = self.payload(factor);
                ranking.of_number(as_double(layout.count(payload.words, position)))
            }
            Measure::Extreme { factor, position } => {
                let (layout, payload) = self.payload(factor);
                let word = payload.words[layout.extremes_at() + position];
                ranking.score(
                    &self
                        .reading
                        .cell
                        .dictionary
                        .boxes()
                        .value(word, layout.extremes[position].ty),
                )
            }
            Measure::Sum {
                factor,
                counter,
                sum,
                unit,
                is_mean,
            } => {
                let (layout, payload) = self.payload(factor);
                let total = payload.sums[sum].to_double() / unit;
                match layout.count(payload.words, counter) {
                    0 => ranking.score(&Value::Null),
                    values => ranking.of_number(if is_mean {
                        total / as_double(values)
                    } else {
                        total
                    }),
                }
            }
        }
    }
}

/// Converting 128 bits is a slow library call, and counts seldom need it.
#[inline]
fn as_double(count: Count) -> f64 {
    i64::try_from(count).map_or_else(|_| count as f64, |count| count as f64)
}

/// What [`Reading::above`] remembers about one cell from version to version. It is only a cache.
#[derive(Clone, Debug)]
pub struct Watch {
    ranking: Ranking,
    fixed: Vec<(usize, Value)>,
    /// The version and the threshold that `near` is for.
    seen: Option<(u64, f64)>,
    /// The entries whose ceilings reached the threshold.
    near: Vec<u32>,
}

impl Watch {
    /// Watches the entries with these values for these keys.
    pub fn new(ranking: Ranking, fixed: Vec<(usize, Value)>) -> Self {
        Self {
            ranking,
            fixed,
            seen: None,
            near: Vec::new(),
        }
    }
}

impl Reading<'_> {
    /// The `n`th highest score, counting from one, or `None` if there are fewer entries. It scans.
    pub fn nth_score(&self, ranking: &Ranking, n: usize, fixed: &[(usize, Value)]) -> Option<f64> {
        let Some(last) = n.checked_sub(1) else {
            return Some(f64::INFINITY);
        };
        let measure = Measure::find(self, ranking.by);
        let nth = |best: &mut Vec<f64>| *best.select_nth_unstable_by(last, |a, b| b.total_cmp(a)).1;
        let (mut best, mut floor) = (Vec::new(), f64::NEG_INFINITY);
        self.scan(fixed, |entry| {
            best.extend(Some(entry.scores(ranking, measure).0).filter(|&score| score >= floor));
            if best.len() / 2 > n {
                floor = nth(&mut best);
                best.truncate(n);
            }
            ControlFlow::Continue(())
        });
        (best.len() >= n).then(|| nth(&mut best))
    }

    /// Visits the `n` highest entries, and any that tie with them or nearly do. It scans.
    pub fn top(
        &self,
        ranking: &Ranking,
        n: usize,
        fixed: &[(usize, Value)],
        visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let threshold = self
            .nth_score(ranking, n, fixed)
            .unwrap_or(f64::NEG_INFINITY);
        self.above(&mut Watch::new(*ranking, fixed.to_vec()), threshold, visit);
    }

    /// Visits every entry whose score reaches `threshold`, and any within rounding of it.
    ///
    /// It costs about as much as those entries and the changes since the watch was last used,
    /// unless that version is gone or the threshold has fallen: then it scans.
    pub fn above(
        &self,
        watch: &mut Watch,
        threshold: f64,
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let (measure, threshold) = (Measure::find(self, watch.ranking.by), lowered(threshold));
        let old = watch.seen.replace((self.version(), threshold));
        let old = old
            .filter(|&(_, floor)| floor <= threshold)
            .and_then(|(version, _)| self.earlier(version));
        let near = std::mem::take(&mut watch.near);
        let Some(fixed) = self.resolve(pairs(&watch.fixed)) else {
            return;
        };
        let matters = |side: usize, old: Row<'_>, new: Row<'_>| {
            let layout = &self.relation(side).layout;
            measure.holder() == Some(side)
                || layout.failures(new.words).next().is_some()
                || (measure.is_scaled()
                    && band(layout.count(old.words, 0)) != band(layout.count(new.words, 0)))
        };
        let mut is_wanted = true;
        let check = |entry: Entry<'_>| {
            let (score, ceiling) = entry.scores(&watch.ranking, measure);
            if ceiling >= threshold {
                watch.near.push(entry.id());
                is_wanted = is_wanted && (score < threshold || visit(entry).is_continue());
            }
            ControlFlow::Continue(())
        };
        match self
            .indexed(&fixed)
            .or_else(|| Some(self.touched(old?, near, matters)))
        {
            Some(rows) => self.visit(rows, &fixed, check),
            None => self.visit(0..self.mark(0).rows, &fixed, check),
        }
    }
}

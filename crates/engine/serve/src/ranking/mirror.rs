//! The scores of a crowd, kept at the gateway as sums of products that are multiplied late.
//!
//! In a join, a crowd of nearly equal groups mostly rises together, because its groups share a side's
//! row or some heavy keys. No bound on their products can last, and no margin separates exact ties. So
//! the gateway *mirrors* such a group: each of its cells sends a *formula* for its part.
//!
//! A formula is a sum of coefficients, each times a *basis*. A basis is the product of at most one heavy
//! key and one widely shared side row, and belongs to one cell. All else is in the coefficients. So a
//! change to what the crowd shares costs one number, and a formula is sent again only when its own rows change.
//!
//! **Invariant:** after each round, a mirrored group's formulas add up to its count or sum, with the sign
//! of its score and without a decimal's point. Its cells announce no ceilings for it. A part that has failed,
//! or that is NULL where that comes first, still nominates the group.
//!
//! # Why few formulas are evaluated
//!
//! Each group's sum is kept as it would be with the bases of the last *sweep*, along with the sum of its
//! terms' sizes. If no basis has moved by more than a share `d` since, the group has moved by at most `d`
//! times that size. The next sweep comes when as many groups have been evaluated in vain as there are.

use serde::{Deserialize, Serialize};
use skewproof_hypercube::CellIndex;
use skewproof_query::Value;

use crate::{Key, Map, Set};

/// Far more than the roundings in one group's sum, as a share of its size.
const ROUNDING: f64 = 1e-9;

/// A double under this is the very integer that it was made from.
const EXACT_BELOW: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Changes to one cell's formulas and bases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Formulas {
    /// The bases that are new or have changed, by the cell's numbers for them.
    pub bases: Vec<(u32, f64)>,
    /// Those that will never change again, nor be in a later formula.
    pub ended: Vec<u32>,
    /// The keys of the groups, one after another.
    keys: Vec<Value>,
    /// How many terms each has. A part that has vanished has none.
    lengths: Vec<u32>,
    /// Each a basis and its coefficient.
    terms: Vec<(u32, f64)>,
}

impl Formulas {
    pub fn len(&self) -> usize {
        self.bases.len() + self.ended.len() + self.lengths.len()
    }

    pub fn push(&mut self, key: &[Value], terms: &[(u32, f64)]) {
        self.keys.extend_from_slice(key);
        self.lengths.push(terms.len() as u32);
        self.terms.extend_from_slice(terms);
    }
}

#[derive(Clone, Copy, Debug)]
struct Term {
    coefficient: f64,
    /// A position in [`Mirror::bases`].
    basis: u32,
    cell: u32,
}

#[derive(Clone, Copy, Debug)]
struct Basis {
    now: f64,
    swept: f64,
}

/// A sum of terms, and the sum of their sizes.
#[derive(Clone, Copy, Debug, Default)]
struct Sum {
    value: f64,
    size: f64,
}

impl Sum {
    fn of(terms: &[Term], basis: impl Fn(usize) -> f64) -> Self {
        terms.iter().fold(Self::default(), |sum, term| {
            let product = term.coefficient * basis(term.basis as usize);
            Self {
                value: sum.value + product,
                size: sum.size + product.abs(),
            }
        })
    }

    /// Whether it stays under `least` while no term moves by more than this share. A NaN does not.
    fn stays_under(self, least: f64, drift: f64) -> bool {
        self.value + self.size * (drift + ROUNDING * (1.0 + drift)) < least
    }
}

/// One mirrored group, as it is now.
#[derive(Clone, Copy)]
pub(crate) struct Mirrored<'a> {
    pub key: &'a Key,
    terms: &'a [Term],
    bases: &'a [Basis],
    sum: Sum,
}

impl Mirrored<'_> {
    /// Its sum, less exactly.
    pub fn value(&self) -> f64 {
        self.sum.value
    }

    pub fn is_under(&self, least: f64) -> bool {
        self.sum.stays_under(least, 0.0)
    }

    /// Its sum, if no number in its formulas is too large for a double. They must all be integers.
    pub fn exact(&self) -> Option<i128> {
        let exact = |number: f64| (number.abs() < EXACT_BELOW).then_some(i128::from(number as i64));
        if self.sum.size < EXACT_BELOW {
            return exact(self.sum.value);
        }
        self.terms.iter().try_fold(0, |sum: i128, term| {
            let basis = self.bases[term.basis as usize].now;
            sum.checked_add(exact(term.coefficient)? * exact(basis)?)
        })
    }

    /// The sum of each cell's terms.
    pub fn parts(&self) -> impl Iterator<Item = f64> {
        let by_cell = self.terms.chunk_by(|a, b| a.cell == b.cell);
        by_cell.map(|terms| Sum::of(terms, |at| self.bases[at].now).value)
    }
}

/// The gateway's side, for one search.
#[derive(Debug, Default)]
pub(crate) struct Mirror {
    positions: Map<Key, u32>,
    /// Each with its terms, among which one cell's lie together.
    groups: Vec<(Key, Vec<Term>)>,
    /// For each group, its sum with the bases of the last sweep.
    swept: Vec<Sum>,
    bases: Vec<Basis>,
    /// The positions of the bases that may still change, by their cells and numbers.
    live: Map<(CellIndex, u32), u32>,
    vacant: Vec<u32>,
    /// How many groups have been evaluated in vain since the last sweep.
    wasted: usize,
    /// How many bases had ended, and were still in some formula, at that sweep.
    ended_when_swept: usize,
    /// Groups that some cell takes to be mirrored, although they are not. They must be.
    pub strays: Set<Key>,
    /// How many formulas have come since this was last taken.
    pub received: usize,
}

impl Mirror {
    pub fn len(&self) -> usize {
        self.groups.len()
    }

    pub fn contains(&self, key: &[Value]) -> bool {
        self.positions.contains_key(key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.groups.iter().map(|(key, _)| key)
    }

    /// Returns whether it is new. It then counts as zero until its cells have answered.
    pub fn insert(&mut self, key: &Key) -> bool {
        let is_new = (self
            .positions
            .try_insert(key.clone(), self.groups.len() as u32))
        .is_ok();
        if is_new {
            self.groups.push((key.clone(), Vec::new()));
            self.swept.push(Sum::default());
        }
        is_new
    }

    pub fn remove(&mut self, key: &[Value]) {
        if let Some(at) = self.positions.remove(key) {
            self.groups.swap_remove(at as usize);
            self.swept.swap_remove(at as usize);
            if let Some((moved, _)) = self.groups.get(at as usize) {
                self.positions.insert(moved.clone(), at);
            }
        }
    }

    /// Takes in a cell's news about groups that have `width` keys.
    pub fn receive(&mut self, cell: CellIndex, news: &Formulas, width: usize) {
        for &(number, now) in &news.bases {
            match self.live.get(&(cell, number)) {
                Some(&at) => self.bases[at as usize].now = now,
                None => self.add_basis((cell, number), now),
            }
        }
        let (mut keys, mut terms) = (news.keys.chunks(width.max(1)), news.terms.iter());
        self.received += news.lengths.len();
        for &length in &news.lengths {
            let key = keys.next().unwrap_or_default();
            let formula = terms.by_ref().take(length as usize);
            let Some(&at) = self.positions.get(key) else {
                formula.for_each(drop);
                self.strays.insert(key.into());
                continue;
            };
            let held = &mut self.groups[at as usize].1;
            held.retain(|term| term.cell != cell as u32);
            held.extend(formula.map(|&(number, coefficient)| {
                let Some(&basis) = self.live.get(&(cell, number)) else {
                    unreachable!("a basis comes no later than its first formula");
                };
                Term {
                    coefficient,
                    basis,
                    cell: cell as u32,
                }
            }));
            self.swept[at as usize] = Sum::of(held, |at| self.bases[at].swept);
        }
        for &number in &news.ended {
            self.live.remove(&(cell, number));
        }
    }

    fn add_basis(&mut self, name: (CellIndex, u32), now: f64) {
        let basis = Basis { now, swept: now };
        let at = self.vacant.pop().unwrap_or(self.bases.len() as u32);
        match self.bases.get_mut(at as usize) {
            Some(place) => *place = basis,
            None => self.bases.push(basis),
        }
        self.live.insert(name, at);
    }

    /// Takes out all that the cells which have been replaced had said.
    pub fn forget_cells(&mut self, replaced: &[bool]) {
        self.live.retain(|(cell, _), _| !replaced[*cell]);
        for (_, terms) in &mut self.groups {
            terms.retain(|term| !replaced[term.cell as usize]);
        }
        self.sweep();
    }

    pub fn get(&self, key: &[Value]) -> Option<Mirrored<'_>> {
        Some(self.at(*self.positions.get(key)? as usize))
    }

    /// The group at a position, which is under [`Self::len`].
    pub fn at(&self, position: usize) -> Mirrored<'_> {
        let (key, terms) = &self.groups[position];
        Mirrored {
            key,
            terms,
            bases: &self.bases,
            sum: Sum::of(terms, |at| self.bases[at].now),
        }
    }

    /// The groups that may have a sum of at least this.
    pub fn reaching(&mut self, least: f64) -> Vec<Mirrored<'_>> {
        let ended = self.bases.len() - self.vacant.len() - self.live.len();
        if self.wasted > self.len() || ended > 2 * self.ended_when_swept {
            self.sweep();
        }
        let drift = self.drift();
        let near = (0..self.len()).filter(|&at| !self.swept[at].stays_under(least, drift));
        let mut near = Vec::from_iter(near);
        self.wasted += near.len();
        near.retain(|&at| {
            let sum = Sum::of(&self.groups[at].1, |at| self.bases[at].now);
            !sum.stays_under(least, 0.0)
        });
        self.wasted -= near.len();
        near.into_iter().map(|at| self.at(at)).collect()
    }

    /// The greatest share by which a basis has moved since the last sweep.
    fn drift(&self) -> f64 {
        let moved = self.bases.iter().filter(|it| it.now != it.swept);
        let shares = moved.map(|it| (it.now / it.swept - 1.0).abs());
        let known = shares.map(|share| if share.is_nan() { f64::INFINITY } else { share });
        known.fold(0.0, f64::max)
    }

    fn sweep(&mut self) {
        let mut is_used = vec![false; self.bases.len()];
        (self.live.values()).for_each(|&at| is_used[at as usize] = true);
        self.bases.iter_mut().for_each(|it| it.swept = it.now);
        for ((_, terms), sum) in self.groups.iter().zip(&mut self.swept) {
            (terms.iter()).for_each(|term| is_used[term.basis as usize] = true);
            *sum = Sum::of(terms, |at| self.bases[at].now);
        }
        let used = is_used.iter().rposition(|is| *is).map_or(0, |at| at + 1);
        self.bases.truncate(used);
        self.vacant = Vec::from_iter((0..used as u32).rev().filter(|&at| !is_used[at as usize]));
        self.wasted = 0;
        self.ended_when_swept = used - self.vacant.len() - self.live.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The exact sum of a group with these terms, each a coefficient and a basis.
    fn exact(terms: &[(f64, f64)]) -> Option<i128> {
        let (mut mirror, mut news) = (Mirror::default(), Formulas::default());
        let key = Key::from(&[Value::Int(1)][..]);
        news.bases = (0..).zip(terms.iter().map(|it| it.1)).collect();
        news.push(
            &key,
            &Vec::from_iter((0..).zip(terms.iter().map(|it| it.0))),
        );
        mirror.insert(&key);
        mirror.receive(0, &news, 1);
        mirror.get(&key)?.exact()
    }

    #[test]
    fn a_sum_beyond_a_doubles_digits_is_exact_or_unknown() {
        let (large, one) = (((1_u64 << 40) as f64, (1_u64 << 20) as f64), (1.0, 1.0));
        assert_eq!(exact(&[large, one]), Some((1 << 60) + 1));
        assert_eq!(exact(&[large, one, (-large.0, large.1)]), Some(1));
        assert_eq!(exact(&[(1.0, EXACT_BELOW), one]), None);
    }
}

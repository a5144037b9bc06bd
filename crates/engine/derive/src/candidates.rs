//! Finds the entries of a cell whose contribution may differ between two versions.
//!
//! An entry is the product of a root row and one row of each side factor, so it changes only if one
//! of those does, or if a heavy key above the root row does. A side row or a heavy key can have
//! thousands of entries under it. Those are passed over if the dependent reads only keys and
//! extremes, no such value has changed, and the entries exist at both versions or at neither.
//!
//! A row that has frozen has moved to another id. That alone makes neither id a candidate.
//!
//! **Invariant:** every entry whose [reduced](Derivation::reduce) partial differs is a candidate.

use skewproof_join::{Effect, FIRST_FROZEN_ID, FactorRow, HeavyKey, Measure, Reading};
use skewproof_query::Argument;

use crate::Derivation;

/// An entry that has to be looked at.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub id: u32,
    /// Whether it can be passed over if its root row shows no relevant change. Of two candidates
    /// with one id, the one that cannot comes first.
    pub only_by_root: bool,
}

/// Decides which changes of a factor's rows are relevant to a dependent.
pub(crate) struct Relevance {
    /// The extremes that are needed, or `None` if counts matter, and with them every change.
    extremes: Option<Vec<Measure>>,
    /// The numbers of those among the aggregates.
    pub aggregates: Option<Vec<usize>>,
}

impl Relevance {
    pub fn new(derivation: &Derivation, reading: Reading<'_>) -> Self {
        let aggregates = derivation.source.aggregates.iter().enumerate();
        // A count of distinct values depends only on which entries exist.
        let needed = aggregates.filter(|(at, it)| {
            derivation.needed[*at] && !matches!(it.argument, Argument::Distinct(_))
        });
        let needed = Vec::from_iter(needed.map(|(at, _)| at));
        let extremes = needed
            .iter()
            .map(|at| reading.aggregate_measure(*at).filter(Measure::is_exact));
        let extremes: Option<Vec<_>> =
            Option::from_iter(extremes).filter(|_| !derivation.needs_count);
        Self {
            aggregates: extremes.as_ref().map(|_| needed),
            extremes,
        }
    }

    /// Whether the change from `old` to `new`, in a row of `factor`, can change a contribution.
    pub fn matters(
        &self,
        factor: usize,
        old: Option<FactorRow<'_>>,
        new: Option<FactorRow<'_>>,
    ) -> bool {
        let is_held = |row: &FactorRow<'_>| row.count() > 0 || row.has_failed();
        match (old.filter(is_held), new.filter(is_held), &self.extremes) {
            (None, None, _) => false,
            (Some(old), Some(new), Some(extremes)) if !old.has_failed() && !new.has_failed() => {
                let mut own = extremes.iter().filter(|measure| measure.factor == factor);
                own.any(|measure| !old.value(measure).is_identical(&new.value(measure)))
            }
            _ => true,
        }
    }

    fn heavy_key_matters(&self, key: HeavyKey<'_>, old: Reading<'_>) -> bool {
        let Some(earlier) = key.at(old) else {
            return true;
        };
        let is_sound = |key: HeavyKey<'_>| key.has_records() && !key.has_failed();
        let stays = |measure| matches!(key.effect_since(earlier, measure), Effect::WithinDrift);
        let is_harmless = is_sound(key)
            && is_sound(earlier)
            && (self.extremes.as_ref()).is_some_and(|extremes| extremes.iter().all(stays));
        key.has_changed_since(earlier) && !is_harmless
    }

    /// The candidates from a cell to its shadow: the hot ids, and the frozen ones that the two do not have alike.
    fn candidates_of_succession<'a>(&self, old: Reading<'a>, new: Reading<'a>) -> Vec<Candidate> {
        let mut ids = Vec::from_iter(0..old.ids().max(new.ids()));
        ids.extend(old.unshared_ids(new).chain(new.unshared_ids(old)));
        for side in 1..new.factors() {
            let changed = new.unshared_rows(side, old);
            let changed = changed.filter(|(row, was)| self.matters(side, *was, Some(*row)));
            let gone = old.unshared_rows(side, new);
            let gone = gone.filter(|(_, now)| now.is_none_or(|it| it.is_empty()));
            for (reading, rows) in [
                (new, Vec::from_iter(changed.map(|it| it.0))),
                (old, Vec::from_iter(gone.map(|it| it.0))),
            ] {
                reading.frozen_ids_under(side, &rows, |_, _| true, |_, id| ids.push(id));
            }
        }
        // They come in a few long runs, which this sort merges.
        ids.sort();
        ids.dedup();
        let only_by_root = false;
        Vec::from_iter(ids.into_iter().map(|id| Candidate { id, only_by_root }))
    }

    /// The candidates between two versions, ascending and once each.
    pub fn candidates<'a>(&self, old: Reading<'a>, new: Reading<'a>) -> Vec<Candidate> {
        if new.succeeds(old) {
            return self.candidates_of_succession(old, new);
        }
        let by_root = |id| Candidate {
            id,
            only_by_root: id < FIRST_FROZEN_ID,
        };
        let mut candidates = Vec::new();
        for key in new.heavy_keys() {
            if self.heavy_key_matters(key, old) {
                candidates.extend(key.ids().map(by_root));
            }
        }
        for side in 1..new.factors() {
            let matters = |row: &FactorRow<'_>| {
                self.matters(side, old.factor_row(side, row.number), Some(*row))
            };
            let rows = Vec::from_iter(new.changed_rows(side, old).filter(matters));
            let mut add = |_, id| {
                let only_by_root = false;
                candidates.push(Candidate { id, only_by_root });
            };
            new.ids_under(side, &rows, &mut add);
            new.frozen_ids_under(side, &rows, |_, _| true, add);
        }
        let mut moved = new.merely_frozen(old);
        if !moved.is_empty() {
            // A hot id that stays needs its frozen one, or its entry would seem to have gone.
            candidates.sort_unstable_by_key(|it| it.id);
            moved.retain(|(hot, _)| candidates.binary_search_by_key(hot, |it| it.id).is_err());
        }
        let mut moved = Vec::from_iter(moved.into_iter().flat_map(<[u32; 2]>::from));
        moved.sort_unstable();
        let changed = new.changed_ids(old).into_iter();
        candidates.extend((changed.filter(|id| moved.binary_search(id).is_err())).map(by_root));
        candidates.sort_unstable_by_key(|it| u64::from(it.id) << 1 | u64::from(it.only_by_root));
        candidates.dedup_by_key(|it| it.id);
        candidates
    }
}

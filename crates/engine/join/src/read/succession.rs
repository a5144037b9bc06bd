//! Compares a version of a [shadow](crate::Blueprint) that has taken over with one of a cell before it.
//!
//! The two share segments, so most frozen ids have the very same root row in both. Any other id, and the number
//! of any side row, may stand for different keys. So those are matched by key.

use std::sync::Arc;

use super::frozen::Frozen;
use super::{FactorRow, Reading};
use crate::word::Word;

impl<'a> Reading<'a> {
    /// Whether this is a reading of a shadow, and `old` is one of a cell before it.
    pub fn succeeds(&self, old: Self) -> bool {
        self.cell.lineage.generation > old.cell.lineage.generation
    }

    /// The frozen ids that have a root row here, and not the same one in `other`. They ascend.
    pub fn unshared_ids(&self, other: Self) -> impl Iterator<Item = u32> + use<'a> {
        let other = other.frozen();
        self.frozen().into_iter().flat_map(move |own| {
            own.tier.segments.iter().flat_map(move |segment| {
                let shared = other.and_then(|Frozen { tier, seal, .. }| {
                    let mut all = tier.segments.iter();
                    let same = all.find(|it| it.first_id == segment.first_id)?;
                    Arc::ptr_eq(&same.file, &segment.file).then_some((&same.liveness, seal))
                });
                let positions = segment.liveness.beyond(own.seal, shared);
                positions.map(|at| segment.first_id + at)
            })
        })
    }

    /// The rows of a side that `other` does not have just so, each with the one that has its key there.
    pub fn unshared_rows(
        self,
        side: usize,
        other: Self,
    ) -> impl Iterator<Item = (FactorRow<'a>, Option<FactorRow<'a>>)> {
        let rows = (0..self.mark(side).rows).filter_map(move |it| self.factor_row(side, it));
        let mut key = Vec::new();
        rows.filter(|it| !it.is_empty()).filter_map(move |row| {
            let match_there = other.counterpart(side, row, &mut key);
            (!match_there.is_some_and(|it| it.is_same_as(row))).then_some((row, match_there))
        })
    }

    fn counterpart(
        &self,
        side: usize,
        row: FactorRow<'_>,
        key: &mut Vec<Word>,
    ) -> Option<FactorRow<'a>> {
        key.clear();
        for &word in &row.row.words[..row.relation.keys.len()] {
            let boxed = row.boxes.get(word);
            key.push(boxed.map_or(Some(word), |value| self.cell.dictionary.find(value))?);
        }
        self.factor_row(side, self.factor(side).table.find(key)?)
    }
}

impl FactorRow<'_> {
    fn is_same_as(self, other: Self) -> bool {
        let layout = &self.relation.layout;
        let [own, others] = [self, other].map(|it| it.payload().first(layout.width()));
        let extremes = layout.extremes_at()..layout.extremes_at() + layout.extremes.len();
        let is_same = |at: usize| match extremes.contains(&at) {
            true => {
                let ty = layout.extremes[at - extremes.start].ty;
                let value = self.boxes.value(own.words[at], ty);
                value.is_identical(&other.boxes.value(others.words[at], ty))
            }
            false => own.words[at] == others.words[at],
        };
        (0..own.words.len()).all(is_same) && own.sums == others.sums
    }
}

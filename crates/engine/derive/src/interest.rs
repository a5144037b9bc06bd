//! Passes over the entries whose rows the dependent's filter would drop, before they are read.
//!
//! Many views each want a few rows of one large view. Reading an entry and finishing its row costs
//! about a hundred times as much as testing one value of its root row. An entry is passed over only
//! if nothing about it can fail, since a source's errors reach the dependent whatever its filter.

use skewproof_join::{Program, STRIDE};
use skewproof_query::{ColumnTest, Expr, Shape, View};
use skewproof_sieve::{Key, Sieve, key_of};

use crate::survey::{Chunk, Sides};

/// Tests of the source's keys and aggregates, which are numbered as in its outputs.
fn tests_of(source: &View, needed: &[bool], dependent: &Program) -> Vec<ColumnTest> {
    let view = dependent.view();
    let inputs = Vec::from_iter(crate::derivation::inputs_from(source, dependent));
    let can_fail = source
        .outputs
        .iter()
        .chain(&source.having)
        .any(Expr::can_fail)
        || (source.aggregates.iter().zip(needed))
            .any(|(it, needed)| *needed && source.can_overflow(it));
    let ([input], false, Shape::Grouped | Shape::Bag) = (&inputs[..], can_fail, source.shape)
    else {
        return Vec::new();
    };
    let filter = (view.aliases[input.alias].filter.iter())
        .filter(|it| input.branch.is_none() && !it.can_fail());
    let tests = filter.flat_map(Expr::conjuncts).filter_map(ColumnTest::of);
    let stored = |test: ColumnTest| {
        let column = source
            .outputs
            .get(test.column)?
            .for_comparing()
            .as_column()?;
        Some(ColumnTest { column, ..test })
    };
    tests.filter_map(stored).collect()
}

/// What a root row must pass for the dependent to want its entry.
pub(crate) struct Interest {
    of_keys: Sieve,
    /// If it also tests aggregates, all its tests. They hold only for a row that is all of its group.
    of_groups: Option<Sieve>,
}

impl Interest {
    pub fn new(source: &View, needed: &[bool], dependent: &Program) -> Self {
        let tests = tests_of(source, needed, dependent);
        let is_of_key = |test: &ColumnTest| test.column < source.group_keys;
        Self {
            of_keys: Sieve::new(tests.iter().filter(|it| is_of_key(it)).cloned()),
            of_groups: (!tests.iter().all(is_of_key)).then(|| Sieve::new(tests)),
        }
    }

    /// The ascending positions of a chunk's entries that may matter. An entry that `has_moves` may have
    /// had its earlier row under another id.
    pub fn among(&self, chunk: &Chunk, sides: Sides<'_>, has_moves: bool) -> Vec<u32> {
        let (hot, all) = (chunk.hot() as u32, chunk.ids.len() as u32);
        let can_fail = (0..sides.latest.factors()).any(|it| sides.latest.max_count(it).is_none());
        let Chunk {
            ids,
            index,
            parts,
            slices,
            ..
        } = chunk;
        let through = |sieve| {
            let keys_of =
                |column, _| (!can_fail).then(|| keys_of(sides, &ids[..hot as usize], column))?;
            Some(Vec::from_iter(
                index.rows(sieve, keys_of)?.into_iter().map(|row| row / 2),
            ))
        };
        let by_keys = through(&self.of_keys);
        let mut found = match self
            .of_groups
            .as_ref()
            .filter(|_| !has_moves)
            .and_then(through)
        {
            Some(mut found) => {
                let of_keys = by_keys.as_ref().unwrap_or(parts).iter();
                found.extend(of_keys.filter(|at| **at < hot && slices[**at as usize].is_some()));
                found.sort();
                found
            }
            None => by_keys.unwrap_or_else(|| (0..hot).collect()),
        };
        found.dedup();
        found.extend(hot..all);
        found
    }
}

/// For each of these hot entries, the keys of a column in its earlier root row and in its later one.
fn keys_of(sides: Sides<'_>, ids: &[u32], column: usize) -> Option<Vec<Key>> {
    let measure = match column.checked_sub(sides.latest.view().group_keys) {
        None => sides.latest.key_measure(column),
        Some(aggregate) => sides.latest.aggregate_measure(aggregate),
    };
    let measure = measure.filter(|it| it.factor == 0 && it.is_exact())?;
    let mut keys = Vec::with_capacity(2 * ids.len());
    for ids in ids.chunks(STRIDE) {
        sides.with_root_rows(ids, |latest, earlier| {
            let rows = (0..ids.len()).flat_map(|at| [earlier.row(at), latest.row(at)]);
            let values =
                rows.map(|row| row.filter(|it| !it.is_empty()).map(|it| it.value(&measure)));
            keys.extend(values.map(|value| key_of(&value.unwrap_or_default())));
        });
    }
    keys.into_iter().collect()
}

//! The frozen entries of a cell at one version.
//!
//! A frozen entry's id comes from its place in its segment. So an entry that freezes or thaws *moves*:
//! it vanishes under one id and appears under another, and both are among the changed ids. At any one
//! version a key has at most one entry. An id that has lost its entry reads as an empty row.

use std::ops::Range;

use skewproof_query::Value;

use super::measure::Stored;
use super::{FactorRow, Measure, Reading, as_double, as_type};
use crate::FIRST_FROZEN_ID;
use crate::cold::{Address, Cold, RecordReader, Sought, Tier};
use crate::storage::{Block, STRIDE};
use crate::word::{Boxes, Dictionary, NULL, Word, is_plain};

/// The root factor's segments at one version.
#[derive(Clone, Copy)]
struct Frozen<'a> {
    cold: &'a Cold,
    tier: &'a Tier,
    seal: u64,
}

/// Copies of some frozen rows of the root factor, with their own boxed values.
#[derive(Default)]
pub(super) struct Fetched {
    pub rows: Block,
    pub boxes: Boxes,
}

/// Bounds on the root rows in one block of a segment, which are known without reading it.
#[derive(Clone, Copy)]
pub struct Bounds<'a> {
    reading: Reading<'a>,
    columns: &'a [[Word; 2]],
}

impl Bounds<'_> {
    /// Whether an expression may have failed in one of the rows.
    pub fn may_have_failed(&self) -> bool {
        let root = self.reading.relation(0);
        let columns = &self.columns[root.place.words + root.layout.extremes_at()..];
        let mut extremes = root.layout.extremes.iter().zip(columns);
        extremes.any(|(extreme, [_, greatest])| extreme.aggregate.is_none() && *greatest != NULL)
    }

    /// The least and the greatest [`FactorRow::value`], if they are known. Either both are NULL, or
    /// no row's value is.
    pub fn of(&self, measure: &Measure) -> Option<[Value; 2]> {
        let root = self.reading.relation(0);
        let values = |words: [Word; 2], ty| {
            let is_ordered = words[1] == NULL || is_plain(words[0]);
            is_ordered.then(|| words.map(|word| Boxes::default().value(word, ty)))
        };
        let counts = |position: usize| {
            let len = root.layout.count_words();
            let words = &self.columns[root.place.words + position * len..][..len];
            [0, 1].map(|end| {
                words
                    .iter()
                    .rfold(0, |high, it| high << 64 | u128::from(it[end]))
            })
        };
        match measure.stored {
            _ if measure.factor != 0 => None,
            Stored::Value(at, ty) => values(self.columns[at], ty),
            Stored::Count(position) => {
                Some(counts(position).map(|it| Value::Double(as_double(it))))
            }
            Stored::Sum(sum, counter, unit) if measure.is_scaled && counts(counter)[0] > 0 => {
                let at = (root.place + root.stored_width()).words + sum;
                let in_units = |value| match value {
                    Value::Double(digits) => Value::Double(digits / unit),
                    other => other,
                };
                Some(values(self.columns[at], skewproof_query::Type::Double)?.map(in_units))
            }
            Stored::Sum(..) => None,
        }
    }
}

impl Frozen<'_> {
    /// Visits the id of each live row that a search finds, with the key that it matches.
    fn search(
        self,
        sought: Sought<'_>,
        blocks: &[(Address, usize)],
        mut visit: impl FnMut(usize, u32),
    ) {
        self.cold.search(self.tier, sought, blocks, |found| {
            let (Address { order, block, .. }, segment) =
                (found.address, &self.tier.segments[found.address.segment]);
            let first = segment.copies[order].rows_of(block).start;
            for row in found.rows {
                let position = self.tier.position(found.address, found.block, row);
                if segment.liveness.was_live(position, self.seal) {
                    if order > 0 {
                        let place = (order as u32, first + row as u32);
                        self.cold
                            .found_at
                            .insert(segment.name_of(position), place, 0);
                    }
                    visit(found.key, segment.first_id + position);
                }
            }
        });
    }

    /// The block in which to read an id, its row there, and whether it is live.
    fn place_of(self, id: u32) -> Option<(Address, usize, bool)> {
        let (segment, position) = self.tier.locate(id)?;
        let held = &self.tier.segments[segment];
        let (order, row) = self
            .cold
            .found_at
            .get(held.name_of(position))
            .unwrap_or((0, position));
        let (copy, order) = (&held.copies[order as usize], order as usize);
        let block = copy.block_of(row);
        let is_live = held.liveness.was_live(position, self.seal);
        Some((
            Address {
                segment,
                order,
                block,
            },
            (row - copy.rows_of(block).start) as usize,
            is_live,
        ))
    }

    /// The ids that may have entries, in ascending stretches.
    fn stretches(self) -> impl DoubleEndedIterator<Item = Range<u32>> {
        let segments = self.tier.segments.iter();
        let all =
            segments.map(move |it| it.first_id..it.first_id + it.liveness.entered_by(self.seal));
        all.filter(|ids| !ids.is_empty())
    }
}

impl<'a> Reading<'a> {
    #[inline]
    fn frozen(&self) -> Option<Frozen<'a>> {
        let (cell, cold) = (self.cell, self.cell.cold.as_deref()?);
        let (tier, seal) = (
            cell.frozen_tier(cell.tables.len())?,
            cold.seal_of(self.version()),
        );
        Some(Frozen { cold, tier, seal })
    }

    /// Whether an id can lose its entry, because rows leave the view or because they move.
    #[inline]
    pub fn ids_can_empty(&self) -> bool {
        self.cell.cold.is_some() || self.cell.reseated.has_any_ever || self.view().rows_can_leave()
    }

    /// About how many ids a scan visits, hot and frozen.
    pub fn id_count(&self) -> u32 {
        self.stretches().map(|ids| ids.end - ids.start).sum()
    }

    /// All the ids that may have entries, in ascending stretches. The first is that of the hot ones.
    pub fn stretches(&self) -> impl DoubleEndedIterator<Item = Range<u32>> + use<'a> {
        std::iter::once(0..self.ids()).chain(self.frozen().into_iter().flat_map(Frozen::stretches))
    }

    /// The next ids for a scan that goes down, and has done those from `end` on. There are at most
    /// `most`, and frozen ones lie in one block. They are `0..0` if none is left.
    pub fn ids_below(&self, end: u32, most: usize) -> Range<u32> {
        let stretch = self
            .stretches()
            .rfind(|ids| ids.start < end)
            .unwrap_or(0..0);
        let end = end.min(stretch.end);
        let start = self
            .block_at(end.saturating_sub(1))
            .map_or(0, |(ids, _)| ids.start);
        start.max(end.saturating_sub(most as u32))..end
    }

    /// The ids and the bounds of the block that holds a frozen id.
    pub fn block_at(&self, id: u32) -> Option<(Range<u32>, Bounds<'a>)> {
        let tier = self.frozen()?.tier;
        let (segment, position) = tier.locate(id)?;
        let held = &tier.segments[segment];
        let block = held.copies[0].block_of(position);
        let rows = held.copies[0].rows_of(block);
        let bounds = self.bounds(
            tier,
            Address {
                segment,
                order: 0,
                block,
            },
        );
        Some((held.first_id + rows.start..held.first_id + rows.end, bounds))
    }

    fn bounds(&self, tier: &'a Tier, at: Address) -> Bounds<'a> {
        Bounds {
            reading: *self,
            columns: tier.segments[at.segment].copies[at.order].bounds_of(at.block),
        }
    }

    /// The frozen ids that have an entry at just one of `old` and this version.
    pub fn moved_ids(&self, old: Self) -> impl Iterator<Item = u32> + use<'a> {
        let both = old.frozen().zip(self.frozen());
        both.into_iter().flat_map(|(old, new)| {
            new.tier.segments.iter().flat_map(move |segment| {
                (segment.liveness.moved(old.seal, new.seal)).map(|at| segment.first_id + at)
            })
        })
    }

    /// [`Self::ids_under`] for frozen ids. It passes over a block unless `may_matter` says otherwise,
    /// given the position of a side's row.
    pub fn frozen_ids_under(
        &self,
        side: usize,
        rows: &[FactorRow<'_>],
        mut may_matter: impl FnMut(usize, Bounds<'_>) -> bool,
        visit: impl FnMut(usize, u32),
    ) {
        let Some(frozen) = self.frozen().filter(|_| !rows.is_empty()) else {
            return;
        };
        let (columns, layout) = (
            &self.cell.program.factors[side].columns,
            &frozen.tier.layout,
        );
        let words = rows
            .iter()
            .flat_map(|held| &held.row.words[..columns.len()]);
        let ordinals =
            &Vec::from_iter(words.map(|it| layout.ordinal(*it, self.cell.dictionary.boxes())));
        let sought = Sought {
            columns,
            ordinals,
            len: rows.len(),
        };
        let mut blocks = frozen.tier.blocks_for(sought);
        blocks.retain(|&(address, row)| may_matter(row, self.bounds(frozen.tier, address)));
        frozen.search(sought, &blocks, visit);
    }

    /// [`Self::lookup`] for frozen ids.
    pub(super) fn lookup_frozen(
        &self,
        fixed: &[(usize, Value)],
        max_rows: usize,
    ) -> Option<(Vec<u32>, usize)> {
        let Some(frozen) = self.frozen() else {
            return Some((Vec::new(), 0));
        };
        let (types, mut values) = (&self.relation(0).types, Dictionary::default());
        let resolve = |(key, value): &(usize, Value)| {
            let column = *self.cell.program.key_columns.get(*key)?;
            Some((column, values.intern(&as_type(value, types[column])?)))
        };
        let Some(fixed) = Option::<Vec<_>>::from_iter(fixed.iter().map(resolve)) else {
            return Some((Vec::new(), 0));
        };
        let (layout, boxes) = (&frozen.tier.layout, values.into_boxes());
        let columns = &layout.longest_prefix(&Vec::from_iter(fixed.iter().map(|it| it.0)));
        let given = columns
            .iter()
            .filter_map(|column| fixed.iter().find(|it| it.0 == *column));
        let ordinals = &Vec::from_iter(given.map(|it| layout.ordinal(it.1, &boxes)));
        let sought = Some(Sought {
            columns,
            ordinals,
            len: 1,
        })
        .filter(|_| !columns.is_empty())?;
        let (blocks, mut ids) = (frozen.tier.blocks_for(sought), Vec::new());
        // All but the first and the last block of each segment are full of matches.
        let inner = blocks
            .windows(3)
            .filter(|it| it[0].0.segment == it[2].0.segment);
        let rows =
            |at: Address| frozen.tier.segments[at.segment].copies[at.order].rows_of(at.block);
        if inner.map(|it| rows(it[1].0).len()).sum::<usize>() > max_rows {
            return None;
        }
        frozen.search(sought, &blocks, |_, id| ids.push(id));
        let visited = ids.len();
        if fixed.len() > columns.len() || boxes.len() > 0 {
            let strides = ids.chunks(STRIDE).flat_map(|ids| {
                let (fetched, fixed, boxes) = (self.fetch(ids), &fixed, &boxes);
                let matches = move |at: &usize| {
                    let held = |column: usize| {
                        fetched
                            .boxes
                            .value(fetched.rows.row(*at).words[column], types[column])
                    };
                    fixed
                        .iter()
                        .all(|&(column, word)| held(column) == boxes.value(word, types[column]))
                };
                (0..ids.len()).filter(matches).map(|at| ids[at])
            });
            ids = strides.collect();
        }
        Some((ids, visited)).filter(|_| visited <= max_rows)
    }

    /// The root rows of some frozen ids. One that has no entry at this version is empty.
    pub(super) fn fetch(&self, ids: &[u32]) -> Fetched {
        debug_assert!(ids.iter().all(|id| *id >= FIRST_FROZEN_ID));
        let (mut rows, mut boxes) = (Block::new(self.factor(0).width()), Boxes::default());
        rows.resize(ids.len());
        let Some(frozen @ Frozen { cold, tier, .. }) = self.frozen() else {
            return Fetched { rows, boxes };
        };
        let places = ids
            .iter()
            .enumerate()
            .filter_map(|(at, id)| Some((frozen.place_of(*id)?, at)));
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        cold.prefetch(tier, places.iter().map(|(place, _)| place.0));
        for together in places.chunk_by(|a, b| a.0.0 == b.0.0) {
            let block = cold.block(tier, together[0].0.0);
            for &((_, row, is_live), at) in together {
                let mut out = rows.row_mut(at);
                RecordReader::new(&tier.layout, &block, row, |value| boxes.push(value))
                    .fill(out.reborrow());
                if !is_live {
                    out.words[tier.layout.keys..].fill(0);
                    out.sums.fill_with(Default::default);
                }
            }
        }
        Fetched { rows, boxes }
    }
}

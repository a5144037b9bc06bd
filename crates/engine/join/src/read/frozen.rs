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
pub(super) struct Frozen<'a> {
    cold: &'a Cold,
    pub tier: &'a Tier,
    pub seal: u64,
}

/// Copies of some frozen rows of the root factor, with their own boxed values.
#[derive(Default)]
pub(super) struct Fetched {
    pub rows: Block,
    pub boxes: Boxes,
}

/// Bounds on the root rows in a segment or in one of its blocks, which are known without reading it.
#[derive(Clone, Copy)]
pub struct Bounds<'a> {
    reading: Reading<'a>,
    segment: usize,
    columns: &'a [[Word; 2]],
}

/// Where the frozen entries that have some keys can be.
pub enum Reach {
    /// Under this row of a side, if it has such a row.
    Row(Option<u32>),
    /// In these [segments](Bounds::segment).
    Segments(Vec<usize>),
}

impl Bounds<'_> {
    /// A number for the segment, which holds until the cell next changes.
    pub fn segment(&self) -> usize {
        self.segment
    }

    /// The product of the rows' counts in all the side factors but one is at most this share of the product
    /// of those factors' [greatest counts](Reading::max_count), each taken as at least 1.
    pub fn share_of_sides(&self, except: usize) -> f64 {
        let cell = self.reading.cell;
        let segment = (cell.frozen_tier(cell.tables.len())).map(|it| &it.segments[self.segment]);
        let share = |side: usize| {
            let greatest = cell.factors[side].greatest_count();
            as_double(segment.map_or(greatest, |it| it.side_bound(side)).max(1))
                / as_double(greatest.max(1))
        };
        (1..cell.factors.len())
            .filter(|it| *it != except)
            .map(share)
            .product()
    }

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
                        self.cold.found_at.insert(segment.name_of(position), place);
                    }
                    visit(found.key, segment.first_id + position);
                }
            }
        });
    }

    /// The block in which to read an id, its row there, and whether it is live. One that is read with the id next
    /// to it is best read in the first copy.
    fn place_of(self, id: u32, has_neighbour: bool) -> Option<(Address, usize, bool)> {
        let (segment, position) = self.tier.locate(id)?;
        let held = &self.tier.segments[segment];
        let found = (!has_neighbour).then(|| self.cold.found_at.get(held.name_of(position)));
        let (order, row) = found.flatten().unwrap_or((0, position));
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
    pub(super) fn frozen(&self) -> Option<Frozen<'a>> {
        let (cell, cold) = (self.cell, self.cell.cold.as_deref()?);
        let (tier, seal) = (
            cell.frozen_tier(cell.tables.len())?,
            cold.seal_of(self.version()),
        );
        Some(Frozen { cold, tier, seal })
    }

    /// Whether the cell has frozen rows, or soon may.
    pub fn may_freeze(&self) -> bool {
        self.cell.cold.is_some()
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
            segment: at.segment,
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
        may_matter: impl FnMut(usize, Bounds<'_>) -> bool,
        visit: impl FnMut(usize, u32),
    ) {
        self.frozen_ids_within((side, rows), |_| true, may_matter, visit);
    }

    /// The search for the root rows under some rows of a side. It borrows `ordinals`.
    fn sought_under<'b>(
        &'b self,
        tier: &Tier,
        (side, rows): (usize, &[FactorRow<'_>]),
        ordinals: &'b mut Vec<Word>,
    ) -> Sought<'b> {
        let columns = &self.cell.program.factors[side].columns;
        let words = (rows.iter()).flat_map(|held| &held.row.words[..columns.len()]);
        ordinals.extend(words.map(|it| tier.layout.ordinal(*it, self.cell.dictionary.boxes())));
        Sought {
            columns,
            ordinals,
            len: rows.len(),
        }
    }

    /// How many segments may have entries under each of these rows of a side, in all.
    pub fn segments_under(&self, side: usize, rows: &[FactorRow<'_>]) -> usize {
        let (frozen, ordinals) = (self.frozen().filter(|_| !rows.is_empty()), &mut Vec::new());
        frozen.map_or(0, |Frozen { tier, .. }| {
            (tier.segments_for(self.sought_under(tier, (side, rows), ordinals))).count()
        })
    }

    /// It is a row of the side if these values of some keys name one.
    pub fn reach_of(&self, side: usize, fixed: &[(usize, Value)]) -> Reach {
        let program = &self.cell.program;
        let given =
            |column| (fixed.iter()).find(|it| program.key_columns.get(it.0) == Some(column));
        let of_side = program.factors[side]
            .columns
            .iter()
            .map(|it| given(it).cloned());
        if let Some(of_side) = Option::<Vec<_>>::from_iter(of_side).filter(|it| !it.is_empty()) {
            let word = |value| Some(self.resolve(std::slice::from_ref(value))?[0].1);
            let key = Option::<Vec<_>>::from_iter(of_side.iter().map(word));
            return Reach::Row(key.and_then(|key| self.factor(side).table.find(&key)));
        }
        let Some((Frozen { tier, .. }, (fixed, boxes))) = self.frozen().zip(self.words_of(fixed))
        else {
            return Reach::Segments(Vec::new());
        };
        let (columns, ordinals) = &prefix_of(tier, &fixed, &boxes);
        let sought = Sought {
            columns,
            ordinals,
            len: 1,
        };
        Reach::Segments(match columns.is_empty() {
            true => (0..tier.segments.len()).collect(),
            false => tier.segments_for(sought).collect(),
        })
    }

    /// The columns and the words of some keys' values, with their own boxes. `None` if no row could have them.
    fn words_of(&self, fixed: &[(usize, Value)]) -> Option<(Vec<(usize, Word)>, Boxes)> {
        let (types, mut values) = (&self.relation(0).types, Dictionary::default());
        let resolve = |(key, value): &(usize, Value)| {
            let column = *self.cell.program.key_columns.get(*key)?;
            Some((column, values.intern(&as_type(value, types[column])?)))
        };
        let words = Option::from_iter(fixed.iter().map(resolve))?;
        Some((words, values.into_boxes()))
    }

    /// [`Self::frozen_ids_under`], which may also pass over the segments that fail a test.
    pub fn frozen_ids_within(
        &self,
        (side, rows): (usize, &[FactorRow<'_>]),
        mut test: impl FnMut(Bounds<'_>) -> bool,
        mut may_matter: impl FnMut(usize, Bounds<'_>) -> bool,
        visit: impl FnMut(usize, u32),
    ) {
        let Some(frozen) = self.frozen().filter(|_| !rows.is_empty()) else {
            return;
        };
        let ordinals = &mut Vec::new();
        let sought = self.sought_under(frozen.tier, (side, rows), ordinals);
        let mut blocks = frozen.tier.blocks_within(sought, |segment| {
            test(Bounds {
                reading: *self,
                segment,
                columns: &frozen.tier.segments[segment].bounds,
            })
        });
        blocks.retain(|&(address, row)| may_matter(row, self.bounds(frozen.tier, address)));
        frozen.search(sought, &blocks, visit);
    }

    /// Says that these ids, which are all under one row of a side, are about to be read. Where several lie in
    /// one segment, they are found together in the copy that is sorted for that side.
    pub fn expect_under(&self, side: usize, row: FactorRow<'_>, ids: &[u32]) {
        let Some(Frozen { cold, tier, .. }) = ids.get(1).and_then(|_| self.frozen()) else {
            return;
        };
        if tier
            .layout
            .order_for(&self.cell.program.factors[side].columns)
            == Some(0)
        {
            return;
        }
        let mut forgotten = vec![0; tier.segments.len()];
        for (segment, position) in ids.iter().filter_map(|id| tier.locate(*id)) {
            let place = cold.found_at.get(tier.segments[segment].name_of(position));
            forgotten[segment] += usize::from(place.is_none());
        }
        if forgotten.iter().any(|ids| *ids > 1) {
            let test = |it: Bounds<'_>| forgotten[it.segment] > 1;
            self.frozen_ids_within((side, &[row]), test, |_, it| test(it), |_, _| {});
        }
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
        let Some((fixed, boxes)) = self.words_of(fixed) else {
            return Some((Vec::new(), 0));
        };
        let types = &self.relation(0).types;
        let (columns, ordinals) = &prefix_of(frozen.tier, &fixed, &boxes);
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
        let has_neighbour = |at: usize| {
            let near = &ids[at.saturating_sub(1)..ids.len().min(at + 2)];
            near.iter().any(|it| it.abs_diff(ids[at]) == 1)
        };
        let places = ids
            .iter()
            .enumerate()
            .filter_map(|(at, id)| Some((frozen.place_of(*id, has_neighbour(at))?, at)));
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

    /// Whether some [ids of a scan](Self::ids_below) can be read without waiting. If not, they are being fetched.
    pub fn is_at_hand(&self, ids: Range<u32>) -> bool {
        self.frozen().is_none_or(|frozen| {
            let place = frozen.place_of(ids.start, true);
            place.is_none_or(|(address, ..)| frozen.cold.load_at_once(frozen.tier, address))
        })
    }
}

/// The most of some fixed columns that start an order, and their ordinals.
fn prefix_of(tier: &Tier, fixed: &[(usize, Word)], boxes: &Boxes) -> (Vec<usize>, Vec<Word>) {
    let columns = (tier.layout).longest_prefix(&Vec::from_iter(fixed.iter().map(|it| it.0)));
    let given = (columns.iter()).filter_map(|column| fixed.iter().find(|it| it.0 == *column));
    let ordinals = given.map(|it| tier.layout.ordinal(it.1, boxes)).collect();
    (columns, ordinals)
}

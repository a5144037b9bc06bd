//! Remembers which stretch of keys each segment has, for the values that many segments share.
//!
//! An old job is in every segment, and only a directory of whole keys could turn its new tasks away. But
//! keys are mostly numbers or times that rise, even if they come out of order. So for a first column's value
//! that has cost some searches, each segment's *span* is read: the least and the greatest second column.
//!
//! **Invariant:** if a value's entry knows a slot, then every row of that slot's segments that has the value,
//! live or not, lies in one of the entry's spans for that slot. A new segment makes its slot unknown.

use std::cmp::Reverse;

use skewproof_hash::Map;

use super::directory::Slots;
use super::search::{Address, Sought};
use super::{Cold, Tier};
use crate::Cell;
use crate::word::Word;

/// A value's spans are read once it has cost this many searches for each.
const SEARCHES_A_SPAN: usize = 4;
/// Past either of these, the values with the fewest spans are forgotten.
const MAX_VALUES: usize = 1024;
const MAX_SPANS: usize = 8192;

/// By order and first ordinal.
#[derive(Default)]
pub(super) struct Spans {
    values: Map<(usize, Word), OfValue>,
    len: usize,
}

#[derive(Default)]
struct OfValue {
    known: Slots,
    /// The greatest end comes first, so a new key looks at few.
    spans: Vec<Span>,
    /// Of the slots that are not known.
    searches: usize,
}

struct Span {
    least: Word,
    greatest: Word,
    slot: u8,
}

impl OfValue {
    /// The slots that may have this second ordinal.
    fn slots_with(&self, second: Word) -> Slots {
        let reaching = self.spans.iter().take_while(|it| it.greatest >= second);
        let having = reaching.filter(|it| it.least <= second).map(|it| it.slot);
        Slots::from_iter(having) | !self.known
    }
}

impl Spans {
    pub fn forget_slot(&mut self, slot: u8) {
        let others = !Slots::from_iter([slot]);
        for value in self.values.values_mut() {
            value.known = value.known & others;
            self.len -= value.spans.extract_if(.., |it| it.slot == slot).count();
        }
    }

    fn make_room(&mut self) {
        let (mut least, mut share) = (1, 1);
        while self.values.len() * share > MAX_VALUES || self.len * share > MAX_SPANS {
            self.values.retain(|_, it| it.spans.len() >= least);
            self.len = self.values.values().map(|it| it.spans.len()).sum();
            (least, share) = (2 * least, 2);
        }
    }

    pub fn bytes(&self) -> usize {
        self.values.allocation_size() + self.len * size_of::<Span>()
    }
}

impl Cell {
    /// Reads the spans that have become worth it. Rules out slots for `keys`, and drops those left with none.
    pub(super) fn narrow_by_spans(
        &mut self,
        table: usize,
        sought: Sought<'_>,
        keys: &mut Vec<(usize, Slots)>,
    ) {
        if sought.columns.len() < 2 || keys.is_empty() {
            return;
        }
        let mut all = std::mem::take(&mut self.tier_mut(table).spans);
        all.make_room();
        let (cold, tier) = (self.cold(), self.tier(table));
        let (order, places) = sought.order(&tier.layout);
        keys.retain_mut(|(key, slots)| {
            let word = |at: usize| sought.ordinals[*key * places.len() + places[at]];
            let value = all.values.entry((order, word(0))).or_default();
            let before = value.searches;
            value.searches += (*slots & !value.known).len();
            // Counting the segments takes a lookup, so it waits until the searches have doubled.
            if value.searches >= SEARCHES_A_SPAN && value.searches.ilog2() > before.max(1).ilog2() {
                let unknown = tier.slots_starting_with(order, word(0)) & !value.known;
                if value.searches >= SEARCHES_A_SPAN * unknown.len() {
                    let new = cold.read_spans(tier, order, word(0), unknown);
                    all.len += new.len();
                    value.spans.extend(new);
                    value.spans.sort_by_key(|it| Reverse(it.greatest));
                    (value.known, value.searches) = (tier.taken, 0);
                }
            }
            *slots = *slots & value.slots_with(word(1));
            !slots.is_empty()
        });
        self.tier_mut(table).spans = all;
    }
}

impl Tier {
    /// The keys that the last key and the known spans leave any slot for, each with those slots.
    pub(super) fn within_spans(&self, sought: Sought<'_>) -> Vec<(usize, Slots)> {
        if self.layout.order_for(sought.columns).is_none() {
            return Vec::from_iter((0..sought.len).map(|key| (key, self.taken)));
        }
        let (order, places) = sought.order(&self.layout);
        let last = self.last_keys.get(order).and_then(Option::as_deref);
        let has_spans = places.len() > 1 && !self.spans.values.is_empty();
        let slots_for = |key: usize| {
            let is_past = |last: &[Word]| sought.words(key, &places).gt(last.iter().copied());
            if last.is_some_and(is_past) {
                return None;
            }
            let word = |at: usize| sought.ordinals[key * places.len() + places[at]];
            let value = has_spans.then(|| self.spans.values.get(&(order, word(0))));
            let slots =
                (value.flatten()).map_or(self.taken, |it| self.taken & it.slots_with(word(1)));
            (!slots.is_empty()).then_some((key, slots))
        };
        let mut keys = Vec::with_capacity(sought.len);
        keys.extend((0..sought.len).filter_map(slots_for));
        keys
    }

    fn slots_starting_with(&self, order: usize, first: Word) -> Slots {
        let sought = Sought {
            columns: &self.layout.orders[order][..1],
            ordinals: &[first],
            len: 1,
        };
        self.slots_for(sought).pop().unwrap_or_default().1
    }
}

impl Cold {
    /// A value's span in each segment of some slots that has it. That takes at most two blocks of each.
    fn read_spans(&self, tier: &Tier, order: usize, first: Word, slots: Slots) -> Vec<Span> {
        let columns = &tier.layout.orders[order];
        let ends = |segment: usize| {
            let blocks = tier.segments[segment].copies[order].blocks_with(&[first], columns.len());
            let address = |block| Address {
                segment,
                order,
                block,
            };
            Some([blocks.start, blocks.last()?].map(address))
        };
        let ends = Vec::from_iter(tier.segments_in(slots).filter_map(ends));
        self.prefetch(tier, ends.iter().flatten().copied());
        let span = |[start, end]: [Address; 2]| {
            let segment = &tier.segments[start.segment];
            // The first block may end just before the value. Every later one starts with it.
            let fence = || segment.copies[order].fences[(start.block + 1) * columns.len() + 1];
            let mut seconds = Vec::from_iter((start != end).then(fence));
            for block in [start, end].map(|address| self.block(tier, address)) {
                let mut rows = block.rows_with([(columns[0], first)].into_iter());
                let outer = [rows.next(), rows.next_back()].into_iter().flatten();
                seconds.extend(outer.map(|row| block.word(row, columns[1])));
            }
            Some(Span {
                least: *seconds.iter().min()?,
                greatest: *seconds.iter().max()?,
                slot: segment.slot,
            })
        };
        ends.into_iter().filter_map(span).collect()
    }
}

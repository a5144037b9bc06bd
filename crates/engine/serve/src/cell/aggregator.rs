//! One page of one pass of an ad hoc aggregate, in one cell. `protocol::aggregate` has the method.
//!
//! If the reader wants only the first few buckets, the cell drops most of those that the plan
//! confines to it. It can do that only if the page has all its entries, since it must know those
//! buckets' final values.

use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_hypercube::{Plan, Spans};
use skewproof_join::{Entry, RootRows, STRIDE};
use skewproof_query::{Row, SqlError, Value};

use crate::cell::PageLimits;
use crate::cell::answer_room::{part_text_bytes, text_bytes};
use crate::cell::local::Local;
use crate::protocol::aggregate::{
    AggregatePage, AggregatePass, Bucketing, Buckets, CallState, ITEM_BYTES, Leaders, finish,
};
use crate::protocol::group_table::GroupList;
use crate::protocol::key_hash::hash_columns;
use crate::protocol::{Refusal, ScanPage};

/// The most items that a cell holds in the hope of dropping them. They take about 60 bytes each.
const MAX_CONFINED_ITEMS: usize = 2 << 20;
/// An index is used if it leads to no more than this share of the entries.
const INDEX_SHARE: u32 = 16;
/// A page that has little to send ends after this many times a scan's rows, so that no call outlasts its deadline.
const SCANS_A_PAGE: usize = 4;

pub(crate) struct Aggregator {
    bucketing: Arc<Bucketing>,
    share: Option<(u64, u64)>,
    max_items: usize,
    rows_left: usize,
    /// How many cells a bucket may lie in, if those that lie in one are to be ranked here.
    bucket_spans: Option<Spans>,
    /// The ids under `below` have yet to be read: all of them, or only those `listed`.
    below: u32,
    listed: Option<Vec<u32>>,
    /// Where the page starts, if it is read a stride at a time. One that a stride overfills is read again, row by row.
    start: Option<u32>,
    /// The bytes of the texts in the page's parts.
    part_bytes: usize,
    buckets: Buckets,
    confined_items: usize,
    page: AggregatePage,
    /// Once every entry has been read: the buckets, how many have been ranked, and the best of those.
    ranking: Option<(GroupList<CallState>, usize, Leaders)>,
    // These only save allocations.
    key: Row,
    fingerprints: Vec<Vec<u64>>,
    hashes: Vec<u64>,
}

impl Aggregator {
    pub fn new(
        local: Local<'_>,
        plan: &Plan,
        AggregatePass { bucketing, share }: AggregatePass,
        page: ScanPage,
        limits: PageLimits,
    ) -> Result<Self, Refusal> {
        let view = local.view;
        if !bucketing.suits(view) || local.has_distinct() || share.is_some_and(|it| it.1 == 0) {
            return Err(Refusal::Unsuitable);
        }
        let variables = Vec::from_iter(bucketing.keys.iter().map(|key| {
            let group_key = view.outputs.get(key.as_column()?)?.as_column()?;
            view.keys[..view.group_keys].get(group_key)?.as_column()
        }));
        let may_rank = bucketing.top.is_some() && page.below.is_none() && share.is_none();
        let below = page.below.unwrap_or(u32::MAX);
        let max_rows =
            (limits.rows_by_index).max((local.reading.id_count() / INDEX_SHARE) as usize);
        let listed = (local.look_up(&bucketing.search.keys, max_rows)).map(|(ids, _)| ids);
        Ok(Self {
            share,
            max_items: page.items as usize,
            rows_left: limits.rows_scanned.saturating_mul(SCANS_A_PAGE),
            bucket_spans: may_rank.then(|| Spans::new(plan, &variables)),
            below,
            listed,
            start: bucketing.search.is_cheap.then_some(below),
            part_bytes: 0,
            buckets: Buckets::new(bucketing.clone()),
            confined_items: 0,
            page: AggregatePage::default(),
            ranking: None,
            key: vec![Value::Null; view.group_keys],
            fingerprints: vec![Vec::new(); view.group_keys],
            hashes: Vec::new(),
            bucketing,
        })
    }

    /// Reads a few more rows, and sets `rows` to their number. Returns the page once it is done.
    pub fn step(&mut self, local: Local<'_>, rows: &mut usize) -> Option<AggregatePage> {
        let most = if self.start.is_some() { STRIDE } else { 1 };
        if self.ranking.is_some() {
            *rows = most;
            return self.rank(local, most);
        }
        let ids = match &self.listed {
            Some(ids) => {
                let end = ids.partition_point(|id| *id < self.below);
                ids[end.saturating_sub(most)..end].to_vec()
            }
            None => Vec::from_iter(local.reading.ids_below(self.below, most)),
        };
        (self.below, *rows) = (ids.first().copied().unwrap_or(0), ids.len());
        let mut wanted = Vec::new();
        (local.reading).with_root_rows(&ids, |roots| self.prefilter(local, roots, &mut wanted));
        let mut is_overfull = false;
        local.reading.entries(&wanted, |entry| {
            is_overfull |= self.bytes() > local.answer.limits.answer_bytes && self.start.is_some();
            if self.page.error.is_none() && !is_overfull {
                self.page.error = self.add(local, entry).err();
            }
        });
        if let Some(start) = self.start.take_if(|_| is_overfull) {
            (self.below, self.buckets) = (start, Buckets::new(self.bucketing.clone()));
            (self.page, self.part_bytes, self.confined_items) = Default::default();
            return None;
        }
        let items = self.buckets.table.items - self.confined_items
            + self.page.parts.len()
            + (self.page.parts.tally_bytes + self.part_bytes) / ITEM_BYTES
            + self.page.rows.items();
        self.rows_left = self.rows_left.saturating_sub(*rows);
        let is_full = items >= self.max_items
            || self.bytes() > local.answer.limits.answer_bytes
            || self.confined_items >= MAX_CONFINED_ITEMS
            || (self.rows_left == 0 && self.confined_items < self.max_items);
        if self.page.error.is_none() && self.below > 0 && !is_full {
            return None;
        }
        let buckets = std::mem::replace(&mut self.buckets, Buckets::new(self.bucketing.clone()));
        let may_drop = self.below == 0 && self.confined_items > 0 && self.page.error.is_none();
        if let Some(top) = self.bucketing.top.as_ref().filter(|_| may_drop) {
            self.ranking = Some((buckets.table.into_list(), 0, Leaders::new(top.clone())));
            return None;
        }
        self.page.buckets = buckets.table.into_list();
        self.page.rest = Some(self.below).filter(|below| *below > 0);
        Some(std::mem::take(&mut self.page))
    }

    /// About the memory of what the page would send now.
    fn bytes(&self) -> usize {
        let buckets = (self.buckets.table.items - self.confined_items) * ITEM_BYTES;
        buckets + self.part_bytes + self.page.rows.bytes()
    }

    /// Adds to `wanted` the ids that this pass is about, as far as their keys tell.
    fn prefilter(&mut self, local: Local<'_>, roots: &RootRows<'_>, wanted: &mut Vec<u32>) {
        let search = &self.bucketing.search;
        let minds_spans = !self.bucketing.parts_compose;
        let has_key_filter = !search.keys.has_every_group() || !search.key_filter.is_empty();
        if minds_spans {
            for (key, column) in self.fingerprints.iter_mut().enumerate() {
                roots.fingerprints(key, column);
            }
        }
        if self.share.is_some() {
            hash_columns(&self.fingerprints, roots.ids.len(), &mut self.hashes);
        }
        for (at, &id) in roots.ids.iter().enumerate() {
            let spans = || minds_spans && local.span(|key| self.fingerprints[key][at]) > 1;
            if (self.share).is_some_and(|(own, all)| self.hashes[at] % all != own || !spans()) {
                continue;
            }
            if has_key_filter {
                for (key, value) in self.key.iter_mut().enumerate() {
                    *value = roots.key_value(at, key);
                }
                if !search.keys.contains(&self.key) || !search.admits(&self.key) {
                    continue;
                }
            }
            match self.share.is_none() && spans() {
                true => self.page.parts_left += 1,
                false => wanted.push(id),
            }
        }
    }

    fn add(&mut self, local: Local<'_>, entry: Entry<'_>) -> Result<(), SqlError> {
        for (key, value) in self.key.iter_mut().enumerate() {
            *value = entry.key_value(key);
        }
        let group = || Group::new(&[], entry.partial());
        if self.share.is_some() {
            self.part_bytes += text_bytes(&self.key);
            if self.bucketing.key_columns.is_some() {
                self.page.parts.push_key(&self.key);
            } else {
                let part = group();
                self.part_bytes += part_text_bytes(&part);
                self.page.parts.push(&self.key, part);
            }
            return Ok(());
        }
        if self.bucketing.lists_rows {
            return (self.page.rows).add(local.view, &self.bucketing.search, &self.key, &group());
        }
        let before = self.buckets.table.items;
        let new = self.buckets.add_group(local.view, &self.key, group)?;
        if new.is_some_and(|key| is_confined(self.bucket_spans.as_ref(), local, key)) {
            self.confined_items += self.buckets.table.items - before;
        }
        Ok(())
    }

    /// Ranks up to `most` more buckets. One that cannot be ranked is left for the gateway to fail on.
    fn rank(&mut self, local: Local<'_>, most: usize) -> Option<AggregatePage> {
        let (buckets, ranked, leaders) = self.ranking.as_mut()?;
        let (all, first) = (buckets.iter().len(), *ranked);
        *ranked = all.min(first + most);
        for position in first..*ranked {
            let (key, states) = buckets.get(position);
            let is_ranked = is_confined(self.bucket_spans.as_ref(), local, key)
                && (finish(&self.bucketing.calls, key, states))
                    .is_ok_and(|row| leaders.offer(row, position).is_ok());
            if !is_ranked {
                self.page.buckets.push(key, states.iter().cloned());
            }
        }
        if *ranked < all {
            return None;
        }
        for (key, states) in leaders.take().map(|(_, position)| buckets.get(position)) {
            self.page.buckets.push(key, states.iter().cloned());
        }
        Some(std::mem::take(&mut self.page))
    }
}

/// Whether no other cell, and no spanning group, can add to the bucket with this key.
fn is_confined(spans: Option<&Spans>, local: Local<'_>, key: &[Value]) -> bool {
    spans.is_some_and(|spans| spans.of(|at| key[at].fingerprint(&local.view.seed)) == 1)
}

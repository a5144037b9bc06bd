//! Reads a selection that has no order a page at a time, so that the gateway never holds it all.
//!
//! The method is that of an [aggregate](crate::aggregate). Cells first list the rows of their whole
//! groups. The gateway then merges the spanning groups, a share of them in each further pass.

use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_query::{Aggregation, Selection, Shape, View};

use crate::gateway::aggregate::all_have_rows;
use crate::gateway::compile::compile;
use crate::gateway::limit::has_limit_or_offset;
use crate::gateway::passes::Passes;
use crate::protocol::aggregate::{AggregatePage, Bucketing};
use crate::protocol::group_table::{GroupList, GroupTable};
use crate::protocol::search::{Parts, Search};
use crate::{Cells, ReadError, RowPage};

/// How many spanning groups make one page.
const GROUPS_IN_A_PAGE: usize = 4 << 10;
/// About the memory of a spanning group.
const GROUP_BYTES: usize = 256;

/// Whether a selection may have very many rows, and can be read as an [`Export`].
pub fn is_export(selection: &Selection) -> bool {
    selection.order.is_empty()
        && !has_limit_or_offset(selection)
        && Aggregation::is_possible_over(&selection.view)
        && compile(selection).0.keys.has_every_group()
}

/// Whether such a selection has a threshold on an aggregate. With [`select`](crate::select), cells then
/// pass over most rows quickly, whereas an [`Export`] finishes every group.
pub fn has_threshold(selection: &Selection) -> bool {
    compile(selection).0.parts != Parts::Streamed
}

/// See the [module's documentation](self).
pub struct Export<'a, C> {
    view: &'a View,
    bucketing: Arc<Bucketing>,
    passes: Passes<'a, C>,
    /// Those of the first pass that have come, and are yet to be given.
    pages: Vec<AggregatePage>,
    /// The memory of the last round trip's pages.
    trip_bytes: usize,
    /// The groups of the last pass, and how many have been given.
    spanning: (GroupList<Group>, usize),
}

impl<'a, C: Cells> Export<'a, C> {
    /// Begins to read a selection that [is an export](is_export).
    pub fn new(selection: &'a Selection, cells: &'a C) -> Self {
        let (view, on_error) = (&*selection.view, cells.on_error());
        let bucketing = Arc::new(Bucketing {
            search: Search {
                on_error,
                lead: Vec::new(),
                parts: Parts::Streamed,
                ..compile(selection).0
            },
            keys: Vec::new(),
            calls: Vec::new(),
            top: None,
            key_columns: None,
            parts_compose: view.shape == Shape::Bag
                && view.aggregates.is_empty()
                && all_have_rows(view, on_error),
            lists_rows: true,
        });
        Self {
            view,
            passes: Passes::new(cells, selection, bucketing.clone()),
            bucketing,
            pages: Vec::new(),
            trip_bytes: 0,
            spanning: Default::default(),
        }
    }

    /// About the memory that it holds, with the last page and the next round trip's answers.
    pub fn bytes(&self) -> usize {
        2 * self.trip_bytes + self.spanning.0.iter().len() * GROUP_BYTES
    }

    /// Some more rows, which may be none, unless all have been given.
    pub async fn next_page(&mut self) -> Result<Option<RowPage>, ReadError> {
        if self.pages.is_empty() {
            self.pages = self.passes.next().await?.unwrap_or_default();
            self.trip_bytes = self.pages.iter().map(|it| it.rows.bytes()).sum();
        }
        if let Some(page) = self.pages.pop() {
            return Ok(Some(page.rows));
        }
        if self.spanning.1 == self.spanning.0.iter().len() {
            if !self.passes.begin_parts() {
                return Ok(None);
            }
            self.spanning = Default::default();
            self.spanning.0 = self.merge_parts().await?;
        }
        let ((groups, given), mut page) = (&mut self.spanning, RowPage::default());
        let first = std::mem::replace(given, groups.iter().len().min(*given + GROUPS_IN_A_PAGE));
        for (key, states) in (first..*given).map(|index| groups.get(index)) {
            page.add(self.view, &self.bucketing.search, key, &states[0])?;
        }
        Ok(Some(page))
    }

    async fn merge_parts(&mut self) -> Result<GroupList<Group>, ReadError> {
        let mut table = GroupTable::new(self.view.group_keys, vec![Group::empty(self.view)]);
        while let Some(pages) = self.passes.next().await? {
            for page in pages {
                page.parts
                    .unpack(self.view, |key, part| table.entry(key).0[0].merge(part));
            }
        }
        Ok(table.into_list())
    }
}

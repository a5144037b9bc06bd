//! Asks cells for the pages of their passes over their entries, for an aggregate or an export.

use std::sync::Arc;

use skewproof_hypercube::CellIndex;
use skewproof_query::Selection;

use crate::gateway::compile::fixed_keys;
use crate::gateway::links::{any_cell_can_fail, cell_of_failed_records};
use crate::protocol::aggregate::{AggregatePage, AggregatePass, Bucketing};
use crate::protocol::key_set::Fixed;
use crate::protocol::{Answer, PageLength, Refusal, Request, ScanPage};
use crate::{Cells, ReadError, Responses, Unavailable};

/// About the most parts in one pass.
const PARTS_PER_PASS: u64 = 512 << 10;
/// About the most parts or rows that one round trip brings from all its cells together.
const PARTS_PER_TRIP: usize = 128 << 10;
/// An export's first brings only so many, and each later one twice as many as the last.
const FIRST_ROWS: usize = 40 << 10;
/// The same for the items of buckets. It is larger, since rows are combined only within a page.
const ITEMS_PER_TRIP: usize = 1 << 20;
/// No cell's page is larger than this.
const MAX_PAGE_ITEMS: usize = 64 << 10;

/// The passes of one read. The first is for whole groups, and tells how many more the parts of
/// spanning groups need.
pub(super) struct Passes<'a, C> {
    cells: &'a C,
    fixed: Fixed,
    pass: AggregatePass,
    items: usize,
    /// The cells that the round trip under way is for, each with where its last page ended.
    unfinished: Vec<(CellIndex, Option<u32>)>,
    responses: Option<Responses>,
    parts: u64,
    with_parts: Vec<CellIndex>,
}

impl<'a, C: Cells> Passes<'a, C> {
    /// Begins the first.
    pub fn new(cells: &'a C, rows: &Selection, bucketing: Arc<Bucketing>) -> Self {
        let (view, plan) = (&*rows.view, cells.plan());
        let mut asked = match any_cell_can_fail(view, cells.on_error()) {
            true => Vec::from_iter(0..plan.cells()),
            false => bucketing.search.keys.cells(view, plan),
        };
        let failed = cell_of_failed_records(view, plan, cells.on_error());
        asked.extend(failed.filter(|cell| !asked.contains(cell)));
        let mut passes = Self {
            cells,
            fixed: fixed_keys(rows),
            items: if bucketing.lists_rows {
                FIRST_ROWS
            } else {
                ITEMS_PER_TRIP
            },
            pass: AggregatePass {
                bucketing,
                share: None,
            },
            unfinished: asked.into_iter().map(|cell| (cell, None)).collect(),
            responses: None,
            parts: 0,
            with_parts: Vec::new(),
        };
        passes.ask();
        passes
    }

    /// Begins the next, if one is needed. The last must have given all its pages.
    pub fn begin_parts(&mut self) -> bool {
        let (share, passes) = (
            self.pass.share.map_or(0, |it| it.0 + 1),
            self.parts.div_ceil(PARTS_PER_PASS),
        );
        if share < passes {
            self.with_parts.sort_unstable();
            self.with_parts.dedup();
            self.unfinished = self.with_parts.iter().map(|&cell| (cell, None)).collect();
            (self.pass.share, self.items) = (Some((share, passes)), PARTS_PER_TRIP);
            self.ask();
        }
        share < passes
    }

    fn ask(&mut self) {
        let (plan, Some(items)) = (
            self.cells.shared_plan(),
            self.items.checked_div(self.unfinished.len()),
        ) else {
            return;
        };
        let items = items.clamp(1, MAX_PAGE_ITEMS) as u32;
        let request = |below| Request {
            plan: Some(plan.clone()),
            page: ScanPage {
                below,
                items,
                length: PageLength::Full,
            },
            on_error: self.cells.on_error(),
            aggregate: Some(self.pass.clone()),
            ..Request::default()
        };
        let requests = self
            .unfinished
            .iter()
            .map(|&(cell, at)| (cell, request(at)));
        self.responses = Some(self.cells.ask(self.cells.version(), requests.collect()));
        self.items = self.items.max(PARTS_PER_TRIP.min(2 * self.items));
    }

    /// The pages of one round trip, unless the pass has ended. The next is sent before they are
    /// opened, so that the cells and the gateway work at the same time.
    pub async fn next(&mut self) -> Result<Option<Vec<AggregatePage>>, ReadError> {
        let Some(responses) = self.responses.take() else {
            return Ok(None);
        };
        let responses = responses.await?;
        let unavailable = || Unavailable("a cell did not answer at this version".to_owned());
        if responses.len() != self.unfinished.len() {
            return Err(unavailable().into());
        }
        let asked = std::mem::take(&mut self.unfinished);
        for (&(cell, below), response) in asked.iter().zip(&responses) {
            if response
                .rest
                .zip(below)
                .is_some_and(|(now, was)| now >= was)
            {
                return Err(unavailable().into());
            }
            self.unfinished
                .extend(response.rest.map(|rest| (cell, Some(rest))));
        }
        self.ask();
        let (mut pages, mut errors) = (Vec::new(), Vec::new());
        for ((cell, _), response) in asked.into_iter().zip(responses) {
            let mut page = match response
                .open()
                .and_then(|answer| page_in(answer, &self.fixed))
            {
                Ok(Some(page)) => page,
                Err(Refusal::ViewFailed(error)) => {
                    errors.push(error);
                    continue;
                }
                Err(Refusal::Missing(why)) => return Err(Unavailable(why).into()),
                _ => return Err(unavailable().into()),
            };
            errors.extend(page.error.take());
            self.parts = self.parts.saturating_add(page.parts_left);
            self.with_parts
                .extend((page.parts_left > 0).then_some(cell));
            pages.push(page);
        }
        errors
            .into_iter()
            .min()
            .map_or(Ok(Some(pages)), |error| Err(error.into()))
    }
}

/// Fails if a record has failed that concerns the reader of a shared view who has `fixed` these keys.
fn page_in(answer: Answer, fixed: &Fixed) -> Result<Option<AggregatePage>, Refusal> {
    let failures = answer.scoped_failures.into_iter();
    let errors = failures.filter_map(|(scope, error)| scope.concerns(fixed).then_some(error));
    (errors.min()).map_or(Ok(answer.aggregated), |it| Err(Refusal::ViewFailed(it)))
}

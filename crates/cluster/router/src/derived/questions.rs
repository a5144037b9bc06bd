//! Decides what to ask of which of a source's cells, for a snapshot or for one version's changes.
//!
//! A version's changes are normally each cell's difference from the version before. That also holds
//! at the first version of a new grid, if its cells can be read at the version before, which is
//! called their *baseline*. The whole view then moves, and the dependent sees nothing of it.
//!
//! There is no baseline when cells are repartitioned in place, because they gain rows from the
//! replaced cells at that very version. Then the replaced cells retract everything, and the new ones
//! add everything. The sum over all cells is again the difference between the two versions.

use skewproof_control::{Deployment, Grid, GridId, Version};
use skewproof_derive::{Derivation, Request, Side, Slices};
use skewproof_hypercube::CellIndex;
use skewproof_join::cell_of_failures;
use skewproof_query::OnError;

/// A request for the cell at one index of one of a source's grids.
pub struct Question {
    pub grid: GridId,
    pub cell: CellIndex,
    /// The version that the cell must have applied.
    pub version: Version,
    pub request: Request,
}

/// What to ask for one version.
pub struct Step {
    /// If set, the mergers must start afresh, with the parts that these questions give.
    pub refill: Option<Vec<Question>>,
    /// The answers must be taken in this order.
    pub changes: Vec<Question>,
}

/// One source, as seen by a router that has some of its slices.
pub struct Asker<'a> {
    pub source: &'a Deployment,
    pub derivation: &'a Derivation,
    pub slices: &'a Slices,
    pub on_error: OnError,
}

impl Asker<'_> {
    /// The questions for the source's rows at `version`, if it has a grid then.
    pub fn snapshot(&self, version: Version) -> Option<Vec<Question>> {
        let grid = self.source.grid_at(version)?;
        let (at, ask) = (self.sides(grid, version), self.questions(grid, version));
        let cells = 0..grid.cells.len();
        Some(cells.filter_map(|cell| ask(cell, None, at(cell))).collect())
    }

    /// The step from `since` to `version`, if the source has grids for both. `is_first`
    /// says that the mergers do not hold `since`.
    pub fn step(&self, (since, version): (Version, Version), is_first: bool) -> Option<Step> {
        let new = self.source.grid_at(version)?;
        let previous = self.source.grid_at(since)?;
        let old = if new.has_baseline && new.from == since + 1 {
            new
        } else {
            previous
        };
        let (before, after) = (self.sides(old, since), self.sides(new, version));
        // The old cells' baseline exists only once they have applied their first version.
        let old_version = if old.from > since { version } else { since };
        let ask_old = self.questions(old, old_version);
        let ask_new = self.questions(new, version);
        // A cell that sheds changes which of its groups are whole, so it is asked as two cells.
        let sheds = (old.plan_id != new.plan_id).then(|| old.plan.disturbed_by(&new.plan));
        let is_kept = |cell: CellIndex| {
            let id = new.cells.get(cell).map(|it| it.id);
            old.copies_at(cell).any(|copy| Some(copy.id) == id)
                && sheds.as_ref().is_none_or(|it| !it[cell])
        };
        let replaced = (0..old.cells.len()).filter(|cell| !is_kept(*cell));
        let retractions = replaced.filter_map(|cell| ask_old(cell, before(cell), None));
        let others = (0..new.cells.len()).filter_map(|cell| {
            let before = before(cell).filter(|_| is_kept(cell));
            ask_new(cell, before, after(cell))
        });
        let part = |cell| {
            let mut question = ask_old(cell, None, before(cell))?;
            question.request.wants_whole = false;
            Some(question)
        };
        let refill = || match self.derivation.has_parts(&old.plan) {
            true => (0..old.cells.len()).filter_map(part).collect(),
            false => Vec::new(),
        };
        Some(Step {
            refill: (is_first || old.plan_id != previous.plan_id).then(refill),
            changes: retractions.chain(others).collect(),
        })
    }

    /// Describes each cell of `grid` at `version`.
    fn sides(&self, grid: &Grid, version: Version) -> impl Fn(CellIndex) -> Option<Side> {
        let holder = cell_of_failures(&self.source.view, &grid.plan);
        move |cell| {
            Some(Side {
                version,
                has_failed_records: cell == holder,
            })
        }
    }

    /// Makes the question for a cell of `grid` from its old and new sides, unless the cell has
    /// nothing for these slices.
    fn questions(
        &self,
        grid: &Grid,
        version: Version,
    ) -> impl Fn(CellIndex, Option<Side>, Option<Side>) -> Option<Question> {
        // This looks at every hot-key split, of which there can be a thousand.
        let has_parts = self.derivation.has_parts(&grid.plan);
        move |cell, old, new| {
            let wants_whole = self.slices.has(self.slices.of_cell(cell));
            (wants_whole || has_parts).then(|| Question {
                grid: grid.id,
                cell,
                version,
                request: Request {
                    old,
                    new,
                    wants_whole,
                    slices: self.slices.clone(),
                    on_error: self.on_error,
                    first_id: 0,
                },
            })
        }
    }
}

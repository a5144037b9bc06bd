//! Finds the rows that attached cells lack because the plan has changed since their checkpoint.
//!
//! Such a row has a value whose hot-key split has changed. So the saved cell's segments are opened, and only the
//! pages that may have such a value are read.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_checkpoint::Extent;
use skewproof_control::{Build, CellId};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_join::{MovedKeys, Program, join_graph};

use crate::checkpoint::attacher::Assembly;
use crate::checkpoint::reading::Fetch;
use crate::checkpoint::restorer::{Owned, Recipients, text};
use crate::shelf::Trial;
use crate::{Manifest, Restorer, WorkerShelf};

/// What a build's other sources must know of the cells that it attaches.
pub struct Attached {
    pub(super) cells: BTreeSet<CellIndex>,
    /// That of any of them. It has the checkpoint's plan.
    pub(super) manifest: Extent,
    /// The build's other new cells.
    others: Vec<CellIndex>,
    /// Those of all its cells.
    pub(super) ids: Vec<CellId>,
    pub(super) plan: Arc<Plan>,
    pub(super) time_micros: i64,
    /// Otherwise the old cells go on serving until the build ends.
    pub(super) is_recovery: bool,
    pub(super) shelf: Arc<WorkerShelf>,
    /// For the segments that one source opens.
    pub(super) trial: Trial,
}

impl Attached {
    /// `None` if the build attaches no cell.
    pub fn of(build: &Build, shelf: &Arc<WorkerShelf>) -> Option<Self> {
        let cells = BTreeSet::from_iter(build.attached().map(|(cell, _)| cell));
        let new = (build.grid.cells.iter().enumerate()).filter(|(_, it)| build.is_new(it));
        Some(Self {
            manifest: build.attached().next()?.1,
            others: Vec::from_iter(new.map(|it| it.0).filter(|it| !cells.contains(it))),
            cells,
            ids: build.grid.cells.iter().map(|it| it.id).collect(),
            plan: build.grid.plan.clone(),
            time_micros: build.time_micros,
            is_recovery: build.takeovers.is_some(),
            shelf: shelf.clone(),
            trial: Trial::default(),
        })
    }

    /// Takes out of a saved cell's manifest the pages in which only attached cells may have rows.
    pub(super) fn take_searched(
        &self,
        program: &Program,
        manifest: &mut Manifest,
        (plan, index): (&Plan, CellIndex),
    ) -> Manifest {
        let graph = join_graph(program.view());
        let is_searched = |alias| {
            program.is_attached(alias)
                && !plan.owners(&graph, alias, &self.plan, &self.others)[index]
        };
        let is_searched = Vec::from_iter((0..graph.aliases.len()).map(is_searched));
        let pages = (manifest.pages)
            .extract_if(.., |(alias, _), _| is_searched[*alias])
            .collect();
        Manifest {
            pages,
            ..manifest.clone()
        }
    }
}

impl Restorer {
    /// Sends on the pages of `manifest` that have moved values.
    pub(super) async fn carry_moved(
        &mut self,
        attached: &Attached,
        manifest: &Manifest,
        choice: (&Owned, &Recipients),
    ) -> Result<(), String> {
        let ((plan, index), program) = (manifest.place()?, self.program.clone());
        let Some(moved) = MovedKeys::new(program.view(), (&plan, &attached.plan), index) else {
            return Ok(());
        };
        // A plan has only the values' fingerprints. A few hot rows tell the cell what to seek in its segments.
        let (mut assembly, mut seen) = (Assembly::new(self, attached, i64::MIN), BTreeSet::new());
        let (reader, fetches) = (self.reader(), Fetch::all(manifest.addresses(), &()));
        let searching = reader.visit(&fetches, async |piece, _, ()| {
            if assembly.add_if_frozen(manifest, &piece)? {
                return Ok(());
            }
            let inputs = piece.inputs(&program)?;
            let values = moved.among(&inputs);
            if values.is_empty() {
                self.pace.step().await;
                return Ok(());
            }
            if !values.is_subset(&seen) {
                seen.extend(values);
                assembly.cell.add_inputs(&inputs);
            }
            self.carry(inputs, choice).await
        });
        searching.await?;
        let search = move || Ok(assembly.cell.finish()?.snapshot_for(&moved));
        let aliases = BTreeSet::from_iter(manifest.pages.keys().map(|(alias, _)| *alias));
        for page in self.pace.with_segments(search).await.map_err(text)? {
            if page.is_frozen() && aliases.contains(&page.alias()) {
                let inputs = self.pace.with_segments(move || page.inputs()).await;
                self.carry(inputs, choice).await?;
            }
        }
        Ok(())
    }
}

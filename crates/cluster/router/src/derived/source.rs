//! Turns the answers of one source's cells into rows for the dependent, slice by slice.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use skewproof_control::{ControlState, ViewId};
use skewproof_derive::{Derivation, Merger, Response, Slices};
use skewproof_hypercube::CellIndex;
use skewproof_join::{Inputs, Program};
use skewproof_net::Host;
use skewproof_query::OnError;
use skewproof_transfer::{Pace, Tally, Workload};

use super::questions::{Asker, Question};

/// Encoded rows are decoded and routed in batches of about this size.
const BATCH_BYTES: usize = 256 << 10;
/// The router's other work gets a turn after the mergers have looked at about this many parts.
const BATCH_PARTS: usize = 512;

/// One source of a dependent.
pub struct Source {
    pub id: ViewId,
    pub on_error: OnError,
    pub derivation: Rc<Derivation>,
    slices: Slices,
}

/// What has come from a source's cells, and has not yet been routed.
pub struct Intake<'a> {
    source: &'a Source,
    /// The encoded rows of whole groups, by slice and alias.
    whole: BTreeMap<(u32, usize), Vec<Bytes>>,
    mergers: Rc<RefCell<Mergers>>,
    /// The mergers' part in the size of the dependent.
    size: Tally,
    pace: &'a Pace,
    host: &'a dyn Host,
    /// Whether a critical view waits for this work, which then goes on however much memory it takes.
    is_urgent: &'a Cell<bool>,
}

/// What a source does with its errors. The catalog forgets that once the view has been replaced, while
/// its readers may still be behind.
pub fn policy_of(state: &ControlState, source: ViewId) -> OnError {
    let deployment = state.layout.views.get(&source);
    deployment.map_or_else(OnError::default, |it| it.options.on_error)
}

/// The merger of each slice.
type Mergers = BTreeMap<u32, Merger>;

impl Source {
    /// The sources of the view that `program` runs, unless one has been dropped.
    pub fn all(state: &ControlState, program: &Arc<Program>, slices: &Slices) -> Option<Vec<Self>> {
        let source = |id| {
            Some(Self {
                id,
                on_error: policy_of(state, id),
                derivation: Derivation::new(&state.layout.views.get(&id)?.view, program.clone())
                    .into(),
                slices: slices.clone(),
            })
        };
        program.view().sources().into_iter().map(source).collect()
    }

    pub fn asker<'a>(&'a self, state: &'a ControlState) -> Option<Asker<'a>> {
        Some(Asker {
            source: state.layout.views.get(&self.id)?,
            derivation: &self.derivation,
            slices: &self.slices,
            on_error: self.on_error,
        })
    }
}

impl<'a> Intake<'a> {
    /// An intake for which the source is empty so far.
    pub fn new(
        source: &'a Source,
        pace: &'a Pace,
        host: &'a dyn Host,
        is_urgent: &'a Cell<bool>,
    ) -> Self {
        let merger = |&slice| {
            (
                slice,
                Merger::new(&source.derivation, slice, source.on_error),
            )
        };
        Self {
            source,
            whole: BTreeMap::new(),
            mergers: Rc::new(RefCell::new(
                source.slices.chosen.iter().map(merger).collect(),
            )),
            size: (pace.footprints()).state(source.derivation.dependent().view().id),
            pace,
            host,
            is_urgent,
        }
    }

    /// Does some work on the mergers. They evaluate expressions, so if those are costly, it runs in
    /// slices and its memory is watched.
    async fn merge<T: 'static>(
        &mut self,
        work: impl FnOnce(&mut Mergers, &Derivation) -> T + 'static,
    ) -> T {
        let (mergers, derivation) = (self.mergers.clone(), self.source.derivation.clone());
        let workload = Workload {
            view: derivation.dependent().view().id,
            is_critical: self.is_urgent.get(),
            is_cheap: derivation.is_cheap(),
        };
        let work = move || work(&mut mergers.borrow_mut(), &derivation);
        let result = match workload.is_cheap {
            true => work(),
            false => self.pace.in_slices(self.host, workload, work).await,
        };
        let bytes: usize = self.mergers.borrow().values().map(Merger::bytes).sum();
        self.size.set(bytes as i64);
        result
    }

    /// Takes one page from the cell at this index.
    pub async fn add(&mut self, cell: CellIndex, page: Response) -> anyhow::Result<()> {
        let slice = self.source.slices.of_cell(cell);
        for (alias, rows) in page.inputs {
            self.whole.entry((slice, alias)).or_default().push(rows);
        }
        for parts in page.parts {
            let mut parts = parts.decode()?.into_iter();
            while parts.len() > 0 {
                let update = move |mergers: &mut Mergers, derivation: &Derivation| {
                    let mut work = 0;
                    while work < BATCH_PARTS
                        && let Some(part) = parts.next()
                    {
                        if let Some(merger) = mergers.get_mut(&part.slice) {
                            work += merger.update(derivation, cell, part);
                        }
                    }
                    parts
                };
                parts = self.merge(update).await;
                self.pace.step().await;
            }
        }
        Ok(())
    }

    /// Takes all the pages that these questions were answered with.
    pub async fn add_all(
        &mut self,
        asked: &[Question],
        answers: Vec<Vec<Response>>,
    ) -> anyhow::Result<()> {
        for (question, pages) in asked.iter().zip(answers) {
            for page in pages {
                self.add(question.cell, page).await?;
            }
        }
        Ok(())
    }

    /// A batch of the rows of whole groups, with its slice, or `None` if there are no more.
    pub fn next_whole(&mut self) -> anyhow::Result<Option<(u32, Vec<Inputs>)>> {
        let Some(mut first) = self.whole.first_entry() else {
            return Ok(None);
        };
        let ((slice, alias), mut batch, mut bytes) = (*first.key(), Vec::new(), 0);
        while let Some(rows) = first.get_mut().pop_if(|_| bytes < BATCH_BYTES) {
            bytes += rows.len();
            batch.push(rows);
        }
        if first.get().is_empty() {
            first.remove();
        }
        let inputs = self.source.derivation.dependent().decode_all(alias, &batch);
        Ok(Some((slice, vec![inputs.context("a view's changes")?])))
    }

    /// The same for any rows. Call it only once every cell has answered in full.
    pub async fn next(&mut self) -> anyhow::Result<Option<(u32, Vec<Inputs>)>> {
        if let Some(whole) = self.next_whole()? {
            return Ok(Some(whole));
        }
        let take = |mergers: &mut Mergers, derivation: &Derivation| {
            for (slice, merger) in mergers {
                if let Some(changes) = merger.take_changes(derivation, BATCH_PARTS) {
                    return Ok(Some((*slice, changes.project()?)));
                }
            }
            Ok(None)
        };
        if !self.mergers.borrow().values().any(Merger::has_changes) {
            return Ok(None);
        }
        self.merge(take).await
    }

    /// Discards the changes of merged groups, which the dependent already has.
    pub async fn skip(&mut self) {
        let skip = |mergers: &mut Mergers, _: &Derivation| {
            (mergers.values_mut()).any(|merger| merger.skip_changes(BATCH_PARTS))
        };
        while self.merge(skip).await {
            self.pace.step().await;
        }
    }
}

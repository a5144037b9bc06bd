//! A view and the views that it reads, each whole in one cell. Nothing here does I/O.
//!
//! Changes pass from one to the next by their derived streams, as they do between workers.

use std::sync::Arc;

use anyhow::{Context, Result};
use skewproof_control::{Deployment, Footstep, Version};
use skewproof_derive::{Derivation, Merger, Side, Slices};
use skewproof_hypercube::Plan;
use skewproof_input::Fresh;
use skewproof_join::{Cell, Program};
use skewproof_query::OnError;
use skewproof_serve::{Request, Responder, Response};

use crate::projection::project;

const BATCH_PARTS: usize = 512;

pub struct Cells {
    /// Each after its sources.
    views: Vec<(Cell, Vec<Edge>)>,
    responder: Responder,
    /// The last version that was sealed.
    sealed: Option<Version>,
}

/// How one view reads an earlier one.
struct Edge {
    source: usize,
    on_error: OnError,
    derivation: Derivation,
    merger: Merger,
}

impl Cells {
    pub fn new(views: &[&Deployment]) -> Result<Self> {
        let cell = |dependent: &&Deployment| {
            let program = Program::new(dependent.view.clone());
            let edge = |id| {
                let source = views.iter().position(|it| it.view.id == id)?;
                let derivation = Derivation::new(&views[source].view, program.clone());
                let on_error = views[source].options.on_error;
                Some(Edge {
                    merger: Merger::new(&derivation, 0, on_error),
                    source,
                    on_error,
                    derivation,
                })
            };
            let edges = Option::from_iter(dependent.view.sources().into_iter().map(edge))?;
            Some((Cell::new(program), edges))
        };
        let views = Option::<Vec<_>>::from_iter(views.iter().map(cell));
        Ok(Self {
            views: (views.filter(|it| !it.is_empty())).context("the view is gone")?,
            responder: Responder::default(),
            sealed: None,
        })
    }

    pub fn program(&self, view: usize) -> Arc<Program> {
        self.views[view].0.program().clone()
    }

    pub fn bytes(&self) -> usize {
        let bytes = |(cell, edges): &(Cell, Vec<Edge>)| {
            cell.state_bytes() + edges.iter().map(|it| it.merger.bytes()).sum::<usize>()
        };
        self.views.iter().map(bytes).sum()
    }

    /// Prepares for the records of a version.
    pub fn begin(&mut self, step: &Footstep) {
        for (cell, _) in &mut self.views {
            cell.expire(step.time_micros);
            cell.begin_era(step.era_of(cell.program().view().id));
        }
    }

    pub fn insert_rows(&mut self, view: usize, alias: usize, rows: &[u8]) -> Result<()> {
        self.views[view].0.insert_encoded(alias, &[rows])?;
        Ok(())
    }

    /// Gives some views their records among `entries`. Each comes with the era that those are of.
    pub fn insert_records(&mut self, views: &[(usize, i64)], entries: &[Fresh]) -> Result<()> {
        let programs = Vec::from_iter(views.iter().map(|(view, _)| self.program(*view)));
        let era_of = |id| {
            let place = programs.iter().position(|it| it.view().id == id);
            place.map_or(0, |at| views[at].1)
        };
        project(&programs, entries, era_of, 1, |at, rows| {
            self.views[views[at].0].0.insert(&rows.inputs);
        })?;
        Ok(())
    }

    /// Passes each view's changes on to those that read it, and makes `version` readable.
    pub fn seal(&mut self, version: Version) -> Result<()> {
        for place in 0..self.views.len() {
            let (sources, rest) = self.views.split_at_mut(place);
            let (cell, edges) = &mut rest[0];
            for edge in edges {
                edge.pass_on(&sources[edge.source].0, cell, (self.sealed, version))?;
            }
            cell.end_history();
            cell.seal(version);
            cell.retain(self.sealed.unwrap_or(version), &[]);
        }
        self.sealed = Some(version);
        Ok(())
    }

    /// The last view's answer.
    pub fn answer(&mut self, version: Version, request: Request) -> Result<Response> {
        let (cell, _) = self.views.last().context("the view is gone")?;
        let mut answering = self.responder.begin(version, request);
        loop {
            match self.responder.resume(&mut answering, cell, |_| false) {
                Some(response) => return Ok(response),
                None => skewproof_slice::end_step(),
            }
        }
    }
}

impl Edge {
    fn pass_on(
        &mut self,
        source: &Cell,
        dependent: &mut Cell,
        (old, new): (Option<Version>, Version),
    ) -> Result<()> {
        let side = |version| Side {
            version,
            has_failed_records: true,
        };
        let mut request = skewproof_derive::Request {
            old: old.map(side),
            new: Some(side(new)),
            wants_whole: true,
            slices: Slices {
                count: 1,
                chosen: vec![0],
            },
            on_error: self.on_error,
            first_id: 0,
        };
        let (derivation, mut next) = (&self.derivation, Some(0));
        let spans = derivation.spans(&Plan::default());
        let mut surveys = skewproof_derive::Surveys::default();
        while let Some(first_id) = next {
            request.first_id = first_id;
            let page = derivation.read_page(
                (source, (0, 0)),
                spans.as_ref(),
                &request,
                &mut surveys,
                &|| false,
            )?;
            let page = page.answer(derivation, || false)?;
            for (alias, rows) in &page.inputs {
                dependent.insert_encoded(*alias, &[&rows[..]])?;
            }
            for parts in &page.parts {
                for part in parts.decode()? {
                    skewproof_slice::spend(self.merger.update(derivation, 0, part));
                }
            }
            next = page.next_id;
        }
        while let Some(changes) = self.merger.take_changes(derivation, BATCH_PARTS) {
            (changes.project()?.iter()).for_each(|inputs| dependent.insert(inputs));
        }
        Ok(())
    }
}

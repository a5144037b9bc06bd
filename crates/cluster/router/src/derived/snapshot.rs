//! The history source that gives a build's cells the rows of other views, as they were at the version
//! at which the build was born. It needs nothing from the input log.

use std::cell::Cell;
use std::sync::Arc;

use anyhow::Context;
use futures::{StreamExt, stream};
use skewproof_control::{Build, Deployment, Version};
use skewproof_derive::Slices;
use skewproof_follower::Control;
use skewproof_hypercube::Routes;
use skewproof_join::{Inputs, Program, join_graph};
use skewproof_net::{Endpoint, Outcome};
use skewproof_transfer::{Pace, Routable, StateSender};

use super::fetch::Fetcher;
use super::source::{Intake, Source};

/// How many cells are asked for a page at once.
const CELLS_ASKED: usize = 32;

/// The job that delivers some slices of every source.
pub struct Snapshot {
    program: Arc<Program>,
    routes: Routes,
    version: Version,
    pace: Pace,
    state_sender: StateSender,
}

impl Snapshot {
    pub fn new(deployment: &Deployment, build: &Build, pace: Pace, sender: StateSender) -> Self {
        Self {
            program: Program::new(deployment.view.clone()),
            routes: Routes::new(&join_graph(&deployment.view), &build.grid.plan),
            version: build.grid.born,
            pace,
            state_sender: sender,
        }
    }

    pub async fn deliver(
        mut self,
        endpoint: Endpoint,
        control: Control,
        slices: Slices,
    ) -> Outcome {
        let sources = Source::all(&control.state(), &self.program, &slices);
        let Some(sources) = sources else {
            return Outcome::Failed("a view that it reads has been dropped".into());
        };
        for source in &sources {
            let fetcher = Fetcher {
                endpoint: &endpoint,
                control: &control,
                dependent: self.program.view().id,
                source: source.id,
            };
            if let Err(error) = self.deliver_source(source, fetcher).await {
                return Outcome::Failed(format!("{error:#}"));
            }
        }
        self.state_sender.finish().await
    }

    async fn deliver_source(
        &mut self,
        source: &Source,
        fetcher: Fetcher<'_>,
    ) -> anyhow::Result<()> {
        let (state, lost) = (fetcher.control.state(), "a view that it reads lost a cell");
        let questions = (source.asker(&state)).and_then(|asker| asker.snapshot(self.version));
        let questions = questions.context(lost)?;
        let targets = fetcher.targets(&state, &questions).context(lost)?;
        let dependent = state.layout.views.get(&fetcher.dependent);
        let is_urgent = Cell::new(dependent.is_some_and(|it| state.layout.is_urgent(it)));
        let pace = self.pace.clone();
        let mut intake = Intake::new(source, &pace, fetcher.endpoint.host(), &is_urgent);
        let asking = async {
            let mut pages = stream::iter(questions.iter().zip(targets))
                .map(|(asked, target)| fetcher.pages(asked, target).map(|page| (asked.cell, page)))
                .flatten_unordered(CELLS_ASKED);
            while let Some((cell, page)) = pages.next().await {
                intake.add(cell, page).await?;
                while let Some((_, batches)) = intake.next_whole()? {
                    self.carry(batches).await;
                }
                self.pace.step().await;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            biased;
            asked = asking => asked?,
            () = fetcher.targets_change(&state, &questions) => anyhow::bail!(lost),
        }
        while let Some((_, batches)) = intake.next().await? {
            self.carry(batches).await;
        }
        Ok(())
    }

    async fn carry(&mut self, batches: Vec<Inputs>) {
        for inputs in batches {
            let routable = Routable::new(self.program.view(), inputs);
            let split = routable.split(self.state_sender.cells(), &self.routes);
            self.state_sender.carry(split).await;
        }
        self.pace.step().await;
    }
}

//! History from the log: a checkpoint's pages, and the input since, routed to a build's new cells.
//!
//! This serves recovery and a new view's backfill alike. Inserts commute, so the sources of a build
//! run side by side, on all routers, while live frames reach the same cells. The input since
//! comes from what the router has kept, as far back as that goes.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use skewproof_hypercube::{CellIndex, JoinGraph, Plan, Routes};
use skewproof_input::Malformed;
use skewproof_join::Program;
use skewproof_log::{Log, LogError};
use tokio::time::Instant;

use super::projection::project;
use super::recent::{Recent, Routed};
use crate::Version;
use crate::checkpoint::{Blob, BlobReader, LaneState, Manifest, PageName, Pages};
use crate::control::{Build, Control, Deployment, Grid, Position, Source, Start};
use crate::courier::Courier;
use crate::message::Outcome;
use crate::pace::Pace;
use crate::reading::InputReader;
use crate::routing::{Routable, join_graph, owned_by};

/// Records combined in one step of a replay: enough to combine well, and done in a few milliseconds.
const REPLAY_STEP_RECORDS: usize = 32 << 10;
/// Kept sections are small, and go on in batches of about this size.
const RESEND_STEP_BYTES: usize = 64 << 10;

/// The delivery of one source.
pub struct History {
    log: Arc<dyn Log>,
    pace: Pace,
    program: Arc<Program>,
    graph: JoinGraph,
    plan: Arc<Plan>,
    /// The places of the new cells.
    wanted: Vec<CellIndex>,
    routes: Routes,
    courier: Courier,
    /// The start of the new cells' span.
    time_micros: i64,
}

enum Fault {
    Checkpoint(Version, String),
    /// The input that a cut names is gone.
    Lost(String),
    Missing(LogError),
    /// The input that the view needs has been trimmed.
    Trimmed(String),
    Unreadable(String),
}

impl History {
    pub fn new(
        log: Arc<dyn Log>,
        pace: Pace,
        deployment: &Deployment,
        build: &Build,
        courier: Courier,
    ) -> Self {
        let (graph, Grid { plan, cells, .. }) = (join_graph(&deployment.view), &build.grid);
        Self {
            log,
            pace,
            program: Program::new(deployment.view.clone()),
            routes: Routes::new(&graph, plan),
            graph,
            plan: plan.clone(),
            wanted: (0..cells.len())
                .filter(|at| build.is_new(&cells[*at]))
                .collect(),
            courier,
            time_micros: build.grid.span.start,
        }
    }

    pub fn deliver(
        self,
        mut source: Source,
        recent: &Recent,
        control: Control,
    ) -> impl Future<Output = Outcome> + use<> {
        let mut kept = Vec::new();
        if let Source::Replay {
            partition,
            from,
            to,
            ..
        } = &mut source
            && let Start::Birth(Position { offset, .. }) | Start::Checkpoint { offset, .. } = *from
        {
            (*to, kept) = recent.tail(self.program.view().id, *partition, offset, *to);
        }
        self.deliver_both(source, kept, control)
    }

    /// Delivers `source` from the log, and the input after it that has been `kept`.
    async fn deliver_both(
        mut self,
        source: Source,
        kept: Vec<Rc<Routed>>,
        control: Control,
    ) -> Outcome {
        let (started, is_replay) = (Instant::now(), matches!(source, Source::Replay { .. }));
        let delivered = match source {
            Source::Checkpoint {
                version,
                manifests,
                share,
                ..
            } => {
                let restored = self.restore(manifests, share).await;
                restored.map_err(|why| Fault::Checkpoint(version, why.to_string()))
            }
            Source::Replay {
                partition,
                from,
                to,
                ..
            } => match self.resend(&kept).await {
                Ok(()) => self.replay(partition, from, to).await,
                Err(why) => Err(Fault::Unreadable(why.to_string())),
            },
            Source::Cell(_) => Err(Fault::Unreadable("a router holds no cells".into())),
        };
        let (view, took) = (&self.program.view().name, started.elapsed());
        tracing::debug!(%view, is_replay, kept = kept.len(), ?took, "a source has been read");
        let why = match delivered {
            Ok(()) => return self.courier.finish().await,
            Err(Fault::Checkpoint(checkpoint, why)) => return Outcome::Damaged { checkpoint, why },
            Err(Fault::Trimmed(why)) => return Outcome::Impossible(why),
            Err(Fault::Unreadable(why)) => return Outcome::Failed(why),
            // Nothing is trimmed under a running replay, so this one's build has ended.
            Err(Fault::Missing(error)) if control.was_trimmed(&error).await => {
                return Outcome::Failed(error.to_string());
            }
            Err(Fault::Missing(error)) => error.to_string(),
            Err(Fault::Lost(why)) => why,
        };
        control.halt(why.clone()).await;
        Outcome::Failed(why)
    }

    async fn restore(
        &mut self,
        mut manifests: Vec<(Blob, Vec<usize>)>,
        (share, shares): (u8, u8),
    ) -> anyhow::Result<()> {
        let log = self.log.clone();
        let mut reader = BlobReader::new(&*log);
        let mut wanted: BTreeMap<Blob, BTreeSet<PageName>> = BTreeMap::new();
        manifests.sort();
        for (manifest, aliases) in manifests {
            let pages: Manifest = reader.read(manifest).await?;
            for (name, blob) in pages
                .into_iter()
                .filter(|((it, _), _)| aliases.contains(it))
            {
                wanted.entry(blob).or_default().insert(name);
            }
        }
        let run = wanted.len().div_ceil(shares.max(1).into());
        for (blob, mut names) in wanted.into_iter().skip(run * usize::from(share)).take(run) {
            let pages: Pages = reader.read(blob).await?;
            // The blob's other pages have been written again since, or are not needed.
            for ((alias, _), rows) in pages.into_iter().filter(|(name, _)| names.remove(name)) {
                self.carry(alias, &rows).await?;
            }
            anyhow::ensure!(
                names.is_empty(),
                "a blob lacks pages that its manifest lists"
            );
        }
        Ok(())
    }

    /// As from a checkpoint, each row is taken from the cell that owned it.
    async fn resend(&mut self, kept: &[Rc<Routed>]) -> anyhow::Result<()> {
        let program = self.program.clone();
        for run in kept.chunk_by(|a, b| a.plan_id == b.plan_id) {
            let old = &run[0].plan;
            let owners = |alias| old.owners(&self.graph, alias, &self.plan, &self.wanted);
            let owners: Vec<_> = (0..self.graph.aliases.len()).map(owners).collect();
            let mut sections: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for routed in run {
                for (cell, alias, rows) in routed.sections().filter(|it| owners[it.1][it.0]) {
                    sections.entry((cell, alias)).or_default().push(rows);
                }
                self.pace.step().await;
            }
            for ((cell, alias), sections) in sections {
                let own_rows = owned_by(&self.graph, old, cell);
                let bytes: usize = sections.iter().map(|rows| rows.len()).sum();
                for batch in sections.chunks(sections.len().div_ceil(1 + bytes / RESEND_STEP_BYTES))
                {
                    let all = Routable::new(program.view(), program.decode_all(alias, batch)?);
                    if let Some(rows) = all.hand_over(1, &own_rows).encode(0) {
                        self.carry(alias, &rows).await?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn replay(&mut self, partition: u32, from: Start, to: Position) -> Result<(), Fault> {
        let mut state = match from {
            Start::Birth(position) => LaneState {
                position,
                ..LaneState::default()
            },
            Start::Origin(blob) => self.origin(blob).await.map_err(Fault::Trimmed)?,
            Start::Checkpoint { offset, .. } if offset == to.offset => return Ok(()),
            Start::Checkpoint { version, lane, .. } => {
                (BlobReader::new(&*self.log).read(lane).await)
                    .map_err(|why| Fault::Checkpoint(version, why.to_string()))?
            }
        };
        let mut reader = match from {
            Start::Birth(position) => InputReader::at(self.log.clone(), partition, position.offset),
            _ => InputReader::new(self.log.clone(), partition, &state),
        };
        let unreadable = |why: Malformed| Fault::Unreadable(why.to_string());
        while state.position.offset < to.offset {
            let (mut entries, mut records) = (Vec::new(), 0);
            while records < REPLAY_STEP_RECORDS && state.position.offset < to.offset {
                let entry = reader.next(|| to.offset).await;
                let entry = entry.map_err(Fault::Missing)?;
                state.pass(&entry);
                let fresh = state.seen.admit(entry.bytes).map_err(unreadable)?;
                records += fresh.records();
                entries.push(fresh);
                self.pace.step().await;
            }
            let (mut portions, cells) = (Vec::new(), self.courier.cells());
            let keep = |_, routable| portions.push(routable);
            project(&[&self.program], &entries, cells, keep).map_err(unreadable)?;
            for routable in portions {
                self.route(routable).await;
            }
        }
        if state.position != to {
            return Err(Fault::Lost(format!(
                "input partition {partition} has been rewritten"
            )));
        }
        Ok(())
    }

    /// The lane where the log now starts, if the view can do without all that came before.
    async fn origin(&self, blob: Blob) -> Result<LaneState, String> {
        let origin: LaneState = (BlobReader::new(&*self.log).read(blob).await).map_err(|why| {
            format!("the log has been trimmed, and its new start is unreadable: {why}")
        })?;
        match origin
            .greatest
            .needed_by(self.program.view(), self.time_micros)
        {
            Some(stream) => Err(format!(
                "it may need records of \"{stream}\" that have been trimmed from the log; \
                 only a recent range within the stream's retention can do without them"
            )),
            None => Ok(origin),
        }
    }

    async fn carry(&mut self, alias: usize, rows: &[u8]) -> anyhow::Result<()> {
        let inputs = self.program.decode(alias, rows)?;
        self.route(Routable::new(self.program.view(), inputs)).await;
        Ok(())
    }

    async fn route(&mut self, routable: Routable) {
        self.courier
            .carry(routable.split(self.courier.cells(), &self.routes))
            .await;
        self.pace.step().await;
    }
}

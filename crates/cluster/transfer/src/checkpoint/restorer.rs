//! Reads some cells of a checkpoint from the store, and sends their rows to a build's new cells.
//!
//! A new cell's worker reads the saved cell at the same index. If the plan has not changed since the
//! checkpoint, that has nearly all its rows, so they cross the network only once, from the store. Other
//! workers search the saved cells that may hold the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use skewproof_control::{Blob, GridId, Subject, Version};
use skewproof_hypercube::Routes;
use skewproof_join::Program;
use skewproof_net::Outcome;
use tokio::time::Instant;

use crate::checkpoint::blobs::{PageName, Pages};
use crate::{Blobs, Manifest, Pace, Routable, StateSender};

/// How many blobs are fetched at once.
const READ_AHEAD: usize = 4;

/// One history source that reads from a checkpoint.
pub struct Restorer {
    /// The checkpoint store.
    pub blobs: Blobs,
    /// Shares the worker's thread with live versions.
    pub pace: Pace,
    /// The compiled view, which decodes the rows.
    pub program: Arc<Program>,
    /// The routes of the new cells' plan.
    pub routes: Routes,
    /// Delivers the rows to the new cells.
    pub state_sender: StateSender,
    /// The build's grid, and which of its sources this is.
    pub source: (GridId, usize),
}

impl Restorer {
    /// Delivers the pages of the given aliases from each manifest of the checkpoint at `version`.
    pub async fn restore(
        mut self,
        version: Version,
        manifests: Vec<(Blob, Vec<usize>)>,
    ) -> Outcome {
        let started = Instant::now();
        let carried = self.carry_all(manifests).await;
        let (view, took) = (&self.program.view().name, started.elapsed());
        tracing::debug!(%view, version, ?took, "a part of a checkpoint has been read");
        match carried {
            Ok(()) => self.state_sender.finish().await,
            Err(why) => Outcome::Damaged {
                subject: Subject::View(self.program.view().id),
                checkpoint: version,
                why,
            },
        }
    }

    async fn carry_all(&mut self, manifests: Vec<(Blob, Vec<usize>)>) -> Result<(), String> {
        let (blobs, source) = (&self.blobs.clone(), self.source);
        let mut wanted: BTreeMap<Blob, BTreeSet<PageName>> = BTreeMap::new();
        let read =
            async |(blob, aliases)| (blobs.read_for::<Manifest>(source, blob).await, aliases);
        let mut manifests = stream::iter(manifests).map(read).buffered(READ_AHEAD);
        while let Some((manifest, aliases)) = manifests.next().await {
            let aliases: Vec<usize> = aliases;
            for (name, blob) in (manifest?.into_iter()).filter(|((it, _), _)| aliases.contains(it))
            {
                wanted.entry(blob).or_default().insert(name);
            }
        }
        // Reads go on while rows are delivered, so that a slow cell is not taken for a slow store.
        let (sender, mut arrivals) = tokio::sync::mpsc::channel(READ_AHEAD);
        let reading = async move {
            let read = async |(blob, names)| (blobs.read_for::<Pages>(source, blob).await, names);
            let wanted = Vec::from_iter(wanted);
            for batch in wanted.chunks(READ_AHEAD) {
                for arrival in futures::future::join_all(batch.iter().cloned().map(read)).await {
                    sender
                        .send(arrival)
                        .await
                        .map_err(|gone| gone.to_string())?;
                }
            }
            Ok(())
        };
        let delivering = async {
            while let Some((pages, names)) = arrivals.recv().await {
                self.carry(pages?, &names).await?;
            }
            Ok::<(), String>(())
        };
        futures::future::try_join(reading, delivering)
            .await
            .map(drop)
    }

    /// Delivers the pages in `names`. The blob's other pages have since been rewritten, or are not
    /// needed.
    async fn carry(&mut self, mut pages: Pages, names: &BTreeSet<PageName>) -> Result<(), String> {
        pages.retain(|(name, _)| names.contains(name));
        if BTreeSet::from_iter(pages.iter().map(|(name, _)| *name)) != *names {
            return Err("a blob lacks pages that its manifest lists".into());
        }
        for ((alias, _), rows) in pages {
            let inputs = (self.program.read_saved(alias, &rows)).map_err(|why| why.to_string())?;
            let routable = Routable::new(self.program.view(), inputs);
            let split = routable.split(self.state_sender.cells(), &self.routes);
            self.state_sender.carry(split).await;
            self.pace.step().await;
        }
        Ok(())
    }
}

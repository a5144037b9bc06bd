//! Reads some cells of a checkpoint from the store, and sends their rows to a build's new cells.
//!
//! A new cell's worker reads the saved cell at the same index. If the plan has not changed since the
//! checkpoint, that has nearly all its rows, so they cross the network only once, from the store. Other
//! workers search the saved cells that may hold the rest.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use skewproof_checkpoint::{Error, Extent, Store};
use skewproof_control::{GridId, Subject, Version};
use skewproof_hypercube::Routes;
use skewproof_join::{Program, SegmentFile};
use skewproof_net::Outcome;
use tokio::time::Instant;

use crate::checkpoint::manifest::{OldPages, PageName};
use crate::checkpoint::segments::SavedSegment;
use crate::{Blobs, Manifest, Pace, Routable, StateSender};

/// Pages are fetched in runs of about this size, and so many runs at once.
const RUN_BYTES: u64 = 4 << 20;
const READ_AHEAD: usize = 4;

/// Some pages in one pack, in its order.
type Run = [(Extent, PageName)];

/// One history source that reads from a checkpoint.
pub struct Restorer {
    /// The checkpoint store.
    pub blobs: Blobs,
    /// Shares the worker's thread with live versions.
    pub pace: Pace,
    /// The compiled view, which decodes the rows.
    pub program: Arc<Program>,
    /// The view that saved the rows, if they have been inherited.
    pub saved_by: Option<Arc<Program>>,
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
        manifests: Vec<(Extent, Vec<usize>)>,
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

    async fn carry_all(&mut self, manifests: Vec<(Extent, Vec<usize>)>) -> Result<(), String> {
        let (blobs, source) = (&self.blobs.clone(), self.source);
        let reader = self.saved_by.as_ref().unwrap_or(&self.program).clone();
        let (mut wanted, mut frozen) = (Vec::new(), Vec::new());
        let read = async |(address, aliases): (Extent, Vec<usize>)| {
            let read = async |store: &Store| Manifest::read(store, address).await;
            (blobs.retrying_for(source, read).await, aliases)
        };
        let mut manifests = stream::iter(manifests).map(read).buffered(READ_AHEAD);
        while let Some((manifest, aliases)) = manifests.next().await {
            let mut manifest = manifest?;
            (manifest.pages).retain(|(alias, _), _| aliases.contains(alias));
            let hot = manifest.pages.iter().filter(|(_, it)| it.segment.is_none());
            wanted.extend(hot.map(|(name, page)| (page.content, *name)));
            frozen.extend(SavedSegment::all_in(&manifest, reader.view())?);
        }
        wanted.sort_unstable();
        // Reads go on while rows are delivered, so that a slow cell is not taken for a slow store.
        let (sender, mut arrivals) = tokio::sync::mpsc::channel(READ_AHEAD);
        let hot = runs(&wanted).into_iter().map(|run| (run, None));
        let jobs = Vec::from_iter(hot.chain(frozen.iter().map(|it| (&it.pages[..], Some(it)))));
        let reading = async move {
            let read = |&(pages, segment)| {
                blobs.retrying_for(source, async move |store| {
                    read_pages(store, pages, segment).await
                })
            };
            for batch in jobs.chunks(READ_AHEAD) {
                for arrival in futures::future::join_all(batch.iter().map(read)).await {
                    (sender.send(arrival).await).map_err(|gone| gone.to_string())?;
                }
            }
            Ok(())
        };
        let delivering = async {
            while let Some(arrival) = arrivals.recv().await {
                let (pages, segment) = arrival?;
                for ((alias, _), bytes) in pages {
                    let strings = match &segment {
                        Some((saved, file)) => saved.own_rows(&reader, alias, file, &bytes)?,
                        None => vec![bytes],
                    };
                    for rows in strings {
                        self.carry(alias, &rows).await?;
                    }
                    self.pace.step().await;
                }
            }
            Ok::<(), String>(())
        };
        futures::future::try_join(reading, delivering)
            .await
            .map(drop)
    }

    async fn carry(&mut self, alias: usize, rows: &[u8]) -> Result<(), String> {
        let reader = self.saved_by.as_ref().unwrap_or(&self.program);
        let inputs = reader
            .read_saved(alias, rows)
            .and_then(|it| self.program.inherit(reader, it));
        for inputs in inputs.map_err(|why| why.to_string())? {
            let routable = Routable::new(self.program.view(), inputs);
            let split = routable.split(self.state_sender.cells(), &self.routes);
            self.state_sender.carry(split).await;
        }
        self.pace.step().await;
        Ok(())
    }
}

/// Divides sorted pages into runs. A blob of stored format 25 can only be read whole.
fn runs(pages: &Run) -> Vec<&Run> {
    let mut bytes = 0;
    let goes_on = |(last, _): &(Extent, _), (next, _): &(Extent, _)| {
        bytes += last.part.map_or(0, |_| last.bytes());
        let goes_on = last.blob == next.blob && bytes < RUN_BYTES;
        bytes *= u64::from(goes_on);
        goes_on
    };
    pages.chunk_by(goes_on).collect()
}

/// Reads some sorted pages, and the segment that they refer to if they are frozen.
async fn read_pages<'a>(
    store: &Store,
    pages: &Run,
    segment: Option<&'a SavedSegment>,
) -> Result<(OldPages, Option<(&'a SavedSegment, Arc<dyn SegmentFile>)>), Error> {
    let strings = futures::future::try_join_all(runs(pages).iter().map(|it| read_run(store, it)));
    let strings = strings.await?.concat();
    match segment {
        Some(segment) => Ok((strings, Some((segment, segment.fetch(store).await?)))),
        None => Ok((strings, None)),
    }
}

/// The byte strings that a run's pages consist of.
async fn read_run(store: &Store, run: &Run) -> Result<OldPages, Error> {
    let blob = run[0].0.blob;
    let Some(parts) = Option::<Vec<_>>::from_iter(run.iter().map(|(extent, _)| extent.part)) else {
        // The blob's other pages have since been rewritten, or are not needed.
        let mut pages = store.get::<OldPages>(blob).await?;
        pages.retain(|(name, _)| run.iter().any(|(_, wanted)| wanted == name));
        return match (run.iter()).all(|(_, wanted)| pages.iter().any(|(name, _)| wanted == name)) {
            true => Ok(pages),
            false => Err(Error::Damaged(
                "a blob lacks pages that its manifest lists".into(),
            )),
        };
    };
    let mut pages = Vec::new();
    for ((_, name), content) in run.iter().zip(store.get_parts(blob, &parts).await?) {
        let strings: Vec<Bytes> = Extent::decode(&content).map_err(Error::Damaged)?;
        pages.extend(strings.into_iter().map(|bytes| (*name, bytes)));
    }
    Ok(pages)
}

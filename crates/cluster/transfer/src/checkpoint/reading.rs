//! Fetches saved pages from the store for one source of a build, in few requests and a little ahead of their use.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join, try_join_all};
use skewproof_checkpoint::{Error, Extent, Store};
use skewproof_control::GridId;
use skewproof_join::{MemoryShelf, SegmentFile, Shelf};

use crate::checkpoint::manifest::{OldPages, PageName};
use crate::{Blobs, Manifest};

/// Pages are fetched in runs of about this size, and so many runs at once.
const RUN_BYTES: u64 = 4 << 20;
pub(super) const READ_AHEAD: usize = 4;

/// Some pages in one pack, in its order.
type Run = [(Extent, PageName)];

/// A segment that has been read whole.
type Fetched = Option<Arc<dyn SegmentFile>>;

/// The store, and the build's grid and source that wait for it.
#[derive(Clone)]
pub(super) struct Reader(pub Blobs, pub (GridId, usize));

/// Some pages that are fetched together, with what their reader must know of them.
pub(super) struct Fetch<T> {
    pages: Vec<(Extent, PageName)>,
    segment: Option<Extent>,
    note: T,
}

impl<T: Clone> Fetch<T> {
    pub fn all(mut pages: Vec<(Extent, PageName)>, note: &T) -> Vec<Self> {
        pages.sort_unstable();
        let fetch = |run: &Run| Self {
            pages: run.to_vec(),
            segment: None,
            note: note.clone(),
        };
        runs(&pages).into_iter().map(fetch).collect()
    }

    /// Frozen pages, with the whole segment that they refer to.
    pub fn with_segment(mut pages: Vec<(Extent, PageName)>, segment: Extent, note: T) -> Self {
        pages.sort_unstable();
        let segment = Some(segment);
        Self {
            pages,
            segment,
            note,
        }
    }
}

impl Reader {
    pub async fn manifest(&self, address: Extent) -> Result<Manifest, String> {
        let read = async |store: &Store| Manifest::read(store, address).await;
        self.0.retrying_for(self.1, read).await
    }

    /// Shows `visit` each byte string of each page.
    pub async fn visit<T>(
        &self,
        fetches: &[Fetch<T>],
        mut visit: impl AsyncFnMut(PageName, Bytes, &Fetched, &T) -> Result<(), String>,
    ) -> Result<(), String> {
        // Reads go on while rows are delivered, so that a slow cell is not taken for a slow store.
        let (sender, mut arrivals) = tokio::sync::mpsc::channel(READ_AHEAD);
        let reading = async move {
            let read =
                |fetch| (self.0).retrying_for(self.1, async move |store| read(store, fetch).await);
            for batch in fetches.chunks(READ_AHEAD) {
                for arrival in join_all(batch.iter().map(read)).await {
                    (sender.send(arrival).await).map_err(|gone| gone.to_string())?;
                }
            }
            Ok(())
        };
        let visiting = async {
            while let Some(arrival) = arrivals.recv().await {
                let (pages, segment, note) = arrival?;
                for (name, bytes) in pages {
                    visit(name, bytes, &segment, note).await?;
                }
            }
            Ok(())
        };
        try_join(reading, visiting).await.map(drop)
    }
}

async fn read<'a, T>(
    store: &Store,
    fetch: &'a Fetch<T>,
) -> Result<(OldPages, Fetched, &'a T), Error> {
    let strings = try_join_all(runs(&fetch.pages).iter().map(|it| read_run(store, it))).await?;
    let mut segment = None;
    if let Some(Extent { blob, part }) = fetch.segment {
        segment = Some(MemoryShelf.put(store.get_parts(blob, part.as_slice()).await?.concat()));
    }
    Ok((strings.concat(), segment, &fetch.note))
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

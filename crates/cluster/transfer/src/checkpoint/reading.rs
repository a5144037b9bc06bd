//! Fetches saved pages from the store for one source of a build, in few requests and a little ahead of their use.
//!
//! Packs are read newest first. So a page's patches come before the rows that they replace, which are left out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, stream};
use skewproof_checkpoint::{Error, Extent, Store};
use skewproof_control::GridId;
use skewproof_join::{Inputs, Kept, MemoryShelf, PageSlots, Program, SegmentFile, Shelf};

use crate::checkpoint::manifest::{Listed, OldPages, PageContent, PageName};
use crate::checkpoint::restorer::text;
use crate::room::Room;
use crate::{Blobs, Manifest};

/// Pages are fetched in runs of about this size, and so many runs at once.
const RUN_BYTES: u64 = 4 << 20;
pub(super) const READ_AHEAD: usize = 4;
/// A source holds this much that it has fetched, or one fetch if that is more. Sources do not share it, since one may
/// wait for a cell that another has yet to attach.
const AHEAD_BYTES: u64 = 24 << 20;

/// Some pages in one pack, in its order.
type Run = [Listed];

/// One of a page's byte strings, and which of its rows count.
pub(super) struct Piece<'a> {
    pub name: PageName,
    pub bytes: Bytes,
    pub kept: &'a mut Kept,
}

impl Piece<'_> {
    /// For a hot page of an alias, which `program` has saved.
    pub fn inputs(self, program: &Program) -> Result<Inputs, String> {
        let all = program.read_saved(self.name.0, &self.bytes);
        all.and_then(|it| it.keeping(self.kept)).map_err(text)
    }
}

/// For each page of which only some extents have been read: how many, and the slots that those replace.
#[derive(Default)]
struct Stacks(BTreeMap<Extent, (usize, PageSlots)>);

impl Stacks {
    fn kept(&mut self, listed: Listed, content: &PageContent) -> Result<Kept, String> {
        let Some((first, newer)) = listed.stack else {
            return Ok(Kept::default());
        };
        let (read, mut replaced) = self.0.remove(&first).unwrap_or_default();
        let layer = content.layer.as_ref().filter(|_| read == newer);
        let kept = (layer.ok_or("a page's patches do not fit it")?).kept(&mut replaced);
        (self.0).extend((listed.extent != first).then_some((first, (read + 1, replaced))));
        Ok(kept)
    }
}

/// A segment that has been read whole.
type Fetched = Option<Arc<dyn SegmentFile>>;

/// The store, and the build's grid and source that wait for it.
#[derive(Clone)]
pub(super) struct Reader(pub Blobs, pub (GridId, usize));

/// Some pages that are fetched together, with what their reader must know of them.
pub(super) struct Fetch<T> {
    pages: Vec<Listed>,
    segment: Option<Extent>,
    note: T,
}

impl<T> Fetch<T> {
    fn bytes(&self) -> u64 {
        let extents = self.pages.iter().map(|it| it.extent).chain(self.segment);
        extents.map(|it| it.bytes()).sum()
    }
}

impl<T: Clone> Fetch<T> {
    pub fn all(mut pages: Vec<Listed>, note: &T) -> Vec<Self> {
        sort(&mut pages);
        let fetch = |run: &Run| Self {
            pages: run.to_vec(),
            segment: None,
            note: note.clone(),
        };
        runs(&pages, |it| it.extent)
            .into_iter()
            .map(fetch)
            .collect()
    }

    /// Frozen pages, with the whole segment that they refer to.
    pub fn with_segment(mut pages: Vec<Listed>, segment: Extent, note: T) -> Self {
        sort(&mut pages);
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
    pub async fn visit<'a, T>(
        &self,
        fetches: &'a [Fetch<T>],
        mut visit: impl AsyncFnMut(Piece<'_>, &Fetched, &T) -> Result<(), String>,
    ) -> Result<(), String> {
        // Reads go on while rows are delivered, so that a slow cell is not taken for a slow store.
        let room = Room::new(AHEAD_BYTES);
        let (sender, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
        let fetch = async |fetch: &'a Fetch<T>| {
            let held = room.take(fetch.bytes()).await;
            let read = async move |store: &Store| read(store, fetch).await;
            (self.0.retrying_for(self.1, read).await, held)
        };
        let reading = async move {
            let mut reads = stream::iter(fetches).map(&fetch).buffered(READ_AHEAD);
            while let Some(arrival) = reads.next().await {
                sender.send(arrival).map_err(|gone| gone.to_string())?;
            }
            Ok(())
        };
        let visiting = async {
            let mut stacks = Stacks::default();
            while let Some((arrival, _held)) = arrivals.recv().await {
                let (pages, segment, note) = arrival?;
                for (listed, content) in pages {
                    let (name, kept) = (listed.name, &mut stacks.kept(listed, &content)?);
                    for bytes in content.strings {
                        visit(Piece { name, bytes, kept }, &segment, note).await?;
                    }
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
) -> Result<(Vec<(Listed, PageContent)>, Fetched, &'a T), Error> {
    let runs = runs(&fetch.pages, |it| it.extent);
    let strings = try_join_all(runs.iter().map(|it| read_run(store, it))).await?;
    let mut segment = None;
    if let Some(Extent { blob, part }) = fetch.segment {
        let whole = store.get_parts(blob, part.as_slice()).await?.pop();
        segment = Some(MemoryShelf.put(whole.unwrap_or_default().into()));
    }
    Ok((
        strings.into_iter().flatten().collect(),
        segment,
        &fetch.note,
    ))
}

fn sort(pages: &mut Run) {
    pages.sort_unstable_by_key(|it| (Reverse(it.extent.blob.version), it.extent, it.name));
}

/// Divides sorted pages into runs. A blob of stored format 25 can only be read whole.
pub(super) fn runs<T>(pages: &[T], extent: impl Fn(&T) -> Extent) -> Vec<&[T]> {
    let mut bytes = 0;
    let goes_on = |last: &T, next: &T| {
        let (last, next) = (extent(last), extent(next));
        bytes += last.part.map_or(0, |_| last.bytes());
        let goes_on = last.blob == next.blob && bytes < RUN_BYTES;
        bytes *= u64::from(goes_on);
        goes_on
    };
    pages.chunk_by(goes_on).collect()
}

/// What a run's extents hold.
async fn read_run(store: &Store, run: &Run) -> Result<Vec<(Listed, PageContent)>, Error> {
    let blob = run[0].extent.blob;
    let Some(parts) = Option::<Vec<_>>::from_iter(run.iter().map(|it| it.extent.part)) else {
        // The blob's other pages have since been rewritten, or are not needed.
        let pages = store.get::<OldPages>(blob).await?;
        let content = |listed: &Listed| {
            let own = pages.iter().filter(|(name, _)| *name == listed.name);
            let (strings, layer) = (Vec::from_iter(own.map(|it| it.1.clone())), None);
            (!strings.is_empty()).then_some((*listed, PageContent { strings, layer }))
        };
        return Option::from_iter(run.iter().map(content))
            .ok_or_else(|| Error::Damaged("a blob lacks pages that its manifest lists".into()));
    };
    let contents = run.iter().zip(store.get_parts(blob, &parts).await?);
    let decoded = contents.map(|(listed, bytes)| Ok((*listed, Extent::decode(&bytes)?)));
    Result::from_iter(decoded).map_err(Error::Damaged)
}

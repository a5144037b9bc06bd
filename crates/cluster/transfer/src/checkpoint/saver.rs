//! Writes one cell's part of a checkpoint to the store.
//!
//! When several cells hold a copy of a row, only the first of them, its *owner*, saves it. The
//! checkpoint therefore holds each row once. But a cell with frozen rows saves its copies and its results too, so
//! that it can be attached (see `attacher.rs`).
//!
//! A page is written or patched if it has changed since the cell's base, or if a pack that holds it is being emptied.
//! A cell that has no such page writes nothing, and reports its old manifest. A frozen page is only a
//! reference to its segment, which is written once. A segment that the worker's disk lacks stays listed for as long as
//! anything reads it, if only an old version, since the store deletes what no manifest lists.
//!
//! Encoding shares the worker's thread with live versions, and every version waits for the slowest
//! worker. So each cell encodes its pages at an even pace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join;
use skewproof_checkpoint::{Claim, Extent, Lifetime, PackWriter, Unavailable};
use skewproof_control::{Blob, CellId, STORED, Version};
use skewproof_hypercube::{CellIndex, Plan, Transfer};
use skewproof_join::{Cell, Page, PageSlots, Program, join_graph};
use tokio::time::{Instant, sleep_until};

use crate::checkpoint::manifest::{Draft, PageContent, SavedPage, name};
use crate::checkpoint::sorting::{Sorted, Writing};
use crate::shelf::Segment;
use crate::{Blobs, Manifest, Pace, Routable, RoutedRows, owned_by};

/// About this much of one cell lies side by side in a pack, and can be read in one request.
const RUN_BYTES: usize = 2 << 20;

/// The record of what a cell saved at some version. A later checkpoint uses it to skip unchanged
/// pages.
#[derive(Clone)]
pub struct Base {
    /// The version at which the cell was saved.
    pub version: Version,
    /// Where its manifest is. If nothing had changed, that dates from an earlier version.
    pub address: Extent,
    pub(super) manifest: Arc<Manifest>,
    pub(super) claim: Arc<Claim>,
    /// Those that its manifest lists.
    pub(super) segments: Arc<[Weak<Segment>]>,
}

impl Base {
    /// For a cell that has been attached. Its pages are new, but the checkpoint at `version` has its segments.
    pub(crate) fn of_segments(
        version: Version,
        address: Extent,
        segments: &[(Arc<Segment>, Extent)],
    ) -> Self {
        Self {
            version,
            address,
            manifest: Arc::new(Manifest {
                segments: BTreeMap::from_iter(segments.iter().map(|(it, at)| (it.number, *at))),
                ..Manifest::default()
            }),
            segments: segments.iter().map(|(it, _)| Arc::downgrade(it)).collect(),
            claim: Arc::default(),
        }
    }

    /// Whether a recovery can attach what was saved.
    pub fn is_attachable(&self) -> bool {
        self.manifest.time_micros.is_some()
    }

    /// The size of the extents that it refers to.
    pub fn bytes(&self) -> u64 {
        self.claim.values().sum::<u64>() - self.address.bytes()
    }
}

/// All that a checkpoint needs of a cell.
pub struct CellSnapshot {
    /// Each with its slots that have been written since that version, if it can be patched.
    pub(super) pages: Vec<(Page, Option<PageSlots>)>,
    pub(super) written_since: Option<Version>,
    /// The cell's time, if it can be attached.
    pub(super) time_micros: Option<i64>,
}

impl CellSnapshot {
    /// `pages` are a snapshot that has just been taken of `cell`, at `version`.
    pub fn new(cell: &mut Cell, mut pages: Vec<Page>, version: Version) -> Self {
        let results = cell.snapshot_results();
        let time_micros = results.as_ref().map(|_| cell.time_micros());
        // Rows from other views are not saved, because a snapshot of those views replaces them.
        pages.retain(|page| !cell.program().view().aliases[page.alias()].stream.is_signed);
        pages.extend(results.into_iter().flatten());
        let (written_since, written) = cell.take_writes(&pages, version);
        Self {
            pages: pages.into_iter().zip(written).collect(),
            written_since,
            time_micros,
        }
    }
}

/// The job that saves one cell at one version.
pub struct Saver {
    /// The checkpoint store.
    pub blobs: Blobs,
    /// Shares the worker's thread with live versions.
    pub pace: Pace,
    /// The compiled view.
    pub program: Arc<Program>,
    /// The plan that determines which rows the cell owns.
    pub plan: Arc<Plan>,
    /// The cell, and its index in that plan.
    pub cell: (CellId, CellIndex),
    /// The version of the checkpoint attempt.
    pub version: Version,
    /// The time over which cells spread their writing.
    pub spread: Duration,
}

impl Saver {
    /// Saves a snapshot of the cell. Returns the base for a later attempt. Pages are copied on write while a
    /// snapshot holds them, so it lets go of most before it returns the future.
    pub fn save(
        self,
        mut snapshot: CellSnapshot,
        base: Option<Base>,
    ) -> impl Future<Output = Result<Base, String>> {
        let graph = join_graph(self.program.view());
        let may_own = |alias| self.plan.owners(&graph, alias, &Plan::default(), &[0])[self.cell.1];
        let may_own: Vec<bool> = (0..graph.aliases.len()).map(may_own).collect();
        snapshot.pages.retain(|(page, _)| {
            (snapshot.time_micros.is_some() && self.program.is_attached(page.alias()))
                || may_own[page.alias()]
        });
        let sparse = self.blobs.pack_usage().sparse(self.version);
        let sorted = Sorted::new(snapshot, base.as_ref(), &sparse);
        let (view, moved) = (self.program.view().id, sorted.moved.len());
        let patches = sorted.changed.iter().filter(|it| it.1.is_some()).count();
        let whole = sorted.changed.len() - patches;
        tracing::debug!(view, self.version, whole, patches, moved, "saving pages");
        async move {
            let saved = self.save_changes(sorted, base, &sparse).await;
            let saved = saved.map_err(|why| self.blobs.cannot_write(self.version, &why))?;
            (self.blobs.pack_usage()).claim(self.cell.0, &saved.claim);
            Ok(saved)
        }
    }

    async fn save_changes(
        &self,
        sorted: Sorted,
        base: Option<Base>,
        sparse: &BTreeSet<Blob>,
    ) -> Result<Base, Unavailable> {
        let (view, version) = (self.program.view(), self.version);
        let Sorted {
            mut draft,
            mut changed,
            mut moved,
            segments,
            listed,
        } = sorted;
        let has_copies = draft.segments.len() + segments.len() > 0 || draft.time_micros.is_some();
        draft.owner = has_copies.then(|| STORED.encode(&(&*self.plan, self.cell.1)));
        let unchanged = |draft: &Manifest<Draft>| {
            let is_same = |base: &&Base| {
                !sparse.contains(&base.address.blob)
                    && draft.owner == base.manifest.owner
                    && draft.time_micros.is_some() == base.is_attachable()
                    && !base.claim.is_empty()
                    && draft.pages.len() == base.manifest.pages.len()
                    && draft.segments.len() == base.manifest.segments.len()
                    && draft.extents().all(|it| matches!(it, Draft::Saved(..)))
            };
            let base = base.as_ref().filter(is_same)?.clone();
            Some(Base { version, ..base })
        };
        if let Some(base) = unchanged(&draft).filter(|_| changed.is_empty()) {
            return Ok(base);
        }
        let writer = |lifetime| {
            self.blobs
                .pack_writer((version, lifetime), view.id, self.spread)
        };
        let [mut short, mut long, mut frozen] =
            [Lifetime::Short, Lifetime::Long, Lifetime::Frozen].map(writer);
        if !view.ranges.is_empty() {
            for (page, _) in (changed.iter_mut().chain(&mut moved)).filter(|it| it.1.is_none()) {
                page.detach();
                self.pace.step().await;
            }
        }
        let (is_settled, pages) = (changed.is_empty(), changed.len() + moved.len());
        let gap = (short.due() - Instant::now()) / pages.max(1) as u32;
        self.write(changed, gap, &mut short, &mut draft).await?;
        self.write(moved, gap, &mut long, &mut draft).await?;
        for (number, segment) in &segments {
            let bytes = segment.whole(&self.blobs.store()).await?;
            let added = frozen.add(vec![bytes]).await?.into_iter();
            (draft.segments).extend(added.map(|it| (*number, Draft::Pending(it))));
        }
        if let Some(base) = unchanged(&draft) {
            return Ok(base);
        }
        // A manifest can refer to no open pack but its own.
        let (first, mut last) = match is_settled {
            true => (short, long),
            false => (long, short),
        };
        try_join(first.finish(), frozen.finish()).await?;
        let address = last.add_index(|| draft.encode());
        last.finish().await?;
        let (address, manifest) = (address.saved().zip(draft.saved())).expect("all has been saved");
        for (number, segment) in segments {
            segment.note_saved(manifest.segments[&number]);
        }
        let mut claim = Claim::new();
        for extent in manifest.extents().chain([&address]) {
            *claim.entry(extent.blob).or_default() += extent.bytes();
        }
        Ok(Base {
            version,
            address,
            manifest: Arc::new(manifest),
            claim: Arc::new(claim),
            segments: listed.into_values().collect(),
        })
    }

    /// Encodes one of the pages in each `gap`, and lists in `draft` the patches, and the others that have rows.
    async fn write(
        &self,
        pages: Vec<Writing>,
        gap: Duration,
        writer: &mut PackWriter,
        draft: &mut Manifest<Draft>,
    ) -> Result<(), Unavailable> {
        let (view, mut due) = (self.program.view(), Instant::now());
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() {
            let own_rows = owned_by(&join_graph(view), &self.plan, self.cell.1);
            let (mut names, mut run, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some((page, written)) = pages.next_if(|_| bytes < RUN_BYTES) {
                if Instant::now() < due {
                    sleep_until(due).await;
                }
                self.pace.step().await;
                due += gap;
                let is_patch = written.is_some();
                let owned = (draft.time_micros.is_none()
                    || !self.program.is_attached(page.alias()))
                .then_some(&own_rows);
                let content = self.content(&page, written, owned);
                if is_patch || !content.strings.is_empty() {
                    let content = Extent::encode(&content);
                    bytes += content.len();
                    let segment = page.segment().map(|file| Segment::of(file).number);
                    names.push((name(&page), segment, is_patch));
                    run.push(content);
                }
            }
            for ((name, segment, is_patch), extent) in names.into_iter().zip(writer.add(run).await?)
            {
                let content = Draft::Pending(extent);
                match draft.pages.get_mut(&name).filter(|_| is_patch) {
                    Some(saved) => saved.patches.push(content),
                    None => drop(draft.pages.insert(name, SavedPage::whole(content, segment))),
                }
            }
        }
        Ok(())
    }

    /// What is saved of a page. Of a hot page of an alias, that may be only the rows that are `owned`.
    fn content(
        &self,
        page: &Page,
        written: Option<PageSlots>,
        owned: Option<&Transfer>,
    ) -> PageContent {
        let view = self.program.view();
        let (strings, layer) = match (page.frozen(), owned) {
            (Some((_, reference)), _) => (vec![reference.into()], None),
            _ if page.alias() >= view.aliases.len() => {
                let strings = Vec::from_iter(page.save_results().map(Into::into));
                (strings, page.layer(written, None))
            }
            (None, None) => {
                let strings = RoutedRows::all(&page.inputs()).save_in_pieces(0);
                (strings, page.layer(written, None))
            }
            (None, Some(owned)) => {
                let all = Routable::new(view, page.inputs());
                let own = all.hand_over(1, owned);
                (
                    own.save_in_pieces(0),
                    page.layer(written, Some(own.numbers(0))),
                )
            }
        };
        PageContent { strings, layer }
    }
}

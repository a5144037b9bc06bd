//! Writes one cell's part of a checkpoint to the store.
//!
//! When several cells hold a copy of a row, only the first of them, its *owner*, saves it. The
//! checkpoint therefore holds each row once.
//!
//! Encoding shares the worker's thread with live versions, and every version waits for the slowest
//! worker. So each cell encodes its pages at an even pace, and the cells start at different times.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{Blob, Version};
use skewproof_hypercube::{CellIndex, JoinGraph, Plan};
use skewproof_join::{Page, Program, join_graph};
use tokio::time::{Instant, sleep_until};

use crate::checkpoint::blobs::{PageName, Pages};
use crate::{Blobs, Manifest, Pace, Routable, owned_by};

/// A blob ends with the page that takes it past this size. Each costs several requests.
const BLOB_BYTES: usize = 4 << 20;

/// The record of what a cell saved at some version. A later checkpoint uses it to skip unchanged
/// pages.
#[derive(Default)]
pub struct Base {
    /// The version at which the cell was saved.
    pub version: Version,
    manifest: Manifest,
    /// How many pages each blob of the manifest was written with.
    blobs: BTreeMap<Blob, usize>,
}

impl Base {
    /// The size of the blobs that it refers to.
    pub fn bytes(&self) -> u64 {
        self.blobs.keys().map(Blob::bytes).sum()
    }

    /// Removes from `pages` those that need not be written again, and lists their existing blobs in
    /// `next`. Once more than half of a blob's pages have changed, the rest are rewritten too, so
    /// old blobs take at most about twice the space that is needed.
    fn carry_over(&self, pages: &mut Vec<Page>, next: &mut Self) {
        let is_unchanged = |page: &Page| page.changed_at() <= self.version;
        let blob_of = |page: &Page| self.manifest.get(&name(page)).copied();
        let mut unchanged: BTreeMap<Blob, usize> = BTreeMap::new();
        for blob in pages
            .iter()
            .filter(|it| is_unchanged(it))
            .filter_map(blob_of)
        {
            *unchanged.entry(blob).or_default() += 1;
        }
        next.blobs.clone_from(&self.blobs);
        (next.blobs).retain(|blob, all| unchanged.get(blob).is_some_and(|left| 2 * left >= *all));
        pages.retain(|page| match blob_of(page) {
            _ if !is_unchanged(page) => true,
            Some(blob) if next.blobs.contains_key(&blob) => {
                next.manifest.insert(name(page), blob);
                false
            }
            // An unchanged page that is in no blob has no rows that this cell owns.
            blob => blob.is_some(),
        });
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
    /// The cell's index in that plan.
    pub index: CellIndex,
    /// The version of the checkpoint attempt.
    pub version: Version,
    /// The time over which all the view's cells spread their writing.
    pub spread: Duration,
}

impl Saver {
    /// Saves `pages`, a snapshot of the cell. Returns the manifest's address, and the base for a
    /// later attempt.
    pub async fn save(
        self,
        mut pages: Vec<Page>,
        base: Option<Arc<Base>>,
    ) -> Result<(Blob, Base), String> {
        // Pages are copied on write while a snapshot holds them, so drop the ones that are not
        // needed at once.
        let graph = join_graph(self.program.view());
        let may_own = |alias| self.plan.owners(&graph, alias, &Plan::default(), &[0])[self.index];
        let may_own: Vec<bool> = (0..graph.aliases.len()).map(may_own).collect();
        // Rows from other views are not saved, because a snapshot of those views replaces them.
        let is_logged = |alias: usize| !self.program.view().aliases[alias].stream.is_signed;
        pages.retain(|page| may_own[page.alias()] && is_logged(page.alias()));
        let mut saved = Base {
            version: self.version,
            ..Base::default()
        };
        if let Some(base) = base {
            base.carry_over(&mut pages, &mut saved);
        }
        if !self.program.view().ranges.is_empty() {
            for page in &mut pages {
                page.detach();
                self.pace.step().await;
            }
        }
        self.write(&graph, pages, &mut saved).await?;
        let manifest = self.blobs.write(self.version, saved.manifest.clone());
        Ok((manifest.await?, saved))
    }

    /// Writes the pages. The cells' start times are spread over three quarters of `spread`, and each
    /// cell takes a quarter to finish, so that about as many are writing at every moment.
    async fn write(
        &self,
        graph: &JoinGraph,
        pages: Vec<Page>,
        saved: &mut Base,
    ) -> Result<(), String> {
        let (view, quarter) = (self.program.view(), self.spread / 4);
        let own_rows = owned_by(graph, &self.plan, self.index);
        let gap = quarter / pages.len().max(1) as u32;
        let mut due = Instant::now() + 3 * quarter / self.plan.cells() as u32 * self.index as u32;
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() {
            let (mut content, mut bytes) = (Pages::new(), 0);
            while let Some(page) = pages.next_if(|_| bytes < BLOB_BYTES) {
                if Instant::now() < due {
                    sleep_until(due).await;
                }
                self.pace.step().await;
                due += gap;
                let all = Routable::new(view, page.inputs());
                for rows in all.hand_over(1, &own_rows).save_in_pieces(0) {
                    bytes += rows.len();
                    content.push((name(&page), rows));
                }
            }
            let mut names = Vec::from_iter(content.iter().map(|(name, _)| *name));
            names.dedup();
            if !names.is_empty() {
                let blob = self.blobs.write(self.version, content).await?;
                tracing::debug!(self.version, self.index, bytes = blob.bytes(), "a blob");
                saved.blobs.insert(blob, names.len());
                (saved.manifest).extend(names.into_iter().map(|name| (name, blob)));
            }
        }
        Ok(())
    }
}

fn name(page: &Page) -> PageName {
    (page.alias(), page.number())
}

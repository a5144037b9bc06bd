//! Writes one cell's part of a checkpoint, through a router.
//!
//! Of a row that several cells hold, only its owner saves it, which is the first of them.
//!
//! A blob shares the worker's link with its answers, and every version waits for the slowest
//! answer. So blobs are small, and are spread evenly over the round, each cell's at other moments.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use skewproof_hypercube::{CellIndex, JoinGraph, Plan};
use skewproof_join::{Page, Program};
use tokio::time::{Instant, sleep_until};

use crate::checkpoint::{self, Blob, Manifest, PageName};
use crate::control::Round;
use crate::message::{Call, Reply};
use crate::node::Address;
use crate::pace::Pace;
use crate::reading::pause_for_log;
use crate::routing::{Routable, join_graph, owned_by};
use crate::{Endpoint, Version};

/// A blob ends with the page that takes it past its size. Each waits for the log, so the size
/// grows with the pages to be written, between these bounds.
const BLOB_BYTES: RangeInclusive<usize> = 32 << 10..=512 << 10;
const BLOB_BYTES_FOR_EACH_PAGE: usize = 2 << 10;
/// After this many rounds every page is written again, so that the log's old entries can go.
const MOST_INCREMENTS: u32 = 8;
const STORE_PATIENCE: Duration = Duration::from_secs(10);

/// What a cell saved last.
pub struct Base {
    pub version: Version,
    manifest: Manifest,
    increments: u32,
}

impl Base {
    /// The oldest offset that it refers to.
    pub fn oldest(&self, manifest: Blob) -> u64 {
        self.manifest
            .values()
            .map(|blob| blob.offset)
            .fold(manifest.offset, u64::min)
    }
}

pub struct Saver {
    pub endpoint: Endpoint,
    pub pace: Pace,
    pub routers: Vec<Address>,
    pub program: Arc<Program>,
    pub plan: Arc<Plan>,
    pub index: CellIndex,
    pub version: Version,
    pub round: Round,
}

impl Saver {
    /// Returns the manifest's address, and the base for the next round.
    pub async fn save(self, mut pages: Vec<Page>, base: Option<Base>) -> (Blob, Base) {
        // A page that is held is copied at its next change, so let go of these at once.
        let graph = join_graph(self.program.view());
        let may_own = |alias| self.plan.owners(&graph, alias, &Plan::default(), &[0])[self.index];
        let may_own: Vec<bool> = (0..graph.aliases.len()).map(may_own).collect();
        pages.retain(|page| may_own[page.alias()]);
        let base = base.filter(|base| {
            Some(base.version) == self.round.base && base.increments < MOST_INCREMENTS
        });
        let (unchanged, changed): (Vec<_>, Vec<_>) = (pages.into_iter()).partition(|page| {
            base.as_ref()
                .is_some_and(|base| page.changed_at() <= base.version)
        });
        let kept = |page: Page| Some((name(&page), *base.as_ref()?.manifest.get(&name(&page))?));
        let mut manifest: Manifest = unchanged.into_iter().filter_map(kept).collect();
        self.write(&graph, changed, &mut manifest).await;
        let blob = self.store(&manifest).await;
        let base = Base {
            version: self.version,
            manifest,
            increments: base.map_or(0, |base| base.increments + 1),
        };
        (blob, base)
    }

    async fn write(&self, graph: &JoinGraph, pages: Vec<Page>, manifest: &mut Manifest) {
        let (view, cells) = (self.program.view(), self.plan.cells());
        let own_rows = owned_by(graph, &self.plan, self.index);
        let blob_bytes =
            (pages.len() * BLOB_BYTES_FOR_EACH_PAGE).clamp(*BLOB_BYTES.start(), *BLOB_BYTES.end());
        let gap = Duration::from_millis(self.round.spread_ms.into()) / pages.len().max(1) as u32;
        let mut due = Instant::now() + gap / cells as u32 * self.index as u32;
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() {
            sleep_until(due).await;
            let (mut content, mut bytes) = (checkpoint::Pages::new(), 0);
            while let Some(page) = pages.next_if(|_| bytes < blob_bytes) {
                self.pace.step().await;
                due += gap;
                let all = Routable::new(view, page.inputs());
                if let Some(rows) = all.hand_over(1, &own_rows).encode(0) {
                    bytes += rows.len();
                    content.push((name(&page), rows));
                }
            }
            if !content.is_empty() {
                let blob = self.store(&content).await;
                manifest.extend(content.into_iter().map(|(name, _)| (name, blob)));
            }
        }
    }

    /// Tries the routers in turn, until one succeeds or the round is replaced by another.
    async fn store(&self, content: &impl Serialize) -> Blob {
        let partition = checkpoint::cell_partition(self.index, self.round.partitions);
        let (bytes, checksum) = checkpoint::pack(content);
        tracing::debug!(self.version, self.index, bytes = bytes.len(), "a blob");
        for router in self.routers.iter().cycle().skip(self.index) {
            let call = Call::Store {
                partition,
                bytes: bytes.clone(),
            };
            match self.endpoint.call(router, call, STORE_PATIENCE).await {
                Reply::Stored { offset } => {
                    return Blob {
                        partition,
                        offset,
                        checksum,
                    };
                }
                _ => pause_for_log().await,
            }
        }
        std::future::pending().await
    }
}

fn name(page: &Page) -> PageName {
    (page.alias(), page.number())
}

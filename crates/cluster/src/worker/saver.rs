//! Writes one cell's part of a checkpoint, through a router.
//!
//! Of a row that several cells hold, only one saves it: the one that would hand it to a plan with a
//! single cell.
//!
//! A blob shares the worker's link with its answers, and every version waits for the slowest
//! answer. So blobs are small, and are spread evenly over the round, each cell's at other moments.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use skewproof_hypercube::{CellIndex, JoinGraph, Plan, Routes, Transfer};
use skewproof_join::{Page, Program};
use tokio::time::{Instant, sleep_until};

use crate::checkpoint::{self, Blob, Manifest, PageEntry, PageName};
use crate::control::Round;
use crate::message::{Call, Reply};
use crate::node::Address;
use crate::pace::Pace;
use crate::reading::pause_for_log;
use crate::routing::{Routable, join_graph};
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
            .map(|page| page.blob.offset)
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
        pages.retain(|page| self.may_own(&graph, page.alias()));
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

    /// A row is copied along each axis that its alias lacks, and the first holder saves it.
    fn may_own(&self, graph: &JoinGraph, alias: usize) -> bool {
        let mut stride = self.plan.cells();
        self.plan.axes().all(|(variable, share)| {
            stride /= share;
            (self.index / stride).is_multiple_of(share) || graph.aliases[alias].contains(&variable)
        })
    }

    async fn write(&self, graph: &JoinGraph, pages: Vec<Page>, manifest: &mut Manifest) {
        let (view, cells) = (self.program.view(), self.plan.cells());
        let own_rows = Transfer::new(graph, &self.plan, &Plan::default(), self.index, &[None]);
        let routes = Routes::new(graph, &self.plan);
        let blob_bytes =
            (pages.len() * BLOB_BYTES_FOR_EACH_PAGE).clamp(*BLOB_BYTES.start(), *BLOB_BYTES.end());
        let gap = Duration::from_millis(self.round.spread_ms.into()) / pages.len().max(1) as u32;
        let mut due = Instant::now() + gap / cells as u32 * self.index as u32;
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() {
            sleep_until(due).await;
            let (mut content, mut sharing, mut bytes) = (checkpoint::Pages::new(), Vec::new(), 0);
            while let Some(page) = pages.next_if(|_| bytes < blob_bytes) {
                self.pace.step().await;
                due += gap;
                let all = Routable::new(view, page.inputs());
                let own = all.hand_over(1, &own_rows);
                if let Some(rows) = own.encode(0) {
                    sharing.push(all.is_any_copied(own.rows(0), cells, &routes));
                    bytes += rows.len();
                    content.push((name(&page), rows));
                }
            }
            if !content.is_empty() {
                let blob = self.store(&content).await;
                for ((name, _), shared) in content.into_iter().zip(sharing) {
                    manifest.insert(name, PageEntry { blob, shared });
                }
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

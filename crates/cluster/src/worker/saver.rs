//! Writes one cell's part of a checkpoint, through a router.
//!
//! Of a row that several cells hold, only one saves it: the one that would hand it to a plan with a
//! single cell.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use skewproof_hypercube::{CellIndex, Plan, Routes, Transfer};
use skewproof_join::{Malformed, Page, Program};

use crate::checkpoint::{self, Blob, Manifest, PageEntry, PageName};
use crate::control::Round;
use crate::message::{Call, Reply};
use crate::node::Address;
use crate::pace::Pace;
use crate::reading::pause_for_log;
use crate::routing::{Routable, join_graph};
use crate::{Endpoint, Version};

const BLOB_BYTES: usize = 512 << 10;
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
    pub async fn save(
        self,
        pages: Vec<Page>,
        base: Option<Base>,
    ) -> Result<(Blob, Base), Malformed> {
        let turn = Duration::from_millis(self.round.spread_ms.into()) / self.plan.cells() as u32;
        tokio::time::sleep(turn * self.index as u32).await;
        let base = base.filter(|base| {
            Some(base.version) == self.round.base && base.increments < MOST_INCREMENTS
        });
        let (unchanged, changed): (Vec<_>, Vec<_>) = (pages.into_iter()).partition(|page| {
            base.as_ref()
                .is_some_and(|base| page.changed_at() <= base.version)
        });
        let kept = |page: Page| Some((name(&page), *base.as_ref()?.manifest.get(&name(&page))?));
        let mut manifest: Manifest = unchanged.into_iter().filter_map(kept).collect();
        self.write(changed, &mut manifest).await?;
        let blob = self.store(&manifest).await;
        let increments = base.map_or(0, |base| base.increments + 1);
        Ok((
            blob,
            Base {
                version: self.version,
                manifest,
                increments,
            },
        ))
    }

    async fn write(&self, pages: Vec<Page>, manifest: &mut Manifest) -> Result<(), Malformed> {
        let view = self.program.view();
        let graph = join_graph(view);
        let own_rows = Transfer::new(&graph, &self.plan, &Plan::default(), self.index, &[None]);
        let routes = Routes::new(&graph, &self.plan);
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() {
            let (mut content, mut sharing, mut bytes) = (checkpoint::Pages::new(), Vec::new(), 0);
            while let Some(page) = pages.next_if(|_| bytes < BLOB_BYTES) {
                self.pace.step().await;
                let all = Routable::new(view, page.inputs());
                let Some(rows) = all.hand_over(1, &own_rows).encode(0) else {
                    continue;
                };
                let own = Routable::new(view, self.program.decode(page.alias(), &rows)?);
                sharing.push(own.split(self.plan.cells(), &routes).copies() > own.inputs.len());
                bytes += rows.len();
                content.push((name(&page), rows));
            }
            if !content.is_empty() {
                let blob = self.store(&content).await;
                for ((name, _), shared) in content.into_iter().zip(sharing) {
                    manifest.insert(name, PageEntry { blob, shared });
                }
            }
        }
        Ok(())
    }

    /// Tries the routers in turn, until one succeeds or the round is replaced by another.
    async fn store(&self, content: &impl Serialize) -> Blob {
        let partition = checkpoint::cell_partition(self.index, self.round.partitions);
        let (bytes, checksum) = checkpoint::pack(content);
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

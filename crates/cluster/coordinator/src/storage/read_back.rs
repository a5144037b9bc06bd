//! Reads back what the recovery of some cells would read, while those can still be saved again.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use skewproof_checkpoint::{Error, Store};
use skewproof_control::{Extent, Version, ViewId, timing};
use skewproof_transfer::ReadBack;

const MANIFESTS_AT_ONCE: usize = 4;

/// A manifest, and the aliases whose pages are needed, unless all are.
pub type Part = (Extent, Option<Vec<usize>>);

pub struct Request {
    /// The incarnation of the process that holds the cells.
    pub process: u64,
    /// Each with its checkpoint's version.
    pub views: Vec<(ViewId, Version, Vec<Part>)>,
    pub progress: Arc<ReadBack>,
}

/// A view for which the store did not answer is in neither list.
#[derive(Default)]
pub struct Outcome {
    pub process: u64,
    pub sound: Vec<ViewId>,
    /// Beyond what parity could mend.
    pub damaged: Vec<(ViewId, Version, String)>,
}

impl Request {
    pub async fn run(self, store: Store) -> Outcome {
        let mut outcome = Outcome {
            process: self.process,
            ..Outcome::default()
        };
        for (view, version, parts) in self.views {
            let (own, progress) = (store.clone(), self.progress.clone());
            let read = move |(address, aliases): Part| {
                let (store, progress) = (own.clone(), progress.clone());
                async move { progress.read(&store, address, aliases).await }
            };
            let reads = stream::iter(parts).map(read).buffered(MANIFESTS_AT_ONCE);
            match store.in_background(reads.try_collect::<()>()).await {
                Ok(()) => outcome.sound.push(view),
                Err(Error::Damaged(why)) => outcome.damaged.push((view, version, why)),
                Err(Error::Unavailable(_)) => {
                    tokio::time::sleep(timing::MAX_STORE_RETRY_PAUSE).await;
                    break;
                }
            }
        }
        outcome
    }
}

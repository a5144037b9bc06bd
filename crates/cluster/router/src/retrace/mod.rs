//! Works out again, one by one, versions of a view that no cell has any more, so that a sink misses none.
//!
//! A recovery adds up all the input since a checkpoint, and gives only the versions after it. So when a gateway
//! finds that its sinks lack some, it has a router make a *stand-in*: one cell for the view, and one for each
//! view that it reads. The gateway then asks that cell about each version as it would ask a worker's.
//!
//! # Why a stand-in has the versions that were lost
//!
//! A view's rows at a version follow from the version's cut, and not from the plan or from how the records
//! before it were batched. The control state keeps those cuts, and a checkpoint before them (`trail.rs`).
//!
//! Nothing else waits for a stand-in, and nothing that goes wrong with one touches the view itself.
//! `stand_in.rs` fills the cells and moves them on, and `cells.rs` computes.

mod cells;
mod stand_in;

use std::time::Duration;

use skewproof_control::{Version, ViewId};
use skewproof_net::{Caller, Reply, Retrace};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use self::stand_in::StandIn;
use crate::errands::Means;
use crate::tape::Unread;

/// A router that takes longer to get as far in the control log as the gateway is of no use to it.
const CATCH_UP_DEADLINE: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// Outlasts a store that misreads. The gateway ends the errand if that takes too long.
async fn open(means: &Means, view: ViewId, version: Version) -> anyhow::Result<StandIn> {
    let mut pause = FIRST_PAUSE;
    loop {
        match StandIn::open(means, &means.control.state(), view, version).await {
            Err(why) if why.is::<Unread>() => {
                tracing::warn!(view, "sinks wait for the checkpoint store: {why}");
            }
            outcome => return outcome,
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Answers the calls for one stand-in. After a failure, it only says why.
pub async fn serve(means: Means, mut calls: mpsc::Receiver<(Caller, Retrace)>) {
    let mut stand_in = None;
    while let Some((caller, call)) = calls.recv().await {
        if let (
            Retrace::Open {
                view,
                version,
                offset,
            },
            None,
        ) = (&call, &stand_in)
        {
            let known = means.control.until(|state| state.mark.offset >= *offset);
            if timeout(CATCH_UP_DEADLINE, known).await.is_err() {
                return;
            }
            stand_in = Some(open(&means, *view, *version).await);
        }
        let outcome = match (&mut stand_in, call) {
            (Some(Ok(open)), Retrace::Read(version, requests)) => {
                open.answer(version, requests).await.map(Reply::Read)
            }
            (Some(Err(why)), _) => Err(anyhow::anyhow!("{why:#}")),
            _ => Ok(Reply::Loaded),
        };
        let reply = outcome.unwrap_or_else(|why| {
            let reply = Reply::Impossible(format!("{why:#}"));
            stand_in = Some(Err(why));
            reply
        });
        means.endpoint.reply(&caller, reply);
    }
}

//! Makes a new cluster from a backup.
//!
//! The new control log first gets an [`Entry::Restore`], which gives the cluster an id of its own.
//! The snapshot of the state comes last, when the blobs and the input are in place. Nodes refuse a log
//! that has the one and not the other, and a restore that is run again carries on from what it finds.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use skewproof_checkpoint::Store;
use skewproof_control::{ControlState, Entry, STORED, snapshot_entries};
use skewproof_follower::{NoStart, Start, renumbered};
use skewproof_log::{Log, Partition, Topic};

use crate::contents::damaged;
use crate::input::Input;
use crate::{Backup, Backups, Progress, blobs};

/// Restores one of `backups` into `log`, which must be new, and into `store`. The new cluster has
/// `wanted` input partitions, which must be no fewer than the backup has.
pub async fn restore(
    (backups, backup): (&Backups, &Backup),
    (log, wanted): (Arc<dyn Log>, u32),
    store: &Store,
    progress: &Progress,
) -> Result<()> {
    let partitions = backup.state.input_partitions().unwrap_or(0);
    ensure!(
        log.partitions(Topic::Input) >= wanted,
        "the new cluster needs a log with {wanted} input partitions"
    );
    let (first, control_end) = begin(&*log, &backup.state).await?;
    let mut state = backup.state.restored(&first);
    let starts = state.input_starts.clone();
    let log = renumbered(log, move || starts.clone());
    let store = store.of_cluster(state.cluster);
    let (held, unreadable) = (store.list().await?, damaged(state.head()));
    let restore = async |index| {
        let input = Input {
            index,
            state: &state,
            log: &*log,
            backups: &backups.0,
            progress,
        };
        input.restore(&backup.input[index as usize]).await
    };
    let (from, none) = ((&backups.0, &*unreadable), BTreeSet::new());
    tokio::try_join!(
        try_join_all((0..partitions).map(restore)),
        blobs::copy((&backup.blobs, &none), from, (&store, &held), progress),
    )?;
    if wanted > partitions {
        crate::handover::widen(&mut state, wanted, &log, &store).await?;
    }
    ensure!(
        log.bounds(Partition::CONTROL).await?.end <= control_end,
        "another restore has taken over this log"
    );
    // Without a marker, nodes would wait for ever for what the original had lost.
    store.mark(state.head()).await?;
    let snapshot = Vec::from_iter(snapshot_entries(state).iter().map(|it| STORED.encode(it)));
    log.append_all(Partition::CONTROL, control_end, snapshot)
        .await?;
    Ok(Start::find(&*log).await.map(drop)?)
}

/// Returns the log's first entry, which it writes unless an unfinished restore of `state` has, and its end.
async fn begin(log: &dyn Log, state: &ControlState) -> Result<(Bytes, u64)> {
    if log.bounds(Partition::CONTROL).await?.end == 0 {
        let (of, salt) = (state.mark, rand::random());
        (log.append(
            Partition::CONTROL,
            STORED.encode(&Entry::Restore { of, salt }),
        ))
        .await?;
    }
    let end = log.bounds(Partition::CONTROL).await?.end;
    match Start::find(log).await {
        Err(NoStart::UnfinishedRestore) => {}
        Err(NoStart::Log(error)) => return Err(error.into()),
        _ => anyhow::bail!("the log already holds a cluster. Restore into a new one"),
    }
    let first = log.read(Partition::CONTROL, 0).await?.next().await?.bytes;
    ensure!(
        matches!(STORED.decode(&first)?, Entry::Restore { of, .. } if of == state.mark),
        "the log holds an unfinished restore of another backup. Restore into a new one"
    );
    Ok((first, end))
}

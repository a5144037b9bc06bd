//! Makes a new cluster from a backup.
//!
//! The new control log first gets an [`Entry::Restore`], which gives the cluster an id of its own.
//! The snapshot of the state comes last, when the blobs and the input are in place. Nodes refuse a log
//! that has the one and not the other, and a restore that is run again carries on from what it finds.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use skewproof_checkpoint::Store;
use skewproof_control::{ControlState, Entry, STORED, snapshot_entries};
use skewproof_follower::{NoStart, Start, renumbered};
use skewproof_log::{Log, Partition, Topic};

use crate::contents::damaged;
use crate::input::Input;
use crate::turn::Turn;
use crate::{Backup, Backups, Progress, blobs};

/// Restores one of `backups` into `log`, which must be new, and into `store`. The new cluster has
/// `wanted` input partitions, which must be no fewer than the backup has. A log that other processes can open
/// meanwhile needs a folder for `locks`.
pub async fn restore(
    (backups, backup): (&Backups, &Backup),
    (log, wanted, locks): (Arc<dyn Log>, u32, Option<&Path>),
    store: &Store,
    progress: &Progress,
) -> Result<()> {
    let partitions = backup.state.input_partitions().unwrap_or(0);
    ensure!(
        log.partitions(Topic::Input) >= wanted,
        "the new cluster needs a log with {wanted} input partitions"
    );
    let (first, turn) = begin(&*log, &backup.state, locks).await?;
    let mut state = backup.state.restored(&first);
    // What the backup lacks was never in the new store, so no later read can find it.
    let origin = state.retention.origin.iter().flat_map(|it| &it.partitions);
    let lacks_some = (origin.chain(state.needed_archives())).any(|it| !backup.blobs.contains(it));
    state.retention.may_lose_archives = lacks_some;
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
    } else {
        check_none_moved(&state, &*log).await?;
    }
    // Without a marker, nodes would wait for ever for what the original had lost.
    store.mark(state.head()).await?;
    let snapshot = Vec::from_iter(snapshot_entries(state).iter().map(|it| STORED.encode(it)));
    let control_end = log.bounds(Partition::CONTROL).await?.end;
    log.append_all(Partition::CONTROL, control_end, snapshot)
        .await?;
    Start::find(&*log).await?;
    turn.into_iter().for_each(Turn::end);
    Ok(())
}

/// Fails if an earlier attempt has begun to hand producers over to more partitions.
async fn check_none_moved(state: &ControlState, log: &dyn Log) -> Result<()> {
    for index in 0..state.input_partitions().unwrap_or(0) {
        ensure!(
            log.bounds(Partition::input(index)).await?.end == state.newest_position(index).offset,
            "this restore was begun with --input-partitions {}. Give that again, or restore into an empty log",
            log.partitions(Topic::Input)
        );
    }
    Ok(())
}

/// Returns the log's first entry, which it writes unless an unfinished restore of `state` has, and its turn.
async fn begin(
    log: &dyn Log,
    state: &ControlState,
    locks: Option<&Path>,
) -> Result<(Bytes, Option<Turn>)> {
    let (own_salt, mut turn) = (rand::random(), None);
    if log.bounds(Partition::CONTROL).await?.end == 0 {
        turn = locks.map(|it| Turn::first(it, own_salt)).transpose()?;
        let (of, salt) = (state.mark, own_salt);
        let entry = STORED.encode(&Entry::Restore { of, salt });
        log.append(Partition::CONTROL, entry).await?;
    }
    check_unfinished(log).await?;
    let first = log.read(Partition::CONTROL, 0).await?.next().await?.bytes;
    let salt = match STORED.decode(&first)? {
        Entry::Restore { of, salt } if of == state.mark => salt,
        _ => bail!("the log holds an unfinished restore of another backup. Restore into a new one"),
    };
    if salt != own_salt {
        turn.into_iter().for_each(Turn::end);
        turn = locks.map(|it| Turn::next(it, salt)).transpose()?;
        // The last one may have finished just before it gave up its turn.
        check_unfinished(log).await?;
    }
    Ok((first, turn))
}

async fn check_unfinished(log: &dyn Log) -> Result<()> {
    match Start::find(log).await {
        Err(NoStart::UnfinishedRestore) => Ok(()),
        Err(NoStart::Log(error)) => Err(error.into()),
        _ => bail!("the log already holds a cluster. Restore into a new one"),
    }
}

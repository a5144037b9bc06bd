//! Takes a backup. It reads the log and the checkpoint store, and asks nothing of any other node.
//!
//! A logged lease keeps the cluster from deleting what has yet to be copied. Nothing else relies on
//! the lease: all that is copied is checked, so a backup that has lost it can only fail.
//!
//! A cluster outlives the loss of its origin or of an archive, so a backup does without those too. It
//! fails if workers hold a view that it could not bring back.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use skewproof_checkpoint::Store;
use skewproof_control::{BACKUP_LEASE, Command, ControlState, Entry, STORED, Subject, Version};
use skewproof_follower::{Start, renumbered};
use skewproof_log::{Log, LogError, Partition};

use crate::input::Input;
use crate::{Backup, Backups, Progress, blobs};

const RENEWALS_PER_LEASE: u32 = 12;
const UNREADABLE: &str = "the cluster's checkpoint store cannot be read";

/// Adds a backup of the cluster that has this log and this store, and returns its version.
pub async fn take(
    log: Arc<dyn Log>,
    store: &Store,
    backups: &Backups,
    progress: &Progress,
) -> Result<Version> {
    // These come first, since nothing may be appended to the log of another release.
    let mut start = Start::find(&*log).await?;
    check_release(&*log, &mut start).await?;
    let id = rand::random();
    let copying = async {
        let state = state_at(id, start).await?.without_backups();
        let state = state.without_spare_unreadable();
        let store = store.of_cluster(state.cluster);
        copy(state, log.clone(), &store, backups, progress).await
    };
    let outcome = tokio::select! {
        outcome = copying => outcome,
        never = keep_lease(&*log, id) => match never {},
    };
    if let Err(error) = append(&*log, id, Command::EndBackup).await {
        tracing::warn!("the cluster keeps what was copied for {BACKUP_LEASE:?} more: {error}");
    }
    outcome
}

/// Fails unless this release has written to the log already. It can read an earlier release's log, but that
/// release's nodes would stop at the first entry in this one's format, and never start again.
async fn check_release(log: &dyn Log, start: &mut Start) -> Result<()> {
    let end = log.bounds(Partition::CONTROL).await?.end;
    let is_own = |entry: &Bytes| entry.first() == Some(&STORED.0);
    let mut has_own = start.backlog.iter().any(is_own);
    while !has_own && start.state.mark.offset + (start.backlog.len() as u64) < end {
        let entry = start.reader.next().await?.bytes;
        has_own = is_own(&entry);
        start.backlog.push(entry);
    }
    match start.backlog.last().and_then(|it| it.first()) {
        _ if has_own => Ok(()),
        Some(format) => bail!(
            "an earlier release runs this cluster, in format {format}, and this program's backup would \
             stop it. Take the backup with that release's `skewproof`. Nothing has been changed"
        ),
        None => bail!("the log holds no cluster"),
    }
}

async fn keep_lease(log: &dyn Log, id: u64) -> Infallible {
    loop {
        if let Err(error) = append(log, id, Command::KeepForBackup).await {
            tracing::warn!("waiting: {error}");
        }
        tokio::time::sleep(BACKUP_LEASE / RENEWALS_PER_LEASE).await;
    }
}

async fn append(log: &dyn Log, id: u64, command: Command) -> Result<(), LogError> {
    let entry = STORED.encode(&Entry::Command { id, command });
    log.append(Partition::CONTROL, entry).await.map(drop)
}

/// The state just after the first command with this id.
async fn state_at(id: u64, mut start: Start) -> Result<ControlState> {
    let (mut state, mut backlog) = (start.state, start.backlog.into_iter());
    loop {
        let bytes = match backlog.next() {
            Some(bytes) => bytes,
            None => start.reader.next().await?.bytes,
        };
        let answer = state.apply(Entry::decode(&bytes)?, &bytes);
        if answer.is_some_and(|(command, _)| command == id) {
            break;
        }
    }
    match &state.halted {
        Some(halt) => bail!("the cluster is halted: {halt}"),
        None => Ok(state),
    }
}

/// Fails if a running view has no checkpoint, though the store's trouble or its losses may mean that it
/// needs one.
fn check_views(state: &ControlState, has_losses: bool) -> Result<()> {
    for deployment in state.layout.named().filter(|it| it.serving().is_some()) {
        let (view, subject) = (&deployment.view, Subject::View(deployment.view.id));
        ensure!(
            state.checkpoints.newest(subject).is_some()
                || view.logged_streams().next().is_none()
                || state.can_replay(view)
                || !(has_losses || state.checkpoints.trouble(subject).is_some()),
            "\"{}\" has no checkpoint, and its input has been trimmed. Try again once \
             skewproof.checkpoints lists one",
            view.name
        );
    }
    Ok(())
}

/// Fails unless a backup of `state` can do without the parts of its origin and archives that are gone.
async fn check_losses(state: &ControlState, log: &dyn Log) -> Result<()> {
    check_views(state, true)?;
    ensure!(
        state.checkpoints.newest_version(Subject::Partitions) > state.retention.origin_version(),
        "the store has lost the producers' numbers. Try again after the next checkpoint"
    );
    // What the cluster needs even now was never garbage, so it was not deleted for want of the lease.
    let (start, id) = (Start::find(log).await?, rand::random());
    append(log, id, Command::Marker).await?;
    let roots = |state: &ControlState| {
        let points = state.needed_trim_points().flat_map(|it| &it.partitions);
        BTreeSet::from_iter(points.chain(state.needed_archives()).copied())
    };
    ensure!(
        roots(state).is_subset(&roots(&state_at(id, start).await?)),
        "the backup stalled for {BACKUP_LEASE:?}, and the cluster has deleted what it needed"
    );
    Ok(())
}

async fn copy(
    state: ControlState,
    log: Arc<dyn Log>,
    store: &Store,
    backups: &Backups,
    progress: &Progress,
) -> Result<Version> {
    check_views(&state, false)?;
    backups.begin(&state).await?;
    let held = backups.0.list().await?;
    let earlier = (backups.newest_finished().await).map_or_else(Vec::new, |it| it.input);
    let starts = state.input_starts.clone();
    let log = renumbered(log, move || starts.clone());
    let save = async |index| {
        let input = Input {
            index,
            state: &state,
            log: &*log,
            backups: &backups.0,
            progress,
        };
        let earlier = earlier.get(index as usize).map_or(&[][..], Vec::as_slice);
        input.save(earlier, &held).await
    };
    let (input, (blobs, lost)) = tokio::try_join!(
        try_join_all((0..state.input_partitions().unwrap_or(0)).map(save)),
        blobs::save(&state, (store, UNREADABLE), (&backups.0, &held), progress),
    )?;
    if !lost.is_empty() {
        check_losses(&state, &*log).await?;
        tracing::warn!(
            "the cluster's store has lost {} blobs of trimmed input, so the backup lacks them too",
            lost.len()
        );
    }
    let backup = Backup {
        state,
        blobs,
        input,
    };
    backups.finish(&backup).await?;
    Ok(backup.state.head())
}

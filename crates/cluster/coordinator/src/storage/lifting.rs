//! Lifts a halt for an operator, unless that would lose more than the lost entries.
//!
//! The cluster may have gone on for long after the entries that remain, and have deleted the checkpoints and the
//! input that those name. Its newer checkpoints can be found only through the lost entries. A leader would take them
//! for garbage, so they would not even be there once those entries are found.

use std::convert::Infallible;

use anyhow::{Result, bail};
use skewproof_checkpoint::{Listing, Store};
use skewproof_control::{
    Checkpoint, ControlState, Deployment, Entry, Subject, Version, ViewId, timing,
};
use skewproof_follower::{Control, Start, next_entry, renumbered};
use skewproof_log::{Log, Partition};
use skewproof_transfer::Manifest;

const MOST_NAMED: usize = 5;

/// Lifts the halt that has this `number`, once the cluster has it. Returns only to refuse.
pub async fn lift(control: Control, store: Store, number: Option<u32>) -> Result<Infallible> {
    let Some(number) = number else {
        return std::future::pending().await;
    };
    let is_named = |state: &ControlState| {
        (state.halted.as_ref()).is_some_and(|halt| !halt.lifted_by(number).is_empty())
    };
    let lost = loop {
        control.until(is_named).await;
        match prepare(&control, &store).await {
            Ok(lost) => break lost,
            Err(error) => tracing::warn!("halt number {number} cannot be lifted yet: {error}"),
        }
        tokio::time::sleep(timing::READ_BACK_TIMEOUT).await;
    };
    if !lost.is_empty() {
        bail!(
            "halt number {number} is not lifted, since that would lose {}{}. The cluster went on after the \
             control entries that remain, and has deleted what those name. Put the lost entries back, or go \
             back to a backup. To lift it all the same, first accept the loss in the checkpoint store's marker",
            lost[..lost.len().min(MOST_NAMED)].join(", "),
            if lost.len() > MOST_NAMED {
                " and more"
            } else {
                ""
            },
        );
    }
    Ok(control.lift_halt(Some(number)).await)
}

/// Makes the log fit to go on, or else returns what [would be lost](would_be_lost).
async fn prepare(control: &Control, store: &Store) -> Result<Vec<String>> {
    // A halted node is told nothing but the halt.
    let state = replay(&*control.log()).await?;
    let starts = state.input_starts.clone();
    let log = renumbered(control.log(), move || starts.clone());
    let lost = would_be_lost(&state, &*log, store).await?;
    if lost.is_empty() {
        control.set_strays_aside(&state, &*log).await?;
    }
    Ok(lost)
}

/// The names of what the control log still has, and neither the store nor the input could bring back.
async fn would_be_lost(state: &ControlState, log: &dyn Log, store: &Store) -> Result<Vec<String>> {
    let store = store.of_cluster(state.cluster);
    let is_ahead = |marked: Version| marked > state.head() && marked != Version::MAX;
    if !store.marked().await?.is_some_and(is_ahead) {
        return Ok(Vec::new());
    }
    let mut remains = Remains {
        listing: store.list().await?,
        input_starts: Vec::new(),
        store,
        state,
    };
    for partition in (0..state.input_partitions().unwrap_or(0)).map(Partition::input) {
        (remains.input_starts).push(log.bounds(partition).await?.start);
    }
    let mut lost = Vec::new();
    for view in state.catalog.views() {
        if let Some(provider) = state.provider(view.id)
            && !remains.can_build(provider).await
        {
            lost.push(format!("\"{}\"", view.name));
        }
    }
    if !(state.retention.archives.iter()).all(|it| remains.listing.has(*it)) {
        lost.push("the archived input".into());
    }
    Ok(lost)
}

/// The state at the log's present end.
async fn replay(log: &dyn Log) -> Result<ControlState> {
    let end = log.bounds(Partition::CONTROL).await?.end;
    let mut start = Start::find(log).await?;
    let (mut state, mut backlog) = (start.state, start.backlog.into_iter());
    while state.mark.offset < end {
        let bytes = match backlog.next() {
            Some(bytes) => bytes,
            None => (next_entry(log, Partition::CONTROL, &mut *start.reader, || end).await?).bytes,
        };
        state.apply(Entry::decode(&bytes)?, &bytes);
    }
    Ok(state)
}

/// What is left of all that a state names.
struct Remains<'a> {
    state: &'a ControlState,
    store: Store,
    listing: Listing,
    /// The first entry that each partition still has.
    input_starts: Vec<u64>,
}

impl Remains<'_> {
    async fn can_build(&self, deployment: &Deployment) -> bool {
        let view = &deployment.view;
        let has_nothing = deployment.has_let_go || deployment.lifecycle.failure().is_some();
        if has_nothing
            || view.logged_streams().next().is_none()
            || (self.state.can_replay(view) && self.has_input_after(None))
        {
            return true;
        }
        for checkpoint in self.state.checkpoints.of(Subject::View(view.id)) {
            if self.has_input_after(Some(checkpoint)) && self.is_whole(checkpoint, view.id).await {
                return true;
            }
        }
        false
    }

    /// Whether the log has all that the state expects of it, at least since `checkpoint`.
    fn has_input_after(&self, checkpoint: Option<&Checkpoint>) -> bool {
        (0..).zip(&self.input_starts).all(|(partition, start)| {
            let saved = checkpoint.and_then(|it| it.positions.get(partition as usize));
            *start <= self.state.retention.first_kept(partition)
                || saved.is_some_and(|it| *start < it.offset)
        })
    }

    async fn is_whole(&self, checkpoint: &Checkpoint, view: ViewId) -> bool {
        for address in &checkpoint.views[&view].manifests {
            let manifest = Manifest::read(&self.store, *address).await;
            if !manifest.is_ok_and(|it| it.extents().all(|it| self.listing.has(it.blob))) {
                return false;
            }
        }
        checkpoint.partitions.iter().all(|it| self.listing.has(*it))
    }
}

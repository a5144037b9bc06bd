//! Converts what an earlier release stored, so that this build can open it.
//!
//! Only the control log needs that. Input entries and checkpoints are read as they are.
//!
//! An upgrade deletes and rewrites nothing. It appends two things to the control log:
//!
//! 1. A *fence*, which is any entry of the current format. Old nodes cannot read past it, so the
//!    entries before it are all that any of them has acted on, or ever will.
//! 2. A snapshot of the state at the fence, from which new nodes start.
//!
//! Offsets, checksums and the cluster's id stay as they were, so witnesses can still tell whether
//! the log is whole. An upgrade that is killed has appended a prefix of those entries, and the next
//! one computes the same snapshot.
//!
//! The old entries are replayed by the code that wrote them (`exporter.rs`), and the state that it
//! prints is then changed as data (`migration.rs`).

mod counts;
mod declarations;
mod exporter;
mod migration;
pub mod tree;
mod zero_signs;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use skewproof_control::{Command, ControlState, Entry, Lacking, STORED, snapshot_entries};
use skewproof_follower::{NoStart, Start};
use skewproof_log::{Log, Partition};

pub use exporter::Exporter;

/// The names of the views that this release would compile differently.
pub fn outdated_views(state: &ControlState) -> Vec<&str> {
    let views = skewproof_sql::named_views(&state.catalog);
    let outdated = views.filter(|it| skewproof_sql::why_outdated(&state.catalog, it).is_some());
    outdated.map(|it| it.name.as_str()).collect()
}

/// Upgrades `log` and returns the state that it holds, or `None` if it needed no upgrade.
pub async fn upgrade(log: &dyn Log) -> Result<Option<ControlState>> {
    match Start::find(log).await {
        Ok(_) => return Ok(None),
        Err(NoStart::EarlierFormat(exporter::FORMAT)) => {}
        Err(NoStart::EarlierFormat(other)) => {
            bail!("the control log has format {other}, which no release has written")
        }
        Err(error) => return Err(error.into()),
    }
    let exporter = Exporter::find_or_build()?;
    // Whatever can refuse the log does so here, while the old release can still open it.
    let mut state = convert(log, &exporter).await?;
    let fence = Entry::Command {
        id: 0,
        command: Command::Marker,
    };
    append(log, &fence).await?;
    while !is_fence(log, state.mark.offset).await? {
        tracing::warn!("an old node was still writing, so the log is read again");
        state = convert(log, &exporter).await?;
    }
    for entry in snapshot_entries(state.clone()) {
        append(log, &entry).await?;
    }
    (Start::find(log).await).context("reading the converted log back")?;
    Ok(Some(state))
}

/// The state that results from the log's entries up to the first fence, or to its end.
async fn convert(log: &dyn Log, exporter: &Exporter) -> Result<ControlState> {
    let held = log.bounds(Partition::CONTROL).await?;
    let mut reader = log.read(Partition::CONTROL, held.start).await?;
    let mut entries = Vec::<Bytes>::new();
    for _ in held.clone() {
        entries.push(reader.next().await?.bytes);
    }
    tracing::info!("replaying {} control entries", entries.len());
    let state = migration::from_format_25(&exporter.export(held.start, &entries)?)?;
    // Such a halt ends when another copy replaces this log, and the upgrade would go with it.
    let is_shortened = (state.halted.iter().flat_map(|halt| halt.losses()))
        .any(|(_, lacking)| matches!(lacking, Lacking::Control(_)));
    ensure!(
        !is_shortened,
        "the cluster is halted, because its control log has been shortened. End the halt with the \
         release that it ran, and then upgrade"
    );
    Ok(state)
}

async fn is_fence(log: &dyn Log, offset: u64) -> Result<bool> {
    let entry = log.read(Partition::CONTROL, offset).await?.next().await?;
    Ok(STORED.earlier_format(&entry.bytes).is_none())
}

async fn append(log: &dyn Log, entry: &Entry) -> Result<()> {
    let appended = log.append(Partition::CONTROL, STORED.encode(entry)).await;
    (appended.map(drop)).context("the upgrade is unfinished, and must be run again")
}

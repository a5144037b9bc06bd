//! An upgrade that ends after any of its appends is finished by the next, whatever old nodes append meanwhile.

use std::process::Command;

use anyhow::{Result, ensure};
use bytes::Bytes;
use skewproof_control::{ControlState, Entry, STORED};
use skewproof_follower::{NoStart, Start};
use skewproof_log::{Log, MemoryLog, Partition, Partitions, open_files};
use skewproof_upgrade::upgrade;

const PARTITIONS: Partitions = Partitions { input: 1 };
/// A definition, as format 25 logged it.
const OLD_ENTRY: Bytes = Bytes::from_static(b"\x19\x02\x64\x02\x1aCREATE STREAM late (k INT)\x00");

async fn entries_of(log: &dyn Log) -> Result<Vec<Bytes>> {
    let (mut reader, mut entries) = (log.read(Partition::CONTROL, 0).await?, Vec::new());
    for _ in log.bounds(Partition::CONTROL).await? {
        entries.push(reader.next().await?.bytes);
    }
    Ok(entries)
}

/// The control log of a fixture that the release wrote.
async fn released_entries() -> Result<Vec<Bytes>> {
    let dir = tempfile::tempdir()?;
    let mut tar = Command::new("tar");
    tar.args([
        "-xf",
        "../../../tests/upgrades/fixtures/25-short.tar.xz",
        "-C",
    ]);
    ensure!(tar.arg(dir.path()).status()?.success());
    entries_of(&*open_files(&dir.path().join("cluster/log"), PARTITIONS)?).await
}

async fn log_of(parts: &[&[Bytes]]) -> Result<MemoryLog> {
    let log = MemoryLog::new(PARTITIONS);
    log.append_all(Partition::CONTROL, 0, parts.concat())
        .await?;
    Ok(log)
}

async fn replay(log: &dyn Log) -> Result<ControlState> {
    let mut state = Start::find(log).await?.state;
    for bytes in &entries_of(log).await?[state.mark.offset as usize..] {
        state.apply(Entry::decode(bytes)?, bytes);
    }
    Ok(state)
}

#[tokio::test]
async fn every_prefix_of_an_upgrade_leads_to_the_same_state_and_fences_old_nodes() -> Result<()> {
    let old = released_entries().await?;
    let log = log_of(&[&old]).await?;
    let expected = STORED.encode(&upgrade(&log).await?);
    let whole = entries_of(&log).await?;
    assert!(whole.starts_with(&old) && whole.len() >= old.len() + 2);
    for length in old.len() + 1..=whole.len() {
        let log = log_of(&[&whole[..length], &[OLD_ENTRY]]).await?;
        let is_refused = matches!(Start::find(&log).await, Err(NoStart::EarlierFormat(25)));
        assert_eq!(is_refused, length < whole.len());
        assert_eq!(upgrade(&log).await?.is_some(), is_refused);
        assert!(STORED.encode(&Start::find(&log).await?.state) == expected);
        assert!(replay(&log).await?.catalog.stream("late").is_none());
    }
    Ok(())
}

#[tokio::test]
async fn an_old_entry_counts_if_it_lands_before_the_fence() -> Result<()> {
    let log = log_of(&[&released_entries().await?, &[OLD_ENTRY]]).await?;
    upgrade(&log).await?;
    assert!(replay(&log).await?.catalog.stream("late").is_some());
    Ok(())
}

#[tokio::test]
async fn a_log_that_cannot_be_converted_is_left_as_it_was() -> Result<()> {
    let entries = [OLD_ENTRY, Bytes::from_static(b"\x19\x7f")];
    let log = log_of(&[&entries]).await?;
    let refusal = upgrade(&log).await.err().expect("it is refused");
    assert!(format!("{refusal:#}").contains("control entry 1"));
    assert_eq!(entries_of(&log).await?, entries);
    Ok(())
}

//! A node that has missed the answer to its command never takes the refusal of a repeat for it.

mod support;

use std::pin::pin;
use std::sync::Arc;

use skewproof_control::{
    Announcement, Command, ControlState, Definitions, Entry, OUTCOME_UNKNOWN, STORED,
    snapshot_entries,
};
use skewproof_follower::Control;
use skewproof_log::{Log, MemoryLog, Partition, Partitions};

/// More than the state remembers.
const LATER_COMMANDS: u64 = 5000;

async fn append(log: &MemoryLog, entry: &Entry) {
    let appended = log.append(Partition::CONTROL, STORED.encode(entry)).await;
    appended.expect("the log takes it");
}

async fn end(log: &MemoryLog) -> u64 {
    log.bounds(Partition::CONTROL).await.expect("bounds").end
}

/// Logs other commands, and then leaves only a snapshot.
async fn move_on(log: &MemoryLog) {
    for id in 0..LATER_COMMANDS {
        let command = Command::Drain("nobody".into());
        append(log, &Entry::Command { id, command }).await;
    }
    let (mut state, length) = (ControlState::default(), end(log).await);
    let mut reader = log.read(Partition::CONTROL, 0).await.expect("a reader");
    for _ in 0..length {
        let bytes = reader.next().await.expect("an entry").bytes;
        state.apply(Entry::decode(&bytes).expect("it decodes"), &bytes);
    }
    assert!(state.announced().is_empty(), "the command has taken effect");
    for entry in snapshot_entries(state) {
        append(log, &entry).await;
    }
    log.trim(Partition::CONTROL, length).await.expect("a trim");
}

#[tokio::test]
async fn a_command_that_took_effect_in_a_trimmed_stretch_is_not_reported_as_refused() {
    let log = Arc::new(MemoryLog::new(Partitions { input: 1 }));
    let (control, follower) = Control::new(log.clone(), support::endpoint());
    let mut following = pin!(follower.run());
    let announcing = async {
        control.until(|state| state.mark.offset > 0).await;
        (control.command(Command::Announce(Announcement::default()))).await
    };
    tokio::select! {
        failure = &mut following => panic!("{failure:?}"),
        answer = announcing => answer.unwrap(),
    }

    // The follower is not polled meanwhile, as if its link were cut.
    let before = end(&log).await;
    let mut deciding = pin!(control.command(Command::Define(Definitions {
        announcement: Some(control.state().announced()[0].number),
        ..Definitions::default()
    })));
    let is_appended = async {
        while end(&log).await == before {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        answer = &mut deciding => panic!("{answer:?}"),
        () = is_appended => move_on(&log).await,
    }

    tokio::select! {
        failure = following => panic!("{failure:?}"),
        answer = deciding => assert_eq!(answer.unwrap_err().code, OUTCOME_UNKNOWN),
    }
}

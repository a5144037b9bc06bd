//! Each way that plain Kafka loses acknowledged entries, forced to happen, and then prevented.
//!
//! A test runs the same sequence on two clusters: one guarded, one not. See docs/operating/kafka.md.

#![cfg(feature = "kafka")]
#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::{ops::Range, path::PathBuf, time::Duration};

use futures::future::join_all;
use rdkafka::{
    admin::{NewTopic, TopicReplication},
    producer::{FutureProducer, FutureRecord},
};
use skewproof_log::{Log, LogError, Partition, Reader};
use support::{
    disk::Disk,
    kafka::{Kafka, METADATA_SEGMENT, PREFIX, QUORUM_STATE, first_epoch_reported},
    *,
};
use tokio::time::sleep;

const EARLY: Range<u64> = 0..40;
const LATE: Range<u64> = 40..120;
/// Long enough for Kafka to do whatever it is going to: several sessions and elections.
const SETTLE: Duration = Duration::from_secs(8);

/// What node 3, or the faulty controller, comes back with.
#[derive(Clone, Copy, PartialEq)]
enum Returns {
    Intact,
    Old,
    Empty,
}

async fn append_everywhere(log: &dyn Log, numbers: Range<u64>) {
    let append = |partition| append_all(log, partition, numbers.clone(), 1000);
    join_all(PARTITIONS.all().map(append)).await;
}

/// How many of the acknowledged entries are gone, in all partitions.
async fn lost(kafka: &Kafka) -> usize {
    let (log, mut lost) = (kafka.open().await, 0);
    for partition in PARTITIONS.all() {
        let held = read_all(&*log, partition).await;
        lost += (0..LATE.end).filter(|n| !held.contains(n)).count();
    }
    println!(
        "lost {lost} of {}",
        PARTITIONS.all().count() as u64 * LATE.end
    );
    lost
}

async fn assert_whole_and_writable(kafka: &Kafka) {
    assert_eq!(lost(kafka).await, 0);
    let log = kafka.open().await;
    for partition in PARTITIONS.all() {
        let held = first_occurrences(read_all(&*log, partition).await);
        assert!(held.is_sorted(), "{partition} holds {held:?}");
        eventually(|| log.append(partition, numbered(LATE.end, 8))).await;
    }
}

/// Kills every node, in the order that leaves node 3 as each partition's last known leader.
///
/// After a real outage that is decided by a race. Here brokers 1 and 2 die first, and their
/// controllers come back alone for just long enough to record it.
async fn outage(kafka: &Kafka) {
    kafka.script("kill 1 2");
    for id in [1, 2] {
        kafka.start_controller_alone(id);
    }
    kafka.await_partitions(3, |_, in_sync| in_sync == [3]).await;
    kafka.script("kill");
}

/// A stopped cluster, and a reader that saw its last entry. An old disk lacks the late entries.
async fn after_outage(returns: Returns) -> (Kafka, Box<dyn Reader>) {
    let kafka = Kafka::start();
    let log = kafka.create_log().await;
    append_everywhere(&*log, EARLY).await;
    let old = kafka.copy_disk(3);
    kafka.script("wait");
    append_everywhere(&*log, LATE).await;
    let end = eventually(|| log.bounds(Partition::CONTROL)).await.end;
    let mut reader = eventually(|| log.read(Partition::CONTROL, end - 1)).await;
    next(&mut reader).await.unwrap();
    kafka.script("wait");
    outage(&kafka).await;
    if returns != Returns::Intact {
        kafka.replace_disk(3, (returns == Returns::Old).then_some(&old));
    }
    (kafka, reader)
}

async fn unguarded_return(returns: Returns) -> usize {
    let (kafka, mut reader) = after_outage(returns).await;
    kafka.script("start 1 2 --unguarded");
    kafka.await_partitions(1, |leader, _| leader < 0).await;
    kafka.script("start 3 --unguarded");
    if returns == Returns::Empty {
        kafka.await_brokers().await;
        sleep(SETTLE).await; // There is no leader until its next restart.
        kafka.script("kill 3");
        kafka.script("start 3 --unguarded");
    }
    kafka
        .await_partitions(1, |_, in_sync| in_sync.len() == 3)
        .await;
    if returns != Returns::Intact {
        let reopened = first(&*kafka.open().await, Partition::CONTROL, LATE.end).await;
        for read in [reopened, next(&mut reader).await] {
            assert!(matches!(read, Err(LogError::Missing { .. })));
        }
    }
    lost(&kafka).await
}

async fn guarded_return(returns: Returns) {
    let (kafka, mut reader) = after_outage(returns).await;
    kafka.script("start 1 2 --no-wait");
    kafka.await_hold(1, "node 3").await;
    kafka.script("start 3");
    kafka.script("wait");
    kafka.script("kill 3");
    kafka.script("start 3");
    kafka.script("wait");
    assert_whole_and_writable(&kafka).await;
    assert_eq!(number_of(&next(&mut reader).await.unwrap()), LATE.end);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn the_last_leader_returns_intact() {
    assert_eq!(unguarded_return(Returns::Intact).await, 0);
    guarded_return(Returns::Intact).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn the_last_leader_returns_with_an_old_disk() {
    assert!(unguarded_return(Returns::Old).await > 0);
    guarded_return(Returns::Old).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn the_last_leader_returns_with_an_empty_disk() {
    assert!(unguarded_return(Returns::Empty).await > 0);
    guarded_return(Returns::Empty).await;
}

/// Node `behind` misses the late entries, so recovery must pick the other survivor every time.
async fn recover_without_node_3(behind: usize) {
    let kafka = Kafka::start();
    let log = kafka.create_log().await;
    append_everywhere(&*log, EARLY).await;
    kafka.script(&format!("stop {behind}"));
    append_everywhere(&*log, LATE).await;
    let are_in_sync =
        |_, in_sync: &[i32]| in_sync.len() == 2 && !in_sync.contains(&(behind as i32));
    kafka.await_partitions(3, are_in_sync).await;
    outage(&kafka).await;
    std::fs::remove_dir_all(kafka.data(3)).unwrap();

    kafka.script("start 1 2 --unguarded");
    sleep(SETTLE).await;
    kafka.await_partitions(1, |leader, _| leader < 0).await;
    kafka.script("kill");

    kafka.script("recover --without 3");
    assert_whole_and_writable(&kafka).await;

    let refused = kafka.command("start 3").output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("not formatted"));
    kafka.script("format 3");
    kafka.script("start 3");
    kafka.script("wait");
    kafka.script(&format!("kill {}", 3 - behind));
    assert_whole_and_writable(&kafka).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn the_last_leader_never_returns() {
    recover_without_node_3(1).await;
    recover_without_node_3(2).await;
}

/// The log is made while one node is down, so only two controllers know of it. Then both die, and
/// one of them forgets it. Returns the nodes: forgetful, whole and behind.
///
/// The active controller was the whole one, or else the forgetful one.
async fn with_a_forgetful_controller(returns: Returns, was_active: bool) -> (Kafka, [usize; 3]) {
    let kafka = Kafka::start_steady();
    let active = kafka.controller();
    let (other, behind) = (active % 3 + 1, (active + 1) % 3 + 1);
    let (forgetful, whole) = if was_active {
        (active, other)
    } else {
        (other, active)
    };
    let old = kafka.copy_disk(forgetful);
    kafka.script("wait");
    kafka.stop_cleanly(behind).await;
    append_everywhere(&*kafka.create_log().await, 0..LATE.end).await;
    kafka.script("kill");
    kafka.assert_led_by(active);
    kafka.replace_disk(forgetful, (returns == Returns::Old).then_some(&old));
    (kafka, [forgetful, whole, behind])
}

/// The forgetful controller was not the active one, or plain Kafka might crash before losing data.
async fn controller_return(returns: Returns) {
    let (kafka, [forgetful, whole, behind]) = with_a_forgetful_controller(returns, false).await;
    let epoch = kafka.logged_epoch(whole);
    let has_moved_on = |id| kafka.logged_epoch(id) > epoch;
    kafka.script(&format!("start {forgetful} {behind} --unguarded"));
    let both_have = || has_moved_on(forgetful) && has_moved_on(behind);
    until("the two have elected a leader", both_have).await;
    kafka.script(&format!("start {whole} --unguarded --no-wait"));
    until("the third has followed them", || has_moved_on(whole)).await;
    kafka.await_brokers().await;
    kafka.await_refusal(PREFIX, false, "no topic").await;
    let copy = kafka.data(whole).join(format!("{PREFIX}-control-0"));
    println!("the good copy is still in place: {}", copy.exists());
    drop(kafka);
    guarded_controller_return(returns, false).await;
}

async fn guarded_controller_return(returns: Returns, was_active: bool) {
    let (kafka, [forgetful, whole, behind]) =
        with_a_forgetful_controller(returns, was_active).await;
    kafka.script(&format!("start {forgetful} {behind} --no-wait"));
    kafka.await_hold(forgetful, &format!("node {whole}")).await;
    sleep(SETTLE).await;
    kafka.script("start");
    kafka.script("wait");
    assert_whole_and_writable(&kafka).await;
}

/// Plain Kafka crashes when it hears that it leads an epoch which it has forgotten.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn the_active_controller_returns_having_forgotten_that_it_was() {
    let kafka = Kafka::start_steady();
    append_everywhere(&*kafka.create_log().await, EARLY).await;
    let active = kafka.controller();
    let (behind, whole) = (active % 3 + 1, (active + 1) % 3 + 1);
    kafka.stop_cleanly(behind).await;
    let old = kafka.copy_disk(active);
    append_everywhere(&*kafka.open().await, LATE).await;
    let bytes = |data: PathBuf| data.join(METADATA_SEGMENT).metadata().unwrap().len();
    let is_old = || bytes(old.path().join("data")) < bytes(kafka.data(whole));
    until("the copy's metadata is behind", is_old).await;
    kafka.script("kill");
    kafka.assert_led_by(active);
    kafka.replace_disk(active, Some(&old));
    std::fs::remove_file(kafka.data(active).join(QUORUM_STATE)).unwrap();
    kafka.script("start");
    assert_whole_and_writable(&kafka).await;
}

/// The other guards act on the epoch that a controller reports.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_starting_controller_reports_no_epoch_until_it_has_read_its_own() {
    let kafka = Kafka::start();
    let guards = [1, 2, 3].map(|id| kafka.node(id, "guard"));
    kafka.script("kill");
    let asking = guards.map(|guard| std::thread::spawn(move || first_epoch_reported(&guard)));
    kafka.script("start");
    let epochs = asking.map(|thread| thread.join().unwrap());
    assert!(!epochs.contains(&0), "{epochs:?}");
}

/// A split vote leaves the loser in this state. Plain Kafka then asks for votes again, and crashes
/// on the answer of a voter that knows of no leader.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_controller_that_lost_its_last_election_starts() {
    let kafka = Kafka::start_steady();
    let active = kafka.controller();
    let (loser, voter) = (active % 3 + 1, (active + 1) % 3 + 1);
    kafka.script("kill");
    kafka.assert_led_by(active);
    for (id, field, value) in [(loser, "votedId", loser as i64), (voter, "leaderId", -1)] {
        let path = kafka.data(id).join(QUORUM_STATE);
        let state = std::fs::read(&path).unwrap();
        let mut state: serde_json::Value = serde_json::from_slice(&state).unwrap();
        state[field] = value.into();
        std::fs::write(path, state.to_string()).unwrap();
    }
    // Otherwise the candidacy may expire, or the voter's own begin, before the question is put.
    let slowly = "--unguarded --set controller.quorum.election.timeout.ms=10000";
    kafka.script(&format!("start {voter} {loser} {slowly}"));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_controller_returns_with_an_old_disk() {
    controller_return(Returns::Old).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_controller_returns_with_an_empty_disk() {
    controller_return(Returns::Empty).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn the_active_controller_returns_first_with_a_bad_disk() {
    guarded_controller_return(Returns::Old, true).await;
    guarded_controller_return(Returns::Empty, true).await;
}

/// Each broker has a file system of its own, and all three lose power at once.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven, and root to mount disks"]
async fn power_loss_erases_a_topic_that_is_not_flushed_and_spares_ours() {
    let kafka = Kafka::create();
    let mount = |id| Disk::mount(&kafka.data(id), 1024);
    let disks = [1, 2, 3].map(mount);
    kafka.script("format");
    kafka.script("start");
    let log = kafka.create_log().await;
    let unflushed = NewTopic::new("unflushed", 1, TopicReplication::Fixed(3));
    kafka.create_topic(unflushed).await;
    let producer: FutureProducer = kafka.client().set("acks", "all").create().unwrap();

    append_everywhere(&*log, 0..LATE.end).await;
    for number in 0..LATE.end {
        let entry = numbered(number, 1000);
        let record = FutureRecord::<(), _>::to("unflushed").payload(&entry[..]);
        producer.send(record, LIMIT).await.unwrap();
    }
    append_everywhere(&*log, LATE.end..LATE.end + 1).await;
    for disk in &disks {
        disk.cut_power();
    }
    kafka.script("kill");
    disks.iter().for_each(Disk::reboot);
    kafka.script("start");
    kafka.script("wait");

    for partition in PARTITIONS.all() {
        let held = without_resent(read_all(&*log, partition).await);
        assert_eq!(held, Vec::from_iter(0..=LATE.end));
    }
    let admin = kafka.admin();
    let bounds = || async {
        let bounds = admin.inner().fetch_watermarks("unflushed", 0, LIMIT);
        bounds.map_err(|error| LogError::Unavailable(error.to_string()))
    };
    let kept = eventually(bounds).await.1 as u64;
    println!("the unflushed topic kept {kept} of {}", LATE.end);
    assert!(kept < LATE.end);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
#[cfg(target_os = "linux")]
async fn a_broker_with_a_slow_disk_stands_aside_until_the_others_need_it() {
    let kafka = Kafka::create();
    let slowness = kafka.start_with_slowable_disk(3);
    kafka.script("start 1 2");
    kafka.script("wait");
    let log = kafka.create_log().await;
    append_everywhere(&*log, EARLY).await;

    std::fs::write(&slowness, "").unwrap();
    let is_without_3 = |leader, in_sync: &[i32]| [1, 2].contains(&leader) && !in_sync.contains(&3);
    kafka.await_partitions(1, is_without_3).await;
    kafka.await_hold(3, "its disk").await;

    kafka.script("kill 2");
    let is_back = |_, in_sync: &[i32]| in_sync.len() == 2 && in_sync.contains(&3);
    kafka.await_partitions(1, is_back).await;
    std::fs::remove_file(&slowness).unwrap();
    for partition in PARTITIONS.all() {
        let held = without_resent(read_all(&*log, partition).await);
        assert_eq!(held, Vec::from_iter(EARLY));
    }
}

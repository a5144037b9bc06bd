//! One controller returns with files that are old, damaged or another cluster's, or a stranger
//! meddles with the guards. See docs/operating/kafka.md.

#![cfg(feature = "kafka")]
#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::{
    fs,
    io::Write,
    net::TcpStream,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use tempfile::TempDir;

use rdkafka::admin::{NewTopic, TopicReplication};
use support::{
    kafka::{Kafka, METADATA, METADATA_SEGMENT, QUORUM_STATE},
    *,
};

const ENTRIES: u64 = 10;

async fn fill(kafka: &Kafka) {
    append_all(&*kafka.create_log().await, INPUT, 0..ENTRIES, 100).await;
}

async fn assert_whole(kafka: &Kafka) {
    kafka.script("wait");
    let held = read_all(&*kafka.open().await, INPUT).await;
    assert_eq!(without_resent(held), Vec::from_iter(0..ENTRIES));
}

fn batch_end(bytes: &[u8], start: usize) -> Option<usize> {
    let length = bytes.get(start + 8..start + 12)?.try_into().unwrap();
    Some(start + 12 + u32::from_be_bytes(length) as usize)
}

fn drop_last_batch(file: &Path) {
    let bytes = fs::read(file).unwrap();
    let after = |at| batch_end(&bytes, at).filter(|&end| end < bytes.len());
    let last = std::iter::successors(Some(0), |&at| after(at)).last();
    rewrite(file, &bytes[..last.unwrap()]);
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    rewrite(file, &bytes);
}

/// It works on a snapshot too, which is read-only.
fn rewrite(file: &Path, bytes: &[u8]) {
    fs::remove_file(file).unwrap();
    fs::write(file, bytes).unwrap();
}

/// A controller's files whose names end so, oldest first.
fn files(kafka: &Kafka, id: usize, extension: &str) -> Vec<PathBuf> {
    let folder = fs::read_dir(kafka.data(id).join(METADATA)).unwrap();
    let mut files = Vec::from_iter(folder.map(|entry| entry.unwrap().path()));
    files.retain(|file| file.extension().is_some_and(|found| found == extension));
    files.sort();
    files
}

/// The followers know who leads, and have yet to store its last entry. So no log shows that the
/// leader has forgotten anything, and it is the first to start.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn the_furthest_controller_has_forgotten_that_it_led() {
    let kafka = Kafka::start_steady();
    fill(&kafka).await;
    let active = kafka.controller();
    kafka.script("kill");
    kafka.assert_led_by(active);
    for follower in (1..=3).filter(|&id| id != active) {
        drop_last_batch(&kafka.data(follower).join(METADATA_SEGMENT));
    }
    fs::remove_file(kafka.data(active).join(QUORUM_STATE)).unwrap();
    kafka.script("start");
    assert_whole(&kafka).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_disk_from_an_earlier_cluster_on_the_same_addresses_is_refused() {
    let kafka = Kafka::start();
    let former = kafka.copy_disk(3);
    kafka.script("kill");
    (1..=3).for_each(|id| kafka.replace_disk(id, None));
    kafka.script("start");
    fill(&kafka).await;
    kafka.script("kill 3");
    kafka.replace_disk(3, Some(&former));
    let formers_log = || fs::read(kafka.data(3).join(METADATA_SEGMENT)).unwrap();
    let before = formers_log();

    // First beside two that serve, and then after an outage.
    for stopped in ["3", "1 2 3"] {
        kafka.script(&format!("kill {stopped}"));
        kafka.script("start --no-wait");
        kafka.await_hold(3, "belongs to another cluster").await;
    }
    assert!(formers_log() == before);
    kafka.script("kill 3");
    kafka.replace_disk(3, None);
    kafka.script("start");
    assert_whole(&kafka).await;
}

/// The two clusters are made to have had the same elections, as young ones often have.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_longer_segment_from_another_cluster_does_not_replace_the_metadata() {
    let other = Kafka::start();
    let large = NewTopic::new("large", 500, TopicReplication::Fixed(1));
    other.create_topic(large).await;
    other.script("kill");
    let mut foreign = fs::read(other.data(1).join(METADATA_SEGMENT)).unwrap();

    let kafka = Kafka::start_steady();
    fill(&kafka).await;
    kafka.script("kill");
    let segment = kafka.data(3).join(METADATA_SEGMENT);
    let first_epoch = fs::read(&segment).unwrap()[12..16].to_vec();
    let mut start = 0;
    while let Some(end) = batch_end(&foreign, start) {
        foreign[start + 12..start + 16].copy_from_slice(&first_epoch);
        start = end;
    }
    fs::write(segment, foreign).unwrap();
    kafka.script("start");
    assert_whole(&kafka).await;
    assert!(kafka.node(3, "set_aside").contains("unusable"));
}

/// The log has been trimmed, so a controller needs its snapshot.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_controller_with_damaged_snapshots_takes_the_others_metadata() {
    let kafka = Kafka::create();
    let trimming = "--set metadata.log.max.snapshot.interval.ms=2000 \
        --set metadata.log.segment.ms=2000 --set metadata.max.retention.ms=1";
    kafka.script(&format!("start {trimming}"));
    fill(&kafka).await;
    let is_trimmed = |id| !kafka.data(id).join(METADATA_SEGMENT).exists();
    let deadline = Instant::now() + 5 * LIMIT; // Kafka trims only once a minute.
    while !(1..=3).all(is_trimmed) {
        assert!(Instant::now() < deadline, "the logs are not trimmed");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let keep_only_the_header = |snapshot: &Path| {
        let bytes = fs::read(snapshot).unwrap();
        rewrite(snapshot, &bytes[..batch_end(&bytes, 0).unwrap()]);
    };
    let remove = |file: &Path| fs::remove_file(file).unwrap();
    let harms = [
        ("1 2 3", keep_only_the_header as fn(&Path)),
        ("3", flip_a_bit),
        ("3", remove),
    ];
    for (stopped, harm) in harms {
        kafka.script(&format!("kill {stopped}"));
        let snapshots = files(&kafka, 3, "checkpoint");
        assert!(!snapshots.is_empty());
        snapshots.iter().for_each(|snapshot| harm(snapshot));
        kafka.script("start");
        assert_whole(&kafka).await;
        assert!(kafka.node(3, "set_aside").contains("unusable"));
    }
    for intact in [1, 2] {
        assert!(!kafka.node(intact, "set_aside").contains("unusable"));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_controller_starts_whatever_has_become_of_its_other_files() {
    let kafka = Kafka::start();
    fill(&kafka).await;
    let folder = kafka.data(3).join(METADATA);
    let garble_small_files = || {
        fs::write(folder.join("quorum-state"), b"{\"leaderId\":\xff").unwrap();
        flip_a_bit(&folder.join("partition.metadata"));
        fs::write(folder.join("skewproof-lineage"), "one\nanother\n").unwrap();
        flip_a_bit(&files(&kafka, 3, "checkpoint")[0]);
    };
    let name_the_wrong_leader = || {
        let (epoch, leader) = kafka.election(1);
        let path = folder.join("quorum-state");
        let mut state: serde_json::Value =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        state["leaderEpoch"] = epoch.into();
        state["leaderId"] = if leader == Some(1) { 2 } else { 1 }.into();
        fs::write(path, state.to_string()).unwrap();
        flip_a_bit(&kafka.data(3).join(METADATA_SEGMENT));
    };
    let remove_all = || fs::remove_dir_all(&folder).unwrap();
    let harms: [&dyn Fn(); 3] = [&garble_small_files, &name_the_wrong_leader, &remove_all];
    for harm in harms {
        kafka.script("kill");
        harm();
        kafka.script("start");
        assert_whole(&kafka).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_stranger_cannot_order_a_recovery() {
    let kafka = Kafka::start();
    fill(&kafka).await;
    let assert_refused = || {
        for id in [1, 2] {
            let mut guard = TcpStream::connect(kafka.node(id, "guard")).unwrap();
            guard
                .write_all(b"POST /recover/3 HTTP/1.0\r\n\r\n")
                .unwrap();
            let answer = std::io::read_to_string(guard).unwrap();
            assert!(answer.contains(" 403 "), "{answer}");
        }
    };
    kafka.script("kill");
    kafka.script("start 1 2 --no-wait");
    kafka.await_hold(1, "node 3").await;
    kafka.await_hold(2, "node 3").await;
    assert_refused();
    kafka.script("recover --without 3");
    assert_refused();
    let held = read_all(&*kafka.open().await, INPUT).await;
    assert_eq!(without_resent(held), Vec::from_iter(0..ENTRIES));
}

#[test]
#[ignore = "needs Python"]
fn reserving_ports_follows_no_link_in_the_temporary_folder() {
    let uid = run(Command::new("id").arg("-u"));
    for links_the_folder in [false, true] {
        let dir = TempDir::new().unwrap();
        let (private, marks) = (
            dir.path().join("private"),
            dir.path().join(format!("skewproof-ports-{}", uid.trim())),
        );
        fs::create_dir(&private).unwrap();
        fs::write(private.join("lock"), "precious").unwrap();
        if links_the_folder {
            symlink(&private, &marks).unwrap();
        } else {
            fs::create_dir(&marks).unwrap();
            symlink(private.join("lock"), marks.join("lock")).unwrap();
        }
        let mut create = Command::new(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../../scripts/kafka"
        ));
        create.arg("create").arg(dir.path().join("kafka"));
        let created = create.env("TMPDIR", dir.path()).output().unwrap();
        assert_eq!(fs::read(private.join("lock")).unwrap(), b"precious");
        assert!(!created.status.success());
    }
}

//! One controller returns with files that are old, damaged or another cluster's. See docs/kafka.md.

#![cfg(feature = "kafka")]
#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::{fs, path::Path};

use support::{
    kafka::{Kafka, METADATA_SEGMENT, QUORUM_STATE},
    *,
};

const ENTRIES: u64 = 10;

async fn fill(kafka: &Kafka) {
    append_all(&*kafka.create_log().await, INPUT, 0..ENTRIES, 100).await;
}

async fn assert_whole(kafka: &Kafka) {
    kafka.script("wait");
    let held = read_all(&*kafka.open().await, INPUT).await;
    assert_eq!(first_occurrences(held), Vec::from_iter(0..ENTRIES));
}

fn drop_last_batch(file: &Path) {
    let bytes = fs::read(file).unwrap();
    let after = |at: usize| {
        let length = bytes.get(at + 8..at + 12)?.try_into().unwrap();
        Some(at + 12 + u32::from_be_bytes(length) as usize).filter(|&end| end < bytes.len())
    };
    let last = std::iter::successors(Some(0), |&at| after(at)).last();
    fs::remove_file(file).unwrap(); // A snapshot is read-only.
    fs::write(file, &bytes[..last.unwrap()]).unwrap();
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

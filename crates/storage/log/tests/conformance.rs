//! What every log must do. Each check gets a new, empty log.

#![allow(clippy::unwrap_used, reason = "the checks are test code")]

mod support;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use skewproof_log::{Log, LogError, MAX_ENTRY_BYTES, MemoryLog, Partition, Topic};
use skewproof_security::Credentials;
use support::*;

async fn conforms(new_log: impl AsyncFn(&str) -> Arc<dyn Log>) {
    macro_rules! check {
        ($($name:ident),*) => {$(
            println!(stringify!($name));
            $name(&*new_log(stringify!($name)).await).await;
        )*};
    }
    check!(
        partitions_are_separate_and_start_empty,
        concurrent_appends_each_land_once_where_they_say,
        a_reader_starts_anywhere_and_waits_at_the_end,
        cancelling_a_read_loses_nothing,
        entries_may_be_empty_or_huge,
        a_stalled_reader_holds_up_nobody,
        reading_beyond_the_end_fails_for_good,
        trimming_keeps_later_entries_and_their_offsets,
        unknown_partitions_are_refused
    );
}

#[tokio::test]
async fn memory() {
    conforms(async |_| Arc::new(MemoryLog::new(PARTITIONS)) as _).await;
}

#[tokio::test]
async fn embedded() {
    let dir = tempfile::tempdir().unwrap();
    conforms(async |name| embedded::Server::start(&dir.path().join(name)).open().await).await;
}

#[tokio::test]
async fn embedded_over_tls() {
    let dir = tempfile::tempdir().unwrap();
    let credentials = Credentials::at(dir.path());
    credentials.create_authority().unwrap();
    credentials.issue_node(&credentials, &[]).unwrap();
    let tls = credentials.node_tls().unwrap();
    let start =
        |name: &str| embedded::Server::start_with(&dir.path().join(name), Some(tls.clone()));
    conforms(async |name| start(name).open().await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "kafka", ignore = "needs Java and Maven")]
#[cfg_attr(not(feature = "kafka"), ignore = "needs --features kafka")]
async fn kafka() {
    let kafka = kafka::Kafka::start_steady();
    conforms(async |name| eventually(|| kafka.try_open(name, true)).await).await;
}

async fn bounds(log: &dyn Log, partition: Partition) -> Range<u64> {
    eventually(|| log.bounds(partition)).await
}

async fn partitions_are_separate_and_start_empty(log: &dyn Log) {
    assert_eq!(Topic::ALL.map(|topic| log.partitions(topic)), [1, 3]);
    for (partition, n) in PARTITIONS.all().zip(1..) {
        assert_eq!(bounds(log, partition).await, 0..0);
        append_all(log, partition, n..2 * n, 8).await;
        assert_eq!(bounds(log, partition).await, 0..n);
    }
    for (partition, n) in PARTITIONS.all().zip(1..) {
        assert_eq!(read_all(log, partition).await, Vec::from_iter(n..2 * n));
    }
}

async fn concurrent_appends_each_land_once_where_they_say(log: &dyn Log) {
    let appends = (0..500).map(|n| append_once(log, INPUT, numbered(n, 8 + n as usize)));
    let offsets = join_all(appends).await;
    let landed: BTreeMap<u64, u64> = read_all(log, INPUT).await.into_iter().zip(0..).collect();
    assert_eq!(bounds(log, INPUT).await, 0..500);
    for (offset, number) in offsets.into_iter().zip(0..) {
        let found = landed[&number];
        assert!(offset.is_none_or(|offset| offset == found));
    }
}

async fn a_reader_starts_anywhere_and_waits_at_the_end(log: &dyn Log) {
    append_all(log, INPUT, 0..10, 100).await;
    for from in [7, 0, 9, 3] {
        assert_eq!(number_of(&first(log, INPUT, from).await.unwrap()), from);
    }
    let mut readers = [(); 2].map(|()| log.read(INPUT, 10));
    let mut readers = join_all(&mut readers).await;
    for reader in &mut readers {
        let waiting = reader.as_mut().unwrap().next();
        let waited = tokio::time::timeout(Duration::from_millis(300), waiting).await;
        assert!(waited.is_err());
    }
    let reads = join_all(readers.iter_mut().map(|r| next(r.as_mut().unwrap())));
    let (entries, ()) = tokio::join!(reads, append_all(log, INPUT, 10..11, 100));
    assert!(entries.iter().all(|e| number_of(e.as_ref().unwrap()) == 10));
}

async fn cancelling_a_read_loses_nothing(log: &dyn Log) {
    let mut reader = log.read(INPUT, 0).await.unwrap();
    let impatient = async {
        for number in 0..20 {
            let entry = loop {
                match reader.next().now_or_never() {
                    Some(entry) => break entry.unwrap(),
                    None => tokio::time::sleep(Duration::from_millis(1)).await,
                }
            };
            assert_eq!((entry.offset, number_of(&entry)), (number, number));
        }
    };
    let impatient = tokio::time::timeout(LIMIT, impatient);
    let (read, ()) = tokio::join!(impatient, append_all(log, INPUT, 0..20, 500_000));
    read.unwrap();
}

async fn entries_may_be_empty_or_huge(log: &dyn Log) {
    let partition = Partition::input(2);
    let entries = [Bytes::new(), numbered(1, MAX_ENTRY_BYTES), numbered(2, 8)];
    for entry in &entries {
        append_once(log, partition, entry.clone()).await;
    }
    let too_large = log.append(partition, numbered(3, MAX_ENTRY_BYTES + 1));
    assert!(matches!(too_large.await, Err(LogError::Misconfigured(_))));
    let mut reader = log.read(partition, 0).await.unwrap();
    for entry in entries {
        assert!(next(&mut reader).await.unwrap().bytes == entry);
    }
    assert_eq!(bounds(log, partition).await, 0..3);
}

async fn a_stalled_reader_holds_up_nobody(log: &dyn Log) {
    let mut stalled = log.read(INPUT, 0).await.unwrap();
    append_all(log, INPUT, 0..1, 8).await;
    next(&mut stalled).await.unwrap();
    append_all(log, INPUT, 1..50, 1 << 20).await;
    append_all(log, Partition::input(1), 0..3, 8).await;
    assert_eq!(read_all(log, Partition::input(1)).await, [0, 1, 2]);
    assert_eq!(read_all(log, INPUT).await, Vec::from_iter(0..50));
    for number in 1..50 {
        assert_eq!(number_of(&next(&mut stalled).await.unwrap()), number);
    }
}

async fn reading_beyond_the_end_fails_for_good(log: &dyn Log) {
    append_all(log, INPUT, 0..2, 8).await;
    let is_missing = |error| matches!(error, LogError::Missing { offset: 3, .. });
    match log.read(INPUT, 3).await {
        Err(error) => assert!(is_missing(error)),
        Ok(mut reader) => {
            assert!(next(&mut reader).await.is_err_and(is_missing));
            append_all(log, INPUT, 2..5, 8).await;
            assert!(next(&mut reader).await.is_err_and(is_missing));
        }
    }
    assert_eq!(number_of(&first(log, INPUT, 1).await.unwrap()), 1);
}

async fn trimming_keeps_later_entries_and_their_offsets(log: &dyn Log) {
    append_all(log, INPUT, 0..40, 1 << 20).await;
    eventually(|| log.trim(INPUT, 35)).await;
    eventually(|| log.trim(INPUT, 5)).await;
    let held = bounds(log, INPUT).await;
    assert!((1..=35).contains(&held.start) && held.end == 40, "{held:?}");
    assert_eq!(read_all(log, INPUT).await, Vec::from_iter(held.clone()));
    let trimmed = first(log, INPUT, held.start - 1).await;
    assert!(matches!(trimmed, Err(LogError::Missing { .. })));

    eventually(|| log.trim(INPUT, u64::MAX)).await;
    append_all(log, INPUT, 40..41, 8).await;
    assert_eq!(number_of(&first(log, INPUT, 40).await.unwrap()), 40);
}

async fn unknown_partitions_are_refused(log: &dyn Log) {
    let unknown = Partition::input(PARTITIONS.input);
    let errors = [
        log.append(unknown, Bytes::new()).await.err(),
        log.read(unknown, 0).await.err(),
        log.bounds(unknown).await.err(),
        log.trim(unknown, 0).await.err(),
    ];
    for error in errors {
        assert!(matches!(error, Some(LogError::Misconfigured(_))));
    }
}

//! The Kafka log's own duties: refusing weak topics, and riding out the loss of a broker.

#![cfg(feature = "kafka")]
#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rdkafka::admin::{NewTopic, TopicReplication};
use skewproof_log::{Log, LogError, Partition};
use support::{kafka::Kafka, *};

const STRONG: [(&str, &str); 5] = [
    ("min.insync.replicas", "2"),
    ("flush.messages", "1"),
    ("retention.ms", "-1"),
    ("cleanup.policy", "delete"),
    ("max.message.bytes", "50000000"),
];

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn weaker_topics_are_refused_by_name() {
    let kafka = Kafka::start();
    let weaknesses = [
        (2, "min.insync.replicas", "2", "3 replicas"),
        (3, "min.insync.replicas", "1", "min.insync.replicas"),
        (3, "flush.messages", "2", "flush.messages"),
        (3, "retention.ms", "86400000", "retention.ms"),
        (3, "retention.bytes", "1000000", "retention.bytes"),
        (3, "cleanup.policy", "compact", "cleanup.policy"),
        (3, "unclean.leader.election.enable", "true", "unclean"),
        (3, "max.message.bytes", "1000000", "max.message.bytes"),
    ];
    for (case, (replicas, setting, value, complaint)) in weaknesses.into_iter().enumerate() {
        let name = format!("weak{case}-input");
        let mut topic = NewTopic::new(&name, 1, TopicReplication::Fixed(replicas));
        topic.config = STRONG.into_iter().filter(|s| s.0 != setting).collect();
        kafka.create_topic(topic.set(setting, value)).await;
        let prefix = format!("weak{case}");
        match once_available(|| kafka.try_open(&prefix, true)).await.err() {
            Some(LogError::Misconfigured(reason)) if reason.contains(complaint) => {}
            other => panic!("{setting}={value} gave {other:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_lost_topic_is_not_made_again() {
    let kafka = Kafka::start();
    assert!(kafka.try_open("absent", false).await.is_err());
    for lost in ["input", "control"] {
        let log = eventually(|| kafka.try_open(lost, true)).await;
        append_all(&*log, INPUT, 0..1, 8).await;
        let topic = format!("{lost}-{lost}");
        kafka.delete_topic(&topic).await;
        kafka.await_refusal(lost, true, &topic).await;
    }
}

/// Appends until told to stop, while a reader follows. Returns the longest wait for an entry.
async fn write_and_follow(log: Arc<dyn Log>, at: Partition, stop: Arc<AtomicBool>) -> Duration {
    const LAST: u64 = u64::MAX;
    let mut reader = log.read(at, 0).await.unwrap();
    let following = async {
        let (mut seen, mut longest) = (Vec::new(), Duration::ZERO);
        while seen.last() != Some(&LAST) {
            let asked = Instant::now();
            seen.push(number_of(&next(&mut reader).await.unwrap()));
            longest = longest.max(asked.elapsed());
        }
        (seen, longest)
    };
    let writing = async {
        let mut acknowledged = Vec::new();
        for number in (0..20_000).take_while(|_| !stop.load(Relaxed)) {
            if let Ok(offset) = log.append(at, numbered(number, 2000)).await {
                acknowledged.push((number, offset));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        eventually(|| log.append(at, numbered(LAST, 8))).await;
        acknowledged
    };
    let ((seen, longest), acknowledged) = tokio::join!(following, writing);
    assert_eq!(read_all(&*log, at).await[..seen.len()], seen);
    let held = BTreeSet::from_iter(&seen);
    for (number, offset) in acknowledged {
        assert!(held.contains(&number), "{at} lost entry {number}");
        assert!(offset.is_none_or(|offset| seen[offset as usize] == number));
    }
    longest
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn nothing_acknowledged_or_read_is_lost_while_brokers_fail() {
    let kafka = Kafka::start();
    let log = kafka.create_log().await;
    let stop = Arc::new(AtomicBool::new(false));
    let load = |partition| tokio::spawn(write_and_follow(log.clone(), partition, stop.clone()));
    let loads: Vec<_> = PARTITIONS.all().map(load).collect();
    let settle = async || {
        kafka.script("wait");
        tokio::time::sleep(Duration::from_secs(1)).await;
    };

    settle().await;
    let paused = kafka.controller();
    kafka.signal(paused, "STOP");
    tokio::time::sleep(Duration::from_secs(6)).await;
    kafka.signal(paused, "CONT");
    settle().await;
    kafka.script(&format!("kill {}", kafka.controller()));
    kafka.script("start");
    settle().await;
    kafka.script("restart 1");
    settle().await;
    kafka.script("kill 2");
    kafka.replace_disk(2, None);
    kafka.script("start");
    for victims in ["1 3", "1 2 3", "1 2 3"] {
        settle().await;
        kafka.script(&format!("kill {victims}"));
        kafka.script("start");
    }
    settle().await;

    stop.store(true, Relaxed);
    for load in loads {
        println!("the longest wait for an entry: {:?}", load.await.unwrap());
    }
}

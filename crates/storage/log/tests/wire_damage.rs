//! The embedded log behind a network that flips one bit.

#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::SeqCst},
};

use futures::future::join_all;
use skewproof_log::{Location, Log, Partition};
use support::{embedded::Server, *};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

/// How many more bytes pass unharmed in one direction. It is negative once one has been damaged.
type Countdown = Arc<AtomicI64>;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    ToLog,
    FromLog,
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, countdown: Option<Countdown>) {
    let mut buffer = [0; 4096];
    while let Ok(length @ 1..) = from.read(&mut buffer).await {
        if let Some(countdown) = &countdown
            && let Ok(at) = usize::try_from(countdown.fetch_sub(length as i64, SeqCst))
            && at < length
        {
            buffer[at] ^= 1;
        }
        if to.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}

/// A client whose traffic in one direction is damaged when the countdown, once set, runs out.
async fn open_through_relay(server: &Server, way: Way) -> (Arc<dyn Log>, Countdown) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let location = Location::Embedded {
        address: listener.local_addr().unwrap().to_string(),
        tls: None,
    };
    let (target, countdown) = (server.address(), Arc::new(AtomicI64::new(-1)));
    let shared = countdown.clone();
    tokio::spawn(async move {
        loop {
            let near = listener.accept().await.unwrap().0.into_split();
            let far = TcpStream::connect(&target).await.unwrap().into_split();
            let harm = |this| (way == this).then(|| shared.clone());
            tokio::spawn(carry(near.0, far.1, harm(Way::ToLog)));
            tokio::spawn(carry(far.0, near.1, harm(Way::FromLog)));
        }
    });
    let log = eventually(|| skewproof_log::open(&location, PARTITIONS, false)).await;
    (log, countdown)
}

/// Damages each of the first bytes that follow the opening of a log, in a log of its own.
async fn for_each_byte(way: Way, bytes: i64, act: impl AsyncFn(&dyn Log, &dyn Log, &dyn Fn())) {
    let case = async |at| {
        let dir = TempDir::new().unwrap();
        let server = Server::start(dir.path());
        let (harmed, countdown) = open_through_relay(&server, way).await;
        act(&*harmed, &*server.open().await, &|| {
            countdown.store(at, SeqCst);
        })
        .await;
    };
    for some in Vec::from_iter(0..bytes).chunks(8) {
        join_all(some.iter().copied().map(case)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledged_entry_is_stored_unchanged_where_its_answer_says() {
    for way in [Way::ToLog, Way::FromLog] {
        for_each_byte(way, 48, async |harmed, direct, arm| {
            arm();
            let offset = eventually(|| harmed.append(INPUT, numbered(7, 12))).await;
            let held = read_all(direct, INPUT).await;
            assert!(held.iter().all(|number| *number == 7), "{held:?}");
            assert!(offset.unwrap() < held.len() as u64, "{offset:?}");
            for other in [Partition::CONTROL, Partition::input(1)] {
                assert_eq!(eventually(|| direct.bounds(other)).await, 0..0);
            }
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_gets_every_entry_and_reports_no_damage() {
    for (way, bytes) in [(Way::ToLog, 32), (Way::FromLog, 88)] {
        for_each_byte(way, bytes, async |harmed, direct, arm| {
            for number in 0..3 {
                eventually(|| direct.append(INPUT, numbered(number, 12))).await;
            }
            let held = read_all(direct, INPUT).await;
            arm();
            let mut reader = harmed.read(INPUT, 1).await.unwrap();
            for number in &held[1..] {
                assert_eq!(number_of(&next(&mut reader).await.unwrap()), *number);
            }
            assert_eq!(harmed.damage().await, []);
        })
        .await;
    }
}

//! Damage to a batch's offset on its way from an intact broker.

#![cfg(feature = "kafka")]
#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::{
    fs, io,
    sync::{Arc, Mutex},
};

use futures::future::join_all;
use skewproof_log::{Brokers, Location, Log};
use support::{
    kafka::{Kafka, PREFIX},
    *,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// A batch's offset, length, leader epoch, format and checksum.
const HEADER_BYTES: usize = 21;

/// Some bytes, and as many to put in their place.
type Swap = (Vec<u8>, Vec<u8>);

/// Other addresses for the brokers.
#[derive(Default)]
struct Relays {
    addresses: Vec<Swap>,
    /// It is done once.
    damage: Mutex<Option<Swap>>,
}

fn swap(message: &mut [u8], (old, new): &Swap) -> bool {
    let found = message.windows(old.len()).position(|it| it == old);
    found
        .inspect(|&at| message[at..][..new.len()].copy_from_slice(new))
        .is_some()
}

impl Relays {
    async fn open_log(kafka: &Kafka) -> (Arc<Self>, Arc<dyn Log>) {
        let (mut relays, mut listeners, mut bootstrap) = (Self::default(), Vec::new(), Vec::new());
        for broker in kafka.bootstrap().split(',') {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let ours = listener.local_addr().unwrap();
            let theirs: u16 = broker.rsplit_once(':').unwrap().1.parse().unwrap();
            let named = |port: u16| [&b"127.0.0.1"[..], &u32::from(port).to_be_bytes()].concat();
            relays.addresses.push((named(theirs), named(ours.port())));
            listeners.push((listener, broker.to_owned()));
            bootstrap.push(ours.to_string());
        }
        let relays = Arc::new(relays);
        for (listener, broker) in listeners {
            tokio::spawn(relays.clone().accept(listener, broker));
        }
        let brokers = Brokers::new(bootstrap.join(","), None).unwrap();
        let prefix = PREFIX.into();
        let location = Location::Kafka {
            brokers,
            prefix,
            durability: skewproof_log::Durability::Guarded,
        };
        let log = eventually(|| skewproof_log::open(&location, PARTITIONS, false)).await;
        (relays, log)
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, broker: String) -> io::Result<()> {
        loop {
            let (requests, to_client) = listener.accept().await?.0.into_split();
            let (answers, to_broker) = TcpStream::connect(&broker).await?.into_split();
            tokio::spawn(self.clone().carry(requests, to_broker));
            tokio::spawn(self.clone().carry(answers, to_client));
        }
    }

    async fn carry(
        self: Arc<Self>,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        loop {
            let length = from.read_u32().await?;
            let mut message = length.to_be_bytes().to_vec();
            message.resize(4 + length as usize, 0);
            from.read_exact(&mut message[4..]).await?;
            for address in &self.addresses {
                swap(&mut message, address);
            }
            (self.damage.lock().unwrap()).take_if(|damage| swap(&mut message, damage));
            to.write_all(&message).await?;
        }
    }
}

/// The offset and header of the last batch in a segment.
fn last_batch(mut segment: &[u8]) -> (u64, Vec<u8>) {
    loop {
        let bytes = 12 + u32::from_be_bytes(segment[8..12].try_into().unwrap()) as usize;
        if bytes >= segment.len() {
            let offset = u64::from_be_bytes(segment[..8].try_into().unwrap());
            return (offset, segment[..HEADER_BYTES].to_vec());
        }
        segment = &segment[bytes..];
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_batch_that_is_shifted_on_its_way_makes_no_reader_skip_or_repeat_an_entry() {
    let kafka = Kafka::start_steady();
    let log = kafka.create_log().await;
    let segment = format!("{PREFIX}-{INPUT}/{:020}.log", 0);
    // Appends that are made together share a batch. This goes on until the last is a large one.
    let mut number = 0;
    let (base, header, end) = loop {
        let append = |number| append_once(&*log, INPUT, numbered(number, 100));
        join_all((number..number + 9).map(append)).await;
        number += 9;
        let leader = kafka.leader(&format!("{PREFIX}-input"), 0).await;
        let (base, header) = last_batch(&fs::read(kafka.data(leader).join(&segment)).unwrap());
        let end = eventually(|| log.bounds(INPUT)).await.end;
        if base % 2 == 1 && end > base + 2 {
            break (base, header, end);
        }
    };
    let truth = read_all(&*log, INPUT).await;
    let (relays, relayed) = Relays::open_log(&kafka).await;
    // The batch's offset as it arrives, and where the reader starts.
    for (shifted, from) in [(base - 1, base), (base + 1, base + 1)] {
        let damaged = [&shifted.to_be_bytes(), &header[8..]].concat();
        *relays.damage.lock().unwrap() = Some((header.clone(), damaged));
        let mut reader = eventually(|| relayed.read(INPUT, from)).await;
        for offset in from..end {
            let entry = next(&mut reader).await.unwrap();
            let found = (entry.offset, number_of(&entry));
            assert_eq!(found, (offset, truth[offset as usize]));
        }
        assert!(relays.damage.lock().unwrap().is_none());
    }
}

/// A broker takes any first sequence number from a producer that is new to it. So it can refuse the
/// first batch and accept the second, from which the client infers that it has both.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn an_entry_that_was_refused_is_not_acknowledged_along_with_the_next() {
    let kafka = Kafka::start_steady();
    let log = kafka.create_log().await;
    let (relays, relayed) = Relays::open_log(&kafka).await;
    append_once(&*log, INPUT, numbered(4, 100)).await;
    // The first request goes to a partition that does not exist. Each entry fills a batch.
    let addressed = |partition: u32| [&b"-input\x02"[..], &partition.to_be_bytes()].concat();
    *relays.damage.lock().unwrap() = Some((addressed(0), addressed(99)));
    let append = |number| append_once(&*relayed, INPUT, numbered(number, 3 << 20));
    join_all((0..3).map(append)).await;
    assert!(relays.damage.lock().unwrap().is_none());
    eventually(|| log.append(INPUT, numbered(3, 100))).await;
    let saved = read_all(&*log, INPUT).await;
    assert!((0..3).all(|number| saved.contains(&number)), "{saved:?}");
}

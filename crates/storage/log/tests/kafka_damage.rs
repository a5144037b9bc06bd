//! Damage in each field of a broker's files, and backups that are copied over them.

#![cfg(feature = "kafka")]
#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::{fs, ops::Range, os::unix::fs::FileExt, path::Path, process::Command, time::Duration};

use futures::future::join_all;
use rdkafka::producer::{FutureProducer, FutureRecord};
use skewproof_log::{Log, LogError, Partition};
use support::{
    kafka::{Kafka, PREFIX, STEADY},
    *,
};

const ENTRIES: u64 = 30;
const ENTRY_BYTES: usize = 1000;
const FIRST_SEGMENT: &str = "00000000000000000000";

/// A field of a record batch, the place of one of its bytes, and the bits to flip there.
const FIELDS: [(&str, u64, u8); 13] = [
    ("offset-near", 7, 0x02),
    ("offset-far", 3, 0x01),
    ("length-near", 11, 0x08),
    ("length-far", 9, 0x10),
    ("length-negative", 8, 0x80),
    ("epoch", 14, 0x01),
    ("format", 16, 0x03),
    ("checksum", 18, 0x01),
    ("attributes", 22, 0x04),
    ("last-offset", 26, 0x02),
    ("record-length", 61, 0x10),
    ("record-offset", 65, 0x02),
    ("entry", 500, 0x01),
];

fn flip(path: &Path, place: u64, bits: u8) {
    let file = fs::File::options().read(true).write(true).open(path);
    let (file, mut byte) = (file.unwrap(), [0]);
    file.read_exact_at(&mut byte, place).unwrap();
    file.write_all_at(&[byte[0] ^ bits], place).unwrap();
}

/// Damages one of a log's batches, which are all of one size.
fn damage_batch(folder: &Path, batch: u64, place: u64, bits: u8) {
    let segment = folder.join(format!("{FIRST_SEGMENT}.log"));
    let batch_bytes = segment.metadata().unwrap().len() / ENTRIES;
    flip(&segment, batch * batch_bytes + place, bits);
}

async fn assert_holds(log: &dyn Log, partition: Partition, numbers: Range<u64>) {
    assert_eq!(read_all(log, partition).await, Vec::from_iter(numbers));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn readers_take_a_good_copy_whatever_field_the_leader_has_damaged() {
    let kafka = Kafka::create();
    kafka.script(&format!("start --unguarded {STEADY}"));
    kafka.await_brokers().await;
    let check = async |(field, place, bits): (&str, u64, u8)| {
        let log = eventually(|| kafka.try_open(field, true)).await;
        // One partition is damaged in its middle, one at its end, and one in its index.
        for (index, batch) in [(0, Some(13)), (1, Some(ENTRIES - 1)), (2, None)] {
            let partition = Partition::input(index);
            append_all(&*log, partition, 0..ENTRIES, ENTRY_BYTES).await;
            let leader = kafka.leader(&format!("{field}-input"), index).await;
            let folder = kafka.data(leader).join(format!("{field}-{partition}"));
            match batch {
                Some(batch) => damage_batch(&folder, batch, place, bits),
                None => flip(
                    &folder.join(format!("{FIRST_SEGMENT}.index")),
                    16 + place % 8,
                    bits,
                ),
            }
            assert_holds(&*log, partition, 0..ENTRIES).await;
            let damage = log.damage().await;
            let named = damage.iter().find(|damage| damage.partition == partition);
            // A reader that starts at 0 needs neither these fields nor the index.
            if batch.is_some() && !["epoch", "checksum", "last-offset"].contains(&field) {
                let named =
                    named.unwrap_or_else(|| panic!("{field} of {partition} is not reported"));
                assert_eq!(
                    (named.broker, named.has_good_copy),
                    (Some(leader as i32), true)
                );
            }
            for from in [12, 13, 14, 15, ENTRIES - 1] {
                let entry = first(&*log, partition, from).await.unwrap();
                assert_eq!(number_of(&entry), from, "{field} of {partition}");
            }
        }
    };
    join_all(FIELDS.map(check)).await;
}

/// Kafka numbers a batch's entries from its first offset, and a client drops those before the one that it asked for.
/// So entries that are shifted by less than the size of their batch arrive with the very numbers that were expected.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_shifted_batch_makes_no_reader_skip_or_repeat_an_entry() {
    const BATCH: u64 = 4;
    let kafka = Kafka::start_steady();
    let log = kafka.create_log().await;
    let mut config = kafka.client();
    config
        .set("enable.idempotence", "true")
        .set("batch.num.messages", BATCH.to_string())
        .set("linger.ms", "60000");
    let producer: FutureProducer = config.create().unwrap();
    let end = ENTRIES * BATCH;
    let check = async |(partition, batch, shifted, from): (Partition, u64, u64, u64)| {
        let name = format!("{PREFIX}-{partition}");
        let (topic, _) = name.rsplit_once('-').unwrap();
        let send = |number| {
            let entry = numbered(number, ENTRY_BYTES);
            let key = crc32fast::hash(&entry).to_le_bytes();
            let record = FutureRecord::to(topic).partition(partition.index as i32);
            let record = record.key(&key).payload(&entry[..]).timestamp(1);
            producer.send_result(record).unwrap()
        };
        for delivery in join_all((0..end).map(send)).await {
            delivery.unwrap().unwrap();
        }
        let leader = kafka.leader(topic, partition.index).await;
        let bits = ((batch * BATCH) ^ shifted) as u8;
        damage_batch(&kafka.data(leader).join(&name), batch, 7, bits);

        let mut reader = log.read(partition, from).await.unwrap();
        for offset in from..end {
            let entry = next(&mut reader).await.unwrap();
            let found = (entry.offset, number_of(&entry));
            assert_eq!(found, (offset, offset), "{partition}");
        }
    };
    // A partition, its damaged batch, the first offset that the batch then has, and where the reader starts.
    let (newest, base) = (ENTRIES - 1, end - BATCH);
    let cases = [
        (Partition::CONTROL, newest, base - 1, base),
        (Partition::input(0), newest, base - 2, base),
        (Partition::input(1), newest, base + 1, base + 2),
        (Partition::input(2), newest - 1, base, base),
    ];
    join_all(cases.map(check)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_damaged_leader_mends_itself_when_followers_cannot_copy_from_it() {
    let kafka = Kafka::start_steady();
    let log = kafka.create_log().await;
    let folder = format!("{PREFIX}-{INPUT}");
    append_all(&*log, INPUT, 0..ENTRIES, ENTRY_BYTES).await;
    let leader = kafka.leader(&format!("{PREFIX}-input"), 0).await;
    let bytes_on = |id| {
        let segment = format!("{folder}/{FIRST_SEGMENT}.log");
        kafka.data(id).join(segment).metadata().unwrap().len()
    };
    let bytes_before = bytes_on(leader);
    // The leader cannot find anything that comes after a batch whose length is wrong. Plain Kafka then takes its
    // followers to be up to date, and acknowledges an entry that only it holds.
    damage_batch(&kafka.data(leader).join(&folder), ENTRIES - 1, 9, 0x10);
    eventually(|| log.append(INPUT, numbered(ENTRIES, ENTRY_BYTES))).await;
    let holders = (1..=3).filter(|&id| bytes_on(id) > bytes_before).count();
    assert!(holders >= 2, "only the leader holds an acknowledged entry");

    eventually(|| async {
        let copies = [1, 2, 3].map(|id| {
            fs::read(
                kafka
                    .data(id)
                    .join(&folder)
                    .join(format!("{FIRST_SEGMENT}.log")),
            )
            .ok()
        });
        let are_alike = copies[0] == copies[1] && copies[1] == copies[2];
        are_alike
            .then_some(())
            .ok_or(LogError::Unavailable("the copies differ".into()))
    })
    .await;
    assert!(kafka.node(leader, "set_aside").contains(&folder));
    let mut held = read_all(&*log, INPUT).await;
    held.dedup();
    assert_eq!(held, Vec::from_iter(0..=ENTRIES));
}

/// Broker 3 stops cleanly, and last, so Kafka would let it lead every partition without a question.
/// Each partition then has other harm done to it there.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and Maven"]
async fn a_cleanly_stopped_broker_erases_nothing_whatever_is_done_to_its_files() {
    let kafka = Kafka::start();
    let log = kafka.create_log().await;
    let append = |numbers: Range<u64>| {
        let to = |partition| append_all(&*log, partition, numbers.clone(), ENTRY_BYTES);
        join_all(Vec::from_iter(PARTITIONS.all().map(to)))
    };
    append(0..ENTRIES / 2).await;
    let backup = kafka.copy_disk(3);
    kafka.script("wait");
    append(ENTRIES / 2..ENTRIES).await;
    // These fill a segment, so the backup leaves a gap between its own segment and a later one.
    let rolled = Partition::input(2);
    append_all(&*log, rolled, ENTRIES..ENTRIES + 9, 8 << 20).await;
    kafka.script("wait");
    kafka.stop_cleanly(1).await;
    // A broker stops cleanly only while two controllers run.
    kafka.start_controller_alone(1);
    kafka.stop_cleanly(2).await;
    kafka.stop_cleanly(3).await;
    kafka.script("kill");

    let data = kafka.data(3);
    let folder = |partition: Partition| format!("{PREFIX}-{partition}");
    for name in [
        folder(Partition::CONTROL),
        folder(rolled),
        "__cluster_metadata-0".into(),
    ] {
        let from = backup.path().join("data").join(name);
        run(Command::new("cp").arg("-a").arg(from).arg(&data));
    }
    damage_batch(&data.join(folder(INPUT)), ENTRIES - 1, 14, 0x01);
    let trimmed = format!("0\n1\n{PREFIX}-input 1 20\n");
    fs::write(data.join("log-start-offset-checkpoint"), trimmed).unwrap();
    assert!(data.join(".kafka_cleanshutdown").exists());

    kafka.script("start 1 3 --no-wait");
    tokio::time::sleep(Duration::from_secs(6)).await;
    kafka.script("start");
    kafka.script("wait");
    let log = kafka.open().await;
    for partition in PARTITIONS.all() {
        let end = if partition == rolled {
            ENTRIES + 9
        } else {
            ENTRIES
        };
        assert_holds(&*log, partition, 0..end).await;
        let segment = |id| {
            kafka
                .data(id)
                .join(folder(partition))
                .join(format!("{FIRST_SEGMENT}.log"))
        };
        assert!(
            fs::read(segment(1)).unwrap() == fs::read(segment(3)).unwrap(),
            "{partition}"
        );
    }
}

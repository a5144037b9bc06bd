//! Whatever happens to retentions while the origin moves, a view is offered all its records or is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use skewproof_checkpoint::{MemoryObjects, Store};
use skewproof_control::{Archiving, Blob, ControlState, Format, Node, Role};
use skewproof_follower::{Archive, ArchivedEntries, InputReader, PartitionState, Segment};
use skewproof_input::{Producer, Records, Stamp, pack_stamped};
use skewproof_log::{Log, MemoryLog, Partition, Partitions};
use skewproof_net::{Endpoint, Machine, Note, Outbound};
use skewproof_query::{Marks, Type, Value, to_array};
use skewproof_sql::Define;
use skewproof_transfer::Blobs;
use tokio::sync::{mpsc, watch};

use crate::archiver::Archiver;
use crate::origin;

const SECOND: i64 = 1_000_000;
const STREAM: u64 = 1;

/// One partition with one stream, and the time of each record that it has been sent.
struct World {
    log: Arc<dyn Log>,
    blobs: Blobs,
    state: ControlState,
    partition: PartitionState,
    sent: Vec<i64>,
}

fn endpoint() -> Endpoint {
    let node = Node {
        name: "router".into(),
        incarnation: 1,
        role: Role::Router,
        address: "router".into(),
    };
    let machine = Machine {
        outbound: Outbound::new(None),
        is_shared: false,
        own: (node.address.clone(), mpsc::channel(1).0),
        witnessed: None,
        notes: watch::channel(Note::default()).0,
    };
    Endpoint::new(node, &[], Arc::new(machine))
}

impl World {
    fn new(marks: Marks) -> Self {
        let mut world = Self {
            log: Arc::new(MemoryLog::new(Partitions { input: 1 })),
            blobs: Blobs::new(Store::new(Arc::new(MemoryObjects::default())), endpoint()),
            state: ControlState::default(),
            partition: PartitionState::default(),
            sent: Vec::new(),
        };
        world.define("CREATE STREAM s (at TIMESTAMP, pad TEXT, unfilled TIMESTAMP)");
        let catalog = Arc::make_mut(&mut world.state.catalog);
        Arc::make_mut(&mut catalog.streams["s"]).past.marks = marks;
        world
    }

    fn define(&mut self, sql: &str) {
        Arc::make_mut(&mut self.state.catalog).apply(sql).unwrap();
    }

    fn retain(&mut self, seconds: Option<i64>) {
        self.define(
            &seconds.map_or("ALTER STREAM s RESET (retention)".into(), |it| {
                format!("ALTER STREAM s SET (retention = '{it} seconds')")
            }),
        );
    }

    /// Logs a record that is dated now, and lets a second pass.
    async fn send(&mut self, pad: &str) {
        let (now, sequence) = (self.state.clock_micros, self.sent.len() as u64);
        let columns = [
            (Type::Timestamp, Value::Timestamp(now)),
            (Type::Text, pad.into()),
            (Type::Timestamp, Value::Null),
        ];
        let columns = columns.map(|(ty, value)| to_array(ty, [value]).unwrap());
        let schema = self.state.catalog.streams["s"].schema();
        let records = Records {
            stream: STREAM,
            producer: Producer::ALL,
            sequence: 0,
            skipped: 0,
            batch: RecordBatch::try_new(schema, columns.into()).unwrap(),
        };
        let stamp = Stamp {
            id: sequence + 1,
            time_micros: now,
        };
        let entry = pack_stamped(&[records], stamp).unwrap();
        self.log.append(Partition::input(0), entry).await.unwrap();
        let mut reader = InputReader::new(self.log.clone(), 0, &self.partition);
        let fresh = self.partition.admit(reader.next(|| 0).await.unwrap());
        (self.partition.note(&fresh.unwrap(), &self.state.catalog)).unwrap();
        self.sent.push(now);
        self.state.clock_micros += SECOND;
    }

    /// Plans a move to the log's present end, once so many seconds have passed.
    async fn plan_after(&mut self, seconds: i64) -> Archiving {
        let version = self.state.retention.origin_version().unwrap_or(0) + 1;
        let saved = self.blobs.write(version, self.partition.clone()).await;
        let point = json!({
            "version": version,
            "time_micros": self.state.clock_micros,
            "positions": [self.partition.position],
            "partitions": [saved.unwrap()],
            "records": {},
        });
        let task = json!({"version": version, "point": point, "streams": [STREAM]});
        let mut task: Archiving = serde_json::from_value(task).unwrap();
        self.state.clock_micros += seconds * SECOND;
        if (task.point).has_expired(&self.state.catalog.streams["s"], self.state.clock_micros) {
            task.streams.clear();
        }
        task
    }

    async fn carry_out(&mut self, task: Archiving) {
        let archiver = Archiver {
            log: self.log.clone(),
            blobs: self.blobs.clone(),
            pace: Default::default(),
            state: Arc::new(self.state.clone()),
            task: Arc::new(task),
            partition: 0,
        };
        let (index, _) = archiver.run().await.unwrap().outcome.unwrap();
        self.state.retention.origin = Some(archiver.task.point.clone());
        self.state.retention.archives = Arc::new(vec![index.blob]);
    }

    async fn trim_after(&mut self, seconds: i64) {
        let task = self.plan_after(seconds).await;
        self.carry_out(task).await;
    }

    /// Gives the index stored format 26.
    async fn write_as_released(&mut self) {
        let index: Archive = self.blobs.read(self.saved().1.unwrap()).await.unwrap();
        let released: (BTreeMap<u64, Vec<Segment>>, BTreeSet<u64>) =
            Format(0).decode(&Format(0).encode(&index)).unwrap();
        self.state.retention.archives =
            Arc::new(vec![self.blobs.write(1, released).await.unwrap()]);
    }

    fn saved(&self) -> (Blob, Option<Blob>) {
        let origin = self.state.retention.origin_for(None).unwrap();
        (origin.point.partitions[0], origin.archives.first().copied())
    }

    /// The times of the archived records that a new view with this condition gets, unless it is refused.
    async fn offered(&self, condition: &str) -> Option<Vec<i64>> {
        let sql = format!("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s WHERE {condition}");
        let view = (*self.state.catalog).clone().apply(&sql).unwrap().view;
        let (view, now) = (view.unwrap(), self.state.clock_micros);
        let (_, archive) = (origin::open(&self.blobs, self.saved(), &view, now).await).ok()?;
        let mut times = Vec::new();
        let mut take = |_, batch: RecordBatch| {
            let column = batch.column(0).to_data();
            times.extend(&column.buffer::<i64>(0)[..batch.num_rows()]);
        };
        for segment in archive.of(STREAM) {
            for entry in (self.blobs.read::<ArchivedEntries>(segment.blob).await).unwrap() {
                (Archive::unpack(entry)
                    .unwrap()
                    .decode(|_, _| true, &mut take))
                .unwrap();
            }
        }
        Some(times)
    }

    /// Checks views of several ranges, and returns how many were accepted.
    async fn check(&self, case: &str) -> usize {
        let mut accepted = 0;
        for seconds in [3, 20, 90, 100_000] {
            let condition = format!("at > now() - INTERVAL '{seconds} seconds'");
            let in_range = |mut times: Vec<i64>| {
                times.retain(|it| *it > self.state.clock_micros - seconds * SECOND);
                times
            };
            if let Some(offered) = self.offered(&condition).await {
                assert_eq!(
                    in_range(offered),
                    in_range(self.sent.clone()),
                    "{case}: {condition}"
                );
                accepted += 1;
            }
        }
        accepted
    }
}

#[tokio::test]
async fn an_accepted_view_gets_every_record_after_drawn_changes_of_retention() {
    let mut accepted = 0;
    for seed in 0..60 {
        let mut draw = StdRng::seed_from_u64(seed);
        let mut world = World::new([Marks::Complete, Marks::IfRetained][seed as usize % 2]);
        let retentions = [None, Some(2), Some(30), Some(100)];
        for _ in 0..12 {
            for _ in 0..draw.random_range(0..3) {
                world.send("").await;
            }
            let mut task = world.plan_after([0, 5, 40][draw.random_range(0..3)]).await;
            match draw.random_range(0..6) {
                0..3 => world.retain(retentions[draw.random_range(0..retentions.len())]),
                // The leader has miscounted.
                3 => task.streams.clear(),
                _ => {}
            }
            world.carry_out(task).await;
            if draw.random_ratio(1, 5) {
                world.write_as_released().await;
            }
            accepted += world.check(&format!("seed {seed}")).await;
        }
    }
    assert!(accepted > 1000, "only {accepted} views were accepted");
}

#[tokio::test]
async fn a_retention_that_is_taken_back_before_the_move_loses_nothing() {
    let mut world = World::new(Marks::Complete);
    world.send("").await;
    world.trim_after(0).await;
    world.send("").await;
    world.retain(Some(2));
    let task = world.plan_after(5).await;
    world.retain(None);
    world.carry_out(task).await;
    assert_eq!(world.offered("true").await, Some(world.sent.clone()));
}

#[tokio::test]
async fn trimmed_records_without_marks_refuse_a_view() {
    let mut world = World::new(Marks::IfRetained);
    world.send("").await;
    world.retain(Some(2));
    world.trim_after(5).await;
    assert_eq!(world.offered("true").await, None);
}

#[tokio::test]
async fn a_gap_that_an_earlier_release_left_refuses_a_view() {
    let mut world = World::new(Marks::Complete);
    world.send("").await;
    world.trim_after(0).await;
    world.write_as_released().await;
    world.send("").await;
    world.state.retention.origin = Some(world.plan_after(0).await.point);
    assert_eq!(world.offered("true").await, None);
    world.send("").await;
    world.trim_after(10).await;
    assert_eq!(world.check("after another move").await, 1);
}

#[tokio::test]
async fn a_segment_that_outlives_the_others_of_its_move_shows_that_they_are_gone() {
    let (mut world, mut draw) = (World::new(Marks::Complete), StdRng::seed_from_u64(0));
    world.retain(Some(100));
    world
        .send(&Alphanumeric.sample_string(&mut draw, 6 << 20))
        .await;
    world.send("").await;
    world.trim_after(5).await;
    world.send("").await;
    world.trim_after(0).await;
    world.trim_after(96).await;
    assert_eq!(world.check("after the first has expired").await, 3);
}

#[tokio::test]
async fn trimmed_records_whose_time_is_null_are_in_no_range() {
    let mut world = World::new(Marks::Complete);
    world.retain(Some(2));
    world.send("").await;
    world.trim_after(5).await;
    assert_eq!(world.offered("unfilled > now()").await, Some(Vec::new()));
}

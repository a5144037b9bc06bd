//! A made-up topic grows, is compacted, is trimmed and loses tails between the readings of a table.

use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use skewproof_http::decode_objects;
use skewproof_query::{Catalog, Row, Stream, Value};
use skewproof_sql::Define;

use super::*;
use crate::changes::Raw;
use crate::checks::Checks;
use crate::describe::Description;
use crate::history::{pack_last, place};
use crate::sequence::{Earlier, Sequence};

const COLUMNS: &str = "id INT PRIMARY KEY, n INT, at TIMESTAMP, doc JSONB, zone TEXT";
const WITH_EPOCH: &str = ", epoch = 'ms'";

struct Written {
    partition: i32,
    message: Fingerprint,
    key: Option<String>,
    value: Option<String>,
}

impl Written {
    fn fetched(&self) -> Fetched<'_> {
        let [key, value] = [&self.key, &self.value].map(|it| it.as_deref().map(str::as_bytes));
        let updates_key = false;
        Fetched::made_up(
            self.partition,
            self.message,
            Raw {
                key,
                value,
                updates_key,
            },
        )
    }
}

/// A topic, and a table that has copied all of it.
struct World {
    /// In the order of writing.
    messages: Vec<Written>,
    held: BTreeMap<i32, Range<u64>>,
    is_compacted: bool,
    epoch: i32,
    clock: u64,
    spans: CopiedSpans,
    stream: Arc<Stream>,
    sequence: Sequence,
    rows: BTreeMap<Row, Row>,
    rejects: Vec<String>,
    rejections: Rejections,
    /// The time of the last change that has been applied to each key.
    applied: BTreeMap<Row, u64>,
}

fn stream(options: &str) -> Arc<Stream> {
    let mut catalog = Catalog::default();
    let sql = format!("CREATE TABLE t ({COLUMNS}) WITH (kafka_topic = 't'{options})");
    catalog.apply(&sql).unwrap();
    catalog.stream("t").unwrap().clone()
}

fn sequence(stream: &Arc<Stream>, scanned: Scanned, spans: &CopiedSpans) -> Sequence {
    let topic = Description {
        id: 0,
        partitions: 1,
        leaderless: [].into(),
    };
    let pasts = pasts_of(spans);
    Sequence::resume(stream, &topic, &[], 0, None, Earlier { scanned, pasts }).unwrap()
}

impl World {
    fn new(options: &str) -> Self {
        let (stream, spans) = (stream(options), CopiedSpans::new());
        Self {
            messages: Vec::new(),
            held: [(0, 0..0)].into(),
            is_compacted: false,
            epoch: 0,
            clock: 0,
            sequence: sequence(&stream, Scanned::default(), &spans),
            spans,
            stream,
            rows: BTreeMap::new(),
            rejects: Vec::new(),
            rejections: Rejections::default(),
            applied: BTreeMap::new(),
        }
    }

    fn write(&mut self, partition: i32, key: Option<&str>, value: Option<&str>) {
        let (held, epoch) = (self.held.entry(partition).or_default(), self.epoch);
        let (offset, millis) = (held.end, self.clock + 1);
        (held.end, self.clock) = (offset + 1, millis);
        let message = Fingerprint {
            epoch,
            offset,
            millis,
            checksum: millis as u32,
        };
        let span = Span {
            epoch,
            generation: 0,
        };
        let copied = self.spans.entry((partition, span)).or_default();
        copied.first.get_or_insert(offset);
        (copied.last, copied.latest_millis) =
            (Some(pack_last(message)), copied.latest_millis.max(millis));
        let [key, value] = [key, value].map(|it| it.map(String::from));
        self.messages.push(Written {
            partition,
            message,
            key,
            value,
        });
        self.copy(self.messages.len() - 1);
    }

    /// Returns the message's key, if it is applied.
    fn copy(&mut self, index: usize) -> Option<Row> {
        let fetched = self.messages[index].fetched();
        let mut message = self.sequence.read(place(0, 0).unwrap(), &fetched)?;
        if let Some(checks) = Checks::among(vec![&mut message], &self.stream).unwrap() {
            let narrow = |row: &Row| checks.columns.iter().map(|at| row[*at].clone()).collect();
            let rows = self
                .rows
                .iter()
                .map(|(key, row)| (key.clone(), narrow(row)));
            let rows = rows.collect();
            checks.judge(rows, &self.stream);
        }
        let (batch, faults) = decode_objects(&self.stream, &[message.bytes()]).unwrap();
        let Fingerprint { offset, millis, .. } = fetched.fingerprint;
        if let Some(fault) = faults.get(&0) {
            *self
                .rejections
                .counts
                .entry((fetched.partition, offset, millis))
                .or_default() += 1;
            self.rejects
                .push(message.as_reject(0, fault)[3].to_string());
            return None;
        }
        let row = Row::from_iter(batch.columns().iter().map(|it| Value::from_array(it, 0)));
        let key = row[..1].to_vec();
        self.applied.insert(key.clone(), millis);
        match row.last() {
            Some(Value::Boolean(true)) => self.rows.remove(&key),
            _ => self.rows.insert(key.clone(), row),
        };
        Some(key)
    }

    /// Reads the topic again. Returns the key and the time of each change that is applied.
    fn alter(&mut self, options: &str) -> Vec<(Row, u64)> {
        self.alter_with(options, |_| ())
    }

    fn alter_with(&mut self, options: &str, after_scan: impl FnOnce(&mut Self)) -> Vec<(Row, u64)> {
        (self.stream, self.rejects) = (stream(options), Vec::new());
        let changes = Changes::new(&self.stream).unwrap();
        let mut scan = Scan::new(
            &changes,
            self.spans.clone(),
            &self.held,
            self.is_compacted,
            self.rejections.clone(),
        );
        self.messages.iter().for_each(|it| scan.note(&it.fetched()));
        scan.take_finished(|_| true);
        self.sequence = sequence(&self.stream, scan.finish(), &self.spans);
        let reading = 1 + self.rejections.reached.len() as u32;
        let lasts = (self.held.iter())
            .filter_map(|(at, it)| Some(((*at, reading), it.end.checked_sub(1)?)));
        self.rejections.reached.extend(lasts);
        after_scan(self);
        let all = 0..self.messages.len();
        Vec::from_iter(
            all.filter_map(|at| Some((self.copy(at)?, self.messages[at].message.millis))),
        )
    }

    fn times_applied_by(&mut self, options: &str) -> Vec<u64> {
        self.alter(options).into_iter().map(|it| it.1).collect()
    }

    fn compact(&mut self, partition: i32) {
        let own = self.messages.iter().filter(|it| it.partition == partition);
        let last = BTreeMap::from_iter(own.map(|it| (it.key.clone(), it.message)));
        (self.messages).retain(|it| {
            it.partition != partition || (it.value.is_some() && last[&it.key] == it.message)
        });
        self.is_compacted = true;
    }

    fn keep_only(&mut self, partition: i32, offsets: Range<u64>) {
        (self.messages)
            .retain(|it| it.partition != partition || offsets.contains(&it.message.offset));
        self.held.insert(partition, offsets);
        self.epoch += 1;
    }
}

#[test]
fn a_null_is_judged_by_the_change_before_it() {
    for (before, applied) in [("{}", vec![2]), ("[1]", vec![1])] {
        let mut world = World::new("");
        world.write(
            0,
            Some("1"),
            Some(&format!(r#"{{"at": 1, "doc": {before}}}"#)),
        );
        world.write(0, Some("1"), Some(r#"{"at": 1, "doc": null}"#));
        assert_eq!(world.times_applied_by(WITH_EPOCH), applied);
        let says_why = world
            .rejects
            .iter()
            .any(|it| it.contains("nulls = 'exact'"));
        assert_eq!(says_why, applied == [1]);
    }
}

#[test]
fn a_deletion_under_a_wider_key_is_last_only_if_it_names_the_row() {
    let key = |zone| format!(r#"{{"id": 1, "zone": "{zone}"}}"#);
    for (deleted, applied) in [("west", 2), ("east", 1)] {
        let mut world = World::new("");
        world.write(0, Some(&key("west")), Some(r#"{"zone": "west", "at": 1}"#));
        world.write(0, Some(&key(deleted)), None);
        assert_eq!(world.times_applied_by(WITH_EPOCH), [applied]);
    }
}

#[test]
fn a_last_change_that_has_become_bad_needs_no_message_key_to_keep_its_row() {
    for envelope in ["ROW", r#"{"op": "u", "after": ROW}"#] {
        let mut world = World::new(WITH_EPOCH);
        for row in [r#"{"id": 1}"#, r#"{"id": 1, "at": 1}"#] {
            world.write(0, None, Some(&envelope.replace("ROW", row)));
        }
        assert_eq!(world.alter(""), []);
        assert_eq!(world.rejects.len(), 1);
    }
}

#[test]
fn a_deletion_is_applied_again_although_its_tombstone_follows() {
    let mut world = World::new("");
    world.write(0, Some("1"), Some(r#"{"op": "d", "before": {"id": 1}}"#));
    world.write(0, Some("1"), None);
    assert_eq!(world.times_applied_by(WITH_EPOCH), [1]);
}

#[test]
fn a_topic_that_was_once_compacted_is_known_by_a_long_gap() {
    let mut world = World::new("");
    for (partition, key) in [(1, "2"), (1, "2"), (1, "2"), (0, "1")] {
        world.write(partition, Some(key), Some("{}"));
    }
    world.write(1, Some("1"), None);
    world.write(1, Some("3"), Some("{}"));
    world.compact(1);
    world.is_compacted = false;
    assert_eq!(world.times_applied_by(WITH_EPOCH), [6]);
}

#[test]
fn a_change_that_has_always_been_bad_hides_no_earlier_one() {
    for bad in [
        r#"{"zone": "__debezium_unavailable_value"}"#,
        r#"{"n": 1.5}"#,
    ] {
        let mut world = World::new("");
        world.write(0, Some("1"), Some(r#"{"at": 1}"#));
        world.write(0, Some("1"), Some(bad));
        assert_eq!(world.times_applied_by(WITH_EPOCH), [1]);
    }
}

#[test]
fn a_timestamp_that_falls_after_a_move_brings_no_older_row_back() {
    let mut world = World::new("");
    for (partition, clock) in [(0, 10), (1, 20), (1, 5)] {
        world.clock = clock;
        world.write(partition, Some("1"), Some("{}"));
    }
    assert_eq!(world.alter(WITH_EPOCH), []);
}

#[test]
fn a_value_stays_if_its_field_has_a_name_that_the_column_has_forgotten() {
    let mut world = World::new(", fields = 'n = former'");
    world.write(0, Some("1"), Some(r#"{"id": 1, "former": 7}"#));
    assert_eq!(world.alter(WITH_EPOCH), []);
    assert!(world.rejects[0].contains("no field for"));
}

#[test]
fn a_deletion_under_a_wider_key_finds_a_row_that_lacks_the_rest_of_it() {
    let (mut world, key) = (World::new(""), Some(r#"{"id": 1, "zone": "east"}"#));
    world.write(0, key, Some(r#"{"n": 1}"#));
    world.write(0, key, None);
    assert_eq!((world.rows.len(), world.rejects.len()), (0, 0));
}

/// A key is put in one partition and deleted in another, between two other messages.
fn with_a_moved_deletion() -> World {
    let mut world = World::new("");
    for (partition, key, value) in [
        (0, "1", Some("{}")),
        (1, "2", Some("{}")),
        (1, "1", None),
        (1, "3", Some("{}")),
    ] {
        world.write(partition, Some(key), value);
    }
    world
}

#[test]
fn a_moved_key_stays_deleted_if_its_tombstone_goes_after_the_scan() {
    let mut world = with_a_moved_deletion();
    assert_eq!(world.alter_with(WITH_EPOCH, |it| it.compact(1)).len(), 2);
    assert_eq!(world.rows.len(), 2);
}

#[test]
fn a_moved_key_stays_deleted_if_the_gap_of_its_tombstone_looks_like_a_marker() {
    let mut world = with_a_moved_deletion();
    world.compact(1);
    world.is_compacted = false;
    assert_eq!(world.times_applied_by(WITH_EPOCH), [2, 4]);
    assert!(world.rejects[0].contains("its row is gone"));
}

#[test]
fn a_row_stays_deleted_if_its_dropped_tombstone_spelled_the_key_otherwise() {
    let mut world = World::new("");
    world.write(0, Some(r#"{"id":1}"#), Some("{}"));
    world.write(0, Some(r#"{"id": 1}"#), None);
    world.write(0, Some(r#"{"id":2}"#), Some("{}"));
    world.compact(0);
    assert_eq!(world.times_applied_by(WITH_EPOCH), [3]);
    assert!(world.rejects[0].contains("its row is gone"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(7), ..Default::default() })]

    /// A topic either keeps everything, drops old messages, or loses tails.
    #[test]
    fn no_older_change_replaces_a_newer_one(
        fate in 0..3,
        steps in prop::collection::vec((0..16, 0..6i32, 0..12usize), 1..80),
    ) {
        let (mut world, mut newest, mut has_arrays) = (World::new(""), BTreeMap::new(), false);
        for (step, key, shape) in steps.into_iter().chain([(0, 0, 0)]) {
            let partition = key % world.held.len() as i32;
            let Range { start, end } = world.held[&partition];
            match (step, fate) {
                (0, _) => {
                    let before = world.applied.clone();
                    let applied = world.alter_with([WITH_EPOCH, ""][shape % 2], |it| match (fate, shape % 3) {
 (1, 1) => it.compact(partition), (1, 2) => it.keep_only(partition, end..end), _ => {} });
                    for (key, millis) in &applied {
                        prop_assert!(before.get(key) <= Some(millis));
                    }
                    if fate == 0 && shape % 2 == 0 && !has_arrays {
                        prop_assert_eq!(&BTreeMap::from_iter(applied), &newest);
                    }
                }
                (1, _) => drop(world.held.insert(world.held.len() as i32, 0..0)),
                (2, 1) => world.compact(partition),
                (3, 1) => world.keep_only(partition, start.midpoint(end + 1).min(end)..end),
                (3, 2) => world.keep_only(partition, start..start.midpoint(end)),
                _ => {
                    let (at, doc) = (["null", "1"][shape % 2], ["{}", "null", "[1]"][shape / 5]);
                    let value = format!(r#"{{"at": {at}, "doc": {doc}}}"#);
                    world.write(partition, Some(&key.to_string()), (shape > 1).then_some(&value));
                    newest.insert(vec![Value::Int(key.into())], world.clock);
                    has_arrays |= doc == "[1]";
                }
            }
        }
    }
}

//! A made-up topic grows and drops messages, while a table copies it, restarts and is altered.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use skewproof_input::{Progress, Records, Seen, pack};
use skewproof_query::{Catalog, Stream};
use skewproof_sql::Define;

use super::*;
use crate::agreement::Fingerprint;
use crate::changes::Raw;
use crate::feed::Fetched;
use crate::history::{Found, Source};
use crate::rows::Rows;
use crate::sequence::Sequence;
use crate::settling::{Lookup, Shown, add_origins, settle};
use crate::stretch::Stretch;

mod shared_keys;

const PARTITIONS: i32 = 3;
const HOUR: u64 = 3_600_000;
const TOPIC: u128 = 7;
/// The places of `v` and `_deleted` in the table's records.
const V: usize = 1;
const DELETED: usize = 3;

struct Written {
    partition: i32,
    message: Fingerprint,
    key: Option<String>,
    value: Option<String>,
    is_dropped: bool,
}

/// No lookup proves that a partition was rewritten.
struct Compacted;

impl Source for Compacted {
    fn at(&mut self, _: u64) -> Result<Found> {
        Ok(Found::Nothing)
    }

    fn may_be_compacted(&mut self) -> bool {
        true
    }
}

struct World {
    catalog: Catalog,
    /// In the order of writing.
    messages: Vec<Written>,
    now: u64,
    seen: Seen,
    rows: BTreeMap<Row, Row>,
    origins: BTreeMap<Value, Origin>,
    rejects: Vec<String>,
    proofs: usize,
    ledger: Option<Ledger>,
}

impl World {
    fn new(options: &str) -> Self {
        let (mut catalog, columns) = (
            Catalog::default(),
            "id INT PRIMARY KEY, v INT, at TIMESTAMP",
        );
        let sql = format!("CREATE TABLE t ({columns}) WITH (kafka_topic = 't'{options})");
        catalog.apply(&sql).unwrap();
        Self {
            catalog,
            messages: Vec::new(),
            now: 100 * HOUR,
            seen: Seen::default(),
            rows: BTreeMap::new(),
            origins: BTreeMap::new(),
            rejects: Vec::new(),
            proofs: 0,
            ledger: None,
        }
    }

    fn streams(&self) -> [Arc<Stream>; 3] {
        ["t", "t_rejects", "t#origins"].map(|it| self.catalog.stream(it).unwrap().clone())
    }

    fn write(&mut self, partition: i32, key: Option<&str>, value: Option<&str>) {
        self.now += 1;
        let before = self.messages.iter().filter(|it| it.partition == partition);
        let message = Fingerprint {
            epoch: 0,
            offset: before.count() as u64,
            millis: self.now,
            checksum: self.now as u32,
        };
        self.messages.push(Written {
            partition,
            message,
            key: key.map(String::from),
            value: value.map(String::from),
            is_dropped: false,
        });
    }

    fn alter(&mut self, options: &str) {
        (self
            .catalog
            .apply(&format!("ALTER TABLE t SET ({options})")))
        .unwrap();
        self.ledger = None;
        self.copy_some(0);
    }

    fn forget_deletions(&mut self) {
        self.now += 2 * HOUR;
        self.origins.retain(|_, it| it.effect != Effect::Deletion);
        self.rows
            .retain(|_, it| it[DELETED] != Value::Boolean(true));
        self.ledger = None;
    }

    fn copy(&mut self) {
        self.copy_some(usize::MAX);
    }

    /// Copies so many messages in one entry, as a copier does, and returns their indexes.
    fn copy_some(&mut self, most: usize) -> Vec<usize> {
        let [table, rejects, origins] = &self.streams();
        let (mut saved, topic) = (self.seen.producers(), table.topic.as_ref().unwrap());
        saved.retain(|it| it.stream == table.id);
        let resume = |it| Stretch::resume((TOPIC, it), topic.rereads, &saved, 0).unwrap();
        let mut stretches = Vec::from_iter((0..PARTITIONS).map(resume));
        let mut sequence = Sequence::resume(table, TOPIC, &saved, 0).unwrap();
        let mut ledger = (self.ledger.take())
            .unwrap_or_else(|| Ledger::new((table, topic), origins, TOPIC, &saved));
        let mut copied = Vec::new();
        for (turn, it) in self.messages.iter().enumerate() {
            let stretch = &mut stretches[it.partition as usize];
            if it.is_dropped || copied.len() == most {
                continue;
            }
            let [key, value] = [&it.key, &it.value].map(|it| it.as_deref().map(str::as_bytes));
            let raw = Raw {
                key,
                value,
                updates_key: it.value.as_ref().is_some_and(|it| it.contains("txId")),
                ..Raw::default()
            };
            let fetched = Fetched::made_up(it.partition, it.message, raw);
            if it.message.offset < stretch.start() {
                sequence.pass_over(&fetched).inspect(|it| ledger.recall(it));
                continue;
            }
            let read = |place| {
                let mut message = sequence.read(place, &fetched)?;
                message.turn = turn;
                Some(message)
            };
            stretch.push(it.message, &mut Compacted, read).unwrap();
            copied.push(turn);
        }
        let mut messages = Vec::from_iter(stretches.iter_mut().flat_map(Stretch::messages));
        messages.sort_by_key(|it| it.turn);
        let now = self.now;
        settle(messages, &mut ledger, table, self, now).unwrap();
        let take = |it: &mut Stretch| it.take(table, rejects).unwrap();
        let mut sorted = Vec::from_iter(stretches.iter_mut().map(take));
        self.proofs += sorted.iter().map(|it| it.proofs.len()).sum::<usize>();
        add_origins(&mut sorted, &mut ledger, [table, origins], self, now).unwrap();
        self.save(
            sorted
                .into_iter()
                .flat_map(|it| [it.bad, it.good])
                .flatten()
                .collect(),
        );
        self.ledger = Some(ledger);
        copied
    }

    fn save(&mut self, requests: Vec<Records>) {
        let ([table, rejects, _], mut records) = (self.streams(), Vec::new());
        let admitted = self.seen.admit(pack(&requests).unwrap()).unwrap();
        let decoded = admitted.decode(
            |_, _| true,
            |id, batch| {
                let row =
                    |at| Row::from_iter(batch.columns().iter().map(|it| Value::from_array(it, at)));
                records.extend((0..batch.num_rows()).map(|at| (id, row(at))));
            },
        );
        decoded.unwrap();
        let is_ordered = table.table.as_ref().unwrap().is_ordered();
        for (id, row) in records {
            if id == table.id {
                let rank = |it: &Row| (it[V].clone(), it[DELETED] == Value::Boolean(true));
                let known = self.rows.entry(row[..1].to_vec()).or_insert(row.clone());
                if is_ordered || rank(&row) > rank(known) {
                    *known = row;
                }
            } else if id == rejects.id {
                self.rejects.push(row[3].to_string());
            } else {
                let new = Origin::from_row(&row[1..=Origin::WIDTH]).unwrap();
                let known = self.origins.entry(row[0].clone()).or_insert(new);
                if new.revision > known.revision {
                    *known = new;
                }
            }
        }
    }

    /// Each row's key and `v`.
    fn values(&self) -> Vec<(i64, i64)> {
        let values = self.rows.values().filter_map(|row| match row[..] {
            [.., Value::Boolean(true)] => None,
            [Value::Int(id), Value::Int(v), ..] => Some((id, v)),
            _ => panic!("{row:?}"),
        });
        values.collect()
    }
}

impl Shown for World {
    fn until_shown(&self) -> Result<()> {
        Ok(())
    }

    fn progress(&self) -> Result<Vec<Progress>> {
        Ok(self.seen.producers())
    }

    fn rows(&self, keys: &[&Row], lookup: Lookup) -> Result<Rows> {
        let found = keys.iter().filter_map(|it| self.rows.get_key_value(*it));
        let found =
            found.filter(|it| lookup.has_deletions || it.1[DELETED] != Value::Boolean(true));
        let values = |row: &Row| lookup.columns.iter().map(|at| row[*at].clone()).collect();
        Ok(found.map(|(key, row)| (key.clone(), values(row))).collect())
    }

    fn origins(&self, keys: &[KeyHash]) -> Result<Vec<Option<Origin>>> {
        Ok(Vec::from_iter(
            (keys.iter()).map(|it| self.origins.get(&it.to_value()).copied()),
        ))
    }

    fn some_keys(&self, most: usize) -> Result<Vec<Row>> {
        let rows = self
            .rows
            .iter()
            .filter(|it| it.1[DELETED] != Value::Boolean(true));
        Ok(rows.take(most).map(|it| it.0.clone()).collect())
    }

    fn each_key(&self, _: impl FnMut(KeyHash, Value)) -> Result<()> {
        unreachable!("it takes no snapshot")
    }

    fn each_put_before(&self, _: crate::snapshots::Cutoff, _: impl FnMut(KeyHash)) -> Result<()> {
        unreachable!("it takes no snapshot")
    }

    fn hold(&mut self, _: &arrow::array::RecordBatch) -> Result<()> {
        Ok(())
    }
}

#[derive(Clone, Debug)]
enum Step {
    Put {
        id: i64,
        partition: i32,
        needs_epoch: bool,
    },
    Delete {
        id: i64,
        partition: i32,
    },
    Copy(usize),
    /// Compaction or retention takes a message that has been copied.
    Drop(prop::sample::Index),
    Forget,
    Restart,
    Alter {
        has_epoch: bool,
    },
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => (0..4i64, 0..PARTITIONS, any::<bool>())
            .prop_map(|(id, partition, needs_epoch)| Step::Put { id, partition, needs_epoch }),
        3 => (0..4i64, 0..PARTITIONS).prop_map(|(id, partition)| Step::Delete { id, partition }),
        5 => (1..8usize).prop_map(Step::Copy),
        3 => any::<prop::sample::Index>().prop_map(Step::Drop),
        1 => Just(Step::Forget),
        1 => Just(Step::Restart),
        2 => any::<bool>().prop_map(|has_epoch| Step::Alter { has_epoch }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn each_row_is_the_last_change_that_any_reading_could_read(steps in prop::collection::vec(step(), 1..80)) {
        let (mut world, mut has_epoch, mut alterations) = (World::new(""), false, 0);
        // Each message's key, whether it deletes, and whether it needs a unit.
        let (mut written, mut last_read, mut reached) = (Vec::new(), BTreeMap::new(), 0);
        for step in steps {
            let v = written.len();
            match step {
                Step::Put { id, partition, needs_epoch } => {
                    let at = if needs_epoch { "1" } else { "null" };
                    world.write(partition, Some(&id.to_string()), Some(&format!(r#"{{"v": {v}, "at": {at}}}"#)));
                    written.push((id, false, needs_epoch));
                }
                Step::Delete { id, partition } => {
                    world.write(partition, Some(&format!(r#"{{"id": {id}}}"#)), None);
                    written.push((id, true, false));
                }
                Step::Copy(most) => for at in world.copy_some(most) {
                    reached = reached.max(at + 1);
                    if has_epoch || !written[at].2 {
                        let last = last_read.entry(written[at].0).or_insert(at);
                        *last = at.max(*last);
                    }
                },
                Step::Drop(at) if reached > 0 => world.messages[at.index(reached)].is_dropped = true,
                Step::Drop(_) => {}
                Step::Forget => world.forget_deletions(),
                Step::Restart => world.ledger = None,
                Step::Alter { has_epoch: gains_it } => {
                    (has_epoch, alterations) = (has_epoch || gains_it, alterations + 1);
                    let form = ["base64", "digits"][alterations % 2];
                    world.alter(&format!("decimals = '{form}'{}", if has_epoch { ", epoch = 'ms'" } else { "" }));
                }
            }
            let rows = last_read.iter().filter(|it| !written[*it.1].1);
            prop_assert_eq!(world.values(), Vec::from_iter(rows.map(|(id, at)| (*id, *at as i64))));
        }
    }
}

#[test]
fn a_rejected_change_stays_out_once_its_key_has_been_deleted() {
    for (options, deletion) in [
        ("", None),
        (
            ", version_column = 'v'",
            Some(r#"{"v": 2, "_deleted": true}"#),
        ),
    ] {
        let mut world = World::new(options);
        for key in ["1", "2"] {
            world.write(0, Some(key), Some(r#"{"v": 1, "at": 1}"#));
        }
        world.write(0, Some("3"), Some(r#"{"v": 1}"#));
        world.write(1, Some("1"), deletion);
        world.write(1, Some("3"), deletion);
        world.copy();
        (world.messages[3..].iter_mut()).for_each(|it| it.is_dropped = true);
        world.forget_deletions();
        world.alter("epoch = 'ms'");
        world.copy();
        assert_eq!(world.values(), [(2, 1)], "{options}");
    }
}

#[test]
fn a_change_whose_key_was_unreadable_is_applied_only_while_no_deletion_is_forgotten() {
    for is_forgotten in [false, true] {
        let mut world = World::new("");
        // Neither its value nor its key can be read, until both are said to be otherwise.
        world.write(0, None, Some("{"));
        world.write(0, None, Some("{"));
        world.write(0, Some("1"), None);
        world.copy();
        for (id, it) in (1..).zip(&mut world.messages[..2]) {
            it.value = Some(format!(r#"{{"id": {id}, "v": 1}}"#));
        }
        world.messages[2].is_dropped = true;
        if is_forgotten {
            world.forget_deletions();
        }
        world.alter("epoch = 'ms'");
        world.copy();
        let is_said = world
            .rejects
            .iter()
            .any(|it| it.contains("could not be read at first"));
        let expected: &[_] = if is_forgotten { &[] } else { &[(2, 1)] };
        assert_eq!((&world.values()[..], is_said), (expected, is_forgotten));
    }
}

#[test]
fn a_late_change_loses_to_a_remembered_deletion_and_is_reported_after_a_forgotten_one() {
    for (is_forgotten, rows, why) in [(false, 0, "no older"), (true, 1, "has forgotten")] {
        let mut world = World::new("");
        world.write(0, Some("1"), Some(r#"{"v": 1}"#));
        world.write(1, Some("1"), None);
        world.messages[0].is_dropped = true;
        world.copy();
        if is_forgotten {
            world.forget_deletions();
        }
        world.messages[0].is_dropped = false;
        world.copy();
        assert_eq!(world.values().len(), rows);
        assert!(matches!(&world.rejects[..], [it] if it.contains(why)));
    }
}

#[test]
fn a_change_does_not_come_back_after_its_keys_timestamps_have_fallen() {
    let mut world = World::new("");
    for (v, partition) in [0, 1, 1].into_iter().enumerate() {
        world.write(partition, Some("1"), Some(&format!(r#"{{"v": {v}}}"#)));
    }
    world.messages[2].message.millis -= HOUR;
    world.copy();
    (world.messages[1..].iter_mut()).for_each(|it| it.is_dropped = true);
    world.alter("epoch = 'ms'");
    world.copy();
    assert_eq!(world.values(), [(1, 2)]);
}

#[test]
fn an_insertion_of_a_key_that_has_a_row_is_reported_unless_it_is_a_repeat() {
    for (made, notices) in [(1, 0), (2, 1)] {
        let mut world = World::new("");
        for made in [1, made] {
            let source = format!(r#""source": {{"ts_ms": {made}}}"#);
            let event =
                format!(r#"{{"op": "c", "after": {{"id": 1, "v": 1, "at": null}}, {source}}}"#);
            world.write(0, None, Some(&event));
        }
        world.copy();
        let is_notice = |it: &&String| it.contains("was truncated");
        assert_eq!(world.rejects.iter().filter(is_notice).count(), notices);
    }
}

#[test]
fn the_tombstone_of_a_row_that_left_a_deferrable_key_never_deletes_the_newcomer() {
    let mut world = World::new(", replica_identity = 'full'");
    let source = r#""source": {"connector": "postgresql", "txId": 2}"#;
    let half = |op, part, v| {
        format!(r#"{{"op": "{op}", "{part}": {{"id": 1, "v": {v}, "at": null}}, {source}}}"#)
    };
    world.write(0, Some("1"), Some(r#"{"v": 1}"#));
    world.write(0, Some("1"), Some(&half("c", "after", 2)));
    world.write(0, Some("1"), Some(&half("d", "before", 1)));
    world.write(0, Some("1"), None);
    world.copy();
    world.messages[2].is_dropped = true;
    for unit in ["ms", "us"] {
        world.alter(&format!("epoch = '{unit}'"));
        world.copy();
        assert_eq!(world.values(), [(1, 2)]);
    }
}

#[test]
fn a_message_without_a_key_brings_back_no_other_row() {
    let mut world = World::new(", version_column = 'v'");
    world.write(0, Some("1"), Some(r#"{"v": 1}"#));
    world.write(0, None, Some("{"));
    world.copy();
    // As after a DELETE that has been forgotten.
    world.rows.clear();
    world.alter("epoch = 'ms'");
    world.copy();
    assert_eq!(world.values(), []);
}

#[test]
fn a_late_change_loses_to_one_that_an_earlier_release_copied() {
    let mut world = World::new("");
    world.write(0, Some("1"), None);
    world.write(1, Some("1"), Some(r#"{"v": 2}"#));
    world.messages[0].is_dropped = true;
    world.copy();
    (world.messages[0].is_dropped, world.ledger) = (false, None);
    world.origins.clear();
    let table = Arc::make_mut(&mut world.catalog.streams["t"]);
    table.topic.as_mut().unwrap().has_all_origins = false;
    world.copy();
    assert_eq!(world.values(), [(1, 2)]);
}

#[test]
fn a_key_has_the_hash_that_is_stored() {
    let key = vec![Value::Int(7), Value::from("a")];
    assert_eq!(
        KeyHash::of(&key).to_value(),
        Value::from("01hKVaZU+9hs+XYlnkZu")
    );
    let zero = |it| KeyHash::of(&[Value::Double(it)]);
    assert_eq!(zero(0.0), zero(-0.0));
}

#[test]
fn a_second_snapshot_is_reported_unless_it_is_incremental() {
    for (first, id, kind, restarts, notices) in [
        ("r", 1, "true", true, 1),
        ("c", 2, "last", false, 1),
        ("r", 2, "last", false, 0),
        ("c", 1, "incremental", false, 0),
    ] {
        let mut world = World::new("");
        for (made, op, id) in [(1, first, 1), (2, "r", id)] {
            let source = format!(r#"{{"ts_ms": {made}, "snapshot": "{kind}"}}"#);
            let row = format!(r#"{{"id": {id}, "v": 1, "at": null}}"#);
            let event = format!(r#"{{"op": "{op}", "after": {row}, "source": {source}}}"#);
            world.write(0, None, Some(&event));
            world.copy();
            world.ledger.take_if(|_| restarts);
        }
        let is_notice = |it: &&String| it.contains("another snapshot");
        assert_eq!(world.rejects.iter().filter(is_notice).count(), notices);
    }
}

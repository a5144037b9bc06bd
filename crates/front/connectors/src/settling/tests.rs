//! Copies made-up topics with the real stretches, ledger and duplicate filter, into a table that is kept in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_input::{Producer, Records, Seen, Stamp, pack_stamped};
use skewproof_query::Catalog;
use skewproof_sql::Define;

use super::*;
use crate::agreement::Fingerprint;
use crate::changes::{Half, Raw};
use crate::feed::Fetched;
use crate::history::{Found, Source};
use crate::origins::Effect;
use crate::sequence::Sequence;
use crate::stretch::{Stretch, is_granted};

mod altered;
mod flattened;
mod model;
mod proofs;

const TOPIC: u128 = 7;
const PARTITIONS: i32 = 2;
const HOUR: u64 = 3_600_000;
/// The table's kinds, by the options that make them.
const ORDERED: &str = "";
const VERSIONED: &str = ", version_column = 'n'";
const BY_LSN: &str = ", version_column = '__source_lsn'";
/// The slots of `note` and `_deleted`.
const NOTE: usize = 2;
const DELETED: usize = 5;

struct Written {
    partition: i32,
    message: Fingerprint,
    value: String,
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

/// What one attempt of a gateway's copier has in memory.
struct Copier {
    table: Arc<Stream>,
    stretches: Vec<Stretch>,
    sequence: Sequence,
    ledger: Ledger,
}

/// The entries of one save, which have yet to land.
struct Save {
    entries: Vec<Vec<Records>>,
    /// The keys that it holds, each with how many records it had had.
    held: Vec<(Row, usize)>,
    closes_readings: bool,
}

struct Cluster {
    catalog: Catalog,
    /// In the order of writing.
    topic: Vec<Written>,
    now: u64,
    seen: Seen,
    /// Each key's winning record, by slot.
    records: BTreeMap<Row, Row>,
    /// How many records each key has had.
    counts: BTreeMap<Row, usize>,
    origins: BTreeMap<Value, Origin>,
    rejects: Vec<String>,
    /// What would have stopped its reads.
    proofs: Vec<String>,
    held: Vec<(Row, usize)>,
}

fn is_deletion(record: &Row) -> bool {
    record[DELETED] == Value::Boolean(true)
}

impl Cluster {
    fn new(options: &str) -> Self {
        let columns = "id INT PRIMARY KEY, n INT, note TEXT, at TIMESTAMP, __source_lsn BIGINT";
        let sql = format!("CREATE TABLE t ({columns}) WITH (kafka_topic = 't'{options})");
        let mut catalog = Catalog::default();
        catalog.apply(&sql).unwrap();
        Self {
            catalog,
            topic: Vec::new(),
            now: 100 * HOUR,
            seen: Seen::default(),
            records: BTreeMap::new(),
            counts: BTreeMap::new(),
            origins: BTreeMap::new(),
            rejects: Vec::new(),
            proofs: Vec::new(),
            held: Vec::new(),
        }
    }

    fn stream(&self, name: &str) -> Arc<Stream> {
        self.catalog.stream(name).unwrap().clone()
    }

    /// Writes an event of PostgreSQL's, whose row has these fields.
    fn send(&mut self, partition: i32, op: &str, fields: &str) {
        self.now += 1;
        let (part, now) = (if op == "d" { "before" } else { "after" }, self.now);
        let lsn = 1_000_000 * (self.topic.len() + 1);
        let source = format!(r#"{{"connector": "postgresql", "ts_ms": {now}, "lsn": {lsn}}}"#);
        let value = format!(r#"{{"op": "{op}", "{part}": {{{fields}}}, "source": {source}}}"#);
        self.write(partition, value);
    }

    fn write(&mut self, partition: i32, value: String) {
        let before = self.topic.iter().filter(|it| it.partition == partition);
        let message = Fingerprint {
            epoch: 0,
            offset: before.count() as u64,
            millis: self.now,
            checksum: self.topic.len() as u32 + 1,
        };
        self.topic.push(Written {
            partition,
            message,
            value,
            is_dropped: false,
        });
    }

    fn alter(&mut self, action: &str) {
        let defined = self.catalog.apply(&format!("ALTER TABLE t {action}"));
        if let Some(id) = defined.unwrap().replacement {
            self.catalog.complete_replacement(id);
        }
    }

    /// Saves a record that a statement has made, and which is given by slot.
    fn run_statement(&mut self, record: Row) {
        let table = self.stream("t");
        let request = Records {
            stream: table.id,
            producer: Producer::ALL,
            sequence: 0,
            skipped: 0,
            batch: batch_of(&table, &[record]).unwrap(),
        };
        self.now += 1;
        self.admit(&[request]);
    }

    /// As `UPDATE t SET note = ...` does, with the version raised, or `DELETE` if there is no note.
    fn edit(&mut self, id: i64, note: Option<&str>) {
        let mut record = self.records[&vec![Value::Int(id)]].clone();
        let version = self.stream("t").table.as_ref().unwrap().version;
        record[DELETED] = Value::Boolean(note.is_none());
        if let Some(note) = note {
            record[NOTE] = Value::from(note);
            if let Some(Value::Int(version)) =
                version.map(|at| &mut record[self.stream("t").slot(at)])
            {
                *version += 1;
            }
        }
        self.run_statement(record);
    }

    fn forget_deletions(&mut self) {
        self.now += 2 * HOUR;
        self.origins.retain(|_, it| it.effect != Effect::Deletion);
        self.records.retain(|_, it| !is_deletion(it));
    }

    /// A row's value in a column. `None` if it has no row.
    fn value(&self, id: i64, column: &str) -> Option<Value> {
        let table = self.stream("t");
        let at = table.columns.iter().position(|it| it.name == column)?;
        let record = self.records.get(&vec![Value::Int(id)]);
        Some(record.filter(|it| !is_deletion(it))?[table.slot(at)].clone())
    }

    fn start_copier(&self) -> Copier {
        let (table, saved) = (self.stream("t"), self.progress().unwrap());
        let topic = table.topic.as_ref().unwrap();
        let resume = |it| Stretch::resume((TOPIC, it), topic.rereads, &saved, 0).unwrap();
        Copier {
            stretches: Vec::from_iter((0..PARTITIONS).map(resume)),
            sequence: Sequence::resume(&table, TOPIC, &saved, 0).unwrap(),
            ledger: Ledger::new((&table, topic), &self.stream("t#origins"), TOPIC, &saved),
            table,
        }
    }

    /// Has a copier fetch so many messages. `None` if it must start again.
    fn fetch(&mut self, copier: &mut Copier, most: usize) -> Option<Save> {
        let Copier {
            table,
            stretches,
            sequence,
            ledger,
        } = copier;
        let closes_readings = stretches.iter().any(Stretch::closes_readings);
        if table.schema() != self.stream("t").schema() {
            return None;
        }
        let starts = Vec::from_iter(stretches.iter().map(Stretch::start));
        let is_due = |it: &&Written| {
            !(it.is_dropped || closes_readings)
                && it.message.offset >= starts[it.partition as usize]
        };
        for (turn, it) in self.topic.iter().filter(is_due).take(most).enumerate() {
            let raw = Raw {
                key: None,
                value: Some(it.value.as_bytes()),
                updates_key: it.value.contains("txId"),
                ..Raw::default()
            };
            let read = |place| {
                let fetched = Fetched::made_up(it.partition, it.message, raw);
                let mut message = sequence.read(place, &fetched)?;
                (message.turn, message.half) = (turn, Half::of(raw));
                Some(message)
            };
            let stretch = &mut stretches[it.partition as usize];
            stretch.push(it.message, &mut Compacted, read).unwrap();
        }
        let mut messages = Vec::from_iter(stretches.iter_mut().flat_map(Stretch::messages));
        messages.sort_by_key(|it| it.turn);
        let now = self.now;
        let settled = settle(messages, ledger, table, self, now).unwrap();
        let (held, saved) = (std::mem::take(&mut self.held), self.progress().unwrap());
        let is_overtaken = stretches.iter().any(|it| it.is_overtaken(&saved));
        if settled == Settled::Outdated || (settled == Settled::UnlessOvertaken && is_overtaken) {
            return None;
        }
        for claim in Vec::from_iter(
            stretches
                .iter_mut()
                .flat_map(|it| it.take_claims(table).unwrap()),
        ) {
            self.admit(std::slice::from_ref(&claim));
            is_granted(&claim, &self.seen.producers()).then_some(())?;
        }
        let (rejects, origins) = (self.stream("t_rejects"), self.stream("t#origins"));
        let take = |it: &mut Stretch| it.take(table, &rejects).unwrap();
        let mut sorted = Vec::from_iter(stretches.iter_mut().map(take));
        add_origins(&mut sorted, ledger, [table, &origins], self, now).unwrap();
        (self.proofs).extend(
            sorted
                .iter()
                .flat_map(|it| &it.proofs)
                .map(|it| it.1.clone()),
        );
        let (bad, mut good): (Vec<_>, Vec<_>) =
            sorted.into_iter().map(|it| (it.bad, it.good)).unzip();
        self.admit(&bad.concat());
        if table.table.as_ref().unwrap().is_ordered() {
            good = vec![good.concat()];
        }
        Some(Save {
            entries: good,
            held,
            closes_readings,
        })
    }

    /// Returns whether its copier may go on.
    fn land(&mut self, save: Save) -> bool {
        let is_intact = (save.held.iter()).all(|(key, count)| self.count_of(key) == *count);
        for entry in save.entries.iter().filter(|_| is_intact) {
            self.admit(entry);
        }
        is_intact && !save.closes_readings
    }

    /// Copies all that the topic has, in fetches of this size.
    fn copy_by(&mut self, most: usize) {
        let mut copier = self.start_copier();
        for _ in 0..self.topic.len() / most + 4 {
            if !(self.fetch(&mut copier, most)).is_some_and(|save| self.land(save)) {
                copier = self.start_copier();
            }
        }
    }

    fn copy(&mut self) {
        self.copy_by(3);
    }

    fn count_of(&self, key: &Row) -> usize {
        self.counts.get(key).copied().unwrap_or(0)
    }

    fn admit(&mut self, requests: &[Records]) {
        let stamp = Stamp {
            id: self.now,
            time_micros: 0,
        };
        let entry = pack_stamped(requests, stamp).unwrap();
        let mut records = Vec::new();
        let take = |id, batch: RecordBatch| {
            let value = |array: &arrow::array::ArrayRef, at| match array.data_type().is_null() {
                true => Value::Null,
                false => Value::from_array(array, at),
            };
            let row = |at| Row::from_iter(batch.columns().iter().map(|it| value(it, at)));
            records.extend((0..batch.num_rows()).map(|at| (id, row(at))));
        };
        let admitted = self.seen.admit(entry).unwrap();
        admitted.decode(|_, _| true, take).unwrap();
        for (id, row) in records {
            if id == self.stream("t").id {
                self.enter(row);
            } else if id == self.stream("t_rejects").id {
                self.rejects.push(row[3].to_string());
            } else {
                let new = Origin::from_row(&row[1..=Origin::WIDTH]).unwrap();
                let known = self.origins.entry(row[0].clone()).or_insert(new);
                if (new.revision, new.reading) > (known.revision, known.reading) {
                    *known = new;
                }
            }
        }
    }

    /// Ranks records as a table's view does, with its dropped columns.
    fn enter(&mut self, mut record: Row) {
        record.resize(64, Value::Null);
        let (table, key) = (self.stream("t"), record[..1].to_vec());
        let version = table.table.as_ref().unwrap().version;
        let rank = |it: &Row| {
            let values = (it.iter().enumerate()).filter(|(slot, _)| *slot != DELETED);
            let values = Vec::from_iter(values.map(|(_, it)| (!it.is_null()).then(|| it.clone())));
            version.map(|at| (it[table.slot(at)].clone(), is_deletion(it), values))
        };
        *self.counts.entry(key.clone()).or_default() += 1;
        if (self.records.get(&key)).is_none_or(|known| rank(&record) >= rank(known)) {
            self.records.insert(key, record);
        }
    }

    fn count_rejects(&self, words: &str) -> usize {
        self.rejects.iter().filter(|it| it.contains(words)).count()
    }
}

impl Shown for Cluster {
    fn until_shown(&self) -> Result<()> {
        Ok(())
    }

    fn progress(&self) -> Result<Vec<Progress>> {
        let (mut saved, id) = (self.seen.producers(), self.stream("t").id);
        saved.retain(|it| it.stream == id);
        Ok(saved)
    }

    fn rows(&self, keys: &[&Row], lookup: Lookup) -> Result<Rows> {
        let table = self.stream("t");
        let (wide, width) = (table.with_tie_breakers(), table.columns.len());
        let dropped = (width..wide.columns.len()).filter(|_| lookup.has_tie_breakers);
        let columns = Vec::from_iter(lookup.columns.iter().copied().chain(dropped));
        let values = |it: &Row| Row::from_iter(columns.iter().map(|at| it[wide.slot(*at)].clone()));
        let found = keys.iter().filter_map(|it| self.records.get_key_value(*it));
        let found = found.filter(|it| lookup.has_deletions || !is_deletion(it.1));
        Ok(found.map(|(key, it)| (key.clone(), values(it))).collect())
    }

    fn origins(&self, keys: &[KeyHash]) -> Result<Vec<Option<Origin>>> {
        let origin = |it: &KeyHash| self.origins.get(&it.to_value()).copied();
        Ok(keys.iter().map(origin).collect())
    }

    fn some_keys(&self, most: usize) -> Result<Vec<Row>> {
        let rows = self.records.iter().filter(|it| !is_deletion(it.1));
        Ok(rows.take(most).map(|it| it.0.clone()).collect())
    }

    fn each_key(&self, mut take: impl FnMut(KeyHash, Value)) -> Result<()> {
        for key in self.some_keys(usize::MAX)? {
            take(KeyHash::of(&key), Value::Null);
        }
        Ok(())
    }

    fn each_put_before(&self, cutoff: Cutoff, take: impl FnMut(KeyHash)) -> Result<()> {
        let is_older = |it: &Origin| {
            let has_lower_lsn = it.sharing.lsn.is_some() && it.sharing.lsn < cutoff.lsn;
            let made = it.times.source.map(|it| it.millis);
            it.has_row()
                && (made.is_some_and(|it| it < cutoff.made || (it == cutoff.made && has_lower_lsn))
                    || (cutoff.includes_spared && it.effect == Effect::SparedPut))
                && (it.retried_in > 0 || !cutoff.is_retried)
                && cutoff.sent.is_none_or(|sent| it.times.millis < sent)
        };
        let found = self.origins.iter().filter(|it| is_older(it.1));
        (found.map(|it| KeyHash::from_value(it.0).unwrap())).for_each(take);
        Ok(())
    }

    fn hold(&mut self, records: &RecordBatch) -> Result<()> {
        let keys = (0..records.num_rows()).map(|at| vec![Value::from_array(records.column(0), at)]);
        self.held = Vec::from_iter(keys.map(|it| (it.clone(), self.count_of(&it))));
        Ok(())
    }
}

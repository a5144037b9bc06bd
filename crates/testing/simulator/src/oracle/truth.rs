//! Which records each version holds, worked out from the log without any router.
//!
//! The log says only which sequence numbers an entry has. The records themselves come from the
//! producers' scripts.

use std::collections::BTreeMap;
use std::ops::Range;

use skewproof_control::{Audit, Version};
use skewproof_log::Partition;
use skewproof_query::{Row, Value};

use super::input::Input;
use super::model::{Record, STREAMS};
use crate::verdict::{Promise, Verdict};
use crate::world::storage::Storage;

/// How many entries of each input partition a version holds.
pub type Prefix = Vec<u64>;

/// All that one producer will ever send. A record's place is its sequence number.
pub struct Script {
    pub name: String,
    pub stream: usize,
    pub input: Input,
    pub records: Vec<Record>,
}

pub struct Truth {
    storage: Storage,
    verdict: Verdict,
    pub audit: Audit,
    /// Why the cluster first halted, even if that halt has ended.
    pub first_halt: Option<String>,
    /// Whether most clocks have been ahead, so that the versions' time may fall.
    pub may_time_fall: bool,
    /// By each sink's name, the versions that its view has taken since it was created.
    pub due_to_sinks: BTreeMap<String, Vec<Version>>,
    control_entries: usize,
    /// Version 1 comes first.
    prefixes: Vec<Prefix>,
    times_micros: Vec<i64>,
    /// How many entries of each input partition have been taken in.
    input_entries: Vec<usize>,
    /// By producer and sequence number, the partition and offset where a record first landed.
    landings: BTreeMap<String, BTreeMap<u64, (usize, u64)>>,
    /// The producer and sequence number of each first landing, in the order of each partition.
    arrivals: Vec<(String, u64)>,
    /// By producer, the partition and offset of each record that landed again.
    repeats: BTreeMap<String, Vec<(usize, u64)>>,
    /// A partition that has lost its tail. What it holds from then on is not the truth.
    shortened: Option<Partition>,
}

impl Truth {
    pub fn new(storage: Storage, input_partitions: u32, verdict: Verdict) -> Self {
        Self {
            storage,
            verdict,
            audit: Audit::default(),
            first_halt: None,
            may_time_fall: false,
            due_to_sinks: BTreeMap::new(),
            control_entries: 0,
            prefixes: Vec::new(),
            times_micros: Vec::new(),
            input_entries: vec![0; input_partitions as usize],
            landings: BTreeMap::new(),
            arrivals: Vec::new(),
            repeats: BTreeMap::new(),
            shortened: None,
        }
    }

    /// Takes in what has landed since the last call.
    pub fn catch_up(&mut self) {
        while let Some(entry) = self.entry(Partition::CONTROL, self.control_entries) {
            self.control_entries += 1;
            match self.audit.take(&entry) {
                Ok(Some((version, prefix))) => self.cut(version, prefix),
                Ok(None) => {}
                Err(error) => self.verdict.broken(Promise::Survives, error.to_string()),
            }
            self.first_halt = self.first_halt.take().or_else(|| self.audit.halted());
        }
        for index in 0..self.input_entries.len() {
            let partition = Partition::input(index as u32);
            while let Some(entry) = self.entry(partition, self.input_entries[index]) {
                let place = (index, self.input_entries[index] as u64);
                self.input_entries[index] += 1;
                for records in skewproof_input::unpack(&entry).expect("a gateway packed it") {
                    let name = records.producer.name();
                    let landings = self.landings.entry(name.to_string()).or_default();
                    let repeats = self.repeats.entry(name.to_string()).or_default();
                    for sequence in (records.sequence..).take(records.batch.num_rows()) {
                        match landings.contains_key(&sequence) {
                            true => repeats.push(place),
                            false => self.arrivals.push((name.to_string(), sequence)),
                        }
                        landings.entry(sequence).or_insert(place);
                    }
                }
            }
        }
    }

    fn entry(&self, partition: Partition, offset: usize) -> Option<bytes::Bytes> {
        let entry = self.storage.entry(partition, offset);
        entry.filter(|_| self.shortened != Some(partition))
    }

    fn cut(&mut self, version: Version, prefix: Prefix) {
        let (newest, last) = (self.newest(), self.prefixes.last());
        let shrinks = last.is_some_and(|last| last.iter().zip(&prefix).any(|(old, new)| new < old));
        if version != newest + 1 || shrinks {
            let evidence = format!("version {version}, {prefix:?}, follows {newest}, {last:?}");
            self.verdict.broken(Promise::Exact, evidence);
        }
        let (time, clock) = self.audit.times_micros();
        if time != clock {
            let evidence = format!("version {version} has time {time}, and the clock {clock}");
            self.verdict.broken(Promise::Fresh, evidence);
        }
        if self.times_micros.last().is_some_and(|last| time < *last) {
            let evidence = format!("time falls at version {version}");
            match self.may_time_fall {
                true => self.verdict.count("falls of time", 1),
                false => self.verdict.broken(Promise::Forward, evidence),
            }
        }
        for sink in self.audit.sinks_due() {
            self.due_to_sinks
                .entry(sink.into())
                .or_default()
                .push(version);
        }
        self.prefixes.push(prefix);
        self.times_micros.push(time);
    }

    /// The time of a version that has a prefix.
    pub fn time_micros(&self, version: Version) -> i64 {
        self.times_micros[version as usize - 1]
    }

    /// Notes that `partition` is about to lose its tail.
    pub fn freeze(&mut self, partition: Partition) {
        self.catch_up();
        self.shortened = Some(partition);
    }

    /// Notes that the partition holds its true history again.
    pub fn thaw(&mut self) {
        self.shortened = None;
    }

    /// Whether each of these records is in the true history, or in what the shortened partition now holds.
    pub fn has_landed_since_loss(&self, script: &Script, sequences: Range<u64>) -> bool {
        let shortened = self.shortened.filter(|lost| *lost != Partition::CONTROL);
        let entries = (0..).map_while(|offset| self.storage.entry(shortened?, offset));
        let held: Vec<_> = entries
            .flat_map(|entry| skewproof_input::unpack(&entry).expect("a gateway packed it"))
            .filter(|records| *records.producer.name() == script.name)
            .map(|records| records.sequence..records.sequence + records.batch.num_rows() as u64)
            .collect();
        sequences.into_iter().all(|sequence| {
            self.covering(script, sequence..sequence + 1).is_some()
                || held.iter().any(|run| run.contains(&sequence))
        })
    }

    pub fn newest(&self) -> Version {
        self.prefixes.len() as Version
    }

    /// `None` for a version that was never logged, or that names input that never landed.
    pub fn prefix(&self, version: Version) -> Option<&Prefix> {
        let prefix = self.prefixes.get(version.checked_sub(1)? as usize)?;
        let mut lengths = prefix.iter().zip(&self.input_entries);
        (lengths.all(|(named, held)| *named <= *held as u64)).then_some(prefix)
    }

    /// The shortest prefix that holds these records, if they have all landed.
    pub fn covering(&self, script: &Script, sequences: Range<u64>) -> Option<Prefix> {
        let mut prefix = vec![0; self.input_entries.len()];
        for sequence in sequences {
            let (partition, offset) = *self.landings.get(&script.name)?.get(&sequence)?;
            prefix[partition] = prefix[partition].max(offset + 1);
        }
        Some(prefix)
    }

    fn sequences(&self, script: &Script, prefix: &Prefix) -> impl Iterator<Item = u64> {
        let landings = self.landings.get(&script.name).into_iter().flatten();
        let within = landings.filter(|(_, (partition, offset))| *offset < prefix[*partition]);
        within.map(|(sequence, _)| *sequence)
    }

    /// Each stream's records within `prefix`, each once, or the rows that they leave in a table.
    pub fn records(&self, scripts: &[Script], prefix: &Prefix) -> Vec<Vec<Record>> {
        let mut streams = vec![Vec::new(); STREAMS.len()];
        for (name, sequence) in &self.arrivals {
            let (partition, offset) = self.landings[name][sequence];
            let script = scripts.iter().find(|script| script.name == *name);
            if let Some(script) = script.filter(|_| offset < prefix[partition]) {
                streams[script.stream].push((*sequence, script.records[*sequence as usize]));
            }
        }
        let rows = |(stream, records): (usize, Vec<_>)| {
            let script = scripts.iter().find(|script| script.stream == stream);
            script.map_or(Vec::new(), |script| script.input.rows(records.into_iter()))
        };
        streams.into_iter().enumerate().map(rows).collect()
    }

    /// The rows of `skewproof.producers` at `prefix`, sorted.
    pub fn producers(&self, scripts: &[Script], prefix: &Prefix) -> Vec<Row> {
        let row = |script: &Script| {
            let mut runs = vec![Range::default()];
            for sequence in self.sequences(script, prefix) {
                match runs.last_mut().filter(|run| run.end == sequence) {
                    Some(run) => run.end += 1,
                    None => runs.push(sequence..sequence + 1),
                }
            }
            let beyond = runs[1..]
                .iter()
                .map(|run| format!("{}-{}", run.start, run.end));
            let repeats = self.repeats.get(&script.name).into_iter().flatten();
            let repeats = repeats.filter(|(partition, offset)| *offset < prefix[*partition]);
            let row = vec![
                Value::Text(STREAMS[script.stream].into()),
                Value::Text(script.name.as_str().into()),
                Value::Int(runs[0].end as i64),
                Value::Text(beyond.collect::<Vec<_>>().join(",").into()),
                Value::Text(skewproof_input::DEFAULT_USER.into()),
                Value::Int(repeats.count() as i64),
            ];
            runs.iter().any(|run| !run.is_empty()).then_some(row)
        };
        let mut rows: Vec<_> = scripts.iter().filter_map(row).collect();
        rows.sort();
        rows
    }
}

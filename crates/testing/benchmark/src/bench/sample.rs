//! The part of a long run that the reference computes.
//!
//! Making a record again costs far less than aggregating it. So the reference makes them all, and keeps
//! only the tasks of the rows that the checked queries need. Those queries' keys come from no seed, and the
//! cluster cannot tell which of its rows will be needed.
//!
//! A query for one machine, one ordinary job or a slice is checked in full. A top-N of all rows, or of a
//! hot job, would need too many. For it the sample has every row on the machines that its readers were
//! shown. So its rows and their order are checked, and that no sampled row outranks them. The reference
//! also gets some tasks of other rows. Their figures are then too low, so they displace nothing.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use foldhash::{HashMap, HashSet};

/// The rows that are needed.
#[derive(Default)]
pub struct Sample {
    machines: HashSet<i64>,
    jobs: HashSet<i64>,
    /// Intervals of machines, for every job or for one.
    slices: Vec<(RangeInclusive<i64>, Option<i64>)>,
}

impl Sample {
    /// Adds the rows that `sql` needs, whose readers were `shown` rows on these machines.
    pub fn add(&mut self, sql: &str, hot_jobs: &BTreeSet<i64>, shown: impl Iterator<Item = i64>) {
        let after = |words| {
            let (_, rest) = sql.split_once(words)?;
            rest.split(' ').next()?.parse::<i64>().ok()
        };
        let (machine, job) = (after("machine_id = "), after("job_id = "));
        if let Some(machine) = machine {
            self.machines.insert(machine);
        } else if let Some((from, to)) = after("machine_id >= ").zip(after("machine_id <= ")) {
            // The least key is written as a difference.
            self.slices.push((from.saturating_sub(1)..=to, job));
        } else if let Some(job) = job.filter(|job| !hot_jobs.contains(job)) {
            self.jobs.insert(job);
        } else {
            self.machines.extend(shown);
        }
    }

    pub fn has(&self, machine: i64, job: i64) -> bool {
        let is_in = |(machines, only): &(RangeInclusive<i64>, Option<i64>)| {
            only.is_none_or(|only| only == job) && machines.contains(&machine)
        };
        self.machines.contains(&machine)
            || self.jobs.contains(&job)
            || self.slices.iter().any(is_in)
    }
}

/// The first keys of the rows that a subscriber has held, version by version.
#[derive(Default)]
pub struct ShownKeys {
    /// How many rows each key has, and the first version of that spell.
    held: HashMap<i64, (i64, Option<u64>)>,
    has_changed: bool,
    past: Vec<(i64, Range<u64>)>,
}

impl ShownKeys {
    /// Notes that `copies` of a row in COPY's text format came or went.
    pub fn change(&mut self, row: &str, copies: i64) {
        if let Some(Ok(key)) = row.split('\t').next().map(str::parse) {
            self.held.entry(key).or_default().0 += copies;
            self.has_changed = true;
        }
    }

    /// Notes that the subscription starts again, with no rows.
    pub fn clear(&mut self) {
        self.held.values_mut().for_each(|(rows, _)| *rows = 0);
        self.has_changed = true;
    }

    pub fn end_version(&mut self, version: u64) {
        if std::mem::take(&mut self.has_changed) {
            self.held.retain(|key, (rows, since)| {
                let since = *since.get_or_insert(version);
                // A new subscription may start at the version at which the last one ended.
                self.past
                    .extend((*rows == 0).then_some((*key, since..version + 1)));
                *rows != 0
            });
        }
    }

    /// The keys that were held at `version`, and perhaps a few more.
    pub fn at(&self, version: u64) -> impl Iterator<Item = i64> {
        let held = (self.held.iter()).filter(move |(_, (_, since))| *since <= Some(version));
        let past = self
            .past
            .iter()
            .filter(move |(_, it)| it.contains(&version));
        held.map(|(key, _)| *key).chain(past.map(|(key, _)| *key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_remembered_for_the_versions_in_which_it_was_shown() {
        let mut shown = ShownKeys::default();
        for (version, row, copies) in [(2, "7\tx", 1), (4, "-8\ty", 1), (6, "7\tx", -1)] {
            shown.change(row, copies);
            shown.end_version(version);
        }
        let at = |version| Vec::from_iter(BTreeSet::from_iter(shown.at(version)));
        assert_eq!(
            [1, 3, 5, 7].map(at),
            [vec![], vec![7], vec![-8, 7], vec![-8]]
        );
    }
}

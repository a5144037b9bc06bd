//! A router's report on one view: how many rows it routed, and an even sample of them.
//!
//! Whole rows are kept, rather than a sketch of each variable, because finding a hot value is the
//! easy part. The planner must also know what else its rows have in common, to tell which
//! variables would spread it. Rows are sampled after routers combine them, so a value that
//! combining flattens never looks hot.
//!
//! **Invariant:** each row seen, of any alias, had the same chance to be kept: one in `2^level`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    JoinGraph,
    hash::{self, Dice, Map},
};

/// In the long run a report holds at most this many fingerprints: about 50 kB.
const MAX_FINGERPRINTS: usize = 6144;
/// A router saves the part of that budget that it does not use, up to this much, and a report may
/// spend half of the savings. The first reports of a stream are therefore detailed enough for a
/// good first plan.
const MAX_SAVED: usize = 12 * MAX_FINGERPRINTS;
/// A report names at most this many values.
const MAX_LABELS: usize = 128;
/// A value's label is shortened to this many characters.
const MAX_LABEL_CHARS: usize = 100;
/// Sampling never gets sparser than one row in `2^MAX_LEVEL`.
const MAX_LEVEL: u8 = 40;

/// What a router has routed for one view since its last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub(crate) level: u8,
    pub(crate) aliases: Vec<AliasTraffic>,
    /// How to print the values that recur in the sample, by variable and fingerprint.
    pub(crate) labels: BTreeMap<(usize, u64), String>,
    #[serde(skip)]
    sampler: Sampler,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AliasTraffic {
    variables: Vec<usize>,
    /// Every row, sampled or not.
    pub seen: u64,
    /// The sampled rows: a column for each variable.
    pub columns: Vec<Vec<u64>>,
}

#[derive(Clone, Debug, Default)]
struct Sampler {
    dice: Dice,
    /// Rows to pass before the next is kept.
    skip: usize,
    /// How much of [`MAX_SAVED`] earlier reports have spent.
    spent: usize,
    /// How often each value has been sampled for this report.
    counts: Map<(usize, u64), u32>,
    /// A value gets a label once it has been sampled `2 << label_level` times.
    label_level: u32,
}

impl Traffic {
    /// An empty report.
    pub fn new(graph: &JoinGraph) -> Traffic {
        let aliases = graph.aliases.iter().map(|variables| AliasTraffic {
            variables: variables.clone(),
            seen: 0,
            columns: vec![Vec::new(); variables.len()],
        });
        Traffic {
            level: 0,
            aliases: aliases.collect(),
            labels: BTreeMap::new(),
            sampler: Sampler::default(),
        }
    }

    /// Returns the report so far, and starts the next.
    pub fn take(&mut self, graph: &JoinGraph) -> Traffic {
        let report = std::mem::replace(self, Traffic::new(graph));
        // A report that had to be thinned counts as having spent its whole budget.
        let used = match report.level {
            0 => report.size(),
            _ => report.room(),
        };
        self.sampler.spent = (report.sampler.spent + used).saturating_sub(MAX_FINGERPRINTS);
        report
    }

    fn room(&self) -> usize {
        MAX_FINGERPRINTS + MAX_SAVED.saturating_sub(self.sampler.spent) / 2
    }

    /// Whether no row has been seen.
    pub fn is_empty(&self) -> bool {
        self.aliases.iter().all(|alias| alias.seen == 0)
    }

    /// Counts combined rows, given as to [`Routes::route`](crate::Routes::route).
    /// `label(row, variable)` prints a value; `variable` is its index in the graph.
    pub fn observe(
        &mut self,
        alias: usize,
        rows: usize,
        fingerprints: &[Vec<u64>],
        label: &dyn Fn(usize, usize) -> String,
    ) {
        self.aliases[alias].seen += rows as u64;
        // Mixing the data into the random state makes each report sample different positions.
        let last = fingerprints.iter().filter_map(|column| column.last());
        self.sampler.dice.0 = last.fold(self.sampler.dice.0, |state, &v| hash::mix(state, v));
        // Thin the sample first, to avoid storing rows that would be dropped before this call ends.
        let arriving = rows * fingerprints.len();
        while self.size() + (arriving >> self.level) > self.room() && self.halve() {}
        let mut row = self.sampler.skip;
        while row < rows {
            self.keep(alias, fingerprints, row, label);
            row += 1 + self.sampler.dice.below((2 << self.level) - 1);
        }
        self.sampler.skip = row - rows;
    }

    fn keep(
        &mut self,
        alias: usize,
        fingerprints: &[Vec<u64>],
        row: usize,
        label: &dyn Fn(usize, usize) -> String,
    ) {
        let kept = &mut self.aliases[alias];
        for (at, &variable) in kept.variables.iter().enumerate() {
            let key = (variable, fingerprints[at][row]);
            kept.columns[at].push(key.1);
            let count = self.sampler.counts.entry(key).or_default();
            *count += 1;
            if *count == 2 << self.sampler.label_level {
                let text = label(row, variable).chars().take(MAX_LABEL_CHARS).collect();
                self.labels.insert(key, text);
            }
            // The labels go to the most frequent values, not to the first that recur.
            while self.labels.len() > MAX_LABELS {
                self.sampler.label_level += 1;
                let (counts, least) = (&self.sampler.counts, 2 << self.sampler.label_level);
                self.labels.retain(|key, _| counts.get(key) >= Some(&least));
            }
        }
    }

    /// Adds another report on the same view. One on a different view is ignored.
    pub fn merge(&mut self, other: &Traffic) {
        if !other.matches(self.aliases.iter().map(|alias| &alias.variables)) {
            return;
        }
        let mut other = other.clone();
        while self.level < other.level && self.halve() {}
        while other.level < self.level && other.halve() {}
        for (ours, theirs) in self.aliases.iter_mut().zip(other.aliases) {
            ours.seen = ours.seen.saturating_add(theirs.seen);
            for (column, more) in ours.columns.iter_mut().zip(theirs.columns) {
                column.extend(more);
            }
        }
        let room = (8 * MAX_LABELS).saturating_sub(self.labels.len());
        self.labels.extend(other.labels.into_iter().take(room));
        while self.size() > 8 * MAX_FINGERPRINTS && self.halve() {}
    }

    /// Whether this is a well-formed report on aliases that bind these variables.
    pub(crate) fn matches<'a>(&self, aliases: impl Iterator<Item = &'a Vec<usize>>) -> bool {
        let whole = |alias: &AliasTraffic| {
            alias.columns.len() == alias.variables.len()
                && (alias.columns.windows(2)).all(|pair| pair[0].len() == pair[1].len())
        };
        self.level <= MAX_LEVEL
            && self.aliases.iter().all(whole)
            && aliases.eq(self.aliases.iter().map(|alias| &alias.variables))
    }

    /// How many fingerprints are held.
    pub(crate) fn size(&self) -> usize {
        let columns = self.aliases.iter().flat_map(|alias| &alias.columns);
        columns.map(Vec::len).sum()
    }

    /// Drops one of each two neighbouring rows. False if the sample can get no sparser.
    pub(crate) fn halve(&mut self) -> bool {
        if self.level >= MAX_LEVEL {
            return false;
        }
        for column in self.aliases.iter_mut().flat_map(|alias| &mut alias.columns) {
            // The columns of an alias are equally long, so they lose the same rows.
            let mut dice = Dice(hash::mix(self.sampler.dice.0, column.len() as u64));
            let survivor = |pair: &[u64]| pair.get(dice.below(2)).copied();
            *column = column.chunks(2).filter_map(survivor).collect();
        }
        self.sampler.skip += self.sampler.dice.below(2) << self.level;
        self.level += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_turns_hot_late_in_a_report_is_named() {
        let graph = JoinGraph {
            variables: vec!["shop".into()],
            aliases: vec![vec![0]],
            grouped: vec![0],
        };
        let column = Vec::from_iter((0..5000).map(|row| row % 1000).chain([7777; 200]));
        let mut traffic = Traffic::new(&graph);
        let label = |row: usize, _| column[row].to_string();
        traffic.observe(0, column.len(), std::slice::from_ref(&column), &label);
        assert_eq!(traffic.labels.get(&(0, 7777)), Some(&"7777".to_owned()));
        assert!(traffic.labels.len() <= MAX_LABELS);
    }
}

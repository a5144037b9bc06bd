//! Which alerts of a sink are firing. It does no I/O.
//!
//! That follows from the journal alone, which has the changes, their versions' running times, the rule and the
//! holds. So a gateway that takes a sink over comes to the same alerts, and a row that came and went while nobody
//! was looking lasts no longer than it did.
//!
//! A row that fails is missing just like one that has gone. So while any fails or lacks a label, the alerts
//! are *in doubt*, and none that is firing ends.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_control::Version;
use skewproof_query::Alerting;

use super::labels::{divide, key_of, with_fixed};
use super::rows::{CHANGE_BYTES, Rows};
use super::timing::{Hold, Moment, Phase, Terms, Timing};

/// A resolution is repeated for this long, as by Prometheus, since Alertmanager may restart before it passes it on.
pub const REPEAT_RESOLVED_MS: i64 = 900_000;
/// So many alerts whose rows have gone may be firing, and as many others are remembered.
const MAX_GONE: usize = 100_000;

/// An alert as a summary keeps it: its labels as JSON, its timing and its latest row.
pub type Saved = (Arc<str>, Timing, Arc<str>);

/// What a summary keeps of all alerts together. It is stored, so its fields must keep their names.
#[derive(Clone, Serialize, Deserialize)]
pub struct Paging {
    /// It has no addresses, which may be secrets.
    rule: Alerting,
    hold: Hold,
    /// The last version that has changed anything. It may not be whole.
    last: Moment,
}

#[derive(Clone)]
struct Entry {
    timing: Timing,
    rows: Rows,
    latest: Arc<str>,
}

#[derive(Clone)]
pub struct Alerts {
    paging: Paging,
    /// Whether the journal has no rule, as in format 27. Its times are then times of day.
    is_presumed: bool,
    /// By the JSON of the labels that come from columns.
    entries: BTreeMap<Arc<str>, Entry>,
    /// Whether some of the view's rows fail.
    is_failing: bool,
    /// How many rows lack a label's column.
    unlabelled: i64,
    prune_at: usize,
    bytes: usize,
}

pub fn bytes_of((key, _, row): &Saved) -> usize {
    key.len() + row.len() + 2 * CHANGE_BYTES
}

fn labels_of(rule: &Alerting) -> (&[String], &[(String, String)]) {
    (&rule.label_columns, &rule.fixed_labels)
}

impl Entry {
    fn new(timing: Timing, latest: Arc<str>) -> Self {
        Self {
            timing,
            rows: Rows::default(),
            latest,
        }
    }
}

impl Alerts {
    pub fn new(rule: &Alerting, last: Moment) -> Self {
        let (urls, hold) = Default::default();
        let rule = Alerting {
            urls,
            ..rule.clone()
        };
        Self::restored(
            Paging { rule, hold, last },
            Vec::new(),
            &Rows::default(),
            false,
        )
    }

    /// Those of a journal that has no rule, from one of its summaries or from nothing.
    pub fn presumed(
        rule: &Alerting,
        last: Moment,
        mut saved: Vec<Saved>,
        rows: &Rows,
        is_failing: bool,
    ) -> Self {
        (saved.iter_mut()).for_each(|it| it.1 = it.1.with_phase(rule.for_ms));
        Self {
            is_presumed: true,
            ..Self::restored(Self::new(rule, last).paging, saved, rows, is_failing)
        }
    }

    /// Those of a summary. A row that has no `saved` alert begins now.
    pub fn restored(paging: Paging, saved: Vec<Saved>, rows: &Rows, is_failing: bool) -> Self {
        let entry = |(key, timing, latest)| (key, Entry::new(timing, latest));
        let mut entries = BTreeMap::from_iter(saved.into_iter().map(entry));
        let (now, mut unlabelled) = (paging.last, 0);
        for (row, copies) in rows.iter() {
            let Some((labels, _)) = divide(row, &paging.rule) else {
                unlabelled += copies;
                continue;
            };
            let new = || Entry::new(Timing::beginning(now), row.clone());
            let entry = entries.entry(key_of(&labels)).or_insert_with(new);
            entry.rows.add(row, copies);
        }
        for Entry { timing, rows, .. } in entries.values_mut() {
            timing.gone = (rows.bytes() == 0).then(|| timing.gone.unwrap_or(now));
        }
        let mut alerts = Self {
            paging,
            is_presumed: false,
            entries,
            is_failing,
            unlabelled,
            prune_at: 0,
            bytes: 0,
        };
        alerts.prune();
        alerts
    }

    /// What a summary keeps besides [`Self::saved`], unless the rule is only presumed.
    pub fn paging(&self) -> Option<&Paging> {
        (!self.is_presumed).then_some(&self.paging)
    }

    /// Whether the journal says that they go by `rule`.
    pub fn go_by(&self, rule: &Alerting) -> bool {
        let (own, timers) = (&self.paging.rule, |it: &Alerting| {
            (it.for_ms, it.keep_firing_for_ms)
        });
        !self.is_presumed && labels_of(own) == labels_of(rule) && timers(own) == timers(rule)
    }

    /// The last version of which they surely have every change.
    pub fn last_whole(&self) -> Moment {
        self.paging.last.before()
    }

    /// Whether they are held at `now` because the view's input may be on its way.
    pub fn await_input(&self, now: Moment) -> bool {
        now.ms < self.paging.hold.until_ms
    }

    pub fn is_held_until(&self, ms: i64) -> bool {
        ms <= self.paging.hold.until_ms
    }

    fn terms(&self) -> Terms {
        Terms {
            for_ms: self.paging.rule.for_ms,
            keep_firing_for_ms: self.paging.rule.keep_firing_for_ms,
            is_in_doubt: self.is_failing || self.unlabelled > 0,
            hold: self.paging.hold,
        }
    }

    /// Brings them all up to `whole`, so that their terms may change.
    fn settle(&mut self, whole: Moment) {
        let terms = self.terms();
        (self.entries.values_mut()).for_each(|it| it.timing = it.timing.at(whole, &terms));
    }

    /// Takes presumed ones from times of day to running times, which are `shift_ms` later. None is after `now`.
    pub fn convert(&mut self, shift_ms: i64, now: Moment) {
        if std::mem::take(&mut self.is_presumed) {
            let convert = |ms: i64| now.ms.min(ms + shift_ms);
            (self.entries.values_mut()).for_each(|it| it.timing.convert(convert));
            self.paging.last.ms = convert(self.paging.last.ms);
        }
    }

    /// As they are if `rule` applies after the version `whole`. A row keeps its timing under new labels.
    pub fn under(mut self, rule: &Alerting, whole: Moment, rows: &Rows) -> Self {
        self.settle(whole);
        let mut paging = self.paging.clone();
        paging.rule = Self::new(rule, whole).paging.rule;
        paging.last.ms = paging.last.ms.max(whole.ms);
        let saved = match labels_of(rule) == labels_of(&self.paging.rule) {
            true => self.saved().collect(),
            false => self.relabelled(rule, whole),
        };
        Self::restored(paging, saved, rows, self.is_failing)
    }

    fn relabelled(&self, rule: &Alerting, whole: Moment) -> Vec<Saved> {
        let mut all = BTreeMap::<Arc<str>, Saved>::new();
        for (
            old_key,
            Entry {
                timing,
                rows,
                latest,
            },
        ) in &self.entries
        {
            let has_gone = timing.gone.is_some_and(|it| it.version <= whole.version);
            for row in rows.iter().map(|(row, _)| row).chain([latest]) {
                let Some(key) = divide(row, rule).map(|(labels, _)| key_of(&labels)) else {
                    continue;
                };
                // To Alertmanager, other labels make another alert, which a row that has gone must not raise.
                if !has_gone || with_fixed(rule, &key) == with_fixed(&self.paging.rule, old_key) {
                    let new = (key.clone(), *timing, row.clone());
                    let (_, known, _) = all.entry(key).or_insert(new);
                    *known = known.merge(*timing);
                }
            }
        }
        all.into_values().collect()
    }

    fn change_hold(&mut self, whole: Moment, change: impl FnOnce(&mut Hold)) {
        self.settle(whole);
        let hold = &mut self.paging.hold;
        if !hold.covers(whole) {
            hold.after = whole.version;
        }
        change(hold);
    }

    /// Lets none fire or be resolved after the version `whole`, until the running time is `until_ms`.
    pub fn hold(&mut self, whole: Moment, until_ms: i64) {
        self.change_hold(whole, |it| it.until_ms = it.until_ms.max(until_ms));
    }

    /// The same from `now` on, until [`Self::end_gap`].
    pub fn begin_gap(&mut self, now: Moment) {
        self.paging.last = now;
        self.change_hold(now.before(), |it| it.until_version = Version::MAX);
    }

    pub fn end_gap(&mut self, now: Moment) {
        (self.paging.last, self.paging.hold.until_version) = (now, now.version);
    }

    pub fn note_failing(&mut self, is_failing: bool, now: Moment) {
        self.change_doubt(is_failing, self.unlabelled, now);
    }

    fn change_doubt(&mut self, is_failing: bool, unlabelled: i64, now: Moment) {
        if self.terms().is_in_doubt != (is_failing || unlabelled > 0) {
            self.settle(now.before());
            // Their rows may have been there up to now.
            let held = self.entries.values_mut().filter(|it| it.timing.is_firing());
            if !is_failing && unlabelled <= 0 {
                held.for_each(|it| it.timing.gone = it.timing.gone.and(Some(now)));
            }
        }
        (self.is_failing, self.unlabelled, self.paging.last) = (is_failing, unlabelled, now);
    }

    pub fn add(&mut self, row: &Arc<str>, copies: i64, now: Moment) {
        self.paging.last = now;
        if self.entries.len() > self.prune_at {
            self.prune();
        }
        let Some((labels, _)) = divide(row, &self.paging.rule) else {
            return self.change_doubt(self.is_failing, self.unlabelled + copies, now);
        };
        let (key, terms) = (key_of(&labels), self.terms());
        let bytes = key.len() + row.len() + 2 * CHANGE_BYTES;
        let entry = self.entries.entry(key).or_insert_with(|| {
            self.bytes += bytes;
            Entry::new(Timing::beginning(now), row.clone())
        });
        entry.rows.add(row, copies);
        let first = entry.rows.iter().next().map(|(row, _)| row.clone());
        entry.timing.note(first.is_some(), now, &terms);
        entry.latest = first.unwrap_or_else(|| row.clone());
    }

    /// Forgets the alerts that no longer matter.
    fn prune(&mut self) {
        let (now, terms, mut kept) = (self.paging.last, self.terms(), [0, 0]);
        self.entries.retain(|_, it| {
            let timing = it.timing.at(now.before(), &terms);
            timing.gone.is_none_or(|gone| {
                let matters = timing.would_go_on(now, &terms) || is_lately_resolved(&timing, now);
                let kept = &mut kept[usize::from(timing.is_firing())];
                *kept += usize::from(matters);
                gone.version >= now.version || (matters && *kept <= MAX_GONE)
            })
        });
        self.prune_at = 2 * self.entries.len() + 64;
        self.bytes = self.saved().map(|it| bytes_of(&it)).sum();
    }

    pub fn saved(&self) -> impl Iterator<Item = Saved> {
        (self.entries.iter()).map(|(key, it)| (key.clone(), it.timing, it.latest.clone()))
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Those that are firing at the version `whole`, and perhaps those that have lately been resolved.
    pub fn at(&self, whole: Moment, with_resolved: bool) -> impl Iterator<Item = Saved> {
        let terms = self.terms();
        self.entries.iter().filter_map(move |(key, it)| {
            let timing = it.timing.at(whole, &terms);
            (timing.is_firing() || (with_resolved && is_lately_resolved(&timing, whole)))
                .then(|| (key.clone(), timing, it.latest.clone()))
        })
    }
}

fn is_lately_resolved(timing: &Timing, now: Moment) -> bool {
    matches!(timing.phase, Phase::Resolved(ms) if now.ms - ms < REPEAT_RESOLVED_MS)
}

#[cfg(test)]
#[path = "alerts_tests.rs"]
pub(super) mod tests;

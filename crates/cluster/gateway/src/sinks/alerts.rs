//! Which alerts of a sink are firing. It does no I/O.
//!
//! That follows from the journal's changes and their versions' times alone. So a gateway that takes a sink over
//! comes to the same alerts, and a row that came and went while nobody was looking lasts no longer than it did.
//!
//! A row that fails is missing just like one that has gone. So while any fails or lacks a label, the alerts
//! are *in doubt*, and none that is firing ends.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use skewproof_control::Version;
use skewproof_query::{Alerting, label_name};

use super::rows::{CHANGE_BYTES, Rows};

/// Alertmanager resolves an alert by itself if it hears nothing of it for this long.
pub const VALID_MS: i64 = 300_000;
/// Alerts whose rows have gone are forgotten, and so resolved, once there are this many.
const MAX_GONE: usize = 100_000;

/// The names and texts of labels or annotations.
pub type Pairs = BTreeMap<String, String>;

/// A version and its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub version: Version,
    pub ms: i64,
}

/// When a condition has held. It is stored, so its fields must keep their names.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    since_ms: i64,
    gone: Option<Moment>,
    /// Whether it fired and was resolved before `since_ms`.
    has_fired: bool,
}

/// An alert as a summary keeps it: its labels as JSON, its timing and its latest row.
pub type Saved = (Arc<str>, Timing, Arc<str>);

struct Entry {
    timing: Timing,
    rows: Rows,
    latest: Arc<str>,
}

pub struct Alerts {
    pub rule: Alerting,
    /// By the JSON of the labels that come from columns.
    entries: BTreeMap<Arc<str>, Entry>,
    /// Whether some of the view's rows fail.
    is_failing: bool,
    /// How many rows lack a label's column.
    unlabelled: i64,
    prune_at: usize,
    bytes: usize,
}

impl Timing {
    pub fn beginning(now: Moment) -> Self {
        Self {
            since_ms: now.ms,
            ..Self::default()
        }
    }

    /// Notes whether the condition holds from `now` on.
    pub fn note(&mut self, holds: bool, now: Moment, rule: &Alerting) {
        match (holds, self.gone) {
            (false, None) => self.gone = Some(now),
            // A row whose values change is removed and added in one version.
            (true, Some(gone)) if gone.version == now.version || self.is_firing(now, rule) => {
                self.gone = None;
            }
            (true, Some(_)) => {
                let has_fired = self.has_fired(now, rule);
                *self = Self::beginning(now);
                self.has_fired = has_fired;
            }
            _ => {}
        }
    }

    /// A doubt may come to light later in the version that took the rows.
    fn note_no_rows(&mut self, is_in_doubt: bool, now: Moment, rule: &Alerting) {
        let is_open = self.gone.is_none_or(|it| it.version == now.version);
        let holds =
            is_in_doubt && self.has_lasted(now, rule) && (is_open || self.is_firing(now, rule));
        self.note(holds, now, rule);
    }

    pub fn starts_ms(&self, rule: &Alerting) -> i64 {
        self.since_ms.saturating_add(rule.for_ms)
    }

    fn has_lasted(&self, now: Moment, rule: &Alerting) -> bool {
        let gone = self.gone.filter(|it| it.version <= now.version);
        (gone.unwrap_or(now).ms - self.since_ms).max(0) >= rule.for_ms
    }

    fn has_fired(&self, now: Moment, rule: &Alerting) -> bool {
        self.has_fired || self.has_lasted(now, rule)
    }

    /// `now` must be a version of which it has been given every change.
    pub fn is_firing(&self, now: Moment, rule: &Alerting) -> bool {
        let is_over = |gone: Moment| {
            gone.version <= now.version && (now.ms - gone.ms).max(0) >= rule.keep_firing_for_ms
        };
        self.has_lasted(now, rule) && !self.gone.is_some_and(is_over)
    }

    /// Whether Alertmanager may have it as firing, though it is not.
    fn may_be_owed(&self, now: Moment, rule: &Alerting) -> bool {
        let last_ms = self.gone.map_or(self.since_ms, |it| it.ms);
        self.has_fired(now, rule) && now.ms - last_ms - VALID_MS < rule.keep_firing_for_ms
    }
}

/// A row's labels and annotations. A NULL is left out, as is an empty text, which means the same to Alertmanager.
/// It is `None` if the row lacks a label's column.
pub fn divide(row: &str, rule: &Alerting) -> Option<(Pairs, Pairs)> {
    let (mut labels, mut annotations) = (Pairs::new(), Pairs::new());
    let members: BTreeMap<String, &RawValue> = serde_json::from_str(row).unwrap_or_default();
    (rule.label_columns.iter()).try_for_each(|it| members.get(it).map(drop))?;
    for (name, value) in members {
        let text = serde_json::from_str::<Option<String>>(value.get());
        let text = text.unwrap_or_else(|_| Some(value.get().into()));
        let pairs = match rule.label_columns.contains(&name) {
            true => &mut labels,
            false => &mut annotations,
        };
        pairs.extend((text.filter(|it| !it.is_empty())).map(|it| (label_name(&name), it)));
    }
    Some((labels, annotations))
}

pub fn bytes_of((key, _, row): &Saved) -> usize {
    key.len() + row.len() + 2 * CHANGE_BYTES
}

impl Alerts {
    pub fn new(rule: Alerting) -> Self {
        Self {
            rule,
            entries: BTreeMap::new(),
            is_failing: false,
            unlabelled: 0,
            prune_at: 0,
            bytes: 0,
        }
    }

    /// Starts again from a summary that was made `now`, perhaps under another rule or for another kind of sink.
    pub fn restore(&mut self, saved: Vec<Saved>, rows: &Rows, is_failing: bool, now: Moment) {
        let entry = |(key, timing, latest)| {
            let rows = Rows::default();
            (
                key,
                Entry {
                    timing,
                    rows,
                    latest,
                },
            )
        };
        self.entries = saved.into_iter().map(entry).collect();
        // No entry has rows yet, so none may be reviewed before all are added.
        let is_unlabelled = |(row, _): &(&Arc<str>, i64)| divide(row, &self.rule).is_none();
        let (unlabelled, labelled): (Vec<_>, Vec<_>) = rows.iter().partition(is_unlabelled);
        (self.is_failing, self.unlabelled) = (is_failing, unlabelled.iter().map(|it| it.1).sum());
        (labelled.into_iter()).for_each(|(row, copies)| self.add(row, copies, now));
        self.review(now);
        self.prune(now);
    }

    fn is_in_doubt(&self) -> bool {
        self.is_failing || self.unlabelled > 0
    }

    pub fn note_failing(&mut self, is_failing: bool, now: Moment) {
        self.is_failing = is_failing;
        self.review(now);
    }

    /// Ends the alerts that have no rows, or holds them if they are in doubt.
    fn review(&mut self, now: Moment) {
        let is_in_doubt = self.is_in_doubt();
        for entry in self.entries.values_mut().filter(|it| it.rows.bytes() == 0) {
            entry.timing.note_no_rows(is_in_doubt, now, &self.rule);
        }
    }

    pub fn add(&mut self, row: &Arc<str>, copies: i64, now: Moment) {
        if self.entries.len() > self.prune_at {
            self.prune(now);
        }
        let is_in_doubt = self.is_in_doubt();
        let Some((labels, _)) = divide(row, &self.rule) else {
            self.unlabelled += copies;
            if is_in_doubt != self.is_in_doubt() {
                self.review(now);
            }
            return;
        };
        let key = serde_json::json!(labels).to_string();
        let bytes = key.len() + row.len() + 2 * CHANGE_BYTES;
        let entry = self.entries.entry(key.into()).or_insert_with(|| {
            self.bytes += bytes;
            Entry {
                timing: Timing::beginning(now),
                rows: Rows::default(),
                latest: row.clone(),
            }
        });
        entry.rows.add(row, copies);
        let first = entry.rows.iter().next().map(|(row, _)| row.clone());
        match first {
            Some(_) => entry.timing.note(true, now, &self.rule),
            None => entry.timing.note_no_rows(is_in_doubt, now, &self.rule),
        }
        entry.latest = first.unwrap_or_else(|| row.clone());
    }

    /// Forgets the alerts that no longer matter. More changes of the version `now` may follow.
    fn prune(&mut self, now: Moment) {
        let mut kept = 0;
        self.entries.retain(|_, Entry { timing, .. }| {
            timing.gone.is_none_or(|gone| {
                let matters = timing.may_be_owed(now, &self.rule);
                kept += usize::from(matters);
                gone.version == now.version || (matters && kept <= MAX_GONE)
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

    pub fn firing(&self, now: Moment) -> impl Iterator<Item = Saved> {
        (self.saved()).filter(move |(_, timing, _)| timing.is_firing(now, &self.rule))
    }

    /// Those that are firing, or that another gateway may have left firing.
    pub fn perhaps_told(&self, now: Moment) -> impl Iterator<Item = Saved> {
        (self.saved()).filter(move |(_, timing, _)| timing.may_be_owed(now, &self.rule))
    }
}

#[cfg(test)]
#[path = "alerts_tests.rs"]
mod tests;

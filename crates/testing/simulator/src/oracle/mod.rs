//! Checks every answer that a client receives against a naive reference, at the moment that it is
//! received.

pub mod input;
pub mod model;
pub mod panel;
mod range;
mod source;
pub mod truth;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use skewproof_control::Version;
use skewproof_query::Row;

use self::model::{Model, Query};
use self::panel::Panel;
use self::truth::{Prefix, Script, Truth};
use crate::verdict::{Promise, Verdict};

/// What a read is about.
#[derive(Clone)]
pub enum Subject {
    View(Rc<Model>, Query),
    Producers,
}

/// The newest version that had been returned to anybody when a read began.
#[derive(Clone, Copy)]
pub struct ReadStart(Version);

pub struct Oracle {
    pub scripts: Vec<Script>,
    truth: RefCell<Truth>,
    pub verdict: Verdict,
    newest_returned: Cell<Version>,
    /// The shortest prefix that holds every acknowledged record.
    acknowledged: RefCell<Prefix>,
    /// The rows of each view, once they have been worked out.
    evaluated: RefCell<BTreeMap<Case, Vec<Row>>>,
}

/// A view's name, a prefix, and where the view's ranges start.
type Case = (String, Prefix, Vec<i64>);

impl Subject {
    pub fn sql(&self) -> String {
        match self {
            Self::View(view, query) => query.sql(view),
            Self::Producers => "SELECT * FROM skewproof.producers".into(),
        }
    }
}

impl Oracle {
    pub fn new(scripts: Vec<Script>, truth: Truth, verdict: Verdict) -> Self {
        Self {
            scripts,
            truth: RefCell::new(truth),
            verdict,
            newest_returned: Cell::new(0),
            acknowledged: RefCell::default(),
            evaluated: RefCell::default(),
        }
    }

    /// The truth as of now.
    pub fn truth(&self) -> RefMut<'_, Truth> {
        let mut truth = self.truth.borrow_mut();
        truth.catch_up();
        truth
    }

    pub fn acknowledge(&self, script: &Script, sequences: Range<u64>) {
        self.verdict.count("acknowledgements checked", 1);
        let Some(prefix) = self.truth().covering(script, sequences.clone()) else {
            if !self
                .truth()
                .has_landed_since_loss(script, sequences.clone())
            {
                let evidence = format!("{sequences:?} of {} is not in the log", script.name);
                self.verdict.broken(Promise::Saved, evidence);
            }
            return;
        };
        let mut acknowledged = self.acknowledged.borrow_mut();
        acknowledged.resize(prefix.len(), 0);
        for (known, new) in acknowledged.iter_mut().zip(prefix) {
            *known = new.max(*known);
        }
    }

    /// Records a gateway's claim that these records are now visible. Every later read must then
    /// include them.
    pub fn visible(&self, script: &Script, sequences: Range<u64>) {
        let truth = self.truth();
        // Records that landed in a partition after it lost its tail are in no true history.
        let Some(needed) = truth.covering(script, sequences.clone()) else {
            return;
        };
        self.verdict.count("waits for visibility checked", 1);
        let holds = |version: &Version| {
            let prefix = truth.prefix(*version);
            prefix.is_some_and(|prefix| prefix.iter().zip(&needed).all(|(has, due)| has >= due))
        };
        match (1..=truth.newest()).rev().take_while(holds).last() {
            Some(first) => self.newest_returned.update(|newest| newest.max(first)),
            None => {
                let evidence = format!("{sequences:?} of {} is visible in no version", script.name);
                self.verdict.broken(Promise::Forward, evidence);
            }
        }
    }

    /// Whether `version` holds every record that has been acknowledged.
    pub fn is_complete(&self, version: Version) -> bool {
        let acknowledged = self.acknowledged.borrow();
        (self.truth().prefix(version)).is_some_and(|prefix| {
            prefix
                .iter()
                .zip(&*acknowledged)
                .all(|(has, due)| has >= due)
        })
    }

    pub fn begin(&self) -> ReadStart {
        ReadStart(self.newest_returned.get())
    }

    /// Checks that a read's version is no older than any that was returned before the read began.
    pub fn given(&self, ReadStart(least): ReadStart, version: Version) {
        if version < least {
            let evidence = format!("a read got version {version} after another had got {least}");
            self.verdict.broken(Promise::Forward, evidence);
        }
        self.newest_returned.update(|newest| newest.max(version));
    }

    /// Judges the rows that a read got at `version`.
    pub fn read(&self, subject: &Subject, version: Version, mut rows: Vec<Row>) {
        self.verdict.count("reads checked", 1);
        rows.sort();
        if let Err(difference) = self.compare(subject, version, &rows) {
            let promise = match subject {
                Subject::View(..) => Promise::Exact,
                Subject::Producers => Promise::Once,
            };
            let evidence = format!("{} at version {version} {difference}", subject.sql());
            self.verdict.broken(promise, evidence);
        }
    }

    /// Checks rows that came without a version. They must match some version that the read could
    /// have been given.
    pub fn selected(&self, began: ReadStart, subject: &Subject, mut rows: Vec<Row>) {
        self.verdict.count("reads checked", 1);
        rows.sort();
        let allowed = began.0..=self.truth().newest();
        let fits = |version: &Version| self.compare(subject, *version, &rows).is_ok();
        match allowed.clone().find(fits) {
            Some(version) => self.given(began, version),
            None => {
                let evidence = format!("{} fits no version in {allowed:?}", subject.sql());
                self.verdict.broken(Promise::Exact, evidence);
            }
        }
    }

    /// Judges the rows that a poll got at `version`.
    pub fn polled(&self, view: &Model, panel: Panel, version: Version, mut rows: Vec<Row>) {
        self.verdict.count("polls checked", 1);
        let truth = self.truth();
        let expected =
            truth.prefix(version).map(|prefix| {
                let bounds = view.bounds(truth.time_micros(version));
                let mut evaluated = self.evaluated.borrow_mut();
                let rows = evaluated.entry((view.name.clone(), prefix.clone(), bounds.clone()));
                panel.answer(rows.or_insert_with(|| {
                    view.evaluate(&truth.records(&self.scripts, prefix), &bounds)
                }))
            });
        if !panel.is_ordered() {
            rows.sort();
        }
        if expected.as_ref() != Some(&rows) {
            let sql = panel.sql(view);
            let evidence = format!("{sql} at version {version} has {rows:?} for {expected:?}");
            self.verdict.broken(Promise::Exact, evidence);
        }
    }

    fn compare(&self, subject: &Subject, version: Version, rows: &[Row]) -> Result<(), String> {
        let (truth, mut evaluated) = (self.truth(), self.evaluated.borrow_mut());
        let prefix = truth.prefix(version).ok_or("is of no logged prefix")?;
        let producers;
        let expected = match subject {
            Subject::View(view, query) => {
                let bounds = view.bounds(truth.time_micros(version));
                let rows = evaluated.entry((view.name.clone(), prefix.clone(), bounds.clone()));
                query.answer(rows.or_insert_with(|| {
                    view.evaluate(&truth.records(&self.scripts, prefix), &bounds)
                }))
            }
            Subject::Producers => {
                producers = truth.producers(&self.scripts, prefix);
                producers.iter().collect()
            }
        };
        let is_scripted = |row: &&Row| {
            !matches!(subject, Subject::Producers) || !crate::commits::is_of_a_writer(row)
        };
        let rows = Vec::from_iter(rows.iter().filter(is_scripted));
        let differs = |at: &usize| rows.get(*at) != expected.get(*at);
        match (0..rows.len().max(expected.len())).find(differs) {
            None => Ok(()),
            Some(at) => Err(format!("has {:?} for {:?}", rows.get(at), expected.get(at))),
        }
    }
}

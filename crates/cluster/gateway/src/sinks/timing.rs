//! When one alert fires, and when it is resolved. It does no I/O.
//!
//! **Invariant:** an alert only steps forward. Whatever would change how it is judged, such as its row's going or
//! another rule, first brings it up to the version before. So the past is never judged again.
//!
//! All times are *running times*, which never fall, and gain at most two seconds in an outage.

use serde::{Deserialize, Serialize};
use skewproof_control::Version;

/// A version and its running time. All types here are stored, so their fields must keep their names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub version: Version,
    pub ms: i64,
    /// How long after the version before it came.
    #[serde(default)]
    pub step_ms: i64,
}

/// A time in which a view's rows prove nothing, so that no alert fires or is resolved.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Hold {
    /// The last version before it.
    pub after: Version,
    /// It lasts at least until the version with this number, and the one with this time.
    pub until_version: Version,
    pub until_ms: i64,
}

/// What decides about an alert, besides its rows.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub for_ms: i64,
    pub keep_firing_for_ms: i64,
    /// Whether a row that is missing may only have failed.
    pub is_in_doubt: bool,
    pub hold: Hold,
}

/// The last thing that an alert did, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Quiet,
    Firing(i64),
    Resolved(i64),
}

/// When a condition has held.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    since_ms: i64,
    /// The first version without it.
    pub gone: Option<Moment>,
    #[serde(default)]
    pub phase: Phase,
    /// Format 27 had no phase, and said here whether it was resolved before `since_ms`.
    #[serde(default, skip_serializing)]
    has_fired: bool,
}

impl Moment {
    pub fn before(self) -> Self {
        Self {
            version: self.version.saturating_sub(1),
            ms: self.ms - self.step_ms,
            step_ms: 0,
        }
    }
}

impl Hold {
    pub fn covers(&self, now: Moment) -> bool {
        now.version < self.until_version || (self.until_ms > 0 && now.ms < self.until_ms)
    }
}

impl Timing {
    pub fn beginning(now: Moment) -> Self {
        Self {
            since_ms: now.ms,
            ..Self::default()
        }
    }

    pub fn is_firing(&self) -> bool {
        matches!(self.phase, Phase::Firing(_))
    }

    /// As it is at `now`, which must be a version of which it has been given every change.
    pub fn at(mut self, now: Moment, terms: &Terms) -> Self {
        let has_waited = |since_ms: i64, wait_ms| (now.ms - since_ms).max(0) >= wait_ms;
        match self.gone.filter(|it| it.version <= now.version) {
            _ if terms.hold.covers(now) => {}
            None if !self.is_firing() && has_waited(self.since_ms, terms.for_ms) => {
                self.phase = Phase::Firing(self.since_ms + terms.for_ms);
            }
            Some(gone)
                if self.is_firing()
                    && !terms.is_in_doubt
                    && has_waited(gone.ms, terms.keep_firing_for_ms) =>
            {
                self.phase = Phase::Resolved(gone.ms + terms.keep_firing_for_ms);
            }
            _ => {}
        }
        self
    }

    /// Notes whether the condition holds from `now` on.
    pub fn note(&mut self, holds: bool, now: Moment, terms: &Terms) {
        *self = self.at(now.before(), terms);
        if holds && !self.would_go_on(now, terms) {
            self.since_ms = now.ms;
        }
        self.gone = (!holds).then(|| self.gone.unwrap_or(now));
    }

    /// Whether it would keep its timer, if the condition held again at `now`.
    pub fn would_go_on(&self, now: Moment, Terms { hold, .. }: &Terms) -> bool {
        // A row whose values change is removed and added in one version.
        let is_brief = |gone: Moment| {
            gone.version >= now.version || (gone.version > hold.after && hold.covers(now.before()))
        };
        self.is_firing() || self.gone.is_none_or(is_brief)
    }

    /// The one that is further on, for two alerts that become one.
    pub fn merge(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |it| (it.is_firing(), -it.since_ms))
    }

    /// Gives one of format 27 its phase.
    pub fn with_phase(mut self, for_ms: i64) -> Self {
        if (self.gone).is_some_and(|it| it.ms - self.since_ms >= for_ms) {
            self.phase = Phase::Firing(self.since_ms + for_ms);
        } else if self.has_fired {
            self.phase = Phase::Resolved(self.since_ms);
        }
        self
    }

    /// Puts it on another clock.
    pub fn convert(&mut self, convert: impl Fn(i64) -> i64) {
        self.since_ms = convert(self.since_ms);
        self.gone.iter_mut().for_each(|it| it.ms = convert(it.ms));
        if let Phase::Firing(ms) | Phase::Resolved(ms) = &mut self.phase {
            *ms = convert(*ms);
        }
    }
}

//! Tells which views may be behind because of a large statement, and not through their own fault.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{Version, ViewId, timing};

/// Times are on the clock of [`Liveness`](crate::detecting::liveness::Liveness).
#[derive(Default)]
pub struct LargeWriteGrace {
    /// The newest version that is known to have a large statement.
    version: Version,
    /// Until then every view has the grace, since one that has lost its cells reports no version.
    all_until: Duration,
    until: BTreeMap<ViewId, Duration>,
}

impl LargeWriteGrace {
    /// Notes the newest version in which routers report a large statement.
    pub fn review(&mut self, reported: Version, now: Duration) {
        if reported > self.version {
            (self.version, self.all_until) = (reported, now + timing::LARGE_STATEMENT_GRACE);
        }
        self.until.retain(|_, until| now < *until);
    }

    /// Whether `view`, whose cells have applied `applied`, has the grace. Ask this at each review.
    pub fn covers(&mut self, view: ViewId, applied: Option<Version>, now: Duration) -> bool {
        if applied.is_some_and(|applied| applied < self.version) {
            self.until.insert(view, now + timing::LARGE_STATEMENT_GRACE);
        }
        now < self.all_until || self.until.contains_key(&view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_has_the_grace_until_a_while_after_it_has_applied_the_statement() {
        let mut grace = LargeWriteGrace::default();
        let mut covers = |reported, view, applied, graces| {
            let now = timing::LARGE_STATEMENT_GRACE.mul_f64(graces);
            grace.review(reported, now);
            grace.covers(view, applied, now)
        };
        assert!(!covers(0, 1, Some(4), 0.0));
        assert!(covers(5, 2, None, 1.0));
        // The router that reported it has died.
        assert!(covers(0, 1, Some(4), 5.0));
        assert!(!covers(0, 2, Some(5), 5.0));
        assert!(covers(0, 1, None, 5.5));
        assert!(!covers(0, 1, Some(5), 6.5));
    }
}

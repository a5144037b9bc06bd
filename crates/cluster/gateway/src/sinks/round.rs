//! Takes the sinks that read one provider from one version to the next.
//!
//! They are subscriptions in a lane of their own, so equal ones share their work, and one that nothing has
//! changed costs almost none. Unlike other lanes, this one is never advanced past a version.

use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use skewproof_control::{ControlState, Upstream, Version, ViewId};
use skewproof_query::{OnError, Row};
use skewproof_serve::{Cells, Standing, Subscriber, Subscription, Unavailable};

use super::Sinks;
use super::feed::{Cursor, Step};
use super::outbox::USER;
use super::rows::{MAX_VIEW_BYTES, Rows, too_large};

/// New selections may have to take turns, and each turn is one more advance to the same version.
const MAX_ADVANCES: usize = 256;
/// Other sinks get a turn after this many rows have been encoded.
const ROWS_IN_A_TURN: usize = 1024;

/// The deployment that a cursor reads, and how.
pub type Key = (ViewId, OnError);

pub fn key_of(cursor: &Cursor) -> Key {
    (cursor.source.rows.view.id, cursor.source.on_error)
}

pub struct Rounds {
    pub key: Key,
    /// Cursors that are at the lane's version have their subscriptions.
    members: Vec<(Cursor, Option<Following>)>,
    lane: Option<Box<Standing>>,
    upstream: Upstream,
}

struct Following {
    subscription: Subscription,
    has_rows: bool,
}

impl Rounds {
    pub fn new(state: &ControlState, key: Key) -> Self {
        Self {
            key,
            members: Vec::new(),
            lane: None,
            upstream: Upstream::of_rows(key.0, &state.layout),
        }
    }

    pub fn add(&mut self, cursor: Cursor) {
        self.members.push((cursor, None));
    }

    pub fn cursors(&mut self) -> impl Iterator<Item = &mut Cursor> {
        self.members.iter_mut().map(|(cursor, _)| cursor)
    }

    pub fn remove(&mut self, mut is_leaving: impl FnMut(&mut Cursor) -> bool) -> Vec<Cursor> {
        let leaving = self.members.extract_if(.., |(it, _)| is_leaving(it));
        leaving.map(|(cursor, _)| cursor).collect()
    }

    /// The first version that some cursor has yet to cover. Those that have ended are dropped.
    pub fn first_wanted(&mut self) -> Option<Version> {
        self.members.retain(|(cursor, _)| !cursor.has_ended());
        self.members.iter().map(|(cursor, _)| cursor.next).min()
    }

    /// The first version from `from` on that the provider takes, or of which that is no longer known.
    pub fn next_taken(&self, state: &ControlState, from: Version) -> Option<Version> {
        let is_taken = |it: &Version| {
            (state.footstep(*it)).is_none_or(|step| step.stride.is_taken_by(self.key.0))
        };
        (from..=state.head()).find(is_taken)
    }

    /// Whether the provider's rows may change at `version`.
    pub fn may_change(&self, state: &ControlState, version: Version) -> bool {
        (state.footstep(version)).is_none_or(|step| self.upstream.may_change_at(step))
    }

    /// Covers `version` without asking any cell, if that is possible.
    pub fn pass(&mut self, state: &ControlState, version: Version) -> bool {
        let is_new = |(cursor, following): &(Cursor, Option<_>)| {
            cursor.next <= version && following.is_none()
        };
        if self.may_change(state, version) || self.members.iter().any(is_new) {
            return false;
        }
        let due = self.cursors().filter(|it| it.next <= version);
        due.for_each(|it| it.advance(version, None));
        true
    }

    /// Has every cursor start again from all its rows.
    pub fn reopen(&mut self) {
        self.lane = None;
        self.members.iter_mut().for_each(|(_, it)| *it = None);
    }

    /// Covers the cells' version, which is the next that they take, for every cursor that has got so far.
    pub async fn step(&mut self, sinks: &Sinks, cells: &impl Cells) -> Result<(), Unavailable> {
        let outcome = self.try_step(sinks, cells).boxed().await;
        outcome.inspect_err(|_| self.reopen())
    }

    async fn try_step(&mut self, sinks: &Sinks, cells: &impl Cells) -> Result<(), Unavailable> {
        let version = cells.version();
        let is_due = |cursor: &Cursor| cursor.next <= version && !cursor.has_ended();
        for (cursor, following) in &mut self.members {
            if following.is_none() && is_due(cursor) {
                let rows = &cursor.source.rows;
                let (mut subscriber, subscription) = Subscriber::new(Some(rows.clone()), version);
                subscriber.account = Some(sinks.client.0.pools.subscriptions.account(USER));
                (self
                    .lane
                    .get_or_insert_with(|| Standing::new(rows.view.clone()).into()))
                .admit(rows.clone(), subscriber);
                *following = Some(Following {
                    subscription,
                    has_rows: false,
                });
            }
        }
        let Some(lane) = &mut self.lane else {
            return Ok(());
        };
        for _ in 0..MAX_ADVANCES {
            lane.advance(cells).await?;
            for (cursor, following) in self.members.iter_mut().filter(|it| is_due(&it.0)) {
                if let Some(following) = following {
                    following.pass_on(sinks, cursor, version).await;
                }
            }
            if !self.members.iter().any(|(cursor, _)| is_due(cursor)) {
                return Ok(());
            }
        }
        Err(Unavailable("a subscription has skipped the version".into()))
    }
}

impl Following {
    /// Gives `cursor` what has been published for `version`, if anything has.
    async fn pass_on(&mut self, sinks: &Sinks, cursor: &mut Cursor, version: Version) {
        let update = match self.subscription.try_next() {
            Ok(Some(update)) => update,
            Ok(None) => return,
            Err(error) => return cursor.give_up(Some(error.message)),
        };
        let (changes, mut rows): (&[(Row, i64)], _) = (update.changes(), Rows::default());
        for (count, (row, copies)) in (1..).zip(changes) {
            let text = sinks.receivers.encode(&cursor.source.rows.columns, row);
            rows.add(&text, *copies);
            if rows.bytes() > sinks.limit(MAX_VIEW_BYTES) * (1 + usize::from(self.has_rows)) {
                return cursor.give_up(Some(too_large()));
            } else if count % ROWS_IN_A_TURN == 0 {
                tokio::task::yield_now().await;
            }
        }
        sinks.bytes.fetch_add(rows.bytes(), Relaxed);
        let step = match std::mem::replace(&mut self.has_rows, true) {
            false => Some(Step::Rows(rows)),
            true => (rows.bytes() > 0).then_some(Step::Changes(rows)),
        };
        debug_assert_eq!(update.version(), version);
        cursor.advance(version, step);
    }
}

//! Takes the sinks that read one provider from one version to the next.
//!
//! They are subscriptions in a lane of their own, so equal ones share their work, and one that nothing has
//! changed costs almost none. Unlike other lanes, this one is never advanced past a version.
//!
//! A row that fails ends a subscription. Its sink then goes on in a second lane, which reads as under
//! `on_error = 'skip'`. Now and then it subscribes in the first lane again, to learn whether the failure is over.

use std::sync::Arc;

use futures::FutureExt;
use skewproof_control::{ControlState, Upstream, Version, ViewId};
use skewproof_query::{OnError, Row, SqlError};
use skewproof_serve::{Cells, Standing, Subscriber, Subscription, Unavailable};
use tokio::time::Instant;

use super::Sinks;
use super::feed::{Cursor, Step};
use super::labels::cut;
use super::outbox::USER;
use super::rows::{MAX_ROW_BYTES, MAX_VIEW_BYTES, Rows, too_large};

/// New selections may have to take turns, and each turn is one more advance to the same version.
const MAX_ADVANCES: usize = 256;
/// Other sinks get a turn after this many rows have been encoded.
const ROWS_IN_A_TURN: usize = 1024;
/// Looking for a failure may read the whole view, so the next look waits this many times as long as one took.
const REST_AFTER_FAILURE: u32 = 10;

/// The deployment that a cursor reads, and how.
pub type Key = (ViewId, OnError);

pub fn key_of(cursor: &Cursor) -> Key {
    (cursor.source.rows.view.id, cursor.source.on_error)
}

pub struct Rounds {
    pub key: Key,
    members: Vec<(Cursor, Member)>,
    lanes: Both<Option<Box<Standing>>>,
    upstream: Upstream,
}

/// One for each [`Reading`].
pub type Both<T> = [T; 2];

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    /// Under the view's own `on_error`.
    AsDefined,
    /// Without the rows that fail.
    Skipping,
}

/// How the cells of each lane are to be read, for a view that has this `on_error`.
pub fn policies(on_error: OnError) -> Both<OnError> {
    [on_error, OnError::Skip]
}

#[derive(Default)]
struct Member {
    /// A cursor that is at the lanes' version has a subscription in one of them.
    following: Both<Option<Following>>,
    /// Why it is in the second lane.
    failure: Option<Failure>,
}

struct Following {
    subscription: Subscription,
    has_rows: bool,
}

struct Failure {
    error: Arc<str>,
    /// Whether the cursor has been told of it.
    is_noted: bool,
    /// The last version that is known to have it.
    seen: Version,
    next_look: Instant,
}

impl Rounds {
    pub fn new(state: &ControlState, key: Key) -> Self {
        Self {
            key,
            members: Vec::new(),
            lanes: Both::default(),
            upstream: Upstream::of_rows(key.0, &state.layout),
        }
    }

    pub fn add(&mut self, cursor: Cursor) {
        self.members.push((cursor, Member::default()));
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

    /// Whether `version` can be covered without asking any cell.
    pub fn can_pass(&self, state: &ControlState, version: Version) -> bool {
        let skipping = self.lanes[Reading::Skipping as usize].as_ref();
        let asked = skipping.and_then(|it| it.version()).unwrap_or(0);
        let must_ask = |(cursor, member): &(Cursor, Member)| {
            let is_new = member.following.iter().all(Option::is_none);
            let may_have_healed = member.failure.iter().any(|it| it.seen < asked);
            cursor.next <= version && (is_new || may_have_healed)
        };
        !self.may_change(state, version) && !self.members.iter().any(must_ask)
    }

    /// The first version from `from` on that the provider takes, and that cannot be passed.
    pub fn next_to_ask(&self, state: &ControlState, from: Version) -> Option<Version> {
        let after = |it: &Version| self.next_taken(state, it + 1);
        let mut taken = std::iter::successors(self.next_taken(state, from), after);
        taken.find(|it| !self.can_pass(state, *it))
    }

    /// Covers a version that [can be passed](Self::can_pass).
    pub fn pass(&mut self, version: Version) {
        let due = self.cursors().filter(|it| it.next <= version);
        due.for_each(|it| it.advance(version, None));
    }

    /// Has every cursor start again from all its rows.
    pub fn reopen(&mut self) {
        self.lanes = Both::default();
        (self.members.iter_mut()).for_each(|(_, it)| *it = Member::default());
    }

    /// Covers the cells' version, which is the next that they take, for every cursor that has got so far.
    /// They are read by the [`policies`].
    pub async fn step(
        &mut self,
        sinks: &Sinks,
        [own, skipping]: &Both<impl Cells>,
    ) -> Result<(), Unavailable> {
        let mut outcome = self.step_lane(sinks, own, Reading::AsDefined).boxed().await;
        if outcome.is_ok() {
            outcome = self
                .step_lane(sinks, skipping, Reading::Skipping)
                .boxed()
                .await;
        }
        outcome.inspect_err(|_| self.reopen())
    }

    async fn step_lane(
        &mut self,
        sinks: &Sinks,
        cells: &impl Cells,
        reading: Reading,
    ) -> Result<(), Unavailable> {
        let (version, started, at) = (cells.version(), Instant::now(), reading as usize);
        let is_due = |(cursor, member): &(Cursor, Member)| {
            let is_failing = |it: &Failure| it.seen == version || started < it.next_look;
            let belongs = reading == Reading::Skipping || !member.failure.iter().any(is_failing);
            belongs && cursor.next <= version && !cursor.has_ended()
        };
        for (cursor, member) in self.members.iter_mut().filter(|it| is_due(it)) {
            member.following[at].get_or_insert_with(|| {
                let rows = &cursor.source.rows;
                let (mut subscriber, subscription) = Subscriber::new(Some(rows.clone()), version);
                subscriber.account = Some(sinks.client.0.pools.subscriptions.account(USER));
                let new_lane = || Standing::new(rows.view.clone()).into();
                (self.lanes[at].get_or_insert_with(new_lane)).admit(rows.clone(), subscriber);
                Following {
                    subscription,
                    has_rows: false,
                }
            });
        }
        if (self.members.iter()).all(|(_, it)| it.following[at].is_none()) {
            self.lanes[at] = None;
        }
        let Some(lane) = &mut self.lanes[at] else {
            return Ok(());
        };
        for _ in 0..MAX_ADVANCES {
            lane.advance(cells).await?;
            for (cursor, member) in self.members.iter_mut().filter(|it| is_due(it)) {
                match member.pass_on(sinks, cursor, version, reading).await {
                    Ok(()) => {}
                    Err(error) if cells.on_error() == OnError::Fail => {
                        member.fail(error.message.into(), version, started);
                    }
                    Err(error) => cursor.give_up(Some(error.message)),
                }
            }
            if !self.members.iter().any(is_due) {
                return Ok(());
            }
        }
        Err(Unavailable("a subscription has skipped the version".into()))
    }
}

impl Member {
    /// Notes that its subscription in the first lane has ended, in a step that began at `started`.
    fn fail(&mut self, error: Arc<str>, version: Version, started: Instant) {
        self.following[Reading::AsDefined as usize] = None;
        self.failure = Some(Failure {
            is_noted: (self.failure.iter()).any(|it| it.is_noted && it.error == error),
            error,
            seen: version,
            next_look: Instant::now() + REST_AFTER_FAILURE * started.elapsed(),
        });
    }

    /// Gives `cursor` what one lane has published for `version`, if it has published anything.
    async fn pass_on(
        &mut self,
        sinks: &Sinks,
        cursor: &mut Cursor,
        version: Version,
        reading: Reading,
    ) -> Result<(), SqlError> {
        let Some(following) = &mut self.following[reading as usize] else {
            return Ok(());
        };
        let Some(update) = following.subscription.try_next()? else {
            return Ok(());
        };
        let (changes, mut rows): (&[(Row, i64)], _) = (update.changes(), Rows::default());
        let mut has_huge_row = false;
        for (count, (row, copies)) in (1..).zip(changes) {
            let text = sinks.receivers.encode(&cursor.source.rows.columns, row);
            match text.len() > MAX_ROW_BYTES {
                true if cursor.sink.destination.alerting().is_some() => {
                    rows.add(&cut(&text), *copies)
                }
                true => has_huge_row = true,
                false => rows.add(&text, *copies),
            }
            if rows.bytes()
                > sinks.budget.limit(MAX_VIEW_BYTES) * (1 + usize::from(following.has_rows))
            {
                cursor.give_up(Some(too_large()));
                return Ok(());
            } else if count % ROWS_IN_A_TURN == 0 {
                tokio::task::yield_now().await;
            }
        }
        sinks.budget.add(rows.bytes());
        let step = match (std::mem::replace(&mut following.has_rows, true), reading) {
            (false, Reading::AsDefined) => Some(Step::Rows(rows)),
            (false, Reading::Skipping) => Some(Step::GoodRows(rows)),
            (true, _) => (rows.bytes() > 0).then_some(Step::Changes(rows)),
        };
        if reading == Reading::AsDefined {
            (self.failure, self.following[Reading::Skipping as usize]) = (None, None);
        } else if let Some(failure) = &mut self.failure
            && !std::mem::replace(&mut failure.is_noted, true)
        {
            cursor.note(version, Step::Failure(failure.error.clone()));
        }
        if has_huge_row {
            let why = format!("a row takes over {} MiB as JSON", MAX_ROW_BYTES >> 20);
            cursor.note(version, Step::Omission(why.into()));
        }
        debug_assert_eq!(update.version(), version);
        cursor.advance(version, step);
        Ok(())
    }
}

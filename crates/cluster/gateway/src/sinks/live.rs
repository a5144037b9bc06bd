//! Steps sinks through every version that their views' cells still have.
//!
//! The sinks of one provider share a *follower*. One that begins at an earlier version gets a follower of its own,
//! until it has caught up. The control state has the cells keep the versions that a follower has yet to read.
//!
//! When the next version is gone all the same, the follower waits until the view can be read again. It goes
//! on from there, and has the versions in between retraced.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use skewproof_control::{ControlState, Version, ViewId};
use skewproof_net::lock;
use skewproof_query::Sink;
use skewproof_serve::Unavailable;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Sinks;
use super::feed::Cursor;
use super::round::{Both, Key, Rounds, key_of, policies};
use crate::backoff::Backoff;
use crate::copies::Choices;
use crate::remote::{Provider, Reader};

/// A provider that cannot have changed is still asked once in so many versions, and so is not held for long.
const MAX_PASSED: Version = 12;
/// A version that the cells should have, and have failed to give for this long, is retraced instead.
const PATIENCE: Duration = Duration::from_secs(4);

/// The way in to each follower, oldest first.
#[derive(Default)]
pub struct Followers(Mutex<BTreeMap<Key, Vec<Weak<Door>>>>);

#[derive(Default)]
struct Door {
    /// The last version that the follower has begun, and the cursors that it has yet to take in.
    state: Mutex<(Version, Vec<Cursor>)>,
    knock: Notify,
}

struct Follower {
    sinks: Arc<Sinks>,
    door: Arc<Door>,
    /// The follower that it joins once it has caught up.
    elder: Weak<Door>,
    rounds: Rounds,
    readers: Both<Reader>,
    /// The last version that the cells have answered for.
    read: Version,
    /// A state under which every cursor belongs here.
    checked: Option<Arc<ControlState>>,
    failing_since: Option<Instant>,
    backoff: Backoff,
}

impl Door {
    fn is_open_to(&self, version: Version) -> bool {
        lock(&self.state).0 < version
    }
}

impl Sinks {
    /// Has `cursor` cover every version from its next on.
    pub(super) fn follow(self: &Arc<Self>, cursor: Cursor) {
        let (key, mut followers) = (key_of(&cursor), lock(&self.followers.0));
        let doors = followers.entry(key).or_default();
        let open = (doors.iter().filter_map(Weak::upgrade)).find(|it| it.is_open_to(cursor.next));
        let door = open.unwrap_or_else(|| {
            let door = Arc::<Door>::default();
            let follower = Follower {
                sinks: self.clone(),
                door: door.clone(),
                elder: doors.first().cloned().unwrap_or_default(),
                rounds: Rounds::new(&self.client.0.control.state(), key),
                readers: self.new_readers(),
                read: 0,
                checked: None,
                failing_since: None,
                backoff: Backoff::default(),
            };
            doors.push(Arc::downgrade(&door));
            self.start(follower.run());
            door
        });
        lock(&door.state).1.push(cursor);
        door.knock.notify_one();
    }

    fn new_readers(&self) -> Both<Reader> {
        std::array::from_fn(|_| Reader {
            id: self.client.0.endpoint.unique(),
            choices: Choices::default(),
        })
    }
}

/// The first version from `from` on that the cells of `provider` can be asked about, if it takes that one.
fn first_readable(state: &ControlState, provider: ViewId, from: Version) -> Option<Version> {
    let deployment = state.layout.views.get(&provider)?;
    let mut from = from.max(state.cuts.back()?.hold.start_for(provider));
    if state.footstep(from).is_none() {
        from = from.max(state.head());
    }
    let mut grids = deployment.grids.iter();
    let grid = grids.find(|it| it.until >= from && state.layout.is_readable(it))?;
    let has_all_records =
        state.gap_under(deployment).is_none() && state.distrusted_under(provider).is_none();
    Some(from.max(grid.from)).filter(|it| *it <= state.head() && has_all_records)
}

/// Whether the present view of `sink` has been proved wrong.
pub(super) fn is_stopped(state: &ControlState, sink: &Sink) -> bool {
    let source = state.sink_source(sink, Version::MAX);
    source.is_some_and(|it| state.distrusted_under(it.rows.view.id).is_some())
}

impl Follower {
    async fn run(mut self) {
        let (control, key) = (self.sinks.client.0.control.clone(), self.rounds.key);
        loop {
            for cursor in std::mem::take(&mut lock(&self.door.state).1) {
                self.rounds.add(cursor);
                self.checked = None;
            }
            let Some(wanted) = self.rounds.first_wanted() else {
                break;
            };
            let state = control.state();
            if !(state.halted.is_none() && self.go_on(&state, wanted).await) {
                let known = state.head_for(key.0);
                tokio::select! {
                    biased;
                    () = self.door.knock.notified() => {}
                    _ = control.until_for(Some(key.0), |it| it.head_for(key.0) > known) => {}
                }
            }
        }
        let mut followers = lock(&self.sinks.followers.0);
        drop(self.door);
        let doors = followers.entry(key).or_default();
        doors.retain(|it| it.strong_count() > 0);
        if doors.is_empty() {
            followers.remove(&key);
        }
    }

    /// Does the next thing for the cursors, of which the earliest wants the version `wanted`. It is false if
    /// nothing can be done in this state.
    async fn go_on(&mut self, state: &Arc<ControlState>, wanted: Version) -> bool {
        if self.elder.upgrade().is_some_and(|it| it.is_open_to(wanted)) {
            return self.send_away(|_| true);
        }
        let Some(version) = self.rounds.next_taken(state, wanted) else {
            return false;
        };
        if self.review_sources(state, version) {
            return true;
        }
        let is_stuck = self.failing_since.is_some_and(|it| it.elapsed() > PATIENCE);
        let from = if is_stuck { state.head() } else { version };
        let readable = first_readable(state, self.rounds.key.0, from);
        if readable != Some(version) {
            return self.skip_to(state, readable);
        }
        lock(&self.door.state).0 = version;
        match version < self.read + MAX_PASSED && self.rounds.can_pass(state, version) {
            true => self.rounds.pass(version),
            false => self.ask(state, version).await,
        }
        true
    }

    async fn ask(&mut self, state: &Arc<ControlState>, version: Version) {
        let (client, (view, on_error)) = (&self.sinks.client, self.rounds.key);
        let pin = client.0.pins.held_otherwise(state.clone(), view, version);
        let cells = |lane: usize| {
            let on_error = policies(on_error)[lane];
            (client.remote(&pin)).cells(Provider { view, on_error }, Some(&self.readers[lane]))
        };
        let outcome = match cells(0).and_then(|own| Ok([own, cells(1)?])) {
            Ok(cells) => self.rounds.step(&self.sinks, &cells).await,
            Err(unavailable) => Err(unavailable),
        };
        if let Err(Unavailable(why)) = outcome {
            tracing::debug!("sinks ask for version {version} again: {why}");
            (self.readers.iter_mut()).for_each(|it| it.id = client.0.endpoint.unique());
            self.failing_since.get_or_insert_with(Instant::now);
            return self.backoff.pause().await;
        }
        (self.read, self.failing_since, self.backoff) = (version, None, Backoff::default());
        let readers = self.rounds.cursors().filter(|it| it.next == version + 1);
        readers.for_each(|it| it.note_read(version));
    }

    /// Has the versions before `readable` retraced. The cursor of a replaced view does not wait for one, unless
    /// the view that has taken its place is stopped too.
    fn skip_to(&mut self, state: &ControlState, readable: Option<Version>) -> bool {
        let mut has_skipped = false;
        for cursor in self.rounds.cursors() {
            let replaced = cursor.source.until.checked_add(1);
            let ends = [
                readable,
                replaced.filter(|_| !is_stopped(state, &cursor.sink)),
            ];
            if let Some(end) = (ends.into_iter().flatten().min()).filter(|it| *it > cursor.next) {
                self.sinks.missed.add(cursor.skip_to(end));
                has_skipped = true;
            }
        }
        if has_skipped {
            self.rounds.reopen();
            (self.readers, self.failing_since) = (self.sinks.new_readers(), None);
        }
        has_skipped
    }

    /// Sends away the cursors that read something else from `version` on. Returns whether there were any.
    fn review_sources(&mut self, state: &Arc<ControlState>, version: Version) -> bool {
        let is_checked = (self.checked.as_ref()).is_some_and(|it| it.has_same_views(state));
        let (own, mut is_settled) = (self.rounds.key.0, true);
        let can_answer = |view, version| first_readable(state, view, version) == Some(version);
        let any_left = self.send_away(|cursor| {
            if is_checked && version <= cursor.source.until {
                return false;
            }
            let Some(mut source) = state.sink_source(&cursor.sink, cursor.next) else {
                cursor.give_up(None);
                return true;
            };
            // The replaced view has taken no version since the last that was covered.
            if source.view == cursor.source.view && source.until < version {
                cursor.advance(source.until, None);
                source = (state.sink_source(&cursor.sink, cursor.next)).unwrap_or(source);
            }
            let (old, provider) = (&cursor.source, source.rows.view.id);
            let has_same_rows = (source.view, source.on_error, &source.rows.columns)
                == (old.view, old.on_error, &old.rows.columns);
            let must_stay = || can_answer(own, version) && !can_answer(provider, cursor.next);
            if has_same_rows && (provider == own || must_stay()) {
                is_settled &= provider == own;
                Arc::make_mut(&mut cursor.source).until = source.until;
                return false;
            }
            cursor.source = source;
            true
        });
        if !is_checked {
            self.checked = is_settled.then(|| state.clone());
        }
        any_left
    }

    fn send_away(&mut self, is_leaving: impl FnMut(&mut Cursor) -> bool) -> bool {
        let leaving = self.rounds.remove(is_leaving);
        let any_left = !leaving.is_empty();
        let going_on = leaving.into_iter().filter(|it| !it.has_ended());
        going_on.for_each(|cursor| self.sinks.follow(cursor));
        any_left
    }
}

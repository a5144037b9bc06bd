//! The changes that have been read for one sink, and have yet to be saved.
//!
//! They come in *stretches* of consecutive versions, each from one [`Cursor`]. While the versions of one stretch
//! are being retraced, the next is already being read from the view's cells.
//!
//! **Invariant:** the stretches follow one another with no version in between.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use skewproof_control::{SinkSource, Version};
use skewproof_net::lock;
use skewproof_query::Sink;
use tokio::sync::Notify;

use super::journal::BATCH_BYTES;
use super::rows::Rows;

/// A feed is broken off once this much waits in it, besides twice the view's rows.
const MAX_UNSAVED_BYTES: usize = 16 << 20;

/// What has been learnt at one version.
pub enum Step {
    /// These are all the view's rows.
    Rows(Rows),
    /// These are all that do not fail. Up to the next [`Step::Rows`], changes leave out such rows too.
    GoodRows(Rows),
    /// This is how they differ from those of the version before.
    Changes(Rows),
    /// This version is left out, and perhaps later ones.
    Gap,
    /// Some of the view's rows fail with this error, and are left out from this version on.
    Failure(Arc<str>),
    /// Some changes of this version are left out, for this reason.
    Omission(Arc<str>),
}

pub type Steps = Vec<(Version, Arc<Step>)>;

/// Why a feed has ended. It lacks `version` and all later ones.
#[derive(Clone)]
pub struct Break {
    pub version: Version,
    /// `None` if the changes only came too fast.
    pub error: Option<String>,
}

#[derive(Default)]
pub struct Feed {
    state: Mutex<State>,
    pub news: Notify,
}

#[derive(Default)]
struct State {
    /// By their first versions. There is always one.
    stretches: BTreeMap<Version, Stretch>,
    bytes: usize,
    /// The size of the last step that had all rows.
    view_bytes: usize,
    /// The last version that the view's cells were asked about.
    read: Version,
    broken: Option<Break>,
}

struct Stretch {
    steps: VecDeque<(Version, Arc<Step>)>,
    /// The first version that its cursor has not covered.
    next: Version,
    /// The view has had the rows of the stretch's first version since this one, which is therefore their date.
    unchanged_since: Version,
}

/// The writing end of one stretch. It stops once the feed has been dropped.
pub struct Cursor {
    pub sink: Arc<Sink>,
    pub source: Arc<SinkSource>,
    /// The first version that it has not covered.
    pub next: Version,
    /// The last that it is to cover.
    pub last: Version,
    feed: Weak<Feed>,
    stretch: Version,
}

impl Step {
    pub fn error(&self) -> Option<&Arc<str>> {
        match self {
            Self::Failure(error) | Self::Omission(error) => Some(error),
            _ => None,
        }
    }

    /// Whether it takes the place of all earlier rows.
    fn is_whole(&self) -> bool {
        matches!(self, Self::Rows(_) | Self::GoodRows(_))
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Rows(rows) | Self::GoodRows(rows) | Self::Changes(rows) => rows.bytes(),
            Self::Gap => 0,
            Self::Failure(error) | Self::Omission(error) => error.len(),
        }
    }
}

impl State {
    fn add_stretch(&mut self, next: Version) {
        self.stretches.entry(next).or_insert(Stretch {
            steps: VecDeque::new(),
            next,
            unchanged_since: next,
        });
    }

    /// Drops the stretches that are complete and saved, and returns the first that is left.
    fn first(&mut self) -> &mut Stretch {
        while let Some(&second) = self.stretches.keys().nth(1)
            && let Some(first) = self.stretches.first_entry()
            && first.get().steps.is_empty()
            && first.get().next >= second
        {
            first.remove();
        }
        (self.stretches.values_mut().next()).expect("the last is never dropped")
    }
}

impl Feed {
    /// A feed that begins at the version `next`, and its first cursor.
    pub fn new(sink: Arc<Sink>, source: Arc<SinkSource>, next: Version) -> (Arc<Self>, Cursor) {
        let feed = Arc::new(Self::default());
        lock(&feed.state).add_stretch(next);
        let cursor = Cursor {
            sink,
            source,
            next,
            last: Version::MAX,
            feed: Arc::downgrade(&feed),
            stretch: next,
        };
        cursor.note_read(next.saturating_sub(1));
        (feed, cursor)
    }

    pub fn bytes(&self) -> usize {
        lock(&self.state).bytes
    }

    /// The next steps to save, of which only the first may have all rows. There may be none yet.
    pub fn peek(&self) -> Result<Steps, Break> {
        let (mut state, mut steps, mut bytes) = (lock(&self.state), Vec::new(), 0);
        for (version, step) in &state.first().steps {
            if !steps.is_empty() && (bytes >= BATCH_BYTES || step.is_whole()) {
                break;
            }
            bytes += step.bytes();
            steps.push((*version, step.clone()));
        }
        let is_at_end = steps.is_empty() && state.stretches.len() == 1;
        (state.broken.clone().filter(|_| is_at_end)).map_or(Ok(steps), Err)
    }

    /// Notes that what [`Self::peek`] gave has been saved.
    pub fn pop(&self, steps: &Steps) {
        let mut state = lock(&self.state);
        state.first().steps.drain(..steps.len());
        state.bytes -= steps.iter().map(|(_, it)| it.bytes()).sum::<usize>();
    }

    /// The version up to which all is saved, and the one from which the view's cells should be held.
    pub fn reached(&self) -> (Version, Version) {
        let mut state = lock(&self.state);
        let first = state.first();
        let saved = (first.steps.front().map_or(first.next, |it| it.0)).saturating_sub(1);
        match state.stretches.len() {
            1 => (saved, saved.min(state.read)),
            _ => (saved, state.read),
        }
    }
}

impl Cursor {
    fn update<T>(&self, change: impl FnOnce(&mut State, &Notify) -> Option<T>) -> Option<T> {
        let feed = self.feed.upgrade()?;
        change(&mut lock(&feed.state), &feed.news)
    }

    /// Whether it has nothing more to do.
    pub fn has_ended(&self) -> bool {
        self.next > self.last || self.feed.strong_count() == 0
    }

    /// Notes that the view's cells need keep nothing before `version`.
    pub fn note_read(&self, version: Version) {
        self.update(|state, _| Some(std::mem::replace(&mut state.read, version)));
    }

    /// Covers the versions up to this one. Those before it have no changes.
    pub fn advance(&mut self, version: Version, step: Option<Step>) {
        let has_room = |state: &State| state.bytes <= MAX_UNSAVED_BYTES + 2 * state.view_bytes;
        match step.is_none() || self.update(|it, _| has_room(it).then_some(())).is_some() {
            true => self.push(step.map(|it| (version, it)), version),
            false => self.give_up(None),
        }
    }

    /// Ends it, since the view's rows are the same from `since` to the first version of the next cursor.
    pub fn leave_to_next(&mut self, since: Version) {
        let end = self.last + 1;
        self.update(|state, _| {
            let next = state.stretches.get_mut(&end)?;
            next.unchanged_since = since;
            (next.steps.iter_mut().take_while(|it| it.0 == end)).for_each(|it| it.0 = since);
            Some(())
        });
        self.advance(self.last, None);
    }

    /// Notes that rows are left out at `version`, which it has yet to cover. Those before it have no changes.
    pub fn note(&mut self, version: Version, why: Step) {
        self.push(Some((version, why)), version.saturating_sub(1));
    }

    fn push(&mut self, step: Option<(Version, Step)>, through: Version) {
        self.next = through.saturating_add(1);
        self.update(|state, news| {
            let stretch = state.stretches.get_mut(&self.stretch)?;
            stretch.next = self.next;
            if step.is_some() || self.next > self.last {
                news.notify_one();
            }
            let (mut version, step) = step?;
            if version == self.stretch {
                version = stretch.unchanged_since;
            }
            state.bytes += step.bytes();
            if step.is_whole() {
                state.view_bytes = step.bytes();
            }
            stretch.steps.push_back((version, Arc::new(step)));
            Some(())
        });
    }

    /// Ends it with a gap in place of the versions that it has yet to cover.
    pub fn give_up(&mut self, error: Option<String>) {
        let version = self.next;
        if self.has_ended() {
        } else if self.last == Version::MAX {
            self.update(|state, news| {
                news.notify_one();
                state.broken.replace(Break { version, error })
            });
            self.last = version.saturating_sub(1);
        } else {
            let (sink, last) = (&self.sink.name, self.last);
            let why = error.as_deref().unwrap_or("they have too many changes");
            tracing::warn!("sink {sink} leaves out versions {version} to {last}: {why}");
            self.push(Some((version, Step::Gap)), self.last);
        }
    }

    /// Goes on at a later version. Returns a cursor for those in between.
    pub fn skip_to(&mut self, version: Version) -> Self {
        assert!(version > self.next && self.last == Version::MAX);
        let skipped = Self {
            sink: self.sink.clone(),
            source: self.source.clone(),
            last: version - 1,
            feed: self.feed.clone(),
            ..*self
        };
        (self.next, self.stretch) = (version, version);
        self.update(|state, _| {
            state.add_stretch(version);
            Some(())
        });
        self.note_read(version - 1);
        skipped
    }
}

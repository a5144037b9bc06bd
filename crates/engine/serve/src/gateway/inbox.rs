//! What has been published for one reader, and has yet to be read.
//!
//! An inbox holds a few updates. Older ones are merged, and changes that cancel are dropped. A slow
//! reader's backlog is therefore about the size of the result that it last read plus that of a later
//! result, besides those few updates. [`Backlogs`] bounds their sum.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use skewproof_query::SqlError;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::gateway::backlogs::{Backlog, Backlogs};
use crate::gateway::missed::Missed;
use crate::gateway::quiet::Quiet;
use crate::gateway::recording::History;
use crate::gateway::updates::{SharedUpdate, Step};

/// The updates that wait in an inbox as they are, for the reader itself to merge.
const MAX_UNMERGED: usize = 4;
/// A socket takes megabytes at a time, so a client that reads a large update steadily still leaves long pauses.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Debug, Default)]
pub(super) struct Unread {
    /// The steps before `earlier`.
    merged: Missed,
    /// The steps before `last`, but for those that are empty.
    earlier: VecDeque<Arc<Step>>,
    last: Option<Arc<SharedUpdate>>,
    /// Whether the backlog has been counted since the reader last took it.
    is_counted: bool,
    /// The update that the reader is writing out, while it waits for its client, and since when.
    pub set_aside: Option<(Arc<SharedUpdate>, Instant)>,
    /// How many updates have come since the reader last took anything.
    pub ignored: usize,
    /// Whether the inbox has been emptied for good, to free its memory.
    pub is_discarded: bool,
    pub end: Option<SqlError>,
    /// The latest version that is known to have no changes but those that have been put here.
    reached: u64,
    /// Tells of later ones, from the version at which it was put here.
    pub quiet: Option<(Arc<Quiet>, u64)>,
    /// A reader that keeps to a pace is not expected to take anything until then.
    pub due: Option<Instant>,
    /// Takes the updates, if the reader is a [`Recording`](crate::Recording).
    pub history: Option<Box<History>>,
}

impl Unread {
    /// The latest version that the reader can have.
    pub fn newest(&self) -> u64 {
        (self.quiet.iter()).fold(self.reached, |all, (it, _)| all.max(it.through()))
    }

    /// Stops hearing of quiet versions, but keeps those so far.
    pub fn detach(&mut self) -> u64 {
        (self.reached, self.quiet) = (self.newest(), None);
        self.reached
    }

    /// Whether there is anything for a reader that has this version.
    pub fn has_news(&self, version: u64) -> bool {
        self.last.is_some() || self.end.is_some() || self.newest() > version
    }

    /// Empties it for good.
    pub fn discard(&mut self, why: &str) {
        *self = Self {
            is_discarded: true,
            end: Some(SqlError::new("53200", why)),
            ..Self::default()
        };
    }

    /// If the reader is behind, returns the memory that the backlog takes, and whether the reader has stopped.
    fn add(
        &mut self,
        update: Arc<SharedUpdate>,
        quiet: Option<&Arc<Quiet>>,
    ) -> Option<(usize, bool)> {
        if self.is_discarded {
            return None;
        }
        self.reached = update.version();
        if self.quiet.as_ref().map(|(it, _)| Arc::as_ptr(it)) != quiet.map(Arc::as_ptr) {
            self.quiet = quiet.map(|it| (it.clone(), self.reached));
        }
        if let Some(history) = &mut self.history {
            if !history.add(update) {
                self.discard("this result is too large to keep");
            }
            return None;
        }
        self.ignored += usize::from(self.due.is_none_or(|due| due <= Instant::now()));
        let previous = self.last.replace(update).map(|it| it.step.clone());
        self.earlier.extend(previous.filter(|step| !step.is_empty));
        // Once merging has begun, steps that waited would only take memory.
        let due = match self.merged.is_empty() {
            true => usize::from(self.earlier.len() == MAX_UNMERGED),
            false => self.earlier.len(),
        };
        if due > 0 {
            self.merged.add(self.earlier.drain(..due).collect());
        }
        self.is_counted |= self.ignored > MAX_UNMERGED || !self.merged.is_empty();
        self.is_counted.then(|| self.measure())
    }

    /// A reader whose backlog is mostly the update that it is writing out has missed little, and is given time.
    fn measure(&self) -> (usize, bool) {
        let missed = self.merged.bytes() + self.earlier.iter().map(Step::share).sum::<usize>();
        let (writing, pause) = (self.set_aside.as_ref())
            .map(|(it, since)| (it.step.share() / Arc::strong_count(it), since.elapsed()))
            .unwrap_or_default();
        let is_given_time = missed < writing && pause < LONGEST_PAUSE;
        (
            missed + writing,
            self.ignored > MAX_UNMERGED && !is_given_time,
        )
    }
}

#[derive(Debug)]
pub(super) struct Inbox {
    pub unread: Mutex<Unread>,
    pub filled: Notify,
    /// Where its backlog is counted, and under which id.
    counted: Option<(Arc<Backlogs>, u64)>,
}

impl Inbox {
    pub fn new(backlogs: Option<&Arc<Backlogs>>) -> Arc<Self> {
        Arc::new(Self {
            unread: Mutex::default(),
            filled: Notify::new(),
            counted: backlogs.map(|it| (it.clone(), it.new_id())),
        })
    }

    /// Waits until `holds` is true. Cancel-safe.
    pub async fn until(&self, holds: impl Fn(&Unread) -> bool) {
        loop {
            let filled = self.filled.notified();
            let clock = (lock(&self.unread).quiet.as_ref()).map(|(it, _)| it.clock.clone());
            let ticked = clock
                .as_ref()
                .map_or(&self.filled, |it| &it.ticked)
                .notified();
            if holds(&lock(&self.unread)) {
                return;
            }
            tokio::select! {
                biased;
                () = filled => {}
                () = ticked => {}
            }
        }
    }

    /// The step from `version`, which the reader has, to the newest, if that is later.
    pub fn take(&self, version: u64) -> Result<Option<Arc<SharedUpdate>>, SqlError> {
        let mut unread = lock(&self.unread);
        unread.ignored = 0;
        if std::mem::take(&mut unread.is_counted) {
            self.forget_backlog();
        }
        let newest = unread.newest();
        let Some(last) = unread.last.take() else {
            return match newest > version {
                true => Ok(Some(SharedUpdate::new(newest, Step::empty()))),
                false => unread.end.clone().map_or(Ok(None), Err),
            };
        };
        let mut steps = std::mem::take(&mut unread.merged).into_steps();
        steps.extend(unread.earlier.drain(..));
        drop(unread);
        let update = if steps.is_empty() && last.version() == newest {
            last
        } else {
            steps.extend((!last.step.is_empty).then(|| last.step.clone()));
            SharedUpdate::new(newest, Step::sum(steps))
        };
        if let Some((backlogs, _)) = &self.counted {
            backlogs.note_update(update.step.own_bytes());
        }
        Ok(Some(update))
    }

    pub fn add(self: &Arc<Self>, update: Arc<SharedUpdate>, quiet: Option<&Arc<Quiet>>) {
        let mut unread = lock(&self.unread);
        let ended = match unread.add(update, quiet).zip(self.counted.as_ref()) {
            Some(((bytes, has_stopped), (backlogs, id))) => {
                let backlog = Backlog {
                    inbox: Arc::downgrade(self),
                    bytes,
                    has_stopped,
                };
                backlogs.note(*id, backlog)
            }
            None => Vec::new(),
        };
        drop(unread);
        self.filled.notify_waiters();
        for inbox in ended.iter().filter_map(Weak::upgrade) {
            inbox.discard();
        }
    }

    fn discard(&self) {
        let why =
            "this subscriber is too far behind, and the gateway needs its memory: subscribe again";
        lock(&self.unread).discard(why);
        self.forget_backlog();
        self.filled.notify_waiters();
    }

    fn forget_backlog(&self) {
        if let Some((backlogs, id)) = &self.counted {
            backlogs.forget(*id);
        }
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.forget_backlog();
    }
}

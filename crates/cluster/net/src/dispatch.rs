//! Hands the messages of a process to its workers, and wakes each as seldom as it can.
//!
//! A worker can do nothing with a version until every router's frame has come, nor with a read of that
//! version. So those parcels are *held* until the version is complete, and then handed out together.
//! Replies to the calls of one parcel are likewise gathered, and go back as one message.
//!
//! Both only delay messages, as any network may, and for at most [`timing::PARCEL_HELD_FOR`]. No answer
//! depends on the count of partitions that is kept here, which repeated frames can make too high.

use std::collections::BTreeMap;

use bytes::Bytes;
use skewproof_control::{Thread, Version, timing};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::Endpoint;
use crate::parcel::{self, Contents, Label};

/// Bounds the memory for versions that never become complete.
const MAX_INCOMPLETE_VERSIONS: usize = 64;

/// Passes what arrives in `inbox` to the inboxes of the process's `threads`, until no more can arrive.
/// `endpoint` may be that of any of them.
pub async fn dispatch(
    endpoint: Endpoint,
    mut inbox: mpsc::Receiver<Bytes>,
    threads: Vec<mpsc::Sender<Bytes>>,
) {
    let mut dispatcher = Dispatcher {
        endpoint,
        threads,
        partitions: BTreeMap::new(),
        complete: 0,
        held: Vec::new(),
    };
    loop {
        let message = match dispatcher.release_due(Instant::now()) {
            Some(next) => timeout_at(next, inbox.recv()).await,
            None => Ok(inbox.recv().await),
        };
        match message {
            Ok(Some(message)) => dispatcher.take(message),
            Ok(None) => return,
            Err(_) => {}
        }
    }
}

struct Dispatcher {
    endpoint: Endpoint,
    threads: Vec<mpsc::Sender<Bytes>>,
    /// How many partitions have come of each incomplete version.
    partitions: BTreeMap<Version, u32>,
    /// The version that was completed last.
    complete: Version,
    /// Oldest first.
    held: Vec<Held>,
}

struct Held {
    version: Version,
    until: Instant,
    label: Label,
    parcel: Bytes,
}

impl Dispatcher {
    fn take(&mut self, message: Bytes) {
        let Some((label, _)) = parcel::label(&message) else {
            return self.give(0, message);
        };
        let version = match label.contents {
            Contents::Frames {
                version,
                partitions,
                of,
            } => {
                self.count(version, partitions, of);
                version
            }
            Contents::Calls { version, .. } => version,
            Contents::Other => 0,
        };
        self.held.push(Held {
            version,
            until: Instant::now() + timing::PARCEL_HELD_FOR,
            label,
            parcel: message,
        });
    }

    fn count(&mut self, version: Version, partitions: u32, of: u32) {
        let count = self.partitions.entry(version).or_default();
        *count = count.saturating_add(partitions);
        if *count >= of {
            self.complete = version;
            self.partitions.retain(|later, _| *later > version);
        } else if self.partitions.len() > MAX_INCOMPLETE_VERSIONS {
            self.partitions.pop_last();
        }
    }

    /// Lets go of the parcels and replies that need wait no longer, and returns when to look again.
    fn release_due(&mut self, now: Instant) -> Option<Instant> {
        let is_due = |held: &mut Held| held.version <= self.complete || held.until <= now;
        let mut due = Vec::new();
        for Held { label, parcel, .. } in self.held.extract_if(.., is_due) {
            if let Contents::Calls { id, .. } = label.contents {
                let until = now + timing::PARCEL_HELD_FOR;
                (self.endpoint.gatherings()).begin(id, label.parts.len(), until);
            }
            due.extend((label.parts.iter()).map(|(thread, _)| (*thread, parcel.clone())));
        }
        // A thread gets all its messages before it has woken up for the first.
        due.sort_by_key(|(thread, _)| *thread);
        for (thread, message) in due {
            self.give(thread, message);
        }
        let replies = self.endpoint.gatherings().end_due(now, &self.endpoint);
        (replies
            .into_iter()
            .chain(self.held.first().map(|it| it.until)))
        .min()
    }

    /// A thread that has stopped reading its messages must not hold up the others.
    fn give(&self, thread: Thread, message: Bytes) {
        let inbox = self.threads.get(usize::from(thread));
        if inbox.is_none_or(|inbox| inbox.try_send(message).is_err()) {
            tracing::debug!("dropped a message: thread {thread} is not taking any");
        }
    }
}

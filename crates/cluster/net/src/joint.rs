//! Calls to several workers, which travel as one message to each process and are answered in one.
//!
//! Each is still a call of its own, with its own number, inquiries and failure. Its reply waits for the
//! others of its parcel only briefly, and never behind the news that it was lost.

use std::collections::BTreeMap;

use skewproof_control::{Address, Version, split_address};
use tokio::time::Instant;

use crate::endpoint::Waiting;
use crate::message::Body;
use crate::parcel::{Contents, Packing};
use crate::{Call, Endpoint, Reply};

/// Calls about one version that have yet to be sent. There is at most one for each worker.
pub struct JointCalls<'a> {
    endpoint: &'a Endpoint,
    version: Version,
    /// Each process's calls, and the number of the first.
    parcels: BTreeMap<&'a str, (u64, Packing)>,
}

impl<'a> JointCalls<'a> {
    /// None so far.
    pub fn new(endpoint: &'a Endpoint, version: Version) -> Self {
        Self {
            endpoint,
            version,
            parcels: BTreeMap::new(),
        }
    }

    /// Adds a call, and returns the handle with which to wait for its reply.
    pub fn add(&mut self, to: &'a Address, call: &Call) -> Waiting {
        let (waiting, (process, thread)) = (self.endpoint.expect_reply(to), split_address(to));
        let parcel = self.parcels.entry(process);
        let (_, packing) = parcel.or_insert_with(|| (waiting.id(), Packing::default()));
        packing.add(thread, &(waiting.id(), call));
        waiting
    }

    /// Sends them all. If `is_batched`, they may wait briefly to share a packet with a later message.
    pub fn send(self, is_batched: bool) {
        let (host, version) = (self.endpoint.host(), self.version);
        let message = self.endpoint.encode(Body::JointCall);
        for (process, (id, packing)) in self.parcels {
            let parcel = packing.finish(Contents::Calls { version, id }, &message);
            match is_batched {
                true => host.send_batched(process, parcel),
                false => host.send(process, parcel),
            }
        }
    }
}

/// The replies that wait in a process, by the number of their parcel. They are sent under the lock
/// around this, so a reply that is no longer here is ahead of whatever its thread sends next.
#[derive(Default)]
pub(crate) struct Gatherings(BTreeMap<u64, Gathering>);

struct Gathering {
    open_calls: usize,
    until: Instant,
    caller: Option<Address>,
    replies: Vec<(u64, Reply)>,
}

impl Gathering {
    fn send(self, endpoint: &Endpoint) {
        if let Some(caller) = self.caller {
            let message = endpoint.encode(Body::Replies(self.replies));
            endpoint.host().send(&caller, message);
        }
    }
}

impl Gatherings {
    pub fn begin(&mut self, parcel: u64, open_calls: usize, until: Instant) {
        self.0.entry(parcel).or_insert_with(|| Gathering {
            open_calls,
            until,
            caller: None,
            replies: Vec::with_capacity(open_calls),
        });
    }

    /// Keeps the reply to the call `id`, or gives it back if its parcel is no longer waited for.
    pub fn add(&mut self, parcel: u64, caller: &Address, id: u64, reply: Reply) -> Option<Reply> {
        let Some(gathering) = self.0.get_mut(&parcel) else {
            return Some(reply);
        };
        gathering.caller.get_or_insert_with(|| caller.clone());
        gathering.replies.push((id, reply));
        None
    }

    /// Notes that one of a parcel's calls has ended, with a reply or without.
    pub fn end_call(&mut self, parcel: u64, endpoint: &Endpoint) {
        let is_last = |_: &u64, gathering: &mut Gathering| {
            gathering.open_calls = gathering.open_calls.saturating_sub(1);
            gathering.open_calls == 0
        };
        let ended = self.0.extract_if(parcel..=parcel, is_last);
        ended.for_each(|(_, gathering)| gathering.send(endpoint));
    }

    /// Sends the reply to the call `id` now, if it is here.
    pub fn hurry(&mut self, id: u64, endpoint: &Endpoint) {
        self.end(|it| it.replies.iter().any(|(its, _)| *its == id), endpoint);
    }

    /// Sends the replies that have waited long enough, and returns when the next ones will have.
    pub fn end_due(&mut self, now: Instant, endpoint: &Endpoint) -> Option<Instant> {
        self.end(|gathering| gathering.until <= now, endpoint);
        self.0.values().map(|gathering| gathering.until).min()
    }

    fn end(&mut self, has_ended: impl Fn(&Gathering) -> bool, endpoint: &Endpoint) {
        let ended = self.0.extract_if(.., |_, gathering| has_ended(gathering));
        ended.for_each(|(_, gathering)| gathering.send(endpoint));
    }
}

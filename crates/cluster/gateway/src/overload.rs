//! What producers meet when the cluster is behind: channels are slowed, and requests are refused.

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_control::{ControlState, timing};
use skewproof_input::Refusal;
use skewproof_query::Stream;
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::credit::Via;
use crate::ingest::{Deletions, Posted, stream_refusal};

/// A channel waits for at most this long for views that lag, since its next batch may be for another stream.
const HELD_FOR_VIEWS: Duration = Duration::from_secs(60);

/// The streams that a channel has carried, and since when its batches have met views that lag.
#[derive(Default)]
pub struct Carried {
    streams: BTreeSet<u64>,
    lagging_since: Option<Instant>,
}

fn behind(age: Duration) -> String {
    format!("the views are {:.1} s behind the input", age.as_secs_f64())
}

impl Client {
    /// Why all input that comes this way must be refused, if it must. Views that have been left behind do
    /// not count.
    pub(crate) fn overload(&self, state: &ControlState, via: Via) -> Option<String> {
        let backlog = &self.0.backlog;
        let age = backlog.age_over(state, timing::MAX_INGEST_LAG)?;
        let stands_still =
            || backlog.standstill().min(age) > timing::with_grace(timing::CHANNELS_HELD_FOR);
        (via == Via::Request || stands_still()).then(|| behind(age))
    }

    /// Waits until a channel may read a batch of this size. Channels take turns.
    pub async fn until_credit(&self, bytes: usize) {
        let (backlog, appender, control) = (&self.0.backlog, &self.0.appender, &self.0.control);
        let will_be_refused = || self.overload(&control.state(), Via::Channel).is_some();
        let _turn = match appender.is_crowded() || backlog.is_rationed(&control.state()) {
            true => Some(backlog.turn.lock().await),
            false => None,
        };
        while appender.is_crowded()
            || (backlog.lacks_credit(&control.state()) && !will_be_refused())
        {
            sleep(timing::CREDIT_CHECK_INTERVAL).await;
        }
        backlog.meter.add(Via::Channel, bytes);
    }

    /// Like [`Self::check_room`], for a channel's batch. If this gives a reason, the channel is to wait a moment
    /// and ask again. It waits for views that lag only if that holds up no stream which would be taken.
    pub fn check_batch(
        &self,
        carried: &mut Carried,
        stream: &Stream,
        records: &Posted,
    ) -> Result<Option<String>, Refusal> {
        self.check_room(stream, records, Via::Channel)?;
        carried.streams.insert(stream.id);
        let state = self.0.control.state();
        let lag = stream_refusal(
            &state,
            stream,
            records.only_deletes,
            Deletions::OfAnyKeys,
            Via::Request,
        );
        let Some(why) = lag else {
            if carried.lagging_since.take().is_some() {
                self.0.backlog.ration_afresh();
            }
            return Ok(None);
        };
        let since = carried.lagging_since.get_or_insert_with(Instant::now);
        if since.elapsed() < HELD_FOR_VIEWS
            && (carried.streams.iter()).all(|it| state.refusal(*it).is_some())
        {
            return Ok(Some(why));
        }
        let refusal = Refusal::Overloaded(why);
        self.count_records(records.request.count(), Some(&refusal));
        Err(refusal)
    }

    /// Why another gateway would take a channel's batches no sooner, if that is so. A gateway that sees
    /// nothing being applied may be the one at fault.
    pub fn slowdown(&self) -> Option<String> {
        let (backlog, state) = (&self.0.backlog, self.0.control.state());
        let age = (backlog.age_over(&state, timing::RATIONED_AFTER))
            .or_else(|| backlog.lacks_credit(&state).then(|| backlog.age(&state)))?;
        (backlog.standstill().min(age) < timing::MAX_INGEST_LAG).then(|| behind(age))
    }

    /// Holds a request for a moment, if it would be refused for an overload that may be about to pass.
    pub async fn outlast_brief_overload(&self) {
        let limit = timing::with_grace(timing::MAX_INGEST_LAG) + timing::REQUESTS_HELD_FOR;
        let is_brief = || {
            let age = (self.0.backlog).age_over(&self.0.control.state(), timing::MAX_INGEST_LAG);
            age.is_some_and(|age| age < limit)
        };
        let mut until = None;
        while is_brief() {
            let now = Instant::now();
            if now >= *until.get_or_insert(now + timing::REQUESTS_HELD_FOR) {
                return;
            }
            sleep(timing::CREDIT_CHECK_INTERVAL).await;
        }
    }
}

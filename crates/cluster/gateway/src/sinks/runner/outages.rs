//! Notices when a view's input may be late, so that its alerts must be held. It does no I/O.
//!
//! In an outage, `now()` moves on while senders keep their records. A view that follows the clock is then exact,
//! and yet shows every rate as gone and every host as silent. So its alerts are held
//!
//! - after the sink has not seen the cluster, for about as long again,
//! - while no samples have come since a gateway was lost, since their sender may know only that one, and
//! - beyond either, while the samples of that time are still coming in.

use std::time::Duration;

use skewproof_control::{ControlState, Upstream, Version, ViewId};
use skewproof_query::{Sink, Stream};
use tokio::time::Instant;

use crate::sinks::backlog::{GRAIN_MS, Late};

/// A sink that has not looked at the cluster for longer, by its own clock or the versions', has seen an outage.
const OUTAGE_MS: i64 = 5_000;
/// By default, Prometheus tries again within 5 s, and the Collector within 45 s.
const HOLD_MS: (i64, i64) = (15_000, 60_000);
/// Samples are missed after this long, which is before a rate would miss them.
const SILENCE: Duration = Duration::from_secs(3);
/// After this long they are taken to have ended.
const LONGEST_SILENCE: Duration = Duration::from_secs(300);
/// A sink that starts later than this after a gateway's loss is not that gateway's.
const TAKEOVER: Duration = Duration::from_secs(10);
const SAMPLE_COLUMNS: [&str; 4] = ["ts", "name", "labels", "value"];

/// The cluster's times when a sink last looked.
#[derive(Clone, Copy)]
struct Look {
    version: Version,
    time_ms: i64,
    running_ms: i64,
    at: Instant,
}

#[derive(Default)]
pub struct Outages {
    last: Option<Look>,
    /// When a gateway was last lost, and the streams of samples that have had none since.
    loss: Option<(Instant, Vec<u64>)>,
    /// The versions' times between which senders may have been kept waiting, for the present hold.
    missed_ms: (i64, i64),
    /// The running time until which the alerts should be held.
    pub until_ms: i64,
}

fn provider(control: &ControlState, sink: &Sink) -> Option<ViewId> {
    Some(control.sink_source(sink, Version::MAX)?.rows.view.id)
}

fn streams_of_samples(control: &ControlState, sink: &Sink) -> Vec<u64> {
    let has_samples = |stream: &&Stream| {
        let names = stream.columns.iter().map(|it| &it.name);
        stream.table.is_none() && names.take(SAMPLE_COLUMNS.len()).eq(SAMPLE_COLUMNS)
    };
    let views = provider(control, sink).map(|it| control.layout.with_sources(it));
    let views = views
        .into_iter()
        .flatten()
        .filter(|it| !it.view.ranges.is_empty());
    let streams = views.flat_map(|it| it.view.logged_streams());
    streams.filter(has_samples).map(|it| it.id).collect()
}

impl Outages {
    /// As if it had last looked at `version`. One that has left the trail is long ago.
    pub fn since(control: &ControlState, version: Version) -> Self {
        let (time_micros, running_micros) = control.times_at(version).unwrap_or_default();
        let last = Look {
            version: control.head(),
            time_ms: time_micros / 1000,
            running_ms: running_micros / 1000,
            at: Instant::now(),
        };
        Self {
            last: Some(last),
            ..Self::default()
        }
    }

    /// Notes what has happened since the last call. `lost_at` is when a gateway was last lost.
    pub fn look(&mut self, control: &ControlState, sink: &Sink, lost_at: Option<Instant>) {
        let now = Look {
            version: control.head(),
            time_ms: control.time_micros() / 1000,
            running_ms: control.clock_micros / 1000,
            at: Instant::now(),
        };
        let Some(last) = self.last.replace(now) else {
            return;
        };
        let unseen_ms = (now.at - last.at).as_millis() as i64;
        let outage_ms = unseen_ms.max(now.time_ms - last.time_ms);
        let follows_time = |view| Upstream::of_rows(view, &control.layout).follows_time();
        if outage_ms > OUTAGE_MS && provider(control, sink).is_some_and(follows_time) {
            // A gateway that has just woken still has an old state.
            let running_ms = now.running_ms.max(last.running_ms + unseen_ms);
            self.note_missed(now, last.time_ms);
            self.until_ms = (self.until_ms).max(running_ms + outage_ms.clamp(HOLD_MS.0, HOLD_MS.1));
        }
        if let Some((at, silent)) = self.loss.as_mut().filter(|(at, _)| Some(*at) == lost_at) {
            for step in (last.version + 1..=now.version).filter_map(|it| control.footstep(it)) {
                silent.retain(|it| !(step.has_input && step.stride.feeds(*it)));
            }
            let is_missed =
                !silent.is_empty() && (SILENCE..LONGEST_SILENCE).contains(&at.elapsed());
            // Each new end is a record in the journal.
            if is_missed && self.until_ms < now.running_ms + HOLD_MS.0 - OUTAGE_MS {
                let since_ms = now.time_ms - at.elapsed().as_millis() as i64;
                self.note_missed(now, since_ms);
                self.until_ms = now.running_ms + HOLD_MS.0;
            }
        } else if let Some(at) = lost_at.filter(|it| it.elapsed() < TAKEOVER) {
            self.loss = Some((at, streams_of_samples(control, sink)));
        }
    }

    fn note_missed(&mut self, now: Look, since_ms: i64) {
        let is_held = now.running_ms < self.until_ms;
        let first_ms = if is_held { self.missed_ms.0 } else { since_ms };
        self.missed_ms = (first_ms.min(since_ms), now.time_ms);
    }

    /// Prolongs a hold while the samples that it is for come `late`. Those are dated in the outage, or in as long
    /// again, since senders fall further behind while they catch up. A sender that is always late has no others.
    pub fn await_backlog(&mut self, control: &ControlState, sink: &Sink, late: &[Late]) {
        let (first_ms, last_ms) = self.missed_ms;
        let is_over = control.clock_micros / 1000 >= self.until_ms
            || control.time_micros() / 1000 - last_ms > LONGEST_SILENCE.as_millis() as i64;
        if is_over {
            return;
        }
        let dates = first_ms - 2 * GRAIN_MS..=last_ms + (last_ms - first_ms);
        let streams = streams_of_samples(control, sink);
        let awaited =
            (late.iter()).filter(|it| streams.contains(&it.stream) && dates.contains(&it.time_ms));
        // Each new end is a record in the journal.
        if let Some(came_ms) = awaited.map(|it| it.came_ms).max()
            && self.until_ms < came_ms + HOLD_MS.0 - OUTAGE_MS
        {
            self.until_ms = came_ms + HOLD_MS.0;
        }
    }
}

//! Tells every gateway's sinks that senders of samples are still catching up.
//!
//! The gateway that takes late samples says so in its heartbeat, and the others read that in the cluster's status.

use std::collections::BTreeMap;

use skewproof_net::Status;

use crate::Client;

/// A rate's interval ends this long ago, so it has lacked any older sample.
const LATE_MS: i64 = 9_000;
/// Samples' times are rounded down to this, and are reported for this long.
pub const GRAIN_MS: i64 = 10_000;
/// Of more times than this, the oldest are left out.
const MOST_TIMES: usize = 64;

/// Some samples that came late.
#[derive(Clone, Copy)]
pub struct Late {
    pub stream: u64,
    /// Their own time.
    pub time_ms: i64,
    /// The running time at which they came.
    pub came_ms: i64,
}

impl Client {
    /// Notes the time of the newest sample in a request.
    pub fn report_samples(&self, stream: u64, newest_micros: i64) {
        let (state, time_ms) = (self.0.control.state(), newest_micros / 1000);
        if time_ms < state.time_micros() / 1000 - LATE_MS {
            let (mut report, now_ms) = (self.0.endpoint.report(), state.clock_micros / 1000);
            let late = &mut report.streams.entry(stream).or_default().late_samples;
            note(late, time_ms, now_ms);
        }
    }
}

fn note(late: &mut BTreeMap<i64, i64>, time_ms: i64, now_ms: i64) {
    late.retain(|_, came_ms| now_ms - *came_ms < GRAIN_MS);
    late.insert(time_ms - time_ms.rem_euclid(GRAIN_MS), now_ms);
    if late.len() > MOST_TIMES {
        late.pop_first();
    }
}

/// What all gateways have reported.
pub fn late_samples(status: &Status) -> Vec<Late> {
    let reports = status.nodes.iter().flat_map(|it| &it.streams);
    let all = reports.flat_map(|(&stream, report)| {
        (report.late_samples.iter()).map(move |(&time_ms, &came_ms)| Late {
            stream,
            time_ms,
            came_ms,
        })
    });
    all.collect()
}

//! A process's heartbeats. One message carries the reports of all its nodes, so coordinators find them
//! all silent at the same moment.

use std::sync::Arc;

use skewproof_control::timing;
use tokio::time::{Instant, timeout};

use crate::jumps::JumpDetector;
use crate::{Endpoint, Heartbeat, Host, NodeReport, Notice, Usage};

/// Sends the latest reports of one process's `endpoints` to every coordinator, for ever. A real process
/// runs this on a thread and a `host` of its own, so that a busy node is not taken for dead.
pub async fn heartbeats(endpoints: Vec<Endpoint>, host: Arc<dyn Host>) {
    let (mut jumps, mut common_seconds) = (JumpDetector::default(), 0.0);
    let (first, count) = (&endpoints[0], endpoints.len());
    for beat in 0.. {
        let wall_micros = host.wall_micros();
        let has_clock_jumped = jumps.has_jumped_lately(wall_micros, Instant::now());
        let reports = Vec::from_iter(endpoints.iter().map(|it| it.report().clone()));
        // Each node is charged its own time, and an equal share of all else, so that the sums are right.
        let all = host.usage();
        let own_seconds: f64 = reports.iter().map(|it| it.thread_seconds).sum();
        common_seconds = f64::max(common_seconds, all.cpu_seconds - own_seconds);
        let heartbeat = |(endpoint, report): (&Endpoint, NodeReport)| Heartbeat {
            node: endpoint.node().clone(),
            beat,
            usage: Usage {
                cpu_seconds: report.thread_seconds + common_seconds / count as f64,
                memory_bytes: all.memory_bytes / count as u64,
            },
            report: NodeReport {
                wall_micros,
                has_clock_jumped,
                is_leaving: first.leaving_for().is_some(),
                newest_messages: crate::versions::newest(),
                ..report
            },
        };
        let heartbeats = endpoints.iter().zip(reports).map(heartbeat).collect();
        let bytes = first.encode_notice(Notice::Heartbeats(heartbeats));
        for coordinator in first.coordinators() {
            host.send(coordinator, bytes.clone());
        }
        // The timeout is the normal case, and not an error.
        if (timeout(timing::HEARTBEAT_INTERVAL, first.until_hurried()).await).is_ok() && count > 1 {
            // The other threads are likely to have the same news soon.
            tokio::time::sleep(timing::NEWS_GATHERED_FOR).await;
        }
    }
}

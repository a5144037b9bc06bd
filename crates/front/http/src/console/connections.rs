//! The SQL connections that have been running a statement, or holding a version, for the longest.

use serde::Serialize;
use skewproof_net::{Activity, ConnectionState};

/// Only this many of each kind are named, so that the number of metrics stays bounded.
const NAMED: usize = 5;
const MIN_SECONDS: f64 = 1.0;

/// One such connection. Its statement is left out, since not every reader may see that.
#[derive(Serialize)]
pub struct LongRunning {
    pub pid: i32,
    pub gateway: String,
    pub user: String,
    /// `statement` or `transaction`.
    pub kind: &'static str,
    pub seconds: f64,
}

/// The longest statements and then the longest transactions, at `now` seconds after the Unix epoch.
pub fn longest<'a>(all: impl Iterator<Item = &'a Activity>, now: f64) -> Vec<LongRunning> {
    let (mut statements, mut transactions) = (Vec::new(), Vec::new());
    for activity in all {
        let since = |kind, micros: Option<i64>| {
            let seconds = now - micros? as f64 / 1e6;
            (seconds >= MIN_SECONDS).then(|| LongRunning {
                pid: activity.pid,
                gateway: activity.gateway.to_string(),
                user: activity.user.to_string(),
                kind,
                seconds,
            })
        };
        if activity.state == ConnectionState::Active {
            statements.extend(since("statement", activity.query_at));
        }
        if activity.held_version.is_some() {
            transactions.extend(since("transaction", activity.transaction_at));
        }
    }
    let longest = |mut list: Vec<LongRunning>| {
        list.sort_unstable_by(|a, b| b.seconds.total_cmp(&a.seconds));
        list.into_iter().take(NAMED)
    };
    longest(statements).chain(longest(transactions)).collect()
}

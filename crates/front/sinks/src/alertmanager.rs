//! Alerts in the form of Alertmanager's `POST /api/v2/alerts`.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use skewproof_gateway::Alert;

fn time(ms: i64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(ms.max(0).cast_unsigned());
    humantime::format_rfc3339_millis(time).to_string()
}

pub fn body(alerts: &[Alert]) -> String {
    let object = |alert: &Alert| {
        json!({
            "labels": alert.labels,
            "annotations": alert.annotations,
            "startsAt": time(alert.starts_ms),
            "endsAt": time(alert.ends_ms),
        })
    };
    Value::from_iter(alerts.iter().map(object)).to_string()
}

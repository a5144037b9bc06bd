//! Alerts in the form of Alertmanager's `/api/v2/alerts`.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use skewproof_gateway::{Alert, Pairs};

fn time(ms: i64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(ms.max(0).cast_unsigned());
    humantime::format_rfc3339_millis(time).to_string()
}

pub fn ms_of(time: SystemTime) -> Option<i64> {
    let since = time.duration_since(UNIX_EPOCH).ok()?;
    since.as_millis().try_into().ok()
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

/// Where the firing alerts are listed. Only a plain name filters them, since versions differ in how others are escaped.
pub fn listing(url: &str, alertname: Option<&str>) -> String {
    let is_plain = |name: &&str| {
        name.chars()
            .all(|it| it.is_ascii_alphanumeric() || it == '_')
    };
    match alertname.filter(is_plain) {
        Some(name) => format!("{url}?filter=alertname%3D%22{name}%22"),
        None => url.into(),
    }
}

pub fn labels_in(listing: &[u8]) -> anyhow::Result<BTreeSet<Pairs>> {
    #[derive(serde::Deserialize)]
    struct Listed {
        labels: Pairs,
    }
    let all: Vec<Listed> = serde_json::from_slice(listing)?;
    Ok(all.into_iter().map(|it| it.labels).collect())
}

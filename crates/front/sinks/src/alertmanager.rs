//! Alerts in the form of Alertmanager's `/api/v2/alerts`.

use std::collections::BTreeMap;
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

/// It marks a sink's alerts without changing their labels, so that the next gateway can tell them from others.
fn generator(id: &str) -> String {
    format!("skewproof://sinks/{id}")
}

pub fn body(id: &str, alerts: &[Alert]) -> String {
    let object = |alert: &Alert| {
        json!({
            "labels": alert.labels,
            "annotations": alert.annotations,
            "startsAt": time(alert.starts_ms),
            "endsAt": time(alert.ends_ms),
            "generatorURL": generator(id),
        })
    };
    Value::from_iter(alerts.iter().map(object)).to_string()
}

/// Where the firing alerts are listed. Only plain names filter them, since versions differ in how others are escaped.
pub fn listing(url: &str, alertnames: &[&str]) -> String {
    let mut letters = alertnames.iter().flat_map(|it| it.chars());
    match !alertnames.is_empty() && letters.all(|it| it.is_ascii_alphanumeric() || it == '_') {
        true => format!("{url}?filter=alertname%3D~%22{}%22", alertnames.join("%7C")),
        false => url.into(),
    }
}

/// The labels of each, and its annotations if it is from the sink with this `id`.
pub fn alerts_in(id: &str, listing: &[u8]) -> anyhow::Result<BTreeMap<Pairs, Option<Pairs>>> {
    #[derive(serde::Deserialize)]
    struct Listed {
        labels: Pairs,
        annotations: Option<Pairs>,
        #[serde(rename = "generatorURL")]
        generator: Option<String>,
    }
    let (all, own): (Vec<Listed>, _) = (serde_json::from_slice(listing)?, Some(generator(id)));
    let entry = |it: Listed| {
        let annotations = it.annotations.unwrap_or_default();
        (it.labels, (it.generator == own).then_some(annotations))
    };
    Ok(all.into_iter().map(entry).collect())
}

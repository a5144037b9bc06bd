//! The options of a sink, which say where it sends.

use std::collections::BTreeSet;

use skewproof_query::{Alerting, Column, label_name};
use sqlparser::ast::SqlOption;

use super::stream_text::name_of;
use crate::bind::Binder;
use crate::topic::{TopicOptions, take_string};
use crate::{Destination, SqlError, Value};

/// The option that makes each kind of sink, and the others that may go with it.
const KINDS: [(&str, &[&str]); 3] = [
    ("webhook", &["headers"]),
    ("kafka_topic", &["kafka_brokers"]),
    (
        "alertmanager",
        &["labels", "for", "keep_firing_for", "headers"],
    ),
];
const USAGE: &str = "a sink takes either webhook and perhaps headers, or kafka_topic and perhaps kafka_brokers, \
    or alertmanager, labels and perhaps for, keep_firing_for and headers";
const ALERTS_PATH: &str = "/api/v2/alerts";
const MAX_ALERTMANAGERS: usize = 8;
/// These say where a request goes and how it is framed, so they are not for a user to choose.
const OWN_HEADERS: [&str; 7] = [
    "Host",
    "Connection",
    "Content-Encoding",
    "Content-Length",
    "Content-Type",
    "Transfer-Encoding",
    "Upgrade",
];
const MAX_HEADER_BYTES: usize = 16 << 10;

pub(super) type Headers = Vec<(String, String)>;

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new("22023", message.into())
}

pub(super) fn destination(mut options: Vec<SqlOption>) -> Result<(Destination, Headers), SqlError> {
    let names = BTreeSet::from_iter(options.iter().map(name_of));
    let fits = |(kind, others): &(&str, &[&str])| {
        names.contains(*kind) && names.iter().all(|it| it == kind || others.contains(&&**it))
    };
    if names.len() < options.len() || !KINDS.iter().any(fits) {
        return Err(invalid(USAGE));
    }
    let headers = headers(&take_string(&mut options, "headers")?.unwrap_or_default())?;
    let destination = if let Some(url) = take_string(&mut options, "webhook")? {
        Destination::Webhook(checked_url(url, "webhook")?)
    } else if let Some(urls) = take_string(&mut options, "alertmanager")? {
        Destination::Alertmanager(Box::new(alerting(&urls, options)?))
    } else {
        let topic = TopicOptions::take_for_stream(&mut options, &[])?.topic_after(0);
        Destination::Topic(Box::new(topic.ok_or_else(|| invalid(USAGE))?))
    };
    Ok((destination, headers))
}

fn checked_url(url: String, option: &str) -> Result<String, SqlError> {
    let is_http = url.starts_with("http://") || url.starts_with("https://");
    let is_clean = url.chars().all(|it| it.is_ascii_graphic() && it != '\\');
    match is_http && is_clean && !Destination::host_of(&url).is_empty() {
        true => Ok(url),
        false => Err(invalid(format!(
            "{option} must be a URL that starts with http:// or https://"
        ))),
    }
}

fn alerting(urls: &str, mut options: Vec<SqlOption>) -> Result<Alerting, SqlError> {
    let url = |base: &str| {
        let base = checked_url(base.trim().trim_end_matches('/').into(), "alertmanager")?;
        match base.contains(['?', '#']) {
            true => Err(invalid("alertmanager must be a URL without ? or #")),
            false => Ok(format!(
                "{}{ALERTS_PATH}",
                base.trim_end_matches(ALERTS_PATH)
            )),
        }
    };
    let urls: Vec<_> = urls.split(',').map(url).collect::<Result<_, _>>()?;
    if urls.len() > MAX_ALERTMANAGERS {
        return Err(invalid(format!(
            "alertmanager may have at most {MAX_ALERTMANAGERS} URLs"
        )));
    }
    let labels = take_string(&mut options, "labels")?.ok_or_else(|| {
        invalid("name the columns that tell alerts apart, as in labels = 'host, severity=page'")
    })?;
    let (mut label_columns, mut fixed_labels, mut names) = (vec![], vec![], BTreeSet::new());
    for label in labels.split(',').map(str::trim).filter(|it| !it.is_empty()) {
        let (name, value) = label.split_once('=').unzip();
        let name = name.map_or(label, str::trim);
        if name.is_empty() || !names.insert(label_name(name)) {
            return Err(invalid(format!(
                "the label {label} needs a name of its own"
            )));
        }
        match value {
            Some(value) => fixed_labels.push((label_name(name), value.trim().into())),
            None => label_columns.push(name.into()),
        }
    }
    Ok(Alerting {
        urls,
        label_columns,
        fixed_labels,
        for_ms: milliseconds(&options, "for")?,
        keep_firing_for_ms: milliseconds(&options, "keep_firing_for")?,
    })
}

fn milliseconds(options: &[SqlOption], name: &str) -> Result<i64, SqlError> {
    let Some(SqlOption::KeyValue { value, .. }) = options.iter().find(|it| name_of(it) == name)
    else {
        return Ok(0);
    };
    match Binder::duration(value, name)? {
        Value::Int(micros @ 0..) => Ok(micros / 1000),
        _ => Err(invalid(format!("{name} must not be negative"))),
    }
}

/// Fails if `destination` takes a label from a column that its view lacks.
pub(super) fn check_labels(destination: &Destination, columns: &[Column]) -> Result<(), SqlError> {
    let missing = destination
        .alerting()
        .and_then(|it| it.missing_label(columns));
    missing.map_or(Ok(()), |why| Err(SqlError::new("42703", why)))
}

/// Reads lines of `Name: value`. No error quotes a line, since it may be a secret.
fn headers(text: &str) -> Result<Headers, SqlError> {
    let header = |line: &str| {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
        let is_valid = |(name, value): &(&str, &str)| {
            !name.is_empty()
                && name.chars().all(is_plain)
                && value.chars().all(|it| it.is_ascii_graphic() || it == ' ')
        };
        let why = match line.split_once(':').filter(is_valid) {
            None => "headers must be lines of the form 'Name: value', in ASCII".into(),
            Some(_) if text.len() > MAX_HEADER_BYTES => {
                format!("headers may have at most {MAX_HEADER_BYTES} bytes")
            }
            Some((name, _)) if OWN_HEADERS.iter().any(|it| it.eq_ignore_ascii_case(name)) => {
                format!("a sink cannot be given the header {name}")
            }
            Some((name, value)) => return Ok((name.into(), value.trim().into())),
        };
        Err(SqlError::new("22023", why))
    };
    let lines = text.lines().map(str::trim);
    lines.filter(|it| !it.is_empty()).map(header).collect()
}

//! The options of a sink, which say where it sends.

use std::collections::BTreeSet;

use skewproof_query::{Alerting, Column, label_name};
use sqlparser::ast::{self, SqlOption};

use super::stream_text::name_of;
use crate::bind::Binder;
use crate::topic::{TopicOptions, take_string};
use crate::{Destination, Sink, SqlError, Value};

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
/// Stands for an option's present value, which may be a secret.
const HIDDEN: &str = "hidden";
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

type Headers = Vec<(String, String)>;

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

/// The names and values of a sink's options, and whether each may be a secret.
fn options_of(sink: &Sink) -> Vec<(&'static str, String, bool)> {
    let mut all = match &sink.destination {
        Destination::Webhook(url) => vec![("webhook", url.clone(), true)],
        Destination::Topic(topic) => {
            let brokers = topic.brokers.clone().map(|it| ("kafka_brokers", it, false));
            [("kafka_topic", topic.name.clone(), false)]
                .into_iter()
                .chain(brokers)
                .collect()
        }
        Destination::Alertmanager(rule) => {
            let urls = Vec::from_iter(rule.urls.iter().map(|it| it.trim_end_matches(ALERTS_PATH)));
            let is_secret = |url: &&str| {
                url.split_once("://").map(|it| it.1) != Some(Destination::host_of(url))
            };
            let fixed = rule
                .fixed_labels
                .iter()
                .map(|(name, value)| format!("{name}={value}"));
            let labels = Vec::from_iter(rule.label_columns.iter().cloned().chain(fixed));
            let times = [
                ("for", rule.for_ms),
                ("keep_firing_for", rule.keep_firing_for_ms),
            ];
            let times = times.into_iter().filter(|it| it.1 > 0);
            [
                ("alertmanager", urls.join(", "), urls.iter().any(is_secret)),
                ("labels", labels.join(", "), false),
            ]
            .into_iter()
            .chain(times.map(|(name, ms)| (name, format!("{} seconds", ms as f64 / 1e3), false)))
            .collect()
        }
    };
    let headers = Vec::from_iter(
        sink.headers
            .iter()
            .map(|(name, value)| format!("{name}: {value}")),
    );
    all.extend((!headers.is_empty()).then(|| ("headers", headers.join("\n"), true)));
    all
}

/// A sink's options as any reader may see them.
pub(super) fn shown(sink: &Sink) -> String {
    let option = |(name, value, is_secret): (_, String, _)| {
        let value = if is_secret { HIDDEN } else { &value };
        format!("{name} = '{}'", value.replace('\'', "''"))
    };
    Vec::from_iter(options_of(sink).into_iter().map(option)).join(", ")
}

/// `options`, with the present value of `sink` for each secret that is given as [`HIDDEN`].
pub(super) fn revealed(
    mut options: Vec<SqlOption>,
    sink: Option<&Sink>,
) -> Result<Vec<SqlOption>, SqlError> {
    let text = |it: &str| ast::Expr::value(ast::Value::SingleQuotedString(it.into()));
    let (present, mut keeps_headers) = (sink.map(options_of).unwrap_or_default(), false);
    for option in &mut options {
        let name = name_of(option);
        if let SqlOption::KeyValue { value, .. } = option
            && *value == text(HIDDEN)
            && ["webhook", "alertmanager", "headers"].contains(&&*name)
        {
            let known = present.iter().find(|it| it.0 == name);
            let missing = || {
                invalid(format!(
                    "{name} has no value yet that '{HIDDEN}' could stand for"
                ))
            };
            *value = text(&known.ok_or_else(missing)?.1);
            keeps_headers |= name == "headers";
        }
    }
    // Otherwise a secret could be had by sending it elsewhere.
    if let Some(sink) = sink.filter(|_| keeps_headers)
        && destination(options.clone())?.0.public() != sink.destination.public()
    {
        return Err(invalid("give the headers again for another host"));
    }
    Ok(options)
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

//! Makes an alert's labels and annotations of a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::value::RawValue;
use skewproof_query::{Alerting, label_name};

use super::rows::MAX_ROW_BYTES;

/// What is left of a long value in a row that is too large.
const CUT_BYTES: usize = 64 << 10;

/// The names and texts of labels or annotations.
pub type Pairs = BTreeMap<String, String>;

fn members(row: &str) -> BTreeMap<String, &RawValue> {
    serde_json::from_str(row).unwrap_or_default()
}

/// `None` for a NULL.
fn text_of(value: &RawValue) -> Option<String> {
    serde_json::from_str(value.get()).unwrap_or_else(|_| Some(value.get().into()))
}

/// The text that stands for some labels.
pub fn key_of(labels: &Pairs) -> Arc<str> {
    serde_json::json!(labels).to_string().into()
}

/// The labels that all alerts of a sink have, and then those of one alert's key.
pub fn with_fixed(rule: &Alerting, key: &str) -> Pairs {
    let own: Pairs = serde_json::from_str(key).unwrap_or_default();
    rule.fixed_labels.iter().cloned().chain(own).collect()
}

/// A row's labels and annotations. A NULL is left out, as is an empty text, which means the same to Alertmanager.
/// It is `None` if the row lacks a label's column.
pub fn divide(row: &str, rule: &Alerting) -> Option<(Pairs, Pairs)> {
    let (mut labels, mut annotations) = (Pairs::new(), Pairs::new());
    let mut members = Vec::from_iter(members(row));
    let is_member = |column| members.iter().any(|(name, _)| name == column);
    rule.label_columns.iter().all(is_member).then_some(())?;
    // Columns may be spelled alike. One that is spelled as it is named keeps that name.
    members.sort_by_cached_key(|(name, _)| label_name(name) != *name);
    for (name, value) in members {
        let pairs = match rule.label_columns.contains(&name) {
            true => &mut labels,
            false => &mut annotations,
        };
        let spelled = label_name(&name);
        let numbered = (2..).map(|number| format!("{spelled}_{number}"));
        let mut names = std::iter::once(spelled.clone()).chain(numbered);
        let free = names.find(|it| !pairs.contains_key(it));
        pairs.extend(free.map(|it| (it, text_of(value).unwrap_or_default())));
    }
    labels.retain(|_, it| !it.is_empty());
    annotations.retain(|_, it| !it.is_empty());
    Some((labels, annotations))
}

/// A row that is too large for a journal, with its long values cut. Leaving it out would resolve its alert.
pub fn cut(row: &str) -> Arc<str> {
    let members = members(row);
    // An escape takes six bytes.
    let most = CUT_BYTES.min(MAX_ROW_BYTES / 8 / members.len().max(1));
    let shorten = |(name, value): (String, &RawValue)| {
        let mut text = text_of(value);
        if let Some(text) = text.as_mut().filter(|it| it.len() > most) {
            text.truncate(text.floor_char_boundary(most));
            text.push('…');
        }
        (name, text)
    };
    let shortened = BTreeMap::from_iter(members.into_iter().map(shorten));
    serde_json::json!(shortened).to_string().into()
}

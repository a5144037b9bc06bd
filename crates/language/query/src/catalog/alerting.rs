//! How a sink makes Alertmanager's alerts of its view's rows.

use serde::{Deserialize, Serialize};

use crate::Column;

/// The options of a sink that pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alerting {
    /// Where each Alertmanager takes alerts. There is at least one, and each may hold a secret.
    pub urls: Vec<String>,
    /// The columns that tell one alert from another. The rest are annotations.
    pub label_columns: Vec<String>,
    /// The names and values of the labels that all its alerts have.
    pub fixed_labels: Vec<(String, String)>,
    /// How long a row must stay before its alert fires.
    pub for_ms: i64,
    /// How long it must then stay away before the alert is resolved.
    pub keep_firing_for_ms: i64,
}

impl Alerting {
    /// What is wrong, if a label's column is not among `columns`.
    pub fn missing_label(&self, columns: &[Column]) -> Option<String> {
        let is_missing = |name: &&String| columns.iter().all(|it| it.name != **name);
        let name = self.label_columns.iter().find(is_missing)?;
        Some(format!("the view has no column \"{name}\" for a label"))
    }
}

/// `name` as Prometheus and Alertmanager accept it, for a label or a metric.
pub fn label_name(name: &str) -> String {
    let plain = name.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
    // Prometheus reserves the names that start with two underscores.
    match plain.starts_with(|it: char| it.is_ascii_digit()) || plain.starts_with("__") {
        true => format!("x{plain}"),
        false => plain,
    }
}

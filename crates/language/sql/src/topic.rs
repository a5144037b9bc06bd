//! The options that make a stream read a Kafka topic, and the two relations that come with it.

use sqlparser::ast;

use crate::{ChangeFormat, SqlError, Stream, Topic};

/// The options `kafka_topic` and `kafka_brokers` of CREATE STREAM.
#[derive(Default)]
pub(crate) struct TopicOptions {
    name: Option<String>,
    brokers: Option<String>,
    format: Option<ChangeFormat>,
}

impl TopicOptions {
    /// Takes these options out of a WITH list.
    pub fn take(options: &mut Vec<ast::SqlOption>) -> Result<Self, SqlError> {
        let taken = Self {
            name: take_text(options, "kafka_topic", "._-")?,
            brokers: take_text(options, "kafka_brokers", "._-:,[] ")?,
            format: None,
        };
        if taken.name.is_none() && taken.brokers.is_some() {
            return Err(SqlError::new("22023", "kafka_brokers needs kafka_topic"));
        }
        Ok(taken)
    }

    /// The same for a table, which also takes `format`.
    pub fn take_for_table(options: &mut Vec<ast::SqlOption>) -> Result<Self, SqlError> {
        let taken = Self::take(options)?;
        let invalid = |message| Err(SqlError::new("22023", message));
        let format = take_text(options, "format", "_-")?.map(|it| it.to_lowercase());
        let format = match format.as_deref() {
            None => None,
            Some(_) if !taken.is_given() => return invalid("format needs kafka_topic"),
            Some("debezium") => Some(ChangeFormat::Debezium),
            Some("upsert") => Some(ChangeFormat::Upsert),
            Some(_) => return invalid("format must be 'debezium' or 'upsert'"),
        };
        Ok(Self { format, ..taken })
    }

    pub fn is_given(&self) -> bool {
        self.name.is_some()
    }

    /// The topic, if there is one. Its companions take the ids after `last_id`.
    pub fn topic_after(self, last_id: u64) -> Option<Topic> {
        Some(Topic {
            name: self.name?,
            brokers: self.brokers,
            rejects: last_id + 1,
            format: self.format,
        })
    }
}

/// Removes the option `key`, whose text may hold letters, digits and `punctuation`.
fn take_text(
    options: &mut Vec<ast::SqlOption>,
    key: &str,
    punctuation: &str,
) -> Result<Option<String>, SqlError> {
    let found = options.iter().enumerate().find_map(|(place, option)| {
        let ast::SqlOption::KeyValue { key: name, value } = option else {
            return None;
        };
        (crate::syntax::name(name) == key).then_some((place, value))
    });
    let Some((place, value)) = found else {
        return Ok(None);
    };
    let is_allowed = |c: char| c.is_ascii_alphanumeric() || punctuation.contains(c);
    let text = match value {
        ast::Expr::Value(value) => value.value.clone().into_string(),
        _ => None,
    };
    let text = text.filter(|text| !text.is_empty() && text.chars().all(is_allowed));
    let invalid = || format!("{key} must be a text of letters, digits and \"{punctuation}\"");
    let text = text.ok_or_else(|| SqlError::new("22023", invalid()))?;
    options.remove(place);
    Ok(Some(text))
}

/// The names and definitions of the relations that come with `stream`. They say IF NOT EXISTS so
/// that a dump of every definition can be run again.
pub(crate) fn companions(stream: &Stream) -> [(String, String); 2] {
    let retention = |micros| format!(" WITH (retention = '{micros} microseconds')");
    let options = (stream.retention_micros)
        .map(|micros| retention(micros.max(1)))
        .unwrap_or_default();
    let stream = &stream.name;
    let (rejects, rejected) = (format!("{stream}_rejects"), format!("{stream}_rejected"));
    let [from, view] = [&rejects, &rejected].map(|name| name.replace('"', "\"\""));
    let columns =
        "kafka_partition INT, kafka_offset BIGINT, written_at TIMESTAMP, error TEXT, record TEXT";
    [
        (
            rejects,
            format!("CREATE STREAM IF NOT EXISTS \"{from}\" ({columns}){options}"),
        ),
        (
            rejected,
            format!(
                "CREATE MATERIALIZED VIEW IF NOT EXISTS \"{view}\" AS SELECT * FROM \"{from}\""
            ),
        ),
    ]
}

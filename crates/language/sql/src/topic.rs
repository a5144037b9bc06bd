//! The options that make a stream read a Kafka topic, and the two relations that come with it.

use sqlparser::ast;

use crate::spelling::{self, take_choice};
use crate::{
    ChangeFormat, Column, Mapping, Spelling, SqlError, Stream, Topic, TopicEncoding, TopicStart,
};

const ENCODINGS: [(&str, TopicEncoding); 3] = [
    ("json", TopicEncoding::Json),
    ("avro", TopicEncoding::Avro),
    ("protobuf", TopicEncoding::Protobuf),
];
const OF_ANY_TOPIC: [&str; 4] = ["kafka_brokers", "encoding", "schema_registry", "start"];

/// The options of CREATE STREAM or CREATE TABLE that say where its records come from, and how.
#[derive(Default)]
pub(crate) struct TopicOptions {
    pub mapping: Mapping,
    name: Option<String>,
    brokers: Option<String>,
    encoding: TopicEncoding,
    registry: Option<String>,
    starts_at_end: bool,
    format: Option<ChangeFormat>,
    spelling: Spelling,
}

impl TopicOptions {
    /// Takes these options out of a WITH list.
    fn take(options: &mut Vec<ast::SqlOption>, columns: &[Column]) -> Result<Self, SqlError> {
        let mapping = spelling::take_mapping(options, columns)?;
        let name = take_text(options, "kafka_topic", "._-")?;
        let declared =
            (OF_ANY_TOPIC.iter().chain(&spelling::OPTIONS)).find(|it| find(options, it).is_some());
        if let Some(option) = declared.filter(|_| name.is_none()) {
            return Err(SqlError::new(
                "22023",
                format!("{option} needs kafka_topic"),
            ));
        }
        // Without an @, it can hold no password.
        let registry = take_text(options, "schema_registry", "._-:/[]~%")?;
        if registry
            .iter()
            .any(|it| !it.starts_with("http://") && !it.starts_with("https://"))
        {
            return Err(SqlError::new(
                "22023",
                "schema_registry must start with http:// or https://",
            ));
        }
        Ok(Self {
            mapping,
            name,
            brokers: take_text(options, "kafka_brokers", "._-:,[] ")?,
            encoding: take_choice(options, "encoding", &ENCODINGS)?.unwrap_or_default(),
            registry,
            starts_at_end: take_choice(options, "start", &[("earliest", false), ("latest", true)])?
                == Some(true),
            ..Self::default()
        })
    }

    /// The same for a stream of these columns.
    pub fn take_for_stream(
        options: &mut Vec<ast::SqlOption>,
        columns: &[Column],
    ) -> Result<Self, SqlError> {
        let mut taken = Self::take(options, columns)?;
        if taken.is_given() {
            taken.spelling = spelling::take_for_stream(options)?;
        }
        Ok(taken)
    }

    /// The same for a table of these columns, which can also declare how the topic is written.
    pub fn take_for_table(
        options: &mut Vec<ast::SqlOption>,
        columns: &[Column],
    ) -> Result<Self, SqlError> {
        let mut taken = Self::take(options, columns)?;
        (taken.format, taken.spelling) = spelling::take(options)?;
        Ok(taken)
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
            spelling: self.spelling,
            rereads: 0,
            redeclared: 0,
            has_all_origins: true,
            encoding: self.encoding,
            registry: self.registry,
            start: match self.starts_at_end {
                true => TopicStart::Latest,
                false => TopicStart::Earliest,
            },
        })
    }
}

/// Removes the option `key`, whose text may hold letters, digits and `punctuation`.
fn take_text(
    options: &mut Vec<ast::SqlOption>,
    key: &str,
    punctuation: &str,
) -> Result<Option<String>, SqlError> {
    let is_allowed = |c: char| c.is_ascii_alphanumeric() || punctuation.contains(c);
    match take_string(options, key) {
        Ok(text)
            if text
                .iter()
                .all(|it| !it.is_empty() && it.chars().all(is_allowed)) =>
        {
            Ok(text)
        }
        _ => {
            let message = format!("{key} must be a text of letters, digits and \"{punctuation}\"");
            Err(SqlError::new("22023", message))
        }
    }
}

/// Removes the option `key`, which must be a text.
pub(crate) fn take_string(
    options: &mut Vec<ast::SqlOption>,
    key: &str,
) -> Result<Option<String>, SqlError> {
    let Some((place, value)) = find(options, key) else {
        return Ok(None);
    };
    let text = match value {
        ast::Expr::Value(value) => value.value.clone().into_string(),
        _ => None,
    };
    options.remove(place);
    (text.map(Some)).ok_or_else(|| SqlError::new("22023", format!("{key} must be a text")))
}

fn find<'a>(options: &'a [ast::SqlOption], key: &str) -> Option<(usize, &'a ast::Expr)> {
    options.iter().enumerate().find_map(|(place, option)| {
        let ast::SqlOption::KeyValue { key: name, value } = option else {
            return None;
        };
        (crate::syntax::name(name) == key).then_some((place, value))
    })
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

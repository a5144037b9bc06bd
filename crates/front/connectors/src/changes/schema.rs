//! What a schema of Kafka Connect says about the fields of a row.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use serde::Deserialize;
use skewproof_query::{EpochUnit, Stream};

use super::paths::paths_of;
use super::values::Written;

const MAX_PREFIX_BYTES: usize = 200;

/// The fields of a row, by name.
pub type Fields = BTreeMap<String, Field>;

pub struct Field {
    pub written: Written,
    pub is_optional: bool,
    /// Whether all that Debezium may make up for it is [blank](super::values::is_blank), but for its default.
    pub is_made_up_blank: bool,
    /// What Kafka's converter writes in place of its null, unless it is told not to, or what Debezium makes up.
    pub default: Option<serde_json::Value>,
}

/// Parses schemas. It keeps the last, only because every message repeats it.
#[derive(Default)]
pub struct Schemas(RefCell<Option<(String, Rc<Fields>)>>);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Schema {
    field: Option<String>,
    r#type: serde_json::Value,
    name: Option<String>,
    optional: bool,
    default: Option<serde_json::Value>,
    parameters: BTreeMap<String, String>,
    fields: Vec<Schema>,
    items: Option<Box<Schema>>,
}

impl Schemas {
    /// The fields of a row, or of the rows of a change event. A bare value is a field with no name.
    pub fn fields(&self, json: Option<&str>) -> Result<Rc<Fields>, String> {
        let Some(json) = json else {
            return Ok(Rc::default());
        };
        if let Some((_, fields)) = self.0.borrow().as_ref().filter(|it| it.0 == json) {
            return Ok(fields.clone());
        }
        let schema = serde_json::from_str::<Schema>(json);
        let schema = schema.map_err(|_| "expected a schema of Kafka Connect")?;
        let has_op = (schema.fields.iter()).any(|it| it.field.as_deref() == Some("op"));
        let is_row = |it: &&Schema| {
            matches!(it.field.as_deref(), Some("after" | "before")) && !it.fields.is_empty()
        };
        let is_event = has_op || schema.fields.iter().all(|it| is_row(&it));
        let row = schema.fields.iter().rfind(is_row).filter(|_| is_event);
        let mut fields =
            Fields::from([(schema.field.clone().unwrap_or_default(), schema.as_field())]);
        // A stream's paths start at the event, and a table's at the row.
        for part in schema.fields.iter().filter(|_| row.is_some()) {
            part.add_fields(
                &format!("{}.", part.field.as_deref().unwrap_or_default()),
                &mut fields,
            );
        }
        row.unwrap_or(&schema).add_fields("", &mut fields);
        let fields = Rc::new(fields);
        self.0.replace(Some((json.to_owned(), fields.clone())));
        Ok(fields)
    }
}

/// How the field is written that [`by_columns`](super::paths::by_columns) has given this name.
pub fn written(stream: &Stream, fields: &Fields, name: &str) -> Option<Written> {
    described(stream, fields, name).map(|it| it.written)
}

pub fn described<'a>(stream: &Stream, fields: &'a Fields, name: &str) -> Option<&'a Field> {
    if fields.is_empty() {
        return None;
    }
    let column = stream.columns.iter().position(|it| it.name == name);
    let paths = column.map(|at| paths_of(stream, at)).unwrap_or_default();
    if paths.is_empty() {
        return fields.get(name);
    }
    paths.iter().map(|it| it.join(".")).find_map(|path| {
        let folded = || {
            fields
                .iter()
                .find(|it| it.0.to_lowercase() == path.to_lowercase())
        };
        fields.get(&path).or_else(|| Some(folded()?.1))
    })
}

impl Schema {
    /// Nested fields get their names joined by dots.
    fn add_fields(&self, prefix: &str, fields: &mut Fields) {
        for it in &self.fields {
            let name = format!("{prefix}{}", it.field.as_deref().unwrap_or_default());
            if name.len() < MAX_PREFIX_BYTES {
                it.add_fields(&format!("{name}."), fields);
            }
            fields.insert(name, it.as_field());
        }
    }

    /// The last part of its name, if that is one of Debezium's or of Kafka Connect's.
    fn logical_name(&self) -> Option<&str> {
        let name = self.name.as_deref()?;
        let is_known = name.starts_with("io.debezium.") || name.starts_with("org.apache.kafka.");
        name.rsplit('.').next().filter(|_| is_known)
    }

    fn as_field(&self) -> Field {
        Field {
            written: self.written(),
            is_optional: self.optional,
            is_made_up_blank: self.name.is_none() || self.logical_name() == Some("Uuid"),
            default: self.default.clone(),
        }
    }

    fn written(&self) -> Written {
        let scale = self.parameters.get("scale").and_then(|it| it.parse().ok());
        match (self.logical_name(), scale) {
            (Some("Date"), _) => Written::Days,
            (Some("Timestamp"), _) => Written::Time(EpochUnit::Milliseconds),
            (Some("MicroTimestamp"), _) => Written::Time(EpochUnit::Microseconds),
            (Some("NanoTimestamp"), _) => Written::Time(EpochUnit::Nanoseconds),
            (Some("Time"), _) => Written::TimeOfDay(EpochUnit::Milliseconds),
            (Some("MicroTime"), _) => Written::TimeOfDay(EpochUnit::Microseconds),
            (Some("NanoTime"), _) => Written::TimeOfDay(EpochUnit::Nanoseconds),
            (Some("MicroDuration"), _) => Written::Duration,
            (Some("Bits"), _) => Written::Bits {
                may_be_large: (self
                    .parameters
                    .get("length")
                    .and_then(|it| it.parse::<u8>().ok()))
                .is_none(),
            },
            (Some("Decimal"), Some(scale)) => Written::Decimal(scale),
            (Some("VariableScaleDecimal"), _) => Written::VariableDecimal,
            (Some("Json"), _) => Written::Document,
            _ if self.r#type == "array" => Written::Array {
                has_texts: self.items.as_ref().is_some_and(|it| it.r#type == "string"),
            },
            _ if self.r#type == "float" => Written::Single,
            _ if self.r#type == "bytes" => Written::Bytes,
            _ => Written::Plainly,
        }
    }
}

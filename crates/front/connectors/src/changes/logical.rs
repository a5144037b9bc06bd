//! Kafka Connect's logical types, which write dates and times as integers, and decimals in base 64.
//!
//! A message's schema says which type each field has. Without a schema, a Debezium event is read
//! as Debezium's defaults for PostgreSQL write it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use num_bigint::BigInt;
use serde::Deserialize;
use skewproof_query::{Type, Value};

/// No decimal that a column can hold takes more, unless it has thousands of trailing zeros.
const MAX_DECIMAL_BYTES: usize = 1024;

/// How a field is written.
#[derive(Clone, Copy)]
pub enum Logical {
    /// Days since 1970.
    Days,
    /// A time since 1970, in units of this many nanoseconds.
    Time(i64),
    /// A time with no schema, which may be microseconds since 1970 or, for a `TIMESTAMP(3)`, milliseconds.
    UnclearTime,
    /// The digits in base 64, with this many after the point.
    Decimal(i32),
    /// An object with a `scale`, and the digits in base 64 as its `value`.
    VariableDecimal,
    /// A string that holds a JSON document.
    Json,
    /// An array. Debezium makes each element null if it has several dimensions.
    Array {
        /// Whether its schema or its elements show that Debezium sends null for a large one that did not change.
        lacks_placeholder: bool,
    },
    /// A string with no schema, which reads as one number in digits and as another in base 64.
    UnclearDecimal,
}

/// The fields of a row that have logical types, by name.
pub type LogicalTypes = BTreeMap<String, Logical>;

/// Remembers the last schema, since every message repeats it.
#[derive(Default)]
pub struct Schemas(Option<(String, LogicalTypes)>);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Schema {
    field: Option<String>,
    r#type: serde_json::Value,
    name: Option<String>,
    parameters: BTreeMap<String, String>,
    fields: Vec<Schema>,
    items: Option<Box<Schema>>,
}

#[derive(Deserialize)]
struct VariableDecimal {
    scale: i32,
    value: String,
}

impl Schemas {
    /// The types in the schema of a row, or of a change event that holds rows.
    pub fn types(&mut self, json: Option<&str>) -> Result<Option<&LogicalTypes>, String> {
        let Some(json) = json else { return Ok(None) };
        if self.0.as_ref().is_none_or(|(known, _)| known != json) {
            let schema = serde_json::from_str::<Schema>(json);
            let schema = schema.map_err(|_| "expected a schema of Kafka Connect")?;
            let is_row =
                |it: &&Schema| it.field.as_deref() == Some("after") && !it.fields.is_empty();
            let row = schema.fields.iter().find(is_row).unwrap_or(&schema);
            let types = (row.fields.iter()).filter_map(|it| it.field.clone().zip(it.logical()));
            self.0 = Some((json.to_owned(), types.collect()));
        }
        Ok(self.0.as_ref().map(|(_, types)| types))
    }
}

impl Schema {
    /// Whether Debezium has a placeholder for an array of these.
    fn has_placeholder(&self) -> bool {
        let name = self.name.as_deref().and_then(|it| it.rsplit('.').next());
        matches!(
            self.r#type.as_str(),
            Some("string" | "bytes" | "int32" | "int64")
        ) && matches!(name, None | Some("Date" | "Json" | "Uuid"))
    }

    fn logical(&self) -> Option<Logical> {
        if self.r#type == "array" {
            let lacks_placeholder = !self.items.as_deref().is_some_and(Self::has_placeholder);
            return Some(Logical::Array { lacks_placeholder });
        }
        let name = self.name.as_deref()?;
        let known = name.starts_with("io.debezium.") || name.starts_with("org.apache.kafka.");
        Some(match name.rsplit('.').next().filter(|_| known)? {
            "Date" => Logical::Days,
            "Timestamp" => Logical::Time(1_000_000),
            "MicroTimestamp" => Logical::Time(1000),
            "NanoTimestamp" => Logical::Time(1),
            "Decimal" => Logical::Decimal(self.parameters.get("scale")?.parse().ok()?),
            "VariableScaleDecimal" => Logical::VariableDecimal,
            "Json" => Logical::Json,
            _ => return None,
        })
    }
}

/// The type that Debezium's defaults give this value of a column, if it is a logical one.
pub fn assumed(ty: Type, json: &str) -> Option<Logical> {
    let is_integer = json.parse::<i64>().is_ok();
    match ty {
        Type::Date if is_integer => Some(Logical::Days),
        Type::Timestamp | Type::TimestampTz if json.parse().is_ok_and(may_be_millis) => {
            Some(Logical::UnclearTime)
        }
        Type::Timestamp | Type::TimestampTz if is_integer => Some(Logical::Time(1000)),
        Type::Jsonb if json.starts_with('"') => Some(Logical::Json),
        Type::Jsonb if json.starts_with('[') => Some(Logical::Array {
            lacks_placeholder: !may_have_placeholder(json),
        }),
        Type::Decimal { .. } | Type::Numeric | Type::Double if json.starts_with('{') => {
            Some(Logical::VariableDecimal)
        }
        Type::Decimal { scale, .. } => {
            let text = serde_json::from_str::<String>(json).ok()?;
            digits(&text).map(|_| Logical::Decimal(scale.into()))
        }
        _ if ty.is_number() && is_base_64(json) && is_quoted_number(json) => {
            Some(Logical::UnclearDecimal)
        }
        _ => None,
    }
}

/// Debezium has placeholders for the commonest arrays of strings and of integers, and for no others.
fn may_have_placeholder(array: &str) -> bool {
    let elements = serde_json::from_str::<Vec<serde_json::Value>>(array).unwrap_or_default();
    (elements.iter()).all(|it| it.is_string() || it.is_i64() || it.is_null())
}

pub fn is_base_64(json: &str) -> bool {
    serde_json::from_str::<&str>(json).is_ok_and(|text| digits(text).is_some())
}

pub fn is_quoted_number(json: &str) -> bool {
    let is_number =
        |text: &str| text.contains(|it: char| it.is_ascii_digit()) && text.parse::<f64>().is_ok();
    serde_json::from_str::<&str>(json).is_ok_and(is_number)
}

/// As milliseconds, these reach the first day after the year 9999. As microseconds, they lie between
/// December 1961 and January 1978.
fn may_be_millis(time: i64) -> bool {
    (1..253_402_387_200_000).contains(&time.unsigned_abs())
}

impl Logical {
    pub fn lacks_placeholder(self) -> bool {
        matches!(self, Self::Array { lacks_placeholder } if lacks_placeholder)
    }

    /// The JSON that a column of type `ty` takes for this value.
    pub fn to_json(self, json: &str, ty: Type) -> Option<Cow<'_, str>> {
        let quoted = |value: Value| Some(format!("\"{value}\"").into());
        let decimal = |text: &str, scale: i32| {
            Some(format!("{}e{}", digits(text)?, scale.checked_neg()?).into())
        };
        match self {
            Self::Days | Self::Time(_) if matches!(ty, Type::Int | Type::BigInt) => {
                Some(json.into())
            }
            Self::Json if ty != Type::Jsonb => Some(json.into()),
            Self::Json => {
                let document = serde_json::from_str::<String>(json).ok()?;
                let document = Value::parse(&document, ty).ok()?.to_string();
                // A record has no way to tell JSON's null from NULL.
                (document != "null").then(|| document.into())
            }
            Self::Array { .. } => {
                let nulls = serde_json::from_str::<Vec<()>>(json);
                (!nulls.is_ok_and(|it| !it.is_empty())).then(|| json.into())
            }
            Self::UnclearTime | Self::UnclearDecimal => None,
            Self::Days => quoted(Value::Date(json.parse().ok()?)),
            Self::Time(unit) => {
                let nanos = i128::from(json.parse::<i64>().ok()?) * i128::from(unit);
                let micros = i64::try_from(nanos / 1000)
                    .ok()
                    .filter(|_| nanos % 1000 == 0)?;
                quoted(Value::Timestamp(micros))
            }
            Self::Decimal(_) if !json.starts_with('"') => Some(json.into()),
            Self::Decimal(scale) => decimal(&serde_json::from_str::<String>(json).ok()?, scale),
            Self::VariableDecimal => {
                let VariableDecimal { scale, value } = serde_json::from_str(json).ok()?;
                decimal(&value, scale)
            }
        }
    }
}

fn digits(base64: &str) -> Option<BigInt> {
    let bytes = BASE64_STANDARD.decode(base64).ok()?;
    let is_plausible = (1..=MAX_DECIMAL_BYTES).contains(&bytes.len());
    is_plausible.then(|| BigInt::from_signed_bytes_be(&bytes))
}

impl fmt::Display for Logical {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Days => "a number of days",
            Self::Json => "a string that holds JSON other than null",
            Self::UnclearTime => {
                "a time, since only a schema would say whether it is in milliseconds"
            }
            Self::Array { .. } => {
                "an array, since Debezium sends nulls for one of several dimensions"
            }
            Self::UnclearDecimal => {
                "a number, since only a schema would say whether it is a decimal in base 64"
            }
            Self::Time(_) => "a whole number of microseconds",
            Self::Decimal(_) | Self::VariableDecimal => "a decimal in base 64",
        })
    }
}

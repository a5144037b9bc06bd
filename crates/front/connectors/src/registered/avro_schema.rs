//! An Avro schema, reduced to what reading needs.
//!
//! Debezium says that a `long` is a time only in the attribute `connect.name`, which Avro's own library drops.

use std::collections::BTreeMap;

use serde_json::Value;

use super::registry::Sources;

/// A type. Types refer to others by their places in [`Schema::types`].
pub enum Type {
    Null,
    Boolean,
    Integer,
    Float,
    Double,
    Text,
    /// With its size, if that is fixed.
    Bytes(Option<usize>),
    /// The same, and its scale.
    Decimal(Option<usize>, i64),
    Uuid,
    Date,
    /// So many of its units make a second.
    Time(i64),
    Enum(Vec<String>),
    Array(usize),
    Map(usize),
    Union(Vec<usize>),
    Record(Vec<Field>),
}

pub struct Field {
    pub name: String,
    /// Its name as JSON has it, with its colon.
    pub label: String,
    pub ty: usize,
    /// Null if it has none.
    pub default: Value,
}

/// The `connect.name` and `connect.parameters` of the types that have them, by their places.
pub type Attributes = BTreeMap<usize, (String, BTreeMap<String, String>)>;

pub struct Schema {
    pub types: Vec<Type>,
    pub root: usize,
    pub attributes: Attributes,
}

#[derive(Default)]
struct Parser {
    types: Vec<Option<Type>>,
    names: BTreeMap<String, usize>,
    attributes: Attributes,
}

impl Schema {
    pub fn parse(sources: &Sources) -> Result<Self, String> {
        let (mut parser, mut root) = (Parser::default(), 0);
        for text in sources
            .references
            .iter()
            .map(|it| &it.1)
            .chain([&sources.text])
        {
            let json = serde_json::from_str(text).ok();
            root = json
                .and_then(|it| parser.parse(&it, ""))
                .ok_or("that is not valid Avro")?;
        }
        if let Some((name, _)) = parser.names.iter().find(|it| parser.types[*it.1].is_none()) {
            return Err(format!("that does not define the type {name}"));
        }
        let types = parser.types.into_iter().flatten().collect();
        Ok(Self {
            types,
            root,
            attributes: parser.attributes,
        })
    }
}

impl Parser {
    fn add(&mut self, ty: Option<Type>) -> usize {
        self.types.push(ty);
        self.types.len() - 1
    }

    /// The place of a named type, which may be defined later, and its full name.
    fn named(&mut self, name: &str, namespace: &str) -> (usize, String) {
        let name = match name.contains('.') || namespace.is_empty() {
            true => name.trim_start_matches('.').to_owned(),
            false => format!("{namespace}.{name}"),
        };
        let at = self
            .names
            .get(&name)
            .copied()
            .unwrap_or_else(|| self.add(None));
        self.names.insert(name.clone(), at);
        (at, name)
    }

    fn parse(&mut self, json: &Value, namespace: &str) -> Option<usize> {
        let at = self.parse_type(json, namespace)?;
        if let Some(name) = json["connect.name"].as_str() {
            let parameters = serde_json::from_value(json["connect.parameters"].clone());
            (self.attributes).insert(at, (name.into(), parameters.unwrap_or_default()));
        }
        Some(at)
    }

    fn parse_type(&mut self, json: &Value, namespace: &str) -> Option<usize> {
        let kind = json.get("type").unwrap_or(json);
        let ty = match kind {
            Value::Array(all) => Type::Union(
                all.iter()
                    .map(|it| self.parse(it, namespace))
                    .collect::<Option<_>>()?,
            ),
            Value::Object(_) if json.get("type").is_some() => return self.parse(kind, namespace),
            _ => match kind.as_str()? {
                "null" => Type::Null,
                "boolean" => Type::Boolean,
                "int" | "long" => integer(json),
                "float" => Type::Float,
                "double" => Type::Double,
                "string" => Type::Text,
                "bytes" => bytes(json, None),
                "array" => Type::Array(self.parse(&json["items"], namespace)?),
                "map" => Type::Map(self.parse(&json["values"], namespace)?),
                kind @ ("record" | "error" | "enum" | "fixed") if json.is_object() => {
                    return self.define(kind, json, namespace);
                }
                // Java also finds a type of no namespace from within one.
                name => match self
                    .names
                    .get(&format!("{namespace}.{name}"))
                    .or(self.names.get(name))
                {
                    Some(at) => return Some(*at),
                    None => return Some(self.named(name, namespace).0),
                },
            },
        };
        Some(self.add(Some(ty)))
    }

    fn define(&mut self, kind: &str, json: &Value, namespace: &str) -> Option<usize> {
        let namespace = json["namespace"].as_str().unwrap_or(namespace);
        let (at, name) = self.named(json["name"].as_str()?, namespace);
        let namespace = name.rsplit_once('.').map_or("", |it| it.0);
        self.types[at] = Some(match kind {
            "enum" => Type::Enum(serde_json::from_value(json["symbols"].clone()).ok()?),
            "fixed" => bytes(json, Some(json["size"].as_u64()?.try_into().ok()?)),
            _ => {
                let field = |it: &Value| {
                    let name = it.get("name").filter(|it| it.is_string())?;
                    Some(Field {
                        name: name.as_str()?.into(),
                        label: format!("{name}:"),
                        ty: self.parse(&it["type"], namespace)?,
                        default: it["default"].clone(),
                    })
                };
                Type::Record(
                    json["fields"]
                        .as_array()?
                        .iter()
                        .map(field)
                        .collect::<Option<_>>()?,
                )
            }
        });
        Some(at)
    }
}

fn integer(json: &Value) -> Type {
    match json["logicalType"]
        .as_str()
        .or(json["connect.name"].as_str())
        .unwrap_or_default()
    {
        "date" | "io.debezium.time.Date" => Type::Date,
        "timestamp-millis" | "local-timestamp-millis" | "io.debezium.time.Timestamp" => {
            Type::Time(1000)
        }
        "timestamp-micros" | "local-timestamp-micros" | "io.debezium.time.MicroTimestamp" => {
            Type::Time(1_000_000)
        }
        "timestamp-nanos" | "local-timestamp-nanos" | "io.debezium.time.NanoTimestamp" => {
            Type::Time(1_000_000_000)
        }
        _ => Type::Integer,
    }
}

fn bytes(json: &Value, size: Option<usize>) -> Type {
    match json["logicalType"].as_str() {
        Some("decimal") if let Some(scale) = json.get("scale").map_or(Some(0), Value::as_i64) => {
            Type::Decimal(size, scale)
        }
        Some("uuid") if size == Some(16) => Type::Uuid,
        _ => Type::Bytes(size),
    }
}

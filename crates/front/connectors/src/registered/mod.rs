//! Turns Avro and Protobuf into JSON, by the schemas in a registry.
//!
//! Everything after that is as for a topic of JSON. Each message is read by the schema that it was written
//! with, so a producer may add or drop fields at any time. A message that can never be read is a bad
//! record. A registry that does not answer is a failure of the copier, which saves nothing and tries again.

mod avro;
mod avro_schema;
mod contexts;
mod described;
mod json;
mod known_files;
mod protobuf;
mod registry;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use skewproof_query::{MessageKey, Topic, contain};
use tokio::runtime::Handle;

pub use self::json::BEYOND_THE_CALENDAR;
pub use self::registry::RegistrySettings;
use self::registry::{Registry, Sources};
use self::waits::Waits;

/// A new schema may reach one server of a registry this much later than another.
const NEW_SCHEMA_WAIT: Duration = Duration::from_secs(3);
const MOST_SCHEMAS: usize = 4096;
/// How a transcoded key starts. The envelope says that a text's quotes are JSON's.
pub const KEY_ENVELOPE: &[u8] = br#"{"schema":null,"payload":"#;

/// What a value's schema says that its JSON does not.
#[derive(Clone, Default)]
pub struct Hints {
    /// A schema of Kafka Connect's that [describes](described) it.
    pub schema: Option<Arc<str>>,
    /// Whether it is an event in Protobuf whose row has 0, `''` or false in place of NULL.
    pub hides_nulls: bool,
}

/// A value's JSON, or why it has none.
type Transcoded = Result<(Vec<u8>, Hints), String>;

enum Schema {
    /// With its description.
    Avro(avro_schema::Schema, Option<Arc<str>>),
    Protobuf(protobuf::Schema),
    Unusable(String),
    /// The registry said at this time that it has none.
    Missing(Instant),
}

/// Each context of a registry has its own numbers, and a topic's keys and values may be in different ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Key,
    Value,
}

pub struct Transcoder {
    topic: String,
    registry: Registry,
    runtime: Handle,
    schemas: BTreeMap<(Part, u32), Schema>,
    /// The schema that the registry has last failed to give.
    awaited: Option<(Part, u32)>,
    waits: Waits,
}

impl Transcoder {
    pub fn new(
        topic: &Topic,
        settings: Option<&RegistrySettings>,
        runtime: Handle,
    ) -> Result<Self> {
        Ok(Self {
            registry: Registry::new(topic.registry.as_deref(), settings)?,
            runtime,
            topic: topic.name.clone(),
            schemas: BTreeMap::new(),
            awaited: None,
            waits: Waits::new(topic.spelling.message_key == Some(MessageKey::Other)),
        })
    }

    /// Forgets its schemas, and fails if the registry still does.
    pub fn restart(&mut self) -> Result<()> {
        self.schemas.clear();
        self.awaited
            .map_or(Ok(()), |(part, id)| self.fetch(part, id))
    }

    pub fn value(&mut self, bytes: &[u8]) -> Result<Transcoded> {
        self.read(Part::Value, bytes)
    }

    fn read(&mut self, part: Part, bytes: &[u8]) -> Result<Transcoded> {
        let [0, a @ ..0x80, b, c, d, datum @ ..] = bytes else {
            return Ok(Err(
                "expected a zero and a schema's number first, as a registry's serializer writes"
                    .into(),
            ));
        };
        let id = u32::from_be_bytes([*a, *b, *c, *d]);
        let is_old =
            |it: &Schema| matches!(it, Schema::Missing(at) if at.elapsed() > NEW_SCHEMA_WAIT);
        if self.schemas.get(&(part, id)).is_none_or(is_old) {
            self.fetch(part, id)?;
        }
        let mut json = Vec::with_capacity(128 + 2 * datum.len());
        let mut hints = Hints::default();
        let written = match &self.schemas[&(part, id)] {
            Schema::Avro(schema, described) => {
                hints.schema.clone_from(described);
                avro::write(schema, datum, &mut json).map_err(String::from)
            }
            Schema::Protobuf(schema) => {
                (schema.write(datum, &mut json)).map(|it| hints.hides_nulls = it)
            }
            Schema::Unusable(why) => Err(why.clone()),
            Schema::Missing(_) => Err("the registry has no such schema".into()),
        };
        Ok(written
            .map(|()| (json, hints))
            .map_err(|why| format!("cannot read it by schema {id}: {why}")))
    }

    /// A key's JSON, unless another serializer wrote it.
    pub fn key(&mut self, bytes: &[u8]) -> Result<Option<Vec<u8>>> {
        let wrap = |(json, _): (Vec<u8>, Hints)| [KEY_ENVELOPE, &json[..], b"}"].concat();
        Ok(self.read(Part::Key, bytes)?.ok().map(wrap))
    }

    fn fetch(&mut self, part: Part, id: u32) -> Result<()> {
        self.awaited = Some((part, id));
        let subject = match part {
            Part::Key => format!("{}-key", self.topic),
            Part::Value => format!("{}-value", self.topic),
        };
        let mut sources = self.runtime.block_on(self.registry.sources(id, &subject))?;
        if sources.is_none() && self.waits.is_allowed(part, id, Instant::now()) {
            std::thread::sleep(NEW_SCHEMA_WAIT);
            sources = self.runtime.block_on(self.registry.sources(id, &subject))?;
            if sources.is_none() {
                self.waits.note_vain(part, id, Instant::now());
            }
        }
        if sources.is_some() {
            self.waits.note_found(part);
        }
        if self.schemas.len() >= MOST_SCHEMAS {
            self.schemas.clear();
        }
        self.schemas.insert(
            (part, id),
            sources.map_or(Schema::Missing(Instant::now()), compile),
        );
        self.awaited = None;
        Ok(())
    }
}

fn compile(sources: Sources) -> Schema {
    let compiled = contain(|| {
        Ok(match sources.kind.as_str() {
            "AVRO" => avro_schema::Schema::parse(&sources).map(|schema| {
                let described = described::describe(&schema).map(Arc::from);
                Schema::Avro(schema, described)
            }),
            "PROTOBUF" => protobuf::Schema::compile(sources).map(Schema::Protobuf),
            other => Err(format!("its type is {other}; say encoding = 'json'")),
        })
    });
    compiled
        .unwrap_or_else(|it| Err(it.message))
        .unwrap_or_else(Schema::Unusable)
}

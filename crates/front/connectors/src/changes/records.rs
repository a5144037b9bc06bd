//! Finds the records in a message of a stream's topic.
//!
//! Most messages are one plain object, and are not parsed here.

use std::borrow::Cow;

use serde_json::value::RawValue;
use skewproof_http::COLUMN_MARK;
use skewproof_query::{Column, Stream, TopicEncoding, Type};

use super::envelopes::{Object, is_struct, object, position, without_prefix, wrapped};
use super::paths::{self, by_columns};
use super::schema::{Fields, Schemas, written};
use super::values::{Reader, Writer, Written};
use crate::message::RECORD_BITS;
use crate::registered::BEYOND_THE_CALENDAR;

const MAX_RECORDS: usize = 1 << RECORD_BITS;
const RECORD_OR_ENVELOPE: &str = "the value may be a record, or Kafka Connect's envelope around one; make \
    the stream with envelope = 'none' or envelope = 'connect'";

/// Reads the messages for a stream.
#[derive(Default)]
pub struct Records(Schemas);

impl Records {
    /// The JSON of each of a value's records. What is malformed is left for the decoder to name.
    pub fn read<'a>(&self, stream: &Stream, value: &'a [u8]) -> Result<Vec<Cow<'a, [u8]>>, String> {
        let value = without_prefix(value);
        let objects = several(value).unwrap_or_else(|| vec![value]);
        if objects.len() > MAX_RECORDS {
            return Err(format!(
                "expected at most {MAX_RECORDS} records, found more"
            ));
        }
        objects
            .into_iter()
            .map(|it| self.record(stream, it))
            .collect()
    }

    /// The JSON of a transcoded value's record, if its `schema` says that a string holds a document for a column.
    pub fn with_documents(
        &self,
        stream: &Stream,
        value: &[u8],
        schema: &str,
    ) -> Option<Result<String, String>> {
        let fields = self.0.fields(Some(schema)).ok()?;
        let takes_document = |it: &Column| {
            it.ty == Type::Jsonb && written(stream, &fields, &it.name) == Some(Written::Document)
        };
        let row = stream
            .columns
            .iter()
            .any(takes_document)
            .then(|| object(value))??;
        Some(convert(stream, row, &fields))
    }

    fn record<'a>(&self, stream: &Stream, json: &'a [u8]) -> Result<Cow<'a, [u8]>, String> {
        let first_name = json
            .trim_ascii_start()
            .get(1..)
            .unwrap_or_default()
            .trim_ascii_start();
        let is_enveloped = stream
            .topic
            .as_ref()
            .and_then(|it| it.spelling.is_enveloped);
        let may_be_wrapped = (first_name.starts_with(b"\"schema\"")
            || first_name.starts_with(b"\"payload\""))
            && is_enveloped != Some(false);
        let is_unusual =
            may_be_wrapped || may_have_former_name(stream, json) || has_endless_time(stream, json);
        let Some(mut row) = is_unusual.then(|| object(json)).flatten() else {
            return Ok(json.into());
        };
        let mut schema = None;
        if let Some((its_schema, payload)) = wrapped(&row).filter(|_| may_be_wrapped)
            && (is_enveloped.is_some() || is_envelope(stream, its_schema, payload)?)
        {
            row = object(payload.as_bytes()).ok_or("expected an object as the payload")?;
            schema = its_schema;
        }
        Ok(convert(stream, row, &*self.0.fields(schema)?)?
            .into_bytes()
            .into())
    }
}

/// The decoder would take its stand-in for a text.
fn has_endless_time(stream: &Stream, json: &[u8]) -> bool {
    (stream.topic.as_ref()).is_some_and(|it| it.encoding != TopicEncoding::Json)
        && str::from_utf8(json).is_ok_and(|it| it.contains(BEYOND_THE_CALENDAR))
}

fn may_have_former_name(stream: &Stream, json: &[u8]) -> bool {
    stream.past.renamed.iter().any(|(_, name)| {
        // Any other byte may be escaped, or be in another case.
        let is_plain = |it: &&u8| it.is_ascii_alphanumeric() || **it == b'_';
        let start = &name.as_bytes()[..name.as_bytes().iter().take_while(is_plain).count()];
        (json.windows(start.len() + 1))
            .any(|it| it[0] == b'"' && it[1..].eq_ignore_ascii_case(start))
    })
}

/// Whether an object with just these two fields is an envelope, and not itself a record of the stream.
fn is_envelope(stream: &Stream, schema: Option<&str>, payload: &str) -> Result<bool, String> {
    let has = |name: &str| position(&stream.columns, name).is_some();
    let own = ["schema", "payload"]
        .into_iter()
        .filter(|it| has(it))
        .count();
    if own == 0 {
        return Ok(true);
    }
    let fills_a_column = object(payload.as_bytes()).is_some_and(|it| it.keys().any(|it| has(it)));
    match (
        fills_a_column,
        schema.is_some_and(is_struct) && own < stream.columns.len(),
    ) {
        (false, _) => Ok(false),
        (true, true) => Ok(true),
        (true, false) => Err(RECORD_OR_ENVELOPE.into()),
    }
}

/// The objects of a value that has more than one, on lines of their own.
fn several(value: &[u8]) -> Option<Vec<&[u8]>> {
    if !value.trim_ascii().contains(&b'\n') {
        return None;
    }
    let objects = serde_json::Deserializer::from_slice(value).into_iter::<&RawValue>();
    let objects = objects.take(MAX_RECORDS + 1);
    Option::<Vec<_>>::from_iter(objects.map(|it| Some(it.ok()?.get().as_bytes())))
        .filter(|it| it.len() > 1)
}

fn convert(stream: &Stream, row: Object, fields: &Fields) -> Result<String, String> {
    paths::check(stream, &row)?;
    let (reader, mut converted) = (Reader::new(stream, Writer::Plain), Vec::new());
    for (name, json) in by_columns(stream, row) {
        if let Some(at) = position(&stream.columns, &name) {
            let marked = format!("{COLUMN_MARK}{}", stream.columns[at].name);
            let json = reader.read(at, json.get(), written(stream, fields, &name))?;
            converted.push(format!("{}:{json}", serde_json::Value::from(marked)));
        }
    }
    Ok(format!("{{{}}}", converted.join(",")))
}

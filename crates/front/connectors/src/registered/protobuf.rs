//! Writes one Protobuf message as JSON.
//!
//! Fields have their names from the schema. One that the message leaves out is null if Protobuf can tell
//! that it is absent, and otherwise its default, since a producer does not write zeros.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use chrono::NaiveDate;
use prost_reflect::prost::Message;
use prost_reflect::prost_types::FileDescriptorProto;
use prost_reflect::{
    DynamicMessage, FieldDescriptor, FileDescriptor, MapKey, MessageDescriptor, ReflectMessage,
    SerializeOptions, Value,
};
use protox::file::{File, FileResolver, GoogleFileResolver};

use super::avro::zigzag;
use super::json;
use super::known_files::KNOWN_FILES;
use super::registry::Sources;
use crate::message::MAX_MESSAGE_BYTES;

const MAIN: &str = "registered-schema.proto";

const TWO_TYPES: &str = "its type is nested after a map, where serializers number types differently, and it \
    fits two of them; declare that type at the top of its file";

pub struct Schema {
    file: FileDescriptor,
    /// Whether its text leaves out the types of its maps' entries.
    hides_entries: bool,
}

/// By name, each as source or as a descriptor in base 64.
struct Files(BTreeMap<String, String>);

impl FileResolver for Files {
    fn open_file(&self, name: &str) -> Result<File, protox::Error> {
        if let Some(text) = self.0.get(name) {
            let bytes = BASE64_STANDARD.decode(text).ok();
            return match bytes.and_then(|it| FileDescriptorProto::decode(&it[..]).ok()) {
                None => File::from_source(name, text),
                Some(file) => Ok(File::from_file_descriptor_proto(FileDescriptorProto {
                    name: Some(name.into()),
                    ..file
                })),
            };
        }
        match KNOWN_FILES.iter().find(|it| it.0 == name) {
            Some((_, package, text)) => File::from_source(
                name,
                &format!("syntax = 'proto3'; package {package}; {text}"),
            ),
            None => GoogleFileResolver::new().open_file(name),
        }
    }
}

impl Schema {
    pub fn compile(mut sources: Sources) -> Result<Self, String> {
        // Kafka Connect's converter uses Confluent's options without importing them.
        if sources.text.contains("(confluent.") && !sources.text.contains("confluent/meta.proto") {
            sources.text += "\nimport 'confluent/meta.proto';";
        }
        let hides_entries = sources.text.contains('<');
        sources.references.push((MAIN.into(), sources.text));
        let files = Files(sources.references.into_iter().collect());
        let mut compiler = protox::Compiler::with_file_resolver(files);
        compiler
            .open_file(MAIN)
            .map_err(|error| error.to_string())?;
        let file = compiler.descriptor_pool().get_file_by_name(MAIN);
        let file = file.ok_or("that is not valid Protobuf")?;
        Ok(Self {
            file,
            hides_entries,
        })
    }

    /// Serializers that work from a descriptor count the types of maps' entries, and those that work from the
    /// text do not. If the two counts lead to different types, the message must fit only one.
    /// Returns whether it [hides nulls](super::Hints::hides_nulls).
    pub fn write(&self, datum: &[u8], out: &mut Vec<u8>) -> Result<bool, String> {
        check_size(datum)?;
        let by_text = self.hides_entries.then(|| self.find_type(datum, false));
        let mut types = Vec::from_iter(
            self.find_type(datum, true)
                .into_iter()
                .chain(by_text.flatten()),
        );
        types.dedup();
        let decode = |(ty, rest)| DynamicMessage::decode(ty, rest).map_err(|it| it.to_string());
        let mut readings = types.into_iter().map(decode);
        let fits = |it: &DynamicMessage| it.unknown_fields().next().is_none();
        let first = readings.next().ok_or("that has no such type of message")?;
        let decoded = match (first, readings.next()) {
            (only, None | Some(Err(_))) | (Err(_), Some(only)) => only?,
            (Ok(one), Some(Ok(other))) => match (fits(&one), fits(&other)) {
                (true, false) => one,
                (false, true) => other,
                _ => return Err(TWO_TYPES.into()),
            },
        };
        message(&decoded, out).map(|()| hides_nulls(&decoded.descriptor()).unwrap_or(false))
    }

    /// Follows the list of indexes that leads to the message's type, and gives what comes after it too.
    /// An empty list means the first type.
    fn find_type<'a>(
        &self,
        mut datum: &'a [u8],
        counts_entries: bool,
    ) -> Option<(MessageDescriptor, &'a [u8])> {
        let mut next = || usize::try_from(zigzag(&mut datum)?).ok();
        let count = next()?;
        let outermost = (self.file.messages()).nth(if count == 0 { 0 } else { next()? })?;
        let is_counted = |it: &MessageDescriptor| counts_entries || !it.is_map_entry();
        let found = (1..count).try_fold(outermost, |outer, _| {
            outer.child_messages().filter(is_counted).nth(next()?)
        })?;
        (!found.is_map_entry()).then_some((found, datum))
    }
}

/// Whether it is an event whose row has no field that could be NULL, other than those that are messages anyway.
fn hides_nulls(event: &MessageDescriptor) -> Option<bool> {
    let row = event
        .get_field_by_name("op")
        .and(event.get_field_by_name("after"))?
        .kind();
    let can_be_null = |field: FieldDescriptor| match field.kind().as_message() {
        Some(it) => it.full_name().starts_with("google.protobuf.") && it.name().ends_with("Value"),
        None => field.supports_presence(),
    };
    Some(!row.as_message()?.fields().any(can_be_null))
}

fn check_size(bytes: &[u8]) -> Result<(), &'static str> {
    (bytes.len() <= MAX_MESSAGE_BYTES)
        .then_some(())
        .ok_or("the value is too large")
}

fn message(message: &DynamicMessage, out: &mut Vec<u8>) -> Result<(), String> {
    check_size(out)?;
    let descriptor = message.descriptor();
    if known_type(descriptor.full_name(), message, out).is_some() {
        return Ok(());
    }
    out.push(b'{');
    for field in descriptor.fields() {
        json::plain(out, field.name());
        out.push(b':');
        let has_default = || field.field_descriptor_proto().default_value.is_some();
        match !field.supports_presence() || message.has_field(&field) || has_default() {
            true => value(&message.get_field(&field), &field, out)?,
            false => out.extend_from_slice(b"null"),
        }
        out.push(b',');
    }
    json::close(out, b'}');
    Ok(())
}

/// Writes a message that stands for one value, if this is one.
fn known_type(name: &str, message: &DynamicMessage, out: &mut Vec<u8>) -> Option<()> {
    let field = |number| message.get_field_by_number(number);
    let small = |number| u32::try_from(field(number)?.as_i32()?).ok();
    match name {
        "google.protobuf.Timestamp" => json::time(out, field(1)?.as_i64()?, small(2)?),
        "google.type.Date" => json::date(
            out,
            NaiveDate::from_ymd_opt(
                field(1)?.as_i32().filter(|it| *it > 0)?,
                small(2)?,
                small(3)?,
            ),
        ),
        "confluent.type.Decimal" => {
            json::decimal(out, field(1)?.as_bytes()?, field(3)?.as_i32()?.into())
        }
        "google.protobuf.BytesValue" => json::bytes(out, field(1)?.as_bytes()?),
        "google.protobuf.DoubleValue" => json::float(out, field(1)?.as_f64()?),
        "google.protobuf.FloatValue" => json::float(out, field(1)?.as_f32()?),
        // An `Any` can hold another without end, so it keeps its bytes.
        _ if name.starts_with("google.protobuf.")
            && (name.ends_with("Value")
                || name.ends_with(".Struct")
                || name.ends_with(".Duration")) =>
        {
            let mut json = serde_json::Serializer::new(Vec::new());
            let options = SerializeOptions::new().stringify_64_bit_integers(false);
            message.serialize_with_options(&mut json, &options).ok()?;
            out.extend(json.into_inner());
        }
        _ => return None,
    }
    Some(())
}

fn value(it: &Value, field: &FieldDescriptor, out: &mut Vec<u8>) -> Result<(), String> {
    match it {
        Value::Bool(it) => json::plain(out, it),
        Value::I32(it) => json::plain(out, it),
        Value::I64(it) => json::plain(out, it),
        Value::U32(it) => json::plain(out, it),
        Value::U64(it) => json::plain(out, it),
        Value::F32(it) => json::float(out, *it),
        Value::F64(it) => json::float(out, *it),
        Value::String(it) => json::plain(out, it),
        Value::Bytes(it) => json::bytes(out, it),
        Value::EnumNumber(number) => {
            match field.kind().as_enum().and_then(|it| it.get_value(*number)) {
                Some(named) => json::plain(out, named.name()),
                None => json::plain(out, number.to_string()),
            }
        }
        Value::Message(inner) => message(inner, out)?,
        Value::List(items) => {
            out.push(b'[');
            for item in items {
                check_size(out)?;
                value(item, field, out)?;
                out.push(b',');
            }
            json::close(out, b']');
        }
        Value::Map(entries) => {
            let field = field
                .kind()
                .as_message()
                .ok_or("a map has no entries")?
                .map_entry_value_field();
            out.push(b'{');
            for (key, item) in entries {
                json::plain(out, key_text(key));
                out.push(b':');
                value(item, &field, out)?;
                out.push(b',');
            }
            json::close(out, b'}');
        }
    }
    Ok(())
}

fn key_text(key: &MapKey) -> String {
    match key {
        MapKey::Bool(it) => it.to_string(),
        MapKey::I32(it) => it.to_string(),
        MapKey::I64(it) => it.to_string(),
        MapKey::U32(it) => it.to_string(),
        MapKey::U64(it) => it.to_string(),
        MapKey::String(it) => it.clone(),
    }
}

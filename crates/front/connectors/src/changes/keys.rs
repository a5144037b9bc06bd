//! Reads a message's key, and compares it with the key of the row in its value.
//!
//! A tombstone has only the message's key, so it finds its row only if the two agree. And Debezium turns
//! an update into a deletion and an insertion only if the message's key changes.

use std::borrow::Cow;

use skewproof_http::decode_objects;
use skewproof_query::{Column, MessageKey, Row, TopicEncoding, Type, Value};

use super::doubts::Identity;
use super::envelopes::{Event, Object, Op, field, object, position, without_prefix, wrapped};
use super::paths::by_columns;
use super::schema::{Fields, described};
use super::values::{Reader, Writer, is_blank, is_json, text};
use super::{Changes, Values, to_json};
use crate::registered::KEY_ENVELOPE;

const IGNORED_KEY: &str = "expected the table's key in the value, since message_key is 'other'";
const UNCLEAR_QUOTES: &str = "the key may be a JSON string, or a text in quotes; say message_key = \
    'json' or message_key = 'text'";
const LONG_OR_JSON: &str = "the key may be a number in eight bytes, or JSON after a registry's prefix; \
    if it is JSON, say message_key = 'json'";
const OTHER_ROW: &str = "the message's key names another row than its value, so a tombstone would miss \
    this one; write the row's key there or, if the topic has no tombstones, say message_key = 'other'";
const CHANGED_KEY: &str = "the update changes this table's key but not the message's, so it would \
    leave the old row here; give this table the source's primary key";
const MAY_CHANGE_KEY: &str = "this may be an update of the table's key, which is not in the message's \
    key, and would leave the old row here; give this table the source's primary key or, if its key \
    never changes, say message_key = 'other'";
const MADE_UP_KEY: &str = "the deletion's key is not in the message's key, and may be made up; unless \
    the event is a repeat, give this table the source's primary key, or say replica_identity = 'full' \
    and give the source table REPLICA IDENTITY FULL";
const BLANK_KEY: &str = "the deletion's key may be made up, since its row has other values; if the source has \
    REPLICA IDENTITY USING INDEX, give it DEFAULT or FULL and take a new snapshot, or else delete the row here";
const WIDER_KEY: &str = "the message's key has more columns than this table's, and the row here differs \
    in them, so it stays; give this table the source's primary key";

/// A message's key, out of any envelope.
enum Key<'a> {
    Object(Object<'a>),
    /// The JSON of the only column.
    Json(&'a str),
    /// The only column, which may or may not be in JSON.
    Bare(&'a str),
}

impl Changes {
    /// The key, and its schema if it has one.
    fn open<'a>(&self, key: &'a [u8]) -> Result<(Key<'a>, Option<&'a str>), String> {
        let is_text = self.topic().spelling.message_key == Some(MessageKey::Text);
        let is_transcoded =
            self.topic().encoding != TopicEncoding::Json && key.starts_with(KEY_ENVELOPE);
        let Some(fields) = object(without_prefix(key)).filter(|_| !is_text || is_transcoded) else {
            // A registry's prefix before a bare value. No schema has the number 0.
            if let [0, a, b, c, d, json @ ..] = key
                && let Ok(json) = str::from_utf8(json)
                && is_json(json)
                && [*a, *b, *c, *d] != [0; 4]
                && self.topic().encoding == TopicEncoding::Json
            {
                let may_be_long = key.len() == size_of::<i64>()
                    && (self.table().key.iter()).any(|at| self.table().columns[*at].ty.is_number());
                if may_be_long && self.topic().spelling.message_key != Some(MessageKey::Json) {
                    return Err(LONG_OR_JSON.into());
                }
                return Ok((Key::Json(json), None));
            }
            let bare = str::from_utf8(key).map_err(|_| "expected a key that is JSON or a text")?;
            return Ok((Key::Bare(bare), None));
        };
        // A key need not be nested as its row is.
        let named = |mut fields: Object<'a>| {
            if !(self.stream.mapping.paths.is_empty() && self.stream.past.renamed.is_empty()) {
                fields.extend(by_columns(&self.stream, fields.clone()));
            }
            Key::Object(fields)
        };
        Ok(match wrapped(&fields) {
            Some((schema, payload)) => {
                let fields = object(payload.as_bytes());
                (fields.map_or(Key::Json(payload), named), schema)
            }
            None => (named(fields), None),
        })
    }

    /// Fills the key's columns that have no value yet.
    pub(super) fn fill_from_key<'a>(
        &self,
        values: &mut Values<'a>,
        key: &'a [u8],
        reader: Reader,
    ) -> Result<(), String> {
        if self.ignores_keys() {
            return Err(IGNORED_KEY.into());
        }
        self.fill_from_opened(values, &self.open(key)?, reader)
    }

    fn fill_from_opened<'a>(
        &self,
        values: &mut Values<'a>,
        (key, schema): &(Key<'a>, Option<&str>),
        reader: Reader,
    ) -> Result<(), String> {
        let (table, fields) = (self.table(), self.key_schemas.fields(*schema)?);
        let (at, json) = match (key, &table.key[..]) {
            (Key::Object(key), _) => {
                return self.fill(values, key, &fields, reader, |at| table.key.contains(&at));
            }
            (Key::Json(json), &[at]) => (at, Cow::from(*json)),
            (Key::Bare(bare), &[at]) => (at, self.bare_as_json(bare, table.columns[at].ty)?),
            _ => return Err("expected a key that is a JSON object".into()),
        };
        let json = reader.read(at, &json, fields.get("").map(|it| it.written))?;
        values[at] = Some(json.into_owned().into());
        Ok(())
    }

    fn bare_as_json<'a>(&self, bare: &'a str, ty: Type) -> Result<Cow<'a, str>, String> {
        let is_string = text(bare.trim_ascii()).is_some();
        let is_in_json = match (ty, self.topic().spelling.message_key) {
            (Type::Text | Type::Char(_), None) if is_string => return Err(UNCLEAR_QUOTES.into()),
            (Type::Text | Type::Char(_), said) => is_string && said == Some(MessageKey::Json),
            // These may be written in digits alone.
            (Type::Date | Type::Uuid, _) => is_string,
            _ => is_json(bare),
        };
        Ok(match is_in_json {
            true => bare.trim_ascii().into(),
            false => serde_json::Value::from(bare).to_string().into(),
        })
    }

    /// Fails if the message's key names another row than `values`. If it is another kind of key than
    /// the table's, returns what the change's row must be for that to be harmless.
    pub(super) fn compare_keys(
        &self,
        event: &Event,
        values: &Values,
        key: &[u8],
    ) -> Result<Option<Identity>, String> {
        let (table, key) = (self.table(), self.open(key).ok());
        let mut named = vec![None; values.len()];
        // A tombstone whose key cannot be read is rejected itself.
        if let Some(key) = key.as_ref().filter(|_| !self.ignores_keys())
            && (self.fill_from_opened(&mut named, key, self.key_reader(Writer::Either))).is_ok()
            && table.key.iter().any(|&at| named[at] != values[at])
            && (self.key_of(&named).zip(self.key_of(values))).is_some_and(|(a, b)| a != b)
        {
            return Err(OTHER_ROW.into());
        }
        let (fields, schema) = match key {
            Some((Key::Object(fields), schema)) => (fields, schema),
            _ if self.ignores_keys() => (Object::new(), None),
            _ => return Ok(None),
        };
        if (table.key.iter()).all(|&at| field(&fields, &table.columns[at]).is_some()) {
            return Ok(None);
        }
        let may_hide_a_new_key =
            event.writer != Writer::Plain && event.before.is_none() && !self.ignores_keys();
        let otherwise = match event.op {
            Op::Update | Op::Put if may_hide_a_new_key => MAY_CHANGE_KEY,
            Op::Delete if event.writer == Writer::Debezium && !self.has_whole_rows(event) => {
                MADE_UP_KEY
            }
            _ => return Ok(None),
        };
        let source_key = self.source_key(&fields, schema, event.writer)?;
        if event.op == Op::Delete && source_key.len() < fields.len().max(1) {
            return Err(MADE_UP_KEY.into());
        }
        Ok(Some(Identity {
            source_key,
            needs_row: true,
            otherwise,
        }))
    }

    /// A flattened update has no old row. If its source has no key either, only a row shows that it keeps ours.
    pub(super) fn identity_without_key(&self, event: &Event) -> Option<Identity> {
        let is_doubted = event.op == Op::Update && event.is_flattened() && !self.ignores_keys();
        is_doubted.then_some(Identity {
            source_key: Vec::new(),
            needs_row: true,
            otherwise: MAY_CHANGE_KEY,
        })
    }

    /// Under `REPLICA IDENTITY USING INDEX`, Debezium makes up a deletion's key, even in the message's key. So a
    /// key of zeros means its own row only if that has those values of the `leaving` one which its schema shows
    /// to be real.
    pub(super) fn identity_under_blank_key(
        &self,
        deletion: &Event,
        fields: &Fields,
        values: &Values,
        leaving: &[(usize, Value)],
    ) -> Option<Identity> {
        let is_blank_at = |at: &usize| values[*at].as_deref().is_some_and(is_blank);
        let is_doubted = self.table().key.iter().all(is_blank_at) && deletion.is_of_postgresql();
        let is_real = |(at, _): &&(usize, Value)| {
            let column = &self.table().columns[*at];
            let described = described(&self.stream, fields, &column.name);
            (described.zip(field(&deletion.row, column))).is_some_and(|(it, json)| {
                it.is_made_up_blank && !is_blank(json) && json.parse().ok() != it.default
            })
        };
        let is_wanted = is_doubted && !self.has_whole_rows(deletion);
        let source_key = Vec::from_iter(
            leaving
                .iter()
                .filter(|it| is_wanted && is_real(it))
                .cloned(),
        );
        (!source_key.is_empty()).then_some(Identity {
            source_key,
            needs_row: true,
            otherwise: BLANK_KEY,
        })
    }

    /// Fails if an update shows that it gives its row another key.
    pub(super) fn check_update(&self, event: &Event) -> Result<(), String> {
        let differs = |&at: &usize| {
            let column = &self.table().columns[at];
            let old = event.before.as_ref().and_then(|row| field(row, column));
            old.is_some_and(|old| {
                old != "null" && field(&event.row, column).is_some_and(|it| it != old)
            })
        };
        match self.table().key.iter().any(differs) {
            true => Err(CHANGED_KEY.into()),
            false => Ok(()),
        }
    }

    /// The key of a record, unless it has no valid one.
    pub fn key_of(&self, values: &Values) -> Option<Row> {
        let table = self.table();
        let part = |&at: &usize| typed(&table.columns[at], values[at].as_ref()?);
        let parsed: Option<Row> = table.key.iter().map(part).collect();
        parsed.or_else(|| self.decoded_key(values))
    }

    /// The key as the decoder reads it. That knows more spellings than SQL does, such as `7e0` for a BIGINT.
    fn decoded_key(&self, values: &Values) -> Option<Row> {
        let (table, mut deletion) = (self.table(), vec![None; values.len()]);
        for &at in table.key.iter().chain(&table.version) {
            deletion[at] = match self.stream.lsn_version() == Some(at) {
                true => Some("0".into()),
                false => Some(values[at].clone()?),
            };
        }
        deletion[table.deleted_column()] = Some("true".into());
        let json = to_json(&deletion, &self.stream);
        let (batch, faults) = decode_objects(&self.stream, &[json.as_bytes()]).ok()?;
        let part = |&at: &usize| Value::from_array(batch.column(at), 0);
        faults
            .is_empty()
            .then(|| table.key.iter().map(part).collect())
    }

    /// Which row a deletion means, if its message's key has columns that the table's key lacks.
    pub(super) fn wider_identity(&self, key: &[u8]) -> Option<Identity> {
        let (Key::Object(fields), schema) = self.open(key).ok().filter(|_| !self.ignores_keys())?
        else {
            return None;
        };
        let mut source_key = self.source_key(&fields, schema, Writer::Either).ok()?;
        source_key.retain(|(at, _)| !self.table().is_needed_to_delete(*at));
        (!source_key.is_empty()).then_some(Identity {
            source_key,
            needs_row: false,
            otherwise: WIDER_KEY,
        })
    }

    /// Those fields of a message's key that the table has, by column.
    fn source_key(
        &self,
        fields: &Object,
        schema: Option<&str>,
        writer: Writer,
    ) -> Result<Vec<(usize, Value)>, String> {
        let (written, reader) = (self.key_schemas.fields(schema)?, self.key_reader(writer));
        let columns = &self.table().columns;
        Ok(Vec::from_iter(fields.iter().filter_map(|(name, json)| {
            let at = position(columns, name)?;
            let json = reader.read(at, json.get(), written.get(name).map(|it| it.written));
            Some((at, typed(&columns[at], &json.ok()?)?))
        })))
    }

    fn ignores_keys(&self) -> bool {
        self.topic().spelling.message_key == Some(MessageKey::Other)
    }
}

/// The value that a column takes for this JSON, unless that is NULL.
pub(super) fn typed(column: &Column, json: &str) -> Option<Value> {
    let text = text(json);
    let text = text.as_deref().or((json != "null").then_some(json))?;
    match column.ty {
        // In a record, a time with an offset means that instant.
        Type::Timestamp => Value::parse(text, Type::TimestampTz)
            .ok()?
            .cast(column.ty)
            .ok(),
        ty => Value::parse(text, ty).ok(),
    }
}

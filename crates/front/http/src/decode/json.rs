//! Records as JSON objects. Numbers are read from their digits, never through a double.

use std::borrow::Cow;
use std::fmt;

use arrow::array::ArrayRef;
use serde::Deserialize;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use skewproof_query::{TopicEncoding, Type};

use super::format::{Unknown, not_utf8};
use super::names::{Name, Names};
use super::table::BatchBuilder;
use super::{Target, documents};
use crate::Rejection;

/// An object on each line or, if `spans_lines`, one after another. Either may also be one array.
pub fn decode(target: Target, body: &[u8], spans_lines: bool) -> Result<Vec<ArrayRef>, Rejection> {
    let text = str::from_utf8(body).map_err(|error| {
        let lines = body[..error.valid_up_to()].split(|&byte| byte == b'\n');
        let row = lines
            .rev()
            .skip(1)
            .filter(|line| !line.trim_ascii().is_empty())
            .count();
        if spans_lines {
            not_utf8()
        } else {
            not_utf8().at_row(row)
        }
    })?;
    let mut reader = Reader::new(target);
    let read = if text.trim_ascii_start().starts_with('[') {
        reader.parse(text, "array of objects", |reader, json| {
            json.deserialize_seq(Elements(reader))
        })
    } else if spans_lines {
        let mut objects = serde_json::Deserializer::from_str(text).into_iter::<&RawValue>();
        objects.try_for_each(|it| {
            reader.record(it.map_err(|it| malformed("object", &it, text))?.get())
        })
    } else {
        let end = if text.contains('\n') { '\n' } else { '\r' };
        let mut lines = text.split(end).filter(|line| !line.trim_ascii().is_empty());
        lines.try_for_each(|line| reader.record(line))
    };
    read.map_err(|error| error.at_row_if_invalid(reader.table.rows()))?;
    reader.finish()
}

/// Each of `objects` is one record, and may span lines.
pub fn decode_objects(target: Target, objects: &[&[u8]]) -> Result<Vec<ArrayRef>, Rejection> {
    let mut reader = Reader::new(target);
    for object in objects {
        reader.record(str::from_utf8(object).map_err(|_| Rejection::invalid("expected UTF-8"))?)?;
    }
    reader.finish()
}

type Json<'a> = serde_json::Deserializer<serde_json::de::StrRead<'a>>;

struct Reader<'a> {
    target: Target<'a>,
    table: BatchBuilder<'a>,
    /// Carries our own reason past serde, whose errors are only text.
    rejection: Option<Rejection>,
    /// While [dots in names](Self::follow_dots) are followed, the columns that the record had set before.
    given: Vec<bool>,
    /// Whether a column has taken a text or a list, where a path leads into an object.
    has_passed_document: bool,
}

impl<'a> Reader<'a> {
    fn new(target: Target<'a>) -> Self {
        Self {
            target,
            table: BatchBuilder::new(target.stream),
            rejection: None,
            given: Vec::new(),
            has_passed_document: false,
        }
    }

    fn finish(self) -> Result<Vec<ArrayRef>, Rejection> {
        let arrays = self.table.finish()?;
        if self.has_passed_document {
            documents::check(self.target.stream, self.target.names, &arrays)?;
        }
        Ok(arrays)
    }

    fn record(&mut self, text: &str) -> Result<(), Rejection> {
        if !text.trim_ascii_start().starts_with('{') {
            return Err(Rejection::invalid("expected a JSON object"));
        }
        self.parse(text, "object", |reader, json| {
            json.deserialize_map(Object(reader, None))
        })?;
        self.end_record()
    }

    fn end_record(&mut self) -> Result<(), Rejection> {
        match self.target.unknown == Unknown::Ignore && self.table.is_row_untouched() {
            true => Err(self.target.no_column()),
            false => self.table.end_row(),
        }
    }

    fn parse(
        &mut self,
        text: &str,
        what: &str,
        read: impl FnOnce(&mut Self, &mut Json) -> serde_json::Result<()>,
    ) -> Result<(), Rejection> {
        let mut json = Json::from_str(text);
        let read = read(self, &mut json).and_then(|()| json.end());
        read.map_err(|error| {
            self.rejection
                .take()
                .unwrap_or_else(|| malformed(what, &error, text))
        })
    }

    fn reject<E: de::Error>(&mut self, rejection: Rejection) -> E {
        self.rejection = Some(rejection);
        E::custom("rejected")
    }

    /// Reads a field of the record, or of an object in it that has the names `inner`. Moves `guess` past it.
    /// Returns its name if the caller must still [follow its dots](Self::follow_dots).
    fn field(
        &mut self,
        inner: Option<&'a Names>,
        guess: &mut usize,
        name: &str,
        json: &str,
    ) -> Result<Option<&'a Name>, Rejection> {
        let Some((at, found)) = inner.unwrap_or(self.target.names).find(name, *guess) else {
            return match inner {
                Some(_) => Ok(None),
                None => self.target.pass_over(name).map(|()| None),
            };
        };
        *guess = at + 1;
        for &column in &found.columns {
            if self.given.get(column) != Some(&true) {
                self.set(column, json)?;
            }
        }
        match inner {
            _ if found.inner.all().is_empty() => Ok(None),
            None if !found.is_declared => Ok(Some(found)),
            _ => self.enter(found, json).map(|()| None),
        }
    }

    /// Reads the fields inside the field `name`.
    fn enter(&mut self, name: &'a Name, json: &str) -> Result<(), Rejection> {
        match json.as_bytes().first() {
            Some(b'{') => self.parse(json, "object", |reader, json| {
                json.deserialize_map(Object(reader, Some(&name.inner)))
            }),
            Some(b'n') => Ok(()),
            _ if !name.columns.is_empty() => {
                self.has_passed_document |= json.contains(['{', '\\']);
                Ok(())
            }
            _ if self.is_unrelated(name, json) => self.target.pass_over(&name.text),
            _ => Err(
                Rejection::invalid(format!("expected an object, found {json:.80}"))
                    .in_column(&name.text),
            ),
        }
    }

    /// Whether a field that is no object merely has the first part of some columns' names. A list, or a text
    /// that holds JSON, may have their values.
    fn is_unrelated(&self, name: &Name, json: &str) -> bool {
        let may_hold_fields = json.trim_start_matches(['"', '[', ' ']).starts_with('{');
        !self.given.is_empty() && (!may_hold_fields || name.inner.fill_only(&|at| self.given[at]))
    }

    /// Takes the dots in columns' names for paths into `fields`, where no field had the whole name.
    fn follow_dots(&mut self, fields: Vec<(&'a Name, &str)>) -> Result<(), Rejection> {
        if !fields.is_empty() {
            self.given.extend(self.table.filled());
            for (name, json) in fields {
                self.enter(name, json)?;
            }
            self.given.clear();
        }
        Ok(())
    }

    /// Whether a string stands for bytes of Avro or Protobuf. Only those start with a needless escape.
    fn is_bytes(&self, json: &str) -> bool {
        let topic = self.target.stream.topic.as_ref();
        matches!(
            json.as_bytes(),
            [b'"', b'\\', b'u', b'0', b'0', b'2'..=b'7', ..]
        ) && topic.is_some_and(|it| it.encoding != TopicEncoding::Json)
    }

    fn set(&mut self, index: usize, json: &str) -> Result<(), Rejection> {
        let column = &self.target.stream.columns[index];
        let mismatch = || Rejection::mismatch(column, json);
        let takes_numbers = |ty: Type| {
            ty.is_number() || matches!(ty, Type::Boolean | Type::Timestamp | Type::TimestampTz)
        };
        let text = match (json.as_bytes().first(), column.ty) {
            (Some(b'n'), _) => return self.table.set(index, None),
            (Some(b't' | b'f'), Type::Boolean) | (_, Type::Jsonb) => Cow::Borrowed(json),
            (Some(b'-' | b'0'..=b'9'), ty) if takes_numbers(ty) => Cow::Borrowed(json),
            (Some(b'"'), _) if !json.contains('\\') => Cow::Borrowed(&json[1..json.len() - 1]),
            (_, ty) if self.is_bytes(json) && !matches!(ty, Type::Text | Type::Char(_)) => {
                let why = "the field is bytes; make the column a TEXT";
                return Err(Rejection::invalid(why).in_column(&column.name));
            }
            (Some(b'"'), _) => {
                serde_json::from_str::<Text>(json)
                    .map_err(|_| mismatch())?
                    .0
            }
            _ => return Err(mismatch()),
        };
        self.table.set(index, Some(&text))
    }
}

fn malformed(what: &str, error: &serde_json::Error, text: &str) -> Rejection {
    let fault = if error.is_eof() {
        "it ends"
    } else {
        "it is malformed"
    };
    let line = (error.line() > 1).then(|| format!(" of line {}", error.line()));
    let wrong = text
        .split('\n')
        .nth(error.line().saturating_sub(1))
        .filter(|_| !error.is_eof());
    let wrong = wrong.and_then(|it| it.get(error.column().saturating_sub(1)..));
    let wrong = wrong
        .map(|it| format!(", at {:?}", format!("{it:.12}")))
        .unwrap_or_default();
    let (byte, line) = (error.column(), line.unwrap_or_default());
    Rejection::invalid(format!(
        "expected one whole JSON {what}, but {fault} at byte {byte}{line}{wrong}"
    ))
}

/// A JSON string, borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// A record, or an object within one that has these names.
struct Object<'r, 'a>(&'r mut Reader<'a>, Option<&'a Names>);

impl<'de> Visitor<'de> for Object<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let (Self(reader, inner), mut guess) = (self, 0);
        let mut dotted = Vec::new();
        while let Some((Text(name), value)) = map.next_entry::<Text, &RawValue>()? {
            let read = reader.field(inner, &mut guess, &name, value.get());
            dotted.extend(
                read.map_err(|it| reader.reject(it))?
                    .map(|it| (it, value.get())),
            );
        }
        reader.follow_dots(dotted).map_err(|it| reader.reject(it))
    }
}

impl<'de> DeserializeSeed<'de> for Object<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_map(self)
    }
}

/// An array of records.
struct Elements<'r, 'a>(&'r mut Reader<'a>);

impl<'de> Visitor<'de> for Elements<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        while elements.next_element_seed(Object(self.0, None))?.is_some() {
            self.0.end_record().map_err(|it| self.0.reject(it))?;
        }
        Ok(())
    }
}

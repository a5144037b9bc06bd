//! Writes one Avro datum as JSON. No bytes make it panic, or use unbounded memory or stack.

use chrono::NaiveDate;

use super::avro_schema::{Schema, Type};
use super::json;
use crate::message::MAX_MESSAGE_BYTES;

const MAX_DEPTH: usize = 200;
const CUT_SHORT: &str = "the value is cut short";
const DAMAGED: &str = "the value is damaged";

type Result<T = ()> = std::result::Result<T, &'static str>;

pub fn write(schema: &Schema, datum: &[u8], out: &mut Vec<u8>) -> Result {
    write_as(schema, schema.root, datum, out)
}

/// The same for a datum of one of the schema's types.
pub fn write_as(schema: &Schema, ty: usize, datum: &[u8], out: &mut Vec<u8>) -> Result {
    let mut reader = Reader {
        types: &schema.types,
        rest: datum,
    };
    reader.value(ty, 0, out)?;
    reader
        .rest
        .is_empty()
        .then_some(())
        .ok_or("bytes follow the value")
}

struct Reader<'a> {
    types: &'a [Type],
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    fn value(&mut self, ty: usize, depth: usize, out: &mut Vec<u8>) -> Result {
        if depth > MAX_DEPTH || out.len() > MAX_MESSAGE_BYTES {
            return Err("the value is too deep, or too large as JSON");
        }
        match &self.types[ty] {
            Type::Null => out.extend_from_slice(b"null"),
            Type::Boolean => json::plain(out, self.array()? != [0]),
            Type::Integer => json::plain(out, self.long()?),
            Type::Float => json::float(out, f32::from_le_bytes(self.array()?)),
            Type::Double => json::float(out, f64::from_le_bytes(self.array()?)),
            Type::Text => json::plain(out, self.text()?),
            Type::Bytes(size) => json::bytes(out, self.bytes(*size)?),
            Type::Decimal(size, scale) => json::decimal(out, self.bytes(*size)?, *scale),
            Type::Uuid => {
                let it = format!("{:032x}", u128::from_be_bytes(self.array()?));
                json::plain(
                    out,
                    [&it[..8], &it[8..12], &it[12..16], &it[16..20], &it[20..]].join("-"),
                );
            }
            Type::Date => {
                let days = self.long()?.try_into().ok();
                json::date(out, days.and_then(NaiveDate::from_epoch_days));
            }
            &Type::Time(in_a_second) => {
                let time = self.long()?;
                // Debezium sends these for the infinities. In nanoseconds they would be real times.
                if matches!(time, i64::MIN | i64::MAX) {
                    out.extend_from_slice(json::BEYOND_THE_CALENDAR.as_bytes());
                    return Ok(());
                }
                let nanos = time.rem_euclid(in_a_second) * (1_000_000_000 / in_a_second);
                json::time(out, time.div_euclid(in_a_second), nanos as u32);
            }
            Type::Enum(symbols) => json::plain(out, self.choice(symbols)?),
            Type::Union(types) => {
                let chosen = *self.choice(types)?;
                self.value(chosen, depth + 1, out)?;
            }
            Type::Array(items) => self.blocks(*items, *b"[]", depth, out)?,
            Type::Map(values) => self.blocks(*values, *b"{}", depth, out)?,
            Type::Record(fields) => {
                out.push(b'{');
                for field in fields {
                    out.extend_from_slice(field.label.as_bytes());
                    self.value(field.ty, depth + 1, out)?;
                    out.push(b',');
                }
                json::close(out, b'}');
            }
        }
        Ok(())
    }

    fn blocks(
        &mut self,
        ty: usize,
        [open, close]: [u8; 2],
        depth: usize,
        out: &mut Vec<u8>,
    ) -> Result {
        out.push(open);
        while let count @ (..=-1 | 1..) = self.long()? {
            if count < 0 {
                let _bytes = self.long()?;
            }
            for _ in 0..count.unsigned_abs() {
                if open == b'{' {
                    json::plain(out, self.text()?);
                    out.push(b':');
                }
                self.value(ty, depth + 1, out)?;
                out.push(b',');
            }
        }
        json::close(out, close);
        Ok(())
    }

    fn long(&mut self) -> Result<i64> {
        zigzag(&mut self.rest).ok_or(CUT_SHORT)
    }

    fn choice<T>(&mut self, choices: &'a [T]) -> Result<&'a T> {
        let index = usize::try_from(self.long()?).ok();
        index.and_then(|it| choices.get(it)).ok_or(DAMAGED)
    }

    fn bytes(&mut self, size: Option<usize>) -> Result<&'a [u8]> {
        let size = size.map_or_else(|| self.long()?.try_into().map_err(|_| DAMAGED), Ok)?;
        self.rest.split_off(..size).ok_or(CUT_SHORT)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.bytes(Some(N))?.try_into().map_err(|_| CUT_SHORT)
    }

    fn text(&mut self) -> Result<&'a str> {
        str::from_utf8(self.bytes(None)?).map_err(|_| "a string is not UTF-8")
    }
}

/// The inverse of [`zigzag`].
pub fn write_long(number: i64, out: &mut Vec<u8>) {
    prost_reflect::prost::encoding::encode_varint(
        (number << 1 ^ number >> 63).cast_unsigned(),
        out,
    );
}

/// Takes a signed integer of variable length.
pub fn zigzag(rest: &mut &[u8]) -> Option<i64> {
    let last = rest.iter().take(10).position(|it| *it < 0x80)?;
    let groups = rest.split_off(..=last)?.iter().rev();
    let bits = groups.fold(0, |bits, it| (bits << 7) | u64::from(it & 0x7f));
    Some((bits >> 1).cast_signed() ^ -(bits & 1).cast_signed())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::registered::registry::Sources;

    const ANY: &str = r#"{"type": "record", "name": "Any", "namespace": "n", "fields": [{"name": "it", "type": [
        "Any", "null", "boolean", "float", "string", {"type": "array", "items": "null"}, {"type": "map", "values": "n.Any"},
        {"type": "long", "logicalType": "timestamp-millis"}, {"type": "int", "logicalType": "date"},
        {"type": "bytes", "logicalType": "decimal", "scale": 2}, {"type": "enum", "name": "E", "symbols": ["A"]}]}]}"#;

    fn json(datum: &[u8]) -> Result<String> {
        let sources = Sources {
            kind: String::new(),
            text: ANY.into(),
            references: [].into(),
        };
        let mut out = Vec::new();
        write(&Schema::parse(&sources).unwrap(), datum, &mut out)?;
        Ok(String::from_utf8(out).unwrap())
    }

    #[test]
    fn a_few_bytes_cannot_stand_for_endless_items_or_depth() {
        assert_eq!(json(&[10, 3, 0, 0]).unwrap(), r#"{"it":[null,null]}"#);
        assert!(
            json(&[10, 0xfe, 0xff, 0xff, 0xff, 0xff, 0x7f, 0])
                .unwrap_err()
                .contains("too large")
        );
        assert!(json(&[0; 100_000]).unwrap_err().contains("too deep"));
    }

    proptest! {
        #[test]
        fn any_bytes_give_json_or_an_error(datum in prop::collection::vec(prop_oneof![0..24u8, any::<u8>()], 0..12)) {
            for end in 0..=datum.len() {
                let is_json = |it: String| serde_json::from_str::<serde::de::IgnoredAny>(&it).is_ok();
                prop_assert!(json(&datum[..end]).ok().is_none_or(is_json));
            }
        }
    }
}

//! Says of an Avro schema that Kafka Connect has written what a message in JSON says of itself.
//!
//! The result is a schema of Connect's, so that one reader has the same doubts about both encodings. It describes
//! values as they are once they have been transcoded, when dates, times and decimals are ordinary JSON.

use serde_json::{Value, json};

use super::avro;
use super::avro_schema::{Schema, Type};

/// An event, its row, a nested record and its field. Types can refer to themselves, so both are bounded.
const MAX_DEPTH: usize = 4;
const MAX_FIELDS: usize = 1 << 14;

/// `None` unless it has Connect's attributes, or is that of Debezium's events.
pub fn describe(schema: &Schema) -> Option<String> {
    let Type::Record(fields) = &schema.types[schema.root] else {
        return None;
    };
    let has = |name| fields.iter().any(|it| it.name == name);
    let is_connects = !schema.attributes.is_empty() || (has("op") && has("after"));
    is_connects.then(|| of(schema, schema.root, MAX_DEPTH, &mut { MAX_FIELDS }).to_string())
}

fn of(schema: &Schema, ty: usize, depth: usize, room: &mut usize) -> Value {
    let Some((ty, is_optional)) = without_null(schema, ty).filter(|_| depth > 0) else {
        return json!({});
    };
    let mut described = json!({"optional": is_optional});
    match &schema.types[ty] {
        Type::Date | Type::Time(_) | Type::Decimal(..) => return described,
        Type::Text => described["type"] = "string".into(),
        Type::Bytes(_) => described["type"] = "bytes".into(),
        Type::Array(items) => {
            described["type"] = "array".into();
            described["items"] = of(schema, *items, depth - 1, room);
        }
        Type::Record(fields) => {
            let fields = &fields[..fields.len().min(*room)];
            *room -= fields.len();
            let each = fields.iter().map(|field| {
                let mut it = of(schema, field.ty, depth - 1, room);
                it["field"] = field.name.as_str().into();
                it["default"] = default_of(schema, field.ty, &field.default).unwrap_or_default();
                it
            });
            described["fields"] = each.collect();
        }
        _ => {}
    }
    if let Some((name, parameters)) = schema.attributes.get(&ty) {
        described["name"] = name.as_str().into();
        described["parameters"] = json!(parameters);
    }
    described
}

/// The only type that a value can have besides null, and whether it can be null.
fn without_null(schema: &Schema, ty: usize) -> Option<(usize, bool)> {
    let Type::Union(all) = &schema.types[ty] else {
        return Some((ty, false));
    };
    let mut others = all
        .iter()
        .filter(|it| !matches!(schema.types[**it], Type::Null));
    let only = *others.next()?;
    others.next().is_none().then_some((only, all.len() > 1))
}

/// A field's default, as a message that had it would be transcoded.
fn default_of(schema: &Schema, ty: usize, default: &Value) -> Option<Value> {
    let (ty, mut datum) = (without_null(schema, ty)?.0, Vec::new());
    match &schema.types[ty] {
        Type::Date | Type::Time(_) => avro::write_long(default.as_i64()?, &mut datum),
        Type::Bytes(size) | Type::Decimal(size, _) => {
            // Avro writes such a default as one character for each byte.
            let bytes = Vec::from_iter(default.as_str()?.chars().map(|it| it as u8));
            if size.is_none() {
                avro::write_long(bytes.len() as i64, &mut datum);
            }
            datum.extend(bytes);
        }
        Type::Float => datum.extend((default.as_f64()? as f32).to_le_bytes()),
        Type::Double => datum.extend(default.as_f64()?.to_le_bytes()),
        _ => return Some(default.clone()),
    }
    let mut json = Vec::new();
    avro::write_as(schema, ty, &datum, &mut json).ok()?;
    serde_json::from_slice(&json).ok()
}

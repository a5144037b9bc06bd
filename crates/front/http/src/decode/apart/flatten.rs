//! From Arrow's structs, maps and lists to flat arrays that are named as their columns.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, Float64Array, MapArray, RecordBatch, StringArray,
    StringBuilder, UInt32Array,
};
use arrow::compute::{cast, is_null, nullif, take};
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use serde::de::IgnoredAny;
use skewproof_columnar::is_json;
use skewproof_query::{Column, Type, Value};

use crate::Rejection;
use crate::decode::convert::parse_each;
use crate::decode::names::{Name, Names};
use crate::decode::{Target, extensions};

pub fn flatten(target: Target, batch: &RecordBatch) -> Result<RecordBatch, Rejection> {
    let mut columns = Vec::new();
    for (field, array) in batch.schema().fields().iter().zip(batch.columns()) {
        match target.names.find(field.name(), 0) {
            None => target.pass_over(field.name())?,
            Some((_, name)) => pick(name, field, array.clone(), &mut columns)
                .map_err(|error| Rejection::invalid(error).in_column(field.name()))?,
        }
    }
    if columns.is_empty() {
        return Err(target.no_column());
    }
    let named = columns.into_iter().map(|(at, array, is_json)| {
        let column = &target.stream.columns[at];
        let mismatch = |error| Rejection::mismatch(column, error).at_row(0);
        let array = match is_json && column.ty.is_number() {
            true => numbers(&array, column)?,
            false => flat(array, column).map_err(mismatch)?,
        };
        Ok((&column.name, array, true))
    });
    let named = Result::<Vec<_>, Rejection>::from_iter(named)?;
    RecordBatch::try_from_iter_with_nullable(named).map_err(Rejection::invalid)
}

/// Adds the arrays of the columns that a field fills, or that are inside it, and says which are JSON.
fn pick(
    name: &Name,
    field: &Field,
    mut array: ArrayRef,
    columns: &mut Vec<(usize, ArrayRef, bool)>,
) -> Result<(), ArrowError> {
    if let DataType::Dictionary(_, values) = array.data_type() {
        array = cast(&array, values)?;
    }
    refuse_variant(array.data_type())?;
    if !name.columns.is_empty() {
        refuse_extensions(field)?;
    }
    columns.extend(
        name.columns
            .iter()
            .map(|at| (*at, array.clone(), is_json(field))),
    );
    if name.inner.all().is_empty() {
        return Ok(());
    } else if let Some(object) = array.as_struct_opt() {
        for (field, inner) in object.fields().iter().zip(object.columns()) {
            if let Some((_, name)) = name.inner.find(field.name(), 0) {
                let has_nulls = object.null_count() > 0 && !inner.data_type().is_null();
                let inner = if has_nulls {
                    nullif(inner, &is_null(object)?)?
                } else {
                    inner.clone()
                };
                pick(name, field, inner, columns)?;
            }
        }
    } else if let Some(map) = array.as_map_opt() {
        for (name, entries) in name.inner.all().iter().zip(entries_of(map, &name.inner)?) {
            pick(
                name,
                &map.entries().fields()[1],
                take(map.values(), &entries, None)?,
                columns,
            )?;
        }
    } else if name.columns.is_empty() && !array.data_type().is_null() {
        let why = format!("expected a struct or a map, found {}", array.data_type());
        return Err(ArrowError::SchemaError(why));
    }
    Ok(())
}

fn refuse_extensions(field: &Field) -> Result<(), ArrowError> {
    refuse_variant(field.data_type())?;
    extensions::check(field.extension_type_name()).map_err(ArrowError::SchemaError)?;
    (inner_fields(field.data_type()).iter()).try_for_each(|it| refuse_extensions(it))
}

fn inner_fields(ty: &DataType) -> &[FieldRef] {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView, Map, Struct};
    match ty {
        Struct(fields) => fields,
        List(it)
        | LargeList(it)
        | ListView(it)
        | LargeListView(it)
        | FixedSizeList(it, _)
        | Map(it, _) => std::slice::from_ref(it),
        _ => &[],
    }
}

/// Parquet's VARIANT is read as a struct of its layout, which is not the document that it holds.
fn refuse_variant(ty: &DataType) -> Result<(), ArrowError> {
    let DataType::Struct(fields) = ty else {
        return Ok(());
    };
    let has_bytes = |name| {
        fields.find(name).is_some_and(|(_, it)| {
            matches!(
                it.data_type(),
                DataType::Binary | DataType::LargeBinary | DataType::BinaryView
            )
        })
    };
    match has_bytes("metadata") && (has_bytes("value") || fields.find("typed_value").is_some()) {
        true => Err(ArrowError::SchemaError(
            "a VARIANT; send JSON as a string".into(),
        )),
        false => Ok(()),
    }
}

/// For each of `names`, the entry that has that key in each row.
fn entries_of(map: &MapArray, names: &Names) -> Result<Vec<UInt32Array>, ArrowError> {
    let keys = cast(map.keys(), &DataType::Utf8)?;
    let mut entries = vec![vec![None; map.len()]; names.all().len()];
    for (row, ends) in map
        .offsets()
        .windows(2)
        .enumerate()
        .filter(|it| map.is_valid(it.0))
    {
        for entry in ends[0]..ends[1] {
            if let Some((at, name)) = names.find(keys.as_string::<i32>().value(entry as usize), 0)
                && entries[at][row].replace(entry as u32).is_some()
            {
                let why = format!("row {} has the key \"{}\" twice", row + 1, name.text);
                return Err(ArrowError::InvalidArgumentError(why));
            }
        }
    }
    Ok(entries.into_iter().map(UInt32Array::from).collect())
}

fn flat(array: ArrayRef, column: &Column) -> Result<ArrayRef, String> {
    match (array.data_type(), column.ty) {
        (DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View | DataType::Null, _) => {
            Ok(array)
        }
        (DataType::Binary | DataType::LargeBinary | DataType::BinaryView, Type::Jsonb) => {
            Err("bytes; send JSON as a string".into())
        }
        (_, Type::Jsonb) => documents(&array).map_err(|error| error.to_string()),
        (DataType::FixedSizeBinary(16), Type::Uuid) => {
            let ids = array.as_fixed_size_binary().iter();
            Ok(Arc::new(StringArray::from_iter(ids.map(|it| hex(it?)))))
        }
        (found, _) if found.is_nested() => {
            Err("nested values; make it JSONB, or name one of them in the option fields".into())
        }
        _ => Ok(array),
    }
}

/// The Python client sends a field as JSON if its numbers have several forms, so that a document keeps each.
/// A decimal takes their digits. Otherwise large integers would be rounded, so they are refused.
fn numbers(json: &ArrayRef, column: &Column) -> Result<ArrayRef, Rejection> {
    let texts = cast(json, &DataType::Utf8).map_err(Rejection::invalid)?;
    let texts = (texts.as_string::<i32>().iter()).map(|it| Some(it?.trim_matches('"')));
    match column.ty {
        Type::Decimal { .. } => return parse_each(texts, column),
        Type::Numeric => return Ok(Arc::new(StringArray::from_iter(texts))),
        _ => {}
    }
    let number = |text: &str| {
        let double = text.parse::<f64>().ok();
        let whole = text
            .split_once('.')
            .filter(|it| it.1.bytes().all(|it| it == b'0'));
        let whole = whole.map_or(text, |it| it.0).parse::<i128>();
        let is_exact = |double: &f64| whole.map_or(true, |it| *double as i128 == it);
        (double.filter(is_exact)).ok_or("JSON that is not a number which a double holds")
    };
    let numbers: Result<Float64Array, _> = texts.map(|it| it.map(number).transpose()).collect();
    Ok(Arc::new(numbers.map_err(|why| {
        Rejection::mismatch(column, why).at_row(0)
    })?))
}

fn hex(uuid: &[u8]) -> Option<String> {
    Some(format!(
        "{:032x}",
        u128::from_be_bytes(uuid.try_into().ok()?)
    ))
}

fn documents(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let field = Arc::new(Field::new("", array.data_type().clone(), true));
    let every_value = EveryValue {
        json: within(&array.to_data(), |it| is_json(it)),
        uuids: within(&array.to_data(), |it| {
            it.extension_type_name() == Some(extensions::UUID)
        }),
    };
    let options = EncoderOptions::default()
        .with_explicit_nulls(true)
        .with_encoder_factory(Arc::new(every_value));
    let mut encoder = make_encoder(&field, array, &options)?;
    let (mut documents, mut json) = (StringBuilder::new(), Vec::new());
    for row in 0..array.len() {
        if encoder.is_null(row) {
            documents.append_null();
        } else {
            json.clear();
            encoder.encode(row, &mut json);
            documents.append_value(String::from_utf8_lossy(&json));
        }
    }
    Ok(Arc::new(documents.finish()))
}

/// The nested arrays of some fields. Arrow does not show an encoder the fields of lists and maps.
fn within(data: &ArrayData, is_wanted: fn(&FieldRef) -> bool) -> Vec<ArrayData> {
    let within = |(field, inner): (&FieldRef, &ArrayData)| match is_wanted(field) {
        true => vec![inner.clone()],
        false => within(inner, is_wanted),
    };
    inner_fields(data.data_type())
        .iter()
        .zip(data.child_data())
        .flat_map(within)
        .collect()
}

/// Writes NaN and the infinities as strings, as PostgreSQL does. Arrow would write null. It would also
/// write a NULL among a dictionary's values as an empty text, JSON as strings, and UUIDs without dashes.
#[derive(Debug)]
struct EveryValue {
    json: Vec<ArrayData>,
    uuids: Vec<ArrayData>,
}

struct Written(StringArray);

impl EncoderFactory for EveryValue {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        refuse_variant(array.data_type())?;
        let texts = match array.data_type() {
            // A text that is not one whole value makes its row's document invalid.
            _ if self.json.iter().any(|it| it.ptr_eq(&array.to_data())) => {
                let whole =
                    |it| serde_json::from_str::<IgnoredAny>(it).map_or("<not JSON>", |_| it);
                let texts = cast(array, &DataType::Utf8)?;
                let texts = texts.as_string::<i32>().iter().map(|it| it.map(whole));
                Arc::new(StringArray::from_iter(texts))
            }
            DataType::FixedSizeBinary(16)
                if self.uuids.iter().any(|it| it.ptr_eq(&array.to_data())) =>
            {
                let quoted =
                    |it| Some(format!("\"{}\"", Value::parse(&hex(it)?, Type::Uuid).ok()?));
                let ids = array.as_fixed_size_binary().iter();
                Arc::new(StringArray::from_iter(ids.map(|it| quoted(it?))))
            }
            DataType::Binary
            | DataType::LargeBinary
            | DataType::BinaryView
            | DataType::FixedSizeBinary(_) => {
                return Err(ArrowError::SchemaError(
                    "bytes; send them as a string".into(),
                ));
            }
            // Parquet's reader has dropped its months.
            DataType::Interval(_) => {
                return Err(ArrowError::SchemaError(
                    "an interval; send it as a string".into(),
                ));
            }
            // Arrow would write its error in place of a time that is beyond the calendar.
            ty if ty.is_temporal() => {
                let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
                (0..array.len())
                    .try_for_each(|row| formatter.value(row).try_to_string().map(drop))?;
                return Ok(None);
            }
            DataType::Dictionary(_, values) => documents(&cast(array, values)?)?,
            ty if ty.is_floating() => cast(array, &DataType::Utf8)?,
            _ => return Ok(None),
        };
        let encoder = Box::new(Written(texts.as_string().clone()));
        Ok(Some(NullableEncoder::new(encoder, texts.nulls().cloned())))
    }
}

impl Encoder for Written {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(match self.0.value(row) {
            "NaN" => b"\"NaN\"",
            "inf" => b"\"Infinity\"",
            "-inf" => b"\"-Infinity\"",
            digits => digits.as_bytes(),
        });
    }
}

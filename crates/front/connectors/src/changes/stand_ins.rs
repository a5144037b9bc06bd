//! Values that Debezium or Kafka's converter may have written in place of others.
//!
//! Each is known by its field's schema or by its source, and not by how it looks. The same event comes
//! from a source that really has that value, so only the table's definition can vouch for it.

use serde_json::Value as Json;
use serde_json::value::RawValue;
use skewproof_query::{Column, Decimals, Type};

use super::Changes;
use super::envelopes::{Event, position};
use super::schema::{Field, Fields, described};
use super::values::{Writer, Written, is_number};

const DEFAULT_OR_NULL: &str = "may stand for NULL, since it is the column's default; give Kafka's \
    converter and any flattening replace.null.with.default=false, and say defaults = 'exact'";
const ZERO_OR_NULL: &str = "may stand for NULL, which Protobuf leaves out; give the converter \
    optional.for.nullables=true or, if the source has no NULL there, say defaults = 'exact'";
const TEXTS_OR_ROWS: &str = "may stand for an array of several dimensions, which Debezium cannot \
    send; if the source has none, say arrays = 'flat'";
const UNIT_OF_ITS_TYPE: &str = "has the unit of its source column's type, which may be days, and \
    changes with that type; send schemas, give Debezium time.precision.mode=isostring, or name each \
    such column, as in epoch = 'a=ms, b=us'";
const NULL_OR_NAN: &str = "this change is applied with NULL for a NUMERIC, as later ones may be, but \
    Debezium also sends that for NaN and the infinities; give it decimal.handling.mode=string and say \
    decimals = 'digits' or, if the source has none, say nan = 'never'";

impl Changes {
    /// Fails if a value of a new row may not be its source's.
    pub(super) fn check_for_stand_ins(&self, event: &Event, fields: &Fields) -> Result<(), String> {
        let spelling = &self.topic().spelling;
        let doubts_defaults = !spelling.has_exact_defaults
            && fields
                .values()
                .any(|it| it.is_optional && it.default.is_some());
        let doubts_arrays = !(spelling.has_flat_arrays || spelling.has_exact_nulls);
        let doubts_units = fields.is_empty() && self.stream.mapping.epoch.others.is_some();
        for (name, json) in event.row.iter().filter(|_| event.writer != Writer::Plain) {
            let json = json.get();
            let doubts_array = doubts_arrays && has_texts(json);
            let doubts_unit = doubts_units && is_number(json) && json != "0";
            let is_doubted = doubts_defaults || doubts_array || doubts_unit;
            let Some(column) = is_doubted.then(|| self.column_named(name)).flatten() else {
                continue;
            };
            let field = described(&self.stream, fields, name);
            let why = if doubts_defaults && field.is_some_and(|it| it.is_default(json)) {
                DEFAULT_OR_NULL
            } else if doubts_array
                && field.is_none_or(|it| it.written == Written::Array { has_texts: true })
                && event.is_of_postgresql()
            {
                TEXTS_OR_ROWS
            } else if doubts_unit
                && matches!(column.ty, Type::Timestamp | Type::TimestampTz)
                && self.stream.mapping.own_unit_of(&column.name).is_none()
                && event.source_field("connector").is_some()
            {
                UNIT_OF_ITS_TYPE
            } else {
                continue;
            };
            return Err(format!("column \"{}\": {json:.60} {why}", column.name));
        }
        Ok(())
    }

    /// Fails if a new row in Protobuf has a value that may stand for NULL.
    pub(super) fn check_for_hidden_nulls(&self, event: &Event) -> Result<(), String> {
        let is_doubted = |(name, json): &(&String, &&RawValue)| {
            matches!(json.get(), "0" | "0.0" | "\"\"" | "false")
                && self.column_named(name).is_some_and(|it| it.nullable)
                && !self.topic().spelling.has_exact_defaults
        };
        (event.row.iter().find(is_doubted)).map_or(Ok(()), |(name, json)| {
            Err(format!("column \"{name}\": {json} {ZERO_OR_NULL}"))
        })
    }

    /// What is said of a new row whose value may be a stand-in, but is too common to be rejected.
    pub(super) fn suspicion(&self, event: &Event, fields: &Fields) -> Option<&'static str> {
        let is_in_bytes = |name: &str| match described(&self.stream, fields, name) {
            Some(it) => matches!(it.written, Written::Decimal(_) | Written::VariableDecimal),
            None => self.topic().spelling.decimals != Some(Decimals::Digits),
        };
        let may_be_nan = |name: &str| {
            let ty = self.column_named(name).map(|it| it.ty);
            matches!(ty, Some(Type::Decimal { .. } | Type::Numeric)) && is_in_bytes(name)
        };
        let is_suspect = self.reader(event.writer).doubts_nulls()
            && !self.topic().spelling.facts.has_no_nan
            && (event.row.iter()).any(|(name, json)| json.get() == "null" && may_be_nan(name))
            && event.is_of_postgresql();
        is_suspect.then_some(NULL_OR_NAN)
    }

    fn column_named(&self, field: &str) -> Option<&Column> {
        let columns = &self.table().columns;
        Some(&columns[position(columns, field)?])
    }
}

impl Field {
    pub(super) fn is_default(&self, json: &str) -> bool {
        (self.default.as_ref().filter(|_| self.is_optional))
            .is_some_and(|it| json.parse::<Json>().is_ok_and(|json| json == *it))
    }
}

/// Debezium writes a text for each inner array, and never a null.
fn has_texts(json: &str) -> bool {
    (json.strip_prefix('[')).is_some_and(|it| it.trim_ascii_start().starts_with('"'))
}

//! Finds the key of a message that is rejected, so that its [origin](crate::origins) can say so.

use skewproof_query::{ChangeFormat, Row};

use super::envelopes::{self, Event, Unwrapped};
use super::values::Writer;
use super::{Changes, Raw};

impl Changes {
    /// The key that a bad message would have had under any options.
    pub fn key_of_bad(&self, raw: Raw) -> Option<Row> {
        let (table, none) = (self.table(), || vec![None; self.stream.columns.len()]);
        let reader = self.key_reader(Writer::Either);
        let in_value = |format| {
            let Unwrapped { schema, fields } = envelopes::unwrap(raw.value?, &[]).ok()??;
            let row = Event::unchecked_row(fields, &self.stream, format)?;
            let (written, mut values) = (
                self.value_schemas.fields(schema.or(raw.schema)).ok()?,
                none(),
            );
            let is_key = |at| table.key.contains(&at);
            self.fill(&mut values, &row, &written, reader, is_key)
                .ok()?;
            self.key_of(&values)
        };
        let in_key = || {
            let mut values = none();
            self.fill_from_key(&mut values, raw.key?, reader).ok()?;
            self.key_of(&values)
        };
        let formats = [ChangeFormat::Debezium, ChangeFormat::Plain];
        match formats.map(in_value) {
            [Some(one), Some(other)] if one != other => None,
            [one, other] => one.or(other).or_else(in_key),
        }
    }
}

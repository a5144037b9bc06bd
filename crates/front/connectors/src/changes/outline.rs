//! What a second reading notes of a message: its key, and as much of its row as later changes ask about.

use skewproof_query::{ChangeFormat, Row, Stream, Type, Value};

use super::doubts::has_elements;
use super::envelopes::{self, Event, Unwrapped};
use super::keys::typed;
use super::values::Writer;
use super::{Change, Changes, Doubts, Raw};

/// Some of a row's values, by column: those that its message's key has besides the table's, and a short
/// stand-in for each array that has elements.
pub struct Outline(Box<[(usize, Value)]>);

impl Outline {
    /// [`Doubts::confirmed_by`] the `row` of this key.
    pub fn confirms(
        row: Option<&Self>,
        key: &Row,
        doubts: &Doubts,
        stream: &Stream,
    ) -> Option<String> {
        let mut columns = Vec::from_iter(doubts.columns());
        columns.sort_unstable();
        let key = stream.table.as_ref()?.key.iter().zip(key);
        let row = row.map(|row| {
            let known = key.chain(row.0.iter().map(|it| (&it.0, &it.1)));
            let value = |at| known.clone().find(|it| it.0 == at).map(|it| it.1.clone());
            Row::from_iter(columns.iter().map(|at| value(at).unwrap_or_default()))
        });
        doubts.confirmed_by(row.as_ref(), &columns, stream)
    }
}

impl Changes {
    /// The row that a change leaves, if its message has this key. `None` for a deletion.
    pub fn outline(&self, change: &Change, key: Option<&[u8]>) -> Option<Outline> {
        let table = self.table();
        if self.is_deletion(change) {
            return None;
        }
        let named = key.map(|it| self.columns_in_key(it)).unwrap_or_default();
        let noted = table.columns.iter().enumerate().filter_map(|(at, column)| {
            let json = change.values[at].as_deref()?;
            let json = match column.ty {
                _ if table.key.contains(&at) => return None,
                _ if named.contains(&at) => json,
                Type::Jsonb if json.starts_with('[') && has_elements(&typed(column, json)?) => {
                    "[0]"
                }
                _ => return None,
            };
            Some((at, typed(column, json)?))
        });
        Some(Outline(noted.collect()))
    }

    pub fn is_deletion(&self, change: &Change) -> bool {
        change.values[self.table().deleted_column()].as_deref() == Some("true")
    }

    /// The key that a bad message would have had under any options.
    pub fn key_of_bad(&self, raw: Raw) -> Option<Row> {
        let (table, none) = (self.table(), || vec![None; self.stream.columns.len()]);
        let reader = self.key_reader(Writer::Either);
        let in_value = |format| {
            let Unwrapped { schema, fields } = envelopes::unwrap(raw.value?, &[]).ok()??;
            let row = Event::unchecked_row(fields, &self.stream, format)?;
            let (written, mut values) = (self.value_schemas.fields(schema).ok()?, none());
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
        formats.into_iter().find_map(in_value).or_else(in_key)
    }
}

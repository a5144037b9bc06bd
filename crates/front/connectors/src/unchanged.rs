//! Finds Debezium's events that may have left out a large array, or the table's key. No I/O.
//!
//! Unless the source sends whole rows, an update lacks the large values that it did not change. For
//! most types of array Debezium then sends null, just as if the update had set the column to NULL.
//! The two agree unless the row holds an array there, so the update is rejected only if it does.
//!
//! A deletion lacks all but the source's key. One for a table with another key is rejected if it finds no row.

use std::collections::BTreeSet;

use anyhow::Result;
use skewproof_http::decode_objects;
use skewproof_query::{Row, Stream, Value};

use crate::deletions::Rows;
use crate::stretch::Message;

const NO_ROW: &str = "the deletion's key is not in the message's key, and has no row; unless the \
    event is a repeat, give this table the source's primary key, or the source REPLICA IDENTITY FULL";

struct Change<'a> {
    message: &'a mut Message,
    key: Row,
    /// Its values in [`Unchanged::columns`], unless it is a deletion.
    values: Option<Row>,
}

/// The good records of some messages, in their order.
pub struct Unchanged<'a> {
    changes: Vec<Change<'a>>,
    /// The columns in which one of them has an unclear null.
    pub columns: Vec<usize>,
}

impl<'a> Unchanged<'a> {
    /// `None` if no message has to be checked.
    pub fn among(messages: Vec<&'a mut Message>, stream: &Stream) -> Result<Option<Self>> {
        let unclear = messages.iter().flat_map(|it| &it.unclear_nulls).copied();
        let columns = Vec::from_iter(BTreeSet::from_iter(unclear));
        let is_needed = !columns.is_empty() || messages.iter().any(|it| it.has_doubtful_key);
        let Some(table) = stream.table.as_ref().filter(|_| is_needed) else {
            return Ok(None);
        };
        let values = Vec::from_iter(messages.iter().map(|it| it.bytes()));
        let (batch, faults) = decode_objects(stream, &values).map_err(anyhow::Error::msg)?;
        let values_in = |columns: &[usize], row| {
            Row::from_iter((columns.iter()).map(|&at| Value::from_array(batch.column(at), row)))
        };
        let good = (messages.into_iter().enumerate()).filter(|(at, _)| !faults.contains_key(at));
        let changes = good.enumerate().map(|(row, (_, message))| Change {
            message,
            key: values_in(&table.key, row),
            values: (values_in(&[table.deleted_column()], row) != [Value::Boolean(true)])
                .then(|| values_in(&columns, row)),
        });
        let changes = changes.collect();
        Ok(Some(Self { changes, columns }))
    }

    /// The keys whose saved rows [`Self::reject_the_unclear`] needs.
    pub fn keys(&self) -> Vec<&Row> {
        let unclear = (self.changes.iter())
            .filter(|it| it.message.has_doubtful_key || !it.message.unclear_nulls.is_empty());
        Vec::from_iter(BTreeSet::from_iter(unclear.map(|it| &it.key)))
    }

    /// `rows` must have [`Self::columns`] after all that came before these messages. Returns whether any
    /// was rejected.
    pub fn reject_the_unclear(self, mut rows: Rows, stream: &Stream) -> bool {
        let mut has_rejected = false;
        for change in self.changes {
            let Some(values) = change.values else {
                if rows.remove(&change.key).is_none() && change.message.has_doubtful_key {
                    change.message.reject(NO_ROW);
                    has_rejected = true;
                }
                continue;
            };
            let held = rows.get(&change.key).into_iter().flatten();
            let lost = (self.columns.iter().zip(held))
                .find(|(at, old)| change.message.unclear_nulls.contains(at) && has_elements(old));
            let Some((&at, _)) = lost else {
                rows.insert(change.key, values);
                continue;
            };
            change.message.reject(&format!(
                "column \"{}\": its null may stand for a large array that did not change; \
                 give the source table REPLICA IDENTITY FULL",
                stream.columns[at].name
            ));
            has_rejected = true;
        }
        has_rejected
    }
}

fn has_elements(value: &Value) -> bool {
    let json = value.to_string();
    json.starts_with('[') && json != "[]"
}

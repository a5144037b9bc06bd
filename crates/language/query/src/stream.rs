//! A stream of records, and how it looks in Arrow.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::{Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use skewproof_expr::input::within;

use crate::{Column, SqlError};

/// A source of records for views. Unless it [is signed](Stream::is_signed), records only arrive.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// Never given to another stream or view, even after a drop.
    pub id: u64,
    /// Lower case, unless it was quoted.
    pub name: String,
    /// In the order declared.
    pub columns: Vec<Column>,
    /// Each VARCHAR column that has a length, with that length. Its type is TEXT.
    pub lengths: Vec<(usize, u32)>,
    /// How the fields of its records become its columns.
    #[serde(default)]
    pub mapping: crate::Mapping,
    /// The Kafka topic that it copies, if any.
    pub topic: Option<crate::Topic>,
    /// For how many microseconds, at least, the log keeps its records; `None` is for ever. It
    /// is zero for a table, whose records are needed only until checkpoints hold its rows.
    pub retention_micros: Option<i64>,
    /// Whether its rows can leave. Each record then has a signed weight: how many copies of it
    /// arrive, or leave if the weight is negative.
    pub is_signed: bool,
    /// Whether it is signed, and its weights are known to add up to less than a BIGINT holds. Those of
    /// a join's rows may not, and take more room.
    #[serde(default)]
    pub has_small_weights: bool,
    /// Present if its records are the puts and deletions of a table.
    pub table: Option<crate::Table>,
    /// The statement that created it.
    pub sql: String,
    /// Empty unless it is a [union](crate::Branch), which has the id 0 and is in no catalog.
    pub branches: Vec<crate::Branch>,
    /// What `ALTER` has left behind.
    #[serde(default)]
    pub past: crate::Past,
}

impl Stream {
    /// The schema of every batch of the stream's records.
    pub fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(Vec::from_iter(
            (0..self.columns.len()).map(|at| self.field(at)),
        )))
    }

    /// Whether some retention, present or past, lets its records go.
    pub fn has_had_retention(&self) -> bool {
        self.retention_micros.is_some() || self.past.kept_since_micros.is_some()
    }

    /// Cuts the spaces by which values exceed their [lengths](Self::lengths). `arrays` are the columns
    /// of some records. A value that exceeds its length by more is an error, given with its row.
    pub fn fit_lengths(&self, arrays: &mut [ArrayRef]) -> Result<(), (&Column, usize, SqlError)> {
        for &(column, length) in &self.lengths {
            let texts = arrays.get(column).and_then(|it| it.as_string_opt::<i32>());
            let is_long =
                |texts: &&StringArray| texts.offsets().lengths().any(|it| it > length as usize);
            let Some(texts) = texts.filter(is_long) else {
                continue;
            };
            let fitted = texts.iter().enumerate().map(|(row, text)| {
                let fitted = text.map(|text| within(text, length as usize).ok_or(row));
                fitted.transpose()
            });
            let fitted = fitted.collect::<Result<StringArray, _>>().map_err(|row| {
                let message = format!("value too long for type character varying({length})");
                (&self.columns[column], row, SqlError::new("22001", message))
            })?;
            arrays[column] = Arc::new(fitted);
        }
        Ok(())
    }
}

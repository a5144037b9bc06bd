//! Finds a field that a column should have had, but that came inside the text of a document.
//!
//! CSV, Arrow and Parquet can hold a JSONB column's value as a text. A path does not lead into that.

use arrow::array::{ArrayRef, AsArray};
use serde_json::Value;
use skewproof_query::{Stream, Type};

use super::names::Names;
use crate::Rejection;

/// Fails if a column is NULL although another's document has its field.
pub fn check(stream: &Stream, names: &Names, arrays: &[ArrayRef]) -> Result<(), Rejection> {
    for name in names.all().iter().filter(|it| !it.inner.all().is_empty()) {
        check(stream, &name.inner, arrays)?;
        let outer = (name.columns.iter()).find(|at| stream.columns[**at].ty == Type::Jsonb);
        let documents = outer.and_then(|at| arrays[*at].as_string_opt::<i32>());
        for (row, text) in documents.into_iter().flatten().enumerate() {
            let is_null = &|at: usize| arrays[at].is_null(row);
            if let Some(text) = text.filter(|_| has_column(&name.inner, is_null))
                && let Ok(document) = serde_json::from_str(text)
                && let Some(at) = missed(&name.inner, &document, is_null)
            {
                let column = &stream.columns[at].name;
                let path = stream.mapping.path_of(column).join(".");
                let error = format!(
                    "its field is inside a text of JSON; send JSON or a struct, or add a field named {path}"
                );
                return Err(Rejection::invalid(error).in_column(column).at_row(row));
            }
        }
    }
    Ok(())
}

fn has_column(names: &Names, is_null: &impl Fn(usize) -> bool) -> bool {
    (names.all().iter())
        .any(|it| it.columns.iter().any(|at| is_null(*at)) || has_column(&it.inner, is_null))
}

fn missed(names: &Names, document: &Value, is_null: &impl Fn(usize) -> bool) -> Option<usize> {
    let mut fields = document.as_object()?.iter().filter(|it| !it.1.is_null());
    fields.find_map(|(field, value)| {
        let (_, name) = names.find(field, 0)?;
        let own = name.columns.iter().copied().find(|at| is_null(*at));
        own.or_else(|| missed(&name.inner, value, is_null))
    })
}

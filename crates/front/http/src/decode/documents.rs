//! Finds a field that a column should have had, but that came inside a text of JSON or a list.
//!
//! A path does not lead into those. Yet another column may take them whole, so no decoder refuses them.

use arrow::array::{ArrayRef, AsArray};
use serde_json::Value;
use skewproof_query::{Stream, Type};

use super::names::Names;
use crate::Rejection;

/// Fails if a column is NULL although another's document has its field.
pub fn check(stream: &Stream, names: &Names, arrays: &[ArrayRef]) -> Result<(), Rejection> {
    for name in names.all().iter().filter(|it| !it.inner.all().is_empty()) {
        check(stream, &name.inner, arrays)?;
        let may_hold_json = |at: &&usize| {
            matches!(
                stream.columns[**at].ty,
                Type::Jsonb | Type::Text | Type::Char(_)
            )
        };
        let outer = name.columns.iter().find(may_hold_json);
        let documents = outer.and_then(|at| arrays[*at].as_string_opt::<i32>());
        for (row, text) in documents.into_iter().flatten().enumerate() {
            let is_null = &|at: usize| arrays[at].is_null(row);
            if let Some(text) = text.filter(|_| has_column(&name.inner, is_null))
                && let Some(at) = missed_in_text(&name.inner, text, is_null)
            {
                let column = &stream.columns[at].name;
                let path = stream.mapping.path_of(column).join(".");
                let error = format!(
                    "its field is inside a text of JSON or a list; send an object or a struct, or add a field named {path}"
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

fn missed_in_text(names: &Names, text: &str, is_null: &impl Fn(usize) -> bool) -> Option<usize> {
    let text = Some(text).filter(|it| it.trim_start().starts_with(['{', '[', '"']))?;
    missed(names, &serde_json::from_str(text).ok()?, is_null)
}

fn missed(names: &Names, document: &Value, is_null: &impl Fn(usize) -> bool) -> Option<usize> {
    let fields = match document {
        _ if names.all().is_empty() => return None,
        Value::String(text) => return missed_in_text(names, text, is_null),
        Value::Array(list) => return list.iter().find_map(|it| missed(names, it, is_null)),
        other => other.as_object()?,
    };
    let mut fields = fields.iter().filter(|it| !it.1.is_null());
    fields.find_map(|(field, value)| {
        let (_, name) = names.find(field, 0)?;
        let own = name.columns.iter().copied().find(|at| is_null(*at));
        own.or_else(|| missed(&name.inner, value, is_null))
    })
}

//! The JSON of a query's result. It can be several times the size of the rows, so it is written only as
//! fast as the client takes it, and the rows count against their pool until then.

use std::convert::Infallible;

use axum::body::Body;
use serde_json::json;
use skewproof_postgres::Answer;

/// An answer is written in chunks of about this size.
const CHUNK_BYTES: usize = 1 << 20;

/// The body for the first `most_rows` of an answer.
pub fn body(answer: Answer, most_rows: usize) -> Body {
    let mut chunks = chunks(answer, most_rows).peekable();
    let first = chunks.next().unwrap_or_default();
    if chunks.peek().is_none() {
        return first.into();
    }
    let all = std::iter::once(first).chain(chunks);
    Body::from_stream(futures::stream::iter(all.map(Ok::<_, Infallible>)))
}

fn chunks(answer: Answer, most_rows: usize) -> impl Iterator<Item = String> {
    let names = Vec::from_iter(answer.columns().iter().map(|column| &column.name));
    let head = format!(r#"{{"columns":{},"rows":["#, json!(names));
    let tail = format!(r#"],"truncated":{}}}"#, answer.rows().len() > most_rows);
    // Each row has a piece for each of its values, and one that ends it.
    let (rows, places) = (answer.rows().len().min(most_rows), names.len() + 1);
    let middle = (0..rows * places).map(move |at| piece(&answer, at / places, at % places));
    in_chunks(std::iter::once(head).chain(middle).chain([tail]))
}

/// Joins small pieces of text, as they are asked for.
pub fn in_chunks(mut pieces: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
    std::iter::from_fn(move || {
        let mut chunk = pieces.next()?;
        while chunk.len() < CHUNK_BYTES
            && let Some(piece) = pieces.next()
        {
            chunk += &piece;
        }
        Some(chunk)
    })
}

fn piece(answer: &Answer, row: usize, place: usize) -> String {
    let column = answer.columns().get(place);
    let before = match (row, place, column) {
        (0, 0, _) => "[",
        (_, 0, _) => ",[",
        (_, _, Some(_)) => ",",
        (_, _, None) => "",
    };
    let Some((column, value)) = column.zip(answer.rows()[row].get(place)) else {
        return format!("{before}]");
    };
    let text = (!value.is_null()).then(|| value.printed_as(column.ty).to_string());
    format!("{before}{}", json!(text))
}

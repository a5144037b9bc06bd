//! The option `former_names`, by which a dump says under which names a topic's older messages have a column.
//!
//! A stream keeps those in its [`Past`](crate::Past), which each `RENAME COLUMN` adds to. So the option counts only
//! when the stream is created, and a file may leave it out afterwards.

use super::stream_text::StreamText;
use crate::syntax::quoted;
use crate::{SqlError, Stream, syntax, tokens};

pub(crate) const FORMER_NAMES: &str = "former_names";

/// The statement that would create `stream` with the names that its columns have had. If one of them has meant two
/// columns, [`Stream::check_former_names`] refuses that statement.
pub(super) fn with_former_names(stream: &Stream) -> Result<String, SqlError> {
    let mut items = Vec::new();
    for (at, column) in stream.columns.iter().enumerate() {
        let own = stream
            .past
            .renamed
            .iter()
            .filter(|it| it.0 == stream.slot(at));
        items.extend(
            own.map(|(_, former)| format!("{} = {}", quoted(&column.name), quoted(former))),
        );
    }
    if items.is_empty() {
        return Ok(stream.sql.clone());
    }
    let mut text = StreamText::of(stream)?;
    text.set(FORMER_NAMES, Some(items.join(", ")));
    Ok(text.to_string())
}

/// Gives a new `stream` the former names in a list such as `amount = cents, host = "Host name"`.
pub(super) fn adopt(stream: &mut Stream, list: &str) -> Result<(), SqlError> {
    let invalid = || {
        let message = "former_names needs kafka_topic, and must list columns with their earlier names, as in \
                       'amount = cents'";
        SqlError::new("22023", message)
    };
    let [source] = tokens::split(list)?.try_into().map_err(|_| invalid())?;
    let pairs = source.parse(|parser| {
        Ok(parser.parse_comma_separated(|parser| {
            let column = syntax::name(&parser.parse_identifier()?);
            parser.expect_token(&sqlparser::tokenizer::Token::Eq)?;
            Ok((column, syntax::name(&parser.parse_identifier()?)))
        })?)
    });
    for (column, former) in pairs.map_err(|_| invalid())? {
        let slot = stream
            .declared_columns()
            .iter()
            .position(|it| it.name == column);
        let slot = slot
            .filter(|_| stream.topic.is_some())
            .ok_or_else(invalid)?;
        stream.past.renamed.push((slot, former));
    }
    Ok(())
}

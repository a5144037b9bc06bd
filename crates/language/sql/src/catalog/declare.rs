//! `ALTER TABLE ... SET` and `RESET`, which change what a table declares about its topic.
//!
//! Only copiers read those declarations, so the table's view is left as it is.

use std::sync::Arc;

use super::rename::check_is_settled;
use super::stream_text::{StreamText, name_of};
use super::{Kind, wrong_kind};
use crate::definition::TableSettings;
use crate::{
    Catalog, ChangeFormat, Column, Decimals, Defined, Mapping, MessageKey, SqlError, Stream, Topic,
    Type, spelling,
};

/// Gives a table the options `set`, and takes those in `reset` away. It reads its topic again, unless
/// those only vouch for its source, or neither its options nor its columns have changed since the last time.
pub(super) fn alter_table(
    catalog: &mut Catalog,
    settings: TableSettings,
) -> Result<Defined, SqlError> {
    let TableSettings {
        ref name,
        if_exists,
        set,
        reset,
        ..
    } = settings;
    let defined = Defined {
        tag: "ALTER TABLE".into(),
        ..Defined::default()
    };
    let exists = catalog.stream(name).is_some()
        || catalog.view(name).is_some()
        || catalog.plain_view(name).is_some();
    let stream = match catalog.stream(name).filter(|it| it.table.is_some()) {
        Some(stream) => stream,
        None if exists => return Err(wrong_kind(name, Kind::Table)),
        None if if_exists => return Ok(defined),
        None => return Err(SqlError::no_relation(name)),
    };
    let changed = Vec::from_iter(set.iter().map(name_of).chain(reset));
    if let Some(name) = changed
        .iter()
        .find(|it| !spelling::OPTIONS.contains(&it.as_str()))
    {
        return Err(SqlError::unsupported(format_args!(
            "altering the option {name}"
        )));
    }
    check_is_settled(catalog, name)?;
    let no_topic = || SqlError::new("22023", format!("table \"{name}\" reads no topic"));
    let topic = stream.topic.as_ref().ok_or_else(no_topic)?;
    let mut text = StreamText::of(stream)?;
    text.options.retain(|it| !changed.contains(&name_of(it)));
    text.options.extend(set);
    let (sql, mut options) = (text.to_string(), text.options);
    let mapping = spelling::take_mapping(&mut options, stream.declared_columns())?;
    let (format, spelling) = spelling::take(&mut options)?;
    if let Some(name) = options.iter().map(name_of).find(|it| changed.contains(it)) {
        return Err(SqlError::new("22023", format!("{name} is given twice")));
    }
    let is_same = (format, &spelling, &mapping) == (topic.format, &topic.spelling, &stream.mapping);
    let only_vouches = (changed.iter()).all(|it| spelling::FACTS.contains(&it.as_str()));
    let reads_again = !only_vouches && (!is_same || topic.redeclared != topic.rereads);
    if is_same && !reads_again {
        return Ok(defined);
    }
    let mut topic = Topic {
        format,
        spelling,
        ..topic.clone()
    };
    if reads_again {
        if let Some(field) = stream.name_with_two_meanings() {
            let message = format!(
                "the topic cannot be read again, since \"{field}\" has been the name of two columns; \
                 create the table again with the new options"
            );
            return Err(SqlError::new("55000", message));
        }
        topic.rereads = next_reading(&topic)?;
        topic.redeclared = topic.rereads;
    }
    let altered = Stream {
        topic: Some(topic),
        sql,
        mapping,
        ..Stream::clone(stream)
    };
    check_that_rows_are_replaced(stream, &altered)?;
    altered.check_declarations(Some(stream))?;
    catalog.streams.insert(name.to_owned(), Arc::new(altered));
    Ok(defined)
}

fn next_reading(topic: &Topic) -> Result<u16, SqlError> {
    let too_often = || SqlError::new("54000", "the table has been altered too often");
    topic.rereads.checked_add(1).ok_or_else(too_often)
}

/// Has a table whose columns change read its topic again, since its source may have changed first. The topic
/// then has values for an added or a renamed column, or changes that were rejected for lack of a field.
pub(super) fn fill_added_columns(old: &Stream, mut new: Stream) -> Result<Stream, SqlError> {
    new.check_captured_names(old)?;
    new.check_declarations(Some(old))?;
    let is_fillable = |at| new.slot(at) >= old.slots_used() && !new.has_reused_name(at);
    let has_lost_a_name =
        (&new.past.dropped, &new.past.renamed) != (&old.past.dropped, &old.past.renamed);
    if new.table.is_some()
        && (has_lost_a_name || (0..new.columns.len()).any(is_fillable))
        && let Some(topic) = &mut new.topic
    {
        topic.rereads = next_reading(topic)?;
    }
    Ok(new)
}

/// Fails if a message could give another record than before, which would not replace the earlier one: it
/// has another key, or the same version.
fn check_that_rows_are_replaced(stream: &Stream, altered: &Stream) -> Result<(), SqlError> {
    let (Some(table), Some(old), Some(new)) = (&stream.table, &stream.topic, &altered.topic) else {
        return Ok(());
    };
    let would_stay = |&(at, column): &(usize, &Column)| {
        (table.version.is_some() || table.key.contains(&at))
            && is_read_otherwise(
                column,
                table.key == [at],
                [old, new],
                [&stream.mapping, &altered.mapping],
            )
    };
    let Some((_, column)) = table.columns.iter().enumerate().find(would_stay) else {
        return Ok(());
    };
    let message = format!(
        "this changes how column \"{}\" is read, but rows that have another key or the same version \
         would not be replaced; create the table again with the new options",
        column.name
    );
    Err(SqlError::new("55000", message))
}

/// Whether the second of two topics changes, or takes back, what the first declares about a column.
fn is_read_otherwise(
    column: &Column,
    is_whole_key: bool,
    topics: [&Topic; 2],
    mappings: [&Mapping; 2],
) -> bool {
    fn differs<T: PartialEq>([old, new]: [Option<T>; 2]) -> bool {
        old.is_some() && old != new
    }
    let is_plain = |it: &Topic| match it.format? {
        ChangeFormat::Plain => Some(true),
        ChangeFormat::Flattened => Some(false),
        ChangeFormat::Debezium | ChangeFormat::Upsert => None,
    };
    let decimals = |it: &Topic| {
        let by_format = (is_plain(it) == Some(true)).then_some(Decimals::Digits);
        it.spelling.decimals.or(by_format)
    };
    let quotes = |it: &Topic| (it.spelling.message_key).filter(|it| *it != MessageKey::Other);
    match column.ty {
        _ if differs(mappings.map(|it| Some(it.path_of(&column.name)))) => true,
        Type::Timestamp | Type::TimestampTz => differs(mappings.map(|it| it.unit_of(&column.name))),
        Type::Decimal { .. } => differs(topics.map(decimals)),
        Type::Jsonb => differs(topics.map(is_plain)),
        Type::Text | Type::Char(_) => is_whole_key && differs(topics.map(quotes)),
        _ => false,
    }
}

//! Finds the fields that are nested, or that have other names than their columns.
//!
//! A renamed column also takes the field of its former name, since the topic keeps the messages that
//! were written before. They may not have been copied yet, or may be read a second time.

use serde_json::value::RawValue;
use skewproof_query::Stream;

use super::doubts::check_that_it_was_sent;
use super::envelopes::{Object, object, position};
use super::values::text;

/// Where a column's field may be, best first. There is nothing if it can only have the column's name.
pub fn paths_of(stream: &Stream, at: usize) -> Vec<Vec<&str>> {
    let name = stream.columns[at].name.as_str();
    let mut former = stream.former_names(at).peekable();
    if !(stream.mapping.paths.contains_key(name) || name.contains('.') || former.peek().is_some()) {
        return Vec::new();
    }
    let names = std::iter::once(name).chain(former);
    names.map(|it| stream.mapping.path_of(it)).collect()
}

fn get<'a>(object: &Object<'a>, name: &str) -> Option<&'a RawValue> {
    let folded = || object.iter().find(|it| it.0.to_lowercase() == name);
    object.get(name).or_else(|| Some(folded()?.1)).copied()
}

fn nested<'a>(row: &Object<'a>, path: &[&str]) -> Option<&'a RawValue> {
    let inside = |outer: &'a RawValue, name: &&str| get(&object(outer.get().as_bytes())?, name);
    path[1..].iter().try_fold(get(row, path[0])?, inside)
}

fn find<'a>(row: &Object<'a>, path: &[&str]) -> Option<&'a RawValue> {
    get(row, &path.join(".")).or_else(|| nested(row, path))
}

/// The columns for which a row that is named [by columns](by_columns) has another value under a former name.
/// The option `fields` says which is meant.
pub fn twice_named(stream: &Stream, row: &Object) -> Vec<usize> {
    let is_twice_named = |&at: &usize| {
        let name = &stream.columns[at].name;
        let differs = |it: &RawValue| row.get(name).is_some_and(|own| own.get() != it.get());
        let mut former = stream.former_names(at).map(|it| stream.mapping.path_of(it));
        former.any(|path| find(row, &path).is_some_and(differs))
            && !stream.mapping.paths.contains_key(name)
    };
    Vec::from_iter((0..stream.columns.len()).filter(is_twice_named))
}

/// Gives those fields the names of the columns that they fill.
pub fn by_columns<'a>(stream: &Stream, mut row: Object<'a>) -> Object<'a> {
    let mut found = Vec::new();
    for at in 0..stream.columns.len() {
        let paths = paths_of(stream, at);
        let json = paths.iter().find_map(|path| find(&row, path));
        found.extend((!paths.is_empty()).then_some((at, json)));
    }
    for (at, json) in found {
        row.retain(|field, _| position(&stream.columns, field) != Some(at));
        row.extend(json.map(|it| (stream.columns[at].name.clone(), it)));
    }
    row
}

/// Fails if a path meets something that may hide its field, which would be taken for NULL.
pub fn check(stream: &Stream, row: &Object) -> Result<(), String> {
    for (at, column) in stream.columns.iter().enumerate() {
        let paths = paths_of(stream, at);
        let Some(path) = paths.first().filter(|it| get(row, &it.join(".")).is_none()) else {
            continue;
        };
        for outer in (1..path.len()).map_while(|depth| nested(row, &path[..depth])) {
            let (name, outer) = (&column.name, outer.get());
            check_that_it_was_sent(name, outer)?;
            if outer.starts_with('[')
                || text(outer).is_some_and(|it| object(it.as_bytes()).is_some())
            {
                return Err(format!(
                    "column \"{name}\": its path cannot lead into {outer:.60}; read all of that into a \
                     JSONB column instead, and take the field in a view"
                ));
            }
        }
    }
    Ok(())
}

//! Quotes names and texts for use in SQL.

use crate::{SqlError, Value};

/// The words that PostgreSQL 15 reserves in some places, and so quotes as names.
pub const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently \
    constraint create cross current_catalog current_date current_role current_schema \
    current_time current_timestamp current_user dec decimal default deferrable desc distinct do \
    else end except exists extract false fetch float for foreign freeze from full grant greatest \
    group grouping having ilike in initially inner inout int integer intersect interval into is \
    isnull join lateral leading least left like limit localtime localtimestamp national natural \
    nchar none normalize not notnull null nullif numeric offset on only or order out outer \
    overlaps overlay placing position precision primary real references returning right row \
    select session_user setof similar smallint some substring symmetric table tablesample then \
    time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest \
    xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

/// `name`, in double quotes if it would not be read back without them.
pub fn quote_identifier(name: &str) -> String {
    let is_start = |c: char| c.is_ascii_lowercase() || c == '_';
    let is_plain = name.starts_with(is_start)
        && name.chars().all(|c| is_start(c) || c.is_ascii_digit())
        && KEYWORDS.split(' ').all(|keyword| keyword != name);
    if is_plain {
        name.into()
    } else {
        format!("\"{}\"", name.replace('"', "\"\""))
    }
}

pub(super) fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!(
        "{prefix}'{}'",
        text.replace('\\', "\\\\").replace('\'', "''")
    )
}

/// Splits a qualified name at its dots. Each part loses its quotes, or else is folded to lower case.
pub(super) fn name_parts(name: &str) -> Result<Vec<Value>, SqlError> {
    let invalid = || {
        let message = format!("string is not a valid identifier: \"{name}\"");
        SqlError::new("22023", message)
    };
    let is_space = |c: char| c.is_ascii_whitespace();
    let (mut parts, mut rest) = (Vec::new(), name);
    loop {
        let (part, after) = first_name(rest.trim_start_matches(is_space)).ok_or_else(invalid)?;
        parts.push(part.as_str().into());
        rest = match after.trim_start_matches(is_space) {
            "" => return Ok(parts),
            more => more.strip_prefix('.').ok_or_else(invalid)?,
        };
    }
}

/// The name at the start of `text`, and what follows it.
fn first_name(text: &str) -> Option<(String, &str)> {
    let Some(mut rest) = text.strip_prefix('"') else {
        let is_start = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
        let rest = text.trim_start_matches(|c| is_start(c) || c.is_ascii_digit() || c == '$');
        let name = &text[..text.len() - rest.len()];
        return (name.starts_with(is_start)).then(|| (name.to_ascii_lowercase(), rest));
    };
    let mut name = String::new();
    loop {
        let (piece, after) = rest.split_once('"')?;
        name += piece;
        match after.strip_prefix('"') {
            Some(more) => rest = more,
            None => return (!name.is_empty()).then_some((name, after)),
        }
        name.push('"');
    }
}

//! The options by which a stream or a table declares how its input is written.

use std::collections::BTreeMap;

use skewproof_query::{Facts, Keys, Truncations};
use sqlparser::ast::SqlOption;

use crate::topic::take_string;
use crate::{
    ChangeFormat, Column, Decimals, Epoch, EpochUnit, Mapping, MessageKey, Spelling, SqlError, Type,
};

/// These are also the options that `ALTER TABLE` can change.
pub(crate) const OPTIONS: [&str; 15] = [
    "format",
    "epoch",
    "fields",
    "decimals",
    "message_key",
    "replica_identity",
    "nulls",
    "defaults",
    "arrays",
    "key_partition",
    "truncations",
    "primary_key",
    "timestamps",
    "versions",
    "nan",
];
/// The last of those only vouch for the source, and do not say how a message is read.
pub(crate) const FACTS: &[&str] = OPTIONS.split_at(9).1;
const TRUNCATIONS: [(&str, Truncations); 2] =
    [("never", Truncations::Never), ("sent", Truncations::Sent)];
const PRIMARY_KEYS: [(&str, Keys); 2] = [
    ("immediate", Keys::Immediate),
    ("deferrable", Keys::Deferrable),
];
const MAX_PATH_NAMES: usize = 32;
const FORMATS: [(&str, ChangeFormat); 4] = [
    ("debezium", ChangeFormat::Debezium),
    ("flattened", ChangeFormat::Flattened),
    ("plain", ChangeFormat::Plain),
    ("upsert", ChangeFormat::Upsert),
];
const UNITS: [(&str, EpochUnit); 4] = [
    ("s", EpochUnit::Seconds),
    ("ms", EpochUnit::Milliseconds),
    ("us", EpochUnit::Microseconds),
    ("ns", EpochUnit::Nanoseconds),
];
const DECIMALS: [(&str, Decimals); 2] =
    [("digits", Decimals::Digits), ("base64", Decimals::Base64)];
const KEYS: [(&str, MessageKey); 3] = [
    ("json", MessageKey::Json),
    ("text", MessageKey::Text),
    ("other", MessageKey::Other),
];

/// Takes these options out of the WITH list of a table, but for those of its mapping.
pub(crate) fn take(
    options: &mut Vec<SqlOption>,
) -> Result<(Option<ChangeFormat>, Spelling), SqlError> {
    let spelling = Spelling {
        decimals: take_choice(options, "decimals", &DECIMALS)?,
        message_key: take_choice(options, "message_key", &KEYS)?,
        has_whole_rows: take_choice(options, "replica_identity", &[("full", ())])?.is_some(),
        has_exact_nulls: take_choice(options, "nulls", &[("exact", ())])?.is_some(),
        has_exact_defaults: take_choice(options, "defaults", &[("exact", ())])?.is_some(),
        has_flat_arrays: take_choice(options, "arrays", &[("flat", ())])?.is_some(),
        has_fixed_keys: take_choice(options, "key_partition", &[("fixed", ())])?.is_some(),
        is_enveloped: None,
        facts: Facts {
            truncations: take_choice(options, "truncations", &TRUNCATIONS)?,
            keys: take_choice(options, "primary_key", &PRIMARY_KEYS)?,
            has_ordered_timestamps: take_choice(options, "timestamps", &[("ordered", ())])?
                .is_some(),
            has_rising_versions: take_choice(options, "versions", &[("rising", ())])?.is_some(),
            has_no_nan: take_choice(options, "nan", &[("never", ())])?.is_some(),
        },
    };
    Ok((take_choice(options, "format", &FORMATS)?, spelling))
}

/// The same for a stream.
pub(crate) fn take_for_stream(options: &mut Vec<SqlOption>) -> Result<Spelling, SqlError> {
    Ok(Spelling {
        is_enveloped: take_choice(options, "envelope", &[("connect", true), ("none", false)])?,
        ..Spelling::default()
    })
}

/// Takes the options that any stream or table of these columns may have.
pub(crate) fn take_mapping(
    options: &mut Vec<SqlOption>,
    columns: &[Column],
) -> Result<Mapping, SqlError> {
    let epoch = take_string(options, "epoch")?.map(|it| epoch(&it, columns));
    let paths = take_string(options, "fields")?.map(|it| paths(&it, columns));
    Ok(Mapping {
        epoch: epoch.transpose()?.unwrap_or_default(),
        paths: paths.transpose()?.unwrap_or_default(),
    })
}

/// The new texts of those options of a `mapping` that name a column, once that has a `new` name or is dropped.
pub(crate) fn renamed(
    mapping: &Mapping,
    old: &str,
    new: Option<&str>,
) -> Vec<(&'static str, Option<String>)> {
    let unit = |unit: &EpochUnit| {
        String::from_iter(UNITS.iter().filter(|it| it.1 == *unit).map(|it| it.0))
    };
    let item = |name: &str, value: String| {
        let name = if name == old { new? } else { name };
        Some(format!("\"{name}\" = {value}"))
    };
    let units = (mapping.epoch.columns.iter()).filter_map(|(name, it)| item(name, unit(it)));
    let units = Vec::from_iter(mapping.epoch.others.iter().map(unit).chain(units));
    let paths = (mapping.paths.iter())
        .filter_map(|(name, it)| item(name, format!("\"{}\"", it.join("\".\""))));
    let lists = [
        (mapping.epoch.columns.contains_key(old)).then_some(("epoch", units)),
        (mapping.paths.contains_key(old)).then(|| ("fields", paths.collect())),
    ];
    let text = |items: Vec<String>| (!items.is_empty()).then(|| items.join(", "));
    Vec::from_iter(
        lists
            .into_iter()
            .flatten()
            .map(|(option, items)| (option, text(items))),
    )
}

pub(crate) fn take_choice<T: Copy>(
    options: &mut Vec<SqlOption>,
    key: &str,
    choices: &[(&str, T)],
) -> Result<Option<T>, SqlError> {
    let text = take_string(options, key)?;
    text.map(|it| choose(key, &it, choices)).transpose()
}

fn choose<T: Copy>(what: &str, text: &str, choices: &[(&str, T)]) -> Result<T, SqlError> {
    let chosen = choices.iter().find(|it| it.0.eq_ignore_ascii_case(text));
    chosen.map(|it| it.1).ok_or_else(|| {
        let names = Vec::from_iter(choices.iter().map(|it| it.0)).join("' or '");
        SqlError::new("22023", format!("{what} must be '{names}'"))
    })
}

/// Reads a list such as `ms, updated_at=us`.
fn epoch(list: &str, columns: &[Column]) -> Result<Epoch, SqlError> {
    let mut epoch = Epoch::default();
    for item in list.split(',') {
        let unit = |text: &str| choose("a unit in epoch", text.trim(), &UNITS);
        let earlier = match item.rsplit_once('=') {
            None => epoch.others.replace(unit(item)?),
            Some((name, text)) => epoch
                .columns
                .insert(time_column(name, columns)?, unit(text)?),
        };
        if earlier.is_some() {
            return Err(SqlError::new("22023", "epoch gives a column two units"));
        }
    }
    Ok(epoch)
}

/// Reads a list such as `cpu = cpuPct, host = resource."host.name"`.
fn paths(list: &str, columns: &[Column]) -> Result<BTreeMap<String, Vec<String>>, SqlError> {
    let mut paths = BTreeMap::new();
    for item in split_outside_quotes(list, ',') {
        let invalid = || {
            let message = format!(
                "fields must give columns one path each, as in 'host = resource.host', and not \"{item}\""
            );
            SqlError::new("22023", message)
        };
        let (name, path) = item.split_once('=').ok_or_else(invalid)?;
        let column = column_named(name, columns).ok_or_else(invalid)?;
        let path = split_outside_quotes(path, '.').map(|it| unquoted(it).to_owned());
        let path = Vec::from_iter(path);
        if path.len() > MAX_PATH_NAMES
            || path.iter().any(|it| it.is_empty() || it.contains('"'))
            || paths.insert(column.name.clone(), path).is_some()
        {
            return Err(invalid());
        }
    }
    Ok(paths)
}

fn split_outside_quotes(text: &str, separator: char) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    let parts = text.split(move |it| {
        is_quoted ^= it == '"';
        it == separator && !is_quoted
    });
    parts.map(str::trim)
}

fn unquoted(name: &str) -> &str {
    (name.strip_prefix('"').and_then(|it| it.strip_suffix('"'))).unwrap_or(name)
}

fn column_named<'a>(name: &str, columns: &'a [Column]) -> Option<&'a Column> {
    let name = unquoted(name.trim());
    let find = |name: &str| columns.iter().find(|it| it.name == name);
    find(name).or_else(|| find(&name.to_lowercase()))
}

fn time_column(name: &str, columns: &[Column]) -> Result<String, SqlError> {
    let name = name.trim();
    match column_named(name, columns) {
        Some(it) if matches!(it.ty, Type::Timestamp | Type::TimestampTz) => Ok(it.name.clone()),
        _ => {
            let message = format!("epoch names \"{name}\", which is not a column of times");
            Err(SqlError::new("22023", message))
        }
    }
}

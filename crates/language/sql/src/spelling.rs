//! The options by which a table declares how its topic is written.

use sqlparser::ast::SqlOption;

use crate::topic::take_string;
use crate::{
    ChangeFormat, Column, Decimals, Epoch, EpochUnit, MessageKey, Spelling, SqlError, Type,
};

/// These are also the options that `ALTER TABLE` can change.
pub(crate) const OPTIONS: [&str; 7] = [
    "format",
    "epoch",
    "decimals",
    "message_key",
    "replica_identity",
    "nulls",
    "key_partition",
];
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

/// Takes these options out of the WITH list of a table that has `columns`.
pub(crate) fn take(
    options: &mut Vec<SqlOption>,
    columns: &[Column],
) -> Result<(Option<ChangeFormat>, Spelling), SqlError> {
    let spelling = Spelling {
        epoch: take_epoch(options, columns)?,
        decimals: take_choice(options, "decimals", &DECIMALS)?,
        message_key: take_choice(options, "message_key", &KEYS)?,
        has_whole_rows: take_choice(options, "replica_identity", &[("full", ())])?.is_some(),
        has_exact_nulls: take_choice(options, "nulls", &[("exact", ())])?.is_some(),
        has_fixed_keys: take_choice(options, "key_partition", &[("fixed", ())])?.is_some(),
        is_enveloped: None,
    };
    Ok((take_choice(options, "format", &FORMATS)?, spelling))
}

/// The same for a stream.
pub(crate) fn take_for_stream(
    options: &mut Vec<SqlOption>,
    columns: &[Column],
) -> Result<Spelling, SqlError> {
    Ok(Spelling {
        epoch: take_epoch(options, columns)?,
        is_enveloped: take_choice(options, "envelope", &[("connect", true), ("none", false)])?,
        ..Spelling::default()
    })
}

fn take_epoch(options: &mut Vec<SqlOption>, columns: &[Column]) -> Result<Epoch, SqlError> {
    take_string(options, "epoch")?.map_or(Ok(Epoch::default()), |it| epoch(&it, columns))
}

fn take_choice<T: Copy>(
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
                .insert(time_column(name.trim(), columns)?, unit(text)?),
        };
        if earlier.is_some() {
            return Err(SqlError::new("22023", "epoch gives a column two units"));
        }
    }
    Ok(epoch)
}

fn time_column(name: &str, columns: &[Column]) -> Result<String, SqlError> {
    let find = |name: &str| columns.iter().find(|it| it.name == name);
    match find(name).or_else(|| find(&name.to_lowercase())) {
        Some(it) if matches!(it.ty, Type::Timestamp | Type::TimestampTz) => Ok(it.name.clone()),
        _ => {
            let message = format!("epoch names \"{name}\", which is not a column of times");
            Err(SqlError::new("22023", message))
        }
    }
}

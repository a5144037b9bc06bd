//! What a definition declares about its topic's messages, where they do not say it themselves.

use serde::{Deserialize, Serialize};

/// How a topic writes what could mean two things. By default nothing is declared, and such a message
/// is rejected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Spelling {
    /// `decimals`: how numbers are written in strings.
    pub decimals: Option<Decimals>,
    /// `message_key`: how a message's key is written, or that it is not the table's.
    pub message_key: Option<MessageKey>,
    /// `replica_identity = 'full'`: the source gives Debezium whole old rows.
    pub has_whole_rows: bool,
    /// `nulls = 'exact'`: a null never stands for an array, a part of one, or NaN.
    pub has_exact_nulls: bool,
    /// `key_partition = 'fixed'`: all the changes of a key are in one partition.
    pub has_fixed_keys: bool,
    /// `envelope`: whether a stream's `{"schema": ..., "payload": ...}` is Kafka Connect's, or a record.
    pub is_enveloped: Option<bool>,
    /// `defaults = 'exact'`: a column's default never stands for NULL.
    pub has_exact_defaults: bool,
    /// `arrays = 'flat'`: no array of texts has several dimensions.
    pub has_flat_arrays: bool,
    /// What it vouches for. No message is read otherwise for that.
    pub facts: Facts,
}

/// What is true of a table's source, [though no message can show it](crate::Undeclared).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Facts {
    /// `truncations`
    pub truncations: Option<Truncations>,
    /// `primary_key`
    pub keys: Option<Keys>,
    /// `timestamps = 'ordered'`: a key's later change never has an earlier timestamp.
    pub has_ordered_timestamps: bool,
    /// `versions = 'rising'`: a key that is inserted again gets a higher version than it has had.
    pub has_rising_versions: bool,
    /// `nan = 'never'`: no `NUMERIC` is NaN or infinite.
    pub has_no_nan: bool,
}

/// Why no `TRUNCATE` of a source goes unnoticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Truncations {
    /// There is none.
    Never,
    /// Debezium sends an event for each.
    Sent,
}

/// Whether two rows of a source can have one key for a moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Keys {
    /// They cannot.
    Immediate,
    /// They can.
    Deferrable,
}

/// How a number is written in a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decimals {
    /// As in `"12.50"`.
    Digits,
    /// Without its point, in two's complement. The column gives the scale.
    Base64,
}

/// What a message's key is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MessageKey {
    /// The table's key in JSON, so quotes around a text are no part of it.
    Json,
    /// The table's key as it is, with any quotes or braces.
    Text,
    /// Something else. The table's key is only in the value, and never changes.
    Other,
}

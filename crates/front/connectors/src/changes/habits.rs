//! What a topic's earlier messages have shown of how it writes values that can be read in two ways.
//!
//! Nothing of it is saved. A copier learns it again from the messages that it reads.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::IgnoredAny;
use skewproof_query::Type;

use super::logical::{self, Logical};

/// How one topic is written.
#[derive(Default)]
pub struct Habits {
    /// Whether the last value was an event that Debezium has flattened.
    pub is_flattened: bool,
    /// Whether the last update came with its old row, as it does under `REPLICA IDENTITY FULL`.
    pub has_whole_rows: bool,
    /// For each column, whether its last clear string was a number in digits, and not in base 64.
    in_digits: BTreeMap<usize, bool>,
    /// The columns that have held an array for which Debezium has no placeholder.
    without_placeholders: BTreeSet<usize>,
    /// How many keys have been plain text that is not JSON, and how many have been JSON strings.
    plain_keys: u64,
    quoted_keys: u64,
}

impl Habits {
    pub fn note_key(&mut self, key: &[u8]) {
        match serde_json::from_slice::<IgnoredAny>(key) {
            Ok(_) => self.quoted_keys += u64::from(key.trim_ascii_start().starts_with(b"\"")),
            Err(_) => self.plain_keys += 1,
        }
    }

    /// Keys are counted so that a stray one does not get all those of a topic of JSON rejected.
    pub fn has_plain_keys(&self) -> bool {
        self.plain_keys >= self.quoted_keys.max(1)
    }

    /// The logical type of a value in a Debezium event that has no schema, if it has one.
    pub fn assume(&mut self, column: usize, ty: Type, json: &str) -> Option<Logical> {
        if ty.is_number() && json.starts_with('"') {
            match (logical::is_quoted_number(json), logical::is_base_64(json)) {
                (false, false) => {}
                (true, true) => match self.in_digits.get(&column) {
                    Some(true) => return None,
                    // Base 64 soon shows itself, but a column of years never does. It is presumed only
                    // where it is Debezium's default and the scale is known.
                    None if self.is_flattened || !matches!(ty, Type::Decimal { .. }) => {
                        return None;
                    }
                    _ => {}
                },
                (is_digits, _) => drop(self.in_digits.insert(column, is_digits)),
            }
        }
        let assumed = logical::assumed(ty, json);
        if assumed.is_some_and(Logical::lacks_placeholder) {
            self.without_placeholders.insert(column);
        }
        assumed
    }

    pub fn lacks_placeholder(&self, column: usize) -> bool {
        self.without_placeholders.contains(&column)
    }
}

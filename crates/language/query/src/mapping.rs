//! What a definition declares about the fields of its records, in whichever way they come.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Type, Value};

/// How a record's fields become a stream's columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Mapping {
    /// `epoch`: the units of times that are numbers.
    pub epoch: Epoch,
    /// `fields`: by a column's name, the names that lead to its field.
    pub paths: BTreeMap<String, Vec<String>>,
}

impl Mapping {
    /// The unit of the column with this name, if one is declared.
    pub fn unit_of(&self, column: &str) -> Option<EpochUnit> {
        self.own_unit_of(column).or(self.epoch.others)
    }

    /// The unit that is declared for just this column. The times that Debezium adds to a row have theirs
    /// in their fields' names.
    pub fn own_unit_of(&self, column: &str) -> Option<EpochUnit> {
        let named = |field: &str| match field {
            "__ts_ms" | "__source_ts_ms" => Some(EpochUnit::Milliseconds),
            "__ts_us" | "__source_ts_us" => Some(EpochUnit::Microseconds),
            "__ts_ns" | "__source_ts_ns" => Some(EpochUnit::Nanoseconds),
            _ => None,
        };
        let of_field = self.paths.get(column).and_then(|it| named(it.last()?));
        let declared = self.epoch.columns.get(column).copied();
        declared.or(of_field).or(named(column))
    }

    /// The names that lead to a column's field. Unless they are declared, they are the parts of its name.
    pub fn path_of<'a>(&'a self, column: &'a str) -> Vec<&'a str> {
        match self.paths.get(column) {
            Some(path) => path.iter().map(String::as_str).collect(),
            None => column.splitn(32, '.').collect(),
        }
    }
}

/// The units in which times are counted from 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// By the column's name.
    pub columns: BTreeMap<String, EpochUnit>,
    /// For the other columns.
    pub others: Option<EpochUnit>,
}

/// A unit of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EpochUnit {
    /// `s`
    Seconds,
    /// `ms`
    Milliseconds,
    /// `us`
    Microseconds,
    /// `ns`
    Nanoseconds,
}

impl EpochUnit {
    /// Its length.
    pub fn nanoseconds(self) -> i64 {
        match self {
            Self::Seconds => 1_000_000_000,
            Self::Milliseconds => 1_000_000,
            Self::Microseconds => 1000,
            Self::Nanoseconds => 1,
        }
    }

    /// The time that a number of them stands for, and whether that is exact. As when a time is a text,
    /// finer parts are rounded.
    pub fn micros(self, number: &str) -> Option<(i64, bool)> {
        const BILLION: i128 = 1_000_000_000;
        let (precision, scale) = (38, 9);
        let billionths = match number.parse::<i64>() {
            Ok(whole) if self != Self::Nanoseconds => {
                return Some((whole.checked_mul(self.nanoseconds() / 1000)?, true));
            }
            Ok(whole) => i128::from(whole) * BILLION,
            Err(_) => match Value::parse(number, Type::Decimal { precision, scale }).ok()? {
                Value::Decimal { digits, scale: 9 } => digits,
                _ => return None,
            },
        };
        let scaled = billionths.checked_mul(self.nanoseconds().into())?;
        let micros = scaled
            .checked_add(500 * BILLION)?
            .div_euclid(1000 * BILLION);
        Some((micros.try_into().ok()?, scaled % (1000 * BILLION) == 0))
    }
}

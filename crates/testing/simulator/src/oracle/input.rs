//! What producers send to: a stream or a table, and which rows a table's records leave.

use std::collections::BTreeMap;
use std::time::Duration;

use super::model::{Record, stream_sql};
use crate::random::Random;

#[derive(Clone, Copy, Debug)]
pub enum Input {
    /// With its retention.
    Stream(Option<Duration>),
    /// A table with the key `(a, b)`, in which the last record wins.
    LastWins,
    /// A table with the key `a`, in which the greatest `v` wins.
    Versioned,
    /// A table without a key. A record may name the row that an earlier one inserted.
    Keyless,
}

/// What a table's record has beyond its three columns. It follows from the sequence number.
#[derive(Clone, Copy)]
pub struct Extra {
    pub is_deletion: bool,
    /// Without a key: the position of the record that inserted the row to change.
    pub row: Option<i64>,
}

impl Extra {
    pub fn of(sequence: u64) -> Self {
        let is_deletion = sequence % 3 == 2;
        let names_row = is_deletion || sequence % 4 == 1;
        Self {
            is_deletion,
            row: names_row.then_some((sequence * 7 % (sequence + 20)).cast_signed()),
        }
    }
}

impl Input {
    pub fn draw(random: &Random) -> Self {
        let short = Self::Stream(Some(random.millis(1..3000)));
        let streams = [short, Self::Stream(None)];
        let tables = [
            Self::LastWins,
            Self::LastWins,
            Self::Versioned,
            Self::Keyless,
        ];
        random.pick(&[&streams[..], &tables].concat())
    }

    /// Whether a new view of it may be refused.
    pub fn has_retention(self) -> bool {
        matches!(self, Self::Stream(Some(_)))
    }

    pub fn sql(self, name: &str) -> String {
        let rest = match self {
            Self::Stream(retention) => return stream_sql(name, retention),
            Self::LastWins => ", PRIMARY KEY (a, b))",
            Self::Versioned => {
                ", PRIMARY KEY (a)) WITH (version_column = 'v', remember_deletions = '1 hour')"
            }
            Self::Keyless => ")",
        };
        format!("CREATE TABLE IF NOT EXISTS {name} (a BIGINT, b BIGINT, v INT{rest}")
    }

    /// Fills in the columns that may not be NULL. Keys and versions are few, so that they collide.
    pub fn fit(self, [a, b, v]: Record) -> Record {
        let few = |value: Option<i64>, count| Some(value.unwrap_or(0) % count);
        match self {
            Self::LastWins => [a.or(Some(0)), few(b, 3), v],
            Self::Versioned => [a.or(Some(0)), b, few(v, 4)],
            Self::Stream(_) | Self::Keyless => [a, b, v],
        }
    }

    /// What views see of these records, which are in the log's order and have their sequence numbers.
    pub fn rows(self, records: impl Iterator<Item = (u64, Record)>) -> Vec<Record> {
        let mut winners = BTreeMap::new();
        for (position, (sequence, record @ [a, b, v])) in (0..).zip(records) {
            let Extra { is_deletion, row } = Extra::of(sequence);
            let own = Some(position);
            let (key, offered) = match self {
                Self::Stream(_) => ([own, None], (own, false, record)),
                Self::LastWins => ([a, b], (own, is_deletion, record)),
                Self::Versioned => ([a, None], (v, is_deletion, record)),
                Self::Keyless => ([row.or(own), None], (own, is_deletion, record)),
            };
            let held = winners.entry(key).or_insert(offered);
            *held = offered.max(*held);
        }
        let alive = winners
            .into_values()
            .filter(|(_, is_deleted, _)| !is_deleted);
        alive.map(|(_, _, record)| record).collect()
    }
}

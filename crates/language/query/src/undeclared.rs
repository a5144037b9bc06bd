//! The facts about a followed table's source that no message shows, and without which the table can be wrong unseen.
//!
//! **Such a fact is declared, and never presumed.** A new table must declare each that concerns it. One that an
//! earlier release made goes on answering, and `skewproof.streams` lists what it lacks.

use crate::{ChangeFormat, Decimals, Keys, SqlError, Stream, Truncations, Type};

/// An option that a table lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undeclared {
    /// Its name.
    pub option: &'static str,
    /// What to write, and when that is true.
    advice: &'static str,
}

const TRUNCATIONS: Undeclared = Undeclared {
    option: "truncations",
    advice: "truncations = 'never' if the source is never truncated, or 'sent' if Debezium sends whole events \
        and has skipped.operations=none",
};
const PRIMARY_KEY: Undeclared = Undeclared {
    option: "primary_key",
    advice: "primary_key = 'immediate' if the source's key is not DEFERRABLE and its REPLICA IDENTITY is not \
        USING INDEX, or 'deferrable' if the key is that, which needs \
        format = 'debezium', no version column of the source's own, and a topic that is not compacted",
};
const TIMESTAMPS: Undeclared = Undeclared {
    option: "timestamps",
    advice: "timestamps = 'ordered' if a key's later change never has an earlier timestamp, as under \
        message.timestamp.type=LogAppendTime, or key_partition = 'fixed' if no key ever moves to another \
        partition, or format = 'debezium' if every message is a whole event",
};
const VERSIONS: Undeclared = Undeclared {
    option: "versions",
    advice: "versions = 'rising' if a key that is deleted and inserted again gets a higher version, or else \
        leave out version_column",
};
const NAN: Undeclared = Undeclared {
    option: "nan",
    advice: "nan = 'never' if no NUMERIC of the source is NaN or infinite, or decimals = 'digits' if Debezium has \
        decimal.handling.mode=string",
};

impl Stream {
    /// What it has yet to declare, if it is a table that follows a topic.
    pub fn undeclared(&self) -> Vec<Undeclared> {
        let Some((table, topic)) = self.table.as_ref().zip(self.topic.as_ref()) else {
            return Vec::new();
        };
        let (spelling, facts) = (&topic.spelling, &topic.spelling.facts);
        let may_be_captured = topic.format != Some(ChangeFormat::Plain);
        let has_events = topic.format == Some(ChangeFormat::Debezium);
        let has_own_version = table.version != self.lsn_version();
        let misses_truncations = match facts.truncations {
            // Flattening drops their events.
            Some(Truncations::Sent) => !(has_events || topic.format.is_none()),
            said => said.is_none(),
        };
        let misses_sharing = match facts.keys {
            Some(Keys::Deferrable) => !has_events || has_own_version,
            said => said.is_none(),
        };
        let is_ordered = has_own_version || has_events || spelling.has_fixed_keys;
        let is_decimal = |ty| matches!(ty, Type::Decimal { .. } | Type::Numeric);
        let misses_nan = table.columns.iter().any(|it| is_decimal(it.ty))
            && !(facts.has_no_nan || spelling.has_exact_nulls)
            && spelling.decimals != Some(Decimals::Digits);
        let all = [
            (TRUNCATIONS, may_be_captured && misses_truncations),
            (PRIMARY_KEY, may_be_captured && misses_sharing),
            (TIMESTAMPS, !(is_ordered || facts.has_ordered_timestamps)),
            (
                VERSIONS,
                may_be_captured && has_own_version && !facts.has_rising_versions,
            ),
            (NAN, may_be_captured && misses_nan),
        ];
        Vec::from_iter(all.into_iter().filter(|it| it.1).map(|it| it.0))
    }

    /// Fails if it leaves anything undeclared that it did not when it was `old`, and says all that it must write.
    pub fn check_declarations(&self, old: Option<&Self>) -> Result<(), SqlError> {
        let (mut lacking, before) = (self.undeclared(), old.map(Self::undeclared));
        lacking.retain(|it| !before.iter().flatten().any(|known| known == it));
        if lacking.is_empty() {
            return Ok(());
        }
        let advice = Vec::from_iter(lacking.iter().map(|it| it.advice)).join("; ");
        let may_be_plain = self.topic.as_ref().is_some_and(|it| it.format.is_none());
        let otherwise = match may_be_plain && lacking != [TIMESTAMPS] {
            true => {
                ". If Debezium does not write the topic, say format = 'plain', which needs at most timestamps"
            }
            false => "",
        };
        let message = format!(
            "table \"{}\" could differ from its source in ways that a topic does not show, so its options must \
             say: {advice}{otherwise}",
            self.name
        );
        Err(SqlError::new("22023", message))
    }
}

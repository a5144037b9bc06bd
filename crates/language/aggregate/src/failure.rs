//! An expression's error together with what it failed on, and counts of such failures.
//!
//! Of several failures the least is kept. That, like adding counts, is commutative and associative,
//! so neither an example nor a count depends on the plan or on the order of arrival.

use serde::{Deserialize, Serialize};
use skewproof_query::{SqlError, Value, View};

use crate::Count;

/// Errors and examples quote records, and must not grow with them.
const MAX_VALUE_CHARS: usize = 80;
const MAX_TEXT_CHARS: usize = 1000;

/// One error, and the values that raised it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failure {
    /// What the expression raised.
    pub error: SqlError,
    /// Such as `record of s (a = 1, b = 0)`.
    pub example: String,
}

impl Failure {
    /// The failure of `subject`, which has these named values.
    pub fn new<'a>(
        error: &SqlError,
        subject: &str,
        values: impl Iterator<Item = (&'a str, Value)>,
    ) -> Self {
        let values =
            Vec::from_iter(values.map(|(name, value)| format!("{name} = {}", show(&value))));
        let example = match values.is_empty() {
            true => subject.to_owned(),
            false => format!("{subject} ({})", values.join(", ")),
        };
        Self {
            error: SqlError::new(&error.code, shorten(&error.message, MAX_TEXT_CHARS)),
            example: shorten(&example, MAX_TEXT_CHARS),
        }
    }

    /// This failure of `view`, as another view that reads it reports it.
    #[must_use]
    pub fn within(self, view: &str) -> Self {
        let example = format!("{} in view {view}", self.example);
        Self {
            example: shorten(&example, MAX_TEXT_CHARS),
            ..self
        }
    }

    /// One text that orders as failures do. [`Failure::new`] leaves no NUL in its parts.
    pub fn to_value(&self) -> Value {
        let Self { error, example } = self;
        Value::from(format!("{}\0{}\0{example}", error.code, error.message).as_str())
    }

    /// The reverse of [`Failure::to_value`].
    pub fn from_value(value: &Value) -> Self {
        let text = value.to_string();
        let mut parts = text.splitn(3, '\0');
        let mut part = || parts.next().unwrap_or_default().to_owned();
        Self {
            error: SqlError::new(part(), part()),
            example: part(),
        }
    }

    /// The error that a reader of `view` gets: it names the example, and says how to carry on.
    pub fn explain(&self, view: &View) -> SqlError {
        let Self { error, example } = self;
        // A shared view's name would mean nothing to its readers.
        let name = match view.lifted.is_empty() {
            true => format!("\"{}\"", view.name.replace('"', "\"\"")),
            false => "...".to_owned(),
        };
        let message = format!(
            "{error}, on the {example}. See skewproof.errors, or leave out what fails with: \
             ALTER MATERIALIZED VIEW {name} SET (on_error = 'skip')"
        );
        SqlError::new(&error.code, message)
    }
}

fn show(value: &Value) -> String {
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Text(text) => format!("'{}'", shorten(text, MAX_VALUE_CHARS).replace('\'', "''")),
        Value::Date(_) | Value::Timestamp(_) => format!("'{value}'"),
        _ => value.to_string(),
    }
}

fn shorten(text: &str, max_chars: usize) -> String {
    let short = match text.char_indices().nth(max_chars) {
        Some((end, _)) => &format!("{}...", &text[..end]),
        None => text,
    };
    short.replace('\0', " ")
}

/// How many things failed, and the least of their failures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureCount {
    /// How many.
    pub count: Count,
    /// The one that stands for them all.
    pub least: Failure,
}

impl FailureCount {
    /// Takes in other failures.
    pub fn merge(&mut self, other: &Self) {
        self.count = self.count.saturating_add(other.count);
        if other.least < self.least {
            self.least = other.least.clone();
        }
    }
}

/// What has failed among the combinations of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupFailures {
    /// The least failure of an expression of one stream, on a record that joins into the group.
    pub record: Option<Failure>,
    /// The least failure of an expression across streams.
    pub combination: Option<Failure>,
    /// How many combinations of good records failed in an expression across streams.
    pub combinations: Count,
}

impl GroupFailures {
    /// Takes in the failures of another part of the group.
    pub fn merge(&mut self, other: &Self) {
        let least = |a: &Option<Failure>, b: &Option<Failure>| a.iter().chain(b).min().cloned();
        self.record = least(&self.record, &other.record);
        self.combination = least(&self.combination, &other.combination);
        self.combinations = self.combinations.saturating_add(other.combinations);
    }

    /// The least failure of either kind.
    pub fn least(&self) -> Option<&Failure> {
        self.record.iter().chain(&self.combination).min()
    }
}

//! A view's options: what `WITH (...)` and `ALTER MATERIALIZED VIEW ... SET (...)` may say.
//!
//! No option changes what a view compiles to, so the catalog keeps them beside the view, and
//! altering one never has the view computed again.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use sqlparser::ast;

use crate::{SqlError, syntax};

/// The options of one view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewOptions {
    /// What reads do once an expression of the view has failed.
    pub on_error: OnError,
    /// Whose work goes first when the cluster cannot do all of it.
    pub priority: Priority,
    /// How many copies of each cell are kept.
    pub replicas: Replicas,
    // Gains the suspension of this view before it crowds the others; that was not measured apart
    // from the workers' own limit. Off because no size suits every view, and a view with a limit
    // cannot be shared. Set it for a view whose growth is in doubt. See journal/views-apart.md.
    /// The most bytes that its cells may hold, over the whole cluster, before it is suspended.
    pub memory_limit: Option<u64>,
}

/// How many copies of each of a view's cells are kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replicas {
    /// A lost cell is rebuilt before the view answers again.
    #[default]
    One,
    // Gains answers while a lost cell is rebuilt. On ten machines the worst second at a loss was
    // 2.4 to 5.3 s against 3.6 to 4.6 with one copy, and on a later build 5.6 to 19.1 against 10.9
    // to 25.3. Off because it doubles the view's state and work, and migrations took 5 to 12 s
    // instead of 1 to 3. Turn it on for a view that must answer through the loss of a machine. See
    // journal/replicas.md.
    /// Each cell has a second copy on another machine, and either may answer.
    Two,
}

impl fmt::Display for Replicas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::One => "1",
            Self::Two => "2",
        })
    }
}

/// How a view is treated when the cluster is short of time or memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// It gets an equal share with the other such views, and may be suspended.
    #[default]
    Normal,
    // Gains first place on every worker, and no suspension; that gain was not measured by itself.
    // Off because such a view has its streams' input refused when it cannot keep up, and can delay
    // the others. Turn it on for the few views that must never stop. See journal/views-apart.md.
    /// It is served first, and is never suspended.
    Critical,
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Normal => "normal",
            Self::Critical => "critical",
        })
    }
}

/// What a view does about the records, combinations and groups on which an expression fails.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum OnError {
    /// The reads that depend on them fail.
    #[default]
    Fail,
    // Gains reads that go on past a bad record, which is nothing to measure. Off because the answer
    // then lacks rows, where PostgreSQL would give an error. Turn it on if such an answer is better
    // than none, and watch `skewproof.errors`. See journal/failing-records.md.
    /// They are left out.
    Skip,
}

impl fmt::Display for OnError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Fail => "fail",
            Self::Skip => "skip",
        })
    }
}

impl ViewOptions {
    /// Whether the view's priority is critical.
    pub fn is_critical(&self) -> bool {
        self.priority == Priority::Critical
    }

    /// The options of a shared view from which a view with these options can be read, if one can.
    /// `on_error` is left out, since it only says how to read. A memory limit needs cells of its own.
    pub fn shared(self) -> Option<Self> {
        self.memory_limit.is_none().then_some(Self {
            on_error: OnError::default(),
            ..self
        })
    }

    /// These options, with each of `settings` applied.
    pub(crate) fn with(mut self, settings: &[ast::SqlOption]) -> Result<Self, SqlError> {
        let mut seen = BTreeSet::new();
        for setting in settings {
            let ast::SqlOption::KeyValue { key, value } = setting else {
                return Err(SqlError::unsupported(setting));
            };
            let name = syntax::name(key);
            match name.as_str() {
                "on_error" => {
                    self.on_error = one_of(&name, value, &[OnError::Fail, OnError::Skip])?
                }
                "priority" => {
                    self.priority = one_of(&name, value, &[Priority::Normal, Priority::Critical])?
                }
                "replicas" => {
                    self.replicas = one_of(&name, value, &[Replicas::One, Replicas::Two])?
                }
                "memory_limit" => self.memory_limit = memory_limit(value)?,
                _ => return Err(invalid(format!("unrecognized parameter \"{name}\""))),
            }
            if let Some(name) = seen.replace(name) {
                let message = format!("parameter \"{name}\" specified more than once");
                return Err(invalid(message));
            }
        }
        Ok(self)
    }
}

/// The choice that `value` names. As in PostgreSQL, case and quotes do not matter.
fn one_of<T: Copy + fmt::Display>(
    option: &str,
    value: &ast::Expr,
    choices: &[T],
) -> Result<T, SqlError> {
    let word = match value {
        ast::Expr::Value(value) => match &value.value {
            ast::Value::Number(digits, _) => Some(digits.to_string()),
            other => other.clone().into_string(),
        },
        ast::Expr::Identifier(word) => Some(word.value.clone()),
        _ => None,
    };
    let word = word.unwrap_or_default().to_ascii_lowercase();
    let chosen = choices.iter().find(|choice| choice.to_string() == word);
    chosen.copied().ok_or_else(|| {
        let choices = Vec::from_iter(choices.iter().map(|choice| format!("'{choice}'")));
        invalid(format!("{option} must be {}", choices.join(" or ")))
    })
}

/// Reads a size such as `'4 GB'`, or `'none'`. As in PostgreSQL, each unit is 1024 of the last.
fn memory_limit(value: &ast::Expr) -> Result<Option<u64>, SqlError> {
    let text = match value {
        ast::Expr::Value(value) => value.to_string().trim_matches('\'').to_ascii_lowercase(),
        _ => String::new(),
    };
    if text == "none" {
        return Ok(None);
    }
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let units = ["b", "kb", "mb", "gb", "tb"];
    let power = match unit.trim().replace("ib", "b").as_str() {
        "" | "bytes" => Some(0),
        unit => units.iter().position(|known| *known == unit),
    };
    let bytes = (number.trim().parse::<f64>().ok().zip(power))
        .map(|(number, power)| number * 1024_f64.powi(power as i32));
    match bytes.filter(|bytes| *bytes >= 1.0) {
        Some(bytes) => Ok(Some(bytes as u64)),
        None => Err(invalid(
            "memory_limit must be a size such as '4 GB', or 'none'".into(),
        )),
    }
}

fn invalid(message: String) -> SqlError {
    SqlError::new("22023", message)
}

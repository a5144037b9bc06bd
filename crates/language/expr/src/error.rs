//! The one error that SQL clients see: a SQLSTATE and a sentence.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

/// A failed statement or evaluation. Errors are ordered so that, of several, every node can
/// report the same one.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error,
)]
#[error("{message}")]
pub struct SqlError {
    /// PostgreSQL's five-character SQLSTATE.
    pub code: String,
    /// What went wrong, for a person.
    pub message: String,
}

impl SqlError {
    /// An error with any SQLSTATE.
    pub fn new(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self {
            code: code.into(),
            message: message.into(),
        }
    }

    /// Refuses a construct by name.
    pub fn unsupported(construct: impl Display) -> Self {
        Self::new("0A000", format!("{construct} is not supported"))
    }

    /// A number does not fit in the named type.
    pub fn out_of_range(ty: impl Display) -> Self {
        Self::new("22003", format!("{ty} out of range"))
    }

    /// A fault of ours, not of the statement.
    pub fn internal(message: impl Display) -> Self {
        Self::new("XX000", message.to_string())
    }

    /// A scalar subquery has more than one row.
    pub fn several_rows() -> Self {
        let message = "more than one row returned by a subquery used as an expression";
        Self::new("21000", message)
    }

    /// A statement cannot be parsed.
    pub fn syntax(detail: impl Display) -> Self {
        Self::new("42601", format!("syntax error: {detail}"))
    }

    pub(crate) fn invalid_text(ty: impl Display, text: &str) -> Self {
        Self::new(
            "22P02",
            format!("invalid input syntax for type {ty}: \"{text}\""),
        )
    }

    /// A statement is too large or too deep.
    pub fn too_complex() -> Self {
        Self::new(
            "54001",
            "statement is too complex: an expression is too large or nested too deeply",
        )
    }

    /// No relation has this name.
    pub fn no_relation(name: &str) -> Self {
        Self::new("42P01", format!("relation \"{name}\" does not exist"))
    }

    /// The named column is neither grouped by nor aggregated.
    pub fn ungrouped(name: &str) -> Self {
        let message = format!(
            "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
        );
        Self::new("42803", message)
    }

    /// The named column is listed twice.
    pub fn repeated_column(name: &str) -> Self {
        Self::new(
            "42701",
            format!("column \"{name}\" specified more than once"),
        )
    }
}

//! Reads a view's options from `WITH (...)` or `SET (...)`.

use std::collections::BTreeSet;
use std::fmt;

use sqlparser::ast;

use crate::{History, OnError, Priority, Replicas, SqlError, ViewOptions, syntax};

/// `options`, with each of `settings` applied.
pub(crate) fn with(
    mut options: ViewOptions,
    settings: &[ast::SqlOption],
) -> Result<ViewOptions, SqlError> {
    let mut seen = BTreeSet::new();
    for setting in settings {
        let ast::SqlOption::KeyValue { key, value } = setting else {
            return Err(SqlError::unsupported(setting));
        };
        let name = syntax::name(key);
        match name.as_str() {
            "on_error" => options.on_error = one_of(&name, value, &[OnError::Fail, OnError::Skip])?,
            "priority" => {
                options.priority = one_of(&name, value, &[Priority::Normal, Priority::Critical])?
            }
            "replicas" => options.replicas = one_of(&name, value, &[Replicas::One, Replicas::Two])?,
            "history" => {
                options.history = one_of(&name, value, &[History::Complete, History::Retained])?
            }
            "memory_limit" => options.memory_limit = memory_limit(value)?,
            _ => return Err(invalid(format!("unrecognized parameter \"{name}\""))),
        }
        if let Some(name) = seen.replace(name) {
            let message = format!("parameter \"{name}\" specified more than once");
            return Err(invalid(message));
        }
    }
    Ok(options)
}

/// The settings that turn the default options into these.
pub(crate) fn settings(options: ViewOptions) -> Vec<ast::SqlOption> {
    changes(ViewOptions::default(), options)
}

/// The settings that turn the `old` options into the `new`.
pub(crate) fn changes(old: ViewOptions, new: ViewOptions) -> Vec<ast::SqlOption> {
    let texts = |it: ViewOptions| {
        let ViewOptions {
            on_error,
            priority,
            replicas,
            memory_limit,
            history,
        } = it;
        [
            ("on_error", on_error.to_string()),
            ("priority", priority.to_string()),
            ("replicas", replicas.to_string()),
            (
                "memory_limit",
                memory_limit.map_or("none".into(), |it| it.to_string()),
            ),
            ("history", history.to_string()),
        ]
    };
    let pairs = texts(new).into_iter().zip(texts(old));
    let changed = pairs.filter(|(new, old)| new != old);
    Vec::from_iter(changed.map(|((name, value), _)| ast::SqlOption::KeyValue {
        key: name.into(),
        value: ast::Expr::value(ast::Value::SingleQuotedString(value)),
    }))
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

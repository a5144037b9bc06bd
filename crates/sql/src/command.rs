//! Sorts parsed statements into the commands that a session runs, and refuses the rest.

use skewproof_query::ast::{self, CopyLegacyCsvOption, CopyLegacyOption, CopyOption};
use skewproof_query::{Explained, SqlError, Statement};
use skewproof_security::{Action, Rights};

use crate::error::forbidden;
use crate::parameter::{self, Parameter};
use crate::{adhoc, names, rewrite};

/// One statement, checked as far as is possible without a catalog.
#[derive(Clone, Debug)]
pub(crate) enum Command {
    Empty,
    Define(String),
    Insert(Box<ast::Statement>),
    Select(Box<ast::Query>),
    Copy(Box<ast::Query>, CopyFormat),
    Subscribe(Box<ast::Query>),
    Explain(Explained),
    /// `SELECT skewproof.drain(worker)`.
    Drain(Box<ast::Expr>),
    Begin(Vec<ast::TransactionMode>),
    SetTransaction(Vec<ast::TransactionMode>),
    Commit,
    Rollback,
    /// Gives settings new values; `None` is the default.
    Set(Vec<(String, Option<String>)>),
    ResetAll,
    Show(String),
    /// Forgets one prepared statement, or all.
    Deallocate(Option<String>),
}

/// How COPY writes rows.
#[derive(Clone, Debug, Default)]
pub(crate) struct CopyFormat {
    pub csv: bool,
    pub header: bool,
    pub delimiter: Option<char>,
    pub null: Option<String>,
}

impl Command {
    /// The commands of `sql`: always at least one.
    pub fn parse(sql: &str) -> Result<Vec<Self>, SqlError> {
        let statements = skewproof_query::parse(sql)?;
        if statements.is_empty() {
            return Ok(vec![Self::Empty]);
        }
        let text = (statements.len() == 1).then_some(sql);
        statements
            .into_iter()
            .map(|statement| match statement {
                Statement::Define(sql) => Ok(Self::Define(sql)),
                Statement::Explain(subject) => Ok(Self::Explain(subject)),
                Statement::Insert(insert) => Ok(Self::Insert(insert)),
                Statement::Subscribe(query) => Ok(Self::Subscribe(query)),
                Statement::Other(other) => classify(*other, text),
            })
            .collect()
    }

    /// Refuses a user who lacks the role. A command that is not named here needs an administrator.
    pub fn authorise(&self, rights: &Rights) -> Result<(), SqlError> {
        let action = match self {
            Self::Empty
            | Self::Begin(_)
            | Self::SetTransaction(_)
            | Self::Commit
            | Self::Rollback
            | Self::Set(_)
            | Self::ResetAll
            | Self::Show(_)
            | Self::Deallocate(_) => return Ok(()),
            Self::Select(_) | Self::Copy(..) | Self::Subscribe(_) | Self::Explain(_) => {
                Action::Read
            }
            Self::Insert(insert) => {
                let stream = skewproof_query::inserted_stream(insert)?;
                return rights.check(Action::Produce(&stream)).map_err(forbidden);
            }
            _ => Action::Administer,
        };
        rights.check(action).map_err(forbidden)
    }

    pub fn parameter_count(&self) -> usize {
        match self {
            Self::Select(query)
            | Self::Copy(query, _)
            | Self::Subscribe(query)
            | Self::Explain(Explained::Query(query)) => parameter::count(query),
            Self::Insert(insert) => parameter::count(insert),
            Self::Drain(worker) => parameter::count(worker),
            _ => 0,
        }
    }

    pub fn with(mut self, parameters: &[Parameter]) -> Result<Self, SqlError> {
        match &mut self {
            Self::Select(query)
            | Self::Copy(query, _)
            | Self::Subscribe(query)
            | Self::Explain(Explained::Query(query)) => parameter::substitute(query, parameters)?,
            Self::Insert(insert) => parameter::substitute(insert, parameters)?,
            Self::Drain(worker) => parameter::substitute(worker, parameters)?,
            _ => {}
        }
        Ok(self)
    }
}

/// `text` is the statement as it was typed, if that is known.
fn classify(statement: ast::Statement, text: Option<&str>) -> Result<Command, SqlError> {
    use ast::Statement as Sql;
    Ok(match statement {
        Sql::Query(query) => match drained_worker(&query) {
            Some(worker) => Command::Drain(Box::new(worker.clone())),
            None => Command::Select(adhoc::adapt_catalog_query(query, text)?),
        },
        Sql::Copy {
            source,
            to: true,
            target: ast::CopyTarget::Stdout,
            options,
            legacy_options,
            ..
        } => Command::Copy(copied_query(source)?, copy_format(options, legacy_options)?),
        Sql::Copy { to: true, .. } => {
            return Err(SqlError::unsupported("COPY to a file or program"));
        }
        Sql::Copy { .. } => {
            return Err(SqlError::new(
                "0A000",
                "COPY FROM is not supported: post records over HTTP",
            ));
        }
        Sql::StartTransaction {
            modes, statements, ..
        } if statements.is_empty() => Command::Begin(modes),
        Sql::Commit { chain: false, .. } => Command::Commit,
        Sql::Rollback {
            chain: false,
            savepoint: None,
        } => Command::Rollback,
        Sql::Set(set) => classify_set(set)?,
        Sql::Reset(reset) => match reset.reset {
            ast::Reset::ALL => Command::ResetAll,
            ast::Reset::ConfigurationParameter(name) => {
                Command::Set(vec![(names::dotted(&name), None)])
            }
        },
        Sql::Discard { .. } => Command::ResetAll,
        Sql::ShowVariable { variable } => {
            let words: Vec<_> = variable.iter().map(names::folded).collect();
            Command::Show(words.join(" "))
        }
        Sql::Deallocate { name, .. } => {
            Command::Deallocate(Some(names::folded(&name)).filter(|name| name != "all"))
        }
        other => {
            let text = other.to_string();
            let opening: Vec<_> = text.split_whitespace().take(2).collect();
            return Err(SqlError::unsupported(opening.join(" ")));
        }
    })
}

fn drained_worker(query: &ast::Query) -> Option<&ast::Expr> {
    let select = query.body.as_select()?;
    let [ast::SelectItem::UnnamedExpr(ast::Expr::Function(call))] = select.projection.as_slice()
    else {
        return None;
    };
    let alone = select.from.is_empty() && select.selection.is_none();
    match rewrite::arguments(call).as_slice() {
        [worker] if alone && names::dotted(&call.name) == "skewproof.drain" => Some(worker),
        _ => None,
    }
}

fn classify_set(set: ast::Set) -> Result<Command, SqlError> {
    use ast::{Set, TransactionAccessMode::ReadOnly, TransactionMode};
    let word = |value: &ast::Expr| match value {
        ast::Expr::Identifier(word) => Some(names::folded(word)).filter(|word| word != "default"),
        other => Some(parameter::string_constant(other).unwrap_or_else(|| other.to_string())),
    };
    let default_of = |mode: &TransactionMode| match mode {
        TransactionMode::AccessMode(access) => (
            "default_transaction_read_only".into(),
            Some((*access == ReadOnly).to_string()),
        ),
        TransactionMode::IsolationLevel(level) => (
            "default_transaction_isolation".into(),
            Some(level.to_string()),
        ),
    };
    Ok(match set {
        Set::SingleAssignment {
            variable, values, ..
        } => {
            let words: Option<Vec<_>> = values.iter().map(word).collect();
            Command::Set(vec![(
                names::dotted(&variable),
                words.map(|words| words.join(", ")),
            )])
        }
        Set::SetTimeZone { value, .. } => Command::Set(vec![("timezone".into(), word(&value))]),
        Set::SetNames { charset_name, .. } => {
            Command::Set(vec![("client_encoding".into(), Some(charset_name.value))])
        }
        Set::SetTransaction {
            modes,
            snapshot: None,
            session: false,
        } => Command::SetTransaction(modes),
        Set::SetTransaction {
            modes,
            snapshot: None,
            session: true,
        } => Command::Set(modes.iter().map(default_of).collect()),
        other => return Err(SqlError::unsupported(other)),
    })
}

fn copied_query(source: ast::CopySource) -> Result<Box<ast::Query>, SqlError> {
    match source {
        ast::CopySource::Query(query) => Ok(query),
        ast::CopySource::Table {
            table_name,
            columns,
        } => {
            let list = match columns.as_slice() {
                [] => "*".to_owned(),
                columns => columns
                    .iter()
                    .map(ToString::to_string)
                    .collect::<Vec<_>>()
                    .join(", "),
            };
            rewrite::query(&format!("SELECT {list} FROM {table_name}"))
        }
    }
}

fn copy_format(
    options: Vec<CopyOption>,
    legacy_options: Vec<CopyLegacyOption>,
) -> Result<CopyFormat, SqlError> {
    let refuse =
        |option: &dyn std::fmt::Display| SqlError::unsupported(format!("COPY with {option}"));
    let mut format = CopyFormat::default();
    for option in options {
        match option {
            CopyOption::Format(name) if name.value.eq_ignore_ascii_case("csv") => format.csv = true,
            CopyOption::Format(name) if name.value.eq_ignore_ascii_case("text") => {}
            CopyOption::Header(header) => format.header = header,
            CopyOption::Delimiter(delimiter) => format.delimiter = Some(delimiter),
            CopyOption::Null(null) => format.null = Some(null),
            other => return Err(refuse(&other)),
        }
    }
    for option in legacy_options {
        match option {
            CopyLegacyOption::Csv(more)
                if more.iter().all(|o| *o == CopyLegacyCsvOption::Header) =>
            {
                format.csv = true;
                format.header = !more.is_empty();
            }
            CopyLegacyOption::Delimiter(delimiter) => format.delimiter = Some(delimiter),
            CopyLegacyOption::Null(null) => format.null = Some(null),
            other => return Err(refuse(&other)),
        }
    }
    Ok(format)
}

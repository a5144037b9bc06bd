//! Sorts parsed statements into the commands that a session runs, and refuses the rest.

use std::collections::HashSet;
use std::time::Duration;

use skewproof_query::input::parse_interval;
use skewproof_query::{SessionZone, SqlError, TimeUnit};
use skewproof_security::{Action, Rights};
use skewproof_sql::ast::{self, CopyLegacyCsvOption, CopyLegacyOption, CopyOption};
use skewproof_sql::{Explained, Statement, Write, relation_name};

use crate::error::forbidden;
use crate::parameter::{self, Parameter};
use crate::plans::Shaped;
use crate::{names, settings};

/// One statement, checked as far as is possible without a catalog.
#[derive(Clone, Debug)]
pub(crate) enum Command {
    Empty,
    Define(String),
    /// CREATE INDEX, as a query of what it names. It is checked, and makes nothing.
    Index(Box<ast::Query>),
    /// INSERT, UPDATE, DELETE or TRUNCATE.
    Write(Box<ast::Statement>),
    CopyFrom(CopyFrom),
    /// With its shape, if its plan may be remembered.
    Select(Box<ast::Query>, Option<Shaped>),
    /// A SELECT that has not been parsed, because the plan of one like it is remembered.
    Familiar(Shaped, Vec<Parameter>),
    /// The query of a cursor, all of whose rows are wanted at once.
    Gather(Box<ast::Query>),
    Copy(Box<ast::Query>, CopyFormat),
    Subscribe(Box<ast::Query>, Duration),
    Explain(Explained),
    /// `SELECT skewproof.drain(worker)`.
    Drain(Box<ast::Expr>),
    Begin(Vec<ast::TransactionMode>),
    SetTransaction(Vec<ast::TransactionMode>),
    Commit,
    Rollback,
    Savepoint(SavepointCommand, String),
    /// A statement about something that is refused or never kept, such as UNLISTEN, by its tag.
    NoEffect(&'static str),
    Cursor(CursorCommand),
    /// Forgets the session's settings, prepared statements and portals, as a pool asks between clients.
    DiscardAll,
    /// Gives settings new values; `None` is the default.
    Set(Vec<(String, Option<String>)>),
    /// Gives a setting a value until the end of the transaction.
    SetLocal(String, Option<String>),
    ResetAll,
    Show(String),
    /// Forgets one prepared statement, or all.
    Deallocate(Option<String>),
}

/// A statement about a savepoint.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SavepointCommand {
    Make,
    Release,
    RollBackTo,
}

/// A statement about cursors.
#[derive(Clone, Debug)]
pub(crate) enum CursorCommand {
    Declare {
        name: String,
        query: Box<ast::Query>,
        /// Whether it outlasts its transaction, if that commits.
        is_holdable: bool,
    },
    /// Takes the next `count` rows, or as many as are left.
    Fetch {
        name: String,
        count: usize,
    },
    /// Passes over them instead.
    Move {
        name: String,
        count: usize,
    },
    Close(String),
    CloseAll,
}

/// `COPY name (columns) FROM STDIN`.
#[derive(Clone, Debug)]
pub(crate) struct CopyFrom {
    pub name: String,
    pub columns: Vec<ast::Ident>,
    pub format: CopyFormat,
}

/// How the rows of a COPY are written.
#[derive(Clone, Debug, Default)]
pub(crate) struct CopyFormat {
    pub csv: bool,
    pub binary: bool,
    pub header: bool,
    pub delimiter: Option<char>,
    pub null: Option<String>,
}

impl Command {
    /// The commands of `sql`: always at least one.
    pub fn parse(sql: &str) -> Result<Vec<Self>, SqlError> {
        let statements = skewproof_sql::parse(sql)?;
        if statements.is_empty() {
            return Ok(vec![Self::Empty]);
        }
        statements
            .into_iter()
            .map(|statement| match statement {
                Statement::Define(sql) => Ok(Self::Define(sql)),
                Statement::Explain(subject) => Ok(Self::Explain(subject)),
                Statement::Insert(insert) => Ok(Self::Write(insert)),
                Statement::Subscribe(query, every) => Ok(Self::Subscribe(query, every)),
                Statement::Fetch(name, count) => {
                    Ok(Self::Cursor(CursorCommand::Fetch { name, count }))
                }
                Statement::Move(name, count) => {
                    Ok(Self::Cursor(CursorCommand::Move { name, count }))
                }
                Statement::Other(other) => classify(*other),
            })
            .collect()
    }

    /// Refuses a user who lacks the role. A command that is not named here needs an administrator.
    /// A cursor's query is checked when it is run.
    pub fn authorise(&self, rights: &Rights) -> Result<(), SqlError> {
        let action = match self {
            Self::Empty
            | Self::Begin(_)
            | Self::SetTransaction(_)
            | Self::Commit
            | Self::Rollback
            | Self::Savepoint(..)
            | Self::NoEffect(_)
            | Self::Cursor(_)
            | Self::DiscardAll
            | Self::Set(_)
            | Self::SetLocal(..)
            | Self::ResetAll
            | Self::Show(_)
            | Self::Deallocate(_) => return Ok(()),
            Self::Select(..)
            | Self::Familiar(..)
            | Self::Gather(_)
            | Self::Copy(..)
            | Self::Subscribe(..)
            | Self::Explain(_) => Action::Read,
            Self::Write(statement) => {
                if Write::reads(statement) {
                    rights.check(Action::Read).map_err(forbidden)?;
                }
                let stream = Write::target(statement)?;
                return rights.check(Action::Produce(&stream)).map_err(forbidden);
            }
            Self::CopyFrom(copy) => Action::Produce(&copy.name),
            Self::Define(_) | Self::Index(_) => Action::Define,
            _ => Action::Administer,
        };
        rights.check(action).map_err(forbidden)
    }

    /// Whether it only returns rows.
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Self::Select(..)
                | Self::Familiar(..)
                | Self::Gather(_)
                | Self::Copy(..)
                | Self::Subscribe(..)
                | Self::Explain(_)
                | Self::Show(_)
        )
    }

    /// For each of its parameters, how many times it is used.
    pub fn parameter_uses(&self) -> Vec<usize> {
        match self {
            Self::Select(query, _)
            | Self::Copy(query, _)
            | Self::Cursor(CursorCommand::Declare { query, .. })
            | Self::Subscribe(query, _)
            | Self::Explain(Explained::Query(query)) => parameter::uses(query),
            Self::Write(statement) => parameter::uses(statement),
            Self::Drain(worker) => parameter::uses(worker),
            _ => Vec::new(),
        }
    }

    /// The same, if it is the whole of the text that has this shape.
    pub fn shaped(self, shaped: Option<Shaped>) -> Self {
        match self {
            Self::Select(query, _) => Self::Select(query, shaped),
            other => other,
        }
    }

    /// Whether it is a SELECT, whose rows go straight to the client.
    pub fn is_select(&self) -> bool {
        matches!(self, Self::Select(..) | Self::Familiar(..))
    }

    /// Whether it runs a query, and returns its rows.
    pub fn is_query(&self) -> bool {
        self.is_select() || matches!(self, Self::Gather(_) | Self::Copy(..))
    }

    pub fn with(mut self, parameters: &[Parameter]) -> Result<Self, SqlError> {
        match &mut self {
            Self::Select(query, _)
            | Self::Copy(query, _)
            | Self::Cursor(CursorCommand::Declare { query, .. })
            | Self::Subscribe(query, _)
            | Self::Explain(Explained::Query(query)) => parameter::declare(query, parameters)?,
            Self::Write(statement) => parameter::declare(statement, parameters)?,
            Self::Drain(worker) => parameter::declare(worker, parameters)?,
            _ => {}
        }
        Ok(self)
    }
}

/// Parses one query.
pub(crate) fn parse_query(sql: &str) -> Result<Box<ast::Query>, SqlError> {
    if let Ok([Statement::Other(statement)]) = <[_; 1]>::try_from(skewproof_sql::parse(sql)?)
        && let ast::Statement::Query(query) = *statement
    {
        return Ok(query);
    }
    Err(SqlError::new("42601", "expected one SELECT"))
}

fn classify(statement: ast::Statement) -> Result<Command, SqlError> {
    use ast::Statement as Sql;
    Ok(match statement {
        Sql::Query(query) => match drained_worker(&query) {
            Some(worker) => Command::Drain(Box::new(worker.clone())),
            None => Command::Select(query, None),
        },
        Sql::Copy {
            source,
            to: true,
            target: ast::CopyTarget::Stdout,
            options,
            legacy_options,
            ..
        } => Command::Copy(copied_query(source)?, copy_format(options, legacy_options)?),
        Sql::Copy {
            source:
                ast::CopySource::Table {
                    table_name,
                    columns,
                },
            to: false,
            target: ast::CopyTarget::Stdin,
            options,
            legacy_options,
            ..
        } => Command::CopyFrom(CopyFrom {
            name: relation_name(&table_name)?,
            columns,
            format: copy_format(options, legacy_options)?,
        }),
        Sql::Copy { .. } => return Err(SqlError::unsupported("COPY with a file or program")),
        Sql::Update(_) | Sql::Delete(_) | Sql::Truncate(_) => Command::Write(Box::new(statement)),
        Sql::UNLISTEN { .. } => Command::NoEffect("UNLISTEN"),
        Sql::Declare { stmts } => Command::Cursor(declare(stmts)?),
        Sql::CreateIndex(index) => Command::Index(indexed(index)?),
        Sql::Close { cursor } => Command::Cursor(close(cursor)),
        Sql::Set(set) => classify_set(set)?,
        Sql::Reset(reset) => match reset.reset {
            ast::Reset::ALL => Command::ResetAll,
            ast::Reset::ConfigurationParameter(name) => {
                Command::Set(vec![(names::dotted(&name), None)])
            }
        },
        Sql::Discard { object_type } => match object_type {
            ast::DiscardObject::ALL => Command::DiscardAll,
            _ => Command::NoEffect("DISCARD"),
        },
        Sql::ShowVariable { variable } => Command::Show(shown_name(&variable)),
        Sql::Deallocate { name, .. } => {
            let is_quoted = name.quote_style.is_some();
            Command::Deallocate(Some(names::folded(&name)).filter(|it| is_quoted || it != "all"))
        }
        other => classify_transactional(other)?,
    })
}

/// Sorts the statements that begin and end transactions, and refuses all others.
fn classify_transactional(statement: ast::Statement) -> Result<Command, SqlError> {
    use ast::Statement as Sql;
    let savepoint = |command, name| Command::Savepoint(command, names::folded(&name));
    Ok(match statement {
        Sql::StartTransaction {
            modes, statements, ..
        } if statements.is_empty() => Command::Begin(modes),
        Sql::Commit { chain: false, .. } => Command::Commit,
        Sql::Rollback {
            chain: false,
            savepoint: None,
        } => Command::Rollback,
        Sql::Rollback {
            chain: false,
            savepoint: Some(name),
        } => savepoint(SavepointCommand::RollBackTo, name),
        Sql::Savepoint { name } => savepoint(SavepointCommand::Make, name),
        Sql::ReleaseSavepoint { name } => savepoint(SavepointCommand::Release, name),
        other => {
            let text = other.to_string();
            let opening: Vec<_> = text.split_whitespace().take(2).collect();
            return Err(SqlError::unsupported(opening.join(" ")));
        }
    })
}

/// The parser keeps no trace of the dots in a name such as `app.tenant`.
fn shown_name(words: &[ast::Ident]) -> String {
    let words: Vec<_> = words.iter().map(names::folded).collect();
    let is_phrase = matches!(
        words.first().map(String::as_str),
        Some("time" | "transaction")
    );
    words.join(if is_phrase { " " } else { "." })
}

fn declare(declared: Vec<ast::Declare>) -> Result<CursorCommand, SqlError> {
    let expected = || SqlError::new("42601", "expected DECLARE name CURSOR FOR a query");
    let [cursor] = <[_; 1]>::try_from(declared).map_err(|_| expected())?;
    let options = [
        (cursor.binary, "a BINARY cursor"),
        (cursor.scroll, "a SCROLL cursor"),
    ];
    if let Some((_, option)) = options.iter().find(|(chosen, _)| *chosen == Some(true)) {
        return Err(SqlError::unsupported(option));
    }
    Ok(CursorCommand::Declare {
        name: names::folded(cursor.names.first().ok_or_else(expected)?),
        query: cursor.for_query.ok_or_else(expected)?,
        is_holdable: cursor.hold == Some(true),
    })
}

fn close(cursor: ast::CloseCursor) -> CursorCommand {
    match cursor {
        ast::CloseCursor::All => CursorCommand::CloseAll,
        ast::CloseCursor::Specific { name } => CursorCommand::Close(names::folded(&name)),
    }
}

fn drained_worker(query: &ast::Query) -> Option<&ast::Expr> {
    let select = query.body.as_select()?;
    let [ast::SelectItem::UnnamedExpr(call)] = select.projection.as_slice() else {
        return None;
    };
    let alone = select.from.is_empty() && select.selection.is_none();
    let (function, worker) = names::call_with_one_argument(call)?;
    (alone && function == "skewproof.drain").then_some(worker)
}

fn classify_set(set: ast::Set) -> Result<Command, SqlError> {
    use ast::{Set, TransactionAccessMode::ReadOnly, TransactionMode};
    let word = |value: &ast::Expr| match value {
        ast::Expr::Identifier(word) => Some(names::folded(word)).filter(|word| word != "default"),
        other => Some(parameter::string_constant(other).unwrap_or_else(|| other.to_string())),
    };
    let time_zone = |value: &ast::Expr| match value {
        ast::Expr::Interval(interval) => {
            let text = parameter::string_constant(&interval.value).unwrap_or_default();
            let unit = interval
                .leading_field
                .as_ref()
                .filter(|_| interval.last_field.is_none());
            match parse_interval(&text, unit.and_then(|it| TimeUnit::named(&it.to_string())))? {
                east if (east.months, east.days) == (0, 0) => {
                    Ok(Some(SessionZone::east(east.micros)?.name().into()))
                }
                _ => Err(settings::invalid_value(settings::TIME_ZONE)),
            }
        }
        other => Ok(word(other).filter(|word| !word.eq_ignore_ascii_case("local"))),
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
    let assignment = |is_local, name, value| match is_local {
        true => Command::SetLocal(name, value),
        false => Command::Set(vec![(name, value)]),
    };
    Ok(match set {
        Set::SingleAssignment {
            scope,
            variable,
            values,
            ..
        } => {
            let name = names::dotted(&variable);
            let value = match &values[..] {
                [zone] if name.eq_ignore_ascii_case("timezone") => time_zone(zone)?,
                _ => Option::<Vec<_>>::from_iter(values.iter().map(word)).map(|it| it.join(", ")),
            };
            match transaction_mode(&name, value.as_deref())? {
                Some(mode) => Command::SetTransaction(vec![mode]),
                None => assignment(scope == Some(ast::ContextModifier::Local), name, value),
            }
        }
        Set::SetTimeZone { local, value } => {
            assignment(local, "timezone".into(), time_zone(&value)?)
        }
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

/// What a setting of the current transaction stands for. `None` for any other, or for `DEFAULT`.
fn transaction_mode(
    name: &str,
    value: Option<&str>,
) -> Result<Option<ast::TransactionMode>, SqlError> {
    use ast::TransactionAccessMode::{ReadOnly, ReadWrite};
    use ast::TransactionMode::{AccessMode, IsolationLevel};
    let Some(value) = value.map(str::to_lowercase) else {
        return Ok(None);
    };
    let mode = match name.to_lowercase().as_str() {
        "transaction_isolation" => settings::isolation_level(&value).map(IsolationLevel),
        "transaction_read_only" => settings::boolean(&value)
            .map(|is_on| AccessMode(if is_on { ReadOnly } else { ReadWrite })),
        _ => return Ok(None),
    };
    mode.map(Some).ok_or_else(|| settings::invalid_value(name))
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
            parse_query(&format!("SELECT {list} FROM {table_name}"))
        }
    }
}

fn indexed(index: ast::CreateIndex) -> Result<Box<ast::Query>, SqlError> {
    let mut query = copied_query(ast::CopySource::Table {
        table_name: index.table_name,
        columns: Vec::new(),
    })?;
    if let ast::SetExpr::Select(select) = &mut *query.body {
        let keys = index.columns.into_iter().map(|it| it.column.expr);
        select.projection = keys.map(ast::SelectItem::UnnamedExpr).collect();
        select.selection = index.predicate;
    }
    Ok(query)
}

fn has_repeats<T>(options: &[T]) -> bool {
    let mut seen = HashSet::new();
    !options
        .iter()
        .all(|option| seen.insert(std::mem::discriminant(option)))
}

fn copy_format(
    options: Vec<CopyOption>,
    legacy_options: Vec<CopyLegacyOption>,
) -> Result<CopyFormat, SqlError> {
    let refuse =
        |option: &dyn std::fmt::Display| SqlError::unsupported(format!("COPY with {option}"));
    if has_repeats(&options) || has_repeats(&legacy_options) {
        return Err(SqlError::new("42601", "conflicting or redundant options"));
    }
    let mut format = CopyFormat::default();
    for option in options {
        match option {
            CopyOption::Format(name) if name.value.eq_ignore_ascii_case("csv") => format.csv = true,
            CopyOption::Format(name) if name.value.eq_ignore_ascii_case("text") => {}
            CopyOption::Format(name) if name.value.eq_ignore_ascii_case("binary") => {
                format.binary = true;
            }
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
            CopyLegacyOption::Binary => format.binary = true,
            CopyLegacyOption::Delimiter(delimiter) => format.delimiter = Some(delimiter),
            CopyLegacyOption::Null(null) => format.null = Some(null),
            other => return Err(refuse(&other)),
        }
    }
    if format
        .delimiter
        .is_some_and(|delimiter| !delimiter.is_ascii())
    {
        return Err(refuse(&"a delimiter of more than one byte"));
    }
    if format.binary && (format.header || format.delimiter.is_some() || format.null.is_some()) {
        let message = "cannot specify HEADER, DELIMITER or NULL in BINARY mode";
        return Err(SqlError::new("42601", message));
    }
    check_separators(&format)?;
    Ok(format)
}

/// COPY writes its text for NULL once for each column of a row, and no pool counts that.
const MAX_NULL_BYTES: usize = 1024;

/// Refuses, as PostgreSQL does, a delimiter or a NULL that could not be told from the data around it.
fn check_separators(format: &CopyFormat) -> Result<(), SqlError> {
    let usual = if format.csv { ',' } else { '\t' };
    let delimiter = format.delimiter.unwrap_or(usual);
    let null = (format.null.as_deref()).unwrap_or(if format.csv { "" } else { "\\N" });
    if null.len() > MAX_NULL_BYTES {
        let why = format!("COPY null representation cannot be longer than {MAX_NULL_BYTES} bytes");
        return Err(SqlError::new("54000", why));
    }
    let is_reserved = |it| matches!(it, '\n' | '\r') || (format.csv && it == '"');
    let is_escape = !format.csv && matches!(delimiter, '\\' | '.' | 'a'..='z' | '0'..='9');
    let why = if is_reserved(delimiter) || is_escape {
        format!("COPY delimiter cannot be {delimiter:?}")
    } else if let Some(found) = null.chars().find(|&it| is_reserved(it) || it == delimiter) {
        format!("COPY null representation cannot contain {found:?}")
    } else {
        return Ok(());
    };
    Err(SqlError::new("22023", why))
}

//! Bounds the syntax trees that all connections keep between messages.
//!
//! A tree can take two hundred times as much as its text. So one for which there is no room is
//! dropped, and its text is parsed again when it is needed. Nothing is refused.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skewproof_query::SqlError;

use crate::command::Command;
use crate::parameter::Parameter;
use crate::plans::Shaped;
use crate::session::Session;

/// The most text whose trees a process keeps for statements, and again for portals.
const MAX_TEXT_BYTES: usize = 4 << 20;
/// The tree of the shortest statement takes as much as that of so much more text.
const BASE_BYTES: usize = 32;

static STATEMENTS: AtomicUsize = AtomicUsize::new(0);
/// Most portals are run at once, so they do not compete with statements that drivers keep for good.
static PORTALS: AtomicUsize = AtomicUsize::new(0);

/// A part of [`MAX_TEXT_BYTES`], until it is dropped.
struct Room {
    taken: &'static AtomicUsize,
    bytes: usize,
}

impl Room {
    fn take(taken: &'static AtomicUsize, text_bytes: usize) -> Option<Self> {
        let bytes = BASE_BYTES + text_bytes;
        let more = |taken: usize| Some(taken + bytes).filter(|sum| *sum <= MAX_TEXT_BYTES);
        taken.fetch_update(Relaxed, Relaxed, more).ok()?;
        Some(Self { taken, bytes })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.taken.fetch_sub(self.bytes, Relaxed);
    }
}

/// The command of a prepared statement.
pub(super) struct Parsed {
    sql: Arc<str>,
    kept: Option<(Command, Room)>,
}

impl Parsed {
    /// `command` is what [`parse_one`] gave for `sql`.
    pub fn new(sql: &str, command: Command) -> Self {
        Self {
            sql: sql.into(),
            kept: Room::take(&STATEMENTS, sql.len()).map(|room| (command, room)),
        }
    }

    pub fn command(&self) -> Result<Cow<'_, Command>, SqlError> {
        match &self.kept {
            Some((command, _)) => Ok(Cow::Borrowed(command)),
            None => parse_one(&self.sql).map(Cow::Owned),
        }
    }

    pub fn bind(&self, parameters: Vec<Parameter>, session: &Session) -> Result<Bound, SqlError> {
        let command = match Shaped::of(&self.sql, &parameters) {
            Some(shaped) if session.knows(&shaped) => Command::Familiar(shaped, parameters.clone()),
            shaped => (self.command()?.into_owned().with(&parameters)?).shaped(shaped),
        };
        Ok(Bound(match Room::take(&PORTALS, self.sql.len()) {
            Some(room) => Form::Tree {
                command,
                _room: room,
            },
            None => Form::Text {
                sql: self.sql.clone(),
                parameters,
                is_select: command.is_select(),
            },
        }))
    }
}

/// The command of a portal that has not run.
pub(super) struct Bound(Form);

enum Form {
    Tree {
        command: Command,
        _room: Room,
    },
    Text {
        sql: Arc<str>,
        parameters: Vec<Parameter>,
        is_select: bool,
    },
}

impl Bound {
    pub fn is_select(&self) -> bool {
        match &self.0 {
            Form::Tree { command, .. } => command.is_select(),
            Form::Text { is_select, .. } => *is_select,
        }
    }

    pub fn to_command(&self) -> Result<Command, SqlError> {
        match &self.0 {
            Form::Tree { command, .. } => Ok(command.clone()),
            Form::Text {
                sql, parameters, ..
            } => parse_one(sql)?.with(parameters),
        }
    }

    pub fn into_command(self) -> Result<Command, SqlError> {
        match self.0 {
            Form::Tree { command, .. } => Ok(command),
            Form::Text { .. } => self.to_command(),
        }
    }
}

pub(super) fn parse_one(sql: &str) -> Result<Command, SqlError> {
    let Ok([command]) = <[_; 1]>::try_from(Command::parse(sql)?) else {
        let message = "cannot insert multiple commands into a prepared statement";
        return Err(SqlError::new("42601", message));
    };
    Ok(command)
}

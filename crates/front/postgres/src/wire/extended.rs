//! The extended protocol: prepared statements, and the portals that bind them to parameters.
//!
//! A statement keeps only its syntax tree. The gateway [remembers plans](crate::plans) for all connections,
//! and fills their slots for each execution. So a filter on `$1` uses the workers' indexes just as a filter on a constant does.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    BindComplete, CloseComplete, ParseComplete, PortalSuspended,
};
use pgwire::messages::response::CommandComplete;
use skewproof_gateway::MAX_TREE_BYTES;
use skewproof_query::{Column, SqlError};
use skewproof_serve::Claim;
use skewproof_sql::{Parameters, ast};

use super::connection::{Connection, send_rows};
use super::expected::ExpectedColumns;
use super::frontend::{Bind, Formats, Message, Target};
use super::trees::{Bound, Parsed, parse_one};
use super::values::{self, oid};
use super::{Failure, report, type_lookup};
use crate::command::{Command, CursorCommand};
use crate::cursor_list::{CursorList, ListedCursor};
use crate::error::protocol_violation;
use crate::parameter::{self, Parameter};
use crate::session::{Outcome, Session};
use crate::{ResultSet, tree_size};

const LARGE_STATEMENT_BYTES: usize = 1 << 20;
const STATEMENT_LIMIT: usize = 10_000;
const PORTAL_LIMIT: usize = 100;
/// About the memory of a statement or a portal, besides its text.
const ENTRY_BYTES: usize = 256;

/// A connection's statements and portals. The unnamed ones have the empty name.
#[derive(Default)]
pub(super) struct Named {
    statements: HashMap<String, Prepared>,
    portals: HashMap<String, Portal>,
}

struct Prepared {
    parsed: Parsed,
    listed_text: Arc<str>,
    /// The length of the statement, of its name and of its parameters' types.
    sql_bytes: usize,
    /// The memory that it takes while it runs, without its parameters.
    tree_bytes: usize,
    memory: Arc<Claim>,
    oids: Vec<u32>,
    /// How many times each parameter is used.
    uses: Vec<usize>,
    /// The positions of the parameters that are used more than once.
    repeated: Vec<usize>,
    /// Those of the parameters whose types we chose, and that are used at most once.
    inferred: Vec<usize>,
    /// Whether it is large, has no parameters, and has been bound. If it has no name either, it ends
    /// with its transaction, or a pool's idle connections would each keep their last one's room.
    is_spent: bool,
    expected: ExpectedColumns,
}

struct Portal {
    /// From [`CursorList::next_number`].
    number: u64,
    /// The length of the statement, of the portal's name and of its parameters.
    /// The memory that its command takes while it runs.
    tree_bytes: usize,
    memory: Claim,
    /// Counts the text that it shares with its statement, until it runs.
    statement_memory: Option<Arc<Claim>>,
    formats: Formats,
    expected: ExpectedColumns,
    progress: Progress,
    /// Present if DECLARE has made it.
    listed: Option<Arc<ListedCursor>>,
    /// Whether it is a cursor WITH HOLD whose transaction has committed.
    is_held: bool,
}

enum Progress {
    Waiting(Bound, Parameters),
    /// Has run, and `sent` of its rows are delivered.
    Rows {
        table: ResultSet,
        sent: usize,
        /// The first word of its command's tag.
        verb: &'static str,
    },
    /// Has failed before its rows were asked for. The client hears of that when it asks.
    Failed(SqlError),
    Finished,
}

impl Named {
    pub fn close_all_cursors(&mut self) {
        self.portals.retain(|name, _| name.is_empty());
    }

    /// Keeps the transaction's cursors WITH HOLD for good if it `has_committed`, and otherwise closes them.
    pub fn settle_cursors(&mut self, has_committed: bool) {
        self.portals.retain(|_, portal| {
            portal.is_held |= has_committed && portal.is_holdable();
            portal.is_held || !portal.is_holdable()
        });
    }

    /// Closes the cursors that a ROLLBACK TO has undone, since their rows may show undone writes.
    pub fn close_undone_cursors(&mut self, list: &CursorList) {
        self.portals
            .retain(|_, portal| portal.is_held || !list.is_undone(portal.number));
    }

    /// Closes those that end with their transaction, however that ends.
    pub fn close_portals(&mut self) {
        self.portals.retain(|_, portal| portal.is_holdable());
        if self.statements.get("").is_some_and(|it| it.is_spent) {
            self.deallocate(Some(""));
        }
    }

    pub fn deallocate(&mut self, name: Option<&str>) {
        match name {
            Some(name) => drop(self.statements.remove(name)),
            None => self.statements.clear(),
        }
    }

    /// The memory for the syntax tree of the statement or portal that `message` names.
    pub fn tree_bytes(&self, message: &Message) -> usize {
        let bytes = match message {
            Message::Bind(bind) => {
                (self.statements.get(&bind.statement)).map(|it| it.bound_tree_bytes(bind))
            }
            Message::Describe(Target::Statement(name)) => {
                self.statements.get(name).map(|it| it.tree_bytes)
            }
            Message::Describe(Target::Portal(portal)) | Message::Execute { portal, .. } => {
                let is_waiting = |it: &&Portal| matches!(it.progress, Progress::Waiting(..));
                self.portals
                    .get(portal)
                    .filter(is_waiting)
                    .map(|it| it.tree_bytes)
            }
            _ => None,
        };
        bytes.unwrap_or(0)
    }

    pub fn open_cursor(
        &mut self,
        listed: Arc<ListedCursor>,
        number: u64,
        table: ResultSet,
        memory: Claim,
    ) -> Result<(), SqlError> {
        let name = listed.name.clone();
        if name.is_empty() || self.portals.contains_key(&name) {
            return Err(SqlError::new(
                "42P03",
                format!("cursor \"{name}\" already exists"),
            ));
        }
        let portal = Portal {
            number,
            tree_bytes: 0,
            memory,
            statement_memory: None,
            formats: Formats::default(),
            expected: ExpectedColumns::default(),
            progress: Progress::Rows {
                table,
                sent: 0,
                verb: "SELECT",
            },
            listed: Some(listed),
            is_held: false,
        };
        admit(&mut self.portals, name, portal, PORTAL_LIMIT)
    }

    pub fn close_cursor(&mut self, name: &str) -> Result<(), SqlError> {
        self.portals
            .remove(name)
            .map(drop)
            .ok_or_else(|| no_cursor(name))
    }

    /// A cursor's result, and how many of its rows have been delivered.
    pub fn cursor(&mut self, name: &str) -> Result<(&mut ResultSet, &mut usize), SqlError> {
        match self
            .portals
            .get_mut(name)
            .map(|portal| &mut portal.progress)
        {
            Some(Progress::Rows { table, sent, .. }) => Ok((table, sent)),
            Some(Progress::Failed(error)) => Err(error.clone()),
            _ => Err(no_cursor(name)),
        }
    }

    fn statement(&mut self, name: &str) -> Result<&mut Prepared, SqlError> {
        self.statements.get_mut(name).ok_or_else(|| {
            SqlError::new(
                "26000",
                format!("prepared statement \"{name}\" does not exist"),
            )
        })
    }

    fn portal(&mut self, name: &str) -> Result<&mut Portal, SqlError> {
        let missing = || SqlError::new("34000", format!("portal \"{name}\" does not exist"));
        self.portals.get_mut(name).ok_or_else(missing)
    }
}

impl Portal {
    fn is_holdable(&self) -> bool {
        self.listed.as_ref().is_some_and(|it| it.is_holdable)
    }
}

fn no_cursor(name: &str) -> SqlError {
    SqlError::new("34000", format!("cursor \"{name}\" does not exist"))
}

impl Prepared {
    /// The length of the parameters of `bind`, counting each use.
    fn copied_bytes(&self, bind: &Bind) -> usize {
        let lengths = (bind.arguments.iter()).map(|value| value.as_ref().map_or(0, |it| it.len()));
        lengths
            .zip(&self.uses)
            .map(|(length, uses)| length * uses)
            .sum()
    }

    fn bound_tree_bytes(&self, bind: &Bind) -> usize {
        (self.tree_bytes + self.copied_bytes(bind) * tree_size::TEXT_COPIES).min(MAX_TREE_BYTES)
    }

    /// Gives a type to every parameter that the client left without one.
    async fn settle_types(&mut self, session: &Session) -> Result<(), SqlError> {
        if !self.oids.contains(&oid::UNSPECIFIED) {
            return Ok(());
        }
        let mut inferred = HashMap::new();
        let command = self.parsed.command()?;
        for (position, ty) in session.infer(&command).await? {
            let oid = values::oid_of(ty);
            if *inferred.entry(position).or_insert(oid) != oid
                && self.oids.get(position) == Some(&oid::UNSPECIFIED)
            {
                let message = format!("inconsistent types deduced for parameter ${}", position + 1);
                return Err(SqlError::new("42P08", message));
            }
        }
        for (position, oid) in self.oids.iter_mut().enumerate() {
            if *oid == oid::UNSPECIFIED {
                *oid = inferred.get(&position).copied().unwrap_or(oid::TEXT);
                if self.repeated.binary_search(&position).is_err() {
                    self.inferred.push(position);
                }
            }
        }
        Ok(())
    }

    /// Decodes the argument at this position. `None` is NULL.
    fn read(&self, at: usize, bytes: Option<&[u8]>, binary: bool) -> Result<Parameter, SqlError> {
        let is_repeated = self.repeated.binary_search(&at).is_ok();
        let mut parameter = values::read_parameter(self.oids[at], bytes, binary, is_repeated)?;
        // Its one place gives it its type again, even where TEXT was only our guess.
        if self.inferred.binary_search(&at).is_ok() {
            parameter.string = None;
        }
        Ok(parameter)
    }
}

fn admit<T>(
    named: &mut HashMap<String, T>,
    name: String,
    value: T,
    limit: usize,
) -> Result<(), SqlError> {
    if !name.is_empty() && named.contains_key(&name) {
        return Err(SqlError::new("42P05", format!("\"{name}\" already exists")));
    }
    if !name.is_empty() && named.len() >= limit {
        return Err(SqlError::new(
            "54000",
            "too many prepared statements or portals",
        ));
    }
    named.insert(name, value);
    Ok(())
}

impl Connection {
    /// Room for what is kept of the latest message. A large message hands over its own, even if that is
    /// too little, because connections that held some and waited for more could all wait for each other.
    async fn room_to_keep(&mut self, bytes: usize) -> Result<Claim, SqlError> {
        match self.socket.take_claim() {
            Some(mut claim) => claim.set_if_room(bytes).map(|()| claim),
            None => self.texts.wait_for(bytes).await,
        }
    }

    pub async fn parse(&mut self, name: String, sql: &str, oids: Vec<u32>) -> Result<(), SqlError> {
        // If this fails, the next Bind must not find the statement before it.
        if name.is_empty() {
            self.named.deallocate(Some(""));
        }
        let (sql, mut oids) = type_lookup::equivalent(sql).unwrap_or((sql, oids));
        let command = parse_one(sql)?;
        let uses = command.parameter_uses();
        oids.resize(oids.len().max(uses.len()), oid::UNSPECIFIED);
        // One type could lose part of a value that an UPDATE assigns to columns of two types.
        let is_update =
            matches!(&command, Command::Write(it) if matches!(**it, ast::Statement::Update(_)));
        let repeated = (0..uses.len()).filter(|&at| uses[at] > 1 && !is_update);
        let (parsed, listed_text) = (Parsed::new(sql, command), report::listed_text(sql));
        let sql_bytes = sql.len() + name.len() + size_of_val(&oids[..]);
        let kept_bytes = ENTRY_BYTES + sql_bytes + listed_text.len() + size_of_val(&uses[..]);
        let prepared = Prepared {
            parsed,
            listed_text,
            sql_bytes,
            tree_bytes: self.release_tree_bytes(),
            oids,
            repeated: repeated.collect(),
            uses,
            memory: Arc::new(self.room_to_keep(kept_bytes).await?),
            inferred: Vec::new(),
            is_spent: false,
            expected: ExpectedColumns::default(),
        };
        admit(&mut self.named.statements, name, prepared, STATEMENT_LIMIT)?;
        self.socket.send(ParseComplete::new());
        Ok(())
    }

    pub async fn bind(&mut self, bind: Bind) -> Result<(), SqlError> {
        let prepared = self.named.statement(&bind.statement)?;
        report::statement_began(&self.registration, prepared.listed_text.clone());
        let (given, needed) = (bind.arguments.len(), prepared.oids.len());
        if given != needed {
            let message =
                format!("{given} parameters were given, but the statement takes {needed}");
            return Err(protocol_violation(message));
        }
        // Text can stay without a type, as a quoted constant does. Binary cannot be read without one.
        let unreadable = |at: usize| {
            prepared.oids[at] == oid::UNSPECIFIED
                && bind.argument_formats.is_binary(at)
                && bind.arguments[at].is_some()
        };
        // A parameter has one type, though each of its places might give a constant another.
        let is_untyped = |&at: &usize| prepared.oids[at] == oid::UNSPECIFIED;
        if (0..given).any(unreadable) || prepared.repeated.iter().any(is_untyped) {
            prepared.settle_types(&self.session).await?;
        }
        let mut decoded_bytes = 0;
        let parameters = (0..given).map(|at| {
            let binary = bind.argument_formats.is_binary(at);
            let parameter = prepared.read(at, bind.arguments[at].as_deref(), binary)?;
            decoded_bytes += parameter.text.as_ref().map_or(0, |it| it.len());
            values::check_decoded(decoded_bytes).map(|()| parameter)
        });
        let parameters = parameters.collect::<Result<Vec<_>, _>>()?;
        // A definition uses none, so that it cannot come to depend on one.
        let values = parameter::values(&parameters[..prepared.uses.len()]);
        let bound = prepared.parsed.bind(parameters, &self.session)?;
        let own_bytes = bind.portal.len() + decoded_bytes;
        let kept_bytes = ENTRY_BYTES + own_bytes + given * size_of::<Parameter>();
        let expected = prepared.expected.clone();
        prepared.is_spent = given == 0 && prepared.sql_bytes > LARGE_STATEMENT_BYTES;
        let portal = Portal {
            number: self.session.settings.cursors.next_number(),
            statement_memory: Some(prepared.memory.clone()),
            tree_bytes: self.release_tree_bytes(),
            memory: self.room_to_keep(kept_bytes).await?,
            formats: bind.result_formats,
            expected,
            progress: Progress::Waiting(bound, values),
            listed: None,
            is_held: false,
        };
        admit(&mut self.named.portals, bind.portal, portal, PORTAL_LIMIT)?;
        self.socket.send(BindComplete::new());
        Ok(())
    }

    pub async fn describe(&mut self, target: Target) -> Result<(), SqlError> {
        let (columns, formats) = match target {
            Target::Statement(name) => (self.describe_statement(&name).await?, Formats::default()),
            Target::Portal(name) => {
                let columns = self.describe_portal(&name).await?;
                let portal = self.named.portal(&name)?;
                if let Some(columns) = &columns {
                    portal.expected.describe_portal(columns)?;
                }
                (columns, portal.formats.clone())
            }
        };
        match columns {
            Some(columns) => self.socket.send(values::describe(&columns, &formats)),
            None => self.socket.send(NoData::new()),
        }
        Ok(())
    }

    async fn describe_statement(&mut self, name: &str) -> Result<Option<Vec<Column>>, SqlError> {
        let prepared = self.named.statement(name)?;
        prepared.settle_types(&self.session).await?;
        let nulls = (0..prepared.oids.len()).map(|at| prepared.read(at, None, false));
        let nulls = nulls.collect::<Result<Vec<_>, _>>()?;
        let command = prepared.parsed.command()?.into_owned().with(&nulls)?;
        let columns = self
            .describe_command(command, parameter::values(&nulls))
            .await?;
        let prepared = self.named.statement(name)?;
        prepared.expected.describe_statement(columns.as_deref());
        self.socket
            .send(ParameterDescription::new(prepared.oids.clone()));
        Ok(columns)
    }

    async fn describe_command(
        &mut self,
        command: Command,
        values: Parameters,
    ) -> Result<Option<Vec<Column>>, SqlError> {
        match command {
            Command::Cursor(CursorCommand::Fetch { name, .. }) => {
                let cursor = self.named.cursor(&name).ok();
                Ok(cursor.map(|(table, _)| table.columns.clone()))
            }
            Command::Cursor(_) => Ok(None),
            other => {
                values
                    .apply_to(Box::pin(self.session.describe(other)).as_mut())
                    .await
            }
        }
    }

    /// Runs the portal with this name, if there is one, and it is a query that has yet to run.
    pub async fn start_query(&mut self, name: &str) -> Result<(), SqlError> {
        let progress = self.named.portals.get(name).map(|it| &it.progress);
        if matches!(progress, Some(Progress::Waiting(bound, _)) if bound.is_select()) {
            self.start(name).await?;
        }
        Ok(())
    }

    /// A portal's rows are those of the moment at which it was bound. So its query may wait only
    /// until another command is about to run, or the client is told that its transaction is idle.
    pub async fn start_queries_before(&mut self, message: &Message) {
        let own = match message {
            Message::Execute { portal, .. } => Some(portal),
            Message::Query(_) => None,
            Message::Sync if self.session.transaction.is_some() => None,
            _ => return,
        };
        let waiting = self.named.portals.iter().filter(|(name, portal)| {
            Some(*name) != own
                && matches!(&portal.progress, Progress::Waiting(bound, _) if bound.is_select())
        });
        let mut waiting =
            Vec::from_iter(waiting.map(|(name, it)| (it.number, name.clone(), it.tree_bytes)));
        waiting.sort_unstable();
        for (_, name, tree_bytes) in waiting {
            let starting = async {
                self.make_room(tree_bytes).await?;
                self.start(&name).await
            };
            if let Err(error) = Box::pin(starting).await
                && let Some(portal) = self.named.portals.get_mut(&name)
            {
                portal.progress = Progress::Failed(error);
            }
            self.release_tree_bytes();
        }
    }

    async fn describe_portal(&mut self, name: &str) -> Result<Option<Vec<Column>>, SqlError> {
        // An Execute almost always follows, so running a query now saves planning it twice.
        self.start_query(name).await?;
        match &self.named.portal(name)?.progress {
            Progress::Waiting(bound, values) => {
                let (command, values) = (bound.to_command()?, values.clone());
                self.describe_command(command, values).await
            }
            Progress::Rows { table, .. } => Ok(Some(table.columns.clone())),
            Progress::Failed(error) => Err(error.clone()),
            Progress::Finished => Ok(None),
        }
    }

    /// Runs a portal's command if it has not run. Rows stay in the portal; anything else is returned.
    async fn start(&mut self, name: &str) -> Result<Option<Outcome>, SqlError> {
        let portal = self.named.portal(name)?;
        let (command, values) = match std::mem::replace(&mut portal.progress, Progress::Finished) {
            Progress::Waiting(bound, values) => (bound.into_command()?, values),
            Progress::Failed(error) => return Err(error),
            started => {
                portal.progress = started;
                return Ok(None);
            }
        };
        // Its text and parameters are in the command now, which counts as a running statement.
        portal.statement_memory = None;
        portal.memory.set_if_room(ENTRY_BYTES + name.len())?;
        self.session.expected = Some(portal.expected.clone());
        // A Sync that comes before the rows of a COPY is ignored.
        self.session.is_last =
            self.socket.is_sync_next() && matches!(command, Command::Define(_) | Command::Write(_));
        let outcome = values.apply_to(pin!(self.run(command))).await?;
        let (table, verb) = match outcome {
            Outcome::Rows(table) => (table, "SELECT"),
            Outcome::Fetched(table) => (table, "FETCH"),
            Outcome::Shown(table) => (table, "SHOW"),
            Outcome::Returned(table, verb) => (table, verb),
            other => return Ok(Some(other)),
        };
        self.named.portal(name)?.progress = Progress::Rows {
            table,
            sent: 0,
            verb,
        };
        Ok(None)
    }

    pub async fn execute(&mut self, name: &str, row_limit: Option<usize>) -> Result<(), Failure> {
        let outcome = self.start(name).await?;
        self.release_tree(outcome.as_ref())?;
        if let Some(outcome) = outcome {
            return self.deliver(outcome).await;
        }
        self.session.check_not_failed()?;
        let portal = self.named.portal(name)?;
        let Progress::Rows { table, sent, verb } = &mut portal.progress else {
            return Err(SqlError::new("55000", format!("portal \"{name}\" cannot be run")).into());
        };
        portal.expected.check(&table.columns)?;
        let (wanted, zone) = (
            *sent..row_limit.map_or(usize::MAX, |it| *sent + it),
            self.session.settings.zone(),
        );
        let (count, has_more) =
            send_rows(&mut self.socket, table, wanted, &portal.formats, &zone).await?;
        *sent += count;
        if has_more {
            self.socket.send(PortalSuspended::new());
        } else if *verb == "SHOW" {
            self.socket.send(CommandComplete::new("SHOW".into()));
        } else {
            self.socket
                .send(CommandComplete::new(format!("{verb} {count}")));
        }
        Ok(())
    }

    pub fn close(&mut self, target: Target) {
        match target {
            Target::Statement(name) => self.named.deallocate(Some(&name)),
            Target::Portal(name) => drop(self.named.portals.remove(&name)),
        }
        self.socket.send(CloseComplete::new());
    }
}

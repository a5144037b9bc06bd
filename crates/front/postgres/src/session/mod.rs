//! One client's state between statements, and what each command does to it.

mod transaction;

use std::time::Duration;

use skewproof_gateway::{Changes, Client, Owner, Submission, Turns, is_conflict};
use skewproof_query::{Column, SqlError, Type, Value};
use skewproof_security::Rights;
use skewproof_serve::{Account, Subscription};
use skewproof_sql::{Write, ast};

use self::transaction::Transaction;
use crate::activity::{Oversight, Signals};
use crate::command::{Command, CopyFormat, CursorCommand, SavepointCommand, parse_query};
use crate::engine::Engine;
use crate::error::timed_out;
use crate::own_writes::OwnWrites;
use crate::parameter::Parameter;
use crate::plans::Shaped;
use crate::read::Reading;
use crate::settings::Settings;
use crate::write::{self, CopyIn};
use crate::{ResultSet, Subscribing, explain, parameter};

/// A statement that loses its version is run again at a later one, after pauses that double.
const FIRST_PAUSE: std::time::Duration = std::time::Duration::from_millis(5);
const LONGEST_PAUSE: std::time::Duration = std::time::Duration::from_secs(2);

/// What a command has for the client.
pub(crate) enum Outcome {
    Empty,
    /// Only its tag.
    Done(String),
    Rows(ResultSet),
    /// Some of a cursor's rows.
    Fetched(ResultSet),
    /// A setting, whose tag counts no rows.
    Shown(ResultSet),
    /// The rows of a RETURNING, and what comes before their number in the tag.
    Returned(ResultSet, &'static str),
    Copy(ResultSet, CopyFormat),
    CopyIn(Box<CopyIn>),
    Changes(Vec<Column>, Subscription),
}

pub(crate) struct Session {
    client: Client,
    engine: Engine,
    pub settings: Settings,
    /// The name that logged in. No SET changes it.
    user: String,
    rights: Rights,
    /// Is charged for savepoints.
    texts: Account,
    pub transaction: Option<Transaction>,
    pub own_writes: OwnWrites,
    /// Whether the running statement is known to be the last of its string or pipeline.
    pub is_last: bool,
    /// The columns that the client expects of the running statement, if that was prepared.
    pub expected: Option<crate::wire::ExpectedColumns>,
    /// What the reads of one string or pipeline share outside BEGIN, if the default isolation asks for it.
    pub implicit: Option<Reading>,
    /// Whether the statement that has yet to be answered has handed anything to the log.
    pub submission: Submission,
}

impl Session {
    pub fn new(
        client: Client,
        engine: Engine,
        settings: Settings,
        user: String,
        rights: Rights,
        texts: Account,
    ) -> Self {
        let mut settings = settings;
        settings.reads_records = rights.check(skewproof_security::Action::Define).is_ok();
        let changes = client.changes(&user, author(&settings.oversight, &rights));
        Self {
            client,
            engine,
            settings,
            user,
            rights,
            texts,
            transaction: None,
            own_writes: OwnWrites::new(changes),
            is_last: false,
            expected: None,
            implicit: None,
            submission: Submission::default(),
        }
    }

    /// Runs a command. Its parameters, if it has any, must have been applied to this future.
    pub async fn execute(&mut self, command: Command) -> Result<Outcome, SqlError> {
        if !matches!(
            command,
            Command::Commit
                | Command::Rollback
                | Command::Savepoint(SavepointCommand::RollBackTo, _)
                | Command::Empty
        ) {
            self.check_not_failed()?;
        }
        command.authorise(&self.rights)?;
        self.settings.search_path().check(&command)?;
        let may_read = match command {
            Command::Write(_) => !self.is_alone(),
            _ => command.is_query(),
        };
        if may_read && self.transaction.is_none() && self.implicit.is_none() {
            let defaults = Some(self.defaults()).filter(Transaction::is_repeatable);
            self.implicit = defaults.map(|it| it.reading);
        }
        if let Some(transaction) = &mut self.transaction {
            transaction.has_queried |= may_read;
        }
        // The future for any command is large, and moving it would be a good part of a small read.
        match (self.settings.statement_timeout(), command) {
            (Some(limit), command) => tokio::time::timeout(limit, Box::pin(self.run(command)))
                .await
                .map_err(|_| self.submission.interrupted(timed_out()))?,
            (None, Command::Familiar(shaped, parameters)) => self
                .select_familiar(shaped, &parameters)
                .await
                .map(Outcome::Rows),
            (None, command) => Box::pin(self.run(command)).await,
        }
    }

    /// Commits what a string or a pipeline has changed, unless it has left a transaction open.
    pub async fn end_implicit_transaction(&mut self) -> Result<(), SqlError> {
        if self.transaction.is_none() && !self.changes().is_empty() {
            Box::pin(self.execute(Command::Commit)).await?;
        }
        Ok(())
    }

    pub fn changes(&self) -> &Changes {
        &self.own_writes.changes
    }

    /// Refuses a statement that knows only what has been committed, if there is more.
    fn require_no_changes(&self, what: &str) -> Result<(), SqlError> {
        match self.changes().is_empty() {
            true => Ok(()),
            false => Err(self.own_writes.refusal(what, "anything")),
        }
    }

    /// After an error, a transaction can only be ended, or taken back to a savepoint.
    pub fn check_not_failed(&self) -> Result<(), SqlError> {
        if self.transaction.as_ref().is_some_and(|it| it.failed) {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(SqlError::new("25P02", message));
        }
        Ok(())
    }

    async fn explain(&self, subject: &skewproof_sql::Explained) -> Result<Outcome, SqlError> {
        let is_user = matches!(self.settings.oversight, Oversight::User(_));
        let lines = explain::lines(&self.client, subject, is_user.then_some(&self.user)).await?;
        Ok(text_rows(explain::COLUMN, lines))
    }

    async fn run(&mut self, command: Command) -> Result<Outcome, SqlError> {
        let done = |tag: &str| Outcome::Done(tag.to_owned());
        Ok(match command {
            Command::Empty => Outcome::Empty,
            Command::Select(query, shaped) => {
                Outcome::Rows(self.select(query, shaped, true).await?)
            }
            Command::Familiar(shaped, parameters) => {
                Outcome::Rows(self.select_familiar(shaped, &parameters).await?)
            }
            Command::Gather(query) => Outcome::Rows(self.select(query, None, false).await?),
            Command::Copy(query, format) => {
                Outcome::Copy(self.select(query, None, true).await?, format)
            }
            Command::Subscribe(query, every) => {
                self.require_no_changes("SUBSCRIBE")?;
                let subscribing = Subscribing::begin(&self.client, &self.user, every).await?;
                let (columns, subscription) =
                    subscribing.to_query(&query, &self.settings.zone()).await?;
                Outcome::Changes(columns, subscription)
            }
            Command::Explain(subject) => {
                self.require_no_changes("EXPLAIN")?;
                self.explain(&subject).await?
            }
            Command::Define(sql) => Outcome::Done(self.define(sql).await?),
            Command::Index(query) => {
                self.allow_write()?;
                self.reading().describe(&query, &self.settings).await?;
                done("CREATE INDEX")
            }
            Command::Write(statement) => self.write(&statement).await?,
            Command::CopyFrom(copy) => {
                self.allow_write()?;
                let copy = CopyIn::begin(self.changes(), copy).await?;
                Outcome::CopyIn(Box::new(copy))
            }
            Command::Drain(worker) => {
                self.allow_write()?;
                let worker = parameter::string_constant(&worker)
                    .ok_or_else(|| SqlError::new("22023", "drain takes a worker's name"))?;
                self.client.drain(&worker, &self.submission).await?;
                text_rows("drain", vec![worker])
            }
            Command::Begin(modes) => {
                self.begin(&modes)?;
                done("BEGIN")
            }
            Command::SetTransaction(modes) => {
                self.set_transaction(&modes)?;
                done("SET")
            }
            Command::Commit => done(self.commit().await?),
            Command::Rollback => done(self.roll_back()),
            Command::Savepoint(command, name) => done(self.run_savepoint(command, name)?),
            Command::NoEffect(tag) => done(tag),
            Command::Cursor(_) => return Err(SqlError::internal("cursors are the connection's")),
            Command::DiscardAll => {
                self.settings.discard();
                done("DISCARD ALL")
            }
            Command::Set(changes) => {
                for (name, value) in changes {
                    self.settings.set(&name, value)?;
                }
                done("SET")
            }
            Command::SetLocal(name, value) => {
                self.settings.set_local(&name, value)?;
                done("SET")
            }
            Command::ResetAll => {
                self.settings.reset();
                done("RESET")
            }
            Command::Show(name) => text_rows(&name, vec![self.show(&name)?]),
            Command::Deallocate(_) => done("DEALLOCATE"),
        })
    }

    async fn define(&self, sql: String) -> Result<String, SqlError> {
        self.allow_write()?;
        let zone = self.settings.zone();
        if !zone.is_utc() {
            let marker = self.client.marker().await?;
            let draft = Box::pin(self.changes().draft_after(&marker)).await?;
            skewproof_query::contain(|| skewproof_sql::check_zone(draft.catalog(), &sql, &zone))?;
        }
        match self.is_alone() {
            true => self.changes().define_now(&sql, &self.submission).await,
            false => Box::pin(self.changes().define(sql)).await,
        }
    }

    /// Whether the statement that is about to run is a whole transaction.
    fn is_alone(&self) -> bool {
        self.is_last && self.transaction.is_none() && self.changes().is_empty()
    }

    /// A statement that is a whole transaction is run again if another changes one of its rows first.
    async fn write(&mut self, statement: &ast::Statement) -> Result<Outcome, SqlError> {
        let changes_rows = matches!(
            statement,
            ast::Statement::Update(_) | ast::Statement::Delete(_) | ast::Statement::Truncate(_)
        );
        if self.is_alone() {
            self.implicit.take_if(|it| it.version().is_none());
        }
        let is_serializable = self.is_alone() && self.defaults().is_serializable();
        if !(changes_rows || is_serializable) || !self.is_alone() || self.implicit.is_some() {
            return self.write_once(statement).await;
        }
        let mut turns = Turns::default();
        loop {
            self.implicit = is_serializable.then(|| self.defaults().reading);
            let outcome = self.write_once(statement).await?;
            let reads = self.implicit.take().map(|it| it.reads());
            match Box::pin(self.changes().commit(&self.submission, &mut turns, reads)).await {
                Err(error) if is_conflict(&error) && turns.may_rerun().await => {
                    self.changes().roll_back()
                }
                committed => {
                    committed?;
                    self.settings.commit();
                    return Ok(outcome);
                }
            }
        }
    }

    async fn write_once(&self, statement: &ast::Statement) -> Result<Outcome, SqlError> {
        self.allow_write()?;
        let writing = write::run(
            statement,
            self.changes(),
            || self.reading(),
            &self.settings,
            &self.engine,
        );
        let outcome = writing.await?;
        // Drivers answer this refusal by running the statement again, so it must precede the commit.
        if let (Outcome::Returned(table, _), Some(expected)) = (&outcome, &self.expected) {
            expected.check(&table.columns)?;
        }
        Ok(outcome)
    }

    /// The columns of the rows that `command` would return, if it returns any.
    pub async fn describe(&self, command: Command) -> Result<Option<Vec<Column>>, SqlError> {
        command.authorise(&self.rights)?;
        Ok(Some(match command {
            Command::Select(mut query, _) => {
                let signals = Signals::extract(&mut query);
                let mut columns = self.reading().describe(&query, &self.settings).await?;
                signals.describe(&mut columns);
                columns
            }
            Command::Write(statement) if Write::returns_rows(&statement) => {
                write::describe(&statement, self.changes()).await?
            }
            Command::Explain(_) => text_column(explain::COLUMN),
            Command::Drain(_) => text_column("drain"),
            Command::Show(name) => text_column(&name),
            _ => return Ok(None),
        }))
    }

    /// The type that its place suggests for each of a command's parameters, where it does.
    pub async fn infer(&self, command: &Command) -> Result<Vec<(usize, Type)>, SqlError> {
        command.authorise(&self.rights)?;
        match command {
            Command::Select(query, _) | Command::Cursor(CursorCommand::Declare { query, .. }) => {
                let mut query = query.clone();
                Signals::extract(&mut query);
                self.reading().infer(&query, &self.settings).await
            }
            Command::Write(statement) => {
                write::infer(statement, self.changes(), self.reading(), &self.settings).await
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Whether the plan of a query like this one is remembered.
    pub fn knows(&self, shaped: &Shaped) -> bool {
        self.engine.plans().knows(shaped)
    }

    async fn select_familiar(
        &self,
        shaped: Shaped,
        parameters: &[Parameter],
    ) -> Result<ResultSet, SqlError> {
        let reading = self.reading();
        match (reading.select_again(&shaped, &self.settings, &self.engine)).await {
            Ok(Some(result)) => return Ok(result),
            Err(error) if !reading.may_move_on(&error) => return Err(error),
            _ => drop(reading),
        }
        let mut query = parse_query(&shaped.sql)?;
        parameter::declare(&mut query, parameters)?;
        Box::pin(self.select(query, Some(shaped), true)).await
    }

    async fn select(
        &self,
        mut query: Box<ast::Query>,
        shaped: Option<Shaped>,
        may_flow: bool,
    ) -> Result<ResultSet, SqlError> {
        let (signals, mut pause) = (Signals::extract(&mut query), FIRST_PAUSE);
        let (settings, engine) = (&self.settings, &self.engine);
        let mut result = loop {
            let reading = self.reading();
            let result = match may_flow && signals.is_empty() {
                true => (reading.select_flowing(&query, shaped.as_ref(), settings, engine)).await,
                false => reading.select(&query, settings, engine).await,
            };
            match result {
                Err(error) if reading.may_move_on(&error) && pause < LONGEST_PAUSE => drop(reading),
                result => break result?,
            }
            tokio::time::sleep(pause).await;
            pause *= 2;
        };
        (signals.send(&mut result, &self.client, &self.settings.oversight)).await?;
        Ok(result)
    }

    /// The version that the open transaction holds, if it holds one yet.
    pub fn held_version(&self) -> Option<u64> {
        self.transaction.as_ref()?.reading.version()
    }

    /// How long the session may now wait for a statement, and the error that it ends with after that.
    pub fn idle_limit(&self) -> Option<(Duration, SqlError)> {
        let (setting, code, what) = match self.transaction {
            Some(_) => (
                "idle_in_transaction_session_timeout",
                "25P03",
                "idle-in-transaction",
            ),
            None => ("idle_session_timeout", "57P05", "idle-session"),
        };
        let limit = self.settings.timeout(setting)?;
        let why = format!("terminating connection due to {what} timeout");
        Some((limit, SqlError::new(code, why)))
    }

    fn reading(&self) -> Reading {
        let held = match &self.transaction {
            Some(transaction) if transaction.holds_a_version() => Some(&transaction.reading),
            _ => self.implicit.as_ref(),
        };
        held.map_or_else(
            || self.newest_reading(),
            |it| it.clone().seeing(&self.own_writes),
        )
    }

    /// A version for one statement. Its `now()` is still that of the transaction.
    fn newest_reading(&self) -> Reading {
        let reading = Reading::of_statement(&self.client).seeing(&self.own_writes);
        match &self.transaction {
            Some(transaction) => reading.started_with(&transaction.reading),
            None => reading,
        }
    }

    fn allow_write(&self) -> Result<(), SqlError> {
        if self
            .transaction
            .as_ref()
            .unwrap_or(&self.defaults())
            .read_only
        {
            return Err(SqlError::new(
                "25006",
                "cannot write in a read-only transaction",
            ));
        }
        Ok(())
    }

    fn show(&self, name: &str) -> Result<String, SqlError> {
        let defaults = self.defaults();
        let current = self.transaction.as_ref().unwrap_or(&defaults);
        Ok(match name {
            "transaction isolation level" | "transaction_isolation" => current.isolation.as_str(),
            "transaction_read_only" if current.read_only => "on",
            "transaction_read_only" => "off",
            "time zone" => self.settings.get("timezone")?,
            name => self.settings.get(name)?,
        }
        .to_owned())
    }
}

/// Who is answerable for a session's views, unless it is an administrator.
fn author(oversight: &Oversight, rights: &Rights) -> Option<Owner> {
    let Oversight::User(name) = oversight else {
        return None;
    };
    Some(owner(name, rights))
}

pub(crate) fn owner(name: &std::sync::Arc<str>, rights: &Rights) -> Owner {
    let quota = rights.create_views;
    Owner {
        name: name.clone(),
        sink_to: rights.sink_to.iter().cloned().collect(),
        max_views: quota.map_or(0, |quota| quota.max_views),
        max_bytes: quota.map_or(0, |quota| u64::from(quota.max_memory_mib) << 20),
    }
}

fn text_column(name: &str) -> Vec<Column> {
    vec![Column {
        name: name.to_owned(),
        ty: Type::Text,
        nullable: false,
        declared: skewproof_query::Declared::Nothing,
    }]
}

fn text_rows(name: &str, lines: Vec<String>) -> Outcome {
    Outcome::Rows(text_table(name, lines))
}

pub(crate) fn text_table(name: &str, lines: Vec<String>) -> ResultSet {
    let rows = lines
        .into_iter()
        .map(|line| vec![Value::Text(line.into())])
        .collect();
    ResultSet::uncounted(text_column(name), rows)
}

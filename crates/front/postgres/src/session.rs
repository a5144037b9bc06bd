//! One client's state between statements, and what each command does to it.
//!
//! A transaction only chooses which version its statements read. By default each reads the newest,
//! as in PostgreSQL's READ COMMITTED. One that is READ ONLY, REPEATABLE READ or SERIALIZABLE holds
//! the version of its first read. Writes go to the log at once, and nothing takes them back.

use std::time::Duration;

use skewproof_gateway::{Client, OUTCOME_UNKNOWN, Owner, Submission};
use skewproof_query::{Column, SqlError, Type, Value};
use skewproof_security::Rights;
use skewproof_serve::Subscription;
use skewproof_sql::ast::{self, TransactionAccessMode, TransactionMode};

use crate::activity::{Oversight, Signals};
use crate::command::{Command, CopyFormat, CursorCommand};
use crate::engine::Engine;
use crate::error::timed_out;
use crate::read::Reading;
use crate::settings::Settings;
use crate::write::{self, CopyIn};
use crate::{ResultSet, explain, parameter, subscribe};

/// What a command has for the client.
pub(crate) enum Outcome {
    Empty,
    /// Only its tag.
    Done(String),
    /// Its tag, after a warning.
    Warned(&'static str, SqlError),
    Rows(ResultSet),
    /// Some of a cursor's rows.
    Fetched(ResultSet),
    /// A setting, whose tag counts no rows.
    Shown(ResultSet),
    Copy(ResultSet, CopyFormat),
    CopyIn(Box<CopyIn>),
    Changes(Vec<Column>, Subscription),
}

pub(crate) struct Transaction {
    pub failed: bool,
    read_only: bool,
    isolation: String,
    wrote: bool,
    reading: Reading,
}

impl Transaction {
    fn holds_a_version(&self) -> bool {
        self.read_only || self.is_repeatable()
    }

    fn is_repeatable(&self) -> bool {
        matches!(self.isolation.as_str(), "repeatable read" | "serializable")
    }

    fn adopt(&mut self, modes: &[TransactionMode]) -> Result<(), SqlError> {
        for mode in modes {
            match mode {
                TransactionMode::AccessMode(access) => {
                    let is_read_only = *access == TransactionAccessMode::ReadOnly;
                    if self.read_only && !is_read_only && self.reading.version().is_some() {
                        let message = "transaction read-write mode must be set before any query";
                        return Err(SqlError::new("25001", message));
                    }
                    self.read_only = is_read_only;
                }
                TransactionMode::IsolationLevel(level) => {
                    self.isolation = level.to_string().to_lowercase();
                }
            }
        }
        if self.reading.version().is_some() && !self.holds_a_version() {
            let message =
                "a transaction that holds a version cannot change to a mode that holds none";
            return Err(SqlError::new("25001", message));
        }
        Ok(())
    }
}

pub(crate) struct Session {
    client: Client,
    engine: Engine,
    pub settings: Settings,
    /// The name that logged in. No SET changes it.
    user: String,
    rights: Rights,
    pub transaction: Option<Transaction>,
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
    ) -> Self {
        Self {
            client,
            engine,
            settings,
            user,
            rights,
            transaction: None,
            implicit: None,
            submission: Submission::default(),
        }
    }

    /// Runs a command that has no parameters left in it.
    pub async fn execute(&mut self, command: Command) -> Result<Outcome, SqlError> {
        if !matches!(
            command,
            Command::Commit | Command::Rollback | Command::Empty
        ) {
            self.check_not_failed()?;
        }
        command.authorise(&self.rights)?;
        self.settings.search_path().check(&command)?;
        self.implicit = match command {
            Command::Select(_) | Command::Copy(..) if self.transaction.is_none() => {
                let defaults = Some(self.defaults()).filter(Transaction::is_repeatable);
                self.implicit.take().or(defaults.map(|it| it.reading))
            }
            Command::Show(_) | Command::Set(..) | Command::Empty => self.implicit.take(),
            _ => None,
        };
        match self.settings.statement_timeout() {
            Some(limit) => tokio::time::timeout(limit, self.run(command))
                .await
                .map_err(|_| self.submission.interrupted(timed_out()))?,
            None => self.run(command).await,
        }
    }

    /// After an error, a transaction can only be ended.
    pub fn check_not_failed(&self) -> Result<(), SqlError> {
        if self.transaction.as_ref().is_some_and(|it| it.failed) {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(SqlError::new("25P02", message));
        }
        Ok(())
    }

    async fn run(&mut self, command: Command) -> Result<Outcome, SqlError> {
        let done = |tag: &str| Outcome::Done(tag.to_owned());
        Ok(match command {
            Command::Empty => Outcome::Empty,
            Command::Select(query) => Outcome::Rows(self.select(query).await?),
            Command::Copy(query, format) => Outcome::Copy(self.select(query).await?, format),
            Command::Subscribe(query) => {
                let (columns, subscription) =
                    subscribe::to_query(&self.client, &query, &self.user).await?;
                Outcome::Changes(columns, subscription)
            }
            Command::Explain(subject) => text_rows(
                explain::COLUMN,
                explain::lines(&self.client, &subject).await?,
            ),
            Command::Define(sql) => {
                self.allow_write()?;
                let defined = self
                    .client
                    .define_as(self.author(), &sql, &self.submission)
                    .await?;
                self.wrote(defined.tag)
            }
            Command::Write(statement) => self.write(&statement).await?,
            Command::CopyFrom(copy) => {
                self.allow_write()?;
                let copy = CopyIn::begin(&self.client, copy, &self.user, &self.submission).await?;
                self.note_write();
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
                let transaction = self.transaction.take().unwrap_or_else(|| self.defaults());
                self.transaction.insert(transaction).adopt(&modes)?;
                done("BEGIN")
            }
            Command::SetTransaction(modes) => {
                self.set_transaction(&modes)?;
                done("SET")
            }
            Command::Commit => self.end(true),
            Command::Rollback => self.end(false),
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

    fn set_transaction(&mut self, modes: &[TransactionMode]) -> Result<(), SqlError> {
        if let Some(transaction) = &mut self.transaction {
            return transaction.adopt(modes);
        }
        // PostgreSQL would apply them to the other statements of the same message.
        let (usual, mut asked) = (self.defaults(), self.defaults());
        asked.adopt(modes)?;
        if (asked.read_only && !usual.read_only)
            || (asked.holds_a_version() && !usual.holds_a_version())
        {
            return Err(SqlError::new(
                "25P01",
                "SET TRANSACTION can only be used after BEGIN",
            ));
        }
        Ok(())
    }

    async fn write(&mut self, statement: &ast::Statement) -> Result<Outcome, SqlError> {
        self.allow_write()?;
        // An UPDATE that read a held version would undo every change made since.
        let reading = match statement {
            ast::Statement::Insert(_) => self.reading(),
            _ => self.newest_reading(),
        };
        let (settings, engine, user) = (&self.settings, &self.engine, &self.user);
        let tag = write::run(statement, reading, settings, engine, user, &self.submission).await?;
        Ok(self.wrote(tag))
    }

    /// The columns of the rows that `command` would return, if it returns any.
    pub async fn describe(&self, command: Command) -> Result<Option<Vec<Column>>, SqlError> {
        command.authorise(&self.rights)?;
        Ok(Some(match command {
            Command::Select(mut query) => {
                let signals = Signals::extract(&mut query);
                let mut columns = self.reading().describe(&query, &self.settings).await?;
                signals.describe(&mut columns);
                columns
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
            Command::Select(query) | Command::Cursor(CursorCommand::Declare { query, .. }) => {
                let mut query = query.clone();
                Signals::extract(&mut query);
                self.reading().infer(&query, &self.settings).await
            }
            Command::Write(statement) => {
                write::infer(statement, self.reading(), &self.settings).await
            }
            _ => Ok(Vec::new()),
        }
    }

    async fn select(&self, mut query: Box<ast::Query>) -> Result<ResultSet, SqlError> {
        let (signals, reading) = (Signals::extract(&mut query), self.reading());
        let mut result = reading.select(&query, &self.settings, &self.engine).await?;
        (signals.send(&mut result, &self.client, &self.settings.oversight)).await?;
        Ok(result)
    }

    /// Marks any open transaction as failed. It can read nothing more, so it lets go of its version.
    pub fn fail_transaction(&mut self, error: &SqlError) {
        self.settings.roll_back();
        if let Some(transaction) = &mut self.transaction {
            transaction.wrote |= error.code == OUTCOME_UNKNOWN;
            transaction.failed = true;
            transaction.reading = Reading::of_transaction(&self.client);
        }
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

    /// Who is answerable for this session's views, unless it is an administrator.
    fn author(&self) -> Option<Owner> {
        let Oversight::User(name) = &self.settings.oversight else {
            return None;
        };
        let quota = self.rights.create_views;
        Some(Owner {
            name: name.clone(),
            max_views: quota.map_or(0, |quota| quota.max_views),
            max_bytes: quota.map_or(0, |quota| u64::from(quota.max_memory_mib) << 20),
        })
    }

    fn reading(&self) -> Reading {
        match &self.transaction {
            Some(transaction) if transaction.holds_a_version() => transaction.reading.clone(),
            _ => (self.implicit.clone()).unwrap_or_else(|| self.newest_reading()),
        }
    }

    /// A version for one statement. Its `now()` is still that of the transaction.
    fn newest_reading(&self) -> Reading {
        let reading = Reading::of_statement(&self.client);
        match &self.transaction {
            Some(transaction) => reading.started_with(&transaction.reading),
            None => reading,
        }
    }

    /// The transaction that a bare BEGIN would start.
    fn defaults(&self) -> Transaction {
        let setting = |name| self.settings.get(name).unwrap_or_default();
        Transaction {
            failed: false,
            read_only: setting("default_transaction_read_only") == "on",
            isolation: setting("default_transaction_isolation").to_owned(),
            wrote: false,
            reading: Reading::of_transaction(&self.client),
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

    fn wrote(&mut self, tag: String) -> Outcome {
        self.note_write();
        Outcome::Done(tag)
    }

    /// Lets go of the transaction's version, so that it reads what it has written.
    fn note_write(&mut self) {
        if let Some(transaction) = &mut self.transaction {
            transaction.wrote = true;
            transaction.reading =
                Reading::of_transaction(&self.client).started_with(&transaction.reading);
        }
    }

    fn end(&mut self, commit: bool) -> Outcome {
        let ended = self.transaction.take().unwrap_or_else(|| self.defaults());
        match commit {
            true => self.settings.commit(),
            false => self.settings.roll_back(),
        }
        if commit && !ended.failed {
            Outcome::Done("COMMIT".into())
        } else if ended.wrote {
            let message = "this transaction's writes were saved at once and are not undone";
            Outcome::Warned("ROLLBACK", SqlError::new("01000", message))
        } else {
            Outcome::Done("ROLLBACK".into())
        }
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

fn text_column(name: &str) -> Vec<Column> {
    vec![Column {
        name: name.to_owned(),
        ty: Type::Text,
        nullable: false,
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

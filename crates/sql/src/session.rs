//! One client's state between statements, and what each command does to it.
//!
//! A transaction only chooses which version its statements read. By default each reads the newest,
//! as in PostgreSQL's READ COMMITTED. One that is READ ONLY, REPEATABLE READ or SERIALIZABLE holds
//! the version of its first read. Writes go to the log at once, and nothing takes them back.

use skewproof_cluster::Client;
use skewproof_query::ast::{self, TransactionAccessMode, TransactionMode};
use skewproof_query::{Column, SqlError, Type, Value};
use skewproof_security::Rights;
use skewproof_serve::Subscription;

use crate::adhoc::Engine;
use crate::command::{Command, CopyFormat};
use crate::error::timed_out;
use crate::parameter;
use crate::read::Reading;
use crate::settings::Settings;
use crate::{Table, explain, rewrite, subscribe};

/// What a command has for the client.
pub(crate) enum Outcome {
    Empty,
    /// Only its tag.
    Done(String),
    /// Its tag, after a warning.
    Warned(&'static str, SqlError),
    Rows(Table),
    Copy(Table, CopyFormat),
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
        self.read_only || matches!(self.isolation.as_str(), "repeatable read" | "serializable")
    }

    fn adopt(&mut self, modes: &[TransactionMode]) {
        for mode in modes {
            match mode {
                TransactionMode::AccessMode(access) => {
                    self.read_only = *access == TransactionAccessMode::ReadOnly;
                }
                TransactionMode::IsolationLevel(level) => {
                    self.isolation = level.to_string().to_lowercase();
                }
            }
        }
    }
}

pub(crate) struct Session {
    client: Client,
    engine: Engine,
    settings: Settings,
    rights: Rights,
    pub transaction: Option<Transaction>,
}

impl Session {
    pub fn new(client: Client, engine: Engine, settings: Settings, rights: Rights) -> Self {
        Self {
            client,
            engine,
            settings,
            rights,
            transaction: None,
        }
    }

    /// Runs a command that has no parameters left in it.
    pub async fn execute(&mut self, command: Command) -> Result<Outcome, SqlError> {
        let failed = self
            .transaction
            .as_ref()
            .is_some_and(|transaction| transaction.failed);
        if failed
            && !matches!(
                command,
                Command::Commit | Command::Rollback | Command::Empty
            )
        {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(SqlError::new("25P02", message));
        }
        command.authorise(&self.rights)?;
        match self.settings.statement_timeout() {
            Some(limit) => tokio::time::timeout(limit, self.run(command))
                .await
                .map_err(|_| timed_out())?,
            None => self.run(command).await,
        }
    }

    async fn run(&mut self, command: Command) -> Result<Outcome, SqlError> {
        let done = |tag: &str| Outcome::Done(tag.to_owned());
        Ok(match command {
            Command::Empty => Outcome::Empty,
            Command::Select(query) => Outcome::Rows(self.select(query).await?),
            Command::Copy(query, format) => Outcome::Copy(self.select(query).await?, format),
            Command::Subscribe(query) => {
                let (columns, subscription) = subscribe::to_query(&self.client, &query).await?;
                Outcome::Changes(columns, subscription)
            }
            Command::Explain(subject) => text_rows(
                explain::COLUMN,
                explain::lines(&self.client, &subject).await?,
            ),
            Command::Define(sql) => {
                self.allow_write()?;
                let defined = self.client.define(&sql).await?;
                self.wrote(defined.tag)
            }
            Command::Insert(insert) => {
                self.allow_write()?;
                let catalog = self.client.fresh_catalog().await?;
                let (stream, batch) = skewproof_query::insert_rows(&catalog, &insert)?;
                let tag = format!("INSERT 0 {}", batch.num_rows());
                self.client.insert(stream.id, batch).await?;
                self.wrote(tag)
            }
            Command::Drain(worker) => {
                self.allow_write()?;
                let worker = parameter::string_constant(&worker)
                    .ok_or_else(|| SqlError::new("22023", "drain takes a worker's name"))?;
                self.client.drain(&worker).await?;
                text_rows("drain", vec![worker])
            }
            Command::Begin(modes) => {
                let mut transaction = self.transaction.take().unwrap_or_else(|| self.defaults());
                transaction.adopt(&modes);
                self.transaction = Some(transaction);
                done("BEGIN")
            }
            Command::SetTransaction(modes) => {
                if let Some(transaction) = &mut self.transaction {
                    transaction.adopt(&modes);
                }
                done("SET")
            }
            Command::Commit => self.end(true),
            Command::Rollback => self.end(false),
            Command::Set(changes) => {
                for (name, value) in changes {
                    self.settings.set(&name, value)?;
                }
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

    /// The columns of the rows that `command` would return, if it returns any.
    pub async fn describe(&self, command: Command) -> Result<Option<Vec<Column>>, SqlError> {
        command.authorise(&self.rights)?;
        Ok(Some(match command {
            Command::Select(query) => {
                self.reading()
                    .describe(query, &self.settings, &self.engine)
                    .await?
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
            Command::Select(query) => {
                let mut query = query.clone();
                rewrite::resolve_session_functions(&mut query, &self.settings, <_>::default())?;
                self.engine.infer(query, &self.reading()).await
            }
            Command::Insert(insert) => {
                let catalog = self.client.fresh_catalog().await?;
                Ok(parameter::inserted_types(&catalog, insert).unwrap_or_default())
            }
            _ => Ok(Vec::new()),
        }
    }

    async fn select(&self, query: Box<ast::Query>) -> Result<Table, SqlError> {
        self.reading()
            .select(query, &self.settings, &self.engine)
            .await
    }

    fn reading(&self) -> Reading {
        match &self.transaction {
            Some(transaction) if transaction.holds_a_version() => transaction.reading.clone(),
            _ => Reading::of_statement(&self.client),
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

    /// Lets go of the transaction's version, so that it reads what it has written.
    fn wrote(&mut self, tag: String) -> Outcome {
        if let Some(transaction) = &mut self.transaction {
            transaction.wrote = true;
            transaction.reading = Reading::of_transaction(&self.client);
        }
        Outcome::Done(tag)
    }

    fn end(&mut self, commit: bool) -> Outcome {
        let ended = self.transaction.take().unwrap_or_else(|| self.defaults());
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

pub(crate) fn text_table(name: &str, lines: Vec<String>) -> Table {
    let rows = lines
        .into_iter()
        .map(|line| vec![Value::Text(line.into())])
        .collect();
    Table {
        columns: text_column(name),
        rows,
    }
}

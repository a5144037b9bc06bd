//! A session's transaction: its modes, its savepoints, and how it ends.
//!
//! By default each statement reads the newest version, as in PostgreSQL's READ COMMITTED. A
//! transaction that is READ ONLY, REPEATABLE READ or SERIALIZABLE holds the version of its first read.
//! Writes and definitions are held in the session's [`Changes`](skewproof_gateway::Changes) until
//! COMMIT. Outside BEGIN, one string or one pipeline is an *implicit* transaction, which has changes
//! but no [`Transaction`].

use skewproof_gateway::{Reads, Turns};
use skewproof_query::SqlError;
use skewproof_serve::Claim;
use skewproof_sql::ast::{TransactionAccessMode, TransactionMode};

use super::Session;
use crate::command::SavepointCommand;
use crate::read::Reading;
use crate::settings::Settings;

/// What BEGIN starts.
pub(crate) struct Transaction {
    pub failed: bool,
    pub(super) read_only: bool,
    pub(super) isolation: String,
    /// Whether a statement has read or written, after which its isolation is settled.
    pub(super) has_queried: bool,
    pub(super) reading: Reading,
    /// Oldest first. A name may be used again, and then means the latest.
    savepoints: Vec<Savepoint>,
}

struct Savepoint {
    name: String,
    changes: skewproof_gateway::Savepoint,
    settings: Settings,
    read_only: bool,
    _memory: Claim,
}

impl Transaction {
    pub(super) fn holds_a_version(&self) -> bool {
        self.read_only || self.is_repeatable()
    }

    pub(super) fn is_repeatable(&self) -> bool {
        matches!(self.isolation.as_str(), "repeatable read" | "serializable")
    }

    pub(super) fn is_serializable(&self) -> bool {
        self.isolation == "serializable"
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
                    let level = level.to_string().to_lowercase();
                    if self.has_queried && level != self.isolation {
                        let message =
                            "SET TRANSACTION ISOLATION LEVEL must be called before any query";
                        return Err(SqlError::new("25001", message));
                    }
                    self.isolation = level;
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

impl Session {
    /// The transaction that a bare BEGIN would start.
    pub(super) fn defaults(&self) -> Transaction {
        let setting = |name| self.settings.get(name).unwrap_or_default();
        Transaction {
            failed: false,
            read_only: setting("default_transaction_read_only") == "on",
            isolation: setting("default_transaction_isolation").to_owned(),
            has_queried: false,
            savepoints: Vec::new(),
            reading: Reading::of_transaction(&self.client),
        }
    }

    /// As in PostgreSQL, the earlier statements of an implicit transaction become part of this one.
    pub(super) fn begin(&mut self, modes: &[TransactionMode]) -> Result<(), SqlError> {
        let mut transaction = self.transaction.take().unwrap_or_else(|| self.defaults());
        if let Some(reading) = self.implicit.take() {
            transaction.reading = reading;
        }
        transaction.has_queried |= !self.changes().is_empty();
        self.transaction.insert(transaction).adopt(modes)
    }

    pub(super) fn set_transaction(&mut self, modes: &[TransactionMode]) -> Result<(), SqlError> {
        if let Some(transaction) = &mut self.transaction {
            return transaction.adopt(modes);
        }
        // PostgreSQL would apply them to the other statements of the same message.
        let (usual, mut asked) = (self.defaults(), self.defaults());
        asked.adopt(modes)?;
        if (asked.read_only && !usual.read_only)
            || (asked.holds_a_version() && !usual.holds_a_version())
            || (asked.is_serializable() && !usual.is_serializable())
        {
            return Err(SqlError::new(
                "25P01",
                "SET TRANSACTION can only be used after BEGIN",
            ));
        }
        Ok(())
    }

    /// What the transaction has read, explicit or not, if it is SERIALIZABLE.
    pub(super) fn serializable_reads(&self) -> Option<Reads> {
        match &self.transaction {
            Some(it) => it.is_serializable().then(|| it.reading.reads()),
            None => (self.defaults().is_serializable()).then(|| {
                self.implicit
                    .as_ref()
                    .map(Reading::reads)
                    .unwrap_or_default()
            }),
        }
    }

    /// Runs a COMMIT, and returns its tag. The transaction is over even if that fails.
    pub(super) async fn commit(&mut self) -> Result<&'static str, SqlError> {
        let reads = self.serializable_reads();
        self.implicit = None;
        if self.transaction.take().is_some_and(|it| it.failed) {
            return Ok(self.roll_back());
        }
        if !self.changes().is_empty() {
            self.changes()
                .commit(&self.submission, &mut Turns::default(), reads)
                .await?;
        }
        self.settings.commit();
        Ok("COMMIT")
    }

    /// Runs a ROLLBACK, and returns its tag.
    pub(super) fn roll_back(&mut self) -> &'static str {
        (self.transaction, self.implicit) = (None, None);
        self.changes().roll_back();
        self.settings.roll_back();
        "ROLLBACK"
    }

    /// Notes that a statement has failed, and frees all that ROLLBACK TO could not bring back.
    pub fn fail_transaction(&mut self) {
        let Some(transaction) = &mut self.transaction else {
            self.roll_back();
            return;
        };
        transaction.failed = true;
        let changes = &self.own_writes.changes;
        match transaction.savepoints.last() {
            Some(savepoint) => {
                // If the changes have been evicted, ROLLBACK TO will say so.
                let _ = changes.roll_back_to(&savepoint.changes);
                self.settings = savepoint.settings.clone();
            }
            None => {
                changes.roll_back();
                self.settings.roll_back();
                transaction.reading = Reading::of_transaction(&self.client);
            }
        }
    }

    /// Runs a statement about the savepoint `name`, and returns its tag.
    pub(super) fn run_savepoint(
        &mut self,
        command: SavepointCommand,
        name: String,
    ) -> Result<&'static str, SqlError> {
        let outside = || SqlError::new("25P01", "savepoints can only be used after BEGIN");
        let transaction = self.transaction.as_mut().ok_or_else(outside)?;
        let (savepoints, changes) = (&mut transaction.savepoints, &self.own_writes.changes);
        let find = |savepoints: &[Savepoint]| {
            let missing = || SqlError::new("3B001", format!("savepoint \"{name}\" does not exist"));
            (savepoints.iter().rposition(|it| it.name == name)).ok_or_else(missing)
        };
        match command {
            SavepointCommand::Make => {
                let (changes, mut memory) = (changes.savepoint()?, self.texts.claim());
                let kept_bytes = name.len() + changes.bytes() + self.settings.bytes();
                memory.set(size_of::<Savepoint>() + kept_bytes)?;
                savepoints.push(Savepoint {
                    name,
                    changes,
                    settings: self.settings.clone(),
                    read_only: transaction.read_only,
                    _memory: memory,
                });
                Ok("SAVEPOINT")
            }
            SavepointCommand::Release => {
                savepoints.truncate(find(savepoints)?);
                Ok("RELEASE")
            }
            SavepointCommand::RollBackTo => {
                let index = find(savepoints)?;
                savepoints.truncate(index + 1);
                let savepoint = &savepoints[index];
                changes.roll_back_to(&savepoint.changes)?;
                self.settings = savepoint.settings.clone();
                (transaction.read_only, transaction.failed) = (savepoint.read_only, false);
                if !transaction.holds_a_version() {
                    // Later reads pass the version that it held, so it must never come back to that.
                    transaction.reading =
                        Reading::of_transaction(&self.client).started_with(&transaction.reading);
                }
                Ok("ROLLBACK")
            }
        }
    }
}

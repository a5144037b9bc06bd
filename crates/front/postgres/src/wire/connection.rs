//! One session's loop: read a message, carry it out, report what went wrong.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::{BackendKeyData, ParameterStatus, SecretKey};
use skewproof_gateway::{Client, OUTCOME_UNKNOWN, Registration, Submission};
use skewproof_query::{SessionZone, SqlError};
use skewproof_security::Rights;
use skewproof_serve::{Account, Claim};
use tokio::time::Instant;

use super::extended::Named;
use super::frontend::{Formats, Message};
use super::socket::Socket;
use super::startup::Admitted;
use super::{Failure, copy, copy_in, report, values};
use crate::activity::Oversight;
use crate::command::{Command, SavepointCommand};
use crate::engine::Engine;
use crate::error::timed_out;
use crate::plans::Shaped;
use crate::session::{Outcome, Session};
use crate::settings::{INTERVAL_STYLE, Settings, TIME_ZONE};
use crate::subscribe::TREE_PER_SELECTION;
use crate::{ResultSet, tree_size};

/// A read that has run this long is given up if its client goes. A shorter one is answered even to
/// a client that has closed its own half of the connection.
const CLIENT_CHECK_DELAY: Duration = Duration::from_secs(1);
/// How long a connection that is being closed has to take the reason.
const FAREWELL_LIMIT: Duration = Duration::from_secs(1);
/// How long a pipeline or a string may go from one statement to the next without giving up its thread.
const TURN: Duration = Duration::from_millis(5);
/// The settings whose changes a client is told of. A pool passes them on to the sessions that it lends.
const REPORTED: [&str; 3] = ["application_name", INTERVAL_STYLE, TIME_ZONE];

pub(super) struct Connection {
    pub registration: Arc<Registration>,
    pub socket: Socket,
    pub session: Session,
    pub named: Named,
    /// Is charged for the statements and portals in `named`, and by `socket` for its messages.
    pub texts: Account,
    /// Is charged for `tree`.
    trees: Account,
    /// Is charged for `tree` instead once that is only a subscription's selection.
    selections: Account,
    /// Counts the syntax trees of the message that is being carried out.
    tree: Option<Claim>,
    /// The values of [`REPORTED`], as the client was last told them.
    reported: [Option<String>; REPORTED.len()],
    /// Whether the running string's changes have been committed before its end, for a read's sake.
    has_committed_early: bool,
    /// When it last offered its thread to other connections.
    yielded_at: Instant,
}

pub(super) async fn run(
    admitted: Admitted,
    peer: SocketAddr,
    client: Client,
    engine: Engine,
    submission: Submission,
) -> io::Result<()> {
    let Admitted {
        mut socket,
        parameters,
        user,
    } = admitted;
    let mut settings = match Settings::new(parameters) {
        Ok(settings) => settings,
        Err(error) => return say_farewell(socket, &error).await,
    };
    let claimed = settings.get("session_authorization").unwrap_or_default();
    let name = user.as_ref().map_or(claimed, |user| &user.name).to_owned();
    let (registration, secret) = report::connected(&client, peer, &name);
    socket.send(BackendKeyData::new(
        registration.pid(),
        SecretKey::I32(secret),
    ));
    settings.process_id = registration.pid();
    settings.oversight = match &user {
        Some(user) if !user.rights.administer => Oversight::User(user.name.clone()),
        _ => Oversight::Everyone,
    };
    for &(name, value) in Settings::reported() {
        socket.send(ParameterStatus::new(name.into(), value.into()));
    }
    let rights = user.map_or_else(Rights::all, |user| user.rights.clone());
    let registration = Arc::new(registration);
    let (texts, trees, selections) = (
        client.pools().texts.account(&name),
        client.pools().trees.account(&name),
        client.pools().subscriptions.account(&name),
    );
    socket.account = Some(texts.clone());
    let mut connection = Connection {
        registration: registration.clone(),
        socket,
        session: Session::new(client, engine, settings, name, rights, texts.clone()),
        named: Named::default(),
        texts: texts.clone(),
        trees: trees.clone(),
        selections: selections.clone(),
        tree: None,
        reported: Default::default(),
        has_committed_early: false,
        yielded_at: Instant::now(),
    };
    connection.session.submission = submission;
    let mut reason = tokio::select! {
        biased;
        () = registration.terminated() => {
            let reason = SqlError::new("57P01", "terminating connection due to administrator command");
            Some(connection.session.submission.interrupted(reason))
        }
        reason = texts.evicted() => Some(connection.session.submission.interrupted(reason)),
        reason = trees.evicted() => Some(connection.session.submission.interrupted(reason)),
        reason = selections.evicted() => Some(connection.session.submission.interrupted(reason)),
        reason = connection.converse() => reason?,
    };
    if let Some(reason) = &mut reason {
        connection.mention_early_commit(reason);
    }
    // The session's version and memory are freed now, even if the client never reads the reason.
    let socket = connection.into_socket();
    drop(registration);
    match reason {
        Some(reason) => say_farewell(socket, &reason).await,
        None => Ok(()),
    }
}

async fn say_farewell(mut socket: Socket, reason: &SqlError) -> io::Result<()> {
    socket.report("FATAL", reason);
    tokio::time::timeout(FAREWELL_LIMIT, socket.flush()).await?
}

impl Connection {
    fn into_socket(self) -> Socket {
        self.socket
    }

    /// Carries out messages until the client leaves, or there is a reason to close the connection.
    async fn converse(&mut self) -> io::Result<Option<SqlError>> {
        let registration = self.registration.clone();
        self.ready().await?;
        // After an error in the extended protocol, everything up to the next Sync is ignored.
        let mut skipping = false;
        loop {
            let (tag, body) = match self.next_message().await? {
                Ok(message) => message,
                Err(idle_too_long) => return Ok(Some(idle_too_long)),
            };
            let result = match Message::decode(tag, body) {
                Ok(Message::Terminate) => return Ok(None),
                _ if skipping && tag != b'S' => continue,
                Ok(message) => tokio::select! {
                    biased;
                    () = registration.cancelled() => {
                        let reason = SqlError::new("57014", "canceling statement due to user request");
                        Err(self.session.submission.interrupted(reason).into())
                    }
                    result = self.carry_out(message) => result,
                },
                Err(error) => Err(error.into()),
            };
            self.tree = None;
            self.end_statement();
            match result {
                Ok(()) => self.socket.flush_if_full().await?,
                Err(Failure::Connection(error)) => return Err(error),
                Err(Failure::Statement(mut error)) => {
                    self.mention_early_commit(&mut error);
                    self.session.fail_transaction();
                    if self.session.transaction.is_none() {
                        self.named.settle_cursors(false);
                    }
                    self.socket.report("ERROR", &error);
                    self.socket.flush().await?;
                    skipping = true;
                }
            }
            if matches!(tag, b'Q' | b'S') {
                (skipping, self.has_committed_early) = (false, false);
                self.ready().await?;
            }
            self.take_turns().await;
        }
    }

    fn end_statement(&mut self) {
        self.session.submission.advance();
        self.session.is_last = false;
    }

    /// Any other code would tell the client that its string has changed nothing.
    fn mention_early_commit(&self, error: &mut SqlError) {
        if self.has_committed_early {
            let SqlError { code, message, .. } = &*error;
            let message = format!(
                "this string's changes are committed, but a later read failed with {code}: {message} \
                 (earlier statements have taken effect, and are not undone by this error)"
            );
            *error = SqlError::new(OUTCOME_UNKNOWN, message);
        }
    }

    /// The next message, unless the session's limit on idleness passes first.
    async fn next_message(&mut self) -> io::Result<Result<(u8, Bytes), SqlError>> {
        let Some((limit, error)) = self.session.idle_limit() else {
            return self.socket.message().await.map(Ok);
        };
        match tokio::time::timeout(limit, self.socket.message()).await {
            Ok(message) => message.map(Ok),
            Err(_) => Ok(Err(error)),
        }
    }

    /// Buffered statements may await nothing, and this thread may be the one that polls every socket.
    async fn take_turns(&mut self) {
        if self.yielded_at.elapsed() > TURN {
            tokio::task::yield_now().await;
            self.yielded_at = Instant::now();
        }
    }

    async fn carry_out(&mut self, message: Message) -> Result<(), Failure> {
        self.start_queries_before(&message).await;
        self.make_room_for(&message).await?;
        match message {
            Message::Query(sql) => self.query(&sql).await?,
            Message::Parse { name, sql, oids } => self.parse(name, &sql, oids).await?,
            Message::Bind(bind) => self.bind(bind).await?,
            Message::Describe(target) => self.describe(target).await?,
            Message::Execute { portal, row_limit } => self.execute(&portal, row_limit).await?,
            Message::Close(target) => self.close(target),
            Message::Flush => self.socket.flush().await?,
            Message::Sync => self.end_implicit_transaction().await?,
            Message::Terminate | Message::StrayCopy => {}
        }
        Ok(())
    }

    /// Waits until the gateway has room for the trees that `message` needs.
    async fn make_room_for(&mut self, message: &Message) -> Result<(), SqlError> {
        let bytes = match message {
            Message::Query(sql) | Message::Parse { sql, .. } => {
                report::statement_came(&self.registration, report::listed_text(sql));
                tree_size::of(sql)
            }
            other => self.named.tree_bytes(other),
        };
        self.make_room(bytes).await
    }

    /// Waits until the gateway has room for a tree of this size.
    pub async fn make_room(&mut self, bytes: usize) -> Result<(), SqlError> {
        let waiting = self.trees.wait_for(bytes);
        self.tree = Some(match self.session.settings.statement_timeout() {
            Some(limit) => {
                (tokio::time::timeout(limit, waiting).await).map_err(|_| timed_out())??
            }
            None => waiting.await?,
        });
        Ok(())
    }

    /// Gives back the room for a tree that has been put away, and returns how much that was.
    pub fn release_tree_bytes(&mut self) -> usize {
        self.tree.take().map_or(0, |tree| tree.bytes())
    }

    /// Notes that the last command of a message has run. Its client may take any time over `outcome`.
    pub fn release_tree(&mut self, outcome: Option<&Outcome>) -> Result<(), SqlError> {
        let bytes = self.release_tree_bytes();
        if let Some(Outcome::Changes(..)) = outcome {
            let selection = self.tree.insert(self.selections.claim());
            selection.set(bytes / TREE_PER_SELECTION)?;
        }
        Ok(())
    }

    async fn ready(&mut self) -> io::Result<()> {
        let status = match &self.session.transaction {
            Some(transaction) if transaction.failed => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
            None => {
                self.named.close_portals();
                self.named.settle_cursors(true);
                self.session.settings.commit();
                self.session.implicit = None;
                TransactionStatus::Idle
            }
        };
        for (name, told) in REPORTED.into_iter().zip(&mut self.reported) {
            let value = self.session.settings.get(name).unwrap_or_default();
            if told.as_deref() != Some(value) {
                *told = Some(value.into());
                (self.socket).send(ParameterStatus::new(name.into(), value.into()));
            }
        }
        report::became_idle(&self.registration, &self.session);
        self.socket.send(ReadyForQuery::new(status));
        self.socket.flush().await
    }

    async fn query(&mut self, sql: &str) -> Result<(), Failure> {
        report::statement_began(&self.registration, report::listed_text(sql));
        self.named.deallocate(Some(""));
        self.session.expected = None;
        let mut commands = match Shaped::of(sql, &[]) {
            Some(shaped) if self.session.knows(&shaped) => {
                VecDeque::from([Command::Familiar(shaped, Vec::new())])
            }
            mut shaped => (Command::parse(sql)?
                .into_iter()
                .map(|it| it.shaped(shaped.take())))
            .collect(),
        };
        while let Some(command) = commands.pop_front() {
            self.session.is_last = commands.is_empty();
            let outcome = self.run_before(command.with(&[])?, &commands).await?;
            if commands.is_empty() {
                commands.shrink_to_fit();
                self.release_tree(Some(&outcome))?;
            }
            if let Outcome::Rows(table)
            | Outcome::Fetched(table)
            | Outcome::Shown(table)
            | Outcome::Returned(table, _) = &outcome
            {
                self.socket
                    .send(values::describe(&table.columns, &Formats::default()));
            }
            self.deliver(outcome).await?;
            self.end_statement();
            if !commands.is_empty() {
                self.take_turns().await;
            }
        }
        Ok(())
    }

    /// Runs one command of a string. Outside BEGIN, a read that cannot see the string's changes has them
    /// committed first, provided that only reads remain. So they are still saved all together.
    async fn run_before(
        &mut self,
        command: Command,
        rest: &VecDeque<Command>,
    ) -> Result<Outcome, SqlError> {
        let may_commit = self.session.transaction.is_none() && !self.session.changes().is_empty();
        let again = (may_commit && command.is_read()).then(|| command.clone());
        self.session.own_writes.take_refusal();
        let outcome = self.run(command).await;
        let needs_commit = self.session.own_writes.take_refusal();
        match again {
            Some(command) if needs_commit && rest.iter().all(Command::is_read) => {
                self.end_implicit_transaction().await?;
                self.has_committed_early = self.session.submission.advance().has_begun();
                self.run(command).await
            }
            _ => outcome,
        }
    }

    pub async fn run(&mut self, command: Command) -> Result<Outcome, SqlError> {
        match command {
            Command::Cursor(command) => return Box::pin(self.run_cursor(command)).await,
            Command::Deallocate(ref name) => self.named.deallocate(name.as_deref()),
            Command::DiscardAll => self.named = Named::default(),
            Command::Savepoint(SavepointCommand::RollBackTo, _) => {
                let outcome = self.run_in_session(command).await?;
                (self.named).close_undone_cursors(&self.session.settings.cursors);
                return Ok(outcome);
            }
            Command::Index(_) => {
                let outcome = self.run_in_session(command).await?;
                let why = "no index was made: rows are found by their key, or by a scan";
                self.socket.report("WARNING", &SqlError::new("01000", why));
                return Ok(outcome);
            }
            Command::Write(_) => {
                let outcome = self.run_in_session(command).await?;
                // No row is returned while the commit may yet fail.
                if self.session.is_last && matches!(outcome, Outcome::Returned(..)) {
                    self.end_implicit_transaction().await?;
                }
                return Ok(outcome);
            }
            Command::Show(_) => {
                return Ok(match self.run_in_session(command).await? {
                    Outcome::Rows(table) => Outcome::Shown(table),
                    other => other,
                });
            }
            _ => {}
        }
        self.run_in_session(command).await
    }

    pub async fn run_in_session(&mut self, command: Command) -> Result<Outcome, SqlError> {
        if matches!(command, Command::Commit | Command::Rollback) {
            self.named.close_portals();
            let outcome = tokio::select! {
                biased;
                outcome = self.session.execute(command) => outcome,
                never = self.socket.serve_soundings() => never,
            };
            let has_committed = matches!(&outcome, Ok(Outcome::Done(tag)) if tag == "COMMIT");
            self.named.settle_cursors(has_committed);
            return outcome;
        }
        let is_read = command.is_query();
        let abandoned = async {
            if !is_read {
                return self.socket.serve_soundings().await;
            }
            tokio::time::sleep(CLIENT_CHECK_DELAY).await;
            self.socket.closed().await;
        };
        tokio::select! {
            biased;
            outcome = self.session.execute(command) => outcome,
            () = abandoned => Err(SqlError::new("08006", "connection to client lost")),
        }
    }

    async fn end_implicit_transaction(&mut self) -> Result<(), SqlError> {
        tokio::select! {
            biased;
            outcome = self.session.end_implicit_transaction() => outcome,
            never = self.socket.serve_soundings() => never,
        }
    }

    /// Sends all of an outcome, with any rows as text.
    pub async fn deliver(&mut self, outcome: Outcome) -> Result<(), Failure> {
        let (socket, zone) = (&mut self.socket, &self.session.settings.zone());
        let tag = match outcome {
            Outcome::Empty => {
                socket.send(EmptyQueryResponse::new());
                return Ok(());
            }
            Outcome::Done(tag) => tag,
            Outcome::Rows(table) => format!("SELECT {}", send_all(socket, table, zone).await?),
            Outcome::Fetched(table) => format!("FETCH {}", send_all(socket, table, zone).await?),
            Outcome::Shown(table) => send_all(socket, table, zone).await.map(|_| "SHOW".into())?,
            Outcome::Returned(table, verb) => {
                format!("{verb} {}", send_all(socket, table, zone).await?)
            }
            Outcome::Copy(table, format) => {
                format!("COPY {}", copy::table(socket, table, &format, zone).await?)
            }
            Outcome::CopyIn(copy) => {
                let limit = self.session.settings.statement_timeout();
                let copying = Box::pin(copy_in::receive(socket, *copy, zone));
                let rows = tokio::time::timeout(limit.unwrap_or(Duration::MAX), copying).await;
                format!("COPY {}", rows.map_err(|_| timed_out())??)
            }
            Outcome::Changes(columns, subscription) => {
                report::subscribed(&self.registration);
                return copy::changes(socket, &columns, subscription, zone).await;
            }
        };
        // As in PostgreSQL, a statement is not reported complete if its commit may yet fail.
        if self.session.is_last {
            self.end_implicit_transaction().await?;
        }
        self.socket.send(CommandComplete::new(tag));
        Ok(())
    }
}

/// Sends every row as text, and returns their number.
async fn send_all(
    socket: &mut Socket,
    mut table: ResultSet,
    zone: &SessionZone,
) -> Result<usize, Failure> {
    Ok(
        send_rows(socket, &mut table, 0..usize::MAX, &Formats::default(), zone)
            .await?
            .0,
    )
}

/// [`Socket::send_rows`], as DataRows.
pub(super) async fn send_rows(
    socket: &mut Socket,
    table: &mut ResultSet,
    wanted: Range<usize>,
    formats: &Formats,
    zone: &SessionZone,
) -> Result<(usize, bool), Failure> {
    let sending = socket.send_rows(b'D', table, wanted, |row, columns, out| {
        values::write_row(row, columns, formats, zone, out)
    });
    sending.await
}

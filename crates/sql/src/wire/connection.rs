//! One session's loop: read a message, carry it out, report what went wrong.

use std::io;

use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::ParameterStatus;
use skewproof_cluster::Client;
use skewproof_query::{Column, Row, SqlError};
use skewproof_security::Rights;

use super::extended::Named;
use super::frontend::{Formats, Message};
use super::socket::Socket;
use super::startup::Admitted;
use super::{Failure, copy, values};
use crate::adhoc::Engine;
use crate::command::Command;
use crate::session::{Outcome, Session};
use crate::settings::Settings;

pub(super) struct Connection {
    pub socket: Socket,
    pub session: Session,
    pub named: Named,
}

pub(super) async fn run(admitted: Admitted, client: Client, engine: Engine) -> io::Result<()> {
    let Admitted {
        mut socket,
        registration,
        parameters,
        user,
    } = admitted;
    let settings = match Settings::new(parameters) {
        Ok(settings) => settings,
        Err(error) => {
            socket.report("FATAL", &error);
            return socket.flush().await;
        }
    };
    for &(name, value) in Settings::reported() {
        socket.send(ParameterStatus::new(name.into(), value.into()));
    }
    let rights = user.map_or_else(Rights::all, |user| user.rights.clone());
    let session = Session::new(client, engine, settings, rights);
    let mut connection = Connection {
        socket,
        session,
        named: Named::default(),
    };
    connection.ready().await?;

    // After an error in the extended protocol, everything up to the next Sync is ignored.
    let mut skipping = false;
    loop {
        let (tag, body) = connection.socket.message().await?;
        let result = match Message::decode(tag, body) {
            Ok(Message::Terminate) => return Ok(()),
            _ if skipping && tag != b'S' => continue,
            Ok(message) => tokio::select! {
                biased;
                () = registration.cancel.notified() => {
                    Err(SqlError::new("57014", "canceling statement due to user request").into())
                }
                result = connection.carry_out(message) => result,
            },
            Err(error) => Err(error.into()),
        };
        match result {
            Ok(()) => connection.socket.flush_if_full().await?,
            Err(Failure::Connection(error)) => return Err(error),
            Err(Failure::Statement(error)) => {
                connection.socket.report("ERROR", &error);
                connection.socket.flush().await?;
                if let Some(transaction) = &mut connection.session.transaction {
                    transaction.failed = true;
                }
                skipping = true;
            }
        }
        if matches!(tag, b'Q' | b'S') {
            skipping = false;
            connection.ready().await?;
        }
    }
}

impl Connection {
    async fn carry_out(&mut self, message: Message) -> Result<(), Failure> {
        match message {
            Message::Query(sql) => self.query(&sql).await?,
            Message::Parse { name, sql, oids } => self.parse(name, &sql, oids)?,
            Message::Bind(bind) => self.bind(bind).await?,
            Message::Describe(target) => self.describe(target).await?,
            Message::Execute { portal, row_limit } => self.execute(&portal, row_limit).await?,
            Message::Close(target) => self.close(target),
            Message::Flush => self.socket.flush().await?,
            Message::Sync | Message::Terminate | Message::StrayCopy => {}
        }
        Ok(())
    }

    async fn ready(&mut self) -> io::Result<()> {
        let status = match &self.session.transaction {
            Some(transaction) if transaction.failed => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
            None => {
                self.named.close_portals();
                TransactionStatus::Idle
            }
        };
        self.socket.send(ReadyForQuery::new(status));
        self.socket.flush().await
    }

    async fn query(&mut self, sql: &str) -> Result<(), Failure> {
        for command in Command::parse(sql)? {
            let outcome = self.run(command.with(&[])?).await?;
            if let Outcome::Rows(table) = &outcome {
                self.socket
                    .send(values::describe(&table.columns, &Formats::default()));
            }
            self.deliver(outcome).await?;
        }
        Ok(())
    }

    pub async fn run(&mut self, command: Command) -> Result<Outcome, SqlError> {
        if let Command::Deallocate(name) = &command {
            self.named.deallocate(name.as_deref());
        }
        self.session.execute(command).await
    }

    /// Sends all of an outcome, with any rows as text.
    pub async fn deliver(&mut self, outcome: Outcome) -> Result<(), Failure> {
        let socket = &mut self.socket;
        let tag = match outcome {
            Outcome::Empty => {
                socket.send(EmptyQueryResponse::new());
                return Ok(());
            }
            Outcome::Done(tag) => tag,
            Outcome::Warned(tag, warning) => {
                socket.report("WARNING", &warning);
                tag.to_owned()
            }
            Outcome::Rows(table) => {
                send_rows(socket, &table.rows, &table.columns, &Formats::default()).await?;
                format!("SELECT {}", table.rows.len())
            }
            Outcome::Copy(table, format) => {
                copy::table(socket, &table, &format).await?;
                format!("COPY {}", table.rows.len())
            }
            Outcome::Changes(columns, subscription) => {
                return copy::changes(socket, columns.len(), subscription).await;
            }
        };
        socket.send(CommandComplete::new(tag));
        Ok(())
    }
}

pub(super) async fn send_rows(
    socket: &mut Socket,
    rows: &[Row],
    columns: &[Column],
    formats: &Formats,
) -> io::Result<()> {
    for row in rows {
        socket.send_with(b'D', |out| values::write_row(row, columns, formats, out));
        socket.flush_if_full().await?;
    }
    Ok(())
}

//! The tables that list connections, and the two functions that signal them.
//!
//! `pg_cancel_backend` and `pg_terminate_backend` have effects, so it matters on which rows they are
//! evaluated, and the executor may evaluate an expression early or twice. They are therefore allowed
//! only as whole columns of a query's result. The query is run with the connections' numbers in those
//! columns, and the signals are then sent for exactly the rows that the client gets.

use std::sync::Arc;

use skewproof_gateway::{Client, ConnectionList};
use skewproof_net::{Activity, ConnectionState, Signal};
use skewproof_query::Type::{BigInt, Double, Int, Text, TimestampTz};
use skewproof_query::{Column, Row, SqlError, Type, Value};
use skewproof_sql::ast;

use crate::system::{DATABASE, text};
use crate::{ResultSet, names};

/// Whose statements a session may see, and whose connections it may signal.
#[derive(Clone, Default)]
pub(crate) enum Oversight {
    #[default]
    Nobody,
    User(Arc<str>),
    Everyone,
}

impl Oversight {
    fn covers(&self, user: &str) -> bool {
        match self {
            Self::Nobody => false,
            Self::User(name) => **name == *user,
            Self::Everyone => true,
        }
    }

    /// A statement of `user`, if this session may see that user's.
    pub fn query_of(&self, user: &str, query: &str) -> Value {
        match self.covers(user) {
            true => text(query),
            false => text("<insufficient privilege>"),
        }
    }
}

pub(crate) const PG_STAT_ACTIVITY: &[(&str, Type)] = &[
    ("datid", BigInt),
    ("datname", Text),
    ("pid", Int),
    ("leader_pid", Int),
    ("usesysid", BigInt),
    ("usename", Text),
    ("application_name", Text),
    ("client_addr", Text),
    ("client_hostname", Text),
    ("client_port", Int),
    ("backend_start", TimestampTz),
    ("xact_start", TimestampTz),
    ("query_start", TimestampTz),
    ("state_change", TimestampTz),
    ("wait_event_type", Text),
    ("wait_event", Text),
    ("state", Text),
    ("backend_xid", BigInt),
    ("backend_xmin", BigInt),
    ("query_id", BigInt),
    ("query", Text),
    ("backend_type", Text),
];

pub(crate) fn pg_stat_activity_row(connection: &Activity, oversight: &Oversight) -> Row {
    let is_waiting = !matches!(
        connection.state,
        ConnectionState::Active | ConnectionState::Subscribed
    );
    let while_waiting = |word| Some(text(word)).filter(|_| is_waiting).unwrap_or_default();
    vec![
        Value::Int(crate::pg_catalog::DATABASE_OID),
        text(DATABASE),
        Value::Int(connection.pid.into()),
        Value::Null,
        Value::Null,
        text(&connection.user),
        text(&connection.application),
        text(&connection.client.0),
        Value::Null,
        Value::Int(connection.client.1.into()),
        Value::TimestampTz(connection.connected_at),
        time(connection.transaction_at),
        time(connection.query_at),
        Value::TimestampTz(connection.state_at),
        while_waiting("Client"),
        while_waiting("ClientRead"),
        text(connection.state.name()),
        Value::Null,
        held_version(connection),
        Value::Null,
        oversight.query_of(&connection.user, &connection.query),
        text("client backend"),
    ]
}

pub(crate) const CONNECTIONS: &[(&str, Type)] = &[
    ("pid", Int),
    ("gateway", Text),
    ("user_name", Text),
    ("application_name", Text),
    ("state", Text),
    ("held_version", BigInt),
    ("transaction_start", TimestampTz),
    ("statements", BigInt),
    ("active_seconds", Double),
    ("query", Text),
];

pub(crate) fn connections_row(connection: &Activity, oversight: &Oversight) -> Row {
    vec![
        Value::Int(connection.pid.into()),
        text(&connection.gateway),
        text(&connection.user),
        text(&connection.application),
        text(connection.state.name()),
        held_version(connection),
        time(connection.transaction_at),
        Value::Int(connection.statements.cast_signed()),
        Value::Double(connection.active_micros as f64 / 1e6),
        oversight.query_of(&connection.user, &connection.query),
    ]
}

fn time(micros: Option<i64>) -> Value {
    micros.map_or(Value::Null, Value::TimestampTz)
}

fn held_version(connection: &Activity) -> Value {
    (connection.held_version).map_or(Value::Null, |version| Value::Int(version.cast_signed()))
}

/// The signal that the function with this name sends, if it is one of the two.
pub(crate) fn signal_of(function: &str) -> Option<Signal> {
    match function.strip_prefix("pg_catalog.").unwrap_or(function) {
        "pg_cancel_backend" => Some(Signal::Cancel),
        "pg_terminate_backend" => Some(Signal::Terminate),
        _ => None,
    }
}

/// The columns of a query that send signals, each with its position counted from the last column.
pub(crate) struct Signals(Vec<(usize, Signal)>);

impl Signals {
    /// Replaces each column that sends a signal by its argument. Columns are counted from the end
    /// because the width of `*` is not known yet, so calls before a `*` are left to be refused.
    pub fn extract(query: &mut ast::Query) -> Self {
        let ast::SetExpr::Select(select) = &mut *query.body else {
            return Self(Vec::new());
        };
        let mut signals = Vec::new();
        for (from_end, item) in select.projection.iter_mut().rev().enumerate() {
            let (expr, alias) = match item {
                ast::SelectItem::UnnamedExpr(expr) => (&*expr, None),
                ast::SelectItem::ExprWithAlias { expr, alias } => (&*expr, Some(alias.clone())),
                _ => break,
            };
            if let Some((function, argument)) = names::call_with_one_argument(expr)
                && let Some(signal) = signal_of(&function)
                && select.distinct.is_none()
            {
                let own_name = || ast::Ident::new(function.trim_start_matches("pg_catalog."));
                *item = ast::SelectItem::ExprWithAlias {
                    expr: as_integer(argument.clone()),
                    alias: alias.unwrap_or_else(own_name),
                };
                signals.push((from_end, signal));
            }
        }
        Self(signals)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives those columns their real type.
    pub fn describe(&self, columns: &mut [Column]) {
        for (from_end, _) in &self.0 {
            columns[columns.len() - 1 - from_end].ty = Type::Boolean;
        }
    }

    /// Signals the connections that `result` names, and puts the outcomes in their place.
    pub async fn send(
        &self,
        result: &mut ResultSet,
        client: &Client,
        oversight: &Oversight,
    ) -> Result<(), SqlError> {
        if self.0.is_empty() {
            return Ok(());
        }
        self.describe(&mut result.columns);
        let connections = client.connections().await;
        for row in &mut result.rows {
            for &(from_end, signal) in self.0.iter().rev() {
                let value = &mut row[result.columns.len() - 1 - from_end];
                if let Value::Int(pid) = *value {
                    *value =
                        Value::Boolean(send(&connections, pid as i32, signal, oversight).await?);
                }
            }
        }
        Ok(())
    }
}

async fn send(
    connections: &ConnectionList,
    pid: i32,
    signal: Signal,
    oversight: &Oversight,
) -> Result<bool, SqlError> {
    if connections
        .get(pid)
        .is_some_and(|it| !oversight.covers(&it.user))
    {
        let why = "permission denied: only an administrator may signal another user's connection";
        return Err(SqlError::new("42501", why));
    }
    Ok(connections.signal(pid, signal).await)
}

fn as_integer(expr: ast::Expr) -> ast::Expr {
    ast::Expr::Cast {
        kind: ast::CastKind::Cast,
        expr: Box::new(expr),
        data_type: ast::DataType::Int(None),
        array: false,
        format: None,
    }
}

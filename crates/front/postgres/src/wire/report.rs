//! Keeps a connection's entry in the list of connections up to date.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use skewproof_gateway::{Client, Registration};
use skewproof_net::{Activity, ConnectionState};

use crate::environment::micros_since_epoch;
use crate::session::Session;

/// As in PostgreSQL, the list shows only this much of a statement.
const LISTED_QUERY_BYTES: usize = 1024;

/// Lists a new connection under a number of its own. Also returns the secret that cancels its statements.
pub(super) fn connected(client: &Client, peer: SocketAddr, user: &str) -> (Registration, i32) {
    loop {
        let (now, secret) = (now(), rand::random());
        let activity = Activity {
            pid: rand::random_range(1..i32::MAX),
            user: user.into(),
            client: (peer.ip().to_canonical().to_string(), peer.port()),
            connected_at: now,
            state_at: now,
            ..Activity::default()
        };
        if let Some(registration) = client.register(activity, secret) {
            return (registration, secret);
        }
    }
}

/// The part of a statement that the list shows.
pub(super) fn listed_text(sql: &str) -> Arc<str> {
    sql[..sql.floor_char_boundary(LISTED_QUERY_BYTES)].into()
}

pub(super) fn statement_began(registration: &Registration, query: Arc<str>) {
    statement_came(registration, query);
    registration.activity().statements += 1;
}

/// Lists a statement that may have to wait before it begins.
pub(super) fn statement_came(registration: &Registration, query: Arc<str>) {
    let (mut activity, now) = (registration.activity(), now());
    change_state(&mut activity, ConnectionState::Active, now);
    activity.transaction_at.get_or_insert(now);
    (activity.query, activity.query_at) = (query, Some(now));
}

pub(super) fn subscribed(registration: &Registration) {
    change_state(
        &mut registration.activity(),
        ConnectionState::Subscribed,
        now(),
    );
}

pub(super) fn became_idle(registration: &Registration, session: &Session) {
    let state = match &session.transaction {
        Some(transaction) if transaction.failed => ConnectionState::InFailedTransaction,
        Some(_) => ConnectionState::InTransaction,
        None => ConnectionState::Idle,
    };
    let mut activity = registration.activity();
    change_state(&mut activity, state, now());
    (activity.transaction_at).take_if(|_| state == ConnectionState::Idle);
    activity.held_version = session.held_version();
    let application = session.settings.get("application_name");
    (application.unwrap_or_default()).clone_into(&mut activity.application);
}

fn change_state(activity: &mut Activity, state: ConnectionState, now: i64) {
    if activity.state == ConnectionState::Active {
        activity.active_micros += (now - activity.state_at).max(0);
    }
    (activity.state, activity.state_at) = (state, now);
}

fn now() -> i64 {
    micros_since_epoch(SystemTime::now())
}

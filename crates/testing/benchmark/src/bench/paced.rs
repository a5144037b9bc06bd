//! The connections of a paced crowd. Each follows twenty queries as server-sent events.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use serde_json::json;
use tokio::sync::watch;

use super::crowd::Member;
use super::dashboards::{Cue, Notes, Receipt};
use super::digest::Digest;
use super::questions::Kind;
use super::trial::Trial;

const QUERIES_ON_A_CONNECTION: usize = 20;
const PACE_MS: u64 = 1000;

/// Deals the members into connections, each to one gateway.
pub fn connections(members: Vec<Member>) -> Vec<Vec<Member>> {
    let (mut full, mut open) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for member in members {
        let connection = open.entry(member.gateway).or_default();
        if connection.len() == QUERIES_ON_A_CONNECTION {
            full.push(std::mem::take(connection));
        }
        connection.push(member);
    }
    full.into_iter().chain(open.into_values()).collect()
}

/// Follows one connection's queries until the dashboards close.
pub async fn subscribe(
    trial: Arc<Trial>,
    members: Vec<Member>,
    mut cues: watch::Receiver<Cue>,
    progress: Arc<AtomicU64>,
) -> Vec<Notes> {
    let mut notes = Vec::from_iter(members.iter().map(|member| Notes {
        view: member.view,
        kind: member.kind(),
        queries: Vec::new(),
        receipts: Vec::new(),
        shown: Default::default(),
    }));
    loop {
        let cue = *cues.borrow_and_update();
        if cue.closed {
            return notes;
        }
        (notes.iter_mut().zip(&members)).for_each(|(notes, it)| notes.queries.push(it.sql.clone()));
        let read = async {
            loop {
                let Err(error) = follow(&trial, &members, &mut notes, &progress).await;
                trial.recover_from(&error).await;
            }
        };
        let stays = members[0].kind() == Kind::StayingCrowd;
        let is_outdated =
            |next: &Cue| next.closed || (next.reconnections != cue.reconnections && !stays);
        let is_abandoned = tokio::select! {
            () = read => false,
            waited = async { cues.wait_for(is_outdated).await.map(drop) } => waited.is_err(),
        };
        if is_abandoned {
            return notes;
        }
    }
}

async fn follow(
    trial: &Trial,
    members: &[Member],
    notes: &mut [Notes],
    progress: &AtomicU64,
) -> Result<Infallible> {
    let queries = Vec::from_iter(members.iter().map(|it| &it.sql));
    let body = json!({"queries": queries, "every_ms": PACE_MS}).to_string();
    let mut events = (trial
        .cluster
        .post(members[0].gateway, "/v1/subscribe", body))
    .await?;
    let (mut digests, mut unread) = (vec![Digest::default(); notes.len()], Vec::new());
    notes.iter_mut().for_each(|it| it.shown.clear());
    while let Some(chunk) = events.next_chunk().await? {
        unread.extend_from_slice(&chunk);
        let whole = unread
            .iter()
            .rposition(|it| *it == b'\n')
            .map_or(0, |at| at + 1);
        let (at_ms, mut rows) = (trial.now_ms(), 0);
        for event in
            (str::from_utf8(&unread[..whole])?.lines()).filter_map(|it| it.strip_prefix("data: "))
        {
            let (query, version, diff, row) = parse(event).with_context(|| event.to_owned())?;
            let (notes, digest) = (notes.get_mut(query).zip(digests.get_mut(query)))
                .context("there is no such query")?;
            if diff == 0 {
                notes.shown.end_version(version);
                notes.receipts.push(Receipt {
                    version,
                    digest: *digest,
                    at_ms,
                    query: notes.queries.len() as u32 - 1,
                });
            } else {
                rows += 1;
                let mut row = row.peekable();
                if let Some(key) = row.peek().filter(|_| trial.is_sampled) {
                    notes.shown.change(key, diff);
                }
                digest.add_fields(row, diff)?;
            }
        }
        unread.drain(..whole);
        trial.rows_delivered.fetch_add(rows, Relaxed);
        let reached = notes
            .iter()
            .map(|it| it.receipts.last().map_or(0, |it| it.version + 1));
        progress.store(reached.min().unwrap_or(0), Relaxed);
    }
    bail!("the subscriptions ended")
}

/// An event's query, version and diff, and its row's values as COPY would write them. They are all
/// numbers, so no value has a comma or a colon.
fn parse(event: &str) -> Option<(usize, u64, i64, impl Iterator<Item = &str>)> {
    let members = event
        .strip_prefix(r#"{"query":"#)?
        .trim_end_matches('}')
        .split(',');
    let mut values = members.filter_map(|member| member.rsplit(':').next());
    let (query, version, diff) = (values.next()?, values.next()?, values.next()?);
    let row = values.map(|value| if value == "null" { "\\N" } else { value });
    Some((
        query.parse().ok()?,
        version.parse().ok()?,
        diff.parse().ok()?,
        row,
    ))
}

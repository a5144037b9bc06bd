//! `/v1/subscribe`: subscriptions as server-sent events. A GET follows one query, and a POST several.
//!
//! ```text
//! data: {"query":0,"version":7,"diff":1,"row":{"job_id":3,"matches":12}}
//!
//! data: {"query":0,"version":7,"diff":0}
//! ```
//!
//! The next update is asked for only when the last has been written, so a slow reader gets merged
//! versions. All the updates that are ready go out in one write. A subscription that fails ends with
//! an event named `error`, and the response ends with its last subscription.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use serde_json::json;
use skewproof_gateway::Client;
use skewproof_postgres::Subscribing;
use skewproof_query::{SqlError, Type, Value};
use skewproof_serve::{Claim, Cursor, Subscription};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::body::Bodies;
use crate::guard::Caller;
use crate::{CLOSED_FROM, Rejection, STOPPING};

/// A comment is sent after this much silence, so that proxies keep the connection.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
/// Events are written in chunks of about this size.
const CHUNK_BYTES: usize = 64 << 10;
const MAX_QUERIES: usize = 10_000;
/// A request that has compiled queries for this long lets other tasks run.
const COMPILING_SLICE: Duration = Duration::from_micros(500);
const COMPILING_THREADS: usize = 4;
/// The compiler recurses as deeply as a statement may be nested.
const COMPILING_STACK_BYTES: usize = 16 << 20;

/// Requests are compiled on threads of their own. So when thousands reconnect together, they neither
/// queue in front of producers' requests nor wait for those.
static COMPILERS: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(COMPILING_THREADS)
        .thread_name("subscribing")
        .thread_stack_size(COMPILING_STACK_BYTES)
        .enable_all()
        .build()
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OneQuery {
    sql: String,
    every_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ManyQueries {
    queries: Vec<String>,
    every_ms: Option<u64>,
}

pub async fn get(
    State(client): State<Client>,
    Caller(user): Caller,
    request: Result<Query<OneQuery>, QueryRejection>,
) -> Result<Response, Rejection> {
    let Query(OneQuery { sql, every_ms }) = request.map_err(|error| {
        Rejection::invalid(format!(
            "expected ?sql=SELECT... and no other parameter but every_ms ({error})"
        ))
    })?;
    respond(&client, &user, vec![(None, sql)], every_ms).await
}

pub async fn post(
    State((client, bodies)): State<(Client, Bodies)>,
    Caller(user): Caller,
    request: Request,
) -> Result<Response, Rejection> {
    const EXPECTED: &str = r#"expected the body {"queries": ["SELECT ..."], "every_ms": 1000}"#;
    if request.uri().query().is_some_and(|it| !it.is_empty()) {
        return Err(Rejection::invalid(format!("{EXPECTED}, and no parameter")));
    }
    let expects_continue = request.headers().contains_key(header::EXPECT);
    let body = (bodies.read(&user, expects_continue, request.into_body())).await?;
    let ManyQueries { queries, every_ms } = serde_json::from_slice(&body.bytes)
        .map_err(|error| Rejection::invalid(format!("{EXPECTED} ({error})")))?;
    if !(1..=MAX_QUERIES).contains(&queries.len()) {
        return Err(Rejection::invalid(format!(
            "expected 1 to {MAX_QUERIES} queries"
        )));
    }
    respond(
        &client,
        &user,
        (0..).map(Some).zip(queries).collect(),
        every_ms,
    )
    .await
}

async fn respond(
    client: &Client,
    user: &str,
    queries: Vec<(Option<usize>, String)>,
    every_ms: Option<u64>,
) -> Result<Response, Rejection> {
    if client.departure().is_some() {
        return Err(Rejection::new(StatusCode::SERVICE_UNAVAILABLE, STOPPING));
    }
    let mut memory = client.pools().subscriptions.account(user).claim();
    memory.set(
        queries
            .iter()
            .map(|(_, sql)| Subscribing::bytes_for(sql))
            .sum(),
    )?;
    // The PostgreSQL front end compiles the SQL, so that both protocols accept the same queries.
    let every = Duration::from_millis(every_ms.unwrap_or(0));
    let starting = start_all(client.clone(), user.to_owned(), queries, every, memory);
    let (threads, mut task) = (
        COMPILERS.as_ref().map_err(SqlError::internal)?,
        JoinSet::new(),
    );
    task.spawn_on(starting, threads.handle());
    let started = task.join_next().await.and_then(Result::ok);
    let (feeds, memory) =
        started.ok_or_else(|| SqlError::internal("compiling a query failed"))??;
    let events = Events {
        feeds,
        memory,
        client: client.clone(),
        sent_away_at: rand::random_range(0.0..CLOSED_FROM),
    };
    let chunks = futures::stream::unfold(events, |mut events| async move {
        Some((Ok::<_, Infallible>(events.next_chunk().await?), events))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

async fn start_all(
    client: Client,
    user: String,
    queries: Vec<(Option<usize>, String)>,
    every: Duration,
    mut memory: Claim,
) -> Result<(VecDeque<Feed>, Claim), Rejection> {
    let subscribing = Subscribing::begin(&client, &user, every).await?;
    let (mut feeds, mut yielded_at) = (VecDeque::new(), Instant::now());
    for (index, sql) in queries {
        let feed = Feed::start(&subscribing, index, &sql, &mut memory).await;
        feeds.push_back(feed.map_err(|rejection| rejection.in_query(index))?);
        if yielded_at.elapsed() >= COMPILING_SLICE {
            tokio::task::yield_now().await;
            yielded_at = Instant::now();
        }
    }
    Ok((feeds, memory))
}

/// The subscriptions of one response.
struct Events {
    /// In the order of their turns.
    feeds: VecDeque<Feed>,
    memory: Claim,
    client: Client,
    /// When in its gateway's departure it ends. If all ended together, they would swamp the other gateways.
    sent_away_at: f64,
}

impl Events {
    /// Some whole events, unless every subscription has ended.
    async fn next_chunk(&mut self) -> Option<Vec<u8>> {
        let (mut chunk, silent_until) = (Vec::new(), Instant::now() + KEEP_ALIVE);
        while !self.feeds.is_empty() {
            self.write_ready(&mut chunk);
            if !chunk.is_empty() {
                return Some(chunk);
            } else if Instant::now() >= silent_until {
                return Some(":\n\n".into());
            }
            self.wait(silent_until).await;
        }
        None
    }

    /// Gives each subscription one turn, as far as the chunk has room.
    fn write_ready(&mut self, chunk: &mut Vec<u8>) {
        let is_allowed = match self.client.departure() > Some(self.sent_away_at) {
            true => Err(SqlError::new("57P01", STOPPING)),
            false => self.memory.set(self.memory.bytes()),
        };
        for _ in 0..self.feeds.len() {
            let Some(mut feed) = self.feeds.pop_front_if(|_| chunk.len() < CHUNK_BYTES) else {
                return;
            };
            match is_allowed.clone().and_then(|()| feed.write_update(chunk)) {
                Ok(()) if feed.unsent.is_some() => self.feeds.push_front(feed),
                Ok(()) => self.feeds.push_back(feed),
                Err(error) => feed.write_error(&error, chunk),
            }
        }
    }

    /// Waits until some subscription may have an update. Those that keep to a pace share one timer.
    async fn wait(&self, at_most: Instant) {
        let now = Some(Instant::now());
        let all = self.feeds.iter().map(|feed| &feed.subscription);
        let (resting, due): (Vec<_>, Vec<_>) = all.partition(|it| it.due() > now);
        let next_beat = resting
            .iter()
            .filter_map(|it| it.due())
            .fold(at_most, Instant::min);
        let mut ready = FuturesUnordered::from_iter(due.into_iter().map(Subscription::ready));
        tokio::select! {
            biased;
            Some(()) = ready.next() => {}
            () = sleep_until(next_beat) => {}
        }
    }
}

/// One subscription, and how its events are written.
struct Feed {
    subscription: Subscription,
    /// Its place in a POST.
    index: Option<usize>,
    /// What comes before each column's value, and its type.
    keys: Vec<(String, Type)>,
    /// How much has been sent of the update that is set aside in the subscription, if one is.
    unsent: Option<Cursor>,
}

impl Feed {
    async fn start(
        subscribing: &Subscribing<'_>,
        index: Option<usize>,
        sql: &str,
        memory: &mut Claim,
    ) -> Result<Self, Rejection> {
        let (columns, subscription) = subscribing.to_text(sql, memory).await?;
        let mut names = BTreeSet::new();
        if let Some(column) = columns.iter().find(|column| !names.insert(&column.name)) {
            let error = "expected a name of its own, as a key in JSON: give it one with AS";
            return Err(Rejection::invalid(error).in_column(&column.name));
        }
        let commas = std::iter::once("").chain(std::iter::repeat(","));
        let keys = (commas.zip(&columns))
            .map(|(comma, it)| (format!("{comma}{}:", json!(it.name)), it.ty));
        Ok(Self {
            subscription,
            index,
            keys: keys.collect(),
            unsent: None,
        })
    }

    /// Writes its next update if that is ready, or as much of it as fills the chunk.
    fn write_update(&mut self, chunk: &mut Vec<u8>) -> Result<(), SqlError> {
        let (update, mut cursor) = match self.unsent.take() {
            Some(cursor) => (self.subscription.take_back()?, cursor),
            None => match self.subscription.try_next()? {
                Some(update) => (update, Cursor::default()),
                None => return Ok(()),
            },
        };
        let head = match (self.index, update.version()) {
            (Some(index), version) => {
                format!(r#"data: {{"query":{index},"version":{version},"diff":"#)
            }
            (None, version) => format!(r#"data: {{"version":{version},"diff":"#),
        };
        while let Some((row, copies)) = cursor.next(&update) {
            chunk.extend(head.as_bytes());
            chunk.extend(&br#"-1,"row":{"#[usize::from(*copies > 0)..]);
            for ((key, ty), value) in self.keys.iter().zip(row) {
                chunk.extend(key.as_bytes());
                write_json(value, *ty, chunk).map_err(SqlError::internal)?;
            }
            chunk.extend(b"}}\n\n");
            if chunk.len() >= CHUNK_BYTES {
                self.subscription.set_aside(update);
                self.unsent = Some(cursor);
                return Ok(());
            }
        }
        chunk.extend(head.as_bytes());
        chunk.extend(b"0}\n\n");
        Ok(())
    }

    fn write_error(&self, error: &SqlError, chunk: &mut Vec<u8>) {
        let mut data = json!({"error": error.message, "code": error.code});
        if let Some(index) = self.index {
            data["query"] = index.into();
        }
        chunk.extend(format!("event: error\ndata: {data}\n\n").as_bytes());
    }
}

/// The form in which NDJSON ingest would accept the value. Numbers keep all their digits.
pub fn to_json(value: &Value, ty: Type) -> String {
    let mut json = Vec::new();
    write_json(value, ty, &mut json).expect("a vector takes any bytes");
    String::from_utf8_lossy(&json).into_owned()
}

fn write_json(value: &Value, ty: Type, out: &mut Vec<u8>) -> io::Result<()> {
    fn serialise(value: impl Serialize, out: &mut Vec<u8>) -> io::Result<()> {
        Ok(serde_json::to_writer(out, &value)?)
    }
    match value {
        Value::Null => out.write_all(b"null"),
        Value::Boolean(value) => serialise(value, out),
        Value::Int(value) => serialise(value, out),
        Value::Decimal { .. } | Value::LongDecimal(_) => write!(out, "{value}"),
        Value::Text(json) if ty == Type::Jsonb => out.write_all(json.as_bytes()),
        Value::Text(text) => serialise(&**text, out),
        Value::Double(number) if number.is_finite() && ty == Type::Real => {
            write!(out, "{}", value.printed_as(ty))
        }
        Value::Double(number) if number.is_finite() => serialise(number, out),
        Value::Array(items) => {
            out.push(b'[');
            for (at, item) in items.iter().enumerate() {
                out.extend((at > 0).then_some(b','));
                write_json(item, ty, out)?;
            }
            out.write_all(b"]")
        }
        Value::Double(_)
        | Value::Date(_)
        | Value::Timestamp(_)
        | Value::TimestampTz(_)
        | Value::Interval(_) => serialise(format_args!("{value}"), out),
    }
}

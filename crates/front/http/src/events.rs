//! `GET /v1/subscribe?sql=...`: a subscription as server-sent events.
//!
//! ```text
//! data: {"version":7,"diff":1,"row":{"job_id":3,"matches":12}}
//!
//! data: {"version":7,"diff":0}
//! ```
//!
//! The next update is asked for only when the last has been written, so a slow reader gets merged
//! versions. A subscription that fails ends with an event named `error`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use serde::Deserialize;
use serde_json::json;
use skewproof_gateway::Client;
use skewproof_query::{Row, Type, Value};
use skewproof_serve::{Cursor, Subscription};

use crate::Rejection;
use crate::guard::Caller;

/// A comment is sent after this much silence, so that proxies keep the connection.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
/// Events are written in chunks of about this size.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    sql: String,
}

pub async fn subscribe(
    State(client): State<Client>,
    Caller(user): Caller,
    request: Result<Query<Request>, QueryRejection>,
) -> Result<impl IntoResponse, Rejection> {
    let Query(request) = request.map_err(|error| {
        Rejection::invalid(format!(
            "expected ?sql=SELECT... and no other parameter ({error})"
        ))
    })?;
    // The PostgreSQL front end compiles the SQL, so that both protocols accept the same queries.
    // It then calls `Client::subscribe`.
    let (columns, subscription) =
        skewproof_postgres::subscribe(&client, &request.sql, &user).await?;
    let mut names = BTreeSet::new();
    if let Some(column) = columns.iter().find(|column| !names.insert(&column.name)) {
        let error = "expected a name of its own, as a key in JSON: give it one with AS";
        return Err(Rejection::invalid(error).in_column(&column.name));
    }
    let keys = columns
        .iter()
        .map(|column| (json!(column.name).to_string(), column.ty))
        .collect();
    let events = Events {
        subscription,
        keys,
        unsent: None,
    };
    let chunks = futures::stream::unfold(Some(events), |events| async move {
        let mut events = events?;
        Some(match events.next_chunk().await {
            Ok(chunk) => (Ok::<_, Infallible>(chunk), Some(events)),
            Err(last) => (Ok(last), None),
        })
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    Ok((headers, Body::from_stream(chunks)))
}

struct Events {
    subscription: Subscription,
    /// Each column's name as a JSON string, and its type.
    keys: Vec<(String, Type)>,
    /// How much has been sent of the update that is set aside in the subscription, if one is.
    unsent: Option<Cursor>,
}

impl Events {
    /// Some whole events, or as an error the last event of all.
    async fn next_chunk(&mut self) -> Result<String, String> {
        let (shared, mut cursor) = match self.unsent.take() {
            Some(cursor) => (self.subscription.take_back(), cursor),
            None => match tokio::time::timeout(KEEP_ALIVE, self.subscription.next_shared()).await {
                Ok(next) => (next, Cursor::default()),
                Err(_) => return Ok(":\n\n".into()),
            },
        };
        let shared = shared.map_err(|error| {
            let data = json!({"error": error.message, "code": error.code});
            format!("event: error\ndata: {data}\n\n")
        })?;
        let (version, mut chunk) = (shared.version(), String::new());
        while let Some((row, copies)) = cursor.next(&shared) {
            let (diff, row) = (copies.signum(), self.object(row));
            chunk += &format!("data: {{\"version\":{version},\"diff\":{diff},\"row\":{row}}}\n\n");
            if chunk.len() >= CHUNK_BYTES {
                self.subscription.set_aside(shared);
                self.unsent = Some(cursor);
                return Ok(chunk);
            }
        }
        Ok(chunk + &format!("data: {{\"version\":{version},\"diff\":0}}\n\n"))
    }

    fn object(&self, row: &Row) -> String {
        let members = self
            .keys
            .iter()
            .zip(row)
            .map(|((key, ty), value)| format!("{key}:{}", to_json(value, *ty)));
        format!("{{{}}}", members.collect::<Vec<_>>().join(","))
    }
}

/// The form in which NDJSON ingest would accept the value. Numbers keep all their digits.
pub fn to_json(value: &Value, ty: Type) -> String {
    match value {
        Value::Null => "null".into(),
        Value::Boolean(value) => value.to_string(),
        Value::Int(_) | Value::Decimal { .. } | Value::LongDecimal(_) => value.to_string(),
        Value::Text(json) if ty == Type::Jsonb => json.to_string(),
        Value::Double(number) if number.is_finite() && ty == Type::Real => {
            value.printed_as(ty).to_string()
        }
        Value::Double(number) if number.is_finite() => json!(number).to_string(),
        Value::Array(items) => {
            format!(
                "[{}]",
                items
                    .iter()
                    .map(|item| to_json(item, ty))
                    .collect::<Vec<_>>()
                    .join(",")
            )
        }
        Value::Double(_)
        | Value::Text(_)
        | Value::Date(_)
        | Value::Timestamp(_)
        | Value::TimestampTz(_)
        | Value::Interval(_) => json!(value.to_string()).to_string(),
    }
}

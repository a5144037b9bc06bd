//! `POST /v1/streams/{stream}/records`: checks a request as a whole, saves it, then answers.
//!
//! Every answer from 400 to 499 is given before anything is handed to the log.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::RecordBatch;
use axum::Json;
use axum::body::Body;
use axum::extract::{Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use skewproof_cluster::Client;
use skewproof_input::{MAX_RECORDS_BYTES, Records, SEQUENCE_LIMIT, affinity_of};
use skewproof_query::{Catalog, Stream};
use skewproof_security::{Action, User, Users};
use tokio::sync::Semaphore;

use crate::body::Bodies;
use crate::decode::too_many_records;
use crate::{Decoder, Format, Rejection, guard};

const AFFINITY: HeaderName = HeaderName::from_static("skewproof-affinity");
const MAX_PRODUCER_BYTES: usize = 256;
/// Large bodies being decoded at once. Each may take several times its size meanwhile.
const MAX_DECODERS: usize = 8;

/// What all ingest requests share.
pub struct Ingest {
    client: Client,
    /// Absent if anyone may send.
    users: Option<Users>,
    bodies: Bodies,
    /// By the id of their stream.
    decoders: Mutex<BTreeMap<u64, Arc<Decoder>>>,
    turns: Arc<Semaphore>,
}

/// What a request's head says. Its faults are reported only once the body has been read.
struct Head {
    stream: String,
    user: Option<Arc<User>>,
    awaits_consent: bool,
    numbering: Result<Numbering, Rejection>,
    format: Result<Format, Rejection>,
}

#[derive(Deserialize)]
struct Numbering {
    producer: Arc<str>,
    sequence: u64,
}

#[derive(Serialize)]
struct Saved {
    /// How many records the request held, duplicates included.
    records: u64,
    /// The number after its last record.
    next_sequence: u64,
}

/// Whether `request` is one for [`Ingest::post`].
pub fn is_wanted_by(request: &Request) -> bool {
    request.method() == Method::POST && encoded_stream(request.uri()).is_some()
}

fn encoded_stream(uri: &Uri) -> Option<&str> {
    let rest = uri.path().strip_prefix("/v1/streams/")?;
    rest.strip_suffix("/records")
        .filter(|name| !name.contains('/'))
}

impl Ingest {
    pub fn new(client: Client, users: Option<Users>) -> Self {
        Self {
            client,
            users,
            bodies: Bodies::new(),
            decoders: Mutex::default(),
            turns: Arc::new(Semaphore::new(MAX_DECODERS)),
        }
    }

    /// Keeps nothing of the request's head, whose bytes would tie up the connection's buffer.
    pub fn post(self: Arc<Self>, request: Request) -> BoxFuture<'static, Response> {
        let (parts, body) = request.into_parts();
        match self.admit(&parts) {
            Ok(head) => Box::pin(async move { self.save(head, body).await.into_response() }),
            Err(why) => Box::pin(async move { guard::refuse(why, &parts.headers, body).await }),
        }
    }

    fn admit(&self, Parts { uri, headers, .. }: &Parts) -> Result<Head, Rejection> {
        let identify = |users| guard::identify(users, headers);
        let user = self.users.as_ref().map(identify).transpose()?;
        let stream = percent_decode_str(encoded_stream(uri).unwrap_or_default()).decode_utf8();
        let stream = stream.map_err(|_| Rejection::invalid("expected a stream's name in UTF-8"))?;
        if let Some(user) = &user {
            // It may mean either stream, so this is checked again when it is known which.
            let may_produce = |name: &str| user.rights.check(Action::Produce(name));
            may_produce(&stream).or_else(|_| may_produce(&stream.to_lowercase()))?;
        }
        Ok(Head {
            stream: stream.into_owned(),
            user,
            awaits_consent: headers.contains_key(header::EXPECT),
            numbering: numbering(uri),
            format: format(headers),
        })
    }

    async fn save(&self, head: Head, body: Body) -> Result<Response, Rejection> {
        let body = self.bodies.read(head.awaits_consent, body).await?;
        let stream = self.stream(&head.stream).await?;
        if let Some(user) = head.user {
            user.rights.check(Action::Produce(&stream.name))?;
        }
        let Numbering { producer, sequence } = head.numbering?;
        let batch = self.decode(head.format?, &stream, &body.bytes).await?;

        let count = batch.num_rows() as u64;
        let next_sequence = sequence
            .checked_add(count)
            .filter(|next| *next <= SEQUENCE_LIMIT);
        let next_sequence = next_sequence.ok_or_else(|| {
            Rejection::invalid(format!("expected sequence numbers below {SEQUENCE_LIMIT}"))
        })?;
        let affinity = HeaderValue::from(affinity_of(stream.id, &producer));
        let records = Records {
            stream: stream.id,
            producer,
            sequence,
            skipped: 0,
            batch,
        };
        if records.bytes() > MAX_RECORDS_BYTES {
            return Err(too_many_records());
        }
        if count > 0 {
            self.client.save(records).await?;
        }
        let saved = Saved {
            records: count,
            next_sequence,
        };
        Ok(([(AFFINITY, affinity)], Json(saved)).into_response())
    }

    fn decoder(&self, stream: &Arc<Stream>) -> Arc<Decoder> {
        let mut decoders = self.decoders.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(decoder) = decoders.get(&stream.id) {
            return decoder.clone();
        }
        let catalog = self.client.catalog();
        decoders.retain(|id, _| catalog.streams().any(|stream| stream.id == *id));
        let decoder = Arc::new(Decoder::new(stream.clone()));
        decoders.insert(stream.id, decoder.clone());
        decoder
    }

    /// A stream is unknown only once every finished CREATE has been seen.
    async fn stream(&self, name: &str) -> Result<Arc<Stream>, Rejection> {
        if let Some(stream) = find(&self.client.catalog(), name) {
            return Ok(stream);
        }
        let catalog = Box::pin(self.client.fresh_catalog()).await;
        let catalog =
            catalog.map_err(|error| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, error))?;
        let unknown = || {
            Rejection::new(
                StatusCode::NOT_FOUND,
                format!("stream \"{name}\" does not exist"),
            )
        };
        find(&catalog, name).ok_or_else(unknown)
    }

    /// Decodes in place if that takes well under a millisecond, and otherwise on another thread.
    async fn decode(
        &self,
        format: Format,
        stream: &Arc<Stream>,
        body: &Bytes,
    ) -> Result<RecordBatch, Rejection> {
        let inline_bytes = if format == Format::Arrow {
            1 << 20
        } else {
            64 << 10
        };
        let decoder = self.decoder(stream);
        if body.len() <= inline_bytes {
            return decoder.decode(format, body);
        }
        let turn = self.turns.clone().acquire_owned().await;
        let body = body.clone();
        let decoded = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            decoder.decode(format, &body)
        });
        decoded
            .await
            .map_err(|error| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, error))?
    }
}

/// As in SQL, a name that matches no stream is tried in lower case.
fn find(catalog: &Catalog, name: &str) -> Option<Arc<Stream>> {
    catalog
        .stream(name)
        .or_else(|| catalog.stream(&name.to_lowercase()))
        .cloned()
}

fn numbering(uri: &Uri) -> Result<Numbering, Rejection> {
    let Query(numbering) = Query::<Numbering>::try_from_uri(uri).map_err(|error| {
        Rejection::invalid(format!(
            "expected ?producer=NAME&sequence=N, with N from 0 ({error})"
        ))
    })?;
    let name = &numbering.producer;
    // Bytes that are not UTF-8 all arrive as the replacement character, so two names could merge.
    let odd = |c: char| c.is_control() || c == char::REPLACEMENT_CHARACTER;
    if name.is_empty() || name.len() > MAX_PRODUCER_BYTES || name.contains(odd) {
        let error = format!(
            "expected a producer's name of 1 to {MAX_PRODUCER_BYTES} bytes of printable UTF-8"
        );
        return Err(Rejection::invalid(error));
    }
    Ok(numbering)
}

fn format(headers: &HeaderMap) -> Result<Format, Rejection> {
    let unsupported = |error: String| Rejection::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, error);
    if headers
        .get(header::CONTENT_ENCODING)
        .is_some_and(|encoding| encoding != "identity")
    {
        return Err(unsupported(
            "expected no Content-Encoding: compress inside Arrow instead".into(),
        ));
    }
    let declared = headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok());
    let media_type = declared
        .and_then(|value| value.split(';').next())
        .unwrap_or_default()
        .trim();
    let known = Format::MEDIA_TYPES
        .iter()
        .find(|(name, _)| name.eq_ignore_ascii_case(media_type));
    known.map(|(_, format)| *format).ok_or_else(|| {
        let names = Format::MEDIA_TYPES.map(|(name, _)| name).join(", ");
        unsupported(format!(
            "expected a Content-Type among {names}, found \"{media_type}\""
        ))
    })
}

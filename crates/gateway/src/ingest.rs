//! `POST /v1/streams/{stream}/records`: checks a request as a whole, saves it, then answers.
//!
//! Every answer from 400 to 499 is given before anything is handed to the log.

use std::sync::Arc;

use arrow::array::RecordBatch;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::{Extension, Json};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_cluster::Client;
use skewproof_input::{MAX_RECORDS_BYTES, Records, SEQUENCE_LIMIT};
use skewproof_query::{Catalog, Stream};
use skewproof_security::{Action, User};
use tokio::sync::Semaphore;

use crate::body::Bodies;
use crate::decode::too_many_records;
use crate::{Format, Rejection};

pub const ROUTE: &str = "/v1/streams/{stream}/records";
const MAX_PRODUCER_BYTES: usize = 256;
/// Large bodies being decoded at once. Each may take several times its size meanwhile.
const MAX_DECODERS: usize = 8;

/// What all ingest requests share.
pub struct Ingest {
    client: Client,
    bodies: Bodies,
    decoders: Arc<Semaphore>,
}

#[derive(Deserialize)]
pub struct Numbering {
    producer: String,
    sequence: u64,
}

#[derive(Serialize)]
pub struct Saved {
    /// How many records the request held, duplicates included.
    records: u64,
    /// The number after its last record.
    next_sequence: u64,
}

pub async fn post(
    State(ingest): State<Arc<Ingest>>,
    name: Result<Path<String>, PathRejection>,
    numbering: Result<Query<Numbering>, QueryRejection>,
    user: Option<Extension<Arc<User>>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Saved>, Rejection> {
    let body = ingest.bodies.read(&headers, body).await?;
    let Path(name) = name.map_err(Rejection::invalid)?;
    let stream = ingest.stream(&name).await?;
    if let Some(Extension(user)) = user {
        user.rights.check(Action::Produce(&stream.name))?;
    }
    let Numbering { producer, sequence } = checked(numbering)?;
    let batch = ingest
        .decode(format(&headers)?, &stream, &body.bytes)
        .await?;

    let count = batch.num_rows() as u64;
    let next_sequence = sequence
        .checked_add(count)
        .filter(|next| *next <= SEQUENCE_LIMIT);
    let next_sequence = next_sequence.ok_or_else(|| {
        Rejection::invalid(format!("expected sequence numbers below {SEQUENCE_LIMIT}"))
    })?;
    let records = Records {
        stream: stream.id,
        producer: producer.into(),
        sequence,
        skipped: 0,
        batch,
    };
    if records.bytes() > MAX_RECORDS_BYTES {
        return Err(too_many_records());
    }
    if count > 0 {
        ingest.client.save(records).await?;
    }
    Ok(Json(Saved {
        records: count,
        next_sequence,
    }))
}

impl Ingest {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            bodies: Bodies::new(),
            decoders: Arc::new(Semaphore::new(MAX_DECODERS)),
        }
    }

    /// A stream is unknown only once every finished CREATE has been seen.
    async fn stream(&self, name: &str) -> Result<Arc<Stream>, Rejection> {
        if let Some(stream) = find(&self.client.catalog(), name) {
            return Ok(stream);
        }
        let catalog = self.client.fresh_catalog().await;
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
        if body.len() <= inline_bytes {
            return format.decode(stream, body);
        }
        let turn = self.decoders.clone().acquire_owned().await;
        let (stream, body) = (stream.clone(), body.clone());
        let decoded = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            format.decode(&stream, &body)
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

fn checked(numbering: Result<Query<Numbering>, QueryRejection>) -> Result<Numbering, Rejection> {
    let Query(numbering) = numbering.map_err(|error| {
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

//! `POST /v1/streams/{stream}/records`: checks a request as a whole, saves it, then answers.
//!
//! After an answer from 400 to 499, nothing has entered any stream. The decoded records go to
//! [`Client::submit_named`]. `HEAD` is a dry run without records, by which a producer learns its first `relation`.

mod binding;
pub mod channel;
mod names;
pub mod samples;
mod saving;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arrow::array::RecordBatch;
use axum::Json;
use axum::body::Body;
use axum::extract::{Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use skewproof_gateway::{Client, Posted, Via};
use skewproof_input::{
    DEFAULT_USER, MAX_RECORDS_BYTES, Producer, Receipt, Records, SEQUENCE_LIMIT,
};
use skewproof_net::lock;
use skewproof_query::{Catalog, SqlError, Stream, Type};
use skewproof_security::{Action, User, Users};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::binding::{Binding, relation_of};
use self::names::Awake;
use crate::body::Bodies;
use crate::decode::too_many_records;
use crate::{Decoder, EmptyRows, Format, Reading, Rejection, Unknown, guard};

/// The reply's hint about which gateway a producer should use, so that entries are fewer and larger.
const AFFINITY: HeaderName = HeaderName::from_static("skewproof-affinity");
/// The id of the relation that has the request's name, for the `relation` of the producer's next ones.
const RELATION: HeaderName = HeaderName::from_static("skewproof-relation");
const MAX_PRODUCER_BYTES: usize = 256;
/// Large bodies being decoded at once. Each may take several times its size meanwhile.
const MAX_DECODERS: usize = 8;
/// The longest that `wait` holds an answer.
const WAIT_DEADLINE: Duration = Duration::from_secs(60);

/// What all ingest requests share.
pub struct Ingest {
    client: Client,
    /// Absent if anyone may send.
    users: Option<Users>,
    default_user: Arc<str>,
    bodies: Bodies,
    started: Instant,
    awake: Awake,
    /// By the id of their stream.
    decoders: Mutex<BTreeMap<u64, Arc<StreamDecoder>>>,
    /// Limits the bodies that are being decoded on other threads to [`MAX_DECODERS`] small ones, and
    /// as many large ones.
    decoding_slots: [Arc<Semaphore>; 2],
}

/// How one stream's bodies are decoded.
struct StreamDecoder {
    decoder: Decoder,
    /// Whether a few bytes, such as `1e1999`, can stand for a value of thousands.
    can_swell: bool,
    /// Only so many of its bodies wait for a decoding slot, so another stream's is never far back.
    /// Small ones and large ones take separate turns.
    turns: [Semaphore; 2],
}

/// The information in a request's URL and headers. Errors in it are reported only after the body
/// has been read.
#[derive(Clone)]
struct Head {
    stream: String,
    user: Option<Arc<User>>,
    expects_continue: bool,
    parameters: Result<Parameters, Rejection>,
    format: Result<Reading, Rejection>,
}

impl Head {
    fn relation(&self) -> Option<u64> {
        self.parameters.as_ref().ok()?.relation
    }

    /// A path leads through objects whose other fields are ignored.
    fn may_ignore_fields_of(&self, stream: &Stream) -> bool {
        (self.parameters.as_ref()).is_ok_and(|it| it.unknown == Some(Unknown::Ignore))
            || !stream.mapping.paths.is_empty()
            || stream.columns.iter().any(|it| it.name.contains('.'))
    }
}

/// The query string. An unknown name is refused, so that a misspelt one cannot turn off deduplication.
#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    /// Present exactly if `sequence` is.
    producer: Option<Arc<str>>,
    sequence: Option<u64>,
    /// The id of the only relation that its numbered records may enter.
    relation: Option<u64>,
    delimiter: Option<char>,
    unknown: Option<Unknown>,
    empty_rows: Option<EmptyRows>,
    /// Whether the records are only checked and counted.
    #[serde(default)]
    dry_run: bool,
    wait: Option<Wait>,
    /// Only for a channel.
    answer_every_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Wait {
    // Gains reads that see the records: 0 of 200 missed them, against 33 of 200. Off because the
    // answer comes later, at a p50 of 9 ms instead of 4, and under load up to a cut's interval.
    // Turn it on if the sender reads straight afterwards. See journal/waiting-for-visibility.md.
    /// Until a read on any gateway will see the records.
    Visible,
    /// Only until it is known how many of them were duplicates.
    Counted,
}

#[derive(Serialize)]
struct Saved {
    /// How many records the request held, duplicates included.
    records: u64,
    /// The number after its last record, if it had numbers.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_sequence: Option<u64>,
    /// How many of its records were discarded as repeats, if the request waited.
    #[serde(skip_serializing_if = "Option::is_none")]
    duplicates: Option<u64>,
    /// In a dry run, whether each record would replace the row with its key.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    upserts: bool,
}

/// Whether `request` is one for [`Ingest::post`].
pub fn is_wanted_by(request: &Request) -> bool {
    matches!(*request.method(), Method::POST | Method::HEAD)
        && encoded_stream(request.uri()).is_some()
}

fn encoded_stream(uri: &Uri) -> Option<&str> {
    let rest = uri.path().strip_prefix("/v1/streams/")?;
    rest.strip_suffix("/records")
        .filter(|name| !name.contains('/'))
}

impl Ingest {
    pub fn new(client: Client, users: Option<Users>) -> Self {
        Self {
            bodies: Bodies::new(&client),
            awake: Awake::watch(&client),
            client,
            users,
            default_user: DEFAULT_USER.into(),
            started: Instant::now(),
            decoders: Mutex::default(),
            decoding_slots: [MAX_DECODERS; 2].map(Semaphore::new).map(Arc::new),
        }
    }

    /// Handles an ingest request. The future keeps no reference to the request's headers, which
    /// would keep the connection's buffer in use.
    pub fn post(self: Arc<Self>, request: Request) -> BoxFuture<'static, Response> {
        let (parts, body) = request.into_parts();
        match self.admit(&parts) {
            Ok(head) => Box::pin(async move { self.save(head, body).await.into_response() }),
            Err(why) => Box::pin(async move { guard::refuse(why, &parts.headers, body).await }),
        }
    }

    fn admit(&self, parts: &Parts) -> Result<Head, Rejection> {
        let Parts { uri, headers, .. } = parts;
        let identify = |users| guard::identify(users, headers);
        let user = self.users.as_ref().map(identify).transpose()?;
        let stream = percent_decode_str(encoded_stream(uri).unwrap_or_default()).decode_utf8();
        let stream = stream.map_err(|_| Rejection::invalid("expected a stream's name in UTF-8"))?;
        check_right(user.as_deref(), &stream)?;
        let dry_run = Parameters {
            dry_run: true,
            ..Parameters::default()
        };
        let (parameters, format) = match parts.method {
            Method::HEAD => (Ok(dry_run), Ok(Format::Ndjson.into())),
            _ => (parameters(uri), Reading::of(headers)),
        };
        Ok(Head {
            stream: stream.into_owned(),
            user,
            expects_continue: headers.contains_key(header::EXPECT),
            parameters,
            format,
        })
    }

    async fn save(&self, head: Head, body: Body) -> Result<Response, Rejection> {
        let came = self.awake.came(&self.client);
        self.client.outlast_brief_overload().await;
        let body = self
            .bodies
            .read(self.user_name(&head), head.expects_continue, body)
            .await;
        self.check_token(head.user.as_ref())?;
        let bytes = body.as_ref().map(|body| &body.bytes);
        let came_at = Instant::now();
        let is_real = head.parameters.as_ref().is_ok_and(|it| !it.dry_run);
        let wait = head.parameters.as_ref().ok().and_then(|given| given.wait);
        if head.parameters.as_ref().is_ok_and(|it| it.dry_run) {
            Box::pin(self.client.names_since(came_at)).await?;
        }
        let (mut saved, headers, receipt) = loop {
            let decoded = self.resolve(&head, bytes).await?;
            let ((stream, records), binding) = self.bind(&head, bytes, decoded, came_at).await?;
            let (count, producer) = (records.request.count(), records.request.producer());
            let is_numbered = !producer.is_unnumbered();
            let saved = Saved {
                records: count,
                next_sequence: is_numbered.then_some(records.request.numbers().end),
                duplicates: wait.map(|_| if binding == Binding::Saved { count } else { 0 }),
                upserts: !is_real && stream.table.as_ref().is_some_and(|it| !it.key.is_empty()),
            };
            let affinity = HeaderValue::from(self.client.affinity(&stream, producer));
            let headers = [
                (AFFINITY, affinity),
                (RELATION, relation_of(&stream).into()),
            ];
            let Binding::Under(epoch) = binding else {
                break (saved, headers, None);
            };
            if is_numbered && head.relation().is_none() {
                came.check_request(&self.client, &stream)?;
            }
            let named = (self.client.submit_named(records, epoch, Via::Request)).await?;
            if let Some(receipt) = self.client.settle_named(vec![named]).await.swap_remove(0)? {
                break (saved, headers, Some(receipt));
            }
        };
        // A request that only waits must not use up the room for other requests' bodies.
        drop(body);
        if let Some((wait, receipt)) = wait.zip(receipt) {
            let is_numbered = saved.next_sequence.is_some();
            saved.duplicates = Some(Box::pin(self.wait(wait, receipt, is_numbered)).await?);
        }
        Ok((headers, Json(saved)).into_response())
    }

    fn user_name<'a>(&'a self, head: &'a Head) -> &'a Arc<str> {
        (head.user.as_ref()).map_or(&self.default_user, |user| &user.name)
    }

    /// Fails if the request's token has been revoked since it began.
    fn check_token(&self, user: Option<&Arc<User>>) -> Result<(), Rejection> {
        match (&self.users, user) {
            (Some(users), Some(user)) if !users.include(user) => Err(guard::stranger()),
            _ => Ok(()),
        }
    }

    /// Finds a request's stream, and what the request amounts to for that stream.
    ///
    /// This gateway's catalog may be old. It is relied on only for records that fit a stream of
    /// exactly that name, since those do not enter if a name has changed, and the caller then asks
    /// again. Every other answer waits for a catalog that is newer than the request. So does a request
    /// in which a field may be passed over, since that field's column may just have been added.
    async fn resolve(
        &self,
        head: &Head,
        body: Result<&Bytes, &Rejection>,
    ) -> Result<(Arc<Stream>, Posted), Rejection> {
        let mut tried = None;
        if let Some(stream) = self.client.catalog().stream(&head.stream)
            && !head.may_ignore_fields_of(stream)
        {
            let records = self.records(head, stream, body).await;
            if records.as_ref().is_ok_and(|it| it.request.count() > 0) {
                return Ok((stream.clone(), records?));
            }
            tried = Some((stream.clone(), records));
        }
        let stream = self.stream(&head.stream).await?;
        let records = match tried {
            Some((tried, records)) if tried == stream => records,
            _ => Box::pin(self.records(head, &stream, body)).await,
        };
        if records.as_ref().is_err_and(Rejection::is_malformed) {
            self.client.report_rejected_request(stream.id);
        }
        Ok((stream, records?))
    }

    /// A request's records, checked and numbered.
    async fn records(
        &self,
        head: &Head,
        stream: &Arc<Stream>,
        body: Result<&Bytes, &Rejection>,
    ) -> Result<Posted, Rejection> {
        if let Some(user) = &head.user {
            user.rights.check(Action::Produce(&stream.name))?;
        }
        let body = body.map_err(Rejection::clone)?;
        let parameters = head.parameters.clone()?;
        let reading = head.format.clone()?.with(
            parameters.delimiter,
            parameters.unknown,
            parameters.empty_rows,
        )?;
        let producer = match parameters.producer {
            Some(name) => Producer::Client {
                user: self.user_name(head).clone(),
                name,
            },
            None => self.client.unnumbered_producer(),
        };
        let (sequence, decoder) = (parameters.sequence.unwrap_or(0), self.decoder(stream));
        let records = match decoder.decoder.decode_plain(reading, body) {
            Some(columns) => Posted::from(skewproof_input::Request::of_raw(
                stream.id, producer, sequence, columns,
            )),
            None => Posted::from(Records {
                stream: stream.id,
                producer,
                sequence,
                skipped: 0,
                batch: Box::pin(self.decode(reading, decoder, body)).await?,
            }),
        };
        if records.request.numbers().end > SEQUENCE_LIMIT {
            let error = format!("expected sequence numbers below {SEQUENCE_LIMIT}");
            return Err(Rejection::invalid(error));
        }
        if records.request.bytes > MAX_RECORDS_BYTES {
            return Err(too_many_records());
        }
        Ok(records)
    }

    /// Returns how many of the saved records were duplicates.
    async fn wait(
        &self,
        wait: Wait,
        receipt: Receipt,
        is_numbered: bool,
    ) -> Result<u64, Rejection> {
        let visible = (wait == Wait::Visible).then(|| self.client.until_visible(receipt));
        let counted = is_numbered.then(|| self.client.duplicates(receipt));
        in_time(visible, "cannot be read yet").await?;
        in_time(counted, "the repeats among them could not be counted").await
    }

    fn decoder(&self, stream: &Arc<Stream>) -> Arc<StreamDecoder> {
        let mut decoders = lock(&self.decoders);
        if let Some(decoder) = decoders
            .get(&stream.id)
            .filter(|it| it.decoder.is_for(stream))
        {
            return decoder.clone();
        }
        let catalog = self.client.catalog();
        decoders.retain(|id, _| catalog.streams().any(|stream| stream.id == *id));
        let can_swell = |ty| matches!(ty, Type::Jsonb | Type::Numeric | Type::Array(_));
        let decoder = Arc::new(StreamDecoder {
            decoder: Decoder::new(stream.clone()),
            can_swell: stream.columns.iter().any(|column| can_swell(column.ty)),
            turns: [MAX_DECODERS; 2].map(Semaphore::new),
        });
        decoders.insert(stream.id, decoder.clone());
        decoder
    }

    /// Finds a stream in a catalog that has every definition which has returned on any gateway.
    async fn stream(&self, name: &str) -> Result<Arc<Stream>, Rejection> {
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
        reading: Reading,
        stream: Arc<StreamDecoder>,
        body: &Bytes,
    ) -> Result<RecordBatch, Rejection> {
        let small_bytes = match reading.format {
            Format::Arrow => 1 << 20,
            _ => 64 << 10,
        };
        let inline_bytes = match stream.can_swell {
            true => 1 << 10,
            false => small_bytes,
        };
        let may_block = stream.decoder.may_block(reading, body);
        if body.len() <= inline_bytes && !may_block {
            return stream.decoder.decode(reading, body);
        }
        let is_large = body.len() > small_bytes || may_block;
        let (its, body) = (stream.clone(), body.clone());
        (self.decode_aside(&stream, is_large, move || {
            its.decoder.decode(reading, &body)
        }))
        .await
    }

    /// Decodes on another thread, in the turn of `stream`.
    async fn decode_aside<T: Send + 'static>(
        &self,
        stream: &StreamDecoder,
        is_large: bool,
        decode: impl FnOnce() -> Result<T, Rejection> + Send + 'static,
    ) -> Result<T, Rejection> {
        let queue = usize::from(is_large);
        let _turn = stream.turns[queue].acquire().await;
        let slot = self.decoding_slots[queue].clone().acquire_owned().await;
        let decoded = tokio::task::spawn_blocking(move || {
            let _slot = slot;
            decode()
        });
        decoded
            .await
            .map_err(|error| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, error))?
    }
}

/// The name may refer to the stream as written or in lower case, so the right is checked again once
/// the stream is known.
fn check_right(user: Option<&User>, stream: &str) -> Result<(), Rejection> {
    if let Some(user) = user {
        let may_produce = |name: &str| user.rights.check(Action::Produce(name));
        may_produce(stream).or_else(|_| may_produce(&stream.to_lowercase()))?;
    }
    Ok(())
}

/// Waits for something that follows the saving of records, if it is `wanted`.
async fn in_time<T: Default>(
    wanted: Option<impl Future<Output = Result<T, SqlError>>>,
    otherwise: &str,
) -> Result<T, Rejection> {
    let Some(wanted) = wanted else {
        return Ok(T::default());
    };
    let why = match tokio::time::timeout(WAIT_DEADLINE, wanted).await {
        Ok(Ok(outcome)) => return Ok(outcome),
        Ok(Err(error)) => error.message,
        Err(_) => format!("the cluster has not taken them in for {WAIT_DEADLINE:?}"),
    };
    let error = format!("unless they were repeats, the records are saved, but {otherwise}: {why}");
    Err(Rejection::new(StatusCode::SERVICE_UNAVAILABLE, error))
}

/// As in SQL, a name that matches no stream is tried in lower case.
fn find(catalog: &Catalog, name: &str) -> Option<Arc<Stream>> {
    catalog
        .stream(name)
        .or_else(|| catalog.stream(&name.to_lowercase()))
        .cloned()
}

fn parameters(uri: &Uri) -> Result<Parameters, Rejection> {
    let expected = "expected ?producer=NAME&sequence=N, with N from 0, or neither of them";
    let Query(parameters) = Query::<Parameters>::try_from_uri(uri)
        .map_err(|error| Rejection::invalid(format!("{expected} ({error})")))?;
    if parameters.answer_every_ms.is_some() {
        return Err(Rejection::invalid(
            "expected answer_every_ms only for a channel",
        ));
    }
    match (&parameters.producer, parameters.sequence) {
        (Some(name), Some(_)) => check_producer(name).map(|()| parameters),
        (None, None) if parameters.relation.is_none() => Ok(parameters),
        _ => Err(Rejection::invalid(expected)),
    }
}

fn check_producer(name: &str) -> Result<(), Rejection> {
    // Bytes that are not UTF-8 all arrive as the replacement character, so two names could merge.
    let odd = |c: char| c.is_control() || c == char::REPLACEMENT_CHARACTER;
    if name.is_empty() || name.len() > MAX_PRODUCER_BYTES || name.contains(odd) {
        let error = format!(
            "expected a producer's name of 1 to {MAX_PRODUCER_BYTES} bytes of printable UTF-8"
        );
        return Err(Rejection::invalid(error));
    }
    Ok(())
}

//! Takes metrics from Prometheus's remote write and from OTLP. `docs/using/metrics.md` describes both.
//!
//! Their senders number nothing, so a retry is saved again. The stream's view then has one row for each name,
//! labels and time. It keeps a window of time, and a sample that lies outside that is refused here.

mod batches;
mod otlp;
mod remote_write;
mod wire;

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use axum::body::Body;
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use percent_encoding::percent_decode_str;
use prost::encoding::{bytes, int64, string};
use skewproof_gateway::{Client, Via};
use skewproof_input::{Records, Refusal};
use skewproof_query::{Stream, Type};
use skewproof_security::{Action, User};
use tokio::time::Instant;

use self::batches::{Batches, Samples};
use super::{Ingest, check_right};
use crate::body::Held;
use crate::{Compression, Rejection, guard};

const PROTOBUF: &str = "application/x-protobuf";
/// What `CREATE STREAM ... WITH (metrics = ...)` adds to the name of the view, for that of the stream.
const SENT: &str = "_sent";
const COLUMNS: [Type; 4] = [Type::TimestampTz, Type::Text, Type::Text, Type::Double];
const COLUMN_NAMES: [&str; 4] = ["ts", "name", "labels", "value"];
/// As in Prometheus.
const MAX_AHEAD_MICROS: i64 = 600_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    RemoteWrite,
    Otlp,
}

/// Who has sent a request, and to which name.
struct Sender {
    name: String,
    user: Option<Arc<User>>,
}

impl Protocol {
    /// That of a request for [`Ingest::post_samples`], and the name in its path.
    fn and_name<'a>(method: &Method, path: &'a str) -> Option<(Self, &'a str)> {
        let rest = path
            .strip_prefix("/v1/streams/")
            .filter(|_| method == Method::POST)?;
        match rest.split_once('/')? {
            (name, "api/v1/write") => Some((Self::RemoteWrite, name)),
            (name, "v1/metrics") => Some((Self::Otlp, name)),
            _ => None,
        }
    }

    pub fn of(request: &Request) -> Option<Self> {
        Self::and_name(request.method(), request.uri().path()).map(|(it, _)| it)
    }

    /// Checks how a request says that it is written. Snappy is left to [`remote_write`].
    fn compression(self, parts: &Parts) -> Result<Option<Compression>, Rejection> {
        let unsupported = |what| {
            Err(Rejection::new(
                StatusCode::UNSUPPORTED_MEDIA_TYPE,
                format!("expected {what}"),
            ))
        };
        let text = |name| {
            parts
                .headers
                .get(name)
                .map(|it| it.to_str().unwrap_or("?").to_ascii_lowercase())
        };
        let kind = text(header::CONTENT_TYPE).unwrap_or_default();
        match self {
            _ if parts.uri.query().is_some() => Err(Rejection::invalid("expected no parameters")),
            _ if !kind.starts_with(PROTOBUF) => {
                unsupported("the Content-Type application/x-protobuf")
            }
            Self::Otlp => Compression::of(&parts.headers),
            _ if kind.contains("proto=") && !kind.contains("prometheus.writerequest") => {
                unsupported("remote write 1.0")
            }
            _ if text(header::CONTENT_ENCODING).is_some_and(|it| it != "snappy") => {
                unsupported("the Content-Encoding snappy")
            }
            Self::RemoteWrite => Ok(None),
        }
    }

    /// Refuses a request whose body has not been read.
    pub async fn refuse(self, why: Rejection, headers: &HeaderMap, body: Body) -> Response {
        guard::refuse(why.clone(), headers, body).await;
        self.answer(Err(why))
    }

    /// The answer, given how many samples were refused and why the first was.
    fn answer(self, outcome: Result<(u64, Option<String>), Rejection>) -> Response {
        let mut message = Vec::new();
        // By default Prometheus drops what gets any 4xx, and the Collector all but 429, 502, 503 and 504.
        let outcome = outcome.map_err(|mut it| {
            let is_dropped =
                it.status == StatusCode::TOO_MANY_REQUESTS && self == Self::RemoteWrite;
            if is_dropped || it.status == StatusCode::REQUEST_TIMEOUT || it.status.is_server_error()
            {
                it.status = StatusCode::SERVICE_UNAVAILABLE;
            }
            it
        });
        let head = match (self, outcome) {
            (Self::RemoteWrite, Ok((_, None))) => return StatusCode::NO_CONTENT.into_response(),
            (Self::RemoteWrite, Ok((count, Some(why)))) => {
                return Rejection::invalid(format!("all samples are saved but {count}: {why}"))
                    .into_response();
            }
            (Self::RemoteWrite, Err(rejection)) => return rejection.into_response(),
            (Self::Otlp, Ok((count, why))) => {
                if let Some(why) = why {
                    let mut partial_success = Vec::new();
                    int64::encode(1, &count.cast_signed(), &mut partial_success);
                    string::encode(2, &why, &mut partial_success);
                    bytes::encode(1, &partial_success, &mut message);
                }
                StatusCode::OK.into_response()
            }
            (Self::Otlp, Err(rejection)) => {
                // This is a `google.rpc.Status`.
                string::encode(2, &rejection.error, &mut message);
                rejection.into_response()
            }
        };
        (
            head.into_parts().0,
            [(header::CONTENT_TYPE, PROTOBUF)],
            message,
        )
            .into_response()
    }
}

/// The stream behind the view of samples with this name, and the times that the view may keep.
fn target(client: &Client, name: &str) -> Option<(Arc<Stream>, RangeInclusive<i64>)> {
    let catalog = client.catalog();
    let view = catalog
        .view(name)
        .or_else(|| catalog.view(&name.to_lowercase()))?;
    // Either may have been renamed, and the stream may have gained columns.
    let has_names = (view.visible_columns().iter().map(|it| &it.name)).eq(COLUMN_NAMES);
    let sent = (view.streams().next()).filter(|it| has_names || it.name.ends_with(SENT))?;
    let stream = catalog.stream(&sent.name)?;
    let (own, added) = stream.columns.split_at_checked(COLUMNS.len())?;
    let fits = stream.table.is_none()
        && stream.topic.is_none()
        && own.iter().map(|it| it.ty).eq(COLUMNS)
        && added.iter().all(|it| it.nullable);
    let (earliest, latest) = client.possible_times().into_inner();
    let oldest = view
        .ranges
        .iter()
        .map(|it| earliest.saturating_add(it.shift))
        .max();
    fits.then(|| {
        (
            stream.clone(),
            oldest.unwrap_or(0)..=latest + MAX_AHEAD_MICROS,
        )
    })
}

impl Ingest {
    /// Handles a request of which [`Protocol::of`] knows.
    pub async fn post_samples(self: Arc<Self>, protocol: Protocol, request: Request) -> Response {
        let (parts, body) = request.into_parts();
        match self.admit_samples(&parts) {
            Ok(sender) => protocol.answer(self.save_samples(protocol, sender, &parts, body).await),
            Err(why) => protocol.refuse(why, &parts.headers, body).await,
        }
    }

    fn admit_samples(&self, parts: &Parts) -> Result<Sender, Rejection> {
        let name = Protocol::and_name(&parts.method, parts.uri.path()).map_or("", |it| it.1);
        let name = percent_decode_str(name).decode_utf8_lossy();
        let identify = |users| guard::identify(users, &parts.headers);
        let user = self.users.as_ref().map(identify).transpose()?;
        let known = target(&self.client, &name).map(|(it, _)| it.name.clone());
        check_right(user.as_deref(), &known.unwrap_or(format!("{name}{SENT}")))?;
        Ok(Sender {
            name: name.into_owned(),
            user,
        })
    }

    async fn save_samples(
        &self,
        protocol: Protocol,
        Sender { name, user }: Sender,
        parts: &Parts,
        body: Body,
    ) -> Result<(u64, Option<String>), Rejection> {
        let account = user.as_ref().map_or(&self.default_user, |it| &it.name);
        let expects_continue = parts.headers.contains_key(header::EXPECT);
        let Held { bytes, room } = self.bodies.read(account, expects_continue, body).await?;
        self.check_token(user.as_ref())?;
        let compression = protocol.compression(parts)?;
        self.client.names_since(Instant::now()).await?;
        let (stream, window) = target(&self.client, &name).ok_or_else(|| {
            let error =
                format!("\"{name}\" was not made by CREATE STREAM ... WITH (metrics = '1 hour')");
            Rejection::new(StatusCode::NOT_FOUND, error)
        })?;
        if let Some(user) = &user {
            user.rights.check(Action::Produce(&stream.name))?;
        }
        let decode = move || {
            let (expanded, mut batches) = (
                compression.map(|it| it.expand(&bytes)).transpose()?,
                Batches::new(window, room),
            );
            match protocol {
                Protocol::RemoteWrite => remote_write::decode(&bytes, &mut batches),
                Protocol::Otlp => otlp::decode(expanded.as_ref().unwrap_or(&bytes), &mut batches),
            }?;
            batches.finish()
        };
        let decoded = self
            .decode_aside(&self.decoder(&stream), true, decode)
            .await;
        if decoded
            .as_ref()
            .map_or_else(Rejection::is_malformed, |(it, _)| it.refused > 0)
        {
            self.client.report_rejected_request(stream.id);
        }
        let (samples, _room) = decoded?;
        let Samples {
            batches,
            newest_micros,
            refused,
            why,
        } = samples;
        newest_micros.inspect(|it| self.client.report_samples(stream.id, *it));
        for mut columns in batches {
            let (added, count) = (&stream.columns[COLUMNS.len()..], columns[0].len());
            columns.extend(added.iter().map(|it| new_null_array(&it.ty.arrow(), count)));
            let records = Records {
                stream: stream.id,
                producer: self.client.unnumbered_producer(),
                sequence: 0,
                skipped: 0,
                batch: RecordBatch::try_new(stream.schema(), columns)
                    .map_err(Rejection::invalid)?,
            };
            let records = records.into();
            self.client.check_room(&stream, &records, Via::Request)?;
            let altered = || Refusal::Unknown("the stream was altered meanwhile".into());
            let epoch = self.client.epoch_for(&stream, Instant::now()).await?;
            let named =
                (self.client).submit_named(records, epoch.ok_or_else(altered)?, Via::Request);
            let mut outcomes = self.client.settle_named(vec![named.await?]).await;
            outcomes.swap_remove(0)?.ok_or_else(altered)?;
        }
        Ok((refused, why))
    }
}

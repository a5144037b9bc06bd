//! `POST /v1/channel`: one request that stays open, and carries a producer's batches for any streams.
//!
//! Each batch is checked and saved exactly as a request of its own would be. What they share is the
//! connection's reads, the markers in the control log that confirm their names, and the answer, which
//! covers all the batches that came before it. A batch is handed to the log as soon as a marker has followed it.
//!
//! A numbered channel ends at the first batch whose name means another relation than at its opening, as `names.rs` explains.
//!
//! Under overload a batch is not read until there is credit for it, so TCP holds back its sender.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use serde::{Deserialize, Serialize};
use skewproof_gateway::{Carried, Posted, Submitted, Via};
use skewproof_query::Stream;
use skewproof_serve::Claim;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::names::ChannelsNames;
use super::{Head, Ingest, Parameters, check_producer, check_right};
use crate::body::{MAX_BODY_BYTES, Portions};
use crate::{Reading, Rejection, guard};

pub const PATH: &str = "/v1/channel";
const MAX_ANSWER_INTERVAL_MS: u64 = 1000;
/// A channel is not read while this many of its batches wait for the next answer.
const MAX_UNANSWERED: usize = 1024;
/// A channel is closed if its sender leaves its answers unread for this long.
const UNREAD_LIMIT: Duration = Duration::from_secs(30);
/// A channel that is not being read is told why this often. Producers hedge after 250 ms.
const SLOWED_NOTICE_INTERVAL: Duration = Duration::from_millis(200);

/// The line before a batch's body.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Label {
    stream: String,
    sequence: Option<u64>,
    bytes: usize,
}

/// A batch that waits for its names to be confirmed.
struct Decoded {
    head: Head,
    body: Bytes,
    room: Claim,
    stream: Arc<Stream>,
    records: Posted,
    /// All its bytes had come by then.
    came_at: Instant,
}

/// A batch, and its place among those that wait for an answer.
type Arrival = (
    Result<Decoded, Rejection>,
    mpsc::OwnedPermit<Result<Taken, Rejection>>,
);

/// A batch that is on its way to the log.
struct Taken {
    /// `None` if it has no records.
    submitted: Option<Submitted>,
    /// With the stream's name as it was given, for the channel's first batch of each stream.
    affinity: Option<(String, u16)>,
    /// Its body's share of the gateway's memory, which its records may still use.
    _room: Claim,
}

/// The relations that a channel carries batches for.
struct Relations {
    /// The ids of those met so far.
    met: BTreeSet<u64>,
    /// Present if its batches are numbered.
    names: Option<ChannelsNames>,
    /// Set once one of those has passed on.
    ending: Option<Rejection>,
}

#[derive(Default, Serialize)]
struct Answer {
    /// How many of the channel's batches are saved, or have been listed as failed.
    answered: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    failed: Vec<Failure>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    affinity: BTreeMap<String, u16>,
    /// Why the channel is being read slowly, if every gateway's are.
    #[serde(skip_serializing_if = "Option::is_none")]
    slowed: Option<String>,
}

#[derive(Serialize)]
struct Failure {
    /// Counts from 0.
    batch: u64,
    status: u16,
    #[serde(flatten)]
    rejection: Rejection,
}

impl Answer {
    fn fail(&mut self, batch: u64, rejection: Rejection) {
        self.failed.push(Failure {
            batch,
            status: rejection.status.as_u16(),
            rejection,
        });
    }
}

impl Ingest {
    /// Answers a request for a channel at once, and serves the channel in a task of its own.
    pub fn open_channel(self: Arc<Self>, request: Request) -> BoxFuture<'static, Response> {
        let (parts, body) = request.into_parts();
        let head = match self.admit_channel(&parts) {
            Ok(head) => head,
            Err(why) => {
                return Box::pin(async move { guard::refuse(why, &parts.headers, body).await });
            }
        };
        let is_numbered = (head.parameters.as_ref()).is_ok_and(|it| it.producer.is_some());
        let came = is_numbered.then(|| self.awake.came(&self.client));
        Box::pin(async move {
            let names = OptionFuture::from(came.map(|it| it.channels_names(&self.client))).await;
            let mut portions = Portions::new(body);
            if head.expects_continue {
                // A client is told to continue only if its body is read before it is answered.
                portions.has_more().await;
            }
            let (answers, mut lines) = mpsc::channel(1);
            tokio::spawn(async move {
                let interval = head
                    .parameters
                    .as_ref()
                    .ok()
                    .and_then(|it| it.answer_every_ms);
                let (batches, unanswered) = mpsc::channel(MAX_UNANSWERED);
                // The reasons for which the channel is not being read. If one is still to be sent, that will do.
                let (held, notices) = mpsc::channel(1);
                let reading = async {
                    // Each holds a place in `batches`, which bounds them.
                    let (arrivals, arrived) = mpsc::unbounded_channel();
                    let reading = async {
                        (self.read_batches(head, portions, batches, arrivals, &held)).await;
                        std::future::pending().await
                    };
                    tokio::select! {
                        biased;
                        () = reading => {}
                        () = self.submit_batches(arrived, names) => {}
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    () = reading => {}
                    () = self.answer_batches(interval, unanswered, answers, notices) => {}
                }
            });
            let lines = futures::stream::poll_fn(move |context| {
                (lines.poll_recv(context)).map(|line| line.map(Ok::<Bytes, Infallible>))
            });
            let headers = [
                (header::CONTENT_TYPE, "application/x-ndjson"),
                (header::CONNECTION, "close"),
            ];
            (headers, Body::from_stream(lines)).into_response()
        })
    }

    fn admit_channel(&self, Parts { uri, headers, .. }: &Parts) -> Result<Head, Rejection> {
        let identify = |users| guard::identify(users, headers);
        let user = self.users.as_ref().map(identify).transpose()?;
        let Query(parameters) =
            Query::<Parameters>::try_from_uri(uri).map_err(Rejection::invalid)?;
        (parameters.producer.as_deref()).map_or(Ok(()), check_producer)?;
        if parameters.sequence.is_some() || parameters.wait.is_some() || parameters.dry_run {
            return Err(Rejection::invalid(
                "expected no sequence, wait or dry_run for a channel",
            ));
        }
        if parameters.answer_every_ms > Some(MAX_ANSWER_INTERVAL_MS) {
            let error = format!("expected answer_every_ms of at most {MAX_ANSWER_INTERVAL_MS}");
            return Err(Rejection::invalid(error));
        }
        if headers.contains_key(header::CONTENT_ENCODING) {
            let error = "expected no Content-Encoding for a channel: compress inside Arrow instead";
            return Err(Rejection::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, error));
        }
        Ok(Head {
            stream: String::new(),
            user,
            expects_continue: headers.contains_key(header::EXPECT),
            format: Ok(Reading::of(headers)?),
            parameters: Ok(parameters),
        })
    }

    /// Ends with the request's body, or at the first batch whose end cannot be found.
    async fn read_batches(
        &self,
        mut head: Head,
        mut portions: Portions,
        batches: mpsc::Sender<Result<Taken, Rejection>>,
        arrivals: mpsc::UnboundedSender<Arrival>,
        held: &mpsc::Sender<String>,
    ) {
        let mut carried = Carried::default();
        while portions.has_more().await {
            let Ok(place) = batches.clone().reserve_owned().await else {
                return;
            };
            let batch = self
                .read_batch(&mut head, &mut portions, &mut carried, held)
                .await;
            if arrivals.send((batch, place)).is_err() {
                return;
            }
        }
    }

    /// Hands batches to the log in order, each after the first marker that was begun since it came.
    async fn submit_batches(
        &self,
        mut arrived: mpsc::UnboundedReceiver<Arrival>,
        names: Option<ChannelsNames>,
    ) {
        let mut group = Vec::new();
        let mut relations = Relations {
            met: BTreeSet::new(),
            names,
            ending: None,
        };
        while arrived.recv_many(&mut group, MAX_UNANSWERED).await > 0 {
            // When the last marker was begun. If it has failed, the rest of the group wait for no other.
            let mut marked = Ok(None);
            for (batch, place) in std::mem::take(&mut group) {
                let taken = async {
                    relations.ending.clone().map_or(Ok(()), Err)?;
                    let batch: Decoded = batch?;
                    let count = batch.records.request.count();
                    if count > 0 {
                        if matches!(marked, Ok(begun) if begun <= Some(batch.came_at)) {
                            marked = self
                                .client
                                .confirm_names_since(batch.came_at)
                                .await
                                .map(Some);
                        }
                        (marked.clone())
                            .inspect_err(|it| self.client.count_records(count, Some(it)))?;
                    }
                    self.take(batch, &mut relations).await
                };
                place.send(taken.await);
            }
            if relations.ending.is_some() {
                arrived.close();
            }
        }
    }

    async fn read_batch(
        &self,
        head: &mut Head,
        portions: &mut Portions,
        carried: &mut Carried,
        held: &mpsc::Sender<String>,
    ) -> Result<Decoded, Rejection> {
        let label: Label = serde_json::from_slice(&portions.line().await?).map_err(|error| {
            let expected = r#"expected a line such as {"stream":"s","sequence":0,"bytes":12}"#;
            portions.abandon(Rejection::invalid(format!("{expected} ({error})")))
        })?;
        let mut credit = pin!(self.client.until_credit(label.bytes.min(MAX_BODY_BYTES)));
        while timeout(SLOWED_NOTICE_INTERVAL, &mut credit).await.is_err() {
            if let Some(why) = self.client.slowdown() {
                let _ = held.try_send(why);
            }
        }
        let body = self
            .bodies
            .read_portion(self.user_name(head), portions, label.bytes)
            .await?;
        self.check_token(head.user.as_ref())
            .map_err(|why| portions.abandon(why))?;
        check_right(head.user.as_deref(), &label.stream)?;
        head.stream = label.stream;
        if let Ok(parameters) = &mut head.parameters {
            if parameters.producer.is_some() != label.sequence.is_some() {
                let error = "expected a sequence for a batch exactly if its channel has a producer";
                return Err(Rejection::invalid(error));
            }
            parameters.sequence = label.sequence;
        }
        let (stream, records) = self.resolve(head, Ok(&body.bytes)).await?;
        while records.request.count() > 0
            && let Some(why) = self.client.check_batch(carried, &stream, &records)?
        {
            let _ = held.try_send(why);
            sleep(SLOWED_NOTICE_INTERVAL).await;
        }
        Ok(Decoded {
            head: head.clone(),
            body: body.bytes,
            room: body.room,
            stream,
            records,
            came_at: Instant::now(),
        })
    }

    /// Hands a batch to the log once a marker has followed it.
    async fn take(&self, batch: Decoded, relations: &mut Relations) -> Result<Taken, Rejection> {
        let head = &batch.head;
        let (stream, records) = match self.is_outdated(&batch.stream) {
            true => Box::pin(self.resolve(head, Ok(&batch.body))).await?,
            false => (batch.stream, batch.records),
        };
        if let Some(names) = &mut relations.names {
            names
                .check(&stream)
                .inspect_err(|it| relations.ending = Some(it.clone()))?;
        }
        let affinity = || self.client.affinity(&stream, records.request.producer());
        let affinity =
            (!relations.met.contains(&stream.id)).then(|| (head.stream.clone(), affinity()));
        let submitted = match records.request.count() {
            0 => None,
            _ => Some(self.client.submit_confirmed(records, Via::Channel).await?),
        };
        relations.met.insert(stream.id);
        Ok(Taken {
            submitted,
            affinity,
            _room: batch.room,
        })
    }

    async fn answer_batches(
        &self,
        interval_ms: Option<u64>,
        mut unanswered: mpsc::Receiver<Result<Taken, Rejection>>,
        answers: mpsc::Sender<Bytes>,
        mut notices: mpsc::Receiver<String>,
    ) {
        let mut answered = 0;
        loop {
            let (first, notice) = tokio::select! {
                biased;
                first = unanswered.recv() => match first {
                    None => return,
                    first => (first, None),
                },
                Some(why) = notices.recv() => (None, Some(why)),
            };
            // All channels with one interval answer at the same moments, and so share their markers.
            if let Some(ms) = interval_ms.filter(|ms| *ms > 0 && !unanswered.is_closed()) {
                let past = self.started.elapsed().as_millis() as u64 % ms;
                sleep(Duration::from_millis(ms - past)).await;
            }
            let mut batches = Vec::from_iter(first);
            batches.extend(std::iter::from_fn(|| unanswered.try_recv().ok()));
            let mut answer = self.answer(answered, batches).await;
            answer.slowed = notice.or_else(|| self.client.slowdown());
            answered = answer.answered;
            let mut line = serde_json::to_vec(&answer).expect("an answer is plain JSON");
            line.push(b'\n');
            let Ok(Ok(())) = timeout(UNREAD_LIMIT, answers.send(line.into())).await else {
                return;
            };
        }
    }

    /// Waits for the outcomes of `batches`, of which the first has the number `first`.
    async fn answer(&self, first: u64, mut batches: Vec<Result<Taken, Rejection>>) -> Answer {
        let mut answer = Answer {
            answered: first + batches.len() as u64,
            ..Answer::default()
        };
        let mut saving = (Vec::new(), Vec::new());
        for (number, batch) in (first..).zip(&mut batches) {
            match batch {
                Ok(taken) => {
                    saving.extend(taken.submitted.take().map(|it| (number, it)));
                    answer.affinity.extend(taken.affinity.take());
                }
                Err(rejection) => answer.fail(number, rejection.clone()),
            }
        }
        let (numbers, submitted) = saving;
        for (number, outcome) in numbers.into_iter().zip(self.client.settle(submitted).await) {
            if let Err(refusal) = outcome {
                answer.fail(number, refusal.into());
            }
        }
        answer.failed.sort_by_key(|it| it.batch);
        answer
    }
}

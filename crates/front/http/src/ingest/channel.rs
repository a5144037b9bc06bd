//! `POST /v1/channel`: one request that stays open, and carries a producer's batches for any streams.
//!
//! Each batch is checked and saved exactly as a request of its own would be. What they share is the
//! connection's reads, the markers in the control log that confirm their names, and the answer, which
//! covers all the batches that came before it. A batch is handed to the log at once, as `saving.rs` says.
//!
//! A numbered channel ends at the first batch without a `relation` whose name means another relation than at its opening, as `names.rs` explains.
//!
//! Under overload a batch is not read until there is credit for it, so TCP holds back its sender.

use std::collections::BTreeMap;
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
use skewproof_gateway::Carried;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::binding::{Decoded, relation_of};
use super::saving::{Batch, Relations, Taken};
use super::{Head, Ingest, Parameters, check_producer, check_right};
use crate::body::{MAX_BODY_BYTES, Portions};
use crate::{Reading, Rejection, guard};

pub const PATH: &str = "/v1/channel";
/// A channel that is opened with this header is told the ids of its relations.
const RELATIONS: &str = "skewproof-relations";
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
    relation: Option<u64>,
    bytes: usize,
}

/// A batch, and its place among those that wait for an answer.
type Arrival = (
    Result<(Batch, Decoded), Rejection>,
    mpsc::OwnedPermit<Result<Taken, Rejection>>,
);

/// What a channel's sender has been told.
#[derive(Default)]
struct Told {
    wants_relations: bool,
    answered: u64,
    /// By the names as they were given.
    relations: BTreeMap<String, u64>,
}

#[derive(Default, Serialize)]
struct Answer {
    /// How many of the channel's batches are saved, or have been listed as failed.
    answered: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    failed: Vec<Failure>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    affinity: BTreeMap<String, u16>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    relations: BTreeMap<String, u64>,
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
        let told = Told {
            wants_relations: parts.headers.contains_key(RELATIONS),
            ..Told::default()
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
                let relations = Relations::new(names);
                let (batches, unanswered) = mpsc::channel(MAX_UNANSWERED);
                // The reasons for which the channel is not being read. If one is still to be sent, that will do.
                let (held, notices) = mpsc::channel(1);
                let reading = async {
                    // Each holds a place in `batches`, which bounds them.
                    let (arrivals, arrived) = mpsc::unbounded_channel();
                    let reading = async {
                        (self.read_batches(head, &mut portions, batches, arrivals, &held)).await;
                        std::future::pending().await
                    };
                    tokio::select! {
                        biased;
                        () = reading => {}
                        () = self.submit_batches(arrived, &relations) => {}
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    () = reading => {}
                    () = self.answer_batches((interval, told), unanswered, answers, notices, &relations) => {}
                }
                // Closing with bytes unread would reset the connection. That could destroy the last answers, and
                // batches that are saved would be sent again, to the relation that now has their name.
                let discarding = async { while portions.some(usize::MAX).await.is_ok() {} };
                let _ = timeout(UNREAD_LIMIT, discarding).await;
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
        if parameters.sequence.or(parameters.relation).is_some()
            || parameters.wait.is_some()
            || parameters.dry_run
        {
            return Err(Rejection::invalid(
                "expected no sequence, relation, wait or dry_run for a channel",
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
        portions: &mut Portions,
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
                .read_batch(&mut head, portions, &mut carried, held)
                .await;
            if arrivals.send((batch, place)).is_err() {
                return;
            }
        }
    }

    /// Hands batches to the log in order.
    async fn submit_batches(
        &self,
        mut arrived: mpsc::UnboundedReceiver<Arrival>,
        relations: &Relations,
    ) {
        loop {
            let arrival = tokio::select! {
                biased;
                arrival = arrived.recv(), if relations.ending.get().is_none() => arrival,
                ending = relations.ending.wait() => {
                    arrived.close();
                    let arrival = arrived.recv().await;
                    arrival.map(|(_, place)| (Err(ending.clone()), place))
                }
            };
            match arrival {
                Some((Ok((batch, decoded)), place)) => {
                    place.send(self.take(batch, decoded, relations).await)
                }
                Some((Err(rejection), place)) => place.send(Err(rejection)),
                None => return,
            };
        }
    }

    async fn read_batch(
        &self,
        head: &mut Head,
        portions: &mut Portions,
        carried: &mut Carried,
        held: &mpsc::Sender<String>,
    ) -> Result<(Batch, Decoded), Rejection> {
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
            parameters.relation = label.relation.filter(|_| label.sequence.is_some());
        }
        let (stream, records) = self.resolve(head, Ok(&body.bytes)).await?;
        while records.request.count() > 0
            && let Some(why) = self.client.check_batch(carried, &stream, &records)?
        {
            let _ = held.try_send(why);
            sleep(SLOWED_NOTICE_INTERVAL).await;
        }
        let batch = Batch {
            head: head.clone(),
            body: body.bytes,
            _room: body.room,
            came_at: Instant::now(),
        };
        Ok((batch, (stream, records)))
    }

    async fn answer_batches(
        &self,
        (interval_ms, mut told): (Option<u64>, Told),
        mut unanswered: mpsc::Receiver<Result<Taken, Rejection>>,
        answers: mpsc::Sender<Bytes>,
        mut notices: mpsc::Receiver<String>,
        relations: &Relations,
    ) {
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
            let mut answer = self.answer(&mut told, batches, relations).await;
            answer.slowed = notice.or_else(|| self.client.slowdown());
            let mut line = serde_json::to_vec(&answer).expect("an answer is plain JSON");
            line.push(b'\n');
            let Ok(Ok(())) = timeout(UNREAD_LIMIT, answers.send(line.into())).await else {
                return;
            };
        }
    }

    /// Waits for the outcomes of `batches`, which follow those that have been answered.
    async fn answer(
        &self,
        told: &mut Told,
        batches: Vec<Result<Taken, Rejection>>,
        relations: &Relations,
    ) -> Answer {
        let first = told.answered;
        let (answered, mut taken, mut failed) =
            (first + batches.len() as u64, Vec::new(), Vec::new());
        for (number, batch) in (first..).zip(batches) {
            match batch {
                Ok(batch) => taken.push((number, batch)),
                Err(rejection) => failed.push((number, rejection)),
            }
        }
        let (saved, unsaved) = self.settle(taken, relations).await;
        failed.extend(unsaved);
        failed.sort_by_key(|it| it.0);
        let failure = |(batch, rejection): (u64, Rejection)| Failure {
            batch,
            status: rejection.status.as_u16(),
            rejection,
        };
        let mut answer = Answer {
            answered,
            failed: failed.into_iter().map(failure).collect(),
            ..Answer::default()
        };
        for Taken {
            batch,
            stream,
            producer,
            ..
        } in saved
        {
            let (name, relation) = (batch.head.stream, relation_of(&stream));
            if told.relations.get(&name) != Some(&relation) {
                told.relations.insert(name.clone(), relation);
                (answer.relations).extend(told.wants_relations.then(|| (name.clone(), relation)));
                answer
                    .affinity
                    .insert(name, self.client.affinity(&stream, &producer));
            }
        }
        told.answered = answered;
        answer
    }
}

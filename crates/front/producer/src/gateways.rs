//! One ingest request: which gateway gets it, and what its answer means.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::path::Path;
use std::str::FromStr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Method, Request, Response, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use skewproof_security::Connector;

use crate::hedging::{Attempt, race};
use crate::link::Link;
use crate::relations::Relations;
use crate::{Error, lock};

/// Producers whose numbers in this header are close share a partition of the log.
const AFFINITY: &str = "skewproof-affinity";
const RELATION: &str = "skewproof-relation";
const MAX_LEARNT: usize = 1 << 20;
/// A router must read a batch before its duplicates are counted. A hedge could be counted among them, so it waits longer.
const COUNTING_TIME: Duration = Duration::from_millis(750);

/// Encoded records, numbered from `sequence` within (stream, producer).
pub struct Batch<'a> {
    /// The stream's name.
    pub stream: &'a str,
    /// The producer's name.
    pub producer: &'a str,
    /// The first record's number.
    pub sequence: u64,
    /// How `body` is encoded, such as `application/x-ndjson`.
    pub media_type: &'a str,
    /// The records.
    pub body: Bytes,
}

/// What came of one attempt to save a [`Batch`].
pub enum Answer {
    /// Each of its numbers is taken: by its own record, or by an earlier one that had the same number.
    Saved,
    /// Nothing was saved. The cluster asks for a pause of this length.
    Refused(Duration),
    /// The records may or may not be saved, for this reason.
    Unknown(String),
}

/// Pooled connections to every gateway.
///
/// Producers that share a partition of the log send to the same gateway, which makes the log's
/// entries fewer and larger. A first request or a retry goes to each gateway in turn. One that has
/// failed or fallen silent is passed over until it says that it is ready. A batch whose answer is
/// late also goes to another gateway, if that one is answering promptly.
pub struct Gateways {
    pub(crate) links: Vec<Arc<Link>>,
    authorization: Option<HeaderValue>,
    turn: AtomicUsize,
    /// By a hash of a stream's name and a producer's.
    learnt: Mutex<HashMap<u64, Learnt>>,
}

impl Gateways {
    /// Takes addresses such as `http://host:6876`, and a bearer token if the cluster wants one.
    pub fn new(urls: Vec<String>, token: Option<String>) -> Result<Self, Error> {
        Self::trusting(None, urls, token)
    }

    /// The same, but with a secured cluster's `ca.pem` as `authority`, and addresses with `https`.
    pub fn trusting(
        authority: Option<&Path>,
        urls: Vec<String>,
        token: Option<String>,
    ) -> Result<Self, Error> {
        let tls = authority.map(Connector::trusting).transpose();
        let tls = tls.map_err(|error| Error::Invalid(format!("{error:#}")))?;
        let link = |url: &String| Link::new(url, tls.clone()).map(Arc::new);
        let links: Option<Vec<_>> = urls.iter().map(link).collect();
        let links = links.filter(|links| !links.is_empty()).ok_or_else(|| {
            let scheme = if tls.is_some() { "https" } else { "http" };
            Error::Invalid(format!(
                "expected gateways such as {scheme}://host:6876, found {urls:?}"
            ))
        })?;
        let authorization = token.map(|token| HeaderValue::try_from(format!("Bearer {token}")));
        Ok(Self {
            links,
            authorization: authorization.transpose().map_err(invalid)?,
            turn: AtomicUsize::new(0),
            learnt: Mutex::default(),
        })
    }

    /// Asks which relation has the name of `batch`, unless that is known. Call it before each attempt, so that
    /// even a first batch counts once if the name passes on. Returns `None` when the batch may be sent.
    pub async fn ask_relation(&self, batch: &Batch<'_>) -> Result<Option<Answer>, Error> {
        let is_known = |it: &mut Learnt| {
            it.relations.begin(batch.sequence).is_some() || it.relations.has_asked
        };
        // Choosing a gateway uses up its turn, so that is done only for a request.
        let (key, is_known) = self.with_learnt(batch.stream, batch.producer, is_known);
        if is_known {
            return Ok(None);
        }
        let (link, ask) = (self.choose(None), |link| self.ask_by(link, batch));
        match race(&self.links, Duration::ZERO, (link, ask(link)), ask).await? {
            (Answer::Saved, told) => {
                (lock(&self.learnt).entry(key)).and_modify(|it| it.relations.note_asked(told));
                Ok(None)
            }
            (failure, _) => Ok(Some(failure)),
        }
    }

    async fn ask_by(&self, link: usize, batch: &Batch<'_>) -> Attempt<Option<u64>> {
        let stream = utf8_percent_encode(batch.stream, NON_ALPHANUMERIC);
        let (link, path) = (self.link(link), format!("/v1/streams/{stream}/records"));
        let mut request = self.request(link, &path, batch.media_type, Full::default())?;
        *request.method_mut() = Method::HEAD;
        Ok(match link.exchange(request).await {
            // A proxy may know no such method.
            Ok(it) if it.status() == StatusCode::NOT_IMPLEMENTED => (Answer::Saved, None),
            // A rejection has no body here. The batch will be given the reason.
            Ok(it) => (
                answer(batch.stream, batch.sequence, &it).unwrap_or(Answer::Saved),
                number(&it, RELATION),
            ),
            Err(why) => (link.unanswered(why), None),
        })
    }

    /// Makes one attempt. Fails only if no retry could help.
    pub async fn post(&self, batch: &Batch<'_>) -> Result<Answer, Error> {
        Ok(self.hedge(batch, "", Duration::ZERO).await?.0)
    }

    async fn hedge(&self, batch: &Batch<'_>, options: &str, delay: Duration) -> Attempt<Bytes> {
        loop {
            let route = self.route(batch.stream, batch.producer, batch.sequence);
            let attempt = |link| self.attempt_by(route.by(link), batch, options);
            let first = (route.link, attempt(route.link));
            match race(&self.links, delay, first, attempt).await {
                Err(error) if route.has_passed_on(&error) => {}
                outcome => return outcome,
            }
        }
    }

    /// The same, and with [`Answer::Saved`] also how many of the records were discarded, because their
    /// numbers were already taken. That takes a little longer, since a router must read them first.
    pub async fn post_and_count(&self, batch: &Batch<'_>) -> Result<(Answer, u64), Error> {
        let (answer, body) = self.hedge(batch, "&wait=counted", COUNTING_TIME).await?;
        let said = serde_json::from_slice::<serde_json::Value>(&body).unwrap_or_default();
        Ok(match (answer, said["duplicates"].as_u64()) {
            (Answer::Saved, None) => (Answer::Unknown("a 200 counted no duplicates".into()), 0),
            (Answer::Saved, Some(duplicates)) => (Answer::Saved, duplicates),
            (answer, _) => (answer, 0),
        })
    }

    /// Makes one attempt, on one gateway, with more `options`, such as `&unknown=ignore`, and also returns the answer's body.
    pub async fn attempt(
        &self,
        batch: &Batch<'_>,
        options: &str,
    ) -> Result<(Answer, Bytes), Error> {
        loop {
            let route = self.route(batch.stream, batch.producer, batch.sequence);
            match self.attempt_by(route, batch, options).await {
                Err(error) if route.has_passed_on(&error) => {}
                outcome => return outcome,
            }
        }
    }

    async fn attempt_by(
        &self,
        route: Route,
        batch: &Batch<'_>,
        options: &str,
    ) -> Result<(Answer, Bytes), Error> {
        let relation = (route.relation).map_or_else(String::new, |it| format!("&relation={it}"));
        let path = format!(
            "/v1/streams/{}/records?producer={}&sequence={}{relation}{options}",
            utf8_percent_encode(batch.stream, NON_ALPHANUMERIC),
            utf8_percent_encode(batch.producer, NON_ALPHANUMERIC),
            batch.sequence
        );
        let (link, body) = (self.link(route.link), Full::new(batch.body.clone()));
        let request = self.request(link, &path, batch.media_type, body)?;
        let response = link.exchange(request).await;
        let hints = response.as_ref().map(Hints::of).unwrap_or_default();
        self.learn(route, response.as_ref().ok().map(Response::status), hints);
        match response {
            Ok(it) => Ok((answer(batch.stream, batch.sequence, &it)?, it.into_body())),
            Err(why) => Ok((link.unanswered(why), Bytes::new())),
        }
    }

    /// Also returns the key of what has been learnt.
    fn with_learnt<T>(
        &self,
        stream: &str,
        producer: &str,
        act: impl FnOnce(&mut Learnt) -> T,
    ) -> (u64, T) {
        let mut all = lock(&self.learnt);
        if all.len() >= MAX_LEARNT {
            all.clear();
        }
        let key = all.hasher().hash_one((stream, producer));
        (key, act(all.entry(key).or_default()))
    }

    /// Chooses the gateway and the relation for the batch that starts at `sequence`.
    pub(crate) fn route(&self, stream: &str, producer: &str, sequence: u64) -> Route {
        let begin = |it: &mut Learnt| (it.affinity, it.relations.begin(sequence));
        let (key, (affinity, relation)) = self.with_learnt(stream, producer, begin);
        Route {
            link: self.choose(affinity),
            key,
            sequence,
            relation,
        }
    }

    pub(crate) fn forget_question(&self, stream: &str, producer: &str) {
        self.with_learnt(stream, producer, |it| it.relations.forget_question());
    }

    /// Remembers what the answer to a batch has said. It has no `status` if none came.
    pub(crate) fn learn(&self, route: Route, status: Option<StatusCode>, hints: Hints) {
        let mut all = lock(&self.learnt);
        let Some(Learnt {
            affinity,
            relations,
        }) = all.get_mut(&route.key)
        else {
            return;
        };
        match (status, route.relation.zip(hints.relation)) {
            (Some(StatusCode::OK), _) => relations.note_saved(route.sequence, hints.relation),
            (Some(StatusCode::CONFLICT), Some((named, successor))) => {
                relations.note_passed_on(route.sequence, named, successor);
            }
            _ => {}
        }
        *affinity = hints.affinity;
    }

    pub(crate) fn link(&self, index: usize) -> &Arc<Link> {
        &self.links[index]
    }

    fn choose(&self, affinity: Option<u16>) -> usize {
        let is_in_doubt = |index: &usize| self.links[*index].is_in_doubt();
        let usual = affinity.map(|place| (usize::from(place) * self.links.len()) >> 16);
        if let Some(index) = usual.filter(|index| !is_in_doubt(index)) {
            return index;
        }
        let turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let (doubted, trusted): (Vec<_>, Vec<_>) = (0..self.links.len()).partition(is_in_doubt);
        if trusted.is_empty() {
            return doubted[turn % doubted.len()];
        }
        doubted.iter().for_each(|index| self.links[*index].probe());
        trusted[turn % trusted.len()]
    }

    pub(crate) fn request<B>(
        &self,
        link: &Link,
        path: &str,
        media_type: &str,
        body: B,
    ) -> Result<Request<B>, Error> {
        let mut request = Request::post(format!("{}{path}", link.prefix));
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        (request.header(CONTENT_TYPE, media_type).body(body)).map_err(invalid)
    }
}

/// What answers have taught about one producer and stream.
#[derive(Default)]
struct Learnt {
    /// A wrong value affects only speed.
    affinity: Option<u16>,
    relations: Relations,
}

/// What one answer teaches.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hints {
    pub affinity: Option<u16>,
    /// The id of the relation that has the batch's name.
    pub relation: Option<u64>,
}

impl Hints {
    fn of(response: &Response<Bytes>) -> Self {
        let in_refusal = || {
            let said: serde_json::Value = serde_json::from_slice(response.body()).ok()?;
            said["relation"].as_u64()
        };
        Self {
            affinity: number(response, AFFINITY),
            relation: number(response, RELATION).or_else(in_refusal),
        }
    }
}

/// The gateway that a batch goes to, and the relation that it is for.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub link: usize,
    key: u64,
    pub sequence: u64,
    pub relation: Option<u64>,
}

impl Route {
    /// The same through another gateway.
    pub fn by(self, link: usize) -> Self {
        Self { link, ..self }
    }

    /// Whether `error` only says that the batch must be sent again, for the relation that now has its name.
    pub fn has_passed_on(&self, error: &Error) -> bool {
        self.relation.is_some() && matches!(error, Error::Rejected { status: 409, .. })
    }
}

pub(crate) fn invalid(error: impl ToString) -> Error {
    Error::Invalid(error.to_string())
}

fn number<T: FromStr>(response: &Response<Bytes>, header: &str) -> Option<T> {
    response.headers().get(header)?.to_str().ok()?.parse().ok()
}

/// What a response says about the batch of `stream` that starts at `sequence`.
pub(crate) fn answer(
    stream: &str,
    sequence: u64,
    response: &Response<Bytes>,
) -> Result<Answer, Error> {
    let status = response.status();
    let said = || format!("{status}: {}", String::from_utf8_lossy(response.body()));
    match status {
        StatusCode::OK => Ok(Answer::Saved),
        StatusCode::TOO_MANY_REQUESTS => {
            let seconds = number(response, RETRY_AFTER.as_str()).map_or(1, |it: u16| it.into());
            Ok(Answer::Refused(Duration::from_secs(seconds)))
        }
        _ if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT => {
            Ok(Answer::Unknown(said()))
        }
        _ => Err(Error::Rejected {
            stream: stream.into(),
            sequence,
            status: status.as_u16(),
            reason: said(),
        }),
    }
}

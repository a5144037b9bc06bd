//! One producer's batches for any streams, over connections that stay open.
//!
//! A gateway answers a channel's batches in order, so those that wait are a queue. If the connection
//! ends, all of them have an unknown outcome, and the next batch opens another.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::HeaderValue;
use hyper::{Response, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::gateways::{Hints, Route, answer, invalid};
use crate::hedging::{Attempt, race};
use crate::link::{ANSWER_TIMEOUT, IDLE_LIFETIME, Link};
use crate::{Answer, Error, Gateways, lock};

const CHUNK_BATCHES: usize = 8;
/// Asks to be told the ids of the relations.
const RELATIONS: &str = "skewproof-relations";

/// Sends one producer's batches. For many small ones, this costs a gateway far less than
/// [`Gateways::post`]. Batches that are sent without an `await` between them travel together.
pub struct Channel(Arc<Shared>);

struct Shared {
    gateways: Arc<Gateways>,
    producer: String,
    media_type: String,
    answer_every: Duration,
    /// By the gateway's index, each with when it was last used.
    connections: Mutex<HashMap<usize, (mpsc::UnboundedSender<Sent>, Instant)>>,
}

/// A batch after its label, and who waits for its outcome.
type Sent = (Bytes, Waiter);

struct Waiter {
    stream: Arc<str>,
    since: Instant,
    outcome: oneshot::Sender<Result<Outcome, String>>,
}

/// What a request of its own would have been told.
#[derive(Clone, Default)]
struct Outcome {
    status: StatusCode,
    said: Bytes,
    hints: Hints,
}

#[derive(Serialize)]
struct Label<'a> {
    stream: &'a str,
    sequence: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    relation: Option<u64>,
    bytes: usize,
}

#[derive(Deserialize)]
struct Answered {
    answered: u64,
    #[serde(default)]
    failed: Vec<Failure>,
    #[serde(default)]
    affinity: HashMap<String, u16>,
    #[serde(default)]
    relations: HashMap<String, u64>,
    slowed: Option<String>,
}

#[derive(Deserialize)]
struct Failure {
    batch: u64,
    status: u16,
    error: String,
    relation: Option<u64>,
}

impl Channel {
    /// A channel for bodies of one `media_type`. Gateways answer it once in `answer_every`, which is
    /// at most a second. That delays only the answers, and never the records.
    pub fn new(
        gateways: Arc<Gateways>,
        producer: &str,
        media_type: &str,
        answer_every: Duration,
    ) -> Self {
        Self(Arc::new(Shared {
            gateways,
            producer: producer.into(),
            media_type: media_type.into(),
            answer_every,
            connections: Mutex::default(),
        }))
    }

    /// Starts one attempt to save a batch, whether or not the result is awaited. That fails only if no
    /// retry could help. While it is awaited, a batch whose answer is late also goes to another gateway.
    pub fn send(
        &self,
        stream: &str,
        sequence: u64,
        body: &[u8],
    ) -> impl Future<Output = Result<Answer, Error>> + use<> {
        let (shared, stream) = (self.0.clone(), Arc::<str>::from(stream));
        let route = shared.gateways.route(&stream, &shared.producer, sequence);
        let started = labelled(&stream, route, body).map(|bytes| {
            let attempt = shared.attempt(route, &stream, bytes.clone());
            (bytes, attempt)
        });
        async move {
            let ((bytes, attempt), links) = (started?, &shared.gateways.links);
            let another = |link| shared.attempt(route.by(link), &stream, bytes.clone());
            match race(links, shared.answer_every, (route.link, attempt), another).await {
                // Only the caller can send it again in its turn.
                Err(error) if route.has_passed_on(&error) => Ok(Answer::Unknown(error.to_string())),
                outcome => Ok(outcome?.0),
            }
        }
    }
}

impl Shared {
    /// Sends a labelled batch to one gateway at once. The future gives its answer.
    fn attempt(
        &self,
        route: Route,
        stream: &Arc<str>,
        bytes: Bytes,
    ) -> impl Future<Output = Attempt<()>> + use<> {
        let (gateways, stream) = (self.gateways.clone(), stream.clone());
        let (sender, outcome) = oneshot::channel();
        let waiter = Waiter {
            stream: stream.clone(),
            since: Instant::now(),
            outcome: sender,
        };
        let queued = self.queue(route.link, (bytes, waiter));
        async move {
            queued?;
            match (outcome.await).unwrap_or_else(|_| Err("the channel has closed".into())) {
                Ok(outcome) => {
                    gateways.learn(route, Some(outcome.status), outcome.hints);
                    let mut response = Response::new(outcome.said);
                    *response.status_mut() = outcome.status;
                    Ok((answer(&stream, route.sequence, &response)?, ()))
                }
                Err(why) => {
                    gateways.learn(route, None, Hints::default());
                    Ok((gateways.link(route.link).unanswered(why), ()))
                }
            }
        }
    }

    fn queue(&self, index: usize, sent: Sent) -> Result<(), Error> {
        let (mut connections, now) = (lock(&self.connections), sent.1.since);
        let usable = (connections.remove(&index))
            .filter(|(queue, used)| !queue.is_closed() && now < *used + IDLE_LIFETIME);
        let queue = usable.map_or_else(|| self.open(index), |(queue, _)| Ok(queue))?;
        self.gateways.link(index).expect_answer(self.answer_every);
        // If the connection has just ended, the waiter is dropped, and learns of it that way.
        let _ = queue.send(sent);
        connections.insert(index, (queue, now));
        Ok(())
    }

    fn open(&self, index: usize) -> Result<mpsc::UnboundedSender<Sent>, Error> {
        let link = self.gateways.link(index).clone();
        let (sender, queue) = mpsc::unbounded_channel();
        let connection = Arc::new(Connection(
            Mutex::new((queue, VecDeque::new())),
            Mutex::new(Instant::now()),
        ));
        let its = connection.clone();
        let body = futures::stream::poll_fn(move |context| {
            let (queue, waiters) = &mut *lock(&its.0);
            let mut sent = Vec::new();
            // Small batches share a chunk, since each chunk costs the gateway a switch of tasks.
            queue
                .poll_recv_many(context, &mut sent, CHUNK_BATCHES)
                .map(|count| {
                    let (bytes, more): (Vec<_>, Vec<_>) = sent.into_iter().unzip();
                    waiters.extend(more);
                    (count > 0)
                        .then(|| Ok::<_, Infallible>(Frame::data(Bytes::from(bytes.concat()))))
                })
        });
        let path = format!(
            "/v1/channel?producer={}&answer_every_ms={}",
            utf8_percent_encode(&self.producer, NON_ALPHANUMERIC),
            self.answer_every.as_millis()
        );
        let mut request =
            (self.gateways).request(&link, &path, &self.media_type, StreamBody::new(body))?;
        (request.headers_mut()).insert(RELATIONS, HeaderValue::from_static("true"));
        tokio::spawn(async move {
            let talk = async {
                let (response, _driver) = link.begin(request).await?;
                connection.read(&link, response).await
            };
            let end = tokio::select! {
                end = talk => end,
                () = connection.overdue() => Err(io::ErrorKind::TimedOut.into()),
            };
            if connection.end(end.as_ref().cloned().map_err(ToString::to_string)) {
                link.note_answer(end.is_ok_and(|it| !it.status.is_server_error()));
            }
        });
        Ok(sender)
    }
}

fn labelled(stream: &str, route: Route, body: &[u8]) -> Result<Bytes, Error> {
    let label = Label {
        stream,
        sequence: route.sequence,
        relation: route.relation,
        bytes: body.len(),
    };
    let label = serde_json::to_vec(&label).map_err(invalid)?;
    Ok([&label[..], b"\n", body].concat().into())
}

/// The batches that are yet to be written to a connection, and those that wait for their answers. Then when
/// the gateway last said anything on it.
struct Connection(
    Mutex<(mpsc::UnboundedReceiver<Sent>, VecDeque<Waiter>)>,
    Mutex<Instant>,
);

impl Connection {
    /// Hands out answers until the connection fails. Returns an outcome if the channel itself is refused.
    async fn read(&self, link: &Link, response: Response<Incoming>) -> io::Result<Outcome> {
        let (status, mut body) = (response.status(), response.into_body());
        if status != StatusCode::OK {
            return Ok(Outcome {
                status,
                said: body.collect().await.map_err(io::Error::other)?.to_bytes(),
                hints: Hints::default(),
            });
        }
        let (mut text, mut answered, mut hints) = (Vec::new(), 0, HashMap::new());
        while let Some(frame) = body.frame().await {
            text.extend(
                frame
                    .map_err(io::Error::other)?
                    .into_data()
                    .unwrap_or_default(),
            );
            while let Some(end) = text.iter().position(|it| *it == b'\n') {
                let line: Answered = serde_json::from_slice(text.drain(..=end).as_slice())?;
                link.note_answer(line.failed.iter().all(|it| it.status < 500));
                *lock(&self.1) = Instant::now();
                lock(&link.pace).hear(line.slowed.is_some(), Instant::now());
                for (stream, affinity) in line.affinity {
                    let (affinity, relation) =
                        (Some(affinity), line.relations.get(&stream).copied());
                    hints.insert(stream, Hints { affinity, relation });
                }
                let mut failed = line.failed.into_iter().peekable();
                for number in std::mem::replace(&mut answered, line.answered)..line.answered {
                    let waiter = lock(&self.0).1.pop_front();
                    let waiter = waiter.ok_or(io::ErrorKind::InvalidData)?;
                    let mut outcome = Outcome::default();
                    if let Some(failure) = failed.next_if(|it| it.batch == number) {
                        outcome.status = failure.status.try_into().map_err(io::Error::other)?;
                        outcome.said = failure.error.into();
                        outcome.hints.relation = failure.relation;
                    } else {
                        outcome.hints = hints.get(&*waiter.stream).copied().unwrap_or_default();
                    }
                    // Nobody need be waiting.
                    let _ = waiter.outcome.send(Ok(outcome));
                }
            }
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    /// Returns once a batch has waited too long for its answer, in which the gateway has said nothing.
    async fn overdue(&self) {
        loop {
            let heard = *lock(&self.1);
            let oldest = (lock(&self.0).1.front()).map(|it| it.since.max(heard).elapsed());
            match ANSWER_TIMEOUT.checked_sub(oldest.unwrap_or_default()) {
                Some(left) if !left.is_zero() => sleep(left).await,
                _ => return,
            }
        }
    }

    /// Gives this outcome to every batch that has none, and says whether there was one.
    fn end(&self, outcome: Result<Outcome, String>) -> bool {
        let (queue, waiters) = &mut *lock(&self.0);
        queue.close();
        waiters.extend(std::iter::from_fn(|| Some(queue.try_recv().ok()?.1)));
        let had_any = !waiters.is_empty();
        for waiter in waiters.drain(..) {
            let _ = waiter.outcome.send(outcome.clone());
        }
        had_any
    }
}

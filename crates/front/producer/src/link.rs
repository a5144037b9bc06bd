//! The connections to one gateway, and an estimate of whether that gateway is working.
//!
//! A request uses an idle connection if there is one. Otherwise it waits until another request
//! releases one, or until it is allowed to open one. Only a few connections are opened at a time.
//! Without that limit, handshakes would slow the responses, more requests would find no idle
//! connection, and they would start still more handshakes.

use std::convert::Infallible;
use std::fmt::Display;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{HOST, HeaderValue};
use hyper::{Request, Response, Uri};
use hyper_util::rt::TokioIo;
use skewproof_security::Connector;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::pace::Pace;
use crate::{Answer, lock};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_OPENING: usize = 4;
/// Firewalls forget idle connections without telling either end.
pub const IDLE_LIFETIME: Duration = Duration::from_secs(60);
/// A gateway that has answered nothing for this long, though asked, is in doubt.
const SILENCE: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

type Connection = SendRequest<Full<Bytes>>;
/// The task that moves a connection's bytes.
type Driver = JoinSet<hyper::Result<()>>;

/// A request's body.
pub trait Sendable: Body<Data = Bytes, Error = Infallible> + Send + 'static {}
impl<B: Body<Data = Bytes, Error = Infallible> + Send + 'static> Sendable for B {}

pub struct Link {
    pub url: String,
    /// What comes before the API's paths.
    pub prefix: String,
    host: String,
    port: u16,
    host_header: HeaderValue,
    tls: Option<Connector>,
    /// Each with when it was last used, oldest first.
    idle: Mutex<Vec<(Connection, Instant)>>,
    returned: Notify,
    opening: Semaphore,
    /// The time from which the gateway counts as failing, unless it answers first.
    doubted_from: Mutex<Option<Instant>>,
    is_probed: AtomicBool,
    pub pace: Mutex<Pace>,
}

impl Link {
    /// `None` unless `url` names a host, with `https` exactly if there is `tls`.
    pub fn new(url: &str, tls: Option<Connector>) -> Option<Self> {
        let (scheme, port) = tls.as_ref().map_or(("http", 80), |_| ("https", 443));
        let uri: Uri = url.parse().ok()?;
        let authority = uri
            .authority()
            .filter(|_| uri.scheme_str() == Some(scheme))?;
        Some(Self {
            url: url.into(),
            prefix: uri.path().trim_end_matches('/').into(),
            host: authority.host().trim_matches(['[', ']']).into(),
            port: authority.port_u16().unwrap_or(port),
            host_header: authority.as_str().parse().ok()?,
            tls,
            idle: Mutex::default(),
            returned: Notify::new(),
            opening: Semaphore::new(MAX_OPENING),
            doubted_from: Mutex::default(),
            is_probed: AtomicBool::new(false),
            pace: Mutex::default(),
        })
    }

    /// Whether its last request failed, or it has long been silent, or another has lately overtaken it.
    pub fn is_in_doubt(&self) -> bool {
        let now = Instant::now();
        lock(&self.doubted_from).is_some_and(|from| from <= now) || lock(&self.pace).is_avoided(now)
    }

    /// Asks whether it is ready, in the background, so that no record waits to find out.
    pub fn probe(self: &Arc<Self>) {
        if self.is_probed.swap(true, Relaxed) {
            return;
        }
        let link = self.clone();
        tokio::spawn(async move {
            sleep(PROBE_INTERVAL).await;
            lock(&link.idle).clear();
            let request = Request::get(format!("{}/readyz", link.prefix));
            if let Ok(request) = request.body(Full::default()) {
                // The exchange itself records whether the gateway is working, so its result is not
                // needed.
                let _ = link.exchange(request).await;
            }
            link.is_probed.store(false, Relaxed);
        });
    }

    /// Sends a request once, and reads the whole answer.
    pub async fn exchange(&self, mut request: Request<Full<Bytes>>) -> io::Result<Response<Bytes>> {
        request.headers_mut().insert(HOST, self.host_header.clone());
        self.expect_answer(Duration::ZERO);
        let exchange = async {
            let mut connection = self.connection().await?;
            let response = connection.send_request(request).await;
            let (head, body) = response.map_err(io::Error::other)?.into_parts();
            let body = body.collect().await.map_err(io::Error::other)?;
            if connection.ready().await.is_ok() {
                lock(&self.idle).push((connection, Instant::now()));
                self.returned.notify_one();
            }
            Ok(Response::from_parts(head, body.to_bytes()))
        };
        let outcome = timeout(ANSWER_TIMEOUT, exchange).await;
        let outcome: io::Result<_> = outcome.unwrap_or_else(|late| Err(late.into()));
        let works = (outcome.as_ref()).is_ok_and(|answer| !answer.status().is_server_error());
        self.note_answer(works);
        outcome
    }

    /// Begins a request on a connection of its own, which lasts as long as the returned tasks.
    pub async fn begin(
        &self,
        mut request: Request<impl Sendable>,
    ) -> io::Result<(Response<Incoming>, Driver)> {
        let turn = timeout(CONNECT_TIMEOUT, self.opening.acquire()).await?;
        let (mut connection, driver) = timeout(CONNECT_TIMEOUT, self.open()).await??;
        drop(turn);
        request.headers_mut().insert(HOST, self.host_header.clone());
        let response = connection.send_request(request).await;
        Ok((response.map_err(io::Error::other)?, driver))
    }

    /// Notes that it has been asked something that it may take `delay` to answer.
    pub fn expect_answer(&self, delay: Duration) {
        lock(&self.doubted_from).get_or_insert_with(|| Instant::now() + delay + SILENCE);
    }

    /// Notes whether it has just been seen to work.
    pub fn note_answer(&self, works: bool) {
        *lock(&self.doubted_from) = (!works).then(Instant::now);
    }

    /// The outcome of a request that it has not answered.
    pub fn unanswered(&self, why: impl Display) -> Answer {
        Answer::Unknown(format!("{} did not answer: {why}", self.url))
    }

    async fn connection(&self) -> io::Result<Connection> {
        // The deadline includes the wait for permission to connect. Otherwise the requests queued
        // for a silent gateway would fail only a few at a time.
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        tokio::select! {
            biased;
            connection = self.reuse() => Ok(connection),
            turn = async { timeout_at(deadline, self.opening.acquire()).await } => {
                let _turn = turn?;
                let (connection, mut driver) = timeout(CONNECT_TIMEOUT, self.open()).await??;
                driver.detach_all();
                Ok(connection)
            }
        }
    }

    async fn reuse(&self) -> Connection {
        loop {
            match self.take_idle() {
                Some(connection) if connection.is_ready() => return connection,
                Some(_closed) => {}
                None => self.returned.notified().await,
            }
        }
    }

    /// The connection used last, so that those which are not needed grow old and close.
    fn take_idle(&self) -> Option<Connection> {
        let (mut idle, now) = (lock(&self.idle), Instant::now());
        let old = idle.partition_point(|(_, used)| *used + IDLE_LIFETIME < now);
        idle.drain(..old);
        idle.pop().map(|(connection, _)| connection)
    }

    async fn open<B: Sendable>(&self) -> io::Result<(SendRequest<B>, Driver)> {
        let socket = TcpStream::connect((self.host.as_str(), self.port)).await?;
        socket.set_nodelay(true)?;
        match &self.tls {
            None => speak_http(socket).await,
            Some(tls) => speak_http(tls.connect(&self.host, socket).await?).await,
        }
    }
}

async fn speak_http<B: Sendable>(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> io::Result<(SendRequest<B>, Driver)> {
    let handshake = http1::handshake(TokioIo::new(stream)).await;
    let (connection, driver) = handshake.map_err(io::Error::other)?;
    Ok((connection, JoinSet::from_iter([driver])))
}

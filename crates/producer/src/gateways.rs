//! One ingest request, and what its answer means.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER};
use hyper::{Request, StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use skewproof_security::Connector;

use crate::Error;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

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
    /// Every record is saved, now or earlier.
    Saved,
    /// Nothing was saved. The cluster asks for a pause of this length.
    Refused(Duration),
    /// The records may or may not be saved, for this reason.
    Unknown(String),
}

/// Pooled connections to every gateway. Requests, retries included, go to each in turn.
pub struct Gateways {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    urls: Vec<String>,
    token: Option<String>,
    turn: AtomicUsize,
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
        let tls =
            Connector::trusting(authority).map_err(|error| Error::Invalid(format!("{error:#}")))?;
        let scheme = if authority.is_some() { "https" } else { "http" };
        let is_http = |url: &String| {
            url.parse::<Uri>()
                .is_ok_and(|uri| uri.scheme_str() == Some(scheme))
        };
        if urls.is_empty() || !urls.iter().all(is_http) {
            let reason = format!("expected gateways such as {scheme}://host:6876, found {urls:?}");
            return Err(Error::Invalid(reason));
        }
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.enforce_http(false);
        let connector = HttpsConnector::from((connector, tls.config()));
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).build(connector),
            urls,
            token,
            turn: AtomicUsize::new(0),
        })
    }

    /// Makes one attempt. Fails only if no retry could help.
    pub async fn post(&self, batch: &Batch<'_>) -> Result<Answer, Error> {
        let gateway = &self.urls[self.turn.fetch_add(1, Ordering::Relaxed) % self.urls.len()];
        let request = self.request(gateway, batch)?;
        let exchange = async {
            let (head, body) = self.client.request(request).await.ok()?.into_parts();
            Some((head, body.collect().await.ok()?.to_bytes()))
        };
        let Ok(Some((head, body))) = tokio::time::timeout(ANSWER_TIMEOUT, exchange).await else {
            return Ok(Answer::Unknown(format!("{gateway} did not answer")));
        };
        let said = || format!("{}: {}", head.status, String::from_utf8_lossy(&body));
        match head.status {
            StatusCode::OK => Ok(Answer::Saved),
            StatusCode::TOO_MANY_REQUESTS => {
                let asked = head.headers.get(RETRY_AFTER);
                let seconds = asked.and_then(|value| value.to_str().ok()?.parse::<u16>().ok());
                let seconds = seconds.map_or(1, u64::from);
                Ok(Answer::Refused(Duration::from_secs(seconds)))
            }
            status if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT => {
                Ok(Answer::Unknown(said()))
            }
            _ => Err(Error::Rejected {
                stream: batch.stream.into(),
                sequence: batch.sequence,
                reason: said(),
            }),
        }
    }

    fn request(&self, gateway: &str, batch: &Batch) -> Result<Request<Full<Bytes>>, Error> {
        let url = format!(
            "{}/v1/streams/{}/records?producer={}&sequence={}",
            gateway.trim_end_matches('/'),
            utf8_percent_encode(batch.stream, NON_ALPHANUMERIC),
            utf8_percent_encode(batch.producer, NON_ALPHANUMERIC),
            batch.sequence
        );
        let mut request = Request::post(url).header(CONTENT_TYPE, batch.media_type);
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = request.body(Full::new(batch.body.clone()));
        request.map_err(|error| Error::Invalid(error.to_string()))
    }
}

//! One ingest request, and what its answer means.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use arrow::array::RecordBatch;
use arrow::ipc::MetadataVersion;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

pub enum Answer {
    Saved,
    /// Nothing was saved. The cluster asks for a pause of this length.
    Refused(Duration),
    /// The records may or may not be saved.
    Unknown,
}

/// Pooled connections to every gateway. Requests, retries included, go to each in turn.
pub struct Gateways {
    client: Client<HttpConnector, Full<Bytes>>,
    urls: Vec<String>,
    turn: AtomicUsize,
}

impl Gateways {
    pub fn new(urls: Vec<String>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Self {
            client,
            urls,
            turn: AtomicUsize::new(0),
        }
    }

    /// Fails only if no retry could help.
    pub async fn post(
        &self,
        stream: &str,
        producer: &str,
        sequence: u64,
        body: Bytes,
    ) -> Result<Answer> {
        let gateway = &self.urls[self.turn.fetch_add(1, Ordering::Relaxed) % self.urls.len()];
        let url = format!(
            "{gateway}/v1/streams/{stream}/records?producer={producer}&sequence={sequence}"
        );
        let request = Request::post(url)
            .header(
                CONTENT_TYPE,
                HeaderValue::from_static("application/vnd.apache.arrow.stream"),
            )
            .body(Full::new(body))?;
        let exchange = async {
            let (head, body) = self.client.request(request).await.ok()?.into_parts();
            Some((head, body.collect().await.ok()?.to_bytes()))
        };
        let Ok(Some((head, body))) = tokio::time::timeout(ANSWER_TIMEOUT, exchange).await else {
            return Ok(Answer::Unknown);
        };
        match head.status {
            StatusCode::OK => Ok(Answer::Saved),
            StatusCode::TOO_MANY_REQUESTS => {
                let asked = head.headers.get(RETRY_AFTER);
                let seconds = asked.and_then(|value| value.to_str().ok()?.parse().ok());
                Ok(Answer::Refused(Duration::from_secs(seconds.unwrap_or(1))))
            }
            status if status.is_server_error() => Ok(Answer::Unknown),
            status => bail!("{stream}: {status}: {}", String::from_utf8_lossy(&body)),
        }
    }
}

pub fn encode(batch: &RecordBatch) -> Result<Bytes> {
    let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
    let body = Vec::with_capacity(1024 + batch.get_array_memory_size());
    let mut writer = StreamWriter::try_new_with_options(body, batch.schema_ref(), options)?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.into())
}

//! The client for S3, or for any server that speaks its protocol.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector};
use object_store::prefix::PrefixStore;
use object_store::signer::Signer;
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig};

use crate::backend::delete_together;

const DELETIONS_AT_ONCE: usize = 32;
/// As long as S3 lets a client's clock be wrong.
const SIGNATURE_VALID_FOR: Duration = Duration::from_secs(900);

/// A prefix in one server's bucket.
pub struct Bucket {
    pub objects: Arc<dyn ObjectStore>,
    whole: AmazonS3,
    prefix: String,
    options: ClientOptions,
    /// Whether single deletions have worked where one of many objects did not.
    deletes_singly: AtomicBool,
}

impl Bucket {
    /// Deletes objects, one at a time if the server lacks `DeleteObjects`.
    pub async fn delete(&self, keys: Vec<String>) -> io::Result<()> {
        if !self.deletes_singly.load(Ordering::Relaxed) {
            match delete_together(&*self.objects, keys.clone()).await {
                Ok(()) => return Ok(()),
                Err(error) => tracing::debug!("deleting objects one at a time: {error}"),
            }
        }
        let deleted = self.delete_singly(&keys).await;
        (self.deletes_singly).store(deleted.is_ok(), Ordering::Relaxed);
        deleted
    }

    /// `object_store` deletes only in bulk, but it signs any request.
    async fn delete_singly(&self, keys: &[String]) -> io::Result<()> {
        let client = &ReqwestConnector::default().connect(&self.options)?;
        let delete = |key: &String| {
            let key = format!("{}/{key}", self.prefix).into();
            async move {
                let mut request = HttpRequest::new(HttpRequestBody::empty());
                *request.method_mut() = "DELETE".parse().map_err(io::Error::other)?;
                let url =
                    self.whole
                        .signed_url(request.method().clone(), &key, SIGNATURE_VALID_FOR);
                *request.uri_mut() = url.await?.as_str().parse().map_err(io::Error::other)?;
                let status = client
                    .execute(request)
                    .await
                    .map_err(io::Error::other)?
                    .status();
                match status.is_success() || status == 404 {
                    true => Ok(()),
                    false => Err(io::Error::other(format!(
                        "deleting {key} was answered with {status}"
                    ))),
                }
            }
        };
        for keys in keys.chunks(DELETIONS_AT_ONCE) {
            try_join_all(keys.iter().map(delete)).await?;
        }
        Ok(())
    }
}

/// The HTTP client's part of these settings.
fn client_options(settings: impl Iterator<Item = (AmazonS3ConfigKey, String)>) -> ClientOptions {
    settings.fold(ClientOptions::new(), |options, (name, value)| match name {
        AmazonS3ConfigKey::Client(name) => options.with_config(name, value),
        _ => options,
    })
}

fn settings_in_environment() -> impl Iterator<Item = (AmazonS3ConfigKey, String)> {
    std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_lowercase().parse().ok()?, value.into_string().ok()?))
    })
}

/// Takes its settings from the `AWS_*` environment variables, and then from a file with a
/// `name=value` on each line. Returns a client for each endpoint that the settings list, and that list.
pub fn open(url: &str, settings: Option<&Path>) -> io::Result<(Vec<Bucket>, String)> {
    let place = url.trim_start_matches("s3://");
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    // A store that throttles a third of all requests fails one in 20,000 of these. Callers try again
    // themselves, and hear of an outage after about a second, which is soon enough to report it.
    let retry = RetryConfig {
        max_retries: 8,
        retry_timeout: Duration::from_secs(5),
        backoff: BackoffConfig {
            init_backoff: Duration::from_millis(25),
            max_backoff: Duration::from_millis(500),
            base: 2.5,
        },
    };
    let mut builder = (AmazonS3Builder::from_env().with_bucket_name(bucket)).with_retry(retry);
    let mut given = Vec::from_iter(settings_in_environment());
    let text = settings.map(std::fs::read_to_string).transpose()?;
    for (number, line) in (1..).zip(text.unwrap_or_default().lines().map(str::trim)) {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        // The line is not quoted, since it may hold a secret.
        let unknown = || io::Error::other(format!("line {number} is not a known name=value"));
        let (name, value) = line.split_once('=').ok_or_else(unknown)?;
        let name = name.trim().to_lowercase().parse().map_err(|_| unknown())?;
        builder = builder.with_config(name, value.trim());
        given.push((name, value.trim().into()));
    }
    let options = client_options(given.into_iter());
    let client = |builder: AmazonS3Builder| -> io::Result<Bucket> {
        let whole = builder.build()?;
        Ok(Bucket {
            objects: Arc::new(PrefixStore::new(whole.clone(), prefix)),
            whole,
            prefix: prefix.into(),
            options: options.clone(),
            deletes_singly: AtomicBool::default(),
        })
    };
    match builder.get_config_value(&AmazonS3ConfigKey::Endpoint) {
        None => Ok((vec![client(builder)?], String::new())),
        // The client's errors quote the endpoint, and are logged.
        Some(endpoints) if endpoints.contains('@') => Err(io::Error::other(
            "an endpoint cannot hold a user or a password: set access_key_id and secret_access_key",
        )),
        Some(endpoints) => {
            let at = |endpoint: &str| client(builder.clone().with_endpoint(endpoint.trim()));
            let clients = endpoints.split(',').map(at).collect::<io::Result<_>>()?;
            Ok((clients, endpoints))
        }
    }
}

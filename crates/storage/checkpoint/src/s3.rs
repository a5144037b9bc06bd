//! Configures the client for S3, or for any server that speaks its protocol.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};

/// Takes its settings from the `AWS_*` environment variables, and then from a file with a
/// `name=value` on each line. Returns a client for each endpoint that the settings list, and that list.
pub fn open(url: &str, settings: Option<&Path>) -> io::Result<(Vec<Arc<dyn ObjectStore>>, String)> {
    let place = url.trim_start_matches("s3://");
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    // Callers try again themselves, and must hear of an outage soon enough to report it.
    let retry = RetryConfig {
        max_retries: 2,
        retry_timeout: Duration::from_secs(5),
        ..RetryConfig::default()
    };
    let mut builder = (AmazonS3Builder::from_env().with_bucket_name(bucket)).with_retry(retry);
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
    }
    let client = |builder: AmazonS3Builder| -> io::Result<Arc<dyn ObjectStore>> {
        Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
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

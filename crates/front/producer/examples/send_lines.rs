//! Sends each line of JSON on standard input to a stream, once.
//!
//!     send_lines STREAM PRODUCER http://g1:6876 http://g2:6876 < records.ndjson
//!
//! A line's number is its sequence number, so after a crash just run it again on the same input.
//! `$SKEWPROOF_TOKEN` is the bearer token for a secured cluster, and `$SSL_CERT_FILE` its `ca.pem`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use skewproof_producer::{Gateways, Producer};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [stream, name, urls @ ..] = &arguments[..] else {
        bail!("usage: send_lines STREAM PRODUCER GATEWAY...");
    };
    let token = std::env::var("SKEWPROOF_TOKEN").ok();
    let authority = std::env::var_os("SSL_CERT_FILE").map(PathBuf::from);
    let authority = authority.filter(|_| urls.iter().any(|url| url.starts_with("https:")));
    let gateways = Gateways::trusting(authority.as_deref(), urls.to_vec(), token)?;
    let mut producer = Producer::resume(gateways, stream, name, 0);
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let record: &serde_json::value::RawValue = serde_json::from_str(&line)?;
        producer.send(&record).await?;
    }
    let (sent, duplicates) = (producer.flush().await?, producer.duplicates());
    println!("saved {} records", sent - duplicates);
    if duplicates > 0 {
        println!(
            "discarded {duplicates} duplicates, whose numbers an earlier run or attempt had taken: \
             if this is new input, send it under a new producer's name"
        );
    }
    Ok(())
}

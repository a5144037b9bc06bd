//! Sends each line of JSON on standard input to a stream, once.
//!
//!     send_lines STREAM PRODUCER http://g1:6876 http://g2:6876 < records.ndjson
//!
//! A line's number is its sequence number, so after a crash just run it again on the same input.
//! `$SKEWPROOF_TOKEN` is the bearer token, if the cluster wants one.

use anyhow::{Result, bail};
use skewproof_producer::{Gateways, Producer};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [stream, name, urls @ ..] = &arguments[..] else {
        bail!("usage: send_lines STREAM PRODUCER GATEWAY...");
    };
    let gateways = Gateways::new(urls.to_vec(), std::env::var("SKEWPROOF_TOKEN").ok())?;
    let mut producer = Producer::resume(gateways, stream, name, 0);
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let record: &serde_json::value::RawValue = serde_json::from_str(&line)?;
        producer.send(&record).await?;
    }
    println!("saved {} records", producer.flush().await?);
    Ok(())
}

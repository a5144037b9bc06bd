//! Reading `COPY (SUBSCRIBE ...)` a row at a time.

use std::convert::Infallible;
use std::pin::pin;

use anyhow::{Context, Result, bail};
use futures::TryStreamExt;
use tokio_postgres::{Client, CopyOutStream};

pub enum Event<'a> {
    /// A row's fields, separated by tabs, and how many copies of it came or went.
    Change(&'a str, i64),
    /// This version is complete.
    Version(u64),
}

pub async fn open(client: &Client, query: &str) -> Result<CopyOutStream> {
    Ok(client
        .copy_out(&format!("COPY (SUBSCRIBE ({query})) TO STDOUT"))
        .await?)
}

/// Passes on a subscription's events until it fails.
pub async fn follow(
    client: &Client,
    query: &str,
    mut handle: impl FnMut(Event) -> Result<()>,
) -> Result<Infallible> {
    let mut messages = pin!(open(client, query).await?);
    // The protocol never splits a row between messages.
    while let Some(message) = messages.try_next().await? {
        for line in str::from_utf8(&message)?.lines() {
            let (version, rest) = line.split_once('\t').context("a row has no diff")?;
            handle(match rest.split_once('\t').unwrap_or((rest, "")) {
                ("0", _) => Event::Version(version.parse()?),
                (diff, row) => Event::Change(row, diff.parse()?),
            })?;
        }
    }
    bail!("the subscription ended")
}

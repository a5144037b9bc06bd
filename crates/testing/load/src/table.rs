//! A cluster's answer to a query, as the text that it sent.

use std::pin::pin;

use anyhow::{Context, Result};
use arrow::array::{Array, StringArray, StringBuilder};
use futures::TryStreamExt;
use tokio_postgres::{Client, SimpleQueryMessage};

/// Columns of text, all of one length.
pub struct Table(pub Vec<StringArray>);

impl Table {
    /// The whole result of a query.
    pub async fn read(client: &Client, sql: &str) -> Result<Self> {
        let mut columns = Vec::new();
        let mut messages = pin!(client.simple_query_raw(sql).await?);
        while let Some(message) = messages.try_next().await.with_context(|| sql.to_owned())? {
            match message {
                SimpleQueryMessage::RowDescription(described) => {
                    columns.resize_with(described.len(), StringBuilder::new);
                }
                SimpleQueryMessage::Row(row) => {
                    for (position, column) in columns.iter_mut().enumerate() {
                        column.append_option(row.try_get(position)?);
                    }
                }
                _ => {}
            }
        }
        Ok(Self(
            columns.iter_mut().map(StringBuilder::finish).collect(),
        ))
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.0.first().map_or(0, Array::len)
    }

    /// The first `N` fields of each row. NULL reads as empty text.
    pub fn rows<const N: usize>(&self) -> impl Iterator<Item = [&str; N]> {
        (0..self.len()).map(|row| {
            std::array::from_fn(|column| self.0.get(column).map_or("", |text| text.value(row)))
        })
    }
}

/// Starts a read-only transaction, and returns the version that it holds.
pub async fn hold_version(client: &Client) -> Result<u64> {
    client.batch_execute("BEGIN READ ONLY").await?;
    let table = Table::read(client, "SELECT current_version()").await?;
    let [version] = table
        .rows()
        .next()
        .context("current_version() returned no row")?;
    Ok(version.parse()?)
}

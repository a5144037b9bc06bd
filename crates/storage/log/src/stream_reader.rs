//! A [`Reader`] made from a stream. The stream keeps half-done work between calls, which makes it cancel-safe.

use async_trait::async_trait;
use futures::{
    Stream, StreamExt,
    stream::{BoxStream, Fuse},
};

use crate::{Entry, LogError, Reader};

pub struct StreamReader {
    entries: Fuse<BoxStream<'static, Result<Entry, LogError>>>,
    failure: Option<LogError>,
}

impl StreamReader {
    /// `entries` must never end. It is not polled again after an error.
    pub fn boxed(
        entries: impl Stream<Item = Result<Entry, LogError>> + Send + 'static,
    ) -> Box<dyn Reader> {
        Box::new(Self {
            entries: entries.boxed().fuse(),
            failure: None,
        })
    }
}

#[async_trait]
impl Reader for StreamReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        loop {
            if let Some(failure) = &self.failure {
                return Err(failure.clone());
            }
            match self.entries.select_next_some().await {
                Ok(entry) => return Ok(entry),
                Err(error) => self.failure = Some(error),
            }
        }
    }
}

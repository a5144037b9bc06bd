//! Takes lines and runs of bytes from a body that goes on for as long as its sender likes.
//!
//! Once it has lost its place in the body, it gives nothing more.

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use futures::StreamExt;
use skewproof_serve::Account;

use crate::Rejection;

const MAX_LINE_BYTES: usize = 4096;

/// A body that is read a portion at a time.
pub struct Portions {
    /// `None` once it has ended, broken or been abandoned.
    chunks: Option<BodyDataStream>,
    /// What has arrived and not been taken.
    rest: Bytes,
    /// Shared by the portions that have arrived whole, none of which can be evicted.
    pub(super) account: Option<Account>,
}

impl Portions {
    pub fn new(body: Body) -> Self {
        Self {
            chunks: Some(body.into_data_stream()),
            rest: Bytes::new(),
            account: None,
        }
    }

    /// Waits for another byte, or for the end.
    pub async fn has_more(&mut self) -> bool {
        while self.rest.is_empty()
            && let Some(chunks) = &mut self.chunks
        {
            match chunks.next().await {
                Some(Ok(chunk)) => self.rest = chunk,
                _ => self.chunks = None,
            }
        }
        !self.rest.is_empty()
    }

    /// How many bytes can be taken without waiting.
    pub fn arrived(&self) -> usize {
        self.rest.len()
    }

    /// Gives up the rest of the body, for this reason.
    pub fn abandon(&mut self, why: Rejection) -> Rejection {
        (self.chunks, self.rest) = (None, Bytes::new());
        why
    }

    /// At least one byte, and at most `most`.
    pub async fn some(&mut self, most: usize) -> Result<Bytes, Rejection> {
        match self.has_more().await {
            true => Ok(self.rest.split_to(most.min(self.rest.len()))),
            false => Err(super::cut_short()),
        }
    }

    /// The next line, with its end.
    pub async fn line(&mut self) -> Result<Vec<u8>, Rejection> {
        let mut line = Vec::new();
        while line.last() != Some(&b'\n') {
            let room = MAX_LINE_BYTES - line.len();
            if room == 0 {
                let error =
                    format!("expected a line of at most {MAX_LINE_BYTES} bytes before a batch");
                return Err(self.abandon(Rejection::invalid(error)));
            }
            self.has_more().await;
            let end = self.rest.iter().take(room).position(|it| *it == b'\n');
            line.extend_from_slice(&self.some(end.map_or(room, |end| end + 1)).await?);
        }
        Ok(line)
    }
}

//! Reads request bodies within a budget of memory that they share.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Rejection;

/// The largest body of one request.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// The total size of the bodies in memory. A body counts from its first byte until its request is
/// answered.
const MAX_HELD_BYTES: usize = 512 << 20;
/// The most memory that is reserved for a body just because its `Content-Length` says so.
const MAX_RESERVED_BYTES: usize = 1 << 20;
/// A slow sender may hold its share of the budget for this long.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Bodies {
    room: Arc<Semaphore>,
}

/// A body, which counts against the budget until it is dropped.
pub struct Held {
    pub bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl Bodies {
    pub fn new() -> Self {
        Self {
            room: Arc::new(Semaphore::new(MAX_HELD_BYTES)),
        }
    }

    /// A refused body is still read to its end and thrown away, because most clients look at the
    /// answer only once they have sent everything, and would see a broken connection instead.
    pub async fn read(&self, expects_continue: bool, body: Body) -> Result<Held, Rejection> {
        let declared = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        if declared > MAX_BODY_BYTES && expects_continue {
            return Err(too_large());
        }
        let read = async {
            let mut chunks = body.into_data_stream();
            let held = self.collect(&mut chunks, declared).await;
            while held.is_err() && matches!(chunks.next().await, Some(Ok(_))) {}
            held
        };
        tokio::time::timeout(BODY_TIMEOUT, read)
            .await
            .unwrap_or_else(|_| {
                Err(Rejection::new(
                    StatusCode::SERVICE_UNAVAILABLE,
                    "the body took too long to arrive",
                ))
            })
    }

    async fn collect(
        &self,
        chunks: &mut axum::body::BodyDataStream,
        declared: usize,
    ) -> Result<Held, Rejection> {
        if declared > MAX_BODY_BYTES {
            return Err(too_large());
        }
        let mut room = self.reserve(0)?;
        let mut bytes = Vec::with_capacity(declared.min(MAX_RESERVED_BYTES));
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk
                .map_err(|_| Rejection::invalid("expected a whole body, but it was cut short"))?;
            if bytes.len() + chunk.len() > MAX_BODY_BYTES {
                return Err(too_large());
            }
            room.merge(self.reserve(chunk.len())?);
            bytes.extend_from_slice(&chunk);
        }
        Ok(Held {
            bytes: bytes.into(),
            _room: room,
        })
    }

    fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        let room = self.room.clone().try_acquire_many_owned(bytes as u32);
        room.map_err(|_| {
            Rejection::new(
                StatusCode::TOO_MANY_REQUESTS,
                "the gateway holds too many requests",
            )
        })
    }
}

fn too_large() -> Rejection {
    Rejection::too_large("body", MAX_BODY_BYTES)
}

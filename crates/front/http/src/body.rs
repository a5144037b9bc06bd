//! Reads request bodies within a budget of memory that they share, and that no user can keep from others.

mod portions;

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use futures::StreamExt;
use skewproof_gateway::Client;
use skewproof_query::SqlError;
use skewproof_serve::{Claim, FairPool};

pub use self::portions::Portions;
use crate::Rejection;

/// The largest body of one request.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// The total size of the bodies in memory. A body counts from its first byte until its request is
/// answered.
const MAX_HELD_BYTES: usize = 640 << 20;
/// The part of that which one user must leave to others.
const LEFT_TO_OTHERS_BYTES: usize = 128 << 20;
/// The most memory that is reserved for a body just because its `Content-Length` says so.
const MAX_RESERVED_BYTES: usize = 1 << 20;
/// A slow sender may hold its share of the budget for this long.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Bodies {
    room: Arc<FairPool>,
}

/// A body, which counts against the budget until it is dropped.
pub struct Held {
    pub bytes: Bytes,
    pub room: Claim,
}

impl Bodies {
    pub fn new(client: &Client) -> Self {
        let limit = &client.pools().limit;
        Self {
            room: limit.pool("bodies of requests", MAX_HELD_BYTES, LEFT_TO_OTHERS_BYTES),
        }
    }

    /// A refused body is still read to its end and thrown away, because most clients look at the
    /// answer only once they have sent everything, and would see a broken connection instead.
    pub async fn read(
        &self,
        user: &str,
        expects_continue: bool,
        body: Body,
    ) -> Result<Held, Rejection> {
        let declared = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        if declared > MAX_BODY_BYTES && expects_continue {
            return Err(too_large());
        }
        let read = async {
            let mut chunks = body.into_data_stream();
            let account = self.room.account(user);
            let held = tokio::select! {
                biased;
                held = Self::collect(account.claim(), &mut chunks, declared) => held,
                error = account.evicted() => Err(no_room(error)),
            };
            while held.is_err() && matches!(chunks.next().await, Some(Ok(_))) {}
            held
        };
        tokio::time::timeout(BODY_TIMEOUT, read)
            .await
            .unwrap_or_else(|_| Err(too_slow()))
    }

    /// The next `length` bytes of a body that goes on. If they are refused, they are passed over.
    pub async fn read_portion(
        &self,
        user: &str,
        portions: &mut Portions,
        length: usize,
    ) -> Result<Held, Rejection> {
        if length > MAX_BODY_BYTES {
            return Err(portions.abandon(too_large()));
        }
        let mut left = length;
        if portions.arrived() >= length {
            let shared = (portions.account).get_or_insert_with(|| self.room.account(user));
            let held = Self::collect_portion(shared.claim(), portions, &mut left).await;
            return held.inspect_err(|_| portions.account = None);
        }
        let account = self.room.account(user);
        let read = async {
            let held = tokio::select! {
                biased;
                held = Self::collect_portion(account.claim(), portions, &mut left) => held,
                error = account.evicted() => Err(no_room(error)),
            };
            while left > 0 {
                left -= portions.some(left).await?.len();
            }
            held
        };
        let held = Box::pin(tokio::time::timeout(BODY_TIMEOUT, read)).await;
        held.unwrap_or_else(|_| Err(portions.abandon(too_slow())))
    }

    async fn collect_portion(
        mut room: Claim,
        portions: &mut Portions,
        left: &mut usize,
    ) -> Result<Held, Rejection> {
        let mut bytes = Vec::with_capacity(MAX_RESERVED_BYTES.min(*left));
        while *left > 0 {
            let chunk = portions.some(*left).await?;
            *left -= chunk.len();
            room.set(bytes.len() + chunk.len()).map_err(no_room)?;
            bytes.extend_from_slice(&chunk);
        }
        Held::new(bytes, room)
    }

    async fn collect(
        mut room: Claim,
        chunks: &mut axum::body::BodyDataStream,
        declared: usize,
    ) -> Result<Held, Rejection> {
        if declared > MAX_BODY_BYTES {
            return Err(too_large());
        }
        let mut bytes = Vec::with_capacity(declared.min(MAX_RESERVED_BYTES));
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|_| cut_short())?;
            if bytes.len() + chunk.len() > MAX_BODY_BYTES {
                return Err(too_large());
            }
            room.set(bytes.len() + chunk.len()).map_err(no_room)?;
            bytes.extend_from_slice(&chunk);
        }
        Held::new(bytes, room)
    }
}

impl Held {
    fn new(bytes: Vec<u8>, room: Claim) -> Result<Self, Rejection> {
        room.account().protect().map_err(no_room)?;
        Ok(Self {
            bytes: bytes.into(),
            room,
        })
    }
}

pub fn no_room(error: SqlError) -> Rejection {
    let error = format!("the gateway holds too many requests: {}", error.message);
    Rejection::new(StatusCode::TOO_MANY_REQUESTS, error)
}

fn cut_short() -> Rejection {
    Rejection::invalid("expected a whole body, but it was cut short")
}

fn too_slow() -> Rejection {
    Rejection::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "the body took too long to arrive",
    )
}

fn too_large() -> Rejection {
    Rejection::too_large("body", MAX_BODY_BYTES)
}

//! Applies the gateway's limits on connections to HTTP.
//!
//! A connection is a stranger until its first request with a user's token, or where security is off,
//! until its first request. A stranger that is expelled fails its next read.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::http::{HeaderMap, StatusCode};
use axum::serve;
use futures::future::{BoxFuture, FutureExt};
use skewproof_security::{Connection, Listener, Place, Users};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Rejection, guard};

/// Counts a request's connection as its user's, if it has one and is still a stranger.
pub fn admit(place: &Place, users: Option<&Users>, headers: &HeaderMap) -> Result<(), Rejection> {
    if place.is_admitted() {
        return Ok(());
    }
    let Ok(user) = (users.map(|users| guard::identify(users, headers))).transpose() else {
        return Ok(());
    };
    (place.admit(user.as_deref()))
        .map_err(|refusal| Rejection::new(StatusCode::TOO_MANY_REQUESTS, refusal))
}

/// Gives axum the connections that have passed any TLS handshake.
pub struct AxumListener(pub Listener);

/// A connection with its place within the limits.
pub struct Limited {
    pub place: Arc<Place>,
    connection: Connection,
    /// `None` once it has been expelled.
    expulsion: Option<BoxFuture<'static, ()>>,
}

impl serve::Listener for AxumListener {
    type Io = Limited;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Limited, SocketAddr) {
        let accepted = self.0.accept().await;
        let place = Arc::new(accepted.place);
        let limited = Limited {
            place: place.clone(),
            connection: accepted.connection,
            expulsion: Some(async move { place.expelled().await }.boxed()),
        };
        (limited, accepted.peer)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.address()
    }
}

impl Limited {
    /// Fails if the connection has been expelled, and otherwise has the task woken when it is.
    fn check(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        if self.place.is_admitted() {
            return Ok(());
        }
        (self.expulsion).take_if(|expulsion| expulsion.poll_unpin(context).is_ready());
        match self.expulsion {
            Some(_) => Ok(()),
            None => Err(io::ErrorKind::TimedOut.into()),
        }
    }
}

impl AsyncRead for Limited {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check(context)?;
        Pin::new(&mut self.connection).poll_read(context, buffer)
    }
}

impl AsyncWrite for Limited {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.check(context)?;
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check(context)?;
        Pin::new(&mut self.connection).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.connection.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}

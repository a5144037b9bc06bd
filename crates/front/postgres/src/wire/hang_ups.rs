//! Asks the kernel whether a client has closed its connection.
//!
//! Reading would not tell: the end may lie behind unread messages, and the runtime hears of it only when it
//! next polls, which after a pause of the process may be after a commit has gone on.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use skewproof_net::lock;
use skewproof_security::Connection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A connection that other tasks can ask about. They do not keep it open.
pub(super) struct Watched(Arc<Mutex<Connection>>);

impl Watched {
    pub fn new(connection: Connection) -> Self {
        Self(Arc::new(Mutex::new(connection)))
    }

    /// A function that says whether either side has closed the connection, even by half.
    pub fn watch(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let connection = Arc::downgrade(&self.0);
        move || (connection.upgrade()).is_none_or(|it| has_ended(&lock(&it)).unwrap_or(true))
    }
}

fn has_ended(connection: &Connection) -> io::Result<bool> {
    // An error or a reset is reported unasked.
    let mut asked = [PollFd::new(connection.socket()?, PollFlags::RDHUP)];
    let ready = rustix::io::retry_on_intr(|| poll(&mut asked, Some(&Timespec::default())))?;
    Ok(ready > 0)
}

impl AsyncRead for Watched {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock(&self.0)).poll_read(context, buffer)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *lock(&self.0)).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock(&self.0)).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *lock(&self.0)).poll_shutdown(context)
    }
}

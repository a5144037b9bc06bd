//! Asks the kernel whether a client has closed its connection.
//!
//! Reading would not tell: the end may lie behind unread messages, and the runtime hears of it only when it
//! next polls, which after a pause of the process may be after a commit has gone on.
//!
//! Behind a long pipeline the end has not even left the client's machine. But that machine answers any byte for a
//! closed connection with a reset. So while bytes are unread, a commit first *sounds* its client: the session
//! sends a message that changes nothing, and the commit leaves time for the reset.

use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use skewproof_gateway::Caller;
use skewproof_net::lock;
use skewproof_security::Connection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

/// A reset is awaited for two round trips, and this much more.
const RESET_SLACK: Duration = Duration::from_millis(2);
/// Other commits wait meanwhile, so neither half of a sounding may take longer.
const SOUNDING_LIMIT: Duration = Duration::from_millis(500);

/// Requests that a session send its client something, each to be answered once it has.
pub(super) type Soundings = mpsc::UnboundedReceiver<oneshot::Sender<()>>;

/// A connection that other tasks can ask about. They do not keep it open.
pub(super) struct Watched(Arc<Mutex<Connection>>);

impl Watched {
    pub fn new(connection: Connection) -> Self {
        Self(Arc::new(Mutex::new(connection)))
    }

    /// Its session must serve the soundings whenever it may commit.
    pub fn watch(&self) -> (impl Caller + use<>, Soundings) {
        let (session, soundings) = mpsc::unbounded_channel();
        let connection = Arc::downgrade(&self.0);
        let watch = Watch {
            connection,
            session,
        };
        (watch, soundings)
    }
}

struct Watch {
    connection: Weak<Mutex<Connection>>,
    session: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl Watch {
    /// `None` if the connection is gone.
    fn ask<T>(&self, question: impl Fn(&TcpStream) -> io::Result<T>) -> Option<T> {
        let connection = self.connection.upgrade()?;
        lock(&connection).socket().and_then(question).ok()
    }
}

impl Caller for Watch {
    /// Either side may have closed the connection, even by half.
    fn has_hung_up(&self) -> bool {
        self.ask(has_ended).unwrap_or(true)
    }

    fn sound(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let unread = self.ask(|it| Ok(rustix::io::ioctl_fionread(it)?));
            let (request, sent) = oneshot::channel();
            if unread > Some(0) && self.session.send(request).is_ok() {
                // A session that has given up its statement need not answer.
                let _ = timeout(SOUNDING_LIMIT, sent).await;
                let trip = self.ask(round_trip).unwrap_or_default();
                sleep(SOUNDING_LIMIT.min(2 * trip + RESET_SLACK)).await;
            }
        })
    }
}

/// The shortest that the kernel has seen. Its average includes acknowledgements that were put off, as no reset is.
#[allow(unsafe_code)]
fn round_trip(socket: &TcpStream) -> io::Result<Duration> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, and the kernel writes at most `length` bytes of it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, place) = (socket.as_raw_fd(), (&raw mut info).cast());
        let status = libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        (status, info)
    };
    match status {
        0 => Ok(Duration::from_micros(info.tcpi_min_rtt.into())),
        _ => Err(io::Error::last_os_error()),
    }
}

fn has_ended(socket: &TcpStream) -> io::Result<bool> {
    // An error or a reset is reported unasked.
    let mut asked = [PollFd::new(socket, PollFlags::RDHUP)];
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

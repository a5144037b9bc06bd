//! A TCP connection that may be encrypted. A plain one adds a branch to each call, and no copy.
//!
//! TLS holds back what is written, so writers must flush.

use std::io::{self, IoSlice, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls::ServerConnection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_util::either::Either::{self, Left, Right};

use crate::tls::NODE_NAME;
use crate::wire::{BlockingWire, Wire};
use crate::{Acceptor, NodeTls};

/// TLS over a socket, which is taken out while the connection is parked.
type Tls = Box<TlsStream<Wire>>;

/// An open connection.
pub struct Connection(Either<TcpStream, Tls>);

/// An idle connection that belongs to no runtime.
pub struct Parked {
    socket: std::net::TcpStream,
    tls: Option<Tls>,
    /// What was read from the socket, and not yet by TLS.
    ahead: Vec<u8>,
}

/// An accepted connection, for a thread of its own.
pub struct Blocking {
    /// Bytes written to it directly bypass TLS.
    pub socket: Arc<std::net::TcpStream>,
    tls: Option<(ServerConnection, BlockingWire)>,
}

impl Connection {
    pub(crate) fn plain(socket: TcpStream) -> Self {
        Self(Left(socket))
    }

    pub(crate) async fn accept(socket: TcpStream, tls: &Acceptor) -> io::Result<Self> {
        let stream = tls.accept(Wire::new(socket)).await?;
        Ok(Self(Right(Box::new(stream.into()))))
    }

    /// Takes over a socket that was just connected to a node.
    pub async fn to_node(socket: TcpStream, tls: Option<&NodeTls>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let Some(tls) = tls else {
            return Ok(Self::plain(socket));
        };
        let stream = tls.connector.connect(NODE_NAME, Wire::new(socket)).await?;
        Ok(Self(Right(Box::new(stream.into()))))
    }

    /// The socket beneath, for its options and its state.
    pub fn socket(&self) -> io::Result<&TcpStream> {
        match &self.0 {
            Left(socket) => Ok(socket),
            Right(tls) => tls.get_ref().0.socket(),
        }
    }

    /// Detaches the connection from its runtime, so that another runtime can resume it.
    pub fn park(self) -> io::Result<Parked> {
        let ((socket, ahead), tls) = match self.0 {
            Left(socket) => ((socket, Vec::new()), None),
            Right(mut tls) => (tls.get_mut().0.detach()?, Some(tls)),
        };
        let socket = socket.into_std()?;
        Ok(Parked { socket, tls, ahead })
    }

    /// Fails unless it came from a [`Listener`](crate::Listener).
    pub fn into_blocking(self) -> io::Result<Blocking> {
        let Parked { socket, tls, ahead } = self.park()?;
        socket.set_nonblocking(false)?;
        let tls = match tls.map(|tls| *tls) {
            None => None,
            Some(TlsStream::Server(stream)) => Some(stream.into_inner().1),
            Some(TlsStream::Client(_)) => return Err(io::ErrorKind::Unsupported.into()),
        };
        let socket = Arc::new(socket);
        let tls = tls.map(|tls| (tls, BlockingWire::new(socket.clone(), ahead)));
        Ok(Blocking { socket, tls })
    }
}

impl Parked {
    /// Whether the peer has neither written to it nor closed it.
    pub fn is_quiet(&self) -> bool {
        let peeked = self.socket.peek(&mut [0]);
        self.ahead.is_empty()
            && peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    /// Puts it on the current runtime.
    pub fn resume(self) -> io::Result<Connection> {
        let socket = TcpStream::from_std(self.socket)?;
        let Some(mut tls) = self.tls else {
            return Ok(Connection::plain(socket));
        };
        *tls.get_mut().0 = Wire::resume(socket, self.ahead);
        Ok(Connection(Right(tls)))
    }
}

impl Blocking {
    /// Whether bytes may go straight to the socket.
    pub fn is_plain(&self) -> bool {
        self.tls.is_none()
    }
}

impl Read for Blocking {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some((tls, wire)) => rustls::Stream::new(tls, wire).read(buffer),
            None => (&*self.socket).read(buffer),
        }
    }
}

impl Write for Blocking {
    /// Writes and flushes, so that TLS buffers nothing.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut socket = &*self.socket;
        let Some((tls, _)) = &mut self.tls else {
            return socket.write(bytes);
        };
        let taken = tls.writer().write(bytes)?;
        while tls.wants_write() {
            match tls.write_tls(&mut socket) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

//! The socket under TLS, read in larger pieces than the library asks for.
//!
//! rustls reads 4 KiB at a time, and a system call for each costs more than decrypting it.

use std::io::{self, IoSlice, Read, Write};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const AHEAD_BYTES: usize = 64 << 10;

/// It has a buffer only while a long message arrives, so an idle connection costs no more memory.
pub struct Wire {
    /// Absent while the connection is parked.
    socket: Option<TcpStream>,
    /// Whether the last read filled its buffer, so that more is probably waiting.
    is_busy: bool,
    ahead: Vec<u8>,
    /// How much of `ahead` has been handed on.
    taken: usize,
}

impl Wire {
    pub fn new(socket: TcpStream) -> Self {
        Self::resume(socket, Vec::new())
    }

    /// Undoes [`Self::detach`].
    pub fn resume(socket: TcpStream, ahead: Vec<u8>) -> Self {
        Self {
            socket: Some(socket),
            is_busy: false,
            ahead,
            taken: 0,
        }
    }

    pub fn socket(&self) -> io::Result<&TcpStream> {
        Ok(self.socket.as_ref().ok_or(io::ErrorKind::NotConnected)?)
    }

    /// Takes the socket out, with the bytes that were read ahead from it.
    pub fn detach(&mut self) -> io::Result<(TcpStream, Vec<u8>)> {
        let socket = self.socket.take().ok_or(io::ErrorKind::NotConnected)?;
        Ok((socket, self.ahead.split_off(self.taken)))
    }

    fn pinned(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        Ok(Pin::new(
            self.socket.as_mut().ok_or(io::ErrorKind::NotConnected)?,
        ))
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.ahead.is_empty() {
            if !std::mem::take(&mut self.is_busy) {
                ready!(self.pinned()?.poll_read(context, buffer))?;
                self.is_busy = buffer.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            let mut ahead = Vec::with_capacity(AHEAD_BYTES);
            let read = ready!(pin!(self.pinned()?.read_buf(&mut ahead)).poll(context))?;
            (self.ahead, self.is_busy) = (ahead, read == AHEAD_BYTES);
        }
        let end = self.ahead.len().min(self.taken + buffer.remaining());
        buffer.put_slice(&self.ahead[self.taken..end]);
        self.taken = end;
        if end == self.ahead.len() {
            (self.ahead, self.taken) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.pinned()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.pinned()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.pinned()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.pinned()?.poll_shutdown(context)
    }
}

/// The same for a thread that blocks. It keeps its buffer.
pub struct BlockingWire(io::BufReader<io::Chain<io::Cursor<Vec<u8>>, Shared>>);

struct Shared(Arc<std::net::TcpStream>);

impl Read for Shared {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.0).read(buffer)
    }
}

impl BlockingWire {
    /// Reads `ahead`, and then the socket.
    pub fn new(socket: Arc<std::net::TcpStream>, ahead: Vec<u8>) -> Self {
        let bytes = Read::chain(io::Cursor::new(ahead), Shared(socket));
        Self(io::BufReader::with_capacity(AHEAD_BYTES, bytes))
    }

    fn socket(&self) -> &std::net::TcpStream {
        &self.0.get_ref().get_ref().1.0
    }
}

impl Read for BlockingWire {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for BlockingWire {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

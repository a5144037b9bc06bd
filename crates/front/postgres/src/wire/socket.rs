//! A connection's bytes: framing on the way in, buffering on the way out.
//!
//! Only whole messages enter the output buffer, and a flush forgets only what it has written. So
//! a statement may be cancelled at any await and the client still sees well-formed messages.
//! Likewise nothing leaves the input buffer until a whole message is there.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::FutureExt;
use futures::future::OptionFuture;
use pgwire::messages::Message;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::startup::ParameterStatus;
use skewproof_query::{Column, SqlError, Value};
use skewproof_security::Acceptor;
use skewproof_serve::{Account, Claim};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::coop::unconstrained;

use super::Failure;
use super::expected::CHANGED_RESULT;
use super::hang_ups::Soundings;
use crate::ResultSet;

const GREETING_LIMIT_BYTES: usize = 10_000;
const MESSAGE_LIMIT_BYTES: usize = 16 << 20;
const FULL_BYTES: usize = 64 << 10;
/// pgwire refuses to encode a notice over 30,000 bytes, and messages may quote the client's input.
const REPORT_LIMIT_BYTES: usize = 8_000;

/// Plain TCP, or anything that wraps it.
pub(super) trait Transport: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Transport for T {}

pub(super) struct Socket {
    transport: Box<dyn Transport>,
    input: BytesMut,
    output: BytesMut,
    /// Is charged for large messages, once the client has logged in.
    pub account: Option<Account>,
    /// Counts the latest message, until the next is asked for.
    claim: Option<Claim>,
    /// Present once the client has logged in.
    pub soundings: Option<Soundings>,
}

impl Socket {
    pub fn new(transport: impl Transport + 'static) -> Self {
        Self {
            transport: Box::new(transport),
            input: BytesMut::new(),
            output: BytesMut::new(),
            account: None,
            claim: None,
            soundings: None,
        }
    }

    /// The body of a packet that has no tag, as a connection's first ones do not.
    pub async fn greeting(&mut self) -> io::Result<Bytes> {
        self.body(0, GREETING_LIMIT_BYTES).await
    }

    /// The next message's tag and body.
    pub async fn message(&mut self) -> io::Result<(u8, Bytes)> {
        self.tagged(MESSAGE_LIMIT_BYTES).await
    }

    /// Whether the next message is a Sync that has already arrived.
    pub fn is_sync_next(&self) -> bool {
        let after_flush = self.input.strip_prefix(b"H\0\0\0\x04");
        after_flush
            .unwrap_or(&self.input[..])
            .starts_with(b"S\0\0\0\x04")
    }

    /// The next message from a client that has not logged in, and may not take much memory.
    pub async fn short_message(&mut self) -> io::Result<(u8, Bytes)> {
        self.tagged(GREETING_LIMIT_BYTES).await
    }

    async fn tagged(&mut self, limit: usize) -> io::Result<(u8, Bytes)> {
        self.claim.take_if(|_| self.input.len() < FULL_BYTES);
        self.fill(1).await?;
        Ok((self.input[0], self.body(1, limit).await?))
    }

    /// The body of the packet whose length comes after `tag_bytes`.
    async fn body(&mut self, tag_bytes: usize, limit: usize) -> io::Result<Bytes> {
        let head = tag_bytes + 4;
        self.fill(head).await?;
        let length = ((&self.input[tag_bytes..]).get_u32() as usize).wrapping_sub(4);
        if let Err(reason) = self.admit(length, limit).await {
            self.report("FATAL", &reason);
            self.flush().await?;
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.fill(head + length).await?;
        self.input.advance(head);
        let body = self.input.split_to(length).freeze();
        if length > FULL_BYTES {
            // Otherwise the connection would keep so large a buffer for good.
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(body)
    }

    /// Waits until the gateway has room for a body of this length.
    async fn admit(&mut self, length: usize, limit: usize) -> Result<(), SqlError> {
        if length > limit {
            let reason = format!("a message may have at most {limit} bytes");
            return Err(SqlError::new("54000", reason));
        }
        self.claim.take_if(|claim| claim.bytes() != length);
        if let (Some(account), None) = (&self.account, &self.claim)
            && length > FULL_BYTES
        {
            self.claim = Some(account.wait_for(length).await?);
            self.input
                .reserve((length + FULL_BYTES).saturating_sub(self.input.len()));
        }
        Ok(())
    }

    /// Hands over what counts the latest message, if that was a large one.
    pub fn take_claim(&mut self) -> Option<Claim> {
        self.claim.take()
    }

    async fn fill(&mut self, length: usize) -> io::Result<()> {
        while self.input.len() < length {
            self.input.reserve(4096);
            if self.transport.read_buf(&mut self.input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Ends when the client has gone. It keeps what the client sends meanwhile, and once that is
    /// more than a buffer's worth, it stops looking.
    pub async fn closed(&mut self) {
        if self.fill(FULL_BYTES).await.is_ok() {
            std::future::pending().await
        }
    }

    /// Sends the client something whenever a commit [asks for that](super::hang_ups). It never ends.
    pub async fn serve_soundings<T>(&mut self) -> T {
        while let Some(Some(request)) =
            OptionFuture::from(self.soundings.as_mut().map(Soundings::recv)).await
        {
            // The protocol allows this message at any time.
            self.send(ParameterStatus::new(
                "server_encoding".into(),
                "UTF8".into(),
            ));
            // If there is no room, the client has answers unread, and closing then resets by itself.
            let _ = unconstrained(self.flush()).now_or_never();
            let _ = request.send(());
        }
        std::future::pending().await
    }

    pub fn send(&mut self, message: impl Message) {
        let start = self.output.len();
        if let Err(error) = message.encode(&mut self.output) {
            self.output.truncate(start);
            self.report("ERROR", &SqlError::new("54000", error.to_string()));
        }
    }

    /// Sends a message whose body is written in place, which saves an allocation for each row.
    pub fn send_with(&mut self, tag: u8, write_body: impl FnOnce(&mut BytesMut)) {
        put_message(tag, &mut self.output, write_body);
    }

    /// Sends a message for each row in `wanted`, which must start at the first that is unsent. Returns
    /// how many there were, and whether more are left.
    pub async fn send_rows(
        &mut self,
        tag: u8,
        table: &mut ResultSet,
        wanted: Range<usize>,
        write_body: impl Fn(&[Value], &[Column], &mut BytesMut),
    ) -> Result<(usize, bool), Failure> {
        let mut count = 0;
        let Some(flow) = &mut table.flow else {
            for row in &table.rows[wanted.start..wanted.end.min(table.rows.len())] {
                self.send_with(tag, |out| write_body(row, &table.columns, out));
                self.flush_if_full().await?;
                count += 1;
            }
            return Ok((count, wanted.end < table.rows.len()));
        };
        while flow.has_row().await? {
            if count == wanted.len() {
                return Ok((count, true));
            }
            while count < wanted.len()
                && !self.is_full()
                && let Some(row) = flow.take_row()
            {
                self.send_with(tag, |out| write_body(row, &table.columns, out));
                count += 1;
            }
            self.flush_if_full().await?;
            tokio::task::yield_now().await;
        }
        Ok((count, false))
    }

    /// Sends whole messages that [`put_message`] made.
    pub fn send_messages(&mut self, messages: &[u8]) {
        self.output.put_slice(messages);
    }

    /// Sends the one-byte answer to a request for encryption.
    pub fn decline_encryption(&mut self) {
        self.output.put_u8(b'N');
    }

    /// Agrees to a request for TLS, and shakes hands.
    pub async fn encrypt(mut self, tls: &Acceptor) -> io::Result<Self> {
        // Anyone on the way could have put these bytes behind the request.
        if !self.input.is_empty() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.output.put_u8(b'S');
        self.flush().await?;
        Ok(Self::new(tls.accept(self.transport).await?))
    }

    /// Sends an error, or a notice if `severity` is `WARNING`.
    pub fn report(&mut self, severity: &str, error: &SqlError) {
        let message = &error.message[..error.message.floor_char_boundary(REPORT_LIMIT_BYTES)];
        let mut fields = vec![
            (b'S', severity.to_owned()),
            (b'V', severity.to_owned()),
            (b'C', error.code.clone()),
            (b'M', message.replace('\0', " ")),
        ];
        // Drivers prepare a statement again only if the error names this routine of PostgreSQL's.
        if message == CHANGED_RESULT {
            fields.push((b'R', "RevalidateCachedQuery".into()));
        }
        match severity {
            "WARNING" => self.send(NoticeResponse::new(fields)),
            _ => self.send(ErrorResponse::new(fields)),
        }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.transport.write_all_buf(&mut self.output).await?;
        self.transport.flush().await
    }

    pub fn is_full(&self) -> bool {
        self.output.len() >= FULL_BYTES
    }

    /// Bounds the buffer: a client that does not read stops its own statement and nothing else.
    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.is_full() {
            self.flush().await?;
        }
        Ok(())
    }
}

pub(super) fn put_message(tag: u8, out: &mut BytesMut, write_body: impl FnOnce(&mut BytesMut)) {
    out.put_u8(tag);
    let start = out.len();
    out.put_u32(0);
    write_body(out);
    let length = (out.len() - start) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

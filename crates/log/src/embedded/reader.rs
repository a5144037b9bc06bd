//! Follows one partition of the embedded log across reconnections.
//!
//! Every record is checked here, so damage on the disk or the network is never passed on. On each
//! reconnection the server's link at our offset must be the one that we last saw: that catches a
//! log which was cut back, even if it has since grown again. Read-ahead is the socket's buffers.

use async_trait::async_trait;
use futures::{
    StreamExt,
    stream::{BoxStream, Fuse},
};
use skewproof_security::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

use super::{
    client::{RECONNECT_PAUSE, Server, dial, patiently, receive},
    format::{HEADER_BYTES, Header},
    wire::{self, Reply, Request},
};
use crate::{Entry, LogError, Partition, Reader};

pub struct Follower {
    server: Server,
    identity: u64,
    partition: Partition,
    offset: u64,
    /// Of the record before `offset`. Unknown until the first connection.
    link: Option<u32>,
    feed: Option<Feed>,
}

struct Feed {
    socket: BufReader<Connection>,
    link: u32,
    /// How many records come before the next reply.
    announced: u64,
}

impl Follower {
    pub fn new(server: &Server, identity: u64, partition: Partition, offset: u64) -> Self {
        Self {
            server: server.clone(),
            identity,
            partition,
            offset,
            link: None,
            feed: None,
        }
    }

    /// The stream keeps a half-read entry between calls, which makes the reader cancel-safe.
    pub fn into_reader(self) -> Box<dyn Reader> {
        let entries = futures::stream::unfold(self, async |mut follower| {
            Some((follower.next().await, follower))
        });
        Box::new(Entries {
            entries: entries.boxed().fuse(),
            failure: None,
        })
    }

    async fn next(&mut self) -> Result<Entry, LogError> {
        loop {
            match self.try_next().await {
                Err(LogError::Unavailable(reason)) => {
                    tracing::debug!(partition = %self.partition, reason, "reconnecting to the log");
                    tokio::time::sleep(RECONNECT_PAUSE).await;
                }
                result => return result,
            }
        }
    }

    async fn try_next(&mut self) -> Result<Entry, LogError> {
        let mut feed = match self.feed.take() {
            Some(feed) => feed,
            None => patiently(&self.server.address, self.connect()).await?,
        };
        self.link = Some(feed.link);
        let header = loop {
            if let Some(header) =
                patiently(&self.server.address, self.read_header(&mut feed)).await?
            {
                break header;
            }
        };
        let length = header.length as usize;
        let mut entry = Vec::with_capacity(length);
        while entry.len() < length {
            let mut rest = (&mut feed.socket).take((length - entry.len()) as u64);
            if patiently(&self.server.address, async {
                Ok(rest.read_buf(&mut entry).await?)
            })
            .await?
                == 0
            {
                return Err(LogError::Unavailable("the connection closed".into()));
            }
        }
        if !header.covers(&entry) {
            return Err(self.damaged());
        }
        let offset = self.offset;
        feed.link = header.link;
        (self.offset, self.link, self.feed) = (offset + 1, Some(header.link), Some(feed));
        let bytes = entry.into();
        Ok(Entry { offset, bytes })
    }

    async fn connect(&self) -> Result<Feed, LogError> {
        let (mut socket, label) = dial(&self.server).await?;
        if label.identity != self.identity {
            return Err(self.missing("another log has replaced the one being read"));
        }
        let (partition, from) = (self.partition, self.offset);
        let request = wire::encode(&Request::Follow { partition, from })?;
        socket.write_all(&request).await?;
        socket.flush().await?;
        match receive(&mut socket).await? {
            Reply::Following { link } if self.link.is_none_or(|ours| ours == link) => Ok(Feed {
                socket: BufReader::new(socket),
                link,
                announced: 0,
            }),
            Reply::Following { .. } => {
                Err(self.missing("the log was shortened, and its earlier entries now differ"))
            }
            other => Err(other.into_error()),
        }
    }

    /// The next record's header, or `None` after a reply.
    async fn read_header(&self, feed: &mut Feed) -> Result<Option<Header>, LogError> {
        if feed.announced == 0 {
            match receive(&mut feed.socket).await? {
                Reply::Records(count) => feed.announced = count,
                other => return Err(other.into_error()),
            }
            return Ok(None);
        }
        feed.announced -= 1;
        let mut bytes = [0; HEADER_BYTES];
        feed.socket.read_exact(&mut bytes).await?;
        let header = Header::decode(feed.link, &bytes).ok_or_else(|| self.damaged())?;
        Ok(Some(header))
    }

    fn missing(&self, reason: &str) -> LogError {
        LogError::Missing {
            partition: self.partition,
            offset: self.offset,
            reason: reason.into(),
        }
    }

    fn damaged(&self) -> LogError {
        let (offset, partition) = (self.offset, self.partition);
        LogError::Corrupt(format!("entry {offset} of {partition} fails its checksum"))
    }
}

struct Entries {
    entries: Fuse<BoxStream<'static, Result<Entry, LogError>>>,
    failure: Option<LogError>,
}

#[async_trait]
impl Reader for Entries {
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

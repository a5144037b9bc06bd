//! Reads one partition of the embedded log, reconnecting when necessary.
//!
//! Every record's checksum is verified here, so damage from the disk or the network is never passed
//! on. A record that fails is read again over a new connection, and only one that keeps failing is
//! taken to be damaged on the disk.
//!
//! After a reconnection, the server's link (its running checksum) at the reader's offset must equal
//! the one that the reader last saw. That detects a log that was truncated, even if it has since
//! grown again. The only read-ahead is in the socket's buffers.

use std::sync::Arc;

use skewproof_security::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

use super::{
    client::{RECONNECT_PAUSE, Server, dial, receive, with_timeout},
    format::{HEADER_BYTES, Header},
    wire::{self, Reply, Request},
};
use crate::{
    Damage, Entry, LogError, Partition, Reader, damage::DamageList, stream_reader::StreamReader,
};

/// How many more times a record is read after it has failed its checksum.
const REREADS: u32 = 3;

pub struct PartitionFollower {
    server: Server,
    identity: u64,
    partition: Partition,
    offset: u64,
    /// The link of the record before `offset`. It is unknown until the first connection.
    link: Option<u32>,
    feed: Option<Subscription>,
}

struct Subscription {
    socket: BufReader<Connection>,
    link: u32,
    /// How many records come before the next reply.
    announced: u64,
}

impl PartitionFollower {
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

    /// A reader that notes any damage that it meets.
    pub fn into_reader(self, damage: Arc<DamageList>) -> Box<dyn Reader> {
        let entries = futures::stream::unfold((self, damage), async |(mut follower, damage)| {
            let entry = follower.next().await;
            if let Err(LogError::Corrupt(_)) = entry {
                damage.note(Damage {
                    broker: None,
                    partition: follower.partition,
                    has_good_copy: false,
                    offset: follower.offset,
                });
            }
            Some((entry, (follower, damage)))
        });
        StreamReader::boxed(entries)
    }

    pub async fn next(&mut self) -> Result<Entry, LogError> {
        let mut rereads = 0;
        loop {
            match self.try_next().await {
                Err(LogError::Corrupt(reason)) if rereads < REREADS => {
                    tracing::warn!("reading again, in case the network is at fault: {reason}");
                    rereads += 1;
                }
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
            None => with_timeout(&self.server.address, self.connect()).await?,
        };
        self.link = Some(feed.link);
        let header = loop {
            if let Some(header) =
                with_timeout(&self.server.address, self.read_header(&mut feed)).await?
            {
                break header;
            }
        };
        let length = header.length as usize;
        let mut entry = Vec::with_capacity(length);
        while entry.len() < length {
            let mut rest = (&mut feed.socket).take((length - entry.len()) as u64);
            if with_timeout(&self.server.address, async {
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

    async fn connect(&self) -> Result<Subscription, LogError> {
        let (mut socket, label) = dial(&self.server).await?;
        if label.identity != self.identity {
            return Err(self.missing("another log has replaced the one being read"));
        }
        let (partition, from) = (self.partition, self.offset);
        let request = wire::encode(&Request::Follow { partition, from })?;
        socket.write_all(&request).await?;
        socket.flush().await?;
        match receive(&mut socket).await? {
            Reply::Following { link } if self.link.is_none_or(|ours| ours == link) => {
                Ok(Subscription {
                    socket: BufReader::new(socket),
                    link,
                    announced: 0,
                })
            }
            Reply::Following { .. } => {
                Err(self.missing("the log was shortened, and its earlier entries now differ"))
            }
            other => Err(other.into_error()),
        }
    }

    /// The next record's header, or `None` after a reply.
    async fn read_header(&self, feed: &mut Subscription) -> Result<Option<Header>, LogError> {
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

//! A stream that reads a Kafka topic, and the two relations that come with it.
//!
//! Stream `s` sets bad records aside in stream `s_rejects`, and view `s_rejected` shows them. The
//! three are dropped together. A table `t` that reads a topic has the same two, and also the table
//! `t#origins`, in which its copier records the message that each row came from.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Spelling, Stream};

/// The name of a table's origins is its own, and then this.
pub const ORIGINS_SUFFIX: &str = "#origins";

/// The Kafka topic whose records a stream copies.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Topic {
    /// Its name in Kafka.
    pub name: String,
    /// `HOST:PORT,...`, or `None` for the brokers that gateways were told of.
    pub brokers: Option<String>,
    /// The id of the stream that takes its bad records. That stream's columns are the partition,
    /// the offset, the time written, the error and the record.
    pub rejects: u64,
    /// For a table, what its messages are. With `None`, each message is told by its fields.
    pub format: Option<ChangeFormat>,
    /// What else is declared about its messages.
    #[serde(default)]
    pub spelling: Spelling,
    /// How often those declarations or its columns have been altered. Each time, the topic is read again.
    #[serde(default)]
    pub rereads: u16,
    /// What `rereads` became when the declarations were last altered.
    #[serde(default)]
    pub redeclared: u16,
    /// Whether its table has recorded origins from its start. Those of stored format 26 have not.
    #[serde(default)]
    pub has_all_origins: bool,
    /// How its values are encoded.
    #[serde(default)]
    pub encoding: TopicEncoding,
    /// The URL of the registry that has their schemas, or `None` for the one that gateways were told of.
    #[serde(default)]
    pub registry: Option<String>,
    /// Its first messages to copy.
    #[serde(default)]
    pub start: TopicStart,
}

/// How a topic's values are encoded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TopicEncoding {
    /// With or without a registry's prefix.
    #[default]
    Json,
    /// After a registry's prefix.
    Avro,
    /// After a registry's prefix, and the place of the message's type in its schema.
    Protobuf,
}

/// Where copying starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TopicStart {
    /// At all that the topic holds.
    #[default]
    Earliest,
    /// At its end. A gateway turns this into [`Self::Marked`] before it logs the definition.
    Latest,
    /// At these offsets, by partition, while the topic has the id whose halves these are.
    Offsets([u64; 2], Vec<u64>),
    /// The same, each with a timestamp that is later than those of all the messages before it.
    Ends([u64; 2], Vec<(u64, u64)>),
    /// The same, with the first and last message of each leader epoch, by partition and offset.
    Marked([u64; 2], Vec<(u64, u64)>, Vec<Mark>),
}

/// A message from before a stream began, which shows later whether its partition has been rewritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// Its partition.
    pub partition: i32,
    /// Its offset.
    pub offset: u64,
    /// The epoch of the leader that wrote it.
    pub epoch: i32,
    /// The checksum of its timestamp, key and value.
    pub checksum: u32,
}

/// How a topic's messages change a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ChangeFormat {
    /// Each is one of Debezium's change events.
    Debezium,
    /// Each is a row of either kind below, or a tombstone.
    Upsert,
    /// Each is a row that Debezium has taken out of its event, or a tombstone.
    Flattened,
    /// Each is a row in ordinary JSON, or a tombstone.
    Plain,
}

impl Topic {
    /// The id of the view that shows the bad records.
    pub fn rejected(&self) -> u64 {
        self.rejects + 1
    }
}

impl Stream {
    /// Whether it is the stream of a table that reads a topic.
    pub fn follows_topic(&self) -> bool {
        self.table.is_some() && self.topic.is_some()
    }
}

impl Catalog {
    /// The origins of a table that reads a topic. One of stored format 26 has none until a gateway adds them.
    pub fn origins_of(&self, table: &Stream) -> Option<&Arc<Stream>> {
        let name = (table.follows_topic()).then(|| format!("{}{ORIGINS_SUFFIX}", table.name))?;
        self.stream(&name)
    }

    /// The table whose origins `stream` holds, if it holds any.
    pub fn table_of_origins(&self, stream: &Stream) -> Option<&Arc<Stream>> {
        let table = self.stream(stream.name.strip_suffix(ORIGINS_SUFFIX)?);
        table.filter(|it| it.follows_topic())
    }

    /// The streams that users see listed.
    pub fn listed_streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        (self.streams()).filter(|it| self.table_of_origins(it).is_none())
    }
}

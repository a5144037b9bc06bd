//! Whose sequence numbers a request uses.
//!
//! Each kind of sender is a variant of its own, and a client chooses only the `name` of a
//! [`Producer::Client`]. So no name that a client makes up can reach the numbers of another user,
//! of a Kafka topic, or of `INSERT`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hash::Seed;

use crate::{Guard, TopicNote, TopicPlace};

/// The user that every client is where security is off.
pub const DEFAULT_USER: &str = "skewproof";

/// Gateways share this many counters of unnumbered records, whatever names they have over the years.
const UNNUMBERED_SLOTS: u64 = 64;

/// One series of sequence numbers within a stream.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Producer {
    /// A client that numbers its own records.
    Client {
        /// The user whose token it showed.
        user: Arc<str>,
        /// The name that it gave itself.
        name: Arc<str>,
    },
    /// A partition of a Kafka topic, whose numbers are [`TopicPlace`]s.
    Topic {
        /// The id that Kafka gave the topic.
        id: u128,
        /// The partition's index.
        partition: i32,
    },
    /// Records that come without numbers, from `INSERT` or over HTTP. The duplicate filter numbers
    /// them in the order of the log, so they leave no gaps and cost it one counter.
    Unnumbered {
        /// Spreads different gateways' records over the input partitions.
        slot: u8,
    },
    /// A note about the [`Self::Topic`] of this id and partition. Users do not see it.
    TopicNote(u128, i32, Arc<TopicNote>),
    /// Unnumbered records that enter only on a condition. They are placed and counted as [`Self::ALL`].
    Guarded(Guard),
}

impl Producer {
    /// Stands for all the producers of a stream whose records must share one partition, when that
    /// partition is chosen.
    pub const ALL: Self = Self::Unnumbered { slot: u8::MAX };

    /// The producer of the unnumbered records that pass through this gateway.
    pub fn unnumbered(gateway: &str) -> Self {
        let slot = Seed::default().hash(0, gateway.as_bytes()) % UNNUMBERED_SLOTS;
        Self::Unnumbered { slot: slot as u8 }
    }

    /// Whether its records are numbered by the duplicate filter, and not by their sender.
    pub fn is_unnumbered(&self) -> bool {
        matches!(self, Self::Unnumbered { .. } | Self::Guarded(_))
    }

    /// The producer under which its records are counted.
    pub(crate) fn counted_as(&self) -> Self {
        match self {
            Self::Guarded(_) => Self::ALL,
            other => other.clone(),
        }
    }

    /// The user that it belongs to. The engine's own producers have none.
    pub fn user(&self) -> Option<&Arc<str>> {
        match self {
            Self::Client { user, .. } => Some(user),
            Self::Topic { .. }
            | Self::Unnumbered { .. }
            | Self::TopicNote(..)
            | Self::Guarded(_) => None,
        }
    }

    /// Its name for display. Only the name and the user together identify it.
    pub fn name(&self) -> Arc<str> {
        match self {
            Self::Client { name, .. } => name.clone(),
            Self::Topic { id, partition } => format!("kafka-{id:032x}-{partition}").into(),
            Self::Unnumbered { slot } => format!("unnumbered-{slot}").into(),
            Self::Guarded(_) => Self::ALL.name(),
            Self::TopicNote(id, partition, note) => {
                format!("kafka-{id:032x}-{partition}-{note:?}").into()
            }
        }
    }

    /// One of its numbers as users know it. For a topic, that is the offset.
    pub fn shown(&self, number: u64) -> u64 {
        match self {
            Self::Topic { .. } => TopicPlace::from_number(number).offset(),
            Self::Client { .. }
            | Self::Unnumbered { .. }
            | Self::TopicNote(..)
            | Self::Guarded(_) => number,
        }
    }

    /// About how much room it takes in an entry.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Client { user, name } => user.len() + name.len(),
            Self::Guarded(Guard::Stage(stage)) => {
                size_of::<Self>() + stage.keys.as_deref().map_or(0, size_of_val)
            }
            Self::Guarded(Guard::Claim(claim, ..)) => {
                size_of::<Self>() + claim.keys.as_deref().map_or(0, size_of_val)
            }
            Self::Topic { .. } | Self::Unnumbered { .. } | Self::Guarded(_) => size_of::<Self>(),
            Self::TopicNote(..) => size_of::<Self>() + size_of::<TopicNote>(),
        }
    }

    fn hash(&self, seed: &Seed, stream: u64) -> u64 {
        let identity = match self {
            Self::Client { user, name } => [b"c", user.as_bytes(), b"\0", name.as_bytes()].concat(),
            Self::Topic { id, partition } | Self::TopicNote(id, partition, _) => {
                [&b"t"[..], &id.to_le_bytes(), &partition.to_le_bytes()].concat()
            }
            Self::Unnumbered { slot } => vec![b'u', *slot],
            Self::Guarded(_) => return Self::ALL.hash(seed, stream),
        };
        // The first argument selects one of many independent hash functions. Fingerprints use the
        // low numbers and must stay secret. Users see this hash, so it uses the high numbers.
        seed.hash(!stream, &identity)
    }
}

/// The client of this name, on a cluster where security is off.
impl From<&str> for Producer {
    fn from(name: &str) -> Self {
        Self::Client {
            user: DEFAULT_USER.into(),
            name: name.into(),
        }
    }
}

/// The partition that holds a producer's records for a stream. Saved logs depend on this hash.
pub fn partition_of(seed: &Seed, stream: u64, producer: &Producer, partitions: u32) -> u32 {
    ((u128::from(producer.hash(seed, stream)) * u128::from(partitions)) >> 64) as u32
}

/// Where a producer falls among the partitions, which each take one range of these numbers. It
/// tells nothing of the seed, or of where another producer falls.
pub fn affinity_of(seed: &Seed, stream: u64, producer: &Producer) -> u16 {
    (producer.hash(seed, stream) >> 48) as u16
}

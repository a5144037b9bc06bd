//! The names of a log's parts.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::LogError;

/// One of the two uses of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// The catalog, cuts and plans: small entries that everything waits for. One partition.
    Control,
    /// Producers' records.
    Input,
}

impl Topic {
    /// Every topic.
    pub const ALL: [Topic; 2] = [Topic::Control, Topic::Input];
}

impl fmt::Display for Topic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Topic::Control => "control",
            Topic::Input => "input",
        })
    }
}

/// One ordered sequence of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition {
    /// What it holds.
    pub topic: Topic,
    /// Counts from 0 within the topic.
    pub index: u32,
}

impl Partition {
    /// The control topic's only partition.
    pub const CONTROL: Partition = Partition {
        topic: Topic::Control,
        index: 0,
    };

    /// A partition of the input topic.
    pub const fn input(index: u32) -> Self {
        let topic = Topic::Input;
        Self { topic, index }
    }

    pub(crate) fn unknown(self) -> LogError {
        LogError::Misconfigured(format!("there is no partition {self}"))
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.topic, self.index)
    }
}

/// How many partitions each topic has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitions {
    /// The number of partitions of [`Topic::Input`].
    pub input: u32,
}

impl Partitions {
    /// Fails if these are an existing log's, and the operator has `asked` for another number.
    pub fn confirm(self, asked: Option<u32>) -> Result<(), LogError> {
        let input = self.input;
        asked
            .filter(|asked| *asked != input)
            .map_or(Ok(()), |asked| {
                Err(LogError::Misconfigured(format!(
                    "it was made with {input} input partitions, which can never change: leave out \
                 --input-partitions {asked}, or start a new cluster"
                )))
            })
    }

    /// The count for one topic.
    pub fn of(self, topic: Topic) -> u32 {
        match topic {
            Topic::Control => 1,
            Topic::Input => self.input,
        }
    }

    pub(crate) fn check(self, partition: Partition) -> Result<(), LogError> {
        let exists = partition.index < self.of(partition.topic);
        exists.then_some(()).ok_or_else(|| partition.unknown())
    }

    /// Every partition, in order.
    pub fn all(self) -> impl Iterator<Item = Partition> {
        Topic::ALL
            .into_iter()
            .flat_map(move |topic| (0..self.of(topic)).map(move |index| Partition { topic, index }))
    }
}

//! What the log remembers about a partition of a Kafka topic, besides which of its messages it holds.
//!
//! Each note is a producer of its own, in the same input partition as the messages. So a note is
//! saved in one entry with the messages that it describes, and outlives that entry as progress does.
//! A note that holds a value *skips* all the numbers below that value. Its `next_sequence` is then
//! the largest value that was ever saved, in whatever order the copiers' entries land.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Producer, Progress};

/// Messages that one leader of a partition wrote one after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The leader's epoch.
    pub epoch: i32,
    /// Zero, unless other messages had been copied under the same epoch, as they may have been
    /// before the brokers were restored from a backup.
    pub generation: u32,
}

impl Span {
    /// Each reading of a table's topic has its own block of this many generations.
    pub const GENERATIONS_OF_A_READING: u32 = 1 << 16;
}

/// The first message that was copied from a [`Span`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct FirstMessage {
    /// Its offset.
    pub offset: u64,
    /// The checksum of its timestamp, key and value.
    pub checksum: u32,
    /// The span has no message below this offset.
    pub floor: u64,
    /// Whether the messages below `floor` have the same epoch, and belong to an earlier generation.
    pub is_fork: bool,
}

/// The kinds of note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TopicNote {
    /// The next offset to copy. Its value is a [`crate::TopicPlace`] that has, in place of an
    /// epoch, the number of times that this offset has gone back.
    Position,
    /// Numbers the rows of the rejects that stand for no message, as `Position` is numbered.
    Notices,
    /// Numbers the messages of one generation after the first, as [`Producer::Topic`] does the first's.
    Generation(u32),
    /// Its value means nothing.
    First(Span, FirstMessage),
    /// The offset of the span's last copied message, above some bits of its checksum.
    Last(Span),
    /// The latest timestamp among the span's copied messages.
    Latest(Span),
    /// The highest version that a table whose version column is an LSN has given to a message.
    HighestVersion,
    /// Numbers the records of the span's messages that have several, by the offset and then the index.
    /// In a table's origins, it numbers a message's second record as the message is numbered.
    Several(Span),
    /// For the reading that starts with this generation, the timestamp below which it applies no change a
    /// second time, and whether a key may have moved since. The `connectors` crate packs them.
    Floor(u32),
    /// A table has copied all that the partition had at this time, in seconds since 1970.
    CopiedAt,
    /// Gives the span's numbers to the history that has this message, before any is used. The duplicate
    /// filter keeps only the first claim of each span. Its value means nothing.
    Claim(Span, FirstMessage),
    /// The offset after the last message that a table rejected without knowing its key.
    Unkeyed,
    /// When a table first applied a deletion, in seconds before [`crate::SEQUENCE_LIMIT`] seconds after 1970.
    FirstDeletion,
    /// One more than the latest timestamp among the deletions that a table has applied.
    LatestDeletion,
    /// The topic has been seen to be compacted. Its value means nothing.
    WasCompacted,
    /// When Debezium's latest snapshot began, in milliseconds since 1970.
    SnapshotBegan,
    /// When the latest that has ended did so.
    SnapshotEnded,
    /// No snapshot that began by this time is to be compared with the table.
    SnapshotsSettled,
    /// An event has come from the source table whose names have this checksum. Its value means nothing.
    SourceTable(u32),
    /// The `Position` after the last hole that may hide a table's deletion.
    Hole,
    /// The last `Hole` for which the table has been compared with its topic.
    HoleSettled,
    /// Debezium has sent a change that was made after the snapshot which began at this time.
    SnapshotFollowed,
}

impl Producer {
    /// If it is a [`TopicNote::Claim`], the one that sorts first among all possible claims of its span.
    pub(crate) fn least_rival(&self) -> Option<Self> {
        let Self::TopicNote(id, partition, note) = self else {
            return None;
        };
        let TopicNote::Claim(span, _) = **note else {
            return None;
        };
        let least = TopicNote::Claim(span, FirstMessage::default());
        Some(Self::TopicNote(*id, *partition, least.into()))
    }

    /// If it is a note about a span, the producer of its reading's first generation. A later reading *closes*
    /// that one by taking all of that producer's numbers. The duplicate filter then drops its notes along with
    /// its messages, so the notes go on saying what was really kept.
    pub(crate) fn first_of_reading(&self) -> Option<Self> {
        use TopicNote::{Claim, First, Generation, Last, Latest, Several};
        let &Self::TopicNote(id, partition, ref note) = self else {
            return None;
        };
        let (First(span, _) | Claim(span, _) | Last(span) | Latest(span) | Several(span)) = **note
        else {
            return None;
        };
        let first = span.generation - span.generation % Span::GENERATIONS_OF_A_READING;
        Some(match first {
            0 => Self::Topic { id, partition },
            _ => Self::TopicNote(id, partition, Generation(first).into()),
        })
    }
}

/// Presents all the notes and generations of a partition as the one producer that users know.
#[derive(Default)]
pub struct TopicSummaries(BTreeMap<(u64, Producer), Summary>);

#[derive(Default)]
struct Summary {
    position: Option<u64>,
    /// Stands in for the position in a stream of rejects, which has none.
    highest: u64,
    /// By generation.
    duplicates: BTreeMap<u32, u64>,
}

impl TopicSummaries {
    /// Takes in the producers that have changed, and returns them as users see them.
    pub fn update(&mut self, changed: Vec<Progress>) -> Vec<Progress> {
        let (mut shown, mut partitions) = (Vec::new(), BTreeMap::new());
        for progress in changed {
            let (id, partition, note) = match progress.producer {
                Producer::Topic { id, partition } => (id, partition, TopicNote::Generation(0)),
                Producer::TopicNote(id, partition, ref note) => (id, partition, **note),
                Producer::Client { .. } | Producer::Unnumbered { .. } | Producer::Guarded(_) => {
                    shown.push(progress);
                    continue;
                }
            };
            let key = (progress.stream, Producer::Topic { id, partition });
            let summary = self.0.entry(key.clone()).or_default();
            match note {
                TopicNote::Position => summary.position = Some(progress.next_sequence),
                TopicNote::Generation(generation) => {
                    let end = progress.beyond.last().map(|range| range.end);
                    summary.highest = summary.highest.max(end.unwrap_or(progress.next_sequence));
                    summary.duplicates.insert(generation, progress.duplicates);
                }
                _ => continue,
            }
            let next_sequence = summary.position.unwrap_or(summary.highest);
            partitions.insert(key, (next_sequence, summary.duplicates.values().sum()));
        }
        for ((stream, producer), (next_sequence, duplicates)) in partitions {
            shown.push(Progress {
                stream,
                producer,
                next_sequence,
                beyond: Vec::new(),
                duplicates,
            });
        }
        shown
    }
}

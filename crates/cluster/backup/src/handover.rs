//! Moves producers to their new partitions, when a restore adds some.
//!
//! A producer's repeats are found only within its partition. So its new one first gets requests without
//! records, which skip every number that the producer has used.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use skewproof_checkpoint::Store;
use skewproof_control::{ControlState, EmptyPartition, Position};
use skewproof_follower::{
    Archive, InputReader, PartitionState, home_of, placed_as, retain_residents,
};
use skewproof_input::{Progress, Records, SEQUENCE_LIMIT, pack};
use skewproof_log::{Log, Partition};

/// So many fit in the smallest entry that a log may allow, whatever their producers' names.
const REQUESTS_IN_AN_ENTRY: usize = 256;

/// Gives `state` so many `partitions`. Its input is in `log` already, and its blobs are in `store`.
pub async fn widen(
    state: &mut ControlState,
    partitions: u32,
    log: &Arc<dyn Log>,
    store: &Store,
) -> Result<()> {
    let mut moved = vec![Vec::new(); partitions as usize];
    for old in 0..state.input_partitions().unwrap_or(0) {
        for used in producers_in(state, old, log, store).await? {
            let stream = state.catalog.streams().find(|it| it.id == used.stream);
            let stream = stream.filter(|it| !placed_as(it, &used.producer).is_unnumbered());
            let home = stream.map_or(old, |it| home_of(state, it, &used.producer, partitions));
            if home != old {
                moved[home as usize].push(used);
            }
        }
    }
    let mut ends = Vec::new();
    for (index, producers) in (0..).zip(moved) {
        let entries = entries_that_skip(producers)?;
        ends.push(append_once(&**log, index, state.newest_position(index), entries).await?);
    }
    let empty = EmptyPartition {
        state: store
            .put(state.head(), rand::random(), PartitionState::default())
            .await?,
        archive: store
            .put(state.head(), rand::random(), Archive::default())
            .await?,
    };
    state.widen(ends, empty);
    Ok(())
}

/// The entries that give a partition's duplicate filter the numbers of these producers.
fn entries_that_skip(producers: Vec<Progress>) -> Result<Vec<Bytes>> {
    let mut skips = Vec::new();
    for used in producers {
        let ranges = std::iter::once(0..used.next_sequence).chain(used.beyond);
        skips.extend(ranges.map(|numbers| Records {
            sequence: numbers.end,
            skipped: numbers.end - numbers.start,
            ..Records::none(used.stream, used.producer.clone())
        }));
    }
    // Taking all of its numbers closes a topic's reading, whose notes are dropped from then on.
    skips.sort_by_key(|it| it.sequence == SEQUENCE_LIMIT);
    let entries = skips.chunks(REQUESTS_IN_AN_ENTRY).map(pack);
    Ok(entries.collect::<Result<_, _>>()?)
}

/// The producers whose home a partition is, at the backup's version.
async fn producers_in(
    state: &ControlState,
    index: u32,
    log: &Arc<dyn Log>,
    store: &Store,
) -> Result<Vec<Progress>> {
    let origin = state.retention.origin.as_ref();
    let newest = state
        .checkpoints
        .all()
        .last()
        .filter(|it| Some(it.version) >= state.retention.origin_version());
    let mut partition = match newest
        .map(|it| &it.partitions)
        .or(origin.map(|it| &it.partitions))
    {
        Some(saved) => store
            .get(saved[index as usize])
            .await
            .context("reading the producers' numbers")?,
        None => PartitionState::default(),
    };
    let (mut reader, end) = (
        InputReader::new(log.clone(), index, &partition),
        state.newest_position(index),
    );
    while partition.position.offset < end.offset {
        partition.admit(reader.next(|| end.offset).await?)?;
    }
    let mut producers = partition.seen.producers();
    retain_residents(&mut producers, state, index, u64::MAX);
    Ok(producers)
}

/// Puts `entries` after the prefix `start`, and returns their end. A restore that was killed may have
/// put some there already.
async fn append_once(
    log: &dyn Log,
    index: u32,
    start: Position,
    mut entries: Vec<Bytes>,
) -> Result<Position> {
    let (partition, end) = (
        Partition::input(index),
        entries.iter().fold(start, |end, it| end.after(it)),
    );
    let present = (log.bounds(partition).await?.end - start.offset) as usize;
    let mut reader = log.read(partition, start.offset).await?;
    for at in 0..present {
        ensure!(
            entries.get(at) == Some(&reader.next().await?.bytes),
            "the new log's {partition} holds other entries than the backup. Restore into an empty log"
        );
    }
    log.append_all(
        partition,
        start.offset + present as u64,
        entries.split_off(present),
    )
    .await?;
    Ok(end)
}

#[cfg(test)]
mod tests {
    use skewproof_input::{Producer, Seen, Span, TopicNote};

    use super::*;

    #[test]
    fn a_closed_reading_of_a_topic_moves_with_its_notes() {
        let (id, partition, epoch, generation) = (5, 0, 0, 0);
        let last = TopicNote::Last(Span { epoch, generation });
        let used = |producer, next_sequence| Progress {
            stream: 1,
            producer,
            next_sequence,
            beyond: Vec::new(),
            duplicates: 0,
        };
        let producers = vec![
            used(Producer::Topic { id, partition }, SEQUENCE_LIMIT),
            used(Producer::TopicNote(id, partition, last.into()), 70),
        ];
        let mut seen = Seen::default();
        for entry in entries_that_skip(producers.clone()).unwrap() {
            seen.admit(entry).unwrap();
        }
        assert_eq!(seen.producers(), producers);
    }
}

//! Says which input partition takes a producer's records, and is therefore its *home*.

use skewproof_control::{ControlState, Version};
use skewproof_input::{Producer, Progress, partition_of};
use skewproof_query::{Stream, Table};

/// The producer whose partition takes these records. An ordered table has one partition for all.
pub fn placed_as<'a>(stream: &Stream, producer: &'a Producer) -> &'a Producer {
    static ALL: Producer = Producer::ALL;
    match stream.table.as_ref().is_some_and(Table::is_ordered) {
        true => &ALL,
        false => producer,
    }
}

/// The home of `producer` among so many `partitions`. Records that are numbered by their place in a
/// partition keep the home that they had when their stream was created.
pub fn home_of(state: &ControlState, stream: &Stream, producer: &Producer, partitions: u32) -> u32 {
    // A row and its origin are saved in one entry.
    let stream = state
        .catalog
        .table_of_origins(stream)
        .map_or(stream, |it| it);
    let producer = placed_as(stream, producer);
    let first = state
        .widenings
        .iter()
        .find(|it| stream.id <= it.last_stream && producer.is_unnumbered());
    let partitions = first.map_or(partitions, |it| it.partitions);
    partition_of(&state.catalog.seed(), stream.id, producer, partitions)
}

/// Removes from a partition's `producers` those that have gone to another by `version`.
pub fn retain_residents(
    producers: &mut Vec<Progress>,
    state: &ControlState,
    partition: u32,
    version: Version,
) {
    if state.widenings.is_empty() {
        return;
    }
    let next = state.widenings.iter().find(|it| version <= it.version);
    let partitions = next
        .map(|it| it.partitions)
        .or(state.input_partitions())
        .unwrap_or(1);
    producers.retain(|it| {
        let stream = state
            .catalog
            .streams()
            .find(|stream| stream.id == it.stream);
        stream.is_some_and(|stream| home_of(state, stream, &it.producer, partitions) == partition)
    });
}

//! Asks Kafka where a partition starts and ends.
//!
//! librdkafka's own call for that sends two requests at once. If only the second succeeds, it can
//! report the end as the start too, which would mean that every entry has been deleted. So each
//! offset is asked for in a call of its own. The `rdkafka` crate wraps that call only for consumers.

#![allow(unsafe_code)]

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use rdkafka::{
    ClientContext, Offset, TopicPartitionList,
    bindings::rd_kafka_offsets_for_times,
    client::Client,
    error::{IsError, KafkaError, KafkaResult, RDKafkaErrorCode},
};

/// The offsets that a partition of any Kafka topic holds. This blocks for up to `time_limit`.
pub fn offsets_held(
    client: &Client<impl ClientContext>,
    topic: &str,
    partition: i32,
    time_limit: Duration,
) -> KafkaResult<Range<u64>> {
    let started = Instant::now();
    let ask = |which| {
        let mut list = TopicPartitionList::new();
        list.add_partition_offset(topic, partition, which)?;
        let left = time_limit.saturating_sub(started.elapsed());
        let millis = left.as_millis().try_into().unwrap_or(i32::MAX);
        // SAFETY: the client and the list outlive the call, which keeps no pointer to the list.
        let code = unsafe { rd_kafka_offsets_for_times(client.native_ptr(), list.ptr(), millis) };
        if code.is_error() {
            return Err(KafkaError::MetadataFetch(code.into()));
        }
        let found = list.find_partition(topic, partition).ok_or_else(nonsense)?;
        found.error()?;
        match found.offset() {
            Offset::Offset(offset) => u64::try_from(offset).map_err(|_| nonsense()),
            _ => Err(nonsense()),
        }
    };
    let (start, end) = (ask(Offset::Beginning)?, ask(Offset::End)?);
    // The answers may come from different leaders.
    (start <= end).then_some(start..end).ok_or_else(nonsense)
}

fn nonsense() -> KafkaError {
    KafkaError::MetadataFetch(RDKafkaErrorCode::OffsetNotAvailable)
}

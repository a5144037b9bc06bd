//! Asks Kafka for a topic's id, which tells it from an earlier topic of the same name, and for a
//! message's leader epoch, which tells it from an earlier message at the same offset.
//!
//! The `rdkafka` crate wraps neither, so they come through the C interface.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rdkafka::bindings as c;
use rdkafka::client::{Client, ClientContext};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::message::BorrowedMessage;

#[derive(Clone)]
pub struct Description {
    /// Zero on brokers before 2.8.
    pub id: u128,
    pub partitions: i32,
    /// The partitions that have no leader, and so cannot be read.
    pub leaderless: BTreeSet<i32>,
}

/// What the brokers said about the topic instead of describing it.
#[derive(Debug)]
pub struct TopicError(pub RDKafkaErrorCode);

impl fmt::Display for TopicError {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            RDKafkaErrorCode::UnknownTopicOrPartition => out.write_str("the topic does not exist"),
            other => other.fmt(out),
        }
    }
}

/// An object of librdkafka's, and the function that frees it.
struct Owned<T>(*mut T, unsafe extern "C" fn(*mut T));

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        if !self.0.is_null() {
            // SAFETY: this is the object's only owner, and it was paired with its own destructor.
            unsafe { (self.1)(self.0) }
        }
    }
}

/// The epoch of the leader that took the message, or -1 if the brokers do not say.
pub fn leader_epoch(message: &BorrowedMessage) -> i32 {
    // SAFETY: the message is alive, and came from a consumer.
    unsafe { c::rd_kafka_message_leader_epoch(message.ptr()) }
}

/// Whether the message has a header of this name. The crate's own way to list them panics at a name
/// that is not UTF-8.
pub fn has_header(message: &BorrowedMessage, name: &CStr) -> bool {
    let (mut headers, mut value, mut size) = (std::ptr::null_mut(), std::ptr::null(), 0);
    let ok = c::rd_kafka_resp_err_t::RD_KAFKA_RESP_ERR_NO_ERROR;
    // SAFETY: the message is alive and owns the headers, which are used only if there are any.
    unsafe {
        c::rd_kafka_message_headers(message.ptr(), &mut headers) == ok
            && c::rd_kafka_header_get_last(headers, name.as_ptr(), &mut value, &mut size) == ok
    }
}

pub fn describe(
    client: &Client<impl ClientContext>,
    topic: &str,
    time_limit: Duration,
) -> Result<Description> {
    let name = CString::new(topic)?;
    let (client, millis) = (client.native_ptr(), time_limit.as_millis().try_into()?);
    let mut complaint = [0; 256];
    // SAFETY: the client and the name outlive the block, and the request copies its arguments.
    // Locals are dropped in reverse, so the event is freed before its queue.
    unsafe {
        let queue = Owned(c::rd_kafka_queue_new(client), c::rd_kafka_queue_destroy);
        let topics = Owned(
            c::rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1),
            c::rd_kafka_TopicCollection_destroy,
        );
        let options = Owned(
            c::rd_kafka_AdminOptions_new(client, c::rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_ANY),
            c::rd_kafka_AdminOptions_destroy,
        );
        let (text, room) = (complaint.as_mut_ptr(), complaint.len());
        c::rd_kafka_AdminOptions_set_request_timeout(options.0, millis, text, room);
        c::rd_kafka_DescribeTopics(client, topics.0, options.0, queue.0);
        // The request always ends with an event, if only that it timed out.
        let event = Owned(
            c::rd_kafka_queue_poll(queue.0, -1),
            c::rd_kafka_event_destroy,
        );
        read(&event)
    }
}

fn read(event: &Owned<c::rd_kafka_event_t>) -> Result<Description> {
    ensure!(!event.0.is_null(), "the brokers did not answer");
    // SAFETY: every pointer leads into the event, and those that may be null are checked.
    unsafe {
        if c::rd_kafka_event_error(event.0) != c::rd_kafka_resp_err_t::RD_KAFKA_RESP_ERR_NO_ERROR {
            let reason = CStr::from_ptr(c::rd_kafka_event_error_string(event.0));
            bail!(
                "the brokers cannot be reached ({})",
                reason.to_string_lossy()
            );
        }
        let result = c::rd_kafka_event_DescribeTopics_result(event.0);
        ensure!(!result.is_null(), "the answer is to another question");
        let mut count = 0;
        let topics = c::rd_kafka_DescribeTopics_result_topics(result, &raw mut count);
        ensure!(count == 1, "the answer describes {count} topics");
        let error = c::rd_kafka_TopicDescription_error(*topics);
        if !error.is_null() {
            bail!(TopicError(c::rd_kafka_error_code(error).into()));
        }
        let partitions = c::rd_kafka_TopicDescription_partitions(*topics, &raw mut count);
        let leaderless = (0..count)
            .map(|at| *partitions.add(at))
            .filter(|it| c::rd_kafka_TopicPartitionInfo_leader(*it).is_null())
            .map(|it| c::rd_kafka_TopicPartitionInfo_partition(it));
        let id = c::rd_kafka_TopicDescription_topic_id(*topics);
        let high = c::rd_kafka_Uuid_most_significant_bits(id).cast_unsigned();
        let low = c::rd_kafka_Uuid_least_significant_bits(id).cast_unsigned();
        Ok(Description {
            id: u128::from(high) << 64 | u128::from(low),
            partitions: count.try_into()?,
            leaderless: leaderless.collect(),
        })
    }
}

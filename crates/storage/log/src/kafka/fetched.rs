//! Two things that librdkafka knows about what it has fetched. The `rdkafka` crate does not give
//! the first, and panics at a header whose name is damaged.

#![allow(unsafe_code)]

use std::{
    ffi::{CStr, CString},
    ptr,
};

use rdkafka::{
    bindings as c,
    consumer::{BaseConsumer, Consumer},
    error::{IsError, RDKafkaErrorCode},
    message::BorrowedMessage,
};

/// Where a partition ended, according to the answer to the consumer's latest fetch.
pub fn last_known_end(consumer: &BaseConsumer, topic: &str, partition: u32) -> Option<u64> {
    let (topic, client) = (CString::new(topic).ok()?, consumer.client().native_ptr());
    let (partition, mut start, mut end) = (partition.try_into().ok()?, 0, 0);
    // SAFETY: the client, the name and both numbers outlive the call, which keeps no pointer.
    let code = unsafe {
        c::rd_kafka_get_watermark_offsets(
            client,
            topic.as_ptr(),
            partition,
            &raw mut start,
            &raw mut end,
        )
    };
    end.try_into().ok().filter(|_| !code.is_error())
}

/// The value of a message's header, if it has that one. Fails if its headers cannot be parsed.
pub fn header<'a>(
    message: &'a BorrowedMessage,
    name: &CStr,
) -> Result<Option<&'a [u8]>, RDKafkaErrorCode> {
    let (mut headers, mut value, mut bytes) = (ptr::null_mut(), ptr::null(), 0);
    // SAFETY: the headers and their values belong to the message, and are used only if they were found.
    unsafe {
        match c::rd_kafka_message_headers(message.ptr(), &raw mut headers).into() {
            RDKafkaErrorCode::NoError => {}
            RDKafkaErrorCode::NoEnt => return Ok(None),
            error => return Err(error),
        }
        let code =
            c::rd_kafka_header_get_last(headers, name.as_ptr(), &raw mut value, &raw mut bytes);
        let is_found = !code.is_error() && !value.is_null();
        Ok(is_found.then(|| std::slice::from_raw_parts(value.cast(), bytes)))
    }
}

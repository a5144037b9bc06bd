//! Counts the connections that a consumer has lost.
//!
//! A consumer reconnects by itself, and reads on from its old offset, which may by then be in another
//! history. Its library tells of that only in its log, whose lines come in order with the messages.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rdkafka::client::{ClientContext, DefaultClientContext};
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, ConsumerContext};

pub type TopicConsumer = BaseConsumer<Breaks>;

#[derive(Default)]
pub struct Breaks(AtomicU64);

impl Breaks {
    /// A connection that the other end closes is logged at this level.
    pub const LOG_LEVEL: RDKafkaLogLevel = RDKafkaLogLevel::Info;

    pub fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl ClientContext for Breaks {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, line: &str) {
        if facility == "FAIL" {
            self.0.fetch_add(1, Relaxed);
        }
        DefaultClientContext.log(level, facility, line);
    }
}

impl ConsumerContext for Breaks {}

//! The clients' settings: those that the promises need, and those that make failover quick. See docs/operating/kafka.md.

use rdkafka::ClientConfig;

use crate::{Brokers, REQUEST_TIMEOUT, Topic};

/// More than a message and its batch add to an entry.
pub const FRAMING_BYTES: usize = 4 << 10;
/// How long a broker may hold a fetch for which it has nothing.
const FETCH_WAIT_MS: u32 = 100;

pub fn client(brokers: &Brokers) -> ClientConfig {
    super::keep_openssl_at_exit();
    let mut config = ClientConfig::new();
    config
        .set("bootstrap.servers", &brokers.addresses)
        .set("client.id", "skewproof")
        .set("allow.auto.create.topics", "false")
        .set("enable.metrics.push", "false")
        .set("socket.nagle.disable", "true")
        .set("socket.timeout.ms", "1000")
        .set("socket.connection.setup.timeout.ms", "1000")
        .set("topic.metadata.refresh.interval.ms", "500")
        .set("metadata.max.age.ms", "60000")
        .set("retry.backoff.ms", "20")
        .set("retry.backoff.max.ms", "100")
        .set("reconnect.backoff.ms", "20")
        .set("reconnect.backoff.max.ms", "200");
    config.extend(brokers.settings.iter().cloned());
    config
}

/// How long a broker may be silent before another is tried. Larger entries get longer.
fn timeout_ms(topic: Topic) -> u32 {
    match topic {
        Topic::Control => 1000,
        Topic::Input => 2000,
    }
}

pub fn producer(brokers: &Brokers, topic: Topic, message_bytes: usize) -> ClientConfig {
    let mut config = client(brokers);
    config
        .set("acks", "all")
        .set("enable.idempotence", "true")
        .set("linger.ms", "0")
        // A broker serves requests one by one, each with its own fsync. With one request in flight,
        // the entries that wait share the next one. With more, the client can take a refused entry for
        // saved (see journal/bug-inferred-acknowledgement.md).
        .set("max.in.flight", "1")
        .set(
            "batch.size",
            (message_bytes - FRAMING_BYTES).min(4 << 20).to_string(),
        )
        .set("message.max.bytes", message_bytes.to_string())
        .set("queue.buffering.max.kbytes", (256 << 10).to_string())
        .set(
            "message.timeout.ms",
            REQUEST_TIMEOUT.as_millis().to_string(),
        )
        .set("request.timeout.ms", timeout_ms(topic).to_string())
        .set("socket.timeout.ms", timeout_ms(topic).to_string());
    config
}

/// What every consumer starts from. Any request may queue behind a fetch that the broker holds, and
/// librdkafka warns unless a second is left after that.
pub fn any_consumer(brokers: &Brokers, topic: Topic) -> ClientConfig {
    let timeout_ms = timeout_ms(topic).max(FETCH_WAIT_MS + 1000);
    let mut config = client(brokers);
    config
        .set("fetch.wait.max.ms", FETCH_WAIT_MS.to_string())
        .set("socket.timeout.ms", timeout_ms.to_string());
    config
}

pub fn consumer(brokers: &Brokers, topic: Topic) -> ClientConfig {
    let mut config = any_consumer(brokers, topic);
    config
        // The client insists on a group's name, but never joins it or commits to it.
        .set("group.id", "skewproof")
        .set("enable.auto.commit", "false")
        .set("enable.auto.offset.store", "false")
        .set("auto.offset.reset", "error")
        .set("isolation.level", "read_uncommitted")
        // After a batch that fails this check, librdkafka parses on from the wrong place, and can abort the
        // process. Each entry has a checksum of its own as its key.
        .set("check.crcs", "false")
        .set("fetch.error.backoff.ms", "20")
        .set("fetch.queue.backoff.ms", "5")
        .set("max.partition.fetch.bytes", (4 << 20).to_string())
        .set("fetch.max.bytes", (16 << 20).to_string())
        .set("queued.max.messages.kbytes", (16 << 10).to_string());
    config
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_held_fetch_leaves_a_second_for_the_next_request() {
        let brokers = Brokers::new("localhost:9092".into(), None).unwrap();
        for topic in Topic::ALL {
            let config = consumer(&brokers, topic);
            let ms = |name| config.get(name).unwrap().parse::<u32>().unwrap();
            assert!(ms("fetch.wait.max.ms") + 1000 <= ms("socket.timeout.ms"));
        }
    }
}

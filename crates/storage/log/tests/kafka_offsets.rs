//! Asking where a partition starts and ends, of a mock broker that fails the first request.

#![cfg(feature = "kafka")]
#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

use std::time::Duration;

use rdkafka::{
    ClientConfig,
    mocking::MockCluster,
    producer::{BaseProducer, BaseRecord, Producer},
    types::{RDKafkaApiKey, RDKafkaRespErr},
};
use skewproof_log::offsets_held;

const LIMIT: Duration = Duration::from_secs(60);

#[test]
fn a_failed_request_never_makes_a_partition_seem_trimmed() {
    let broker = MockCluster::new(1).unwrap();
    broker.create_topic("t", 1, 1).unwrap();
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", broker.bootstrap_servers());
    config.set("enable.idempotence", "true");
    config.set("socket.nagle.disable", "true");
    let producer: BaseProducer = config.create().unwrap();
    for _ in 0..5 {
        let record = BaseRecord::<(), _>::to("t").payload("entry");
        producer.send(record).unwrap();
    }
    producer.flush(LIMIT).unwrap();

    let ask = || offsets_held(producer.client(), "t", 0, LIMIT);
    for _ in 0..50 {
        let error = RDKafkaRespErr::RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED;
        broker.request_errors(RDKafkaApiKey::ListOffsets, &[error]);
        let answer = ask();
        assert!(
            answer.clone().ok().is_none_or(|it| it == (0..5)),
            "{answer:?}"
        );
    }
    assert_eq!(ask().unwrap(), 0..5);
}

//! Finds out why brokers cannot be reached. A failed request says only that they could not, so a
//! wrong password or certificate would look like an outage.

use std::{sync::Mutex, time::Duration};

use rdkafka::{
    ClientContext,
    consumer::{BaseConsumer, Consumer, ConsumerContext},
    error::{KafkaError, RDKafkaErrorCode},
};
use tokio::time::Instant;

use super::settings;
use crate::{Brokers, Topic, lock};

const LISTENING_TIME: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Complaint(Mutex<Option<String>>);

impl ClientContext for Complaint {
    fn error(&self, error: KafkaError, reason: &str) {
        if let Some(RDKafkaErrorCode::Authentication | RDKafkaErrorCode::SSL) =
            error.rdkafka_error_code()
        {
            *lock(&self.0) = Some(reason.to_owned());
        }
    }
}

impl ConsumerContext for Complaint {}

/// What a new client has to say about TLS or SASL, if anything.
pub async fn about_security(brokers: &Brokers) -> Option<String> {
    let config = settings::any_consumer(brokers, Topic::Control);
    let listen = move || {
        let client: BaseConsumer<_> = config.create_with_context(Complaint::default()).ok()?;
        let end = Instant::now() + LISTENING_TIME;
        while Instant::now() < end && lock(&client.context().0).is_none() {
            client.poll(LISTENING_TIME / 10);
        }
        lock(&client.context().0).take()
    };
    tokio::task::spawn_blocking(listen).await.ok()?
}

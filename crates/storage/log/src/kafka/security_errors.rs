//! Finds out whether TLS or SASL is the reason that brokers cannot be reached. A failed request
//! does not say why it failed, so a wrong password or certificate would otherwise look like an
//! outage.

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
struct LastSecurityError(Mutex<Option<String>>);

impl ClientContext for LastSecurityError {
    fn error(&self, error: KafkaError, reason: &str) {
        if let Some(RDKafkaErrorCode::Authentication | RDKafkaErrorCode::SSL) =
            error.rdkafka_error_code()
        {
            *lock(&self.0) = Some(reason.to_owned());
        }
    }
}

impl ConsumerContext for LastSecurityError {}

/// Connects a new client, and returns any error that it reports about TLS or SASL.
pub async fn find(brokers: &Brokers) -> Option<String> {
    let config = settings::any_consumer(brokers, Topic::Control);
    let listen = move || {
        let client: BaseConsumer<_> = config
            .create_with_context(LastSecurityError::default())
            .ok()?;
        let end = Instant::now() + LISTENING_TIME;
        while Instant::now() < end && lock(&client.context().0).is_none() {
            client.poll(LISTENING_TIME / 10);
        }
        lock(&client.context().0).take()
    };
    tokio::task::spawn_blocking(listen).await.ok()?
}

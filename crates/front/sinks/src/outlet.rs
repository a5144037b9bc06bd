//! Hands changes to a webhook or a Kafka topic.

use std::collections::BTreeMap;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rdkafka::ClientConfig;
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use reqwest::header::CONTENT_TYPE;
use skewproof_log::Brokers;
use skewproof_net::lock;
use skewproof_query::{Destination, Sink, Topic};
use tokio::time::timeout;

use crate::journal::Change;

const TIME_LIMIT: Duration = Duration::from_secs(10);

/// The connections that all of a gateway's sinks share.
pub struct Outlets {
    default_brokers: Option<Brokers>,
    http: LazyLock<reqwest::Result<reqwest::Client>>,
    /// By the brokers that a sink names.
    producers: Mutex<BTreeMap<Option<String>, FutureProducer>>,
}

/// The members of a change's JSON object.
fn members(
    Change {
        sequence,
        version,
        diff,
        row,
    }: &Change,
) -> String {
    let (key, value) = row.as_deref().map_or(("gap", "true"), |row| ("row", row));
    format!("\"sequence\":{sequence},\"version\":{version},\"diff\":{diff},\"{key}\":{value}")
}

impl Outlets {
    pub fn new(default_brokers: Option<Brokers>) -> Self {
        // A redirect would lead to an address that nobody has allowed.
        let client = || {
            reqwest::Client::builder()
                .redirect(reqwest::redirect::Policy::none())
                .timeout(TIME_LIMIT)
                .build()
        };
        Self {
            default_brokers,
            http: LazyLock::new(client),
            producers: Mutex::default(),
        }
    }

    /// Returns once the receiver has confirmed `changes`. `warn` is told if that is overdue.
    pub async fn send(
        &self,
        (sink, identity): (&Sink, &str),
        changes: &[Change],
        warn: impl Fn(String),
    ) -> Result<()> {
        let sender = format!(
            "\"sink\":{},\"id\":\"{identity}\"",
            serde_json::json!(sink.name)
        );
        match &sink.destination {
            Destination::Webhook(url) => {
                let changes = Vec::from_iter(changes.iter().map(members)).join("},{");
                self.post(url, format!("{{{sender},\"changes\":[{{{changes}}}]}}"))
                    .await
            }
            Destination::Topic(topic) => {
                let messages = changes
                    .iter()
                    .map(|it| format!("{{{sender},{}}}", members(it)));
                let mut producing =
                    std::pin::pin!(self.produce(topic, &sink.name, messages.collect()));
                match timeout(TIME_LIMIT, &mut producing).await {
                    Ok(outcome) => return outcome,
                    Err(_) => warn("the brokers do not confirm its messages".into()),
                }
                producing.await
            }
        }
    }

    async fn post(&self, url: &str, body: String) -> Result<()> {
        let client = self.http.as_ref().map_err(|error| anyhow!("{error}"))?;
        let request = client
            .post(url)
            .header(CONTENT_TYPE, "application/json")
            .body(body);
        let status = request
            .send()
            .await
            .map_err(reqwest::Error::without_url)?
            .status();
        ensure!(status.is_success(), "the webhook answered {status}");
        Ok(())
    }

    /// One key keeps the messages in one partition, and so in order.
    async fn produce(&self, topic: &Topic, key: &str, messages: Vec<String>) -> Result<()> {
        let (producer, mut deliveries) = (self.producer(topic)?, Vec::new());
        let queued = messages.iter().try_for_each(|message| {
            let record = FutureRecord::to(&topic.name).key(key).payload(message);
            producer
                .send_result(record)
                .map(|it| deliveries.push(it))
                .map_err(|(error, _)| error)
        });
        for delivery in futures::future::join_all(deliveries).await {
            delivery?.map_err(|(error, _)| error)?;
        }
        Ok(queued?)
    }

    fn producer(&self, topic: &Topic) -> Result<FutureProducer> {
        let mut producers = lock(&self.producers);
        if let Some(known) = producers
            .get(&topic.brokers)
            .filter(|it| it.client().fatal_error().is_none())
        {
            return Ok(known.clone());
        }
        // Brokers that SQL names are given none of the operator's credentials.
        let named = topic.brokers.clone().map(|addresses| Brokers {
            addresses,
            settings: Vec::new(),
        });
        let brokers = named
            .or(self.default_brokers.clone())
            .context("the gateway has no --source-kafka")?;
        let mut config = ClientConfig::from_iter(brokers.settings);
        // A message that timed out could be overtaken by the next, so none ever does.
        let producer: FutureProducer = config
            .set("bootstrap.servers", brokers.addresses)
            .set("client.id", "skewproof")
            .set("allow.auto.create.topics", "false")
            .set("enable.idempotence", "true")
            .set("message.timeout.ms", "0")
            .set("socket.nagle.disable", "true")
            .set("reconnect.backoff.max.ms", "1000")
            .create()?;
        producers.insert(topic.brokers.clone(), producer.clone());
        Ok(producer)
    }
}

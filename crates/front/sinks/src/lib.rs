//! Hands sinks' changes to webhooks and Kafka topics, as JSON. The gateway's `sinks` module decides what to send.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rdkafka::ClientConfig;
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use reqwest::header::CONTENT_TYPE;
use skewproof_gateway::{Receivers, SinkChange};
use skewproof_log::Brokers;
use skewproof_net::lock;
use skewproof_query::{Column, Destination, Row, Sink, Topic};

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
    SinkChange {
        sequence,
        time_ms,
        version,
        diff,
        row,
    }: &SinkChange,
) -> String {
    let (key, value) = row.as_deref().map_or(("gap", "true"), |row| ("row", row));
    format!(
        "\"sequence\":{sequence},\"time_ms\":{time_ms},\"version\":{version},\"diff\":{diff},\"{key}\":{value}"
    )
}

#[async_trait::async_trait]
impl Receivers for Outlets {
    fn encode(&self, columns: &[Column], row: &Row) -> Arc<str> {
        let member = |(column, value): (&Column, _)| {
            let name = serde_json::json!(column.name);
            format!("{name}:{}", skewproof_http::to_json(value, column.ty))
        };
        let members = Vec::from_iter(columns.iter().zip(row).map(member));
        format!("{{{}}}", members.join(",")).into()
    }

    async fn send(&self, sink: &Sink, id: &str, changes: &[SinkChange]) -> Result<()> {
        let sender = format!("\"sink\":{},\"id\":\"{id}\"", serde_json::json!(sink.name));
        match &sink.destination {
            Destination::Webhook(url) => {
                let changes = Vec::from_iter(changes.iter().map(members)).join("},{");
                (self.post(url, format!("{{{sender},\"changes\":[{{{changes}}}]}}"))).await
            }
            Destination::Topic(topic) => {
                let messages = changes
                    .iter()
                    .map(|it| format!("{{{sender},{}}}", members(it)));
                self.produce(topic, &sink.name, messages.collect()).await
            }
        }
    }
}

impl Outlets {
    /// `default_brokers` are those of the topics that name none.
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

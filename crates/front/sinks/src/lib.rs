//! Hands sinks' changes to webhooks and Kafka topics, and their alerts to Alertmanager, as JSON.
//! The gateway's `sinks` module decides what to send.

mod alertmanager;
mod kafka;
mod webhook;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow};
use skewproof_gateway::{Alert, Pairs, Receivers, SinkChange, Undelivered};
use skewproof_log::Brokers;
use skewproof_net::lock;
use skewproof_query::{Column, Destination, Row, Sink, Topic};

use self::kafka::Kafka;
use self::webhook::Webhooks;

/// The connections that all of a gateway's sinks share.
pub struct Outlets {
    default_brokers: Option<Brokers>,
    webhooks: Webhooks,
    /// By the brokers that a sink names.
    kafkas: Mutex<BTreeMap<Option<String>, Arc<Kafka>>>,
}

/// The members of a change's JSON object.
fn members(
    SinkChange {
        sequence,
        time_ms,
        version,
        diff,
        row,
        error,
        late,
    }: &SinkChange,
) -> String {
    let (key, value) = row.as_deref().map_or(("gap", "true"), |row| ("row", row));
    let error = (error.as_deref()).map(|it| format!(",\"error\":{}", serde_json::json!(it)));
    let late = late.map(|it| format!(",\"late\":{it}"));
    format!(
        "\"sequence\":{sequence},\"time_ms\":{time_ms},\"version\":{version},\"diff\":{diff},\"{key}\":{value}{}{}",
        error.unwrap_or_default(),
        late.unwrap_or_default()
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

    async fn send(&self, sink: &Sink, id: &str, changes: &[SinkChange]) -> Result<(), Undelivered> {
        let sender = format!("\"sink\":{},\"id\":\"{id}\"", serde_json::json!(sink.name));
        match &sink.destination {
            Destination::Webhook(url) => {
                let changes = changes.iter().map(|it| format!("{{{}}}", members(it)));
                let changes = Vec::from_iter(changes).join(",");
                let body = format!("{{{sender},\"changes\":[{changes}]}}");
                self.webhooks.post(url, &sink.headers, body).await.map(drop)
            }
            Destination::Alertmanager(_) => Err(anyhow!("Alertmanager takes no changes").into()),
            Destination::Topic(_) if changes.is_empty() => Ok(()),
            Destination::Topic(topic) => {
                let kafka = self.kafka(topic)?;
                let partition = sink.partition.context("the sink has no partition")?;
                let may_be_compacted = kafka.may_be_compacted(&topic.name).await?;
                // Compaction keeps a key's last message, and a consumer ignores a repeat that follows later changes.
                let attempt = RandomState::new().hash_one(std::process::id());
                let message = |it: &SinkChange| {
                    let key = match may_be_compacted {
                        true => format!(
                            "{}/{id}/{}/{}/{attempt:x}",
                            sink.name, it.time_ms, it.sequence
                        ),
                        false => sink.name.clone(),
                    };
                    (key, format!("{{{sender},{}}}", members(it)))
                };
                let messages = Vec::from_iter(changes.iter().map(message));
                kafka.produce(&topic.name, partition, &messages).await
            }
        }
    }

    async fn page(
        &self,
        sink: &Sink,
        id: &str,
        url: &str,
        alerts: &[Alert],
    ) -> Result<Option<i64>, Undelivered> {
        let body = alertmanager::body(id, alerts);
        let date = self.webhooks.post(url, &sink.headers, body).await?;
        Ok(date.and_then(alertmanager::ms_of))
    }

    async fn firing(
        &self,
        sink: &Sink,
        id: &str,
        url: &str,
        alertnames: &[&str],
    ) -> Result<BTreeMap<Pairs, Option<Pairs>>> {
        let url = alertmanager::listing(url, alertnames);
        alertmanager::alerts_in(id, &self.webhooks.get(&url, &sink.headers).await?)
    }

    async fn partition(&self, sink: &Sink) -> Result<Option<i32>> {
        let Destination::Topic(topic) = &sink.destination else {
            return Ok(None);
        };
        let count = self.kafka(topic)?.partitions(topic.name.clone()).await?;
        // As librdkafka places a key, which is where the sinks of earlier releases have written.
        let by_name = (crc32fast::hash(sink.name.as_bytes()) % count).cast_signed();
        let kept = sink.partition.filter(|it| it.cast_unsigned() < count.get());
        Ok(kept.or(Some(by_name)))
    }
}

impl Outlets {
    /// `default_brokers` are those of the topics that name none.
    pub fn new(default_brokers: Option<Brokers>) -> Self {
        Self {
            default_brokers,
            webhooks: Webhooks::new(),
            kafkas: Mutex::default(),
        }
    }

    fn kafka(&self, topic: &Topic) -> Result<Arc<Kafka>> {
        let mut kafkas = lock(&self.kafkas);
        if let Some(known) = kafkas.get(&topic.brokers) {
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
        let kafka = Arc::new(Kafka::new(brokers)?);
        kafkas.insert(topic.brokers.clone(), kafka.clone());
        Ok(kafka)
    }
}

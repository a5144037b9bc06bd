//! Good records that plain JSON would change, or that one batch cannot hold.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use axum::http::{StatusCode, Uri};
use serde::Serialize;
use serde_json::json;
use skewproof_producer::{Error, Gateways, Producer};

/// A gateway that takes up to `most` records at a time, and the lines that it has saved. It refuses
/// a batch that does not start just where the last one ended.
async fn gateway(most: usize) -> Result<(Producer, impl Fn() -> Vec<String>)> {
    let saved = Arc::new(Mutex::new(Vec::new()));
    let shared = saved.clone();
    let answer = async move |uri: Uri, body: String| {
        let mut saved = shared.lock().expect("no test panics with the lock");
        if !uri.to_string().ends_with(&format!("={}", saved.len())) {
            return StatusCode::BAD_REQUEST;
        }
        if body.lines().count() > most {
            return StatusCode::PAYLOAD_TOO_LARGE;
        }
        saved.extend(body.lines().map(str::to_owned));
        StatusCode::OK
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let routes = axum::Router::new().fallback(answer);
    let routes = routes.layer(axum::extract::DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, routes).into_future());
    let producer = Producer::new(Gateways::new(vec![url], None)?, "s");
    Ok((producer, move || saved.lock().expect("as above").clone()))
}

#[derive(Serialize)]
struct Reading {
    low: f32,
    high: Option<f64>,
    absent: Option<f64>,
    #[serde(flatten)]
    more: BTreeMap<&'static str, f64>,
}

#[tokio::test]
async fn nan_and_the_infinities_are_sent_by_name() -> Result<()> {
    let (mut producer, saved) = gateway(1).await?;
    let reading = Reading {
        low: f32::NEG_INFINITY,
        high: Some(f64::INFINITY),
        absent: None,
        more: [("odd", f64::NAN), ("plain", 0.1)].into(),
    };
    producer.send(&reading).await?;
    producer.flush().await?;
    let line = r#"{"low":"-Infinity","high":"Infinity","absent":null,"odd":"NaN","plain":0.1}"#;
    assert_eq!(saved(), [line]);
    Ok(())
}

#[tokio::test]
async fn a_batch_that_is_too_large_is_split() -> Result<()> {
    let (mut producer, saved) = gateway(3).await?;
    let records = Vec::from_iter((0..20).map(|n| json!({"n": n})));
    for record in &records {
        producer.send(record).await?;
    }
    assert_eq!(producer.flush().await?, 20);
    assert_eq!(
        saved(),
        Vec::from_iter(records.iter().map(|it| it.to_string()))
    );
    Ok(())
}

#[tokio::test]
async fn a_record_may_be_larger_than_the_queue() -> Result<()> {
    let (mut producer, _) = gateway(1).await?;
    producer.send(&json!({"text": "x".repeat(9 << 20)})).await?;
    assert_eq!(producer.flush().await?, 1);
    Ok(())
}

#[tokio::test]
async fn a_record_that_is_too_large_alone_stops_the_producer() -> Result<()> {
    let (mut producer, _) = gateway(0).await?;
    producer.send(&json!({})).await?;
    let failure = producer.flush().await;
    assert!(matches!(failure, Err(Error::Rejected { sequence: 0, .. })));
    Ok(())
}

//! A producer against a gateway that answers from a script. `tests/ingest/test_producers.py`, at the top
//! of the repository, runs one against a real cluster.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::routing::post;
use serde_json::json;
use skewproof_producer::{Answer, Batch, Channel, Error, Gateways, Producer};
use tokio::sync::{Semaphore, watch};

#[derive(Clone, Debug, PartialEq)]
struct Heard {
    uri: String,
    authorization: String,
    body: String,
}

/// Answers with each of `statuses` in turn, and then with 200.
async fn gateway(statuses: &[u16]) -> Result<(Gateways, impl Fn() -> Vec<Heard> + use<>)> {
    let state = Arc::new(Mutex::new((VecDeque::from(statuses.to_vec()), Vec::new())));
    let shared = state.clone();
    let answer = async move |uri: Uri, headers: HeaderMap, body: String| {
        let (statuses, heard) = &mut *shared.lock().expect("no test panics with the lock");
        heard.push(Heard {
            uri: uri.to_string(),
            authorization: String::from_utf8_lossy(headers["authorization"].as_bytes()).into(),
            body,
        });
        let status = StatusCode::from_u16(statuses.pop_front().unwrap_or(200));
        (
            status.expect("a status"),
            [("retry-after", "1")],
            r#"{"duplicates": 1}"#,
        )
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}/", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(post(answer))).into_future());
    let heard = move || state.lock().expect("as above").1.clone();
    Ok((Gateways::new(vec![url], Some("secret".into()))?, heard))
}

#[tokio::test]
async fn a_batch_is_repeated_unchanged_and_no_sooner_than_asked() -> Result<()> {
    let (gateways, heard) = gateway(&[503, 429, 502]).await?;
    let mut producer = Producer::resume(gateways, "s", "a&b", 5);
    let started = Instant::now();
    producer.send(&json!({"n": 5})).await?;
    assert!(producer.send(&6).await.is_err(), "6 is no object");
    producer.send(&json!({"n": 6})).await?;
    assert_eq!(producer.flush().await?, 7);
    assert_eq!(producer.duplicates(), 1, "only a 200 counts any");
    assert!(started.elapsed() >= Duration::from_secs(1));
    let expected = Heard {
        uri: "/v1/streams/s/records?producer=a%26b&sequence=5&wait=counted".into(),
        authorization: "Bearer secret".into(),
        body: "{\"n\":5}\n{\"n\":6}\n".into(),
    };
    assert_eq!(heard(), vec![expected; 4]);
    Ok(())
}

#[tokio::test]
async fn a_rejection_stops_the_producer_and_says_what_was_saved() -> Result<()> {
    let (gateways, heard) = gateway(&[200, 400]).await?;
    let mut producer = Producer::new(gateways, "s");
    producer.send(&json!({})).await?;
    producer.flush().await?;
    producer.send(&json!({})).await?;
    let failure = producer.flush().await;
    assert!(matches!(failure, Err(Error::Rejected { sequence: 1, .. })));
    assert_eq!(producer.send(&json!({})).await.err(), failure.err());
    assert_eq!(heard().len(), 2);
    Ok(())
}

#[tokio::test]
async fn sending_waits_while_the_cluster_refuses() -> Result<()> {
    let (gateways, _) = gateway(&[429; 1000]).await?;
    let mut producer = Producer::new(gateways, "s");
    let record = json!({"text": "x".repeat(1 << 19)});
    let flood = async {
        for _ in 0..32 {
            producer.send(&record).await?;
        }
        anyhow::Ok(())
    };
    let outcome = tokio::time::timeout(Duration::from_secs(2), flood).await;
    assert!(outcome.is_err(), "16 MiB were queued");
    assert_eq!(producer.saved(), Ok(0));
    Ok(())
}

/// Saves everything with affinity 0 while `works` is set, and counts the batches that it is sent.
async fn fickle(works: Arc<AtomicBool>) -> Result<(String, Arc<AtomicUsize>)> {
    let batches = Arc::new(AtomicUsize::new(0));
    let counted = batches.clone();
    let answer = async move |method: Method| {
        counted.fetch_add(usize::from(method == Method::POST), Relaxed);
        match works.load(Relaxed) {
            true => Ok([("skewproof-affinity", "0")]),
            false => Err(StatusCode::SERVICE_UNAVAILABLE),
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    Ok((url, batches))
}

#[tokio::test]
async fn a_producer_keeps_to_its_gateway_except_while_that_fails() -> Result<()> {
    let works = Arc::new(AtomicBool::new(true));
    let (own_url, own) = fickle(works.clone()).await?;
    let (other_url, other) = fickle(Arc::new(AtomicBool::new(true))).await?;
    let gateways = Gateways::new(vec![own_url, other_url], None)?;
    let batch = Batch {
        stream: "s",
        producer: "p",
        sequence: 0,
        media_type: "text/csv",
        body: Default::default(),
    };
    let post = async |times| {
        for _ in 0..times {
            gateways.post(&batch).await?;
        }
        anyhow::Ok((own.load(Relaxed), other.load(Relaxed)))
    };
    assert_eq!(post(10).await?, (10, 0));

    works.store(false, Relaxed);
    assert_eq!(post(10).await?, (11, 9));

    works.store(true, Relaxed);
    let deadline = Instant::now() + Duration::from_secs(30);
    while post(1).await?.0 == 11 {
        assert!(Instant::now() < deadline, "it never went back");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

#[tokio::test]
async fn a_producer_tries_each_of_two_gateways_that_both_fail() -> Result<()> {
    let (heard, mut tried) = watch::channel(Vec::new());
    let mut urls = Vec::new();
    for gateway in 0..2 {
        let heard = heard.clone();
        let answer = async move |method: Method| {
            heard.send_modify(|it| it.extend((method == Method::POST).then_some(gateway)));
            match method {
                Method::HEAD => StatusCode::OK,
                _ => StatusCode::SERVICE_UNAVAILABLE,
            }
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        urls.push(format!("http://{}", listener.local_addr()?));
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    }
    let mut producer = Producer::new(Gateways::new(urls, None)?, "s");
    producer.send(&json!({})).await?;
    let tried = tried.wait_for(|it| it.len() >= 6).await?.clone();
    assert!(
        tried[2..].contains(&0) && tried[2..].contains(&1),
        "{tried:?}"
    );
    Ok(())
}

fn empty() -> Batch<'static> {
    Batch {
        stream: "s",
        producer: "p",
        sequence: 0,
        media_type: "text/csv",
        body: bytes::Bytes::new(),
    }
}

/// Answers each batch, alone or on a channel, once `gate` has a permit for it. Counts the requests.
async fn gated(gate: Arc<Semaphore>) -> Result<(String, watch::Receiver<usize>)> {
    let (count, requests) = watch::channel(0);
    let answer = async move |method: Method| {
        count.send_modify(|it| *it += usize::from(method == Method::POST));
        gate.acquire().await.expect("it is never closed").forget();
        "{\"answered\":1}\n"
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    Ok((url, requests))
}

#[tokio::test]
async fn a_batch_is_saved_elsewhere_while_its_gateways_answer_nothing() -> Result<()> {
    for kind in ["request", "counted", "channel"] {
        let (first, asked) = gated(Semaphore::new(0).into()).await?;
        let (second, _) = gated(Semaphore::new(0).into()).await?;
        let (third, _) = gated(Semaphore::new(100).into()).await?;
        let gateways = Arc::new(Gateways::new(vec![first, second, third], None)?);
        let channel = Channel::new(gateways.clone(), "p", "text/csv", Duration::ZERO);
        match kind {
            "request" => assert!(matches!(gateways.post(&empty()).await?, Answer::Saved)),
            "channel" => assert!(matches!(channel.send("s", 0, b"").await?, Answer::Saved)),
            _ => assert!(matches!(
                gateways.post_and_count(&empty()).await?.0,
                Answer::Unknown(why) if why == "a 200 counted no duplicates"
            )),
        }
        assert_eq!(*asked.borrow(), 1);
    }
    Ok(())
}

#[tokio::test]
async fn nothing_is_sent_twice_while_every_gateway_is_late() -> Result<()> {
    let gate = Arc::new(Semaphore::new(0));
    let (first, mut one) = gated(gate.clone()).await?;
    let (second, mut other) = gated(gate.clone()).await?;
    let (gateways, batch) = (Gateways::new(vec![first, second], None)?, empty());
    let stall = async {
        one.wait_for(|it| *it > 0).await?;
        other.wait_for(|it| *it > 0).await?;
        // Long enough for several hedges. A longer wait could only show more of them.
        tokio::time::sleep(Duration::from_millis(900)).await;
        gate.add_permits(100);
        anyhow::Ok(())
    };
    let (a, b, stalled) = tokio::join!(gateways.post(&batch), gateways.post(&batch), stall);
    assert!(matches!(
        (a?, b?, stalled?),
        (Answer::Saved, Answer::Saved, ())
    ));
    assert_eq!((*one.borrow(), *other.borrow()), (1, 1));
    Ok(())
}

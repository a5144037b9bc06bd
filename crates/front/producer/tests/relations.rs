//! Which relation a producer names for each attempt, against a gateway that answers from a script.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use axum::http::{Method, StatusCode, Uri};
use serde_json::json;
use skewproof_producer::{Gateways, Producer};

#[tokio::test]
async fn a_batch_moves_to_the_next_relation_only_when_it_is_known_not_to_be_saved() -> Result<()> {
    let first = [(503, 0), (200, 7), (503, 0), (200, 7)];
    let later = [(503, 0), (409, 8), (503, 0), (200, 8), (200, 8)];
    let script = [&first[..], &later].concat();
    let state = Arc::new(Mutex::new((VecDeque::from(script), Vec::new())));
    let shared = state.clone();
    let answer = async move |method: Method, uri: Uri| {
        let (script, heard) = &mut *shared.lock().expect("no test panics with the lock");
        let query = uri.query().and_then(|it| it.split_once("sequence="));
        heard.push(query.map_or(method.as_str(), |it| it.1).to_owned());
        let (status, relation): (u16, u64) = script.pop_front().expect("no more is sent");
        let header = if status == 200 {
            "skewproof-relation"
        } else {
            "other"
        };
        let status = StatusCode::from_u16(status).expect("a status");
        (
            status,
            [(header, relation.to_string())],
            json!({"relation": relation}).to_string(),
        )
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}/", listener.local_addr()?);
    let gateway = axum::Router::new().fallback(answer);
    tokio::spawn(axum::serve(listener, gateway).into_future());
    let mut producer = Producer::new(Gateways::new(vec![url], None)?, "s");
    for n in 0..3 {
        producer.send(&json!({"n": n})).await?;
        producer.flush().await?;
    }
    let expected = [
        "HEAD",
        "HEAD",
        "0&relation=7",
        "0&relation=7",
        "1&relation=7",
        "1&relation=7",
        "1&relation=8",
        "1&relation=8",
        "2&relation=8",
    ];
    assert_eq!(state.lock().expect("as above").1, expected);
    Ok(())
}

//! A gateway's HTTP side: ingest, subscriptions as server-sent events, the console, and health.
//!
//! It keeps no state. `docs/http.md` describes the requests and their answers.

mod body;
mod console;
mod decode;
mod events;
mod guard;
mod ingest;
mod rejection;

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Router, middleware};
use skewproof_cluster::Client;
use skewproof_security::{Gate, Listener};
use tokio::net::TcpListener;

pub use decode::{Format, decode_objects};
use ingest::Ingest;
pub use rejection::Rejection;

/// Answers HTTP requests for ever: anyone's, or those that pass `gate`.
pub async fn serve(
    listener: TcpListener,
    client: Client,
    gate: Option<Gate>,
) -> std::io::Result<()> {
    let ingest = Arc::new(Ingest::new(client.clone()));
    let mut guarded = Router::new()
        .route(ingest::ROUTE, post(ingest::post).with_state(ingest))
        .route("/v1/subscribe", get(events::subscribe))
        .merge(console::api(client.clone()))
        .fallback(async || Rejection::new(StatusCode::NOT_FOUND, "there is no such path"));
    if let Some(Gate { users, .. }) = &gate {
        guarded = guarded.layer(middleware::from_fn_with_state(users.clone(), guard::admit));
    }
    // Only these need no token.
    let open = Router::new()
        .merge(console::page())
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready));
    let listener = Listener::new(listener, gate.map(|gate| gate.tls));
    axum::serve(
        guard::Door(listener),
        open.merge(guarded).with_state(client),
    )
    .await
}

async fn ready(State(client): State<Client>) -> Result<&'static str, Rejection> {
    client
        .health()
        .map_err(|reason| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, reason))?;
    Ok("ready\n")
}

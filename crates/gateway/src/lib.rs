//! A gateway's HTTP side: ingest, subscriptions as server-sent events, and health.
//!
//! It keeps no state. `docs/http.md` describes the requests and their answers.

mod body;
mod decode;
mod events;
mod ingest;
mod rejection;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use skewproof_cluster::Client;
use tokio::net::TcpListener;

pub use decode::Format;
use ingest::Ingest;
pub use rejection::Rejection;

const INDEX: &str = "Skewproof

POST /v1/streams/STREAM/records?producer=NAME&sequence=N
GET  /v1/subscribe?sql=SELECT...
GET  /healthz
GET  /readyz
";

/// Answers HTTP requests for ever.
pub async fn serve(listener: TcpListener, client: Client) -> std::io::Result<()> {
    let ingest = Arc::new(Ingest::new(client.clone()));
    let routes = Router::new()
        .route(
            "/v1/streams/{stream}/records",
            post(ingest::post).with_state(ingest),
        )
        .route("/v1/subscribe", get(events::subscribe))
        .route("/", get(INDEX))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .fallback(async || Rejection::new(StatusCode::NOT_FOUND, "there is no such path"))
        .with_state(client);
    let listener = listener.tap_io(|connection| {
        // This fails only on a connection that has already gone.
        let _ = connection.set_nodelay(true);
    });
    axum::serve(listener, routes).await
}

async fn ready(State(client): State<Client>) -> Result<&'static str, Rejection> {
    client
        .health()
        .map_err(|reason| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, reason))?;
    Ok("ready\n")
}

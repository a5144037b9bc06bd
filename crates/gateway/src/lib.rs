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

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get};
use axum::{Router, ServiceExt as _, middleware};
use futures::FutureExt;
use skewproof_cluster::Client;
use skewproof_security::{Gate, Listener};
use tokio::net::TcpListener;
use tower::{ServiceExt, service_fn};

pub use decode::{Decoder, Format, decode_objects};
use ingest::Ingest;
pub use rejection::Rejection;

/// Answers HTTP requests for ever: anyone's, or those that pass `gate`.
pub async fn serve(
    listener: TcpListener,
    client: Client,
    gate: Option<Gate>,
) -> std::io::Result<()> {
    let users = gate.as_ref().map(|gate| gate.users.clone());
    let ingest = Arc::new(Ingest::new(client.clone(), users.clone()));
    let mut guarded = Router::new()
        .route("/v1/streams/{stream}/records", MethodRouter::new())
        .route("/v1/subscribe", get(events::subscribe))
        .merge(console::api(client.clone()))
        .fallback(async || Rejection::new(StatusCode::NOT_FOUND, "there is no such path"));
    if let Some(users) = users {
        guarded = guarded.layer(middleware::from_fn_with_state(users, guard::admit));
    }
    // Only these need no token.
    let open = Router::new()
        .merge(console::page())
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready));
    let router = open.merge(guarded).with_state(client);
    // Records are nearly all of the requests, so they go round the router and its layers.
    let answer = service_fn(move |request: Request| {
        if ingest::is_wanted_by(&request) {
            ingest.clone().post(request).map(Ok).left_future()
        } else {
            Box::pin(router.clone().oneshot(request)).right_future()
        }
    });
    let listener = Listener::new(listener, gate.map(|gate| gate.tls));
    axum::serve(guard::Door(listener), answer.into_make_service()).await
}

async fn ready(State(client): State<Client>) -> Result<&'static str, Rejection> {
    client
        .health()
        .map_err(|reason| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, reason))?;
    Ok("ready\n")
}

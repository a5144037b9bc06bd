//! A gateway's HTTP server: ingest, subscriptions as server-sent events, the console, metrics and
//! health checks.
//!
//! It keeps no durable state. It depends on `client` for the cluster, on `postgres` to run SQL, and
//! on `security` for authentication. Start with [`serve`], and then read `ingest.rs`.
//! `docs/using/http.md` describes the requests and their responses.

mod body;
mod connections;
mod console;
mod decode;
mod events;
mod guard;
mod health;
mod hosts;
mod ingest;
mod rejection;
mod siblings;

use std::convert::Infallible;
use std::future;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::routing::{MethodRouter, get, post};
use axum::serve::IncomingStream;
use axum::{Router, middleware};
use connections::AxumListener;
pub use decode::{
    COLUMN_MARK, Compression, DECODER_COMMAND, Decoder, EmptyRows, Format, Reading, Scales,
    Unknown, decode_for_parent, decode_objects, offer_decoders,
};
pub use events::to_json;
use futures::FutureExt;
pub use health::serve_health;
pub use hosts::{HostPattern, Hosts};
use ingest::Ingest;
pub use rejection::Rejection;
pub use siblings::Origin;
use skewproof_gateway::Client;
use skewproof_security::{ConnectionLimits, Gate, Listener, Place};
use tokio::net::TcpListener;
use tower::{ServiceExt, service_fn};

/// The point in a gateway's [departure](Client::departure) by which it has sent its clients away.
const CLOSED_FROM: f64 = 0.75;
const STOPPING: &str = "this gateway is stopping: use another";

/// Answers HTTP requests to `hosts` for ever: anyone's, or those that pass `gate`.
pub async fn serve(
    listener: TcpListener,
    client: Client,
    gate: Option<Gate>,
    hosts: Hosts,
    limits: ConnectionLimits,
) -> std::io::Result<()> {
    let users = gate.as_ref().map(|gate| gate.users.clone());
    let ingest = Arc::new(Ingest::new(client.clone(), users.clone()));
    // Queries have a separate memory budget, so that readers cannot cause producers to be refused.
    let bodies = body::Bodies::new(&client);
    let many_queries = post(events::post).with_state((client.clone(), bodies.clone()));
    let mut guarded = Router::new()
        // A POST is handled by `answer` below. These routes only give other methods their 405.
        .route("/v1/streams/{stream}/records", MethodRouter::new())
        .route(ingest::channel::PATH, MethodRouter::new())
        .route("/v1/subscribe", get(events::get).merge(many_queries))
        .merge(console::api(client.clone(), bodies))
        .fallback(async || Rejection::new(StatusCode::NOT_FOUND, "there is no such path"));
    if let Some(users) = users.clone() {
        guarded = guarded.layer(middleware::from_fn_with_state(users, guard::admit));
    }
    // Only these need no token.
    let open = Router::new()
        .merge(console::page(&hosts.siblings))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready));
    let sharing = middleware::from_fn_with_state(hosts.siblings.clone(), siblings::share);
    let router = open
        .merge(guarded)
        .layer(sharing)
        .with_state(client.clone());
    // Nearly all requests are ingest, so those bypass the router and its middleware.
    let answer = Arc::new(move |place: &Place, request: Request| {
        let admitted = connections::admit(place, users.as_ref(), request.headers());
        if let Err(rejection) =
            (hosts.check(&request).and(admitted)).and_then(|()| check_open(&client, &request))
        {
            let protocol = ingest::samples::Protocol::of(&request);
            let (head, body) = request.into_parts();
            let refusal = async move {
                Ok(match protocol {
                    Some(protocol) => protocol.refuse(rejection, &head.headers, body).await,
                    None => guard::refuse(rejection, &head.headers, body).await,
                })
            };
            refusal.boxed().right_future()
        } else if ingest::is_wanted_by(&request) {
            ingest.clone().post(request).map(Ok).left_future()
        } else if request.method() == Method::POST && request.uri().path() == ingest::channel::PATH
        {
            ingest.clone().open_channel(request).map(Ok).left_future()
        } else if let Some(protocol) = ingest::samples::Protocol::of(&request) {
            let saving = ingest.clone().post_samples(protocol, request);
            saving.map(Ok).boxed().right_future()
        } else {
            router.clone().oneshot(request).boxed().right_future()
        }
    });
    let for_each_connection = service_fn(move |incoming: IncomingStream<'_, AxumListener>| {
        let (answer, place) = (answer.clone(), incoming.io().place.clone());
        future::ready(Ok::<_, Infallible>(service_fn(move |request| {
            answer(&place, request)
        })))
    });
    let listener = Listener::limited(listener, gate.map(|gate| gate.tls), limits);
    axum::serve(AxumListener(listener), for_each_connection).await
}

/// A gateway that is about to stop takes no more requests, so that those which it has can end.
fn check_open(client: &Client, request: &Request) -> Result<(), Rejection> {
    if client.departure() > Some(CLOSED_FROM) && request.uri().path() != "/healthz" {
        return Err(Rejection::new(StatusCode::SERVICE_UNAVAILABLE, STOPPING));
    }
    Ok(())
}

async fn ready(State(client): State<Client>) -> Result<&'static str, Rejection> {
    health::readiness(client.health())
}

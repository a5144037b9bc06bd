//! The web console and the metrics. `docs/operating/monitoring.md` describes both.
//!
//! [`page`] holds only files, which a browser must be able to fetch before it has a token. All that
//! tells anything about the cluster is in [`api`], and none of it writes.

mod answer;
mod connections;
mod definition;
mod errors;
mod metrics;
mod observer;
mod report;
mod scrape;

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use skewproof_gateway::Client;
use skewproof_postgres::Queries;

use self::definition::Definition;
use self::observer::Observer;
use self::report::ConsoleReport;
use crate::body::Bodies;
use crate::guard::{self, Caller, SeesNoRecords};
use crate::{Origin, Rejection};

const MAX_ROWS: usize = 1000;
/// Keeps the page from loading or running anything that this gateway did not serve.
const POLICY: &str =
    "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'";

macro_rules! script {
    ($name:literal) => {
        (
            concat!("/web/", $name),
            "text/javascript",
            include_str!(concat!("../../web/", $name)),
        )
    };
}

/// Each file's path, media type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html", include_str!("../../web/index.html")),
    (
        "/web/style.css",
        "text/css",
        include_str!("../../web/style.css"),
    ),
    (
        "/web/icon.svg",
        "image/svg+xml",
        include_str!("../../web/icon.svg"),
    ),
    script!("address.js"),
    script!("api.js"),
    script!("dashboard.js"),
    script!("definition.js"),
    script!("followers.js"),
    script!("grid.js"),
    script!("health.js"),
    script!("main.js"),
    script!("names.js"),
    script!("search.js"),
    script!("show.js"),
    script!("sql.js"),
    script!("streams.js"),
    script!("verdict.js"),
    script!("views.js"),
];

/// The console's files. It may read from its `siblings` too, which a script lists.
pub fn page<S: Clone + Send + Sync + 'static>(siblings: &[Origin]) -> Router<S> {
    let siblings = Vec::from_iter(siblings.iter().map(Origin::as_str));
    let policy = format!("{POLICY}; connect-src 'self' {}", siblings.join(" "));
    let list = format!("export default {};\n", serde_json::json!(siblings));
    let files =
        (FILES.iter()).map(|&(path, media_type, text)| (path, media_type, Bytes::from(text)));
    files
        .chain([("/web/siblings.js", "text/javascript", list.into())])
        .fold(Router::new(), |routes, (path, media_type, text)| {
            let headers = [
                (header::CONTENT_TYPE, format!("{media_type}; charset=utf-8")),
                (header::CONTENT_SECURITY_POLICY, policy.trim_end().into()),
                (header::CACHE_CONTROL, "no-cache".into()),
            ];
            routes.route(path, get((headers, text)))
        })
}

/// What the console and Prometheus read.
pub fn api<S: Clone + Send + Sync + 'static>(client: Client, bodies: Bodies) -> Router<S> {
    let queries = Arc::new(Queries::new(client.clone()));
    let scrape = get(scrape::get).with_state((client.clone(), queries.clone()));
    Router::new()
        .route("/v1/status", get(status))
        .route("/v1/views/{id}", get(definition).with_state(client.clone()))
        .route("/metrics", get(cluster_metrics))
        .route("/v1/sql", post(query).with_state((queries, bodies)))
        .route_layer(middleware::from_fn(refuse_parameters))
        .route("/metrics/{view}", scrape)
        .with_state(Arc::new(Observer::new(client)))
}

/// A parameter that was ignored would seem to have had an effect.
async fn refuse_parameters(request: Request, next: Next) -> Response {
    let query = request.uri().query().unwrap_or_default();
    // Only a name is quoted, since a value may be a password.
    let Some(name) = query.split(['&', '=']).find(|name| !name.is_empty()) else {
        return next.run(request).await;
    };
    let path = request.uri().path();
    let why = Rejection::invalid(format!("{path} takes no parameters: leave out \"{name}\""));
    let (head, body) = request.into_parts();
    guard::refuse(why, &head.headers, body).await
}

async fn status(State(observer): State<Arc<Observer>>) -> Response {
    Json(ConsoleReport::new(&*observer.observe().await)).into_response()
}

async fn definition(State(client): State<Client>, Path(id): Path<u64>) -> Response {
    let catalog = client.catalog();
    match catalog.views().find(|view| view.id == id) {
        Some(view) => Json(Definition::of(&catalog, view)).into_response(),
        None => Rejection::new(StatusCode::NOT_FOUND, "there is no such view").into_response(),
    }
}

async fn cluster_metrics(State(observer): State<Arc<Observer>>) -> impl IntoResponse {
    let (seen, sinks) = tokio::join!(observer.observe(), observer.client.sinks());
    let text = metrics::render(&seen, &sinks);
    ([(header::CONTENT_TYPE, metrics::MEDIA_TYPE)], text)
}

async fn query(
    State((queries, bodies)): State<(Arc<Queries>, Bodies)>,
    Caller(user): Caller,
    limit: Option<Extension<SeesNoRecords>>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Rejection> {
    let body = bodies
        .read(&user, headers.contains_key(header::EXPECT), body)
        .await?;
    let sql = str::from_utf8(&body.bytes).map_err(|_| Rejection::invalid("expected UTF-8"))?;
    let answer = queries
        .run(sql, MAX_ROWS + 1, &user, limit.is_none())
        .await?;
    let headers = [(header::CONTENT_TYPE, "application/json")];
    Ok((headers, answer::body(answer, MAX_ROWS)))
}

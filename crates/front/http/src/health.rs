//! The health checks of a node of any role, on a port of their own.

use std::io;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use skewproof_security::{ConnectionLimits, Listener};
use tokio::net::TcpListener;

use crate::Rejection;
use crate::connections::AxumListener;

/// Answers `/healthz` for ever, and `/readyz` with what `check` says. Neither needs a token.
pub async fn serve_health<F: Future<Output = Result<(), String>> + Send + 'static>(
    listener: TcpListener,
    limits: ConnectionLimits,
    check: impl Fn() -> F + Clone + Send + Sync + 'static,
) -> io::Result<()> {
    let ready = move || async move { readiness(check().await) };
    let router = Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready));
    axum::serve(
        AxumListener(Listener::limited(listener, None, limits)),
        router,
    )
    .await
}

pub(crate) fn readiness(health: Result<(), String>) -> Result<&'static str, Rejection> {
    health.map_err(|reason| Rejection::new(StatusCode::SERVICE_UNAVAILABLE, reason))?;
    Ok("ready\n")
}

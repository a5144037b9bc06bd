//! Authentication for HTTP. Every route that is not explicitly open requires a token with the right
//! role.
//!
//! A route that is not named here needs a reader for GET, and an administrator for any other
//! method. Ingest bypasses the router, so it calls [`identify`] and [`refuse`] itself.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use skewproof_security::{Action, User, Users};

use crate::Rejection;
use crate::body::MAX_BODY_BYTES;

/// How long a refused request may go on sending.
const DISCARD_LIMIT: Duration = Duration::from_secs(5);

/// The name of the user who sent a request. It is empty where security is off.
#[derive(Clone, Default)]
pub struct Caller(pub Arc<str>);

/// Marks a request whose user may not see streams' records.
#[derive(Clone)]
pub struct SeesNoRecords;

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(head.extensions.remove().unwrap_or_default())
    }
}

/// Lets a request through, or answers 401 or 403.
pub async fn admit(State(users): State<Users>, request: Request, next: Next) -> Response {
    let (mut head, body) = request.into_parts();
    let user = match authorise(&users, &head) {
        Ok(user) => user,
        Err(rejection) => return refuse(rejection, &head.headers, body).await,
    };
    head.extensions.insert(Caller(user.name.clone()));
    if user.rights.check(Action::Define).is_err() {
        head.extensions.insert(SeesNoRecords);
    }
    let response = tokio::select! {
        biased;
        () = users.clone().revoked(user.clone()) => return stranger().into_response(),
        response = next.run(Request::from_parts(head, body)) => response,
    };
    let kind = response.headers().get(header::CONTENT_TYPE);
    if kind.is_none_or(|kind| kind != "text/event-stream") {
        return response;
    }
    let revoked = users.revoked(user);
    response.map(|events| Body::from_stream(events.into_data_stream().take_until(revoked)))
}

fn authorise(users: &Users, head: &Parts) -> Result<Arc<User>, Rejection> {
    let user = identify(users, &head.headers)?;
    let route = head
        .extensions
        .get::<MatchedPath>()
        .map(MatchedPath::as_str);
    user.rights.check(match (&head.method, route) {
        (&Method::GET | &Method::HEAD, _) | (_, Some("/v1/sql" | "/v1/subscribe")) => Action::Read,
        _ => Action::Administer,
    })?;
    Ok(user)
}

/// The user whose token a request bears.
pub fn identify(users: &Users, headers: &HeaderMap) -> Result<Arc<User>, Rejection> {
    let user = token(headers).and_then(|token| users.bearer_of(token));
    user.ok_or_else(stranger)
}

/// The answer to a request whose token is nobody's, or has been revoked since the request began.
pub fn stranger() -> Rejection {
    let error = "expected the header Authorization: Bearer TOKEN, with a user's token";
    Rejection::new(StatusCode::UNAUTHORIZED, error)
}

/// Answers a request whose body has not been read.
pub async fn refuse(rejection: Rejection, headers: &HeaderMap, body: Body) -> Response {
    if !headers.contains_key(header::EXPECT) {
        discard(body).await;
    }
    rejection.into_response()
}

fn token(headers: &HeaderMap) -> Option<&str> {
    let value = headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, token) = value.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// Most clients look at the answer only once they have sent everything. If the connection broke
/// first, they would take the refusal for an outage and retry for ever.
async fn discard(body: Body) {
    let (mut chunks, mut bytes) = (body.into_data_stream(), 0);
    let read = async {
        while bytes <= MAX_BODY_BYTES
            && let Some(Ok(chunk)) = chunks.next().await
        {
            bytes += chunk.len();
        }
    };
    let _ = tokio::time::timeout(DISCARD_LIMIT, read).await;
}

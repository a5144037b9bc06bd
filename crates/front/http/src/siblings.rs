//! The cluster's other gateways, to which the console moves when its own falls silent.
//!
//! A browser lets a page read only from its own origin, unless both the page and the other server allow
//! it. Both allow exactly the origins that the operator has listed, and no pattern. `localhost` is `127.0.0.1`.

use std::str::FromStr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

/// Where browsers reach a gateway, such as `https://front1:6876`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin(String);

impl FromStr for Origin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim_end_matches('/').to_ascii_lowercase();
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:[]".contains(c);
        // A browser leaves out the default port.
        let origin = match text.split_once("://") {
            Some((_, host)) if host.is_empty() || !host.chars().all(is_plain) => None,
            Some(("http", _)) => Some(text.trim_end_matches(":80")),
            Some(("https", _)) => Some(text.trim_end_matches(":443")),
            _ => None,
        };
        (origin.map(|it| Self(it.into())))
            .ok_or("expected an address such as https://host:6876, with no path")
    }
}

impl Origin {
    /// As a browser writes it.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// The `Origin` header of a request from the console of one of `siblings`.
pub fn origin_among<'a>(siblings: &[Origin], headers: &'a HeaderMap) -> Option<&'a HeaderValue> {
    let origin = headers.get(header::ORIGIN)?;
    let as_listed = origin
        .to_str()
        .ok()?
        .replace("://localhost:", "://127.0.0.1:");
    (siblings
        .iter()
        .any(|it| *origin == it.0 || as_listed == it.0))
    .then_some(origin)
}

/// Lets the consoles of `siblings` read the answers. A browser asks first, without a token, if it has one to send.
pub async fn share(
    State(siblings): State<Arc<[Origin]>>,
    request: Request,
    next: Next,
) -> Response {
    let Some(origin) = origin_among(&siblings, request.headers()).cloned() else {
        return next.run(request).await;
    };
    let mut response = if request.method() == Method::OPTIONS {
        let allowed = [
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization"),
            (header::ACCESS_CONTROL_MAX_AGE, "600"),
        ];
        (StatusCode::NO_CONTENT, allowed).into_response()
    } else {
        next.run(request).await
    };
    (response.headers_mut()).insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_written_as_a_browser_writes_it_and_is_no_pattern() {
        let parse = |text: &str| Some(text.parse::<Origin>().ok()?.0);
        assert_eq!(
            parse("HTTPS://Front1:443/").as_deref(),
            Some("https://front1")
        );
        assert_eq!(
            parse("http://[::1]:6876").as_deref(),
            Some("http://[::1]:6876")
        );
        for wrong in [
            "front1:6876",
            "http://",
            "http://*.corp",
            "http://a/b",
            "http://a; b",
            "ftp://a",
        ] {
            assert_eq!(parse(wrong), None, "{wrong}");
        }
    }
}

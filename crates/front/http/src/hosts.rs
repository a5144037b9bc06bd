//! Keeps other sites' pages from using a browser to reach the gateway.
//!
//! A page has two ways in, and each has its check.
//!
//! - It can point its own DNS name at the gateway (*DNS rebinding*). The browser then takes the gateway
//!   for the page's own site, but still sends that name in `Host`. So a name must be one that we know.
//!   An IP address cannot be rebound, and is always accepted.
//! - It can send a form, a script's request or a link to the gateway's real address. The browser then
//!   says where the request comes from, in `Origin`, `Sec-Fetch-Site` or `Referer`.
//!
//! Clients that are not browsers send none of the last three, so only the first check concerns them.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::str::FromStr;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::{HeaderMap, Method, StatusCode, header};

use crate::Rejection;
use crate::rejection::shorten;
use crate::siblings::{Origin, origin_among};

const SETTING: &str = "--allowed-hosts (or SKEWPROOF_ALLOWED_HOSTS)";

/// A host's name, `*.example.com` for every name that ends so, or `*` for any name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostPattern(String);

impl FromStr for HostPattern {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.strip_prefix("*.").unwrap_or(text);
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if text == "*" || (!name.is_empty() && name.chars().all(is_plain)) {
            Ok(Self(text.trim_end_matches('.').to_ascii_lowercase()))
        } else {
            Err("expected a name such as example.com or *.example.com, with no scheme or port")
        }
    }
}

impl HostPattern {
    /// The pattern as it would be written.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    fn matches(&self, name: &str) -> bool {
        match self.0.strip_prefix('*') {
            Some(suffix) => name.to_ascii_lowercase().ends_with(suffix),
            None => name.eq_ignore_ascii_case(&self.0),
        }
    }
}

/// The names by which a gateway may be reached, besides `localhost` and IP addresses.
#[derive(Clone, Debug, Default)]
pub struct Hosts {
    /// The gateway's own names. Pages at their other ports are foreign.
    pub own: Vec<HostPattern>,
    /// The names that an operator has allowed. Their pages are trusted too, because a proxy may
    /// replace `Host` and leave `Origin` alone. `*` trusts no page.
    pub allowed: Vec<HostPattern>,
    /// Where browsers reach each of the cluster's gateways. Their pages are trusted.
    pub siblings: Arc<[Origin]>,
}

impl Hosts {
    /// Refuses a request that is addressed to an unknown name, or comes from a foreign page.
    pub(crate) fn check(&self, request: &Request) -> Result<(), Rejection> {
        let headers = request.headers();
        let in_target = request.uri().authority().map(|host| host.as_str());
        let host = in_target.or_else(|| text(headers, header::HOST.as_str()));
        if let Some(name) = host.map(name_of).filter(|name| !self.knows(name)) {
            return Err(refusal(format!(
                "this gateway is not known as \"{}\": if that name is right, add it to {SETTING}",
                shorten(name)
            )));
        }
        // Anyone may link to the console, which does nothing until its own scripts ask.
        if request.method() == Method::GET && request.uri().path() == "/" {
            return Ok(());
        }
        let page = text(headers, "origin").or_else(|| text(headers, "referer"));
        let foreign = match (page.map(authority_of), text(headers, "sec-fetch-site")) {
            (Some(page), _) if host.is_some_and(|host| host.eq_ignore_ascii_case(page)) => None,
            (Some(page), _) if self.trusts(name_of(page)) => None,
            (Some(_), _) if origin_among(&self.siblings, headers).is_some() => None,
            (Some(page), _) => Some(format!("\"{}\"", shorten(page))),
            (None, None | Some("same-origin" | "none")) => None,
            (None, Some(_)) => Some("another site".to_owned()),
        };
        foreign.map_or(Ok(()), |page| {
            Err(refusal(format!(
                "this request comes from a page of {page}: to trust that site, add its name to {SETTING}"
            )))
        })
    }

    fn knows(&self, name: &str) -> bool {
        let bracketed = name.strip_prefix('[').and_then(|ip| ip.strip_suffix(']'));
        name.parse::<Ipv4Addr>().is_ok()
            || bracketed.is_some_and(|ip| ip.parse::<Ipv6Addr>().is_ok())
            || name.eq_ignore_ascii_case("localhost")
            || (self.own.iter().chain(&self.allowed)).any(|pattern| pattern.matches(name))
    }

    fn trusts(&self, name: &str) -> bool {
        (self.allowed.iter()).any(|pattern| pattern.as_str() != "*" && pattern.matches(name))
    }
}

fn refusal(error: String) -> Rejection {
    Rejection::new(StatusCode::FORBIDDEN, error)
}

/// A header that is not text must not count as absent, so it becomes a name that nobody has.
fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    Some(headers.get(name)?.to_str().unwrap_or("?"))
}

/// The host and port of a URL.
fn authority_of(url: &str) -> &str {
    let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
    rest.split(['/', '?', '#']).next().unwrap_or(rest)
}

/// `host:port` without its port.
fn name_of(authority: &str) -> &str {
    let name = match authority.rsplit_once(':') {
        Some((name, port)) if port.bytes().all(|byte| byte.is_ascii_digit()) => name,
        _ => authority,
    };
    name.trim_end_matches('.')
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    fn admits(allowed: &[&str], headers: &[(&str, &str)]) -> bool {
        let parse = |text: &&str| text.parse().expect("a pattern");
        let hosts = Hosts {
            own: vec![parse(&"front1")],
            allowed: allowed.iter().map(parse).collect(),
            siblings: ["http://front2:1".parse().expect("an origin")].into(),
        };
        let request = (headers.iter()).fold(Request::post("/v1/sql"), |request, (name, value)| {
            request.header(*name, value.as_bytes())
        });
        let request = request.body(Body::empty()).expect("a request");
        hosts.check(&request).is_ok()
    }

    #[test]
    fn a_name_must_be_known() {
        let known = [
            "10.1.2.3:80",
            "[::1]:6876",
            "[::1]",
            "LocalHost.:1",
            "front1",
            "a.corp:1",
        ];
        for host in known {
            assert!(admits(&["*.corp"], &[("host", host)]), "{host}");
        }
        let unknown = [
            "evil.test",
            "127.0.0.1.evil.test",
            "localhost.evil.test",
            "evilcorp",
            "é",
        ];
        for host in unknown {
            assert!(!admits(&["*.corp"], &[("host", host)]), "{host}");
            assert!(admits(&["*"], &[("host", host)]), "{host}");
        }
    }

    #[test]
    fn a_page_must_be_our_own_or_allowed() {
        let from = |header, page| admits(&["*", "proxy"], &[("host", "front1:1"), (header, page)]);
        for header in ["origin", "referer"] {
            assert!(from(header, "http://front1:1") && from(header, "https://proxy"));
            for page in [
                "http://front1:2",
                "http://10.0.0.1",
                "null",
                "http://evil/proxy",
            ] {
                assert!(!from(header, page), "{page}");
            }
        }
        assert!(from("origin", "http://front2:1") && !from("origin", "http://front2:2"));
        assert!(from("sec-fetch-site", "none") && from("sec-fetch-site", "same-origin"));
        assert!(!from("sec-fetch-site", "cross-site") && !from("sec-fetch-site", "same-site"));
    }
}

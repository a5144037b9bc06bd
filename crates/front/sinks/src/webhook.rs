//! Posts to webhooks, and says what their answers mean.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use anyhow::anyhow;
use reqwest::header::{CONTENT_TYPE, DATE, RETRY_AFTER};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use skewproof_gateway::Undelivered;

const TIME_LIMIT: Duration = Duration::from_secs(10);
const MAX_ANSWER_BYTES: usize = 32 << 20;

pub struct Webhooks(LazyLock<reqwest::Result<reqwest::Client>>);

impl Webhooks {
    pub fn new() -> Self {
        // A redirect would lead to an address that nobody has allowed.
        Self(LazyLock::new(|| {
            reqwest::Client::builder()
                .redirect(reqwest::redirect::Policy::none())
                .timeout(TIME_LIMIT)
                .build()
        }))
    }

    fn request(
        &self,
        method: Method,
        url: &str,
        headers: &[(String, String)],
    ) -> anyhow::Result<RequestBuilder> {
        let client = self.0.as_ref().map_err(|error| anyhow!("{error}"))?;
        let add =
            |request: RequestBuilder, (name, value): &(String, String)| request.header(name, value);
        Ok(headers.iter().fold(client.request(method, url), add))
    }

    pub async fn get(&self, url: &str, headers: &[(String, String)]) -> anyhow::Result<Vec<u8>> {
        let answer = self.request(Method::GET, url, headers)?.send().await;
        let answer = answer.and_then(Response::error_for_status);
        let (mut answer, mut body) = (answer.map_err(reqwest::Error::without_url)?, Vec::new());
        while let Some(chunk) = answer.chunk().await.map_err(reqwest::Error::without_url)? {
            anyhow::ensure!(body.len() < MAX_ANSWER_BYTES, "the answer is too large");
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }

    /// Returns the date of the answer, if it has one.
    pub async fn post(
        &self,
        url: &str,
        headers: &[(String, String)],
        body: String,
    ) -> Result<Option<SystemTime>, Undelivered> {
        let request = self
            .request(Method::POST, url, headers)?
            .header(CONTENT_TYPE, "application/json");
        let answer = request.body(body).send().await;
        // A webhook may hang up, or hang, over a body that it cannot take.
        let answer = answer.map_err(|it| match it.is_connect() {
            true => Undelivered::Failed(it.without_url().into()),
            false => Undelivered::Choked(it.without_url().into()),
        })?;
        if answer.status().is_success() {
            let date = answer.headers().get(DATE);
            return Ok(date.and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok()));
        }
        let why = anyhow!("the webhook answered {}", answer.status());
        let pause = answer.headers().get(RETRY_AFTER);
        let pause = pause.and_then(|it| requested_pause(it.to_str().ok()?, SystemTime::now()));
        Err(match (answer.status(), pause) {
            (_, Some(pause)) => Undelivered::Busy(why, pause),
            (StatusCode::BAD_REQUEST | StatusCode::UNPROCESSABLE_ENTITY, _) => {
                Undelivered::Invalid(why)
            }
            (StatusCode::PAYLOAD_TOO_LARGE, _) => Undelivered::TooLarge(why),
            (StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS, None) => {
                Undelivered::Failed(why)
            }
            (_, None) => Undelivered::Choked(why),
        })
    }
}

/// Reads a `Retry-After`, which is a number of seconds or a date.
fn requested_pause(header: &str, now: SystemTime) -> Option<Duration> {
    let until_date = || {
        let date = httpdate::parse_http_date(header).ok()?;
        Some(date.duration_since(now).unwrap_or_default())
    };
    header
        .parse()
        .ok()
        .map(Duration::from_secs)
        .or_else(until_date)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_given_in_seconds_or_by_a_date() {
        let pause = |it| requested_pause(it, SystemTime::UNIX_EPOCH).map(|it| it.as_secs());
        assert_eq!(pause("20"), Some(20));
        assert_eq!(pause("Thu, 01 Jan 1970 00:01:00 GMT"), Some(60));
        assert_eq!(pause("-1"), None);
    }
}

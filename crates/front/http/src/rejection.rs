//! Every answer other than 200: a status, and a JSON body whose `error` says why.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use skewproof_input::Refusal;
use skewproof_query::{Column, SqlError};
use skewproof_security::Forbidden;

/// Why a request was not carried out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rejection {
    /// The HTTP status.
    #[serde(skip)]
    pub status: StatusCode,
    /// The whole reason, for a person. It repeats the row and the column.
    pub error: String,
    /// The record at fault, counting from 1. A CSV header does not count.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub row: Option<usize>,
    /// The column at fault.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// With 409, the id of the relation that now has the name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relation: Option<u64>,
}

impl Rejection {
    pub(crate) fn new(status: StatusCode, error: impl Display) -> Self {
        Self {
            status,
            error: error.to_string(),
            row: None,
            column: None,
            relation: None,
        }
    }

    pub(crate) fn invalid(error: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error)
    }

    pub(crate) fn too_large(what: &str, limit_bytes: usize) -> Self {
        let error = format!(
            "expected at most {} MiB of {what}: send fewer records at a time",
            limit_bytes >> 20
        );
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, error)
    }

    /// Whether the request itself is at fault, so that sending it again cannot help.
    pub(crate) fn is_malformed(&self) -> bool {
        use StatusCode as Status;
        matches!(
            self.status,
            Status::BAD_REQUEST | Status::PAYLOAD_TOO_LARGE | Status::UNSUPPORTED_MEDIA_TYPE
        )
    }

    /// A value, or a whole array, that `column` cannot hold.
    pub(crate) fn mismatch(column: &Column, found: impl Display) -> Self {
        let not_null = if column.nullable { "" } else { " NOT NULL" };
        let expected = column.ty.to_string().to_uppercase();
        let found = shorten(&found.to_string());
        Self::invalid(format!("expected {expected}{not_null}, found {found}"))
            .in_column(&column.name)
    }

    pub(crate) fn in_query(mut self, index: Option<usize>) -> Self {
        if let Some(index) = index {
            self.error = format!("query {index}: {}", self.error);
        }
        self
    }

    pub(crate) fn in_column(mut self, name: &str) -> Self {
        let name = shorten(name);
        self.error = format!("column \"{name}\": {}", self.error);
        self.column = Some(name);
        self
    }

    /// Names the record at `index`, which counts from 0.
    pub(crate) fn at_row(mut self, index: usize) -> Self {
        let separator = if self.column.is_some() { "," } else { ":" };
        self.error = format!("row {}{separator} {}", index + 1, self.error);
        self.row = Some(index + 1);
        self
    }

    /// The same, unless the request is only too large.
    pub(crate) fn at_row_if_invalid(self, index: usize) -> Self {
        match self.status {
            StatusCode::BAD_REQUEST => self.at_row(index),
            _ => self,
        }
    }

    /// Adds what to do about it.
    pub(crate) fn with_remedy(mut self, remedy: impl Display) -> Self {
        self.error = format!("{}; {remedy}", self.error);
        self
    }

    /// The reason, for a record that was decoded alone.
    pub(crate) fn without_row(self) -> String {
        let reason = self.row.and_then(|_| self.error.splitn(3, ' ').nth(2));
        reason.unwrap_or(&self.error).to_owned()
    }
}

/// Errors quote the request, and must not grow with it.
pub(crate) fn shorten(text: &str) -> String {
    match text.char_indices().nth(80) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Overloaded(reason) => Self::new(StatusCode::TOO_MANY_REQUESTS, reason),
            Refusal::Unknown(reason) => Self::new(StatusCode::SERVICE_UNAVAILABLE, reason),
        }
    }
}

impl From<Forbidden> for Rejection {
    fn from(forbidden: Forbidden) -> Self {
        Self::new(StatusCode::FORBIDDEN, forbidden)
    }
}

impl From<SqlError> for Rejection {
    fn from(error: SqlError) -> Self {
        let status = match (error.code.as_str(), error.code.get(..2)) {
            ("42P01", _) => StatusCode::NOT_FOUND,
            // These SQLSTATE classes describe a problem with the cluster, and not with the
            // statement.
            (_, Some("08" | "40" | "53" | "55" | "57" | "58" | "XX")) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            _ => StatusCode::BAD_REQUEST,
        };
        Self::new(status, error)
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if matches!(
            self.status,
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
        ) {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if self.status == StatusCode::UNAUTHORIZED {
            let scheme = HeaderValue::from_static("Bearer");
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, scheme);
        }
        response
    }
}

//! How a body says that it is written, and the undoing of its compression.

use std::io::Read;

use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Rejection;
use crate::body::MAX_BODY_BYTES;

/// An encoding of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// Arrow's IPC stream, whose buffers may be compressed.
    Arrow,
    /// A JSON object on each line.
    Ndjson,
    /// A JSON array of objects, or objects one after another.
    Json,
    /// CSV with a header. An empty field is NULL unless it is quoted.
    Csv,
    /// The same with tabs.
    Tsv,
    /// A whole Parquet file.
    Parquet,
}

/// A `Content-Encoding`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    /// One member or several.
    Gzip,
    /// One frame or several.
    Zstd,
}

/// What becomes of a field that matches no column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Unknown {
    /// The body is refused.
    #[default]
    Error,
    /// It is passed over. Some other field must match.
    Ignore,
}

/// What a row of CSV is that has only separators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EmptyRows {
    /// A blank line, as from a spreadsheet.
    Skip,
    /// A record of NULLs, as from a database.
    Keep,
}

/// All that a request says about its body.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Its `Content-Type`.
    pub format: Format,
    /// Its `Content-Encoding`.
    pub compression: Option<Compression>,
    /// What is between the fields of CSV, if not the format's usual byte.
    pub delimiter: Option<u8>,
    /// The parameter `unknown`.
    pub unknown: Unknown,
    /// The parameter `empty_rows`. Without it, such a row is refused.
    pub empty_rows: Option<EmptyRows>,
}

impl Format {
    /// Each format's media type.
    pub const MEDIA_TYPES: [(&str, Self); 6] = [
        ("application/vnd.apache.arrow.stream", Self::Arrow),
        ("application/x-ndjson", Self::Ndjson),
        ("application/json", Self::Json),
        ("text/csv", Self::Csv),
        ("text/tab-separated-values", Self::Tsv),
        ("application/vnd.apache.parquet", Self::Parquet),
    ];
}

impl From<Format> for Reading {
    fn from(format: Format) -> Self {
        Self {
            format,
            compression: None,
            delimiter: None,
            unknown: Unknown::Error,
            empty_rows: None,
        }
    }
}

impl Reading {
    pub(crate) fn of(headers: &HeaderMap) -> Result<Self, Rejection> {
        let unsupported = |error: String| Rejection::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, error);
        let text = |name| headers.get(name).map(|it| it.to_str().unwrap_or("?"));
        let compression = Compression::of(headers)?;
        let media_type = text(header::CONTENT_TYPE).and_then(|it| it.split(';').next());
        let media_type = media_type.unwrap_or_default().trim();
        let known = (Format::MEDIA_TYPES.iter()).find(|it| it.0.eq_ignore_ascii_case(media_type));
        let (_, format) = known.ok_or_else(|| {
            let names = Format::MEDIA_TYPES.map(|(name, _)| name).join(", ");
            unsupported(format!(
                "expected a Content-Type among {names}, found \"{media_type}\""
            ))
        })?;
        Ok(Self {
            compression,
            ..Self::from(*format)
        })
    }

    /// Adds the parameters of these names.
    pub(crate) fn with(
        self,
        delimiter: Option<char>,
        unknown: Option<Unknown>,
        empty_rows: Option<EmptyRows>,
    ) -> Result<Self, Rejection> {
        let is_sound =
            |it: char| (it.is_ascii_punctuation() || " \t\x01\x1f".contains(it)) && it != '"';
        if delimiter
            .is_some_and(|it| !is_sound(it) || !matches!(self.format, Format::Csv | Format::Tsv))
        {
            return Err(Rejection::invalid(
                "expected a delimiter only for CSV, and one such as ; or | or %09",
            ));
        }
        Ok(Self {
            delimiter: delimiter.map(|it| it as u8),
            unknown: unknown.unwrap_or_default(),
            empty_rows,
            ..self
        })
    }
}

impl Compression {
    pub(crate) fn of(headers: &HeaderMap) -> Result<Option<Self>, Rejection> {
        let encoding = (headers.get(header::CONTENT_ENCODING)).map(|it| it.to_str().unwrap_or("?"));
        match encoding.map(str::to_ascii_lowercase).as_deref() {
            None | Some("identity") => Ok(None),
            Some("gzip" | "x-gzip") => Ok(Some(Self::Gzip)),
            Some("zstd") => Ok(Some(Self::Zstd)),
            Some(other) => Err(Rejection::new(
                StatusCode::UNSUPPORTED_MEDIA_TYPE,
                format!("expected a Content-Encoding of gzip or zstd, found \"{other:.80}\""),
            )),
        }
    }

    /// Stops as soon as the result is larger than a body may be.
    pub(crate) fn expand(self, body: &[u8]) -> Result<Bytes, Rejection> {
        let mut expanded = Vec::with_capacity(MAX_BODY_BYTES.min(8 * body.len()));
        let limit = MAX_BODY_BYTES as u64 + 1;
        let read = match self {
            Self::Gzip => {
                (flate2::bufread::MultiGzDecoder::new(body).take(limit)).read_to_end(&mut expanded)
            }
            Self::Zstd => zstd::Decoder::with_buffer(body)
                .and_then(|it| it.take(limit).read_to_end(&mut expanded)),
        };
        read.map_err(|error| {
            Rejection::invalid(format!(
                "expected a body that is compressed as its Content-Encoding says ({error})"
            ))
        })?;
        if expanded.len() > MAX_BODY_BYTES {
            return Err(Rejection::too_large(
                "body once it is expanded",
                MAX_BODY_BYTES,
            ));
        }
        Ok(expanded.into())
    }
}

/// A body of text without its byte order mark. One that is plainly something else is refused by name.
pub fn text(body: &[u8]) -> Result<&[u8], Rejection> {
    let found = match body {
        [0x1f, 0x8b, ..] => "gzip; send the header Content-Encoding: gzip",
        [0x28, 0xb5, 0x2f, 0xfd, ..] => "zstd; send the header Content-Encoding: zstd",
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [_, 0, _, 0, ..] | [0, _, 0, _, ..] => {
            "UTF-16; save the file as UTF-8"
        }
        _ => return Ok(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body)),
    };
    Err(Rejection::invalid(format!("expected UTF-8, found {found}")))
}

pub fn not_utf8() -> Rejection {
    Rejection::invalid("expected UTF-8; save the file in that encoding")
}

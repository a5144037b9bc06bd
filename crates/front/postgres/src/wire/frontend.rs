//! Decodes what clients send.
//!
//! pgwire's decoders trust the counts inside a message and panic when they lie, so it only
//! encodes our replies. Here every read is checked against the message's own length.

use bytes::{Buf, Bytes};
use skewproof_query::SqlError;

use crate::error::protocol_violation;

const CANCEL_CODE: i32 = 80_877_102;
const TLS_CODE: i32 = 80_877_103;
const GSS_CODE: i32 = 80_877_104;

/// The first packet of a connection.
pub(super) enum Greeting {
    /// A request for TLS. Another greeting follows the answer.
    Tls,
    /// The same for GSS encryption.
    Gss,
    Cancel {
        process: i32,
        secret: i32,
    },
    Start {
        minor_version: u16,
        parameters: Vec<(String, String)>,
    },
}

/// What a Describe or a Close refers to.
pub(super) enum Target {
    Statement(String),
    Portal(String),
}

/// Which values of a row, or which parameters, travel in binary.
#[derive(Clone, Default)]
pub(super) struct Formats(Vec<bool>);

impl Formats {
    pub fn all_binary() -> Self {
        Self(vec![true])
    }

    pub fn is_binary(&self, position: usize) -> bool {
        match self.0.as_slice() {
            [all] => *all,
            each => each.get(position).copied().unwrap_or(false),
        }
    }
}

pub(super) struct Bind {
    pub portal: String,
    pub statement: String,
    pub argument_formats: Formats,
    pub arguments: Vec<Option<Bytes>>,
    pub result_formats: Formats,
}

/// A message of an established session.
pub(super) enum Message {
    Query(String),
    Parse {
        name: String,
        sql: String,
        oids: Vec<u32>,
    },
    Bind(Bind),
    Describe(Target),
    Execute {
        portal: String,
        row_limit: Option<usize>,
    },
    Close(Target),
    Flush,
    Sync,
    Terminate,
    /// What a client still sends after its `COPY FROM` has failed.
    StrayCopy,
}

impl Greeting {
    pub fn decode(body: Bytes) -> Result<Self, SqlError> {
        let mut body = Body(body);
        match body.i32()? {
            TLS_CODE => Ok(Self::Tls),
            GSS_CODE => Ok(Self::Gss),
            CANCEL_CODE => Ok(Self::Cancel {
                process: body.i32()?,
                secret: body.i32()?,
            }),
            version if version >> 16 == 3 => {
                let mut parameters = Vec::new();
                loop {
                    let name = body.text()?;
                    if name.is_empty() {
                        return Ok(Self::Start {
                            minor_version: version as u16,
                            parameters,
                        });
                    }
                    parameters.push((name, body.text()?));
                }
            }
            _ => Err(protocol_violation(
                "only version 3 of the protocol is supported",
            )),
        }
    }
}

impl Message {
    pub fn decode(tag: u8, body: Bytes) -> Result<Self, SqlError> {
        let mut body = Body(body);
        Ok(match tag {
            b'Q' => Self::Query(body.text()?),
            b'P' => Self::Parse {
                name: body.text()?,
                sql: body.text()?,
                oids: body.list(|body| Ok(body.i32()? as u32))?,
            },
            b'B' => Self::Bind(Bind {
                portal: body.text()?,
                statement: body.text()?,
                argument_formats: body.formats()?,
                arguments: body.list(Body::argument)?,
                result_formats: body.formats()?,
            }),
            b'D' => Self::Describe(body.target()?),
            b'E' => Self::Execute {
                portal: body.text()?,
                row_limit: usize::try_from(body.i32()?).ok().filter(|&limit| limit > 0),
            },
            b'C' => Self::Close(body.target()?),
            b'H' => Self::Flush,
            b'S' => Self::Sync,
            b'X' => Self::Terminate,
            b'd' | b'c' | b'f' => Self::StrayCopy,
            _ => return Err(protocol_violation(format!("unknown message type {tag}"))),
        })
    }
}

/// Checks that `bytes` are text as PostgreSQL defines it.
pub(super) fn utf8(bytes: &[u8]) -> Result<String, SqlError> {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => Ok(text.to_owned()),
        _ => Err(SqlError::new(
            "22021",
            "invalid byte sequence for encoding \"UTF8\"",
        )),
    }
}

/// The unread rest of one message.
struct Body(Bytes);

fn truncated() -> SqlError {
    protocol_violation("a message is shorter than its contents")
}

impl Body {
    fn i32(&mut self) -> Result<i32, SqlError> {
        self.0.try_get_i32().map_err(|_| truncated())
    }

    fn u16(&mut self) -> Result<u16, SqlError> {
        self.0.try_get_u16().map_err(|_| truncated())
    }

    fn text(&mut self) -> Result<String, SqlError> {
        let length = self
            .0
            .iter()
            .position(|&byte| byte == 0)
            .ok_or_else(truncated)?;
        utf8(&self.0.split_to(length + 1)[..length])
    }

    fn list<T>(
        &mut self,
        item: impl Fn(&mut Self) -> Result<T, SqlError>,
    ) -> Result<Vec<T>, SqlError> {
        (0..self.u16()?).map(|_| item(self)).collect()
    }

    fn formats(&mut self) -> Result<Formats, SqlError> {
        self.list(|body| Ok(body.u16()? != 0)).map(Formats)
    }

    fn argument(&mut self) -> Result<Option<Bytes>, SqlError> {
        match usize::try_from(self.i32()?) {
            Err(_) => Ok(None),
            Ok(length) if length <= self.0.len() => Ok(Some(self.0.split_to(length))),
            Ok(_) => Err(truncated()),
        }
    }

    fn target(&mut self) -> Result<Target, SqlError> {
        match self.0.try_get_u8() {
            Ok(b'S') => Ok(Target::Statement(self.text()?)),
            Ok(b'P') => Ok(Target::Portal(self.text()?)),
            _ => Err(protocol_violation("expected a statement or a portal")),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_bytes_cause_a_panic(
            tag in prop::sample::select(b"QPBDEC?".to_vec()),
            body in prop::collection::vec(prop_oneof![4 => 0..3u8, 1 => any::<u8>()], 0..40),
        ) {
            let _ = Greeting::decode(body.clone().into());
            let _ = Message::decode(tag, body.into());
        }
    }

    #[test]
    fn an_argument_longer_than_its_message_is_refused() {
        let body = Bytes::from_static(b"\0\0\0\0\0\x01\x7f\xff\xff\xffabc");
        assert_eq!(Message::decode(b'B', body).err(), Some(truncated()));
    }
}

//! A user's one secret, and the hashes of it that a gateway keeps.
//!
//! Nobody chooses a secret: each has 192 random bits. So a fast hash protects it as well as a slow
//! one would, and an HTTP request pays for one SHA-256.

use std::num::NonZeroU32;

use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

/// The fewest that SCRAM allows.
pub(crate) const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).expect("not zero");
pub(crate) const SECRET_BYTES: usize = 24;

pub(crate) type Hash = [u8; 32];

/// `USER.SECRET`: a bearer token for HTTP, and that user's password for SQL.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    pub(crate) fn new(user: &str, secret: &[u8]) -> Self {
        let digits: String = secret.iter().map(|byte| format!("{byte:02x}")).collect();
        Self(format!("{user}.{digits}"))
    }

    /// The name of the user that the token claims to belong to.
    pub fn user(&self) -> &str {
        user_of(&self.0)
    }

    /// The whole token.
    pub fn reveal(&self) -> &str {
        &self.0
    }
}

impl From<String> for Token {
    fn from(text: String) -> Self {
        Self(text)
    }
}

pub(crate) fn user_of(token: &str) -> &str {
    token.split_once('.').map_or("", |(user, _)| user)
}

/// Enough to recognise a token, but not to stand in for it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hashes {
    #[serde(with = "as_base64")]
    pub salt: Hash,
    #[serde(with = "as_base64")]
    pub stored_key: Hash,
    #[serde(with = "as_base64")]
    pub server_key: Hash,
    #[serde(with = "as_base64")]
    pub bearer: Hash,
}

impl Hashes {
    pub fn of(token: &Token, salt: Hash) -> Self {
        let mut salted = Hash::default();
        let (algorithm, password) = (pbkdf2::PBKDF2_HMAC_SHA256, token.0.as_bytes());
        pbkdf2::derive(algorithm, ITERATIONS, &salt, password, &mut salted);
        Self {
            salt,
            stored_key: sha256(&[&sign(&salted, b"Client Key")]),
            server_key: sign(&salted, b"Server Key"),
            bearer: bearer_hash(&token.0),
        }
    }

    pub fn match_bearer(&self, token: &str) -> bool {
        bearer_hash(token).ct_eq(&self.bearer).into()
    }
}

/// Hashes a token with a prefix. HMAC replaces a long key by its plain hash, so without the prefix,
/// the stored hash could be used as the password in SCRAM.
fn bearer_hash(token: &str) -> Hash {
    sha256(&[b"Bearer ", token.as_bytes()])
}

pub(crate) fn sha256(parts: &[&[u8]]) -> Hash {
    let mut context = digest::Context::new(&digest::SHA256);
    parts.iter().for_each(|part| context.update(part));
    let digest = context.finish();
    std::array::from_fn(|index| digest.as_ref()[index])
}

pub(crate) fn sign(key: &[u8], message: &[u8]) -> Hash {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    std::array::from_fn(|index| tag.as_ref()[index])
}

mod as_base64 {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Hash;

    pub fn serialize<S: Serializer>(hash: &Hash, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&BASE64_STANDARD.encode(hash))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Hash, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(input)?);
        let hash = bytes.ok().and_then(|bytes| bytes.try_into().ok());
        hash.ok_or_else(|| Error::custom("expected 32 bytes in base64"))
    }
}

//! The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), without channel binding. No I/O.
//!
//! An unknown user is led through the same steps as a known one, and fails at the same point.

use base64::prelude::{BASE64_STANDARD, Engine};
use subtle::ConstantTimeEq;

use crate::secret::{Hash, Hashes, ITERATIONS, sha256, sign};

/// An exchange that awaits the client's proof.
pub struct Scram {
    hashes: Hashes,
    client_first: String,
    server_first: String,
    /// What the client's last message must say before its proof.
    client_final: String,
}

impl Scram {
    /// The mechanism's name in SASL.
    pub const MECHANISM: &str = "SCRAM-SHA-256";

    /// `None` if the client's first message is malformed.
    pub(crate) fn start(hashes: Hashes, message: &str, our_nonce: &str) -> Option<Self> {
        let (header, client_first) = message.split_at_checked(3)?;
        let (name, rest) = client_first.split_once(",r=")?;
        let their_nonce = rest.split(',').next()?;
        if !matches!(header, "n,," | "y,,") || !name.starts_with("n=") || their_nonce.is_empty() {
            return None;
        }
        let (salt, header) = (
            BASE64_STANDARD.encode(hashes.salt),
            BASE64_STANDARD.encode(header),
        );
        Some(Self {
            hashes,
            client_first: client_first.to_owned(),
            server_first: format!("r={their_nonce}{our_nonce},s={salt},i={ITERATIONS}"),
            client_final: format!("c={header},r={their_nonce}{our_nonce}"),
        })
    }

    /// The answer to the client's first message.
    pub fn challenge(&self) -> &str {
        &self.server_first
    }

    /// The server's last message, if the client's proves that it knows the password.
    pub fn verify(self, message: &str) -> Option<String> {
        let proof = message
            .strip_prefix(&self.client_final)?
            .strip_prefix(",p=")?;
        let proof: Hash = BASE64_STANDARD.decode(proof).ok()?.try_into().ok()?;
        let transcript = [self.client_first, self.server_first, self.client_final].join(",");
        let signature = sign(&self.hashes.stored_key, transcript.as_bytes());
        let client_key: Hash = std::array::from_fn(|index| proof[index] ^ signature[index]);
        let proven = sha256(&[&client_key]).ct_eq(&self.hashes.stored_key);
        bool::from(proven).then(|| {
            let signature = sign(&self.hashes.server_key, transcript.as_bytes());
            format!("v={}", BASE64_STANDARD.encode(signature))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Token;

    const FIRST: &str = "n,,n=,r=theirs";
    /// Computed with Python's hashlib and hmac, for the password `ann.00` and a salt of zeros.
    const FINAL: &str = "c=biws,r=theirsours,p=vzOO5ssiH9G7cG41qZxGriSy/rsTcTfYgtLZCr023vA=";

    fn exchange(password: &str, first: &str, nonce: &str, last: &str) -> Option<String> {
        let hashes = Hashes::of(&Token::from(password.to_owned()), Hash::default());
        Scram::start(hashes, first, nonce)?.verify(last)
    }

    #[test]
    fn a_proof_holds_only_for_its_own_password_and_exchange() {
        let signature = exchange("ann.00", FIRST, "ours", FINAL);
        assert_eq!(
            signature.unwrap(),
            "v=A9Ve0bKVGSZMKUV4jmA7G1xs9h9HHrJv/852+yeDQQw="
        );
        assert!(exchange("ann.01", FIRST, "ours", FINAL).is_none());
        assert!(exchange("ann.00", FIRST, "fresh", FINAL).is_none());
        assert!(exchange("ann.00", "y,,n=,r=theirs", "ours", FINAL).is_none());
    }

    #[test]
    fn no_part_of_a_message_passes_for_the_whole() {
        for end in 0..FIRST.len() {
            assert!(exchange("ann.00", &FIRST[..end], "ours", FINAL).is_none());
        }
        for end in 0..FINAL.len() {
            assert!(exchange("ann.00", FIRST, "ours", &FINAL[..end]).is_none());
        }
    }
}

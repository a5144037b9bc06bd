//! The secret that the nodes of one cluster share. Stored cells and saved input are placed by its
//! hashes, so these functions must never change.

use std::fmt;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{Mixer, draw_secrets};

/// Two unrelated keys: one for SipHash, and one for the fast hash of single words.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seed {
    sip: [u64; 2],
    mixer: Mixer,
}

impl Seed {
    /// A new secret.
    pub fn draw() -> Self {
        Self {
            sip: draw_secrets(),
            mixer: Mixer::default(),
        }
    }

    /// SipHash-1-3 of some bytes. It is a pseudorandom function, so showing it gives away nothing
    /// about the seed or about other inputs. Each `domain` is another such function.
    #[inline]
    pub fn hash(&self, domain: u64, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.sip[0], self.sip[1] ^ domain).hash(bytes)
    }

    /// One [`Mixer::step`] on a word. It must be mixed again before use, and never be shown.
    #[inline(always)]
    pub fn scramble(&self, word: u64) -> u64 {
        self.mixer.step(self.mixer.start(), word)
    }

    /// The key of the fast hash, for work that every node must do alike.
    #[inline(always)]
    pub fn mixer(&self) -> Mixer {
        self.mixer
    }
}

/// The seed of a catalog that belongs to no cluster. It is no secret.
impl Default for Seed {
    fn default() -> Self {
        Self {
            sip: [0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344],
            mixer: Mixer::from_secrets([0xa409_3822_299f_31d0, 0x082e_fa98_ec4e_6c89]),
        }
    }
}

impl fmt::Debug for Seed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Seed").finish_non_exhaustive()
    }
}

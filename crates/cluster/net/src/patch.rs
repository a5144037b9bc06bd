//! Encodes a layout as its difference from an earlier one.
//!
//! Every worker needs each new layout before it can apply the next version, and a layout lists
//! every worker. If layouts were sent whole, the leader's traffic for one change would grow with
//! the square of the number of workers.

use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_control::{Layout, Unreadable};

use crate::message::MESSAGES;

const MAX_LAYOUT_BYTES: u64 = 64 << 20;

/// The difference between two layouts.
#[derive(Serialize, Deserialize)]
pub struct Patch {
    /// The earlier layout's epoch.
    since: u64,
    epoch: u64,
    /// The later layout's encoding, compressed with the earlier one's as the dictionary.
    bytes: Bytes,
}

impl Patch {
    /// The patch that turns `old` into `new`.
    pub fn between(old: &Layout, new: &Layout) -> io::Result<Self> {
        let (known, news) = (MESSAGES.encode(old), MESSAGES.encode(new));
        let level = zstd::DEFAULT_COMPRESSION_LEVEL;
        let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), level, &known)?;
        encoder.include_checksum(true)?;
        encoder.set_pledged_src_size(Some(news.len() as u64))?;
        encoder.write_all(&news)?;
        Ok(Self {
            since: old.epoch,
            epoch: new.epoch,
            bytes: encoder.finish()?.into(),
        })
    }
}

/// The newest layout that a worker has received, still encoded. Applying a patch is cheap and
/// decoding a layout is not, so a worker that has fallen behind applies many patches and decodes
/// only once.
pub struct Patched {
    epoch: u64,
    bytes: Bytes,
}

impl Patched {
    /// Starts from a whole layout.
    pub fn new(layout: &Layout) -> Self {
        Self {
            epoch: layout.epoch,
            bytes: MESSAGES.encode(layout),
        }
    }

    /// The epoch of the layout after all the patches so far.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Applies `patch`, unless it is based on a different layout. In that case the worker's
    /// heartbeats show an old epoch, and a coordinator sends it the whole layout.
    pub fn apply(&mut self, patch: &Patch) -> io::Result<()> {
        if patch.since == self.epoch {
            let mut bytes = Vec::with_capacity(self.bytes.len());
            let decoder = zstd::Decoder::with_ref_prefix(&patch.bytes[..], &self.bytes)?;
            decoder.take(MAX_LAYOUT_BYTES).read_to_end(&mut bytes)?;
            (self.epoch, self.bytes) = (patch.epoch, bytes.into());
        }
        Ok(())
    }

    /// Decodes the layout. The caller must still validate it.
    pub fn decode(&self) -> Result<Layout, Unreadable> {
        MESSAGES.decode(&self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use skewproof_control::{Member, Node, Role};

    fn layout_of(workers: impl Iterator<Item = u64>) -> Layout {
        let member = |id: u64| Member {
            node: Node {
                name: format!("worker-{id}").into(),
                incarnation: id.wrapping_mul(0x9e37_79b9_7f4a_7c15),
                role: Role::Worker,
                address: format!("host-{}:{}", id / 5, 6200 + id % 5).into(),
            },
            joined: 0,
            draining: false,
        };
        Layout {
            workers: workers.map(|id| (id, member(id))).collect(),
            ..Layout::default()
        }
    }

    #[test]
    fn the_loss_of_five_workers_in_a_thousand_is_told_in_a_few_bytes() {
        let old = layout_of(0..1000);
        let new = layout_of((0..1000).filter(|id| id % 200 != 7));
        let patch = Patch::between(&old, &new).unwrap();
        assert!(patch.bytes.len() < 200, "{} bytes", patch.bytes.len());
        let mut patched = Patched::new(&old);
        patched.apply(&patch).unwrap();
        assert_eq!(
            MESSAGES.encode(&patched.decode().unwrap()),
            MESSAGES.encode(&new)
        );
        assert!(Patched::new(&layout_of(1..1001)).apply(&patch).is_err());
    }
}

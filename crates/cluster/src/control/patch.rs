//! A layout as its difference from an earlier one.
//!
//! Every worker needs each layout before it can apply the next version, and a layout lists every
//! worker. Sent whole, one change would cost the leader's link the square of their number.

use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Layout;
use crate::wire;

const MOST_LAYOUT_BYTES: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub struct Patch {
    /// The earlier layout's epoch.
    since: u64,
    epoch: u64,
    /// The later one's encoding, compressed as if it followed the earlier one's, with a checksum.
    bytes: Bytes,
}

impl Patch {
    pub fn between(old: &Layout, new: &Layout) -> io::Result<Self> {
        let (known, news) = (wire::encode(old), wire::encode(new));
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

/// The newest layout that a worker has been told of, still encoded. Patches are cheap to apply and a
/// layout is dear to decode, so a worker that has fallen behind decodes only the last of many.
pub struct Patched {
    epoch: u64,
    bytes: Bytes,
}

impl Patched {
    pub fn new(layout: &Layout) -> Self {
        Self {
            epoch: layout.epoch,
            bytes: wire::encode(layout),
        }
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Ignores a patch to another layout. Its worker is then seen to be behind, and is sent a whole one.
    pub fn apply(&mut self, patch: &Patch) -> io::Result<()> {
        if patch.since == self.epoch {
            let mut bytes = Vec::with_capacity(self.bytes.len());
            let decoder = zstd::Decoder::with_ref_prefix(&patch.bytes[..], &self.bytes)?;
            decoder.take(MOST_LAYOUT_BYTES).read_to_end(&mut bytes)?;
            (self.epoch, self.bytes) = (patch.epoch, bytes.into());
        }
        Ok(())
    }

    pub fn decode(&self) -> Result<Layout, wire::Unreadable> {
        wire::decode(&self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::Member;
    use crate::{Node, Role};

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
        assert_eq!(wire::encode(&patched.decode().unwrap()), wire::encode(&new));
        assert!(Patched::new(&layout_of(1..1001)).apply(&patch).is_err());
    }
}

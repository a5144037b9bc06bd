//! Encodes a layout as its difference from an earlier one.
//!
//! Every worker needs each new layout before it can apply the next version, and a layout lists
//! every worker. If layouts were sent whole, the leader's traffic for one change would grow with
//! the square of the number of workers. A layout also lists every view, so a patch leaves out those
//! that have not changed, and neither end encodes them.

use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_control::{Layout, ViewId};

use crate::message::MESSAGES;

const MAX_LAYOUT_BYTES: u64 = 64 << 20;

/// The difference between two layouts.
#[derive(Serialize, Deserialize)]
pub struct Patch {
    /// The earlier layout's epoch.
    since: u64,
    /// Its [`outline`].
    outline: u64,
    /// The views that have been added, changed or removed.
    views: Vec<ViewId>,
    /// The later layout's [`part`], compressed with the earlier one's as the dictionary.
    bytes: Bytes,
}

/// The encoding of `layout` with no other views than these.
fn part(layout: &Layout, views: &[ViewId]) -> Bytes {
    let views = (views.iter()).filter_map(|id| Some((*id, layout.views.get(id)?.clone())));
    MESSAGES.encode(&Layout {
        epoch: layout.epoch,
        workers: layout.workers.clone(),
        assignment: layout.assignment.clone(),
        views: views.collect(),
        ..Layout::default()
    })
}

/// A checksum of a layout's views and grids. A copy of the log may have another layout under the same epoch.
fn outline(layout: &Layout) -> u64 {
    let numbers = layout.views.iter().flat_map(|(id, view)| {
        let grids = view.all_grids();
        (grids.flat_map(|it| [it.id, it.born, it.from, it.until])).chain([*id, view.emptied_at])
    });
    numbers.fold(0, |sum, it| (sum ^ it).wrapping_mul(0x100_0000_01b3))
}

impl Patch {
    /// The patch that turns `old` into `new`.
    pub fn between(old: &Layout, new: &Layout) -> io::Result<Self> {
        let views = new.views.changed_since(&old.views);
        let (known, news) = (part(old, &views), part(new, &views));
        let level = zstd::DEFAULT_COMPRESSION_LEVEL;
        let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), level, &known)?;
        encoder.include_checksum(true)?;
        encoder.set_pledged_src_size(Some(news.len() as u64))?;
        encoder.write_all(&news)?;
        Ok(Self {
            since: old.epoch,
            outline: outline(old),
            views,
            bytes: encoder.finish()?.into(),
        })
    }
}

/// The newest layout that a worker has received. Applying a patch is cheap and adopting a layout is
/// not, so a worker that has fallen behind applies many patches and adopts only the result.
pub struct Patched(Layout);

impl Patched {
    /// Starts from a whole layout.
    pub fn new(layout: &Layout) -> Self {
        Self(layout.clone())
    }

    /// The epoch of the layout after all the patches so far.
    pub fn epoch(&self) -> u64 {
        self.0.epoch
    }

    /// Applies `patch`, unless it is based on a different layout. In that case the worker's
    /// heartbeats show an old epoch, and a coordinator sends it the whole layout.
    pub fn apply(&mut self, patch: &Patch) -> io::Result<()> {
        if patch.since != self.epoch() {
            return Ok(());
        } else if patch.outline != outline(&self.0) {
            return Err(io::Error::other("it is for another layout of this number"));
        }
        let (known, mut bytes) = (part(&self.0, &patch.views), Vec::new());
        let decoder = zstd::Decoder::with_ref_prefix(&patch.bytes[..], &known)?;
        decoder.take(MAX_LAYOUT_BYTES).read_to_end(&mut bytes)?;
        let mut news: Layout = MESSAGES.decode(&bytes).map_err(io::Error::other)?;
        let mut views = std::mem::take(&mut self.0.views);
        for id in &patch.views {
            let (old, new) = (views.remove(id), news.views.remove(id));
            if let Some(mut new) = new {
                // Later comparisons of the two definitions then need only their addresses.
                if let Some(old) = old.filter(|old| old.view == new.view) {
                    new.view = old.view;
                }
                views.insert(*id, new);
            }
        }
        self.0 = Layout { views, ..news };
        Ok(())
    }

    /// The layout. The caller must still validate it.
    pub fn layout(&self) -> Layout {
        self.0.clone()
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
        assert_eq!(MESSAGES.encode(&patched.layout()), MESSAGES.encode(&new));
        assert!(Patched::new(&layout_of(1..1001)).apply(&patch).is_err());
    }
}

//! Decides whose rows a worker takes.
//!
//! A cluster that runs on a copy of the log has the same id, and at first it lists the original's
//! workers as its own. Its routers send them frames whose versions mean other records. So a worker
//! takes rows only from nodes that its own layouts have named. A new router's frame can overtake
//! the layout that names it, and then waits for that.

use std::collections::{BTreeSet, VecDeque};

use skewproof_control::{Address, Layout};
use skewproof_net::Frame;

/// Bounds the memory of frames that wait for a layout. A dropped one is sent again.
const MAX_WAITING_FRAMES: usize = 256;

#[derive(Default)]
pub struct Senders {
    /// Every router that a layout has given work. What it sent may arrive after it has lost that.
    routers: BTreeSet<Address>,
    /// The frames of other routers, which were routed under a layout that has not been adopted.
    waiting: VecDeque<(Address, Frame)>,
}

impl Senders {
    pub fn is_router(&self, sender: &Address) -> bool {
        self.routers.contains(sender)
    }

    /// Whether `sender` may deliver history under `layout`.
    pub fn is_source(&self, sender: &Address, layout: &Layout) -> bool {
        self.is_router(sender) || (layout.workers.values()).any(|it| it.node.address == *sender)
    }

    /// Returns `frame` if it can be taken under `layout`.
    pub fn admit(&mut self, sender: Address, frame: Frame, layout: &Layout) -> Option<Frame> {
        if self.is_router(&sender) {
            return Some(frame);
        }
        if frame.epoch > layout.epoch {
            if self.waiting.len() == MAX_WAITING_FRAMES {
                self.waiting.pop_front();
            }
            self.waiting.push_back((sender, frame));
        }
        None
    }

    /// Learns the routers of a new layout, and returns the frames that were waiting for them.
    pub fn adopt(&mut self, layout: &Layout) -> Vec<Frame> {
        let sources = layout.builds().flat_map(|(_, build)| &build.sources);
        let routers = (layout.assignment.iter().flatten())
            .chain(sources.filter_map(|source| source.router()));
        (self.routers).extend(routers.map(|router| router.address.clone()));
        let waiting = std::mem::take(&mut self.waiting).into_iter();
        waiting
            .filter_map(|(sender, frame)| self.admit(sender, frame, layout))
            .collect()
    }
}

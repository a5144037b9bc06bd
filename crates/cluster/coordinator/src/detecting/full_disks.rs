//! Finds the workers that have no room for second copies of frozen rows.
//!
//! A segment leaves memory only for the disk or a checkpoint, and only first copies are saved. So on a full disk,
//! a second copy grows until input is refused, and nothing else would end that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{Layout, WorkerId};
use skewproof_net::SourceReport;

use crate::detecting::liveness::Liveness;

/// A disk may have room only because the copies have gone, so they do not come back at once.
pub const REMEMBERED_FOR: Duration = Duration::from_secs(300);

/// When each of them last had a full disk, by its name.
#[derive(Default)]
pub struct FullDisks(BTreeMap<Arc<str>, Duration>);

impl FullDisks {
    /// The members whose full disks have lately had input refused.
    pub fn review(&mut self, layout: &Layout, liveness: &Liveness) -> BTreeSet<WorkerId> {
        self.0.retain(|_, at| liveness.now < *at + REMEMBERED_FOR);
        let members = layout.workers.iter().filter(|(_, member)| {
            let (node, is_known) = (&member.node, self.0.contains_key(&member.node.name));
            let refuses = || (liveness.report(node)).is_some_and(|it| !it.backpressure.is_empty());
            if liveness.sources_of(node, SourceReport::DISK).is_empty() || !(is_known || refuses())
            {
                return is_known;
            }
            if self.0.insert(node.name.clone(), liveness.now).is_none() {
                let name = &node.name;
                tracing::warn!(
                    "{name} has a full disk, so it loses its second copies of frozen rows"
                );
            }
            true
        });
        members.map(|(id, _)| *id).collect()
    }
}

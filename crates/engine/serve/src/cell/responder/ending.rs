//! Ends watches when a worker's [take too much memory](crate::WatchMemory).

use std::collections::BTreeSet;

use skewproof_query::Value;

use super::Responder;
use crate::Key;
use crate::cell::directory::Directory;
use crate::cell::local::Local;
use crate::protocol::{Answer, WatchReport};

/// About the memory for a followed group, with its key and its table's spare room.
const GROUP_BYTES: usize = 200;
/// A watch that follows no more groups than this is never ended. It takes about as much for itself.
const FEW_GROUPS: usize = 16;

impl Responder {
    /// Counts what it holds at the end of a request. If that is too much, it ends its largest watches.
    pub(super) fn keep_within_memory(&mut self, local: Local<'_>, answer: &mut Answer) {
        let Some((excess, error)) = self.holding.set(self.followed.len() * GROUP_BYTES) else {
            return;
        };
        let watches = self.watches.iter().flat_map(Directory::iter);
        let liable = BTreeSet::from_iter(watches.filter(|it| it.may_be_ended()).map(|it| it.id));
        let mut sizes = self.followed.sizes_of(&liable);
        sizes.sort_unstable();
        let (mut ended, mut freed) = (BTreeSet::new(), 0);
        while let Some((groups, id)) = sizes.pop_if(|it| freed < excess && it.0 > FEW_GROUPS) {
            freed += groups * GROUP_BYTES;
            ended.insert(id);
            (self.watches.iter_mut()).find_map(|all| all.remove(id, &local.view.seed));
        }
        self.forget(&ended);
        self.holding.set(self.followed.len() * GROUP_BYTES);
        answer.reports.retain(|(id, _)| !ended.contains(id));
        // The error of any group ends a subscription.
        let key = Key::from(vec![Value::Null; local.view.group_keys]);
        let last_report = || WatchReport {
            rows: vec![(key.clone(), Err(error.clone()))],
            is_scanning: Some(false),
            ..WatchReport::default()
        };
        (answer.reports).extend(ended.into_iter().map(|id| (id, last_report())));
    }
}

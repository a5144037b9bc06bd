//! What happens when a node finds another log than the one that it remembers.
//!
//! The node takes no part in that log's cluster, keeps its note, and says why. If the log is in
//! use, nothing else happens: a note about one log says nothing about another.
//!
//! A log in which nothing has been defined is different. It may be a new cluster's, met by a node
//! with an old disk. It may also be what is left of the remembered log, which was emptied or is not
//! mounted, and then it must not be taken for the truth. The two look alike, so the node halts
//! such a log, and *reminds* it of that every few seconds. Once the reminders cease, because the
//! node was stopped or its disk emptied, the other nodes end the halt.

use skewproof_control::{ClusterId, Command, ControlState, Entry, Lacking, Loss, timing};
use skewproof_net::{Endpoint, Note};
use tokio::time::Instant;

/// Whether a note about another log keeps its node out. A log that was never used is not missed,
/// but a running process cannot change its cluster.
pub fn matters(note: Note, endpoint: &Endpoint) -> bool {
    note.is_in_use || endpoint.cluster() == Some(note.cluster)
}

/// What the node called `name` lacks, when it has found the log of `state`.
pub fn loss(name: &str, remembered: ClusterId, state: &ControlState) -> Loss {
    let finding = match state.is_in_use() {
        true => "only this node is affected, and it refuses the log",
        false => "the log is empty, so it may have been shortened to nothing, or not be mounted",
    };
    let why = format!(
        "{finding}: {name} remembers the log of cluster {remembered:08x}, and this is that of \
         {:08x}. If this log is the right one, stop {name}, empty its --dir and start it again",
        state.cluster
    );
    Loss {
        lacking: Lacking::Cluster(remembered),
        why,
    }
}

/// Tells whether any node still reports that it remembers another log.
#[derive(Default)]
pub struct Reminders {
    /// The offset of the reminder that was read last.
    last: u64,
    /// That offset at the end of an earlier pass over the log, and since when it has been the same.
    unchanged: Option<(u64, Instant)>,
}

impl Reminders {
    /// Notes that the log holds `entry` at `offset`.
    pub fn note(&mut self, offset: u64, entry: &Entry) {
        if let Entry::Command { command, .. } = entry
            && matches!(command, Command::Halt(loss) if loss.lacking.is_other_cluster())
        {
            self.last = offset;
        }
    }

    /// Whether there has long been no new one. Call it at the end of a pass over the log.
    pub fn have_ceased(&mut self) -> bool {
        self.unchanged.take_if(|(offset, _)| *offset != self.last);
        let (_, since) = self.unchanged.get_or_insert((self.last, Instant::now()));
        since.elapsed() >= timing::OTHER_LOG_FORGOTTEN_AFTER
    }
}

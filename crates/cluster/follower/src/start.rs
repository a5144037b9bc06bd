//! Finds the state from which a pass over the control log starts.
//!
//! That is the empty state, unless the log's first entries have been trimmed or have an earlier
//! format. Then it is the first snapshot that covers them. An upgrade leaves the old entries in
//! place, and appends such a snapshot. A restored log starts from a snapshot too.

use bytes::Bytes;
use skewproof_control::{ControlState, Entry, STORED, SnapshotFinder, Unreadable};
use skewproof_log::{Log, LogError, Partition, Reader};

use crate::input::next_entry;

/// The earliest state that the control log can give, and the way to the entries after it.
pub struct Start {
    /// The empty state, or a snapshot.
    pub state: ControlState,
    /// The entries between that state and the reader's position.
    pub backlog: Vec<Bytes>,
    /// It gives the rest of the log.
    pub reader: Box<dyn Reader>,
}

/// Why a pass cannot start.
#[derive(Debug, thiserror::Error)]
pub enum NoStart {
    /// The log cannot be read now.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The log has lost entries.
    #[error("the control log is trimmed, and holds no snapshot")]
    NoSnapshot,
    /// The log has this earlier format, and no upgrade of it has finished.
    #[error(
        "an earlier release stored this cluster, in format {0}. Stop its nodes and run \
         `skewproof upgrade`, with the --dir of `up` or with the nodes' flags for the log. \
         Nothing has been changed"
    )]
    EarlierFormat(u8),
    /// The log was begun by a restore, and has no snapshot yet.
    #[error("the restore of this cluster is unfinished. Run `skewproof restore` again")]
    UnfinishedRestore,
    /// The entry at this offset has a later format.
    #[error("control entry {0}: {1}")]
    LaterFormat(u64, Unreadable),
}

impl Start {
    /// Unless the log is empty, this reads at least one entry. A log in another build's format is
    /// thus refused before this build appends to it, which would make it unreadable for both.
    pub async fn find(log: &dyn Log) -> Result<Self, NoStart> {
        let start = log.bounds(Partition::CONTROL).await?.start;
        let mut reader = log.read(Partition::CONTROL, start).await?;
        // A snapshot is saved before the log is trimmed, so it lies before any end seen afterwards.
        let end = log.bounds(Partition::CONTROL).await?.end;
        let (mut backlog, mut snapshots) = (Vec::new(), SnapshotFinder::default());
        let mut found = (start == 0 && end == 0).then(ControlState::default);
        while found.is_none() && start + (backlog.len() as u64) < end {
            let entry = next_entry(log, Partition::CONTROL, &mut *reader, || end).await?;
            found = match Entry::decode_current(&entry.bytes) {
                Err(_) if STORED.earlier_format(&entry.bytes).is_some() => None,
                Err(later @ Unreadable::Format(..)) => {
                    return Err(NoStart::LaterFormat(entry.offset, later));
                }
                Ok(Entry::Restore { .. }) => None,
                _ if entry.offset == 0 => Some(ControlState::default()),
                Ok(decoded) => snapshots.take(decoded).filter(|state| {
                    (start..=entry.offset).contains(&state.mark.offset)
                        && state.is_sound(&ControlState::default())
                }),
                Err(Unreadable::Malformed(_)) => None,
            };
            backlog.push(entry.bytes);
        }
        let Some(state) = found else {
            let earlier = backlog.first().and_then(|it| STORED.earlier_format(it));
            return Err(match earlier {
                Some(format) => NoStart::EarlierFormat(format),
                None if start == 0 => NoStart::UnfinishedRestore,
                None => NoStart::NoSnapshot,
            });
        };
        backlog.drain(..(state.mark.offset - start) as usize);
        Ok(Self {
            state,
            backlog,
            reader,
        })
    }
}

//! Remembers each user's recent costly reads, and how large views are. It only guides decisions, so it
//! may forget anything, and may take two reads for one.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{ViewId, timing};
use tokio::time::Instant;

use super::Asker;

/// Beyond this many, a user's new reads push out that user's oldest, and nobody else's.
const MAX_READS_OF_A_USER: usize = 2048;

/// Stands for all the reads of one user that could share what is kept.
#[derive(Clone)]
pub struct Topic {
    user: Arc<str>,
    hash: u64,
}

impl Topic {
    pub fn of(asker: &Asker, shared: &impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        shared.hash(&mut hasher);
        Self {
            user: asker.user.clone(),
            hash: hasher.finish(),
        }
    }
}

struct Record {
    asked_at: Instant,
    costly_askings: u32,
    /// How long the last of those took.
    took: Duration,
    /// The most leading rows that have proved too few to decide it, and until when that is believed.
    too_shallow: Option<(usize, Instant)>,
    /// For how long it was last believed. Each time is twice as long, since trying costs a few scans.
    believed_for: Duration,
}

impl Record {
    fn too_shallow(&self) -> Option<usize> {
        let (depth, until) = self.too_shallow?;
        (Instant::now() < until).then_some(depth)
    }
}

#[derive(Default)]
pub struct History {
    users: BTreeMap<Arc<str>, BTreeMap<u64, Record>>,
    /// About how many entries each view had when it was last read, and when that was.
    sizes: BTreeMap<ViewId, (u64, Instant)>,
    swept_at: Option<Instant>,
}

impl History {
    /// How long a read may wait for what is kept. Waiting as long as a plain read takes at most
    /// doubles its time, and a short delay then does not set off a scan.
    pub fn patience(&mut self, topic: &Topic) -> Duration {
        let took = self.touch(topic).map_or(Duration::ZERO, |it| it.took);
        took.clamp(*timing::KEPT_PATIENCE.start(), *timing::KEPT_PATIENCE.end())
    }

    /// The most leading rows that have lately proved too few.
    pub fn depth(&mut self, topic: &Topic) -> usize {
        self.touch(topic).and_then(Record::too_shallow).unwrap_or(0)
    }

    pub fn note_too_shallow(&mut self, topic: Topic, depth: usize) {
        let record = self.record(topic);
        let known = record.too_shallow();
        if known.is_none() {
            record.believed_for = (2 * record.believed_for)
                .clamp(timing::KEPT_RENEWED_AFTER, timing::KEPT_RETRIED_AFTER);
        }
        record.too_shallow = Some((
            depth.max(known.unwrap_or(0)),
            Instant::now() + record.believed_for,
        ));
    }

    /// Returns how many askings have now been costly.
    pub fn note_costly(&mut self, topic: Topic, took: Duration) -> u32 {
        let record = self.record(topic);
        (record.costly_askings, record.took) = (record.costly_askings.saturating_add(1), took);
        record.costly_askings
    }

    pub fn entries(&self, view: ViewId) -> Option<u64> {
        self.sizes.get(&view).map(|(entries, _)| *entries)
    }

    pub fn note_entries(&mut self, view: ViewId, entries: u64) {
        // A read that asked no cell has learned nothing.
        if entries > 0 {
            self.sizes.insert(view, (entries, Instant::now()));
        }
        if (self.swept_at).is_none_or(|at| at.elapsed() > timing::KEPT_RENEWED_AFTER) {
            self.sweep();
        }
    }

    fn sweep(&mut self) {
        self.swept_at = Some(Instant::now());
        (self.sizes).retain(|_, (_, at)| at.elapsed() < timing::KEPT_RETRIED_AFTER);
        self.users.retain(|_, records| {
            records.retain(|_, record| record.asked_at.elapsed() < timing::KEPT_FOR);
            !records.is_empty()
        });
    }

    fn touch(&mut self, topic: &Topic) -> Option<&Record> {
        let records = self.users.get_mut(&topic.user)?;
        if records.get(&topic.hash)?.asked_at.elapsed() >= timing::KEPT_FOR {
            records.remove(&topic.hash);
        }
        let record = records.get_mut(&topic.hash)?;
        record.asked_at = Instant::now();
        Some(record)
    }

    fn record(&mut self, Topic { user, hash }: Topic) -> &mut Record {
        let records = self.users.entry(user).or_default();
        if records.len() >= MAX_READS_OF_A_USER && !records.contains_key(&hash) {
            let oldest = records.iter().min_by_key(|(_, record)| record.asked_at);
            oldest.map(|(hash, _)| *hash).map(|it| records.remove(&it));
        }
        records.entry(hash).or_insert_with(|| Record {
            asked_at: Instant::now(),
            costly_askings: 0,
            took: Duration::ZERO,
            too_shallow: None,
            believed_for: Duration::ZERO,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_different_reads_pushes_out_only_its_senders() {
        let topic = |user: &str, read: usize| Topic {
            user: user.into(),
            hash: read as u64,
        };
        let mut history = History::default();
        history.note_costly(topic("quiet", 0), Duration::ZERO);
        for read in 0..2 * MAX_READS_OF_A_USER {
            assert_eq!(history.note_costly(topic("loud", read), Duration::ZERO), 1);
        }
        assert_eq!(history.users["loud"].len(), MAX_READS_OF_A_USER);
        assert_eq!(history.note_costly(topic("quiet", 0), Duration::ZERO), 2);
    }
}

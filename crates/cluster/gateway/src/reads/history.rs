//! Remembers each user's recent costly reads, and how large views are. It only guides decisions, so it
//! may forget anything, and may take two reads for one.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{ViewId, timing};
use skewproof_hash::Map;
use skewproof_query::{Comparison, Expr, Operator, Selection};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::Asker;

/// Beyond this many, a user's new reads push out that user's oldest, and nobody else's.
const MAX_READS_OF_A_USER: usize = 64 << 10;
/// A shape that is asked this often in a second is *popular*.
const POPULAR_ASKINGS: u32 = 32;
const SECOND: Duration = Duration::from_secs(1);
/// How many aggregates that one hidden view would serve may run plainly at a time.
const SCANS_OF_A_TOPIC: usize = 2;
/// A young view's leading rows soon come to decide its groups. So no hidden view is made until they
/// have failed to for about this long.
const SHALLOW_FOR_GOOD: Duration = Duration::from_secs(8);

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

/// Stands for the selections that differ only in the constants that something must equal.
pub struct Shape<'a>(pub &'a Selection);

impl Hash for Shape<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        fn hash_condition(condition: &Expr, state: &mut impl Hasher) {
            match condition {
                Expr::Call(Operator::And, args, _) => {
                    args.iter().for_each(|it| hash_condition(it, state))
                }
                Expr::Call(Operator::In | Operator::Compare(Comparison::Equal), args, _) => {
                    let varying = args.iter().filter(|it| !matches!(it, Expr::Literal(..)));
                    varying.for_each(|it| it.hash(state));
                }
                other => other.hash(state),
            }
        }
        (self.0.view.id, &self.0.order, self.0.limit).hash(state);
        (self.0.filter.iter()).for_each(|it| hash_condition(it, state));
    }
}

/// What is known of a [`Shape`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Demand {
    /// None of its reads has been worth keeping.
    Slight,
    Costly,
    /// It is asked very often, and most of its reads have taken several cells or many rows.
    Popular,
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
    /// Of a shape, how many of its plain reads have not been costly since the first that was.
    cheap_askings: u32,
    /// When the present second began, its askings so far, and those of the one before.
    pace: (Instant, u32, u32),
    /// Of an aggregate, the turns of its plain reads. They are closed if waiting would gain nothing.
    turns: Option<Arc<Semaphore>>,
}

impl Record {
    fn too_shallow(&self) -> Option<usize> {
        let (depth, until) = self.too_shallow?;
        (Instant::now() < until).then_some(depth)
    }
}

#[derive(Default)]
pub struct History {
    users: BTreeMap<Arc<str>, Map<u64, Record>>,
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
        self.touch(topic)
            .and_then(|it| it.too_shallow())
            .unwrap_or(0)
    }

    pub fn note_too_shallow(&mut self, topic: Topic, depth: usize) {
        let record = self.record(topic);
        let known = record.too_shallow();
        if known.is_none() {
            record.believed_for =
                (2 * record.believed_for).clamp(SECOND, timing::KEPT_RETRIED_AFTER);
        }
        record.too_shallow = Some((
            depth.max(known.unwrap_or(0)),
            Instant::now() + record.believed_for,
        ));
    }

    /// Whether its leading rows have only just begun to prove too few.
    pub fn is_newly_shallow(&mut self, topic: &Topic) -> bool {
        (self.touch(topic)).is_some_and(|it| (SECOND..SHALLOW_FOR_GOOD).contains(&it.believed_for))
    }

    /// Counts an asking of a shape.
    pub fn demand(&mut self, shape: &Topic) -> Demand {
        let Some(record) = self.touch(shape) else {
            return Demand::Slight;
        };
        let (since, askings, before) = record.pace;
        record.pace = match (record.asked_at - since).as_secs() {
            0 => (since, askings.saturating_add(1), before),
            1 => (record.asked_at, 1, askings),
            _ => (record.asked_at, 1, 0),
        };
        let is_frequent = record.pace.1.max(record.pace.2) >= POPULAR_ASKINGS;
        match is_frequent && record.costly_askings > record.cheap_askings {
            true => Demand::Popular,
            false => Demand::Costly,
        }
    }

    pub fn note_cheap(&mut self, shape: &Topic) {
        if let Some(record) = self.touch(shape) {
            record.cheap_askings = record.cheap_askings.saturating_add(1);
        }
    }

    pub fn turns(&mut self, topic: Topic) -> Arc<Semaphore> {
        let new = || Arc::new(Semaphore::new(SCANS_OF_A_TOPIC));
        self.record(topic).turns.get_or_insert_with(new).clone()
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

    fn touch(&mut self, topic: &Topic) -> Option<&mut Record> {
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
            let mut all = Vec::from_iter(records.iter().map(|(hash, it)| (it.asked_at, *hash)));
            for (_, hash) in all.select_nth_unstable(MAX_READS_OF_A_USER / 4).0 {
                records.remove(hash);
            }
        }
        records.entry(hash).or_insert_with(|| Record {
            asked_at: Instant::now(),
            costly_askings: 0,
            took: Duration::ZERO,
            too_shallow: None,
            believed_for: Duration::ZERO,
            cheap_askings: 0,
            pace: (Instant::now(), 0, 0),
            turns: None,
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

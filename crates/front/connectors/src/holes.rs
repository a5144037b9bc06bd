//! Notices that a topic may have dropped a deletion which a table needed.
//!
//! Compaction leaves only a hole in the offsets, and most holes are harmless: a later change of the same key
//! follows. But Kafka also drops a tombstone, `delete.retention.ms` after the changes before it. Nothing
//! then says which row it deleted, so the rejects say that there may be one, and an [audit](crate::audit) looks.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::client::DefaultClientContext;

use crate::agreement::Fingerprint;
use crate::topics::{Access, BROKER_TIMEOUT};

const IN_AN_OLD_BACKLOG: &str = "the table was further behind in this partition than the \
    topic's delete.retention.ms, and messages before this offset are gone, so rows that were deleted \
    meanwhile may have stayed here; if its reads do not stop, none was found, but for certainty make the table again";
/// Kafka's default, which is assumed if the brokers do not say.
const USUAL_TOMBSTONE_LIFE: Duration = Duration::from_secs(24 * 3600);

/// While a table is copying, it does not count as behind by less than this, which is a few measurements.
pub const LEAST_LAG: Duration = Duration::from_secs(10);
/// A table's lag is overestimated by about one part in this many.
const LAG_PRECISION: u64 = 16;

/// How long a partition's next message has been waiting. Timestamps cannot tell, since producers choose them.
/// Times are in seconds since 1970.
#[derive(Default)]
pub struct Backlog {
    /// All that the partition had at this time has been fetched.
    pub copied_at: u64,
    /// Where it ended at some later times, oldest first.
    ends: VecDeque<(u64, u64)>,
    /// The end of the last backlog that was found too old.
    overdue_until: u64,
}

impl Backlog {
    pub fn since(copied_at: u64) -> Self {
        Self {
            copied_at,
            ..Self::default()
        }
    }

    pub fn note_end(&mut self, at: u64, end: u64) {
        let spacing = at.saturating_sub(self.copied_at) / LAG_PRECISION;
        if self.ends.back().is_none_or(|(last, _)| at > last + spacing) {
            self.ends.push_back((at, end));
        }
    }

    /// Notes that all before `offset` has been fetched.
    pub fn reach(&mut self, offset: u64) {
        while let Some((at, _)) = self.ends.pop_front_if(|(_, end)| *end <= offset) {
            self.copied_at = self.copied_at.max(at);
        }
    }

    /// A watch for the `unread` offsets, if their wait `is_too_long` and they have not had one.
    pub fn watch(
        &mut self,
        unread: Range<u64>,
        now: Duration,
        is_too_long: impl Fn(Duration) -> bool,
    ) -> Option<Watch> {
        let wait = now.saturating_sub(Duration::from_secs(self.copied_at));
        let is_new = (self.overdue_until..unread.end).contains(&unread.start);
        (is_new && is_too_long(wait)).then(|| {
            self.overdue_until = unread.end;
            Watch::of_backlog(unread.start, unread.end)
        })
    }
}

/// Looks out for a hole among some of a partition's offsets.
pub struct Watch {
    unread: Range<u64>,
    /// What the rejects say of one.
    pub notice: &'static str,
}

impl Watch {
    /// For any hole in a backlog that has waited too long.
    fn of_backlog(first: u64, end: u64) -> Self {
        Self {
            unread: first..end,
            notice: IN_AN_OLD_BACKLOG,
        }
    }

    /// Whether all its offsets have passed.
    pub fn has_ended(&self) -> bool {
        self.unread.is_empty()
    }

    /// Whether there is such a hole just before the partition's next message.
    pub fn finds_hole_before(&mut self, message: Fingerprint) -> bool {
        let has_hole = self.unread.start < self.unread.end.min(message.offset);
        self.unread.start = self.unread.start.max(message.offset + 1);
        has_hole
    }
}

/// The time since 1970.
pub fn now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The least time for which the topic keeps a tombstone.
pub fn tombstone_life(access: Access) -> Duration {
    ask_for_tombstone_life(access).unwrap_or(USUAL_TOMBSTONE_LIFE)
}

/// Whether the brokers say that the topic is compacted.
pub fn is_said_to_be_compacted(access: Access) -> bool {
    ask_for_tombstone_life(access).is_some_and(|it| it != Duration::MAX)
}

fn ask_for_tombstone_life(access: Access) -> Option<Duration> {
    let settings = access.topics.settings_for(access.topic).ok()?;
    let admin: AdminClient<DefaultClientContext> = settings.create().ok()?;
    let options = AdminOptions::new().request_timeout(Some(BROKER_TIMEOUT));
    let topic = [ResourceSpecifier::Topic(&access.topic.name)];
    let described = futures::executor::block_on(admin.describe_configs(&topic, &options));
    let config = described.ok()?.pop()?.ok()?;
    let setting = |name| config.get(name)?.value.as_deref();
    Some(match setting("cleanup.policy")?.contains("compact") {
        true => Duration::from_millis(setting("delete.retention.ms")?.parse().ok()?),
        false => Duration::MAX,
    })
}

/// Whether the topic is compacted, as it is taken to be if the brokers do not say.
pub fn is_compacted(access: Access) -> bool {
    tombstone_life(access) != Duration::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many watches a table gets that stays so many seconds behind, if tombstones live for 1,000.
    fn watches(lag: u64) -> usize {
        let mut backlog = Backlog::since(0);
        let watch = |now: u64| {
            let next = now.saturating_sub(lag);
            backlog.note_end(now, now);
            backlog.reach(next);
            backlog.watch(next..now, Duration::from_secs(now), |it| {
                it.as_secs() > 1000
            })
        };
        (0..10_000).filter_map(watch).count()
    }

    #[test]
    fn a_table_that_never_catches_up_is_watched_only_if_it_is_far_behind() {
        assert_eq!([1, 900, 2000].map(watches), [0, 0, 5]);
    }
}

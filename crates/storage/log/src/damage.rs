//! What readers have found out about damaged copies of the log, so that an operator can be told.

use std::{collections::BTreeMap, fmt, sync::Mutex};

use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::{Partition, lock};

/// One copy of a partition that cannot be read from some entry.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Damage {
    /// The Kafka broker that holds the copy, or `None` for the embedded log.
    pub broker: Option<i32>,
    /// The partition.
    pub partition: Partition,
    /// Whether the entry was read from another copy. If not, its readers are waiting.
    pub has_good_copy: bool,
    /// The entry from which reading fails.
    pub offset: u64,
}

impl Damage {
    /// Combines the reports of several processes, keeping the most serious one for each copy.
    pub fn merge<'a>(found: impl IntoIterator<Item = &'a Self>) -> Vec<Self> {
        let mut merged = Vec::from_iter(found.into_iter().cloned());
        merged.sort();
        merged.dedup_by_key(|damage| damage.copy());
        merged
    }

    /// What must be repaired, as an operator would name it.
    pub fn holder(&self) -> String {
        (self.broker).map_or_else(|| "the embedded log".into(), |id| format!("broker {id}"))
    }

    fn copy(&self) -> Replica {
        (self.broker, self.partition)
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (holder, partition, offset) = (self.holder(), self.partition, self.offset);
        let advice = match (self.broker, self.has_good_copy) {
            (Some(_), true) => "It is read from another broker; replace the damaged one",
            (Some(_), false) => "Its readers wait for a broker that has a good copy",
            (None, _) => "Its readers wait for the file to be restored from a good copy",
        };
        write!(
            out,
            "{partition} is damaged at entry {offset} on {holder}. {advice}"
        )
    }
}

type Replica = (Option<i32>, Partition);

/// The damage that one process's readers have met: at most one entry for each copy of a partition.
#[derive(Default)]
pub(crate) struct DamageList(Mutex<BTreeMap<Replica, Damage>>);

impl DamageList {
    pub fn note(&self, damage: Damage) {
        if lock(&self.0).insert(damage.copy(), damage.clone()).as_ref() != Some(&damage) {
            tracing::error!("{damage}");
        }
    }

    /// Forgets the damage that has been mended or trimmed away, and returns the rest.
    pub async fn review<F>(&self, is_gone: impl Fn(Damage) -> F) -> Vec<Damage>
    where
        F: Future<Output = bool>,
    {
        let known = Vec::from_iter(lock(&self.0).values().cloned());
        let verdicts = join_all(known.iter().cloned().map(is_gone)).await;
        let mut list = lock(&self.0);
        for (damage, is_gone) in known.iter().zip(verdicts) {
            if is_gone && list.get(&damage.copy()) == Some(damage) {
                let (partition, holder) = (damage.partition, damage.holder());
                tracing::info!("{partition} is no longer read from a damaged copy on {holder}");
                list.remove(&damage.copy());
            }
        }
        list.values().cloned().collect()
    }
}

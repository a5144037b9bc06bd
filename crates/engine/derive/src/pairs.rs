//! Reads some entries at two versions, and pairs those that have the same key.
//!
//! That is usually the same id. But an entry that freezes or thaws moves to another, and after a shadow has taken
//! over, one id can have two keys. A pair goes by the id of its later entry, or else of its earlier one.

use skewproof_aggregate::Partial;
use skewproof_join::Reading;
use skewproof_query::Value;

use crate::page::Entry;
use crate::survey::Sides;

/// One key's entries, which differ.
pub(crate) struct Pair {
    /// Its position among the ids that were asked for.
    pub at: usize,
    pub old: Option<Entry>,
    pub new: Option<Entry>,
}

/// Removes from a partial what must not count as a difference.
pub(crate) type Reduce<'a> = &'a dyn Fn(Partial) -> Partial;

impl Pair {
    pub fn key(&self) -> &[Value] {
        (self.new.as_ref().or(self.old.as_ref())).map_or(&[], |(key, _)| key)
    }
}

impl Sides<'_> {
    /// Whether a shadow has taken over between the two versions.
    pub fn is_succession(&self) -> bool {
        (self.old.zip(self.new)).is_some_and(|(old, new)| new.succeeds(old))
    }

    /// Whether a key may have different ids at the two versions.
    pub fn has_moves(&self) -> bool {
        let has_moved = |(old, new): (Reading, Reading)| new.moved_ids(old).next().is_some();
        self.is_succession() || self.old.zip(self.new).is_some_and(has_moved)
    }

    /// The pairs that go by at most a stride of ascending ids, in their order.
    pub fn pairs(&self, ids: &[u32], has_moves: bool, reduce: Reduce<'_>) -> Vec<Pair> {
        let (mut pairs, is_succession) = (Vec::new(), self.is_succession());
        let (olds, news) = (read(self.old, ids, reduce), read(self.new, ids, reduce));
        for (at, (mut old, new)) in olds.into_iter().zip(news).enumerate() {
            let is_other = |(key, _): &mut Entry| match &new {
                Some((own, _)) => is_succession && own != key,
                None => true,
            };
            let left = old.take_if(is_other);
            let has_gone = |(key, _): &Entry| !has_moves || find(self.new, key, reduce).is_none();
            if let old @ Some(_) = left.filter(has_gone) {
                pairs.push(Pair { at, old, new: None });
            }
            if let (None, Some((key, _)), true) = (&old, &new, has_moves) {
                old = find(self.old, key, reduce);
            }
            if old != new {
                pairs.push(Pair { at, old, new });
            }
        }
        pairs
    }
}

fn find(reading: Option<Reading<'_>>, key: &[Value], reduce: Reduce<'_>) -> Option<Entry> {
    let fixed = Vec::from_iter(key.iter().cloned().enumerate());
    let (ids, _) = reading?.lookup(&fixed, usize::MAX)?;
    read(reading, &ids, reduce).pop()?
}

/// The key and the reduced partial of each of these ascending ids that has an entry.
fn read(reading: Option<Reading<'_>>, ids: &[u32], reduce: Reduce<'_>) -> Vec<Option<Entry>> {
    let mut found = vec![None; ids.len()];
    if let Some(reading) = reading {
        reading.entries(ids, |entry| {
            let at = ids.partition_point(|id| *id < entry.id());
            found[at] = Some((entry.key(), reduce(entry.partial())));
        });
    }
    found
}

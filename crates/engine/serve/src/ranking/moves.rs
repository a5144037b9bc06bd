//! Leaves out of a pass the entries that have only frozen, if the observer has never been shown them.
//!
//! In a full cell as many rows freeze as arrive, and each is two changes: it vanishes under one id, and is new under
//! another. An observer keeps reminders and ceilings by id, so it must see that for the entries that it has been shown.
//! Any other was last found not to matter, and has not changed. It is offered again when any frozen entry would be.

use skewproof_join::{FIRST_FROZEN_ID, Reading};

/// A set of hot ids.
#[derive(Debug, Default)]
pub(super) struct Ids(Vec<u64>);

impl Ids {
    #[inline]
    pub fn insert(&mut self, id: u32) {
        if id < FIRST_FROZEN_ID {
            let word = (id / u64::BITS) as usize;
            if word >= self.0.len() {
                self.0.resize(word + 1, 0);
            }
            self.0[word] |= 1 << (id % u64::BITS);
        }
    }

    #[inline]
    pub fn remove(&mut self, id: u32) {
        if let Some(word) = self.0.get_mut((id / u64::BITS) as usize) {
            *word &= !(1 << (id % u64::BITS));
        }
    }

    #[inline]
    fn contains(&self, id: u32) -> bool {
        (self.0.get((id / u64::BITS) as usize)).is_some_and(|it| it >> (id % u64::BITS) & 1 != 0)
    }
}

/// Takes both ids of each such entry out of those that have `changed` between two versions, and returns the hot ones.
pub(super) fn drop_unseen(
    (old, new): (Reading<'_>, Reading<'_>),
    shown: &Ids,
    changed: &mut Vec<u32>,
) -> Vec<u32> {
    let pairs = new.merely_frozen(old).into_iter();
    let (hot, mut frozen): (Vec<_>, Vec<_>) = pairs.filter(|it| !shown.contains(it.0)).unzip();
    if !hot.is_empty() {
        let mut left = Ids::default();
        hot.iter().for_each(|id| left.insert(*id));
        frozen.sort_unstable();
        changed.retain(|id| match *id < FIRST_FROZEN_ID {
            true => !left.contains(*id),
            false => frozen.binary_search(id).is_err(),
        });
    }
    hot
}

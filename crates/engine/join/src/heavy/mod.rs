//! Heavy keys: keys of a dimension whose changes are applied on reading, not on arrival.
//!
//! One change to a dimension's row changes a row of the root factor for every fact row under it.
//! When that happens often to a key with many fact rows, the key becomes *heavy* (as in IVM^ε), and
//! its changes then cost the same as those of a key with one fact row.
//!
//! A product is linear in each operand. So the share of a heavy key `k` in a root row `r` is
//! `coefficient(k, r) × payload(k)`, where the coefficient is the sum, over the fact rows that lead
//! from `k` to `r`, of the product of all the *other* operands. The payload is split into the *base*
//! that the key had when it became heavy, and what has been *pending* since.
//!
//! **Invariant:** at every version, the true payload of a root row `r` is the stored one plus
//! `coefficient(k, r) × pending(k)` for each key `k` that is heavy at that version.
//!
//! - When a key becomes heavy, nothing is pending, and its coefficients are computed.
//! - A change to the key is added to what is pending.
//! - A change to another operand adds some amount to a coefficient, and that amount times the base
//!   to the stored root row.
//! - When the key becomes light again, what is pending is added to the stored root rows.
//!
//! All the keys that are heavy at one time belong to one operand, so no product has two pending
//! parts. A base is never empty, so the stored root rows alone say which groups exist.
//!
//! # Where the root factor can shrink
//!
//! A key could lose its base, so it has none: its whole payload is pending, and a change overwrites
//! that. Each of its terms is replaced in the stored root row by a *placeholder*, a term of zeros. A
//! key that becomes empty is made light first. So the stored rows still say which groups exist, by
//! their number of terms. Coefficients can shrink too, and are kept as any sum is in `signed`.
//!
//! The dimension's own table always holds the whole payload. Its pages therefore know nothing of
//! heavy keys, and a cell that is built from them finds its own. Only the star that makes the root
//! factor has heavy keys; a fan-out in any other node is joined on arrival.

mod key;
mod policy;

use skewproof_hash::Map;

pub(crate) use key::{Heavy, HeavyAt, Part};
pub use policy::HeavyPolicy;

use crate::plan::Program;
use crate::storage::{Block, Row};
use crate::word::Boxes;

/// About what the index takes for one coefficient.
const TERM_BYTES: usize = 24;

/// An operand's relation, and a row of the dimension's table.
type DimensionKey = (usize, u32);

/// Where one of a root row's coefficients is.
#[derive(Clone, Copy)]
pub(crate) struct Term {
    /// The place of its key in [`HeavyKeys::get`].
    pub slot: u32,
    /// Its row among that key's coefficients.
    pub row: u32,
}

/// A cell's heavy keys, and those that were heavy at a version that is still readable.
pub(crate) struct HeavyKeys {
    pub policy: HeavyPolicy,
    slots: Vec<Option<Heavy>>,
    /// The slots of the keys that are heavy now.
    active: Map<DimensionKey, u32>,
    /// By row of the root factor. No list is empty.
    terms: Map<u32, Vec<Term>>,
    /// The credit of light keys that have lately been joined at length, or been made light.
    candidates: Map<DimensionKey, f64>,
    next_id: u64,
    /// Whether the changes being joined are those that make some keys light, at the end of a version.
    pub is_settling: bool,
    /// Whether the keys being joined may have frozen fact rows, so that none can become heavy.
    pub lacks_facts: bool,
}

impl HeavyKeys {
    pub fn new(policy: HeavyPolicy) -> Self {
        Self {
            policy,
            slots: Vec::new(),
            active: Map::default(),
            terms: Map::default(),
            candidates: Map::default(),
            next_id: 0,
            is_settling: false,
            lacks_facts: false,
        }
    }

    /// The operand that the heavy keys belong to, if there are any now.
    #[inline]
    pub fn relation(&self) -> Option<usize> {
        self.active.keys().next().map(|&(relation, _)| relation)
    }

    /// The slot of a key, if it is heavy now.
    #[inline]
    pub fn slot_of(&self, key: DimensionKey) -> Option<u32> {
        self.active.get(&key).copied()
    }

    #[inline]
    pub fn get(&self, slot: u32) -> &Heavy {
        let Some(heavy) = &self.slots[slot as usize] else {
            unreachable!("a key's terms are removed with it");
        };
        heavy
    }

    pub fn get_mut(&mut self, slot: u32) -> &mut Heavy {
        let Some(heavy) = &mut self.slots[slot as usize] else {
            unreachable!("a key is dropped only after it has become light");
        };
        heavy
    }

    pub fn iter(&self) -> impl Iterator<Item = &Heavy> {
        self.slots.iter().flatten()
    }

    /// For each key that is heavy now: its slot, its operand, and its [`Heavy::snapshot`].
    pub fn snapshot(&mut self) -> Vec<(u32, usize, Block, u64)> {
        let mut slots = Vec::from_iter(self.active.iter().map(|(key, slot)| (*slot, key.0)));
        slots.sort_unstable();
        let snapshot = |(slot, operand)| {
            let (rows, changed_at) = self.get_mut(slot).snapshot();
            (slot, operand, rows, changed_at)
        };
        slots.into_iter().map(snapshot).collect()
    }

    /// Whether no root row has a coefficient at any readable version.
    #[inline]
    pub fn is_unused(&self) -> bool {
        self.terms.is_empty()
    }

    /// The coefficients that a root row has at any readable version.
    #[inline]
    pub fn terms(&self, root: u32) -> &[Term] {
        self.terms.get(&root).map_or(&[], Vec::as_slice)
    }

    /// Notes that a change to a light key was joined with many fact rows. Returns whether the key
    /// should now become heavy.
    pub fn note_fan_out(&mut self, key: DimensionKey, fan_out: u32) -> bool {
        let is_eligible = self.relation().is_none_or(|relation| relation == key.0);
        let credit = self.candidates.entry(key).or_default();
        *credit = self.policy.earn(*credit, fan_out);
        is_eligible
            && !self.lacks_facts
            && *credit >= self.policy.price
            && !self.active.contains_key(&key)
    }

    /// Makes a key heavy, given its row of the dimension's table. The caller must add its coefficients.
    pub fn promote(&mut self, program: &Program, key: DimensionKey, row: Row<'_>, boxes: &Boxes) {
        assert!(self.relation().is_none_or(|relation| relation == key.0));
        self.candidates.remove(&key);
        let credit = self.policy.allowance();
        let heavy = Heavy::new(program, self.next_id, key.0, row, credit, boxes);
        self.next_id += 1;
        let free = self.slots.iter().position(Option::is_none);
        let slot = free.unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(heavy);
        self.active.insert(key, slot as u32);
    }

    /// Indexes the coefficients that a key has gained since it had `known` of them.
    pub fn index_terms(&mut self, slot: u32, known: u32) {
        for row in known..self.get(slot).coefficients.table.rows.len() {
            skewproof_slice::spend(2);
            let root = self.get(slot).root_of(row);
            self.terms.entry(root).or_default().push(Term { slot, row });
        }
    }

    /// Indexes one of a key's coefficients, unless that has been done.
    pub fn index_term(&mut self, root: u32, term: Term) {
        let terms = self.terms.entry(root).or_default();
        if terms.iter().all(|known| known.slot != term.slot) {
            terms.push(term);
        }
    }

    /// Charges the keys for the version that is ending, and returns those that no longer pay.
    pub fn charge(&mut self) -> Vec<DimensionKey> {
        let (policy, mut due) = (self.policy, Vec::new());
        self.candidates.retain(|_, credit| {
            *credit = policy.fade(*credit);
            *credit != 0.0
        });
        for (&key, &slot) in &self.active {
            let heavy = self.slots[slot as usize].as_mut();
            if !heavy.is_some_and(|heavy| heavy.settle(&policy)) {
                self.candidates.insert(key, policy.penalty());
                due.push(key);
            }
        }
        due
    }

    /// The keys that are heavy now.
    pub fn keys(&self) -> impl Iterator<Item = DimensionKey> {
        self.active.keys().copied()
    }

    /// The heavy keys that have a share in any of these root rows, or that pass a test.
    pub fn concerned_by(
        &self,
        roots: &[u32],
        test: impl Fn(DimensionKey) -> bool,
    ) -> Vec<DimensionKey> {
        let terms = roots.iter().flat_map(|root| self.terms(*root));
        let slots = skewproof_hash::Set::from_iter(terms.map(|term| term.slot));
        let keys = (self.active.iter()).filter(|(key, slot)| slots.contains(*slot) || test(**key));
        let mut keys = Vec::from_iter(keys.map(|(key, _)| *key));
        keys.sort_unstable();
        keys
    }

    /// Makes a key light from the next version on. The caller must add what is pending to the root rows.
    pub fn demote(&mut self, key: DimensionKey) -> &Heavy {
        let Some(slot) = self.active.remove(&key) else {
            unreachable!("only a heavy key becomes light");
        };
        self.get_mut(slot).end();
        self.get(slot)
    }

    /// Ends a version, once the keys that are due have become light.
    pub fn seal(&mut self, version: u64) {
        for (slot, heavy) in (0..).zip(&mut self.slots) {
            if let Some(heavy) = heavy {
                heavy.seal(version, |root| forget_term(&mut self.terms, root, slot));
            }
        }
    }

    /// Forgets versions as a factor does, and the light keys that no version needs.
    pub fn retain(&mut self, from: u64, pinned: &[u64]) {
        for (slot, place) in (0..).zip(&mut self.slots) {
            let Some(heavy) = place.take_if(|heavy| !heavy.retain(from, pinned)) else {
                continue;
            };
            for root in (0..heavy.coefficients.table.rows.len()).map(|row| heavy.root_of(row)) {
                forget_term(&mut self.terms, root, slot);
            }
            self.terms.shrink_to(2 * self.terms.len());
        }
    }

    pub fn bytes(&self) -> usize {
        let bytes = |heavy: &Heavy| {
            heavy.bytes() + heavy.coefficients.table.rows.len() as usize * TERM_BYTES
        };
        self.iter().map(bytes).sum::<usize>()
            + self.terms.allocation_size()
            + self.candidates.allocation_size()
    }
}

fn forget_term(index: &mut Map<u32, Vec<Term>>, root: u32, slot: u32) {
    let terms = index.entry(root).or_default();
    terms.retain(|term| term.slot != slot);
    if terms.is_empty() {
        index.remove(&root);
    }
}

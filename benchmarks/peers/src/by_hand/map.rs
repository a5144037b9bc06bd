//! A hash map with linear probing, whose entries lie in the slots: one cache miss a lookup.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;

/// How many updates ahead a slot is prefetched.
const LOOKAHEAD: usize = 24;

/// The default key marks an empty slot. The feed's scattered ids are never zero.
pub struct Map<K, V> {
    slots: Vec<(K, V)>,
    used: usize,
}

impl<K: Copy + Default + Eq + Hash, V: Copy + Default> Map<K, V> {
    pub fn new() -> Self {
        Self {
            slots: vec![Default::default(); 1024],
            used: 0,
        }
    }

    #[inline]
    fn home(&self, key: &K) -> usize {
        (FixedState::default().hash_one(key) >> (self.slots.len().leading_zeros() + 1)) as usize
    }

    #[inline]
    fn slot(&self, key: &K) -> usize {
        let mut slot = self.home(key);
        while self.slots[slot].0 != *key && self.slots[slot].0 != K::default() {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    /// Calls `apply` on the value of each update's key, which starts as the default.
    #[inline]
    pub fn update<U>(&mut self, updates: &[(K, U)], mut apply: impl FnMut(&K, &mut V, &U)) {
        for (index, (key, update)) in updates.iter().enumerate() {
            if let Some((later, _)) = updates.get(index + LOOKAHEAD) {
                prefetch(&self.slots[self.home(later)]);
            }
            let slot = self.slot(key);
            let (held, value) = &mut self.slots[slot];
            self.used += usize::from(held != key);
            *held = *key;
            apply(key, value, update);
            if self.used * 4 > self.slots.len() * 3 {
                self.grow();
            }
        }
    }

    /// A slot follows from the top bits of its hash, so this writes in order.
    #[cold]
    fn grow(&mut self) {
        let empty = vec![Default::default(); self.slots.len() * 2];
        for entry in std::mem::replace(&mut self.slots, empty) {
            if entry.0 != K::default() {
                let slot = self.slot(&entry.0);
                self.slots[slot] = entry;
            }
        }
    }

    pub fn get(&self, key: &K) -> V {
        self.slots[self.slot(key)].1
    }

    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.slots.iter().filter(|(key, _)| *key != K::default())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }
}

/// Asks for a slot and for the one after it, where a probe that collides goes next.
#[inline]
#[allow(unsafe_code)]
fn prefetch<T>(slot: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint and cannot fault, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let start = std::ptr::from_ref(slot).cast::<i8>();
        _mm_prefetch::<_MM_HINT_T0>(start);
        _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(64));
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = slot;
}

//! A hash table from rows of keys to a fixed number of states each. It keeps both in flat lists, so a
//! new group costs no allocation, and the lists can be sent as they are.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use serde::{Deserialize, Serialize};
use skewproof_hash::Mixer;
use skewproof_query::Value;

/// Some groups' keys and states, one group after another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupList<S> {
    len: usize,
    keys: Vec<Value>,
    states: Vec<S>,
}

impl<S> Default for GroupList<S> {
    fn default() -> Self {
        Self {
            len: 0,
            keys: Vec::new(),
            states: Vec::new(),
        }
    }
}

impl<S> GroupList<S> {
    /// Whether each group has this many keys and states.
    pub fn has_widths(&self, keys: usize, states: usize) -> bool {
        self.len.checked_mul(keys) == Some(self.keys.len())
            && self.len.checked_mul(states) == Some(self.states.len())
            && (self.len <= 1 || keys > 0)
    }

    pub fn push(&mut self, key: &[Value], states: impl IntoIterator<Item = S>) {
        self.len += 1;
        self.keys.extend_from_slice(key);
        self.states.extend(states);
    }

    pub fn get(&self, index: usize) -> (&[Value], &[S]) {
        let (keys, states) = (self.keys.len() / self.len, self.states.len() / self.len);
        (
            &self.keys[index * keys..][..keys],
            &self.states[index * states..][..states],
        )
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[Value], &[S])> {
        (0..self.len).map(|index| self.get(index))
    }
}

pub(crate) struct GroupTable<S> {
    key_width: usize,
    /// The states of a new group.
    empty: Vec<S>,
    list: GroupList<S>,
    /// Each group's position, with its hash, so that growing the table reads no key.
    index: HashTable<(u32, u32)>,
    mixer: Mixer,
}

impl<S: Clone> GroupTable<S> {
    pub fn new(key_width: usize, empty: Vec<S>) -> Self {
        Self {
            key_width,
            empty,
            list: GroupList::default(),
            index: HashTable::new(),
            mixer: Mixer::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.list.len
    }

    /// The states of the group with this key, and whether that group is new.
    ///
    /// Equal keys may print differently, as 1.0 and 1.00 do. The one that prints first is kept, so
    /// that the order of rows does not matter.
    pub fn entry(&mut self, key: &[Value]) -> (&mut [S], bool) {
        let (at, is_new) = self.position(key);
        (self.states_at(at), is_new)
    }

    #[inline]
    pub fn states_at(&mut self, position: usize) -> &mut [S] {
        let states = self.empty.len();
        &mut self.list.states[position * states..][..states]
    }

    /// Like [`Self::entry`], but gives the group's position.
    #[inline]
    pub fn position(&mut self, key: &[Value]) -> (usize, bool) {
        debug_assert_eq!(key.len(), self.key_width);
        let (hash, width) = (self.mixer.hash_one(key) as u32, self.key_width);
        let (list, spread) = (&mut self.list, |hash: u32| u64::from(hash) * 0x1_0000_0001);
        let is_it = |&(held, at): &(u32, u32)| {
            held == hash && list.keys[at as usize * width..][..width] == *key
        };
        let (at, is_new) = match self.index.entry(spread(hash), is_it, |it| spread(it.0)) {
            Entry::Occupied(entry) => (entry.get().1 as usize, false),
            Entry::Vacant(entry) => {
                entry.insert((hash, list.len as u32));
                list.push(key, self.empty.iter().cloned());
                (list.len - 1, true)
            }
        };
        for (held, value) in list.keys[at * width..][..width].iter_mut().zip(key) {
            if !held.is_identical(value) && value.to_string() < held.to_string() {
                held.clone_from(value);
            }
        }
        (at, is_new)
    }

    pub fn into_list(self) -> GroupList<S> {
        self.list
    }
}

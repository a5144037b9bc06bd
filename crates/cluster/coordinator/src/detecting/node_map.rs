//! A map from nodes, in their order, that finds one without comparing names along the way.
//!
//! A review looks up every worker a dozen times. Nodes come and go seldom, so that may be slow instead.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use skewproof_control::Node;

#[derive(Default)]
pub struct NodeMap<T> {
    /// In order of node.
    entries: Vec<(Node, T)>,
    /// The place of each entry, under the hash of its incarnation.
    places: HashTable<usize>,
}

fn hash(node: &Node) -> u64 {
    FixedState::default().hash_one(node.incarnation)
}

impl<T> NodeMap<T> {
    fn place(&self, node: &Node) -> Option<usize> {
        (self
            .places
            .find(hash(node), |at| self.entries[*at].0 == *node))
        .copied()
    }

    fn index(&mut self) {
        self.places.clear();
        let hash_at = |at: &usize| hash(&self.entries[*at].0);
        for at in 0..self.entries.len() {
            self.places.insert_unique(hash_at(&at), at, hash_at);
        }
    }

    pub fn contains_key(&self, node: &Node) -> bool {
        self.place(node).is_some()
    }

    pub fn get(&self, node: &Node) -> Option<&T> {
        Some(&self.entries[self.place(node)?].1)
    }

    pub fn get_or_insert_with(&mut self, node: Node, new: impl FnOnce() -> T) -> &mut T {
        let at = self.place(&node).unwrap_or_else(|| {
            let at = self.entries.partition_point(|(other, _)| *other < node);
            self.entries.insert(at, (node, new()));
            self.index();
            at
        });
        &mut self.entries[at].1
    }

    pub fn retain(&mut self, mut stays: impl FnMut(&T) -> bool) {
        self.entries.retain(|(_, value)| stays(value));
        if self.entries.len() < self.places.len() {
            self.index();
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Node> {
        self.entries.iter().map(|(node, _)| node)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Node, &T)> {
        self.entries.iter().map(|(node, value)| (node, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Node, &mut T)> {
        self.entries.iter_mut().map(|(node, value)| (&*node, value))
    }
}

//! Finds the watches that a row concerns by its keys, so that a pass costs the same however many
//! watches there are on other values.

use skewproof_join::{Entry, Observer, Outline};
use skewproof_query::{Row, Value};

use crate::Map;
use crate::local::Local;
use crate::protocol::WatchId;
use crate::watch::Watch;

/// The watches that fix the same keys, by their values for those keys.
#[derive(Debug)]
struct Family {
    keys: Vec<usize>,
    members: Map<Row, Vec<WatchId>>,
}

#[derive(Debug, Default)]
pub(crate) struct Directory(Vec<Family>);

impl Directory {
    pub fn add(&mut self, id: WatchId, fixed: &[(usize, Value)]) {
        let (keys, values): (Vec<_>, Row) = fixed.iter().cloned().unzip();
        let index = self
            .0
            .iter()
            .position(|family| family.keys == keys)
            .unwrap_or_else(|| {
                self.0.push(Family {
                    keys,
                    members: Map::default(),
                });
                self.0.len() - 1
            });
        self.0[index].members.entry(values).or_default().push(id);
    }

    pub fn remove(&mut self, id: WatchId, fixed: &[(usize, Value)]) {
        let values: Row = fixed.iter().map(|(_, value)| value.clone()).collect();
        self.0.retain_mut(|family| {
            if let Some(ids) = family.members.get_mut(&values) {
                ids.retain(|other| *other != id);
                if ids.is_empty() {
                    family.members.remove(&values);
                }
            }
            !family.members.is_empty()
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The watches whose fixed keys have these values.
    fn find<'a>(&'a self, key: &'a [Value]) -> impl Iterator<Item = WatchId> + 'a {
        let members = self.0.iter().filter_map(|family| match family.keys[..] {
            [] => family.members.values().next(),
            [one] => family.members.get(std::slice::from_ref(&key[one])),
            _ => family.members.get(
                &family
                    .keys
                    .iter()
                    .map(|&index| key[index].clone())
                    .collect::<Row>(),
            ),
        });
        members.flatten().copied()
    }
}

/// Shows the rows of one pass to the watches in a directory.
pub(crate) struct Pass<'a> {
    pub local: Local<'a>,
    pub directory: &'a Directory,
    pub watches: &'a mut Map<WatchId, Watch>,
    /// Gains each watch that may have something to report.
    pub roused: &'a mut Vec<WatchId>,
    pub key: Row,
}

impl Pass<'_> {
    fn read_key(&mut self, value: impl Fn(usize) -> Value) {
        self.key.clear();
        self.key.extend((0..self.local.view.group_keys).map(value));
    }
}

impl Observer for Pass<'_> {
    fn wants(&mut self, outline: Outline<'_>) -> bool {
        self.read_key(|index| outline.key_value(index));
        let wants = |id| {
            self.watches
                .get_mut(&id)
                .is_some_and(|watch| watch.wants(self.local, outline, &self.key))
        };
        self.directory.find(&self.key).any(wants)
    }

    fn see(&mut self, entry: Entry<'_>) -> bool {
        self.read_key(|index| entry.key_value(index));
        let mut wants_reminding = false;
        for id in self.directory.find(&self.key) {
            if let Some(watch) = self.watches.get_mut(&id) {
                let was_roused = watch.is_roused;
                wants_reminding |= watch.see(self.local, entry, &self.key);
                self.roused
                    .extend((watch.is_roused && !was_roused).then_some(id));
            }
        }
        wants_reminding
    }
}

/// Asks to be reminded of every entry that it is shown.
pub(crate) struct Follower;

impl Observer for Follower {
    fn wants(&mut self, _: Outline<'_>) -> bool {
        true
    }

    fn see(&mut self, _: Entry<'_>) -> bool {
        true
    }
}

//! A cell's share of one group.
//!
//! With COUNT(DISTINCT) a group has an entry for each distinct value, so it may have millions. Two
//! things keep the cost of one new record small:
//!
//! - A value that the plan confines to this cell is only *counted*. No other part of the group can
//!   have it, so the gateway adds up the parts' counts. Any other value is *listed* in the part.
//! - A subscription *keeps* a large share, and replaces only the entries that change. Once the
//!   gateway has such a part, it is sent only the listed values that have changed.
//!
//! Whether a value is counted never changes while its entry is in the cell. Only a new hot-key split
//! of one of the entry's keys could change that, and the cell is then replaced.

use std::collections::BTreeSet;

use skewproof_aggregate::{Group, Multiset, Partial, RunningPartial, add_value, remove_value};
use skewproof_query::{Argument, Function, Value, View};

use crate::PageLimits;
use crate::cell::answer_room::part_text_bytes;
use crate::cell::local::Local;
use crate::protocol::parts::PartList;

/// The id that stands for a group with no entry.
pub(crate) const NO_ID: u32 = u32::MAX;

/// About the memory for a value in a multiset, and for an id in a set.
pub(crate) const VALUE_BYTES: usize = 80;
const ID_BYTES: usize = 8;
/// A reader's kept shares may always take this much of one cell's worker.
const MIN_ROOM_BYTES: usize = 64 << 20;

pub(crate) struct Share {
    /// The least id of its entries.
    pub id: u32,
    entries: usize,
    /// Up to date after [`Share::settle`].
    pub group: Group,
    /// The counted values, if several entries can have the same one. That takes two DISTINCT arguments.
    counted: Option<Counted>,
    keeping: Option<Box<Keeping>>,
}

/// How many entries have each value of each DISTINCT argument.
#[derive(Default)]
struct Counted {
    /// These are the usual values, and take a third of the room of the others.
    integers: crate::Map<(usize, i64), u32>,
    others: crate::Map<(usize, Value), u32>,
}

impl Counted {
    /// Adds 1 or -1 to a value's entries. Returns whether the value has come or gone.
    fn change(&mut self, argument: usize, value: &Value, by: i32) -> bool {
        fn change<K: Eq + std::hash::Hash>(all: &mut crate::Map<K, u32>, key: K, by: i32) -> bool {
            let mut held = match all.entry(key) {
                hashbrown::hash_map::Entry::Occupied(held) => held,
                vacant => vacant.insert(0),
            };
            let before = *held.get();
            *held.get_mut() = before.saturating_add_signed(by);
            if *held.get() == 0 {
                held.remove();
                return before > 0;
            }
            before == 0
        }
        match value {
            Value::Int(int) => change(&mut self.integers, (argument, *int), by),
            _ => change(&mut self.others, (argument, value.clone()), by),
        }
    }
}

/// What it takes to remove an entry from a share.
struct Keeping {
    partial: RunningPartial<u32>,
    /// Every entry's id. Even one that never vanishes gives up its id when it freezes.
    ids: BTreeSet<u32>,
    /// The listed values that have changed since the part was sent, with their counts now. `None`
    /// unless the gateway has the part as it was before those changes.
    unsent: Option<Vec<Multiset>>,
}

/// Decides which shares one reader may keep. Each of its watches keeps its own, so without a limit
/// many subscriptions could take a worker's memory. A share that finds no room is gathered again.
#[derive(Default)]
pub(crate) struct Room {
    rows_gathered: usize,
    bytes_left: usize,
}

impl Room {
    /// There is room for at least two watches to keep every group. Some have `taken` bytes of it.
    pub fn new(local: Local<'_>, limits: PageLimits, taken: usize) -> Self {
        let view = local.view;
        let values = view.keys.len() - view.group_keys + view.aggregates.len();
        let for_one = local.reading.ids() as usize * (values * VALUE_BYTES + ID_BYTES);
        Self {
            rows_gathered: limits.rows_gathered,
            bytes_left: MIN_ROOM_BYTES.max(2 * for_one).saturating_sub(taken),
        }
    }

    /// Takes room for a share that is too large to gather whenever it changes. Returns whether it did.
    pub fn admit(&mut self, share: &Share) -> bool {
        let is_large = share.keeping.is_some() && share.entries > self.rows_gathered;
        let is_admitted = is_large && share.bytes() <= self.bytes_left;
        if is_admitted {
            self.bytes_left -= share.bytes();
        }
        is_admitted
    }

    pub fn give_back(&mut self, bytes: usize) {
        self.bytes_left += bytes;
    }
}

/// Tells the values that are counted from those that are listed.
pub(crate) struct Counting<'a> {
    local: Local<'a>,
    /// For each DISTINCT argument, whether the view needs only the number of its values.
    needs_only_count: Vec<bool>,
    /// Whether every group in question lies wholly in this cell.
    is_whole: bool,
}

impl<'a> Counting<'a> {
    pub fn new(local: Local<'a>, is_whole: bool) -> Self {
        let view = local.view;
        let needs_only_count = |key| {
            let reads_key = |argument: &Argument| *argument == Argument::Distinct(key);
            let mut readers = view.aggregates.iter().filter(|it| reads_key(&it.argument));
            view.ranking().is_none() && readers.all(|it| it.function == Function::Count)
        };
        Self {
            local,
            needs_only_count: Vec::from_iter(
                (view.group_keys..view.keys.len()).map(needs_only_count),
            ),
            is_whole,
        }
    }

    /// The arguments that an entry with these keys adds to its group, and whether each is counted.
    fn values<'k>(
        &self,
        keys: &'k [Value],
        partial: &Partial,
    ) -> impl Iterator<Item = (usize, &'k Value, bool)> {
        let (view, has_combinations) = (self.local.view, partial.count > 0);
        let is_only_here = move |index: usize| {
            let spans = self.local.value_spans.get(index);
            spans.is_some_and(|it| it.of(|key| keys[key].fingerprint(&view.seed)) == 1)
        };
        (keys[view.group_keys..].iter().enumerate())
            .filter(move |(_, value)| has_combinations && !value.is_null())
            .map(move |(index, value)| {
                let may_count = self.needs_only_count[index];
                (
                    index,
                    value,
                    may_count && (self.is_whole || is_only_here(index)),
                )
            })
    }
}

impl Share {
    /// A share with no entries. Unless it `may_be_kept`, none can be removed from it.
    pub fn new(view: &View, may_be_kept: bool) -> Self {
        let arguments = view.keys.len() - view.group_keys;
        let keeping = || Keeping {
            partial: RunningPartial::new(view, view.rows_can_leave()),
            ids: BTreeSet::new(),
            unsent: None,
        };
        let mut group = Group::empty(view);
        group.counted.resize(arguments, 0);
        Self {
            id: NO_ID,
            entries: 0,
            group,
            counted: (arguments > 1).then(Counted::default),
            keeping: may_be_kept.then(|| Box::new(keeping())),
        }
    }

    /// About the memory that it takes, beyond what every share does.
    pub fn bytes(&self) -> usize {
        let counted = (self.counted.as_ref()).map_or(0, |it| it.integers.len() + it.others.len());
        let (items, ids) = self.keeping.as_ref().map_or((0, 0), |keeping| {
            (keeping.partial.items(), keeping.ids.len())
        });
        (self.group.listed_values() + counted + items) * VALUE_BYTES + ids * ID_BYTES
    }

    /// About the memory of its listed values, with their texts.
    pub fn listed_bytes(&self) -> usize {
        self.group.listed_values() * VALUE_BYTES + part_text_bytes(&self.group)
    }

    /// Takes in the entry that has this id and these keys.
    pub fn add(&mut self, counting: &Counting<'_>, id: u32, keys: &[Value], partial: &Partial) {
        (self.id, self.entries) = (self.id.min(id), self.entries + 1);
        match &mut self.keeping {
            Some(keeping) => {
                keeping.partial.add(|| id, partial);
                keeping.ids.insert(id);
            }
            None => self.group.partial.merge(partial),
        }
        for (index, value, is_counted) in counting.values(keys, partial) {
            if !is_counted {
                add_value(&mut self.group.distinct[index], value, partial.weight());
                self.note_change(index, value);
            } else if let Some(counted) = &mut self.counted {
                self.group.counted[index] += u64::from(counted.change(index, value, 1));
            } else {
                self.group.counted[index] += 1;
            }
        }
    }

    /// Takes out an entry as it was added. Only for a share that may be kept.
    pub fn remove(&mut self, counting: &Counting<'_>, id: u32, keys: &[Value], partial: &Partial) {
        self.entries -= 1;
        if let Some(keeping) = &mut self.keeping {
            keeping.partial.remove(|| id, partial);
            keeping.ids.remove(&id);
        }
        for (index, value, is_counted) in counting.values(keys, partial) {
            if !is_counted {
                remove_value(&mut self.group.distinct[index], value, partial.weight());
                self.note_change(index, value);
            } else if let Some(counted) = &mut self.counted {
                self.group.counted[index] -= u64::from(counted.change(index, value, -1));
            } else {
                self.group.counted[index] -= 1;
            }
        }
    }

    fn note_change(&mut self, index: usize, value: &Value) {
        if let Some(unsent) = self.keeping.as_mut().and_then(|it| it.unsent.as_mut()) {
            let count = self.group.distinct[index].get(value);
            unsent[index].insert(value.clone(), count.copied().unwrap_or(0));
        }
    }

    /// Brings `group` and `id` up to date with the entries.
    pub fn settle(&mut self) {
        if let Some(keeping) = &self.keeping {
            self.group.partial = keeping.partial.total();
            self.id = keeping.ids.first().copied().unwrap_or(NO_ID);
        }
    }

    /// Adds it to `parts`: as changes if the gateway has it already, and otherwise in full. Returns the bytes of
    /// the texts that it has added.
    pub fn send(&mut self, key: &[Value], parts: &mut PartList) -> usize {
        let none = vec![Multiset::new(); self.group.distinct.len()];
        match self.keeping.as_mut().and_then(|it| it.unsent.replace(none)) {
            Some(distinct) => {
                let changes = Group {
                    partial: self.group.partial.clone(),
                    distinct,
                    counted: self.group.counted.clone(),
                };
                let bytes = part_text_bytes(&changes);
                parts.push_changes(key, changes);
                bytes
            }
            None => {
                parts.push(key, self.group.clone());
                part_text_bytes(&self.group)
            }
        }
    }

    /// Notes that the gateway does not have it as it is now.
    pub fn forget_sending(&mut self) {
        if let Some(keeping) = &mut self.keeping {
            keeping.unsent = None;
        }
    }
}

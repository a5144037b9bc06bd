//! The groups that a filter's equalities on keys leave, in a form that can be looked up.

use serde::{Deserialize, Serialize};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Row, Value, View};

use super::search::cells_meeting;

/// A value for each of some group keys, in ascending order of key. It stands for the groups that
/// have those values, which are called a *slice*.
pub(crate) type Fixed = Vec<(usize, Value)>;

/// The slices that fix the same keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lookup {
    pub keys: Vec<usize>,
    /// Each slice's values for those keys. They are sorted, and none repeats.
    pub values: Vec<Row>,
}

/// A union of slices. The default is the one slice that fixes nothing, and so has every group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct KeySet(Vec<Lookup>);

impl Default for KeySet {
    fn default() -> Self {
        Self::new(vec![Fixed::new()])
    }
}

impl KeySet {
    pub fn new(slices: Vec<Fixed>) -> Self {
        let mut slices: Vec<(Vec<_>, Row)> =
            Vec::from_iter(slices.into_iter().map(|fixed| fixed.into_iter().unzip()));
        slices.sort();
        slices.dedup();
        let mut lookups = Vec::<Lookup>::new();
        for (keys, values) in slices {
            match lookups.last_mut() {
                Some(last) if last.keys == keys => last.values.push(values),
                _ => lookups.push(Lookup {
                    keys,
                    values: vec![values],
                }),
            }
        }
        Self(lookups)
    }

    pub fn lookups(&self) -> &[Lookup] {
        &self.0
    }

    pub fn slices(&self) -> impl Iterator<Item = impl Iterator<Item = (usize, &Value)>> {
        self.0.iter().flat_map(|lookup| {
            (lookup.values.iter()).map(|values| lookup.keys.iter().copied().zip(values))
        })
    }

    pub fn has_every_group(&self) -> bool {
        self.0.iter().any(|lookup| lookup.keys.is_empty())
    }

    /// Whether each slice is a single group of `view`.
    pub fn lists_groups(&self, view: &View) -> bool {
        (self.0.iter()).all(|lookup| lookup.keys.len() == view.group_keys)
    }

    #[inline]
    pub fn contains(&self, key: &[Value]) -> bool {
        self.0.iter().any(|lookup| {
            let sought = || lookup.keys.iter().map(|&at| &key[at]);
            (lookup.values.binary_search_by(|it| it.iter().cmp(sought()))).is_ok()
        })
    }

    /// The cells that can hold part of any of its groups, in ascending order.
    pub fn cells(&self, view: &View, plan: &Plan) -> Vec<CellIndex> {
        let mut is_met = vec![false; plan.cells()];
        for cell in (self.slices()).flat_map(|fixed| cells_meeting(view, plan, fixed)) {
            is_met[cell] = true;
        }
        Vec::from_iter((0..is_met.len()).filter(|&cell| is_met[cell]))
    }

    /// Whether it names only keys that `view` has, with a value for each.
    pub fn suits(&self, view: &View) -> bool {
        self.0.iter().all(|Lookup { keys, values }| {
            keys.iter().all(|key| *key < view.group_keys)
                && values.iter().all(|values| values.len() == keys.len())
        })
    }
}

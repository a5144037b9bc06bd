//! How many cells a group may lie in, for groups that all fix the same variables.

use crate::Plan;
use crate::hash::Map;

/// [`Plan::span`] worked out beforehand, so that a row costs one lookup for each axis with splits.
#[derive(Clone, Debug)]
pub struct Spans {
    cells: usize,
    /// The product of the shares of the axes that groups leave open.
    open: usize,
    /// The key that fixes an axis, and the ways of those of its values that have more than one.
    split_axes: Vec<(usize, Map<u64, usize>)>,
}

impl Spans {
    /// `keys` has the variable that each of a group's keys is, if it is one.
    pub fn new(plan: &Plan, keys: &[Option<usize>]) -> Self {
        let (mut open, mut split_axes) = (1, Vec::new());
        for axis in &plan.axes {
            match keys.iter().position(|key| *key == Some(axis.variable)) {
                None => open *= axis.share,
                Some(key) => {
                    let is_known = |variable| keys.contains(&Some(variable));
                    let ways =
                        (axis.splits.iter()).map(|(&value, split)| (value, split.ways(is_known)));
                    let ways: Map<_, _> = ways.filter(|(_, ways)| *ways > 1).collect();
                    split_axes.extend((!ways.is_empty()).then_some((key, ways)));
                }
            }
        }
        let cells = plan.cells();
        Self {
            cells,
            open,
            split_axes,
        }
    }

    /// How many cells the plan has.
    pub fn cells(&self) -> usize {
        self.cells
    }

    /// The span of the group whose keys have these fingerprints.
    #[inline]
    pub fn of(&self, fingerprint: impl Fn(usize) -> u64) -> usize {
        let ways = (self.split_axes.iter()).filter_map(|(key, ways)| ways.get(&fingerprint(*key)));
        ways.fold(self.open, |span, ways| span * ways)
    }
}

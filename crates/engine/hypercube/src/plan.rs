//! A plan: a grid of cells, and the hot-key splits on its axes.
//!
//! # Coordinates
//!
//! On the axis of variable `x`, a combination's coordinate is normally the hash of its value of
//! `x`. If that value has a [`HotKeySplit`], the coordinate is instead a number in mixed radix, and
//! each [`Digit`] is the hash of some other variables. For example, a hot job may be split 8 ways
//! by task and 2 ways by machine, which gives it 16 coordinates on the job axis.
//!
//! A record may lack some of those variables. It is sent to every coordinate that agrees with the
//! digits that it can compute, and to the whole axis if it lacks `x` itself.
//!
//! # Invariant
//!
//! Some alias binds each axis's variable. For each digit, some alias binds the axis's variable
//! together with all of the digit's variables. [`Plan::suits`] tests this.
//!
//! # Why each combination meets in exactly one cell
//!
//! Take a combination of records that join, one from each alias. Together they give every variable
//! a value, so they name one cell, `c`.
//!
//! 1. They meet in `c`. Each record agrees with the combination on the variables that it has.
//!    Whatever coordinate or digit it computes is therefore that of `c`, and it is copied along all
//!    the others.
//! 2. They meet nowhere else. Any other cell differs from `c` on some axis. If the value there is
//!    not split, or the cell is outside the split's range, then a record that binds the axis's
//!    variable is not sent to it. Otherwise the cell differs from `c` in some digit. By the
//!    invariant, one of the records computes that digit, and so is not sent there.
//!
//! A cell may therefore join whatever it receives, without asking who owns a result, and the view
//! is the sum of all cells' results. The argument does not depend on which values are hot or on how
//! good the hash is.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{JoinGraph, hash, routes::BoundSplit};

/// A cell's number in its plan. The last axis varies fastest.
pub type CellIndex = usize;

/// No plan has more cells than this.
pub(crate) const MAX_CELLS: usize = 1 << 16;

/// How one view is spread over workers. The default has a single cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Axis>", into = "Vec<Axis>")]
pub struct Plan {
    pub(crate) axes: Vec<Axis>,
}

/// One axis of the grid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Axis {
    pub variable: usize,
    /// How many coordinates it has.
    pub share: usize,
    /// The hot-key splits on this axis, by the fingerprint of the hot value.
    pub splits: BTreeMap<u64, HotKeySplit>,
}

/// Spreads one hot value over the coordinates `start..start + width()` of an axis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HotKeySplit {
    pub start: usize,
    pub digits: Vec<Digit>,
}

/// One digit of a split coordinate: the hash of `variables`, in `0..ways`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digit {
    pub variables: Vec<usize>,
    pub ways: usize,
}

impl HotKeySplit {
    pub fn width(&self) -> usize {
        saturating_product(self.digits.iter().map(|digit| digit.ways))
    }

    /// How many of its coordinates remain possible when only some variables are known.
    pub fn ways(&self, is_known: impl Fn(usize) -> bool) -> usize {
        let is_open = |digit: &&Digit| !digit.variables.iter().all(|&v| is_known(v));
        self.digits.iter().filter(is_open).map(|f| f.ways).product()
    }

    /// For example `task 8 ways and (a, b) 2 ways`.
    pub fn describe(&self, graph: &JoinGraph) -> String {
        let digits = self.digits.iter().map(|digit| {
            let names: Vec<_> = digit.variables.iter().map(|&v| graph.name(v)).collect();
            match names[..] {
                [name] => format!("{name} {} ways", digit.ways),
                _ => format!("({}) {} ways", names.join(", "), digit.ways),
            }
        });
        digits.collect::<Vec<_>>().join(" and ")
    }
}

impl Plan {
    /// A grid with no splits, from one share per variable.
    pub(crate) fn grid(shares: &[usize]) -> Plan {
        let wide = shares.iter().enumerate().filter(|&(_, &share)| share > 1);
        let axes = wide.map(|(variable, &share)| Axis {
            variable,
            share,
            splits: BTreeMap::new(),
        });
        Plan {
            axes: axes.collect(),
        }
    }

    /// How many cells there are.
    pub fn cells(&self) -> usize {
        saturating_product(self.axes.iter().map(|axis| axis.share))
    }

    /// The number of coordinates that `variable` has: 1 if it is not an axis.
    pub fn share(&self, variable: usize) -> usize {
        self.axis(variable).map_or(1, |axis| axis.share)
    }

    /// Each axis's variable and share. The last varies fastest in a cell's number.
    pub fn axes(&self) -> impl Iterator<Item = (usize, usize)> {
        self.axes.iter().map(|axis| (axis.variable, axis.share))
    }

    /// How many hot values are spread.
    pub fn hot_values(&self) -> usize {
        self.axes.iter().map(|axis| axis.splits.len()).sum()
    }

    pub(crate) fn axis(&self, variable: usize) -> Option<&Axis> {
        self.axes.iter().find(|axis| axis.variable == variable)
    }

    /// Every cell that can hold a combination with these (variable, fingerprint) pairs, ascending.
    pub fn cells_meeting(&self, known: &[(usize, u64)]) -> Vec<CellIndex> {
        let mut cells = vec![0];
        for axis in &self.axes {
            let coordinates = axis.coordinates_meeting(known);
            let mut wider = Vec::with_capacity(cells.len() * coordinates.len());
            for cell in cells {
                wider.extend(coordinates.iter().map(|c| cell * axis.share + c));
            }
            cells = wider;
        }
        cells
    }

    /// How many cells [`Plan::cells_meeting`] would list. Allocates nothing.
    pub fn span(&self, known: &[(usize, u64)]) -> usize {
        let value = |variable| known.iter().find(|&&(v, _)| v == variable);
        let ways = |axis: &Axis| match value(axis.variable) {
            None => axis.share,
            Some((_, own)) => axis
                .splits
                .get(own)
                .map_or(1, |split| split.ways(|v| value(v).is_some())),
        };
        self.axes.iter().map(ways).product()
    }

    /// Whether the values of `variables` always decide the cell. If the GROUP BY keys do, no group
    /// spans cells.
    pub fn is_decided_by(&self, variables: &[usize]) -> bool {
        self.axes.iter().all(|axis| axis.is_decided_by(variables))
    }

    /// Whether the two plans differ at most in their splits.
    pub fn has_shape_of(&self, other: &Plan) -> bool {
        self.axes().eq(other.axes())
    }

    /// For each cell, whether it is *disturbed*: it may hold a row that `next` places differently.
    /// The other cells lose no row under `next`, and gain only rows that the disturbed cells hold.
    pub fn disturbed_by(&self, next: &Plan) -> Vec<bool> {
        if !self.has_shape_of(next) {
            return vec![true; self.cells()];
        }
        let mut disturbed = vec![false; self.cells()];
        for moved in self.moved_by(next) {
            for cell in self.cells_meeting(&[moved]) {
                disturbed[cell] = true;
            }
        }
        disturbed
    }

    /// The variable and fingerprint of each value whose split differs in `next`, which has the same shape.
    /// Some may come twice.
    pub fn moved_by<'a>(&'a self, next: &'a Plan) -> impl Iterator<Item = (usize, u64)> {
        self.axes.iter().zip(&next.axes).flat_map(|(old, new)| {
            let hot = old.splits.keys().chain(new.splits.keys());
            let moved = hot.filter(|value| old.splits.get(value) != new.splits.get(value));
            moved.map(|value| (old.variable, *value))
        })
    }

    /// Whether the plan keeps its invariant on `graph`.
    pub fn suits(&self, graph: &JoinGraph) -> bool {
        self.axes.iter().all(|axis| {
            let fixed = |variables: &[usize]| {
                let mut binders = graph.binders(axis.variable);
                binders.any(|alias| graph.columns(alias, variables).is_some())
            };
            let mut digits = axis.splits.values().flat_map(|split| &split.digits);
            fixed(&[]) && digits.all(|digit| fixed(&digit.variables))
        })
    }

    /// The grid in a few words, for example `machine 8 x job 25`.
    pub fn shape(&self, graph: &JoinGraph) -> String {
        if self.axes.is_empty() {
            return "one cell".to_owned();
        }
        let name = |axis: &Axis| format!("{} {}", graph.name(axis.variable), axis.share);
        self.axes.iter().map(name).collect::<Vec<_>>().join(" x ")
    }

    /// Lines for EXPLAIN: the variables, their shares, and how hot values are spread.
    pub fn explain(&self, graph: &JoinGraph) -> Vec<String> {
        let mut lines = vec![
            format!("variables: {}", graph.variables.join(", ")),
            format!("shares: {}", self.shape(graph)),
            format!("cells: {}", self.cells()),
        ];
        for axis in &self.axes {
            let mut kinds = BTreeMap::<String, usize>::new();
            for split in axis.splits.values() {
                *kinds.entry(split.describe(graph)).or_default() += 1;
            }
            let name = graph.name(axis.variable);
            let line = |(how, count)| format!("hot values of {name}: {count} spread by {how}");
            lines.extend(kinds.into_iter().map(line));
        }
        if !self.is_decided_by(&graph.grouped) {
            lines.push("groups may span cells, and are merged when read".to_owned());
        }
        lines
    }
}

impl Axis {
    pub fn is_decided_by(&self, variables: &[usize]) -> bool {
        let digits = self.splits.values().flat_map(|split| &split.digits);
        let mut hashed = digits.flat_map(|digit| &digit.variables);
        variables.contains(&self.variable) && hashed.all(|v| variables.contains(v))
    }

    fn coordinates_meeting(&self, known: &[(usize, u64)]) -> Vec<usize> {
        let column = |variable| known.iter().position(|&(v, _)| v == variable);
        let Some(own) = column(self.variable) else {
            return (0..self.share).collect();
        };
        let value = known[own].1;
        match self.splits.get(&value) {
            None => vec![ordinary(hash::salt(self.variable), value, self.share)],
            Some(split) => BoundSplit::new(self.variable, value, split, 1, column)
                .coordinates(|column| known[column].1),
        }
    }
}

/// The coordinate of a value that has no split.
#[inline]
pub(crate) fn ordinary(salt: u64, value: u64, share: usize) -> usize {
    hash::bucket(hash::mix(salt, value), share)
}

fn saturating_product(numbers: impl Iterator<Item = usize>) -> usize {
    numbers.fold(1, usize::saturating_mul)
}

impl From<Plan> for Vec<Axis> {
    fn from(plan: Plan) -> Self {
        plan.axes
    }
}

/// Plans arrive from other nodes, so decoding refuses any that would name a cell outside the grid.
impl TryFrom<Vec<Axis>> for Plan {
    type Error = &'static str;

    fn try_from(axes: Vec<Axis>) -> Result<Self, Self::Error> {
        let plan = Plan { axes };
        let splits_fit = plan.axes.iter().all(|axis| {
            let room = |split: &HotKeySplit| 1..=axis.share.saturating_sub(split.start);
            (axis.splits.values()).all(|split| room(split).contains(&split.width()))
        });
        if splits_fit && (1..=MAX_CELLS).contains(&plan.cells()) {
            Ok(plan)
        } else {
            Err("a plan's cells do not fit its grid")
        }
    }
}

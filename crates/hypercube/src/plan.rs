//! A plan: a grid of cells, and the hot values that lend its axes.
//!
//! On the axis of variable `x`, a combination's coordinate is the hash of its `x`, unless that
//! value has a [`Loan`]. Then the coordinate is a number in mixed radix, with one digit for each
//! of the loan's [`Factor`]s, hashed from the factor's variables. A record goes to every
//! coordinate that agrees with the digits it can compute, and to the whole axis if it lacks `x`.
//!
//! **Invariant:** some alias binds each axis's variable, and for each factor some alias binds
//! that variable together with all of the factor's. Every record of a combination reaches the
//! combination's own cell, and in any other cell some digit is wrong, which keeps out the record
//! that fixes it. So each combination meets in exactly one cell, and a cell may join whatever it
//! receives without asking who owns the result.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{JoinGraph, hash, routes::Placement};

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

/// One dimension of the grid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Axis {
    pub variable: usize,
    /// How many coordinates it has.
    pub share: usize,
    /// By the fingerprint of the hot value.
    pub loans: BTreeMap<u64, Loan>,
}

/// A hot value's use of the coordinates `start..start + width()`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loan {
    pub start: usize,
    pub factors: Vec<Factor>,
}

/// One digit of a lent coordinate: the hash of `variables`, in `0..ways`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Factor {
    pub variables: Vec<usize>,
    pub ways: usize,
}

impl Loan {
    pub fn width(&self) -> usize {
        saturating_product(self.factors.iter().map(|factor| factor.ways))
    }

    /// How many of its coordinates are left when some variables are known.
    pub fn ways(&self, is_known: impl Fn(usize) -> bool) -> usize {
        let is_open = |factor: &&Factor| !factor.variables.iter().all(|&v| is_known(v));
        self.factors
            .iter()
            .filter(is_open)
            .map(|f| f.ways)
            .product()
    }

    /// For example `task 8 ways and (a, b) 2 ways`.
    pub fn describe(&self, graph: &JoinGraph) -> String {
        let factors = self.factors.iter().map(|factor| {
            let names: Vec<_> = factor.variables.iter().map(|&v| graph.name(v)).collect();
            match names[..] {
                [name] => format!("{name} {} ways", factor.ways),
                _ => format!("({}) {} ways", names.join(", "), factor.ways),
            }
        });
        factors.collect::<Vec<_>>().join(" and ")
    }
}

impl Plan {
    /// A grid with no loans, from one share per variable.
    pub(crate) fn grid(shares: &[usize]) -> Plan {
        let wide = shares.iter().enumerate().filter(|&(_, &share)| share > 1);
        let axes = wide.map(|(variable, &share)| Axis {
            variable,
            share,
            loans: BTreeMap::new(),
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
        self.axes.iter().map(|axis| axis.loans.len()).sum()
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
                .loans
                .get(own)
                .map_or(1, |loan| loan.ways(|v| value(v).is_some())),
        };
        self.axes.iter().map(ways).product()
    }

    /// Whether the values of `variables` always decide the cell. If the GROUP BY keys do, no group
    /// spans cells.
    pub fn is_decided_by(&self, variables: &[usize]) -> bool {
        self.axes.iter().all(|axis| axis.is_decided_by(variables))
    }

    /// Whether the two plans differ at most in their loans.
    pub fn has_shape_of(&self, other: &Plan) -> bool {
        self.axes().eq(other.axes())
    }

    /// For each cell, whether it may hold a row that `next` places differently. The others lose
    /// nothing under `next`, and gain only rows that the disturbed cells hold.
    pub fn disturbed_by(&self, next: &Plan) -> Vec<bool> {
        if !self.has_shape_of(next) {
            return vec![true; self.cells()];
        }
        let mut disturbed = vec![false; self.cells()];
        for (old, new) in self.axes.iter().zip(&next.axes) {
            let lent = old.loans.keys().chain(new.loans.keys());
            for &value in lent.filter(|value| old.loans.get(value) != new.loans.get(value)) {
                for cell in self.cells_meeting(&[(old.variable, value)]) {
                    disturbed[cell] = true;
                }
            }
        }
        disturbed
    }

    /// Whether the plan keeps its invariant on `graph`.
    pub fn suits(&self, graph: &JoinGraph) -> bool {
        self.axes.iter().all(|axis| {
            let fixed = |variables: &[usize]| {
                let mut binders = graph.binders(axis.variable);
                binders.any(|alias| graph.columns(alias, variables).is_some())
            };
            let mut factors = axis.loans.values().flat_map(|loan| &loan.factors);
            fixed(&[]) && factors.all(|factor| fixed(&factor.variables))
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
            for loan in axis.loans.values() {
                *kinds.entry(loan.describe(graph)).or_default() += 1;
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
        let factors = self.loans.values().flat_map(|loan| &loan.factors);
        let mut borrowers = factors.flat_map(|factor| &factor.variables);
        variables.contains(&self.variable) && borrowers.all(|v| variables.contains(v))
    }

    fn coordinates_meeting(&self, known: &[(usize, u64)]) -> Vec<usize> {
        let column = |variable| known.iter().position(|&(v, _)| v == variable);
        let Some(own) = column(self.variable) else {
            return (0..self.share).collect();
        };
        let value = known[own].1;
        match self.loans.get(&value) {
            None => vec![ordinary(hash::salt(self.variable), value, self.share)],
            Some(loan) => Placement::new(self.variable, value, loan, 1, column)
                .coordinates(|column| known[column].1),
        }
    }
}

/// The coordinate of a value that has no loan.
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
        let loans_fit = plan.axes.iter().all(|axis| {
            let room = |loan: &Loan| 1..=axis.share.saturating_sub(loan.start);
            (axis.loans.values()).all(|loan| room(loan).contains(&loan.width()))
        });
        if loans_fit && (1..=MAX_CELLS).contains(&plan.cells()) {
            Ok(plan)
        } else {
            Err("a plan's cells do not fit its grid")
        }
    }
}

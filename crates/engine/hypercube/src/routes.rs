//! A plan compiled for each alias, to send rows to cells.
//!
//! A cell's number is a weighted sum of its coordinates, and so of the digits of a split. A row
//! fixes some of those terms, and their sum is the row's *anchor*. The terms that it cannot compute
//! are *open*. The row goes to the anchor plus every possible choice for the open terms. For most
//! rows the only open terms are the axes that their alias lacks, so those offsets are listed once
//! for each alias.

use crate::{
    CellIndex, JoinGraph, Plan,
    hash::{self, Map},
    plan::{Axis, HotKeySplit, MAX_CELLS, ordinary},
};

/// Rows are routed this many at a time, an axis at a time.
const BLOCK: usize = 256;
/// Marks the anchor of a row that must be located by itself, mostly because it leaves a digit open.
const OPEN: usize = MAX_CELLS;

/// Sends rows to the cells of one plan.
#[derive(Clone, Debug)]
pub struct Routes {
    aliases: Vec<AliasRoutes>,
}

impl Routes {
    /// Compiles `plan`, which must have been made for `graph`.
    pub fn new(graph: &JoinGraph, plan: &Plan) -> Routes {
        let aliases = (0..graph.aliases.len()).map(|alias| AliasRoutes::new(graph, plan, alias));
        Routes {
            aliases: aliases.collect(),
        }
    }

    /// Appends each row's number to `out[cell]` for every cell that needs it, in ascending order.
    /// `fingerprints` has a column for each variable of the alias; `out` has an entry for each
    /// cell.
    pub fn route(
        &self,
        alias: usize,
        rows: usize,
        fingerprints: &[Vec<u64>],
        out: &mut [Vec<u32>],
    ) {
        let routes = self.alias(alias);
        let mut footprint = Footprint::default();
        let mut anchors = [0; BLOCK];
        for first in (0..rows).step_by(BLOCK) {
            let anchors = &mut anchors[..BLOCK.min(rows - first)];
            anchors.fill(0);
            for axis in &routes.bound {
                axis.add_to(anchors, fingerprints, first);
            }
            for (row, &anchor) in (first..).zip(&*anchors) {
                if anchor >= OPEN {
                    routes.locate(fingerprints, row, &mut footprint);
                    routes.visit_cells(&footprint, |cell| out[cell].push(row as u32));
                } else if let [_] = routes.copies[..] {
                    out[anchor].push(row as u32);
                } else {
                    (routes.copies.iter()).for_each(|copy| out[anchor + copy].push(row as u32));
                }
            }
        }
    }

    pub(crate) fn alias(&self, alias: usize) -> &AliasRoutes {
        &self.aliases[alias]
    }
}

/// An open digit: `count` cells, `stride` apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Span {
    stride: usize,
    count: usize,
}

/// Where a row goes on the axes that its alias binds. Equal footprints mean equal cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Footprint {
    pub anchor: CellIndex,
    /// The digits of splits that the row cannot compute.
    open: Vec<Span>,
}

impl Footprint {
    /// Visits the anchor and its copies along the open digits.
    #[inline]
    pub fn visit(&self, mut visit: impl FnMut(CellIndex)) {
        if self.open.is_empty() {
            visit(self.anchor);
        } else {
            walk(self.anchor, &self.open, &mut visit);
        }
    }
}

fn walk(from: usize, spans: &[Span], visit: &mut impl FnMut(usize)) {
    match spans {
        [] => visit(from),
        [last] => (0..last.count).for_each(|step| visit(from + step * last.stride)),
        [first, rest @ ..] => {
            (0..first.count).for_each(|step| walk(from + step * first.stride, rest, visit));
        }
    }
}

/// A split, as seen by rows that have certain columns.
#[derive(Clone, Debug)]
pub(crate) struct BoundSplit {
    start: usize,
    digits: Vec<BoundDigit>,
    open: Vec<Span>,
}

#[derive(Clone, Debug)]
struct BoundDigit {
    seed: u64,
    columns: Vec<usize>,
    span: Span,
}

impl BoundSplit {
    /// `stride` is the distance between neighbours on the axis; `column` finds a variable in a row.
    pub fn new(
        variable: usize,
        value: u64,
        split: &HotKeySplit,
        stride: usize,
        column: impl Fn(usize) -> Option<usize>,
    ) -> BoundSplit {
        let (mut digits, mut open) = (Vec::new(), Vec::new());
        let mut seed = hash::mix(hash::salt(variable), value);
        let mut width = split.width();
        for digit in &split.digits {
            width /= digit.ways;
            seed = hash::mix(seed, 1);
            let span = Span {
                stride: width * stride,
                count: digit.ways,
            };
            match digit.variables.iter().map(|&v| column(v)).collect() {
                Some(columns) => digits.push(BoundDigit {
                    seed,
                    columns,
                    span,
                }),
                None => open.push(span),
            }
        }
        BoundSplit {
            start: split.start * stride,
            digits,
            open,
        }
    }

    #[inline]
    fn first(&self, row: impl Fn(usize) -> u64) -> usize {
        let offset = |digit: &BoundDigit| {
            let hash = (digit.columns.iter()).fold(digit.seed, |h, &c| hash::mix(h, row(c)));
            hash::bucket(hash, digit.span.count) * digit.span.stride
        };
        self.start + self.digits.iter().map(offset).sum::<usize>()
    }

    /// Every position on the axis that the row goes to, ascending.
    pub fn coordinates(&self, row: impl Fn(usize) -> u64) -> Vec<usize> {
        let mut all = Vec::new();
        walk(self.first(row), &self.open, &mut |at| all.push(at));
        all
    }
}

/// A split in a fixed form that fits a cache line. Rows of hundreds of splits come in no order, so the
/// processor would mispredict any loop over their digits or columns.
#[derive(Clone, Copy, Debug, Default)]
struct QuickSplit {
    value: u64,
    /// [`OPEN`] if the split has an open digit, or does not fit this form.
    start: u32,
    /// One that is not needed has no stride.
    digits: [QuickDigit; 2],
}

#[derive(Clone, Copy, Debug, Default)]
struct QuickDigit {
    seed: u64,
    count: u32,
    stride: u32,
    columns: [u16; 2],
    has_two_columns: bool,
}

impl QuickSplit {
    fn new(value: u64, split: &BoundSplit) -> QuickSplit {
        let mut quick = QuickSplit {
            value,
            start: OPEN as u32,
            ..QuickSplit::default()
        };
        let fits = |digit: &BoundDigit| (1..=2).contains(&digit.columns.len());
        if split.open.is_empty() && split.digits.len() <= 2 && split.digits.iter().all(fits) {
            quick.start = split.start as u32;
            for (
                quick,
                BoundDigit {
                    seed,
                    columns,
                    span,
                },
            ) in quick.digits.iter_mut().zip(&split.digits)
            {
                *quick = QuickDigit {
                    seed: *seed,
                    count: span.count as u32,
                    stride: span.stride as u32,
                    columns: [columns[0] as u16, columns[columns.len() - 1] as u16],
                    has_two_columns: columns.len() == 2,
                };
            }
        }
        quick
    }

    /// The same as [`BoundSplit::first`].
    #[inline]
    fn first(&self, columns: &[Vec<u64>], row: usize) -> usize {
        let mut first = self.start as usize;
        for digit in &self.digits {
            let of_one = hash::mix(digit.seed, columns[usize::from(digit.columns[0])][row]);
            let of_two = hash::mix(of_one, columns[usize::from(digit.columns[1])][row]);
            let hash = std::hint::select_unpredictable(digit.has_two_columns, of_two, of_one);
            first += hash::bucket(hash, digit.count as usize) * digit.stride as usize;
        }
        first
    }
}

#[derive(Clone, Debug)]
struct BoundAxis {
    column: usize,
    salt: u64,
    span: Span,
    splits: Map<u64, BoundSplit>,
    quick_splits: Vec<QuickSplit>,
    /// A sparse table by the low bits of a value's hash, with linear probing. A slot has one more than
    /// an index into `quick_splits`, or 0. Its length is a power of two.
    slots: Vec<u32>,
}

impl BoundAxis {
    fn new(axis: &Axis, column: usize, span: Span, splits: Map<u64, BoundSplit>) -> BoundAxis {
        let salt = hash::salt(axis.variable);
        let quick_splits =
            Vec::from_iter(splits.iter().map(|(value, it)| QuickSplit::new(*value, it)));
        let mut slots = vec![0; (splits.len() * 8).next_power_of_two()];
        let mask = slots.len() - 1;
        for (number, split) in (1..).zip(&quick_splits) {
            let mut slot = hash::mix(salt, split.value) as usize & mask;
            while slots[slot] != 0 {
                slot = (slot + 1) & mask;
            }
            slots[slot] = number;
        }
        BoundAxis {
            column,
            salt,
            span,
            splits,
            quick_splits,
            slots,
        }
    }

    /// Adds this axis's term to the anchors of the rows from `first` on. Hot and ordinary rows
    /// alternate unpredictably, so a first loop treats all as ordinary without branching, and a
    /// second corrects the hot ones.
    fn add_to(&self, anchors: &mut [usize], columns: &[Vec<u64>], first: usize) {
        let values = &columns[self.column][first..first + anchors.len()];
        let mask = self.slots.len() - 1;
        let (mut terms, mut suspects, mut count) = ([0; BLOCK], [(0, 0); BLOCK], 0);
        for (at, (term, &value)) in terms.iter_mut().zip(values).enumerate() {
            *term = ordinary(self.salt, value, self.span.count) * self.span.stride;
            let slot = hash::mix(self.salt, value) as usize & mask;
            suspects[count] = (at as u32, slot as u32);
            count += usize::from(self.slots[slot] != 0);
        }
        for (at, mut slot) in suspects[..count]
            .iter()
            .map(|it| (it.0 as usize, it.1 as usize))
        {
            while let Some(index) = self.slots[slot].checked_sub(1) {
                let split = &self.quick_splits[index as usize];
                if split.value == values[at] {
                    terms[at] = split.first(columns, first + at);
                    break;
                }
                slot = (slot + 1) & mask;
            }
        }
        (anchors.iter_mut().zip(&terms)).for_each(|(anchor, term)| *anchor += term);
    }
}

/// The routes of one alias.
#[derive(Clone, Debug)]
pub(crate) struct AliasRoutes {
    bound: Vec<BoundAxis>,
    /// What to add to an anchor to reach each copy along the axes that the alias lacks.
    pub copies: Vec<usize>,
}

impl AliasRoutes {
    fn new(graph: &JoinGraph, plan: &Plan, alias: usize) -> AliasRoutes {
        let (mut bound, mut lacking) = (Vec::new(), Vec::new());
        let column = |variable| graph.column(alias, variable);
        let mut stride = plan.cells();
        for axis in &plan.axes {
            stride /= axis.share;
            let span = Span {
                stride,
                count: axis.share,
            };
            let place = |(&value, split)| {
                let bound_split = BoundSplit::new(axis.variable, value, split, stride, column);
                (value, bound_split)
            };
            match column(axis.variable) {
                Some(column) => {
                    let splits = axis.splits.iter().map(place).collect();
                    bound.push(BoundAxis::new(axis, column, span, splits));
                }
                None => lacking.push(span),
            }
        }
        let mut copies = Vec::new();
        walk(0, &lacking, &mut |offset| copies.push(offset));
        AliasRoutes { bound, copies }
    }

    /// Overwrites `footprint` with that of one row.
    #[inline]
    pub fn locate(&self, columns: &[Vec<u64>], row: usize, footprint: &mut Footprint) {
        footprint.open.clear();
        let mut anchor = 0;
        for axis in &self.bound {
            let value = columns[axis.column][row];
            anchor += match axis.splits.get(&value) {
                None => ordinary(axis.salt, value, axis.span.count) * axis.span.stride,
                Some(bound_split) => {
                    if !bound_split.open.is_empty() {
                        footprint.open.extend_from_slice(&bound_split.open);
                    }
                    bound_split.first(|column| columns[column][row])
                }
            };
        }
        footprint.anchor = anchor;
    }

    /// How many cells a row goes to.
    pub fn fan_out(&self, footprint: &Footprint) -> usize {
        self.copies.len() * footprint.open.iter().map(|s| s.count).product::<usize>()
    }

    /// Visits each cell of a row once.
    #[inline]
    pub fn visit_cells(&self, footprint: &Footprint, mut visit: impl FnMut(CellIndex)) {
        footprint.visit(|anchor| self.copies.iter().for_each(|copy| visit(anchor + copy)));
    }
}

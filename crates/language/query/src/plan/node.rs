//! The operators of a plan, and the ways to walk them.
//!
//! An operator passes on the columns of its input unless it says otherwise. One that holds rows
//! back keeps only the columns in its `carried` list, which `columns` fills in last.

use std::collections::BTreeSet;

use super::{ColumnId, ComputedColumns, Measure, SetCall, Window, reads};
use crate::{Aggregation, Expr, Selection, SortKey};

/// A tree of operators that produces rows.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Plan {
    /// A row for each of `rows`, which have an expression for each of `columns`.
    Values {
        columns: Vec<ColumnId>,
        rows: Vec<Vec<Expr>>,
    },
    /// The rows of `source`, which have a value for each of `columns`.
    Scan {
        source: Source,
        columns: Vec<ColumnId>,
    },
    /// The rows for which all `conditions` are true. They are tested in order.
    Filter {
        input: Box<Plan>,
        conditions: Vec<Expr>,
    },
    /// Each row with more `columns`.
    Map {
        input: Box<Plan>,
        columns: Vec<(ColumnId, Expr)>,
    },
    /// Each row once for every value of the longest of `calls`; the shorter ones give NULL.
    /// `ordinality` numbers those copies from 1.
    Expand {
        input: Box<Plan>,
        calls: Vec<SetCall>,
        ordinality: Option<ColumnId>,
    },
    /// For each row of `left`, the rows of `right`, which may read that row's columns. A left join
    /// sets the `padded` columns to NULL if there are none. The join's condition is inside `right`.
    Join {
        kind: JoinKind,
        left: Box<Plan>,
        right: Box<Plan>,
        padded: Vec<ColumnId>,
    },
    /// The pairs that `right` finds and that pass `conditions`, and each side's unmatched rows.
    /// `padded` are the columns of `left`.
    FullJoin {
        left: Box<Plan>,
        right: Box<Index>,
        conditions: Vec<Expr>,
        padded: Vec<ColumnId>,
    },
    /// A lookup in a hash table that is built once for the statement, as its input is not
    /// correlated. This is how both joins and correlated subqueries avoid quadratic work.
    Lookup(Box<Index>),
    /// A row of `keys` and `measures` for each group. Without keys there is always one group.
    /// A key that is a bare column of the input keeps its id.
    Aggregate {
        input: Box<Plan>,
        keys: Vec<(ColumnId, Expr)>,
        measures: Vec<(ColumnId, Measure)>,
    },
    /// Each row with the results of the window's calls.
    Window {
        input: Box<Plan>,
        window: Window,
        carried: Vec<ColumnId>,
    },
    /// The first row for each value of `keys`.
    Distinct { input: Box<Plan>, keys: Vec<Expr> },
    /// The rows in order; ties keep the order of the input. Only the first `keep` will be read.
    Sort {
        input: Box<Plan>,
        order: Vec<SortKey>,
        keep: Option<usize>,
        carried: Vec<ColumnId>,
    },
    /// At most `limit` rows, after the first `offset`. Only a view can also keep the last one's ties.
    Limit {
        input: Box<Plan>,
        limit: Option<usize>,
        offset: usize,
        with_ties: bool,
    },
    /// Combines `branches` into rows of `columns`. Only a union has more than two branches.
    Set {
        operator: SetOperator,
        branches: Vec<Branch>,
        columns: Vec<ColumnId>,
    },
}

/// Rows that are fetched before a plan runs.
#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    /// What the workers return for a read of one view.
    View(Box<Selection>),
    /// What the workers compute from one view's rows.
    Aggregation(Box<Aggregation>),
    /// All of a [`Relation::Table`](super::Relation::Table).
    Table(String),
}

/// What a [`Plan::Join`] does with a left row that matches nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    /// Drops it.
    Inner,
    /// Keeps it.
    Left,
}

/// The rows of `input` whose `keys` equal the `probes`. NULL equals nothing.
#[derive(Clone, Debug)]
pub struct Index {
    /// The rows that are hashed.
    pub input: Plan,
    /// Over `input`. With no keys, every row matches.
    pub keys: Vec<Expr>,
    /// One for each key, over the columns of whoever looks up.
    pub probes: Vec<Expr>,
    /// The columns of `input` that are kept.
    pub carried: Vec<ColumnId>,
}

/// One operand of a set operation.
#[derive(Clone, Debug)]
pub struct Branch {
    /// Its rows.
    pub plan: Plan,
    /// One for each column of the result, and of its type.
    pub outputs: Vec<Expr>,
}

/// An operation on bags. Those without ALL are these with a [`Plan::Distinct`] added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetOperator {
    /// The rows of every branch.
    UnionAll,
    /// Each row as often as the branch that has it less often.
    IntersectAll,
    /// Each row as often as the first branch has it, less as often as the second does.
    ExceptAll,
}

/// The inputs of an operator, as shared or as mutable references.
macro_rules! inputs {
    ($plan:expr, $iter:ident, $($borrow:tt)+) => {
        match $plan {
            Plan::Values { .. } | Plan::Scan { .. } => Vec::new(),
            Plan::Filter { input, .. }
            | Plan::Map { input, .. }
            | Plan::Expand { input, .. }
            | Plan::Aggregate { input, .. }
            | Plan::Window { input, .. }
            | Plan::Distinct { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Limit { input, .. } => vec![$($borrow)+ **input],
            Plan::Join { left, right, .. } => vec![$($borrow)+ **left, $($borrow)+ **right],
            Plan::FullJoin { left, right, .. } => vec![$($borrow)+ **left, $($borrow)+ right.input],
            Plan::Lookup(index) => vec![$($borrow)+ index.input],
            Plan::Set { branches, .. } => {
                branches.$iter().map(|branch| $($borrow)+ branch.plan).collect()
            }
        }
    };
}

/// One row with no columns, which is what a SELECT without FROM reads.
impl Default for Plan {
    fn default() -> Self {
        Self::Values {
            columns: Vec::new(),
            rows: vec![Vec::new()],
        }
    }
}

impl Plan {
    /// Its rows for which all of `conditions` hold.
    pub fn filter(self, conditions: Vec<Expr>) -> Self {
        if conditions.is_empty() {
            return self;
        }
        let input = Box::new(self);
        Self::Filter { input, conditions }
    }

    /// Its rows, with these columns added.
    pub fn map(self, columns: Vec<(ColumnId, Expr)>) -> Self {
        if columns.is_empty() {
            return self;
        }
        let input = Box::new(self);
        Self::Map { input, columns }
    }

    /// Its join with `right`.
    pub fn join(self, kind: JoinKind, right: Self) -> Self {
        Self::Join {
            kind,
            left: Box::new(self),
            right: Box::new(right),
            padded: Vec::new(),
        }
    }

    /// Its first row for each value of `keys`.
    pub fn distinct(self, keys: Vec<Expr>) -> Self {
        let input = Box::new(self);
        Self::Distinct { input, keys }
    }

    /// Its rows in this order.
    pub fn sort(self, order: Vec<SortKey>) -> Self {
        if order.is_empty() {
            return self;
        }
        Self::Sort {
            input: Box::new(self),
            order,
            keep: None,
            carried: Vec::new(),
        }
    }

    /// The operators directly below it.
    pub fn inputs(&self) -> Vec<&Self> {
        inputs!(self, iter, &)
    }

    /// The same, to be changed.
    pub fn inputs_mut(&mut self) -> Vec<&mut Self> {
        inputs!(self, iter_mut, &mut)
    }

    /// This operator and all below it.
    pub fn nodes(&self) -> impl Iterator<Item = &Self> {
        let mut pending = vec![self];
        std::iter::from_fn(move || pending.pop().inspect(|node| pending.extend(node.inputs())))
    }

    /// The expressions that this operator itself evaluates.
    pub fn expressions(&self) -> Vec<&Expr> {
        match self {
            Self::Scan { .. } | Self::Join { .. } | Self::Limit { .. } => Vec::new(),
            Self::Values { rows, .. } => rows.iter().flatten().collect(),
            Self::Filter { conditions, .. } => conditions.iter().collect(),
            Self::Map { columns, .. } => columns.iter().map(|(_, expr)| expr).collect(),
            Self::Expand { calls, .. } => calls.iter().flat_map(|call| &call.args).collect(),
            Self::FullJoin {
                right, conditions, ..
            } => (right.keys.iter().chain(&right.probes).chain(conditions)).collect(),
            Self::Lookup(index) => index.keys.iter().chain(&index.probes).collect(),
            Self::Aggregate { keys, measures, .. } => {
                let measured = measures.iter().flat_map(|(_, each)| each.expressions());
                keys.iter().map(|(_, key)| key).chain(measured).collect()
            }
            Self::Window { window, .. } => window.expressions(),
            Self::Distinct { keys, .. } => keys.iter().collect(),
            Self::Sort { order, .. } => order.iter().map(|key| &key.expr).collect(),
            Self::Set { branches, .. } => branches.iter().flat_map(|each| &each.outputs).collect(),
        }
    }

    /// The columns that this operator itself gives values to, other than by passing them on.
    pub fn own_columns(&self) -> Vec<ColumnId> {
        match self {
            Self::Values { columns, .. }
            | Self::Scan { columns, .. }
            | Self::Set { columns, .. } => columns.clone(),
            Self::Map { columns, .. } => columns.iter().map(|(id, _)| *id).collect(),
            Self::Expand {
                calls, ordinality, ..
            } => (calls.iter().map(|call| call.column).chain(*ordinality)).collect(),
            Self::Aggregate { keys, measures, .. } => {
                let fresh = keys.iter().filter(|(id, key)| key.as_column() != Some(*id));
                let measured = measures.iter().map(|(id, _)| *id);
                fresh.map(|(id, _)| *id).chain(measured).collect()
            }
            Self::Window { window, .. } => window.calls.iter().map(|(id, _)| *id).collect(),
            _ => Vec::new(),
        }
    }

    /// The columns that any operator in the tree gives values to.
    pub fn defined(&self) -> BTreeSet<ColumnId> {
        self.nodes().flat_map(Self::own_columns).collect()
    }

    /// The columns that the tree reads but does not define. It is correlated if there are any.
    pub fn outer(&self, computed: &ComputedColumns) -> BTreeSet<ColumnId> {
        let defined = self.defined();
        let expressions = self.nodes().flat_map(Self::expressions);
        let read = expressions.flat_map(|expr| reads(expr, computed));
        read.filter(|id| !defined.contains(id)).collect()
    }

    /// The piece of SQL that this plan mainly comes from, for an error.
    pub(super) fn construct(&self) -> &'static str {
        match self {
            Self::Scan {
                source: Source::Aggregation(aggregation),
                ..
            } => match (&aggregation.keys[..], &aggregation.calls[..]) {
                ([], _) => "an aggregate",
                (_, []) => "GROUP BY or DISTINCT",
                _ => "GROUP BY",
            },
            Self::Values { .. } | Self::Scan { .. } => "reading anything but one view",
            Self::Expand { .. } => "a function that returns a set",
            Self::Join { .. } | Self::FullJoin { .. } | Self::Lookup(_) => "a join",
            Self::Aggregate { keys, .. } if keys.is_empty() => "an aggregate",
            Self::Aggregate { .. } => "GROUP BY",
            Self::Window { .. } => "a window function",
            Self::Distinct { .. } => "DISTINCT",
            Self::Set { .. } => "UNION, INTERSECT or EXCEPT",
            Self::Filter { input, .. }
            | Self::Map { input, .. }
            | Self::Sort { input, .. }
            | Self::Limit { input, .. } => match &**input {
                Self::Scan {
                    source: Source::View(_),
                    ..
                } => "a subquery",
                input => input.construct(),
            },
        }
    }
}

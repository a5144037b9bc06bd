//! The functions that are not scalar: aggregates, window functions, and those that return sets.

use serde::{Deserialize, Serialize};

use super::ColumnId;
use crate::{Aggregate, Argument, Expr, Function, Regression, SortKey, Type, Value, Variance};

/// One call of an aggregate function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measure {
    /// What is computed.
    pub reducer: Reducer,
    /// Over the input's rows. The first is the value that is aggregated.
    pub args: Vec<Expr>,
    /// Only rows for which it is true count.
    pub filter: Option<Expr>,
    /// Whether equal arguments count only once in a group.
    pub distinct: bool,
    /// The order in which values are taken, for a reducer to which it matters.
    pub order: Vec<SortKey>,
    /// The result's type.
    pub ty: Type,
}

/// What a [`Measure`] computes. All but `ArrayAgg` skip NULLs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reducer {
    /// One of the aggregates of views, computed with the same exact states.
    Exact(Aggregate),
    /// The sum or the average of NUMERIC values or intervals, added one at a time with `+`.
    Total {
        /// Whether to divide by the number of values.
        average: bool,
    },
    /// The values joined, each after its delimiter, which is the second argument.
    StringAgg,
    /// The values as an array.
    ArrayAgg,
    /// The first value at or beyond this fraction of the way through the values. `None` gives NULL.
    PercentileDisc(Option<f64>),
    /// The same, but interpolated between the two nearest values.
    PercentileCont(Option<f64>),
    /// The variance of doubles, or of decimals.
    Variance(Variance),
    /// A statistic of pairs of doubles. If either argument is NULL, both are.
    Regression(Regression),
}

/// The window functions that share one partitioning and one order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Rows that agree on these are one partition.
    pub partition: Vec<Expr>,
    /// The order within a partition. Rows that it leaves tied are peers.
    pub order: Vec<SortKey>,
    /// Each call, after the column of its result.
    pub calls: Vec<(ColumnId, WindowCall)>,
}

/// One call of a window function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowCall {
    /// What is computed.
    pub function: WindowFunction,
    /// The rows that it looks at, if it is an aggregate or takes a value from the frame.
    pub frame: Frame,
}

/// The window functions, with their arguments. Each means what its namesake in PostgreSQL does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are PostgreSQL's")]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(Expr),
    /// `lag` if `backwards`, or else `lead`.
    Shift {
        value: Expr,
        offset: Expr,
        default: Expr,
        backwards: bool,
    },
    /// `nth_value`, and `first_value` as its case for 1.
    NthValue(Expr, Expr),
    LastValue(Expr),
    /// The value in the nearest row, up to this one, of which `marker` is true. It is for `ASOF JOIN`.
    LastMarked {
        value: Expr,
        marker: Expr,
    },
    Aggregate(Measure),
}

/// The rows of a partition from one bound to another, both included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// Where it starts.
    pub start: FrameBound,
    /// Where it ends.
    pub end: FrameBound,
}

/// One end of a [`Frame`]. A negative distance is before the current row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FrameBound {
    /// The partition's own end.
    Unbounded,
    /// This many rows away.
    Rows(i64),
    /// This many groups of peers away.
    Groups(i64),
    /// Where the only sort key passes `limit`.
    Range {
        /// The sort key, in the type of `limit`.
        key: Expr,
        /// Over the current row.
        limit: Expr,
    },
}

/// One call of a function that returns a set of values.
#[derive(Clone, Debug, PartialEq)]
pub struct SetCall {
    /// Takes each value in turn.
    pub column: ColumnId,
    /// What is computed. A NULL argument gives no values.
    pub function: SetFunction,
    /// Over the input's rows.
    pub args: Vec<Expr>,
}

/// The functions that return sets.
#[derive(Clone, Debug, PartialEq)]
pub enum SetFunction {
    /// The elements of an array.
    Unnest,
    /// `generate_series`, whose arguments are the start, the end and the step.
    Series {
        /// The value after this one, over a row of this value and the step.
        next: Expr,
        /// A step of no length.
        zero: Value,
    },
}

impl Measure {
    /// A plain call of one of the aggregates that views keep, for an argument that it takes.
    pub fn of(function: Function, argument: Expr) -> Self {
        let input = argument.ty();
        let ty = function.result_type(input).unwrap_or(input);
        let reducer = match function {
            Function::Sum | Function::Avg if !input.is_stored() || input == Type::Real => {
                Reducer::Total {
                    average: function == Function::Avg,
                }
            }
            // The states need only the argument's type; its values come from the measure.
            _ => Reducer::Exact(Aggregate {
                function,
                argument: Argument::Across(Expr::Column(0, input)),
                ty,
            }),
        };
        Self::reducing(reducer, vec![argument], ty)
    }

    /// A plain call of any aggregate.
    pub fn reducing(reducer: Reducer, args: Vec<Expr>, ty: Type) -> Self {
        Self {
            reducer,
            args,
            filter: None,
            distinct: false,
            order: Vec::new(),
            ty,
        }
    }

    /// Every expression in it.
    pub fn expressions(&self) -> Vec<&Expr> {
        let order = self.order.iter().map(|key| &key.expr);
        self.args.iter().chain(&self.filter).chain(order).collect()
    }
}

/// Every expression of a window, as shared or as mutable references.
macro_rules! window_expressions {
    ($window:expr, $($borrow:tt)+) => {{
        let mut all = Vec::new();
        all.extend($($borrow)+ $window.partition);
        for key in $($borrow)+ $window.order {
            all.push($($borrow)+ key.expr);
        }
        for (_, WindowCall { function, frame }) in $($borrow)+ $window.calls {
            match function {
                WindowFunction::Ntile(only) | WindowFunction::LastValue(only) => all.push(only),
                WindowFunction::NthValue(value, other) | WindowFunction::LastMarked { value, marker: other } => {
                    all.extend([value, other]);
                }
                WindowFunction::Shift { value, offset, default, .. } => {
                    all.extend([value, offset, default]);
                }
                WindowFunction::Aggregate(Measure { args, filter, .. }) => {
                    all.extend(args);
                    all.extend(filter);
                }
                _ => {}
            }
            for bound in [$($borrow)+ frame.start, $($borrow)+ frame.end] {
                if let FrameBound::Range { key, limit } = bound {
                    all.extend([key, limit]);
                }
            }
        }
        all
    }};
}

impl Window {
    /// Every expression in it.
    pub fn expressions(&self) -> Vec<&Expr> {
        window_expressions!(self, &)
    }

    /// The same, to be changed.
    pub fn expressions_mut(&mut self) -> Vec<&mut Expr> {
        window_expressions!(self, &mut)
    }
}

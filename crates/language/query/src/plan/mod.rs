//! The relational plan of a read: operators over rows, whose expressions are all [`Expr`].
//!
//! Every column in a statement has its own [`ColumnId`], and `Expr::Column` holds that id. An id
//! means the same wherever it appears, so moving an expression never renumbers it, and a
//! correlated subquery is simply a plan that reads ids which it does not define.
//!
//! The binder builds a [`Query`] as it was written. `filters` then moves each condition to where
//! it is cheapest, `columns` removes what nobody reads, and `aggregates` gives the workers the
//! grouping that they can do.

mod aggregates;
mod columns;
mod filters;
mod functions;
mod joins;
mod node;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

pub use functions::{
    Frame, FrameBound, Measure, Reducer, SetCall, SetFunction, Window, WindowCall, WindowFunction,
};
pub use node::{Branch, Index, JoinKind, Plan, SetOperator, Source};

use crate::{Catalog, Column, Expr, PlainView, Selection, SqlError, Type, Value, View};

/// Identifies one column of one use of a relation, or one computed value, within a statement.
pub type ColumnId = usize;

/// The name of the only database.
pub const DATABASE: &str = "skewproof";

/// The most column ids in one statement.
pub const MAX_COLUMN_IDS: usize = 50_000;

/// A constant up to this long costs each row of a result about as much as the row itself.
const SHORT_TEXT_BYTES: usize = 100;

/// A SELECT that is bound, typed and ready to run.
#[derive(Clone, Debug)]
pub struct Query {
    /// Produces the rows, in their final order.
    pub plan: Plan,
    /// One for each of `columns`, over the rows of `plan`.
    pub outputs: Vec<Expr>,
    /// What the reader gets.
    pub columns: Vec<Column>,
    /// The columns that no operator defines, because they are computed when they are read.
    pub computed: ComputedColumns,
    /// Every column id is less than this.
    pub width: usize,
    /// Columns that a scan fetches even if nothing reads them, so that its rows come in the same order as
    /// in another copy of the same part of the statement.
    pub tie_breakers: BTreeSet<ColumnId>,
}

/// The subqueries and host function calls of a statement, by the column that stands for each.
pub type ComputedColumns = BTreeMap<ColumnId, Computed>;

/// A value that an [`Expr`] cannot compute from its row alone.
///
/// The expression reads it as a column, and it is computed only then. So a subquery in a branch of
/// CASE that is not taken is not run, and cannot fail.
#[derive(Clone, Debug)]
pub struct Computed {
    /// Evaluated first, into these columns.
    pub args: Vec<(ColumnId, Expr)>,
    /// The columns of enclosing queries that the subquery reads. With `args`, they decide its value.
    pub outer: Vec<ColumnId>,
    /// How the value is found.
    pub kind: Computation,
}

/// The ways to compute a [`Computed`] column.
#[derive(Clone, Debug)]
pub enum Computation {
    /// A function of the arguments.
    Call(FunctionBody),
    /// A plan, and how its rows become one value.
    Subquery(Plan, Quantifier),
}

/// How the rows of a subquery become one value. The expressions are over those rows.
#[derive(Clone, Debug)]
pub enum Quantifier {
    /// The value in the only row, NULL without a row, and an error with several.
    Scalar(Expr),
    /// Whether there is a row.
    Exists,
    /// The values in all rows, as an array.
    Array(Expr),
    /// The three-valued OR of a test over all rows.
    Any(Expr),
    /// `Any` of an equality, in a subquery that is not correlated, so that its rows can be hashed.
    In {
        /// Over the arguments.
        sought: Expr,
        /// Over the rows.
        member: Expr,
    },
}

/// What the names in a query can mean. Whoever runs the query provides it.
pub trait Environment {
    /// The relation with this name, or `None` if there is none.
    fn relation(&self, schema: Option<&str>, name: &str) -> Result<Option<Relation>, SqlError>;

    /// The overloads of a function that needs more than its arguments, in order of preference.
    ///
    /// A cast to a type `t` that only the host knows is the function `::t`, and if such a value is
    /// printed other than as it is held, that is the function `::t::text`.
    fn functions(&self, _name: &str) -> Result<Vec<HostFunction>, SqlError> {
        Ok(Vec::new())
    }

    /// The host's type that a column of one of its tables has, if that is printed other than as it is held.
    fn id_type(&self, _table: &str, _column: usize) -> Option<&str> {
        None
    }

    /// Whether the host must add rows of its own to those that the workers hold for `view`. The workers
    /// then cannot aggregate them.
    fn has_uncommitted_rows(&self, _view: &View) -> bool {
        false
    }

    /// Whether the query is bound only to learn its types, with NULL in the place of each parameter.
    fn lacks_parameters(&self) -> bool {
        false
    }
}

/// Something that FROM can name.
pub enum Relation {
    /// A materialized view, or the view of a table.
    View(Arc<View>),
    /// A view that stands for a query.
    Plain(Arc<PlainView>),
    /// A table whose rows the host provides, by the name in [`Source::Table`].
    Table(String, Vec<Column>),
}

/// A function of the session, the clock or the catalog. It does not change during a statement.
#[derive(Clone)]
pub struct HostFunction {
    /// The types of its arguments.
    pub takes: Vec<Type>,
    /// The type of its result.
    pub returns: Type,
    /// Computes it, also when an argument is NULL.
    pub body: FunctionBody,
}

/// The code of a [`HostFunction`].
#[derive(Clone)]
pub struct FunctionBody(pub Arc<ValueFunction>);

type ValueFunction = dyn Fn(&[Value]) -> Result<Value, SqlError> + Send + Sync;

impl fmt::Debug for FunctionBody {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FunctionBody")
    }
}

/// A catalog alone provides its views.
impl Environment for Catalog {
    fn relation(&self, schema: Option<&str>, name: &str) -> Result<Option<Relation>, SqlError> {
        if let Some(schema) = schema.filter(|&schema| schema != "public") {
            return Err(SqlError::unsupported(format_args!("{schema}.{name}")));
        }
        if self.stream(name).is_some() && self.view(name).is_none() {
            let message =
                format!("\"{name}\" is a stream: create a materialized view to follow it");
            return Err(SqlError::new("42809", message));
        }
        if self.view(name).is_some_and(|view| view.is_only_for_views()) {
            let what = format_args!("reading \"{name}\", which ranks rows for another view,");
            return Err(SqlError::unsupported(what));
        }
        let plain = self.plain_view(name).cloned().map(Relation::Plain);
        Ok(self.view(name).cloned().map(Relation::View).or(plain))
    }
}

impl Query {
    /// The same query, given as it was written, in the form that is cheapest to run.
    pub fn optimised(mut self, environment: &dyn Environment) -> Self {
        filters::place_all(&mut self);
        columns::prune(&mut self);
        let is_incomplete = |node: &Plan| match node {
            Plan::Scan {
                source: Source::View(rows),
                ..
            } => environment.has_uncommitted_rows(&rows.view),
            _ => false,
        };
        if !self.nodes().any(is_incomplete) {
            aggregates::push_down_all(&mut self);
        }
        self
    }

    /// Every node of the plan and of its subqueries' plans.
    fn nodes(&self) -> impl Iterator<Item = &Plan> {
        let subqueries = self.computed.values().filter_map(Computed::plan);
        subqueries.chain([&self.plan]).flat_map(Plan::nodes)
    }

    /// The distinct sources whose rows the query needs.
    pub fn sources(&self) -> Vec<Source> {
        let mut sources = Vec::new();
        for node in self.nodes() {
            if let Plan::Scan { source, .. } = node {
                crate::position_or_push(&mut sources, source);
            }
        }
        sources.into_iter().cloned().collect()
    }

    /// Whether the order of its sources' rows can decide its answer, or the ties of an ORDER BY.
    pub fn depends_on_order(&self) -> bool {
        let is_sensitive = |node: &Plan| match node {
            Plan::Limit { .. }
            | Plan::Sort { .. }
            | Plan::Distinct { .. }
            | Plan::Window { .. } => true,
            Plan::Aggregate { measures, .. } => measures.iter().any(|(_, measure)| {
                measure.distinct
                    || !matches!(measure.reducer, Reducer::Exact(_) | Reducer::Total { .. })
            }),
            _ => false,
        };
        let is_array = |column: &Computed| {
            matches!(column.kind, Computation::Subquery(_, Quantifier::Array(_)))
        };
        self.computed.values().any(is_array) || self.nodes().any(is_sensitive)
    }

    /// The whole query as a read that the workers can answer, or else what prevents that.
    pub fn as_selection(&self) -> Result<Selection, &'static str> {
        match &self.plan {
            _ if !self.computed.is_empty() => Err("a subquery or a catalog function"),
            Plan::Scan {
                source: Source::View(selection),
                columns,
            } => {
                let fetched: BTreeMap<_, _> = columns.iter().zip(&selection.outputs).collect();
                let outputs = self.outputs.iter();
                Ok(Selection {
                    outputs: outputs
                        .map(|output| output.substitute(&mut |id, _| fetched[&id].clone()))
                        .collect(),
                    columns: self.columns.clone(),
                    ..(**selection).clone()
                })
            }
            plan => Err(plan.construct()),
        }
    }

    /// Whether an output is a long constant, or a computed text or array, which can be of any length.
    pub fn builds_long_values(&self) -> bool {
        self.outputs.iter().any(|output| match output {
            Expr::Literal(Value::Text(text), _) => text.len() > SHORT_TEXT_BYTES,
            Expr::Column(..) => false,
            _ => output.ty().is_string() || matches!(output.ty(), Type::Jsonb | Type::Array(_)),
        })
    }
}

impl Computed {
    /// The plan, if this is a subquery.
    pub fn plan(&self) -> Option<&Plan> {
        match &self.kind {
            Computation::Call(_) => None,
            Computation::Subquery(plan, _) => Some(plan),
        }
    }
}

impl Quantifier {
    /// Every expression in it.
    pub fn expressions(&self) -> Vec<&Expr> {
        match self {
            Self::Exists => Vec::new(),
            Self::Scalar(expr) | Self::Array(expr) | Self::Any(expr) => vec![expr],
            Self::In { sought, member } => vec![sought, member],
        }
    }
}

/// The columns that decide the value of `expr`. A computed column stands for those that decide it.
pub fn reads(expr: &Expr, computed: &ComputedColumns) -> BTreeSet<ColumnId> {
    let (mut found, mut expanded) = (BTreeSet::new(), BTreeSet::new());
    let mut pending = expr.columns();
    while let Some(id) = pending.pop() {
        match computed.get(&id) {
            None => drop(found.insert(id)),
            Some(column) if expanded.insert(id) => {
                found.extend(&column.outer);
                pending.extend(column.args.iter().flat_map(|(_, arg)| arg.columns()));
            }
            Some(_) => {}
        }
    }
    found
}

//! Lowers the typed plan of a view's query to what the compiler takes: SELECTs over inner joins.
//!
//! What cannot be part of one join becomes a view of its own, called an *inner view*, which is then
//! read like any other. The inner views of `v` are named `v#1`, `v#2` and so on, and are dropped with it.
//!
//! The plan is the one that a read of the same query would start from, so every name has been resolved
//! and every cast made. A column's id means the same wherever it stands, so a rule may move an
//! expression anywhere. [`Lowering::select`] chooses the rule for each operator.

mod aggregates;
mod as_of_ranges;
mod block;
mod clock;
mod correlated;
mod failing;
mod first_rows;
mod from;
mod groups;
mod inner;
mod item_order;
mod lookups;
mod ordered;
mod rank_bounds;
mod sets;
mod subqueries;
mod totals;
mod unnest;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sqlparser::ast;

use self::block::Select;
use self::rank_bounds::RankBounds;
use crate::bind::{BoundView, Copies, Label, NOW, Named, all_expressions, bind_view};
use crate::catalog::Names;
use crate::compile::Bound;
use crate::plan::{ColumnId, Computed, ComputedColumns, Plan, reads};
use crate::{Catalog, Expr, Operator, SqlError, Stream, Type, Value, View, effort, syntax};

/// How many SELECTs may be in the midst of being lowered, one inside another.
const MAX_DEPTH: usize = 100;

/// Rules copy parts of a plan, and each copy is lowered. This many operators may be, in all.
const MAX_WORK: usize = 100_000;

/// Each full join copies its sides, and needs several inner views.
const MAX_FULL_JOINS: usize = 6;

type Result<T> = std::result::Result<T, SqlError>;

/// A query that has been lowered.
pub(crate) struct Family {
    /// The last SELECT.
    pub own: Bound,
    /// Each comes after those that it reads, and with what it was compiled from.
    pub inner: Vec<(Arc<View>, Bound)>,
    /// The ids of the plain views that the query uses.
    pub plain_views: Vec<u64>,
}

/// The lowering of one view's query.
struct Lowering<'a> {
    catalog: &'a Catalog,
    view: &'a str,
    is_new: bool,
    computed: ComputedColumns,
    labels: BTreeMap<ColumnId, Label>,
    /// The type of each column that anything reads.
    types: BTreeMap<ColumnId, Type>,
    next_column: ColumnId,
    ranks: RankBounds,
    /// The columns of each [copy](Copies) that are read in any copy.
    tie_breakers: BTreeSet<ColumnId>,
    /// The columns that [number items](item_order).
    positions: BTreeSet<ColumnId>,
    /// For each window call, what can [fail](failing) on a row anywhere in its SELECT.
    beside_windows: BTreeMap<ColumnId, Vec<Expr>>,
    /// A relation that the query reads. Rows that come from none are computed beside it.
    anchor: Option<Arc<Stream>>,
    inner: Vec<(Arc<View>, Bound)>,
    depth: usize,
    /// How much of [`MAX_WORK`] has been done.
    work: usize,
}

/// Lowers the query of the view with this name. New inner views take the catalog's next ids.
///
/// Only a query that `is_new` is refused for relying on an inner order. A view that has one already
/// must not keep its source from being replaced.
pub(crate) fn lower(
    catalog: &Catalog,
    view: &str,
    query: &ast::Query,
    is_new: bool,
) -> Result<Family> {
    lower_plan(
        catalog,
        view,
        bind_view(&Names::new(catalog), query)?,
        is_new,
    )
}

/// The same for a query that has been bound.
pub(crate) fn lower_plan(
    catalog: &Catalog,
    view: &str,
    query: BoundView,
    is_new: bool,
) -> Result<Family> {
    let BoundView {
        mut plan,
        outputs,
        mut computed,
        copies,
        labels,
        width,
        plain_views,
    } = query;
    syntax::refuse([(outputs.is_empty(), "an empty select list")])?;
    let mut lowering = Lowering {
        catalog,
        view,
        is_new,
        computed: ComputedColumns::new(),
        labels,
        types: BTreeMap::new(),
        next_column: width,
        ranks: RankBounds::default(),
        tie_breakers: BTreeSet::new(),
        positions: BTreeSet::new(),
        beside_windows: BTreeMap::new(),
        anchor: None,
        inner: Vec::new(),
        depth: 0,
        work: 0,
    };
    lowering.order_items(&mut plan, &mut computed);
    if crate::Refinement::Guards.is_on() {
        lowering.move_ranges(&mut plan);
    }
    lowering.survey(&plan, &outputs, &computed, &copies)?;
    lowering.computed = computed;
    let own = lowering.select(&plan, outputs)?;
    let own = lowering
        .take_first_rows(&own)
        .map_or_else(|| own.bound(), Ok)?;
    Ok(Family {
        own,
        inner: lowering.inner,
        plain_views,
    })
}

impl Lowering<'_> {
    /// Notes what the rules need to know of the whole query.
    fn survey(
        &mut self,
        plan: &Plan,
        outputs: &[Named],
        computed: &ComputedColumns,
        copies: &Copies,
    ) -> Result<()> {
        let plans = Vec::from_iter(computed.values().filter_map(Computed::plan).chain([plan]));
        let nodes = Vec::from_iter(plans.iter().flat_map(|plan| plan.nodes()));
        let values = outputs.iter().map(|output| &output.expr);
        let parts = (values.clone().chain(all_expressions(plan, computed))).flat_map(Expr::nodes);
        self.types
            .extend(parts.filter_map(|it| Some((it.as_column()?, it.ty()))));
        if nodes.iter().any(|node| matches!(node, Plan::Window { .. })) {
            self.ranks = RankBounds::of(&plans, copies);
            self.tie_breakers = copies.read_in_any(plan, values, computed);
        }
        let streams = nodes.iter().filter_map(|node| match node {
            Plan::Scan { source, .. } => self.stream(source).ok(),
            _ => None,
        });
        self.anchor =
            streams.min_by_key(|it| (!it.is_signed, it.retention_micros.is_some(), it.id));
        let full_joins = nodes
            .iter()
            .filter(|node| matches!(node, Plan::FullJoin { .. }));
        let what = format!("a view with more than {MAX_FULL_JOINS} full joins");
        syntax::refuse([(full_joins.count() > MAX_FULL_JOINS, what.as_str())])
    }

    /// The `outputs` of each row of `plan`, which reads no column of a query around it.
    fn select(&mut self, plan: &Plan, outputs: Vec<Named>) -> Result<Select> {
        let operators = plan.nodes().count();
        effort::spend(|| effort::COPY * operators);
        self.work += operators;
        if self.depth == MAX_DEPTH || self.work > MAX_WORK {
            return Err(SqlError::too_complex());
        }
        self.depth += 1;
        let select = match unsorted(plan) {
            Plan::Limit {
                input,
                limit,
                offset,
                with_ties,
            } => self.limit(input, outputs, (*limit, *offset), *with_ties),
            Plan::Distinct { input, keys } => self.distinct(input, keys, outputs),
            Plan::Filter { input, conditions } if !from::is_flat(plan) => {
                self.groups(input, conditions, outputs)
            }
            plan @ Plan::Aggregate { .. } => self.groups(plan, &[], outputs),
            plan @ Plan::Window { .. } => self.windows(plan, outputs),
            Plan::Set {
                operator,
                branches,
                columns,
            } if !self.any_needs_lookup(&outputs) => {
                self.set_operation(*operator, branches, columns, outputs)
            }
            plan => self.rows(plan, outputs),
        };
        self.depth -= 1;
        select
    }

    fn new_column(&mut self, ty: Type) -> ColumnId {
        self.types.insert(self.next_column, ty);
        self.next_column += 1;
        self.next_column - 1
    }

    /// A column that something reads.
    fn column(&self, id: ColumnId) -> Expr {
        Expr::Column(id, self.types[&id])
    }

    /// `expr`, under the name of the first column in it that has one.
    fn named(&self, expr: Expr) -> Named {
        let label = expr
            .columns()
            .into_iter()
            .find_map(|id| self.labels.get(&id));
        Named::new(label.map_or("value", |it| &it.column), expr)
    }

    /// The name of the first relation that `plan` reads.
    fn relation_name(&self, plan: &Plan) -> String {
        let label = plan
            .defined()
            .into_iter()
            .find_map(|id| self.labels.get(&id));
        label.map_or("subquery", |it| &it.relation).to_owned()
    }

    /// The columns that decide the values of `exprs`.
    fn reads<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> BTreeSet<ColumnId> {
        let all = exprs
            .into_iter()
            .flat_map(|expr| reads(expr, &self.computed));
        all.filter(|id| *id != NOW).collect()
    }

    /// The columns that `plan` and its `outputs` read from outside it.
    fn outer(&self, plan: &Plan, outputs: &[Named]) -> BTreeSet<ColumnId> {
        let own = plan.nodes().flat_map(Plan::expressions);
        let read = self.reads(own.chain(outputs.iter().map(|it| &it.expr)));
        effort::spend(|| effort::COPY * read.len());
        &read - &plan.defined()
    }

    /// Whether `expr` has a subquery, or reads the clock.
    fn needs_lookup(&self, expr: &Expr) -> bool {
        (expr.nodes().filter_map(Expr::as_column))
            .any(|id| id == NOW || self.computed.contains_key(&id))
    }

    fn any_needs_lookup(&self, outputs: &[Named]) -> bool {
        outputs.iter().any(|it| self.needs_lookup(&it.expr))
    }
}

/// A view has no order, so a sort matters only to the operator directly above it.
fn unsorted(mut plan: &Plan) -> &Plan {
    while let Plan::Sort { input, .. } = plan {
        plan = input;
    }
    plan
}

fn boolean(value: bool) -> Expr {
    Expr::Literal(Value::Boolean(value), Type::Boolean)
}

fn bigint(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::BigInt)
}

fn null(ty: Type) -> Expr {
    Expr::Literal(Value::Null, ty)
}

fn is_null(expr: Expr) -> Expr {
    Expr::test(Operator::IsNull, vec![expr])
}

fn not(expr: Expr) -> Expr {
    match expr {
        Expr::Call(Operator::Not, mut args, _) => args.remove(0),
        other => other.negated_if(true),
    }
}

/// `IS NOT DISTINCT FROM`.
fn is_same(left: Expr, right: Expr) -> Expr {
    not(Expr::test(Operator::IsDistinctFrom, vec![left, right]))
}

fn compare(left: Expr, comparison: crate::Comparison, right: Expr) -> Expr {
    Expr::test(Operator::Compare(comparison), vec![left, right])
}

/// `value` where `condition` is true, and NULL elsewhere.
fn when(condition: Expr, value: Expr) -> Expr {
    let ty = value.ty();
    Expr::call(Operator::Case, vec![condition, value, null(ty)], ty)
}

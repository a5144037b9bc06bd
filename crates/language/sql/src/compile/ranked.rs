//! Compiles the one form that the lowering gives every query for the first rows of each group:
//!
//! ```sql
//! SELECT ... FROM ... QUALIFY rank() OVER (PARTITION BY ... ORDER BY ...) <= limit [OFFSET offset]
//! ```
//!
//! The select list may have that same call. Ties are broken by the rest of the list, from left to right.
//! If a group has only one row, that is the minimum of its packed rows, and the view is an ordinary one.
//! Otherwise it is [ranked](crate::Ranking).

use sqlparser::ast::{self, BinaryOperator, SelectItem, WindowType};

use super::from::{Reads, Sources};
use crate::bind::{AggregateCall, Binder, FIRST_AGGREGATE, Named};
use crate::packing::Packing;
use crate::{
    Expr, Function, Operator, RankFunction, Ranking, Shape, SqlError, Type, Value,
    position_or_push, sort_key, syntax,
};

/// What stands for the packed row in the outputs, and what for its rank.
const ROW: Expr = Expr::Column(FIRST_AGGREGATE, Type::Text);
const RANK: Expr = Expr::Column(FIRST_AGGREGATE + 1, Type::BigInt);

/// A QUALIFY clause that bounds a rank.
pub(crate) struct RankBound<'a> {
    pub call: &'a ast::Expr,
    pub function: RankFunction,
    pub window: &'a ast::WindowSpec,
    pub limit: u64,
}

impl<'a> RankBound<'a> {
    pub fn of(qualify: &'a ast::Expr) -> Result<Self, SqlError> {
        if let ast::Expr::BinaryOp { left, op, right } = qualify
            && *op == BinaryOperator::LtEq
            && let Some((function, window)) = rank_call(left)
            && let Ok(limit) = right.to_string().parse()
        {
            return Ok(Self {
                call: left,
                function,
                window,
                limit,
            });
        }
        Err(SqlError::unsupported("QUALIFY"))
    }

    /// Whether it leaves at most one row in a group, given that so many are skipped.
    pub fn is_single(&self, offset: u64) -> bool {
        (self.function, self.limit, offset) == (RankFunction::RowNumber, 1, 0)
    }
}

/// The function and the window, if this is a call of `row_number`, `rank` or `dense_rank`.
pub(crate) fn rank_call(expr: &ast::Expr) -> Option<(RankFunction, &ast::WindowSpec)> {
    let ast::Expr::Function(call) = expr else {
        return None;
    };
    let function = RankFunction::named(&syntax::name_in("pg_catalog", &call.name).ok()?)?;
    let is_plain = call.args.to_string() == "()"
        && call.filter.is_none()
        && call.null_treatment.is_none()
        && call.within_group.is_empty();
    match &call.over {
        Some(WindowType::WindowSpec(window)) if is_plain => Some((function, window)),
        _ => None,
    }
}

/// How a query with QUALIFY groups its rows. The fields are those of [`Bound`](super::Bound).
pub(super) struct Ranked {
    pub grouped_by: Vec<Expr>,
    pub aggregates: Vec<AggregateCall>,
    pub having: Option<Expr>,
    pub items: Vec<Named>,
    pub shape: Shape,
}

impl Ranked {
    pub fn new(
        binder: &mut Binder,
        projection: &[SelectItem],
        bound: &RankBound,
        offset: u64,
    ) -> Result<Self, SqlError> {
        let is_single = bound.is_single(offset);
        let rank = match is_single {
            true => Expr::Literal(Value::Int(1), Type::BigInt),
            false => RANK,
        };
        let mut items = Vec::new();
        for item in projection {
            match item {
                SelectItem::ExprWithAlias { expr, alias } if expr == bound.call => {
                    let (name, expr) = (syntax::name(alias), rank.clone());
                    items.push(Named::new(name, expr));
                }
                _ => items.extend(binder.select_list(std::slice::from_ref(item))?),
            }
        }
        let (mut grouped_by, mut packing) = (Vec::new(), Packing::default());
        for term in &bound.window.partition_by {
            let key = match binder.scalar(term)? {
                key if key.is_constant() => continue,
                key if key.ty().is_stored() => key,
                key => sort_key(&key),
            };
            key.ty().require_order()?;
            if !is_single {
                packing.separate_by(&key);
            }
            position_or_push(&mut grouped_by, key);
        }
        let group_fields = packing.len();
        for term in &bound.window.order_by {
            packing.order_by(syntax::sort_key(term, binder.scalar(&term.expr)?)?)?;
        }
        let ranking = Ranking {
            function: bound.function,
            group_fields,
            peer_fields: packing.len(),
            limit: bound.limit,
            offset,
        };
        syntax::refuse([(!binder.aggregates().is_empty(), "QUALIFY")])?;

        let is_key = |expr: &Expr| grouped_by.contains(expr) && !expr.can_be_negative_zero();
        let is_carried = |expr: &Expr| *expr != RANK && !expr.is_constant() && !is_key(expr);
        let values = items.iter().map(|item| item.expr.clone());
        packing.carry(&Vec::from_iter(values.filter(is_carried)));
        for item in items.iter_mut().filter(|item| is_carried(&item.expr)) {
            item.expr = packing.unpack(&ROW, &item.expr);
        }
        let row = AggregateCall {
            function: Function::Min,
            argument: Some(packing.pack()),
            distinct: !is_single,
            ty: Type::Text,
        };
        let count = AggregateCall {
            function: Function::Count,
            argument: None,
            distinct: false,
            ty: Type::BigInt,
        };
        let has_row = Expr::test(Operator::IsNull, vec![ROW]).negated_if(true);
        let (shape, aggregates, having) = match is_single {
            false => (Shape::Ranked(ranking), vec![row, count], None),
            true if grouped_by.is_empty() => (Shape::Total, vec![row], Some(has_row)),
            true => (Shape::Grouped, vec![row], None),
        };
        Ok(Self {
            grouped_by,
            aggregates,
            having,
            items,
            shape,
        })
    }
}

/// The packed rows whose minimum is kept although they can leave. Routers cannot combine such rows, so
/// each is made a variable, by which a plan can spread a hot group.
pub(super) fn rows_to_spread<'a>(
    sources: &'a Sources,
    aggregates: &'a [AggregateCall],
) -> impl Iterator<Item = Expr> {
    let is_signed = matches!(&sources.0[..], [only] if only.stream.is_signed);
    let minima = (aggregates.iter()).filter(move |call| is_signed && !call.distinct);
    let is_pack = |node: &Expr| matches!(node, Expr::Call(Operator::Pack, ..));
    let rows = minima.filter_map(|call| call.argument.as_ref());
    let rows = rows.filter(move |row| row.nodes().any(is_pack));
    rows.filter(|row| sources.read_by(row) != Reads::Nothing)
        .take(1)
        // A row that fails must fail its group, as any aggregate's argument does, and not the view.
        .map(|row| Expr::call(Operator::Try, vec![row.clone()], Type::Text))
}

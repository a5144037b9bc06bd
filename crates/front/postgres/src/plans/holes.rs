//! Finds the constants of a plan that can be changed without planning again.
//!
//! The binder folds constants, and chooses types by their values, so that is not so in general. It is
//! so if a query's whole WHERE compares columns with constants, and the plan's filter has just those
//! comparisons, each between a column and a value of the column's own type.

use std::ops::Range;

use skewproof_query::{Comparison, Expr, Operator, Selection, SessionZone};
use skewproof_sql::ast::{self, BinaryOperator, UnaryOperator};

use super::shape::{Constant, Shaped};
use crate::{names, parameter};

/// The name of a column, what is asked of it, and the texts of the constants.
type Condition = (String, Operator, Vec<String>);

/// Which of the constants of `query` can be [filled in](fill) anew, given that it was planned as `selection`.
pub fn find(
    query: &ast::Query,
    shaped: &Shaped,
    selection: &Selection,
    zone: &SessionZone,
) -> Option<Range<usize>> {
    let select = query.body.as_select().filter(|_| query.with.is_none())?;
    let [
        ast::TableWithJoins {
            relation: ast::TableFactor::Table { name, alias, .. },
            joins,
        },
    ] = &select.from[..]
    else {
        return None;
    };
    let is_view_itself = joins.is_empty()
        && alias.iter().all(|it| it.columns.is_empty())
        && skewproof_sql::relation_name(name).ok()? == selection.view.name;
    let mut written = Vec::new();
    list(
        select.selection.as_ref().filter(|_| is_view_itself)?,
        &mut written,
    )?;
    let planned = selection.filter.clone()?.flatten(Operator::And);
    let is_as_written = |(planned, (name, operator, texts)): (&Expr, &Condition)| {
        let column = planned.args().first().and_then(Expr::as_column);
        matches!(planned, Expr::Call(its, args, _) if its == operator && args.len() == 1 + texts.len())
            && planned.args()[1..]
                .iter()
                .all(|it| matches!(it, Expr::Literal(_, ty) if *ty == planned.args()[0].ty()))
            && column.is_some_and(|at| selection.view.columns[at].name == *name)
    };
    let shape = shaped.shape.to_ascii_lowercase();
    let (before, after) = shape.split_once("where")?;
    if ["where", "cast", "::"]
        .iter()
        .any(|word| after.contains(word))
    {
        return None;
    }
    let texts = Vec::from_iter(written.iter().flat_map(|it| &it.2));
    let first = before.matches('\0').count() / 2;
    let holes = first..first + texts.len();
    let constants = shaped.constants.get(holes.clone())?;
    let is_faithful = planned.len() == written.len()
        && planned.iter().zip(&written).all(is_as_written)
        && constants.iter().map(|it| &it.text).eq(texts)
        && fill(selection, constants, zone)? == *selection;
    is_faithful.then_some(holes)
}

/// `selection` with other constants in its filter, if each has a plain meaning there.
pub(super) fn fill(
    selection: &Selection,
    constants: &[Constant],
    zone: &SessionZone,
) -> Option<Selection> {
    let (mut selection, mut constants) = (selection.clone(), constants.iter());
    let mut unvisited = Vec::from_iter(selection.filter.as_mut());
    while let Some(expr) = unvisited.pop() {
        match expr {
            Expr::Column(..) => {}
            Expr::Literal(value, ty) => *value = constants.next()?.beside(*ty, zone)?,
            Expr::Call(_, args, _) => unvisited.extend(args.iter_mut().rev()),
        }
    }
    (constants.len() == 0).then_some(selection)
}

fn list(condition: &ast::Expr, out: &mut Vec<Condition>) -> Option<()> {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let mut add = |column: &ast::Expr, operator, constants: &[ast::Expr]| {
        let name = match column {
            ast::Expr::Identifier(name) => name,
            ast::Expr::CompoundIdentifier(parts) => parts.last()?,
            _ => return None,
        };
        let texts = constants.iter().map(text_of).collect::<Option<_>>()?;
        out.push((names::folded(name), operator, texts));
        Some(())
    };
    match condition {
        ast::Expr::Nested(inner) => list(inner, out),
        ast::Expr::InList {
            expr,
            list,
            negated: false,
        } => add(expr, Operator::In, list),
        ast::Expr::Between {
            expr,
            negated: false,
            low,
            high,
        } => {
            add(
                expr,
                Operator::Compare(GreaterOrEqual),
                std::slice::from_ref(low),
            )?;
            add(
                expr,
                Operator::Compare(LessOrEqual),
                std::slice::from_ref(high),
            )
        }
        ast::Expr::BinaryOp { left, op, right } => {
            let comparison = match op {
                BinaryOperator::And => return list(left, out).and_then(|()| list(right, out)),
                BinaryOperator::Eq => Equal,
                BinaryOperator::NotEq => NotEqual,
                BinaryOperator::Lt => Less,
                BinaryOperator::LtEq => LessOrEqual,
                BinaryOperator::Gt => Greater,
                BinaryOperator::GtEq => GreaterOrEqual,
                _ => return None,
            };
            add(
                left,
                Operator::Compare(comparison),
                std::slice::from_ref(right),
            )
        }
        _ => None,
    }
}

/// A cast is taken for that of a parameter. One that was written shows in the shape.
fn text_of(constant: &ast::Expr) -> Option<String> {
    match constant {
        ast::Expr::Value(ast::ValueWithSpan {
            value: ast::Value::Number(digits, _),
            ..
        }) => Some(digits.to_string()),
        ast::Expr::UnaryOp {
            op: UnaryOperator::Minus,
            expr,
        } => Some(format!("-{}", text_of(expr)?)),
        other => parameter::string_constant(other),
    }
}

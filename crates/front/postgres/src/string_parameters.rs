//! The places in which a parameter that is declared as a string must keep that type.
//!
//! Elsewhere it is bound as a quoted constant, which means the same, and can be looked up among the
//! keys of a CHAR column. But a constant takes the type of its neighbour. Where a text would instead
//! decide the type of the result, a CHAR would keep its padding, and `||` would be another operator.

use std::ops::ControlFlow;

use skewproof_query::Type;
use skewproof_sql::ast::{self, Expr, SelectItem, SetExpr, VisitMut, VisitorMut};
use skewproof_sql::{cast, walk};

use crate::names;
use crate::parameter::{Parameter, position};

/// The two differ only when they are compared with a CHAR, whose type a VARCHAR then takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum StringType {
    Text,
    Varchar,
}

/// Puts a cast to TEXT around each `$n` in such a place.
pub(crate) fn type_strings(tree: &mut impl VisitMut, parameters: &[Parameter]) {
    if parameters.iter().any(|it| it.string.is_some()) {
        let _ = walk::nodes_mut(tree, &mut Places(parameters));
    }
}

struct Places<'a>(&'a [Parameter]);

impl Places<'_> {
    fn parameter(&self, expr: &Expr) -> Option<&Parameter> {
        self.0.get(position(unnested(expr))?)
    }

    fn has_type(&self, expr: &Expr) -> bool {
        match (self.parameter(expr), unnested(expr)) {
            (Some(parameter), _) => parameter.ty.is_some() || parameter.string.is_some(),
            (None, Expr::Value(_)) => false,
            (None, _) => true,
        }
    }

    fn keep(&self, expr: &mut Expr) {
        if self
            .parameter(expr)
            .is_some_and(|it| it.string.is_some() && !it.is_array())
        {
            *expr = cast(expr.clone(), Type::Text);
        }
    }

    fn keep_if_text(&self, expr: &mut Expr) {
        if self.parameter(expr).and_then(|it| it.string) == Some(StringType::Text) {
            self.keep(expr);
        }
    }

    /// Of strings that must share a type, the first that has one decides.
    fn keep_first<'e>(&self, mut results: impl Iterator<Item = &'e mut Expr>) {
        if let Some(first) = results.find(|result| self.has_type(result)) {
            self.keep(first);
        }
    }

    /// The operands of a set operation, or the rows of a VALUES that is not an INSERT's own.
    fn keep_in_rows(&self, body: &mut SetExpr) {
        let mut bodies = vec![body];
        while let Some(body) = bodies.pop() {
            match body {
                SetExpr::SetOperation { left, right, .. } => bodies.extend([&mut **left, right]),
                SetExpr::Query(query) => bodies.push(&mut query.body),
                SetExpr::Values(values) => {
                    let rows = values.rows.iter_mut().flat_map(|row| row.iter_mut());
                    rows.for_each(|expr| self.keep(expr));
                }
                SetExpr::Select(select) => {
                    for item in &mut select.projection {
                        if let SelectItem::UnnamedExpr(expr)
                        | SelectItem::ExprWithAlias { expr, .. } = item
                        {
                            self.keep(expr);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    fn keep_in_call(&self, call: &mut ast::Function) {
        let ast::FunctionArguments::List(list) = &mut call.args else {
            return;
        };
        let args = list.args.iter_mut().filter_map(|arg| match arg {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => Some(expr),
            _ => None,
        });
        match names::dotted(&call.name).as_str() {
            "nullif" => args.for_each(|arg| self.keep_if_text(arg)),
            "coalesce" | "greatest" | "least" => self.keep_first(args),
            _ => {}
        }
    }
}

impl VisitorMut for Places<'_> {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        if matches!(*query.body, SetExpr::SetOperation { .. }) {
            self.keep_in_rows(&mut query.body);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::Derived { subquery, .. } = factor
            && matches!(*subquery.body, SetExpr::Values(_))
        {
            self.keep_in_rows(&mut subquery.body);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Function(call) => self.keep_in_call(call),
            Expr::Case {
                conditions,
                else_result,
                ..
            } => {
                let results = conditions.iter_mut().map(|branch| &mut branch.result);
                self.keep_first(else_result.as_deref_mut().into_iter().chain(results));
            }
            // A column, or a single item, is compared by itself. Several constants share a type.
            Expr::InList { expr, list, .. } if list.len() == 1 || list.iter().any(has_column) => {
                self.keep_if_text(expr);
            }
            Expr::InList { expr, .. } => self.keep(expr),
            Expr::BinaryOp {
                left,
                op: ast::BinaryOperator::StringConcat,
                right,
            } => {
                self.keep(left);
                self.keep(right);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn has_column(expr: &Expr) -> bool {
    let found = walk::expressions(expr, |part| match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn unnested(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

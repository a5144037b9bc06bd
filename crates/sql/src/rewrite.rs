//! Checks of a query's syntax tree, and changes to it, that come before a planner sees it.

use std::ops::ControlFlow;

use skewproof_query::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};
use skewproof_query::{SqlError, Statement, Type, Value};

use crate::parameter::{self, Parameter};
use crate::settings::Settings;
use crate::{names, system};

/// Parses one query.
pub(crate) fn query(sql: &str) -> Result<Box<ast::Query>, SqlError> {
    if let Ok([Statement::Other(statement)]) = <[_; 1]>::try_from(skewproof_query::parse(sql)?)
        && let ast::Statement::Query(query) = *statement
    {
        return Ok(query);
    }
    Err(SqlError::new("42601", "expected one SELECT"))
}

/// A call's plain arguments.
pub(crate) fn arguments(call: &ast::Function) -> Vec<&Expr> {
    let FunctionArguments::List(list) = &call.args else {
        return Vec::new();
    };
    let plain = list.args.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    plain.collect()
}

/// The name and arguments of the function that `expr` calls.
fn called(expr: &Expr) -> Option<(String, Vec<&Expr>)> {
    match expr {
        Expr::Function(call) => Some((
            names::folded(call.name.0.last()?.as_ident()?),
            arguments(call),
        )),
        // These are reserved words, which the parser does not know to be calls.
        Expr::Identifier(word) if word.quote_style.is_none() => {
            let name = names::folded(word);
            matches!(name.as_str(), "current_catalog" | "current_schema")
                .then_some((name, Vec::new()))
        }
        _ => None,
    }
}

/// Whether `tree` calls one of `functions`.
pub(crate) fn calls(tree: &impl ast::Visit, functions: &[&str]) -> bool {
    let found = ast::visit_expressions(tree, |expr| match called(expr) {
        Some((name, _)) if functions.contains(&name.as_str()) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// Turns `pg_catalog.f()` into `f()`, and `OPERATOR(pg_catalog.=)` into `=`.
pub(crate) fn unqualify(query: &mut ast::Query) {
    use ast::BinaryOperator::*;
    let _ = ast::visit_expressions_mut(query, |expr| {
        match expr {
            Expr::Function(call)
                if names::dotted(&call.name).starts_with("pg_catalog.")
                    && call.name.0.len() == 2 =>
            {
                call.name.0.remove(0);
            }
            Expr::BinaryOp { op, .. } | Expr::AnyOp { compare_op: op, .. } => {
                let known = [
                    Eq,
                    NotEq,
                    Lt,
                    LtEq,
                    Gt,
                    GtEq,
                    Plus,
                    Minus,
                    Multiply,
                    Divide,
                    BitwiseAnd,
                    StringConcat,
                    PGRegexMatch,
                    PGRegexNotMatch,
                    PGLikeMatch,
                    PGNotLikeMatch,
                ];
                if let PGCustomBinaryOperator(name) = op
                    && let Some(plain) = known
                        .into_iter()
                        .find(|op| name.last() == Some(&op.to_string()))
                {
                    *op = plain;
                }
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
}

/// The items that name the result's columns: those of a union's first branch.
pub(crate) fn output_items(query: &mut ast::Query) -> &mut [ast::SelectItem] {
    let mut body = query.body.as_mut();
    loop {
        body = match body {
            ast::SetExpr::Select(select) => return &mut select.projection,
            ast::SetExpr::Query(inner) => &mut inner.body,
            ast::SetExpr::SetOperation { left, .. } => left,
            _ => return &mut [],
        }
    }
}

/// The version that a statement reads.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment {
    pub version: u64,
    pub time_micros: i64,
}

impl Moment {
    pub const FUNCTIONS: &[&str] = &["current_version", "current_version_time"];
}

/// Replaces the functions that only the session can answer with their values.
pub(crate) fn resolve_session_functions(
    query: &mut ast::Query,
    settings: &Settings,
    moment: Moment,
) -> Result<(), SqlError> {
    let resolve = |expr: &Expr| -> Result<Option<Parameter>, SqlError> {
        let Some((name, arguments)) = called(expr) else {
            return Ok(None);
        };
        let setting = |name: &str| Ok::<_, SqlError>((Type::Text, settings.get(name)?.into()));
        let (ty, value): (Type, Value) = match (name.as_str(), arguments.as_slice()) {
            ("current_version", []) => (Type::BigInt, Value::Int(moment.version.cast_signed())),
            ("current_version_time", []) => (Type::Timestamp, Value::Timestamp(moment.time_micros)),
            ("current_user" | "session_user" | "user", []) => setting("session_authorization")?,
            ("current_catalog", []) => (Type::Text, system::DATABASE.into()),
            ("current_schema", []) => (Type::Text, system::PUBLIC.into()),
            ("version", []) => {
                let version = format!("PostgreSQL {}", settings.get("server_version")?);
                (Type::Text, version.as_str().into())
            }
            ("current_setting", [name, missing_ok @ ..]) => {
                let Some(name) = parameter::string_constant(name) else {
                    return Ok(None);
                };
                match setting(&name) {
                    Err(_) if !missing_ok.is_empty() => (Type::Text, Value::Null),
                    found => found?,
                }
            }
            _ => return Ok(None),
        };
        Ok(Some(Parameter::typed(ty, &value)))
    };
    for item in output_items(query) {
        if let (Some(name), ast::SelectItem::UnnamedExpr(expr)) = (names::of_item(item), &*item)
            && resolve(expr)?.is_some()
        {
            let alias = ast::Ident::with_quote('"', name);
            *item = ast::SelectItem::ExprWithAlias {
                expr: expr.clone(),
                alias,
            };
        }
    }
    let failure = ast::visit_expressions_mut(query, |expr| {
        match resolve(expr) {
            Ok(Some(constant)) => *expr = constant.literal(),
            Ok(None) => {}
            Err(error) => return ControlFlow::Break(error),
        }
        ControlFlow::Continue(())
    });
    failure.break_value().map_or(Ok(()), Err)
}

/// Refuses expressions nested more than `limit` deep. Chains of AND and OR do not count.
pub(crate) fn limit_nesting(query: &ast::Query, limit: usize) -> Result<(), SqlError> {
    struct Room(usize);

    fn cost(expr: &Expr) -> usize {
        use ast::BinaryOperator::{And, Or};
        usize::from(!matches!(
            expr,
            Expr::Nested(_) | Expr::BinaryOp { op: And | Or, .. }
        ))
    }

    impl ast::Visitor for Room {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            let Some(left) = self.0.checked_sub(cost(expr)) else {
                return ControlFlow::Break(());
            };
            self.0 = left;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            self.0 += cost(expr);
            ControlFlow::Continue(())
        }
    }

    if ast::Visit::visit(query, &mut Room(limit)).is_break() {
        let message = format!("an ad hoc query may nest expressions only {limit} deep");
        return Err(SqlError::new("54001", message));
    }
    Ok(())
}

/// DataFusion accepts EXCEPT ALL and INTERSECT ALL, but does not count the copies of a row.
pub(crate) fn refuse_bag_operations(query: &ast::Query) -> Result<(), SqlError> {
    use ast::{SetExpr, SetOperator, SetQuantifier};
    fn check(body: &SetExpr) -> ControlFlow<SqlError> {
        match body {
            SetExpr::SetOperation {
                op,
                set_quantifier: SetQuantifier::All,
                ..
            } if *op != SetOperator::Union => {
                ControlFlow::Break(SqlError::unsupported(format_args!("{op} ALL")))
            }
            SetExpr::SetOperation { left, right, .. } => {
                check(left)?;
                check(right)
            }
            _ => ControlFlow::Continue(()),
        }
    }
    struct EveryQuery;
    impl ast::Visitor for EveryQuery {
        type Break = SqlError;

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<SqlError> {
            check(&query.body)
        }
    }
    ast::Visit::visit(query, &mut EveryQuery)
        .break_value()
        .map_or(Ok(()), Err)
}

//! Lowers set operations to UNION ALL, which the compiler takes as [one alias](crate::union).
//!
//! - An operand that does more than filter and compute over one relation becomes an inner view. So
//!   does one that reads a stream, if another reads a view or a table.
//! - UNION is the distinct rows of UNION ALL.
//! - INTERSECT and EXCEPT mark each side's rows, unite them, and count each side in every group of
//!   equal rows. The counts say whether the row is kept, and with ALL, how often.

use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::{Lowering, parse, quoted};
use crate::compile::is_derived_operand;
use crate::{SqlError, syntax};

/// A lowered operand.
struct Operand {
    body: SetExpr,
    names: Vec<String>,
    /// The outputs that were written without a type, each after its position. They must stay in the
    /// operand's own select list, or they would become texts.
    untyped: Vec<(usize, ast::Expr)>,
}

impl Operand {
    /// Its select list, over a relation whose columns are named by [`numbered`].
    fn outputs(&self) -> String {
        let output = |(position, name): (usize, &String)| {
            let untyped = self.untyped.iter().find(|(at, _)| *at == position);
            let value = untyped.map_or_else(|| format!("c{position}"), |(_, it)| it.to_string());
            format!("{value} AS {}", quoted(name))
        };
        Vec::from_iter(self.names.iter().enumerate().map(output)).join(", ")
    }

    /// Selects its outputs, and then `more`, from a relation that has its rows.
    fn select_from(&self, relation: &str, more: &str) -> String {
        let (outputs, columns) = (self.outputs(), numbered(self.names.len()));
        format!("SELECT {outputs}{more} FROM {relation} AS operand ({columns})")
    }
}

impl Lowering<'_> {
    /// Lowers a query whose body is a set operation. It leaves either a bare UNION ALL that is
    /// lowered, or a SELECT that is not yet.
    pub(super) fn set_operations(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        while syntax::is_set_operation(&query.body)
            && let SetExpr::Query(inner) = &*query.body
        {
            query.body = inner.body.clone();
        }
        let SetExpr::SetOperation {
            op,
            set_quantifier,
            left,
            right,
        } = &*query.body
        else {
            return Ok(());
        };
        let is_all = match (op, set_quantifier) {
            (SetOperator::Minus, _) => return Err(SqlError::unsupported(op)),
            (_, SetQuantifier::All) => true,
            (_, SetQuantifier::Distinct | SetQuantifier::None) => false,
            _ => return Err(SqlError::unsupported(format_args!("{op} {set_quantifier}"))),
        };
        let lowered = match (op, is_all) {
            (SetOperator::Union, true) if syntax::is_bare(query) => {
                self.union_all(&syntax::union_operands(&query.body))?
            }
            (SetOperator::Union, true) => {
                *syntax::select_all(syntax::query_of(*query.body.clone()))?.body
            }
            (SetOperator::Union, false) => {
                let operands = united(&query.body).into_iter().map(ToString::to_string);
                let all = Vec::from_iter(operands.map(|it| format!("({it})"))).join(" UNION ALL ");
                *parse(&format!("SELECT DISTINCT * FROM ({all}) AS \"#all\""))?.body
            }
            _ => self.compare_sides(*op, is_all, left, right)?,
        };
        *query.body = lowered;
        Ok(())
    }

    fn union_all(&mut self, written: &[&SetExpr]) -> Result<SetExpr, SqlError> {
        let operands = written.iter().map(|body| self.operand(body));
        let mut operands: Vec<_> = operands.collect::<Result<_, _>>()?;
        let kinds = (operands.iter()).map(|it| is_derived_operand(self.catalog, &it.body));
        let kinds = Vec::from_iter(kinds);
        let are_logged = kinds.iter().all(|kind| *kind == Some(false));
        for (operand, kind) in operands.iter_mut().zip(kinds) {
            if !are_logged && kind != Some(true) {
                self.read_from_inner_view(operand)?;
            }
        }
        syntax::union_all(operands.into_iter().map(|it| it.body))
    }

    fn operand(&mut self, written: &SetExpr) -> Result<Operand, SqlError> {
        let mut query = without_parentheses(written);
        self.query(&mut query)?;
        let names = self.columns(&query)?.into_iter().map(|column| column.name);
        let names = Vec::from_iter(names);
        let untyped = syntax::untyped_outputs(written, names.len()).into_iter();
        let mut operand = Operand {
            untyped: untyped.map(|(at, expr)| (at, expr.clone())).collect(),
            body: match &*query.body {
                SetExpr::Select(_) if syntax::is_bare(&query) => *query.body,
                _ => SetExpr::Query(Box::new(query)),
            },
            names,
        };
        let width = operand.names.len();
        if syntax::untyped_outputs(&operand.body, width).len() != operand.untyped.len() {
            // Another rule has moved the select list into a subquery.
            let mut query = parse(&operand.select_from(&format!("({})", operand.body), ""))?;
            self.query(&mut query)?;
            operand.body = *query.body;
        }
        Ok(operand)
    }

    fn read_from_inner_view(&mut self, operand: &mut Operand) -> Result<(), SqlError> {
        let query = without_parentheses(&operand.body);
        let view = quoted(&self.inner_view(&query)?.name).to_string();
        operand.body = *parse(&operand.select_from(&view, ""))?.body;
        Ok(())
    }

    /// INTERSECT or EXCEPT.
    fn compare_sides(
        &mut self,
        operator: SetOperator,
        is_all: bool,
        left: &SetExpr,
        right: &SetExpr,
    ) -> Result<SetExpr, SqlError> {
        let (left, right) = (self.operand(left)?, self.operand(right)?);
        if left.names.len() != right.names.len() {
            let detail = format_args!("each {operator} query must have the same number of columns");
            return Err(SqlError::syntax(detail));
        }
        let marked = |side: &Operand, marks| side.select_from(&format!("({})", side.body), marks);
        let columns = numbered(left.names.len());
        let groups = format!(
            "({} UNION ALL {}) AS sides ({columns}, l, r) GROUP BY {columns}",
            marked(&left, ", true, NULL"),
            marked(&right, ", NULL, true"),
        );
        let (is_kept, copies) = match (operator, is_all) {
            (SetOperator::Intersect, _) => {
                ("count(l) > 0 AND count(r) > 0", "least(count(l), count(r))")
            }
            (_, true) => ("count(l) > count(r)", "count(l) - count(r)"),
            (_, false) => ("count(r) = 0", "1"),
        };
        let outputs = Operand {
            untyped: Vec::new(),
            ..left
        }
        .outputs();
        let sql = match is_all {
            false => format!("SELECT {outputs} FROM {groups} HAVING {is_kept}"),
            true => format!(
                "SELECT {outputs} FROM (SELECT {columns}, {copies} AS n FROM {groups} \
                 HAVING {is_kept}) AS kept, generate_series(1, n) AS {}",
                quoted(syntax::COPIES)
            ),
        };
        // ORDER BY may follow, and must not see the columns above.
        Ok(*syntax::select_all(parse(&sql)?)?.body)
    }
}

fn without_parentheses(body: &SetExpr) -> ast::Query {
    match body {
        SetExpr::Query(inner) if syntax::is_bare(inner) => without_parentheses(&inner.body),
        SetExpr::Query(inner) => *inner.clone(),
        _ => syntax::query_of(body.clone()),
    }
}

/// The operands of a chain of unions, with or without ALL.
fn united(mut body: &SetExpr) -> Vec<&SetExpr> {
    let mut operands = Vec::new();
    while let SetExpr::SetOperation {
        op: SetOperator::Union,
        set_quantifier: SetQuantifier::All | SetQuantifier::Distinct | SetQuantifier::None,
        left,
        right,
    } = body
    {
        operands.push(&**right);
        body = left;
    }
    operands.push(body);
    operands.reverse();
    operands
}

/// `c0, c1, ...`
fn numbered(columns: usize) -> String {
    Vec::from_iter((0..columns).map(|position| format!("c{position}"))).join(", ")
}

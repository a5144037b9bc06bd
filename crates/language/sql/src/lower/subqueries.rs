//! Subqueries in expressions. Each becomes one or two [lookups](super::lookups) that have at most one
//! row for an outer row, and an expression over their columns.

use sqlparser::ast::{self, BinaryOperator, Expr, SelectItem, SetExpr};

use super::correlated::{can_fail, drop_idle_limit};
use super::lookups::{Block, Lookup, Need};
use super::tree::{self, Reference, expression, list};
use super::{parse, quoted};
use crate::bind::{GREATEST, LEAST, ONE_ROW, row_fields};
use crate::{SqlError, syntax};

/// How much of an expression's value matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    /// The row is dropped unless it is true.
    Required,
    /// NULL and false come to the same.
    Test,
    Value,
}

impl Block<'_, '_> {
    /// Lowers those of the block's conditions, and those of every other clause of `query`.
    pub fn lower_subqueries(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        let pending = self.conditions.extract_if(.., |it| tree::has_subquery(it));
        for mut condition in Vec::from_iter(pending) {
            self.lower(&mut condition, Place::Required, &[])?;
            self.conditions.push(condition);
        }
        let mut lower = |expr: &mut Expr| self.lower_value(expr, &[]);
        tree::outermost(&mut tree::select_of(query)?.group_by, &mut lower)?;
        tree::late_clauses(query, lower)
    }

    pub fn lower_value(&mut self, expr: &mut Expr, guards: &[Expr]) -> Result<(), SqlError> {
        self.lower(expr, Place::Value, guards)
    }

    /// `expr` is evaluated only for rows of which all the `guards` are true.
    fn lower(&mut self, expr: &mut Expr, place: Place, guards: &[Expr]) -> Result<(), SqlError> {
        if !tree::has_subquery(expr) {
            return Ok(());
        }
        // An output must stay equal to the GROUP BY key that it repeats.
        let text = format!("{expr} {place:?} {}", list(guards));
        if let Some((_, replacement)) = self.replaced.iter().find(|(known, _)| *known == text) {
            *expr = replacement.clone();
            return Ok(());
        }
        match self.replacement(expr, place, guards)? {
            Some(replacement) => *expr = expression(&format!("({replacement})"))?,
            None => self.lower_operands(expr, place, guards)?,
        }
        self.replaced.push((text, expr.clone()));
        Ok(())
    }

    /// What to write for `expr`, if it is one of the forms that hold a subquery.
    fn replacement(
        &mut self,
        expr: &mut Expr,
        place: Place,
        guards: &[Expr],
    ) -> Result<Option<String>, SqlError> {
        let is_all = matches!(expr, Expr::AllOp { .. });
        let (left, operator, query, is_all) = match expr {
            Expr::Subquery(query) => return self.scalar(query, Need::Nothing, guards).map(Some),
            Expr::Exists { subquery, negated } => {
                let place = if *negated { Place::Value } else { place };
                let found = self.exists(ast::Query::clone(subquery), place, guards)?;
                return Ok(Some(if *negated {
                    format!("NOT {found}")
                } else {
                    found
                }));
            }
            Expr::InSubquery {
                expr,
                subquery,
                negated: true,
            } => (expr, BinaryOperator::NotEq, subquery, true),
            Expr::InSubquery { expr, subquery, .. } => (expr, BinaryOperator::Eq, subquery, false),
            Expr::AnyOp {
                left,
                compare_op,
                right,
                ..
            }
            | Expr::AllOp {
                left,
                compare_op,
                right,
            } => match &mut **right {
                Expr::Subquery(query) => (left, compare_op.clone(), query, is_all),
                _ => return Ok(None),
            },
            _ => return Ok(None),
        };
        let what = "comparing a window function with a subquery's rows";
        syntax::refuse([(tree::contains(left, tree::is_window), what)])?;
        self.lower_value(left, guards)?;
        let rows = self.rows(ast::Query::clone(query), guards);
        if row_fields(left).map_or(1, |fields| fields.len()) != rows.columns.len() {
            return Err(SqlError::syntax("subquery has the wrong number of columns"));
        }
        // `x op ALL` is true unless `x op` is false for any row, also in three-valued logic.
        Ok(Some(match opposite(&operator) {
            Some(opposite) if is_all => {
                format!("NOT ({})", self.any(left, &opposite, &rows, Place::Value)?)
            }
            Some(_) => self.any(left, &operator, &rows, place)?,
            None => {
                let test = format!("({left}) {operator} {}", rows.row());
                match is_all {
                    true => format!(
                        "NOT ({})",
                        self.any_row(&format!("NOT ({test})"), &rows, Place::Value)?
                    ),
                    false => self.any_row(&test, &rows, place)?,
                }
            }
        }))
    }

    /// Lowers the operands, each under the guards that let the evaluation get to it.
    fn lower_operands(
        &mut self,
        expr: &mut Expr,
        place: Place,
        guards: &[Expr],
    ) -> Result<(), SqlError> {
        let mut guards = guards.to_vec();
        let (is_coalesce, is_of_rows) = (
            tree::is_call_of(expr, "coalesce"),
            tree::is_aggregate(expr) || tree::is_window(expr),
        );
        match expr {
            Expr::Nested(inner) => self.lower(inner, place, &guards),
            Expr::BinaryOp { left, op, right }
                if matches!(op, BinaryOperator::And | BinaryOperator::Or) =>
            {
                let place = if place == Place::Value {
                    place
                } else {
                    Place::Test
                };
                self.lower(left, place, &guards)?;
                let decisive = *op == BinaryOperator::Or;
                guard(&mut guards, format!("({left}) IS NOT {decisive}"))?;
                self.lower(right, place, &guards)
            }
            // No comparison with NULL is true.
            Expr::BinaryOp { left, op, right }
                if place == Place::Required && opposite(op).is_some() =>
            {
                for side in [left, right] {
                    if let Expr::Subquery(query) = syntax::unnested(side) {
                        **side = expression(&self.scalar(query, Need::Value, &guards)?)?;
                    }
                    self.lower_value(side, &guards)?;
                }
                Ok(())
            }
            Expr::Case {
                operand,
                conditions,
                else_result,
                ..
            } => {
                tree::outermost(operand, |operand| self.lower_value(operand, &guards))?;
                for ast::CaseWhen { condition, result } in conditions {
                    let place = operand.as_ref().map_or(Place::Test, |_| Place::Value);
                    self.lower(condition, place, &guards)?;
                    let test = match operand {
                        Some(operand) => format!("({operand}) = ({condition})"),
                        None => condition.to_string(),
                    };
                    let mut taken = guards.clone();
                    guard(&mut taken, test.clone())?;
                    self.lower_value(result, &taken)?;
                    guard(&mut guards, format!("({test}) IS NOT TRUE"))?;
                }
                tree::outermost(else_result, |result| self.lower_value(result, &guards))
            }
            Expr::Function(call) if is_of_rows => {
                guards.clear();
                if let Some(filter) = &mut call.filter {
                    self.lower(filter, Place::Test, &[])?;
                    guard(&mut guards, filter.to_string())?;
                }
                tree::outermost(&mut call.args, |arg| self.lower_value(arg, &guards))?;
                tree::operands(expr, |operand| self.lower_value(operand, &[]))
            }
            _ => tree::operands(expr, |operand| {
                self.lower_value(operand, &guards)?;
                match is_coalesce {
                    true => guard(&mut guards, format!("({operand}) IS NULL")),
                    false => Ok(()),
                }
            }),
        }
    }

    fn scalar(
        &mut self,
        query: &ast::Query,
        need: Need,
        guards: &[Expr],
    ) -> Result<String, SqlError> {
        let rows = self.rows(query.clone(), guards);
        let [value] = &rows.columns[..] else {
            return Err(SqlError::syntax("subquery must return only one column"));
        };
        let lookup = Lookup {
            need,
            is_lazy: true,
            ..rows.lookup()
        };
        let query = match tree::is_total(query) {
            true => query.clone(),
            false => parse(&format!(
                "SELECT CASE WHEN {}(count(*) > 1) THEN {}({value}) END FROM {}",
                quoted(ONE_ROW),
                quoted(LEAST),
                rows.factor()
            ))?,
        };
        Ok(list(self.look_up(query, lookup)?))
    }

    fn exists(
        &mut self,
        mut query: ast::Query,
        place: Place,
        guards: &[Expr],
    ) -> Result<String, SqlError> {
        drop_idle_limit(&mut query)?;
        // PostgreSQL does not compute the outputs either.
        if !syntax::is_limited(&query)
            && !tree::is_total(&query)
            && let SetExpr::Select(select) = &mut *query.body
        {
            select.projection = vec![SelectItem::UnnamedExpr(expression("true")?)];
            select.distinct = None;
        }
        let rows = self.rows(query, guards);
        self.found("true", &rows, place)
    }

    /// Whether `test` is true of any of the rows. It is never NULL.
    fn found(&mut self, test: &str, rows: &Rows, place: Place) -> Result<String, SqlError> {
        let matches = format!("FROM {} WHERE {test}", rows.factor());
        let mut query = parse(&format!("SELECT DISTINCT true AS found {matches}"))?;
        if tree::references(&query).is_empty() {
            query = parse(&format!("SELECT bool_or(true) {matches}"))?;
        }
        let lookup = Lookup {
            need: if place == Place::Required {
                Need::Value
            } else {
                Need::Nothing
            },
            is_lazy: rows.lookup().is_lazy || can_fail(&expression(test)?),
            ..rows.lookup()
        };
        Ok(format!("({} IS TRUE)", list(self.look_up(query, lookup)?)))
    }

    /// `left operator ANY (rows)`, for a comparison.
    fn any(
        &mut self,
        left: &Expr,
        operator: &BinaryOperator,
        rows: &Rows,
        place: Place,
    ) -> Result<String, SqlError> {
        let (value, is_equality) = (rows.row(), *operator == BinaryOperator::Eq);
        if let Some(fields) = row_fields(left) {
            let pairs = fields.iter().zip(&rows.columns);
            let equal =
                Vec::from_iter(pairs.map(|(field, column)| format!("({field}) = {column}")));
            return match is_equality {
                true => self.any_row(&equal.join(" AND "), rows, place),
                false => self.any_row(&format!("{left} {operator} ({value})"), rows, place),
            };
        }
        let mut aggregate = |call: String| {
            let query = parse(&format!("SELECT {call} FROM {}", rows.factor()))?;
            self.look_up(query, rows.lookup())
        };
        // Whether a row is NULL, or NULL if there is no row.
        let has_null = format!("bool_or({value} IS NULL)");
        let (holds, has_null) = if is_equality {
            let has_null = (place == Place::Value).then(|| aggregate(has_null));
            let has_null = has_null.transpose()?.map(list);
            (
                self.found(&format!("({left}) = {value}"), rows, place)?,
                has_null,
            )
        } else {
            // If any row passes another comparison, then the least or the greatest does.
            let extremes: &[&str] = match operator {
                BinaryOperator::Lt | BinaryOperator::LtEq => &[GREATEST],
                BinaryOperator::Gt | BinaryOperator::GtEq => &[LEAST],
                _ => &[LEAST, GREATEST],
            };
            let calls = extremes.iter().map(|it| format!("{}({value})", quoted(it)));
            let mut columns = aggregate(list(calls.chain([has_null])))?;
            let has_null = columns.pop().filter(|_| place == Place::Value);
            let tests = columns.iter().map(|it| format!("({left}) {operator} {it}"));
            (
                Vec::from_iter(tests).join(" OR "),
                has_null.map(|it| it.to_string()),
            )
        };
        Ok(match has_null {
            Some(has_null) => three_valued(
                &holds,
                &format!("{has_null} OR ({has_null} IS NOT NULL AND ({left}) IS NULL)"),
            ),
            None => holds,
        })
    }

    /// The OR of `test` over the rows.
    fn any_row(&mut self, test: &str, rows: &Rows, place: Place) -> Result<String, SqlError> {
        let holds = self.found(test, rows, place)?;
        Ok(match place {
            Place::Value => three_valued(
                &holds,
                &self.found(&format!("({test}) IS NULL"), rows, place)?,
            ),
            _ => holds,
        })
    }

    fn rows<'a>(&mut self, query: ast::Query, guards: &'a [Expr]) -> Rows<'a> {
        let tables = tree::selects(&query.body)
            .into_iter()
            .flat_map(|it| &it.from);
        let first = tables.flat_map(tree::factors).find_map(tree::relation_name);
        let name = self.fresh_name(first.as_deref().unwrap_or("subquery"));
        let columns = tree::distinct_names(tree::output_names(&query.body));
        Rows {
            columns: Vec::from_iter(columns.iter().map(|it| Reference::new(&name, it))),
            query,
            name,
            guards,
        }
    }
}

/// A subquery's rows, as a relation that other queries can be written over.
struct Rows<'a> {
    query: ast::Query,
    name: String,
    columns: Vec<Reference>,
    guards: &'a [Expr],
}

impl Rows<'_> {
    fn factor(&self) -> String {
        let columns = Vec::from_iter(self.columns.iter().map(|it| it.column.clone()));
        format!(
            "LATERAL ({}) {}",
            self.query,
            tree::alias(&self.name, &columns)
        )
    }

    fn row(&self) -> String {
        list(&self.columns)
    }

    fn lookup(&self) -> Lookup<'_> {
        Lookup {
            name: &self.name,
            need: Need::Nothing,
            // PostgreSQL may compute a set that is the same for every row before it has seen any.
            is_lazy: !self.guards.is_empty() || !tree::references(&self.query).is_empty(),
            guards: self.guards,
        }
    }
}

/// Adds a guard, unless it is known only after the rows have been joined and ranked.
fn guard(guards: &mut Vec<Expr>, condition: String) -> Result<(), SqlError> {
    let condition = expression(&condition)?;
    guards.extend((!tree::contains(&condition, tree::is_window)).then_some(condition));
    Ok(())
}

fn three_valued(is_true: &str, is_unknown: &str) -> String {
    format!("CASE WHEN {is_true} THEN true WHEN {is_unknown} THEN NULL ELSE false END")
}

/// The comparison that is false where this one is true. `None` for any other operator.
fn opposite(operator: &BinaryOperator) -> Option<BinaryOperator> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    Some(match operator {
        Eq => NotEq,
        NotEq => Eq,
        Lt => GtEq,
        GtEq => Lt,
        Gt => LtEq,
        LtEq => Gt,
        _ => return None,
    })
}

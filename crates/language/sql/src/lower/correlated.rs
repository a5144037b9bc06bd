//! Turns a subquery that reads an outer row into one query that answers for all outer rows.
//!
//! If the subquery only equates values of the outer row with its own, those equalities are dropped,
//! and its own sides of them become the keys. Otherwise it is joined with the *domain*: the distinct
//! values of the outer columns that it reads. Those are then the keys. Either way it groups, ranks and
//! limits its rows for each key separately.
//!
//! The first way computes answers that no outer row asks for. So a subquery that can fail is given a
//! domain, and an *exact* one, which has only the values of rows that do ask.

use sqlparser::ast::{
    self, BinaryOperator, Expr, SelectItem, SetExpr, TableFactor, UnaryOperator, Visit,
};

use super::first_rows::row_limits;
use super::lookups::Block;
use super::tree::{self, Reference, expression, list, name_list};
use super::{parse, quoted};
use crate::{SqlError, Type, syntax};

/// What a subquery answers, for every outer row at once.
pub(super) struct Answers {
    /// Has the subquery's columns, and then one for each key. It reads nothing from outside.
    pub query: ast::Query,
    pub keys: Vec<Key>,
    /// Whether it reads the exact domain of its keys, with no guard.
    pub has_exact_domain: bool,
}

pub(super) struct Key {
    /// An outer row's answers are those in which the key has this value.
    pub outer: Expr,
    /// Whether no answer has NULL for it.
    pub rejects_null: bool,
}

impl Answers {
    pub fn column_names(&self) -> Vec<String> {
        tree::distinct_names(tree::output_names(&self.query.body))
    }

    /// The answers of a subquery that reads nothing from outside, with a key that all rows share.
    pub fn with_constant_key(self) -> Result<Self, SqlError> {
        let query = for_each_key(self.query, &[always()])?;
        let key = Key {
            outer: always(),
            rejects_null: true,
        };
        Ok(Self {
            query,
            keys: vec![key],
            ..self
        })
    }
}

impl Block<'_, '_> {
    /// `query` has been qualified. If it aggregates without GROUP BY, a key with no input has no row.
    pub fn decorrelate(
        &mut self,
        query: ast::Query,
        is_exact: bool,
        guards: &[Expr],
    ) -> Result<Answers, SqlError> {
        let is_exact = is_exact && !self.relations.is_empty();
        let mut outer = tree::references(&query);
        if outer.is_empty() && !is_exact {
            return Ok(Answers {
                query,
                keys: Vec::new(),
                has_exact_domain: false,
            });
        }
        if let Some(answers) = self.by_equalities(query.clone(), is_exact, guards)? {
            return Ok(answers);
        }
        outer.sort();
        outer.dedup();
        self.by_domain(query, &outer, is_exact, if is_exact { guards } else { &[] })
    }

    /// `None` unless the outer row is read only by equalities in WHERE, by conditions on it alone, and
    /// by a subquery that is all of FROM.
    fn by_equalities(
        &mut self,
        mut query: ast::Query,
        is_exact: bool,
        guards: &[Expr],
    ) -> Result<Option<Answers>, SqlError> {
        let SetExpr::Select(select) = &mut *query.body else {
            return Ok(None);
        };
        let own = select.from.iter().flat_map(tree::factors);
        let own = Vec::from_iter(own.flat_map(|it| Some((tree::relation_name(it)?, it.clone()))));
        let nested = sole_subquery(select).map(|it| std::mem::replace(it, empty_query()));
        let can_fail = can_fail(&query);
        let conditions = tree::conjuncts(tree::select_of(&mut query)?.selection.take());
        let is_own = |it: &Reference| own.iter().any(|(name, _)| *name == it.relation);
        let Some((mut kept, pairs)) = split_equalities(conditions, &is_own) else {
            return Ok(None);
        };
        if own.is_empty()
            || !tree::references(&query).is_empty()
            || (is_exact && (can_fail || nested.is_none()))
        {
            return Ok(None);
        }
        let select = tree::select_of(&mut query)?;
        let (mut keys, mut values, mut has_exact_domain) = (Vec::new(), Vec::new(), false);
        if let Some(nested) = nested {
            let (name, factor) = &own[0];
            let mut columns = tree::column_names(factor);
            let answers = self.decorrelate(nested, is_exact, guards)?;
            let width = columns.len();
            columns.extend(answers.column_names().into_iter().skip(width));
            let columns = tree::distinct_names(columns);
            values.extend(
                columns[width..]
                    .iter()
                    .map(|it| Reference::new(name, it).expr()),
            );
            (keys, has_exact_domain) = (answers.keys, answers.has_exact_domain);
            select.from = vec![tree::alone(tree::derived(answers.query, name, &columns))];
        }
        for (mut outer, mut inner) in pairs {
            // Numbers that differ can equal the same double, and must then have the same key.
            let types = [
                self.lowering.type_of(&outer, &self.relations),
                self.lowering.type_of(&inner, &own),
            ];
            let is_inexact = |ty: &Option<Type>| matches!(ty, Some(Type::Double | Type::Real));
            if types[0] != types[1] && types.iter().any(is_inexact) {
                inner = expression(&format!("CAST({inner} AS double precision)"))?;
            }
            let declared = self.lowering.column_of(&inner, &own).map(|it| it.declared);
            if declared == Some(crate::Declared::Varchar) && matches!(types[0], Some(Type::Char(_)))
            {
                inner = expression(&format!("rtrim({inner})"))?;
            }
            let declared = self
                .lowering
                .column_of(&outer, &self.relations)
                .map(|it| it.declared);
            if declared == Some(crate::Declared::Varchar) && matches!(types[1], Some(Type::Char(_)))
            {
                outer = expression(&format!("rtrim({outer})"))?;
                inner = expression(&format!("CAST({inner} AS text)"))?;
            }
            kept.push(expression(&format!("({inner}) IS NOT NULL"))?);
            values.push(inner);
            keys.push(Key {
                outer,
                rejects_null: true,
            });
        }
        select.selection = tree::all_of(&kept)?;
        Ok(Some(Answers {
            query: for_each_key(query, &values)?,
            keys,
            has_exact_domain,
        }))
    }

    fn by_domain(
        &mut self,
        mut query: ast::Query,
        outer: &[Reference],
        is_exact: bool,
        guards: &[Expr],
    ) -> Result<Answers, SqlError> {
        let mut values = Vec::from_iter(outer.iter().map(Reference::expr));
        // Values that are equal, such as 1.0 and 1.00, may still have different answers.
        for value in values.clone() {
            let ty = self.lowering.type_of(&value, &self.relations);
            if ty.is_some_and(|ty| ty.is_float() || !ty.is_stored()) {
                values.push(expression(&format!("CAST({value} AS text)"))?);
            }
        }
        values.extend(outer.is_empty().then(always));
        let (domain, name) = (
            self.domain(&values, is_exact, guards)?,
            self.fresh_name("outer"),
        );
        let columns = tree::output_names(&domain.body);
        let keys = Vec::from_iter(columns.iter().map(|it| Reference::new(&name, it).expr()));
        tree::rename(&mut query, outer, &keys);
        let key = |outer| Key {
            outer,
            rejects_null: false,
        };
        Ok(Answers {
            query: self.over(query, &tree::derived(domain, &name, &[]), &keys)?,
            keys: values.into_iter().map(key).collect(),
            has_exact_domain: is_exact && guards.is_empty(),
        })
    }

    /// `query`, which reads the `keys` of `domain`, for each row of that.
    fn over(
        &mut self,
        mut query: ast::Query,
        domain: &TableFactor,
        keys: &[Expr],
    ) -> Result<ast::Query, SqlError> {
        let is_limited = syntax::is_limited(&query);
        match &mut *query.body {
            SetExpr::Select(select) => {
                select.from.insert(0, tree::alone(domain.clone()));
                for_each_key(query, keys)
            }
            SetExpr::Query(inner) if !is_limited => self.branch_over(*inner.clone(), domain, keys),
            SetExpr::SetOperation { left, right, .. } if !is_limited => {
                for branch in [left, right] {
                    let query = syntax::query_of(SetExpr::clone(branch));
                    **branch = SetExpr::Query(Box::new(self.branch_over(query, domain, keys)?));
                }
                Ok(syntax::query_of(*query.body))
            }
            _ => Err(SqlError::unsupported(
                "VALUES, or a set operation with LIMIT, as a correlated subquery",
            )),
        }
    }

    /// As [`Self::over`], but a query that aggregates without GROUP BY keeps its row for every key.
    fn branch_over(
        &mut self,
        query: ast::Query,
        domain: &TableFactor,
        keys: &[Expr],
    ) -> Result<ast::Query, SqlError> {
        if !tree::is_total(&query) {
            return self.over(query, domain, keys);
        }
        let name = self.fresh_name("total");
        let columns = tree::distinct_names(tree::output_names(&query.body));
        let outputs = columns.iter().map(|it| Reference::new(&name, it));
        parse(&format!(
            "SELECT {}, {} FROM {domain}, LATERAL ({query}) {}",
            list(outputs),
            list(keys),
            tree::alias(&name, &columns)
        ))
    }
}

/// The LATERAL subquery that is all of FROM, unless it makes a row of no input.
fn sole_subquery(select: &mut ast::Select) -> Option<&mut ast::Query> {
    match &mut select.from[..] {
        [ast::TableWithJoins { relation, joins }] if joins.is_empty() => match relation {
            TableFactor::Derived {
                lateral: true,
                subquery,
                ..
            } if !tree::is_total(subquery) => Some(subquery),
            _ => None,
        },
        _ => None,
    }
}

type Equalities = Vec<(Expr, Expr)>;

/// The conditions that read nothing from outside, and the others as pairs of an outer value and an own
/// one that must be equal. `None` if some condition is neither.
fn split_equalities(
    conditions: Vec<Expr>,
    is_own: &dyn Fn(&Reference) -> bool,
) -> Option<(Vec<Expr>, Equalities)> {
    let is_inner = |expr: &Expr| tree::references(expr).iter().all(is_own);
    let is_outer = |expr: &Expr| !tree::references(expr).iter().any(is_own);
    let is_value = |expr: &Expr| crate::bind::row_fields(expr).is_none();
    let (mut kept, mut pairs) = (Vec::new(), Vec::new());
    for condition in conditions {
        match condition {
            _ if is_inner(&condition) => kept.push(condition),
            _ if tree::has_subquery(&condition) => return None,
            _ if is_outer(&condition) => {
                let holds = Expr::IsTrue(Box::new(Expr::Nested(Box::new(condition))));
                pairs.push((holds, always()));
            }
            Expr::BinaryOp {
                left,
                op: BinaryOperator::Eq,
                right,
            } if is_value(&left) && is_value(&right) => pairs.push(match (*left, *right) {
                (outer, inner) | (inner, outer) if is_outer(&outer) && is_inner(&inner) => {
                    (outer, inner)
                }
                _ => return None,
            }),
            _ => return None,
        }
    }
    Some((kept, pairs))
}

/// Has a SELECT group, rank and limit its rows for each value of `keys` separately, and list them.
fn for_each_key(mut query: ast::Query, keys: &[Expr]) -> Result<ast::Query, SqlError> {
    if keys.is_empty() {
        return Ok(query);
    }
    fn partition(expr: &mut Expr, keys: &[Expr]) -> Result<(), SqlError> {
        if let Expr::Function(call) = expr
            && let Some(ast::WindowType::WindowSpec(window)) = &mut call.over
        {
            window.partition_by.splice(..0, keys.iter().cloned());
        }
        tree::operands(expr, |operand| partition(operand, keys))
    }
    let terms = keys
        .iter()
        .map(tree::as_term)
        .collect::<Result<Vec<_>, _>>()?;
    tree::late_clauses(&mut query, |expr| partition(expr, &terms))?;
    let (is_grouped, range) = (tree::is_grouped(&query), row_range(&query)?);
    let with_ties = query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties);
    let select = tree::select_of(&mut query)?;
    let is_set = |term: &Expr| {
        matches!(
            term,
            Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_)
        )
    };
    syntax::refuse([
        (
            tree::contains(&select.group_by, is_set),
            "grouping sets in a correlated subquery",
        ),
        (
            range.is_some() && select.distinct.is_some(),
            "DISTINCT with LIMIT in a correlated subquery",
        ),
        (
            with_ties && range.is_some_and(|(skipped, _)| skipped > 0),
            "OFFSET with WITH TIES in a correlated subquery",
        ),
    ])?;
    (select.projection).extend(keys.iter().cloned().map(SelectItem::UnnamedExpr));
    if is_grouped && let ast::GroupByExpr::Expressions(grouped, _) = &mut select.group_by {
        grouped.extend_from_slice(&terms);
    }
    if let Some(ast::Distinct::On(distinct)) = &mut select.distinct {
        distinct.splice(..0, terms.iter().cloned());
        let order = [list(&terms)].into_iter();
        let order = order.chain(syntax::order_by(&query)?.iter().map(|it| it.to_string()));
        query.order_by = parse(&format!("SELECT 1 ORDER BY {}", list(order)))?.order_by;
    }
    let Some((skipped, last)) = range else {
        return Ok(query);
    };
    let order = query.order_by.take().map(|it| it.to_string());
    let function = if with_ties { "rank" } else { "row_number" };
    let number = format!(
        "{function}() OVER (PARTITION BY {} {})",
        list(&terms),
        order.unwrap_or_default()
    );
    let mut columns = tree::distinct_names(tree::output_names(&query.body));
    let outputs = name_list(&columns);
    (tree::select_of(&mut query)?.projection).push(SelectItem::ExprWithAlias {
        expr: expression(&number)?,
        alias: quoted("#row"),
    });
    columns.push("#row".into());
    let ranked = tree::derived(syntax::query_of(*query.body), "ranked", &columns);
    parse(&format!(
        "SELECT {outputs} FROM {ranked} WHERE \"#row\" <= {last} AND \"#row\" > {skipped}"
    ))
}

/// How many rows OFFSET skips, and the number of the last that LIMIT keeps. `None` without either.
fn row_range(query: &ast::Query) -> Result<Option<(usize, usize)>, SqlError> {
    let (limit, skipped) = row_limits(query)?;
    let last = limit.map_or(usize::MAX, |limit| limit.saturating_add(skipped));
    Ok((limit.is_some() || skipped > 0).then_some((skipped, last)))
}

/// Drops a LIMIT that keeps the first row, from a query of which no more than that matters.
pub(super) fn drop_idle_limit(query: &mut ast::Query) -> Result<(), SqlError> {
    if matches!(row_range(query)?, None | Some((0, 1..))) {
        (query.order_by, query.limit_clause, query.fetch) = (None, None, None);
    }
    Ok(())
}

/// False only if no row can make an expression within `node` fail. This goes by the text alone, and
/// overlooks a sum that outgrows 38 digits.
pub(super) fn can_fail(node: &impl Visit) -> bool {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let is_column = |it: &Expr| matches!(it, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
    tree::contains(node, |expr| match expr {
        Expr::BinaryOp {
            op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq,
            ..
        }
        | Expr::UnaryOp {
            op: UnaryOperator::Not,
            ..
        }
        | Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::Nested(_)
        | Expr::Tuple(_)
        | Expr::Case { .. }
        | Expr::Between { .. }
        | Expr::InList { .. }
        | Expr::InSubquery { .. }
        | Expr::Exists { .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsDistinctFrom(..)
        | Expr::IsNotDistinctFrom(..) => false,
        Expr::Like { pattern, .. } | Expr::ILike { pattern, .. } => {
            tree::contains(pattern, is_column)
        }
        Expr::Subquery(_) => true,
        _ if tree::is_aggregate(expr) || tree::is_call_of(expr, "coalesce") => false,
        _ => tree::contains(expr, |it| is_column(it) || tree::is_aggregate(it)),
    })
}

fn always() -> Expr {
    Expr::value(ast::Value::Boolean(true))
}

fn empty_query() -> ast::Query {
    syntax::query_of(SetExpr::Values(ast::Values {
        explicit_row: false,
        value_keyword: false,
        rows: Vec::new(),
    }))
}

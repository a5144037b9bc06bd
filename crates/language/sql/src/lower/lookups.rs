//! Looks up a subquery's rows for each row of a join, by making that join wider.
//!
//! The subquery is first [decorrelated](super::correlated): its answers for all outer rows become one
//! relation, with *keys* that say whose each row is. If an outer row is of no use without an answer,
//! that relation is simply joined on its keys. Otherwise it is first *padded*, with a row of NULLs for
//! each key that some outer row has and no answer does. So every outer row finds a partner, the join
//! is an inner one, and the engine balances it and aggregates over it like any other.
//!
//! Only keys are copied from the outer side, however many rows have them.

use sqlparser::ast::{self, BinaryOperator, Expr, SelectItem, TableFactor};

use super::correlated::{Answers, can_fail, drop_idle_limit};
use super::names::MAX_RELATIONS;
use super::tree::{self, Reference, expression, list, name_list};
use super::{Lowering, parse, quoted};
use crate::{SqlError, syntax};

/// The FROM and WHERE of one SELECT, as an inner join that lookups add to.
pub(super) struct Block<'a, 'b> {
    pub lowering: &'a mut Lowering<'b>,
    pub relations: Vec<(String, TableFactor)>,
    /// Some may still have subqueries, or read relations that are yet to be added.
    pub conditions: Vec<Expr>,
    /// What has been put in the place of each expression with a subquery, by its text and its guards.
    pub replaced: Vec<(String, Expr)>,
    /// Every name that is in use occurs in this.
    text: String,
}

/// What a row of the block needs from a lookup, or else is dropped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Nothing. If the subquery has no row, its columns are NULL.
    Nothing,
    /// A row.
    Row,
    /// A row whose columns are not NULL. The caller still tests for that.
    Value,
}

#[derive(Clone, Copy)]
pub(super) struct Lookup<'a> {
    /// What EXPLAIN and errors call it.
    pub name: &'a str,
    pub need: Need,
    /// Whether the subquery must not fail on behalf of a row that never asks for it.
    pub is_lazy: bool,
    /// The answer is read only for rows of which all these are true.
    pub guards: &'a [Expr],
}

impl<'a, 'b> Block<'a, 'b> {
    pub fn new(lowering: &'a mut Lowering<'b>, text: String, conditions: Vec<Expr>) -> Self {
        Self {
            lowering,
            relations: Vec::new(),
            conditions,
            replaced: Vec::new(),
            text,
        }
    }

    pub fn write_into(self, select: &mut ast::Select) -> Result<(), SqlError> {
        let factors = self.relations.into_iter().map(|(_, factor)| factor);
        select.from = factors.map(tree::alone).collect();
        select.selection = tree::all_of(&self.conditions)?;
        Ok(())
    }

    /// A name that no relation has. It depends only on this query, so that the query's copies are
    /// lowered alike, and share their inner views.
    pub fn fresh_name(&mut self, hint: &str) -> String {
        let stem = hint.split(['#', '"']).next().unwrap_or_default();
        let mut names = (1..).map(|number| format!("{stem}#{number}"));
        let name = names.find(|name| !self.text.contains(name));
        self.text.extend(name.as_deref());
        name.unwrap_or_default()
    }

    /// Joins the rows that `query` has for each row of the block. Returns its columns.
    pub fn look_up(&mut self, query: ast::Query, lookup: Lookup) -> Result<Vec<Expr>, SqlError> {
        if tree::is_total(&query) {
            return self.look_up_total(query, lookup);
        }
        let is_exact = lookup.is_lazy && can_fail(&query);
        let mut answers = self.decorrelate(query, is_exact, lookup.guards)?;
        let is_padded = lookup.need == Need::Nothing;
        if is_padded && answers.keys.is_empty() {
            answers = answers.with_constant_key()?;
        }
        self.join(answers, lookup.name, is_padded)
    }

    /// A query that aggregates without GROUP BY has a row even for a key with no input, where its
    /// counts are 0 and not NULL. So only its aggregates are looked up, and the block computes the rest.
    fn look_up_total(
        &mut self,
        mut query: ast::Query,
        lookup: Lookup,
    ) -> Result<Vec<Expr>, SqlError> {
        drop_idle_limit(&mut query)?;
        syntax::refuse([(
            syntax::is_limited(&query) || tree::computes(&query, tree::is_window),
            "OFFSET, LIMIT 0 or a window function in a subquery that aggregates without GROUP BY",
        )])?;
        let outer = tree::references(&query).into_iter().next();
        let name = self.fresh_name(lookup.name);
        let total = Total::take_from(tree::select_of(&mut query)?, &name)?;
        let is_exact = can_fail(&query) || (outer.is_none() && total.can_fail());
        let answers = self.decorrelate(query, lookup.is_lazy && is_exact, lookup.guards)?;
        let always_answers = answers.keys.is_empty();
        let is_needless = lookup.need == Need::Value && total.is_null_without_input;
        let columns = self.join(answers, lookup.name, !always_answers && !is_needless)?;

        let mut values = Vec::new();
        for ((_, aggregate), column) in total.aggregates.iter().zip(columns) {
            let is_decimal_count = crate::syntax::decimal_count(aggregate).is_some();
            values.push(
                match tree::is_call_of(aggregate, "count") || is_decimal_count {
                    true => expression(&format!("coalesce({column}, 0)"))?,
                    false => column,
                },
            );
        }
        let placeholders = Vec::from_iter(total.aggregates.iter().map(|(it, _)| it.clone()));
        // The compiler tests a condition on one relation before the join, so also for keys that no row
        // asks for. One that reads the outer row as well has to wait for it.
        let asked = outer.filter(|_| total.can_fail());
        let asked = asked.map(|outer| format!("{outer} IS NULL OR {outer} IS NOT NULL"));
        let mut finish = |sql: String| {
            let mut expr = expression(&match &asked {
                Some(asked) => format!("CASE WHEN {asked} THEN {sql} END"),
                None => format!("({sql})"),
            })?;
            tree::rename(&mut expr, &placeholders, &values);
            self.lower_value(&mut expr, lookup.guards)?;
            tree::as_term(&expr)
        };
        let outputs = total.outputs.iter().map(|output| match &total.having {
            Some(having) => finish(format!("CASE WHEN {having} THEN {output} END")),
            None => finish(output.to_string()),
        });
        let outputs = outputs.collect::<Result<_, _>>()?;
        if let Some(having) = total.having.filter(|_| lookup.need == Need::Row) {
            let condition = finish(having.to_string())?;
            self.conditions.push(condition);
        }
        Ok(outputs)
    }

    /// Adds the answers to the block, and returns their columns other than the keys.
    fn join(
        &mut self,
        answers: Answers,
        name: &str,
        is_padded: bool,
    ) -> Result<Vec<Expr>, SqlError> {
        if self.relations.len() >= MAX_RELATIONS {
            return Err(SqlError::too_complex());
        }
        let (name, columns) = (self.fresh_name(name), answers.column_names());
        let (outputs, keys) = columns.split_at(columns.len() - answers.keys.len());
        for (key, column) in answers.keys.iter().zip(keys) {
            let equals = match key.rejects_null && !is_padded {
                true => "=",
                false => "IS NOT DISTINCT FROM",
            };
            let (outer, inner) = (&key.outer, Reference::new(&name, column));
            (self.conditions).push(expression(&format!("({outer}) {equals} {inner}"))?);
        }
        let rows = match is_padded {
            true => self.padded(answers, outputs, keys)?,
            false => answers.query,
        };
        let factor = tree::derived(rows, &name, &columns);
        let outputs = outputs.iter().map(|it| Reference::new(&name, it).expr());
        let outputs = outputs.collect();
        self.relations.push((name, factor));
        Ok(outputs)
    }

    /// The answers, and a row of NULLs for each key of the block that has none.
    fn padded(
        &mut self,
        mut answers: Answers,
        outputs: &[String],
        keys: &[String],
    ) -> Result<ast::Query, SqlError> {
        let outer = Vec::from_iter(answers.keys.iter().map(|key| key.outer.clone()));
        let mut domain = self.domain(&outer, answers.has_exact_domain, &[])?;
        let domain = self.stored(&mut domain, "asked", keys)?;
        let answered = self.stored(&mut answers.query, "answered", &[outputs, keys].concat())?;
        let (keys, nulls) = (name_list(keys), list(outputs.iter().map(|_| "NULL")));
        let outputs = name_list(outputs);
        parse(&format!(
            "SELECT {outputs}, {keys} FROM {answered} UNION ALL SELECT {nulls}, {keys} FROM (
                SELECT {keys} FROM (
                    SELECT {keys}, 1 AS \"#matches\" FROM {answered}
                    UNION ALL SELECT {keys}, 0 FROM {domain}
                ) AS keys GROUP BY {keys} HAVING sum(\"#matches\") = 0
            ) AS unmatched"
        ))
    }

    /// An item of FROM that reads the inner view of `query`.
    fn stored(
        &mut self,
        query: &mut ast::Query,
        name: &str,
        columns: &[String],
    ) -> Result<TableFactor, SqlError> {
        self.lowering.query(query)?;
        let view = self.lowering.inner_view(query)?;
        Ok(super::from::table(
            &view.name,
            Some(tree::alias(name, columns)),
        ))
    }

    /// A query for the distinct `values` that the block's rows have, among those that pass `guards`.
    /// Unless it must be exact it may have more, since that often spares it the block's join.
    pub fn domain(
        &self,
        values: &[Expr],
        is_exact: bool,
        guards: &[Expr],
    ) -> Result<ast::Query, SqlError> {
        let read = Vec::from_iter(values.iter().flat_map(tree::references));
        let has_all = |(name, _): &&(String, _)| read.iter().all(|it| it.relation == *name);
        let relations = match self.relations.iter().find(has_all).filter(|_| !is_exact) {
            Some(only) => std::slice::from_ref(only),
            None => &self.relations[..],
        };
        let is_known = |it: &Reference| relations.iter().any(|(name, _)| *name == it.relation);
        let applies =
            |it: &&Expr| !tree::has_subquery(*it) && tree::references(*it).iter().all(is_known);
        let conditions = self.conditions.iter().chain(guards).filter(applies);
        let filter = tree::all_of(&Vec::from_iter(conditions.cloned()))?;
        let names = tree::distinct_names(values.iter().map(syntax::output_name));
        let named = values.iter().zip(&names);
        parse(&format!(
            "SELECT DISTINCT {} FROM {} {}",
            list(named.map(|(value, name)| format!("{value} AS {}", quoted(name)))),
            list(relations.iter().map(|(_, factor)| factor)),
            filter.map(|it| format!("WHERE {it}")).unwrap_or_default()
        ))
    }
}

/// The select list and HAVING of a query that aggregates without GROUP BY.
struct Total {
    /// Each aggregate, after the placeholder that stands for it in the clauses.
    aggregates: Vec<(Reference, Expr)>,
    outputs: Vec<Expr>,
    having: Option<Expr>,
    is_null_without_input: bool,
}

impl Total {
    /// Leaves `select` with just its aggregates. The placeholders are columns of `relation`.
    fn take_from(select: &mut ast::Select, relation: &str) -> Result<Self, SqlError> {
        let mut outputs = Vec::new();
        tree::outermost(&mut select.projection, |output| {
            outputs.push(output.clone());
            Ok(())
        })?;
        let is_null_without_input = outputs.iter().all(is_null_without_input);
        let (mut having, mut aggregates) = (select.having.take(), Vec::new());
        for expr in outputs.iter_mut().chain(&mut having) {
            take_aggregates(expr, relation, &mut aggregates)?;
        }
        if aggregates.is_empty() {
            take_aggregates(&mut expression("count(*)")?, relation, &mut aggregates)?;
        }
        let own = select.from.iter().flat_map(tree::factors);
        let own = Vec::from_iter(own.flat_map(tree::relation_name));
        let mut read = outputs.iter().chain(&having).flat_map(tree::references);
        if let Some(it) = read.find(|it| own.contains(&it.relation)) {
            return Err(SqlError::ungrouped(&format!(
                "{}.{}",
                it.relation, it.column
            )));
        }
        let item = |(_, call): &(_, Expr)| SelectItem::UnnamedExpr(call.clone());
        (select.projection, select.distinct) = (aggregates.iter().map(item).collect(), None);
        Ok(Self {
            aggregates,
            outputs,
            having,
            is_null_without_input,
        })
    }

    fn can_fail(&self) -> bool {
        can_fail(&self.outputs) || can_fail(&self.having)
    }
}

fn take_aggregates(
    expr: &mut Expr,
    relation: &str,
    taken: &mut Vec<(Reference, Expr)>,
) -> Result<(), SqlError> {
    if !tree::is_aggregate(expr) && crate::syntax::decimal_count(expr).is_none() {
        return tree::operands(expr, |operand| take_aggregates(operand, relation, taken));
    }
    let known = taken.iter().position(|(_, call)| call == expr);
    let placeholder = Reference::new(relation, &known.unwrap_or(taken.len()).to_string());
    let call = std::mem::replace(expr, placeholder.expr());
    taken.extend(known.is_none().then_some((placeholder, call)));
    Ok(())
}

/// True only if an output is NULL where its aggregates have no input.
fn is_null_without_input(output: &Expr) -> bool {
    use BinaryOperator::{Divide, Minus, Multiply, Plus};
    match output {
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => is_null_without_input(inner),
        Expr::BinaryOp {
            left,
            op: Plus | Minus | Multiply | Divide,
            right,
        } => is_null_without_input(left) || is_null_without_input(right),
        _ => tree::is_aggregate(output) && !tree::is_call_of(output, "count"),
    }
}

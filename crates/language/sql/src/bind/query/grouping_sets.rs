//! ROLLUP, CUBE, GROUPING SETS and GROUPING(), for reads and for views.
//!
//! The query is rewritten to a UNION ALL with one plain GROUP BY for each set. Each operand lists
//! every key, with NULL for those that its set lacks, and then every aggregate and GROUPING(). The
//! select list, HAVING, windows, DISTINCT and ORDER BY move to a query over that union.

use std::ops::ControlFlow;

use sqlparser::ast::{self, Expr, Ident, SelectItem, SetExpr, VisitMut, VisitorMut};

use super::expressions::positional;
use super::{Block, Planner};
use crate::bind::aggregates::is_aggregate;
use crate::bind::{Binder, Scope};

use crate::{SqlError, position_or_push, syntax, walk};

const MAX_SETS: usize = 64;

/// GROUPING() returns an INT with a bit for each argument.
const MAX_GROUPING_ARGUMENTS: usize = 31;

/// A SELECT and its ORDER BY.
pub(crate) type Ordered = (ast::Select, Vec<ast::OrderByExpr>);

/// Whether `select` has any of the constructs that this module removes.
pub(crate) fn has_grouping_sets(select: &ast::Select, order: &[ast::OrderByExpr]) -> bool {
    let terms = syntax::group_by(select).unwrap_or_default();
    let is_sets = |term: &Expr| {
        matches!(
            term,
            Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_)
        )
    };
    let is_grouping = |expr: &Expr| match called(expr) {
        Some((name, _)) if name == "grouping" => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let found = |term: &ast::OrderByExpr| walk::expressions(term, is_grouping).is_break();
    terms.iter().any(is_sets)
        || !terms.is_empty()
            && (walk::expressions(&select.projection, is_grouping).is_break()
                || walk::expressions(&select.having, is_grouping).is_break()
                || order.iter().any(found))
}

/// Whether `select` is one of the operands that this module makes, which alone have such names.
pub(super) fn is_operand(select: &ast::Select) -> bool {
    let first = select.projection.first();
    matches!(first, Some(SelectItem::ExprWithAlias { alias, .. }) if alias.value == key_name(0))
}

impl Planner<'_> {
    /// The same query without grouping sets.
    pub(super) fn expand_grouping_sets(
        &mut self,
        select: &ast::Select,
        order: &[ast::OrderByExpr],
    ) -> Result<Ordered, SqlError> {
        syntax::refuse_foreign_select_clauses(select)?;
        let (_, scope) = self.in_block(|planner| planner.from(&select.from))?;
        let mut parts = Parts {
            scope: &scope,
            keys: Vec::new(),
            measures: Vec::new(),
            subqueries: 0,
            moved: Vec::new(),
        };
        syntax::refuse([(
            parts.respells_merged_column(select, order),
            "with grouping sets, a FULL JOIN's USING column beside a coalesce of its two sides",
        )])?;
        let outputs = named_outputs(select)?;
        let mut sets = vec![Vec::new()];
        for term in syntax::group_by(select)? {
            let choices = parts.sets(term, &outputs)?;
            check_sets(sets.len() * choices.len())?;
            let extended =
                |set: &Vec<_>| Vec::from_iter(choices.iter().map(|it| [&set[..], it].concat()));
            sets = sets.iter().flat_map(extended).collect();
        }
        // Its output would have to be NULL in some rows, unlike the same constant elsewhere.
        let is_left_out = |at| sets.iter().any(|set| !set.contains(&at));
        let mut keys = parts.keys.iter().enumerate();
        syntax::refuse([(
            keys.any(|(at, (key, _))| matches!(key, Expr::Value(_)) && is_left_out(at)),
            "a constant as a key that only some grouping sets have",
        )])?;
        self.charge(sets.len() * select.to_string().len() / 16)?;

        let (mut outer, mut order) = (select.clone(), order.to_vec());
        outer.projection =
            Vec::from_iter(outputs.iter().cloned().map(|(name, expr)| item(expr, name)));
        outer.selection = outer.having.take();
        parts.lift(&mut outer.projection)?;
        parts.lift(&mut outer.selection)?;
        parts.lift(&mut outer.named_window)?;
        let distinct_on = match &mut outer.distinct {
            Some(ast::Distinct::On(terms)) => &mut terms[..],
            _ => &mut [],
        };
        for term in order.iter_mut().map(|it| &mut it.expr).chain(distinct_on) {
            let name = syntax::bare_name(term);
            if !outputs
                .iter()
                .any(|(output, _)| Some(output) == name.as_ref())
            {
                parts.lift(term)?;
            }
        }
        syntax::refuse([(
            parts.moved.iter().any(|it| self.reads_scope(it, &scope)),
            "a subquery that reads the keys of grouping sets",
        )])?;
        let can_fail = |at: &usize| {
            let key = Binder::new(&scope).scalar(&parts.keys[*at].1);
            crate::Refinement::Guards.is_on() && key.is_ok_and(|it| it.can_fail())
        };
        let fallible =
            Vec::from_iter((0..parts.keys.len()).filter(|at| self.is_for_view && can_fail(at)));
        let operands = sets.iter().map(|set| parts.operand(select, set, &fallible));
        let union = syntax::union_all(operands)?;
        let SetExpr::Select(all) = *syntax::select_all(syntax::query_of(union))?.body else {
            return Err(SqlError::internal("a SELECT is not one"));
        };
        (outer.from, outer.group_by) = (all.from, all.group_by);
        Ok((outer, order))
    }

    /// Whether `subquery` names a column of `scope`. Its errors are left to whoever binds it in earnest.
    fn reads_scope(&mut self, subquery: &ast::Query, scope: &Scope) -> bool {
        let block_of = |scope: &Scope| Block {
            scope: scope.clone(),
            ..Block::default()
        };
        let around = self.enclosing.iter().chain([&self.block]);
        let mut trial = Planner {
            block: block_of(scope),
            enclosing: Vec::from_iter(around.map(|block| block_of(&block.scope))),
            with: self.with.clone(),
            computed: self.computed.clone(),
            next_column: self.next_column,
            depth: self.depth,
            work: self.work,
            is_for_view: self.is_for_view,
            ..Planner::new(self.environment)
        };
        let place = trial.enclosing.len();
        trial.block.scope.references.set(0);
        let _ = trial.query(subquery);
        self.work = trial.work;
        // An error leaves the trial inside the subquery.
        let block = trial.enclosing.get(place).unwrap_or(&trial.block);
        block.scope.references.get() > 0
    }
}

/// What the operands of the union compute.
struct Parts<'a> {
    scope: &'a Scope,
    /// Each as it was first written, after its [canonical](Self::canonical) form.
    keys: Vec<(Expr, Expr)>,
    measures: Vec<Measure>,
    /// How many subqueries enclose the expression that is being visited.
    subqueries: usize,
    /// The subqueries that move to the query over the union, where FROM's names are not in view.
    moved: Vec<ast::Query>,
}

#[derive(PartialEq)]
enum Measure {
    Aggregate(Box<Expr>),
    /// GROUPING() of these keys.
    Grouping(Vec<usize>),
}

impl Parts<'_> {
    /// The sets that one term of GROUP BY stands for, as indexes of keys.
    fn sets(
        &mut self,
        term: &Expr,
        outputs: &[(String, Expr)],
    ) -> Result<Vec<Vec<usize>>, SqlError> {
        let (Expr::Rollup(lists) | Expr::Cube(lists) | Expr::GroupingSets(lists)) = term else {
            return Ok(vec![self.keys_of(term, outputs)?]);
        };
        let mut units = Vec::new();
        for list in lists {
            match (term, nested_sets(list)?) {
                (Expr::GroupingSets(_), Some(nested)) => units.extend(self.sets(&nested, outputs)?),
                _ => units.push(self.keys_of(&Expr::Tuple(list.clone()), outputs)?),
            }
            check_sets(units.len())?;
        }
        Ok(match term {
            Expr::Rollup(_) => Vec::from_iter((0..=units.len()).rev().map(|n| units[..n].concat())),
            Expr::Cube(_) => {
                check_sets(1 << units.len().min(16))?;
                let chosen = |mask: usize| {
                    let indexes = (0..units.len()).filter(|at| mask >> at & 1 == 0);
                    Vec::from_iter(indexes.flat_map(|at| units[at].clone()))
                };
                Vec::from_iter((0..1 << units.len()).map(chosen))
            }
            _ => units,
        })
    }

    /// The keys of a term or of a list of them. A term may name or number an output.
    fn keys_of(&mut self, term: &Expr, outputs: &[(String, Expr)]) -> Result<Vec<usize>, SqlError> {
        let name = syntax::bare_name(term).filter(|name| !self.scope.has_column(name));
        let mut named = outputs.iter().filter(|(it, _)| Some(it) == name.as_ref());
        let key = match (syntax::unnested(term), named.next()) {
            (Expr::Tuple(terms), _) => {
                let keys = terms.iter().map(|term| self.keys_of(term, outputs));
                return Ok(keys.collect::<Result<Vec<_>, _>>()?.concat());
            }
            (_, Some((name, output))) if named.any(|(_, other)| other != output) => {
                let message = format!("GROUP BY \"{name}\" is ambiguous");
                return Err(SqlError::new("42702", message));
            }
            (_, Some((_, output))) => output,
            (Expr::Value(literal), _) if !matches!(literal.value, ast::Value::Placeholder(_)) => {
                let position: usize = (literal.to_string().parse())
                    .map_err(|_| SqlError::syntax("non-integer constant in GROUP BY"))?;
                let message = format!("GROUP BY position {position} is not in select list");
                let output = position.checked_sub(1).and_then(|at| outputs.get(at));
                &output.ok_or_else(|| SqlError::new("42P10", message))?.1
            }
            _ => term,
        };
        let known = self.key(key).unwrap_or_else(|| {
            self.keys.push((self.canonical(key), key.clone()));
            self.keys.len() - 1
        });
        Ok(vec![known])
    }

    fn key(&self, expr: &Expr) -> Option<usize> {
        let canonical = self.canonical(expr);
        let mut keys = self.keys.iter();
        keys.position(|(key, written)| *key == canonical || self.is_respelled(written, expr))
    }

    /// Whether two expressions compute the same from the same columns, as `a::int8` and `CAST(a AS bigint)` do.
    fn is_respelled(&self, one: &Expr, other: &Expr) -> bool {
        let columns = |expr: &Expr| {
            let mut columns = Vec::new();
            let _ = walk::expressions(expr, |part| {
                columns.extend(self.column(part));
                ControlFlow::<()>::Continue(())
            });
            columns
        };
        let (read, bound) = (columns(one), |expr| {
            Binder::new(self.scope).scalar(expr).ok()
        });
        // Binding simplifies, and yet `+a` is another key than `a`.
        let steps = |expr: &Expr| {
            let mut steps = 0;
            let _ = walk::expressions(expr, |part| {
                steps += usize::from(!matches!(part, Expr::Nested(_) | Expr::Cast { .. }));
                ControlFlow::<()>::Continue(())
            });
            steps
        };
        !read.is_empty()
            && read == columns(other)
            && steps(one) == steps(other)
            && bound(one).is_some_and(|it| Some(it) == bound(other))
    }

    /// Whether the query has both a FULL JOIN's merged column and a `coalesce` of its sides. PostgreSQL
    /// takes those for one key in some places, and for two in others.
    fn respells_merged_column(&self, select: &ast::Select, order: &[ast::OrderByExpr]) -> bool {
        let (mut merged, mut coalesced) = (Vec::new(), Vec::new());
        let mut note = |part: &Expr| {
            if let Some((None, name)) = self.column(part) {
                merged.push(name);
            } else if let Some((function, call)) = called(part)
                && function == "coalesce"
                && let Ok([left, right]) = arguments(call).as_deref()
                && let (Some((_, name)), Some((_, other))) = (self.column(left), self.column(right))
                && name == other
            {
                coalesced.push(name);
            }
            ControlFlow::<()>::Continue(())
        };
        let _ = walk::expressions(select, &mut note);
        for term in order {
            let _ = walk::expressions(term, &mut note);
        }
        coalesced.iter().any(|name| merged.contains(name))
    }

    /// The same for expressions that differ only in parentheses, and in how they spell a name.
    fn canonical(&self, expr: &Expr) -> Expr {
        let mut canonical = expr.clone();
        let _ = walk::expressions_mut(&mut canonical, |part| {
            match (self.column(part), &mut *part) {
                (Some(column), _) => *part = Expr::Identifier(Ident::new(format!("{column:?}"))),
                (_, Expr::Nested(inner)) => *part = *inner.clone(),
                (_, Expr::Function(call)) => {
                    call.name = Ident::new(call.name.to_string().to_ascii_lowercase()).into();
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        canonical
    }

    /// The relation and the name of the column of FROM that `expr` names, if it names one. Its value
    /// would not tell it from another column of a subquery that has the same.
    fn column(&self, expr: &Expr) -> Option<(Option<String>, String)> {
        let (relation, name) = match expr {
            Expr::Identifier(name) => (None, syntax::name(name)),
            Expr::CompoundIdentifier(parts) if let [.., relation, name] = &parts[..] => {
                (Some(syntax::name(relation)), syntax::name(name))
            }
            _ => return None,
        };
        let value = self.scope.column(relation.as_deref(), &name).ok()?;
        Some((
            relation.or_else(|| self.scope.owner(&name, &value.expr)),
            name,
        ))
    }

    /// Rewrites a clause to read the union's columns instead of keys and aggregates.
    fn lift(&mut self, clause: &mut impl VisitMut) -> Result<(), SqlError> {
        walk::nodes_mut(clause, self)
            .break_value()
            .map_or(Ok(()), Err)
    }

    /// The name of the union's column that has the value of `expr`, if there is one.
    fn lifted(&mut self, expr: &Expr) -> Result<Option<String>, SqlError> {
        let measure = match called(expr) {
            Some((name, call)) if name == "grouping" => {
                let arguments = arguments(call)?;
                let keys = Option::<Vec<_>>::from_iter(arguments.iter().map(|it| self.key(it)));
                let keys = keys.filter(|keys| (1..=MAX_GROUPING_ARGUMENTS).contains(&keys.len()));
                let message = "arguments to GROUPING must be grouping expressions of the \
                               associated query level";
                Measure::Grouping(keys.ok_or_else(|| SqlError::new("42803", message))?)
            }
            Some((name, _)) if is_aggregate(&name) => Measure::Aggregate(Box::new(expr.clone())),
            _ if syntax::decimal_count(expr).is_some() => {
                Measure::Aggregate(Box::new(expr.clone()))
            }
            _ if matches!(expr, Expr::Value(_)) => return Ok(None),
            _ if let Some(key) = self.key(expr) => return Ok(Some(key_name(key))),
            _ if self.column(expr).is_some() => return Err(SqlError::ungrouped(&expr.to_string())),
            _ => return Ok(None),
        };
        Ok(Some(measure_name(position_or_push(
            &mut self.measures,
            measure,
        ))))
    }

    /// `select`, grouped by one set. It also counts the `fallible` keys that the set lacks, so that a view
    /// which skips a record does so in every set.
    fn operand(&self, select: &ast::Select, set: &[usize], fallible: &[usize]) -> SetExpr {
        let number = |number: usize| Expr::value(ast::Value::Number(number.to_string(), false));
        let keys = (self.keys.iter().enumerate()).map(|(at, (_, key))| match set.contains(&at) {
            true => item(key.clone(), key_name(at)),
            false => item(Expr::value(ast::Value::Null), key_name(at)),
        });
        let measures = self.measures.iter().enumerate().map(|(at, measure)| {
            let mask = |mask, key: &usize| 2 * mask + usize::from(!set.contains(key));
            let value = match measure {
                Measure::Aggregate(call) => *call.clone(),
                Measure::Grouping(keys) => number(keys.iter().fold(0, mask)),
            };
            item(value, measure_name(at))
        });
        let positions = Vec::from_iter(set.iter().map(|key| number(key + 1)));
        // With no key and no aggregate, only HAVING makes the rows one group.
        let always = set
            .is_empty()
            .then(|| Expr::value(ast::Value::Boolean(true)));
        let binary = |left, op, right| Expr::BinaryOp {
            left: Box::new(left),
            op,
            right: Box::new(right),
        };
        let lacking = fallible.iter().filter(|at| !set.contains(at));
        let counted = lacking.map(|at| {
            binary(
                decimal_count(&self.keys[*at].1),
                ast::BinaryOperator::GtEq,
                number(0),
            )
        });
        let having = counted
            .reduce(|left, right| binary(left, ast::BinaryOperator::And, right))
            .or(always);
        let filler = item(number(0), "#none".into());
        let mut projection = Vec::from_iter(keys.chain(measures));
        projection.extend(projection.is_empty().then_some(filler));
        SetExpr::Select(Box::new(ast::Select {
            distinct: None,
            projection,
            group_by: ast::GroupByExpr::Expressions(positions, Vec::new()),
            having,
            named_window: Vec::new(),
            ..select.clone()
        }))
    }
}

impl VisitorMut for Parts<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        if self.subqueries == 0 {
            self.moved.push(query.clone());
        }
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<SqlError> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        if self.subqueries == 0 {
            match self.lifted(expr) {
                Ok(Some(name)) => *expr = Expr::Identifier(Ident::with_quote('"', name)),
                Ok(None) => {}
                Err(error) => return ControlFlow::Break(error),
            }
        }
        ControlFlow::Continue(())
    }
}

/// `count(value)::numeric`, which no join can overflow.
fn decimal_count(value: &Expr) -> Expr {
    let numeric = ast::DataType::Numeric(ast::ExactNumberInfo::None);
    syntax::cast_as(syntax::call("count", &[value]), numeric)
}

fn key_name(index: usize) -> String {
    format!("#key{}", index + 1)
}

fn measure_name(index: usize) -> String {
    format!("#measure{}", index + 1)
}

fn item(expr: Expr, name: String) -> SelectItem {
    let alias = Ident::with_quote('"', name);
    SelectItem::ExprWithAlias { expr, alias }
}

fn named_outputs(select: &ast::Select) -> Result<Vec<(String, Expr)>, SqlError> {
    let named = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) => Ok((syntax::output_name(expr), expr.clone())),
        SelectItem::ExprWithAlias { expr, alias } => Ok((syntax::name(alias), expr.clone())),
        other => Err(SqlError::unsupported(format_args!(
            "{other} with grouping sets"
        ))),
    };
    select.projection.iter().map(named).collect()
}

/// The call that `expr` is, with its function's name, unless that is a window function.
fn called(expr: &Expr) -> Option<(String, &ast::Function)> {
    match expr {
        Expr::Function(call) if call.over.is_none() => {
            Some((syntax::name_in("pg_catalog", &call.name).ok()?, call))
        }
        _ => None,
    }
}

fn arguments(call: &ast::Function) -> Result<Vec<&Expr>, SqlError> {
    match &call.args {
        ast::FunctionArguments::List(list) => positional(&list.args),
        _ => Err(SqlError::unsupported(call)),
    }
}

/// The parser takes a ROLLUP or CUBE inside GROUPING SETS for a call.
fn nested_sets(list: &[Expr]) -> Result<Option<Expr>, SqlError> {
    let (form, call): (fn(_) -> Expr, _) = match list.first().and_then(called) {
        Some((name, call)) if list.len() == 1 && name == "rollup" => (Expr::Rollup, call),
        Some((name, call)) if list.len() == 1 && name == "cube" => (Expr::Cube, call),
        _ => return Ok(None),
    };
    let lists = arguments(call)?.into_iter().map(|it| vec![it.clone()]);
    Ok(Some(form(lists.collect())))
}

fn check_sets(sets: usize) -> Result<(), SqlError> {
    let what = format!("more than {MAX_SETS} grouping sets");
    syntax::refuse([(sets > MAX_SETS, what.as_str())])
}

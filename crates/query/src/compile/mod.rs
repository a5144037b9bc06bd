//! Compiles a SELECT into a [`View`].
//!
//! `from` lists the streams and predicates, `predicates` finds the join among them, and `variables`
//! decides what each record must carry. `ranges` takes the conditions on `now()`. This module does
//! the grouping.

mod from;
mod predicates;
mod ranges;
mod variables;

use sqlparser::ast;

use crate::bind::{
    AggregateCall, Binder, FIRST_AGGREGATE, Named, Scope, output_named, output_numbered,
    without_aggregates,
};
use crate::{Aggregate, Argument, Catalog, Expr, Shape, SqlError, View, position_or_push, syntax};
use from::{Join, Reads, Sources};
use predicates::Predicates;
use variables::Variables;

const MAX_VARIABLES: usize = 64;

/// The view of `query`, with no id, name or text yet. ORDER BY means nothing in a view, and is ignored.
pub(crate) fn compile(catalog: &Catalog, query: &ast::Query) -> Result<View, SqlError> {
    let select = syntax::select(query)?;
    syntax::refuse([(
        syntax::is_limited(query),
        "LIMIT, OFFSET or FETCH in a view",
    )])?;
    let mut join = Join::new(catalog);
    let scope = join.add(select)?;
    let sources = &join.sources;

    let mut binder = Binder::new(&scope, &[]);
    let items = binder.select_list(&select.projection)?;
    let having = select
        .having
        .as_ref()
        .map(|having| binder.condition(having, "HAVING"))
        .transpose()?;
    let (shape, grouped_by) = grouping(select, &scope, &mut binder, &items)?;

    let (timed, predicates): (Vec<_>, _) = join.predicates.into_iter().partition(ranges::reads_now);
    let Predicates {
        filters,
        classes,
        conditions,
    } = Predicates::sort(sources, predicates);
    let mut variables = Variables::new(sources, classes);
    let mut keys = Vec::new();
    let grouped_by = grouped_by
        .into_iter()
        .map(|expr| (position_or_push(&mut keys, variables.key(&expr)), expr))
        .collect();
    let group = Group {
        sources,
        grouped_by,
        keys: keys.len(),
    };
    let mut distinct_keys = Vec::new();
    let aggregates = binder.aggregates().iter().map(|call| {
        let argument = match &call.argument {
            Some(argument) if call.distinct => Argument::Distinct(
                group.keys + position_or_push(&mut distinct_keys, variables.key(argument)),
            ),
            _ => plain_argument(call, sources, &mut variables),
        };
        Aggregate {
            function: call.function,
            argument,
            ty: call.ty,
        }
    });
    let mut aggregates: Vec<_> = aggregates.collect();
    aggregates.extend(variables.failure_carriers());
    keys.extend(distinct_keys);
    let conditions = conditions
        .iter()
        .map(|condition| variables.across(condition))
        .collect();
    let (variables, aliases) = variables.finish(filters);
    check_width(variables.len() + timed.len())?;
    let mut view = View {
        id: 0,
        name: String::new(),
        sql: String::new(),
        variables,
        aliases,
        conditions,
        ranges: Vec::new(),
        keys,
        group_keys: group.keys,
        aggregates,
        having: having.map(|having| group.rewrite(&having)).transpose()?,
        outputs: items
            .iter()
            .map(|item| group.rewrite(&item.expr))
            .collect::<Result<_, _>>()?,
        columns: items.iter().map(Named::column).collect(),
        shape,
    };
    for predicate in &timed {
        ranges::add(&mut view, sources, predicate)?;
    }
    Ok(view)
}

fn check_width(variables: usize) -> Result<(), SqlError> {
    if variables > MAX_VARIABLES {
        return Err(SqlError::unsupported(format_args!(
            "joining, grouping or listing more than {MAX_VARIABLES} values"
        )));
    }
    Ok(())
}

/// The view's shape, and what it groups by, over the wide row.
fn grouping(
    select: &ast::Select,
    scope: &Scope,
    binder: &mut Binder,
    items: &[Named],
) -> Result<(Shape, Vec<Expr>), SqlError> {
    let mut keys = Vec::new();
    for term in syntax::group_by(select)? {
        // Unlike in ORDER BY, an input column wins over an output of the same name.
        let is_input =
            matches!(term, ast::Expr::Identifier(name) if scope.has_column(&syntax::name(name)));
        let named = if is_input {
            None
        } else {
            output_named(term, items)?
        };
        let key = match output_numbered(term, items, "GROUP BY")?.or(named) {
            Some(output) => output.clone(),
            None => binder.scalar(term)?,
        };
        position_or_push(&mut keys, without_aggregates(key, "GROUP BY")?);
    }
    let outputs = || items.iter().map(|item| item.expr.clone());
    let distinct = syntax::is_distinct(select);
    if !keys.is_empty() {
        let rows_differ = keys
            .iter()
            .all(|key| outputs().any(|output| output == *key));
        syntax::refuse([(
            distinct && !rows_differ,
            "SELECT DISTINCT that omits a GROUP BY key",
        )])?;
        Ok((Shape::Grouped, keys))
    } else if !binder.aggregates().is_empty() || select.having.is_some() {
        Ok((Shape::Total, keys))
    } else {
        Ok((
            if distinct { Shape::Grouped } else { Shape::Bag },
            outputs().collect(),
        ))
    }
}

fn plain_argument(call: &AggregateCall, sources: &Sources, variables: &mut Variables) -> Argument {
    let Some(argument) = &call.argument else {
        return Argument::Star;
    };
    match sources.read_by(argument) {
        Reads::Nothing => Argument::Local {
            alias: 0,
            expr: argument.clone(),
        },
        Reads::One(alias) => Argument::Local {
            alias,
            expr: sources.0[alias].localize(argument),
        },
        Reads::Several => Argument::Across(variables.across(argument)),
    }
}

/// The row that HAVING and the outputs see: the group's keys, then its aggregates.
struct Group<'a> {
    sources: &'a Sources,
    /// Each GROUP BY expression, after the index of its key. Joined columns share a key.
    grouped_by: Vec<(usize, Expr)>,
    keys: usize,
}

impl Group<'_> {
    fn rewrite(&self, expr: &Expr) -> Result<Expr, SqlError> {
        if let Some((key, _)) = self.grouped_by.iter().find(|(_, grouped)| grouped == expr) {
            return Ok(Expr::Column(*key, expr.ty()));
        }
        match *expr {
            Expr::Literal(..) => Ok(expr.clone()),
            Expr::Call(operator, ref args, ty) => Ok(Expr::Call(
                operator,
                args.iter()
                    .map(|arg| self.rewrite(arg))
                    .collect::<Result<_, _>>()?,
                ty,
            )),
            Expr::Column(index @ FIRST_AGGREGATE.., ty) => {
                Ok(Expr::Column(index - FIRST_AGGREGATE + self.keys, ty))
            }
            Expr::Column(index, _) => {
                let (source, column) = self.sources.column(index);
                let name = format!("{}.{}", source.name, column.name);
                let message = format!(
                    "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
                );
                Err(SqlError::new("42803", message))
            }
        }
    }
}

/// `name`, with a number after it if it is taken.
fn unique(name: String, is_taken: impl Fn(&str) -> bool) -> String {
    let numbered = (2..).map(|number| format!("{name}_{number}"));
    std::iter::once(name.clone())
        .chain(numbered)
        .find(|name| !is_taken(name))
        .unwrap_or_default()
}

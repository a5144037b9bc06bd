//! Compiles a SELECT into a [`View`].
//!
//! `from` lists the streams and predicates, and `written` binds the other clauses. Then `predicates`
//! finds the join, `variables` decides what each record must carry, and `ranges` takes the conditions
//! on `now()`. This module puts the view together.

mod from;
mod predicates;
mod ranges;
mod ranked;
mod storable;
mod union;
mod variables;
mod written;

use skewproof_hash::Seed;
use sqlparser::ast;

use crate::bind::{AggregateCall, Named};
use crate::grouping::Group;
use crate::{Aggregate, Argument, Catalog, Function, SqlError, View, position_or_push};
use from::{Reads, Sources};
use predicates::Predicates;
pub(crate) use ranked::{RankBound, rank_call};
pub(crate) use storable::at_fixed_scale;
pub(crate) use union::is_derived_operand;
use variables::Variables;
pub(crate) use written::Bound;
pub use written::Written;

const MAX_VARIABLES: usize = 64;

/// The view of `query`, with no id, name or text yet.
pub(crate) fn compile(catalog: &Catalog, query: &ast::Query) -> Result<View, SqlError> {
    compile_bound(Bound::new(catalog, query)?, catalog.seed())
}

fn compile_bound(bound: Bound, seed: Seed) -> Result<View, SqlError> {
    let Bound {
        ref sources,
        predicates,
        timed,
        grouped_by,
        aggregates,
        having,
        items,
        shape,
    } = bound;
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
        column_name: &|index| sources.column_name(index),
        grouped_by,
        keys: keys.len(),
    };
    for row in ranked::rows_to_spread(sources, &aggregates) {
        variables.key(&row);
    }
    let mut distinct_keys = Vec::new();
    let aggregates = aggregates.iter().map(|call| {
        let argument = match &call.argument {
            Some(argument) if call.distinct => {
                let key = variables.key(argument);
                Argument::Distinct(group.keys + position_or_push(&mut distinct_keys, key))
            }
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
    // Naming thousands of variables would take minutes, so they are counted first.
    check_width(variables.count() + timed.len())?;
    let (variables, aliases) = variables.finish(filters);
    let mut view = View {
        seed,
        id: 0,
        name: String::new(),
        sql: String::new(),
        lowered: None,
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
        lifted: Vec::new(),
        semantics: crate::Semantics::V1,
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
        Reads::Several if call.function != Function::Count => {
            Argument::Across(variables.shown(argument))
        }
        Reads::Several => Argument::Across(variables.across(argument)),
    }
}

/// `name`, with a number after it if it is taken.
pub(crate) fn unique(name: String, is_taken: impl Fn(&str) -> bool) -> String {
    let numbered = (2..).map(|number| format!("{name}_{number}"));
    std::iter::once(name.clone())
        .chain(numbered)
        .find(|name| !is_taken(name))
        .unwrap_or_default()
}

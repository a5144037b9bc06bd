//! Compiles a [lowered](crate::lower) SELECT into a [`View`].
//!
//! `storable` gives its keys and aggregates types that can be stored. Then `predicates` finds the join,
//! `variables` decides what each record must carry, and `ranges` takes the conditions on `now()`. This
//! module puts the view together.

mod group;
mod predicates;
mod ranges;
mod sources;
mod storable;
mod tallies;
mod variables;
mod written;

use skewproof_hash::Seed;

use crate::bind::{AggregateCall, Named};
use crate::{
    Aggregate, Argument, Expr, Function, Operator, SqlError, Type, View, position_or_push,
};
use group::Group;
use predicates::Predicates;
pub(crate) use ranges::{is_range, reads_now, time_of_step};
use sources::Reads;
pub(crate) use sources::{Source, Sources};
pub(crate) use storable::at_fixed_scale;
pub(crate) use tallies::{in_form_of, with_keys};
use variables::Variables;
pub(crate) use written::Bound;
pub use written::Written;

const MAX_VARIABLES: usize = 64;

/// The view of a SELECT, with no id, name or text yet.
pub(crate) fn compile(bound: Bound, seed: Seed) -> Result<View, SqlError> {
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
    for row in rows_to_spread(sources, &aggregates) {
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
    let conditions = conditions.iter().map(|it| variables.across(it)).collect();
    // Naming thousands of variables would take minutes, so they are counted first.
    check_width(variables.count() + timed.len())?;
    let (variables, aliases) = variables.finish(filters);
    let mut view = View {
        seed,
        id: 0,
        name: String::new(),
        sql: String::new(),
        lowered: None,
        edition: View::EDITION,
        ordering: None,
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

/// The packed rows whose minimum is kept although they can leave. Routers cannot combine such rows, so
/// each is made a variable, by which a plan can spread a hot group.
fn rows_to_spread<'a>(
    sources: &'a Sources,
    aggregates: &'a [AggregateCall],
) -> impl Iterator<Item = Expr> {
    let is_signed = matches!(&sources.0[..], [only] if only.stream.is_signed);
    let minima = (aggregates.iter()).filter(move |call| is_signed && !call.distinct);
    let is_pack = |node: &Expr| matches!(node, Expr::Call(Operator::Pack, ..));
    let rows = minima.filter_map(|call| call.argument.as_ref());
    let rows = rows.filter(move |row| row.nodes().any(is_pack));
    rows.filter(|row| sources.read_by(row) != Reads::Nothing)
        .take(1)
        // A row that fails must fail its group, as any aggregate's argument does, and not the view.
        .map(|row| Expr::call(Operator::Try, vec![row.clone()], Type::Text))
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

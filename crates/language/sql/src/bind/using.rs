//! Which side of an inner join gives its `USING` column, since equal numbers can print differently.
//!
//! PostgreSQL shows the left, unless only the right needs no cast. Dropping a *declared* precision
//! counts as a cast, and a computed decimal has none. Our types do not tell those two apart, so a
//! column is traced to where it comes from.

use crate::plan::{Environment, Plan, Relation, Source};
use crate::{Expr, Operator, Stream, Type, View};

/// One of the two columns.
#[derive(Clone, Copy)]
pub(crate) struct Side {
    ty: Type,
    has_declared_precision: bool,
}

/// Whether the merged column, of type `ty`, has the right side's value.
pub(crate) fn shows_right(sides: [Side; 2], ty: Type) -> bool {
    sides.map(|side| side.has_declared_precision || side.ty.bare() != ty.bare()) == [true, false]
}

impl Side {
    /// `expr` is over the columns of `streams`, end to end.
    pub fn in_view(names: &dyn Environment, streams: &[&Stream], expr: &Expr) -> Self {
        Self::of(expr, |index| {
            let mut columns = streams
                .iter()
                .flat_map(|it| (0..it.columns.len()).map(move |at| (it, at)));
            (columns.nth(index)).is_some_and(|(stream, at)| stream_declares(names, stream, at))
        })
    }

    /// `expr` is over the rows of `plan`.
    pub fn in_plan(names: &dyn Environment, plan: &Plan, expr: &Expr) -> Self {
        Self::of(expr, |id| {
            plan.nodes().any(|node| match node {
                Plan::Scan {
                    source: Source::View(selection),
                    columns,
                } => {
                    let at = columns.iter().position(|column| *column == id);
                    at.is_some_and(|at| view_declares(names, &selection.view, at))
                }
                Plan::Map { input, columns }
                | Plan::Aggregate {
                    input,
                    keys: columns,
                    ..
                } => columns.iter().any(|(column, expr)| {
                    *column == id && Self::in_plan(names, input, expr).has_declared_precision
                }),
                _ => false,
            })
        })
    }

    fn of(expr: &Expr, column_declares: impl FnOnce(usize) -> bool) -> Self {
        let has_declared_precision = match *expr {
            Expr::Column(index, Type::Decimal { .. }) => column_declares(index),
            Expr::Call(Operator::Cast, _, Type::Decimal { .. }) => true,
            _ => false,
        };
        Self {
            ty: expr.ty(),
            has_declared_precision,
        }
    }
}

fn stream_declares(names: &dyn Environment, stream: &Stream, column: usize) -> bool {
    match stream.view() {
        _ if stream.is_union() => false,
        None => true,
        Some(_) => {
            matches!(names.relation(Some("public"), &stream.name), Ok(Some(Relation::View(view))) if view_declares(names, &view, column))
        }
    }
}

fn view_declares(names: &dyn Environment, view: &View, column: usize) -> bool {
    let key = view.outputs[column]
        .as_column()
        .filter(|key| *key < view.group_keys);
    let variable = key.and_then(|key| view.keys[key].as_column());
    let mut bindings = view
        .aliases
        .iter()
        .flat_map(|alias| alias.bindings.iter().map(move |it| (alias, it)));
    view.table().is_some()
        || bindings
            .find(|(_, (bound, _))| Some(*bound) == variable)
            .is_some_and(|(alias, (_, expr))| {
                Side::of(expr, |at| stream_declares(names, &alias.stream, at))
                    .has_declared_precision
            })
}

//! An aggregate over one view, compiled by the rules of views so that it means what it would in one.
//!
//! A plain read fetches each row's keys and arguments. Whoever runs it then groups those rows.

use sqlparser::ast;

use crate::bind::{Binder, Named};
use crate::grouping::{Group, grouping};
use crate::selection::{filter, limit_and_offset, only_view, order_by};
use crate::{
    Aggregate, Argument, Catalog, Column, Expr, Selection, Shape, SortKey, SqlError, Type, Value,
    position_or_push, syntax,
};

/// `SELECT ... FROM view` with aggregates, GROUP BY or DISTINCT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Gives the keys, and then the other values that are aggregated.
    pub input: Selection,
    /// How many keys there are. With none there is one group, even of no rows.
    pub keys: usize,
    /// What is computed for each group.
    pub measures: Vec<Measure>,
    /// Over the keys followed by the measures, like `order` and `outputs`.
    pub having: Option<Expr>,
    /// Most significant first.
    pub order: Vec<SortKey>,
    /// The most rows to return.
    pub limit: Option<usize>,
    /// Rows to skip first.
    pub offset: usize,
    /// One for each of `columns`.
    pub outputs: Vec<Expr>,
    /// What the reader gets.
    pub columns: Vec<Column>,
}

/// One aggregate of a [`Summary`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Measure {
    /// What is computed.
    pub aggregate: Aggregate,
    /// What it is computed from, over a row of the input.
    pub argument: Expr,
    /// Whether each value counts only once in its group.
    pub distinct: bool,
}

impl Summary {
    /// Compiles `query`. It is `0A000` if that is not an aggregate over one view.
    pub fn require(catalog: &Catalog, query: &ast::Query) -> Result<Self, SqlError> {
        let select = syntax::select(query)?;
        let (view, scope) = only_view(catalog, select)?;
        let mut binder = Binder::new(&scope);
        let items = binder.select_list(&select.projection)?;
        let having = binder.having(select)?;
        let mut order = order_by(&mut binder, query, &items)?;
        let filter = filter(&mut binder, select)?;
        let (shape, mut fetched) = grouping(select, &scope, &mut binder, &items)?;
        syntax::refuse([(shape == Shape::Bag, "a read that groups nothing")])?;

        let group = Group {
            column_name: &|index| scope.columns[index].name.clone(),
            grouped_by: fetched.iter().cloned().enumerate().collect(),
            keys: fetched.len(),
        };
        let measures = binder.aggregates().iter().map(|call| {
            let argument = match &call.argument {
                Some(expr) => Expr::Column(position_or_push(&mut fetched, expr.clone()), expr.ty()),
                None => Expr::Literal(Value::Boolean(true), Type::Boolean),
            };
            let aggregate = Aggregate {
                function: call.function,
                argument: Argument::Across(argument.clone()),
                ty: call.ty,
            };
            Measure {
                aggregate,
                argument,
                distinct: call.distinct,
            }
        });
        let measures = measures.collect();
        for key in &mut order {
            key.expr = group.rewrite(&key.expr)?;
        }
        let (limit, offset) = limit_and_offset(query)?;
        let unnamed = |expr: &Expr| Column {
            name: String::new(),
            ty: expr.ty(),
            nullable: true,
        };
        let outputs = items.iter().map(|item| group.rewrite(&item.expr));
        Ok(Self {
            keys: group.keys,
            measures,
            having: having.map(|having| group.rewrite(&having)).transpose()?,
            order,
            limit,
            offset: offset.unwrap_or(0),
            outputs: outputs.collect::<Result<_, _>>()?,
            columns: items.iter().map(Named::column).collect(),
            input: Selection {
                filter,
                columns: fetched.iter().map(unnamed).collect(),
                outputs: fetched,
                ..Selection::all(view)
            },
        })
    }
}

//! A selection as subscriptions to its view's rows, from which it is sorted, cut and projected.
//!
//! The first rows of a list of keys are among the first rows of each key. So such a selection has one
//! *piece* for each key, and all lists that name a busy key share the work of following it.
//!
//! A piece has NULL for each aggregate that is not needed. A count changes with every record, and a
//! reader of a maximum should not pay for following that.

use std::cmp::Ordering;

use super::describe::describe;
use crate::{
    Column, Comparison, Expr, Operator, Row, Selection, SortKey, SqlError, Value, quote_identifier,
};

/// A longer list of keys is followed as one piece.
const MAX_PIECES: usize = 16;

/// A [`Selection`], divided into what is followed and what is done for each reader.
pub struct KeptSelection<'a> {
    asked: &'a Selection,
    /// Its order, and then the view's keys, by which the cells break ties.
    order: Vec<SortKey>,
    /// Selections with the view's columns. No row is in two of them, and together they have all that is needed.
    pub pieces: Vec<Selection>,
}

impl<'a> KeptSelection<'a> {
    /// `None` if the rest would be costly, or could not break ties as the cells do.
    pub fn of(asked: &'a Selection) -> Option<Self> {
        let view = &asked.view;
        let column_of = |key: usize| {
            let at = (view.outputs.iter()).position(|it| it.as_column() == Some(key))?;
            Some(Expr::Column(at, view.columns[at].ty))
        };
        let keys = Vec::from_iter((0..view.group_keys).filter_map(column_of));
        let is_ordered = !asked.order.is_empty() || asked.limit.is_some() || asked.offset > 0;
        let exprs = (asked.order.iter().map(|key| &key.expr)).chain(&asked.outputs);
        if view.columns.is_empty()
            || !exprs.clone().all(Expr::is_cheap)
            || (is_ordered && keys.len() < view.group_keys)
        {
            return None;
        }
        let is_read = |at| exprs.clone().any(|expr| reads(expr, at));
        let output = |(at, column): (usize, &Column)| match Expr::Column(at, column.ty) {
            shown if keys.contains(&shown) || is_read(at) => shown,
            _ => Expr::Literal(Value::Null, column.ty),
        };
        let unnamed = |column: &Column| Column {
            name: String::new(),
            nullable: true,
            ..*column
        };
        let piece = |filter| Selection {
            view: view.clone(),
            filter,
            order: asked.limit.map_or_else(Vec::new, |_| asked.order.clone()),
            limit: asked.limit.map(|limit| limit.saturating_add(asked.offset)),
            offset: 0,
            outputs: view.columns.iter().enumerate().map(output).collect(),
            columns: view.columns.iter().map(unnamed).collect(),
        };
        let pieces = match asked.filter.as_ref().and_then(|it| by_key(it, &keys)) {
            Some(filters) => filters.into_iter().map(piece).collect(),
            None => vec![piece(asked.filter.clone())],
        };
        let ties = keys.into_iter().map(SortKey::ascending);
        Some(Self {
            asked,
            order: asked.order.iter().cloned().chain(ties).collect(),
            pieces,
        })
    }

    /// One of the pieces as SQL, for people to read.
    pub fn describe(piece: &Selection) -> String {
        let text = |expr| describe(expr, &piece.view.columns);
        let columns = piece.outputs.iter().filter(|it| it.as_column().is_some());
        let list = match Vec::from_iter(columns.map(text)) {
            all if all.len() == piece.outputs.len() => "*".into(),
            some => some.join(", "),
        };
        let mut query = format!("SELECT {list} FROM {}", quote_identifier(&piece.view.name));
        query.extend(piece.filter.iter().map(|it| format!(" WHERE {}", text(it))));
        for (number, key) in piece.order.iter().enumerate() {
            query += if number == 0 { " ORDER BY " } else { ", " };
            query += &text(&key.expr);
            query += match (key.descending, key.nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, true) => " DESC",
                (true, false) => " DESC NULLS LAST",
            };
        }
        query.extend(piece.limit.map(|limit| format!(" LIMIT {limit}")));
        query
    }

    /// The answer, given the rows of all the pieces at one version, end to end.
    pub fn finish(&self, values: &[Value]) -> Result<Vec<Row>, SqlError> {
        let rows = values.chunks_exact(self.asked.view.columns.len().max(1));
        let (width, mut terms) = (
            self.order.len(),
            Vec::with_capacity(self.order.len() * rows.len()),
        );
        for row in rows.clone() {
            for key in &self.order {
                terms.push(key.expr.eval(row)?);
            }
        }
        let mut ranked = Vec::from_iter(rows.enumerate());
        ranked.sort_unstable_by(|a, b| {
            let pairs = terms[a.0 * width..].iter().zip(&terms[b.0 * width..]);
            let mut orders = (self.order.iter().zip(pairs)).map(|(key, (a, b))| key.compare(a, b));
            (orders.find(|order| order.is_ne())).unwrap_or(Ordering::Equal)
        });
        (ranked.into_iter().skip(self.asked.offset))
            .take(self.asked.limit.unwrap_or(usize::MAX))
            .map(|(_, row)| (self.asked.outputs.iter().map(|it| it.eval(row))).collect())
            .collect()
    }
}

fn reads(expr: &Expr, column: usize) -> bool {
    expr.as_column() == Some(column) || expr.args().iter().any(|arg| reads(arg, column))
}

/// `filter` once for each value in its first short list of values for one of `keys`.
fn by_key(filter: &Expr, keys: &[Expr]) -> Option<Vec<Option<Expr>>> {
    let conditions = filter.conjuncts();
    conditions.iter().enumerate().find_map(|(at, condition)| {
        let Expr::Call(Operator::In, args, _) = condition else {
            return None;
        };
        let (key, items) = args.split_first()?;
        let value = |item: &Expr| match item {
            Expr::Literal(value, ty) if *ty == key.ty() => Some(value.clone()),
            _ => None,
        };
        if !keys.contains(key) || items.len() > MAX_PIECES {
            return None;
        }
        let mut values = Option::<Vec<Value>>::from_iter(items.iter().map(value))?;
        values.sort_unstable();
        values.dedup();
        let for_value = |value| {
            let sides = vec![key.clone(), Expr::Literal(value, key.ty())];
            let mut conditions = conditions.to_vec();
            conditions[at] = Expr::test(Operator::Compare(Comparison::Equal), sides);
            Expr::connect(Operator::And, conditions)
        };
        Some(values.into_iter().map(for_value).collect())
    })
}

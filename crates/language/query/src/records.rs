//! Reads of the records that a stream still keeps.
//!
//! Such a read is planned like one of a view that lists every record. That view is in no catalog and has no cells.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Alias, Comparison, Expr, Marks, Operator, Row, Selection, Shape, SortKey, Stream, Value, View,
};

/// What a read wants of a stream's records. Every expression is over the stream's columns.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecordSearch {
    /// The stream.
    pub stream: Arc<Stream>,
    /// Keeps the records for which it is true.
    pub filter: Option<Expr>,
    /// Most significant first.
    pub order: Vec<SortKey>,
    /// A record's row has the keys of `order`, and then these.
    pub outputs: Vec<Expr>,
    /// Only so many rows are wanted, the first in that order.
    pub most: Option<usize>,
}

impl View {
    /// The view that stands for `stream` in a read.
    pub fn of_records(stream: &Arc<Stream>) -> Self {
        Self {
            id: stream.id,
            name: stream.name.clone(),
            aliases: vec![Alias {
                name: stream.name.clone(),
                stream: stream.clone(),
                filter: None,
                bindings: Vec::new(),
            }],
            columns: stream.columns.clone(),
            shape: Shape::Bag,
            sql: String::new(),
            lowered: None,
            edition: View::EDITION,
            seed: Default::default(),
            variables: Vec::new(),
            conditions: Vec::new(),
            ranges: Vec::new(),
            keys: Vec::new(),
            group_keys: 0,
            aggregates: Vec::new(),
            having: None,
            outputs: Vec::new(),
            lifted: Vec::new(),
            ordering: None,
            semantics: Default::default(),
        }
    }

    /// The stream that it stands for, if it is such a view.
    pub fn records(&self) -> Option<&Arc<Stream>> {
        Some(&self.aliases.first()?.stream).filter(|it| it.id == self.id)
    }
}

/// An expression and a constant, if `condition` holds only where the first is at least the second.
fn lower_bound(condition: &Expr) -> Option<(&Expr, &Expr)> {
    use Comparison::*;
    let Expr::Call(operator, args, _) = condition else {
        return None;
    };
    match (operator, &args[..]) {
        (Operator::Compare(Greater | GreaterOrEqual | Equal), [of, bound])
            if bound.is_constant() =>
        {
            Some((of, bound))
        }
        (Operator::Compare(Less | LessOrEqual | Equal), [bound, of]) if bound.is_constant() => {
            Some((of, bound))
        }
        _ => None,
    }
}

impl RecordSearch {
    /// The search for `selection`, if that reads a stream. Its offset is left to the caller.
    pub fn of(selection: &Selection) -> Option<Self> {
        Some(Self {
            stream: selection.view.records()?.clone(),
            filter: selection.filter.clone(),
            order: selection.order.clone(),
            outputs: selection.outputs.clone(),
            most: (selection.limit).map(|it| it.saturating_add(selection.offset)),
        })
    }

    /// The expressions of a record's row.
    pub fn columns(&self) -> impl Iterator<Item = &Expr> {
        self.order.iter().map(|it| &it.expr).chain(&self.outputs)
    }

    /// Sorts some rows, and drops those that are not wanted.
    pub fn keep_first(&self, rows: &mut Vec<Row>) {
        rows.sort_by(|left, right| {
            let mut keys = self.order.iter().zip(left.iter().zip(right));
            let order =
                keys.find_map(|(key, (a, b))| Some(key.compare(a, b)).filter(|it| it.is_ne()));
            order.unwrap_or(Ordering::Equal)
        });
        rows.truncate(self.most.unwrap_or(usize::MAX));
    }

    /// Whether no further record is needed once so many rows have been found.
    pub fn is_met_by(&self, rows: usize) -> bool {
        self.most
            .is_some_and(|most| most == 0 || (self.order.is_empty() && rows >= most))
    }

    fn lower_bounds(&self) -> impl Iterator<Item = (&Expr, &Expr)> {
        (self.filter.iter().flat_map(Expr::conjuncts)).filter_map(lower_bound)
    }

    /// The same search, without the records whose first key puts them after the row `last`.
    #[must_use]
    pub fn up_to(&self, last: &Row) -> Self {
        let Some((key, value)) =
            (self.order.first().zip(last.first())).filter(|it| !it.1.is_null())
        else {
            return self.clone();
        };
        let comparison = match key.descending {
            true => Comparison::GreaterOrEqual,
            false => Comparison::LessOrEqual,
        };
        let sides = vec![
            key.expr.clone(),
            Expr::Literal(value.clone(), key.expr.ty()),
        ];
        let mut ways = vec![Expr::test(Operator::Compare(comparison), sides)];
        if key.nulls_first && !self.lower_bounds().any(|(of, _)| *of == key.expr) {
            ways.push(Expr::test(Operator::IsNull, vec![key.expr.clone()]));
        }
        let conditions = self.filter.iter().flat_map(Expr::conjuncts).cloned();
        let conditions = conditions.chain(Expr::connect(Operator::Or, ways));
        Self {
            filter: Expr::connect(Operator::And, conditions.collect()),
            ..self.clone()
        }
    }

    /// Whether it surely wants no record whose slots are at most `greatest`. A NULL there stands for a column
    /// of which nothing is known.
    pub fn is_above(&self, greatest: &[Value]) -> bool {
        let stream = &self.stream;
        let is_known = match stream.past.marks {
            Marks::IfRetained => stream.retention_micros.is_some(),
            marks => marks == Marks::Complete,
        };
        let slots = (0..stream.columns.len()).map(|at| stream.slot(at));
        // The mark of a double may leave out NaN, which is above every number.
        let mark = |at: usize| (greatest.get(at)).filter(|it| !matches!(it, Value::Double(_)));
        let row = Vec::from_iter(slots.map(|at| mark(at).cloned().unwrap_or_default()));
        let is_below = |(of, bound): (&Expr, &Expr)| {
            let test = Expr::test(
                Operator::Compare(Comparison::Less),
                vec![of.clone(), bound.clone()],
            );
            of.never_falls() && test.eval(&row).is_ok_and(|it| it.is_true())
        };
        is_known && self.lower_bounds().any(is_below)
    }
}

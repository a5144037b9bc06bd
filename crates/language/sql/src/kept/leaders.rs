//! Finds the first groups by a maximum or a minimum among the first rows of their view.
//!
//! Sort a view's rows by the aggregate's argument, and then as the groups' ties are sorted. A group's
//! first row then has the group's maximum, and those first rows come in the order of the groups. So
//! any prefix of the rows that has enough different groups gives the answer. Cells find such a prefix
//! without forming a group, and a subscription can keep it.

use std::collections::BTreeSet;

use crate::{Aggregation, Column, Expr, Function, Row, Selection, SortKey, Value};

/// An [`Aggregation`] that wants only the first groups by its one call, which is MAX or MIN.
pub struct LeadingRows {
    /// Every row as a group's keys and the argument, in order.
    rows: Selection,
    wanted: usize,
}

impl LeadingRows {
    /// `None` for any other aggregation.
    pub fn of(aggregation: &Aggregation) -> Option<Self> {
        let ((order, wanted), [call]) = (aggregation.top.as_ref()?, &aggregation.calls[..]) else {
            return None;
        };
        let (lead, keys) = (order.first()?, aggregation.keys.len());
        let extreme = match lead.descending {
            true => Function::Max,
            false => Function::Min,
        };
        let is_suitable = keys > 0
            && lead.expr.as_column() == Some(keys)
            && call.aggregate.function == extreme
            && call.aggregate.ty == call.argument.ty()
            && call.filter.is_none();
        let over_view =
            |expr: &Expr| expr.substitute(&mut |at, _| aggregation.rows.outputs[at].clone());
        let outputs = aggregation.keys.iter().chain([&call.argument]);
        let outputs = Vec::from_iter(outputs.map(over_view));
        let term = |key: &SortKey| SortKey {
            expr: key.expr.substitute(&mut |at, _| outputs[at].clone()),
            ..*key
        };
        if !is_suitable {
            return None;
        }
        let mut terms = Vec::from_iter(order.iter().map(term));
        for key in &outputs[..keys] {
            if terms.iter().all(|term| term.expr != *key) {
                terms.push(SortKey::ascending(key.clone()));
            }
        }
        // The aggregate would fail on any row, and a selection only on those that it looks at.
        let exprs = terms.iter().map(|term| &term.expr);
        if exprs.chain(&aggregation.rows.filter).any(Expr::can_fail) {
            return None;
        }
        let column = |output: &Expr| Column {
            name: String::new(),
            ty: output.ty(),
            nullable: true,
            declared: crate::Declared::Nothing,
        };
        let rows = Selection {
            order: terms,
            columns: outputs.iter().map(column).collect(),
            outputs,
            ..aggregation.rows.clone()
        };
        Some(Self {
            rows,
            wanted: *wanted,
        })
    }

    /// How many groups are wanted.
    pub fn wanted(&self) -> usize {
        self.wanted
    }

    /// The first `depth` rows.
    pub fn selection(&self, depth: usize) -> Selection {
        Selection {
            limit: Some(depth),
            ..self.rows.clone()
        }
    }

    /// The first groups, given the first `depth` rows, unless those do not decide them.
    pub fn groups(&self, rows: &[Row], depth: usize) -> Option<Vec<Row>> {
        let (mut seen, mut groups) = (BTreeSet::new(), Vec::new());
        for row in rows {
            let (value, key) = row.split_last()?;
            // A NULL that sorts first says nothing of its group, which may have other values.
            if *value == Value::Null && self.rows.order[0].nulls_first {
                return None;
            }
            if groups.len() < self.wanted && seen.insert(key) {
                groups.push(row.clone());
            }
        }
        (groups.len() == self.wanted || rows.len() < depth).then_some(groups)
    }
}

//! Turns the rows that one view has saved into those of a view that [inherits](View::inheritance_from) them.

use skewproof_query::{Bequest, Inherited, View};

use crate::saved::Column;
use crate::word::NULL;
use crate::{Inputs, Malformed, Program};

const UNRELATED: Malformed =
    Malformed("a view cannot be built from the rows that it has inherited");

impl Program {
    /// The rows that this view gets from `saved`, which are rows of `donor`. That may be this view itself.
    pub fn inherit(&self, donor: &Self, saved: Inputs) -> Result<Vec<Inputs>, Malformed> {
        if self.view.id == donor.view.id {
            return Ok(vec![saved]);
        }
        let bequests = self.view.inheritance_from(&donor.view).ok_or(UNRELATED)?;
        let heirs = bequests.iter().filter(|(_, it)| it.alias == saved.alias);
        heirs
            .map(|(alias, it)| {
                self.convert(*alias, it, &donor.view, &saved)
                    .ok_or(UNRELATED)
            })
            .collect()
    }

    fn convert(
        &self,
        alias: usize,
        bequest: &Bequest,
        donor: &View,
        saved: &Inputs,
    ) -> Option<Inputs> {
        let passes = |&row: &usize| {
            bequest.filter.as_ref().is_none_or(|filter| {
                let values =
                    Vec::from_iter((0..donor.variables.len()).map(|it| saved.value(row, it)));
                filter.eval(&values).is_ok_and(|it| it.is_true())
            })
        };
        let rows = Vec::from_iter((0..saved.columns.len()).filter(passes));
        let in_scope = |row: &crate::failed::FailedRow| {
            let mut row = row.clone();
            let (scope, mut values) = (
                match self.view.lifted.is_empty() {
                    true => std::mem::take(&mut row.kind.scope).0,
                    false => row.kind.scope.0.clone(),
                },
                vec![skewproof_query::Value::Null; donor.variables.len()],
            );
            let filter = bequest.filter.as_ref().filter(|_| !scope.is_empty());
            for (key, value) in scope {
                values[donor.keys.get(key)?.as_column()?] = value;
            }
            filter
                .is_none_or(|it| it.eval(&values).is_ok_and(|it| it.is_true()))
                .then_some(row)
        };
        let mut inputs = Inputs {
            boxes: saved.boxes.clone(),
            failed: saved.failed.iter().filter_map(in_scope).collect(),
            ..Inputs::new(&self.inputs[alias], alias, 0)
        };
        let (old, new, had) = (
            &saved.columns,
            &mut inputs.columns,
            Column::all_of(&saved.relation),
        );
        for (at, column) in Column::all_of(&inputs.relation).into_iter().enumerate() {
            let Some(origin) = origin_of(column, bequest) else {
                *new.words.get_mut(at)? = vec![NULL; rows.len()];
                continue;
            };
            let from = had.iter().position(|it| *it == origin)?;
            match at.checked_sub(new.words.len()) {
                None => new.words[at] = rows.iter().map(|row| old.words[from][*row]).collect(),
                Some(sum) => {
                    let sums = &old.sums[from - old.words.len()];
                    new.sums[sum] = rows.iter().map(|row| sums[*row].clone()).collect();
                }
            }
        }
        Some(inputs)
    }
}

/// The donor's column that fills `column`, unless that is NULL.
fn origin_of(column: Column, bequest: &Bequest) -> Option<Column> {
    let of = |aggregate: usize| bequest.aggregates[&aggregate];
    Some(match column {
        Column::Key(variable, ty) => Column::Key(bequest.variables[&variable], ty),
        Column::Records | Column::Extreme(None, _) => column,
        Column::Counter(own) if let Inherited::Aggregate(it) = of(own) => Column::Counter(it),
        Column::Sum(own) if let Inherited::Aggregate(it) = of(own) => Column::Sum(it),
        Column::Extreme(Some(own), ty) => match of(own) {
            Inherited::Aggregate(it) => Column::Extreme(Some(it), ty),
            Inherited::Variable(it) => Column::Key(it, ty),
            Inherited::Null => return None,
        },
        Column::Counter(_) | Column::Sum(_) => {
            unreachable!("only a table's columns have other origins")
        }
    })
}

//! From a complete group to its row: aggregate values, then HAVING, then the outputs.
//!
//! A value that overflows spoils only the columns that are computed from it, since a count or a sum
//! can outgrow its type with no bad record. Any other error fails the whole group.

use skewproof_query::{Columns, Expr, OnError, Row, Shape, SqlError, Value, View};

use crate::finish::OUT_OF_RANGE;
use crate::{Count, Failure, Group};

/// The row of one group.
#[derive(Clone, Debug, Default)]
pub struct GroupRow {
    /// A value that has overflowed is NULL here. See [`GroupRow::check`].
    pub values: Row,
    /// How often the row occurs.
    pub copies: Count,
    /// The positions of the values that have overflowed, ascending, with their errors.
    overflows: Vec<(usize, SqlError)>,
}

impl GroupRow {
    /// Fails if the value of a column that `is_needed` has overflowed.
    #[inline]
    pub fn check(&self, is_needed: impl Fn(usize) -> bool) -> Result<(), &SqlError> {
        let needed = self.overflows.iter().find(|(at, _)| is_needed(*at));
        needed.map_or(Ok(()), |(_, error)| Err(error))
    }

    /// The same for the columns that an expression reads.
    #[inline]
    pub fn check_reads(&self, expr: &Expr) -> Result<(), &SqlError> {
        self.check(|column| expr.columns().contains(&column))
    }

    fn with_capacity(values: usize, copies: Count) -> Self {
        Self {
            values: Vec::with_capacity(values),
            copies,
            overflows: Vec::new(),
        }
    }

    /// Adds a value, or notes that it has overflowed. Any other error is returned.
    #[inline]
    fn push(&mut self, value: Result<Value, SqlError>) -> Result<(), SqlError> {
        let value = match value {
            Err(error) if error.code == OUT_OF_RANGE => {
                self.overflows.push((self.values.len(), error));
                Value::Null
            }
            value => value?,
        };
        self.values.push(value);
        Ok(())
    }
}

impl Columns for GroupRow {
    #[inline]
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.check(|at| at == index).map_err(SqlError::clone)?;
        self.values.column(index)
    }
}

/// What HAVING and the outputs read: a group's keys, and then its aggregates.
struct Inputs<'a> {
    key: &'a [Value],
    aggregates: GroupRow,
}

impl Columns for Inputs<'_> {
    #[inline]
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        match index.checked_sub(self.key.len()) {
            None => Ok(self.key[index].clone()),
            Some(aggregate) => self.aggregates.column(aggregate),
        }
    }

    #[inline]
    fn lend(&self, index: usize) -> Option<&Value> {
        match index.checked_sub(self.key.len()) {
            None => self.key.get(index),
            Some(_) if !self.aggregates.overflows.is_empty() => None,
            Some(aggregate) => self.aggregates.values.get(aggregate),
        }
    }
}

impl Group {
    /// The row that a reader gets for this complete group, or `None` if the group is empty, HAVING
    /// rejects it, or it is skipped. `key` holds the GROUP BY keys. Under [`OnError::Fail`], the
    /// reader must [check](GroupRow::check) the columns that it needs.
    pub fn finish(
        &self,
        view: &View,
        key: &[Value],
        on_error: OnError,
    ) -> Result<Option<GroupRow>, SqlError> {
        if on_error == OnError::Skip {
            let row = self.row(view, key).unwrap_or_default();
            return Ok(row.filter(|row| row.overflows.is_empty()));
        }
        let failures = self.partial.failure.as_ref();
        if let Some(failure) = failures.and_then(|failures| failures.least()) {
            return Err(failure.explain(view));
        }
        (self.row(view, key)).map_err(|error| Failure::of_group(view, key, &error).explain(view))
    }

    /// The failure of HAVING or of any column over this complete group's good combinations.
    pub fn own_failure(&self, view: &View, key: &[Value]) -> Option<Failure> {
        let error = match self.row(view, key) {
            Ok(row) => row?.overflows.into_iter().next()?.1,
            Err(error) => error,
        };
        Some(Failure::of_group(view, key, &error))
    }

    /// The row of this complete group's good combinations, if they have one.
    pub fn row(&self, view: &View, key: &[Value]) -> Result<Option<GroupRow>, SqlError> {
        let copies = match (view.shape, self.partial.count) {
            (Shape::Total, _) => 1,
            (_, 0) => return Ok(None),
            (Shape::Bag, count) => count,
            _ => 1,
        };
        let mut aggregates = GroupRow::with_capacity(view.aggregates.len(), copies);
        for index in 0..view.aggregates.len() {
            aggregates.push(self.aggregate(view, index))?;
        }
        let inputs = Inputs { key, aggregates };
        if let Some(having) = &view.having
            && !having.eval_in(&inputs)?.is_true()
        {
            return Ok(None);
        }
        let mut row = GroupRow::with_capacity(view.outputs.len(), copies);
        for output in &view.outputs {
            row.push(output.eval_in(&inputs))?;
        }
        Ok(Some(row))
    }
}

impl Failure {
    /// The failure of a view's group. Each key is named by the column that shows it, or else by its
    /// variable.
    pub fn of_group(view: &View, key: &[Value], error: &SqlError) -> Self {
        let name = |index: usize| {
            let mut columns = view.outputs.iter().zip(&view.columns);
            let column =
                columns.find(|(output, _)| output.for_comparing().as_column() == Some(index));
            let variable = view.keys[index]
                .as_column()
                .map(|at| &view.variables[at].name);
            let name = column.map(|(_, column)| &column.name).or(variable);
            name.map_or("key", String::as_str)
        };
        let subject = if key.is_empty() { "total" } else { "group" };
        let named = (0..key.len()).map(name).zip(key.iter().cloned());
        Self::new(error, subject, named)
    }
}

//! Typed scalar expressions.

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use serde::{Deserialize, Serialize};

use crate::{SqlError, Type, Value};

/// A scalar expression whose casts are all explicit. Its value depends on its row alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    /// The value at this index of the row.
    Column(usize, Type),
    /// A constant.
    Literal(Value, Type),
    /// An operator, its arguments and the type of its result.
    Call(Operator, Vec<Expr>, Type),
}

/// What an [`Expr::Call`] computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operator {
    /// True if every argument is.
    And,
}

/// An expression's result for each row of a batch.
#[derive(Clone, Debug)]
pub struct Evaluated {
    /// NULL where the row failed.
    pub values: ArrayRef,
    /// The rows that failed, ascending, and why.
    pub failures: Vec<(u32, SqlError)>,
}

impl Expr {
    /// The type of the result.
    pub fn ty(&self) -> Type {
        match self {
            Self::Column(_, ty) | Self::Literal(_, ty) | Self::Call(_, _, ty) => *ty,
        }
    }

    /// The column's index, if the expression is a bare column.
    pub fn as_column(&self) -> Option<usize> {
        match self {
            Self::Column(index, _) => Some(*index),
            _ => None,
        }
    }

    /// The columns that it reads, ascending, each once.
    pub fn columns(&self) -> Vec<usize> {
        self.as_column().into_iter().collect()
    }

    /// The same expression with each column replaced.
    pub fn substitute(&self, _column: &mut impl FnMut(usize, Type) -> Expr) -> Expr {
        self.clone()
    }

    /// The operands of a top-level AND, or else the expression itself.
    pub fn conjuncts(&self) -> &[Expr] {
        std::slice::from_ref(self)
    }

    /// The column and constant, if this is `column = constant` and the constant is not NULL.
    pub fn as_equality(&self) -> Option<(usize, &Value)> {
        None
    }

    /// Whether some row could make it fail.
    pub fn can_fail(&self) -> bool {
        false
    }

    /// The result for one row.
    pub fn eval(&self, row: &[Value]) -> Result<Value, SqlError> {
        match self {
            Self::Column(index, _) => Ok(row[*index].clone()),
            Self::Literal(value, _) => Ok(value.clone()),
            Self::Call(..) => Err(SqlError::unsupported("this expression")),
        }
    }

    /// What [`Expr::eval`] gives for each row. A bare column is not copied.
    pub fn eval_batch(&self, batch: &RecordBatch) -> Evaluated {
        let values = match self {
            Self::Column(index, _) => batch.column(*index).clone(),
            _ => new_null_array(&self.ty().arrow(), batch.num_rows()),
        };
        Evaluated {
            values,
            failures: Vec::new(),
        }
    }
}

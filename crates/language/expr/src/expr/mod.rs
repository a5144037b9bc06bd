//! Typed scalar expressions.
//!
//! `eval` defines what an expression means, a row at a time. `batch` must give the same values and
//! the same failures, only faster. The binder bounds an expression's depth, so recursion is safe.

mod batch;
mod batch_numbers;
mod batch_text;
mod batch_time;
mod cast;
mod cost;
mod eval;
mod format;
mod inexact;
mod interpolate;
mod json;
mod json_functions;
mod list;
mod long_calls;
mod math;
mod membership;
mod monotone;
mod number;
mod operator;
mod pack;
mod pattern;
mod quote;
mod regression;
mod session_zone;
mod sort_key;
mod statistics;
mod stepwise;
mod string;
mod time;
mod unit;
mod zero_signs;
mod zone;
mod zoned;

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

pub use batch::{BatchEvaluator, Evaluated};
pub use cast::is_lossless;
pub(crate) use cost::begin_statement;
pub use cost::contain_definition;
pub use cost::{Metered, spend};
pub use eval::Columns;
pub use json::parse as parse_json;
pub use json_functions::{JsonFunction, Shown, Spelled};
pub use list::ArrayFunction;
pub use math::MathFunction;
pub use number::Arithmetic;
pub use operator::{Comparison, Operator};
pub use pack::{direction, leading_fields};
pub use quote::KEYWORDS;
pub use quote::quote_identifier;
pub use regression::Regression;
pub use session_zone::SessionZone;
pub use sort_key::KEY_END;
pub use statistics::HALF_DIGITS;
pub use statistics::{Statistic, Variance};
pub use string::TextFunction;
pub use time::TimeFunction;
pub(crate) use time::{checked_date, checked_micros};
pub use unit::A_MONDAY;
pub use unit::TimeUnit;
pub use zone::Zone;
pub use zoned::{ZoneUses, Zoned};

use crate::{SqlError, Type, Value};

/// A scalar expression whose casts are all explicit. Its value depends on its row alone.
///
/// Two expressions are equal only if either can stand for the other. So their constants must be
/// [identical](Value::is_identical): adding a month is not adding 30 days, though the two compare equal.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub enum Expr {
    /// The value at this index of the row.
    Column(usize, Type),
    /// A constant.
    Literal(Value, Type),
    /// An operator, its arguments and the type of its result.
    Call(Operator, Vec<Expr>, Type),
}

impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        self.ty() == other.ty()
            && match (self, other) {
                (Self::Column(a, _), Self::Column(b, _)) => a == b,
                (Self::Literal(a, _), Self::Literal(b, _)) => a.is_identical(b),
                (Self::Call(a, of_a, _), Self::Call(b, of_b, _)) => a == b && of_a == of_b,
                _ => false,
            }
    }
}

impl Hash for Expr {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (std::mem::discriminant(self), self.ty()).hash(state);
        match self {
            Self::Column(index, _) => index.hash(state),
            Self::Literal(value, _) => value.hash(state),
            Self::Call(operator, args, _) => (operator, args).hash(state),
        }
    }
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
        let mut columns: Vec<_> = self.nodes().filter_map(Self::as_column).collect();
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// The same expression with each column replaced.
    pub fn substitute(&self, column: &mut impl FnMut(usize, Type) -> Expr) -> Expr {
        match self {
            Self::Column(index, ty) => column(*index, *ty),
            Self::Literal(..) => self.clone(),
            Self::Call(operator, args, ty) => Self::Call(
                *operator,
                args.iter().map(|arg| arg.substitute(column)).collect(),
                *ty,
            ),
        }
    }

    /// The operands of a top-level AND, or else the expression itself.
    pub fn conjuncts(&self) -> &[Expr] {
        match self {
            Self::Call(Operator::And, args, _) => args,
            _ => std::slice::from_ref(self),
        }
    }

    /// The column and constant, if this is `column = constant` for a constant of the column's type
    /// that is not NULL.
    pub fn as_equality(&self) -> Option<(usize, &Value)> {
        let Self::Call(Operator::Compare(Comparison::Equal), args, _) = self else {
            return None;
        };
        match args.as_slice() {
            [Self::Column(index, ty), Self::Literal(value, other)]
            | [Self::Literal(value, other), Self::Column(index, ty)] => {
                (ty == other && !value.is_null()).then_some((*index, value))
            }
            _ => None,
        }
    }

    /// The two sides, if this is an equality.
    pub fn equated(&self) -> Option<(&Self, &Self)> {
        match self {
            Self::Call(Operator::Compare(Comparison::Equal), args, _) => {
                args.first().zip(args.last())
            }
            _ => None,
        }
    }

    /// False only if no row can make it fail.
    pub fn can_fail(&self) -> bool {
        match self {
            Self::Call(Operator::Try, ..) | Self::Column(..) | Self::Literal(..) => false,
            Self::Call(operator, args, ty) => {
                operator.can_fail(args, *ty) || args.iter().any(Self::can_fail)
            }
        }
    }

    /// A call, folded to a literal if it is constant. A constant that fails stays a call, since
    /// it may sit in a branch that is never taken.
    pub fn call(operator: Operator, args: Vec<Expr>, ty: Type) -> Self {
        let call = zoned::call(operator, args, ty);
        match call.is_constant().then(|| call.eval_constant()) {
            Some(Ok(value)) => Self::Literal(value, ty),
            _ => call,
        }
    }

    /// A call whose result is a boolean.
    pub fn test(operator: Operator, args: Vec<Expr>) -> Self {
        Self::call(operator, args, Type::Boolean)
    }

    /// Its NOT if `negated` is set, and otherwise itself.
    pub fn negated_if(self, negated: bool) -> Self {
        match negated {
            true => Self::test(Operator::Not, vec![self]),
            false => self,
        }
    }

    /// The AND or OR of `args`; `None` if there are none.
    pub fn connect(connective: Operator, mut args: Vec<Expr>) -> Option<Self> {
        if args.len() > 1 {
            Some(Self::test(connective, args))
        } else {
            args.pop()
        }
    }

    /// The operands of a nest of ANDs, or of ORs, from left to right.
    pub fn flatten(self, connective: Operator) -> Vec<Expr> {
        match self {
            Self::Call(operator, args, _) if operator == connective => args
                .into_iter()
                .flat_map(|arg| arg.flatten(connective))
                .collect(),
            other => vec![other],
        }
    }

    /// Converts to `ty`. The caller has checked that such a cast exists.
    pub fn cast(self, ty: Type) -> Self {
        match self {
            _ if self.ty() == ty => self,
            // In UTC, giving a timestamp a zone or taking it away loses nothing.
            Self::Call(Operator::Cast, ref args, from)
                if let [inner] = &args[..]
                    && inner.ty() == ty
                    && from.is_timestamp()
                    && ty.is_timestamp()
                    && SessionZone::of_binding().is_utc() =>
            {
                inner.clone()
            }
            _ => Self::call(Operator::Cast, vec![self], ty),
        }
    }

    /// Its number, if it is a [slot](Operator::Slot).
    pub fn as_slot(&self) -> Option<usize> {
        match self {
            Self::Call(Operator::Slot(number), ..) => Some((*number).into()),
            _ => None,
        }
    }

    /// Whether it reads no column and no slot.
    pub fn is_constant(&self) -> bool {
        self.as_column().or(self.as_slot()).is_none() && self.args().iter().all(Self::is_constant)
    }

    /// Reports a constant part that fails on every row, as PostgreSQL does when it plans.
    pub fn check_constants(&self) -> Result<(), SqlError> {
        match self {
            _ if self.is_constant() => self.eval_constant().map(drop),
            Self::Call(Operator::Case | Operator::Coalesce | Operator::Or, ..) => Ok(()),
            _ => self.args().iter().try_for_each(Self::check_constants),
        }
    }

    /// The arguments, if it is a call.
    pub fn args(&self) -> &[Expr] {
        match self {
            Self::Call(_, args, _) => args,
            _ => &[],
        }
    }

    /// The expression and everything under it.
    pub fn nodes(&self) -> impl Iterator<Item = &Expr> {
        let mut pending = vec![self];
        std::iter::from_fn(move || pending.pop().inspect(|node| pending.extend(node.args())))
    }

    /// The number of nodes on its longest path.
    pub fn depth(&self) -> usize {
        1 + self.args().iter().map(Self::depth).max().unwrap_or(0)
    }
}

/// The binder never builds such a call, but an expression can also arrive as bytes.
fn ill_typed() -> SqlError {
    SqlError::internal("an operator was given arguments of the wrong types")
}

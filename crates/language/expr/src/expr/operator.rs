//! The operators of expressions, and which of them can fail.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::{
    Arithmetic, ArrayFunction, Expr, JsonFunction, MathFunction, Statistic, TextFunction,
    TimeFunction, cast,
};
use crate::{MAX_PRECISION, Type, Value};

/// What an [`Expr::Call`] computes. A NULL argument gives NULL unless the variant says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operator {
    /// Three-valued AND of any number of arguments. It stops at the first false.
    And,
    /// Three-valued OR of any number of arguments. It stops at the first true.
    Or,
    /// The opposite of a boolean.
    Not,
    /// Never NULL.
    IsNull,
    /// Inequality under which NULL is a value. Never NULL.
    IsDistinctFrom,
    /// Pairs of condition and result, then the result for when none holds.
    Case,
    /// The first argument that is not NULL.
    Coalesce,
    /// The largest argument, ignoring NULLs.
    Greatest,
    /// The smallest argument, ignoring NULLs.
    Least,
    /// Whether the first argument equals one of the others, in three-valued logic.
    In,
    /// Compares two values of one type, or two decimals of any scales.
    Compare(Comparison),
    /// Combines two numbers of one type, or two decimals of any scales.
    Arithmetic(Arithmetic),
    /// Its argument, or NULL where that fails.
    Try,
    /// Converts to the call's type.
    Cast,
    /// A function of numbers.
    Math(MathFunction),
    /// A function of text.
    Text(TextFunction),
    /// A function of dates and timestamps.
    Time(TimeFunction),
    /// A function of arrays.
    Array(ArrayFunction),
    /// A text that stands for a decimal, an interval or an array, and for all those equal to it.
    SortKey,
    /// A text that sorts as a row of stored values does. The first argument has a letter for the
    /// direction of each of the others. Never NULL.
    Pack,
    /// The value at an index of a packed row.
    Unpack,
    /// A part of a statistical aggregate.
    Statistic(Statistic),
    /// The array of one text field of some packed rows, which are end to end. The other arguments are
    /// the field's index, and how many fields a row has.
    UnpackEach,
    /// The array of the values of `generate_series(start, end, step)`.
    Series,
    /// A function of JSONB.
    Json(JsonFunction),
    /// A member of a JSONB object or array, as JSONB or as TEXT.
    JsonMember,
    /// True, unless its argument says that a scalar subquery has several rows, which is an error.
    OneRow,
    /// A cast or a function, in a time zone other than UTC.
    Zoned(super::Zoned),
    /// A BIGINT with a bit for each argument, lowest first, that is set if it is -0. Never NULL.
    NegativeZeros,
    /// Its first argument, but a zero is -0 exactly if the two others have a bit in common.
    SignedZero,
    /// The place of a statement's constant with this number, in a plan that serves any value of it. It has
    /// no arguments, is never folded, and must be filled before the plan runs.
    Slot(u16),
}

/// How two values are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    /// `=`
    Equal,
    /// `<>`
    NotEqual,
    /// `<`
    Less,
    /// `<=`
    LessOrEqual,
    /// `>`
    Greater,
    /// `>=`
    GreaterOrEqual,
}

impl Comparison {
    /// The comparison that means the same with its sides exchanged.
    pub fn mirrored(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            same => same,
        }
    }

    /// Whether the comparison is true of two values in this order.
    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Self::Equal => order.is_eq(),
            Self::NotEqual => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::LessOrEqual => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::GreaterOrEqual => order.is_ge(),
        }
    }
}

impl Operator {
    /// Whether the operator itself might fail on some values of `args`.
    pub fn can_fail(self, args: &[Expr], ty: Type) -> bool {
        match self {
            Self::Cast => args.iter().any(|arg| cast::can_fail(arg.ty(), ty)),
            Self::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder) => {
                !matches!(args, [_, Expr::Literal(Value::Int(1..), _)])
            }
            // The result's precision has room for any operands, until it reaches the cap.
            Self::Arithmetic(_) => {
                !matches!(ty, Type::Decimal { precision, .. } if precision < MAX_PRECISION)
            }
            Self::Text(function) => function.can_fail(args),
            Self::Math(MathFunction::Scale) => false,
            Self::Json(function) => function.can_fail(),
            Self::OneRow
            | Self::Series
            | Self::Math(_)
            | Self::Statistic(Statistic::Variance(_) | Statistic::Regression(_))
            | Self::Time(_)
            | Self::Zoned(_)
            | Self::Array(
                ArrayFunction::ToText
                | ArrayFunction::FromText
                | ArrayFunction::NameParts
                | ArrayFunction::Concat,
            ) => true,
            _ => false,
        }
    }
}

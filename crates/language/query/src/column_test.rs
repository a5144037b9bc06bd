//! Conditions that compare one column with constants, however they were spelled.

use crate::{Comparison, Expr, Operator, Type, Value};

/// A condition that cannot fail, and that no record with NULL in the column passes.
#[derive(Clone, Debug, PartialEq)]
pub struct ColumnTest {
    /// The column's index.
    pub column: usize,
    /// Its type. The constants are values of the same kind, but an integer may be too large for it.
    pub ty: Type,
    /// What its value must be.
    pub accepted: Accepted,
}

/// The values that pass a [`ColumnTest`]. No constant is NULL.
#[derive(Clone, Debug, PartialEq)]
pub enum Accepted {
    /// Those equal to any of these, which ascend.
    OneOf(Vec<Value>),
    /// Those that compare so with this one. The comparison is not an equality.
    Compared(Comparison, Value),
}

impl ColumnTest {
    /// The test that is true of exactly the records of which `condition` is, if there is one.
    pub fn of(condition: &Expr) -> Option<Self> {
        let Expr::Call(operator, args, _) = condition else {
            return None;
        };
        match (*operator, &args[..]) {
            (Operator::Compare(comparison), [left, right]) => {
                Self::new(left, comparison, &args[1..])
                    .or_else(|| Self::new(right, mirrored(comparison), &args[..1]))
            }
            (Operator::In, [sought, list @ ..]) => Self::new(sought, Comparison::Equal, list),
            (Operator::Not, [Expr::Call(Operator::Compare(comparison), sides, ty)]) => Self::of(
                &Expr::Call(Operator::Compare(opposite(*comparison)), sides.clone(), *ty),
            ),
            (Operator::Or, [first, ..]) => {
                let (first, mut all) = (Self::of(first)?, Vec::new());
                all.extend_from_slice(first.values()?);
                for other in &args[1..] {
                    let other = Self::of(other).filter(|it| it.column == first.column)?;
                    all.extend_from_slice(other.values()?);
                }
                Some(Self {
                    accepted: one_of(all),
                    ..first
                })
            }
            _ => None,
        }
    }

    fn new(tested: &Expr, comparison: Comparison, constants: &[Expr]) -> Option<Self> {
        let column = match tested {
            Expr::Call(Operator::Cast, args, ty) if ty.is_integer() && !tested.can_fail() => {
                args.first().filter(|it| it.ty().is_integer())?
            }
            _ => tested,
        };
        let constant = |expr: &Expr| match expr {
            Expr::Literal(value, ty) if *ty == tested.ty() && !value.is_null() => {
                Some(value.clone())
            }
            _ => None,
        };
        let (ty, column) = (column.ty(), column.as_column()?);
        let mut values: Vec<_> = constants.iter().map(constant).collect::<Option<_>>()?;
        let accepted = match comparison {
            Comparison::Equal => one_of(values),
            _ => Accepted::Compared(comparison, values.pop()?),
        };
        Some(Self {
            column,
            ty,
            accepted,
        })
    }

    /// The values that pass, if they are listed.
    pub fn values(&self) -> Option<&[Value]> {
        match &self.accepted {
            Accepted::OneOf(values) => Some(values),
            Accepted::Compared(..) => None,
        }
    }

    /// Whether a value of the column passes.
    pub fn accepts(&self, value: &Value) -> bool {
        match &self.accepted {
            Accepted::OneOf(values) => values.binary_search(value).is_ok(),
            Accepted::Compared(comparison, bound) => {
                !value.is_null() && comparison.holds(value.cmp(bound))
            }
        }
    }

    /// One spelling of it, which is the same for equal tests.
    pub fn to_expr(&self) -> Expr {
        let ty = if self.ty.is_integer() {
            Type::BigInt
        } else {
            self.ty
        };
        let (operator, values) = match &self.accepted {
            Accepted::OneOf(values) => (Operator::In, &values[..]),
            Accepted::Compared(comparison, value) => {
                (Operator::Compare(*comparison), std::slice::from_ref(value))
            }
        };
        let column = Expr::Column(self.column, self.ty).cast(ty);
        let constants = values.iter().map(|value| Expr::Literal(value.clone(), ty));
        Expr::test(operator, std::iter::once(column).chain(constants).collect())
    }
}

fn one_of(mut values: Vec<Value>) -> Accepted {
    values.sort();
    values.dedup();
    Accepted::OneOf(values)
}

/// The same comparison with its sides exchanged.
fn mirrored(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Less => Comparison::Greater,
        Comparison::LessOrEqual => Comparison::GreaterOrEqual,
        Comparison::Greater => Comparison::Less,
        Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        Comparison::Equal | Comparison::NotEqual => comparison,
    }
}

fn opposite(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Equal => Comparison::NotEqual,
        Comparison::NotEqual => Comparison::Equal,
        Comparison::Less => Comparison::GreaterOrEqual,
        Comparison::LessOrEqual => Comparison::Greater,
        Comparison::Greater => Comparison::LessOrEqual,
        Comparison::GreaterOrEqual => Comparison::Less,
    }
}

//! Intervals, which exist only while an expression is compiled.
//!
//! Without time zones a day is always 24 hours, so an interval is a constant number of months and
//! a BIGINT expression of microseconds.

use crate::{Arithmetic, Expr, Operator, SqlError, TimeFunction, TimeUnit, Type, Value};

/// What PostgreSQL counts a month as when it has no date to go by.
const MONTH_MICROS: i64 = 30 * 86_400_000_000;

#[derive(Clone, Debug)]
pub(crate) struct Interval {
    pub months: i32,
    pub micros: Expr,
}

impl Interval {
    pub fn of_micros(micros: Expr) -> Self {
        Self { months: 0, micros }
    }

    /// Reads such as `1 year 2.5 days 01:30`. A bare number counts `default_unit`, or seconds.
    pub fn parse(text: &str, default_unit: Option<TimeUnit>) -> Result<Self, SqlError> {
        let invalid = || {
            SqlError::new(
                "22007",
                format!("invalid input syntax for type interval: \"{text}\""),
            )
        };
        let (mut months, mut micros) = (0.0, 0.0);
        let mut rest = text.trim_ascii();
        loop {
            let number = take(&mut rest, |c| c.is_ascii_digit() || "+-.:".contains(c));
            let unit = match take(&mut rest, |c| c.is_ascii_alphabetic()) {
                "" => default_unit.unwrap_or(TimeUnit::Second),
                name => TimeUnit::named(name).ok_or_else(invalid)?,
            };
            if number.contains(':') {
                micros += clock_seconds(number).ok_or_else(invalid)? * 1e6;
            } else {
                let count: f64 = number.parse().map_err(|_| invalid())?;
                match (unit.micros(), unit.months()) {
                    (Some(length), _) => micros += count * length as f64,
                    (_, Some(1)) => {
                        months += count.trunc();
                        micros += count.fract() * MONTH_MICROS as f64;
                    }
                    (_, Some(length)) => months += (count * f64::from(length)).round(),
                    _ => return Err(invalid()),
                }
            }
            if rest.is_empty() {
                break;
            }
        }
        if months.abs() > f64::from(i32::MAX) {
            return Err(SqlError::new(
                "22015",
                format!("interval field value out of range: \"{text}\""),
            ));
        }
        Ok(Self {
            months: months as i32,
            micros: Expr::Literal(Value::Double(micros).cast(Type::BigInt)?, Type::BigInt),
        })
    }

    pub fn plus(self, other: Self) -> Result<Self, SqlError> {
        let months = self
            .months
            .checked_add(other.months)
            .ok_or_else(out_of_range)?;
        Ok(Self {
            months,
            micros: combine(Arithmetic::Add, self.micros, other.micros),
        })
    }

    pub fn negated(self) -> Result<Self, SqlError> {
        self.scaled(Arithmetic::Multiply, bigint(-1))
    }

    /// Multiplied or divided by a number.
    pub fn scaled(self, operator: Arithmetic, factor: Expr) -> Result<Self, SqlError> {
        let months = match (self.months, operator, &factor) {
            (0, ..) => 0,
            (months, Arithmetic::Multiply, Expr::Literal(Value::Int(factor), _)) => {
                i32::try_from(factor.saturating_mul(months.into())).map_err(|_| out_of_range())?
            }
            _ => {
                return Err(SqlError::unsupported(
                    "scaling an INTERVAL of months by anything but a constant integer",
                ));
            }
        };
        let ty = if operator == Arithmetic::Multiply && factor.ty().is_integer() {
            Type::BigInt
        } else {
            Type::Double
        };
        Ok(Self {
            months,
            micros: combine(operator, self.micros.cast(ty), factor.cast(ty)).cast(Type::BigInt),
        })
    }

    /// The date or timestamp `at`, moved by this much.
    pub fn after(self, at: Expr) -> Expr {
        let steps = [
            (TimeFunction::AddMonths, bigint(self.months.into())),
            (TimeFunction::Add, self.micros),
        ];
        steps
            .into_iter()
            .filter(|(_, step)| *step != bigint(0))
            .fold(at.cast(Type::Timestamp), |at, (function, step)| {
                Expr::call(Operator::Time(function), vec![at, step], Type::Timestamp)
            })
    }

    /// The microseconds by which intervals are compared.
    pub fn length(self) -> Expr {
        if self.months == 0 {
            return self.micros;
        }
        let months = combine(
            Arithmetic::Multiply,
            bigint(self.months.into()),
            bigint(MONTH_MICROS),
        );
        combine(Arithmetic::Add, self.micros, months)
    }

    /// The microseconds of an interval that `construct` needs to have no months.
    pub fn fixed(self, construct: &str) -> Result<Expr, SqlError> {
        match self.months {
            0 => Ok(self.micros),
            _ => Err(SqlError::unsupported(format_args!(
                "{construct} with an INTERVAL of months or years"
            ))),
        }
    }
}

/// Removes the leading characters that pass `test`, and the spaces after them.
fn take<'a>(rest: &mut &'a str, test: impl Fn(char) -> bool) -> &'a str {
    let (taken, after) = rest.split_at(rest.find(|c| !test(c)).unwrap_or(rest.len()));
    *rest = after.trim_ascii_start();
    taken
}

/// Reads `[-]hours:minutes[:seconds]`.
fn clock_seconds(text: &str) -> Option<f64> {
    let fields: Vec<f64> = text
        .split(':')
        .map(|field| field.parse().ok())
        .collect::<Option<_>>()?;
    let (hours, minutes, seconds) = match fields[..] {
        [hours, minutes] => (hours, minutes, 0.0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return None,
    };
    Some((hours.abs() * 3600.0 + minutes * 60.0 + seconds).copysign(hours))
}

fn bigint(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::BigInt)
}

fn combine(operator: Arithmetic, left: Expr, right: Expr) -> Expr {
    let ty = left.ty();
    Expr::call(Operator::Arithmetic(operator), vec![left, right], ty)
}

fn out_of_range() -> SqlError {
    SqlError::new("22008", "interval out of range")
}

//! The aggregates that are made of others, and so need no state of their own.
//!
//! `arg_min` and `arg_max` are the minimum of a packed row. A variance is a formula over a count and
//! some exact sums. `approx_percentile` is an exact percentile of rounded values, of which there are few.

use sqlparser::ast;

use super::functions::missing;
use super::term::Term;
use super::{AggregateCall, Binder};
use crate::compile::at_fixed_scale;
use crate::expr::HALF_DIGITS;
use crate::packing::Packing;
use crate::{
    Expr, Function, MAX_PRECISION, Operator, SortKey, SqlError, Statistic, Type, Value, Variance,
    syntax,
};

pub(super) const APPROX_PERCENTILE: &str = "approx_percentile";

/// Whether `name` is one of the aggregates of this module.
pub(super) fn is_composed(name: &str) -> bool {
    ExtremeRow::is_named(name) || Variance::named(name).is_some() || name == APPROX_PERCENTILE
}

/// `arg_min(value, key)` or `arg_max(value, key)`: the value beside the least or the greatest key.
/// Rows without a key are skipped. Of tied rows, the least or the greatest value wins, and NULL loses.
pub(super) struct ExtremeRow {
    packing: Packing,
    value: Expr,
    key: Expr,
}

impl ExtremeRow {
    pub fn is_named(name: &str) -> bool {
        matches!(name, "arg_min" | "arg_max")
    }

    pub fn new(name: &str, args: Vec<Term>) -> Result<Self, SqlError> {
        let missing = missing(name, &args);
        let [value, key] = <[Term; 2]>::try_from(args).map_err(|_| missing)?;
        let (value, key, mut packing) = (value.settle()?, key.settle()?, Packing::default());
        let order = |expr: &Expr| SortKey {
            expr: expr.clone(),
            descending: name == "arg_max",
            nulls_first: false,
        };
        key.ty().require_order()?;
        packing.order_by(order(&key))?;
        if value.ty().element().is_none() {
            packing.order_by(order(&value))?;
        }
        packing.carry(std::slice::from_ref(&value));
        Ok(Self {
            packing,
            value,
            key,
        })
    }

    /// What to take the minimum of.
    pub fn argument(&self) -> Expr {
        let has_key = Expr::test(Operator::IsNull, vec![self.key.clone()]).negated_if(true);
        filtered(self.packing.pack(), Some(&has_key))
    }

    /// The result, given that minimum.
    pub fn result(&self, minimum: &Expr) -> Expr {
        self.packing.unpack(minimum, &self.value)
    }
}

/// The `value` of `approx_percentile(fraction) WITHIN GROUP (ORDER BY value)`, which is another way to
/// write its first argument.
pub(super) fn ordered_value<'c>(name: &str, call: &'c ast::Function) -> Option<&'c ast::Expr> {
    match &call.within_group[..] {
        [term] if name == APPROX_PERCENTILE && term.options.asc != Some(false) => Some(&term.expr),
        _ => None,
    }
}

/// The values and the fraction of `approx_percentile(value, fraction)`. A NULL fraction gives NULL.
pub(super) fn approx_percentile(args: Vec<Term>) -> Result<(Expr, Option<f64>), SqlError> {
    let missing = missing(APPROX_PERCENTILE, &args);
    let suits = args.iter().all(|arg| arg.fits(Type::Double));
    let (Ok([value, fraction]), true) = (<[Term; 2]>::try_from(args), suits) else {
        return Err(missing);
    };
    let fraction = fraction.to(Type::Double)?;
    syntax::refuse([(!fraction.is_constant(), "a percentile that is not constant")])?;
    let coarse = Operator::Statistic(Statistic::Coarse);
    let value = Expr::call(coarse, vec![value.to(Type::Double)?], Type::Double);
    Ok((value, checked_fraction(fraction.eval_constant()?)?))
}

/// A percentile's fraction, unless it is NULL.
pub(super) fn checked_fraction(fraction: Value) -> Result<Option<f64>, SqlError> {
    match fraction {
        Value::Double(fraction) if (0.0..=1.0).contains(&fraction) => Ok(Some(fraction)),
        Value::Null => Ok(None),
        other => {
            let message = format!("percentile value {other} is not between 0 and 1");
            Err(SqlError::new("22003", message))
        }
    }
}

/// `value` where the filter holds, and NULL elsewhere.
pub(super) fn filtered(value: Expr, filter: Option<&Expr>) -> Expr {
    let Some(filter) = filter else { return value };
    let ty = value.ty();
    let args = vec![filter.clone(), value, Expr::Literal(Value::Null, ty)];
    Expr::call(Operator::Case, args, ty)
}

impl Binder<'_> {
    /// A call of a [composed](is_composed) aggregate in a view.
    pub(super) fn composed(
        &mut self,
        name: &str,
        args: Vec<Term>,
        filter: Option<&Expr>,
    ) -> Result<Expr, SqlError> {
        let mut keep = |function, argument: Expr, ty| {
            argument.check_constants()?;
            self.aggregate(AggregateCall {
                function,
                argument: Some(filtered(argument, filter)),
                distinct: matches!(function, Function::Percentile(_)),
                ty,
            })
        };
        if ExtremeRow::is_named(name) {
            let row = ExtremeRow::new(name, args)?;
            return Ok(row.result(&keep(Function::Min, row.argument(), Type::Text)?));
        }
        let Some(variance) = Variance::named(name) else {
            let (value, fraction) = approx_percentile(args)?;
            let value = fraction.map_or(Expr::Literal(Value::Null, Type::Double), |_| value);
            let function = Function::Percentile(fraction.unwrap_or(0.0).to_bits());
            return keep(function, value, Type::Double);
        };
        let value = match &args[..] {
            [Term::Typed(value, _)] if value.ty().is_float() => {
                Some(value.clone().cast(Type::Double))
            }
            [Term::Typed(value, _)] if value.ty().is_number() => at_fixed_scale(value),
            _ => return Err(missing(name, &args)),
        };
        let value = value.ok_or_else(|| {
            SqlError::unsupported(format_args!(
                "in a view, {name} of a NUMERIC whose scale can vary (cast it to DECIMAL(p,s) or DOUBLE PRECISION)"
            ))
        })?;
        let whole = Type::decimal(MAX_PRECISION, 0);
        let (parts, part_type, ty) = match value.ty() {
            Type::Double => (2, Type::Double, Type::Double),
            Type::Decimal { precision, .. } if precision > HALF_DIGITS => (3, whole, Type::Numeric),
            _ => (1, whole, Type::Numeric),
        };
        let mut args = vec![
            keep(Function::Count, value.clone(), Type::BigInt)?,
            Expr::Literal(Value::Int(value.ty().scale().into()), Type::Int),
            keep(Function::Sum, value.clone(), Type::Text)?,
        ];
        for part in (0..parts).map(Statistic::SquarePart) {
            let part = Expr::call(Operator::Statistic(part), vec![value.clone()], part_type);
            args.push(keep(Function::Sum, part, Type::Text)?);
        }
        let formula = Operator::Statistic(Statistic::Variance(variance));
        Ok(Expr::call(formula, args, ty))
    }
}

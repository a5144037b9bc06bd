//! The aggregates that are another aggregate of a computed value.
//!
//! `arg_min` and `arg_max` are the minimum of a packed row. `approx_percentile` is an exact percentile of
//! rounded values, of which there are few. A statistic of pairs sees only those without a NULL.

use sqlparser::ast;

use super::functions::missing;
use super::term::Term;
use crate::packing::Packing;
use crate::plan::{Measure, Reducer};
use crate::{
    Expr, Function, Operator, Regression, SortKey, SqlError, Statistic, Type, Value, Variance,
    syntax,
};

/// It is exact.
pub(super) const APPROX_COUNT_DISTINCT: &str = "approx_count_distinct";
pub(super) const APPROX_PERCENTILE: &str = "approx_percentile";

/// Whether `name` is one of the aggregates of this module.
pub(super) fn is_composed(name: &str) -> bool {
    ExtremeRow::is_named(name)
        || Variance::named(name).is_some()
        || is_of_pairs(name)
        || matches!(name, APPROX_PERCENTILE | APPROX_COUNT_DISTINCT)
}

pub(super) fn is_of_pairs(name: &str) -> bool {
    Regression::named(name).is_some() || matches!(name, "regr_count" | "regr_avgx" | "regr_avgy")
}

/// A statistic of `(y, x)`.
pub(super) fn of_pairs(name: &str, args: Vec<Term>) -> Result<Measure, SqlError> {
    if args.len() != 2 || !args.iter().all(|arg| arg.fits(Type::Double)) {
        return Err(missing(name, &args));
    }
    let args: Vec<_> = args
        .into_iter()
        .map(|arg| arg.to(Type::Double))
        .collect::<Result<_, _>>()?;
    let [y, x] = [0, 1].map(|own| unless_null(&args[1 - own], args[own].clone()));
    Ok(match (Regression::named(name), name) {
        (Some(regression), _) => {
            Measure::reducing(Reducer::Regression(regression), vec![y, x], Type::Double)
        }
        (None, "regr_avgx") => Measure::of(Function::Avg, x),
        (None, "regr_avgy") => Measure::of(Function::Avg, y),
        (None, _) => Measure::of(Function::Count, y),
    })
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
        unless_null(&self.key, self.packing.pack())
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

/// `value`, or NULL where `other` is NULL.
fn unless_null(other: &Expr, value: Expr) -> Expr {
    let (has_other, ty) = (
        Expr::test(Operator::IsNull, vec![other.clone()]).negated_if(true),
        value.ty(),
    );
    Expr::call(
        Operator::Case,
        vec![has_other, value, Expr::Literal(Value::Null, ty)],
        ty,
    )
}

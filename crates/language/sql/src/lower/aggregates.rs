//! Each aggregate of SQL as a formula over those that the engine keeps.
//!
//! A variance is made of a count and some exact sums. Percentiles, lists and DISTINCT need a group's
//! different values. A list's values are [packed](crate::packing) rows, which sort in its order.

use super::block::{Block, Select};
use super::subqueries::Place;
use super::{Lowering, Result, is_null, not, null, when};
use crate::bind::AggregateCall;
use crate::compile::at_fixed_scale;
use crate::expr::HALF_DIGITS;
use crate::packing::Packing;
use crate::plan::{Measure, Reducer};
use crate::{
    Arithmetic, ArrayFunction, Comparison, Expr, Function, MAX_PRECISION, MathFunction, OfValues,
    Operator, Regression, SqlError, Statistic, Type, Value, Variance, syntax,
};

impl Lowering<'_> {
    /// The same call, with its expressions lowered.
    pub(super) fn lower_measure(
        &mut self,
        block: &mut Block,
        measure: &Measure,
    ) -> Result<Measure> {
        let mut measure = measure.clone();
        if let Some(filter) = &mut measure.filter {
            *filter = self.lower(block, &block.inline(filter)?, Place::Test, &[])?;
        }
        for expr in measure
            .args
            .iter_mut()
            .chain(measure.order.iter_mut().map(|key| &mut key.expr))
        {
            *expr = self.lower(
                block,
                &block.inline(expr)?,
                Place::Value,
                measure.filter.as_slice(),
            )?;
        }
        Ok(measure)
    }
}

/// One call, and the SELECT that keeps its parts.
struct Parts<'a> {
    select: &'a mut Select,
    measure: &'a Measure,
}

impl Select {
    /// The result of a lowered call in each group.
    pub fn measure(&mut self, measure: &Measure) -> Result<Expr> {
        let (value, ty) = (measure.args[0].clone(), measure.ty);
        let mut parts = Parts {
            select: self,
            measure,
        };
        let descends = measure.order.first().is_some_and(|key| key.descending);
        match measure.reducer {
            Reducer::Exact(ref aggregate) => parts.plain(aggregate.function, value),
            Reducer::Total { average: true } => parts.plain(Function::Avg, value),
            Reducer::Total { average: false } => parts.plain(Function::Sum, value),
            Reducer::Variance(variance) => parts.variance(variance, &value),
            Reducer::Regression(_) if measure.distinct => Err(SqlError::unsupported(
                "in a view, a statistic of pairs with DISTINCT",
            )),
            Reducer::Regression(regression) => Ok(parts.regression(regression)),
            Reducer::StringAgg | Reducer::ArrayAgg => parts.list(value),
            Reducer::PercentileDisc(None) | Reducer::PercentileCont(None) => Ok(null(ty)),
            Reducer::PercentileDisc(Some(fraction)) if descends || ty.element().is_some() => {
                let mut packing = parts.ordered()?;
                packing.carry(std::slice::from_ref(&value));
                let row = when(not(is_null(value.clone())), packing.pack());
                let chosen =
                    parts.keep_values(Function::Percentile(fraction.to_bits()), row, Type::Text);
                Ok(packing.unpack(&chosen, &value))
            }
            Reducer::PercentileDisc(Some(fraction)) => {
                Ok(parts.keep_values(Function::Percentile(fraction.to_bits()), value, ty))
            }
            Reducer::PercentileCont(Some(fraction)) => {
                let function = match descends {
                    true => OfValues::InterpolatedDescending(fraction.to_bits()),
                    false => OfValues::Interpolated(fraction.to_bits()),
                };
                let found = parts.keep_values(Function::OfValues(function), value.clone(), ty);
                Ok(parts.signed_percentile(without_zero_sign(found), fraction, &value))
            }
        }
    }
}

impl Parts<'_> {
    fn keep_call(&mut self, function: Function, argument: Expr, ty: Type, distinct: bool) -> Expr {
        let argument = match &self.measure.filter {
            Some(filter) => when(filter.clone(), argument),
            None => argument,
        };
        let counts_all = function == Function::Count
            && !distinct
            && matches!(&argument, Expr::Literal(value, _) if !value.is_null());
        let argument = (!counts_all).then_some(argument);
        self.select.aggregate(AggregateCall {
            function,
            argument,
            distinct,
            ty,
        })
    }

    fn keep(&mut self, function: Function, argument: Expr, ty: Type) -> Expr {
        self.keep_call(function, argument, ty, false)
    }

    fn keep_values(&mut self, function: Function, argument: Expr, ty: Type) -> Expr {
        self.keep_call(function, argument, ty, true)
    }

    fn plain(&mut self, function: Function, value: Expr) -> Result<Expr> {
        let ty = self.measure.ty;
        Ok(match function {
            Function::Count if self.measure.distinct => self.keep_values(function, value, ty),
            Function::Sum | Function::Avg if self.measure.distinct => {
                let value = summable(&value, "a sum or an average with DISTINCT")?;
                let of_values = if function == Function::Sum {
                    OfValues::DistinctSum
                } else {
                    OfValues::DistinctAvg
                };
                let own = function.result_type(value.ty()).unwrap_or(ty);
                let mut total = self.keep_values(Function::OfValues(of_values), value.clone(), own);
                if function == Function::Sum && value.can_be_negative_zero() {
                    let greatest = self.keep(Function::Max, value, own);
                    total = total.with_zero_sign(Expr::negative_zeros([&greatest]), 1);
                }
                total.cast(ty)
            }
            _ => self.keep(function, value, ty),
        })
    }

    /// `found`, but -0 if it is such a `value` itself. Interpolation never gives -0.
    fn signed_percentile(&mut self, found: Expr, fraction: f64, value: &Expr) -> Expr {
        if !value.can_be_negative_zero() {
            return found;
        }
        let with = |left, operation, right| {
            let args = vec![left, Expr::Literal(Value::Double(right), Type::Double)];
            Expr::call(Operator::Arithmetic(operation), args, Type::Double)
        };
        let count = self.keep(Function::Count, value.clone(), Type::BigInt);
        let last = with(count.cast(Type::Double), Arithmetic::Subtract, 1.0);
        let position = with(last, Arithmetic::Multiply, fraction);
        let whole = Expr::call(
            Operator::Math(MathFunction::Floor),
            vec![position.clone()],
            Type::Double,
        );
        let is_on_a_value = Expr::test(Operator::Compare(Comparison::Equal), vec![whole, position]);
        let sign = self.keep(Function::Max, Expr::negative_zeros([value]), Type::BigInt);
        let signs = vec![
            when(is_on_a_value, sign),
            Expr::Literal(Value::Int(0), Type::BigInt),
        ];
        found.with_zero_sign(Expr::call(Operator::Coalesce, signs, Type::BigInt), 1)
    }

    fn variance(&mut self, variance: Variance, value: &Expr) -> Result<Expr> {
        syntax::refuse([(self.measure.distinct, "in a view, a variance with DISTINCT")])?;
        let value = match value {
            Expr::Call(Operator::Cast, args, Type::Numeric) if args[0].ty().is_exact() => &args[0],
            _ => value,
        };
        let value = summable(value, "a variance")?;
        let whole = Type::decimal(MAX_PRECISION, 0);
        let (parts, part_type) = match value.ty() {
            Type::Double => (2, Type::Double),
            Type::Decimal { precision, .. } if precision > HALF_DIGITS => (3, whole),
            _ => (1, whole),
        };
        let mut args = vec![
            self.keep(Function::Count, value.clone(), Type::BigInt),
            Expr::Literal(Value::Int(value.ty().scale().into()), Type::Int),
            self.keep(Function::Sum, value.clone(), Type::Text),
        ];
        for part in (0..parts).map(Statistic::SquarePart) {
            let part = Expr::call(Operator::Statistic(part), vec![value.clone()], part_type);
            args.push(self.keep(Function::Sum, part, Type::Text));
        }
        Ok(Expr::call(
            Operator::Statistic(Statistic::Variance(variance)),
            args,
            self.measure.ty,
        ))
    }

    fn regression(&mut self, regression: Regression) -> Expr {
        let pair = &self.measure.args;
        let mut terms = pair.clone();
        for factors in Regression::PRODUCTS.map(|places| places.map(|at| pair[at].clone())) {
            terms.extend([0, 1].map(|part| {
                Expr::call(
                    Operator::Statistic(Statistic::ProductPart(part)),
                    factors.to_vec(),
                    Type::Double,
                )
            }));
        }
        let mut args = vec![self.keep(Function::Count, pair[0].clone(), Type::BigInt)];
        args.extend(
            terms
                .into_iter()
                .map(|term| self.keep(Function::Sum, term, Type::Text)),
        );
        Expr::call(
            Operator::Statistic(Statistic::Regression(regression)),
            args,
            Type::Double,
        )
    }

    fn ordered(&self) -> Result<Packing> {
        let mut packing = Packing::default();
        (self.measure.order.iter().cloned()).try_for_each(|key| packing.order_by(key))?;
        Ok(packing)
    }

    /// `array_agg` or `string_agg`. Values that its order leaves tied come in ascending order.
    fn list(&mut self, value: Expr) -> Result<Expr> {
        let Measure {
            distinct,
            ty,
            ref args,
            ..
        } = *self.measure;
        syntax::refuse([
            (
                distinct && !value.ty().is_stored(),
                &format!("in a view, array_agg(DISTINCT ...) of type {}", value.ty()),
            ),
            (
                !args[1..].iter().all(Expr::is_constant),
                "in a view, string_agg with a delimiter that is not a constant",
            ),
        ])?;
        let mut packing = self.ordered()?;
        packing.separate_by(&value);
        let text = if distinct {
            without_zero_sign(value.clone())
        } else {
            value.clone()
        }
        .cast(Type::Text);
        packing.separate_by(&text);
        let row = match args.get(1) {
            Some(_) => when(not(is_null(value)), packing.pack()),
            None => packing.pack(),
        };
        let function = if distinct {
            OfValues::DistinctList
        } else {
            OfValues::List
        };
        let rows = self.keep_values(Function::OfValues(function), row, Type::Text);
        let items = packing.unpack_each(rows, &text);
        Ok(match args.get(1) {
            Some(delimiter) => {
                let delimiter = vec![delimiter.clone(), Expr::Literal("".into(), Type::Text)];
                let delimiter = Expr::call(Operator::Coalesce, delimiter, Type::Text);
                Expr::call(
                    Operator::Array(ArrayFunction::ToText),
                    vec![items, delimiter],
                    ty,
                )
            }
            None => items.cast(ty),
        })
    }
}

/// The same numbers, in a type whose sums are kept whole.
fn summable(value: &Expr, purpose: &str) -> Result<Expr> {
    if value.ty().is_float() {
        return Ok(value.clone().cast(Type::Double));
    }
    at_fixed_scale(value).ok_or_else(|| {
        SqlError::unsupported(format_args!(
            "in a view, {purpose} of a NUMERIC whose scale can vary (cast it to DECIMAL(p,s) or DOUBLE PRECISION)"
        ))
    })
}

/// The same value, but with 0 for the double -0.
fn without_zero_sign(value: Expr) -> Expr {
    let zero = Expr::Literal(Value::Double(0.0), Type::Double);
    match value.ty() {
        Type::Double => Expr::call(
            Operator::Arithmetic(Arithmetic::Add),
            vec![value, zero],
            Type::Double,
        ),
        _ => value,
    }
}

//! Rewrites a view so that its state holds only [stored](Type::is_stored) types.
//!
//! NUMERIC values, intervals and arrays can be equal and yet print differently, as 1.0 and 1.00 do.
//! The join, the routing and the checkpoints know nothing of that, and need not:
//!
//! - A value that is only listed is kept as its text, and read back from it.
//! - A value that is grouped, joined, counted or ranked is kept as its [`Operator::SortKey`]. Where
//!   one of several equal values must be shown, it is the least text, which no plan can change.
//! - A sum is split into sums of parts that have a fixed scale, and the largest scale is kept beside them.
//!
//! A key has one zero, so the sign of a double that is listed or grouped by is kept beside it. A bag has
//! one more key for the signs of each source's doubles. A group shows -0 if all its rows have that.
//!
//! Each rewrite gives what the state keeps, and a *formula* that computes the original from that.

use std::ops::RangeInclusive;

use super::sources::Sources;
use super::tallies::are_tallied;
use crate::bind::{AggregateCall, FIRST_AGGREGATE};
use crate::{
    Arithmetic, Expr, Function, MAX_PRECISION, MathFunction, Operator, Shape, Statistic,
    TimeFunction, TimeUnit, Type, Value, from_ordered_text, ordered_text, position_or_push,
    sort_key,
};

/// A sum with no more places than this has one part, and at least 14 digits before its point.
const PART_SCALE: u8 = 24;

/// Any other sum has three parts: the whole numbers, this many places, and as many again. The sums
/// of the last two then stay within 128 bits, where they are fast.
const PLACES_IN_PART: u8 = MAX_PRECISION / 2;

/// A bag with more keys than this may have no room for those of signs, so it lists doubles as text.
const MAX_KEYS_BESIDE_SIGNS: usize = 48;

/// What a view's state keeps. As in the binder, a formula reads aggregate `i` as `FIRST_AGGREGATE + i`.
#[derive(Default)]
pub(super) struct Storable {
    pub keys: Vec<Expr>,
    pub aggregates: Vec<AggregateCall>,
    /// Each original key or aggregate that has changed, and its formula.
    formulas: Vec<(Expr, Expr)>,
}

impl Storable {
    pub fn new(
        sources: &Sources,
        shape: Shape,
        keys: &[Expr],
        aggregates: &[AggregateCall],
    ) -> Self {
        let mut state = Self::default();
        for (index, call) in aggregates.iter().enumerate() {
            let formula = state.aggregate(call);
            state
                .formulas
                .push((Expr::Column(FIRST_AGGREGATE + index, call.ty), formula));
        }
        for key in keys {
            let has_sign = key.can_be_negative_zero();
            let has_room = shape != Shape::Bag || keys.len() <= MAX_KEYS_BESIDE_SIGNS;
            if key.ty().is_stored() && (has_room || !has_sign) {
                state.keys.push(key.clone());
                continue;
            }
            let mut text = key.clone().cast(Type::Text);
            if shape == Shape::Bag
                || scales(key).is_some_and(|scales| scales.start() == scales.end())
            {
                state.keys.push(text.clone());
            } else {
                state.keys.push(sort_key(key));
                text = state.keep(Function::Min, text);
            }
            state.formulas.push((key.clone(), text.cast(key.ty())));
        }
        state.keep_signs_of_keys(sources, shape);
        state
    }

    fn keep_signs_of_keys(&mut self, sources: &Sources, shape: Shape) {
        let doubles = self.keys.iter().filter(|key| key.can_be_negative_zero());
        let mut doubles = Vec::from_iter(doubles.cloned());
        while let Some(source) = doubles.first().map(|key| sources.read_by(key)) {
            let alike =
                Vec::from_iter(doubles.extract_if(.., |key| sources.read_by(key) == source));
            let signs = Expr::negative_zeros(&alike);
            for (bit, key) in alike.into_iter().enumerate() {
                let formula = match shape {
                    Shape::Bag => key.clone().with_zero_sign(signs.clone(), 1 << bit),
                    _ => self.with_sign(key.clone(), Function::Min, &key),
                };
                self.formulas.push((key, formula));
            }
            self.keys.extend((shape == Shape::Bag).then_some(signs));
        }
    }

    /// `chosen`, which is one of a group's `values`, as -0 if it is a zero and all of those are -0, or
    /// any is. The former takes the `Min` of their signs, and the latter the `Max`.
    fn with_sign(&mut self, chosen: Expr, of_signs: Function, values: &Expr) -> Expr {
        let sign = self.keep(of_signs, Expr::negative_zeros([values]));
        let none = Expr::Literal(Value::Int(0), Type::BigInt);
        chosen.with_zero_sign(
            Expr::call(Operator::Coalesce, vec![sign, none], Type::BigInt),
            1,
        )
    }

    /// An output or HAVING, in terms of what is kept.
    pub fn rewrite(&self, expr: &Expr) -> Expr {
        if let Some((_, formula)) = self.formulas.iter().find(|(original, _)| original == expr) {
            return formula.clone();
        }
        match expr {
            Expr::Call(operator, args, ty) if !self.keys.contains(expr) => Expr::Call(
                *operator,
                args.iter().map(|arg| self.rewrite(arg)).collect(),
                *ty,
            ),
            _ => expr.clone(),
        }
    }

    fn push(&mut self, call: AggregateCall) -> Expr {
        let ty = call.ty;
        Expr::Column(
            FIRST_AGGREGATE + position_or_push(&mut self.aggregates, call),
            ty,
        )
    }

    fn keep(&mut self, function: Function, argument: Expr) -> Expr {
        let ty = function.result_type(argument.ty()).unwrap_or(argument.ty());
        self.push(AggregateCall {
            function,
            argument: Some(argument),
            distinct: false,
            ty,
        })
    }

    /// The call as it is, unless it is a percentile of coarse values. Those are few enough to be tallied
    /// beside their group, where any others are keys.
    fn choose(&mut self, call: &AggregateCall) -> Expr {
        match (call.function, &call.argument) {
            (Function::Percentile(bits), Some(values)) if are_tallied(values) => {
                let tally = self.keep(Function::Tally, values.clone());
                let percentile = Operator::Statistic(Statistic::Percentile(bits));
                Expr::call(percentile, vec![tally], call.ty)
            }
            _ => self.push(call.clone()),
        }
    }

    fn aggregate(&mut self, call: &AggregateCall) -> Expr {
        if let (Function::Sum, Type::Real, Some(real)) = (call.function, call.ty, &call.argument) {
            let sum = self.keep(Function::Sum, real.clone().cast(Type::Double));
            return sum.cast(Type::Real);
        }
        if let (Function::Min | Function::Max | Function::Percentile(_), true, Some(values)) =
            (call.function, call.distinct, &call.argument)
            && values.can_be_negative_zero()
        {
            let chosen = self.choose(call);
            return self.with_sign(chosen, Function::Max, values);
        }
        let Some(argument) = call
            .argument
            .as_ref()
            .filter(|argument| !argument.ty().is_stored())
        else {
            return self.choose(call);
        };
        let text = || argument.clone().cast(Type::Text);
        match call.function {
            Function::Count if call.distinct => self.push(AggregateCall {
                argument: Some(sort_key(argument)),
                ..call.clone()
            }),
            Function::Count => self.push(AggregateCall {
                argument: Some(text()),
                ..call.clone()
            }),
            Function::Min | Function::Max | Function::Latest | Function::Percentile(_) => {
                let argument = Some(ordered_text(argument));
                from_ordered_text(
                    self.push(AggregateCall {
                        argument,
                        ty: Type::Text,
                        ..*call
                    }),
                    call.ty,
                )
            }
            Function::OfValues(_) | Function::Tally => self.push(call.clone()),
            Function::Sum => self.sum(argument).0,
            Function::Avg => {
                let (sum, part) = self.sum(argument);
                let count = self.keep(Function::Count, part);
                let count = count.cast(if call.ty == Type::Interval {
                    Type::Double
                } else {
                    call.ty
                });
                arithmetic(Arithmetic::Divide, sum, count, call.ty)
            }
        }
    }

    /// The formula of a sum, and a stored expression that is NULL exactly when the argument is.
    fn sum(&mut self, argument: &Expr) -> (Expr, Expr) {
        if argument.ty() == Type::Interval {
            return self.sum_of_intervals(argument);
        }
        let largest_scale = |state: &mut Self| state.keep(Function::Max, scale_of(argument));
        let (sum, part) = match scales(argument).filter(|scales| *scales.end() <= PART_SCALE) {
            Some(scales) => {
                let part = at_scale(argument, *scales.end());
                let sum = self.keep(Function::Sum, part.clone()).cast(Type::Numeric);
                if scales.start() == scales.end() {
                    return (sum, part);
                }
                (sum, part)
            }
            None => self.sum_in_parts(argument),
        };
        (
            math(
                MathFunction::Round,
                vec![sum, largest_scale(self)],
                Type::Numeric,
            ),
            part,
        )
    }

    fn sum_in_parts(&mut self, argument: &Expr) -> (Expr, Expr) {
        use MathFunction::{HighPart, LowPart};
        let part = |function, of: &Expr, scale| {
            math(
                function,
                vec![of.clone()],
                Type::decimal(MAX_PRECISION, scale),
            )
        };
        let whole = part(HighPart(0), argument, 0);
        let fraction = part(LowPart(0), argument, MAX_PRECISION);
        let parts = [
            whole.clone(),
            part(HighPart(PLACES_IN_PART), &fraction, PLACES_IN_PART),
            part(LowPart(PLACES_IN_PART), argument, PLACES_IN_PART),
        ];
        let [wholes, first, last] = parts.map(|part| self.keep(Function::Sum, part));
        let (digits, scale) = (1, PLACES_IN_PART);
        let unit = Expr::Literal(Value::Decimal { digits, scale }, Type::Numeric);
        let last = arithmetic(Arithmetic::Multiply, last, unit, Type::Numeric);
        let add = |left, right| arithmetic(Arithmetic::Add, left, right, Type::Numeric);
        (add(add(wholes, first), last), whole)
    }

    fn sum_of_intervals(&mut self, argument: &Expr) -> (Expr, Expr) {
        let field = |unit| {
            Expr::call(
                Operator::Time(TimeFunction::Field(unit)),
                vec![argument.clone()],
                Type::BigInt,
            )
        };
        let sums = [TimeUnit::Month, TimeUnit::Day, TimeUnit::Microsecond]
            .map(|unit| self.keep(Function::Sum, field(unit)).cast(Type::BigInt));
        (
            Expr::call(
                Operator::Time(TimeFunction::FromFields),
                sums.into(),
                Type::Interval,
            ),
            field(TimeUnit::Day),
        )
    }
}

/// The same numbers in a stored type, unless their scale can vary.
pub(crate) fn at_fixed_scale(expr: &Expr) -> Option<Expr> {
    if expr.ty().is_stored() {
        return Some(expr.clone());
    }
    let (least, most) = scales(expr)?.into_inner();
    (least == most && most <= PART_SCALE).then(|| at_scale(expr, most))
}

/// The scales that the values of an exact expression can have, if those are known.
fn scales(expr: &Expr) -> Option<RangeInclusive<u8>> {
    use MathFunction::{Abs, Ceil, Div, Floor, Negate, Round, Sign, Trunc};
    let (operator, args) = match expr {
        _ if expr.ty().whole_digits().is_some() => {
            return Some(expr.ty().scale()..=expr.ty().scale());
        }
        Expr::Literal(Value::Decimal { scale, .. }, _) => return Some(*scale..=*scale),
        Expr::Call(operator, args, Type::Numeric) => (*operator, &args[..]),
        _ => return None,
    };
    let combined = |combine: fn(u8, u8) -> Option<u8>, left, right| {
        let (left, right) = (scales(left)?, scales(right)?);
        Some(combine(*left.start(), *right.start())?..=combine(*left.end(), *right.end())?)
    };
    match (operator, args) {
        (Operator::Cast | Operator::Math(Negate | Abs), [inner]) => scales(inner),
        (Operator::Math(Sign | Ceil | Floor | Round | Trunc), [_]) | (Operator::Math(Div), _) => {
            Some(0..=0)
        }
        (Operator::Math(Round | Trunc), [_, Expr::Literal(Value::Int(places), _)]) => {
            u8::try_from((*places).max(0))
                .ok()
                .map(|places| places..=places)
        }
        (Operator::Arithmetic(Arithmetic::Divide), _) => None,
        (Operator::Arithmetic(Arithmetic::Multiply), [left, right]) => {
            combined(u8::checked_add, left, right)
        }
        (Operator::Arithmetic(_), [left, right]) => combined(|a, b| Some(a.max(b)), left, right),
        (Operator::Case | Operator::Coalesce | Operator::Greatest | Operator::Least, _) => {
            let results = args.iter().filter(|arg| {
                arg.ty() == Type::Numeric && !matches!(arg, Expr::Literal(Value::Null, _))
            });
            let each: Vec<_> = results.map(scales).collect::<Option<_>>()?;
            Some(each.iter().map(|of| *of.start()).min()?..=each.iter().map(|of| *of.end()).max()?)
        }
        _ => None,
    }
}

/// The same numbers with `scale` places, which is at least as many as they have. Where it can, this
/// computes in 38 digits throughout, so that whole batches are computed at once.
fn at_scale(expr: &Expr, scale: u8) -> Expr {
    let ty = Type::decimal(MAX_PRECISION, scale);
    let largest = |expr: &Expr| scales(expr).map_or(scale, |scales| *scales.end());
    match expr {
        Expr::Call(Operator::Cast, args, Type::Numeric) => at_scale(&args[0], scale),
        Expr::Call(operator @ Operator::Arithmetic(_), args, Type::Numeric) => {
            let args = args.iter().map(|arg| {
                if arg.ty().is_stored() {
                    arg.clone()
                } else {
                    at_scale(arg, largest(arg))
                }
            });
            Expr::call(
                *operator,
                args.collect(),
                Type::decimal(MAX_PRECISION, largest(expr)),
            )
            .cast(ty)
        }
        Expr::Call(Operator::Case, args, Type::Numeric) => {
            each_result(args, ty, |result| at_scale(result, scale))
        }
        _ => expr.clone().cast(ty),
    }
}

fn scale_of(expr: &Expr) -> Expr {
    match expr {
        Expr::Call(Operator::Case, args, Type::Numeric) => each_result(args, Type::Int, scale_of),
        _ => {
            let fixed = scales(expr)
                .filter(|scales| scales.start() == scales.end() && *scales.end() <= PART_SCALE);
            math(
                MathFunction::Scale,
                vec![fixed.map_or_else(|| expr.clone(), |scales| at_scale(expr, *scales.end()))],
                Type::Int,
            )
        }
    }
}

/// A CASE of NUMERIC results, with each of those changed to one of type `ty`.
fn each_result(args: &[Expr], ty: Type, change: impl Fn(&Expr) -> Expr) -> Expr {
    let args = args.iter().map(|arg| {
        if arg.ty() == Type::Boolean {
            arg.clone()
        } else {
            change(arg)
        }
    });
    Expr::call(Operator::Case, args.collect(), ty)
}

fn math(function: MathFunction, args: Vec<Expr>, ty: Type) -> Expr {
    Expr::call(Operator::Math(function), args, ty)
}

fn arithmetic(operator: Arithmetic, left: Expr, right: Expr, ty: Type) -> Expr {
    Expr::call(Operator::Arithmetic(operator), vec![left, right], ty)
}

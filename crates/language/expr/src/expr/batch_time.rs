//! Functions of time over whole columns.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{Date32Type, Decimal128Type, TimestampMicrosecondType};

use super::batch::Operand;
use super::batch_text::Texts;
use super::time::{add, bin, is_time, stride};
use super::{TimeFunction, format};
use crate::interval::DAY;
use crate::{Type, Value};

/// `None` if the call must be made a row at a time, or if a row failed.
pub(super) fn apply(function: TimeFunction, operands: &[Operand], ty: Type) -> Option<ArrayRef> {
    use Value::{Interval, Timestamp, TimestampTz};
    match (function, operands) {
        (TimeFunction::Add, [times, step]) if let Some(Interval(step)) = step.constant() => {
            moved(times, ty, |at| add(at, step))
        }
        (TimeFunction::Bin, [width, times, origin])
            if let Some(Interval(width)) = width.constant()
                && let Some(Timestamp(origin) | TimestampTz(origin)) = origin.constant() =>
        {
            let width = stride(width).ok()?;
            moved(times, ty, |at| bin(width, at, origin))
        }
        (TimeFunction::Truncate(unit), [times]) => moved(times, ty, |at| unit.truncate(at)),
        (TimeFunction::Extract(unit), [times])
            if let Type::Decimal { precision, scale } = ty
                && scale == unit.scale() =>
        {
            let bound = 10_i128.checked_pow(precision.into())?;
            let field = |at| {
                unit.extract(at)
                    .map(i128::from)
                    .filter(|it| it.abs() < bound)
            };
            let fields = micros(times)?.try_unary::<_, Decimal128Type, _>(|at| field(at).ok_or(()));
            Some(Arc::new(fields.ok()?.with_data_type(ty.arrow())))
        }
        (TimeFunction::Format, [times, pattern]) => formatted(times, pattern.constant()?),
        _ => None,
    }
}

/// Dates as timestamps of type `ty`.
pub(super) fn midnights(dates: &Operand, ty: Type) -> Option<ArrayRef> {
    let midnight = |days: i32| i64::from(days).checked_mul(DAY).filter(is_time).ok_or(());
    let days = dates.array.as_primitive_opt::<Date32Type>()?;
    let times = days.try_unary::<_, TimestampMicrosecondType, _>(midnight);
    Some(Arc::new(times.ok()?.with_data_type(ty.arrow())))
}

fn micros(times: &Operand) -> Option<&TimestampMicrosecondArray> {
    (times.array.as_primitive_opt()).filter(|_| !times.is_constant)
}

fn moved(times: &Operand, ty: Type, to: impl Fn(i64) -> Option<i64>) -> Option<ArrayRef> {
    let checked = |at| to(at).filter(is_time).ok_or(());
    let moved = micros(times)?.try_unary::<_, TimestampMicrosecondType, _>(checked);
    Some(Arc::new(moved.ok()?.with_data_type(ty.arrow())))
}

/// `to_char`. A stream's times are near each other, so most have the text of the one before.
fn formatted(times: &Operand, pattern: Value) -> Option<ArrayRef> {
    let (micros, width) = (micros(times)?, format::resolution(&pattern.to_string()));
    let (mut built, mut span, mut text) = (Texts::new(micros.len()), 0..0, String::new());
    for at in micros {
        if let Some(at) = at.filter(|it| !span.contains(it)) {
            let start = bin(width, at, 0)?;
            let args = [Value::instant(at, times.ty), pattern.clone()];
            let Ok(Value::Text(new)) = TimeFunction::Format.apply(&args, Type::Text) else {
                return None;
            };
            span = start..start.checked_add(width)?;
            text.replace_range(.., &new);
        }
        built.push(at.map(|_| text.as_str()))?;
    }
    Some(built.finish())
}

//! Moves the bounds on a bucket of time to the edges of buckets, which changes no answer.
//!
//! A dashboard asks for `minute BETWEEN a AND b`, with other bounds at each refresh. If `minute` is always
//! the start of a minute, all the refreshes within one minute mean the same, and can share what is kept.

use crate::{Comparison, Expr, Operator, Selection, TimeFunction, Value, View};

/// `selection` with such bounds rounded, if it has any.
pub fn with_rounded_bounds(selection: &Selection) -> Option<Selection> {
    let filter = rounded(&selection.view, selection.filter.as_ref()?)?;
    Some(Selection {
        filter: Some(filter),
        ..selection.clone()
    })
}

/// `None` if it would stay as it is.
fn rounded(view: &View, condition: &Expr) -> Option<Expr> {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let (comparison, column, bound) = match condition {
        Expr::Call(Operator::And, args, ty) => {
            args.iter().find_map(|arg| rounded(view, arg))?;
            let each = |arg| rounded(view, arg).unwrap_or_else(|| arg.clone());
            return Some(Expr::Call(
                Operator::And,
                args.iter().map(each).collect(),
                *ty,
            ));
        }
        Expr::Call(Operator::Compare(comparison), args, _) => match &args[..] {
            [column, bound @ Expr::Literal(..)] => (*comparison, column, bound),
            [bound @ Expr::Literal(..), column] => (comparison.mirrored(), column, bound),
            _ => return None,
        },
        _ => return None,
    };
    if !bound.ty().is_timestamp() || bound.ty() != column.ty() {
        return None;
    }
    let start = Expr::Literal(bucket_of(view, column.as_column()?, bound)?, bound.ty());
    let comparison = match comparison {
        _ if start == *bound => return None,
        Equal | NotEqual => return None,
        Greater | GreaterOrEqual => Greater,
        Less | LessOrEqual => LessOrEqual,
    };
    let sides = vec![column.clone(), start];
    Some(Expr::Call(
        Operator::Compare(comparison),
        sides,
        condition.ty(),
    ))
}

/// The start of the bucket that `time` is in, if this column only ever has the starts of buckets.
fn bucket_of(view: &View, column: usize, time: &Expr) -> Option<Value> {
    let key = view.keys[..view.group_keys].get(view.outputs.get(column)?.as_column()?)?;
    let Some(variable) = key.as_column() else {
        return applied(key, time);
    };
    let bindings = view.aliases.iter().flat_map(|alias| &alias.bindings);
    let mut starts = (bindings.filter(|it| it.0 == variable)).map(|it| applied(&it.1, time));
    let first = starts.next()?;
    starts.all(|it| it == first).then_some(first)?
}

/// What `bucket` would give for `time`, if it is a `date_trunc` in UTC or a `date_bin`.
fn applied(bucket: &Expr, time: &Expr) -> Option<Value> {
    let Expr::Call(operator, args, ty) = bucket else {
        return None;
    };
    let args = match (operator, &args[..]) {
        _ if *ty != time.ty() => return None,
        (Operator::Try, [inner]) => return applied(inner, time),
        (Operator::Time(TimeFunction::Truncate(_)), [_]) => vec![time.clone()],
        (
            Operator::Time(TimeFunction::Bin),
            [width @ Expr::Literal(..), _, origin @ Expr::Literal(..)],
        ) => vec![width.clone(), time.clone(), origin.clone()],
        _ => return None,
    };
    let (start, time) = (
        Expr::Call(*operator, args, *ty).eval(&[]).ok()?,
        time.eval(&[]).ok()?,
    );
    (!start.is_null() && start <= time).then_some(start)
}

//! Writes an expression as SQL.
//!
//! Binding the text does not always give the expression back, because the binder expands some
//! functions and folds some casts. So whoever relies on the text must bind it and compare.

use crate::bind::name_of_operator;
use crate::{Column, Expr, Operator, TimeFunction, Value, quote_identifier};

/// `None` if some operator in `expr` has no name of its own.
pub(super) fn sql(expr: &Expr, columns: &[Column]) -> Option<String> {
    let (operator, args, ty) = match expr {
        Expr::Column(index, _) => return Some(quote_identifier(&columns.get(*index)?.name)),
        Expr::Literal(Value::Null, ty) => return Some(format!("NULL::{ty}")),
        Expr::Literal(value, ty) => {
            let text = value.to_string().replace('\'', "''");
            return Some(format!("'{text}'::{ty}"));
        }
        Expr::Call(operator, args, ty) => (*operator, args, ty),
    };
    let args = Option::<Vec<_>>::from_iter(args.iter().map(|arg| sql(arg, columns)))?;
    let list = args.join(", ");
    Some(match (operator, &args[..]) {
        (Operator::And, _) => format!("({})", args.join(" AND ")),
        (Operator::Or, _) => format!("({})", args.join(" OR ")),
        (Operator::Not, [arg]) => format!("(NOT {arg})"),
        (Operator::IsNull, [arg]) => format!("({arg} IS NULL)"),
        (Operator::IsDistinctFrom, [left, right]) => format!("({left} IS DISTINCT FROM {right})"),
        (Operator::In, [sought, items @ ..]) => format!("({sought} IN ({}))", items.join(", ")),
        (Operator::Cast, [arg]) => format!("CAST({arg} AS {ty})"),
        (Operator::Coalesce, _) => format!("coalesce({list})"),
        (Operator::Greatest, _) => format!("greatest({list})"),
        (Operator::Least, _) => format!("least({list})"),
        (Operator::Case, [branches @ .., otherwise]) => {
            let branches = branches.chunks(2).map(|pair| pair.join(" THEN "));
            let branches = Vec::from_iter(branches).join(" WHEN ");
            format!("CASE WHEN {branches} ELSE {otherwise} END")
        }
        (Operator::Time(TimeFunction::Truncate(unit)), [arg]) => {
            format!("date_trunc('{unit:?}', {arg})")
        }
        (Operator::Time(TimeFunction::Extract(unit)), [arg]) => {
            format!("extract({unit:?} FROM {arg})")
        }
        _ => match (name_of_operator(operator)?, &args[..]) {
            (name, _) if name.starts_with(char::is_alphabetic) => format!("{name}({list})"),
            (symbol, [left, right]) => format!("({left} {symbol} {right})"),
            (symbol, _) => format!("({symbol} {list})"),
        },
    })
}

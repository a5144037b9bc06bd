//! Describes an expression in terms of SQL, for people to read. Nothing parses the text.

use crate::bind::name_of_operator;
use crate::{Column, Expr, Operator, TimeFunction, Value, quote_identifier};

pub(super) fn describe(expr: &Expr, columns: &[Column]) -> String {
    let (operator, args, ty) = match expr {
        Expr::Column(index, _) => return quote_identifier(&columns[*index].name),
        Expr::Literal(Value::Null, ty) => return format!("NULL::{ty}"),
        Expr::Literal(value, ty) => {
            let text = value.to_string().replace('\'', "''");
            return format!("'{text}'::{ty}");
        }
        Expr::Call(operator, args, ty) => (*operator, args, ty),
    };
    let args = Vec::from_iter(args.iter().map(|arg| describe(arg, columns)));
    let list = args.join(", ");
    match (operator, &args[..]) {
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
        _ => match (name_of_operator(operator), &args[..]) {
            (None, _) => format!("{operator:?}({list})"),
            (Some(name), _) if name.starts_with(char::is_alphabetic) => format!("{name}({list})"),
            (Some(symbol), [left, right]) => format!("({left} {symbol} {right})"),
            (Some(symbol), _) => format!("({symbol} {list})"),
        },
    }
}

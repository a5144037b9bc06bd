//! How a view keeps a value of a type that its state cannot hold.

use skewproof_expr::expr::KEY_END;

use crate::{Expr, Operator, TextFunction, Type, Value};

/// A text that sorts as the value does, and from which the value can be read again.
pub fn ordered_text(expr: &Expr) -> Expr {
    let end = Expr::Literal(KEY_END.into(), Type::Text);
    let parts = vec![sort_key(expr), end, expr.clone().cast(Type::Text)];
    Expr::call(Operator::Text(TextFunction::Concat), parts, Type::Text)
}

/// The inverse of [`ordered_text`].
pub fn from_ordered_text(text: Expr, ty: Type) -> Expr {
    let args = vec![
        text,
        Expr::Literal(KEY_END.into(), Type::Text),
        Expr::Literal(Value::Int(2), Type::Int),
    ];
    Expr::call(Operator::Text(TextFunction::SplitPart), args, Type::Text).cast(ty)
}

/// Equal for equal values, and in their order.
pub fn sort_key(expr: &Expr) -> Expr {
    Expr::call(Operator::SortKey, vec![expr.clone()], Type::Text)
}

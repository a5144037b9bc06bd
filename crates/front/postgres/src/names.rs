//! Names as PostgreSQL reads them.

use skewproof_sql::ast::{self, ObjectName, ObjectNamePart};
pub(crate) use skewproof_sql::folded_name as folded;

/// The folded parts of a name, joined by dots.
pub(crate) fn dotted(name: &ObjectName) -> String {
    let parts = name.0.iter().filter_map(ObjectNamePart::as_ident);
    parts.map(folded).collect::<Vec<_>>().join(".")
}

/// The function's name and the argument, if `expr` is a plain call with exactly one.
pub(crate) fn call_with_one_argument(expr: &ast::Expr) -> Option<(String, &ast::Expr)> {
    let ast::Expr::Function(call) = expr else {
        return None;
    };
    let ast::FunctionArguments::List(list) = &call.args else {
        return None;
    };
    let is_plain = call.filter.is_none() && call.over.is_none();
    match list.args.as_slice() {
        [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument))] if is_plain => {
            Some((dotted(&call.name), argument))
        }
        _ => None,
    }
}

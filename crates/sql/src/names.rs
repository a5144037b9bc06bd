//! Names as PostgreSQL reads them, and as it gives them to result columns.

use skewproof_query::ast::{Expr, Ident, ObjectName, ObjectNamePart, SelectItem};

/// An identifier is folded to lower case unless it is quoted.
pub(crate) fn folded(ident: &Ident) -> String {
    match ident.quote_style {
        Some(_) => ident.value.clone(),
        None => ident.value.to_lowercase(),
    }
}

/// The folded parts of a name, joined by dots.
pub(crate) fn dotted(name: &ObjectName) -> String {
    let parts = name.0.iter().filter_map(ObjectNamePart::as_ident);
    parts.map(folded).collect::<Vec<_>>().join(".")
}

/// The name of the column that `item` makes. `None` for a wildcard.
pub(crate) fn of_item(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some(of_expr(expr).unwrap_or_else(|| "?column?".into())),
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        _ => None,
    }
}

fn of_expr(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(ident) => Some(folded(ident)),
        Expr::CompoundIdentifier(idents) => idents.last().map(folded),
        Expr::Function(function) => function.name.0.last()?.as_ident().map(folded),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => of_expr(inner),
        Expr::Case { .. } => Some("case".into()),
        Expr::Exists { .. } => Some("exists".into()),
        Expr::Extract { .. } => Some("extract".into()),
        Expr::Subquery(query) => of_item(query.body.as_select()?.projection.first()?),
        _ => None,
    }
}

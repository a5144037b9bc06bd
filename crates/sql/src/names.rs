//! Names as PostgreSQL reads them, and as it gives them to result columns.

use skewproof_query::ast::{ObjectName, ObjectNamePart, SelectItem};
pub(crate) use skewproof_query::folded_name as folded;
use skewproof_query::output_name;

/// The folded parts of a name, joined by dots.
pub(crate) fn dotted(name: &ObjectName) -> String {
    let parts = name.0.iter().filter_map(ObjectNamePart::as_ident);
    parts.map(folded).collect::<Vec<_>>().join(".")
}

/// The name of the column that `item` makes. `None` for a wildcard.
pub(crate) fn of_item(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some(output_name(expr)),
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        _ => None,
    }
}

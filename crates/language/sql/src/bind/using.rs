//! The one column that `USING` makes of two. Its side matters, since equal values can print
//! differently.
//!
//! In an inner join PostgreSQL shows the left, unless only the right needs no cast. Dropping a
//! [declared](Declared::Precision) precision counts as a cast.

use super::Named;
use super::term::common_declaration;
use crate::{Column, Declared, Expr, Type};

/// Whether the merged column of an inner join, which is of type `ty`, has the right side's value.
pub(crate) fn shows_right(sides: &[Column; 2], ty: Type) -> bool {
    let needs_cast =
        |side: &Column| side.declared == Declared::Precision || side.ty.bare() != ty.bare();
    needs_cast(&sides[0]) && !needs_cast(&sides[1]) && !ty.is_string()
}

/// The merged column, whose value is `expr`.
pub(crate) fn merged_column(sides: &[Named; 2], expr: Expr) -> Named {
    Named {
        name: sides[0].name.clone(),
        declared: common_declaration(&sides.each_ref().map(Named::term)),
        expr,
    }
}

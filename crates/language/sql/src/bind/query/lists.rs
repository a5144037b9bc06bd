//! The IN lists that are refused, because the type that PostgreSQL would give them cannot be kept.

use super::Planner;
use crate::bind::term::Term;
use crate::{SqlError, Type, syntax};

impl Planner<'_> {
    /// `items` are those of a list that are given one type with `sought`.
    pub(super) fn check_items(&self, sought: &Term, items: &[&Term]) -> Result<(), SqlError> {
        let terms = || items.iter().copied().chain([sought]);
        let types = Vec::from_iter(terms().filter_map(Term::ty));
        let is_char = |ty: &Type| matches!(ty, Type::Char(_));
        // A name is a text here. In PostgreSQL it would win over the CHAR, and a text would not.
        syntax::refuse([(
            self.may_have_names
                && types.iter().any(is_char)
                && items.iter().any(|item| item.ty() == Some(Type::Text)),
            "an IN list that mixes CHAR and what may be a name",
        )])
    }
}

//! `ALTER MATERIALIZED VIEW`, and how a view's options reach its inner views.
//!
//! Inner views hold most of the state of an outer join, a subquery or a ranking, so an option is true
//! of a view only if they have it too. The exception is `on_error = 'skip'`: they pass their errors
//! on, and the view's own policy decides about them.

use std::sync::Arc;

use sqlparser::ast::SqlOption;

use super::{Catalog, Kind, Steps, wrong_kind};
use crate::{SqlError, View, options};

/// Changes views' options.
pub(super) trait Alter: Sized {
    /// Applies `settings` to a view and its inner views. If there are none, this is a RESUME, and the
    /// view is returned.
    fn alter_view(
        &mut self,
        name: &str,
        if_exists: bool,
        settings: Option<Vec<SqlOption>>,
    ) -> Result<Option<Arc<View>>, SqlError>;
}

impl Alter for Catalog {
    fn alter_view(
        &mut self,
        name: &str,
        if_exists: bool,
        settings: Option<Vec<SqlOption>>,
    ) -> Result<Option<Arc<View>>, SqlError> {
        let id = match self.find(name) {
            Some((Kind::View, id)) => id,
            Some(_) => return Err(wrong_kind(name, Kind::View)),
            None if if_exists => return Ok(None),
            None => return Err(SqlError::no_relation(name)),
        };
        let view = self.view(name).cloned();
        let Some(settings) = settings else {
            return Ok(view);
        };
        let mut altered = vec![(id, options::with(self.options(id), &settings)?)];
        for inner in view.iter().flat_map(|view| self.inner_views(view)) {
            let old = self.options(inner.id);
            let mut new = options::with(old, &settings)?;
            new.on_error = new.on_error.min(old.on_error);
            altered.push((inner.id, new));
        }
        for (id, options) in altered {
            self.set_options(id, options);
        }
        Ok(None)
    }
}

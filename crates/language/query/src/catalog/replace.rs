//! Views that are being built to take the place of others, and the readers of those others.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Expr, Selection, SqlError, View};

/// New definitions that will take the place of the views with the same names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The view that the statement named, and then those that read it, in order of id. Each is
    /// given with the id of the view that it replaces.
    pub views: Vec<(u64, Arc<View>)>,
}

impl Replacement {
    /// The id of the new view that the statement named, which identifies the replacement.
    pub fn id(&self) -> u64 {
        self.views.first().map_or(0, |(_, view)| view.id)
    }
}

impl Catalog {
    /// The replacements that are being built, oldest first.
    pub fn replacements(&self) -> &[Replacement] {
        &self.replacements
    }

    /// The new views of all those replacements. No name leads to them yet.
    pub fn pending_views(&self) -> impl Iterator<Item = &Arc<View>> {
        (self.replacements.iter()).flat_map(|it| it.views.iter().map(|(_, view)| view))
    }

    /// This catalog with the views of `replacement` under their names. `None` unless they replace
    /// current views, and leave every materialized view with its sources.
    pub fn after_replacement(&self, replacement: &Replacement) -> Option<Self> {
        let mut after = self.clone();
        for (old, view) in &replacement.views {
            let replaced = after.views.insert(view.name.clone(), view.clone());
            replaced.filter(|it| it.id == *old)?;
        }
        Some(after).filter(|after| after.views().all(|it| after.has_sources_of(it)))
    }

    /// The view that has taken the place of `view`, if one has.
    pub fn successor(&self, view: &View) -> Option<&Arc<View>> {
        let was_replaced = self.former_ids.get(&view.name)?.contains(&view.id);
        self.view(&view.name).filter(|_| was_replaced)
    }

    /// `selection`, rewritten to read the successor of its view, or `None` if that view has none.
    /// It fails unless each column that it uses is still there, with the same type.
    pub fn rebind(&self, selection: &Selection) -> Result<Option<Selection>, SqlError> {
        let Some(view) = self.successor(&selection.view) else {
            return Ok(None);
        };
        let (mut rebound, mut missing) = (selection.clone(), None);
        let mut find = |index: usize, ty| {
            let old = &selection.view.columns[index];
            let mut columns = view.columns.iter();
            let found = columns.position(|new| (&new.name, new.ty) == (&old.name, old.ty));
            missing = missing.or(found.is_none().then_some(old));
            Expr::Column(found.unwrap_or_default(), ty)
        };
        let order = rebound.order.iter_mut().map(|key| &mut key.expr);
        for expr in (rebound.filter.iter_mut().chain(&mut rebound.outputs)).chain(order) {
            *expr = expr.substitute(&mut find);
        }
        if let Some(column) = missing {
            let (view, column, ty) = (&view.name, &column.name, column.ty);
            let message = format!(
                "view \"{view}\" has been replaced, and has no column \"{column}\" of type {ty}"
            );
            return Err(SqlError::new("42703", message));
        }
        rebound.view = view.clone();
        Ok(Some(rebound))
    }
}

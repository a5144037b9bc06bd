//! `CREATE OR REPLACE MATERIALIZED VIEW`.
//!
//! The statement changes no name at once. It adds a [`Replacement`], whose views have ids of their
//! own and are built beside the old ones. The cluster completes it when they can be read, or cancels
//! it if they cannot be built. The views that read the replaced one are compiled again and replaced
//! with it, so that all of them change at the same version. So are the inner views that must start from
//! the same records as one of those.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::meaning::keeps_meaning;
use super::{Catalog, Defined, Kind, PlainViews, Steps, view_definition, wrong_kind};
use crate::{Column, History, Replacement, SqlError, View};

/// Begins replacements.
pub(super) trait Replace: Sized {
    /// Cancels the replacements that no longer fit the catalog, and forgets what was kept for views
    /// that are gone.
    fn tidy_replacements(&mut self);

    /// Whether `replacement` replaces current views, and would leave every view, plain ones too, with its sources.
    fn fits(&self, replacement: &Replacement) -> bool;

    /// Binds the plain views of `after` again, in which `views` have replaced those of this catalog.
    fn rebind_plain_readers_in(
        &self,
        after: &mut Self,
        views: &[(u64, Arc<View>)],
    ) -> Result<(), SqlError>;

    fn columns_of(&self, view: &str) -> &[Column];

    /// Applies a CREATE OR REPLACE of a name that is taken.
    fn replace(&mut self, name: &str, sql: &str) -> Result<Defined, SqlError>;

    fn create_view_from(&mut self, sql: &str, is_new: bool) -> Result<Defined, SqlError>;

    /// The statements of the inner views of `view`.
    fn inner_definitions<'a>(&'a self, view: &'a View) -> Vec<&'a str>;

    /// The view that `sql` would make in place of `old`, and its history. It must have the same inner views.
    fn try_in_place_of(&self, old: &View, sql: &str) -> Result<(Arc<View>, History), SqlError>;

    /// The ids of `old` and of all the views that are built again if `new` replaces it.
    fn rebuilt_with(&self, old: &View, new: (&View, History)) -> BTreeSet<u64>;
}

impl Replace for Catalog {
    fn tidy_replacements(&mut self) {
        let mut replacements = std::mem::take(&mut self.replacements);
        replacements.retain(|it| self.fits(it));
        self.replacements = replacements;
        self.forget_dropped();
    }

    fn fits(&self, replacement: &Replacement) -> bool {
        self.after_replacement(replacement)
            .is_some_and(|mut after| {
                (self.rebind_plain_readers_in(&mut after, &replacement.views)).is_ok()
            })
    }

    fn rebind_plain_readers_in(
        &self,
        after: &mut Self,
        views: &[(u64, Arc<View>)],
    ) -> Result<(), SqlError> {
        views.iter().try_for_each(|(_, view)| {
            after.rebind_plain_readers(&view.name, (self.columns_of(&view.name), &view.columns))
        })
    }

    fn columns_of(&self, view: &str) -> &[Column] {
        self.view(view).map_or(&[], |it| &it.columns)
    }

    fn replace(&mut self, name: &str, sql: &str) -> Result<Defined, SqlError> {
        let old = match (self.find(name), self.view(name)) {
            (Some((Kind::View, _)), Some(old)) => old.clone(),
            _ => return Err(wrong_kind(name, Kind::View)),
        };
        let (new, history) = self.try_in_place_of(&old, sql)?;
        let (ids, mut staged) = (self.rebuilt_with(&old, (&new, history)), self.clone());
        let mut dependents = Vec::from_iter(self.views());
        dependents.retain(|view| view.id != old.id && ids.contains(&view.id));
        dependents.sort_unstable_by_key(|view| view.id);
        // None of them is left for the new definition to read, which would make a cycle.
        staged.remove(&ids);
        let mut defined = staged.create_view_from(sql, true)?;
        let mut views = Vec::from_iter(defined.view.take().map(|view| (old.id, view)));
        // The statement has just made its own inner views again.
        for inner in dependents.extract_if(.., |it| old.inner_views().contains(&it.name)) {
            views.extend(staged.view(&inner.name).map(|new| (inner.id, new.clone())));
        }
        for dependent in dependents {
            let again = staged.create_view_from(&dependent.sql, false);
            let again = again.map_err(|error| {
                let (reader, why) = (&dependent.name, error.message);
                let message =
                    format!("cannot replace view {name}, which view {reader} reads: {why}");
                SqlError::new("2BP01", message)
            })?;
            let view = again
                .view
                .ok_or_else(|| SqlError::internal("a name is taken"))?;
            let query = view_definition(&dependent.sql)?.query;
            let sources = dependent.sources();
            for (_, new) in views.iter().filter(|(id, _)| sources.contains(id)) {
                let columns = (self.columns_of(&new.name), &new.columns[..]);
                keeps_meaning(&new.name, columns, &dependent.name, &query)?;
            }
            // The ids are not enough, since another plain view may lead to the one that was renamed.
            let written_out = |view: &View| view.lowered.as_ref().map(|it| it.query.clone());
            let reads_another =
                !dependent.plain_views().is_empty() && written_out(&view) != written_out(dependent);
            if reads_another || view.plain_views() != dependent.plain_views() {
                let message = format!(
                    "cannot replace view {name}: view {} reads it, and a view that has been renamed",
                    view.name
                );
                return Err(SqlError::new("2BP01", message));
            }
            staged.options.insert(view.id, self.options(dependent.id));
            views.push((dependent.id, view));
        }
        self.rebind_plain_readers_in(&mut staged, &views)?;
        (self.last_id, self.options) = (staged.last_id, staged.options);
        let overlaps = |it: &Replacement| it.views.iter().any(|(old, _)| ids.contains(old));
        self.replacements.retain(|earlier| !overlaps(earlier));
        let replacement = Replacement { views };
        defined.replacement = Some(replacement.id());
        self.replacements.push(replacement);
        Ok(defined)
    }

    fn create_view_from(&mut self, sql: &str, is_new: bool) -> Result<Defined, SqlError> {
        self.create_view(view_definition(sql)?, sql.into(), is_new)
    }

    fn inner_definitions<'a>(&'a self, view: &'a View) -> Vec<&'a str> {
        Vec::from_iter(self.inner_views(view).map(|view| view.sql.as_str()))
    }

    fn try_in_place_of(&self, old: &View, sql: &str) -> Result<(Arc<View>, History), SqlError> {
        let mut trial = self.clone();
        trial.remove(&(self.inner_views(old).map(|it| it.id).chain([old.id])).collect());
        // A replacement swaps views one for one, so it can neither add an inner view nor drop one.
        let new = (trial.create_view_from(sql, true)?.view)
            .filter(|new| trial.inner_definitions(new) == self.inner_definitions(old));
        let what = "CREATE OR REPLACE that adds, changes or removes an inner view";
        let new = new.ok_or_else(|| SqlError::unsupported(what))?;
        let history = trial.options(new.id).history;
        Ok((new, history))
    }

    fn rebuilt_with(&self, old: &View, new: (&View, History)) -> BTreeSet<u64> {
        let (mut ids, mut waiting) = (BTreeSet::from([old.id]), vec![(old.id, new)]);
        let readers = Vec::from_iter(self.views().map(|view| (view, view.sources())));
        while let Some((id, (view, history))) = waiting.pop() {
            let mut next = match history {
                History::Retained => self.starting_with(id, view),
                History::Complete => Vec::new(),
            };
            next.extend((readers.iter().filter(|it| it.1.contains(&id))).map(|it| it.0));
            for view in next.into_iter().filter(|view| ids.insert(view.id)) {
                waiting.push((view.id, (view, self.options(view.id).history)));
            }
        }
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Define;

    #[test]
    fn an_old_view_with_an_inner_order_does_not_keep_its_source_from_being_replaced() {
        let source = "MATERIALIZED VIEW peaks AS SELECT k, max(x) AS peak FROM loads GROUP BY k";
        let reader = "CREATE MATERIALIZED VIEW old AS \
            SELECT * FROM (SELECT * FROM peaks ORDER BY peak LIMIT 5) s LIMIT 9";
        let mut catalog = Catalog::default();
        let schema = format!("CREATE STREAM loads (k INT, x INT); CREATE {source}");
        catalog.apply_all(&schema).unwrap();
        assert!(catalog.apply(reader).is_err());
        catalog.create_view_from(reader, false).unwrap();
        let replacing = format!("CREATE OR REPLACE {source} HAVING k > 0");
        assert!(catalog.apply(&replacing).unwrap().replacement.is_some());
    }
}

//! `CREATE OR REPLACE MATERIALIZED VIEW`.
//!
//! The statement changes no name at once. It adds a [`Replacement`], whose views have ids of their
//! own and are built beside the old ones. The cluster completes it when they can be read, or cancels
//! it if they cannot be built. The views that read the replaced one are compiled again and replaced
//! with it, so that all of them change at the same version. Each gets all its inner views afresh. Which of
//! the new views are needless, and which can start from an old one's rows, is for the caller to find.

use std::collections::BTreeSet;
use std::sync::Arc;

use sqlparser::ast::{Expr, SqlOption};

use super::meaning::keeps_meaning;
use super::stream_text::name_of;
use super::{Catalog, Defined, Kind, PlainViews, Steps, view_definition, wrong_kind};
use crate::compile::in_form_of;
use crate::{Column, Replacement, SqlError, Stream, View, ViewOptions};

/// `view` and its inner views as this build compiles its text, or nothing if that can no longer be bound.
pub fn compile_again(catalog: &Catalog, view: &View) -> Vec<Arc<View>> {
    let mut staged = catalog.clone();
    let inner = catalog.inner_views(view).map(|it| it.id);
    staged.remove(&inner.chain([view.id]).collect());
    let family = catalog.with_inner_views(&view.clone().into());
    let create = || staged.create_view_from(&view.sql, false);
    let again = crate::contain(|| in_form_of(&family, create));
    (again.ok().and_then(|it| it.view)).map_or_else(Vec::new, |it| staged.with_inner_views(&it))
}

/// Puts a copy of a reader's `family` in `staged`, if an earlier release compiled it, its text was refused even in
/// `before`, and its sources still look the same. Otherwise it would keep them, and so their other readers, as they are.
fn carry_over(before: &Catalog, staged: &mut Catalog, family: &[Arc<View>]) -> Option<Defined> {
    let outer =
        (family.first()).filter(|it| it.is_earlier() && compile_again(before, it).is_empty())?;
    let (mut parts, mut grown, mut is_alike) = (family.to_vec(), staged.clone(), true);
    parts.sort_unstable_by_key(|it| it.id);
    for part in parts {
        grown.last_id += 1;
        let mut copy = View {
            id: grown.last_id,
            ..View::clone(&part)
        };
        copy.edit_streams(
            |it| match (it.view(), before.view(&it.name), grown.view(&it.name)) {
                (None, ..) => {}
                (_, Some(old), Some(new)) if old.id == it.id => {
                    is_alike &= old.as_stream()
                        == Stream {
                            id: old.id,
                            ..new.as_stream()
                        };
                    it.id = new.id;
                }
                _ => is_alike = false,
            },
        );
        grown.views.insert(copy.name.clone(), Arc::new(copy));
    }
    *staged = is_alike.then_some(grown)?;
    Some(Defined {
        view: staged.view(&outer.name).cloned(),
        ..Defined::default()
    })
}

/// Adds the `old` view's priority and replicas to `settings`, unless they are named there.
fn keep_protection(old: ViewOptions, settings: &mut Vec<SqlOption>) {
    let (priority, replicas) = (old.priority.to_string(), old.replicas.to_string());
    for (name, value) in [("priority", priority), ("replicas", replicas)] {
        if settings.iter().all(|it| name_of(it) != name) {
            settings.push(SqlOption::KeyValue {
                key: name.into(),
                value: Expr::Identifier(value.as_str().into()),
            });
        }
    }
}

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

    /// `view` and its inner views, in that order.
    fn with_inner_views(&self, view: &Arc<View>) -> Vec<Arc<View>>;

    /// The views that read `old` or one of its inner views, directly or not, oldest first. An inner view
    /// counts as the view that has it.
    fn readers_of(&self, old: &Arc<View>) -> Vec<Arc<View>>;

    /// Adds `replacement`, and cancels the earlier ones that would replace any of the same views.
    fn begin(&mut self, replacement: Replacement) -> u64;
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
            .is_some_and(|mut after| match &replacement.stream {
                Some(stream) => super::columns::suits_plain_views(self, stream),
                None => (self.rebind_plain_readers_in(&mut after, &replacement.views)).is_ok(),
            })
    }

    fn rebind_plain_readers_in(
        &self,
        after: &mut Self,
        views: &[(u64, Arc<View>)],
    ) -> Result<(), SqlError> {
        views.iter().try_for_each(|(_, view)| {
            after.rebind_plain_readers(
                &view.name,
                (self.columns_of(&view.name), view.visible_columns()),
                |text| self.bind_plain(text).is_err(),
            )
        })
    }

    fn columns_of(&self, view: &str) -> &[Column] {
        self.view(view).map_or(&[], |it| it.visible_columns())
    }

    fn replace(&mut self, name: &str, sql: &str) -> Result<Defined, SqlError> {
        let old = match (self.find(name), self.view(name)) {
            (Some((Kind::View, _)), Some(old)) => old.clone(),
            _ => return Err(wrong_kind(name, Kind::View)),
        };
        let (dependents, mut staged) = (self.readers_of(&old), self.clone());
        if let Some(outer) = dependents
            .iter()
            .find(|it| it.inner_views().contains(&old.name))
        {
            let message = format!(
                "{name} is a part of view {}: replace that instead",
                outer.name
            );
            return Err(SqlError::new("2BP01", message));
        }
        let doomed = dependents.iter().chain([&old]);
        let doomed = doomed.flat_map(|it| self.with_inner_views(it));
        // None of them is left for the new definition to read, which would make a cycle.
        staged.remove(&doomed.map(|it| it.id).collect());
        let paired = |staged: &Self, old: &View| {
            let new = staged.view(&old.name).into_iter();
            let new = new.flat_map(|it| staged.with_inner_views(it));
            Vec::from_iter(new.map(|new| (self.view(&new.name).map_or(old.id, |it| it.id), new)))
        };
        let mut definition = view_definition(sql)?;
        keep_protection(self.options(old.id), &mut definition.options);
        let create = || staged.create_view(definition, sql.into(), true);
        let mut defined = in_form_of(&self.with_inner_views(&old), create)?;
        defined.view = None;
        let mut views = paired(&staged, &old);
        for dependent in dependents {
            let family = self.with_inner_views(&dependent);
            let again = in_form_of(&family, || staged.create_view_from(&dependent.sql, false));
            let again = again.or_else(|error| carry_over(self, &mut staged, &family).ok_or(error));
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
            let read =
                BTreeSet::from_iter(family.iter().flat_map(|it| it.streams()).map(|it| &it.name));
            for (_, new) in views.iter().filter(|(_, new)| read.contains(&new.name)) {
                let columns = (self.columns_of(&new.name), &new.columns[..]);
                keeps_meaning(&new.name, columns, &dependent.name, &query)?;
            }
            if BTreeSet::from_iter(view.plain_views())
                != BTreeSet::from_iter(dependent.plain_views())
            {
                let message = format!(
                    "cannot replace view {name}: view {} reads it, and a view that has been renamed",
                    view.name
                );
                return Err(SqlError::new("2BP01", message));
            }
            for (old, new) in paired(&staged, &dependent) {
                let mut options = self.options(old);
                if self.view(&new.name).is_none() {
                    options.on_error = staged.options(new.id).on_error;
                }
                staged.options.insert(new.id, options);
                views.push((old, new));
            }
        }
        self.rebind_plain_readers_in(&mut staged, &views)?;
        (self.last_id, self.options) = (staged.last_id, staged.options);
        let stream = None;
        defined.replacement = Some(self.begin(Replacement { views, stream }));
        Ok(defined)
    }

    fn begin(&mut self, replacement: Replacement) -> u64 {
        let (id, replaced) = (replacement.id(), replacement.views.iter());
        let replaced = BTreeSet::from_iter(replaced.map(|(old, _)| *old));
        (self.replacements).retain(|it| it.views.iter().all(|(old, _)| !replaced.contains(old)));
        self.replacements.push(replacement);
        id
    }

    fn create_view_from(&mut self, sql: &str, is_new: bool) -> Result<Defined, SqlError> {
        self.create_view(view_definition(sql)?, sql.into(), is_new)
    }

    fn with_inner_views(&self, view: &Arc<View>) -> Vec<Arc<View>> {
        [view]
            .into_iter()
            .chain(self.inner_views(view))
            .cloned()
            .collect()
    }

    fn readers_of(&self, old: &Arc<View>) -> Vec<Arc<View>> {
        let inner = BTreeSet::from_iter(self.views().flat_map(|it| it.inner_views()));
        let others = (self.views()).filter(|it| it.id != old.id && !inner.contains(&it.name));
        let mut others = Vec::from_iter(others.filter(|it| it.reads_views()).cloned());
        others.sort_unstable_by_key(|view| view.id);
        let mut ids = BTreeSet::from_iter(self.with_inner_views(old).iter().map(|it| it.id));
        others.retain(|view| {
            let family = self.with_inner_views(view);
            let is_reader = family.iter().any(|it| !it.sources().is_disjoint(&ids));
            ids.extend(family.iter().map(|it| it.id).filter(|_| is_reader));
            is_reader
        });
        others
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

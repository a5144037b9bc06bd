//! Views that are not materialized. Such a view is only a name for a query, which is written out in
//! every read and every materialized view that uses it.
//!
//! Its text is bound again at each use, so what it reads must not change under it. Dropping any of
//! that takes CASCADE, and replacing it must leave the view's columns as they are.

use std::collections::BTreeSet;
use std::sync::Arc;

use sqlparser::ast;

use super::meaning::keeps_meaning;
use super::names::Names;
use super::{Catalog, Defined, Steps, name_columns, wrong_kind};
use crate::bind::bind_query;
use crate::definition::{Definition, Kind, ViewDefinition};
use crate::{Column, PlainView, SqlError, View, contain, syntax, tokens};

/// A plain view's text.
pub(crate) trait PlainText: Sized {
    /// Its query, whose columns may have other names than the view's.
    fn query(&self) -> Result<Box<ast::Query>, SqlError>;

    fn definition(&self) -> Result<ViewDefinition, SqlError>;
}

impl PlainText for PlainView {
    fn query(&self) -> Result<Box<ast::Query>, SqlError> {
        Ok(self.definition()?.query)
    }

    fn definition(&self) -> Result<ViewDefinition, SqlError> {
        let source = tokens::split(&self.sql)?.into_iter().next();
        match source.map(|source| source.parse(Definition::parse)) {
            Some(Ok(Some(Definition::PlainView(view)))) => Ok(view),
            _ => Err(SqlError::internal("a view's text does not define it")),
        }
    }
}

/// Defines plain views.
pub(super) trait PlainViews: Sized {
    fn create_plain_view(
        &mut self,
        written: ViewDefinition,
        sql: String,
    ) -> Result<Defined, SqlError>;

    /// The columns of a view, and the names that it reads.
    fn bind_plain(
        &self,
        view: &ViewDefinition,
    ) -> Result<(Vec<Column>, BTreeSet<String>), SqlError>;

    /// Checks the view that has just taken the place of `old`.
    fn check_plain_replacement(&mut self, old: &PlainView) -> Result<(), SqlError>;

    /// Binds the plain views that read `name` again, now that it has a new definition, given its old
    /// and its new columns. Refuses that if it changes their columns or their meaning.
    fn rebind_plain_readers(
        &mut self,
        name: &str,
        change: (&[Column], &[Column]),
        was_refused: impl Fn(&ViewDefinition) -> bool,
    ) -> Result<(), SqlError>;
}

impl PlainViews for Catalog {
    fn create_plain_view(
        &mut self,
        written: ViewDefinition,
        sql: String,
    ) -> Result<Defined, SqlError> {
        syntax::refuse([(!written.options.is_empty(), "an option of CREATE VIEW")])?;
        let name = &written.name;
        let is_wanted = match self.find(name) {
            Some((Kind::PlainView, _)) if written.or_replace => true,
            Some(_) if written.or_replace => return Err(wrong_kind(name, Kind::PlainView)),
            _ => self.is_free(name, written.if_not_exists)?,
        };
        if is_wanted {
            let (columns, reads) = self.bind_plain(&written)?;
            let view = PlainView {
                id: self.last_id + 1,
                name: name.clone(),
                sql,
                columns,
                reads,
            };
            let mut grown = self.clone();
            grown.last_id = view.id;
            grown.plain.insert(name.clone(), Arc::new(view));
            if let Some(old) = self.plain_view(name) {
                grown.check_plain_replacement(old)?;
            }
            *self = grown;
        }
        Ok(Defined {
            tag: "CREATE VIEW".into(),
            ..Defined::default()
        })
    }

    fn bind_plain(
        &self,
        view: &ViewDefinition,
    ) -> Result<(Vec<Column>, BTreeSet<String>), SqlError> {
        let names = Names::new(self);
        let mut columns = bind_query(&names, &view.query)?.columns;
        name_columns(&mut columns, view.column_names.clone())?;
        Ok((columns, names.into_used()))
    }

    fn check_plain_replacement(&mut self, old: &PlainView) -> Result<(), SqlError> {
        let (name, new) = (&old.name, &self.plain[&old.name]);
        if new.reads.contains(name) {
            let message = format!("view \"{name}\" would read itself");
            return Err(SqlError::new("42P17", message));
        }
        if !starts_with(&new.columns, &old.columns) {
            let message = format!("cannot drop, rename or retype the columns of view \"{name}\"");
            return Err(SqlError::new("42P16", message));
        }
        let uses_old = |view: &&Arc<View>| view.plain_views().contains(&old.id);
        if let Some(reader) = self.views().chain(self.pending_views()).find(uses_old) {
            let message = format!(
                "cannot replace view {name}, which materialized view {} was built from",
                reader.name
            );
            return Err(SqlError::new("2BP01", message));
        }
        let new = new.clone();
        self.rebind_plain_readers(name, (&old.columns, &new.columns), |_| false)
    }

    fn rebind_plain_readers(
        &mut self,
        name: &str,
        change: (&[Column], &[Column]),
        was_refused: impl Fn(&ViewDefinition) -> bool,
    ) -> Result<(), SqlError> {
        let readers = self.plain_views().filter(|view| view.reads.contains(name));
        for mut reader in Vec::from_iter(readers.cloned()) {
            let definition = reader.definition()?;
            let why = match self.bind_plain(&definition) {
                Ok((columns, reads))
                    if columns.len() == reader.columns.len()
                        && starts_with(&columns, &reader.columns) =>
                {
                    keeps_meaning(name, change, &reader.name, &definition.query)?;
                    Arc::make_mut(&mut reader).reads = reads;
                    self.plain.insert(reader.name.clone(), reader);
                    continue;
                }
                Ok(_) => "its columns would change".into(),
                Err(_) if change.0 == change.1 && was_refused(&definition) => continue,
                Err(error) => error.message,
            };
            let message = format!(
                "cannot replace view {name}, which view {} reads: {why}",
                reader.name
            );
            return Err(SqlError::new("2BP01", message));
        }
        Ok(())
    }
}

/// Whether the first of `columns` have the names of the `old` ones, and their types as a client sees them.
fn starts_with(columns: &[Column], old: &[Column]) -> bool {
    let is_kept = |(new, old): (&Column, &Column)| {
        (&new.name, new.declared) == (&old.name, old.declared) && crate::seems_alike(old, new)
    };
    columns.len() >= old.len() && columns.iter().zip(old).all(is_kept)
}

/// The plain views that are written out in `query`, directly or in one another.
pub fn plain_views_in(catalog: &Catalog, query: &ast::Query) -> Vec<Arc<PlainView>> {
    let names = Names::new(catalog);
    // What is wrong with the query is reported when it is planned.
    let _ = contain(|| bind_query(&names, query));
    let used = names.into_used();
    Vec::from_iter(
        used.iter()
            .filter_map(|name| catalog.plain_view(name).cloned()),
    )
}

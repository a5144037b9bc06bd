//! `ALTER`, and how a view's options reach its inner views.
//!
//! Inner views hold most of the state of an outer join, a subquery or a ranking, so an option is true
//! of a view only if they have it too. The exception is `on_error = 'skip'`: they pass their errors
//! on, and the view's own policy decides about them.

use std::sync::Arc;

use sqlparser::ast::SqlOption;

use super::{Catalog, Kind, Steps, columns, declare, outdated, rename, retention, wrong_kind};
use crate::definition::Definition;
use crate::{Defined, OnError, SqlError, View, options};

/// Changes what exists.
pub(super) trait Alter: Sized {
    /// Applies an ALTER or a REFRESH.
    fn alter(&mut self, alteration: Definition) -> Result<Defined, SqlError>;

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
    fn alter(&mut self, alteration: Definition) -> Result<Defined, SqlError> {
        let mut defined = Defined::default();
        match alteration {
            Definition::AlterView {
                name,
                options: None,
                ..
            } if let Some(stream) = self.stream(&name).filter(|it| it.topic.is_some()) => {
                defined.tag = format!("ALTER {}", stream.noun()).to_uppercase();
                defined.accepted = Some(stream.id);
            }
            Definition::AlterView {
                name,
                if_exists,
                options,
            } => {
                defined.tag = "ALTER MATERIALIZED VIEW".into();
                defined.resumed = self.alter_view(&name, if_exists, options)?;
            }
            Definition::AlterColumns {
                kind,
                name,
                if_exists,
                changes,
            } => {
                defined.tag = format!("ALTER {kind}").to_uppercase();
                if !if_exists || self.find(&name).is_some() {
                    let (stream, mut next) = (self.require_stream(&name)?, self.clone());
                    defined.replacement = columns::alter(&mut next, stream, changes)?;
                    *self = next;
                }
            }
            Definition::AlterOwner {
                kind,
                name,
                if_exists,
                owner,
            } => {
                defined.tag = format!("ALTER {kind}").to_uppercase();
                defined.given = match self.find(&name) {
                    Some((Kind::PlainView, id)) => Some((owner, vec![id])),
                    Some((Kind::View, id)) => {
                        Some((owner, self.family_of(id).iter().map(|it| it.id).collect()))
                    }
                    Some(_) => Some((owner, Vec::new())),
                    None if if_exists => None,
                    None => return Err(SqlError::no_relation(&name)),
                };
            }
            Definition::AlterTable(settings)
                if settings.kind == Kind::Stream
                    || matches!(self.find(&settings.name), Some((Kind::Stream, _))) =>
            {
                defined.tag = format!("ALTER {}", settings.kind).to_uppercase();
                retention::alter(self, settings)?;
            }
            Definition::AlterTable(settings) => defined = declare::alter_table(self, settings)?,
            Definition::Rename {
                kind,
                name,
                new_name,
                if_exists,
            } => {
                defined.tag = format!("ALTER {kind}").to_uppercase();
                if !if_exists || self.find(&name).is_some() {
                    *self = rename::renamed(self, &name, &new_name)?;
                }
            }
            Definition::Refresh(name) => {
                defined.tag = "REFRESH MATERIALIZED VIEW".into();
                self.alter_view(&name, false, Some(Vec::new()))?;
            }
            _ => return Err(SqlError::internal("the statement alters nothing")),
        }
        Ok(defined)
    }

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
        let starts_to_skip =
            altered[0].1.on_error == OnError::Skip && self.options(id).on_error != OnError::Skip;
        if starts_to_skip
            && view
                .as_ref()
                .is_some_and(|it| outdated::lacks_refinement(self, it))
        {
            let message = format!(
                "view \"{name}\" cannot skip failing records: to keep its rows through an upgrade or a replacement, it has \
                 a plan in which they would still count in windows and outer joins. Replace it WITH \
                 (on_error = 'skip'), adding history = 'retained' to give up its trimmed input"
            );
            return Err(SqlError::new("55000", message));
        }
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

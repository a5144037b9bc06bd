//! Which schema a bare name means.
//!
//! Reads follow a session's `search_path`. Writes, subscriptions and definitions know only `public`,
//! so they are refused where the path would give one of their names another meaning.

use std::ops::ControlFlow;

use skewproof_query::SqlError;
use skewproof_sql::Write;
use skewproof_sql::ast::{self, Visit};

use crate::command::Command;
use crate::names;
use crate::pg_catalog::{self, PG_CATALOG};
use crate::system::{self, PUBLIC};

const SCHEMAS: [&str; 4] = [PUBLIC, PG_CATALOG, system::SCHEMA, "information_schema"];

/// The schemas of a path that exist, in its order.
#[derive(Clone)]
pub(crate) struct SearchPath(Vec<&'static str>);

impl SearchPath {
    pub fn parse(setting: &str) -> Self {
        let mut schemas = Vec::new();
        for written in setting.split(',') {
            let name = match written.trim().trim_matches('"') {
                default if default.eq_ignore_ascii_case("default") => PUBLIC,
                name => name,
            };
            let known = SCHEMAS.into_iter().find(|it| it.eq_ignore_ascii_case(name));
            schemas.extend(known.filter(|schema| !schemas.contains(schema)));
        }
        Self(schemas)
    }

    pub fn schemas(&self) -> &[&'static str] {
        &self.0
    }

    /// Where a bare name is looked for. That always includes `pg_catalog`.
    pub fn searched(&self) -> impl Iterator<Item = &'static str> {
        let implicit = (!self.0.contains(&PG_CATALOG)).then_some(PG_CATALOG);
        self.0.iter().copied().chain(implicit)
    }

    /// Whether a search for `name` gets as far as `schema`.
    pub fn reaches(&self, schema: &str, name: &str) -> bool {
        let is_in = |earlier| {
            let qualified = format!("{earlier}.{name}");
            pg_catalog::table(&qualified).is_some() || system::table(&qualified).is_some()
        };
        self.searched().find(|&it| it == schema || is_in(it)) == Some(schema)
    }

    /// Refuses a command that would take a name to be in `public` although this path does not.
    pub fn check(&self, command: &Command) -> Result<(), SqlError> {
        if self.0.first() == Some(&PUBLIC) {
            return Ok(());
        }
        let is_hidden = |name: &str| !self.reaches(PUBLIC, name);
        let (is_refused, what) = match command {
            Command::Define(_) => {
                let first = self.0.iter().find(|&&schema| schema != PG_CATALOG);
                (first != Some(&PUBLIC), "a definition")
            }
            Command::CopyFrom(copy) => (is_hidden(&copy.name), "COPY FROM"),
            Command::Write(statement) => {
                let target = Write::target(statement)?;
                let is_bare = has_bare_name(statement, |name| name == target);
                (is_bare && is_hidden(&target), "a write to a bare name")
            }
            Command::Subscribe(query, _) => {
                (has_bare_name(query, is_hidden), "SUBSCRIBE to a bare name")
            }
            _ => return Ok(()),
        };
        match is_refused {
            true => Err(SqlError::unsupported(format_args!(
                "{what} under a search_path that does not begin with public"
            ))),
            false => Ok(()),
        }
    }
}

fn has_bare_name(tree: &impl Visit, is_sought: impl Fn(&str) -> bool) -> bool {
    let found = ast::visit_relations(tree, |name| {
        match name.0.len() == 1 && is_sought(&names::dotted(name)) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    found.is_break()
}

//! Views that are not materialized. Such a view is only a name for a query.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Column};

/// A `CREATE VIEW`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainView {
    /// Never given to another stream or view, nor to one that replaces it.
    pub id: u64,
    /// Lower case, unless it was quoted.
    pub name: String,
    /// The statement that created it.
    #[serde(deserialize_with = "crate::stored_text::deserialize")]
    pub sql: String,
    /// What a reader sees.
    pub columns: Vec<Column>,
    /// The names of the relations that it reads, through other plain views too.
    pub reads: BTreeSet<String>,
}

impl Catalog {
    /// The view with this name, if it is not materialized.
    pub fn plain_view(&self, name: &str) -> Option<&Arc<PlainView>> {
        self.plain.get(name)
    }

    /// Every such view, by name. [`Catalog::views`] has none of them.
    pub fn plain_views(&self) -> impl Iterator<Item = &Arc<PlainView>> {
        self.plain.values()
    }

    /// Each view that reads a plain view or is one, with its id and a name that it reads.
    pub(super) fn plain_dependencies(&self) -> impl Iterator<Item = (&String, u64, &String)> {
        let of_plain = (self.plain_views())
            .flat_map(|view| view.reads.iter().map(|read| (&view.name, view.id, read)));
        let of_materialized = self.views().flat_map(|view| {
            let read = (view.plain_views().iter())
                .filter_map(|id| self.plain_views().find(|plain| plain.id == *id));
            read.map(|read| (&view.name, view.id, &read.name))
        });
        of_plain.chain(of_materialized)
    }
}

//! Views whose definitions were logged, and then could not be applied.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, SqlError};

/// A view that has a name and nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenView {
    /// Never given to another stream or view.
    pub id: u64,
    /// Lower case, unless it was quoted.
    pub name: String,
    /// The statement that failed, or the start of it.
    pub sql: String,
    /// Why it failed.
    pub reason: String,
}

impl Catalog {
    /// Every broken view, by name. [`Catalog::views`] has none of them.
    pub fn broken_views(&self) -> impl Iterator<Item = &Arc<BrokenView>> {
        self.broken.values()
    }

    /// The error for using a name that is neither a stream's nor a working view's.
    pub fn missing(&self, name: &str) -> SqlError {
        match self.broken.get(name) {
            None => SqlError::no_relation(name),
            Some(view) => SqlError::new(
                "55000",
                format!("view \"{name}\" cannot be built: {}", view.reason),
            ),
        }
    }
}

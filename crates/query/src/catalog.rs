//! The streams and views that exist: a pure function of the statements applied so far.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Explained, SqlError, Stream, View};

/// Streams and views by name. They share one namespace and one sequence of ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    streams: BTreeMap<String, Arc<Stream>>,
    views: BTreeMap<String, Arc<View>>,
    last_id: u64,
}

/// What a definition changed. Only the tag is set if `IF [NOT] EXISTS` made it do nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Defined {
    /// The command tag for the client, such as `CREATE STREAM`.
    pub tag: String,
    /// The stream that it created.
    pub stream: Option<Arc<Stream>>,
    /// The view that it created.
    pub view: Option<Arc<View>>,
    /// The ids of the streams and views that it dropped.
    pub dropped: Vec<u64>,
}

impl Catalog {
    /// The stream with this name.
    pub fn stream(&self, name: &str) -> Option<&Arc<Stream>> {
        self.streams.get(name)
    }

    /// The view with this name.
    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.views.get(name)
    }

    /// Every stream, by name.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.streams.values()
    }

    /// Every view, by name.
    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.views.values()
    }

    /// Applies one CREATE STREAM, CREATE MATERIALIZED VIEW or DROP. An error changes nothing.
    pub fn apply(&mut self, _sql: &str) -> Result<Defined, SqlError> {
        Err(SqlError::unsupported("CREATE"))
    }

    /// Applies each statement of a script, stopping at the first error.
    pub fn apply_all(&mut self, _script: &str) -> Result<(), SqlError> {
        Err(SqlError::unsupported("CREATE"))
    }

    /// The view that EXPLAIN should describe: the one named, the one that a query reads, or else
    /// the query compiled as a view that does not exist, with id 0.
    pub fn explained(&self, _subject: &Explained) -> Result<Arc<View>, SqlError> {
        Err(SqlError::unsupported("EXPLAIN"))
    }
}

//! What names mean in a query that is only bound, to learn its columns, and never run.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use crate::plan::{Environment, FunctionBody, HostFunction, Relation};
use crate::{Catalog, SqlError, Type, Value};

/// A catalog's streams and views, and the clock.
pub(crate) struct Names<'a> {
    catalog: &'a Catalog,
    used: RefCell<BTreeSet<String>>,
}

impl<'a> Names<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        let used = RefCell::default();
        Self { catalog, used }
    }

    /// The names of the relations that were asked for.
    pub fn into_used(self) -> BTreeSet<String> {
        self.used.into_inner()
    }
}

impl Environment for Names<'_> {
    fn relation(&self, schema: Option<&str>, name: &str) -> Result<Option<Relation>, SqlError> {
        self.used.borrow_mut().insert(name.into());
        let is_public = schema.is_none_or(|schema| schema == "public");
        match self.catalog.stream(name) {
            Some(stream) if is_public && stream.table.is_none() => {
                Ok(Some(Relation::Table(name.into(), stream.columns.clone())))
            }
            _ => self.catalog.relation(schema, name),
        }
    }

    fn functions(&self, name: &str) -> Result<Vec<HostFunction>, SqlError> {
        let returns = match name {
            "now" | "current_timestamp" | "transaction_timestamp" => Type::TimestampTz,
            "localtimestamp" | "current_version_time" => Type::Timestamp,
            "current_date" => Type::Date,
            "current_version" => Type::BigInt,
            _ => return Ok(Vec::new()),
        };
        Ok(vec![HostFunction {
            takes: Vec::new(),
            returns,
            body: FunctionBody(Arc::new(|_| Ok(Value::Null))),
        }])
    }
}

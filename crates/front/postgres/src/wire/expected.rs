//! The columns that a client expects of a prepared statement.
//!
//! A statement is planned again for each execution, so its result changes when its view does. But a
//! driver asks for the columns once, and then names and decodes every result by them. Rows are
//! therefore sent only if their columns are those that the client last learnt.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use skewproof_query::{Column, SqlError};

use super::values;

pub(super) const CHANGED_RESULT: &str = "cached plan must not change result type";

/// Shared by a statement and its portals.
#[derive(Clone, Default)]
pub(crate) struct ExpectedColumns(Arc<Mutex<Learnt>>);

#[derive(Default)]
struct Learnt {
    /// Each column's name, and its type's number.
    fields: Option<Vec<(String, u32)>>,
    /// Whether they were given for the statement as a whole, and not for one of its portals.
    is_of_statement: bool,
}

impl ExpectedColumns {
    /// Notes that the statement has been described.
    pub fn describe_statement(&self, columns: Option<&[Column]>) {
        *self.learnt() = Learnt {
            fields: columns.map(fields),
            is_of_statement: columns.is_some(),
        };
    }

    /// Notes that a portal is being described. A client that relies on that alone learns of a change.
    pub fn describe_portal(&self, columns: &[Column]) -> Result<(), SqlError> {
        if !self.learnt().is_of_statement {
            self.learnt().fields = None;
        }
        self.check(columns)
    }

    /// Refuses a result that the client would misread. One that never asks expects the first.
    pub fn check(&self, columns: &[Column]) -> Result<(), SqlError> {
        let found = fields(columns);
        if *self.learnt().fields.get_or_insert_with(|| found.clone()) != found {
            return Err(SqlError::new("0A000", CHANGED_RESULT));
        }
        Ok(())
    }

    fn learnt(&self) -> MutexGuard<'_, Learnt> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn fields(columns: &[Column]) -> Vec<(String, u32)> {
    let field = |column: &Column| (column.name.clone(), values::oid_of(column.ty));
    columns.iter().map(field).collect()
}

//! Compiles a CREATE, ALTER or DROP into an entry of the control log, and a repeated read into a kept view.
//!
//! Only a gateway runs this, once for each statement, and it logs the results. So the compiler, the
//! limits and the rules of sharing may all change without touching what is stored. This crate does no I/O.

mod kept;
mod sharing;
mod trial;

use skewproof_control::{Command, ControlState, Definition, Owner, Owners};
use skewproof_query::{Catalog, Defined, SqlError, within_effort};

pub use kept::keeping;
pub use trial::try_definition;

/// Applies a definition to a copy of `catalog`, unless it is wrong or is not for `author` to make.
/// `None` stands for an administrator. The definition has no epoch or premise, and shares nothing.
pub fn try_as(
    author: Option<&Owner>,
    catalog: &Catalog,
    owners: &Owners,
    sql: &str,
) -> Result<(Catalog, Definition, Defined), SqlError> {
    let (next, mut defined) = within_effort(|| try_definition(catalog, sql))?;
    let change = catalog.change_to(&next);
    if let Some(author) = author {
        owners.check(author, (catalog, &next), (&change, &defined))?;
        check_owned_name(&defined)?;
    }
    defined.new_ids = Vec::from_iter(catalog.last_id + 1..=next.last_id);
    let definition = Definition {
        sql: sql.into(),
        owners: owners.edits(author, (catalog, &next), &change),
        resumed: next.resumed_by(&defined),
        change,
        ..Definition::default()
    };
    Ok((next, definition, defined))
}

/// What `sql` would do in `state`, for the log and for its author. The caller adds any premise.
pub fn compile(
    state: &ControlState,
    author: Option<&Owner>,
    sql: &str,
) -> Result<(Definition, Defined), SqlError> {
    let (next, mut definition, defined) = try_as(author, &state.catalog, &state.owners, sql)?;
    definition.epoch = state.catalog_epoch;
    definition.sharing = sharing::choose(state, &next, defined.view.as_deref());
    Ok((definition, defined))
}

/// The command for an administrator's `sql`, with no premise.
pub fn command(state: &ControlState, sql: &str) -> Result<Command, SqlError> {
    Ok(compile(state, None, sql)?.0.into())
}

/// A new view takes an existing one for its inner view if that has the name and the text. The owner of
/// that one could then suspend it, or hide its errors.
fn check_owned_name(defined: &Defined) -> Result<(), SqlError> {
    if defined
        .view
        .as_ref()
        .is_some_and(|view| view.name.contains('#'))
    {
        let why =
            "permission denied: only an administrator may put # in a materialized view's name";
        return Err(SqlError::new("42501", why));
    }
    Ok(())
}

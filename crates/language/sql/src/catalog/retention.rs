//! `ALTER STREAM ... SET (retention = ...)` and `RESET (retention)`.
//!
//! A view's copy of a stream says for how long the view can count on finding its records. So the copy
//! takes a shorter retention at once, and never a longer one, which brings nothing back.

use std::sync::Arc;

use super::stream_text::{StreamText, name_of};
use super::{Catalog, Steps};
use crate::definition::{TableSettings, retention};
use crate::{Marks, SqlError, Stream, syntax};

pub(super) fn alter(catalog: &mut Catalog, settings: TableSettings) -> Result<(), SqlError> {
    if settings.if_exists && catalog.find(&settings.name).is_none() {
        return Ok(());
    }
    let named = catalog.require_stream(&settings.name)?;
    let mut options = settings.set.iter().map(name_of).chain(settings.reset);
    if let Some(other) = options.find(|it| it != "retention") {
        return Err(SqlError::unsupported(format_args!(
            "altering the option {other}"
        )));
    }
    syntax::refuse([(named.table.is_some(), "a retention for a table")])?;
    let (micros, rejects) = (
        retention(&settings.set)?,
        named.topic.as_ref().map(|it| it.rejects),
    );
    let streams = catalog
        .streams()
        .filter(|it| it.id == named.id || Some(it.id) == rejects);
    for old in Vec::from_iter(streams.cloned()) {
        let (mut text, mut new) = (StreamText::of(&old)?, Stream::clone(&old));
        text.set("retention", None);
        text.options.extend(settings.set.clone());
        new.sql = text.to_string();
        // `None` would say that no record has ever been given up.
        new.retention_micros = micros.or(old.retention_micros.map(|_| i64::MAX));
        if old.past.marks == Marks::IfRetained && old.retention_micros.is_none() && micros.is_some()
        {
            new.past.marks = Marks::Incomplete;
        }
        catalog.edit_views(|view| Ok::<_, SqlError>(view.under_retention_of(&new)))?;
        catalog.streams.insert(new.name.clone(), Arc::new(new));
    }
    Ok(())
}

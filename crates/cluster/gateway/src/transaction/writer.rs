//! Adds the records of one SQL statement to those that its transaction holds.
//!
//! If the statement fails, whoever runs it must roll back, at least to the latest savepoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use skewproof_query::{Catalog, SqlError, Stream, View};
use skewproof_serve::Account;

use super::conflicts::{Basis, Emptied, RowsRead};
use super::draft::id_of;
use super::written::{Place, Source, Written};
use super::{Changes, Draft, altered_meanwhile, unsaved};
use crate::Snapshot;

/// The writes of one statement to one stream.
pub struct Writer {
    changes: Changes,
    stream: Arc<Stream>,
    account: Account,
    place: Place,
    /// The names of the relations that the statement's rows come from.
    read: BTreeSet<String>,
    /// The cluster's catalog when the statement began.
    base: Arc<Catalog>,
    is_misbound: bool,
}

impl Changes {
    /// Begins a statement that writes to a stream of `draft`.
    pub fn writer(&self, draft: &Draft, stream: &Arc<Stream>) -> Result<Writer, SqlError> {
        let mut held = self.held()?;
        let fresh = Written::new(stream.clone(), draft.is_new_stream(stream));
        match held.written_to(&stream.name) {
            Some(earlier) if earlier.extent.records == 0 => {
                let is_same = earlier.stream.id == stream.id;
                let emptied = earlier.extent.emptied.filter(|_| is_same);
                *earlier = fresh;
                earlier.extent.emptied = emptied;
            }
            Some(earlier) => {
                earlier.unaltered_target(draft.catalog())?;
                // IF NOT EXISTS may now have found another session's table, whose rows this statement can read.
                (earlier.stream, earlier.is_new) = (fresh.stream, fresh.is_new);
            }
            None => held.written.push(fresh),
        }
        let place = Place {
            after_definitions: held.definitions.len(),
            after_writes: held.writes,
        };
        held.writes += 1;
        Ok(Writer {
            place,
            is_misbound: false,
            read: BTreeSet::new(),
            base: draft.base().clone(),
            changes: self.clone(),
            stream: stream.clone(),
            account: self.claim(&mut held).account().clone(),
        })
    }
}

fn ended() -> SqlError {
    SqlError::internal("a statement outlived its transaction")
}

impl Writer {
    /// Notes that the statement reads `view`, so that what it writes is saved before the rows of that
    /// view, or of anything under it, can go.
    pub fn note_read(&mut self, draft: &Draft, view: &View) {
        let mut pending = vec![view];
        while let Some(view) = pending.pop() {
            self.read.insert(view.name.clone());
            for stream in view
                .streams()
                .filter(|it| self.read.insert(it.name.clone()))
            {
                let source = stream.view().and(draft.catalog().view(&stream.name));
                pending.extend(source.map(Arc::as_ref));
            }
        }
    }

    /// Fails if the stream is no longer as the statement found it, or was not when its query was bound.
    pub async fn check_unaltered(&self) -> Result<(), SqlError> {
        if self.is_misbound {
            return Err(altered_meanwhile(&self.stream.name));
        }
        let draft = self.changes.draft_for_writing(&self.stream.name).await?;
        let mut held = self.changes.held()?;
        let written = held.written_to(&self.stream.name).ok_or_else(ended)?;
        written.unaltered_target(draft.catalog()).map(drop)
    }

    /// Fails if the stream has other columns at the version that the transaction holds, and so reads.
    pub async fn check_unaltered_since(&self, held: &Snapshot) -> Result<(), SqlError> {
        let (then, own) = (self.changes.draft_at(held).await?, &self.stream);
        let differs = |it: &Arc<Stream>| {
            it.schema() != own.schema() || (it.id != own.id && !then.is_new_stream(it))
        };
        let was_view = then.catalog().view(&own.name).is_some()
            || then.catalog().plain_view(&own.name).is_some();
        match then.catalog().stream(&own.name).map_or(was_view, differs) {
            true => Err(altered_meanwhile(&own.name)),
            false => Ok(()),
        }
    }

    /// Adds the records of an INSERT or a COPY after those that it has. Nothing is saved yet.
    pub fn add(&self, batches: &[RecordBatch]) -> Result<(), SqlError> {
        self.append(batches, false)
    }

    /// The same for an UPDATE, a DELETE or a TRUNCATE.
    pub fn overwrite(&self, batches: &[RecordBatch]) -> Result<(), SqlError> {
        self.append(batches, batches.iter().any(|it| it.num_rows() > 0))
    }

    /// Like [`Self::overwrite`], but the commit fails if any of `rows` has changed. They were read when the table
    /// had at least `since` records.
    pub fn replace(
        &self,
        batches: &[RecordBatch],
        since: u64,
        rows: RowsRead,
    ) -> Result<(), SqlError> {
        self.overwrite(batches)?;
        let count: usize = batches.iter().map(RecordBatch::num_rows).sum();
        let mut held = self.changes.held()?;
        let written = held.written_to(&self.stream.name).ok_or_else(ended)?;
        let end = written.extent.records;
        (written.bases)
            .extend((count > 0).then(|| Arc::new(Basis::new(end - count..end, since, rows))));
        Ok(())
    }

    /// Notes that the statement has deleted every row that the table had after so many `guarded` records.
    pub fn note_emptied(&self, guarded: u64) -> Result<(), SqlError> {
        let mut held = self.changes.held()?;
        let extent = &mut held.written_to(&self.stream.name).ok_or_else(ended)?.extent;
        let records = extent.records;
        extent.emptied.get_or_insert(Emptied { guarded, records });
        Ok(())
    }

    /// Notes the catalog in which the statement's query has been bound. Its rows are taken by position, so
    /// this fails unless the stream has the same columns there.
    pub fn note_binding(&mut self, catalog: &Catalog) -> Result<(), SqlError> {
        let bound = catalog.stream(&self.stream.name);
        self.is_misbound = bound.is_some_and(|it| it.schema() != self.stream.schema());
        match self.is_misbound {
            true => Err(altered_meanwhile(&self.stream.name)),
            false => Ok(()),
        }
    }

    fn append(&self, batches: &[RecordBatch], destroys_rows: bool) -> Result<(), SqlError> {
        let mut held = self.changes.held()?;
        let written = held.written_to(&self.stream.name).ok_or_else(ended)?;
        if batches.iter().any(|it| it.num_rows() > 0) {
            let has_key = (self.stream.table.as_ref()).is_some_and(|it| !it.key.is_empty());
            if destroys_rows || has_key {
                written.extent.last_harm = Some(self.place);
            }
            for name in self.read.iter().chain([&self.stream.name]) {
                written
                    .ids
                    .extend(id_of(&self.base, name).map(|id| (name.clone(), id)));
            }
            let read_at = self.place;
            written.copy_from(
                self.read
                    .iter()
                    .cloned()
                    .map(|name| Source { name, read_at }),
            );
        }
        if written.extent.records == 0 {
            written.extent.earlier_definitions = self.place.after_definitions;
        }
        if written.extent.records == 0 || (destroys_rows && !written.is_new) {
            written.extent.place = self.place;
        }
        batches.iter().try_for_each(|batch| written.add(batch))?;
        self.changes.count(&mut held, 0)
    }

    /// Counts `more_bytes`, which will become records, against the gateway's memory.
    pub fn hold(&self, more_bytes: usize) -> Result<(), SqlError> {
        self.changes.count(&mut *self.changes.held()?, more_bytes)
    }

    /// Returns if another user needs the transaction's memory. It can then save nothing.
    pub async fn evicted(&self) -> SqlError {
        unsaved(self.account.evicted().await)
    }
}

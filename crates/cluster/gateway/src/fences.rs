//! Saves records whose stream and columns were found by name, and takes such names away.
//!
//! Records are appended at once. Only their acknowledgement waits for a marker, which shows whether they may have
//! met a fence (see `fences.rs` in `control`). If so, a router says whether they did. The invariant is that
//! acknowledged records entered under names which held at some moment between their coming and their answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use skewproof_control::{Announced, ControlState, StageId, timing};
use skewproof_input::{Guard, Producer, Receipt, Records, Refusal, Verdict, pack_stamped};
use skewproof_log::{Log, Partition};
use skewproof_query::{Catalog, SqlError, Stream};
use tokio::time::{Instant, timeout, timeout_at};

use crate::ingest::Deletions;
use crate::markers::Need;
use crate::{Client, Posted, Submitted, Via, unavailable};

/// The epoch of the names by which some records were read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Epoch(u64);

/// Records that have been handed to the log, and must not be acknowledged before [`Client::settle_named`].
pub struct Named(Submitted, Epoch);

/// What the names of streams meant to a gateway at some moment.
#[derive(Clone)]
pub struct Names {
    catalog: Arc<Catalog>,
    catalog_epoch: u64,
}

/// Whether a request that was read for `old` would mean the same to `new`.
fn keeps_names(old: &Stream, new: &Stream) -> bool {
    let is_kept = |at: usize| {
        let kept = new.column_in(old.slot(at));
        kept.is_some_and(|it| new.columns[it].name == old.columns[at].name)
    };
    // An old column may have taken the field of such a new one: by its name in lower case, or within a document.
    let mut added =
        (new.columns.iter()).filter(|it| old.columns.iter().all(|old| old.name != it.name));
    let takes_field = added.any(|it| it.name != it.name.to_lowercase() || it.name.contains('.'));
    old.name == new.name
        && old.mapping == new.mapping
        && (0..old.columns.len()).all(is_kept)
        && !takes_field
}

/// The streams of tables as they will be once their columns have changed.
fn coming(catalog: &Catalog) -> impl Iterator<Item = &Arc<Stream>> {
    (catalog.replacements().iter()).filter_map(|it| it.stream.as_ref())
}

/// The ids of the streams that lose a name on the way to `after`, or have begun to. One that is dropped needs no
/// fence, since nobody reads it again.
pub(crate) fn fenced_streams(before: &Catalog, after: &Catalog) -> BTreeSet<u64> {
    let is_new = |it: &&Arc<Stream>| {
        before.stream(&it.name) != Some(it) && coming(before).all(|old| old != *it)
    };
    let loses_name = |new: &&Arc<Stream>| {
        (before.streams()).any(|old| old.id == new.id && !keeps_names(old, new))
    };
    let changed = after.streams().chain(coming(after)).filter(is_new);
    changed.filter(loses_name).map(|it| it.id).collect()
}

fn unknown(error: SqlError) -> Refusal {
    Refusal::Unknown(error.message)
}

impl Client {
    /// The names as this gateway last saw them.
    pub fn names(&self) -> Names {
        let state = self.0.control.state();
        Names {
            catalog: state.catalog.clone(),
            catalog_epoch: state.catalog_epoch,
        }
    }

    /// Whether the name of `stream` may have meant another relation since the `earlier` names held.
    pub fn has_passed_on(&self, earlier: &Names, stream: &Stream) -> bool {
        match earlier.catalog.stream(&stream.name) {
            Some(known) => known.id != stream.id,
            None => {
                (self.0.control.state().fences).may_have_passed_on(stream, earlier.catalog_epoch)
            }
        }
    }

    /// The epoch under which records for `stream` that had come by `came` may be appended. It is `None` if the
    /// stream has changed, so that they must be read again. It seldom waits.
    pub async fn epoch_for(
        &self,
        stream: &Arc<Stream>,
        came: Instant,
    ) -> Result<Option<Epoch>, Refusal> {
        let mut state = self.0.control.state();
        // A table's columns change when it has been copied, and no fence marks that moment.
        let is_changing = |it: &Arc<Stream>| it.id == stream.id && !keeps_names(stream, it);
        if !self.is_usable(&state) || coming(&state.catalog).any(is_changing) {
            state = self.state_since(came).await?;
        }
        while (state.announced().iter()).any(|it| it.what.altered.contains(&stream.id)) {
            let closed = self.after_announcements(state, |it| it.altered.contains(&stream.id));
            state = (Box::pin(closed).await).map_err(|it| Refusal::Overloaded(it.message))?;
        }
        let is_current = state.catalog.stream(&stream.name) == Some(stream);
        Ok(is_current.then_some(Epoch(state.fences.epoch())))
    }

    /// Like [`Self::submit`]. Records that come by a channel to a table where the last record wins do not
    /// overtake each other.
    pub async fn submit_named(
        &self,
        mut records: Posted,
        epoch: Epoch,
        via: Via,
    ) -> Result<Named, Refusal> {
        records.request.epoch = Some(epoch.0);
        let submitted = self.submit_together(vec![records], Deletions::OfAnyKeys, via);
        Ok(Named(submitted.await?, epoch))
    }

    /// Waits until each is durable, or has failed. One without a receipt has surely not entered, because a name
    /// was taken away. It must be read and submitted again.
    pub async fn settle_named(&self, all: Vec<Named>) -> Vec<Result<Option<Receipt>, Refusal>> {
        let (mut appended, mut streams) = (Vec::with_capacity(all.len()), BTreeSet::new());
        for Named(submitted, epoch) in all {
            let outcome = submitted.saving.outcome().await;
            streams.extend(outcome.is_ok().then_some(submitted.stream));
            appended.push((outcome, (submitted.stream, epoch), submitted.count));
        }
        let marked = async {
            let state = self.after_marker(Need::Records, Instant::now()).await?;
            (self.after_announcements(state, |it| !it.altered.is_disjoint(&streams))).await
        };
        let state = match streams.is_empty() {
            true => Ok(self.0.control.state()),
            false => marked.await.map_err(unknown),
        };
        let deadline = Instant::now() + timing::LOG_DEADLINE;
        let (mut outcomes, mut saved) = (Vec::with_capacity(appended.len()), 0);
        for (receipt, names, count) in appended {
            let judged = async {
                let (receipt, state) = (receipt?, state.as_ref().map_err(Refusal::clone)?);
                let has_entered = self.has_entered(receipt, names, state, deadline).await?;
                Ok(has_entered.then_some(receipt))
            };
            let outcome = judged.await;
            match &outcome {
                Ok(receipt) => saved += receipt.map_or(0, |_| count),
                Err(refusal) => self.count_records(count, Some(refusal)),
            }
            outcomes.push(outcome);
        }
        self.count_records(saved, None);
        outcomes
    }

    /// `state` follows a marker that was begun once the records were durable.
    async fn has_entered(
        &self,
        receipt: Receipt,
        (stream, Epoch(epoch)): (u64, Epoch),
        state: &ControlState,
        deadline: Instant,
    ) -> Result<bool, Refusal> {
        let in_doubt =
            || Refusal::Unknown("the stream was renamed, altered or dropped meanwhile".into());
        let mut later = None;
        if state.fences.may_stop(stream, epoch) {
            let discarded = timeout_at(deadline, Box::pin(self.duplicates(receipt))).await;
            match (discarded.ok().and_then(Result::ok)).map(Verdict::from_discards) {
                Some(Some(Verdict::Behind)) => return Ok(false),
                // The stream may have been dropped by now, and a router then forgets its fence.
                Some(None) => later = Some(self.state_since(Instant::now()).await?),
                _ => return Err(in_doubt()),
            }
        }
        let state = later.as_deref().unwrap_or(state);
        if state.catalog.streams().any(|it| it.id == stream) {
            return Ok(true);
        }
        // Records of a dropped stream have entered exactly if somebody could have read them.
        let readable = state.fences.readable_at_drop(stream, receipt.partition);
        let (offset, readable) = receipt.offset.zip(readable).ok_or_else(in_doubt)?;
        Ok(offset < readable)
    }

    /// The streams, with every change that had been committed by `since`. It waits for no definition.
    pub async fn names_since(&self, since: Instant) -> Result<Arc<Catalog>, Refusal> {
        Ok(self.state_since(since).await?.catalog.clone())
    }

    /// If the log does not answer, all that had come by `since` fail together, and not one after another.
    async fn state_since(&self, since: Instant) -> Result<Arc<ControlState>, Refusal> {
        let marked = Box::pin(self.after_marker(Need::Records, since));
        let marked = timeout_at(since + timing::LOG_DEADLINE, marked).await;
        (marked.unwrap_or_else(|_| Err(self.why_unmarked()))).map_err(unknown)
    }

    /// Puts the fences of an announcement into every input partition, and says where they are.
    pub(crate) async fn raise_fences(
        &self,
        announced: &Announced,
    ) -> Result<Vec<StageId>, SqlError> {
        let streams = &announced.what.fenced;
        let fence = |it: &u64| Records::none(*it, Producer::Guarded(Guard::Fence(announced.epoch)));
        let records = &Vec::from_iter(streams.iter().map(fence));
        let raise = |partition: u32| async move {
            let entry = pack_stamped(records, self.stamp()).map_err(SqlError::internal)?;
            let appended = self.0.backlog.append(Partition::input(partition), entry);
            let receipt = Receipt {
                partition,
                offset: appended.await.map_err(unavailable)?,
                ..Receipt::default()
            };
            let id = self.confirmed_offset(receipt).await?;
            Ok::<_, SqlError>(streams.iter().map(move |&stream| StageId {
                partition,
                stream,
                id,
            }))
        };
        let partitions = self.0.control.state().input_partitions();
        let partitions = partitions.filter(|_| !streams.is_empty()).unwrap_or(0);
        let raised = timeout(
            timing::LOG_DEADLINE,
            try_join_all((0..partitions).map(raise)),
        )
        .await;
        let raised = raised.map_err(|_| unavailable("the input log does not answer"))??;
        Ok(raised.into_iter().flatten().collect())
    }
}

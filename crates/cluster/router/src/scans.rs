//! Searches stored input for the records that a `SELECT` from a stream wants.
//!
//! A *scan* covers one stretch of one partition's log, or its archive. It starts from a saved duplicate filter, so it
//! finds exactly the records that views were given. It works only while its gateway is waiting for a page, in the
//! shortest slices, and in turn with the router's other long work.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::future::{FutureExt, LocalBoxFuture};
use skewproof_control::{Blob, Position};
use skewproof_follower::{Archive, ArchivedEntries, PartitionState};
use skewproof_input::Fresh;
use skewproof_net::{Caller, Reply, Scan, ScanPage, Stretch};
use skewproof_query::{Expr, RecordSearch, Row, SqlError, Value};
use skewproof_serve::{BucketPage, RecordBuckets, RecordGrouping, values_bytes};
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

use crate::errands::Means;
use crate::origin;
use crate::tape::Tape;

/// A page is sent once it has this much, or has taken this long.
const PAGE_BYTES: usize = 256 << 10;
const PAGE_TIME: Duration = Duration::from_millis(250);
/// Records are combined only within a page, so one of buckets is larger.
const BUCKET_BYTES: usize = 12 << 20;
const ROWS_IN_A_STEP: usize = 2048;
/// A scan that is to find no more rows than this keeps the best so far, and looks only for better ones.
const MAX_RANKED_ROWS: usize = 2048;
/// The most memory that the expressions may take for one step's rows.
const MAX_STEP_BYTES: usize = 256 << 20;

struct Scanner {
    means: Means,
    search: RecordSearch,
    /// The same, without the records that are known to come too late in its order.
    narrowed: RefCell<Rc<RecordSearch>>,
    best: RefCell<Vec<Row>>,
    /// The rows that have yet to be sent, and their size.
    page: RefCell<(Vec<Row>, usize)>,
    grouping: Option<RecordGrouping>,
    /// The buckets that are being filled, and the full ones that have yet to be sent.
    filling: RefCell<Option<RecordBuckets>>,
    full: RefCell<Vec<BucketPage>>,
    is_due: Notify,
}

/// Answers the calls for one scan, each of which has the number of the page that it asks for.
pub fn serve(
    means: Means,
    scan: Scan,
    landmark: Option<PartitionState>,
    mut calls: mpsc::Receiver<(Caller, u64)>,
) -> LocalBoxFuture<'static, ()> {
    let scanner = Scanner {
        narrowed: RefCell::new(scan.search.clone().into()),
        search: scan.search,
        means,
        best: RefCell::default(),
        page: RefCell::default(),
        grouping: scan.grouping,
        filling: RefCell::default(),
        full: RefCell::default(),
        is_due: Notify::new(),
    };
    async move {
        let (mut scanning, mut next) = (
            pin!(scanner.scan(scan.partition, scan.stretch, landmark)),
            0,
        );
        while let Some((caller, number)) = calls.recv().await {
            if number != next {
                continue;
            }
            let end = tokio::select! {
                biased;
                () = scanner.is_due.notified() => None,
                () = sleep(PAGE_TIME) => None,
                end = &mut scanning => Some(end),
            };
            let (rows, has_ended) = (scanner.page.take().0, end.is_some());
            let mut buckets = scanner.full.take();
            if has_ended {
                buckets.extend(scanner.filling.take().map(RecordBuckets::into_page));
            }
            let reply = match end.transpose().map_err(anyhow::Error::downcast::<SqlError>) {
                Ok(earlier) => Reply::Records(Ok(ScanPage {
                    rows,
                    buckets,
                    earlier,
                })),
                Err(Ok(error)) => Reply::Records(Err(error)),
                Err(Err(fault)) => Reply::Refused(format!("{fault:#}")),
            };
            scanner.means.endpoint.reply(&caller, reply);
            if has_ended {
                return;
            }
            next += 1;
        }
    }
    .boxed_local()
}

impl Scanner {
    /// Returns what [`ScanPage::earlier`] says.
    async fn scan(
        &self,
        partition: u32,
        stretch: Stretch,
        landmark: Option<PartitionState>,
    ) -> Result<(Position, u64)> {
        let (means, stream) = (&self.means, self.search.stream.id);
        let (mut tape, end) = match (stretch, landmark) {
            (Stretch::Log(.., end), Some(state)) => (Tape::at(means, partition, state), end),
            (Stretch::Log(birth, None, end), _) => (Tape::from_birth(means, partition, birth), end),
            (Stretch::Log(_, Some(saved), end), _) => {
                (Tape::after(means, partition, saved).await?, end)
            }
            (Stretch::Archive(origin, index, before), _) => {
                return (self.scan_archive((origin, index), before).await)
                    .map(|()| Default::default());
            }
        };
        let start = tape.state().position;
        let greatest = tape
            .state()
            .greatest(stream, &means.control.state().catalog);
        let earlier = match greatest.is_some_and(|it| self.search.is_above(&it)) {
            true => 0,
            false => tape.state().seen.records(stream),
        };
        while let Some(entries) = tape.next_batch(end.offset, &means.pace).await? {
            for entry in entries {
                self.take(entry, u64::MAX).await?;
            }
        }
        tape.check(end)?;
        Ok((start, earlier))
    }

    /// Searches those of the partition's first `before` records that are kept outside the log, newest first.
    /// It fails if it may want some that have been lost.
    async fn scan_archive(&self, saved: (Blob, Option<Blob>), before: u64) -> Result<()> {
        let (blobs, stream) = (&self.means.blobs, self.search.stream.id);
        let lost = |why: String| {
            let name = &self.search.stream.name;
            let message = format!(
                "this read may need old records of \"{name}\" that the checkpoint store has lost ({why}); \
                 read only later ones, with a lower bound on a time, or restore a backup"
            );
            SqlError::new("55000", message)
        };
        // The blobs of an earlier origin may only have been collected, so the gateway then asks again.
        let unreadable = |why: String| {
            let origin = self.means.control.state().retention.origin.clone();
            match origin.is_some_and(|it| it.partitions.contains(&saved.0)) {
                true => lost(why).into(),
                false => anyhow::Error::msg(why),
            }
        };
        let (origin, archive) = origin::read(blobs, saved).await.map_err(unreadable)?;
        let mut left = origin.seen.records(stream);
        for segment in archive.of(stream).iter().rev() {
            let entries: ArchivedEntries = blobs.read(segment.blob).await.map_err(unreadable)?;
            for entry in entries.into_iter().rev() {
                let entry = Archive::unpack(entry)?;
                left = left.saturating_sub(entry.records() as u64);
                self.take(entry, before.saturating_sub(left)).await?;
            }
        }
        for entry in (archive.dated_ahead(stream, &origin)).among_first(stream, left.min(before)) {
            self.take(Archive::unpack(entry)?, u64::MAX).await?;
        }
        let (now, gone) = (
            self.means.control.state().clock_micros,
            origin.marks_of_gone(&archive),
        );
        let wants_none = (gone.of(stream)).is_some_and(|it| self.narrowed.borrow().is_above(it));
        if left.min(before) > 0 && archive.has_lost(&self.search.stream, now) && !wants_none {
            return Err(lost("their archive was beyond repair".into()).into());
        }
        Ok(())
    }

    /// Searches the first `most` of an entry's records of the stream.
    async fn take(&self, entry: Fresh, mut most: u64) -> Result<()> {
        let RecordSearch { stream, filter, .. } = &self.search;
        if most == 0
            || !entry
                .streams()
                .any(|(id, count)| id == stream.id && count > 0)
        {
            return Ok(());
        }
        let grouped = self.grouping.iter().flat_map(RecordGrouping::expressions);
        let columns = (self.search.columns().chain(filter).chain(grouped)).flat_map(Expr::columns);
        let slots = Vec::from_iter(columns.map(|it| stream.slot(it)));
        for part in entry.into_parts()? {
            let mut batches = Vec::new();
            let is_wanted = |id, slot| id == stream.id && slots.contains(&slot);
            part.decode(is_wanted, |id, batch| {
                batches.extend((id == stream.id).then(|| stream.conform(&batch)));
            })?;
            for batch in batches {
                let count = most.min(batch.num_rows() as u64) as usize;
                most -= count as u64;
                for start in (0..count).step_by(ROWS_IN_A_STEP) {
                    let records = batch.slice(start, ROWS_IN_A_STEP.min(count - start));
                    let search = self.narrowed.borrow().clone();
                    match &self.grouping {
                        Some(grouping) => self.aggregate(grouping, search, records).await?,
                        None => {
                            self.add(self.step(move || find(&search, records)).await?)
                                .await
                        }
                    }
                }
            }
        }
        Ok(())
    }

    async fn step<T: 'static>(
        &self,
        work: impl FnOnce() -> Result<T, SqlError> + 'static,
    ) -> Result<T, SqlError> {
        let outcome = self.means.in_slices(MAX_STEP_BYTES, work).await;
        outcome.ok_or_else(|| SqlError::new("53200", "out of memory for a stream's records"))?
    }

    async fn aggregate(
        &self,
        grouping: &RecordGrouping,
        search: Rc<RecordSearch>,
        records: RecordBatch,
    ) -> Result<(), SqlError> {
        let mut buckets = (self.filling.take()).unwrap_or_else(|| RecordBuckets::new(grouping));
        let adding = move || {
            if let Some(records) = passing(&search, records)? {
                buckets.add(&records)?;
            }
            Ok(buckets)
        };
        let buckets = self.step(adding).await?;
        if buckets.bytes() < BUCKET_BYTES {
            self.filling.replace(Some(buckets));
        } else {
            self.full.borrow_mut().push(buckets.into_page());
            self.is_due.notify_one();
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn add(&self, mut rows: Vec<Row>) {
        let search = &self.search;
        if rows.is_empty() {
            return;
        }
        search.keep_first(&mut rows);
        if let Some(most) =
            (search.most).filter(|it| *it <= MAX_RANKED_ROWS && !search.order.is_empty())
        {
            let mut best = self.best.borrow_mut();
            best.extend(rows.iter().map(|row| row[..1].to_vec()));
            search.keep_first(&mut best);
            if let Some(last) = best.last().filter(|_| best.len() == most) {
                self.narrowed.replace(search.up_to(last).into());
            }
        }
        let is_due = {
            let (page, bytes) = &mut *self.page.borrow_mut();
            *bytes += (rows.iter().map(|it| size_of::<Row>() + values_bytes(it))).sum::<usize>();
            page.append(&mut rows);
            *bytes >= PAGE_BYTES || search.is_met_by(page.len())
        };
        if is_due {
            self.is_due.notify_one();
            tokio::task::yield_now().await;
        }
    }
}

fn evaluate(expr: &Expr, records: &RecordBatch) -> Result<ArrayRef, SqlError> {
    let evaluated = expr.eval_batch(records);
    (evaluated.failures.into_iter().next()).map_or(Ok(evaluated.values), |(_, why)| Err(why))
}

/// The records that pass the filter, if any does.
fn passing(search: &RecordSearch, records: RecordBatch) -> Result<Option<RecordBatch>, SqlError> {
    let Some(filter) = &search.filter else {
        return Ok(Some(records));
    };
    let passes = evaluate(filter, &records)?;
    let passes = passes.as_boolean_opt().filter(|it| it.true_count() > 0);
    let records = passes.map(|it| filter_record_batch(&records, it));
    records.transpose().map_err(SqlError::internal)
}

/// The rows of those records.
fn find(search: &RecordSearch, records: RecordBatch) -> Result<Vec<Row>, SqlError> {
    let Some(records) = passing(search, records)? else {
        return Ok(Vec::new());
    };
    let columns =
        Result::<Vec<_>, _>::from_iter(search.columns().map(|it| evaluate(it, &records)))?;
    let row = |at| {
        skewproof_slice::spend(columns.len());
        (columns.iter().map(|it| Value::from_array(it, at))).collect()
    };
    Ok((0..records.num_rows()).map(row).collect())
}

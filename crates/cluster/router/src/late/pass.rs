//! Routes one stride for all the views that are not prompt, and decodes its records only once.
//!
//! The views go in order of what they cost last time, so that a router which cannot do them all in time
//! leaves out the costliest. Those are deferred, and so is one that uses up its allowance, that has too
//! many rows for one message, or whose stream has a large statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use skewproof_control::{Cut, Deployment, Layout, ViewId, WorkerId, timing};
use skewproof_input::{Fresh, Malformed};
use skewproof_join::{Inputs, Projector};
use skewproof_net::{LateRows, Section};
use skewproof_transfer::{Pace, Routable};
use tokio::time::Instant;

use super::sieve::{Records, Sieve};
use crate::frames::{CompiledView, MAX_FRAMES_BYTES, SMALL_VIEW_BYTES, fed_cells};
use crate::partition_reader::Closed;
use crate::triage::Cost;

/// A view's work on this many records is not interrupted.
const BATCH_RECORDS: usize = 32 << 10;
/// A stride whose records take more than this is not decoded at once, so all its views are deferred.
const MAX_DECODED_BYTES: usize = 512 << 20;
/// A view that has used up its allowance is deferred for this many further strides.
const RESTS: u32 = 8;

/// The input of one stride.
pub struct Pass {
    /// The cut that ends it, and a layout that is no older.
    pub cut: Cut,
    pub layout: Arc<Layout>,
    pub partitions: Vec<Closed>,
    pub ended_at: Instant,
}

/// What a router keeps for a view between passes.
pub struct Strider {
    pub compiled: CompiledView,
    /// One for each input.
    sieves: Vec<Sieve>,
    /// The streams and the slots that it reads.
    read: Vec<(u64, usize)>,
    last_time: Duration,
    rests: u32,
}

/// What a pass has done.
#[derive(Default)]
pub struct Outcome {
    pub rows: BTreeMap<WorkerId, LateRows>,
    pub deferred: Vec<ViewId>,
    pub time: Duration,
}

/// Each stream's records, with the places of their partitions in the pass.
type Decoded = BTreeMap<u64, Vec<(usize, Records)>>;

impl Strider {
    fn new(deployment: &Deployment) -> Self {
        let (compiled, view) = (CompiledView::new(deployment), &deployment.view);
        let read = view.inputs().flat_map(|input| {
            let columns = compiled.program().columns_read_from(input).into_iter();
            columns.map(move |column| (input.stream.id, input.stream.slot(column)))
        });
        Self {
            sieves: view.inputs().map(|input| Sieve::new(view, input)).collect(),
            // A view that reads no column still needs the records' number.
            read: read
                .chain(view.streams().map(|it| (it.id, usize::MAX)))
                .collect(),
            compiled,
            last_time: Duration::ZERO,
            rests: 0,
        }
    }
}

impl Pass {
    fn entries(&self) -> impl Iterator<Item = &Fresh> {
        self.partitions.iter().flat_map(|closed| &closed.entries)
    }

    pub async fn run(
        &self,
        striders: &mut BTreeMap<ViewId, Strider>,
        pace: &Pace,
    ) -> Result<Outcome, Malformed> {
        let (layout, mut outcome) = (&self.layout, Outcome::default());
        let (order, read) = self.choose(striders, &mut outcome.deferred, pace).await;
        let (mut decoded, records) = (
            self.decode(&read, pace).await?,
            self.entries().map(Fresh::records).sum(),
        );
        let empty = Vec::from_iter(self.partitions.iter().map(|it| (it.partition, Vec::new())));
        for (&worker, _) in layout
            .workers
            .iter()
            .filter(|(_, it)| it.joined < self.cut.version)
        {
            let (version, partitions) = (self.cut.version, empty.clone());
            outcome.rows.insert(
                worker,
                LateRows {
                    worker,
                    version,
                    partitions,
                    deferred: Vec::new(),
                },
            );
        }
        let mut all_bytes = 0;
        for (_, id) in order {
            let (deployment, strider) = (&layout.views[&id], striders.get_mut(&id));
            // With no critical view, the whole cluster waits for the pass instead.
            let is_overdue =
                layout.has_critical() && self.ended_at.elapsed() > timing::LATE_ROWS_DUE_AFTER;
            let Some(strider) = strider.filter(|_| !is_overdue) else {
                outcome.deferred.push(id);
                continue;
            };
            let (mut cost, room) = (
                Cost::new(layout, deployment, records),
                MAX_FRAMES_BYTES.saturating_sub(all_bytes),
            );
            let routed = self
                .route(
                    strider,
                    &mut decoded,
                    &mut cost,
                    room.max(SMALL_VIEW_BYTES),
                    pace,
                )
                .await;
            pace.charge(id, cost.time());
            outcome.time += cost.time();
            (strider.last_time, strider.rests) =
                (cost.time(), RESTS * u32::from(cost.is_exhausted()));
            outcome.deferred.extend(routed.is_none().then_some(id));
            for (worker, part, section) in routed.into_iter().flatten() {
                all_bytes += section.rows.len();
                (outcome.rows.entry(worker))
                    .and_modify(|rows| rows.partitions[part].1.push(section));
            }
        }
        outcome.deferred.sort_unstable();
        (outcome.rows.values_mut()).for_each(|rows| rows.deferred.clone_from(&outcome.deferred));
        Ok(outcome)
    }

    /// The views to route, cheapest first, and the columns that they read. The others that have records
    /// are `deferred`.
    async fn choose(
        &self,
        striders: &mut BTreeMap<ViewId, Strider>,
        deferred: &mut Vec<ViewId>,
        pace: &Pace,
    ) -> (Vec<(Duration, ViewId)>, BTreeSet<(u64, usize)>) {
        let is_huge = self
            .entries()
            .filter(|it| !it.is_large())
            .map(Fresh::decoded_bytes)
            .sum::<usize>()
            > MAX_DECODED_BYTES;
        let mut is_large = BTreeMap::<u64, bool>::new();
        for fresh in self.entries() {
            (fresh.streams()).for_each(|(id, _)| {
                *is_large.entry(id).or_default() |= is_huge || fresh.is_large()
            });
        }
        striders.retain(|id, _| self.layout.views.contains_key(id));
        let (mut order, mut read) = (Vec::new(), BTreeSet::new());
        for (&id, deployment) in &self.layout.views {
            let sizes = deployment
                .view
                .streams()
                .filter_map(|it| is_large.get(&it.id));
            let is_fed = deployment
                .all_grids()
                .any(|it| it.born < self.cut.version && self.cut.version <= it.until);
            let Some(&has_large) = sizes
                .max()
                .filter(|_| is_fed && !self.cut.hold.stride.frames(id))
            else {
                continue;
            };
            let strider = striders
                .entry(id)
                .or_insert_with(|| Strider::new(deployment));
            if has_large || strider.rests > 0 {
                strider.rests = strider.rests.saturating_sub(1);
                deferred.push(id);
            } else {
                strider.compiled.adopt(deployment);
                read.extend(&strider.read);
                order.push((strider.last_time, id));
            }
            pace.step().await;
        }
        order.sort_unstable();
        (order, read)
    }

    async fn decode(
        &self,
        read: &BTreeSet<(u64, usize)>,
        pace: &Pace,
    ) -> Result<Decoded, Malformed> {
        let mut decoded = Decoded::new();
        let is_read = |stream| read.range((stream, 0)..(stream + 1, 0)).next().is_some();
        for (part, closed) in self.partitions.iter().enumerate() {
            let mut open = BTreeMap::<u64, (Vec<RecordBatch>, usize)>::new();
            let mut close = |stream, batches: Vec<RecordBatch>| {
                let whole = batches
                    .first()
                    .and_then(|it| concat_batches(it.schema_ref(), &batches).ok());
                let batches = whole.map_or(batches, |whole| vec![whole]).into_iter();
                decoded
                    .entry(stream)
                    .or_default()
                    .extend(batches.map(|it| (part, Records::new(it))));
            };
            for entry in closed
                .entries
                .iter()
                .filter(|it| it.streams().any(|(id, _)| is_read(id)))
            {
                entry.decode(
                    |stream, slot| read.contains(&(stream, slot)),
                    |stream, batch| {
                        for first in (0..batch.num_rows()).step_by(BATCH_RECORDS) {
                            let (batch, (batches, rows)) = (
                                batch.slice(first, BATCH_RECORDS.min(batch.num_rows() - first)),
                                open.entry(stream).or_default(),
                            );
                            if *rows + batch.num_rows() > BATCH_RECORDS
                                || batches
                                    .last()
                                    .is_some_and(|it| it.schema_ref() != batch.schema_ref())
                            {
                                close(stream, std::mem::take(batches));
                                *rows = 0;
                            }
                            *rows += batch.num_rows();
                            batches.push(batch);
                        }
                    },
                )?;
                pace.step().await;
            }
            open.into_iter()
                .for_each(|(stream, (batches, _))| close(stream, batches));
        }
        Ok(decoded)
    }

    /// A view's sections, each with its worker and the place of its partition. `None` if they take too
    /// long, or more than `room` bytes.
    async fn route(
        &self,
        Strider {
            compiled, sieves, ..
        }: &mut Strider,
        decoded: &mut Decoded,
        cost: &mut Cost,
        room: usize,
        pace: &Pace,
    ) -> Option<Vec<(WorkerId, usize, Section)>> {
        let (program, mut sections, mut bytes) = (compiled.program().clone(), Vec::new(), 0);
        let fed = std::cell::LazyCell::new(|| {
            fed_cells(&self.layout.views[&program.view().id], self.cut.version)
        });
        for (input, sieve) in program.view().inputs().zip(&*sieves) {
            for (part, records) in decoded.get_mut(&input.stream.id).into_iter().flatten() {
                let Some(batch) = records.through(sieve) else {
                    continue;
                };
                cost.attempt(&mut || {
                    let mut take = |inputs: Inputs| {
                        if !inputs.is_empty() {
                            compiled.route(
                                &Routable::new(program.view(), inputs),
                                &fed,
                                |_, worker, section| {
                                    bytes += section.rows.len();
                                    sections.push((worker, *part, section));
                                },
                            );
                        }
                    };
                    let mut projector =
                        Projector::of_input(&program, input, batch.num_rows(), BATCH_RECORDS);
                    projector.push(&input.stream.conform(&batch), &mut take);
                    take(projector.finish());
                });
                if cost.is_exhausted() || bytes > room {
                    return None;
                }
                pace.step().await;
            }
        }
        pace.step().await;
        Some(sections)
    }
}

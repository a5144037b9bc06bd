//! Makes a lost or moved cell again from its own part of a checkpoint, with its segments left in the store.
//!
//! The work follows the cell's hot rows and its number of pages. No frozen row is read, and no row is joined.
//!
//! # Why each row comes once
//!
//! A cell that can be attached has saved every row that it held, owned or not, of all but its side factors.
//! This source delivers those of them that the build's plan still gives the cell. The other sources deliver the
//! rows that it did not hold. If the saved cell cannot be used as it is, this source delivers the same rows in
//! the ordinary way, so no other has to know.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_checkpoint::{Extent, Store};
use skewproof_control::Version;
use skewproof_hypercube::CellIndex;
use skewproof_join::{Attaching, Cell, Shedding};
use skewproof_net::Outcome;
use tokio::time::Instant;

use crate::checkpoint::reading::{Fetch, Piece};
use crate::checkpoint::restorer::{Recipients, fetches_of, text};
use crate::shelf::{Segment, Trial};
use crate::{Attached, Base, Manifest, Restorer, WorkerShelf};

/// Frozen rows thaw in order to be shed. A cell is joined again instead if they are more than this many, or more
/// than one of its rows in so many.
const MAX_SHED_ROWS: usize = 1 << 20;
const ROWS_A_SHED_ROW: usize = 2;

/// A saved cell that is being put together, and its segments by their numbers in its manifest.
pub(super) struct Assembly {
    pub cell: Attaching,
    segments: BTreeMap<u64, (Arc<Segment>, Extent)>,
    shelf: Arc<WorkerShelf>,
    store: Store,
    trial: Trial,
}

impl Assembly {
    pub fn new(
        restorer: &Restorer,
        Attached { shelf, trial, .. }: &Attached,
        time_micros: i64,
    ) -> Self {
        Self {
            cell: Attaching::new(
                Cell::new(restorer.program.clone()),
                shelf.clone(),
                time_micros,
            ),
            segments: BTreeMap::new(),
            shelf: shelf.clone(),
            store: restorer.blobs.store(),
            trial: trial.clone(),
        }
    }

    /// Takes a page of `manifest` if it refers to a segment, and says whether it did.
    pub fn add_if_frozen(
        &mut self,
        manifest: &Manifest,
        Piece { name, bytes, .. }: &Piece<'_>,
    ) -> Result<bool, String> {
        let Some(number) = manifest.pages[name].segment else {
            return Ok(false);
        };
        let address = manifest.segment(number)?;
        let (segment, _) = (self.segments.entry(number)).or_insert_with(|| {
            (
                self.shelf.saved(self.store.clone(), address, &self.trial),
                address,
            )
        });
        self.cell
            .add_frozen(*name, segment.clone(), bytes)
            .map_err(text)?;
        Ok(true)
    }
}

impl Restorer {
    /// Attaches the cell at `index`, whose manifest in the checkpoint at `version` has this `address`.
    /// `hand_over` is given the cell and a base for its next checkpoint, before the cell is sent any load.
    pub async fn attach(
        mut self,
        mut build: Attached,
        (version, address, index): (Version, Extent, CellIndex),
        hand_over: impl FnOnce(Cell, Option<Base>),
    ) -> Outcome {
        let (started, program) = (Instant::now(), self.program.clone());
        let view = &program.view().name;
        build.trial.cell = (program.view().id, build.ids[index]);
        let attaching = async {
            let mut manifest = self.reader().manifest(address).await?;
            (manifest.pages).retain(|(alias, _), _| program.is_attached(*alias));
            match self.assemble(&build, &manifest).await {
                Ok((cell, segments)) => {
                    let (frozen, took) = (cell.frozen_size(), started.elapsed());
                    tracing::info!(%view, version, frozen.rows, ?took, "attached a cell");
                    (self.blobs.pack_usage()).adopt(segments.iter().map(|(_, at)| at));
                    hand_over(cell, Some(Base::of_segments(version, address, &segments)));
                    // A cell that is only moved must not come to depend on the store.
                    if !build.is_recovery {
                        self.state_sender.wait_for(index).await;
                        build.shelf.copy_all(segments, &self.blobs).await?;
                    }
                }
                // If the reason is damage that the inputs share, they will meet it again.
                Err(why) => {
                    tracing::info!(%view, version, "joining a saved cell again, since {why}");
                    hand_over(Cell::new(program.clone()), None);
                    (manifest.pages).retain(|(alias, _), _| *alias < program.view().aliases.len());
                    let fetches = fetches_of(&manifest, &None)?;
                    self.carry_fetched(&fetches, &Recipients::Only(index))
                        .await?;
                }
            }
            self.state_sender.wait_for(index).await;
            Ok(())
        };
        let attached = build.trial.run(attaching).await;
        self.conclude(version, attached).await
    }

    /// The cell under the build's plan, and its segments with their addresses.
    async fn assemble(
        &self,
        build: &Attached,
        manifest: &Manifest,
    ) -> Result<(Cell, Vec<(Arc<Segment>, Extent)>), String> {
        let (view, (plan, index)) = (self.program.view(), manifest.place()?);
        // Rows that had left a range cannot come back.
        let time = manifest
            .time_micros
            .filter(|it| *it <= build.time_micros || view.ranges.is_empty());
        let time = time.ok_or("the time has gone back")?.min(build.time_micros);
        let mut assembly = Assembly::new(self, build, time);
        let (reader, fetches) = (self.reader(), Fetch::all(manifest.addresses(), &()));
        let reading = reader.visit(&fetches, async |piece, _, ()| {
            match assembly.add_if_frozen(manifest, &piece)? {
                true => {}
                false if piece.name.0 >= view.aliases.len() => {
                    (assembly.cell.add_results(&piece.bytes, piece.kept)).map_err(text)?
                }
                false => assembly.cell.add_inputs(&piece.inputs(&self.program)?),
            }
            self.pace.step().await;
            Ok(())
        });
        reading.await?;
        let Assembly { cell, segments, .. } = assembly;
        let shedding = Shedding::new(view, (&plan, &build.plan), index);
        let finish = move || shed(cell.finish().map_err(text)?, shedding);
        let segments = segments.into_values();
        Ok((self.pace.with_segments(finish).await?, segments.collect()))
    }
}

fn shed(mut cell: Cell, shedding: Option<Shedding>) -> Result<Cell, String> {
    if let Some(mut shedding) = shedding {
        cell.survey(&mut shedding);
        if shedding.frozen_rows().0 > MAX_SHED_ROWS.min(cell.stored_rows() / ROWS_A_SHED_ROW) {
            return Err("the plan has moved too many of its rows".into());
        }
        cell.shed(&shedding);
    }
    Ok(cell)
}

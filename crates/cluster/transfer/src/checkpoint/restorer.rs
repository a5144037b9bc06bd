//! Reads some cells of a checkpoint from the store, and sends their rows to a build's new cells.
//!
//! A new cell's worker reads the saved cell at the same index. If the plan has not changed since the
//! checkpoint, that has nearly all its rows, so they cross the network only once, from the store. Other
//! workers search the saved cells that may hold the rest.
//!
//! A cell with segments also saves copies of rows that other cells own. Those are left out here, so a checkpoint
//! still gives each row once. A new cell that is attached (see `attacher.rs`) has every row that it held, so it is
//! sent only the others.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use futures::{StreamExt, stream};
use skewproof_checkpoint::Extent;
use skewproof_control::{GridId, Subject, Version};
use skewproof_hypercube::{CellIndex, Routes, Transfer};
use skewproof_join::{Inputs, Malformed, Program, join_graph};
use skewproof_net::Outcome;
use tokio::time::Instant;

use crate::checkpoint::moved::Attached;
use crate::checkpoint::reading::{Fetch, READ_AHEAD, Reader};
use crate::{Blobs, Manifest, Pace, Routable, StateSender, owned_by};

/// Picks the rows that a saved cell owned, if it has saved others too.
pub(super) type Owned = Option<Rc<Transfer>>;

/// Which of the new cells that need a row are sent it.
pub(super) enum Recipients {
    All,
    Only(CellIndex),
    /// All but those of these attached cells that held it, under the plan with these routes.
    Lacking(BTreeSet<CellIndex>, Routes),
}

/// One history source that reads from a checkpoint.
pub struct Restorer {
    /// The checkpoint store.
    pub blobs: Blobs,
    /// Shares the worker's thread with live versions.
    pub pace: Pace,
    /// The compiled view, which decodes the rows.
    pub program: Arc<Program>,
    /// The view that saved the rows, if they have been inherited.
    pub saved_by: Option<Arc<Program>>,
    /// The routes of the new cells' plan.
    pub routes: Routes,
    /// Delivers the rows to the new cells.
    pub state_sender: StateSender,
    /// The build's grid, and which of its sources this is.
    pub source: (GridId, usize),
}

pub(super) fn text(why: Malformed) -> String {
    why.to_string()
}

impl Restorer {
    /// Delivers the pages of the given aliases from each manifest of the checkpoint at `version`.
    pub async fn restore(self, version: Version, manifests: Vec<(Extent, Vec<usize>)>) -> Outcome {
        self.restore_beside(None, version, manifests).await
    }

    /// The same in a build that may attach some of its cells.
    pub async fn restore_beside(
        mut self,
        attached: Option<Attached>,
        version: Version,
        manifests: Vec<(Extent, Vec<usize>)>,
    ) -> Outcome {
        let started = Instant::now();
        let trial = attached.as_ref().map(|it| it.trial.clone());
        let carrying = self.carry_all(attached, manifests);
        let carried = trial.unwrap_or_default().run(carrying).await;
        let (view, took) = (&self.program.view().name, started.elapsed());
        tracing::debug!(%view, version, ?took, "a part of a checkpoint has been read");
        self.conclude(version, carried).await
    }

    pub(super) async fn conclude(
        self,
        checkpoint: Version,
        carried: Result<(), String>,
    ) -> Outcome {
        match carried {
            Ok(()) => self.state_sender.finish().await,
            Err(why) => Outcome::Damaged {
                subject: Subject::View(self.program.view().id),
                checkpoint,
                why,
            },
        }
    }

    pub(super) fn reader(&self) -> Reader {
        Reader(self.blobs.clone(), self.source)
    }

    /// The program that the rows were saved with.
    fn saver(&self) -> Arc<Program> {
        self.saved_by.as_ref().unwrap_or(&self.program).clone()
    }

    async fn carry_all(
        &mut self,
        attached: Option<Attached>,
        manifests: Vec<(Extent, Vec<usize>)>,
    ) -> Result<(), String> {
        let (reader, graph) = (&self.reader(), join_graph(self.saver().view()));
        let mut recipients = Recipients::All;
        if let Some(attached) = &attached
            && (manifests.iter().flat_map(|it| &it.1)).any(|it| self.program.is_attached(*it))
        {
            let (plan, _) = reader.manifest(attached.manifest).await?.place()?;
            recipients = Recipients::Lacking(attached.cells.clone(), Routes::new(&graph, &plan));
        }
        let read = async |(address, aliases): (Extent, Vec<usize>)| {
            let mut manifest = reader.manifest(address).await?;
            (manifest.pages).retain(|(alias, _), _| aliases.contains(alias));
            Ok::<_, String>(manifest)
        };
        let manifests = stream::iter(manifests).map(read).buffered(READ_AHEAD);
        let (mut plain, mut fetches) = (Vec::new(), Vec::new());
        for manifest in manifests.collect::<Vec<_>>().await {
            let mut manifest = manifest?;
            if manifest.owner.is_none() {
                plain.extend(manifest.addresses());
                continue;
            }
            let (plan, index) = manifest.place()?;
            let owned = Some(Rc::new(owned_by(&graph, &plan, index)));
            if let Some(attached) = &attached {
                let pages = attached.take_searched(&self.program, &mut manifest, (&plan, index));
                (self.carry_moved(attached, &pages, (&owned, &recipients))).await?;
            }
            fetches.extend(fetches_of(&manifest, &owned)?);
        }
        fetches.splice(..0, Fetch::all(plain, &None));
        self.carry_fetched(&fetches, &recipients).await
    }

    pub(super) async fn carry_fetched(
        &mut self,
        fetches: &[Fetch<Owned>],
        recipients: &Recipients,
    ) -> Result<(), String> {
        let (reader, saver) = (self.reader(), self.saver());
        let carrying = reader.visit(fetches, async |piece, segment, owned| {
            let inputs = match segment {
                Some(file) => {
                    let page = saver.frozen_page(piece.name.0, file.clone(), &piece.bytes);
                    page.map_err(text)?.inputs()
                }
                None => piece.inputs(&saver)?,
            };
            self.carry(inputs, (owned, recipients)).await
        });
        carrying.await
    }

    /// Sends on the rows of one page.
    pub(super) async fn carry(
        &mut self,
        saved: Inputs,
        (owned, recipients): (&Owned, &Recipients),
    ) -> Result<(), String> {
        let (saver, alias) = (self.saver(), saved.alias());
        let pieces = match owned {
            Some(owned) => {
                let own = Routable::new(saver.view(), saved)
                    .hand_over(1, owned)
                    .save_in_pieces(0);
                Result::from_iter(own.iter().map(|it| saver.read_saved(alias, it))).map_err(text)?
            }
            None => vec![saved],
        };
        for piece in pieces {
            for inputs in self.program.inherit(&saver, piece).map_err(text)? {
                let (rows, cells) = (
                    Routable::new(self.program.view(), inputs),
                    self.state_sender.cells(),
                );
                let needed = rows.split(cells, &self.routes);
                let sent = match recipients {
                    Recipients::Only(cell) => needed.only_for(|it| it == *cell),
                    Recipients::Lacking(attached, routes) if self.program.is_attached(alias) => {
                        needed.without(
                            &rows
                                .split(cells, routes)
                                .only_for(|it| attached.contains(&it)),
                        )
                    }
                    Recipients::All | Recipients::Lacking(..) => needed,
                };
                self.state_sender.carry(sent).await;
            }
        }
        self.pace.step().await;
        Ok(())
    }
}

/// All the pages of a manifest, with their segments.
pub(super) fn fetches_of(manifest: &Manifest, owned: &Owned) -> Result<Vec<Fetch<Owned>>, String> {
    let (mut by_segment, mut fetches) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (name, page) in &manifest.pages {
        (by_segment.entry(page.segment).or_default()).extend(page.listed(*name));
    }
    for (segment, pages) in by_segment {
        match segment {
            Some(it) => fetches.push(Fetch::with_segment(
                pages,
                manifest.segment(it)?,
                owned.clone(),
            )),
            None => fetches.extend(Fetch::all(pages, owned)),
        }
    }
    Ok(fetches)
}

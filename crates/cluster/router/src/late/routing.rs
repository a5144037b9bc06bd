//! Routes a decoded stride for one view after another, on any number of threads.
//!
//! Each view is routed wholly by one thread, so its rows are the same however many there are.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use skewproof_control::{Layout, Version, ViewId, WorkerId};
use skewproof_net::{Section, lock};
use tokio::time::Instant;

use super::pass::{Outcome, Strider};
use crate::frames::{MAX_FRAMES_BYTES, fed_cells};
use crate::sifting::{Decoded, project_sifted};
use crate::triage::Cost;

/// No further view is begun once the rows take this much for one worker, or in all.
const MAX_WORKER_BYTES: usize = 48 << 20;
const MAX_BYTES: usize = 384 << 20;
/// A critical view's frames wait while one worker's rows are copied and sent, so those are then fewer.
const MAX_WORKER_BYTES_BESIDE_CRITICAL: usize = 12 << 20;
/// A view that has used up its allowance is deferred for this many further strides.
const RESTS: u32 = 8;

pub struct Routing {
    pub layout: Arc<Layout>,
    pub version: Version,
    pub decoded: Decoded,
    pub records: usize,
    /// No view is begun after this.
    pub deadline: Option<Instant>,
    pub progress: Mutex<Progress>,
}

#[derive(Default)]
pub struct Progress {
    pub waiting: VecDeque<(ViewId, Strider)>,
    pub done: Vec<(ViewId, Strider)>,
    pub outcome: Outcome,
    pub bytes: BTreeMap<WorkerId, usize>,
    /// The sum of those, and the greatest.
    pub sizes: (usize, usize),
}

impl Routing {
    /// Routes views until none is left for which there is time and room. It calls `pause` often.
    pub async fn work(&self, pause: impl AsyncFn()) {
        while let Some((id, mut strider)) = self.next() {
            let mut cost = Cost::new(&self.layout, &self.layout.views[&id], self.records);
            let routed = self.route(&mut strider, &mut cost, &pause).await;
            (strider.last_time, strider.rests) =
                (cost.time(), RESTS * u32::from(cost.is_exhausted()));
            lock(&self.progress).add(id, strider, routed);
            pause().await;
        }
    }

    fn next(&self) -> Option<(ViewId, Strider)> {
        let mut progress = lock(&self.progress);
        let most = match self.layout.has_critical() {
            true => MAX_WORKER_BYTES_BESIDE_CRITICAL,
            false => MAX_WORKER_BYTES,
        };
        let has_room = progress.sizes.0 < MAX_BYTES && progress.sizes.1 < most;
        let may_go_on = has_room && self.deadline.is_none_or(|it| Instant::now() <= it);
        // Rows that are owed are lost with their router, and the view must then be built again.
        progress
            .waiting
            .pop_front_if(|(id, _)| may_go_on || self.layout.views[id].may_be_only_copy())
    }

    /// A view's sections, each with its worker and the place of its partition. `None` if they take too
    /// long, or are too large.
    async fn route(
        &self,
        Strider {
            compiled, sifter, ..
        }: &mut Strider,
        cost: &mut Cost,
        pause: impl AsyncFn(),
    ) -> Option<Vec<(WorkerId, usize, Section)>> {
        let (program, mut sections, mut bytes) = (compiled.program().clone(), Vec::new(), 0);
        let fed = std::cell::LazyCell::new(|| {
            fed_cells(&self.layout.views[&program.view().id], self.version)
        });
        for (input, sieve) in program.view().inputs().zip(&sifter.sieves) {
            for (part, records) in self.decoded.of(input.stream.id) {
                let Some(batch) = records.through(sieve) else {
                    continue;
                };
                cost.attempt(&mut || {
                    project_sifted(&program, input, &batch, |routable| {
                        compiled.route(&routable, &fed, |_, worker, section| {
                            bytes += section.rows.len();
                            sections.push((worker, *part, section));
                        });
                    });
                });
                if cost.is_exhausted() || bytes > MAX_FRAMES_BYTES {
                    return None;
                }
                pause().await;
            }
        }
        Some(sections)
    }
}

impl Progress {
    fn add(
        &mut self,
        id: ViewId,
        strider: Strider,
        routed: Option<Vec<(WorkerId, usize, Section)>>,
    ) {
        self.done.push((id, strider));
        self.outcome.deferred.extend(routed.is_none().then_some(id));
        for (worker, part, section) in routed.into_iter().flatten() {
            let bytes = self.bytes.entry(worker).or_default();
            *bytes += section.rows.len();
            self.sizes = (self.sizes.0 + section.rows.len(), self.sizes.1.max(*bytes));
            self.outcome
                .rows
                .entry(worker)
                .and_modify(|rows| rows.partitions[part].1.push(section));
        }
    }
}

//! What the control log adds up to.
//!
//! A claim or a decision counts only if it names the checksum of all that counted before it. So of
//! two coordinators that act on the same state, the one whose entry is first in the log wins, and a
//! deposed one can append what it likes. No clock is involved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, Defined, SqlError, View};

use super::entry::extend_checksum;
use super::retention::Retention;
use super::{
    Change, Cut, Decision, Deployment, Entry, Grid, Hold, Layout, Mark, Member, Order, Position,
    Source, ViewId, WorkerId,
};
use crate::checkpoint::Checkpoint;
use crate::node::ClusterId;
use crate::{Migration, Node, Version};

/// The newest checkpoint, and one to fall back on.
const CHECKPOINTS_KEPT: usize = 2;
/// An order that the log repeats is known for a repeat while it is among this many.
const ORDERS_KEPT: usize = 4096;
/// A repeat gets the first one's answer while that is among this many.
const ANSWERS_KEPT: usize = 16;
/// A logged hold lapses after this many versions. A gateway that needs it logs it far more often.
const HOLD_LIFETIME: Version = 256;

/// The result of an [`Order`]; only a definition has anything to say.
pub type Answer = Result<Option<Defined>, SqlError>;

/// Cheap to clone: the large parts are shared.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ControlState {
    /// The prefix of the log that this state stands for.
    pub mark: Mark,
    pub cluster: ClusterId,
    /// The checksum of the claims and decisions that counted.
    pub chain: u32,
    /// The leading coordinator and its term.
    pub leader: Option<(Node, u64)>,
    pub halted: Option<String>,
    pub strain: Option<String>,
    /// The nodes that may remember more of this log than it holds after an outage.
    pub witnesses: Arc<BTreeSet<Arc<str>>>,
    /// The holds of the gateways that the leader does not hear.
    pub holds: Arc<BTreeMap<Arc<str>, Hold>>,
    pub catalog: Arc<Catalog>,
    /// The newest cut when each stream was created. None of its records comes before that.
    births: Arc<BTreeMap<u64, Arc<Cut>>>,
    pub layout: Arc<Layout>,
    /// Consecutive cuts, from the floor to the newest.
    pub cuts: VecDeque<Arc<Cut>>,
    /// The cut at which a checkpoint is being taken.
    pub round: Option<(Arc<Cut>, Arc<Layout>)>,
    /// Oldest first.
    pub checkpoints: Vec<Arc<Checkpoint>>,
    pub retention: Retention,
    pub migrations: Arc<VecDeque<(ViewId, Migration)>>,
    obeyed: Arc<VecDeque<u64>>,
    /// For an orderer that has had to start again from a snapshot, and so passed over its answer.
    answers: Arc<VecDeque<(u64, Answer)>>,
    /// The latest time that any decision has given.
    pub clock_micros: i64,
    pub(super) last_id: u64,
}

impl ControlState {
    /// The newest version.
    pub fn head(&self) -> Version {
        self.cuts.back().map_or(0, |cut| cut.version)
    }

    /// The newest version's time. It trails the clock while a view's next grid is late.
    pub fn time_micros(&self) -> i64 {
        self.cuts.back().map_or(0, |cut| cut.time_micros)
    }

    /// The newest version that every worker is known to have applied.
    pub fn floor(&self) -> Version {
        self.cuts.back().map_or(0, |cut| cut.floor)
    }

    /// How many entries of an input partition every worker is known to have applied.
    pub fn applied_offset(&self, partition: u32) -> u64 {
        let floor = self.cuts.front().filter(|cut| cut.version <= self.floor());
        floor.map_or(0, |cut| cut.position(partition).offset)
    }

    /// A prefix of an input partition that holds no record of `view`'s streams.
    pub fn before_streams(&self, view: &View, partition: u32) -> Position {
        let births = (view.aliases.iter()).map(|alias| self.births.get(&alias.stream.id));
        births
            .map(|cut| cut.map_or_else(Position::default, |cut| cut.position(partition)))
            .min_by_key(|position| position.offset)
            .unwrap_or_default()
    }

    /// The oldest cut still known that is later than `version`.
    pub fn cut_after(&self, version: Version) -> Option<&Arc<Cut>> {
        self.cuts
            .get(self.cuts.partition_point(|cut| cut.version <= version))
    }

    /// Takes in the log's next entry, whose encoding is `bytes`. Returns an order's id and answer.
    pub fn apply(&mut self, entry: Entry, bytes: &[u8]) -> Option<(u64, Answer)> {
        let offset = self.mark.offset;
        self.mark = self.mark.after(bytes);
        if offset == 0 {
            self.cluster = self.mark.checksum;
        }
        match entry {
            Entry::Order { id, order } => return Some((id, self.obey(id, order)?)),
            Entry::Claim { node, follows } if follows == self.chain => {
                self.leader = Some((node, offset));
            }
            Entry::Decision(decision) if self.counts(&decision) => {
                let Some(decided) = self.after(decision) else {
                    tracing::error!("control entry {offset} is inconsistent, and does not count");
                    return None;
                };
                *self = decided;
            }
            Entry::Claim { .. } | Entry::Decision(_) | Entry::Snapshot(_) => return None,
        }
        self.chain = extend_checksum(self.chain, bytes);
        None
    }

    /// The state that `decision` leads to, if that is sound.
    fn after(&self, decision: Decision) -> Option<Self> {
        let mut next = self.clone();
        next.clock_micros = self.clock_micros.max(decision.time_micros);
        for change in decision.changes {
            if let Change::Cut(cut) = &change
                && !(next.cuts.back()).map_or(cut.version == 1, |last| cut.follows(last))
            {
                return None;
            }
            next.change(change);
        }
        next.is_sound(self).then_some(next)
    }

    fn counts(&self, decision: &Decision) -> bool {
        self.halted.is_none()
            && decision.follows == self.chain
            && self
                .leader
                .as_ref()
                .is_some_and(|(_, term)| *term == decision.term)
    }

    /// A repeated definition or drain has no effect. `None` if its answer has been forgotten.
    fn obey(&mut self, id: u64, order: Order) -> Option<Answer> {
        Some(match order {
            Order::Marker => Ok(None),
            Order::Define(_) | Order::Drain(_) if self.obeyed.contains(&id) => {
                let (_, answer) = self.answers.iter().find(|(order, _)| *order == id)?;
                answer.clone()
            }
            Order::Define(sql) => {
                let answer = self.define(&sql).map(Some);
                self.remember(id, answer)
            }
            Order::Drain(name) => {
                let answer = self.drain(&name).map(|()| None);
                self.remember(id, answer)
            }
            Order::Halt(why) => {
                self.halted.get_or_insert(why);
                Ok(None)
            }
            Order::Hold(gateway, hold) => {
                let holds = Arc::make_mut(&mut self.holds);
                if holds.get(&gateway).is_none_or(|old| old.from <= hold.from) {
                    holds.insert(gateway, hold);
                }
                Ok(None)
            }
        })
    }

    fn remember(&mut self, order: u64, answer: Answer) -> Answer {
        push_bounded(&mut self.obeyed, order, ORDERS_KEPT);
        push_bounded(&mut self.answers, (order, answer.clone()), ANSWERS_KEPT);
        answer
    }

    fn define(&mut self, sql: &str) -> Result<Defined, SqlError> {
        let defined = Arc::make_mut(&mut self.catalog).apply(sql)?;
        let (catalog, births) = (self.catalog.clone(), Arc::make_mut(&mut self.births));
        births.retain(|stream, _| !defined.dropped.contains(stream));
        if let Some((stream, cut)) = defined.stream.as_ref().zip(self.cuts.back()) {
            births.insert(stream.id, cut.clone());
        }
        let ids: Vec<ViewId> = self.layout.views.keys().copied().collect();
        for id in ids {
            if !catalog.views().any(|view| view.id == id) {
                self.abort_build(id, "the view was dropped");
                self.edit_layout().views.remove(&id);
            }
        }
        for view in catalog.views() {
            if !self.layout.views.contains_key(&view.id) {
                let deployment = Deployment {
                    view: view.clone(),
                    grids: Vec::new(),
                    build: None,
                    lost: None,
                };
                self.edit_layout().views.insert(view.id, deployment);
            }
        }
        Ok(defined)
    }

    fn drain(&mut self, name: &str) -> Result<(), SqlError> {
        let workers = &self.layout.workers;
        let Some((&id, _)) = workers
            .iter()
            .find(|(_, member)| &*member.node.name == name)
        else {
            return Err(SqlError::new(
                "42704",
                format!("worker \"{name}\" does not exist"),
            ));
        };
        if workers
            .iter()
            .all(|(other, member)| *other == id || member.draining)
        {
            let why = format!("worker \"{name}\" is the last one, so its cells have nowhere to go");
            return Err(SqlError::new("55000", why));
        }
        self.edit_layout()
            .workers
            .entry(id)
            .and_modify(|member| member.draining = true);
        Ok(())
    }

    /// A view may be dropped between a decision being made and being logged, so a change that names
    /// a missing view does nothing.
    fn change(&mut self, change: Change) {
        match change {
            Change::Admit(node) => {
                let (id, joined) = (self.next_id(), self.head());
                self.edit_layout().workers.insert(
                    id,
                    Member {
                        node,
                        joined,
                        draining: false,
                    },
                );
            }
            Change::Evict(worker) => self.evict(worker),
            Change::AssignLanes(lanes) => {
                self.round = None;
                self.edit_layout().lanes = lanes;
            }
            Change::StartBuild {
                view,
                plan,
                workers,
                sources,
                steps,
                reason,
            } => {
                self.start_build(view, plan, &workers, sources, steps, reason);
            }
            Change::FinishBuild { view, bytes } => {
                let deployment = self.edit_layout().views.get_mut(&view);
                if let Some(build) = deployment.and_then(|view| view.build.as_mut()) {
                    build.delivered = Some(bytes);
                }
                self.finish_builds(self.time_micros());
            }
            Change::LoseView { view, why } => {
                self.abort_build(view, &why);
                self.round = None;
                if let Some(deployment) = self.edit_layout().views.get_mut(&view) {
                    (deployment.grids, deployment.lost) = (Vec::new(), Some(why));
                }
            }
            Change::AbortBuild { view, why } => self.abort_build(view, &why),
            Change::Cut(cut) => self.cut(cut),
            Change::Checkpointed(checkpoint) => {
                self.round = None;
                self.retention
                    .note(&checkpoint, &self.catalog, self.clock_micros);
                self.checkpoints.push(Arc::new(checkpoint));
                self.checkpoints
                    .drain(..self.checkpoints.len().saturating_sub(CHECKPOINTS_KEPT));
            }
            Change::DiscardCheckpoint(version) => {
                self.round = None;
                self.retention.discard(version);
                self.checkpoints
                    .retain(|checkpoint| checkpoint.version != version);
            }
            Change::Strain(strain) => self.strain = strain,
            Change::Witnesses(names) => self.witnesses = Arc::new(names),
        }
    }

    fn evict(&mut self, worker: WorkerId) {
        let Some(member) = self.edit_layout().workers.remove(&worker) else {
            return;
        };
        self.round = None;
        let involves = |deployment: &Deployment| {
            let Some(build) = &deployment.build else {
                return false;
            };
            let exporting = build.sources.iter().filter_map(|source| match source {
                Source::Cell(index) => deployment.serving()?.cells.get(*index),
                _ => None,
            });
            exporting
                .chain(&build.grid.cells)
                .any(|cell| cell.worker == worker)
        };
        let layout = self.layout.clone();
        for (view, _) in layout
            .views
            .iter()
            .filter(|(_, deployment)| involves(deployment))
        {
            self.abort_build(*view, &format!("{} was lost", member.node.name));
        }
    }

    fn cut(&mut self, mut cut: Cut) {
        cut.time_micros = self.layout.reachable_time(self.clock_micros);
        self.finish_builds(cut.time_micros);
        self.retention.advance(
            &self.catalog,
            &self.layout,
            &self.checkpoints,
            cut.time_micros,
        );
        let spent = |grid: &Grid| Deployment::is_spent(grid, cut.floor, &cut.hold);
        if self
            .layout
            .views
            .values()
            .flat_map(|deployment| &deployment.grids)
            .any(spent)
        {
            for deployment in self.edit_layout().views.values_mut() {
                deployment.grids.retain(|grid| !spent(grid));
            }
        }
        if !self.holds.is_empty() {
            Arc::make_mut(&mut self.holds)
                .retain(|_, hold| hold.from.abs_diff(cut.version) < HOLD_LIFETIME);
        }
        self.cuts.retain(|earlier| earlier.version >= cut.floor);
        let cut = Arc::new(cut);
        if cut.round.is_some() {
            self.round = Some((cut.clone(), self.layout.clone()));
        }
        self.cuts.push_back(cut);
    }

    pub(super) fn edit_layout(&mut self) -> &mut Layout {
        let layout = Arc::make_mut(&mut self.layout);
        layout.epoch += 1;
        layout
    }

    pub(super) fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

pub(super) fn push_bounded<T: Clone>(queue: &mut Arc<VecDeque<T>>, item: T, bound: usize) {
    let queue = Arc::make_mut(queue);
    if queue.len() >= bound {
        queue.pop_front();
    }
    queue.push_back(item);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn a_snapshot_answers_a_repeated_definition_as_the_first_was_answered() {
        let define = || Order::Define("CREATE STREAM s (a int)".into());
        let mut state = ControlState::default();
        let first = state.obey(7, define());
        assert!(matches!(first, Some(Ok(Some(_)))));

        let mut restored: ControlState = wire::decode(&wire::encode(&state)).unwrap();
        assert_eq!(restored.obey(7, define()), first);
        assert!(matches!(restored.obey(8, define()), Some(Err(_))));
    }
}

//! The cluster's state, and how each entry of the control log changes it.
//!
//! # How coordinators are fenced
//!
//! The state keeps `chain`, a running checksum of the claims and decisions that have taken effect.
//! Each new claim or decision names the `chain` that its author saw, and takes effect only if that
//! is still the current value. A decision must also name the current leader's term. Taking effect
//! changes `chain`, so this is a compare-and-swap that every reader of the log evaluates
//! identically:
//!
//! - If two coordinators act on the same state, the entry that is first in the log wins and the
//!   other is ignored.
//! - A deposed coordinator can go on appending, but its entries have an old term and an old
//!   `chain`.
//! - An entry that the log repeats or delivers late no longer matches `chain`.
//!
//! No node acts on a decision before reading it back, so an ignored decision has no effect
//! anywhere. The argument uses no clock and no lease, and the log needs no fencing of its own.
//! Commands do not change `chain`, so they never invalidate a decision. Instead, each change
//! tolerates the commands that may have been logged just before it, such as the DROP of its view.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, SqlError, View};

use crate::checkpoints::Checkpoints;
use crate::entry::extend_checksum;
use crate::eras::Eras;
use crate::kept::KeptView;
use crate::lifecycle::Event;
use crate::replacing::Replacing;
use crate::retention::Retention;
use crate::sharing::Sharing;
use crate::turns::Turns;
use crate::{
    Change, ClusterId, Command, Cut, Decision, Deployment, Entry, Grid, Halt, Hold, Lag, Layout,
    Mark, Member, Migration, Node, Owners, Position, Time, Version, ViewId, WorkerId,
};

/// How many recent definitions and drains are remembered, so that a repeat of one can be
/// recognised.
const COMMANDS_KEPT: usize = 4096;
/// How many of their answers are remembered, so that a repeat can be given the original answer.
const ANSWERS_KEPT: usize = 16;

/// The result of a [`Command`].
pub type Answer = Result<(), SqlError>;

/// The state that results from a prefix of the control log. It is cheap to clone, because its large
/// parts are shared.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ControlState {
    /// The prefix of the log that this state stands for.
    pub mark: Mark,
    /// The prefix that ends with the last entry that a node may have acted on: a claim or decision
    /// that took effect, a definition, or a drain. Losing only later entries does no harm.
    pub binding: Mark,
    /// The first pieces of large entries.
    #[serde(default)]
    pub(crate) unfinished: crate::pieces::Unfinished,
    /// The cluster's id, which is derived from the log's first entry.
    pub cluster: ClusterId,
    /// The running checksum of the claims and decisions that have taken effect.
    pub chain: u32,
    /// The leading coordinator and its term.
    pub leader: Option<(Node, u64)>,
    /// The latest of those before it, oldest first.
    #[serde(default)]
    pub(crate) past_leaders: Arc<VecDeque<crate::PastLeader>>,
    /// The losses for which the cluster is halted, if it is.
    pub halted: Option<Halt>,
    /// The views whose input is refused because they fill a worker and cannot be suspended, with the reasons.
    pub backpressure: Arc<BTreeMap<ViewId, String>>,
    /// The views whose streams are refused because too much input is kept for them, with the reasons.
    #[serde(default)]
    pub holding_too_much: Arc<BTreeMap<ViewId, String>>,
    /// The views that are far behind.
    pub lagging: Arc<BTreeMap<ViewId, Lag>>,
    /// The nodes that record the length of this log on their disks. After a full outage, they can
    /// tell whether the log has lost entries.
    pub witnesses: Arc<BTreeSet<Arc<str>>>,
    /// The logged holds of gateways whose heartbeats do not reach the leader.
    pub holds: Arc<BTreeMap<Arc<str>, Hold>>,
    /// The definitions of the streams and views.
    pub catalog: Arc<Catalog>,
    /// Rises whenever the catalog or its owners change.
    #[serde(default)]
    pub catalog_epoch: u64,
    /// The gateways that are waiting to log a definition.
    #[serde(default)]
    pub(crate) turns: Turns,
    /// The newest cut when each stream was created. None of its records comes before that.
    pub(crate) births: Arc<BTreeMap<u64, Arc<Cut>>>,
    /// The transactions that have committed, and whose records no version holds yet.
    #[serde(default)]
    pub commits: crate::Commits,
    /// The commits and definitions that are about to be decided.
    #[serde(default)]
    pub(crate) announcements: crate::announcements::Announcements,
    /// The fences that those have put into the input.
    #[serde(default)]
    pub fences: crate::Fences,
    /// Who has created which views.
    pub owners: Arc<Owners>,
    /// Which relations have been proved wrong.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) proofs: crate::distrust::Proofs,
    /// Which views are read from shared views.
    pub(crate) sharing: Arc<Sharing>,
    /// The views that are kept for aggregates which are read again and again.
    pub kept: Arc<BTreeMap<ViewId, KeptView>>,
    /// What remains of the views that have been replaced.
    pub(crate) replacing: Replacing,
    /// Which nodes do what.
    pub layout: Arc<Layout>,
    /// Consecutive cuts, from a full version that is settled and delivered to the newest.
    pub cuts: VecDeque<Arc<Cut>>,
    /// The strides of the versions that some dependent has yet to apply.
    #[serde(default)]
    pub(crate) strides: VecDeque<(Version, Arc<crate::Stride>)>,
    /// The cut at which a checkpoint is being taken, and the layout at that cut.
    pub checkpoint_attempt: Option<(Arc<Cut>, Arc<Layout>)>,
    /// The completed checkpoints that are still kept.
    pub checkpoints: Arc<Checkpoints>,
    /// How much of the input may be trimmed.
    pub retention: Retention,
    /// How far suspended views with ranges are known to need none of that.
    #[serde(default)]
    pub(crate) pins: Arc<crate::pins::Pins>,
    /// The same under the rules of format 26.
    #[serde(default)]
    pub(crate) clearances: Arc<crate::clearances::Clearances>,
    /// What routers can start from without the checkpoint store.
    #[serde(default)]
    pub logged_filters: Arc<crate::LoggedFilters>,
    /// What is kept for each running backup.
    #[serde(default)]
    pub(crate) backups: Arc<BTreeMap<u64, crate::backups::KeptForBackup>>,
    /// If the cluster was restored from a backup, the offset at which each partition of its log begins.
    #[serde(default)]
    pub input_starts: Arc<[u64]>,
    /// The version of the messages that a leader has activated, or zero.
    #[serde(default)]
    pub messages: u8,
    /// The numbers by which entries are applied.
    #[serde(default)]
    pub rules: crate::Rules,
    /// Whose reading of the entries of format 26 this is.
    #[serde(skip)]
    pub(crate) reading: crate::readings::Reading,
    /// The restores that have added input partitions, oldest first.
    #[serde(default)]
    pub widenings: Vec<crate::Widening>,
    /// How far each sink has got, by its id.
    #[serde(default)]
    pub(crate) sinks: Arc<BTreeMap<u64, crate::sinks::SinkPlace>>,
    /// All that can change the views which have sinks, and yet are not prompt. Such a change ends a stride.
    #[serde(default)]
    pub striding_sinks: Arc<crate::Upstream>,
    /// The versions that some sink may have to retrace, or some router to route again.
    #[serde(default)]
    pub(crate) trail: crate::trail::Trail,
    /// Where in the input the tables have forgotten deletions.
    pub(crate) eras: BTreeMap<ViewId, Eras>,
    /// Recent and running migrations, oldest first.
    pub migrations: Arc<VecDeque<(ViewId, Migration)>>,
    executed: Arc<VecDeque<u64>>,
    /// The answers to recent commands. A node that restarted from a snapshot may have skipped its
    /// own command, and gets the answer from here when it logs the command again.
    answers: Arc<VecDeque<(u64, Answer)>>,
    /// The running time, by which every age is measured. It never falls, and never jumps.
    pub clock_micros: i64,
    /// The version time, which does both.
    #[serde(default)]
    pub time: Time,
    pub(crate) last_id: u64,
}

impl ControlState {
    /// The newest version.
    pub fn head(&self) -> Version {
        self.cuts.back().map_or(0, |cut| cut.version)
    }

    /// Whether a definition or a drain has ever been logged. Until then the log holds no records.
    pub fn is_in_use(&self) -> bool {
        !self.executed.is_empty()
    }

    /// The newest version's time.
    pub fn time_micros(&self) -> i64 {
        self.cuts.back().map_or(0, |cut| cut.time_micros)
    }

    /// The newest version that every worker is known to have received.
    pub fn frontier(&self) -> Version {
        self.cuts.back().map_or(0, |cut| cut.frontier)
    }

    /// The newest version that the views which set the pace are known to have applied.
    pub fn applied(&self) -> Version {
        self.cuts.back().map_or(0, |cut| cut.applied)
    }

    /// How many input partitions the cluster uses. Its first decision fixes that for good, since a
    /// producer's duplicates are found only within its partition. The log may have gained more.
    pub fn input_partitions(&self) -> Option<u32> {
        Some(self.layout.assignment.len() as u32).filter(|count| *count > 0)
    }

    /// The prefix of an input partition that the newest version holds.
    pub fn newest_position(&self, partition: u32) -> Position {
        let newest = self.cuts.back();
        newest.map_or_else(Position::default, |cut| cut.position(partition))
    }

    /// How many entries of an input partition `version` holds, or 0 if its cut is not kept.
    pub fn offset_at(&self, version: Version, partition: u32) -> u64 {
        let cut = self.cut_after(version.saturating_sub(1));
        (cut.filter(|cut| cut.version == version)).map_or(0, |cut| cut.position(partition).offset)
    }

    /// A prefix of an input partition that holds no record of `view`'s streams.
    pub fn before_streams(&self, view: &View, partition: u32) -> Position {
        let births = (view.logged_streams()).map(|stream| self.births.get(&stream.id));
        births
            .map(|cut| cut.map_or_else(Position::default, |cut| cut.position(partition)))
            .min_by_key(|position| position.offset)
            .unwrap_or_default()
    }

    /// How long ago the stream with this id was created.
    pub(crate) fn age_micros(&self, stream: u64) -> i64 {
        let birth = self.births.get(&stream).map_or(0, |cut| cut.time_micros);
        self.time_micros().saturating_sub(birth)
    }

    /// The oldest cut still known that is later than `version`.
    pub fn cut_after(&self, version: Version) -> Option<&Arc<Cut>> {
        self.cuts
            .get(self.cuts.partition_point(|cut| cut.version <= version))
    }

    /// [Applies](Self::apply) an entry under this state's own reading.
    pub(crate) fn apply_as_read(&mut self, entry: Entry, bytes: &[u8]) -> Option<(u64, Answer)> {
        let entry = self.unfinished.assemble(entry, self.mark.offset);
        let offset = self.mark.offset;
        self.mark = self.mark.after(bytes);
        if offset == 0 {
            self.cluster = self.mark.checksum;
        }
        match entry {
            Entry::Command { id, command } => return Some((id, self.execute(id, command)?)),
            Entry::Claim { node, follows } if follows == self.chain => {
                self.retire_leader();
                self.leader = Some((node, offset));
            }
            Entry::Decision(decision) if self.counts(&decision) => {
                let Some(decided) = self.after(decision) else {
                    tracing::error!("control entry {offset} is inconsistent, and does not count");
                    return None;
                };
                assert!(decided.head() >= self.head(), "versions never go back");
                assert!(decided.last_id >= self.last_id, "ids are never reused");
                *self = decided;
            }
            Entry::Claim { .. }
            | Entry::Decision(_)
            | Entry::Piece(_)
            | Entry::Snapshot(_)
            | Entry::Restore { .. }
            | Entry::SnapshotPiece(_) => return None,
        }
        self.chain = extend_checksum(self.chain, bytes);
        self.binding = self.mark;
        None
    }

    /// The state that results from `decision`, or `None` if that state would be inconsistent.
    pub(crate) fn after(&self, decision: Decision) -> Option<Self> {
        let mut next = self.clone();
        next.read_clock(decision.time_micros);
        for change in decision.changes {
            if let Change::Cut(cut) = &change
                && !(next.cuts.back()).map_or(cut.version == 1, |last| cut.follows(last))
            {
                return None;
            }
            // A cut may give up what a shared view has left to its views.
            if matches!(change, Change::Cut(_)) && next.layout.epoch != self.layout.epoch {
                next.change_providers();
            }
            next.change(change);
        }
        if next.last_full() > self.head() || next.layout.epoch != self.layout.epoch {
            next.change_providers();
            next.review_dependents();
        }
        if !next.has_same_views(self) {
            next.review_sinks();
        }
        next.is_sound(self).then_some(next)
    }

    /// Whether `decision` comes from the current leader and is based on the current state.
    fn counts(&self, decision: &Decision) -> bool {
        self.halted.is_none()
            && decision.follows == self.chain
            && self
                .leader
                .as_ref()
                .is_some_and(|(_, term)| *term == decision.term)
    }

    /// Runs a command. A repeated definition or drain has no effect, and returns its first answer,
    /// or `None` if that has been forgotten.
    fn execute(&mut self, id: u64, command: Command) -> Option<Answer> {
        Some(match command {
            Command::Marker => Ok(()),
            Command::KeepForBackup => {
                self.keep_for_backup(id);
                Ok(())
            }
            Command::EndBackup => {
                Arc::make_mut(&mut self.backups).remove(&id);
                Ok(())
            }
            Command::Seed(seed) => {
                if let Some(seeded) = self.catalog.seeded(seed) {
                    self.catalog = Arc::new(seeded);
                    self.catalog_epoch += 1;
                }
                Ok(())
            }
            Command::Define(..) | Command::Drain(_) if self.executed.contains(&id) => {
                self.first_answer(id)?
            }
            Command::Define(definition) => {
                let answer = self.define(definition);
                self.remember(id, answer)
            }
            Command::Announce(_) if self.executed.contains(&id) => Ok(()),
            Command::Announce(announcement) => {
                push_bounded(&mut self.executed, id, COMMANDS_KEPT);
                self.announce(announcement);
                Ok(())
            }
            Command::Void(numbers) => {
                self.binding = self.mark;
                (numbers.into_iter()).for_each(|it| _ = self.announcements.close(it));
                Ok(())
            }
            Command::RenewStage(stage, deadline_micros) => {
                (self.commits).renew(stage, deadline_micros, self.clock_micros);
                Ok(())
            }
            Command::Drain(name) => {
                let answer = self.drain(&name);
                self.remember(id, answer)
            }
            Command::Halt(loss) if loss.lacking.is_other_cluster() && self.is_in_use() => Ok(()),
            Command::Halt(loss) => {
                self.halted.get_or_insert_default().add(self.mark, loss);
                Ok(())
            }
            Command::Resume(report) => {
                self.withdraw_loss(report);
                Ok(())
            }
            Command::Distrust(proof) => {
                self.distrust(proof);
                Ok(())
            }
            Command::Keep(new) => {
                self.keep(*new);
                Ok(())
            }
            Command::KeepLonger(view) => {
                self.keep_longer(view);
                Ok(())
            }
            Command::LogFilter(piece) => {
                Arc::make_mut(&mut self.logged_filters).add(piece);
                Ok(())
            }
            Command::SinksReached(reports) => {
                self.note_sinks_reached(reports);
                Ok(())
            }
            Command::Hold(gateway, hold) => {
                let holds = Arc::make_mut(&mut self.holds);
                if holds.get(&gateway).is_none_or(|old| old.from <= hold.from) {
                    holds.insert(gateway, hold);
                }
                Ok(())
            }
        })
    }

    fn first_answer(&self, id: u64) -> Option<Answer> {
        let (_, answer) = self.answers.iter().find(|(command, _)| *command == id)?;
        Some(answer.clone())
    }

    fn remember(&mut self, command: u64, answer: Answer) -> Answer {
        self.binding = self.mark;
        push_bounded(&mut self.executed, command, COMMANDS_KEPT);
        push_bounded(&mut self.answers, (command, answer.clone()), ANSWERS_KEPT);
        answer
    }

    fn drain(&mut self, name: &str) -> Result<(), SqlError> {
        let workers = &self.layout.workers;
        let Some(named) = workers.values().find(|it| &*it.node.name == name) else {
            return Err(SqlError::new(
                "42704",
                format!("worker \"{name}\" does not exist"),
            ));
        };
        // A process's first worker has the process's name, which stands for all of them.
        let named = named.node.clone();
        let leaves =
            |it: &Node| *it == named || (named.thread() == 0 && it.process() == named.process());
        if workers.values().all(|it| leaves(&it.node) || it.draining) {
            let why = format!("worker \"{name}\" is the last one, so its cells have nowhere to go");
            return Err(SqlError::new("55000", why));
        }
        for member in self.edit_layout().workers.values_mut() {
            member.draining |= leaves(&member.node);
        }
        Ok(())
    }

    /// A view may be dropped between a decision being made and being logged, so a change that names
    /// a missing view does nothing.
    fn change(&mut self, change: Change) {
        match change {
            Change::Admit(node) => self.admit(node, false),
            Change::AdmitDraining(node) => self.admit(node, true),
            Change::Drain(worker) => {
                if let Some(member) = self.edit_layout().workers.get_mut(&worker) {
                    member.draining = true;
                }
            }
            Change::Evict(worker) => self.evict(worker),
            Change::DropCopies { view, worker } => {
                if let Some(member) = self.layout.workers.get(&worker) {
                    let why = format!("{} was left behind", member.node.name);
                    self.drop_copies(view, worker, &why);
                }
            }
            Change::TakeOverSource {
                view,
                index,
                source,
            } => {
                self.take_over_source(view, index, source);
            }
            Change::AssignRouters(assignment) => {
                self.checkpoint_attempt = None;
                self.edit_layout().assignment = assignment;
            }
            Change::StartBuild {
                view,
                plan,
                workers,
                twins,
                sources,
                purpose,
                reason,
            } => {
                self.start_build(view, plan, (&workers, &twins), sources, purpose, reason);
            }
            Change::FinishBuild { view, bytes } => self.finish_build(view, bytes),
            Change::LoseView { view, why } => self.drop_cells(view, &why, Event::Fail(why.clone())),
            Change::Lag(view, change) => self.change_lag(view, change),
            Change::AbortBuild { view, why } => self.abort_build(view, &why),
            Change::CommitsEntered => self.note_commits_entered(),
            Change::EnteredAlone(stages) => self.commits.note_entered_alone(&stages),
            Change::Cut(cut) => self.cut(cut),
            Change::EndReplacement(id, verdict) => self.end_replacement(id, verdict),
            Change::Messages(version) => self.messages = version,
            Change::Rules(rules) => self.rules = rules,
            Change::DropKept(view) => self.drop_kept(view),
            Change::Checkpoints(change) => self.change_checkpoints(change),
            Change::Backpressure(backpressure) => self.backpressure = Arc::new(backpressure),
            Change::HoldingTooMuch(views) => self.holding_too_much = Arc::new(views),
            Change::Witnesses(names) => self.witnesses = Arc::new(names),
            Change::Time(change) => self.change_time(change),
        }
    }

    fn admit(&mut self, node: Node, draining: bool) {
        let (id, joined) = (self.next_id(), self.head());
        let member = Member {
            node,
            joined,
            draining,
        };
        self.edit_layout().workers.insert(id, member);
    }

    fn evict(&mut self, worker: WorkerId) {
        let Some(member) = self.edit_layout().workers.remove(&worker) else {
            return;
        };
        self.abandon_checkpoint_that_needs(worker);
        let why = format!("{} was lost", member.node.name);
        for view in Vec::from_iter(self.layout.views.keys().copied()) {
            self.drop_copies(view, worker, &why);
        }
    }

    fn cut(&mut self, mut cut: Cut) {
        self.commits.note_cut(&cut, self.clock_micros);
        self.announcements.close_lapsed(self.clock_micros);
        cut.time_micros = self.next_time_micros();
        cut.hold.eras = self.advance_eras(&cut);
        self.advance_origin(&cut);
        self.extend_stride(&mut cut);
        let derived = cut.hold_for_dependents(&self.layout).min(self.last_full());
        while self.strides.pop_front_if(|it| it.0 <= derived).is_some() {}
        self.hold_for_sinks(&mut cut);
        self.extend_trail(&cut);
        // A cell that is behind may still have to be saved.
        let saving = self.checkpoint_attempt.as_ref().map(|(cut, _)| cut.version);
        let settled = match self.rules.holds_in_doubt {
            true => cut.settled().min(cut.delivered()),
            false => cut.settled(),
        };
        let spent = |view: &Deployment, grid: &Grid| {
            view.is_spent(grid, settled, &cut.hold)
                && !(view.may_be_only_copy() && cut.owed_after.is_some_and(|it| it < grid.until))
                && saving.is_none_or(|version| !(grid.from..=grid.until).contains(&version))
        };
        let views = self
            .layout
            .views
            .values()
            .take_while(|_| cut.hold.stride.is_full());
        let grids = views.flat_map(|view| {
            view.grids
                .iter()
                .filter(|grid| spent(view, grid))
                .map(|grid| (view.view.id, grid.id))
        });
        let spent = Vec::from_iter(grids);
        if !spent.is_empty() {
            let views = &mut self.edit_layout().views;
            for (view, spent) in spent {
                views.edit(view, |it| it.grids.retain(|grid| grid.id != spent));
            }
        }
        if !self.holds.is_empty() {
            Arc::make_mut(&mut self.holds)
                .retain(|_, hold| hold.from.abs_diff(cut.version) < self.rules.hold_lifetime);
        }
        self.forget_cuts(&cut);
        let cut = Arc::new(cut);
        if cut.checkpoint_attempt.is_some() {
            self.checkpoint_attempt = Some((cut.clone(), self.layout.clone()));
        }
        self.cuts.push_back(cut.clone());
        self.drop_retired(&cut);
        self.forget_killed_backups();
        self.review_gaps();
    }

    pub(crate) fn edit_layout(&mut self) -> &mut Layout {
        let layout = Arc::make_mut(&mut self.layout);
        layout.epoch += 1;
        layout.indexed = Default::default();
        layout
    }

    pub(crate) fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

pub(crate) fn push_bounded<T: Clone>(queue: &mut Arc<VecDeque<T>>, item: T, bound: usize) {
    let queue = Arc::make_mut(queue);
    if queue.len() >= bound {
        queue.pop_front();
    }
    queue.push_back(item);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::STORED;

    #[test]
    fn the_first_seed_in_the_log_stays_the_clusters() {
        let [first, second] = [(); 2].map(|()| skewproof_hash::Seed::draw());
        let mut state = ControlState::default();
        state.execute(1, Command::Seed(first));
        let mut restored: ControlState = STORED.decode(&STORED.encode(&state)).unwrap();
        restored.execute(2, Command::Seed(second));
        assert_eq!(restored.catalog.seed(), first);
    }

    #[test]
    fn a_snapshot_answers_a_repeated_definition_as_the_first_was_answered() {
        let define = || ControlState::default().compile("CREATE STREAM s (a int)");
        let mut state = ControlState::default();
        let first = state.execute(7, define());
        assert!(matches!(first, Some(Ok(()))));

        let mut restored: ControlState = STORED.decode(&STORED.encode(&state)).unwrap();
        assert_eq!(restored.execute(7, define()), first);
        assert!(matches!(restored.execute(8, define()), Some(Err(_))));
    }
}

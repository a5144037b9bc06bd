//! Applies the control log, and shares the resulting state with the rest of the node.
//!
//! A node sees no state until it has appended a marker and read it back, so it is up to date before
//! it does anything.
//!
//! # Detecting a shortened log
//!
//! A log can lose acknowledged entries, for example when it is restored from an old backup. To
//! detect that, each node that follows the log is a *witness*: it records on its own disk a prefix
//! that it has seen, with that prefix's checksum. While catching up, it checks that the log still
//! contains the prefix. If so, its heartbeats tell the coordinators. If not, decisions that were
//! acted on have been lost, and the node halts the cluster. The coordinator's `witnesses.rs`
//! explains why no new decision is made before the witnesses have checked.
//!
//! A note about another cluster's log halts only the node that has it, unless the log that the node
//! finds is unused. `other_log.rs` explains that.
//!
//! # Resuming
//!
//! An operator ends such a halt by replacing the short log with a complete copy. The copy does not
//! contain the halt entry, so the halt disappears. Four rules make this safe:
//!
//! 1. A node records only the [binding](ControlState::binding) prefix, and records nothing while it
//!    is halted. It therefore does not miss the entries that were appended to the short log.
//! 2. A halted node repeatedly reads the log from its start, since the log may have been replaced.
//! 3. A node that cannot find its prefix never finishes catching up. It stays halted whatever the
//!    log says, and logs the halt again on each pass, so a copy that is still too short is detected
//!    too.
//! 4. While the log is known to be short, the rest of the node is told only about the halt. An open
//!    reader may run on from the short log into the restored one, and the state that it then
//!    computes matches neither.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Context;
use skewproof_control::{
    ClusterId, Command, ControlState, Entry, Halt, Lacking, Loss, Mark, pause_after_check, timing,
};
use skewproof_hash::Seed;
use skewproof_log::LogError;
use skewproof_net::{Note, WitnessReport, lock};
use tokio::time::{Instant, sleep, sleep_until};

use crate::other_log::{self, Reminders};
use crate::{Control, NoStart, Start};

/// The task that reads the control log for a node. [`Control::new`] creates it.
pub struct Follower {
    control: Control,
    state: ControlState,
    /// The longest prefix that this node may have acted on, and of which log.
    witnessed: Option<Note>,
    /// The same, until the current pass over the log has found that prefix.
    unconfirmed: Option<Note>,
    /// The id of the marker that ends catching up, until it has been read back.
    catching_up: Option<u64>,
    /// The prefixes that were reported as lost when the current pass began, each with whether the
    /// pass has found it.
    lost_prefixes: Vec<(Mark, bool)>,
    reminders: Reminders,
}

/// Why a pass over the log has ended.
enum Interruption {
    Log(LogError),
    Shortened(Mark),
    /// The node remembers the log of this other cluster.
    OtherLog(ClusterId),
    NoSnapshot,
    /// The cluster has been halted for long enough that the log may have been restored.
    Halted,
}

impl Follower {
    pub(crate) fn new(control: Control) -> Self {
        Self {
            witnessed: control.endpoint.host().witnessed(),
            control,
            state: ControlState::default(),
            unconfirmed: None,
            catching_up: None,
            lost_prefixes: Vec::new(),
            reminders: Reminders::default(),
        }
    }

    /// Follows the log for ever. It fails only if the log holds an entry that this build cannot
    /// decode.
    pub async fn run(self) -> anyhow::Result<()> {
        let reporting = report_damage(self.control.clone());
        tokio::select! {
            biased;
            result = self.keep_following() => result,
            never = reporting => match never {},
        }
    }

    async fn keep_following(mut self) -> anyhow::Result<()> {
        loop {
            let started = Instant::now();
            let pause = match self.follow().await? {
                Interruption::Log(error @ LogError::Corrupt(_)) => {
                    tracing::warn!("waiting for a good copy of the control log: {error}");
                    timing::DAMAGE_PAUSE
                }
                Interruption::Log(error) => {
                    tracing::warn!("reading the control log again from its start: {error}");
                    timing::CONTROL_RETRY_PAUSE
                }
                Interruption::NoSnapshot => {
                    let why = "it is trimmed, and holds no snapshot";
                    self.halt_this_node(Lacking::Snapshot, why);
                    pause_after_check(started.elapsed())
                }
                Interruption::Shortened(mark) => {
                    let (name, length) = (&self.control.endpoint.node().name, mark.offset);
                    let why = format!(
                        "{name} saw its first {length} entries, and they are no longer there"
                    );
                    let loss = self.halt_this_node(Lacking::Control(mark), &why);
                    match self.append(Command::Halt(loss)).await {
                        Ok(()) => pause_after_check(started.elapsed()),
                        Err(_) => timing::CONTROL_RETRY_PAUSE,
                    }
                }
                Interruption::OtherLog(cluster) => {
                    self.refuse_log(cluster).await;
                    timing::OTHER_LOG_CHECK_INTERVAL
                }
                Interruption::Halted => {
                    self.withdraw_false_losses().await;
                    continue;
                }
            };
            sleep(pause).await;
        }
    }

    async fn append(&self, command: Command) -> Result<(), LogError> {
        let id = self.control.endpoint.unique();
        self.control.append(&Entry::Command { id, command }).await
    }

    /// Makes this node act as halted until it has next caught up.
    fn halt_this_node(&self, lacking: Lacking, evidence: &str) -> Loss {
        let why = format!("the control log has been shortened: {evidence}");
        if self.control.state().halted.is_none() {
            tracing::error!("halting the cluster: {why}");
        }
        let loss = Loss { lacking, why };
        self.share_only(loss.clone());
        loss
    }

    fn share_only(&self, loss: Loss) {
        let mut state = ControlState::clone(&self.control.state());
        (state.halted.insert(Halt::default())).add(Mark::default(), loss);
        self.control.latest.set(state);
    }

    /// Keeps this node out of a log that is not the one that it remembers.
    async fn refuse_log(&self, remembered: ClusterId) {
        let loss = other_log::loss(&self.control.endpoint.node().name, remembered, &self.state);
        if self.control.state().halted.is_none() {
            tracing::error!("{}", loss.why);
        }
        self.share_only(loss.clone());
        if !self.state.is_in_use() {
            // If this fails, the next pass tries again.
            let _ = self.append(Command::Halt(loss)).await;
        }
    }

    /// Clears the reported losses that the last pass has disproved. A report that was in flight
    /// while the log was being restored can land in the restored log.
    async fn withdraw_false_losses(&mut self) {
        let is_forgotten = self.reminders.have_ceased();
        for (report, lacking) in self.state.halted.iter().flat_map(Halt::losses) {
            if matches!(lacking, Lacking::Control(mark) if self.lost_prefixes.contains(&(mark, true)))
                || (lacking.is_other_cluster() && is_forgotten)
            {
                // If this fails, the next pass tries again.
                let _ = self.append(Command::Resume(report)).await;
            }
        }
    }

    /// Makes one pass over the log from its start, and keeps following it until something
    /// interrupts.
    async fn follow(&mut self) -> anyhow::Result<Interruption> {
        let (started, id) = (Instant::now(), self.control.endpoint.unique());
        (self.catching_up, self.unconfirmed) = (Some(id), self.witnessed);
        let losses = self.state.halted.iter().flat_map(Halt::losses);
        self.lost_prefixes = Vec::from_iter(losses.filter_map(|(_, lacking)| match lacking {
            Lacking::Control(mark) => Some((mark, false)),
            Lacking::Input { .. } | Lacking::Snapshot | Lacking::Cluster(_) => None,
        }));
        let control = self.control.clone();
        lock(&control.new_views).start_again();
        let found = Start::find(&*control.log).await;
        self.state = (found.as_ref()).map_or_else(|_| Default::default(), |it| it.state.clone());
        let (mut reader, backlog) = match found {
            Ok(start) => (start.reader, start.backlog),
            Err(NoStart::NoSnapshot) => return Ok(Interruption::NoSnapshot),
            Err(NoStart::Log(error)) => return Ok(Interruption::Log(error)),
            Err(unreadable) => return Err(unreadable.into()),
        };
        for bytes in backlog {
            if let Some(interruption) = self.take(&bytes)? {
                return Ok(interruption);
            }
        }
        let mut marking = Box::pin(control.keep_appending(Entry::Command {
            id,
            command: Command::Seed(Seed::draw()),
        }));
        let (mut catching_up_took, mut read_again_at) = (None, None);
        loop {
            if self.catching_up.is_none() {
                let took = *catching_up_took.get_or_insert_with(|| started.elapsed());
                let soon = || Instant::now() + pause_after_check(took);
                read_again_at =
                    (self.state.halted.as_ref()).map(|_| read_again_at.unwrap_or_else(soon));
            }
            let entry = tokio::select! {
                biased;
                never = &mut marking, if self.catching_up.is_some() => match never {},
                () = sleep_until(read_again_at.unwrap_or(started)), if read_again_at.is_some() => {
                    return Ok(Interruption::Halted);
                }
                entry = reader.next() => entry,
            };
            let interruption = match entry {
                Ok(entry) => self.take(&entry.bytes)?,
                Err(error) => Some(Interruption::Log(error)),
            };
            if let Some(interruption) = interruption {
                return Ok(interruption);
            }
        }
    }

    fn take(&mut self, bytes: &[u8]) -> anyhow::Result<Option<Interruption>> {
        let offset = self.state.mark.offset;
        let entry = Entry::decode(bytes).with_context(|| format!("control entry {offset}"))?;
        self.reminders.note(offset, &entry);
        let catalog = self.state.catalog.clone();
        let answer = self.state.apply(entry, bytes);
        lock(&self.control.new_views).note(&catalog, &self.state);
        let (active, newest) = (self.state.messages, skewproof_net::versions::newest());
        anyhow::ensure!(
            active <= newest,
            "the cluster has moved to version {active} of the messages, and this build speaks \
             none after {newest}: upgrade this node"
        );
        self.control.endpoint.speak(active);
        let mark = self.state.mark;
        let answered = answer.as_ref().map(|(id, _)| *id);
        if (self.catching_up.take_if(|id| answered == Some(*id))).is_some() {
            self.control.times_caught_up.fetch_add(1, SeqCst);
        }
        for (lost_prefixes, is_found) in &mut self.lost_prefixes {
            *is_found |= *lost_prefixes == mark;
        }
        if let Some(note) = (self.unconfirmed).filter(|note| note.cluster != self.state.cluster) {
            if !other_log::matters(note, &self.control.endpoint) {
                self.unconfirmed = None;
            } else if self.state.is_in_use() || self.catching_up.is_none() {
                return Ok(Some(Interruption::OtherLog(note.cluster)));
            }
        } else if let Some(witnessed) = self.unconfirmed.map(|note| note.prefix) {
            // If the witnessed prefix ends before the snapshot that this pass started from, it
            // cannot be compared. The snapshot shows that the log did reach further.
            if witnessed == mark || witnessed.offset < mark.offset {
                self.unconfirmed = None;
            } else if witnessed.offset == mark.offset || self.catching_up.is_none() {
                return Ok(Some(Interruption::Shortened(witnessed)));
            }
        }
        if self.catching_up.is_none() {
            self.share();
        }
        if let Some((id, answer)) = answer
            && (self.catching_up.is_none() || !Arc::ptr_eq(&catalog, &self.state.catalog))
            && let Some(waiting) = lock(&self.control.commands).remove(&id)
        {
            // A caller that has given up needs no answer.
            let _ = waiting.send(answer);
        }
        Ok(None)
    }

    /// Publishes the state to the rest of the node, records its prefix on disk, and reports it in
    /// heartbeats.
    fn share(&mut self) {
        assert!(
            self.unconfirmed.is_none(),
            "the witnessed prefix is found first"
        );
        let (control, state) = (&self.control, &self.state);
        if state.halted.as_ref().is_some_and(Halt::lacks_control) {
            let mut kept = ControlState::clone(&control.state());
            kept.halted.clone_from(&state.halted);
            return control.latest.set(kept);
        }
        // A node that was halted cannot vouch for the log's earlier entries, just like a node that
        // has only now started.
        if control.state().halted.is_some() {
            lock(&control.first_chain).take();
            if state.halted.is_none() {
                tracing::info!("the log is whole again, and the halt is over");
            }
        }
        lock(&control.first_chain).get_or_insert(state.chain);
        control.endpoint.report().witness_report = Some(WitnessReport {
            chain: state.chain,
            is_first_hand: control.is_log_confirmed(state),
        });
        // A log without any decision may have been emptied by accident. Its cluster id would change
        // when it is restored, so the node does not adopt that id yet.
        if state.binding.offset > 0 {
            control.endpoint.join(state.cluster);
        }
        let note = Note::of(state);
        if state.halted.is_none() && self.witnessed != Some(note) {
            self.witnessed = Some(note);
            control.endpoint.host().witness(note);
        }
        control.latest.set(state.clone());
    }
}

/// Keeps this node's heartbeats up to date with the damaged copies of the log that its readers have
/// found.
async fn report_damage(control: Control) -> Infallible {
    loop {
        let damage = control.log.damage().await;
        // Each check reads the damaged entries again, which is costly, so it runs less often while
        // there are any.
        let pause = timing::DAMAGE_REPORT_INTERVAL * if damage.is_empty() { 1 } else { 6 };
        control.endpoint.report().damage = damage;
        sleep(pause).await;
    }
}

//! A node's handle on the control log: the newest state, and the way to log a command.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use skewproof_control::{
    Answer, Command, ControlState, Entry, Lacking, Loss, OUTCOME_UNKNOWN, Position, STORED, ViewId,
    timing,
};
use skewproof_log::{Log, LogError, Partition};
use skewproof_net::{Endpoint, lock};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::Follower;
use crate::latest::Latest;
use crate::new_views::NewViews;

/// A handle on the control log. Its state moves only while the [`Follower`] runs.
#[derive(Clone)]
pub struct Control {
    pub(crate) log: Arc<dyn Log>,
    pub(crate) endpoint: Endpoint,
    pub(crate) latest: Arc<Latest>,
    /// The last state that this handle waited for.
    seen: Arc<ControlState>,
    /// The value of [`ControlState::chain`] when this node first caught up, or when its last halt
    /// ended.
    pub(crate) first_chain: Arc<Mutex<Option<u32>>>,
    pub(crate) commands: Arc<Mutex<BTreeMap<u64, oneshot::Sender<Answer>>>>,
    pub(crate) new_views: Arc<Mutex<NewViews>>,
    /// How often the follower has caught up. Each time, it may have passed the answers to commands.
    pub(crate) times_caught_up: Arc<AtomicU64>,
}

impl Control {
    /// Creates a handle, and the follower that must be run to keep it up to date.
    pub fn new(log: Arc<dyn Log>, endpoint: Endpoint) -> (Self, Follower) {
        let latest = Arc::new(Latest::default());
        let control = Self {
            log,
            endpoint,
            seen: latest.get(),
            latest,
            first_chain: Arc::default(),
            commands: Arc::default(),
            new_views: Arc::default(),
            times_caught_up: Arc::default(),
        };
        (control.clone(), Follower::new(control))
    }

    /// The log, with the input offsets that the state uses. Use its input only once the node has caught up.
    pub fn log(&self) -> Arc<dyn Log> {
        let latest = self.latest.clone();
        crate::renumbered(self.log.clone(), move || latest.get().input_starts.clone())
    }

    /// The latest state. It is the empty state until the node has caught up.
    pub fn state(&self) -> Arc<ControlState> {
        self.latest.get()
    }

    /// Waits for a newer state than the one that this handle last returned here. Cancel-safe.
    pub async fn changed(&mut self) -> Arc<ControlState> {
        self.seen = self
            .latest
            .until(None, |state| !Arc::ptr_eq(state, &self.seen))
            .await;
        self.seen.clone()
    }

    /// Waits for a state whose layout has another epoch.
    pub async fn layout_after(&self, epoch: u64) -> Arc<ControlState> {
        self.latest.layout_after(epoch).await
    }

    /// Waits for a state in which `holds` is true.
    pub async fn until(&self, holds: impl Fn(&ControlState) -> bool) -> Arc<ControlState> {
        self.latest.until(None, |state| holds(state)).await
    }

    /// The same for a condition about one deployment, which is not woken for the versions that that one skips.
    pub async fn until_for(
        &self,
        view: Option<ViewId>,
        holds: impl Fn(&ControlState) -> bool,
    ) -> Arc<ControlState> {
        self.latest.until(view, |state| holds(state)).await
    }

    /// Whether a claim or decision has taken effect since this node started or was last halted.
    /// That is evidence that the log is complete, because a coordinator consults the witnesses
    /// before it acts.
    pub fn is_log_confirmed(&self, state: &ControlState) -> bool {
        state.mark.offset > 0 && lock(&self.first_chain).is_some_and(|first| first != state.chain)
    }

    /// Whether `view` could be read at any time since its creation. It is `None` if this node has
    /// skipped some of the entries since then.
    pub fn has_been_built(&self, view: ViewId) -> Option<bool> {
        lock(&self.new_views).has_been_built(view)
    }

    /// Appends `entry` once. After an error, the entry may still appear in the log.
    pub async fn append(&self, entry: &Entry) -> Result<(), LogError> {
        let (whole, max_bytes) = (STORED.encode(entry), self.log.max_entry_bytes());
        let entries = match whole.len() > max_bytes {
            true => skewproof_control::pieces_of(&whole, self.endpoint.unique(), max_bytes),
            false => vec![whole],
        };
        for bytes in entries {
            self.log.append(Partition::CONTROL, bytes).await?;
        }
        Ok(())
    }

    /// Logs `command`, and returns its answer once the follower has applied it. It retries without
    /// a time limit.
    ///
    /// The state recognises only recent repeats. So if the follower may have passed the first answer, a
    /// refusal may be that of a repeat, and becomes [`OUTCOME_UNKNOWN`].
    pub async fn command(&self, command: Command) -> Answer {
        let times_caught_up = self.times_caught_up.load(SeqCst);
        let id = self.endpoint.unique();
        let entry = Entry::Command { id, command };
        let (sender, receiver) = oneshot::channel();
        {
            let mut commands = lock(&self.commands);
            commands.retain(|_, waiting| !waiting.is_closed());
            commands.insert(id, sender);
        }
        let mut answer = tokio::select! {
            biased;
            Ok(answer) = receiver => answer,
            never = self.keep_appending(entry) => match never {},
        };
        if let Err(refusal) = &mut answer
            && self.times_caught_up.load(SeqCst) != times_caught_up
        {
            refusal.code = OUTCOME_UNKNOWN.into();
            refusal.message = "the statement may have taken effect: this node lost its place in \
                the control log meanwhile"
                .into();
        }
        answer
    }

    /// Does the work of a marker without appending one, by asking where the log ends and reading up to
    /// there. Returns `false` if the log cannot tell for certain, or seems to have been shortened.
    pub async fn read_to_end(&self) -> bool {
        if !self.log.is_end_certain() {
            return false;
        }
        let known = self.state().mark.offset;
        match self.log.bounds(Partition::CONTROL).await {
            Ok(held) if held.end >= known => {
                self.until(|state| state.mark.offset >= held.end).await;
                true
            }
            _ => false,
        }
    }

    pub(crate) async fn keep_appending(&self, entry: Entry) -> std::convert::Infallible {
        loop {
            let appended = self.append(&entry).await;
            sleep(if appended.is_ok() {
                timing::READ_BACK_TIMEOUT
            } else {
                timing::CONTROL_RETRY_PAUSE
            })
            .await;
        }
    }

    /// Whether the entry that `error` could not read was trimmed deliberately. A node that has
    /// fallen behind must check this before it treats a missing entry as a loss.
    pub async fn was_trimmed(&self, error: &LogError) -> bool {
        let LogError::Missing {
            partition, offset, ..
        } = error
        else {
            return false;
        };
        // A marker is never refused.
        let _ = self.command(Command::Marker).await;
        *offset < self.state().retention.first_kept(partition.index)
    }

    /// Withdraws the reports of lost control entries that an operator has named by `number`,
    /// whenever the cluster is halted for them.
    pub async fn lift_halt(&self, number: Option<u32>) -> std::convert::Infallible {
        let Some(number) = number else {
            return std::future::pending().await;
        };
        let named = |state: &ControlState| {
            (state.halted.as_ref()).map_or_else(Vec::new, |halt| halt.lifted_by(number))
        };
        loop {
            let state = self.until(|state| !named(state).is_empty()).await;
            tracing::warn!("lifting halt number {number}, as the operator has asked");
            for report in named(&state) {
                let (id, command) = (self.endpoint.unique(), Command::Resume(report));
                // If this fails, the halt is still there after the pause.
                let _ = self.append(&Entry::Command { id, command }).await;
            }
            sleep(timing::READ_BACK_TIMEOUT).await;
        }
    }

    /// Halts the cluster until `partition` again holds both the newest cut's prefix and the prefix
    /// `read`.
    pub async fn halt(&self, partition: u32, read: Position, why: String) {
        tracing::error!("halting the cluster: {why}");
        let lacking = Lacking::Input { partition, read };
        // A halt is never refused.
        let _ = self.command(Command::Halt(Loss { lacking, why })).await;
    }
}

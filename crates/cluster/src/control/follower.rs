//! Reads the control log and shares the state with the rest of the node.
//!
//! A node sees no state until it has read its own marker, so it has caught up before it does
//! anything. It also checks that the log still holds the prefix noted on its disk. If not, the log
//! has lost decisions that somebody may have acted on, and the node halts the whole cluster.
//! Otherwise its heartbeats testify to what the log holds.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use skewproof_log::{Log, LogError, Partition, Reader};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::latest::Latest;
use super::state::Answer;
use super::{ControlState, Entry, Mark, Order};
use crate::endpoint::lock;
use crate::message::Testimony;
use crate::reading::next_entry;
use crate::{Endpoint, wire};

/// How long to wait for an appended order to be read back before appending it again.
const READ_BACK_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A handle on the control log. Its state moves only while the [`Follower`] runs.
#[derive(Clone)]
pub struct Control {
    log: Arc<dyn Log>,
    endpoint: Endpoint,
    latest: Arc<Latest>,
    /// The last state that this handle waited for.
    seen: Arc<ControlState>,
    /// The chain when this node first caught up.
    first_chain: Arc<OnceLock<u32>>,
    orders: Arc<Mutex<BTreeMap<u64, oneshot::Sender<Answer>>>>,
}

pub struct Follower {
    control: Control,
    state: ControlState,
    /// A prefix that the log must be seen to hold.
    unconfirmed: Option<Mark>,
    /// The marker that ends catching up.
    catching_up: Option<u64>,
}

impl Control {
    pub fn new(log: Arc<dyn Log>, endpoint: Endpoint) -> (Self, Follower) {
        let latest = Arc::new(Latest::default());
        let control = Self {
            log,
            endpoint,
            seen: latest.get(),
            latest,
            first_chain: Arc::default(),
            orders: Arc::default(),
        };
        let follower = Follower {
            unconfirmed: control.endpoint.host().witnessed(),
            catching_up: None,
            control: control.clone(),
            state: ControlState::default(),
        };
        (control, follower)
    }

    /// The latest state; the empty one until the node has caught up.
    pub fn state(&self) -> Arc<ControlState> {
        self.latest.get()
    }

    /// Waits for a state that this handle has not yet waited for. Cancel-safe.
    pub async fn changed(&mut self) -> Arc<ControlState> {
        self.seen = self
            .latest
            .until(|state| !Arc::ptr_eq(state, &self.seen))
            .await;
        self.seen.clone()
    }

    /// Waits for a state in which `holds` is true.
    pub async fn until(&self, holds: impl Fn(&ControlState) -> bool) -> Arc<ControlState> {
        self.latest.until(|state| holds(state)).await
    }

    /// Whether a coordinator has acted on the log since this node started. None does until it has
    /// reason to believe that the log is whole.
    pub fn is_vouched_for(&self, state: &ControlState) -> bool {
        state.mark.offset > 0 && (self.first_chain.get()).is_some_and(|first| *first != state.chain)
    }

    pub async fn append(&self, entry: &Entry) -> Result<(), LogError> {
        self.log
            .append(Partition::CONTROL, wire::encode(entry))
            .await
            .map(drop)
    }

    /// Logs `order` and waits, for as long as it takes, until [`Self::state`] includes it.
    pub async fn order(&self, order: Order) -> Answer {
        let id = self.endpoint.unique();
        let (sender, receiver) = oneshot::channel();
        {
            let mut orders = lock(&self.orders);
            orders.retain(|_, waiting| !waiting.is_closed());
            orders.insert(id, sender);
        }
        tokio::select! {
            biased;
            Ok(answer) = receiver => answer,
            never = self.keep_appending(Entry::Order { id, order }) => match never {},
        }
    }

    async fn keep_appending(&self, entry: Entry) -> std::convert::Infallible {
        loop {
            let appended = self.append(&entry).await;
            sleep(if appended.is_ok() {
                READ_BACK_PATIENCE
            } else {
                RETRY_PAUSE
            })
            .await;
        }
    }

    /// Whether the entry that `error` could not read has been given up on purpose. A node that has
    /// fallen behind must ask this before it takes a missing entry for a loss.
    pub async fn was_trimmed(&self, error: &LogError) -> bool {
        let LogError::Missing {
            partition, offset, ..
        } = error
        else {
            return false;
        };
        // A marker is never refused.
        let _ = self.order(Order::Marker).await;
        *offset < self.state().retention.first_kept(partition.index)
    }

    /// Stops the cluster for good, because the log lacks something that a cut names.
    pub async fn halt(&self, why: String) {
        tracing::error!("halting the cluster: {why}");
        // A halt is never refused.
        let _ = self.order(Order::Halt(why)).await;
    }
}

impl Follower {
    /// Follows the log for ever. Fails only if the log holds something that it cannot read.
    pub async fn run(mut self) -> anyhow::Result<()> {
        loop {
            let error = match self.follow().await? {
                Interruption::Log(error) => error,
                Interruption::NoSnapshot => {
                    // No node could read a halt in this log, so each says so for itself.
                    self.stop_reads(
                        "the control log has been shortened: it is trimmed, and holds no snapshot",
                    );
                    sleep(READ_BACK_PATIENCE).await;
                    continue;
                }
                Interruption::Shortened(mark) => {
                    self.halt_on(mark).await;
                    continue;
                }
            };
            tracing::warn!("reading the control log again from its start: {error}");
            // Whatever this node has acted on must still be there.
            if self.catching_up.is_none() && self.state.mark.offset > 0 {
                self.unconfirmed = Some(self.state.mark);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Makes this node act as halted until it has next caught up.
    fn stop_reads(&self, why: &str) {
        tracing::error!("halting the cluster: {why}");
        let mut halted = ControlState::clone(&self.control.state());
        halted.halted = Some(why.into());
        self.control.latest.set(halted);
    }

    async fn halt_on(&mut self, mark: Mark) {
        let why = format!(
            "the control log has been shortened: {} saw its first {} entries, and they are no longer there",
            self.control.endpoint.node().name,
            mark.offset,
        );
        self.stop_reads(&why);
        let halt = Entry::Order {
            id: self.control.endpoint.unique(),
            order: Order::Halt(why),
        };
        while self.control.append(&halt).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        self.unconfirmed = None;
    }

    /// Reads from the log's start until something interrupts.
    async fn follow(&mut self) -> anyhow::Result<Interruption> {
        let id = self.control.endpoint.unique();
        self.catching_up = Some(id);
        let control = self.control.clone();
        let (mut reader, backlog) = match self.open().await {
            Ok(Some(opened)) => opened,
            Ok(None) => return Ok(Interruption::NoSnapshot),
            Err(error) => return Ok(Interruption::Log(error)),
        };
        for bytes in backlog {
            if let Some(interruption) = self.take(&bytes)? {
                return Ok(interruption);
            }
        }
        let mut marking = Box::pin(control.keep_appending(Entry::Order {
            id,
            order: Order::Marker,
        }));
        loop {
            let entry = tokio::select! {
                biased;
                never = &mut marking, if self.catching_up.is_some() => match never {},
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

    /// Sets the state to the oldest that the log can give. Returns a reader, and the entries between
    /// that state and the reader; or `None` if it can give no state.
    async fn open(&mut self) -> Result<Option<(Box<dyn Reader>, Vec<Bytes>)>, LogError> {
        let log = self.control.log.clone();
        let start = log.bounds(Partition::CONTROL).await?.start;
        let mut reader = log.read(Partition::CONTROL, start).await?;
        // A snapshot is saved before the log is trimmed, so it lies before any end seen afterwards.
        let end = log.bounds(Partition::CONTROL).await?.end;
        let mut read = Vec::new();
        self.state = ControlState::default();
        while self.state.mark.offset < start {
            if start + read.len() as u64 >= end {
                return Ok(None);
            }
            let entry = next_entry(&*log, Partition::CONTROL, &mut *reader, || end).await?;
            if let Ok(Entry::Snapshot(state)) = wire::decode(&entry.bytes)
                && state.mark.offset <= entry.offset
                && state.is_sound(&ControlState::default())
            {
                self.state = *state;
            }
            read.push(entry.bytes);
        }
        read.drain(..read.len().min((self.state.mark.offset - start) as usize));
        Ok(Some((reader, read)))
    }

    fn take(&mut self, bytes: &[u8]) -> anyhow::Result<Option<Interruption>> {
        let offset = self.state.mark.offset;
        let entry = wire::decode(bytes).with_context(|| format!("control entry {offset}"))?;
        let answer = self.state.apply(entry, bytes);
        let mark = self.state.mark;
        if answer.as_ref().map(|(id, _)| *id) == self.catching_up {
            self.catching_up = None;
        }
        if let Some(witnessed) = self.unconfirmed {
            // A mark that was trimmed away is behind a snapshot that somebody saw after it.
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
            && (self.catching_up.is_none() || answer.as_ref().is_ok_and(Option::is_some))
            && let Some(waiting) = lock(&self.control.orders).remove(&id)
        {
            // An orderer that has given up needs no answer.
            let _ = waiting.send(answer);
        }
        Ok(None)
    }

    /// Tells the node, its disk and the coordinators what has been read.
    fn share(&self) {
        let Self { control, state, .. } = self;
        control.first_chain.get_or_init(|| state.chain);
        control.endpoint.report().testimony = Some(Testimony {
            chain: state.chain,
            is_first_hand: control.is_vouched_for(state),
        });
        control.endpoint.join(state.cluster);
        control.endpoint.host().witness(state.mark);
        control.latest.set(state.clone());
    }
}

enum Interruption {
    Log(LogError),
    Shortened(Mark),
    NoSnapshot,
}

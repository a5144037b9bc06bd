//! Keeps a statement from passing a commit whose client may not know its outcome.
//!
//! After its marker, a reader finds such a commit announced, decided or void (see `announcements.rs` in
//! `control`). It waits for an announcement to close, and closes one that takes too long. It then waits for a
//! version that has the decided records. So what it does not see of those commits never takes effect.
//!
//! Every statement waits for definitions, which takes one trip to the log. Records concern only the readers
//! of their relations, so a commit that is stuck fails no other read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{Announcement, Command, ControlState, StageId, timing};
use skewproof_net::lock;
use skewproof_query::{SqlError, View};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::pins::Pinned;
use crate::remote::Provider;
use crate::{Client, Snapshot, halted, unavailable};

const NOT_ENTERED: &str = "a commit has been decided, and has yet to reach this relation";

/// The ids of the streams and tables on which the rows of `view` depend.
fn streams_beneath(state: &ControlState, view: &View) -> BTreeSet<u64> {
    // Its name may have passed to a replacement, which reads others.
    let now = state.catalog.successor(view).map_or(view.id, |it| it.id);
    let deployments = state.layout.with_sources(Provider::of(state, now).view);
    let logged = deployments.iter().flat_map(|it| it.logged_streams());
    view.streams()
        .map(|it| it.id)
        .chain(logged.copied())
        .collect()
}

impl Client {
    /// A state in which the announcements of `marked` that matter are closed.
    pub(crate) async fn after_announcements(
        &self,
        marked: Arc<ControlState>,
        matters: impl Fn(&Announcement) -> bool,
    ) -> Result<Arc<ControlState>, SqlError> {
        let awaited = marked.announced().iter().filter(|it| matters(&it.what));
        let Some(newest_micros) = awaited.clone().map(|it| it.at_micros).max() else {
            return Ok(marked);
        };
        let age = Duration::from_micros(marked.clock_micros.abs_diff(newest_micros));
        let numbers = awaited.map(|it| it.number).collect();
        let closing = self.close(
            numbers,
            timing::ANNOUNCEMENT_AWAITED_FOR.saturating_sub(age),
        );
        let state = Box::pin(timeout(timing::LOG_DEADLINE, closing)).await;
        let state = state.map_err(|_| unavailable("the control log does not answer"))?;
        halted(&state).map(|()| state)
    }

    /// Makes void those of the announcements with these `numbers` that outlast its `patience`.
    async fn close(&self, numbers: Vec<u64>, patience: Duration) -> Arc<ControlState> {
        let control = &self.0.control;
        let are_closed = |state: &ControlState| {
            state.halted.is_some()
                || !(state.announced().iter()).any(|it| numbers.contains(&it.number))
        };
        if let Ok(state) = timeout(patience, control.until(are_closed)).await {
            return state;
        }
        // A reader's thread may be unable to reach the log. The task ends only with the gateway.
        let _ = self.0.overdue.send(numbers.clone());
        control.until(are_closed).await
    }

    /// Logs one entry for all the statements that are waiting.
    pub(crate) async fn make_void(self, mut overdue: mpsc::UnboundedReceiver<Vec<u64>>) {
        let mut asked = Vec::new();
        while overdue.recv_many(&mut asked, usize::MAX).await > 0 {
            let asked = BTreeSet::from_iter(asked.drain(..).flatten());
            let state = self.0.control.state();
            let open = state.announced().iter().map(|it| it.number);
            let numbers = Vec::from_iter(open.filter(|it| asked.contains(it)));
            if !numbers.is_empty() {
                // It is never refused.
                let _ = self.0.control.command(Command::Void(numbers)).await;
            }
        }
    }

    /// A state whose newest version has, of the commits in `marked`, all that will ever reach `view`.
    pub(crate) async fn after_commits(
        &self,
        marked: Arc<ControlState>,
        view: &View,
    ) -> Result<Arc<ControlState>, SqlError> {
        if marked.commits.is_empty() && marked.announced().is_empty() {
            return Ok(marked);
        }
        let streams = streams_beneath(&marked, view);
        let matters = |it: &Announcement| !it.written.is_disjoint(&streams);
        let state = self.after_announcements(marked, matters).await?;
        let stages = state
            .commits
            .stages()
            .filter(|it| streams.contains(&it.stream));
        let stages = Vec::from_iter(stages.copied());
        let entered = Box::pin(self.until_entered(&stages, timing::READ_DEADLINE)).await;
        let state = entered.ok_or_else(|| unavailable(NOT_ENTERED))?;
        halted(&state).map(|()| state)
    }

    /// The same for every relation, but only for a while. Returns the stages that it has waited for.
    pub(crate) async fn await_all_commits(
        &self,
        marked: Arc<ControlState>,
    ) -> Result<Vec<StageId>, SqlError> {
        let state = self.after_announcements(marked, |_| true).await?;
        let stages = Vec::from_iter(state.commits.stages().copied());
        self.await_unless_stuck(stages.clone()).await;
        Ok(stages)
    }

    /// Waits for the records of the commits whose definitions a read of what `choose` finds already sees. A
    /// snapshot that still lacks some [refuses their relations](Snapshot::check_no_half_commit).
    pub(crate) async fn until_rows_match_catalog(
        &self,
        choose: &impl Fn(&ControlState) -> Pinned,
    ) -> Result<(), SqlError> {
        let state = self.0.control.state();
        let behind = state.commits.behind_catalog().copied();
        match choose(&state) {
            Pinned::Input => {}
            Pinned::Everything => self.await_unless_stuck(behind.collect()).await,
            Pinned::View(view) => {
                let beneath = state.layout.with_sources(view);
                let is_read = |stage: &StageId| {
                    (beneath.iter()).any(|it| it.logged_streams().contains(&stage.stream))
                };
                let stages = Vec::from_iter(behind.filter(is_read));
                let entered = self.until_entered(&stages, timing::READ_DEADLINE).await;
                entered.ok_or_else(|| unavailable(NOT_ENTERED))?;
            }
        }
        Ok(())
    }

    /// Waits a while for those of `stages` that no earlier reader has found to be stuck.
    async fn await_unless_stuck(&self, mut stages: Vec<StageId>) {
        stages.retain(|it| !lock(&self.0.stuck_stages).contains(it));
        let patience = timing::with_grace(timing::COMMITS_AWAITED_FOR);
        if !stages.is_empty()
            && Box::pin(self.until_entered(&stages, patience))
                .await
                .is_none()
        {
            let (state, mut stuck) = (self.0.control.state(), lock(&self.0.stuck_stages));
            stuck.retain(|it| state.commits.has(it) && !stages.contains(it));
            stuck.extend(stages);
        }
    }

    async fn until_entered(
        &self,
        stages: &[StageId],
        limit: Duration,
    ) -> Option<Arc<ControlState>> {
        let have_entered = |state: &ControlState| {
            state.halted.is_some() || !state.commits.stages().any(|it| stages.contains(it))
        };
        timeout(limit, self.0.control.until(have_entered))
            .await
            .ok()
    }
}

impl Snapshot {
    /// The same version, which no longer answers for the relations of those `awaited` stages that it lacks.
    pub(crate) fn without_relations_of(self, awaited: Vec<StageId>) -> Self {
        let state = &self.pin.state;
        let lacking = awaited.iter().filter(|it| state.commits.has(it));
        let in_doubt = lacking.map(|it| it.stream).collect();
        Self { in_doubt, ..self }
    }

    pub(crate) fn check_not_in_doubt(&self, view: &View) -> Result<(), SqlError> {
        let is_read = |it: &u64| streams_beneath(&self.pin.state, view).contains(it);
        if self.in_doubt.iter().any(is_read) {
            let message = format!("version {} cannot be read: {NOT_ENTERED}", self.version());
            return Err(SqlError::new("40001", message));
        }
        Ok(())
    }
}

//! The newest control state, shared between a node's tasks.
//!
//! This replaces tokio's `watch` channel, which wakes its waiters in a random order and would make
//! simulated runs impossible to replay.

use std::sync::{Arc, Mutex};

use skewproof_control::{ControlState, ViewId};
use skewproof_net::lock;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Latest {
    state: Mutex<Arc<ControlState>>,
    replaced: Notify,
    /// Not told of a state that only has more partial versions.
    replaced_for_all_views: Notify,
}

impl Latest {
    pub fn get(&self) -> Arc<ControlState> {
        lock(&self.state).clone()
    }

    pub fn set(&self, state: ControlState) {
        let outline = |it: &ControlState| {
            (
                it.last_full(),
                it.layout.epoch,
                it.catalog_epoch,
                it.halted.is_some(),
            )
        };
        let new = outline(&state);
        let old = std::mem::replace(&mut *lock(&self.state), Arc::new(state));
        self.replaced.notify_waiters();
        if outline(&old) != new {
            self.replaced_for_all_views.notify_waiters();
        }
    }

    /// Waits for a state whose layout has another epoch. Cancel-safe.
    pub async fn layout_after(&self, epoch: u64) -> Arc<ControlState> {
        loop {
            let news = self.replaced_for_all_views.notified();
            if let Some(state) = Some(self.get()).filter(|it| it.layout.epoch != epoch) {
                return state;
            }
            news.await;
        }
    }

    /// Waits for a state in which `holds` is true. If there is a `view`, versions that it skips need
    /// not be looked at. Cancel-safe.
    pub async fn until(
        &self,
        view: Option<ViewId>,
        holds: impl Fn(&Arc<ControlState>) -> bool,
    ) -> Arc<ControlState> {
        loop {
            let news = [&self.replaced, &self.replaced_for_all_views].map(Notify::notified);
            let ([any, for_all_views], state) = (news, self.get());
            match view.is_some_and(|view| state.head_for(view) < state.head()) {
                _ if holds(&state) => return state,
                true => {
                    drop(state);
                    for_all_views.await
                }
                false => {
                    drop(state);
                    any.await
                }
            }
        }
    }
}

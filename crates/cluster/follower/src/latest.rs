//! The newest control state, shared between a node's tasks.
//!
//! This replaces tokio's `watch` channel, which wakes its waiters in a random order and would make
//! simulated runs impossible to replay.

use std::sync::{Arc, Mutex};

use skewproof_control::ControlState;
use skewproof_net::lock;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Latest {
    state: Mutex<Arc<ControlState>>,
    replaced: Notify,
}

impl Latest {
    pub fn get(&self) -> Arc<ControlState> {
        lock(&self.state).clone()
    }

    pub fn set(&self, state: ControlState) {
        let _dropped_unlocked = std::mem::replace(&mut *lock(&self.state), Arc::new(state));
        self.replaced.notify_waiters();
    }

    /// Waits for a state in which `holds` is true. Cancel-safe.
    pub async fn until(&self, holds: impl Fn(&Arc<ControlState>) -> bool) -> Arc<ControlState> {
        loop {
            let (replaced, state) = (self.replaced.notified(), self.get());
            if holds(&state) {
                return state;
            }
            replaced.await;
        }
    }
}

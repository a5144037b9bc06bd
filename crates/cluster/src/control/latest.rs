//! The newest control state, shared between a node's tasks.
//!
//! tokio's `watch` would do, but it wakes its waiters in an order that it draws at random, and then a
//! simulated run could not be replayed.

use std::sync::{Arc, Mutex};

use tokio::sync::Notify;

use super::ControlState;
use crate::endpoint::lock;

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

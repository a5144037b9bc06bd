//! Holds reads back for a moment when the clocks have been put right and the versions have yet to
//! follow. Such a read would otherwise see ranges as they are at the wrong time.

use std::sync::{Arc, Mutex};

use skewproof_control::{ControlState, timing};
use skewproof_net::lock;
use tokio::time::{Instant, timeout_at};

use crate::Client;

/// Until when reads wait for the fall that this gateway's clock calls for. If only that clock is
/// wrong, none comes, so they wait just once.
#[derive(Default)]
pub struct AwaitedFall(Mutex<Option<Instant>>);

impl Client {
    /// `state`, or a later one if its version time is about to fall.
    pub(crate) async fn after_any_fall(&self, state: Arc<ControlState>) -> Arc<ControlState> {
        let host = self.0.endpoint.host();
        let is_due = |state: &ControlState| state.would_undo_jumps(host.wall_micros());
        let deadline = {
            let mut deadline = lock(&self.0.awaited_fall.0);
            let first = || Instant::now() + timing::FALL_AWAITED_FOR;
            *deadline = is_due(&state).then(|| deadline.unwrap_or_else(first));
            *deadline
        };
        let Some(deadline) = deadline.filter(|deadline| *deadline > Instant::now()) else {
            return state;
        };
        let fallen = self.0.control.until(|state| !is_due(state));
        (Box::pin(timeout_at(deadline, fallen)).await).unwrap_or(state)
    }
}

//! Asks a router how many of a saved request's records it has discarded as repeats.

use std::time::Duration;

use skewproof_control::{ControlState, timing};
use skewproof_input::Receipt;
use skewproof_net::{Call, Reply};
use skewproof_query::SqlError;

use crate::{Client, halted, unavailable};

/// A router reads an entry at about the time when its gateway hears that it is saved.
const FIRST_PAUSE: Duration = Duration::from_millis(1);

impl Client {
    /// How many of the records of `receipt` had numbers that were already taken. It has no time limit,
    /// and fails if the cluster halts, or if the only router that knew has been lost.
    pub async fn duplicates(&self, receipt: Receipt) -> Result<u64, SqlError> {
        let (offset, mut pause) = (self.confirmed_offset(receipt).await?, FIRST_PAUSE);
        let router_in = |state: &ControlState| {
            (state.layout.assignment.get(receipt.partition as usize))?.clone()
        };
        loop {
            let state = self.0.control.state();
            halted(&state)?;
            if let Some(router) = router_in(&state) {
                let call = Call::Duplicates {
                    partition: receipt.partition,
                    offset,
                    request: receipt.request,
                };
                let is_replaced = |state: &ControlState| router_in(state).as_ref() != Some(&router);
                let reply = tokio::select! {
                    biased;
                    reply = self.0.endpoint.call(&router.address, call, timing::READ_DEADLINE) => reply,
                    _ = self.0.control.until(is_replaced) => continue,
                };
                if let Reply::Duplicates(count) = reply {
                    return count.ok_or_else(|| unavailable("no router remembers the request"));
                }
            }
            tokio::time::sleep(pause).await;
            pause = timing::MAX_READ_RETRY_PAUSE.min(2 * pause);
        }
    }
}

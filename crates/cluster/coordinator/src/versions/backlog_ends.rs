//! Finds out when the cuts have passed all that the input held at some time, which a table's era waits for.
//!
//! Routers read only a little ahead, so only the log can say where a partition ends.

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;

use futures::future::try_join_all;
use skewproof_control::{Change, ControlState, Node, TimeChange, timing};
use skewproof_follower::Control;
use skewproof_log::Partition;

/// The latest running time of which that has been seen. Clones share it.
#[derive(Clone, Default)]
pub struct BacklogEnds(Rc<Cell<i64>>);

impl BacklogEnds {
    /// Logs it, unless `state` knows as much.
    pub fn change(&self, state: &ControlState) -> Option<Change> {
        let micros = self.0.get();
        (micros > state.time.entered_micros).then_some(Change::Time(TimeChange::Entered(micros)))
    }

    /// Asks the log whenever `node` leads, and an era waits.
    pub async fn watch(self, control: Control, node: Node) -> Infallible {
        let (log, is_due) = (control.log(), |state: &ControlState| {
            (state.leader.as_ref()).is_some_and(|it| it.0 == node)
                && state.halted.is_none()
                && self.change(state).is_none()
                && state.has_era_awaiting_input()
        });
        loop {
            let state = control.until(is_due).await;
            let (micros, partitions) =
                (state.clock_micros, 0..state.input_partitions().unwrap_or(0));
            drop(state);
            let Ok(held) =
                try_join_all(partitions.map(|it| log.bounds(Partition::input(it)))).await
            else {
                tokio::time::sleep(timing::IDLE_CUT_INTERVAL).await;
                continue;
            };
            let has_passed = |state: &ControlState| {
                (held.iter().zip(0..))
                    .all(|(held, at)| state.newest_position(at).offset >= held.end)
            };
            // A halted log may have lost those ends.
            if has_passed(
                &*control
                    .until(|it| it.halted.is_some() || has_passed(it))
                    .await,
            ) {
                self.0.set(micros);
            }
        }
    }
}

//! Logs snapshots of the control state, and trims the control log behind them.
//!
//! A snapshot is correct whoever logs it, so this needs no fencing. One is never given up for the next:
//! if each took longer than the time between two, none would end, and the log would never be trimmed.
//! Every request to the log has a time limit, so each does end.

use std::rc::Rc;
use std::sync::Arc;

use skewproof_control::{ControlState, STORED, snapshot_entries};
use skewproof_log::{Log, Partition};

#[derive(Default)]
pub struct Snapshots {
    /// How many entries the last snapshot covers.
    offset: u64,
    /// A snapshot that is being logged holds a clone of this.
    running: Rc<()>,
}

impl Snapshots {
    /// The job of logging `state` and then trimming `log` up to the previous snapshot, if that one has
    /// ended and is `interval` entries old.
    pub fn start(
        &mut self,
        state: &ControlState,
        interval: u64,
        log: &Arc<dyn Log>,
    ) -> Option<impl Future<Output = ()> + use<>> {
        if state.mark.offset < self.offset + interval || Rc::strong_count(&self.running) > 1 {
            return None;
        }
        let before = std::mem::replace(&mut self.offset, state.mark.offset);
        let (state, log, running) = (state.clone(), log.clone(), self.running.clone());
        Some(async move {
            let trimming = async {
                for entry in snapshot_entries(state) {
                    (log.append(Partition::CONTROL, STORED.encode(&entry))).await?;
                }
                log.trim(Partition::CONTROL, before).await
            };
            if let Err(error) = trimming.await {
                tracing::warn!("the control log stays untrimmed for now: {error}");
            }
            drop(running);
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use skewproof_log::{MemoryLog, Partitions};
    use skewproof_transfer::Jobs;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_log_is_trimmed_although_each_snapshot_takes_several_intervals() {
        const INTERVAL: u64 = 4;
        const BETWEEN_ENTRIES: Duration = Duration::from_secs(1);
        let log: Arc<dyn Log> = Arc::new(MemoryLog::new(Partitions { input: 1 }));
        let (mut snapshots, mut jobs) = (Snapshots::default(), Jobs::default());
        let mut state = ControlState::default();
        for _ in 0..10 * INTERVAL {
            let offset = log.append(Partition::CONTROL, Bytes::from("entry")).await;
            state.mark.offset = offset.unwrap().unwrap();
            if let Some(saving) = snapshots.start(&state, INTERVAL, &log) {
                jobs.start((), async {
                    sleep(BETWEEN_ENTRIES * 3 * INTERVAL as u32).await;
                    saving.await;
                });
            }
            let _ = timeout(BETWEEN_ENTRIES, &mut jobs).await;
        }
        assert!(log.bounds(Partition::CONTROL).await.unwrap().start > 0);
    }
}

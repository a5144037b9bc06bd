//! The pauses between a read's attempts.

use std::time::Duration;

use skewproof_control::timing;

/// Each pause is twice the one before, so that a cluster in trouble is asked less and less often.
#[derive(Default)]
pub struct Backoff(Duration);

impl Backoff {
    pub async fn pause(&mut self) {
        self.0 = (self.0 * 2).clamp(timing::READ_RETRY_PAUSE, timing::MAX_READ_RETRY_PAUSE);
        tokio::time::sleep(self.0).await;
    }
}

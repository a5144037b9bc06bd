//! Notices when a node's time of day jumps, by comparing it with the steady clock. A coordinator
//! that starts just afterwards could not see that for itself.

use skewproof_control::timing;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct JumpDetector {
    /// The last readings of the two clocks.
    last: Option<(i64, Instant)>,
    jumped_at: Option<Instant>,
}

impl JumpDetector {
    /// Takes new readings, and says whether there has been a jump that is too recent to believe.
    pub fn has_jumped_lately(&mut self, wall_micros: i64, now: Instant) -> bool {
        if let Some((last_micros, at)) = self.last.replace((wall_micros, now)) {
            let expected = last_micros.saturating_add((now - at).as_micros() as i64);
            let error = u128::from(wall_micros.abs_diff(expected));
            if error > timing::CLOCKS_AGREE_WITHIN.as_micros() {
                self.jumped_at = Some(now);
            }
        }
        (self.jumped_at).is_some_and(|at| now < at + timing::CLOCK_JUMP_BELIEVED_AFTER)
    }
}

//! Whether a grid that has lost workers is worth reshaping for those that are left.
//!
//! Each lost cell shares a survivor, and that moves nothing else. A new shape moves nearly all the
//! state, and helps only those survivors. So it waits for the lost to come back, and if they are
//! few, it waits until a survivor needs the help.

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_hypercube::CellLoad;

use crate::control::{ControlState, Grid};

const WAIT_FOR_LOST_WORKERS: Duration = Duration::from_secs(60);
/// No more than one cell in this many shares a worker for good.
const CELLS_FOR_EACH_SHARED: usize = 10;
/// A worker that is busy for this part of the time delays versions, and is slow to catch up.
const HARD_PRESSED: f64 = 0.5;
/// A checkpoint or a backlog presses it for less long than this.
const PRESSED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Shortfall {
    pressed_since: Option<Duration>,
}

impl Shortfall {
    /// How many workers to plan for, when `present` can hold cells and have been the same for `calm`.
    pub fn workers(
        &mut self,
        state: &ControlState,
        grid: &Grid,
        cells: &[CellLoad],
        present: usize,
        calm: Duration,
        now: Duration,
    ) -> usize {
        let mut seen = BTreeSet::new();
        let mut shared =
            (grid.cells.iter().zip(cells)).filter(|(cell, _)| !seen.insert(cell.worker));
        let is_pressed = state.strain.is_some()
            || shared.any(|(_, load)| load.cpu_fraction.max(load.busy_fraction) > HARD_PRESSED);
        self.pressed_since = is_pressed.then(|| self.pressed_since.unwrap_or(now));
        let missing = grid.cells.len().saturating_sub(present);
        let is_bearable = missing * CELLS_FOR_EACH_SHARED <= grid.cells.len()
            && (self.pressed_since).is_none_or(|since| now < since + PRESSED_FOR);
        let is_draining = state.layout.workers.len() > present;
        match !is_draining && (is_bearable || calm < WAIT_FOR_LOST_WORKERS) {
            true => present + missing,
            false => present,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::Placement;

    /// How many workers a grid of 100 cells is planned for, at each of these seconds after a loss.
    fn planned<const N: usize>(left: u64, cpu_fraction: f64, seconds: [u64; N]) -> [usize; N] {
        let place = |id| Placement {
            id,
            worker: id % left,
        };
        let grid = Grid {
            id: 0,
            plan_id: 0,
            plan: std::sync::Arc::default(),
            cells: (0..100).map(place).collect(),
            born: 0,
            from: 0,
            until: 0,
            span: 0..1,
        };
        let cells = [CellLoad {
            cpu_fraction,
            ..CellLoad::default()
        }; 100];
        let (mut shortfall, state) = (Shortfall::default(), ControlState::default());
        (seconds.map(Duration::from_secs))
            .map(|now| shortfall.workers(&state, &grid, &cells, left as usize, now, now))
    }

    #[test]
    fn a_grid_is_reshaped_only_if_many_workers_stay_away_or_a_survivor_stays_pressed() {
        assert_eq!(planned(95, 0.1, [30, 70, 7000]), [100, 100, 100]);
        assert_eq!(planned(80, 0.1, [30, 70]), [100, 80]);
        assert_eq!(planned(95, 0.9, [30, 70]), [100, 95]);
        assert_eq!(planned(95, 0.9, [70, 75, 80]), [100, 100, 95]);
    }
}

//! Decides whether a grid that has lost workers should be reshaped for the remaining ones.
//!
//! When a worker is lost, its cells move to other workers, which then hold two each. No other state
//! moves. Reshaping the grid would move nearly all the state, and would help only those few
//! workers. So it waits for the lost workers to come back. If only a few were lost, it also waits
//! until a worker with two cells is overloaded. It does not wait while those cells take memory for
//! want of which input is refused, or a view is suspended.

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_control::{ControlState, Deployment, Grid, timing};
use skewproof_hypercube::CellLoad;

/// A grid is left as it is indefinitely if at most one cell in this many shares a worker.
const CELLS_FOR_EACH_SHARED: usize = 10;
/// A worker that is busy for more than this fraction of the time delays versions, and is slow to
/// catch up.
const OVERLOADED_FRACTION: f64 = 0.5;

#[derive(Default)]
pub struct ReshapeDelay {
    overloaded_since: Option<Duration>,
}

impl ReshapeDelay {
    /// How many workers to plan for, given that `present` workers can hold cells and the membership
    /// has not changed for `stability`. Workers that are `leaving` are expected back, like lost ones.
    pub fn workers(
        &mut self,
        state: &ControlState,
        grid: &Grid,
        cells: &[CellLoad],
        (present, leaving): (usize, usize),
        stability: Duration,
        now: Duration,
    ) -> usize {
        let mut seen = BTreeSet::new();
        let mut shared =
            (grid.cells.iter().zip(cells)).filter(|(cell, _)| !seen.insert(cell.worker));
        let is_overloaded =
            shared.any(|(_, load)| load.cpu_fraction.max(load.busy_fraction) > OVERLOADED_FRACTION);
        self.overloaded_since = is_overloaded.then(|| self.overloaded_since.unwrap_or(now));
        let missing = grid.cells.len().saturating_sub(present);
        let is_bearable = missing * CELLS_FOR_EACH_SHARED <= grid.cells.len()
            && (self.overloaded_since).is_none_or(|since| now < since + timing::OVERLOADED_FOR);
        let is_draining = state.layout.workers.len() > present + leaving;
        let may_need_room = |it: &Deployment| {
            it.suspension().is_some() && !it.has_let_go && it.options.memory_limit.is_none()
        };
        // If half the cells or more have been lost, no survivor is likely to have room to spare.
        let is_pressed = (1..present).contains(&missing)
            && (!state.backpressure.is_empty() || state.layout.views.values().any(may_need_room));
        match !is_draining
            && !is_pressed
            && (is_bearable || stability < timing::WAIT_FOR_LOST_WORKERS)
        {
            true => present + missing,
            false => present,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use skewproof_control::Placement;

    /// How many workers a grid of 100 cells is planned for, at each of these seconds after a loss.
    fn planned<const N: usize>(left: u64, cpu_fraction: f64, seconds: [u64; N]) -> [usize; N] {
        let place = |id| Placement {
            id,
            worker: id % left,
        };
        let grid = Grid {
            has_baseline: true,
            derived: skewproof_control::DerivedRows::Complete,
            id: 0,
            plan_id: 0,
            plan: std::sync::Arc::default(),
            cells: (0..100).map(place).collect(),
            twins: Default::default(),
            born: 0,
            from: 0,
            until: 0,
        };
        let cells = [CellLoad {
            cpu_fraction,
            ..CellLoad::default()
        }; 100];
        let (mut reshape_delay, state) = (ReshapeDelay::default(), ControlState::default());
        (seconds.map(Duration::from_secs))
            .map(|now| reshape_delay.workers(&state, &grid, &cells, (left as usize, 0), now, now))
    }

    #[test]
    fn a_grid_is_reshaped_only_if_many_workers_stay_away_or_a_survivor_stays_pressed() {
        assert_eq!(planned(95, 0.1, [30, 70, 7000]), [100, 100, 100]);
        assert_eq!(planned(80, 0.1, [30, 70]), [100, 80]);
        assert_eq!(planned(95, 0.9, [30, 70]), [100, 95]);
        assert_eq!(planned(95, 0.9, [70, 75, 80]), [100, 100, 95]);
    }
}

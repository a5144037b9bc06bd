//! Decides whether a grid that has lost workers should be reshaped for the remaining ones.
//!
//! When a worker is lost, its cells move to other workers, which then hold two each. No other state
//! moves. Reshaping the grid would move nearly all the state, and would help only those few
//! workers. So it waits for the lost workers to come back. If only a few were lost, it also waits
//! until a worker with two cells is overloaded. It does not wait while those cells take memory for
//! want of which input is refused, or a view is suspended, unless the workers were [told to stop](crate::nodes::absences).

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_control::{ControlState, Grid, timing};
use skewproof_hypercube::CellLoad;

use crate::nodes::room;

/// A grid is left as it is indefinitely if at most one cell in this many shares a worker.
const CELLS_FOR_EACH_SHARED: usize = 10;
/// A worker that is busy for more than this fraction of the time delays versions, and is slow to
/// catch up.
const OVERLOADED_FRACTION: f64 = 0.5;

#[derive(Clone, Copy, Default)]
pub struct Workers {
    /// Those that can hold cells.
    pub present: usize,
    /// The members that have been told to stop.
    pub leaving: usize,
    /// Those, and the ones that have stopped and are not back yet.
    pub expected: usize,
}

#[derive(Default)]
pub struct ReshapeDelay {
    overloaded_since: Option<Duration>,
}

impl ReshapeDelay {
    /// How many workers to plan for, given that the membership has not changed for `stability`.
    pub fn workers(
        &mut self,
        state: &ControlState,
        grid: &Grid,
        cells: &[CellLoad],
        Workers {
            present,
            leaving,
            expected,
        }: Workers,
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
        // If half the cells or more have been lost, no survivor is likely to have room to spare.
        let is_pressed = (1..present).contains(&missing)
            && (!state.backpressure.is_empty()
                || state.layout.views.values().any(room::may_be_waiting));
        let waits = !is_pressed && (is_bearable || stability < timing::WAIT_FOR_LOST_WORKERS);
        match !is_draining && (waits || missing <= expected) {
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
        let workers = Workers {
            present: left as usize,
            ..Workers::default()
        };
        planned_in(&ControlState::default(), workers, cpu_fraction, seconds)
    }

    fn planned_in<const N: usize>(
        state: &ControlState,
        workers: Workers,
        cpu_fraction: f64,
        seconds: [u64; N],
    ) -> [usize; N] {
        let place = |id| Placement {
            id,
            worker: id % workers.present as u64,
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
        let mut reshape_delay = ReshapeDelay::default();
        (seconds.map(Duration::from_secs))
            .map(|now| reshape_delay.workers(state, &grid, &cells, workers, now, now))
    }

    #[test]
    fn refused_input_cuts_short_the_wait_for_lost_workers_but_not_for_stopped_ones() {
        let mut state = ControlState::default();
        state.backpressure =
            std::collections::BTreeMap::from([(1, "a worker is full".into())]).into();
        let after = |expected| Workers {
            present: 80,
            leaving: 0,
            expected,
        };
        assert_eq!(planned_in(&state, after(0), 0.1, [5]), [80]);
        assert_eq!(planned_in(&state, after(20), 0.1, [5, 70]), [100, 100]);
    }

    #[test]
    fn a_grid_is_reshaped_only_if_many_workers_stay_away_or_a_survivor_stays_pressed() {
        assert_eq!(planned(95, 0.1, [30, 70, 7000]), [100, 100, 100]);
        assert_eq!(planned(80, 0.1, [30, 70]), [100, 80]);
        assert_eq!(planned(95, 0.9, [30, 70]), [100, 95]);
        assert_eq!(planned(95, 0.9, [70, 75, 80]), [100, 100, 95]);
    }
}

//! The *tail* of a variable: its many warm values, each too small and too short-lived to follow.
//!
//! Hot-key splits can balance any grid for the values that are busy now. But where hundreds of warm
//! values are born and end all the time, some cell soon has several new ones, and each new split
//! rebuilds a cell. It is better to choose a shape in which they do not matter. If a job's axis is
//! 20 long instead of 200, and the tasks have an axis of 10, then each job lies in ten cells and
//! each cell has ten times as many jobs to average over.
//!
//! Values fall on an axis of `s` coordinates at random. If their rates have squares that add up to
//! `F`, the load of one coordinate has a standard deviation of `sqrt(F (s - 1)) / s`. The cells at
//! that coordinate share it. As the values change, the loads are drawn again and again, and the
//! largest of `n` draws lies about `sqrt(2 ln n)` deviations out.

/// Splits can follow this many of a variable's busiest values, even if those keep changing.
const FOLLOWED_VALUES: usize = 32;
/// A shape should hold up while the warm values are replaced this many times.
const GENERATIONS: f64 = 16.0;

/// What a sample says about one variable's values, as parts of all the rows of the view.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tail {
    /// The sum of the squares of the parts of all but the busiest values.
    squares: f64,
}

impl Tail {
    /// `counts` says how often each value occurs among `rows` evenly sampled rows.
    pub fn new(mut counts: Vec<usize>, rows: usize) -> Tail {
        counts.retain(|&count| count > 1);
        counts.sort_unstable_by(|a, b| b.cmp(a));
        // Counting pairs of rows, rather than squaring, leaves out what sampling alone would add.
        let pairs = |count: usize| count as f64 * (count as f64 - 1.0);
        let equal: f64 = counts.into_iter().skip(FOLLOWED_VALUES).map(pairs).sum();
        Tail {
            squares: equal / pairs(rows).max(1.0),
        }
    }

    /// The part of all rows by which the tail lifts the busiest of `cells` cells above the mean, if
    /// the variable's axis has `share` coordinates.
    pub fn excess(self, share: usize, cells: usize) -> f64 {
        let share = share as f64;
        (2.0 * (share * GENERATIONS).ln() * self.squares * (share - 1.0)).sqrt() / cells as f64
    }
}

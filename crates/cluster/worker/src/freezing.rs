//! Decides how much each cell keeps in memory. The cell itself chooses which rows freeze, and when.
//!
//! The worker's budget is divided so that the largest cells give way: every cell has the same
//! *allowance*, which is what each of those would have if they shared all that the others leave.

/// How much a worker may hold, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// At this size in memory, a view is suspended or, if none can be, the large ones' input is refused.
    pub memory: Option<u64>,
    /// Rows freeze to keep the cells' memory under this. By default it is three quarters of `memory`, or less
    /// if the process needs more headroom.
    pub hot: Option<u64>,
    /// No more rows freeze once the segments are this large.
    pub frozen: Option<u64>,
}

impl Limits {
    /// The bytes of each cell's allowance, given the [`hot_bytes`] of all. `None` if none may freeze.
    pub(crate) fn allowance(self, mut sizes: Vec<usize>, frozen_bytes: u64) -> Option<usize> {
        let budget = self.hot.or(self.memory.map(|limit| limit - limit / 4))?;
        let (mut left, mut cells) = (budget as usize, sizes.len().max(1));
        sizes.sort_unstable();
        sizes.pop();
        for size in sizes {
            if size < left / cells {
                (left, cells) = (left - size, cells - 1);
            }
        }
        (self.frozen.is_none_or(|limit| frozen_bytes < limit)).then_some(left / cells)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_cells_share_what_the_others_leave_until_the_segments_are_too_large() {
        let limits = Limits {
            memory: Some(133),
            hot: None,
            frozen: Some(1000),
        };
        let allowance = |sizes: &[usize]| limits.allowance(sizes.to_vec(), 999);
        assert_eq!(allowance(&[]), Some(100));
        assert_eq!(allowance(&[500, 4, 6]), Some(90));
        assert_eq!(allowance(&[500, 10, 60]), Some(45));
        assert_eq!(limits.allowance(vec![500], 1000), None);
        assert_eq!(Limits::default().allowance(vec![500], 0), None);
    }
}

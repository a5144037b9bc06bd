//! What `--range` means for checking a view.
//!
//! Such a view's answer depends on its version's time as well as on its records. A transaction can
//! ask for that time, but a subscriber cannot. So the benchmark also asks for the newest version and
//! its time ten times a second. Time never falls, so a version that lies between two answers in the
//! same step belongs to that step too.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use skewproof_load::range::RecentRange;

use super::trial::Trial;

const ASK_EVERY: Duration = Duration::from_millis(100);

/// Some versions, in order, each with the start of its range.
#[derive(Default)]
pub struct RangeStarts(Vec<(u64, i64)>);

impl RangeStarts {
    /// Where the range starts in this version, if that can be told.
    pub fn of(&self, version: u64) -> Option<i64> {
        let next = self.0.partition_point(|known| known.0 < version);
        let &(later, start) = self.0.get(next)?;
        (later == version || self.0[..next].last()?.1 == start).then_some(start)
    }
}

/// Keeps the timeline's [`RangeStarts`] up to date.
pub async fn follow(trial: &Trial, range: RecentRange) -> Infallible {
    let ask = async || -> Result<Infallible> {
        let connection = trial.connect().await?;
        loop {
            let known = range.read_start(&connection).await?;
            trial.timeline.lock().range_starts.0.push(known);
            tokio::time::sleep(ASK_EVERY).await;
        }
    };
    loop {
        let Err(error) = ask().await;
        trial.recover_from(&error).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_is_known_only_between_two_answers_in_one_step() {
        let starts = RangeStarts(vec![(10, 100), (20, 100), (30, 150)]);
        assert_eq!(
            [9, 10, 15, 25, 30, 31].map(|version| starts.of(version)),
            [None, Some(100), Some(100), None, Some(150), None]
        );
    }
}

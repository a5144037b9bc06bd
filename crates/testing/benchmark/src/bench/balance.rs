//! How evenly work was spread, and what it cost, from samples taken once a second.

use std::collections::BTreeMap;

use serde::Serialize;

use super::meter::{Counters, Sample};

const WINDOW_STEPS: usize = 10;
/// How long a plan has to settle after the start or a move.
const SETTLING_S: f64 = 5.0;
/// The imbalance, over a few steps, at which a move counts as absorbed.
const BALANCED: f64 = 1.3;
const BALANCED_STEPS: usize = 3;

/// What each node's counter gained between two samples.
struct Step {
    from_s: f64,
    to_s: f64,
    gains: Counters,
}

pub struct Steps(Vec<Step>);

#[derive(Serialize)]
pub struct ViewBalance {
    pub view: &'static str,
    /// The worst window that starts at least 5 s after a move and ends before the next.
    pub imbalance: f64,
    /// The worst of all windows.
    pub worst_imbalance: f64,
    pub copies: f64,
    pub bytes_per_record: f64,
    /// For each move, unless the next came first.
    pub seconds_to_rebalance: Vec<Option<f64>>,
    /// Seconds into the run, then the records a second of the least busy, mean and busiest worker.
    pub load: Vec<[f64; 4]>,
}

impl ViewBalance {
    pub fn measure(
        view: &'static str,
        samples: &[Sample],
        moves: &[f64],
        end_s: f64,
        records: f64,
    ) -> Self {
        let received = Steps::new(samples, |sample| sample.records_received.get(view));
        let bytes = Steps::new(samples, |sample| sample.bytes_received.get(view));
        let ends = moves.iter().skip(1).chain([&end_s]);
        let rebalance = |(&from_s, &to_s)| {
            let mut windows = received.between(from_s, to_s).windows(BALANCED_STEPS);
            Some(windows.find(|window| busiest_over_mean(window) <= BALANCED)?[0].from_s - from_s)
        };
        let load = received.between(0.0, end_s).iter().map(|step| {
            let rates = step
                .gains
                .values()
                .map(|gain| gain / (step.to_s - step.from_s));
            let mean = rates.clone().sum::<f64>() / step.gains.len().max(1) as f64;
            [
                step.to_s,
                rates.clone().fold(mean, f64::min),
                mean,
                rates.fold(mean, f64::max),
            ]
        });
        Self {
            view,
            imbalance: received.worst_settled_window(moves, end_s),
            worst_imbalance: worst_window(received.between(0.0, end_s)),
            copies: received.total() / records,
            bytes_per_record: bytes.total() / records,
            seconds_to_rebalance: moves.iter().zip(ends).map(rebalance).collect(),
            load: load.collect(),
        }
    }
}

impl Steps {
    pub fn new(samples: &[Sample], pick: impl Fn(&Sample) -> Option<&Counters>) -> Self {
        let mut last = samples.first().and_then(&pick).cloned().unwrap_or_default();
        let step = |pair: &[Sample]| {
            let gains = pick(&pair[1]).into_iter().flatten().map(|(node, &count)| {
                // A counter that fell belongs to a node that has started again.
                let before = last
                    .insert(node.clone(), count)
                    .filter(|&before| before <= count);
                (node.clone(), count - before.unwrap_or(0.0))
            });
            Step {
                from_s: pair[0].at_s,
                to_s: pair[1].at_s,
                gains: gains.collect(),
            }
        };
        Self(samples.windows(2).map(step).collect())
    }

    pub fn total(&self) -> f64 {
        self.0.iter().flat_map(|step| step.gains.values()).sum()
    }

    /// The gain in a second of all nodes together, while the feed ran. Samples go on until the views have
    /// caught up, which may be much later.
    pub fn rate_until(&self, end_s: f64) -> f64 {
        let steps = match self.between(0.0, end_s) {
            [] => &self.0,
            steps => steps,
        };
        let seconds: f64 = steps.iter().map(|step| step.to_s - step.from_s).sum();
        let gains = steps.iter().flat_map(|step| step.gains.values());
        gains.sum::<f64>() / seconds
    }

    /// The busiest node's gain over the mean, in the whole run.
    pub fn busiest_over_mean(&self) -> f64 {
        busiest_over_mean(&self.0)
    }

    /// If moves come too fast for anything to settle, only the start is left out. If the cluster or the
    /// meter stood still for all that remains, the whole run counts.
    pub fn worst_settled_window(&self, moves: &[f64], end_s: f64) -> f64 {
        let starts = [0.0].into_iter().chain(moves.iter().copied());
        let spans = starts.zip(moves.iter().copied().chain([end_s]));
        let spans = spans.map(|(from_s, to_s)| self.between(from_s + SETTLING_S, to_s));
        let worst = spans
            .filter(|steps| steps.len() >= BALANCED_STEPS)
            .map(worst_window)
            .fold(f64::NAN, f64::max);
        let after_start = worst_window(self.between(SETTLING_S.min(end_s / 2.0), end_s));
        ([worst, after_start].into_iter().find(|it| !it.is_nan()))
            .unwrap_or_else(|| self.busiest_over_mean())
    }

    /// The steps whose middles lie in a span.
    fn between(&self, from_s: f64, to_s: f64) -> &[Step] {
        let position = |at_s| {
            self.0
                .partition_point(|step| step.from_s.midpoint(step.to_s) < at_s)
        };
        &self.0[position(from_s.min(to_s))..position(to_s)]
    }
}

fn worst_window(steps: &[Step]) -> f64 {
    steps
        .windows(WINDOW_STEPS.min(steps.len()).max(1))
        .map(busiest_over_mean)
        .fold(f64::NAN, f64::max)
}

fn busiest_over_mean(steps: &[Step]) -> f64 {
    let mut totals = BTreeMap::<&str, f64>::new();
    for (node, gain) in steps.iter().flat_map(|step| &step.gains) {
        *totals.entry(node).or_default() += gain;
    }
    totals.values().copied().fold(0.0, f64::max) * totals.len() as f64
        / totals.values().sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_whose_counters_stood_still_at_its_end_still_has_an_imbalance() {
        let sample = |(at_s, count): (f64, f64)| {
            let counters = [("a".into(), 3.0 * count), ("b".into(), count)].into();
            Sample {
                at_s,
                records_received: [("v".into(), counters)].into(),
                ..Sample::default()
            }
        };
        let samples = [(0.0, 0.0), (3.0, 1.0), (8.0, 1.0), (12.0, 2.0)].map(sample);
        assert_eq!(
            ViewBalance::measure("v", &samples, &[], 8.0, 8.0).imbalance,
            1.5
        );
    }

    #[test]
    fn the_time_of_catching_up_is_not_counted_as_more_cores() {
        let sample = |second: u32| Sample {
            at_s: second.into(),
            cpu_seconds: [("worker".into(), [("a".into(), f64::from(2 * second))].into())].into(),
            ..Sample::default()
        };
        let samples = Vec::from_iter((0..=30).map(sample));
        let steps = Steps::new(&samples, |sample| sample.cpu_seconds.get("worker"));
        assert_eq!((steps.rate_until(10.0), steps.total()), (2.0, 60.0));
    }

    #[test]
    fn a_spike_after_a_move_is_timed_and_kept_out_of_the_settled_figure() {
        let sample = |second: u32| {
            let spike = 1000 * second.clamp(20, 22) - 20_000;
            let counts = [("a", 100 * second + spike), ("b", 100 * second)];
            let counters = counts
                .map(|(node, count)| (node.to_owned(), f64::from(count)))
                .into();
            Sample {
                at_s: second.into(),
                records_received: [("v".into(), counters)].into(),
                ..Sample::default()
            }
        };
        let samples: Vec<_> = (0..=40).map(sample).collect();
        let balance = ViewBalance::measure("v", &samples, &[20.0], 40.0, 8000.0);
        assert_eq!(
            (balance.imbalance, balance.worst_imbalance, balance.copies),
            (1.0, 1.5, 1.25)
        );
        assert_eq!(balance.seconds_to_rebalance, [Some(2.0)]);
    }
}

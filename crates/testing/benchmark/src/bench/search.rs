//! The search for the highest rate that a cluster holds: double, then bisect to within a tenth.

use anyhow::{Context, Result};
use serde::Serialize;

use super::launch::Interrupted;
use super::report::Report;

const PRECISION: f64 = 1.1;
const MAX_ATTEMPTS: usize = 12;

/// One run of a search.
#[derive(Serialize)]
pub struct Attempt {
    pub rate: u64,
    pub held: bool,
    pub outcome: String,
}

pub struct Search {
    first_rate: u64,
    attempts: Vec<Attempt>,
}

impl Search {
    pub fn new(first_rate: u64) -> Self {
        Self {
            first_rate,
            attempts: Vec::new(),
        }
    }

    /// Returns the report of the highest rate that held, or of the first wrong answer.
    pub async fn run(mut self, run_at: impl AsyncFn(u64) -> Result<Report>) -> Result<Report> {
        let mut best = None;
        while let Some(rate) = self.next_rate() {
            let (held, outcome) = match run_at(rate).await {
                Ok(report) => {
                    let Some(figures) = &report.figures else {
                        return Ok(report);
                    };
                    let staleness = &figures.staleness;
                    let (held, outcome) = (staleness.holds(), staleness.headline());
                    best = if held { Some(report) } else { best };
                    (held, outcome)
                }
                Err(error) if error.is::<Interrupted>() => return Err(error),
                Err(error) => (false, format!("{error:#}")),
            };
            eprintln!(
                "{rate} events/s {}: {outcome}",
                if held { "held" } else { "did not hold" }
            );
            self.attempts.push(Attempt {
                rate,
                held,
                outcome,
            });
        }
        Ok(Report {
            search: self.attempts,
            ..best.context("no rate held")?
        })
    }

    fn next_rate(&self) -> Option<u64> {
        let rates = |held| {
            self.attempts
                .iter()
                .filter(move |a| a.held == held)
                .map(|a| a.rate)
        };
        let rate = match (rates(true).max(), rates(false).min()) {
            (None, None) => self.first_rate,
            (Some(held), None) => held * 2,
            (None, Some(failed)) => failed / 2,
            (Some(held), Some(failed)) if failed as f64 <= held as f64 * PRECISION => return None,
            (Some(held), Some(failed)) => (held as f64 * failed as f64).sqrt() as u64,
        };
        (rate > 0 && self.attempts.len() < MAX_ATTEMPTS).then_some(rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_is_found_to_within_a_tenth_from_either_side() {
        for limit in [130_000, 2_000_000, 13_000_000] {
            let mut search = Search::new(2_000_000);
            while let Some(rate) = search.next_rate() {
                search.attempts.push(Attempt {
                    rate,
                    held: rate <= limit,
                    outcome: String::new(),
                });
            }
            assert!(
                search
                    .attempts
                    .iter()
                    .any(|a| a.held && a.rate * 11 >= limit * 10)
            );
        }
    }
}

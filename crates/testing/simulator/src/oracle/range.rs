//! Random conditions on `now()`, each with its SQL and a naive way to test it.

use crate::random::Random;
use crate::world::machine::FIRST_WALL_MICROS;

const MILLISECOND: i64 = 1000;

/// Reads an alias's measure as a time near the run's own, so that records are drawn from the past,
/// the present and the future. All lengths are in milliseconds.
#[derive(Clone, Debug)]
pub struct Recent {
    pub alias: usize,
    /// The time of a record whose measure is 0, from the start of the run, and of each unit more.
    centre: i64,
    unit: i64,
    /// `None` for a plain `now()`.
    step: Option<i64>,
    /// When a step starts, from the start of the run.
    origin: i64,
    length: i64,
    is_strict: bool,
}

impl Recent {
    pub fn draw(alias: usize, random: &Random) -> Self {
        Self {
            alias,
            centre: 1000 * random.within(-4..14),
            unit: random.pick(&[50, 250, 250]),
            step: random.pick(&[Some(1000), Some(300), Some(1500), Some(4000), None]),
            origin: random.pick(&[0, 0, 250]),
            length: random.pick(&[0, 1000, 2750, 6000]),
            is_strict: random.chance(0.3),
        }
    }

    pub fn sql(&self) -> String {
        let Self {
            alias,
            centre,
            unit,
            step,
            origin,
            length,
            is_strict,
        } = self;
        let start = format!("to_timestamp({})", FIRST_WALL_MICROS / 1_000_000);
        let now = step.map_or("now()".to_owned(), |step| {
            format!("date_bin('{step} ms', now(), {start} + INTERVAL '{origin} ms')")
        });
        format!(
            "{start} + ({centre} + x{alias}.v * {unit}) * INTERVAL '1 ms' {} {now} - INTERVAL '{length} ms'",
            if *is_strict { ">" } else { ">=" }
        )
    }

    /// The earliest time that is in range at `now_micros`, from the start of the run.
    pub fn bound(&self, now_micros: i64) -> i64 {
        let micros = now_micros - FIRST_WALL_MICROS;
        let now = micros.div_euclid(MILLISECOND);
        let (start, is_whole) = match self.step {
            Some(step) => (now - (now - self.origin).rem_euclid(step), true),
            None => (now, micros % MILLISECOND == 0),
        };
        start - self.length + i64::from(self.is_strict || !is_whole)
    }

    pub fn keeps(&self, measure: Option<i64>, bound: i64) -> bool {
        measure.is_some_and(|measure| self.centre + measure * self.unit >= bound)
    }
}

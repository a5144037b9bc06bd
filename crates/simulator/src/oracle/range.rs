//! Random conditions on `now()`, each with its SQL and a naive way to test it.

use crate::dice::Dice;
use crate::world::machine::FIRST_WALL_MICROS;

const MILLISECOND: i64 = 1000;

/// Reads an alias's measure as a time near the run's own, so that records are drawn from the past,
/// the present and the future. All lengths are in milliseconds.
#[derive(Debug)]
pub struct Recent {
    pub alias: usize,
    /// The time of a record whose measure is 0, from the start of the run, and of each unit more.
    centre: i64,
    unit: i64,
    step: i64,
    /// When a step starts, from the start of the run.
    origin: i64,
    length: i64,
    is_strict: bool,
}

impl Recent {
    pub fn draw(alias: usize, dice: &Dice) -> Self {
        Self {
            alias,
            centre: 1000 * dice.within(-4..14),
            unit: dice.pick(&[50, 250, 250]),
            step: dice.pick(&[1000, 1000, 1500, 4000]),
            origin: dice.pick(&[0, 0, 250]),
            length: dice.pick(&[0, 1000, 2750, 6000]),
            is_strict: dice.chance(0.3),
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
        format!(
            "{start} + ({centre} + x{alias}.v * {unit}) * INTERVAL '1 ms' {} \
             date_bin('{step} ms', now(), {start} + INTERVAL '{origin} ms') - INTERVAL '{length} ms'",
            if *is_strict { ">" } else { ">=" }
        )
    }

    /// The earliest time that is in range at `now_micros`, from the start of the run.
    pub fn bound(&self, now_micros: i64) -> i64 {
        let now = (now_micros - FIRST_WALL_MICROS).div_euclid(MILLISECOND);
        let steps = (now - self.origin).div_euclid(self.step);
        self.origin + steps * self.step - self.length + i64::from(self.is_strict)
    }

    pub fn keeps(&self, measure: Option<i64>, bound: i64) -> bool {
        measure.is_some_and(|measure| self.centre + measure * self.unit >= bound)
    }
}

//! Gives a history's cell a shadow now and then, which takes over when its time comes.

use rand::prelude::*;
use skewproof_join::{Blueprint, Cell};

use crate::frost::Frost;
use crate::signed::Churn;
use crate::{FAILING_SELECTS, deliver, draw, heavy, ranges};

#[derive(Default)]
pub struct Shadows {
    /// The time of the step, and how much of the history the shadow has.
    time: i64,
    given: usize,
    blueprint: Option<Blueprint>,
    cell: Option<Cell>,
    takeovers: u64,
}

impl Churn {
    /// For a cell that has sealed the version before. Returns whether a shadow has taken over.
    pub fn work_on_shadow(&mut self, version: u64) -> bool {
        let (Some(it), run) = (&mut self.shadows, &mut self.run) else {
            return false;
        };
        // The cell has changed since the blueprint was taken.
        if let Some(blueprint) = it.blueprint.take() {
            let cell = it.cell.insert(blueprint.build().expect("its own pages"));
            run.frost.visit(cell);
            cell.expire(it.time);
        }
        let Some(cell) = &mut it.cell else {
            it.time = run.clock.now + run.rng.random_range(0..3_000_000);
            (it.blueprint, it.given) = (run.cell.blueprint(), self.history.len());
            return false;
        };
        for inputs in &self.history[std::mem::replace(&mut it.given, self.history.len())..] {
            deliver(&mut run.rng, inputs, cell);
            run.frost.visit(cell);
        }
        cell.seal(version - 1);
        let Some(shadow) = it.cell.take_if(|_| run.clock.now >= it.time) else {
            return false;
        };
        run.cell.give_way_to(shadow, version);
        it.takeovers += 1;
        true
    }
}

#[test]
fn shadows_and_the_cells_before_them_agree_with_nested_loops() {
    let seeds = std::env::var("SEEDS").map_or(600, |seeds| seeds.parse().expect("a number"));
    let mut takeovers = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let select = match seed as usize % 24 {
            at @ ..12 => heavy::SELECTS[at / 2].into(),
            at @ 12..18 if seed % 48 < 24 => FAILING_SELECTS[at - 12].into(),
            _ => draw::select(&mut rng, 4),
        };
        println!("seed {seed}: {select}");
        let policy = heavy::policy(&mut rng);
        let mut churn = ranges::churn(rng, &select, 4, policy);
        (churn.run.frost, churn.shadows) = (Frost::new(seed).hard(), Some(Shadows::default()));
        churn.play(14, [8, 5, 3, 2][churn.run.view.aliases.len() - 1], 3);
        takeovers += churn.shadows.map_or(0, |it| it.takeovers);
    }
    assert!(takeovers > 2 * seeds, "{takeovers}");
}

//! Replaces a history's cell with one that is attached from its checkpoint. All later versions then test that one.

use std::sync::Arc;

use rand::prelude::*;
use skewproof_join::{Attaching, Cell, MemoryShelf};

use crate::frost::Frost;
use crate::{FAILING_SELECTS, Run, draw, heavy, ranges};

#[derive(Debug, Default)]
pub struct Count {
    cells: u64,
    with_heavy_keys: u64,
}

impl Run {
    /// The checkpoint must be of `version`, which has just been sealed.
    pub fn go_on_attached(&mut self, version: u64) {
        self.check_versions();
        let count = self.attached.get_or_insert_default();
        let reading = self.cell.at(version).expect("just sealed");
        count.cells += 1;
        count.with_heavy_keys += u64::from(reading.heavy_keys().next().is_some());
        let program = Arc::clone(self.cell.program());
        let empty = Cell::with_policy(Arc::clone(&program), self.policy);
        let mut attaching = Attaching::new(empty, Arc::new(MemoryShelf), self.cell.time_micros());
        let (mut pages, others): (Vec<_>, Vec<_>) = (crate::saved_pages(&self.checkpoint)
            .into_iter())
        .partition(|(page, _)| program.is_attached(page.alias()));
        pages.shuffle(&mut self.rng);
        for (page, mut kept) in pages {
            let name = (page.alias(), page.number());
            if let Some((file, reference)) = page.frozen() {
                (attaching.add_frozen(name, file, &reference)).expect("its own reference");
            } else if page.alias() < self.view.aliases.len() {
                attaching.add_inputs(&page.inputs().keeping(&mut kept).expect("its own layer"));
            } else if let Some(bytes) = page.save_results() {
                attaching
                    .add_results(&bytes, &mut kept)
                    .expect("its own bytes");
            }
        }
        self.cell = attaching.finish().expect("its own pages");
        for (page, mut kept) in others {
            self.cell
                .insert(&page.inputs().keeping(&mut kept).expect("its own layer"));
        }
        self.cell.seal(version);
        self.answers.clear();
        self.pinned.clear();
        self.checkpointed = None;
        self.searches.iter_mut().for_each(|search| search.restart());
    }
}

#[test]
fn attached_cells_agree_with_nested_loops_with_and_without_ranges() {
    let seeds = std::env::var("SEEDS").map_or(400, |seeds| seeds.parse().expect("a number"));
    for has_ranges in [false, true] {
        let mut count = Count::default();
        for seed in 0..seeds {
            let mut rng = StdRng::seed_from_u64(seed);
            let select = match seed as usize % 24 {
                at @ ..12 => heavy::SELECTS[at / 2].into(),
                at @ 12..18 if seed % 48 < 24 => FAILING_SELECTS[at - 12].into(),
                _ => draw::select(&mut rng, 4),
            };
            println!("seed {seed}: {select}");
            let policy = heavy::policy(&mut rng);
            let mut churn = match has_ranges {
                true => ranges::churn(rng, &select, 4, policy),
                false => crate::signed::Churn::new(rng, draw::view(&select), policy),
            };
            (churn.run.frost, churn.run.attached) = (Frost::new(seed).hard(), Some(count));
            churn.play(14, [8, 5, 3, 2][churn.run.view.aliases.len() - 1], 3);
            count = churn.run.attached.unwrap_or_default();
        }
        assert!(
            count.cells > seeds && count.with_heavy_keys * 10 > seeds,
            "{count:?}"
        );
    }
}

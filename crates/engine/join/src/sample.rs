//! An even sample of a cell's stored rows, from which the planner learns where a plan would put them.

use std::collections::BTreeMap;

use skewproof_hypercube::StoredRows;
use skewproof_query::Value;

use crate::{Cell, routed_by, word::is_plain};

/// A sample is thinned until its part of the cell's text is about this large, since that is hashed.
const MAX_TEXT_BYTES: usize = 16 << 20;

impl Cell {
    /// About `wanted` of the stored rows, or fewer if they are very wide. It takes time for those
    /// rows alone, however large the cell is.
    pub fn sample(&self, wanted: usize) -> StoredRows {
        let aliases = 0..self.program.view.aliases.len();
        let slots = |alias| self.table(alias).rows.len() as usize;
        let step = (aliases.clone().map(slots).sum::<usize>() / wanted.max(1)).max(1);
        let step = step.max(self.dictionary.bytes() / MAX_TEXT_BYTES);
        StoredRows {
            step: step as u64,
            aliases: aliases.map(|it| self.sample_alias(it, step)).collect(),
        }
    }

    /// The fingerprints of one row in each `step`, by column.
    fn sample_alias(&self, alias: usize, step: usize) -> Vec<Vec<u64>> {
        let (view, stored) = (&self.program.view, &self.table(alias).rows);
        let (relation, input) = (&self.program.relations[alias], &self.program.inputs[alias]);
        let len = stored.len() as usize;
        // Rows lie in the order of their arrival, which may have a period of its own.
        let scatter = |first: usize| first + view.seed.scramble(first as u64) as usize % step;
        let slots = (0..len).step_by(step).map(scatter).filter(|at| *at < len);
        let mut rows = Vec::from_iter(slots.map(|at| stored.get(at as u32)));
        // A row may be vacant, or exist only for another alias that shares the table.
        let width = relation.layout.width();
        rows.retain(|row| !row.after(relation.place).first(width).is_zero());
        let fingerprints = |variable| {
            let Ok(at) = input.keys.binary_search(&variable) else {
                return vec![Value::Null.fingerprint(&view.seed); rows.len()];
            };
            let value = |word| self.dictionary.boxes().value(word, input.types[at]);
            // Many rows may share one long value, which is hashed only once.
            let mut hashed = BTreeMap::new();
            let fingerprint = |word| match is_plain(word) {
                true => value(word).fingerprint(&view.seed),
                false => {
                    *(hashed.entry(word)).or_insert_with(|| value(word).fingerprint(&view.seed))
                }
            };
            Vec::from_iter(rows.iter().map(|row| row.words[at]).map(fingerprint))
        };
        routed_by(view, alias).map(fingerprints).collect()
    }
}

//! The edges of a directed graph in which a tenth of all ends are at a few hubs.

use arrow::array::{Int64Array, RecordBatch};

use crate::Settings;
use crate::draft::{Draft, Row, assemble, required};
use crate::random::Salt;

const VERTICES: u64 = 1_000_000;
const HUBS: u64 = 16;

pub(crate) struct Graph {
    vertices: u64,
    ids: Salt,
}

impl Graph {
    pub fn new(settings: &Settings) -> Self {
        Self {
            vertices: settings.scaled(VERTICES),
            ids: Salt::new(settings.seed, "vertices"),
        }
    }

    pub fn hubs(&self) -> Vec<i64> {
        (0..HUBS).map(|hub| self.ids.id(hub)).collect()
    }

    pub fn records(&self, mut draft: Draft) -> RecordBatch {
        let end = |row: &mut Row| {
            let choices = if row.dice.percent(10) {
                HUBS
            } else {
                self.vertices
            };
            self.ids.id(row.dice.below(choices))
        };
        assemble([
            draft.timestamps(),
            required("tail", Int64Array::from(draft.column(end))),
            required("head", Int64Array::from(draft.column(end))),
        ])
    }
}

//! Bids and asks. One item has 30% of each, and its records rarely share a price within a version.

use arrow::array::{Int64Array, RecordBatch};

use crate::draft::{Draft, assemble, required};
use crate::random::Salt;
use crate::{SECOND, Settings};

const ITEMS: u64 = 100_000;
const PRICES: u64 = 10_000;

pub(crate) struct Market {
    /// Microseconds until the next item is hot.
    pub turn: u64,
    items: u64,
    prices: u64,
    ids: Salt,
}

impl Market {
    pub fn new(settings: &Settings) -> Self {
        Self {
            turn: settings.shift_every.saturating_mul(SECOND),
            items: settings.scaled(ITEMS),
            prices: settings.scaled(PRICES),
            ids: Salt::new(settings.seed, "items"),
        }
    }

    pub fn hot_item(&self, micros: u64) -> i64 {
        self.ids.id(micros / self.turn % self.items)
    }

    pub fn records(&self, mut draft: Draft) -> RecordBatch {
        let items = draft.column(|row| match row.dice.percent(30) {
            true => self.hot_item(row.micros),
            false => self.ids.id(row.dice.below(self.items)),
        });
        assemble([
            draft.timestamps(),
            required("item_id", Int64Array::from(items)),
            required("cents", draft.integers_below(self.prices)),
        ])
    }
}

//! A view that another view reads, in the place of a stream.

use std::rc::Rc;

use skewproof_query::Value;

use super::model::{Model, Record};
use crate::random::Random;

/// Keeps a measure small enough to be summed, and to stand for a time in a recent range.
const MEASURE_MODULUS: i64 = 97;

/// Three columns of a view, which make a record.
#[derive(Clone, Debug)]
pub struct Source {
    pub view: Rc<Model>,
    columns: [usize; 3],
}

impl Source {
    pub fn draw(view: &Rc<Model>, random: &Random) -> Self {
        // The first columns are keys, which are the likeliest to find partners.
        let any = || random.within(0..view.width());
        Self {
            view: view.clone(),
            columns: [any().min(any()), any().min(any()), any()],
        }
    }

    pub fn sql(&self) -> String {
        let ([a, b, v], view) = (self.columns, &self.view.name);
        format!("SELECT c{a} AS a, c{b} AS b, (c{v} % {MEASURE_MODULUS})::INT AS v FROM {view}")
    }

    pub fn records(&self, streams: &[Vec<Record>], bounds: &[i64]) -> Vec<Record> {
        let record = |row: Vec<Value>| {
            let [a, b, v] = self.columns.map(|column| match row[column] {
                Value::Int(value) => Some(value),
                _ => None,
            });
            [a, b, v.map(|v| v % MEASURE_MODULUS)]
        };
        Vec::from_iter(self.view.evaluate(streams, bounds).into_iter().map(record))
    }
}

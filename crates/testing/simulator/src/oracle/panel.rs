//! What a dashboard that polls asks of a view, as SQL and as a naive computation.

use std::collections::BTreeMap;

use skewproof_query::{Row, Value};

use super::model::Model;
use crate::random::Random;

/// Each reads the view's first column as its key, and its last as its value.
#[derive(Clone, Copy, Debug)]
pub enum Panel {
    /// The first rows by the value, descending, among those of two keys or of all.
    Top(Option<[i64; 2]>, usize),
    /// The number of rows and the least value, of one key or of all.
    Total(Option<i64>),
    /// The same for each key from this one on.
    ByKey(i64),
    /// The first keys by their greatest value.
    Leaders(usize),
}

fn totals(rows: &[&Row]) -> [Value; 2] {
    let values = rows
        .iter()
        .filter_map(|row| row.last().filter(|it| !it.is_null()));
    let least = values.min().cloned().unwrap_or_default();
    [Value::Int(rows.len() as i64), least]
}

impl Panel {
    pub fn draw(random: &Random) -> Self {
        let (key, limit) = (|| random.within(0..4), random.within(1..4));
        random.pick(&[
            Self::Top(None, limit),
            Self::Top(Some([key(), key()]), limit),
            Self::Total(None),
            Self::Total(Some(key())),
            Self::ByKey(key()),
            Self::Leaders(limit),
        ])
    }

    /// Whether the order of its rows is part of its answer.
    pub fn is_ordered(self) -> bool {
        matches!(self, Self::Top(..))
    }

    pub fn sql(self, view: &Model) -> String {
        let (name, last) = (&view.name, view.width() - 1);
        let totals = format!("COUNT(*), MIN(c{last}) FROM {name}");
        match self {
            Self::Top(keys, limit) => {
                let filter = keys.map(|[a, b]| format!("WHERE c0 IN ({a}, {b})"));
                let others: String = (0..last).map(|column| format!(", c{column}")).collect();
                let filter = filter.unwrap_or_default();
                format!("SELECT * FROM {name} {filter} ORDER BY c{last} DESC{others} LIMIT {limit}")
            }
            Self::Total(None) => format!("SELECT {totals}"),
            Self::Total(Some(key)) => format!("SELECT {totals} WHERE c0 = {key}"),
            Self::ByKey(least) => format!("SELECT c0, {totals} WHERE c0 >= {least} GROUP BY 1"),
            Self::Leaders(limit) => format!(
                "SELECT c0, MAX(c{last}) FROM {name} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit}"
            ),
        }
    }

    /// The answer, given the view's sorted rows. It is sorted, unless it has an order of its own.
    pub fn answer(self, rows: &[Row]) -> Vec<Row> {
        let having = |test: &dyn Fn(i64) -> bool| {
            Vec::from_iter(
                (rows.iter()).filter(|row| matches!(row[0], Value::Int(key) if test(key))),
            )
        };
        let first_by_value = |mut rows: Vec<Row>, limit| {
            rows.sort_by(|a, b| b.last().cmp(&a.last()));
            rows.truncate(limit);
            rows
        };
        let all = Vec::from_iter(rows);
        match self {
            Self::Top(None, limit) => first_by_value(rows.to_vec(), limit),
            Self::Top(Some(keys), limit) => {
                let listed = having(&|key| keys.contains(&key));
                first_by_value(listed.into_iter().cloned().collect(), limit)
            }
            Self::Total(None) => vec![totals(&all).into()],
            Self::Total(Some(wanted)) => vec![totals(&having(&|key| key == wanted)).into()],
            Self::ByKey(least) => by_key(having(&|key| key >= least), |rows| totals(rows).into()),
            Self::Leaders(limit) => {
                let greatest = |rows: &[&Row]| {
                    let values = rows.iter().filter_map(|row| row.last());
                    let greatest = values.filter(|it| !it.is_null()).max();
                    vec![greatest.cloned().unwrap_or_default()]
                };
                let mut leaders = first_by_value(by_key(all, greatest), limit);
                leaders.sort();
                leaders
            }
        }
    }
}

/// Each key, followed by what `summary` makes of its rows.
fn by_key(rows: Vec<&Row>, summary: impl Fn(&[&Row]) -> Row) -> Vec<Row> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        groups.entry(row[0].clone()).or_default().push(row);
    }
    let row = |(key, rows): (Value, Vec<&Row>)| [vec![key], summary(&rows)].concat();
    groups.into_iter().map(row).collect()
}

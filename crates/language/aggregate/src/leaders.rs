//! From a complete group of a [ranked](skewproof_query::Ranking) view to its rows.

use skewproof_query::{RankFunction, Ranking, Row, SqlError, Value, View};

use crate::{Count, Group};

impl Group {
    /// The rows of this group of a ranked view in order, each with its number of copies. `key` holds
    /// the GROUP BY keys.
    pub fn leaders(
        &self,
        view: &View,
        ranking: Ranking,
        key: &[Value],
    ) -> Result<Vec<(Row, Count)>, SqlError> {
        let is_numbered = ranking.function == RankFunction::RowNumber;
        let rank_column = key.len() + 1;
        let shows_rank = (view.outputs.iter()).any(|it| it.columns().contains(&rank_column));
        let (mut ranker, mut rows) = (ranking.ranker(), Vec::new());
        let mut to_skip = Count::from(ranking.offset);
        let mut inputs = [key, &[Value::Null, Value::Null]].concat();
        for (packed, count) in self.distinct.iter().flatten() {
            // So many rows put the next beyond any limit, however many more there are.
            let (mut copies, ranked) = (*count, u64::try_from(*count).unwrap_or(u64::MAX));
            let Value::Text(text) = packed else { continue };
            let Some(mut rank) = ranker.rank(text, ranked) else {
                break;
            };
            if is_numbered {
                copies = copies.min((ranking.limit - rank + 1).into());
            }
            let skipped = copies.min(to_skip);
            (copies, to_skip) = (copies - skipped, to_skip - skipped);
            inputs[key.len()] = packed.clone();
            while copies > 0 {
                let alike = if is_numbered && shows_rank { 1 } else { copies };
                inputs[rank_column] = Value::Int(bigint(rank)?);
                let row = view.outputs.iter().map(|output| output.eval(&inputs));
                rows.push((row.collect::<Result<_, _>>()?, alike));
                (copies, rank) = (copies - alike, rank + 1);
            }
        }
        Ok(rows)
    }
}

fn bigint(number: u64) -> Result<i64, SqlError> {
    i64::try_from(number).map_err(|_| SqlError::new("22003", "bigint out of range"))
}

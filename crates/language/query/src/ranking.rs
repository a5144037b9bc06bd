//! The first rows of each group: what `LIMIT`, `DISTINCT ON` and a bounded `row_number()` ask for.
//!
//! The GROUP BY keys of a *ranked view* are the partition's, and its one further key is
//! the whole row, [packed](crate::Operator::Pack) so that rows sort as their texts do. Its first two
//! aggregates stand for a packed row and for that row's rank, and a group has one row of the view for
//! each of its *leaders*: the rows whose rank is within the limit.
//!
//! # Why a group may be spread over cells
//!
//! More rows can only give a row a later rank. So a leader of the whole group is a leader of any part
//! that holds it, and so are all the rows before it. Ranking the leaders of the parts therefore gives
//! the group's leaders, with their true ranks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::expr::leading_fields;

/// How a ranked view chooses the rows of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ranking {
    /// How rows are counted.
    pub function: RankFunction,
    /// How many of a packed row's first fields name its group.
    pub group_fields: usize,
    /// Rows that agree on this many first fields are tied.
    pub peer_fields: usize,
    /// The greatest rank that a leader can have.
    pub limit: u64,
    /// This many of a group's first leaders are left out of the view.
    pub offset: u64,
}

/// The window functions that a view can rank by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RankFunction {
    /// Every row has a rank of its own.
    RowNumber,
    /// Tied rows have the row number of the first.
    Rank,
    /// Tied rows count as one.
    DenseRank,
}

impl RankFunction {
    /// The function with this name in SQL.
    pub fn named(name: &str) -> Option<Self> {
        let all = [Self::RowNumber, Self::Rank, Self::DenseRank];
        all.into_iter().find(|function| function.name() == name)
    }

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::RowNumber => "row_number",
            Self::Rank => "rank",
            Self::DenseRank => "dense_rank",
        }
    }
}

impl Ranking {
    /// The text with which a packed row starts, as do all the rows of its group and no others.
    pub fn group_of(self, row: &str) -> &str {
        leading_fields(row, self.group_fields)
    }

    /// A ranker that has seen no row.
    pub fn ranker(self) -> Ranker {
        Ranker {
            ranking: self,
            previous: None,
            rows: 0,
            rank: 0,
        }
    }
}

/// Ranks the different rows of one group, which it must be shown in order.
pub struct Ranker {
    ranking: Ranking,
    /// The first of the latest tied rows, and the length of what they have in common.
    previous: Option<(Arc<str>, usize)>,
    rows: u64,
    rank: u64,
}

impl Ranker {
    /// The rank of the first of so many copies of the next row, unless it is beyond the limit.
    pub fn rank(&mut self, row: &Arc<str>, copies: u64) -> Option<u64> {
        let is_tied = (self.previous.as_ref())
            .is_some_and(|(previous, common)| row.starts_with(&previous[..*common]));
        if !is_tied {
            self.rank = match self.ranking.function {
                RankFunction::RowNumber | RankFunction::Rank => self.rows.saturating_add(1),
                RankFunction::DenseRank => self.rank + 1,
            };
            if self.ranking.function != RankFunction::RowNumber {
                let common = leading_fields(row, self.ranking.peer_fields).len();
                self.previous = Some((row.clone(), common));
            }
        }
        self.rows = self.rows.saturating_add(copies);
        (self.rank <= self.ranking.limit).then_some(self.rank)
    }
}

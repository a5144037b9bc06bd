//! Runs equal plain reads once, if they wait together.
//!
//! They take turns. Each first looks at the last answer, and takes it if that has a version which it
//! can use. Otherwise it asks the cells for the newest version, which all who are waiting by then can
//! use. So at most one such read is running, however many clients ask, and a cancelled one costs the
//! others only time. The answer is forgotten when nobody is waiting.
//!
//! Working an aggregate out from what is kept can take a millisecond too. Its readers take turns in the
//! same way, and that answer stays for as long as it is asked for, so it is worked out once for a version.

use std::sync::{Arc, Mutex, Weak};

use skewproof_control::{Version, timing};
use skewproof_hash::Map;
use skewproof_net::lock;
use skewproof_query::{Aggregation, Catalog, Row, Selection, SqlError};
use tokio::time::timeout;

use super::Poll;
use super::results::is_small;
use crate::{Cost, Fetched, Read};

#[derive(PartialEq, Eq, Hash)]
enum Question {
    Rows(Selection),
    Aggregate(Aggregation),
}

struct Answer {
    /// An ALTER can change what a version reads as.
    catalog: Arc<Catalog>,
    version: Version,
    cost: Cost,
    /// `None` if there were too many to share.
    rows: Option<Vec<Row>>,
}

type Turns = tokio::sync::Mutex<Option<Answer>>;

#[derive(Default)]
pub struct Coalescing {
    plain: Mutex<Map<Question, Weak<Turns>>>,
    /// The aggregates that were last answered from what is kept, and whether each has been asked since the last sweep.
    kept: Mutex<Map<Aggregation, (Arc<Turns>, bool)>>,
}

impl Coalescing {
    pub(super) async fn read(
        &self,
        poll: Poll<'_>,
        read: Read<'_>,
        answer: impl Future<Output = Result<Fetched, SqlError>>,
    ) -> Result<Fetched, SqlError> {
        Self::in_turn(self.turns_for(read), poll, answer).await
    }

    /// Runs `answer`, unless the aggregate is kept and another reader's answer will do.
    pub(super) async fn aggregate(
        &self,
        poll: Poll<'_>,
        aggregation: &Aggregation,
        answer: impl Future<Output = Result<Fetched, SqlError>>,
    ) -> Result<Fetched, SqlError> {
        let turns = lock(&self.kept)
            .get_mut(aggregation)
            .map(|(turns, is_used)| {
                *is_used = true;
                turns.clone()
            });
        let was_kept = turns.is_some();
        let fetched = match turns {
            Some(turns) => Self::in_turn(turns, poll, answer).await,
            None => answer.await,
        };
        match (was_kept, fetched.as_ref().is_ok_and(|it| it.cost.rows == 0)) {
            (false, true) => {
                drop(lock(&self.kept).insert(aggregation.clone(), (Arc::default(), true)))
            }
            (true, false) => drop(lock(&self.kept).remove(aggregation)),
            _ => {}
        }
        fetched
    }

    pub fn is_kept(&self, aggregation: &Aggregation) -> bool {
        lock(&self.kept).contains_key(aggregation)
    }

    pub fn sweep(&self) {
        lock(&self.plain).retain(|_, turns| turns.strong_count() > 0);
        lock(&self.kept).retain(|_, (_, is_used)| std::mem::take(is_used));
    }

    async fn in_turn(
        turns: Arc<Turns>,
        poll: Poll<'_>,
        answer: impl Future<Output = Result<Fetched, SqlError>>,
    ) -> Result<Fetched, SqlError> {
        let Ok(mut last) = timeout(timing::READ_DEADLINE, turns.lock()).await else {
            return answer.await;
        };
        let catalog = poll.client.catalog();
        match &*last {
            Some(Answer { rows: None, .. }) => {
                drop(last);
                return answer.await;
            }
            Some(it) if it.version >= poll.version && Arc::ptr_eq(&it.catalog, &catalog) => {
                let rows = it.rows.clone().unwrap_or_default();
                return Ok(Fetched {
                    cost: it.cost,
                    ..poll.fetched(it.version, rows)
                });
            }
            _ => {}
        }
        let fetched = answer.await?;
        *last = (Arc::strong_count(&turns) > 1).then(|| Answer {
            catalog,
            version: fetched.version,
            cost: fetched.cost,
            rows: is_small(&fetched.rows).then(|| fetched.rows.clone()),
        });
        Ok(fetched)
    }

    fn turns_for(&self, read: Read<'_>) -> Arc<Turns> {
        let question = match read {
            Read::Rows(selection) | Read::Export(selection, _) => Question::Rows(selection.clone()),
            Read::Aggregate(aggregation) => Question::Aggregate(aggregation.clone()),
        };
        let mut all = lock(&self.plain);
        let known = all.entry(question).or_default();
        let turns = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turns);
        turns
    }
}

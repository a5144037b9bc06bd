//! Runs equal plain reads once, if they wait together.
//!
//! They take turns. Each first looks at the last answer, and takes it if that has a version which it
//! can use. Otherwise it asks the cells for the newest version, which all who are waiting by then can
//! use. So at most one such read is running, however many clients ask, and a cancelled one costs the
//! others only time. The answer is forgotten when nobody is waiting.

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
pub struct Coalescing(Mutex<Map<Question, Weak<Turns>>>);

impl Coalescing {
    pub(super) async fn read(&self, poll: Poll<'_>, read: Read<'_>) -> Result<Fetched, SqlError> {
        let turns = self.turns_for(read);
        let Ok(mut last) = timeout(timing::READ_DEADLINE, turns.lock()).await else {
            return poll.ask_cells(read).await;
        };
        let catalog = poll.client.catalog();
        match &*last {
            Some(Answer { rows: None, .. }) => {
                drop(last);
                return poll.ask_cells(read).await;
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
        let fetched = poll.ask_cells(read).await?;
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
            Read::Rows(selection) => Question::Rows(selection.clone()),
            Read::Aggregate(aggregation) => Question::Aggregate(aggregation.clone()),
        };
        let mut all = lock(&self.0);
        all.retain(|_, turns| turns.strong_count() > 0);
        let known = all.entry(question).or_default();
        let turns = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turns);
        turns
    }
}

//! Lets a copier save records that it has computed from a table's rows, without undoing a statement.
//!
//! It claims their keys before it reads, so that statements wait. Its entry then enters only if those are untouched.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use skewproof_input::{Claim, Guard, Producer, Reach, Records, Verdict, key_hashes};
use skewproof_query::{SqlError, Stream};
use tokio::time::{Instant, sleep};

use super::conflicts::conflict;
use super::turns::{MAX_CONTENDING, PAUSE, Turn};
use crate::Client;

/// A claim on some keys of a table. Dropping it releases that.
pub struct Hold(Turn);

impl Client {
    /// Returns once other commits of the keys of `records` wait, and reads see all that came before.
    pub async fn hold(&self, table: &Stream, records: &RecordBatch) -> Result<Hold, SqlError> {
        let key = table.table.as_ref().map_or(&[][..], |it| &it.key);
        let keys = BTreeSet::from_iter(key_hashes(records, key));
        let claim = Claim {
            id: self.0.endpoint.unique(),
            since: 0,
            key_slots: key.iter().map(|at| table.slot(*at)).collect(),
            keys: Some(keys.into_iter().collect()),
        };
        let mut turn = Turn::new(self, table, Arc::new(claim), Reach::Keys);
        let deadline = Instant::now() + MAX_CONTENDING;
        while Instant::now() < deadline {
            match turn.renew().await {
                None | Some((_, Verdict::Behind)) => sleep(PAUSE).await,
                Some((receipt, _)) => {
                    self.until_visible(receipt).await?;
                    return Ok(Hold(turn));
                }
            }
        }
        Err(conflict(table))
    }
}

impl Hold {
    /// Saves `requests` in one entry, unless one of the keys has been written. False if they are not known to have entered.
    pub async fn save(mut self, requests: Vec<Records>) -> bool {
        let turn = &mut self.0;
        let guard = Guard::Held(turn.claim.id, turn.round);
        let head = Records::none(turn.table, Producer::Guarded(guard));
        let requests = Vec::from_iter([head].into_iter().chain(requests));
        let Ok(receipt) = turn.client.save_together(requests).await else {
            return false;
        };
        let has_entered = matches!(turn.client.verdict(receipt).await, Ok(Verdict::Unchanged));
        turn.is_open = !has_entered;
        has_entered
    }
}

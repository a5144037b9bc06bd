//! Keeps statements from writing a table while `ALTER TABLE SET` has it read its topic again.
//!
//! That reading applies each key's last change once more, over whatever the key has then. **So a write or a commit
//! that begins after the `ALTER` has returned must come after that reading.** With a version column, order does not matter.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use skewproof_input::Progress;
use skewproof_net::lock;
use skewproof_query::{Catalog, SqlError, Stream, Table};
use tokio::time::{Instant, sleep};

use crate::Client;

const MAX_WAIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);

/// Whether a table with this progress has met again all that came before the reading with this number.
pub type IsReadAgain = fn(&[Progress], u16) -> bool;

#[derive(Default)]
pub struct Rereadings {
    is_read_again: OnceLock<IsReadAgain>,
    /// For each table's id, the latest such reading that is known to be over.
    over: Mutex<BTreeMap<u64, u16>>,
}

/// The reading that a table's last `SET` began, or 0 if none can overwrite a row.
fn last_set(table: &Stream) -> u16 {
    let is_ordered = table.table.as_ref().is_some_and(Table::is_ordered);
    (table.topic.as_ref().filter(|_| is_ordered)).map_or(0, |it| it.redeclared)
}

impl Client {
    /// Has writes wait for [second readings](self). Only the first call has effect.
    pub fn judge_readings_with(&self, is_read_again: IsReadAgain) {
        self.0
            .rereadings
            .is_read_again
            .get_or_init(|| is_read_again);
    }

    /// Waits until a statement may write `table`, which a transaction has made of its namesake in `committed`.
    pub(crate) async fn until_read_again(
        &self,
        table: &Stream,
        committed: &Catalog,
    ) -> Result<(), SqlError> {
        let (own, reading, name) = (&self.0.rereadings, last_set(table), &table.name);
        if reading == 0 || lock(&own.over).get(&table.id) >= Some(&reading) {
            return Ok(());
        }
        let known = committed.streams().find(|it| it.id == table.id);
        let Some((known, is_read_again)) = known.zip(own.is_read_again.get()) else {
            return Ok(());
        };
        if last_set(known) < reading {
            let message = format!(
                "table \"{name}\" will read its topic again, which could overwrite this; \
                 commit its ALTER TABLE first"
            );
            return Err(SqlError::new("55000", message));
        }
        let deadline = Instant::now() + MAX_WAIT;
        loop {
            let mut progress = self.snapshot().await?.progress().await?;
            progress.retain(|it| it.stream == table.id);
            if is_read_again(&progress, reading) {
                lock(&own.over).insert(table.id, reading);
                return Ok(());
            } else if self.catalog().streams().all(|it| it.id != table.id) {
                return Err(SqlError::no_relation(name));
            } else if Instant::now() > deadline {
                let message = format!(
                    "table \"{name}\" is still reading its topic again, which could overwrite this; \
                     skewproof.streams shows how far behind it is"
                );
                return Err(SqlError::new("55000", message));
            }
            sleep(POLL).await;
        }
    }
}

//! Decides whether a selection is answered from what is kept, and when it starts to be kept.
//!
//! Usually that is at its second costly asking. But ten thousand dashboards ask one *shape* of read about
//! tens of thousands of keys, and running each of those plainly twice would swamp the workers. So a new
//! key of a popular shape is kept at once, and its reader waits for that. One round then opens all the
//! keys that have come since the last.

use skewproof_control::timing;
use skewproof_net::lock;
use skewproof_query::{Selection, SqlError};
use skewproof_sql::KeptSelection;
use tokio::time::Instant;

use super::history::{Demand, Shape, Topic};
use super::{ASKINGS_TO_KEEP, Poll, results};
use crate::{Fetched, Read};

/// The reads of a popular shape are kept even if they cost this many times less than others must.
const POPULAR_DISCOUNT: u64 = 4;

impl Poll<'_> {
    pub(super) async fn select(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        let (history, keep_above) = (&self.polls().history, self.asker.keep_above);
        let shape = Topic::of(self.asker, &Shape(read.rows()));
        let demand = keep_above.map_or(Demand::Slight, |_| lock(history).demand(&shape));
        if demand != Demand::Slight
            && let Some(fetched) = Box::pin(self.in_kept_rows(read.rows(), demand)).await
        {
            return Ok(fetched);
        }
        let started = Instant::now();
        let fetched = self.plain(read).await?;
        let costs = |discount| keep_above.is_some_and(|it| fetched.cost.rows >= it / discount);
        if costs(POPULAR_DISCOUNT) {
            lock(history).note_costly(shape, started.elapsed());
        } else if demand != Demand::Slight {
            lock(history).note_cheap(&shape);
        }
        if costs(1)
            && let Some(kept) = KeptSelection::of(read.rows())
        {
            let topic = Topic::of(self.asker, &kept.pieces);
            let askings = lock(history).note_costly(topic, started.elapsed());
            let has_flowed = matches!(read, Read::Export(_, outlet) if outlet.is_open());
            if askings >= ASKINGS_TO_KEEP && !has_flowed && results::is_small(&fetched.rows) {
                (self.polls().results).open(self, &kept.pieces, Some(fetched.cost));
            }
        }
        Ok(fetched)
    }

    async fn in_kept_rows(self, asked: &Selection, demand: Demand) -> Option<Fetched> {
        let (divided, results) = (KeptSelection::of(asked)?, &self.polls().results);
        // What starts to be kept now would never have a transaction's version.
        let is_eager = demand == Demand::Popular && self.snapshot.is_none();
        let kept = results.find(&divided.pieces).or_else(|| {
            is_eager.then(|| results.open(self, &divided.pieces, None))?;
            results.find(&divided.pieces)
        })?;
        // If all the readers of a popular shape lost patience, they would only make it later.
        let patience = || match is_eager {
            true => *timing::KEPT_PATIENCE.end(),
            false => lock(&self.polls().history).patience(&Topic::of(self.asker, &divided.pieces)),
        };
        let reading = results.read(self, &kept, is_eager);
        let (version, rows) = self.unless_late(patience, reading).await?;
        Some(self.fetched(version, divided.finish(&rows).ok()?))
    }
}

//! What the demo needs: Corvane's views, and a feed for them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use skewproof_feed::{Feed, Settings, Variant};

use crate::produce::{Producers, Sending};
use crate::{Endpoints, schema};

/// Creates Corvane's streams and views, unless they exist.
pub async fn create_schema(cluster: &Endpoints) -> Result<()> {
    schema::create_missing(&*cluster.connect(0).await?, Variant::Corvane).await
}

/// Feeds them until dropped, counting in `saved` the records that were acknowledged.
///
/// The fleet is sized to the rate, and the hot job changes every 30 s. It runs on few machines, so
/// each new one overloads some workers until it is spread.
pub async fn feed(cluster: &Endpoints, rate: u64, saved: Arc<AtomicU64>) -> Result<()> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let full = Settings::default();
    let settings = Settings {
        variant: Variant::Narrow,
        rate,
        producers: 4,
        shift_every: 30,
        shrink: (10 * full.rate / rate.max(1)).clamp(1, 100),
        first_ts: now.as_micros() as i64,
        ..full
    };
    // Under the names of an earlier demo, the records would be discarded as duplicates.
    let producer_prefix = format!("demo-{}-", now.as_secs());
    let sending = Sending {
        producer_prefix,
        ..Sending::default()
    };
    let mut producers = Producers::new(Arc::new(Feed::new(settings)), sending, cluster)?;
    producers.totals.saved = saved;
    let start = producers.start()?;
    Arc::new(producers).run(start, u64::MAX).await
}

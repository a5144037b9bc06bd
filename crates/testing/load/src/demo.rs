//! What the demo needs: Corvane's views, and a feed for them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use skewproof_feed::{Feed, Settings, Variant};

use crate::produce::{Producers, Sending};
use crate::{Endpoints, schema};

/// How far back the views' readings reach. The demo's memory and log stop growing after that.
const RANGE: &str = "10m";

fn settings() -> Settings {
    Settings {
        variant: Variant::Narrow,
        tables: true,
        numeric_counts: true,
        ..Settings::default()
    }
}

/// Creates Corvane's tables, its stream of usage and its views, unless they exist.
pub async fn create_schema(cluster: &Endpoints) -> Result<()> {
    let connection = cluster.connect(0).await?;
    schema::create_missing(&connection, &settings(), Some(RANGE.parse()?)).await
}

/// Feeds them until dropped, counting in `saved` the records that were acknowledged.
///
/// The fleet is sized to the rate, and the hot job changes every 30 s. It runs on few machines, so
/// each new one overloads some workers until it is spread.
pub async fn feed(cluster: &Endpoints, rate: u64, saved: Arc<AtomicU64>) -> Result<()> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let full = settings();
    let settings = Settings {
        rate,
        producers: 4,
        shift_every: 30,
        shrink: (10 * full.rate / rate.max(1)).clamp(1, 100),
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

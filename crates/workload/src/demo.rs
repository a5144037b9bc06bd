//! What the demo needs: Corvane's views, and a feed for them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::{Result, bail};

use crate::Endpoints;

/// Creates Corvane's streams and views, unless they exist.
pub async fn create_schema(_: &Endpoints) -> Result<()> {
    bail!("not written yet")
}

/// Feeds them until dropped, counting the records that were acknowledged.
pub async fn feed(_: &Endpoints, _rate: u64, _saved: Arc<AtomicU64>) -> Result<()> {
    bail!("not written yet")
}

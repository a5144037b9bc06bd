//! Reads extents without the rest of their packs.
//!
//! Only if an extent fails its checksum is its whole pack read, which repairs the pack or proves it damaged.
//! So damage that is beyond repair costs only the extents that it touches.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Error, Store, first_answer};
use crate::{Blob, Extent, Part, Unavailable};

/// Two extents are read in one request if no more than this lies between them.
const SMALL_GAP_BYTES: u64 = 128 << 10;
const READS_AT_ONCE: usize = 8;

impl Store {
    /// Reads some extents of a pack, which should be in ascending order. It repairs any damage that it meets.
    pub async fn get_parts(&self, pack: Blob, parts: &[Part]) -> Result<Vec<Bytes>, Error> {
        if let Ok(Some(found)) = self.get_intact_parts(pack, parts).await {
            return Ok(found);
        }
        let whole = Bytes::from(self.data_shards(pack).await?.concat());
        let found = Option::from_iter(parts.iter().map(|part| part.within(0, &whole)));
        found.ok_or_else(|| {
            Error::Damaged(format!(
                "a pack of version {} lacks an extent",
                pack.version
            ))
        })
    }

    /// The same without parity. Gives `None` if any of them is damaged or missing.
    pub async fn get_intact_parts(
        &self,
        pack: Blob,
        parts: &[Part],
    ) -> Result<Option<Vec<Bytes>>, Unavailable> {
        let is_near = |a: &Part, b: &Part| b.at.wrapping_sub(a.range().end) <= SMALL_GAP_BYTES;
        let reads = Vec::from_iter(parts.chunk_by(is_near).map(|run| self.read_run(pack, run)));
        let runs: Vec<_> = (stream::iter(reads).buffered(READS_AT_ONCE).try_collect()).await?;
        Ok(runs.into_iter().flatten().collect())
    }

    async fn read_run(&self, pack: Blob, run: &[Part]) -> Result<Vec<Option<Bytes>>, Unavailable> {
        let (start, end) = (run[0].at, run[run.len() - 1].range().end);
        let read = self.read_stretch(pack, start..end).await?;
        Ok(run.iter().map(|part| part.within(start, &read)).collect())
    }

    /// A range of an extent's bytes, for a caller that checks them. They may be damaged, or too few.
    pub async fn get_unchecked(
        &self,
        extent: Extent,
        range: Range<u64>,
    ) -> Result<Bytes, Unavailable> {
        let at = extent.part.map_or(0, |part| part.at);
        self.read_stretch(extent.blob, at + range.start..at + range.end)
            .await
    }

    async fn read_stretch(&self, pack: Blob, bytes: Range<u64>) -> Result<Bytes, Unavailable> {
        let reads = Vec::from_iter(
            pack.objects_in(bytes)
                .map(|(name, range)| self.read_range(name, range)),
        );
        Ok(match &try_join_all(reads).await?[..] {
            [only] => only.clone(),
            several => several.concat().into(),
        })
    }

    /// Gives no bytes for a missing object.
    async fn read_range(&self, name: String, range: Range<u64>) -> Result<Bytes, Unavailable> {
        let timeout = self.for_objects_of(range.end - range.start).timeout;
        let key = self.key(&name);
        let found = first_answer(timeout, || self.objects.get_range(&key, range.clone())).await?;
        (self.objects_read).fetch_add(found.is_some().into(), Ordering::Relaxed);
        Ok(found.unwrap_or_default())
    }
}

//! Spreads objects over several independent servers, so that their bandwidths add up.
//!
//! An object's server follows from a hash of its key. Nothing is copied, so the store is only as
//! durable and as available as its weakest server.
//!
//! If the list of servers were changed, objects would be looked for in the wrong places, and would
//! seem lost. So each server keeps its own marker, whose name gives the server's place in the list.
//! The store has a marker only if every server has the right one, and without a marker nothing counts
//! as damaged (see `store.rs`).

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;

use crate::marker::{self, MARKER};
use crate::{Objects, Unavailable, stamp};

/// Two or more servers, in an order that must never change.
pub struct Spread(pub Vec<Arc<dyn Objects>>);

impl Spread {
    fn place(&self, key: &str) -> usize {
        // A CRC is linear, so its own low bits would repeat for the similar keys of one blob.
        let mixed = u64::from(crc32fast::hash(key.as_bytes())).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> 32) as usize % self.0.len()
    }

    fn marker_at(&self, place: usize, marker: &str) -> String {
        format!("{marker}-{}-of-{}", place + 1, self.0.len())
    }

    /// The servers that hold `key`, each with the name that it has there.
    fn copies(&self, key: &str) -> Vec<(&dyn Objects, String)> {
        if key.rsplit('/').next() != Some(MARKER) {
            return vec![(&*self.0[self.place(key)], key.into())];
        }
        let servers = self.0.iter().enumerate();
        (servers.map(|(place, server)| (&**server, self.marker_at(place, key)))).collect()
    }
}

#[async_trait]
impl Objects for Spread {
    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Unavailable> {
        let copies = self.copies(key);
        let puts = (copies.iter()).map(|(server, key)| server.put(key, bytes.clone()));
        try_join_all(puts).await.map(drop)
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, Unavailable> {
        let copies = self.copies(key);
        let found = try_join_all(copies.iter().map(|(server, key)| server.get(key))).await?;
        // The store is only as recent as its oldest marker, and one that is not intact is oldest.
        // One that has been restored comes next.
        let version = |bytes: &Option<Bytes>| {
            let bytes = bytes.as_deref()?;
            Some((!stamp::is_restored(bytes), marker::version(bytes)?))
        };
        Ok(found.into_iter().min_by_key(version).flatten())
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, Unavailable> {
        self.0[self.place(key)].get_range(key, range).await
    }

    async fn exists(&self, key: &str) -> Result<bool, Unavailable> {
        let copies = self.copies(key);
        let found = try_join_all(copies.iter().map(|(server, key)| server.exists(key))).await?;
        Ok(!found.contains(&false))
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Unavailable> {
        let listings = try_join_all(self.0.iter().map(|server| server.list(folder))).await?;
        let (marker, mut is_marked, mut all) = (format!("{folder}/{MARKER}"), true, Vec::new());
        for (place, keys) in listings.into_iter().enumerate() {
            is_marked &= keys.contains(&self.marker_at(place, &marker));
            let is_in_place = |key: &String| self.place(key) == place && !key.starts_with(&marker);
            all.extend(keys.into_iter().filter(is_in_place));
        }
        all.extend(is_marked.then_some(marker));
        Ok(all)
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), Unavailable> {
        let mut by_place = vec![Vec::new(); self.0.len()];
        for key in keys {
            if !marker::is_key(&key) {
                by_place[self.place(&key)].push(key);
                continue;
            }
            for (place, keys) in by_place.iter_mut().enumerate() {
                keys.push(self.marker_at(place, &key));
            }
        }
        let shares = (self.0.iter().zip(by_place)).filter(|(_, keys)| !keys.is_empty());
        (try_join_all(shares.map(|(server, keys)| server.delete(keys))).await).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Error, MemoryObjects, Store};

    #[tokio::test]
    async fn every_server_gets_a_share_and_another_order_of_them_is_not_taken_for_a_loss() {
        let servers = [(); 3].map(|()| Arc::new(MemoryObjects::default()));
        let store = |order: &[usize]| {
            let servers = order.iter().map(|at| servers[*at].clone() as _);
            Store::new(Arc::new(Spread(servers.collect()))).with_shard_bytes(64)
        };
        let (value, right) = (Vec::from_iter(0..4000_u32), store(&[0, 1, 2]));
        let blob = right.put(1, 1, value.clone()).await.unwrap();
        right.mark(1).await.unwrap();
        assert!(servers.iter().all(|server| server.contents().len() > 20));
        assert_eq!(right.get::<Vec<u32>>(blob).await.unwrap(), value);

        for wrong in [store(&[0, 2, 1]), store(&[0, 1])] {
            let (read, listing) = (
                wrong.get::<Vec<u32>>(blob).await,
                wrong.list().await.unwrap(),
            );
            assert!(matches!(read, Err(Error::Unavailable(_))));
            assert!(!listing.is_marked() && !listing.has(blob));
        }

        let mut listing = right.list().await.unwrap();
        assert!(listing.is_marked() && listing.has(blob));
        right.collect(&mut listing, |_| true).await.unwrap();
        assert!(servers.iter().all(|server| server.contents().len() == 1));
    }
}

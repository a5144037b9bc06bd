//! Reads saved cells only to find damage, and to repair what it can.
//!
//! That may take longer than a checkpoint is kept. It then goes on with a newer one, and reads nothing twice.
//! That holds for damage too, or the checkpoint in which it was met might be gone each time that it was reported.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use skewproof_checkpoint::{Error, Extent, Store};
use skewproof_control::Version;
use skewproof_net::lock;

use crate::Manifest;
use crate::checkpoint::reading::runs;

/// What is known so far.
#[derive(Default)]
pub struct ReadBack {
    /// Later checkpoints' own parts have only just been read back, by the workers that wrote them.
    began_at: Version,
    /// Each extent that has been read, and the damage that was met in its run, if any.
    read: Mutex<BTreeMap<Extent, Option<String>>>,
}

impl ReadBack {
    /// Begins at this version.
    pub fn new(began_at: Version) -> Self {
        Self {
            began_at,
            ..Self::default()
        }
    }

    /// Reads the rest of what the manifest at `address` lists, or has of some `aliases`.
    pub async fn read(
        &self,
        store: &Store,
        address: Extent,
        aliases: Option<Vec<usize>>,
    ) -> Result<(), Error> {
        let listed = Manifest::read(store, address).await?.extents_of(aliases);
        for run in runs(&self.unread(listed)?, |it| *it) {
            let outcome = match Option::<Vec<_>>::from_iter(run.iter().map(|it| it.part)) {
                Some(parts) => store.get_parts(run[0].blob, &parts).await.map(drop),
                None => store.scrub(run[0].blob).await,
            };
            self.note(run, outcome)?;
        }
        Ok(())
    }

    fn note(&self, run: &[Extent], outcome: Result<(), Error>) -> Result<(), Error> {
        let damage = match &outcome {
            Ok(()) => None,
            Err(Error::Damaged(why)) => Some(why),
            Err(Error::Unavailable(_)) => return outcome,
        };
        lock(&self.read).extend(run.iter().map(|it| (*it, damage.cloned())));
        outcome
    }

    fn unread(&self, listed: BTreeSet<Extent>) -> Result<Vec<Extent>, Error> {
        let read = lock(&self.read);
        if let Some(why) = listed.iter().find_map(|it| read.get(it)?.clone()) {
            return Err(Error::Damaged(why));
        }
        let is_unread = |it: &Extent| it.blob.version <= self.began_at && !read.contains_key(it);
        Ok(listed.into_iter().filter(is_unread).collect())
    }
}

#[cfg(test)]
mod tests {
    use skewproof_checkpoint::Blob;
    use skewproof_control::STORED;

    use super::*;

    fn extent(version: u64) -> Extent {
        let blob = STORED.decode::<Blob>(&STORED.encode(&(version, 2, 3, 4, 5)));
        blob.expect("it is five numbers").into()
    }

    #[test]
    fn a_newer_checkpoint_adds_nothing_to_what_is_left_to_read() {
        let read_back = ReadBack::new(20);
        assert!(read_back.note(&[extent(10)], Ok(())).is_ok());
        let unread = read_back.unread([10, 20, 30].map(extent).into());
        assert_eq!(unread.ok(), Some(vec![extent(20)]));
    }

    #[test]
    fn damage_is_known_at_once_in_a_newer_checkpoint_that_shares_it() {
        let (read_back, damage) = (ReadBack::new(20), Error::Damaged("a wrong bit".into()));
        assert!(read_back.note(&[extent(10)], Err(damage)).is_err());
        let unread = |versions: [u64; 2]| read_back.unread(versions.map(extent).into());
        assert!(matches!(unread([10, 30]), Err(Error::Damaged(_))));
        assert!(unread([20, 30]).is_ok());
    }
}

//! What backups need of a store: copying blobs as they are, and a few values under names of their own.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Serialize, de::DeserializeOwned};

use super::{Error, LIST_TIMEOUT, Store, WRITES_AT_ONCE, within};
use crate::Unavailable;
use crate::format::{self, Blob, Shard};

/// Ends the name of a named value's second object.
const COPY: &str = "-copy";
/// A named value is smaller than this.
const MOST_MENDED_BYTES: usize = 128;

/// The name and the content of each object of a blob.
pub struct BlobObjects(pub(super) Vec<(String, Bytes)>);

impl Store {
    /// The part of the storage that is in this folder.
    #[must_use]
    pub fn in_folder(&self, name: &str) -> Self {
        Self {
            folder: name.into(),
            ..self.clone()
        }
    }

    /// Reads and checks all of a blob's objects. One that is damaged is rebuilt, but not written back.
    pub async fn objects_of(&self, blob: Blob) -> Result<BlobObjects, Error> {
        let (store, mut objects) = (self.for_objects_of(blob.shard_length()), Vec::new());
        for names in blob.stripes() {
            let mut found = store.read_shards(&names).await;
            store.rebuild(blob, &names, &mut found).await?;
            for (name, shard) in names.into_iter().zip(found.into_iter().flatten()) {
                let object = format::seal(&name, &shard);
                objects.push((name, object));
            }
        }
        Ok(BlobObjects(objects))
    }

    /// Writes a blob's objects, and reads them back.
    pub async fn put_objects(&self, objects: BlobObjects) -> Result<(), Unavailable> {
        stream::iter(objects.0)
            .map(|(name, object)| async move {
                let store = self.for_objects_of(object.len() as u64);
                store.write_verified(&name, object).await
            })
            .buffer_unordered(WRITES_AT_ONCE)
            .try_collect()
            .await
    }

    /// Writes or replaces a small value. It is two objects, each with all of the value and a checksum.
    pub async fn put_named(&self, name: &str, value: &impl Serialize) -> Result<(), Unavailable> {
        let bytes = postcard::to_stdvec(value).expect("a Vec takes any write");
        for name in [name, &format!("{name}{COPY}")] {
            self.write_verified(name, format::seal(name, &bytes))
                .await?;
        }
        Ok(())
    }

    /// The value that was put under this name, if any. One object is enough. Format 27 wrote only the first, so
    /// that is mended if need be.
    pub async fn named<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        match self.value_in(name, format::unseal).await {
            Ok(Some(value)) => Ok(Some(value)),
            _ => match self
                .value_in(&format!("{name}{COPY}"), format::unseal)
                .await
            {
                Ok(Some(value)) => Ok(Some(value)),
                second => self
                    .value_in(name, mend)
                    .await?
                    .map_or(second, |it| Ok(Some(it))),
            },
        }
    }

    async fn value_in<T: DeserializeOwned>(
        &self,
        name: &str,
        unseal: fn(&str, &Bytes) -> Shard,
    ) -> Result<Option<T>, Error> {
        let damaged = || Error::Damaged(format!("{} is damaged", self.key(name)));
        let value = |object| match unseal(name, &object) {
            Shard::Intact(bytes) => postcard::from_bytes(&bytes).map_err(|_| damaged()),
            Shard::Damaged | Shard::OtherFormat(_) => Err(damaged()),
        };
        self.read(name).await?.map(value).transpose()
    }

    /// The names of its named values, and of all its other objects.
    pub async fn names(&self) -> Result<BTreeSet<String>, Unavailable> {
        let keys = within(LIST_TIMEOUT, self.objects.list(&self.folder)).await?;
        let prefix = self.key("");
        let name =
            |key: &String| Some(key.strip_prefix(&prefix)?.trim_end_matches(COPY).to_owned());
        Ok(keys.iter().filter_map(name).collect())
    }
}

/// Unseals a small object that may have one wrong byte. A checksum of 32 bits tells which of so few changes is right.
fn mend(name: &str, object: &Bytes) -> Shard {
    let places = 0..object.len().min(MOST_MENDED_BYTES);
    let changes = places.flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte)));
    let mut tried = changes.map(|(at, byte)| {
        let mut changed = object[..object.len().min(MOST_MENDED_BYTES)].to_vec();
        changed[at] = byte;
        format::unseal(name, &changed.into())
    });
    (tried.find(|it| matches!(it, Shard::Intact(_)))).unwrap_or(Shard::Damaged)
}

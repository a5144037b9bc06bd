//! What a place of backups holds. It is one folder of a checkpoint store, with these objects:
//!
//! ```text
//! backup-VERSION-begun   written first: the id of the cluster
//! VERSION-ID.N.N         the shards of blobs, which backups share: checkpoints, archives, input, indexes
//! backup-VERSION         written last: the address of the blob that holds the backup's index
//! ```
//!
//! The first and the last each have a second copy, whose name ends in `-copy`. So no single object is needed.
//! Nothing is ever deleted, so a backup that fails cannot harm an earlier one.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_checkpoint::{Blob, Error, Store};
use skewproof_control::{ClusterId, ControlState, STORED, Version};

use crate::input::Chunk;

const FOLDER: &str = "backups";
const PREFIX: &str = "backup-";
const BEGUN: &str = "-begun";

/// The index of one backup.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    /// The cluster's state. Its newest version is the backup's.
    pub state: ControlState,
    /// The blobs of the checkpoints and archives that the state needs.
    pub(crate) blobs: Vec<Blob>,
    /// Each partition's input, in order. The first chunk may begin earlier than is needed.
    pub(crate) input: Vec<Vec<Chunk>>,
}

/// The backups of one cluster.
pub struct Backups(pub(crate) Store);

impl Backups {
    /// Those that are kept in `store`.
    pub fn new(store: &Store) -> Self {
        Self(store.in_folder(FOLDER))
    }

    /// Reads the backup of `version`, or else the newest that was begun.
    pub async fn open(&self, version: Option<Version>) -> Result<Backup> {
        let known = self.versions().await?;
        let newest = known.keys().next_back().copied();
        let version = version.or(newest).context("there is no backup")?;
        let finished = Vec::from_iter(known.keys().filter(|it| known[it]));
        let choice = format!("The finished ones, for --version, are {finished:?}");
        match known.get(&version) {
            None => bail!("there is no backup of version {version}. {choice}"),
            Some(false) => bail!("the backup of version {version} is unfinished. {choice}"),
            Some(true) => (self.read(version).await).with_context(|| damaged(version)),
        }
    }

    /// The newest backup that was finished, if it can be read.
    pub(crate) async fn newest_finished(&self) -> Option<Backup> {
        let mut known = self.versions().await.ok()?.into_iter();
        let (version, _) = known.rfind(|(_, is_finished)| *is_finished)?;
        self.read(version).await.ok()
    }

    /// Notes that a backup of `state` begins, unless these are another cluster's backups.
    pub(crate) async fn begin(&self, state: &ControlState) -> Result<()> {
        let known = self.versions().await?;
        ensure!(
            (self.owner(&known).await?).is_none_or(|it| it == state.cluster)
                && known.keys().all(|it| *it <= state.head()),
            "it holds the backups of another cluster, or of later versions. Choose an empty place"
        );
        let name = format!("{PREFIX}{}{BEGUN}", state.head());
        Ok(self.0.put_named(&name, &state.cluster).await?)
    }

    /// The cluster that the `known` backups are of, unless all that would say so is damaged.
    async fn owner(&self, known: &BTreeMap<Version, bool>) -> Result<Option<ClusterId>> {
        for &version in known.keys().rev() {
            match self.0.named(&format!("{PREFIX}{version}{BEGUN}")).await {
                Ok(Some(owner)) => return Ok(Some(owner)),
                Err(Error::Unavailable(why)) => return Err(why.into()),
                Ok(None) | Err(Error::Damaged(_)) => {}
            }
            if let Ok(backup) = self.read(version).await {
                return Ok(Some(backup.state.cluster));
            }
        }
        Ok(None)
    }

    /// Makes `backup` count. All that it refers to must have been written.
    pub(crate) async fn finish(&self, backup: &Backup) -> Result<()> {
        let version = backup.state.head();
        let index = self.0.put(version, rand::random(), STORED.encode(backup));
        let name = format!("{PREFIX}{version}");
        Ok(self.0.put_named(&name, &index.await?).await?)
    }

    async fn read(&self, version: Version) -> Result<Backup> {
        let index = self.0.named(&format!("{PREFIX}{version}")).await?;
        let index: Bytes = self.0.get(index.context("it has vanished")?).await?;
        Ok(STORED.decode(&index)?)
    }

    /// Each backup's version, and whether it was finished.
    async fn versions(&self) -> Result<BTreeMap<Version, bool>> {
        let mut known = BTreeMap::new();
        let names = self.0.names().await?;
        for name in names.iter().filter_map(|name| name.strip_prefix(PREFIX)) {
            if let Ok(version) = name.trim_end_matches(BEGUN).parse() {
                *known.entry(version).or_default() |= !name.ends_with(BEGUN);
            }
        }
        Ok(known)
    }
}

pub(crate) fn damaged(version: Version) -> String {
    format!("the backup of version {version} is damaged, or cannot be read")
}

//! The list of one cell's saved pages, and its stored forms.
//!
//! A manifest is an extent that holds a [`Stored`]. A page is an extent that holds a list of the byte strings
//! that `Inputs::save` writes. A frozen page holds one string instead, which says where its rows are in a
//! segment, and the segment is an extent of its own. A cell that can be attached has pages of results too, which
//! are numbered like further aliases.
//!
//! In stored format 25 a manifest was a blob that named a blob of [`OldPages`] for each page.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_checkpoint::{Blob, Error, Extent, Part, PendingExtent, Store};
use skewproof_control::{STORED, none_if_absent};
use skewproof_hypercube::{CellIndex, Plan};

/// A page's alias and its number in the cell.
pub type PageName = (usize, u32);

/// The content of a blob of pages in stored format 25. A page may have several entries.
pub type OldPages = Vec<(PageName, Bytes)>;

/// What one cell has saved.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Manifest<P = Extent> {
    pub(crate) pages: BTreeMap<PageName, SavedPage<P>>,
    /// The segments of its frozen pages, by the numbers that the cell's worker gave them.
    pub(crate) segments: BTreeMap<u64, P>,
    /// If there are any, the cell's plan and its index there, in the format of the control log. A segment
    /// also has the rows that other cells own, and those must be left out when it is read.
    pub(crate) owner: Option<Bytes>,
    /// The cell's time, if it can be attached. Its hot pages then have other cells' rows too.
    #[serde(deserialize_with = "none_if_absent")]
    pub(crate) time_micros: Option<i64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedPage<P> {
    pub content: P,
    pub segment: Option<u64>,
}

/// The packs that a manifest refers to, where `None` is its own, and the manifest with their positions.
type Stored = (Vec<Option<Blob>>, Manifest<(usize, Part)>);

/// An extent of a manifest that is being written.
#[derive(Clone)]
pub(crate) enum Draft {
    Saved(Blob, Part),
    Pending(PendingExtent),
}

impl Draft {
    fn place(&self) -> (Option<Blob>, Part) {
        match self {
            Self::Saved(blob, part) => (Some(*blob), *part),
            Self::Pending(extent) => extent.place(),
        }
    }
}

impl<P> Default for Manifest<P> {
    fn default() -> Self {
        Self {
            pages: BTreeMap::new(),
            segments: BTreeMap::new(),
            owner: None,
            time_micros: None,
        }
    }
}

impl<P> Manifest<P> {
    /// All that it refers to.
    pub fn extents(&self) -> impl Iterator<Item = &P> {
        let pages = self.pages.values().map(|page| &page.content);
        pages.chain(self.segments.values())
    }

    fn map<Q>(&self, convert: impl Fn(&P) -> Option<Q>) -> Option<Manifest<Q>> {
        let page = |(name, page): (&PageName, &SavedPage<P>)| {
            let (content, segment) = (convert(&page.content)?, page.segment);
            Some((*name, SavedPage { content, segment }))
        };
        let segment = |(number, extent): (&u64, &P)| Some((*number, convert(extent)?));
        Some(Manifest {
            pages: Option::from_iter(self.pages.iter().map(page))?,
            segments: Option::from_iter(self.segments.iter().map(segment))?,
            owner: self.owner.clone(),
            time_micros: self.time_micros,
        })
    }
}

impl Manifest<Draft> {
    /// Its bytes, which must go into the only pack that it refers to and that is still open.
    pub(crate) fn encode(&self) -> Bytes {
        let packs = Vec::from_iter(BTreeSet::from_iter(self.extents().map(|it| it.place().0)));
        let stored = self.map(|draft| {
            let (pack, part) = draft.place();
            Some((packs.binary_search(&pack).ok()?, part))
        });
        Extent::encode(&(packs, stored.expect("no pack is sealed meanwhile")))
    }

    /// The same with addresses, if all its writers have finished.
    pub(crate) fn saved(&self) -> Option<Manifest> {
        self.map(|draft| {
            let (blob, part) = (draft.place().0?, Some(draft.place().1));
            Some(Extent { blob, part })
        })
    }
}

impl Manifest {
    /// The plan and the index of a cell that has segments.
    pub(crate) fn place(&self) -> Result<(Plan, CellIndex), String> {
        (STORED.decode(self.owner.as_deref().unwrap_or_default())).map_err(|why| why.to_string())
    }

    pub(crate) fn addresses(&self) -> Vec<(Extent, PageName)> {
        Vec::from_iter(self.pages.iter().map(|(name, page)| (page.content, *name)))
    }

    pub(crate) fn segment(&self, number: u64) -> Result<Extent, String> {
        (self.segments.get(&number).copied())
            .ok_or_else(|| "a manifest does not list all its segments".into())
    }

    /// Reads the manifest at `address`.
    pub async fn read(store: &Store, address: Extent) -> Result<Self, Error> {
        let Some(part) = address.part else {
            let old = store.get::<BTreeMap<PageName, Blob>>(address.blob).await?;
            let page = |(name, blob): (_, Blob)| {
                let (content, segment) = (blob.into(), None);
                (name, SavedPage { content, segment })
            };
            return Ok(Self {
                pages: old.into_iter().map(page).collect(),
                ..Self::default()
            });
        };
        let bytes = store.get_parts(address.blob, &[part]).await?.concat();
        let (packs, stored): Stored = Extent::decode(&bytes).map_err(Error::Damaged)?;
        let manifest = stored.map(|(pack, part)| {
            let (blob, part) = (packs.get(*pack)?.unwrap_or(address.blob), Some(*part));
            Some(Extent { blob, part })
        });
        manifest.ok_or_else(|| Error::Damaged("a manifest does not list all its packs".into()))
    }

    /// Whether all that the manifest at `address` needs of `pack` is intact, though the pack is beyond repair.
    pub async fn survives(store: &Store, address: Extent, pack: Blob) -> Result<bool, Error> {
        let manifest = Self::read(store, address).await?;
        let extents = manifest.extents().chain([&address]);
        let parts = extents.filter(|it| it.blob == pack).map(|it| it.part);
        let Some(mut parts) = Option::<Vec<_>>::from_iter(parts) else {
            return Ok(false);
        };
        parts.sort_unstable();
        Ok(store.get_intact_parts(pack, &parts).await?.is_some())
    }
}

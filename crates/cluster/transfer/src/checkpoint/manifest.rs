//! The list of one cell's saved pages, and its stored forms.
//!
//! A manifest is an extent that holds a [`Stored`]. A page is an extent that holds a list of the byte strings
//! that `Inputs::save` writes. A frozen page holds one string instead, which says where its rows are in a
//! segment, and the segment is an extent of its own. A cell that can be attached has pages of results too, which
//! are numbered like further aliases.
//!
//! A hot page may have patches, each an extent of the same kind in a later checkpoint's pack. In all its extents,
//! the list is followed by a [`Layer`]. Pages of stored format 26 lack that, and have no patches.
//!
//! In stored format 25 a manifest was a blob that named a blob of [`OldPages`] for each page.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_checkpoint::{Blob, Error, Extent, Part, PendingExtent, Store};
use skewproof_control::{STORED, none_if_absent};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_join::{Layer, Page};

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

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedPage<P> {
    pub content: P,
    pub segment: Option<u64>,
    /// Oldest first. They are stored after all the pages.
    #[serde(skip, default = "Vec::new")]
    pub patches: Vec<P>,
    /// How many slots those replace in all. Only the worker that saved them knows.
    #[serde(skip)]
    pub patched_slots: usize,
}

/// What the extent of a page or a patch holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct PageContent {
    pub strings: Vec<Bytes>,
    #[serde(deserialize_with = "none_if_absent")]
    pub layer: Option<Layer>,
}

/// One extent of a page.
#[derive(Clone, Copy)]
pub(crate) struct Listed {
    pub extent: Extent,
    pub name: PageName,
    /// If the page has patches: its first extent, which no other page has, and how many are newer than this one.
    pub stack: Option<(Extent, usize)>,
}

/// The position of a pack among a manifest's, and a place there.
type Address = (usize, Part);

#[derive(Serialize, Deserialize)]
struct Stored {
    /// `None` is the manifest's own.
    packs: Vec<Option<Blob>>,
    manifest: Manifest<Address>,
    #[serde(deserialize_with = "none_if_absent")]
    patches: Vec<(PageName, Vec<Address>)>,
}

/// An extent of a manifest that is being written.
#[derive(Clone)]
pub(crate) enum Draft {
    Saved(Blob, Part),
    Pending(PendingExtent),
}

pub(crate) fn name(page: &Page) -> PageName {
    (page.alias(), page.number())
}

impl<P> SavedPage<P> {
    pub fn whole(content: P, segment: Option<u64>) -> Self {
        Self {
            content,
            segment,
            patches: Vec::new(),
            patched_slots: 0,
        }
    }

    /// The same with other extents, if all can be converted.
    pub fn map<Q>(&self, convert: impl Fn(&P) -> Option<Q>) -> Option<SavedPage<Q>> {
        Some(SavedPage {
            content: convert(&self.content)?,
            segment: self.segment,
            patches: Option::from_iter(self.patches.iter().map(convert))?,
            patched_slots: self.patched_slots,
        })
    }

    fn extents(&self) -> impl DoubleEndedIterator<Item = &P> {
        std::iter::once(&self.content).chain(&self.patches)
    }
}

impl SavedPage<Extent> {
    pub fn listed(&self, name: PageName) -> impl Iterator<Item = Listed> {
        self.extents()
            .rev()
            .zip(0..)
            .map(move |(extent, newer)| Listed {
                extent: *extent,
                name,
                stack: (!self.patches.is_empty()).then_some((self.content, newer)),
            })
    }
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
        let pages = self.pages.values().flat_map(SavedPage::extents);
        pages.chain(self.segments.values())
    }

    fn map<Q>(&self, convert: impl Fn(&P) -> Option<Q>) -> Option<Manifest<Q>> {
        let page = |(name, page): (&PageName, &SavedPage<P>)| Some((*name, page.map(&convert)?));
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
        let mut manifest = stored.expect("no pack is sealed meanwhile");
        let patched = (manifest.pages.iter_mut()).filter(|(_, page)| !page.patches.is_empty());
        let patches = patched.map(|(name, page)| (*name, std::mem::take(&mut page.patches)));
        Extent::encode(&Stored {
            packs,
            patches: patches.collect(),
            manifest,
        })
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

    pub(crate) fn addresses(&self) -> Vec<Listed> {
        Vec::from_iter(
            self.pages
                .iter()
                .flat_map(|(name, page)| page.listed(*name)),
        )
    }

    pub(crate) fn segment(&self, number: u64) -> Result<Extent, String> {
        (self.segments.get(&number).copied())
            .ok_or_else(|| "a manifest does not list all its segments".into())
    }

    /// Reads the manifest at `address`.
    pub async fn read(store: &Store, address: Extent) -> Result<Self, Error> {
        let Some(part) = address.part else {
            let old = store.get::<BTreeMap<PageName, Blob>>(address.blob).await?;
            let page = |(name, blob): (_, Blob)| (name, SavedPage::whole(blob.into(), None));
            return Ok(Self {
                pages: old.into_iter().map(page).collect(),
                ..Self::default()
            });
        };
        let bytes = store.get_parts(address.blob, &[part]).await?.concat();
        let Stored {
            packs,
            mut manifest,
            patches,
        } = Extent::decode(&bytes).map_err(Error::Damaged)?;
        for (name, patches) in patches {
            let unlisted = || Error::Damaged("a manifest has patches of no page".into());
            manifest.pages.get_mut(&name).ok_or_else(unlisted)?.patches = patches;
        }
        let manifest = manifest.map(|(pack, part)| {
            let (blob, part) = (packs.get(*pack)?.unwrap_or(address.blob), Some(*part));
            Some(Extent { blob, part })
        });
        manifest.ok_or_else(|| Error::Damaged("a manifest does not list all its packs".into()))
    }

    /// All that it lists, or has of some `aliases`.
    pub(super) fn extents_of(mut self, aliases: Option<Vec<usize>>) -> BTreeSet<Extent> {
        if let Some(aliases) = aliases {
            (self.pages).retain(|(alias, _), _| aliases.contains(alias));
        }
        let segments = BTreeSet::from_iter(self.pages.values().filter_map(|it| it.segment));
        (self.segments).retain(|number, _| segments.contains(number));
        self.extents().copied().collect()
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

//! Reads the frozen pages of a saved cell.
//!
//! A segment is saved as its cell made it, with the copies of rows that other cells own. Those are left
//! out here, so a checkpoint still gives each row once.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use skewproof_checkpoint::{Error, Extent, Store};
use skewproof_control::STORED;
use skewproof_hypercube::{CellIndex, Plan, Transfer};
use skewproof_join::{MemoryShelf, Program, SegmentFile, Shelf, join_graph};
use skewproof_query::View;

use crate::checkpoint::manifest::PageName;
use crate::{Manifest, Routable, owned_by};

/// A segment in the store.
pub(super) struct SavedSegment {
    address: Extent,
    /// The pages that refer to it, in the order of their addresses.
    pub pages: Vec<(Extent, PageName)>,
    owned: Rc<Transfer>,
}

impl SavedSegment {
    /// Those that the pages of `manifest` refer to.
    pub fn all_in(manifest: &Manifest, view: &View) -> Result<Vec<Self>, String> {
        let mut pages = BTreeMap::<u64, Vec<_>>::new();
        for (name, page) in &manifest.pages {
            if let Some(segment) = page.segment {
                (pages.entry(segment).or_default()).push((page.content, *name));
            }
        }
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        let owner = STORED.decode(manifest.owner.as_deref().unwrap_or_default());
        let (plan, cell): (Plan, CellIndex) = owner.map_err(|why| why.to_string())?;
        let owned = Rc::new(owned_by(&join_graph(view), &plan, cell));
        let segment = |(number, mut pages): (u64, Vec<_>)| {
            pages.sort_unstable();
            Some(Self {
                address: *manifest.segments.get(&number)?,
                pages,
                owned: owned.clone(),
            })
        };
        Option::from_iter(pages.into_iter().map(segment))
            .ok_or_else(|| "a manifest does not list all its segments".into())
    }

    pub async fn fetch(&self, store: &Store) -> Result<Arc<dyn SegmentFile>, Error> {
        let parts = self.address.part.as_slice();
        Ok(MemoryShelf.put(store.get_parts(self.address.blob, parts).await?.concat()))
    }

    /// The rows that the saved cell owned of the page with this `reference`, as a hot page would hold them.
    pub fn own_rows(
        &self,
        program: &Program,
        alias: usize,
        file: &Arc<dyn SegmentFile>,
        reference: &[u8],
    ) -> Result<Vec<Bytes>, String> {
        let page = program.frozen_page(alias, file.clone(), reference);
        let inputs = page.map_err(|why| why.to_string())?.inputs();
        let all = Routable::new(program.view(), inputs);
        Ok(all.hand_over(1, &self.owned).save_in_pieces(0))
    }
}

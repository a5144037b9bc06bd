//! Decides what one save must write: which pages stay where they are, which get a patch, and which are written whole.
//!
//! A page that is being written whole is shared with the cell, which must copy it in order to write. A patch is
//! copied out here, before the cell goes on, so it costs the cell nothing more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use skewproof_checkpoint::Extent;
use skewproof_control::Blob;
use skewproof_join::{Page, PageSlots};

use crate::checkpoint::manifest::{Draft, SavedPage, name};
use crate::shelf::Segment;
use crate::{Base, CellSnapshot, Manifest};

/// A page is written whole once its patches would add up to about this many times its slots, or be about this many.
/// A recovery reads them all.
const PATCHED_TIMES: usize = 2;
const PATCHES: usize = 16;

/// A page to write, with the slots that it has been narrowed to if it is a patch.
pub(super) type Writing = (Page, Option<PageSlots>);

/// The work of one save.
#[derive(Default)]
pub(super) struct Sorted {
    /// What stays where it is.
    pub draft: Manifest<Draft>,
    pub changed: Vec<Writing>,
    /// The unchanged pages that must leave their packs.
    pub moved: Vec<Writing>,
    /// The segments that the store lacks, or that must leave their packs.
    pub segments: BTreeMap<u64, Arc<Segment>>,
    /// Those, and the segments that stay where they are.
    pub listed: BTreeMap<u64, Weak<Segment>>,
}

impl Sorted {
    pub fn new(snapshot: CellSnapshot, base: Option<&Base>, sparse: &BTreeSet<Blob>) -> Self {
        let mut sorted = Self::default();
        sorted.draft.time_micros = snapshot.time_micros;
        let has_like_pages = |base: &&Base| {
            !base.claim.is_empty() && base.is_attachable() == snapshot.time_micros.is_some()
        };
        let base_of_pages = base.filter(has_like_pages);
        // After an attempt that has failed, the writes are known only since then.
        let knows_writes = base_of_pages.map(|it| it.version) == snapshot.written_since;
        for (mut page, written) in snapshot.pages {
            if let Some(file) = page.segment() {
                sorted.add_segment(Segment::of(file), base, sparse);
            }
            let saved = base_of_pages.and_then(|base| base.manifest.pages.get(&name(&page)));
            let staying = saved.map(|saved| saved.map(|extent| staying(extent, sparse)));
            if base_of_pages.is_some_and(|base| page.changed_at() <= base.version) {
                match staying {
                    Some(Some(saved)) => drop(sorted.draft.pages.insert(name(&page), saved)),
                    Some(None) => sorted.moved.push((page, None)),
                    // It has no rows that this cell owns.
                    None => {}
                }
                continue;
            }
            match (staying.flatten(), written.filter(|_| knows_writes)) {
                (Some(mut saved), Some(written)) if takes_patch(&page, &saved, &written) => {
                    saved.patched_slots += written.count();
                    sorted.draft.pages.insert(name(&page), saved);
                    page.narrow(&written);
                    sorted.changed.push((page, Some(written)));
                }
                _ => sorted.changed.push((page, None)),
            }
        }
        let earlier = base.iter().flat_map(|it| it.segments.iter());
        for segment in earlier.filter_map(Weak::upgrade) {
            if !sorted.listed.contains_key(&segment.number) && !segment.is_on_disk() {
                sorted.add_segment(segment, base, sparse);
            }
        }
        sorted
    }

    fn add_segment(&mut self, segment: Arc<Segment>, base: Option<&Base>, sparse: &BTreeSet<Blob>) {
        let saved = base.and_then(|base| base.manifest.segments.get(&segment.number));
        segment.note_attempt(saved.copied());
        self.listed.insert(segment.number, Arc::downgrade(&segment));
        match saved.and_then(|it| staying(it, sparse)) {
            Some(saved) => drop(self.draft.segments.insert(segment.number, saved)),
            None => drop(self.segments.insert(segment.number, segment)),
        }
    }
}

fn staying(extent: &Extent, sparse: &BTreeSet<Blob>) -> Option<Draft> {
    let part = extent.part.filter(|_| !sparse.contains(&extent.blob))?;
    Some(Draft::Saved(extent.blob, part))
}

/// Pages' limits range from half the usual to one and a half times it, so that they are written whole in turn.
fn takes_patch(page: &Page, saved: &SavedPage<Draft>, written: &PageSlots) -> bool {
    let limit = |usual: usize| usual * (8 + page.number() as usize * 7 % 17) / 16;
    let (slots, written) = (page.slots().unwrap_or(0), written.count());
    written * 2 <= slots
        && saved.patched_slots + written <= limit(PATCHED_TIMES * slots)
        && saved.patches.len() < limit(PATCHES)
}

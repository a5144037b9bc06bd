//! The rows that a cell gets from other views, held until each version has all its slices.
//!
//! They come later than the version's logged records, in frames of their own. All copies of a slice
//! are equivalent (see the router's `derived` module), so the first is kept.

use std::collections::BTreeMap;

use skewproof_control::{Grid, Version};
use skewproof_net::Section;

/// The most versions that are held. It only bounds memory, and is more than routers send ahead.
const MAX_VERSIONS: usize = 256;

pub struct DerivedInput {
    /// The cell waits for derived rows in every version after this. It is `Version::MAX` if the
    /// view reads no other, or is interrupted.
    after: Version,
    /// How many slices a version has.
    slices: u32,
    versions: BTreeMap<Version, BTreeMap<u32, Vec<Section>>>,
}

impl Default for DerivedInput {
    fn default() -> Self {
        Self {
            after: Version::MAX,
            slices: 0,
            versions: BTreeMap::new(),
        }
    }
}

impl DerivedInput {
    /// Follows a new layout of a view that reads others. `grids` are those that contain the cell.
    pub fn adopt(&mut self, grids: &[&Grid], slices: u32) {
        let complete = grids.iter().find(|grid| !grid.is_interrupted());
        (self.after, self.slices) = (complete.map_or(Version::MAX, |grid| grid.born), slices);
        self.versions.retain(|version, _| *version > self.after);
    }

    /// Takes the cell's sections of one slice of a version that it has not applied.
    pub fn add(&mut self, version: Version, slice: u32, sections: Vec<Section>) {
        if version > self.after && slice < self.slices {
            let slices = self.versions.entry(version).or_default();
            slices.entry(slice).or_insert(sections);
        }
        if self.versions.len() > MAX_VERSIONS {
            self.versions.pop_last();
        }
    }

    /// The size of the rows that are held.
    pub fn bytes(&self) -> usize {
        let sections = self.versions.values().flat_map(BTreeMap::values).flatten();
        sections.map(|section| section.rows.len()).sum()
    }

    /// The slices that `version` still waits for.
    pub fn missing(&self, version: Version) -> impl Iterator<Item = u32> {
        let (held, is_awaited) = (self.versions.get(&version), version > self.after);
        (0..self.slices)
            .filter(move |it| is_awaited && held.is_none_or(|held| !held.contains_key(it)))
    }

    /// Whether a later version has `slice` already, so that this one's has probably been lost.
    pub fn is_overtaken(&self, version: Version, slice: u32) -> bool {
        (self.versions.range(version + 1..)).any(|(_, held)| held.contains_key(&slice))
    }

    /// Takes out the sections of a complete version, which stays complete. Forgets earlier ones.
    pub fn take(&mut self, version: Version) -> Vec<Section> {
        self.versions.retain(|held, _| *held >= version);
        let slices = self.versions.get_mut(&version).into_iter();
        Vec::from_iter(slices.flat_map(|slices| slices.values_mut().flat_map(std::mem::take)))
    }
}

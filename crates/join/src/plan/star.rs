//! Finds the nodes that are *stars*: one source, the *hub*, has every variable, and no expression
//! spans the sources. Most nodes of an acyclic query are stars.
//!
//! A row of the hub joins one row of each other source, a *spoke*, and adds to one row of the
//! node's relation. Rows keep their numbers, so the hub's row can hold those numbers as *links*,
//! two to a word. Each spoke is a parent of the hub, so its rows lead back.

use super::Source;
use crate::storage::{TableShape, Width};

pub(crate) struct Star {
    pub hub: usize,
    pub spokes: Vec<Spoke>,
    /// The hub's columns that make the key of the node's relation.
    pub output_columns: Vec<usize>,
    /// To that relation's row, if it is a factor and the hub's row has ever added to it.
    pub output: Link,
}

pub(crate) struct Spoke {
    pub source: usize,
    /// The hub's columns that make its key.
    pub columns: Vec<usize>,
    pub link: Link,
}

/// Half a word of a row, which holds one more than a row's number.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    word: usize,
    shift: u32,
}

impl Link {
    /// [`crate::storage::NO_ROW`] until it is set.
    #[inline(always)]
    pub fn get(self, row: &[u64]) -> u32 {
        ((row[self.word] >> self.shift) as u32).wrapping_sub(1)
    }

    /// A link is only ever set to one row.
    #[inline(always)]
    pub fn set(self, row: &mut [u64], target: u32) {
        row[self.word] |= u64::from(target + 1) << self.shift;
    }
}

/// If one source has all `slots`, widens the tables' rows for their links and heads.
pub(super) fn plan(
    sources: &[Source],
    slots: usize,
    output_slots: &[usize],
    tables: &mut [TableShape],
) -> Option<Star> {
    // Its columns are then the slots, in order.
    let hub = (sources.iter()).position(|source| source.slots.len() == slots)?;
    let first = tables[sources[hub].table].width.words;
    for (number, source) in sources.iter().enumerate() {
        let links = sources.len().div_ceil(2);
        let width = &mut tables[source.table].width;
        *width = *width + Width::of_words(if number == hub { links } else { 1 });
    }
    let link = |source: usize| Link {
        word: first + source / 2,
        shift: source as u32 % 2 * 32,
    };
    let spoke = |source: usize| Spoke {
        source,
        columns: sources[source].slots.clone(),
        link: link(source),
    };
    let others = (0..sources.len()).filter(|&source| source != hub);
    Some(Star {
        hub,
        spokes: others.map(spoke).collect(),
        output_columns: output_slots.to_vec(),
        output: link(hub),
    })
}

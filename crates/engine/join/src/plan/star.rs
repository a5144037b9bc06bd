//! Finds the nodes that are *star joins*. In a star, one source has every variable and no
//! expression spans the sources. That source is the *fact table*, and the others are *dimensions*.
//! Most nodes of an acyclic query are stars.
//!
//! A fact row joins exactly one row of each dimension, and adds to exactly one row of the node's
//! relation. A row keeps its number while any row refers to it, so the fact row can store those numbers
//! as *links*, two to a word. In the other direction, each dimension row heads a chain of the fact rows
//! that join it.

use super::JoinSource;
use crate::storage::{NO_ROW, TableShape, Width};

pub(crate) struct Star {
    pub fact: usize,
    pub dimensions: Vec<Dimension>,
    /// The fact table's columns that make the key of the node's relation.
    pub output_columns: Vec<usize>,
    /// The link to that relation's row. It is set only if the relation is a factor or can shrink, and
    /// only while the fact row adds to it.
    pub output: Link,
    /// Where the links start in a fact row. They are its last words.
    pub links_at: usize,
}

pub(crate) struct Dimension {
    pub source: usize,
    /// The fact table's columns that make its key.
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
    /// [`NO_ROW`] until it is set.
    #[inline(always)]
    pub fn get(self, row: &[u64]) -> u32 {
        ((row[self.word] >> self.shift) as u32).wrapping_sub(1)
    }

    /// The link must be clear, or lead to that row already.
    #[inline(always)]
    pub fn set(self, row: &mut [u64], target: u32) {
        debug_assert!([NO_ROW, target].contains(&self.get(row)));
        row[self.word] |= u64::from(target + 1) << self.shift;
    }

    #[inline(always)]
    pub fn clear(self, row: &mut [u64]) {
        row[self.word] &= !(u64::from(u32::MAX) << self.shift);
    }
}

/// Plans a star if one source has all `slots`. It widens the tables' rows to hold the links and the
/// heads of the chains.
pub(super) fn plan(
    sources: &[JoinSource],
    slots: usize,
    output_slots: &[usize],
    tables: &mut [TableShape],
) -> Option<Star> {
    // The fact table's columns are then the node's slots, in order.
    let fact = (sources.iter()).position(|source| source.slots.len() == slots)?;
    let first = tables[sources[fact].table].width.words;
    tables[sources[fact].table].has_parents = sources.len() > 1;
    for (number, source) in sources.iter().enumerate() {
        let links = sources.len().div_ceil(2);
        let width = &mut tables[source.table].width;
        *width = *width + Width::of_words(if number == fact { links } else { 1 });
    }
    let link = |source: usize| Link {
        word: first + source / 2,
        shift: source as u32 % 2 * 32,
    };
    let dimension = |source: usize| Dimension {
        source,
        columns: sources[source].slots.clone(),
        link: link(source),
    };
    let others = (0..sources.len()).filter(|&source| source != fact);
    Some(Star {
        fact,
        dimensions: others.map(dimension).collect(),
        output_columns: output_slots.to_vec(),
        output: link(fact),
        links_at: first,
    })
}

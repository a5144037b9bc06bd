//! Keeps a cell's quiet rows out of memory, in immutable packed *segments*.
//!
//! Rows freeze one by one, inputs and finished rows alike. The joins know nothing of it, because
//! whatever they could touch is thawed first. Reads thaw nothing.
//!
//! # Invariants
//!
//! 1. A key's row is hot, or is live in one segment, or holds nothing. So a key is thawed before it is
//!    stored.
//! 2. For a star's hot fact row, no row of a dimension is frozen, nor the row that it would link to as
//!    its output. Those are thawed before a fact row is linked, and freeze only after it.
//! 3. Before a change to a dimension's row is joined, all its fact rows are hot, or the change is
//!    [owed](fan_out) to the others. In any other node, all the rows are hot that agree with the change on
//!    the variables that every source has, unless it is owed to them likewise.
//! 4. A row thaws before it loses a pane that is in some term, or is forgotten as a deletion.
//!
//! A side factor's rows stay hot unless they are [orphans], so a change to one thaws no other. The last node of a
//! ranked view stays hot, and so does a node whose sources have no variable in common.
//!
//! | module | holds |
//! |---|---|
//! | `file`, `column`, `block`, `listing`, `record`, `footer` | a segment's bytes |
//! | `layout`, `tier`, `directory`, `spans`, `segment`, `liveness`, `sides`, `cache`, `places` | what stays in memory |
//! | `pace`, `quiet`, `orphans`, `freeze`, `writer`, `sorter` | the way out |
//! | `search`, `thaw`, `due`, `moved` | the way back |
//! | `fan_out`, `borrowed`, `relief` | how one version works on more rows than fit in memory |
//! | `pages` | frozen rows in snapshots. Readers see them through `read::frozen`. |
//! | `results`, `attach` | how a saved cell comes back without being joined again |
//! | `shadow` | how a range's step is taken ahead of its time |

mod attach;
mod block;
mod borrowed;
mod cache;
mod column;
mod directory;
mod due;
mod fan_out;
mod file;
mod footer;
mod freeze;
mod layout;
mod listing;
mod liveness;
mod moved;
mod orphans;
mod pace;
mod pages;
mod places;
mod quiet;
mod record;
mod relief;
mod results;
mod search;
mod segment;
mod shadow;
mod sides;
mod sorter;
mod spans;
mod thaw;
mod tier;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use attach::Attaching;
pub(crate) use fan_out::Owed;
pub use file::{MemoryShelf, SegmentFile, Shelf, Wait, has_paused_for_bytes, unless_absent};
pub use pace::{Allowance, Freezer};
pub(crate) use pages::FrozenPage;
pub(crate) use record::RecordReader;
pub use relief::ThawLimit;
pub(crate) use relief::Thawing;
pub(crate) use results::ResultsPage;
pub(crate) use search::{Address, Sought};
pub(crate) use shadow::Lineage;
pub use shadow::{Blueprint, NextStep};
pub(crate) use tier::Tier;

use self::block::PackedBlock;
use self::cache::Cache;
use self::freeze::Round;
use self::layout::{Layout, Role};
use self::places::Places;
use self::segment::Segment;
use crate::Cell;
use crate::storage::{RowMut, Table, VersionMark, ones};

/// The ids of frozen entries start here, and those of hot ones are below.
pub const FIRST_FROZEN_ID: u32 = 1 << 31;
/// A tick passes once there has been a write for one hot row in this many.
const ROWS_A_WRITE: usize = 16;

/// A cell's cold tier.
pub(crate) struct Cold {
    shelf: Arc<dyn Shelf>,
    /// By table, for those that can freeze. The factors' are last.
    tiers: Vec<Option<Tier>>,
    blocks: Cache<(u64, u32, u32), Arc<PackedBlock>>,
    pub found_at: Places,
    round: Option<Round>,
    segments_made: u64,
    /// The tick.
    now: u16,
    /// How many seals there have been, and that number for each readable version since the first.
    seals: u64,
    marks: Vec<(u64, u64)>,
    /// How many rows have been removed since the last seal.
    pub removed: usize,
}

/// How much of a cell is frozen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrozenSize {
    /// How many segments there are.
    pub segments: usize,
    /// Their live rows, inputs and finished rows alike.
    pub rows: usize,
    /// The size of their files.
    pub bytes: usize,
    /// The part of [`Cell::state_bytes`] that is files which the shelf has yet to put away.
    pub unsaved_bytes: usize,
}

impl Cold {
    fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.tiers.iter().flatten().flat_map(|tier| &tier.segments)
    }

    fn segments_mut(&mut self) -> impl Iterator<Item = &mut Segment> {
        self.tiers
            .iter_mut()
            .flatten()
            .flat_map(|tier| &mut tier.segments)
    }

    /// The seal at which a readable version was made. It is zero before the cell had a shelf.
    pub fn seal_of(&self, version: u64) -> u64 {
        let mark = self.marks.binary_search_by_key(&version, |mark| mark.0);
        mark.map_or(0, |at| self.marks[at].1)
    }

    /// Forgets all but these versions, and drops the segments that none of them needs.
    pub fn retain(&mut self, readable: &[VersionMark]) {
        (self.marks).retain(|mark| {
            readable
                .binary_search_by_key(&mark.0, |it| it.version)
                .is_ok()
        });
        let oldest = readable
            .first()
            .map_or(self.seals, |it| self.seal_of(it.version));
        let entering = self.round.as_ref().and_then(Round::entering);
        for tier in self.tiers.iter_mut().flatten() {
            tier.retain(|segment| {
                segment.liveness.retain(oldest);
                !segment.liveness.is_spent() || entering == Some(segment.serial)
            });
        }
    }

    pub fn undo_bytes(&self) -> usize {
        self.segments().map(|it| it.liveness.undo_bytes()).sum()
    }

    pub fn bytes(&self) -> usize {
        self.tiers.iter().flatten().map(Tier::bytes).sum::<usize>()
            + self.blocks.bytes()
            + self.found_at.bytes()
            + self.round.as_ref().map_or(0, Round::bytes)
    }
}

impl Cell {
    /// Lets the cell freeze rows. From now on it notes when each row is written, which takes a little
    /// time and memory. A second call does nothing.
    pub fn use_shelf(&mut self, shelf: Arc<dyn Shelf>) {
        if self.cold.is_some() {
            return;
        }
        let tier = |table| Layout::new(&self.program, table).map(Tier::new);
        self.cold = Some(Box::new(Cold {
            shelf,
            tiers: self.all_tables().map(tier).collect(),
            blocks: Cache::new(),
            found_at: Places::default(),
            round: None,
            segments_made: 0,
            now: 0,
            seals: 0,
            marks: Vec::new(),
            removed: 0,
        }));
        for table in Vec::from_iter(self.tables_that_freeze()) {
            let role = self.tier(table).layout.role;
            let is_fact = matches!(role, Role::Fact { .. });
            if self.numbered_mut(table).make_removable(is_fact)
                && let Role::Fact { node } = role
            {
                let dimensions = self.program.nodes[node].sources.iter();
                dimensions.for_each(|it| self.tables[it.table].chains.link_backward());
            }
        }
        for (side, _) in self.sides_that_freeze() {
            (self.factors[0].table).note_gained_keys(self.program.factors[side].lookup);
        }
        self.tick();
    }

    /// Sets how much memory may hold what has lately been read from segments.
    pub fn set_cache_bytes(&mut self, bytes: usize) {
        if let Some(cold) = &mut self.cold {
            cold.blocks.set_limit(bytes - bytes / 8);
            cold.found_at.set_limit(bytes / 8);
        }
    }

    /// How much is frozen.
    pub fn frozen_size(&self) -> FrozenSize {
        let segments = || self.cold.iter().flat_map(|cold| cold.segments());
        FrozenSize {
            segments: segments().count(),
            rows: segments().map(|it| it.liveness.live as usize).sum(),
            bytes: segments().map(|it| it.footer.end as usize).sum(),
            unsaved_bytes: segments().map(|it| it.file.memory_bytes()).sum(),
        }
    }

    /// The part of [`Self::state_bytes`] that removed rows have left or soon will, and that new rows will take.
    pub fn spare_bytes(&self) -> usize {
        self.all_tables()
            .map(|table| self.numbered(table).spare_bytes())
            .chain(self.panes.iter().flatten().map(|it| it.spare_bytes()))
            .chain(self.upkeep.iter().map(|it| it.totals.spare_bytes()))
            .sum::<usize>()
            + self.spare_value_bytes()
    }

    /// Ends a version in the cold tier.
    pub(crate) fn seal_cold(&mut self, version: u64) {
        let Some(cold) = &mut self.cold else {
            return;
        };
        self.thawing.bytes = 0;
        cold.seals += 1;
        cold.marks.pop_if(|mark| mark.0 == version);
        cold.marks.push((version, cold.seals));
        (cold.segments_mut()).for_each(|segment| segment.liveness.seal(version));
        let ticks = cold
            .round
            .as_ref()
            .map_or(0, |it| cold.now.wrapping_sub(it.quiet.start));
        let tables = || self.all_tables().map(|table| self.numbered(table));
        let writes: usize = tables().map(|table| table.usage.writes).sum();
        if writes * ROWS_A_WRITE > tables().map(Table::used_rows).sum() && ticks < !quiet::MAX_AGE {
            self.tick();
        }
    }

    /// Begins the next tick, and returns it.
    fn tick(&mut self) -> u16 {
        let now = self.cold().now.wrapping_add(1);
        self.cold_mut().now = now;
        self.set_tick(now);
        now
    }

    fn set_tick(&mut self, now: u16) {
        self.all_tables()
            .for_each(|table| self.numbered_mut(table).usage.set_tick(now));
    }

    /// The next seal, if readers see this table.
    fn next_seal_for(&self, table: usize) -> Option<u64> {
        (table == self.tables.len()).then(|| self.cold().seals + 1)
    }

    fn cold(&self) -> &Cold {
        self.cold.as_ref().expect("the cell has a shelf")
    }

    fn cold_mut(&mut self) -> &mut Cold {
        self.cold.as_mut().expect("the cell has a shelf")
    }

    fn tier(&self, table: usize) -> &Tier {
        self.cold().tiers[table]
            .as_ref()
            .expect("the table can freeze")
    }

    fn tier_mut(&mut self, table: usize) -> &mut Tier {
        self.cold_mut().tiers[table]
            .as_mut()
            .expect("the table can freeze")
    }

    /// A table's tier, if it has any segment.
    #[inline]
    pub(crate) fn frozen_tier(&self, table: usize) -> Option<&Tier> {
        let tier = self.cold.as_ref()?.tiers[table].as_ref();
        tier.filter(|tier| !tier.segments.is_empty())
    }

    fn tables_that_freeze(&self) -> impl Iterator<Item = usize> {
        let tiers = self.cold.iter().flat_map(|cold| &cold.tiers).enumerate();
        tiers.filter_map(|(table, tier)| tier.as_ref().map(|_| table))
    }

    fn all_tables(&self) -> Range<usize> {
        0..self.tables.len() + self.factors.len()
    }

    #[inline]
    fn numbered(&self, table: usize) -> &Table {
        (self.tables.get(table)).unwrap_or_else(|| &self.factors[table - self.tables.len()].table)
    }

    fn numbered_mut(&mut self, table: usize) -> &mut Table {
        match table.checked_sub(self.tables.len()) {
            Some(factor) => &mut self.factors[factor].table,
            None => &mut self.tables[table],
        }
    }

    /// Lets `edit` rewrite what follows the key in each of at most a stride of rows, given its position.
    /// Old versions stay readable, but no join hears of it.
    fn edit_numbered(
        &mut self,
        table: usize,
        rows: &[u32],
        mut edit: impl FnMut(usize, RowMut<'_>),
    ) {
        if let Some(factor) = table.checked_sub(self.tables.len()) {
            let relation = &self.program.relations[self.program.factors[factor].relation];
            return self.factors[factor].edit(rows, &relation.layout, edit);
        }
        let table = &mut self.tables[table];
        let (key, mut stored) = (table.key_width(), table.rows.write(rows.iter().copied()));
        (rows.iter().enumerate()).for_each(|(at, &row)| edit(at, stored.get(row).after(key)));
    }
}

/// The first index in a range that fails a test, which all before it pass and all after it fail.
#[inline]
fn partition_point(range: Range<usize>, test: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (range.start, range.end);
    while low < high {
        let middle = low.midpoint(high);
        match test(middle) {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    low
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("a Vec takes every write");
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> T {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).expect("its checksum was right");
    value
}

//! A *round* of freezing, which makes one segment of each table's quiet rows. It goes on in small
//! steps, between which the cell may do anything else.
//!
//! Tables take turns from the bottom of the tree up, with a star's fact table before its dimensions,
//! since a row can freeze only after the fact rows that refer to it.

use std::sync::Arc;

use super::Tier;
use super::layout::Role;
use super::liveness::Origin;
use super::quiet::{MAX_AGE, Quiet};
use super::record::{Record, terms_at};
use super::search::Address;
use super::writer::SegmentWriter;
use crate::delta::IntersectionCache;
use crate::expiry::head_of;
use crate::plan::Ledger;
use crate::signed::remove_facts;
use crate::storage::{NO_ROW, RowSet, STRIDE};
use crate::{Cell, Reading};

pub(super) const MAX_SEGMENT_ROWS: usize = 2 << 20;
/// Looking over this many rows costs about as much as packing one.
const GLANCES_A_ROW: usize = 8;
/// Melting adds at most one part in this many to the hot rows.
const MELTED_DIVISOR: usize = 8;

pub(super) struct Round {
    pub quiet: Quiet,
    /// The tables that have yet to finish their turns. The one in hand is last.
    tables: Vec<usize>,
    /// The most rows that each may freeze.
    most_rows: usize,
    /// The most that each may melt first. Those take memory just when it is short.
    melted_rows: usize,
    stage: Stage,
}

enum Stage {
    /// Thaws what is left of sparse and small segments, for up to this many rows, to freeze it anew.
    Melt(usize),
    /// Pins what the hot rows of each producer's fact table add to.
    Pin {
        producer: usize,
        next: u32,
    },
    Choose {
        rows: Vec<u32>,
        next: u32,
    },
    Write(Box<SegmentWriter>),
    /// Takes the rows out of the hot table. There is one for each position of this segment.
    Enter {
        serial: u64,
        rows: Vec<u32>,
        next: u32,
    },
}

impl Round {
    /// The segment whose rows are entering.
    pub fn entering(&self) -> Option<u64> {
        match self.stage {
            Stage::Enter { serial, .. } => Some(serial),
            _ => None,
        }
    }

    pub fn bytes(&self) -> usize {
        self.quiet.pinned.bytes()
            + match &self.stage {
                Stage::Choose { rows, .. } | Stage::Enter { rows, .. } => size_of_val(&rows[..]),
                Stage::Write(writer) => writer.bytes(),
                Stage::Melt(_) | Stage::Pin { .. } => 0,
            }
    }
}

impl Reading<'_> {
    /// The hot id and the frozen id of each root row that has frozen since `old`, and has not changed at all.
    /// Both are among the [changed ids](Self::changed_ids).
    pub fn merely_frozen(&self, old: Self) -> Vec<(u32, u32)> {
        let Some(tier) = self.cell.frozen_tier(self.cell.tables.len()) else {
            return Vec::new();
        };
        let [before, now] = [old, *self].map(|it| self.cell.cold().seal_of(it.version()));
        let mark = &self.cell.factors[0].marks()[old.mark];
        let pairs = tier.segments.iter().flat_map(|segment| {
            let origins = segment.liveness.origins(before, now);
            let unchanged = origins.filter(|it| !mark.predates_stamp(it.row, it.stamp));
            unchanged.map(|it| (it.row, segment.first_id + it.position))
        });
        pairs.collect()
    }
}

impl Cell {
    /// Starts a round that freezes about this share of the hot rows, those written longest ago. It does
    /// nothing during another round, or unless the cell [has a shelf](Self::use_shelf).
    pub fn begin_freezing(&mut self, share: f64) {
        if self.cold.is_none() || self.is_freezing() {
            return;
        }
        let start = self.tick();
        let mut tables = Vec::from_iter(self.tables_that_freeze());
        tables.sort_by_key(|&table| match self.tier(table).layout.role {
            Role::Fact { node } => (node, 0),
            Role::Dimension { node } | Role::Searched { node } => (node, 1),
            Role::Root => (usize::MAX, 0),
            Role::Side { side } => (usize::MAX, side),
        });
        tables.reverse();
        let largest = tables.iter().map(|it| self.numbered(*it).kept_rows()).max();
        // Rows of one age may be many, and a table may have more than its share of the oldest.
        let most_rows = (largest.unwrap_or(0) as f64 * share * 1.25).ceil() as usize;
        let most_rows = most_rows.min(MAX_SEGMENT_ROWS);
        let melted_rows = (most_rows / 2).min(largest.unwrap_or(0).div_ceil(MELTED_DIVISOR));
        let quiet = Quiet::new(self, start, share);
        (self.cold_mut().tiers.iter_mut().flatten()).for_each(Tier::review);
        self.cold_mut().round = Some(Round {
            quiet,
            tables,
            most_rows,
            melted_rows,
            stage: Stage::Melt(melted_rows),
        });
    }

    /// Gives up any round that has begun, and runs one that freezes all that it can and thaws nothing.
    pub(super) fn freeze_at_once(&mut self) {
        self.cold_mut().round = None;
        self.begin_freezing(1.0);
        if let Some(round) = &mut self.cold_mut().round {
            (round.melted_rows, round.stage) = (0, Stage::Melt(0));
        }
        self.freeze(usize::MAX);
    }

    /// Thaws what is left of each table's sparsest segment, so that its space is freed although no
    /// round may begin. That takes memory, so it waits until the last such segment has gone, and
    /// leaves one whose rows are many beside the hot ones.
    pub(super) fn reclaim(&mut self) {
        if self.cold.is_none() || self.is_freezing() {
            return;
        }
        for table in Vec::from_iter(self.tables_that_freeze()) {
            let sizes = self
                .tier(table)
                .segments
                .iter()
                .map(|it| (it.liveness.live, it.rows));
            let sparse = sizes.filter(|(live, rows)| live * 2 < *rows);
            let mut left = sparse.map(|(live, _)| live as usize).min().unwrap_or(0);
            if left * MELTED_DIVISOR > self.numbered(table).kept_rows() {
                continue;
            }
            while let Some(rows @ 1..) = self.melt(table, left, 0) {
                left = left.saturating_sub(rows);
                skewproof_slice::spend(rows);
            }
        }
    }

    /// Whether a round has begun and not ended.
    pub fn is_freezing(&self) -> bool {
        self.cold.as_ref().is_some_and(|cold| cold.round.is_some())
    }

    /// Goes on with the round, for about as long as it takes to pack `effort` rows. It changes no answer.
    pub fn freeze(&mut self, mut effort: usize) {
        let tiers = self.cold.iter_mut().flat_map(|cold| &mut cold.tiers);
        tiers.flatten().for_each(Tier::enter_wanted_listing);
        let Some(mut round) = self.cold.as_mut().and_then(|cold| cold.round.take()) else {
            return;
        };
        while let Some(&table) = round.tables.last() {
            if effort == 0 {
                return self.cold_mut().round = Some(round);
            }
            let done = self.advance(&mut round, table, effort.min(STRIDE)).max(1);
            skewproof_slice::spend(done);
            effort = effort.saturating_sub(done);
        }
    }

    /// Takes one step of about `most` rows, and returns its effort.
    fn advance(&mut self, round: &mut Round, table: usize, most: usize) -> usize {
        let next_turn = Stage::Melt(round.melted_rows);
        let glance = |next: u32, len: u32| next..len.min(next + (most * GLANCES_A_ROW) as u32);
        let mut done = most;
        let stage = match std::mem::replace(&mut round.stage, next_turn) {
            Stage::Melt(room) => Some(match self.melt(table, room, round.most_rows) {
                Some(rows) => Stage::Melt(room.saturating_sub(rows)),
                None => Stage::Pin {
                    producer: 0,
                    next: 0,
                },
            }),
            Stage::Pin { producer, next } => {
                Some(match self.tier(table).layout.producers.get(producer) {
                    None => Stage::Choose {
                        rows: Vec::new(),
                        next: 0,
                    },
                    Some(&node) => {
                        match self.pin(node, table, glance(next, u32::MAX), &mut round.quiet.pinned)
                        {
                            Some(next) => Stage::Pin { producer, next },
                            None => Stage::Pin {
                                producer: producer + 1,
                                next: 0,
                            },
                        }
                    }
                })
            }
            Stage::Choose { mut rows, next } => {
                let some = glance(next, self.numbered(table).rows.len());
                let quiet = some
                    .clone()
                    .filter(|&row| round.quiet.admits(self, table, row));
                rows.extend(quiet.take(round.most_rows - rows.len()));
                if !some.is_empty() && rows.len() < round.most_rows {
                    Some(Stage::Choose {
                        rows,
                        next: some.end,
                    })
                } else {
                    let tier = self.tier(table);
                    (!rows.is_empty())
                        .then(|| Stage::Write(SegmentWriter::new(tier, table, rows).into()))
                }
            }
            Stage::Write(mut writer) => match writer.advance(self, &round.quiet, most) {
                Some(rows) => {
                    done = rows;
                    Some(Stage::Write(writer))
                }
                None => self.add_segment(table, *writer),
            },
            Stage::Enter { serial, rows, next } => {
                let next = self.enter(table, serial, (&rows, next, most), &round.quiet);
                ((next as usize) < rows.len()).then_some(Stage::Enter { serial, rows, next })
            }
        };
        match stage {
            Some(stage) => round.stage = stage,
            None => {
                let hot = self.numbered(table);
                self.tier_mut(table).bytes_left = hot.bytes() - hot.spare_bytes();
                round.tables.pop();
                round.quiet.pinned = RowSet::default();
            }
        }
        done
    }

    /// Thaws one block of a segment that is mostly dead, or that is much smaller than a `full` one and fits in
    /// the `room` that is left. Returns how many rows that was.
    fn melt(&mut self, table: usize, room: usize, full: usize) -> Option<usize> {
        let segments = self.tier(table).segments.iter().enumerate();
        let poor = segments.filter(|(_, it)| {
            let live = it.liveness.live as usize;
            live > 0
                && room > 0
                && (live * 2 < it.rows as usize || (live * 8 < full && live <= room))
        });
        let (segment, found) = poor.min_by_key(|(_, it)| it.liveness.live)?;
        let block = found.copies[0].block_of(found.liveness.first_live()?);
        let (live, now) = (found.liveness.live, self.cold().now);
        self.set_tick(now.wrapping_sub(MAX_AGE / 2));
        self.thaw_block(
            table,
            Address {
                segment,
                order: 0,
                block,
            },
            |_, _| true,
        );
        self.set_tick(now);
        Some((live - self.tier(table).segments[segment].liveness.live) as usize)
    }

    /// Pins the rows of `table` that some of a star's fact rows belong to. Returns the next fact row.
    fn pin(
        &self,
        node: usize,
        table: usize,
        rows: std::ops::Range<u32>,
        pinned: &mut RowSet,
    ) -> Option<u32> {
        let node = &self.program.nodes[node];
        let star = node.star.as_ref()?;
        let (facts, mut keys) = (&self.tables[node.sources[star.fact].table].rows, Vec::new());
        for words in (rows.start..rows.end.min(facts.len())).map(|row| facts.words(row)) {
            match star.output.get(words) {
                NO_ROW => keys.extend(star.output_columns.iter().map(|&column| words[column])),
                linked => _ = pinned.insert(linked),
            }
        }
        let width = star.output_columns.len();
        for keys in keys.chunks(STRIDE * width) {
            let found = &mut [NO_ROW; STRIDE][..keys.len() / width];
            self.numbered(table).find_all(keys, found);
            (found.iter().filter(|row| **row != NO_ROW)).for_each(|row| _ = pinned.insert(*row));
        }
        (rows.end < facts.len()).then_some(rows.end)
    }

    fn add_segment(&mut self, table: usize, writer: SegmentWriter) -> Option<Stage> {
        let rows = Some(writer.rows.len() as u32).filter(|rows| *rows > 0)?;
        let first_id = self.tier(table).free_ids(rows)?;
        self.cold_mut().segments_made += 1;
        let (cold, layout) = (self.cold(), &self.tier(table).layout);
        let serial = cold.segments_made;
        let (segment, rows) = writer.finish(layout, &*cold.shelf, (serial, first_id));
        self.tier_mut(table).add(segment);
        Some(Stage::Enter {
            serial,
            rows,
            next: 0,
        })
    }

    /// Freezes up to `most` rows from position `first` on, if they are still quiet and are exactly as
    /// the segment has them. Returns the next position.
    fn enter(
        &mut self,
        table: usize,
        serial: u64,
        (rows, first, most): (&[u32], u32, usize),
        quiet: &Quiet,
    ) -> u32 {
        let tier = self.tier(table);
        let Some(segment) = tier.segments.iter().position(|it| it.serial == serial) else {
            unreachable!("a segment is kept while its rows enter");
        };
        let copy = &tier.segments[segment].copies[0];
        let address = Address {
            segment,
            order: 0,
            block: copy.block_of(first),
        };
        let (block, held) = (
            self.cold().block(tier, address),
            copy.rows_of(address.block),
        );
        let (end, record) = (held.end.min(first + most as u32), &mut Record::default());
        let mut moves =
            Vec::from_iter((first..end).map(|position| (position, rows[position as usize])));
        Quiet::prefetch(self, table, moves.iter().map(|it| it.1));
        let columns = block.unpack(0..=tier.layout.due_column());
        moves.retain(|&(position, row)| {
            row != NO_ROW && quiet.admits(self, table, row) && {
                self.record(table, row, record);
                let at = (position - held.start) as usize;
                record.equals(columns.iter().map(|words| words[at]), block.tail(at))
            }
        });
        let seal = self.next_seal_for(table);
        let liveness = &mut self.tier_mut(table).segments[segment].liveness;
        (moves.iter()).for_each(|(position, _)| liveness.enter(*position, seal));
        let rows = Vec::from_iter(moves.iter().map(|(_, row)| *row));
        if table == self.tables.len() {
            let origins = Vec::from_iter(moves.iter().map(|&(position, row)| {
                let stamp = self.factors[0].stamp_of(row);
                Origin {
                    position,
                    row,
                    stamp,
                }
            }));
            let liveness = &mut self.tier_mut(table).segments[segment].liveness;
            liveness.note_origins(origins.into_iter());
            self.thaw_adopted();
            self.bound_sides_of(segment, &rows);
        }
        self.take_out(table, &rows);
        end
    }

    /// Removes at most a stride of hot rows, and all that is kept beside them.
    fn take_out(&mut self, table: usize, rows: &[u32]) {
        let layout = Arc::clone(&self.tier(table).layout);
        for (number, relation) in &layout.relations {
            for &row in rows.iter().filter(|_| relation.ledger == Ledger::Terms) {
                let terms = self.numbered(table).rows.words(row)[terms_at(relation)];
                self.upkeep[*number].totals.release(terms);
            }
            for &row in rows.iter().filter(|_| *number == 0) {
                self.deletions.release(row);
            }
            for &row in rows.iter().filter(|_| relation.has_slices) {
                let head = self.numbered(table).rows.words(row)[head_of(relation)];
                (self.panes[*number].iter_mut()).for_each(|panes| panes.release(head));
            }
            for &row in rows.iter().filter(|_| relation.layout.can_fail()) {
                let key = self.numbered(table).rows.words(row)[..layout.keys].to_vec();
                self.least_failures.remove(&(*number, key));
            }
        }
        self.edit_numbered(table, rows, |_, payloads| {
            payloads.words[..layout.width.words - layout.keys].fill(0);
            payloads.sums.fill_with(Default::default);
        });
        if table < self.tables.len() {
            self.cold_mut().removed += rows.len();
        }
        match layout.role {
            // It is now vacant, and is removed once no version needs it.
            Role::Root | Role::Side { .. } => {}
            Role::Fact { node } => remove_facts(&self.program.nodes[node], &mut self.tables, rows),
            Role::Dimension { .. } => self.tables[table].remove(rows),
            Role::Searched { node } => {
                self.tables[table].remove(rows);
                self.intersections[node] = IntersectionCache::default();
            }
        }
    }
}

//! The frozen rows in a snapshot. A page is a stretch of one segment, with the bits that say which of
//! its rows were live. So a checkpoint can name a segment's file, and need not write its rows again.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_aggregate::Count;

use super::block::PackedBlock;
use super::file::SegmentFile;
use super::footer::ENCODING;
use super::layout::{Layout, table_number};
use super::liveness::{LiveBits, has};
use super::record::RecordReader;
use crate::expiry::{PanePage, Ranges};
use crate::page::Content;
use crate::plan::Home;
use crate::storage::{Block, PAGE_ROWS};
use crate::word::Boxes;
use crate::{Cell, Malformed, Page, Program};

/// The numbers of hot pages are below this, and those of failed records far above.
const FIRST_PAGE: u32 = 1 << 30;

#[derive(Clone)]
pub(crate) struct FrozenPage {
    pub file: Arc<dyn SegmentFile>,
    layout: Arc<Layout>,
    ranges: Option<Ranges>,
    pub(super) reference: Reference,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reference {
    encoding: u8,
    /// The words and the sums in a row.
    width: (usize, usize),
    /// Where each block starts, and where the last ends.
    offsets: Vec<u64>,
    pub live: LiveBits,
    /// Those of its segment.
    pub first_id: u32,
    pub footer: Range<u64>,
    /// If its rows are a factor's, none has a greater count.
    pub greatest_count: Count,
    /// The cell's time.
    now: i64,
}

/// Segments of this encoding have the same blocks, but no footer. So their rows can be read, but not attached.
const FOOTERLESS_ENCODING: u8 = 1;

/// The number of the page that has a frozen id.
pub(super) fn page_number(id: u32) -> u32 {
    FIRST_PAGE + id / PAGE_ROWS as u32
}

impl Cell {
    /// Each page of a relation's segments that has a live row, with its number and the last version that
    /// changed it.
    pub(crate) fn frozen_pages(&self, alias: usize) -> Vec<(u32, u64, Content)> {
        let mut pages = Vec::new();
        let Some(tier) = self.frozen_table_of(alias).map(|table| self.tier(table)) else {
            return pages;
        };
        let (ranges, width) = (Ranges::of(&self.program, alias), tier.layout.width);
        let greatest_count = match self.program.relations[alias].home {
            Home::Factor(factor) => self.factors[factor].greatest_count(),
            Home::Operand { .. } => 0,
        };
        for segment in &tier.segments {
            let (copy, starts) = (&segment.copies[0], (0..).step_by(PAGE_ROWS));
            for (first, (live, changed_at)) in starts.zip(&segment.liveness.pages) {
                if live.iter().all(|bits| *bits == 0) {
                    continue;
                }
                let last = segment.rows.min(first + PAGE_ROWS as u32) - 1;
                let page = FrozenPage {
                    file: Arc::clone(&segment.file),
                    layout: Arc::clone(&tier.layout),
                    ranges: ranges.clone(),
                    reference: Reference {
                        encoding: ENCODING,
                        width: (width.words, width.sums),
                        offsets: copy.offsets[copy.block_of(first)..=copy.block_of(last) + 1]
                            .to_vec(),
                        live: Arc::clone(live),
                        first_id: segment.first_id,
                        footer: segment.footer.clone(),
                        greatest_count,
                        now: self.now,
                    },
                };
                let number = page_number(segment.first_id + first);
                pages.push((number, *changed_at, Content::Frozen(page.into())));
            }
        }
        pages
    }
}

impl Reference {
    fn decode(bytes: &[u8]) -> Option<Self> {
        match *bytes.first()? {
            ENCODING => postcard::from_bytes(bytes).ok(),
            FOOTERLESS_ENCODING => {
                let (encoding, width, offsets, live, now) = postcard::from_bytes(bytes).ok()?;
                Some(Self {
                    encoding,
                    width,
                    offsets,
                    live,
                    first_id: 0,
                    footer: 0..0,
                    greatest_count: 0,
                    now,
                })
            }
            _ => None,
        }
    }

    /// Most rows are live, and zeros are stored in fewer bytes than ones.
    fn inverted(mut self) -> Self {
        Arc::make_mut(&mut self.live)
            .iter_mut()
            .for_each(|bits| *bits = !*bits);
        self
    }
}

impl Program {
    /// The page that [`Page::frozen`] gave this file and this reference for, but without its number.
    pub fn frozen_page(
        &self,
        alias: usize,
        file: Arc<dyn SegmentFile>,
        reference: &[u8],
    ) -> Result<Page, Malformed> {
        let unfit = || Malformed("a saved segment does not fit its view, or is of a later build");
        let relation =
            Arc::clone((self.inputs.get(alias).or(self.relations.get(alias))).ok_or_else(unfit)?);
        let layout = Layout::new(self, table_number(self, alias)).ok_or_else(unfit)?;
        let reference = Reference::decode(reference).ok_or_else(unfit)?;
        if reference.width != (layout.width.words, layout.width.sums) {
            return Err(unfit());
        }
        let page = FrozenPage {
            file,
            layout: layout.into(),
            ranges: Ranges::of(self, alias),
            reference: reference.inverted(),
        };
        Ok(Page {
            relation,
            alias,
            number: 0,
            changed_at: 0,
            content: Content::Frozen(page.into()),
        })
    }
}

impl FrozenPage {
    pub fn reference(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        super::put(&mut bytes, &self.reference.clone().inverted());
        bytes
    }

    /// Reads its rows, into a page such as hot rows would make.
    pub fn unpack(&self, alias: usize) -> Content {
        let (
            layout,
            Reference {
                offsets, live, now, ..
            },
        ) = (&*self.layout, &self.reference);
        let (mut rows, mut boxes) = (Block::new(layout.width), Boxes::default());
        let (mut panes, mut others, mut first) = (Block::default(), Block::default(), 0);
        let ranges = Vec::from_iter(offsets.windows(2).map(|ends| ends[0]..ends[1]));
        self.file.prefetch(&ranges);
        for block in ranges
            .into_iter()
            .map(|it| PackedBlock::read(&*self.file, it))
        {
            for row in (0..block.rows).filter(|row| has(live, (first + row) as u32)) {
                let at = rows.batch().len();
                rows.resize(at + 1);
                let mut reader = RecordReader::new(layout, &block, row, |value| boxes.push(value));
                reader.fill(rows.row_mut(at));
                for (number, relation) in layout.relations.iter().filter(|_| self.ranges.is_some())
                {
                    reader.terms(relation, rows.row(at));
                    let out = if *number == alias {
                        &mut panes
                    } else {
                        &mut others
                    };
                    reader.panes(relation, rows.row(at), at as u32, out);
                }
            }
            first += block.rows;
        }
        match self.ranges.clone() {
            Some(ranges) => Content::Panes(PanePage::of(panes, rows, ranges, *now), boxes.into()),
            None => Content::Rows(rows.into(), boxes.into()),
        }
    }
}

//! Joins a change to one operand of a node with what the other operands hold now.
//!
//! # Why each combination is counted once
//!
//! A node's relation is a sum of products, with one payload from each operand. When operand `A`
//! gains `dA` and the others stay the same, the relation gains exactly `dA` joined with the others.
//! A cell applies one change to one relation at a time, and carries the result all the way up the
//! tree before it takes the next. So each combination is counted once, when the last of its parts
//! arrives. A stream that is joined with itself has a relation for each alias, so the same holds
//! for it.
//!
//! Where a node's relation can shrink, a change is not an addition but a payload before and a payload
//! after. The same walk then makes two products of each match, and `signed` replaces one with the other.
//!
//! Work is done a stride of rows at a time, so the working memory of a join does not grow with its
//! fan-out. A star join follows its links (`star`), and any other node searches its tables
//! (`search`), except where it can add up a row's matches without visiting them (`ordered`).

mod contest;
mod expressions;
mod heavy;
mod intersection;
mod ordered;
mod search;
mod star;

pub(crate) use expressions::LeastFailures;
pub(crate) use intersection::IntersectionCache;
pub(crate) use search::DeltaJoin;
pub(crate) use star::{StarJoin, link_facts};

use crate::payload::PayloadLayout;
use crate::signed::{Step, Target};
use crate::storage::{Batch, Block, Factor, STRIDE, Table, Width};
use crate::word::{Boxes, Word};

/// Where the change to a node's relation goes.
pub(crate) enum Output<'a> {
    Factor(&'a mut Factor),
    /// It is gathered for the node above. Equal keys are combined, or fan-outs would multiply from
    /// level to level.
    Change(&'a mut Table),
    /// The relation can shrink, and the join's change is what the operand's rows now hold.
    Replace(Replacement<'a>),
}

/// What some rows of an operand held before a change, and where their terms are summed.
pub(crate) struct Replacement<'a> {
    pub target: Target<'a>,
    pub before: Batch<'a>,
    pub steps: &'a [Step],
    /// Present if some of the target's rows are frozen. A search leaves here the terms of any that may be.
    pub postponed: Option<&'a mut Vec<Postponed>>,
}

/// At most a stride of terms that have yet to be replaced. `after` has their keys.
pub(crate) struct Postponed {
    pub before: Block,
    pub after: Block,
    pub steps: Vec<Step>,
}

impl Output<'_> {
    fn combine(&mut self, rows: Batch<'_>, layout: &PayloadLayout, boxes: &Boxes) {
        skewproof_slice::spend(rows.len());
        match self {
            Self::Factor(factor) => factor.combine(rows, layout, boxes),
            Self::Change(table) => {
                table.absorb(rows, table.key_width(), layout, boxes, &mut [0; STRIDE]);
            }
            Self::Replace(_) => unreachable!("a sum that can shrink must know each term"),
        }
    }

    fn can_shrink(&self) -> bool {
        matches!(self, Self::Replace(_))
    }
}

/// Memory that is used again from stride to stride.
pub(crate) struct Buffers {
    spare: Vec<Vec<Word>>,
    keys: Vec<Word>,
    pairs: Vec<star::Pair>,
    output: Block,
    /// The terms that those in `output` replace, and how.
    replaced: Block,
    steps: Vec<Step>,
}

impl Buffers {
    pub fn new(output: Width) -> Self {
        Self {
            spare: Vec::new(),
            keys: Vec::new(),
            pairs: Vec::new(),
            output: Block::new(output),
            replaced: Block::new(output),
            steps: Vec::new(),
        }
    }
}

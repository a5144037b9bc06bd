//! Joins a change to one operand of a node with what the other operands hold now.
//!
//! Only one relation changes at a time, so each combination is counted once: when the last of its
//! parts arrives. Work is done in strides, so memory does not grow with fan-out. A star follows
//! its links. Any other node searches its tables.

mod expressions;
mod meeting;
mod search;
mod star;

pub(crate) use meeting::Meetings;
pub(crate) use search::DeltaJoin;
pub(crate) use star::StarJoin;

use crate::payload::Layout;
use crate::storage::{Batch, Block, Factor, STRIDE, Table, Width};
use crate::word::{Boxes, Word};

/// Where the change to a node's relation goes.
pub(crate) enum Output<'a> {
    Factor(&'a mut Factor),
    /// It is gathered for the node above. Equal keys are combined, or fan-outs would multiply from
    /// level to level.
    Change(Table),
}

impl Output<'_> {
    fn combine(&mut self, rows: Batch<'_>, layout: &Layout, boxes: &Boxes) {
        match self {
            Self::Factor(factor) => factor.combine(rows, layout, boxes),
            Self::Change(table) => {
                table.absorb(rows, table.key_width(), layout, boxes, &mut [0; STRIDE]);
            }
        }
    }
}

/// Memory that is used again from stride to stride.
pub(crate) struct Buffers {
    spare: Vec<Vec<Word>>,
    keys: Vec<Word>,
    pairs: Vec<star::Pair>,
    output: Block,
}

impl Buffers {
    pub fn new(output: Width) -> Self {
        Self {
            spare: Vec::new(),
            keys: Vec::new(),
            pairs: Vec::new(),
            output: Block::new(output),
        }
    }
}

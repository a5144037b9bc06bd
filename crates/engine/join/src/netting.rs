//! Adds up signed rows apart from any join, to find the few that do not cancel.
//!
//! A cell whose signed rows may be wrong can be put right by inserting the right ones and
//! retracting those that it holds. Nearly all of them are the same, and each would be joined twice.
//! So they are netted here first, at the cost of one hash lookup each.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::failed::{FailedRow, FailedRows};
use crate::page::Content;
use crate::storage::{Block, STRIDE, Table, Width};
use crate::weight::{add_each, subtract_each};
use crate::word::Dictionary;
use crate::{Inputs, Page, Program};

/// The sum of some inputs of a view's signed aliases.
pub struct Netting {
    program: Arc<Program>,
    dictionary: Dictionary,
    aliases: BTreeMap<usize, (Table, FailedRows)>,
}

impl Netting {
    /// The sum of no inputs.
    pub fn new(program: Arc<Program>) -> Self {
        Self {
            program,
            dictionary: Dictionary::default(),
            aliases: BTreeMap::new(),
        }
    }

    /// Adds inputs of a signed alias. Those of any other alias are ignored.
    pub fn add(&mut self, inputs: &Inputs) {
        self.take(inputs, 1);
    }

    /// The same with every weight negated.
    pub fn subtract(&mut self, inputs: &Inputs) {
        self.take(inputs, -1);
    }

    fn take(&mut self, inputs: &Inputs, sign: i64) {
        let relation = &inputs.relation;
        if !relation.layout.is_signed {
            return;
        }
        let (shape, key) = (relation.delta_shape(), Width::of_words(relation.keys.len()));
        let new = || (Table::new(&shape), FailedRows::new(true));
        let (table, failed) = self.aliases.entry(inputs.alias).or_insert_with(new);
        for row in &inputs.failed {
            failed.add(&FailedRow {
                weight: row.weight * sign,
                ..row.clone()
            });
        }
        let (mut block, rows) = (Block::new(shape.width), inputs.columns.len());
        for first in (0..rows).step_by(STRIDE) {
            (inputs.columns).copy_to(first..rows.min(first + STRIDE), &mut block);
            for word in block.words_mut().flat_map(|row| &mut row[..key.words]) {
                if let Some(value) = inputs.boxes.get(*word) {
                    *word = self.dictionary.intern(value);
                }
            }
            let found = &mut [0; STRIDE];
            for (index, &number) in table.locate(block.batch(), found).iter().enumerate() {
                let (total, term) = (
                    table.rows.get_mut(number).after(key),
                    block.row(index).after(key),
                );
                let combine = if sign < 0 { subtract_each } else { add_each };
                combine(total.words, term.words, relation.layout.count_words());
                for (total, term) in total.sums.iter_mut().zip(term.sums) {
                    total.add(&term.weighted(sign));
                }
            }
        }
    }

    /// The memory that the sum takes.
    pub fn bytes(&self) -> usize {
        let tables = self.aliases.values().map(|(table, _)| table.bytes());
        tables.sum::<usize>() + self.dictionary.bytes()
    }

    /// The rows that have not cancelled, in batches.
    pub fn rest(self) -> impl Iterator<Item = Inputs> {
        let boxes = Arc::new(self.dictionary.into_boxes());
        self.aliases
            .into_iter()
            .flat_map(move |(alias, (mut table, failed))| {
                let mut relation = crate::plan::Relation::clone(&self.program.inputs[alias]);
                relation.place = Width::of_words(relation.keys.len());
                let relation = Arc::new(relation);
                let rows = table
                    .rows
                    .share()
                    .map(|(rows, _)| Content::Rows(rows, boxes.clone()));
                let contents =
                    Vec::from_iter(rows.chain([Content::Failed(failed.into_rows().into())]));
                // A page leaves out the rows whose weights are all zero.
                contents.into_iter().map(move |content| {
                    let page = Page {
                        relation: relation.clone(),
                        alias,
                        number: 0,
                        changed_at: 0,
                        content,
                    };
                    page.inputs()
                })
            })
    }
}

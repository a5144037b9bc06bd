//! Joins a change to one operand of a node with what the other operands hold now.
//!
//! Only one relation changes at a time, so each combination is counted once: when the last of its
//! parts arrives. Tuples move in strides and depth first, so memory does not grow with fan-out.
//!
//! A tuple's words are the node's slots, a row number for each source, and a row of the change.

mod meeting;

use skewproof_query::{Expr, SqlError, Value, View};

use crate::payload::{Product, add_to_sum, argument, failure_value, keep_least};
use crate::plan::{Choice, Expressions, Node, Program, Relation, Step};
use crate::storage::{Batch, Block, Chain, NO_ROW, RowMut, STRIDE, Table, Width};
use crate::word::{Boxes, Dictionary, NULL, Word};
pub(crate) use meeting::Meetings;

pub(crate) struct DeltaJoin<'a> {
    pub program: &'a Program,
    pub node: &'a Node,
    pub tables: &'a [Table],
    pub dictionary: &'a mut Dictionary,
    pub meetings: &'a mut Meetings,
    /// The relation that changed, and at most a stride of the change.
    pub relation: usize,
    pub change: Batch<'a>,
    pub buffers: &'a mut Buffers,
    /// Takes the change to the node's relation, a stride at a time.
    pub emit: &'a mut dyn FnMut(Batch<'_>, &Boxes),
}

/// Memory that is used again from stride to stride.
pub(crate) struct Buffers {
    spare: Vec<Vec<Word>>,
    keys: Vec<Word>,
    output: Block,
}

impl Buffers {
    pub fn new(output: Width) -> Self {
        Self {
            spare: Vec::new(),
            keys: Vec::new(),
            output: Block::new(output),
        }
    }
}

impl<'a> DeltaJoin<'a> {
    /// `rows` are where the change was stored in its source's table.
    pub fn run(&mut self, source: usize, rows: &[u32]) {
        let width = self.width();
        let mut tuples = self.buffers.spare.pop().unwrap_or_default();
        tuples.resize(rows.len() * width, 0);
        for (index, (tuple, &row)) in tuples.chunks_exact_mut(width).zip(rows).enumerate() {
            tuple[self.node.slots + source] = row.into();
            tuple[width - 1] = index as Word;
        }
        self.advance(source, &self.node.sources[source].entry, &mut tuples);
        self.buffers.spare.push(tuples);
    }

    fn width(&self) -> usize {
        self.node.slots + self.node.sources.len() + 1
    }

    fn table(&self, source: usize) -> &'a Table {
        &self.tables[self.node.sources[source].table]
    }

    /// Finishes, and so empties, tuples that have just been given a row of `taken`.
    fn advance(&mut self, taken: usize, step: &Step, tuples: &mut Vec<Word>) {
        let (rows, source) = (&self.table(taken).rows, &self.node.sources[taken]);
        let (width, at) = (self.width(), self.node.slots + taken);
        keep(tuples, width, |_, tuple| {
            let words = rows.words(tuple[at] as u32);
            for (&slot, &word) in source.slots.iter().zip(words) {
                tuple[slot] = word;
            }
            source.is_full(words)
        });
        for &other in &step.probes {
            let source = &self.node.sources[other];
            self.probe(other, tuples, |row| source.is_full(row));
        }
        match &self.node.stages[step.stage][..] {
            _ if tuples.is_empty() => {}
            [] => self.complete(tuples),
            _ => self.extend(step.stage, tuples),
        }
        tuples.clear();
    }

    /// Keeps the tuples for which a source has a row that passes the test.
    fn probe(&mut self, source: usize, tuples: &mut Vec<Word>, test: impl Fn(&[Word]) -> bool) {
        let (width, table) = (self.width(), self.table(source));
        gather(
            &mut self.buffers.keys,
            tuples.chunks_exact(width),
            &self.node.sources[source].slots,
        );
        let found = &mut [NO_ROW; STRIDE][..tuples.len() / width];
        table.find_all(&self.buffers.keys, found);
        keep(tuples, width, |index, tuple| {
            tuple[self.node.slots + source] = found[index].into();
            found[index] != NO_ROW && test(table.rows.words(found[index]))
        });
    }

    /// Gives each tuple, in turn, every matching row of the source in which it has the fewest.
    fn extend(&mut self, stage: usize, tuples: &[Word]) {
        let (choices, width) = (&self.node.stages[stage][..], self.width());
        let tuple = |index: usize| &tuples[index * width..][..width];
        let mut best = self.shortest_chains(choices, tuples);
        let mut met = Vec::new();
        if meeting::is_intersection(choices) {
            for (index, (_, chain)) in best.iter_mut().enumerate() {
                if !chain.list.is_empty() {
                    met.push((index, self.meet(stage, tuple(index))));
                    *chain = Chain::EMPTY;
                }
            }
        }
        let mut longer = self.buffers.spare.pop().unwrap_or_default();
        let mut cursors = Vec::with_capacity(best.len());
        for (number, choice) in choices.iter().enumerate() {
            let table = self.table(choice.source);
            let lookup = &table.lookups[choice.lookup];
            let mut pair = |index: usize, row: u32| {
                table.rows.prefetch(row);
                let start = longer.len();
                longer.extend_from_slice(tuple(index));
                longer[start + self.node.slots + choice.source] = Word::from(row);
                if longer.len() == STRIDE * width {
                    self.advance(choice.source, &choice.then, &mut longer);
                }
            };
            // These are rows of the first choice, which leaves none for the others.
            for (index, rows) in met.drain(..) {
                rows.into_iter().for_each(|row| pair(index, row));
            }
            for (index, (_, chain)) in best.iter().enumerate().filter(|(_, best)| best.0 == number)
            {
                chain.list.iter().for_each(|&row| pair(index, row));
                if chain.len as usize > chain.list.len() {
                    cursors.push((index, chain.first));
                }
            }
            // The chains are walked side by side, so that their cache misses overlap.
            while !cursors.is_empty() {
                cursors.retain_mut(|(index, row)| {
                    pair(*index, *row);
                    *row = lookup.next(*row);
                    *row != NO_ROW
                });
            }
            if !longer.is_empty() {
                self.advance(choice.source, &choice.then, &mut longer);
            }
        }
        self.buffers.spare.push(longer);
    }

    /// For each tuple, a choice and its chain. A chain of one row is good enough to stop looking.
    fn shortest_chains(&mut self, choices: &[Choice], tuples: &[Word]) -> Vec<(usize, Chain<'a>)> {
        let width = self.width();
        let mut best = vec![
            (
                0,
                Chain {
                    len: u32::MAX,
                    ..Chain::EMPTY
                }
            );
            tuples.len() / width
        ];
        let mut undecided: Vec<_> = (0..best.len()).collect();
        for (number, choice) in choices.iter().enumerate() {
            let asking = undecided
                .iter()
                .map(|index| &tuples[index * width..][..width]);
            gather(&mut self.buffers.keys, asking, &choice.known);
            let found = &mut [Chain::EMPTY; STRIDE][..undecided.len()];
            let table = self.table(choice.source);
            table.lookups[choice.lookup].chains(&self.buffers.keys, &table.rows, found);
            for (&index, &chain) in undecided.iter().zip(&*found) {
                if chain.len < best[index].1.len {
                    best[index] = (number, chain);
                }
            }
            undecided.retain(|&index| best[index].1.len > 1);
        }
        best
    }

    /// Emits the product of each tuple's rows under the key of the node's relation.
    fn complete(&mut self, tuples: &mut Vec<Word>) {
        let (node, width) = (self.node, self.width());
        let own = node
            .expressions
            .as_ref()
            .map(|own| (&own.layout, self.evaluate(own, tuples)));
        let layout = &self.program.relations[node.output].layout;
        let key = Width::of_words(node.output_slots.len());
        self.buffers.output.reset(tuples.len() / width);
        let (output, all) = (&mut self.buffers.output, || tuples.chunks_exact(width));
        for (column, &slot) in node.output_slots.iter().enumerate() {
            for (word, tuple) in output.column_mut(column).zip(all()) {
                *word = tuple[slot];
            }
        }
        let mut product = Product::new(output, key, layout);
        for (at, source) in (node.slots..).zip(&node.sources) {
            let stored = &self.tables[source.table].rows;
            for &number in &source.relations {
                let Relation {
                    layout,
                    place,
                    keys,
                    ..
                } = &*self.program.relations[number];
                if number == self.relation {
                    let (change, key) = (self.change, Width::of_words(keys.len()));
                    let rows = all().map(|tuple| change.row(tuple[width - 1] as usize));
                    product.multiply(layout, rows.map(|row| row.after(key)));
                } else {
                    let rows = all().map(|tuple| stored.get(tuple[at] as u32));
                    product.multiply(layout, rows.map(|row| row.after(*place)));
                }
            }
        }
        if let Some((layout, payloads)) = &own {
            product.multiply(layout, (0..all().len()).map(|index| payloads.row(index)));
        }
        (self.emit)(self.buffers.output.batch(), self.dictionary.boxes());
    }

    /// Drops the tuples that a condition rejects, fills in computed keys, and returns the payload
    /// that the expressions add to each tuple. A condition that fails rejects nothing, and a key
    /// that fails is NULL: the failure goes on in the payload.
    fn evaluate(&mut self, own: &Expressions, tuples: &mut Vec<Word>) -> Block {
        let (view, width) = (&*self.program.view, self.width());
        let mut payloads = Block::new(own.layout.width());
        payloads.reset(tuples.len() / width);
        let mut variables = vec![Value::Null; view.variables.len()];
        let mut arguments = vec![Value::Null; view.aggregates.len()];
        let mut kept = 0;
        keep(tuples, width, |_, tuple| {
            for &(variable, slot) in &own.reads {
                variables[variable] = self
                    .dictionary
                    .boxes()
                    .value(tuple[slot], self.program.types[variable]);
            }
            let mut failure = None;
            let mut eval = |expr: &Expr| {
                expr.eval(&variables)
                    .map_err(|error| keep_least(&mut failure, &error))
            };
            if own
                .conditions
                .iter()
                .any(|&index| eval(&view.conditions[index]).is_ok_and(|is| !is.is_true()))
            {
                return false;
            }
            for &(index, slot) in &own.keys {
                tuple[slot] = self
                    .dictionary
                    .intern(&eval(&view.keys[index]).unwrap_or_default());
            }
            evaluate_arguments(view, &own.aggregates, &mut arguments, |expr| {
                eval(expr).unwrap_or_default()
            });
            record(
                own,
                payloads.row_mut(kept),
                &arguments,
                failure.as_ref(),
                self.dictionary,
            );
            kept += 1;
            true
        });
        payloads
    }
}

fn evaluate_arguments(
    view: &View,
    aggregates: &[usize],
    values: &mut [Value],
    mut eval: impl FnMut(&Expr) -> Value,
) {
    for &index in aggregates {
        values[index] = argument(view, index).map(&mut eval).unwrap_or_default();
    }
}

/// Writes the payload of one combination.
fn record(
    own: &Expressions,
    payload: RowMut<'_>,
    arguments: &[Value],
    failure: Option<&SqlError>,
    dictionary: &mut Dictionary,
) {
    payload.words[0] = 1;
    for (word, &index) in payload.words[1..].iter_mut().zip(&own.layout.counters) {
        *word = Word::from(!arguments[index].is_null());
    }
    for (word, extreme) in payload.words[own.layout.extremes_at()..]
        .iter_mut()
        .zip(&own.layout.extremes)
    {
        *word = match extreme.aggregate {
            Some(index) => dictionary.intern(&arguments[index]),
            None => failure.map_or(NULL, |error| dictionary.intern(&failure_value(error))),
        };
    }
    for (sum, &index) in payload.sums.iter_mut().zip(&own.layout.sums) {
        add_to_sum(sum, &arguments[index]);
    }
}

/// Lays some slots of each tuple side by side.
#[inline]
fn gather<'a>(keys: &mut Vec<Word>, tuples: impl Iterator<Item = &'a [Word]>, slots: &[usize]) {
    keys.clear();
    for tuple in tuples {
        keys.extend(slots.iter().map(|&slot| tuple[slot]));
    }
}

/// `Vec::retain_mut` for tuples. The test also gets each one's position.
#[inline]
fn keep(tuples: &mut Vec<Word>, width: usize, mut test: impl FnMut(usize, &mut [Word]) -> bool) {
    let mut end = 0;
    for (index, start) in (0..tuples.len()).step_by(width).enumerate() {
        if test(index, &mut tuples[start..start + width]) {
            if start != end {
                tuples.copy_within(start..start + width, end);
            }
            end += width;
        }
    }
    tuples.truncate(end);
}

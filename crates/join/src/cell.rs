//! One cell's state. It only grows, and it joins whatever it is given.

use std::sync::Arc;

use skewproof_query::SqlError;

use crate::decode::{BLOCK_ROWS, Decoder};
use crate::delta::{Buffers, DeltaJoin, Meetings, Output, StarJoin};
use crate::payload::keep_least;
use crate::plan::{Home, Relation};
use crate::storage::{Batch, Block, Factor, STRIDE, Table, UNSEALED};
use crate::word::{Boxes, Dictionary, NULL};
use crate::{Inputs, Malformed, Page, Program, Reading};

/// The join of all the [`Inputs`] inserted, readable at recent and pinned versions.
pub struct Cell {
    pub(crate) program: Arc<Program>,
    pub(crate) dictionary: Dictionary,
    tables: Vec<Table>,
    /// One for each node.
    meetings: Vec<Meetings>,
    pub(crate) factors: Vec<Factor>,
    /// For each alias, the least failure of its filter or bindings, and the version that brought it.
    failures: Vec<(Option<SqlError>, u64)>,
    /// The least of those, at each version that changed it.
    pub(crate) spoiled: Vec<(u64, SqlError)>,
}

impl Cell {
    /// A cell with no inputs and no version.
    pub fn new(program: Arc<Program>) -> Self {
        Self {
            dictionary: Dictionary::default(),
            tables: program.tables.iter().map(Table::new).collect(),
            meetings: program.nodes.iter().map(|_| Meetings::default()).collect(),
            factors: program
                .factors
                .iter()
                .map(|factor| Factor::new(&factor.shape))
                .collect(),
            failures: vec![(None, 0); program.view.aliases.len()],
            spoiled: Vec::new(),
            program,
        }
    }

    /// The program that it runs.
    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Adds inputs of the cell's view. Neither their order nor their batching changes the result.
    pub fn insert(&mut self, inputs: &Inputs) {
        self.fail(inputs.alias, inputs.failure.as_ref());
        let table = table_of(
            &self.program,
            &mut self.tables,
            &mut self.factors,
            inputs.alias,
        );
        // Inputs that outnumber a table are mostly new to it: its index need grow only once.
        let rows = inputs.columns.len();
        if rows > table.rows.len() as usize {
            table.reserve(inputs.len());
        }
        let mut block = Block::new(inputs.relation.delta_shape().width);
        for first in (0..rows).step_by(BLOCK_ROWS) {
            (inputs.columns).copy_to(first..rows.min(first + BLOCK_ROWS), &mut block);
            self.insert_batch(inputs.alias, block.batch(), &inputs.boxes);
        }
    }

    /// Adds what several calls to [`Inputs::encode`] wrote for an alias, and returns how many rows
    /// that was. It is faster than decoding and inserting them, but an error leaves the cell with
    /// only some of them.
    pub fn insert_encoded(
        &mut self,
        alias: usize,
        parts: &[impl AsRef<[u8]>],
    ) -> Result<usize, Malformed> {
        let program = Arc::clone(&self.program);
        let mut decoder = Decoder::new(&program, alias, parts)?;
        let mut rows = 0;
        while decoder.advance()? {
            rows += decoder.block.batch().len();
            self.insert_batch(alias, decoder.block.batch(), &decoder.boxes);
        }
        self.fail(alias, decoder.failure.as_ref());
        Ok(rows + usize::from(decoder.failure.is_some()))
    }

    fn fail(&mut self, alias: usize, error: Option<&SqlError>) {
        let (least, changed_at) = &mut self.failures[alias];
        if error.is_some_and(|error| keep_least(least, error)) {
            *changed_at = UNSEALED;
        }
    }

    fn insert_batch(&mut self, alias: usize, batch: Batch<'_>, boxes: &Boxes) {
        let adopted = (boxes.len() > 0).then(|| self.adopt(alias, batch, boxes));
        let batch = adopted.as_ref().map_or(batch, Block::batch);
        let mut above = self.apply(alias, std::iter::once(batch));
        while let Some((relation, change)) = above {
            above = self.apply(relation, change.rows.batches());
        }
    }

    /// Stores a change to a relation, and returns the change that it makes to the relation above,
    /// unless that is a factor and has it already.
    fn apply<'a>(
        &mut self,
        number: usize,
        change: impl Iterator<Item = Batch<'a>>,
    ) -> Option<(usize, Table)> {
        let Self {
            program,
            dictionary,
            tables,
            meetings,
            factors,
            ..
        } = self;
        let relation = &program.relations[number];
        let strides = change.flat_map(|batch| batch.chunks(STRIDE));
        let (node, meetings, source) = match relation.home {
            Home::Operand { node, source } => (&program.nodes[node], &mut meetings[node], source),
            Home::Factor(factor) => {
                strides.for_each(|rows| {
                    factors[factor].combine(rows, &relation.layout, dictionary.boxes())
                });
                return None;
            }
        };
        let shape = program.relations[node.output].delta_shape();
        let mut output = match program.relations[node.output].home {
            Home::Factor(factor) => Output::Factor(&mut factors[factor]),
            Home::Operand { .. } => Output::Change(Table::new(&shape)),
        };
        let (buffers, found) = (&mut Buffers::new(shape.width), &mut [0; STRIDE]);
        for change in strides {
            let (table, boxes) = (&mut tables[node.sources[source].table], dictionary.boxes());
            let rows = table.absorb(change, relation.place, &relation.layout, boxes, found);
            match &node.star {
                Some(star) => StarJoin {
                    program,
                    node,
                    star,
                    tables,
                    boxes,
                    relation: number,
                    change,
                    buffers,
                    output: &mut output,
                }
                .run(source, rows),
                None => DeltaJoin {
                    program,
                    node,
                    tables,
                    dictionary,
                    meetings,
                    relation: number,
                    change,
                    buffers,
                    output: &mut output,
                }
                .run(source, rows),
            }
        }
        tables[node.sources[source].table].update_lookups();
        match output {
            Output::Change(above) if above.rows.len() > 0 => Some((node.output, above)),
            _ => None,
        }
    }

    /// Rewrites rows to use this cell's words for boxed values. A boxed MIN or MAX that changes
    /// nothing is left out, or the dictionary would grow with records instead of with keys.
    fn adopt(&mut self, alias: usize, batch: Batch<'_>, boxes: &Boxes) -> Block {
        let relation = &self.program.relations[alias];
        let table = table_of(&self.program, &mut self.tables, &mut self.factors, alias);
        let mut adopted = Block::new(batch.width);
        for index in 0..batch.len() {
            adopted.push(batch.row(index));
            let (key, payload) = adopted
                .row_mut(index)
                .words
                .split_at_mut(relation.keys.len());
            for word in key.iter_mut() {
                if let Some(value) = boxes.get(*word) {
                    *word = self.dictionary.intern(value);
                }
            }
            let Relation { layout, place, .. } = &**relation;
            for (at, extreme) in (layout.extremes_at()..).zip(&layout.extremes) {
                if let Some(value) = boxes.get(payload[at]) {
                    let held = table
                        .find(key)
                        .map_or(NULL, |row| table.rows.words(row)[place.words + at]);
                    let wins = held == NULL
                        || value.cmp(&self.dictionary.boxes().value(held, extreme.ty))
                            == extreme.wins;
                    payload[at] = if wins {
                        self.dictionary.intern(value)
                    } else {
                        NULL
                    };
                }
            }
        }
        adopted
    }

    /// Names everything inserted so far `version`. Versions must not fall, and may skip.
    pub fn seal(&mut self, version: u64) {
        self.tables
            .iter_mut()
            .for_each(|table| table.rows.seal(version));
        self.factors
            .iter_mut()
            .for_each(|factor| factor.seal(version));
        for (_, changed_at) in &mut self.failures {
            *changed_at = version.min(*changed_at);
        }
        if let Some(least) = self
            .failures
            .iter()
            .filter_map(|(error, _)| error.as_ref())
            .min()
            && self.spoiled.last().is_none_or(|(_, known)| known != least)
        {
            self.spoiled.push((version, least.clone()));
        }
    }

    /// Forgets the versions before `from`, except those pinned. A pin costs at most a copy of the
    /// rows that readers see, however long it lasts.
    pub fn retain(&mut self, from: u64, pinned: &[u64]) {
        self.factors
            .iter_mut()
            .for_each(|factor| factor.retain(from, pinned));
    }

    /// The stored inputs as they are now, whatever is inserted later. It copies no rows.
    pub fn snapshot(&mut self) -> Vec<Page> {
        let boxes = Arc::new(self.dictionary.boxes().clone());
        let mut pages = Vec::new();
        for (alias, (failure, changed_at)) in self.failures.iter().enumerate() {
            let relation = &self.program.relations[alias];
            let table = table_of(&self.program, &mut self.tables, &mut self.factors, alias);
            if let Some(error) = failure {
                pages.push(Page::of_failure(relation, alias, error, *changed_at));
            }
            for (number, (rows, changed_at)) in (1..).zip(table.rows.share()) {
                pages.push(Page::of_rows(
                    relation, alias, number, changed_at, rows, &boxes,
                ));
            }
        }
        pages
    }

    /// How many rows a snapshot would hold, at most.
    pub fn stored_rows(&self) -> usize {
        let rows = |alias: usize| match self.program.relations[alias].home {
            Home::Factor(factor) => self.factors[factor].table.rows.len(),
            Home::Operand { node, source } => self.tables
                [self.program.nodes[node].sources[source].table]
                .rows
                .len(),
        };
        (0..self.failures.len())
            .map(|alias| rows(alias) as usize)
            .sum()
    }

    /// About how much memory it holds, with indexes, undo records and pins.
    pub fn state_bytes(&self) -> usize {
        let tables = self.tables.iter().map(Table::bytes);
        tables
            .chain(self.factors.iter().map(Factor::bytes))
            .chain(self.meetings.iter().map(Meetings::bytes))
            .sum::<usize>()
            + self.dictionary.bytes()
    }

    /// The cell as it was at `version`, if that very version was sealed and is retained.
    pub fn at(&self, version: u64) -> Option<Reading<'_>> {
        let mark = self.factors[0]
            .marks()
            .binary_search_by_key(&version, |mark| mark.version);
        Some(Reading {
            cell: self,
            mark: mark.ok()?,
        })
    }
}

/// The table that stores an alias's inputs.
fn table_of<'a>(
    program: &Program,
    tables: &'a mut [Table],
    factors: &'a mut [Factor],
    alias: usize,
) -> &'a mut Table {
    match program.relations[alias].home {
        Home::Factor(factor) => &mut factors[factor].table,
        Home::Operand { node, source } => &mut tables[program.nodes[node].sources[source].table],
    }
}

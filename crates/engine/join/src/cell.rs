//! One cell's state. The cell joins whatever it is given, because the plan ensures that no
//! combination meets in two cells. The parts of its tree that can lose rows are kept by `signed`.

use std::sync::Arc;

use crate::cold::{Cold, Lineage, Thawing};
use crate::decode::{BLOCK_ROWS, Decoder};
use crate::deletions::Deletions;
use crate::delta::{Buffers, DeltaJoin, IntersectionCache, LeastFailures, Output, StarJoin};
use crate::expiry::Panes;
use crate::failed::FailedStore;
use crate::heavy::{HeavyKeys, HeavyPolicy};
use crate::page::Content;
use crate::plan::{Home, Relation};
use crate::shed::Reseated;
use crate::signed::{Collector, Leaders, Upkeep};
use crate::storage::{Batch, Block, Factor, RowSet, STRIDE, Table};
use crate::word::{Boxes, Dictionary, NULL};
use crate::{Inputs, Malformed, Page, Program, Reading};

/// About what an entry of [`LeastFailures`] takes, with a short key.
const LEAST_FAILURE_BYTES: usize = 96;

/// The join of all the [`Inputs`] inserted, readable at recent and pinned versions.
pub struct Cell {
    pub(crate) program: Arc<Program>,
    pub(crate) dictionary: Dictionary,
    pub(crate) tables: Vec<Table>,
    /// One for each node.
    pub(crate) intersections: Vec<IntersectionCache>,
    pub(crate) factors: Vec<Factor>,
    pub(crate) heavy: HeavyKeys,
    pub(crate) failed: FailedStore,
    pub(crate) least_failures: LeastFailures,
    /// One for each relation.
    pub(crate) upkeep: Vec<Upkeep>,
    pub(crate) collector: Collector,
    /// For each alias that has a range.
    pub(crate) panes: Vec<Option<Panes>>,
    /// Every record that has left a range by this time is gone.
    pub(crate) now: i64,
    /// Empty unless the view is a table's.
    pub(crate) deletions: Deletions,
    /// Empty unless the view is ranked.
    pub(crate) leaders: Leaders,
    /// Present once the cell may freeze rows.
    pub(crate) cold: Option<Box<Cold>>,
    pub(crate) thawing: Box<Thawing>,
    pub(crate) reseated: Reseated,
    pub(crate) lineage: Lineage,
    /// Whether rows are stored without being joined, because their results were saved too.
    pub(crate) is_attaching: bool,
    /// The version of the last [`Self::take_writes`].
    pub(crate) writes_taken_at: Option<u64>,
}

impl Cell {
    /// A cell with no inputs and no version.
    pub fn new(program: Arc<Program>) -> Self {
        Self::with_policy(program, HeavyPolicy::default())
    }

    /// The same with another choice of heavy keys, which changes costs but no answer.
    pub fn with_policy(program: Arc<Program>, policy: HeavyPolicy) -> Self {
        Self {
            heavy: HeavyKeys::new(policy),
            dictionary: Dictionary::default(),
            tables: program.tables.iter().map(Table::new).collect(),
            intersections: program
                .nodes
                .iter()
                .map(|_| IntersectionCache::default())
                .collect(),
            factors: program
                .factors
                .iter()
                .map(|factor| Factor::new(&factor.shape))
                .collect(),
            failed: FailedStore::new(&program.view),
            least_failures: LeastFailures::new(),
            upkeep: (program
                .relations
                .iter()
                .map(|relation| Upkeep::new(relation)))
            .collect(),
            collector: Collector::default(),
            panes: (0..program.view.aliases.len())
                .map(|alias| Panes::new(&program, alias))
                .collect(),
            now: i64::MIN,
            deletions: Deletions::default(),
            leaders: Leaders::default(),
            cold: None,
            thawing: Box::default(),
            reseated: Reseated::default(),
            lineage: Lineage::default(),
            is_attaching: false,
            writes_taken_at: None,
            program,
        }
    }

    /// The program that it runs.
    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Adds inputs of the cell's view. Neither their order nor their batching changes the result.
    pub fn insert(&mut self, inputs: &Inputs) {
        self.failed.add(inputs.alias, &inputs.failed);
        let table = table_of(
            &self.program,
            &mut self.tables,
            &mut self.factors,
            inputs.alias,
        );
        // If there are more input rows than stored ones, most must be new, so grow the index once
        // for all of them.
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
        self.failed.add(alias, &decoder.failed);
        Ok(rows + decoder.failed.len())
    }

    fn insert_batch(&mut self, alias: usize, batch: Batch<'_>, boxes: &Boxes) {
        let adopted = (boxes.len() > 0).then(|| self.intern_boxed(alias, batch, boxes));
        let batch = adopted.as_ref().map_or(batch, Block::batch);
        self.thawing.is_inserting = true;
        if self.panes[alias].is_some() {
            self.insert_in_range(alias, batch);
        } else if self.program.view.table().is_some() {
            self.insert_in_table(batch);
        } else {
            self.apply_upwards(alias, std::iter::once(batch));
        }
        self.thawing.is_inserting = false;
        self.relieve(&RowSet::default());
    }

    /// Stores a change to a relation, and what follows from it in those above.
    pub(crate) fn apply_upwards<'a>(
        &mut self,
        number: usize,
        change: impl Iterator<Item = Batch<'a>>,
    ) {
        let mut above = self.apply(number, change);
        while let Some((relation, change)) = above {
            above = self.apply(relation, change.rows.batches());
        }
    }

    /// Stores a change to a relation, and returns the change that it makes to the relation above,
    /// unless that has it already.
    pub(crate) fn apply<'a>(
        &mut self,
        number: usize,
        change: impl Iterator<Item = Batch<'a>>,
    ) -> Option<(usize, Table)> {
        let strides = change.flat_map(|batch| batch.chunks(STRIDE));
        if self.program.feeds_shrinking(number) {
            strides.for_each(|rows| self.add_to(number, rows));
            self.propagate(number);
            return None;
        }
        let relation = &*Arc::clone(&self.program.relations[number]);
        let (node, source) = match relation.home {
            Home::Operand { node, source } => (node, source),
            Home::Factor(factor) => {
                for rows in strides {
                    self.thaw_keys_of(number, rows);
                    self.factors[factor].combine(rows, &relation.layout, self.dictionary.boxes());
                }
                return None;
            }
        };
        let program = &*Arc::clone(&self.program);
        let (at, node) = (node, &program.nodes[node]);
        let (table, shape) = (
            node.sources[source].table,
            program.relations[node.output].delta_shape(),
        );
        // A search cannot tell beforehand which rows it will add to, so as to thaw them.
        let is_direct = node.star.is_some() || self.frozen_table_of(node.output).is_none();
        let (buffers, found) = (&mut Buffers::new(shape.width), &mut [0; STRIDE]);
        let (mut above, mut owed) = (None, None);
        for change in strides {
            self.thaw_keys_of(number, change);
            let (Relation { place, layout, .. }, boxes) = (relation, self.dictionary.boxes());
            let rows = self.tables[table].absorb(change, *place, layout, boxes, found);
            if self.is_attaching {
                continue;
            }
            if self.cold.is_some() {
                self.thaw_or_owe(number, rows, &mut owed);
            }
            if let Some(owed) = &mut owed {
                owed.add((&self.tables[table], rows), change, None);
                self.heavy.lacks_facts = true;
            }
            let output = &mut match program.relations[node.output].home {
                Home::Factor(factor) if is_direct => Output::Factor(&mut self.factors[factor]),
                _ => Output::Change(above.get_or_insert_with(|| Table::new(&shape))),
            };
            match &node.star {
                Some(star) => StarJoin {
                    program,
                    node,
                    star,
                    tables: &mut self.tables,
                    heavy: &mut self.heavy,
                    boxes: self.dictionary.boxes(),
                    relation: number,
                    change,
                    buffers,
                    output,
                }
                .run(source, rows),
                None => DeltaJoin {
                    program,
                    node,
                    tables: &self.tables,
                    dictionary: &mut self.dictionary,
                    intersections: &mut self.intersections[at],
                    least_failures: &mut self.least_failures,
                    relation: number,
                    change,
                    buffers,
                    output,
                }
                .run(source, rows),
            }
        }
        self.tables[table].update_lookups();
        if let Some(owed) = owed {
            self.heavy.lacks_facts = false;
            self.settle(&[owed]);
        }
        Some((node.output, above.filter(|above| above.rows.len() > 0)?))
    }

    /// Rewrites rows to use this cell's words for boxed values. A boxed MIN or MAX that changes
    /// nothing is left out, or the dictionary would grow with records instead of with keys. In a
    /// range it is kept, since it may outlast the one that is held.
    fn intern_boxed(&mut self, alias: usize, batch: Batch<'_>, boxes: &Boxes) -> Block {
        let relation = &self.program.inputs[alias];
        let table = table_of(&self.program, &mut self.tables, &mut self.factors, alias);
        let mut adopted = Block::new(batch.width);
        let keys = (0..batch.len()).flat_map(|at| &batch.row(at).words[..relation.keys.len()]);
        let boxed = keys.filter_map(|word| boxes.get(*word));
        let mut interned = self.dictionary.intern_all(boxed).into_iter();
        for index in 0..batch.len() {
            adopted.push(batch.row(index));
            let (key, payload) = adopted
                .row_mut(index)
                .words
                .split_at_mut(relation.keys.len());
            let boxed = key.iter_mut().filter(|word| crate::word::is_boxed(**word));
            boxed.zip(&mut interned).for_each(|(word, own)| *word = own);
            let Relation { layout, place, .. } = &**relation;
            for word in &mut payload[layout.extremes_at()..][..layout.latest] {
                if let Some(value) = boxes.get(*word) {
                    *word = self.dictionary.intern(value);
                }
            }
            let extremes = (layout.extremes_at()..).zip(&layout.extremes);
            for (at, extreme) in extremes.skip(layout.latest) {
                if let Some(value) = boxes.get(payload[at]) {
                    let held = (!relation.has_slices)
                        .then(|| table.find(key))
                        .flatten()
                        .map_or(NULL, |row| table.rows.words(row)[place.words + at]);
                    let wins = held == NULL
                        || value.cmp(&self.dictionary.boxes().value(held, extreme.ty))
                            == extreme.wins;
                    payload[at] = if wins {
                        self.dictionary.intern_extreme(value)
                    } else {
                        NULL
                    };
                }
            }
        }
        adopted
    }

    /// Makes everything inserted so far readable as `version`. Versions must not decrease, but may
    /// skip numbers.
    pub fn seal(&mut self, version: u64) {
        let frozen = self
            .cold
            .as_mut()
            .map(|cold| std::mem::take(&mut cold.removed));
        let loses_rows = frozen.is_some() || self.program.view.rows_can_leave();
        let removed = loses_rows.then(|| self.remove_vacant_rows() + frozen.unwrap_or(0));
        self.collect_values(removed, &RowSet::default());
        let unprofitable = self.heavy.charge();
        self.settle_heavy_keys(unprofitable);
        self.heavy.seal(version);
        self.thaw_adopted();
        self.bound_changed_sides();
        self.tables
            .iter_mut()
            .for_each(|table| table.rows.seal(version));
        self.factors
            .iter_mut()
            .for_each(|factor| factor.seal(version));
        (self.panes.iter_mut().flatten()).for_each(|panes| panes.seal(version));
        self.failed.expire(self.now);
        self.failed.seal(version);
        self.seal_cold(version);
        self.reseated.seal(version);
    }

    /// Makes some heavy keys light, and any others that have too few fact rows. The join would take those
    /// for light, so this must follow each removal of rows.
    pub(crate) fn settle_heavy_keys(&mut self, mut due: Vec<(usize, u32)>) {
        let (program, tables, factors) = (&self.program, &mut self.tables, &mut self.factors);
        let mut fan_out =
            |(relation, row)| table_of(program, tables, factors, relation).chain(row).len;
        let least = self.heavy.policy.min_fan_out.max(1);
        due.extend(self.heavy.keys().filter(|key| fan_out(*key) < least));
        due.sort_unstable();
        due.dedup();
        for key @ (relation, row) in due {
            if self.program.feeds_shrinking(relation) {
                // An edit that changes nothing brings the key to the join, which finds its terms.
                self.heavy.is_settling = true;
                self.target(relation).0.edit(&[row], |_, _| {});
                self.propagate(relation);
                self.heavy.is_settling = false;
            } else {
                (self.heavy.demote(key)).fold(&mut self.factors[0], self.dictionary.boxes());
            }
        }
    }

    /// Forgets the versions before `from`, except those pinned. A pin costs at most a copy of the
    /// rows that readers see, however long it lasts.
    pub fn retain(&mut self, from: u64, pinned: &[u64]) {
        self.factors
            .iter_mut()
            .for_each(|factor| factor.retain(from, pinned));
        self.heavy.retain(from, pinned);
        self.failed.retain(from, pinned);
        let oldest = self.factors[0].marks().first();
        self.reseated.retain(oldest.map_or(0, |it| it.version));
        if let Some(cold) = &mut self.cold {
            cold.retain(self.factors[0].marks());
        }
        self.retain_predecessor(from, pinned);
    }

    /// The stored inputs as they are now, whatever is inserted later. It copies no rows.
    pub fn snapshot(&mut self) -> Vec<Page> {
        let boxes = Arc::new(self.dictionary.boxes().clone());
        let mut pages = Vec::new();
        for alias in 0..self.program.view.aliases.len() {
            let frozen = self.frozen_pages(alias);
            let relation = &self.program.inputs[alias];
            let table = table_of(&self.program, &mut self.tables, &mut self.factors, alias);
            let mut add = |number, changed_at, content| {
                pages.push(Page {
                    relation: Arc::clone(relation),
                    alias,
                    number,
                    changed_at: self.lineage.took_over_at.max(changed_at),
                    content,
                })
            };
            for (number, changed_at, content) in frozen {
                add(number, changed_at, content);
            }
            for (number, (rows, changed_at)) in (0..).zip(self.failed.pages(alias)) {
                add(u32::MAX - number, changed_at, Content::Failed(rows.into()));
            }
            if let Some(panes) = &mut self.panes[alias] {
                for (position, changed_at, page) in panes.pages(&mut table.rows, self.now) {
                    let content = Content::Panes(page, Arc::clone(&boxes));
                    add(position + 1, changed_at, content);
                }
                continue;
            }
            for (number, (rows, changed_at)) in (1..).zip(table.rows.share()) {
                add(number, changed_at, Content::Rows(rows, Arc::clone(&boxes)));
            }
        }
        pages
    }

    /// About how many rows a snapshot would hold.
    pub fn stored_rows(&self) -> usize {
        let rows = |(alias, panes): (usize, &Option<Panes>)| match panes {
            Some(panes) => panes.len(),
            None => self.table(alias).used_rows(),
        };
        let tiers =
            (0..self.panes.len()).filter_map(|it| self.frozen_tier(self.frozen_table_of(it)?));
        let frozen: usize = tiers.map(|tier| tier.live_rows()).sum();
        frozen + self.panes.iter().enumerate().map(rows).sum::<usize>()
    }

    /// The table that stores a relation.
    pub(crate) fn table(&self, relation: usize) -> &Table {
        match self.program.relations[relation].home {
            Home::Factor(factor) => &self.factors[factor].table,
            Home::Operand { node, source } => {
                &self.tables[self.program.nodes[node].sources[source].table]
            }
        }
    }

    /// About how much memory it holds, with indexes, undo records and pins.
    pub fn state_bytes(&self) -> usize {
        self.bytes_beside_segments() + self.cold.as_ref().map_or(0, |cold| cold.sizes().2)
    }

    pub(crate) fn bytes_beside_segments(&self) -> usize {
        let tables = self.tables.iter().map(Table::bytes);
        tables
            .chain(self.factors.iter().map(Factor::bytes))
            .chain(self.intersections.iter().map(IntersectionCache::bytes))
            .chain(self.upkeep.iter().map(Upkeep::bytes))
            .chain(self.panes.iter().flatten().map(Panes::bytes))
            .sum::<usize>()
            + self.dictionary.bytes()
            + self.heavy.bytes()
            + self.deletions.bytes()
            + self.leaders.bytes()
            + self.failed.bytes()
            + self.predecessor_size().map_or(0, |(_, bytes)| bytes)
            + self.least_failures.len() * LEAST_FAILURE_BYTES
    }

    /// The part of [`Self::state_bytes`] that grows with the recent versions that it keeps readable.
    pub fn undo_bytes(&self) -> usize {
        let frozen = self.cold.iter().map(|cold| cold.undo_bytes());
        self.factors
            .iter()
            .map(Factor::undo_bytes)
            .chain(frozen)
            .sum()
    }

    /// The part of [`Self::state_bytes`] that letting go of a pinned version would free. A version may
    /// come several times.
    pub fn pins(&self) -> impl Iterator<Item = (u64, usize)> {
        (self.factors.iter().flat_map(Factor::pins)).chain(self.predecessor_size())
    }

    /// The cell as it was at `version`, if that very version was sealed and is retained.
    pub fn at(&self, version: u64) -> Option<Reading<'_>> {
        let mark = self.factors[0]
            .marks()
            .binary_search_by_key(&version, |mark| mark.version);
        match mark {
            Ok(mark) => Some(Reading { cell: self, mark }),
            Err(_) => self.lineage.predecessor.as_ref()?.at(version),
        }
    }
}

/// The table that stores an alias's inputs, or any other relation.
pub(crate) fn table_of<'a>(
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

//! Takes out of a cell the rows that a new plan puts elsewhere, and joins no other row again.
//!
//! A value has *moved* if its hot-key split differs between two plans of one shape. The cell *sheds* it:
//! it blanks every row that has the value, in every relation, and inserts again those of the inputs that
//! the new plan still gives it.
//!
//! # Why blanking is exact
//!
//! Only values of the view's group keys are shed. Such a variable is never summed away, so every relation
//! above an alias that binds it has it in its key. A row with a moved value therefore adds only to rows
//! that have that value too. And each term of such a row has a factor with the value. So the blanked
//! rows are exactly the inputs with a moved value and all that was made of them, and no maximum has to be
//! worked out again. The cell is as if it had never been given those inputs.
//!
//! Readers see an ordinary version, in which some entries vanish. They are also told which entries were
//! [blanked](Reading::reseated_ids), since one that stays may now be a part of a group that was whole.

mod moved;
mod survey;

use std::sync::Arc;

pub use moved::{MovedKeys, can_shed, cells_to_rebuild};
use skewproof_hypercube::{CellIndex, Plan, Routes};
use skewproof_query::View;

use self::survey::Survey;
use crate::delta::IntersectionCache;
use crate::expiry::{PanePage, Ranges, head_of};
use crate::page::Content;
use crate::plan::{Home, Ledger};
use crate::storage::{Block, PAGE_ROWS, RowMut, STRIDE, UNSEALED};
use crate::word::Boxes;
use crate::{Cell, Inputs, Page, Program, Reading, join_graph, routed_by};

/// What one cell must give up when a new plan takes over.
pub struct Shedding {
    moved: MovedKeys,
    /// The new plan's routes and number of cells, and this cell's index.
    routes: Routes,
    place: (usize, CellIndex),
    survey: Survey,
}

/// The root rows that were blanked in each version that a reader may have yet to reach.
#[derive(Default)]
pub(crate) struct Reseated {
    ids: Vec<(u64, Vec<u32>)>,
    pub has_any_ever: bool,
}

impl Shedding {
    /// `None` if the cell at `index` has no moved value. It must not be one of the [`cells_to_rebuild`].
    pub fn new(view: &View, (old, new): (&Plan, &Plan), index: CellIndex) -> Option<Self> {
        Some(Self {
            moved: MovedKeys::new(view, (old, new), index)?,
            routes: Routes::new(&join_graph(view), new),
            place: (new.cells(), index),
            survey: Survey::default(),
        })
    }

    /// How many stored rows with moved values have been [found](Cell::survey) so far.
    pub fn rows_found(&self) -> usize {
        self.survey.inputs_found
    }

    /// About how many frozen rows would thaw, and how many others would be read with them.
    pub fn frozen_rows(&self) -> (usize, usize) {
        self.survey.frozen.unwrap_or_default()
    }

    /// Those of some inputs that stay, encoded.
    fn staying(&self, view: &View, inputs: &Inputs) -> Option<Vec<u8>> {
        let (alias, (cells, index)) = (inputs.alias(), self.place);
        let prints = routed_by(view, alias).map(|it| inputs.fingerprints(it, &view.seed));
        let (mut rows, mut bytes) = (vec![Vec::new(); cells], Vec::new());
        (self.routes).route(alias, inputs.len(), &Vec::from_iter(prints), &mut rows);
        rows[index].first()?;
        inputs.encode(&rows[index], &mut bytes);
        Some(bytes)
    }
}

impl Program {
    /// For each table, the relations that share its rows.
    fn relations_by_table(&self) -> Vec<Vec<usize>> {
        let sources = self.nodes.iter().flat_map(|node| &node.sources);
        let factors = self.factors.iter().map(|factor| vec![factor.relation]);
        Vec::from_iter(sources.map(|it| it.relations.clone()).chain(factors))
    }
}

impl Cell {
    /// Gives up the rows that the new plan puts in other cells. Earlier versions stay readable.
    pub fn shed(&mut self, shedding: &Shedding) {
        let program = Arc::clone(&self.program);
        self.thaw_moved(&shedding.moved);
        let tables = program.relations_by_table();
        let found = (0..tables.len()).map(|at| self.moved_rows(shedding, at, tables[at][0]));
        let found = Vec::from_iter(tables.iter().zip(found));
        let rows_of = |relation| {
            let mut all = found.iter();
            all.find_map(|(relations, rows)| relations.contains(&relation).then_some(&rows[..]))
        };
        let roots = rows_of(program.factors[0].relation).unwrap_or_default();
        let is_moved = |(relation, row)| rows_of(relation).is_some_and(|it| it.contains(&row));
        self.settle_heavy_keys(self.heavy.concerned_by(roots, is_moved));
        let (boxes, mut staying) = (Arc::new(self.dictionary.boxes().clone()), Vec::new());
        for alias in 0..program.inputs.len() {
            for rows in rows_of(alias).unwrap_or_default().chunks(PAGE_ROWS) {
                skewproof_slice::spend(rows.len());
                let inputs = self.take_inputs(alias, rows, Arc::clone(&boxes));
                staying.extend((shedding.staying(&program.view, &inputs)).map(|it| (alias, it)));
            }
        }
        drop(boxes);
        for (relations, rows) in &found {
            (rows.chunks(STRIDE)).for_each(|rows| self.blank(relations, rows));
        }
        for (alias, bytes) in staying {
            (self.insert_encoded(alias, &[bytes])).expect("they have just been encoded");
        }
        self.reseated.ids.push((UNSEALED, roots.to_vec()));
        self.reseated.has_any_ever = true;
    }

    /// The inputs in at most a page of an alias's rows. Their panes are freed, so they must be blanked next.
    fn take_inputs(&mut self, alias: usize, rows: &[u32], boxes: Arc<Boxes>) -> Inputs {
        let (table, program) = (self.table(alias), Arc::clone(&self.program));
        let mut copies = Block::new(table.rows.width());
        (rows.iter()).for_each(|row| copies.push(table.rows.get(*row)));
        let content = match self.panes[alias].as_mut().zip(Ranges::of(&program, alias)) {
            None => Content::Rows(copies.into(), boxes),
            Some((panes, ranges)) => {
                let head = head_of(&program.relations[alias]);
                let heads = (0..rows.len()).map(|at| (rows[at], copies.row(at).words[head]));
                let taken = panes.take(heads);
                Content::Panes(PanePage::of(taken, copies, ranges, self.now), boxes)
            }
        };
        let page = Page {
            relation: Arc::clone(&program.inputs[alias]),
            alias,
            number: 0,
            changed_at: 0,
            content,
        };
        page.inputs()
    }

    /// Empties at most a stride of rows of the table that these relations share, and tells no join.
    fn blank(&mut self, relations: &[usize], rows: &[u32]) {
        skewproof_slice::spend(rows.len());
        let program = Arc::clone(&self.program);
        let (first, mut end) = (&program.relations[relations[0]], 0);
        let keys = first.keys.len();
        for (&number, relation) in relations.iter().map(|it| (it, &program.relations[*it])) {
            let own_end = (relation.place + relation.stored_width()).words;
            end = end.max(own_end);
            for &row in rows.iter().filter(|_| relation.ledger == Ledger::Terms) {
                let terms = self.table(number).rows.words(row)[own_end - 1];
                self.upkeep[number].totals.release(terms);
                (self.upkeep[number].totals).forget_overflows(row, &relation.layout);
            }
            for &row in rows.iter().filter(|_| relation.layout.can_fail()) {
                let key = self.table(number).rows.words(row)[..keys].to_vec();
                self.least_failures.remove(&(number, key));
            }
        }
        let clear = |_, payloads: RowMut<'_>| {
            payloads.words[..end - keys].fill(0);
            payloads.sums.fill_with(Default::default);
        };
        let removes_rows = self.cold.is_some() || program.view.rows_can_leave();
        match first.home {
            Home::Factor(factor) => {
                if removes_rows {
                    self.factors[factor].table.make_removable(false);
                }
                self.factors[factor].edit(rows, &first.layout, clear);
            }
            Home::Operand { node, source } => {
                let table = &mut self.tables[program.nodes[node].sources[source].table];
                let star = (program.nodes[node].star.as_ref()).filter(|it| it.fact == source);
                for (&row, key) in rows.iter().zip(std::iter::repeat(table.key_width())) {
                    clear(0, table.rows.get_mut(row).after(key));
                    star.inspect(|it| it.output.clear(table.rows.get_mut(row).words));
                }
                if table.is_removable() {
                    table.queue_vacancies(rows.iter().copied(), 0);
                }
                self.intersections[node] = IntersectionCache::default();
            }
        }
    }
}

impl Reseated {
    pub fn seal(&mut self, version: u64) {
        (self.ids.iter_mut()).for_each(|(at, _)| *at = version.min(*at));
    }

    pub fn retain(&mut self, oldest_readable: u64) {
        self.ids.retain(|(at, _)| *at > oldest_readable);
    }
}

impl<'a> Reading<'a> {
    /// The ids whose groups a change of plan since `old` may have given other cells. All have changed.
    pub fn reseated_ids(&self, old: Self) -> impl Iterator<Item = u32> + Clone + use<'a> {
        let (all, since) = (&self.cell.reseated.ids, old.version() + 1..=self.version());
        let since = all.iter().filter(move |(at, _)| since.contains(at));
        since.flat_map(|(_, ids)| ids).copied()
    }
}

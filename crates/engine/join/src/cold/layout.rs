//! Which of a program's tables can freeze, and how their segments are sorted and listed.
//!
//! Here a cell's tables are numbered as its operands' tables are, and the factors' come after those.

use std::sync::Arc;

use skewproof_hash::{Mixer, Seed};
use skewproof_query::Value;

use crate::Program;
use crate::plan::{Home, Node, Relation};
use crate::storage::Width;
use crate::word::{Boxes, Word};

/// What a table is to the tree.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Root,
    Side { side: usize },
    Fact { node: usize },
    Dimension { node: usize },
    Searched { node: usize },
}

pub(crate) struct Layout {
    pub(super) role: Role,
    pub keys: usize,
    /// The part of a row that is frozen, which is all but its links, chain or stamp.
    pub width: Width,
    /// The relations that share its rows, with their numbers.
    pub(super) relations: Vec<(usize, Arc<Relation>)>,
    /// The words that are values, and those of them that are doubles.
    pub(super) value_columns: Vec<usize>,
    pub(super) float_columns: Vec<usize>,
    /// A segment has a copy of its rows in each of these orders of the key columns. Every set of
    /// columns by which rows are sought starts one of them.
    pub(super) orders: Vec<Vec<usize>>,
    /// The sets of columns that have listings, shortest first: each by which rows are sought, and each single one.
    pub(super) listed: Vec<Vec<usize>>,
    /// Those of them by which rows are sought.
    pub(super) paths: Vec<Vec<usize>>,
    /// The stars whose fact rows link to its rows as their output.
    pub(super) producers: Vec<usize>,
    seed: Seed,
    mixer: Mixer,
}

/// The number of the table that stores a relation.
pub(crate) fn table_number(program: &Program, relation: usize) -> usize {
    match program.relations[relation].home {
        Home::Factor(factor) => program.tables.len() + factor,
        Home::Operand { node, source } => program.nodes[node].sources[source].table,
    }
}

pub(super) fn can_freeze(program: &Program, table: usize) -> bool {
    let first = (0..program.relations.len()).find(|it| table_number(program, *it) == table);
    let first = first.map(|number| &program.relations[number]);
    first.is_some_and(|it| !it.keys.is_empty() && role_and_paths(program, it.home).is_some())
}

/// Whether a node's fact rows keep links to the rows of its relation.
pub(super) fn links_to_output(program: &Program, node: &Node) -> bool {
    let output = &program.relations[node.output];
    node.star.is_some() && (output.can_shrink || matches!(output.home, Home::Factor(_)))
}

/// A source's columns whose variables every source of the node has. Rows that join agree on them.
pub(super) fn shared_columns(node: &Node, source: usize) -> Vec<usize> {
    let slots = &node.sources[source].slots;
    let is_shared = |at: &usize| node.sources.iter().all(|it| it.slots.contains(&slots[*at]));
    (0..slots.len()).filter(is_shared).collect()
}

impl Layout {
    /// `None` if the table's rows always stay hot.
    pub fn new(program: &Program, table: usize) -> Option<Self> {
        let is_here = |relation| table_number(program, relation) == table;
        let all = program.relations.iter().cloned().enumerate();
        let relations = Vec::from_iter(all.filter(|(number, _)| is_here(*number)));
        let first = &relations.first()?.1;
        let keys = Some(first.keys.len()).filter(|keys| *keys > 0)?;
        let (role, mut paths) = role_and_paths(program, first.home)?;
        paths.push((0..keys).collect());
        paths.iter_mut().for_each(|path| path.sort_unstable());
        paths.sort_by_key(|path| (path.len(), std::cmp::Reverse(path.clone())));
        paths.dedup();
        paths.retain(|path| !path.is_empty());

        let mut values = Vec::from_iter(first.types.iter().copied().enumerate());
        let mut width = Width::default();
        for (_, relation) in &relations {
            let types = relation.layout.extremes.iter().map(|extreme| extreme.ty);
            values.extend((relation.place.words + relation.layout.extremes_at()..).zip(types));
            let end = relation.place + relation.stored_width();
            width = if end.words > width.words { end } else { width };
        }
        let singles = (0..keys).map(|at| vec![at]);
        let listed = singles.chain(paths.iter().filter(|it| it.len() > 1).cloned());
        let is_producer = |node: &Node| is_here(node.output) && links_to_output(program, node);
        let floats = values.iter().filter(|(_, ty)| ty.is_float());
        Some(Self {
            role,
            keys,
            width,
            value_columns: values.iter().map(|(at, _)| *at).collect(),
            float_columns: floats.map(|(at, _)| *at).collect(),
            orders: orders(&paths, keys),
            listed: listed.collect(),
            paths,
            producers: (0..program.nodes.len())
                .filter(|&node| is_producer(&program.nodes[node]))
                .collect(),
            seed: program.view.seed,
            mixer: program.view.seed.mixer(),
            relations,
        })
    }

    /// The order that starts with these columns, if there is one.
    pub fn order_for(&self, columns: &[usize]) -> Option<usize> {
        let starts =
            |order: &Vec<usize>| order[..columns.len()].iter().all(|it| columns.contains(it));
        self.orders.iter().position(starts)
    }

    /// The most of these columns that start an order, in ascending order.
    pub fn longest_prefix(&self, known: &[usize]) -> Vec<usize> {
        let prefix = |order: &Vec<usize>| {
            Vec::from_iter(order.iter().copied().take_while(|it| known.contains(it)))
        };
        let longest = self.orders.iter().map(prefix).max_by_key(Vec::len);
        let mut columns = longest.unwrap_or_default();
        columns.sort_unstable();
        columns
    }

    /// A key's word as segments hold it. That of a boxed value is a hash, which other values may share.
    #[inline]
    pub fn ordinal(&self, word: Word, boxes: &Boxes) -> Word {
        let hash = |value: &Value| Word::from(value.fingerprint(&self.seed) as u32).max(1);
        boxes.get(word).map_or(word, hash)
    }

    #[inline]
    pub(super) fn hash(&self, ordinals: impl Iterator<Item = Word>) -> u32 {
        let step = |state, word| self.mixer.step(state, word);
        (self.seed.scramble(ordinals.fold(self.mixer.start(), step)) >> 32) as u32
    }

    /// After a row's own words, a record has one for each relation with a range, and then its due time.
    pub(super) fn due_column(&self) -> usize {
        self.width.words + self.relations.iter().filter(|it| it.1.has_slices).count()
    }
}

/// A table's role, and the sets of columns other than its key by which its rows are sought.
fn role_and_paths(program: &Program, home: Home) -> Option<(Role, Vec<Vec<usize>>)> {
    // A ranked view's leaders and reserve refer to the rows of its last node.
    let is_ranked = program.view.ranking().is_some();
    let (node, source) = match home {
        Home::Operand { node, source } => (node, source),
        Home::Factor(_) if is_ranked => return None,
        Home::Factor(0) => return Some((Role::Root, program.factors[0].shape.lookups.clone())),
        // It is for inputs that would otherwise stay for good.
        Home::Factor(side) => {
            let number = program.factors[side].relation;
            let stays = number < program.inputs.len() && !program.relations[number].can_shrink;
            return stays.then(|| (Role::Side { side }, Vec::new()));
        }
    };
    let joined = &program.nodes[node];
    match &joined.star {
        _ if is_ranked && node + 1 == program.nodes.len() => None,
        Some(star) if star.fact == source => {
            let paths = star.dimensions.iter().map(|it| it.columns.clone());
            Some((Role::Fact { node }, paths.collect()))
        }
        Some(_) => Some((Role::Dimension { node }, Vec::new())),
        None => {
            let shared = shared_columns(joined, source);
            (!shared.is_empty()).then(|| (Role::Searched { node }, vec![shared]))
        }
    }
}

/// Few orders of all the `keys` columns, such that each of `paths` starts one. Shorter paths come first.
fn orders(paths: &[Vec<usize>], keys: usize) -> Vec<Vec<usize>> {
    let extend = |order: &mut Vec<usize>, columns: &[usize]| {
        let new = Vec::from_iter(columns.iter().copied().filter(|it| !order.contains(it)));
        order.extend(new);
    };
    let mut orders: Vec<Vec<usize>> = Vec::new();
    for path in paths {
        match (orders.iter_mut()).find(|order| order.iter().all(|it| path.contains(it))) {
            Some(order) => extend(order, path),
            None => orders.push(path.clone()),
        }
    }
    let all = Vec::from_iter(0..keys);
    orders.iter_mut().for_each(|order| extend(order, &all));
    orders
}

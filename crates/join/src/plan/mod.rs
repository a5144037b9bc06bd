//! A view compiled for cells: relations, the nodes that join them, and the factors that are read.
//!
//! A *relation* maps the values of some variables to a payload. Each alias has one, and each node
//! makes one. A relation is either an operand of one node or a *factor*. The first factor, the
//! *spine*, is keyed by all of the view's keys; the others, the *sides*, by some of them. A group's
//! aggregates are the product of its row in each factor.
//!
//! The plan depends on the view alone, never on data, so every process makes the same one.

mod homes;
mod order;
mod star;
mod tree;

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_query::{Type, Variable, View};

pub(crate) use order::{Choice, Step};
pub(crate) use star::Star;

use crate::payload::Layout;
use crate::storage::{TableShape, Width};
use crate::word::Word;

type Variables = BTreeSet<Variable>;

/// A variable's position among some that are laid out in order.
fn slot(variables: &Variables, variable: Variable) -> usize {
    variables.range(..variable).count()
}

/// A compiled view. Routers project records with it, and cells keep their state by it.
pub struct Program {
    pub(crate) view: Arc<View>,
    /// The type of each variable of the view, then of one more for each computed key.
    pub(crate) types: Vec<Type>,
    /// One for each alias, then one for each node.
    pub(crate) relations: Vec<Arc<Relation>>,
    pub(crate) nodes: Vec<Node>,
    /// The tables of the nodes' operands.
    pub(crate) tables: Vec<TableShape>,
    /// The spine, then the sides.
    pub(crate) factors: Vec<FactorPlan>,
    /// For each of the view's keys, its column in the spine.
    pub(crate) key_columns: Vec<usize>,
}

impl Program {
    /// Compiles a view.
    pub fn new(view: Arc<View>) -> Arc<Self> {
        Arc::new(tree::compile(view))
    }

    /// The view that was compiled.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }
}

#[derive(Clone)]
pub(crate) struct Relation {
    /// Ascending.
    pub keys: Vec<Variable>,
    pub types: Vec<Type>,
    pub layout: Layout,
    pub home: Home,
    /// Where its payload starts in a stored row.
    pub place: Width,
}

impl Relation {
    /// The shape of a change to it: a key, then a payload.
    pub fn delta_shape(&self) -> TableShape {
        TableShape::simple(self.keys.len(), &self.layout)
    }

    /// Each word of a change that is a value and not a count, with its type.
    pub fn value_columns(&self) -> impl Iterator<Item = (usize, Type)> {
        let extremes = self.layout.extremes.iter().map(|extreme| extreme.ty);
        let first = self.keys.len() + self.layout.extremes_at();
        self.types
            .iter()
            .copied()
            .enumerate()
            .chain((first..).zip(extremes))
    }
}

/// Where a relation is stored.
#[derive(Clone, Copy)]
pub(crate) enum Home {
    Factor(usize),
    Operand { node: usize, source: usize },
}

/// One table of a node. Operands with the same key share its rows, so one probe finds them all.
pub(crate) struct Source {
    pub table: usize,
    pub relations: Vec<usize>,
    /// For each key column, its slot in the node's tuples.
    pub slots: Vec<usize>,
    /// How a change to it is joined.
    pub entry: Step,
    /// The first and last word of each relation's count in a row.
    pub counts: Vec<[usize; 2]>,
}

impl Source {
    /// Whether every relation that shares a row has something in it.
    #[inline]
    pub fn is_full(&self, row: &[Word]) -> bool {
        let counts = self.counts.iter();
        counts.fold(true, |all, &[low, high]| all & (row[low] | row[high] != 0))
    }
}

/// Joins some relations, evaluates the expressions that need them, and sums out variables.
///
/// It works on *tuples*, which have a slot for each of its variables.
pub(crate) struct Node {
    pub sources: Vec<Source>,
    pub star: Option<Star>,
    /// Unless it is a star, the ways to go on from each set of bound variables. With none,
    /// a tuple is complete.
    pub stages: Vec<Vec<Choice>>,
    pub slots: usize,
    pub expressions: Option<Expressions>,
    /// The relation that it makes, and the slots of that relation's key.
    pub output: usize,
    pub output_slots: Vec<usize>,
}

/// The expressions across aliases that a node evaluates on each complete tuple.
pub(crate) struct Expressions {
    /// The variables that they read, with their slots.
    pub reads: Vec<(Variable, usize)>,
    /// Indexes into the view's conditions.
    pub conditions: Vec<usize>,
    /// Indexes into the view's keys, with the slots that they fill.
    pub keys: Vec<(usize, usize)>,
    /// Indexes into the view's aggregates.
    pub aggregates: Vec<usize>,
    /// Of the payload that they add to the product.
    pub layout: Layout,
}

pub(crate) struct FactorPlan {
    pub relation: usize,
    pub shape: TableShape,
    /// For each of its key columns, the spine's column.
    pub columns: Vec<usize>,
    /// For a side, the spine's lookup on those columns.
    pub lookup: usize,
}

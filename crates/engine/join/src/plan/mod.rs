//! A view compiled for cells: relations, the nodes that join them, and the factors that are read.
//!
//! A *relation* maps the values of some variables to a *payload*, which holds a count and partial
//! aggregates. Each alias has a relation. A *node* joins some relations, its *operands*, and
//! produces one more. A relation that is no node's operand is a *factor*. The *root factor* is
//! keyed by all of the view's keys, and each *side factor* by only some of them. The view's
//! keys are its GROUP BY keys and the arguments of any DISTINCT aggregates. The payload for one
//! value of them is the product of its rows in all the factors.
//!
//! For example, take `machines(m)`, `jobs(j)`, `tasks(m, j, t)` and `usage(m, j, t)`, grouped by
//! `m` and `j`. One node joins `tasks` with `usage` and sums away `t`, which gives the root factor.
//! `machines` and `jobs` are side factors. `docs/changing/architecture.md` follows a row through this tree.
//!
//! # Why the tree computes the view
//!
//! Payloads form a semiring. Their sum stands for the union of two sets of combinations
//! (`payload`), and their product for all pairs from two sets (`product`). For each value of its
//! keys, the view is the sum, over all values of the other variables, of the product of the
//! aliases' payloads.
//!
//! Multiplication distributes over addition. So a variable can be summed away early, in a node that
//! joins every relation that has it and after which no expression needs it, without changing the
//! total. `tree` removes variables only in that way, and it evaluates each expression across
//! aliases in exactly one node. Each relation is used exactly once, as an operand or as a factor.
//! When only keys are left, nothing remains to be summed, and the product of the factors is the
//! view.
//!
//! A signed alias's relation has more variables than the alias binds: one for the argument of each
//! MIN and MAX, and one for its failure. It thus keeps every value that could come to be the least or
//! the greatest, and a node sums those variables away like any others.
//!
//! The tree depends on the view alone, never on data, so every process builds the same one.

mod homes;
mod inequality;
mod order;
mod star;
mod tree;

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_query::{Type, Variable, View};

pub(crate) use inequality::Compared;
pub(crate) use order::{Choice, JoinStep};
pub(crate) use star::Star;

use crate::expiry::StepFinder;
use crate::payload::PayloadLayout;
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
    /// The type of each variable of the view, then of the variables that the tree adds.
    pub(crate) types: Vec<Type>,
    /// One for each alias, then one for each node.
    pub(crate) relations: Vec<Arc<Relation>>,
    /// For each alias, the rows that routers send and snapshots hold. Those are rows of its relation,
    /// or for a signed alias, the weights that are stored beside them. They also have the variables
    /// of the alias's ranges, which the relation lacks.
    pub(crate) inputs: Vec<Arc<Relation>>,
    pub(crate) nodes: Vec<Node>,
    /// The tables of the nodes' operands.
    pub(crate) tables: Vec<TableShape>,
    /// The root factor, then the sides.
    pub(crate) factors: Vec<FactorPlan>,
    /// For each of the view's keys, its column in the root factor.
    pub(crate) key_columns: Vec<usize>,
    /// For those of the view's ranges and buckets of time that can have one.
    pub(crate) step_finders: Vec<StepFinder>,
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

    /// Whether a relation can shrink, or is an operand of one that can.
    pub(crate) fn feeds_shrinking(&self, relation: usize) -> bool {
        match self.relations[relation].home {
            Home::Factor(_) => self.relations[relation].can_shrink,
            Home::Operand { node, .. } => self.relations[self.nodes[node].output].can_shrink,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Relation {
    /// The variables of its key, in ascending order.
    pub keys: Vec<Variable>,
    pub types: Vec<Type>,
    pub layout: PayloadLayout,
    pub home: Home,
    /// Where its payload starts in a stored row.
    pub place: Width,
    /// Whether its payloads can lose what they hold. See [`crate::signed`].
    pub can_shrink: bool,
    pub ledger: Ledger,
    /// Whether it is an alias with a range. Its rows then end with the head of a list of panes.
    pub has_slices: bool,
}

/// What a relation stores after each payload, so that the payload can shrink.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ledger {
    None,
    /// The signed sum of a signed alias's input. The key ends with this many values, which are the
    /// payload's extremes.
    Weights {
        values: usize,
    },
    /// One word that stands for the terms of a node's sum, and is zero if there are none.
    Terms,
}

impl Relation {
    /// The size of its payload and all that it stores after that.
    pub fn stored_width(&self) -> Width {
        self.layout.width()
            + Width::of_words(self.has_slices.into())
            + match self.ledger {
                Ledger::None => Width::default(),
                Ledger::Weights { .. } => self.layout.weights().width(),
                Ledger::Terms => Width::of_words(1),
            }
    }

    /// Whether a stored payload has lost all its records or combinations, or has frozen.
    #[inline]
    pub fn is_empty(&self, payload: &[Word]) -> bool {
        match self.ledger {
            Ledger::Terms => payload[self.layout.width().words] == 0,
            _ => !self.layout.holds_any(payload),
        }
    }

    /// How many of its first key columns are variables of the view or computed keys.
    pub fn variables(&self) -> usize {
        match self.ledger {
            Ledger::Weights { values } => self.keys.len() - values,
            _ => self.keys.len(),
        }
    }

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
pub(crate) struct JoinSource {
    pub table: usize,
    pub relations: Vec<usize>,
    /// For each key column, its slot in the node's tuples.
    pub slots: Vec<usize>,
    /// How a change to it is joined.
    pub entry: JoinStep,
    /// The first and last word of each relation's count in a row.
    pub counts: Vec<[usize; 2]>,
    /// The words of each relation's failures in a row. Empty if no relation has any.
    pub failures: Vec<Vec<usize>>,
}

impl JoinSource {
    /// Whether every relation that shares a row has something in it.
    #[inline]
    pub fn is_full(&self, row: &[Word]) -> bool {
        let counts = self.counts.iter();
        let is_counted = counts.fold(true, |all, &[low, high]| all & (row[low] | row[high] != 0));
        if self.failures.is_empty() {
            return is_counted;
        }
        is_counted || self.is_full_with_failures(row)
    }

    #[inline(never)]
    fn is_full_with_failures(&self, row: &[Word]) -> bool {
        let mut relations = self.counts.iter().zip(&self.failures);
        relations.all(|(count, failures)| count.iter().chain(failures).any(|&at| row[at] != 0))
    }
}

/// Joins some relations, evaluates the expressions that need them, and sums out variables.
///
/// It works on *tuples*, which have a slot for each of its variables.
pub(crate) struct Node {
    pub sources: Vec<JoinSource>,
    pub star: Option<Star>,
    /// Unless the node is a star, the sources that can extend a tuple, for each set of variables
    /// that may be bound so far. A stage with no choices means that the tuple is complete.
    pub stages: Vec<Vec<Choice>>,
    pub slots: usize,
    pub expressions: Option<Expressions>,
    /// Present if those are just one inequality between its two sources.
    pub compared: Option<[Compared; 2]>,
    /// The relation that it makes, and the slots of that relation's key.
    pub output: usize,
    pub output_slots: Vec<usize>,
}

/// The expressions across aliases that a node evaluates on each complete tuple.
pub(crate) struct Expressions {
    /// The variables that they read, with their slots.
    pub reads: Vec<(Variable, usize)>,
    /// The variables that describe a tuple on which they fail, with their slots.
    pub named: Vec<(Variable, usize)>,
    /// Indexes into the view's conditions.
    pub conditions: Vec<usize>,
    /// Indexes into the view's keys, with the slots that they fill.
    pub keys: Vec<(usize, usize)>,
    /// Indexes into the view's aggregates.
    pub aggregates: Vec<usize>,
    /// The layout of the payload that they add to the product.
    pub layout: PayloadLayout,
}

pub(crate) struct FactorPlan {
    pub relation: usize,
    pub shape: TableShape,
    /// For each of its key columns, the root factor's column.
    pub columns: Vec<usize>,
    /// For a side factor, the root factor's lookup on those columns.
    pub lookup: usize,
}

//! Spares a join packing the rows that cannot be the first of their groups.
//!
//! "The highest bid of each auction" is the minimum of a packed row that has values of both sides. Most
//! combinations lose on their first field, to one that came just before.

use skewproof_hash::Map;
use skewproof_query::{Expr, Function, Operator, Value, View};

use crate::payload::argument;
use crate::word::Word;

/// The least packed row so far of each row of a node's output. Those rows must never lose a
/// combination, and none of their records may fail.
pub(super) struct Contest {
    /// The index of the minimum among the view's aggregates.
    pub aggregate: usize,
    /// Packs only the first field.
    head: Expr,
    leaders: Map<Vec<Word>, Value>,
    key: Vec<Word>,
}

impl Contest {
    /// `None` unless one of these `aggregates` is the minimum of a packed row.
    pub fn new(view: &View, aggregates: &[usize]) -> Option<Self> {
        aggregates.iter().find_map(|&aggregate| {
            let row @ Expr::Call(Operator::Pack, args, ty) = argument(view, aggregate)? else {
                return None;
            };
            let head = Expr::Call(Operator::Pack, args.get(..2)?.to_vec(), *ty);
            let is_least = view.aggregates[aggregate].function == Function::Min;
            (is_least && !row.can_fail() && !view.rows_can_leave()).then(|| Self {
                aggregate,
                head,
                leaders: Map::default(),
                key: Vec::new(),
            })
        })
    }

    /// A combination's packed `row`, or NULL if one with the same `key` has been less.
    pub fn enter(
        &mut self,
        key: impl Iterator<Item = Word>,
        row: &Expr,
        mut eval: impl FnMut(&Expr) -> Value,
    ) -> Value {
        self.key.clear();
        self.key.extend(key);
        let Some(leader) = self.leaders.get_mut(&self.key) else {
            let packed = eval(row);
            self.leaders.insert(self.key.clone(), packed.clone());
            return packed;
        };
        // A row starts with its head, and so is no less.
        if eval(&self.head) > *leader {
            return Value::Null;
        }
        let packed = eval(row);
        if packed >= *leader {
            return Value::Null;
        }
        leader.clone_from(&packed);
        packed
    }
}

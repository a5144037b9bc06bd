//! Window functions that depend on the order of a partition: `lag`, frames, ranks and `ASOF JOIN`.
//!
//! The GROUP BY keys of an *ordered view* are the partition's, and its one further key is the whole row,
//! [packed](crate::Operator::Pack) so that rows sort as their texts do. So its cells store each row once,
//! and a plan can spread a partition over any number of them. Whoever derives its changes keeps a
//! partition's rows in order, and computes again only those that can see a changed one.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::Expr;
use crate::plan::Window;

/// How an [ordered](crate::Shape::Ordered) view's packed rows become its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ordering {
    /// What the window reads of a row, over the group's keys followed by the packed row. None can fail.
    pub fields: Vec<Expr>,
    /// Rows that agree on this many first fields of their packed texts are peers.
    pub peer_fields: usize,
    /// It has no partition keys, and each of its expressions is a field or a constant.
    pub window: Window,
    /// One for each of the view's columns, over the fields followed by the window's calls.
    pub outputs: Vec<Expr>,
}

/// The only doubles in a window are the fractions of percentiles, which are never NaN.
impl Eq for Ordering {}

impl Hash for Ordering {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.fields, &self.outputs).hash(state);
    }
}

//! UNION ALL as the engine runs it: one alias that several streams feed.
//!
//! A *union* is a [`Stream`] that nobody writes to. Each of its [`Branch`]es filters one real stream,
//! and computes the union's columns from it. Whoever projects records for a view does that first, so
//! a union is stored nowhere and adds no hop. Cells cannot tell it from any other alias.
//!
//! Its branches are all logged or all derived. A checkpoint holds a logged alias's rows and a resync
//! replaces a derived alias's, and neither could tell the two kinds apart within one alias.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Alias, Expr, Stream, View};

/// How the records of one stream enter a union. Every expression is over that stream's columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Branch {
    /// It is never a union itself.
    pub stream: Arc<Stream>,
    /// Records for which it is not true are ignored.
    pub filter: Option<Expr>,
    /// One for each of the union's columns, and of that column's type.
    pub outputs: Vec<Expr>,
    /// The BIGINT column that says how many copies of a record enter, if not always one. Only a
    /// derived stream has one, and its values are positive.
    pub copies: Option<usize>,
    /// The outputs that are arrays of their columns' types. A record enters once for each item of the
    /// longest, and the shorter ones give NULL.
    #[serde(default)]
    pub unnested: Vec<usize>,
}

/// One way in which the records of a real stream reach an alias.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    /// An index into [`View::aliases`].
    pub alias: usize,
    /// It is never a union.
    pub stream: &'a Arc<Stream>,
    /// Present if the alias reads a union.
    pub branch: Option<&'a Branch>,
}

impl Branch {
    /// Its filter and its outputs.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        self.filter.iter().chain(&self.outputs)
    }
}

impl Stream {
    /// Whether its records are those of its [branches](Self::branches).
    pub fn is_union(&self) -> bool {
        !self.branches.is_empty()
    }
}

impl Alias {
    /// The expressions that decide whether and where a record is stored. If one fails, the record
    /// could belong to any group.
    pub fn deciding_expressions(&self) -> impl Iterator<Item = &Expr> {
        let in_branches = self.stream.branches.iter().flat_map(Branch::expressions);
        let bindings = self.bindings.iter().map(|(_, binding)| binding);
        in_branches.chain(&self.filter).chain(bindings)
    }
}

impl View {
    /// The inputs of one alias: its stream, or each branch of its union.
    pub fn inputs_of(&self, alias: usize) -> impl Iterator<Item = Input<'_>> {
        let stream = &self.aliases[alias].stream;
        let own = (!stream.is_union()).then_some((stream, None));
        let branches = stream.branches.iter().map(|it| (&it.stream, Some(it)));
        (own.into_iter().chain(branches)).map(move |(stream, branch)| Input {
            alias,
            stream,
            branch,
        })
    }

    /// The inputs of all its aliases, in order.
    pub fn inputs(&self) -> impl Iterator<Item = Input<'_>> {
        (0..self.aliases.len()).flat_map(|alias| self.inputs_of(alias))
    }

    /// The stream of each of its inputs.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.inputs().map(|input| input.stream)
    }
}

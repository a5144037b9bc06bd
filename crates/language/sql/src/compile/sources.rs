//! The streams of a join. Until variables are chosen, expressions are over one *wide row*, in which each
//! source's columns come after those of the sources before it. There may be gaps between them.

use std::sync::Arc;

use crate::{Column, Expr, Stream};

/// One use of a stream.
#[derive(Clone)]
pub(crate) struct Source {
    pub name: String,
    pub stream: Arc<Stream>,
    /// Where its columns start in the wide row.
    pub first_column: usize,
}

impl Source {
    /// An expression of this source alone, renumbered from the wide row to its stream's columns.
    pub fn localize(&self, expr: &Expr) -> Expr {
        expr.substitute(&mut |index, ty| Expr::Column(index - self.first_column, ty))
    }
}

/// Which sources an expression reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reads {
    Nothing,
    One(usize),
    Several,
}

#[derive(Clone, Default)]
pub(crate) struct Sources(pub Vec<Source>);

impl Sources {
    pub fn read_by(&self, expr: &Expr) -> Reads {
        let columns = expr.columns();
        match (columns.first(), columns.last()) {
            (Some(&first), Some(&last)) if self.owner(first) == self.owner(last) => {
                Reads::One(self.owner(first))
            }
            (Some(_), _) => Reads::Several,
            (None, _) => Reads::Nothing,
        }
    }

    /// The source and the column at an index of the wide row.
    pub fn column(&self, index: usize) -> (&Source, &Column) {
        let source = &self.0[self.owner(index)];
        (source, &source.stream.columns[index - source.first_column])
    }

    pub fn column_name(&self, index: usize) -> String {
        let (source, column) = self.column(index);
        format!("{}.{}", source.name, column.name)
    }

    /// `expr` over a wide row without gaps. Columns that are of no source stay as they are.
    pub fn without_gaps(&self, expr: &Expr) -> Expr {
        expr.substitute(&mut |index, ty| {
            if index >= crate::bind::NOW {
                return Expr::Column(index, ty);
            }
            let owner = self.owner(index);
            let before: usize = self.0[..owner]
                .iter()
                .map(|it| it.stream.columns.len())
                .sum();
            Expr::Column(before + index - self.0[owner].first_column, ty)
        })
    }

    fn owner(&self, column: usize) -> usize {
        self.0
            .partition_point(|source| source.first_column <= column)
            - 1
    }
}

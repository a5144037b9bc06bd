//! Edits a compiled view so that it follows a change to what it reads, without compiling it again.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Argument, Expr, Stream, View, position_or_push};

impl View {
    /// Lets `edit` change its copy of each stream that it reads.
    pub fn edit_streams(&mut self, mut edit: impl FnMut(&mut Stream)) {
        for alias in &mut self.aliases {
            let stream = Arc::make_mut(&mut alias.stream);
            for branch in &mut stream.branches {
                edit(Arc::make_mut(&mut branch.stream));
            }
            if !stream.is_union() {
                edit(stream);
            }
        }
    }

    /// This view as it must be now that `stream` keeps less than the view's copy of it says, if it does.
    pub fn under_retention_of(&self, stream: &Stream) -> Option<Self> {
        let retention = stream.retention_micros?;
        let keeps_more =
            |it: &Stream| it.id == stream.id && it.retention_micros.is_none_or(|it| it > retention);
        self.streams().find(|it| keeps_more(it))?;
        let mut view = self.clone();
        view.edit_streams(|it| {
            if keeps_more(it) {
                (it.retention_micros, it.past.marks) = (Some(retention), stream.past.marks);
            }
        });
        Some(view)
    }

    /// Replaces the index of each column that it reads from the stream or view with this id.
    pub fn renumber(&mut self, id: u64, mut moved: impl FnMut(usize) -> usize) {
        let mut exprs = Vec::new();
        for aggregate in &mut self.aggregates {
            if let Argument::Local { alias, expr } = &mut aggregate.argument
                && self.aliases[*alias].stream.id == id
            {
                exprs.push(expr);
            }
        }
        for alias in &mut self.aliases {
            if alias.stream.id == id {
                exprs.extend(&mut alias.filter);
                exprs.extend(alias.bindings.iter_mut().map(|(_, expr)| expr));
            }
            let branches = Arc::make_mut(&mut alias.stream).branches.iter_mut();
            for branch in branches.filter(|it| it.stream.id == id) {
                branch.copies = branch.copies.map(&mut moved);
                exprs.extend(branch.filter.iter_mut().chain(&mut branch.outputs));
            }
        }
        for expr in exprs {
            *expr = expr.substitute(&mut |at, ty| Expr::Column(moved(at), ty));
        }
    }

    /// What it computes, in a form that no `ALTER` changes. It cannot be run. `family` are the views of
    /// its statement, which it names by their places.
    pub fn bare_plan(&self, family: &[Arc<Self>]) -> Self {
        let mut view = self.unnamed();
        let streams = BTreeMap::from_iter(self.logged_streams().map(|it| (it.id, it)));
        for (id, stream) in streams {
            view.renumber(id, |at| stream.slot(at));
        }
        for alias in (0..self.aliases.len()).filter(|at| self.aliases[*at].stream.is_union()) {
            view.keep_read_columns(alias);
        }
        let strip = |it: &mut Stream| {
            (it.name, it.sql, it.topic, it.retention_micros, it.table) = Default::default();
            (
                it.columns,
                it.lengths,
                it.mapping,
                it.past,
                it.has_small_weights,
            ) = Default::default();
        };
        view.aliases
            .iter_mut()
            .for_each(|it| strip(Arc::make_mut(&mut it.stream)));
        view.edit_streams(|it| {
            strip(it);
            let place = family.iter().position(|inner| inner.id == it.id);
            it.id = place.map_or(it.id, |at| u64::MAX - at as u64);
        });
        view
    }

    /// Leaves the branches of an alias only the outputs that it reads, in the order in which it does.
    fn keep_read_columns(&mut self, index: usize) {
        let (alias, mut read) = (&mut self.aliases[index], Vec::new());
        let arguments = self
            .aggregates
            .iter_mut()
            .filter_map(|it| match &mut it.argument {
                Argument::Local { alias, expr } if *alias == index => Some(expr),
                _ => None,
            });
        let bindings = alias.bindings.iter_mut().map(|(_, expr)| expr);
        for expr in alias.filter.iter_mut().chain(bindings).chain(arguments) {
            *expr =
                expr.substitute(&mut |at, ty| Expr::Column(position_or_push(&mut read, at), ty));
        }
        for branch in &mut Arc::make_mut(&mut alias.stream).branches {
            for at in &mut branch.unnested {
                *at = position_or_push(&mut read, *at);
            }
            branch.outputs = read.iter().map(|at| branch.outputs[*at].clone()).collect();
        }
    }

    /// Whether the two differ in nothing that a cell or a router computes by, but at most in names, texts
    /// and retentions.
    pub fn runs_like(&self, other: &Self) -> bool {
        let bare = |view: &Self| {
            let mut view = view.clone();
            (view.name, view.sql, view.lowered) = Default::default();
            view.columns.iter_mut().for_each(|it| it.name.clear());
            view.edit_streams(|it| {
                (it.name, it.sql, it.topic, it.retention_micros) = Default::default();
                (it.past.marks, it.past.kept_since_micros, it.past.renames) = Default::default();
                (it.past.renamed, it.past.names, it.past.lost) = Default::default();
                let declared = it.table.iter_mut().flat_map(|table| &mut table.columns);
                (declared.chain(&mut it.columns)).for_each(|it| it.name.clear());
            });
            view
        };
        bare(self) == bare(other)
    }
}

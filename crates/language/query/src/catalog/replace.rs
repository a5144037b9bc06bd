//! Views that are being built to take the place of others, and the readers of those others.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::retain;
use crate::{
    Catalog, Column, Declared, Expr, Operator, Selection, SqlError, Stream, Type, View, ViewOptions,
};

/// For each name, this many earlier ids are remembered, for readers that are still bound to them.
const FORMER_IDS_KEPT: usize = 16;

/// New definitions that will take the place of the views with the same names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The view that the statement named, and then the others that change with it. Each is given with the
    /// id of the view that has its name now. For a new inner view, that is the id of the view that gains it.
    pub views: Vec<(u64, Arc<View>)>,
    /// The stream of a table that gains or loses a column, and so gets a new view.
    #[serde(default)]
    pub stream: Option<Arc<Stream>>,
}

impl Replacement {
    /// The id of the new view that the statement named, which identifies the replacement.
    pub fn id(&self) -> u64 {
        self.views.first().map_or(0, |(_, view)| view.id)
    }

    /// A copy of `reader` that reads the new views, if this replacement changes the columns of the table
    /// whose stream is `old`. `None` if it reads a column that is dropped.
    pub fn relinked(&self, old: &Stream, reader: &View) -> Option<View> {
        let (new, (rows, table)) = (self.stream.as_ref()?, self.views.first()?);
        let (mut view, mut is_whole) = (reader.clone(), true);
        view.renumber(*rows, |at| {
            let moved = new.column_in(old.slot(at));
            is_whole &= moved.is_some();
            moved.unwrap_or(at)
        });
        view.edit_streams(|it| {
            if it.id == *rows {
                it.columns = table.visible_columns().to_vec();
            }
            let successor = self.views.iter().find(|(old, _)| *old == it.id);
            it.id = successor.map_or(it.id, |(_, new)| new.id);
        });
        is_whole.then_some(view)
    }
}

/// Whether PostgreSQL would give both one type. It does not work out the precision of a computed decimal.
pub fn seems_alike(one: &Column, other: &Column) -> bool {
    let is_computed = |it: &Column| {
        matches!(it.ty, Type::Decimal { .. } | Type::Numeric) && it.declared != Declared::Precision
    };
    one.ty == other.ty || is_computed(one) && is_computed(other)
}

/// `expr` over the columns that `find` gives. That is told whether the type `may_change` in that place.
fn moved(expr: &Expr, may_change: bool, find: &mut impl FnMut(usize, bool) -> Expr) -> Expr {
    match expr {
        Expr::Column(index, _) => find(*index, may_change),
        Expr::Literal(..) => expr.clone(),
        Expr::Call(operator, old, ty) => {
            let takes_any = matches!(operator, Operator::Compare(_) | Operator::IsNull)
                || (*operator, *ty) == (Operator::Cast, Type::Numeric);
            let mut args = Vec::from_iter(old.iter().map(|it| moved(it, takes_any, find)));
            if args.len() > 1 && args.iter().map(Expr::ty).ne(old.iter().map(Expr::ty)) {
                args = args.into_iter().map(|it| it.cast(Type::Numeric)).collect();
            }
            Expr::Call(*operator, args, *ty)
        }
    }
}

impl Catalog {
    /// The replacements that are being built, oldest first.
    pub fn replacements(&self) -> &[Replacement] {
        &self.replacements
    }

    /// The new views of all those replacements. No name leads to them yet.
    pub fn pending_views(&self) -> impl Iterator<Item = &Arc<View>> {
        (self.replacements.iter()).flat_map(|it| it.views.iter().map(|(_, view)| view))
    }

    /// This catalog with the views of `replacement` under their names. `None` unless they replace
    /// current views, and leave every materialized view with its sources.
    pub fn after_replacement(&self, replacement: &Replacement) -> Option<Self> {
        let current = |view: &View| self.view(&view.name).map(|it| it.id);
        let replaced =
            BTreeSet::from_iter(replacement.views.iter().filter_map(|it| current(&it.1)));
        let fits = |(old, view): &(u64, Arc<View>)| match current(view) {
            Some(id) => id == *old,
            None => {
                let name = &view.name;
                replaced.contains(old)
                    && self.stream(name).is_none()
                    && self.plain_view(name).is_none()
            }
        };
        let mut after = self.clone();
        after.put_in_place(replacement);
        let exists = |name: &String| self.view(name).is_none() || after.view(name).is_some();
        let is_whole = after.views().all(|it| after.has_sources_of(it))
            && after.plain_views().all(|it| it.reads.iter().all(exists));
        (replacement.views.iter().all(fits) && is_whole).then_some(after)
    }

    /// Gives the names to the views of `replacement`, and drops the inner views that they do without.
    fn put_in_place(&mut self, replacement: &Replacement) {
        let mut spare = BTreeSet::new();
        for (_, view) in &replacement.views {
            let old = self.views.insert(view.name.clone(), view.clone());
            let inner = old.iter().flat_map(|old| old.inner_views());
            spare.extend(inner.filter(|it| !view.inner_views().contains(it)).cloned());
        }
        for name in spare {
            self.views.remove(&name);
        }
        if let Some(stream) = &replacement.stream {
            self.streams.insert(stream.name.clone(), stream.clone());
        }
    }

    /// The view that has taken the place of `view`, if one has. Either may have been renamed.
    pub fn successor(&self, view: &View) -> Option<&Arc<View>> {
        if self.view(&view.name).is_some_and(|it| it.id == view.id) {
            return None;
        }
        let (name, _) = (self.former_ids.iter()).find(|(_, ids)| ids.contains(&view.id))?;
        self.view(name)
    }

    /// Has the views of the replacement with this id take over their names. That cancels any other
    /// which no longer fits, or which changes columns under the same plain view as this one, since
    /// that view has been checked against each alone.
    pub fn complete_replacement(&mut self, id: u64) {
        let mut others = std::mem::take(&mut self.replacements);
        let found = others.extract_if(.., |it| it.id() == id).next();
        if let Some(replacement) = found {
            let affected = self.plain_views_affected_by(&replacement);
            others.retain(|it| self.plain_views_affected_by(it).is_disjoint(&affected));
            self.replacements = others;
            for (old, view) in &replacement.views {
                if self.views.contains_key(&view.name) {
                    let former = self.former_ids.entry(view.name.clone()).or_default();
                    former.insert(0, *old);
                    former.truncate(FORMER_IDS_KEPT);
                }
            }
            self.put_in_place(&replacement);
            if let Some((_, named)) = replacement.views.first() {
                self.hand_options_down(named);
            }
            others = std::mem::take(&mut self.replacements);
        }
        others.retain(|it| self.after_replacement(it).is_some());
        self.replacements = others;
        self.forget_dropped();
    }

    /// Whether these two replacements are both pending, and neither would cancel the other by ending first.
    pub fn are_independent(&self, one: u64, other: u64) -> bool {
        let is_pending = |catalog: &Self, id| catalog.replacements.iter().any(|it| it.id() == id);
        [(one, other), (other, one)]
            .into_iter()
            .all(|(first, second)| {
                let mut after = self.clone();
                after.complete_replacement(first);
                is_pending(&after, second)
            })
    }

    /// Gives up the replacement with this id.
    pub fn cancel_replacement(&mut self, id: u64) {
        self.replacements.retain(|it| it.id() != id);
        self.forget_dropped();
    }

    /// The ids of the plain views that read a view whose columns `replacement` changes.
    fn plain_views_affected_by(&self, replacement: &Replacement) -> BTreeSet<u64> {
        let changed = (replacement.views.iter()).filter(|(_, new)| {
            self.view(&new.name)
                .is_none_or(|old| old.columns != new.columns)
        });
        let readers = changed
            .flat_map(|(_, new)| self.plain_views().filter(|it| it.reads.contains(&new.name)));
        readers.map(|it| it.id).collect()
    }

    /// Forgets what was kept for views that are gone.
    pub fn forget_dropped(&mut self) {
        let views = self.views().chain(self.pending_views());
        let mut ids = Vec::from_iter(views.map(|view| view.id));
        ids.sort_unstable();
        retain(&mut self.options, |id, _| ids.binary_search(id).is_ok());
        retain(&mut self.former_ids, |name, _| {
            self.views.contains_key(name)
        });
    }

    /// Gives the inner views of `view` its options, once it has replaced the view that they were
    /// made for.
    fn hand_options_down(&mut self, view: &View) {
        for inner in Vec::from_iter(self.inner_views(view).map(|inner| inner.id)) {
            let options = ViewOptions {
                on_error: self.options(inner).on_error,
                ..self.options(view.id)
            };
            self.set_options(inner, options);
        }
    }

    /// Sets the options of the view with this id. If it is being built again because a view that it
    /// reads is being replaced, its successor gets them too.
    pub fn set_options(&mut self, view: u64, options: ViewOptions) {
        let readers = (self.replacements.iter()).flat_map(|it| it.views.iter().skip(1));
        let succeeds = |new: &View| self.views.get(&new.name).is_some_and(|it| it.id == view);
        for (_, successor) in readers.filter(|(_, new)| succeeds(new)) {
            self.options.insert(successor.id, options);
        }
        self.options.insert(view, options);
    }

    /// `selection`, rewritten to read the successor of its view, or `None` if that view has none.
    /// It fails unless each column that it uses is still there, with the same type.
    pub fn rebind(&self, selection: &Selection) -> Result<Option<Selection>, SqlError> {
        self.rebind_with(selection, |old, new| old.ty == new.ty)
    }

    /// The same for a subscriber, who takes the selection's rows as they are. It need only see the same types, so a
    /// decimal may have another scale where it is only shown, sorted by or compared.
    pub fn rebind_subscription(
        &self,
        selection: &Selection,
    ) -> Result<Option<Selection>, SqlError> {
        self.rebind_with(selection, seems_alike)
    }

    fn rebind_with(
        &self,
        selection: &Selection,
        fits: fn(&Column, &Column) -> bool,
    ) -> Result<Option<Selection>, SqlError> {
        let Some(view) = self.successor(&selection.view) else {
            return Ok(None);
        };
        let (mut rebound, mut missing) = (selection.clone(), None);
        let mut find = |index: usize, may_change: bool| {
            let old = &selection.view.columns[index];
            let mut columns = view.columns.iter();
            let found = match selection.view.table() {
                // A table's columns may have been renamed since, but they keep their slots.
                Some(table) if index < table.columns.len() => {
                    let slot = selection.view.aliases[0].stream.slot(index);
                    let found = view.aliases[0].stream.column_in(slot);
                    found.filter(|at| *at < view.visible_columns().len())
                }
                _ => columns.position(|new| {
                    new.name == old.name && (new.ty == old.ty || may_change && fits(old, new))
                }),
            };
            missing = missing.or(found.is_none().then_some(old));
            found.map_or(Expr::Column(0, old.ty), |at| {
                Expr::Column(at, view.columns[at].ty)
            })
        };
        let order = rebound.order.iter_mut().map(|key| &mut key.expr);
        for expr in (rebound.filter.iter_mut().chain(&mut rebound.outputs)).chain(order) {
            *expr = moved(expr, true, &mut find);
        }
        for (column, output) in rebound.columns.iter_mut().zip(&rebound.outputs) {
            column.ty = output.ty();
        }
        if let Some(column) = missing {
            let (view, column, ty) = (&view.name, &column.name, column.ty);
            let message = format!(
                "view \"{view}\" has been replaced, and has no column \"{column}\" of type {ty}"
            );
            return Err(SqlError::new("42703", message));
        }
        rebound.view = view.clone();
        Ok(Some(rebound))
    }
}

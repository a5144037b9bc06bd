//! Checks the structure of views and catalogs that were decoded, since the engine indexes by their
//! numbers.
//!
//! Nothing here reads SQL. A view stands as it was compiled, whatever this build would make of its
//! text. These checks also decide whether a stored state is read, so they may only ever be loosened.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{Aggregate, Alias, Argument, Branch, Catalog, Column, Expr, Stream, Table, View};

/// Ids are counted up from 1, and those of hidden views start here.
const ID_LIMIT: u64 = 1 << 48;

/// Whether they read nothing beyond a row of this width.
fn are_within<'a>(exprs: impl IntoIterator<Item = &'a Expr>, width: usize) -> bool {
    let nodes = exprs.into_iter().flat_map(Expr::nodes);
    nodes
        .filter_map(Expr::as_column)
        .all(|column| column < width)
}

impl Stream {
    fn is_sound(&self) -> bool {
        let width = self.columns.len();
        let suits_table = |table: &Table| {
            let declared = table.columns.len();
            declared < width
                && table
                    .key
                    .iter()
                    .chain(&table.version)
                    .all(|at| *at < declared)
        };
        let suits_branch = |branch: &Branch| {
            !branch.stream.is_union()
                && branch.stream.is_sound()
                && branch.outputs.len() == width
                && are_within(branch.expressions(), branch.stream.columns.len())
                && branch.unnested.iter().all(|at| *at < width)
                && (branch.copies).is_none_or(|at| at < branch.stream.columns.len())
        };
        [0, width].contains(&self.past.slots.len())
            && self.past.slots.iter().all(|slot| *slot < self.slots_used())
            && self.table.as_ref().is_none_or(suits_table)
            && self.branches.iter().all(suits_branch)
    }

    /// The columns of a record as a view sees it, after [`Table::stamp`].
    fn width(&self) -> usize {
        self.columns.len() + self.table.as_ref().map_or(0, |_| 2)
    }
}

impl crate::Ordering {
    fn is_sound(&self, view: &View) -> bool {
        view.keys.len() == view.group_keys + 1
            && self.outputs.len() == view.columns.len()
            && are_within(self.window.expressions(), self.fields.len())
    }
}

impl View {
    /// Whether every number in it names something that it has.
    pub fn is_sound(&self) -> bool {
        let variables = self.variables.len();
        let bindings = self.aliases.iter().flat_map(|alias| &alias.bindings);
        let bound = BTreeSet::from_iter(bindings.map(|(variable, _)| *variable));
        let suits_alias = |alias: &Alias| {
            let exprs = alias.bindings.iter().map(|(_, expr)| expr);
            alias.stream.is_sound() && are_within(exprs.chain(&alias.filter), alias.stream.width())
        };
        let suits_aggregate = |aggregate: &Aggregate| match &aggregate.argument {
            Argument::Star => true,
            Argument::Local { alias, expr } => {
                (self.aliases.get(*alias)).is_some_and(|it| are_within([expr], it.stream.width()))
            }
            Argument::Across(expr) => are_within([expr], variables),
            Argument::Distinct(key) => *key < self.keys.len(),
        };
        !self.aliases.is_empty()
            && bound.into_iter().eq(0..variables)
            && self.aliases.iter().all(suits_alias)
            && are_within(self.conditions.iter().chain(&self.keys), variables)
            && self.ranges.iter().all(|range| {
                let alias = self.aliases.get(range.alias);
                range.step > 0 && alias.is_some_and(|it| it.binds_any(&[range.variable]))
            })
            && self.group_keys <= self.keys.len()
            && self.aggregates.iter().all(suits_aggregate)
            && are_within(
                self.outputs.iter().chain(&self.having),
                self.group_keys + self.aggregates.len(),
            )
            && self.outputs.len() == self.columns.len()
            && (self.shape == crate::Shape::Ordered) == self.ordering.is_some()
            && self.ordering.iter().all(|it| it.is_sound(self))
            && self.lifted.len() <= self.columns.len()
            && are_within(&self.outputs[self.lifted_columns()], self.keys.len())
    }
}

impl Catalog {
    /// Whether its names and ids are distinct, and every view is sound and has its sources. What it
    /// shares with `known`, a sound catalog, is not checked again.
    pub fn is_sound(&self, known: &Self) -> bool {
        fn is_same<T>(one: Option<&Arc<T>>, other: &Arc<T>) -> bool {
            one.is_some_and(|it| Arc::ptr_eq(it, other))
        }
        let has_only_grown = known.streams().all(|it| is_same(self.stream(&it.name), it))
            && known.views().all(|it| is_same(self.view(&it.name), it));
        let suits = |view: &Arc<View>| self.suits(view);
        let suits_named =
            |(name, view): (&String, &Arc<View>)| match is_same(known.view(name), view) {
                true => has_only_grown || self.has_sources_of(view),
                false => *name == view.name && suits(view) && self.has_sources_of(view),
            };
        let mut ids = Vec::from_iter(self.streams().map(|it| it.id));
        ids.extend(self.views().chain(self.pending_views()).map(|it| it.id));
        ids.extend(self.plain_views().map(|it| it.id));
        ids.sort_unstable();
        ids.is_sorted_by(|a, b| a < b)
            && (ids.last().copied().unwrap_or(0)..ID_LIMIT).contains(&self.last_id)
            && (self.streams.iter()).all(|(name, it)| *name == it.name && it.is_sound())
            && self.plain.iter().all(|(name, it)| *name == it.name)
            && self.views.iter().all(suits_named)
            && self.pending_views().all(suits)
            && (self.replacements.iter()).all(|it| self.after_replacement(it).is_some())
    }

    /// The same for a catalog that differs from `known` only by these further views.
    pub(crate) fn are_sound_additions<'a>(
        &self,
        known: &Self,
        views: &[Arc<View>],
        mut plain: impl Iterator<Item = &'a Arc<crate::PlainView>>,
    ) -> bool {
        let mut ids = BTreeSet::new();
        let mut is_new = |id| known.last_id < id && id <= self.last_id && ids.insert(id);
        self.last_id < ID_LIMIT
            && plain.all(|it| is_new(it.id) && self.plain_view(&it.name) == Some(it))
            && views.iter().all(|it| {
                is_new(it.id)
                    && self.view(&it.name) == Some(it)
                    && self.suits(it)
                    && self.has_sources_of(it)
            })
    }

    fn suits(&self, view: &View) -> bool {
        view.seed == self.seed() && view.lifted.is_empty() && view.is_sound()
    }

    /// Whether every stream and view that `view` reads is here, with the columns that it was
    /// compiled against. There may be more after those, and a stream may have dropped some.
    pub fn has_sources_of(&self, view: &View) -> bool {
        view.streams().all(|read| {
            let is_it = |id: u64, columns: &[Column]| {
                let first = columns.iter().take(read.columns.len());
                id == read.id
                    && first
                        .map(|it| it.ty)
                        .eq(read.columns.iter().map(|it| it.ty))
            };
            match read.view() {
                Some(id) => {
                    id < view.id
                        && (self.view(&read.name)).is_some_and(|it| is_it(it.id, &it.columns))
                }
                None => self.stream(&read.name).is_some_and(|it| {
                    let has_its_type = |(at, column): (usize, &Column)| {
                        (it.column_in(read.slot(at)))
                            .is_none_or(|now| it.columns[now].ty == column.ty)
                    };
                    it.id == read.id && read.columns.iter().enumerate().all(has_its_type)
                }),
            }
        })
    }
}

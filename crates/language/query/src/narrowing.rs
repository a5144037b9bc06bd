//! Limits a shared view to the records that some of its views select.
//!
//! A shared view is *wide* if it keeps every value of its lifted columns. A *narrow* one lists the values.
//!
//! **Invariant:** each list follows from the filter of every view that is read from the shared view. So no
//! record is left out that one of them would have kept, or would have counted as failed.

use crate::{Accepted, ColumnTest, Expr, Operator, Value, View};

impl View {
    /// This shared view without the records that none of `members` selects.
    #[must_use]
    pub fn narrowed(&self, members: &[&Self]) -> Self {
        let (mut narrow, lifted) = (self.clone(), self.lifted_variables());
        for (at, alias) in narrow.aliases.iter_mut().enumerate() {
            let bindings = alias.bindings.iter().filter(|(it, _)| lifted.contains(it));
            let lists = bindings.filter_map(|(_, binding)| {
                let (column, ty) = (binding.as_column()?, binding.ty());
                let slot = alias.stream.slot(column);
                let own = |member: &&Self| Some(member.lists_of(at).find(|it| it.0 == slot)?.1);
                let mut values = Option::<Vec<_>>::from_iter(members.iter().map(own))?.concat();
                values.sort();
                values.dedup();
                let accepted = Accepted::OneOf(Some(values).filter(|it| !it.is_empty())?);
                Some(
                    ColumnTest {
                        column,
                        ty,
                        accepted,
                    }
                    .to_expr(),
                )
            });
            let mut conditions = Vec::from_iter(lists);
            if !conditions.is_empty() && !alias.filter.as_ref().is_some_and(Expr::can_fail) {
                conditions.extend(alias.filter.iter().flat_map(Expr::conjuncts).cloned());
                alias.filter = Expr::connect(Operator::And, conditions);
            }
        }
        narrow
    }

    /// Whether it is a shared view that lists the values of some lifted column.
    pub fn is_narrow(&self) -> bool {
        let lifted = self.lifted_variables();
        self.aliases.iter().enumerate().any(|(at, alias)| {
            let bindings = alias.bindings.iter().filter(|(it, _)| lifted.contains(it));
            let mut slots = bindings.filter_map(|(_, it)| Some(alias.stream.slot(it.as_column()?)));
            slots.any(|slot| self.lists_of(at).any(|it| it.0 == slot))
        })
    }

    /// Whether this view, which is of the template of `shared`, selects only values that are listed there.
    pub(crate) fn is_listed_in(&self, shared: &Self) -> bool {
        (0..shared.aliases.len()).all(|at| {
            shared.lists_of(at).all(|(slot, listed)| {
                let mut own = self.lists_of(at).filter(|it| it.0 == slot);
                own.any(|(_, values)| values.iter().all(|it| listed.binary_search(it).is_ok()))
            })
        })
    }

    /// The slots that an alias's filter limits to some values, each with those.
    fn lists_of(&self, alias: usize) -> impl Iterator<Item = (usize, Vec<Value>)> {
        self.aliases.get(alias).into_iter().flat_map(|alias| {
            let tests = alias
                .filter
                .iter()
                .flat_map(Expr::conjuncts)
                .filter_map(ColumnTest::of);
            tests.filter_map(|it| Some((alias.stream.slot(it.column), it.values()?.to_vec())))
        })
    }
}

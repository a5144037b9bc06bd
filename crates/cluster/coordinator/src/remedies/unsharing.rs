//! Decides whether the views of a shared view that is suspended wait for it, or are built by themselves.
//!
//! Building them apart leaves out the rows that none selects, and spares the others when one is at fault.
//! But it takes a build for each, each may copy a whole input, and they are never shared again. A cluster
//! that is short of memory or time must not answer with more work, so they are parted only where that is cheap.

use skewproof_control::{ControlState, Deployment, LagChange, Layout, Subject};
use skewproof_query::{Input, View};

use crate::remedies::stuck_sharing::readers;

/// Views are *small* apart if together they take at most this many times the records of their shared view.
const MOST_COPIES: f64 = 4.0;
/// Up to this many views are *few*.
const FEW_VIEWS: u32 = 16;

/// The change that suspends `view` for its size or its lag.
pub fn suspension(state: &ControlState, view: &Deployment, why: String) -> LagChange {
    match view.view.lifted.is_empty() || is_cheap(state, view) {
        true => LagChange::Suspend(why),
        false => LagChange::SuspendTogether(why),
    }
}

/// Whether it is cheap to build the views of `shared` by themselves. They must be both few and small, or one
/// of those once waiting has failed.
pub fn is_cheap(state: &ControlState, shared: &Deployment) -> bool {
    let views = readers(state, shared.view.id);
    let counted = state.checkpoints.newest(Subject::Partitions);
    let share = copied_share(&state.layout, &shared.view, |stream| {
        (counted.and_then(|it| it.records.get(&stream))).map_or(0.0, |it| *it as f64)
    });
    let copies = 1.0 + f64::from(views.saturating_sub(1)) * share;
    let (are_few, are_small) = (views <= FEW_VIEWS, copies <= MOST_COPIES);
    match shared.retried_after {
        Some(_) => are_few || are_small,
        None => are_few && are_small,
    }
}

/// The share of the records of `shared` that no constant filters, so that each of its views would take them all.
fn copied_share(layout: &Layout, shared: &View, records_of: impl Fn(u64) -> f64) -> f64 {
    let lifted = shared.lifted_variables();
    let is_copied = |input: &Input| !shared.aliases[input.alias].binds_any(&lifted);
    let records = |input: Input| -> f64 {
        let source = (input.stream.view()).and_then(|id| layout.views.get(&id));
        let above = source.into_iter().flat_map(|it| layout.all_sources(it));
        let logged = (source.into_iter().chain(above)).flat_map(Deployment::logged_streams);
        logged
            .chain([&input.stream.id])
            .map(|it| records_of(*it))
            .sum()
    };
    let copied: f64 = shared.inputs().filter(is_copied).map(records).sum();
    match shared.inputs().map(records).sum::<f64>() {
        0.0 => f64::from(shared.inputs().any(|it| is_copied(&it))),
        all => copied / all,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use skewproof_control::{Entry, STORED, ViewId};

    use super::*;

    const JOIN: &str = "SELECT x, count(*) FROM s JOIN whole USING (x) WHERE k = ? GROUP BY x";
    const PLAIN: &str = "SELECT x, count(*) FROM s WHERE k = ? GROUP BY x";

    fn apply(state: &mut ControlState, entry: Entry) {
        let bytes = STORED.encode(&entry);
        state.apply(entry, &bytes);
    }

    /// So many views of one template, and their shared view.
    fn shared(query: &str, views: u64) -> (ControlState, ViewId) {
        let view = |k: u64| {
            let query = query.replace('?', &k.to_string());
            format!("CREATE MATERIALIZED VIEW v{k} AS {query}")
        };
        let streams = [
            "CREATE STREAM s (k INT, x INT)",
            "CREATE STREAM whole (x INT)",
        ];
        let mut state = ControlState::default();
        let definitions = streams
            .map(String::from)
            .into_iter()
            .chain((0..views).map(view));
        for (id, sql) in (0..).zip(definitions) {
            let command = skewproof_define::command(&state, &sql).expect("it is valid");
            apply(&mut state, Entry::Command { id, command });
        }
        let last = state
            .catalog
            .view(&format!("v{}", views - 1))
            .expect("it exists");
        let id = state.provider(last.id).expect("it is deployed").view.id;
        assert_ne!(id, last.id, "the views are alike");
        (state, id)
    }

    fn stay_together(state: &ControlState, id: ViewId) -> bool {
        let change = suspension(state, &state.layout.views[&id], "it is large".into());
        matches!(change, LagChange::SuspendTogether(_))
    }

    #[test]
    fn views_are_parted_only_if_that_takes_few_builds_and_few_copies() {
        for (query, views, stay) in [
            (JOIN, 3, false),
            (JOIN, 12, true),
            (PLAIN, 12, false),
            (PLAIN, 40, true),
        ] {
            let (state, id) = shared(query, views);
            assert_eq!(stay_together(&state, id), stay, "{views} of {query}");
        }
    }

    #[test]
    fn a_failed_retry_parts_views_unless_they_are_many_and_copy_much() {
        for (query, views, stay) in [(JOIN, 40, true), (JOIN, 12, false), (PLAIN, 40, false)] {
            let (mut state, id) = shared(query, views);
            (Arc::make_mut(&mut state.layout).views)
                .edit(id, |it| it.retried_after = Some("large".into()));
            assert_eq!(stay_together(&state, id), stay, "{views} of {query}");
        }
    }

    #[test]
    fn only_the_records_that_no_constant_filters_are_copied() {
        let (state, id) = shared(JOIN, 12);
        let whole = state.catalog.stream("whole").expect("it exists").id;
        let records_of = |stream| if stream == whole { 25.0 } else { 75.0 };
        assert_eq!(
            copied_share(&state.layout, &state.layout.views[&id].view, records_of),
            0.25
        );
    }
}

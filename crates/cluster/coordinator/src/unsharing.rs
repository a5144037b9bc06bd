//! Decides whether the views of a shared view that is suspended wait for it, or are built by themselves.
//!
//! Building them apart leaves out the rows that none selects, and spares the others when one is at fault.
//! But it takes a build for each, each may copy a whole input, and they are never shared again. A cluster
//! that is short of memory or time must not answer with more work, so they are parted only where that is cheap.

use skewproof_control::{ControlState, Deployment, LagChange};

use crate::stuck_sharing::readers;

/// Views are parted only if at most this many would each keep a whole input.
const MOST_COPIES: u32 = 4;
/// More than this many are parted only once their shared view has been tried again in vain.
const FEW_VIEWS: u32 = 16;

/// The change that suspends `view` for its size or its lag.
pub fn suspension(state: &ControlState, view: &Deployment, why: String) -> LagChange {
    match view.view.lifted.is_empty() || is_cheap(state, view) {
        true => LagChange::Suspend(why),
        false => LagChange::SuspendTogether(why),
    }
}

/// Whether it is cheap to build the views of `shared` by themselves.
pub fn is_cheap(state: &ControlState, shared: &Deployment) -> bool {
    let (id, instances) = (shared.view.id, state.instances().values());
    let mut members = instances.filter(|it| it.wanted == id);
    match members.any(|it| it.template.has_unfiltered_input()) {
        true => readers(state, id) <= MOST_COPIES,
        false => readers(state, id) <= FEW_VIEWS || shared.retried_after.is_some(),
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
    fn a_failed_retry_parts_many_views_unless_each_would_copy_an_input() {
        for (query, stay) in [(JOIN, true), (PLAIN, false)] {
            let (mut state, id) = shared(query, 40);
            (Arc::make_mut(&mut state.layout).views)
                .edit(id, |it| it.retried_after = Some("large".into()));
            assert_eq!(stay_together(&state, id), stay, "{query}");
        }
    }
}

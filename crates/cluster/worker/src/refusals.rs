//! Decides whose input is refused when a worker is at its memory limit.
//!
//! Only views that cannot be suspended have input refused, and not for the sake of one that can. That one
//! pays for its size itself, as soon as freezing has had its chance. Only its own sources are slowed for it.

use std::collections::BTreeSet;

use skewproof_control::{Deployment, Layout};

use crate::limits::WORTH_SUSPENDING_DIVISOR;

/// The smallest views are spared while together they hold at most one part in this many of the limit.
const SPARED_DIVISOR: u64 = 4;

/// Those of the worker's `views`, each with its size, whose input is refused.
pub fn refused<'a>(
    layout: &'a Layout,
    views: Vec<(&'a Deployment, u64)>,
    limit: u64,
) -> impl Iterator<Item = &'a Deployment> {
    let (ordinary, mut kept): (Vec<_>, Vec<_>) =
        (views.into_iter()).partition(|(view, _)| layout.may_suspend(view));
    let total = |views: &[(_, u64)]| views.iter().map(|(_, bytes)| bytes).sum::<u64>();
    if total(&kept) < limit && total(&ordinary) >= limit / WORTH_SUSPENDING_DIVISOR {
        let readers = ordinary.iter().filter(|(view, _)| !view.gives_way());
        let sources = readers.flat_map(|(view, _)| layout.all_sources(view));
        let sources = BTreeSet::from_iter(sources.map(|it| it.view.id));
        kept.retain(|(view, _)| sources.contains(&view.view.id));
    }
    large(kept, limit)
}

fn large<V>(mut views: Vec<(V, u64)>, limit: u64) -> impl Iterator<Item = V> {
    views.sort_by_key(|(_, bytes)| *bytes);
    let mut total = 0;
    views.into_iter().filter_map(move |(view, bytes)| {
        total += bytes;
        (total > limit / SPARED_DIVISOR).then_some(view)
    })
}

#[cfg(test)]
mod tests {
    use skewproof_control::{ControlState, Entry, STORED};

    use super::*;

    #[test]
    fn small_views_are_spared_refusals_unless_together_they_are_large() {
        let refused =
            |sizes: &[u64]| large((0..).zip(sizes.to_vec()).collect(), 100).collect::<Vec<u8>>();
        assert_eq!(refused(&[90, 1, 20]), [0]);
        assert_eq!(refused(&[60, 15, 10, 20]), [3, 0]);
    }

    /// The views that are refused under a limit of 100, if these have these sizes.
    fn refused_among(sizes: &[(&str, u64)]) -> Vec<String> {
        let mut state = ControlState::default();
        let definitions = [
            "CREATE STREAM s (k INT)",
            "CREATE TABLE t (k INT PRIMARY KEY)",
            "CREATE MATERIALIZED VIEW vital WITH (priority = 'critical') AS SELECT k FROM s",
            "CREATE MATERIALIZED VIEW of_s AS SELECT k, count(*) FROM s GROUP BY k",
            "CREATE MATERIALIZED VIEW of_t AS SELECT k, count(*) FROM t GROUP BY k",
        ];
        for (id, sql) in (0..).zip(definitions) {
            let command = skewproof_define::command(&state, sql).expect("it is valid");
            let entry = Entry::Command { id, command };
            let bytes = STORED.encode(&entry);
            state.apply(entry, &bytes);
        }
        let named = |name: &str| state.layout.views.values().find(|it| it.view.name == name);
        let views = sizes
            .iter()
            .map(|(name, bytes)| (named(name).expect("it exists"), *bytes));
        let refused = refused(&state.layout, views.collect(), 100);
        refused.map(|it| it.view.name.clone()).collect()
    }

    #[test]
    fn an_ordinary_view_has_only_its_own_sources_refused() {
        assert_eq!(
            refused_among(&[("vital", 35), ("t", 35), ("of_s", 40)]),
            [""; 0]
        );
        assert_eq!(
            refused_among(&[("vital", 35), ("t", 35), ("of_t", 40)]),
            ["t"]
        );
    }

    #[test]
    fn a_critical_view_is_refused_if_no_suspension_would_help() {
        assert_eq!(refused_among(&[("vital", 100), ("of_s", 40)]), ["vital"]);
        assert_eq!(refused_among(&[("vital", 98), ("of_s", 5)]), ["vital"]);
    }
}

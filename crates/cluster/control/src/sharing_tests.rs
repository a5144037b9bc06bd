//! What becomes of a view whose shared view is suspended after the log has lost its input.

use std::sync::Arc;

use skewproof_query::View;

use crate::{
    Checkpoint, CheckpointChange, Command, ControlState, Cut, Family, LagChange, NewInstance,
    Provider, SHARED_IDS, Subject, ViewCheckpoint, ViewId,
};

/// The state after the suspension, and the view's id.
fn suspended(can_inherit: bool) -> (ControlState, ViewId) {
    after(LagChange::Suspend("it is large".into()), can_inherit)
}

fn after(change: LagChange, can_inherit: bool) -> (ControlState, ViewId) {
    let mut state = ControlState::default();
    for sql in [
        "CREATE STREAM s (k INT, x INT)",
        "CREATE MATERIALIZED VIEW v AS SELECT x, count(*) FROM s WHERE k = 1 GROUP BY x",
    ] {
        let Command::Define(mut definitions) = state.compile(sql) else {
            unreachable!("it is a definition");
        };
        let alone = state.defined(definitions.statements.clone()).unwrap();
        definitions.statements[0].sharing.new = alone.catalog.view("v").map(|view| {
            let (template, constants) = view.template().unwrap();
            let shared = Arc::new(View {
                id: SHARED_IDS,
                ..view.shared(&[0], std::iter::empty()).unwrap()
            });
            let provider = Provider::New {
                shared,
                options: Default::default(),
                peers: Vec::new(),
            };
            NewInstance {
                view: view.id,
                family: Family::New(template),
                constants,
                can_inherit,
                provider,
            }
        });
        state.define(definitions).unwrap();
    }
    state.cuts.push_back(Arc::new(Cut {
        version: 1,
        ..Cut::default()
    }));
    let saved = ViewCheckpoint {
        saved_by: None,
        attachable: Default::default(),
        plan: Arc::default(),
        manifests: Vec::new(),
        bytes: 1,
    };
    let checkpoint = Checkpoint {
        version: 1,
        time_micros: 0,
        positions: Vec::new(),
        partitions: Vec::new(),
        records: Default::default(),
        input_bytes: Default::default(),
        outlasting: Default::default(),
        views: [(SHARED_IDS, Arc::new(saved))].into(),
    };
    state.change_checkpoints(CheckpointChange::Complete {
        checkpoint,
        unchanged: Default::default(),
        failures: Default::default(),
    });
    state.change_checkpoints(CheckpointChange::ArchiveDamaged);
    state.change_lag(SHARED_IDS, change);
    state.change_providers();
    state.prune_checkpoints();
    let view = state.catalog.view("v").unwrap().id;
    (state, view)
}

#[test]
fn a_view_that_can_neither_inherit_nor_be_built_keeps_its_shared_view_and_that_ones_checkpoint() {
    let (state, view) = suspended(false);
    assert_eq!(state.provider(view).unwrap().view.id, SHARED_IDS);
    assert!(
        state
            .checkpoints
            .newest(Subject::View(SHARED_IDS))
            .is_some()
    );
}

#[test]
fn a_view_that_can_inherit_leaves_with_the_checkpoint() {
    let (state, view) = suspended(true);
    assert_eq!(state.provider(view).unwrap().view.id, view);
    assert!(state.checkpoints.newest(Subject::View(view)).is_some());
}

#[test]
fn a_view_that_is_suspended_together_with_its_shared_view_stays_until_that_is_given_up() {
    let (mut state, view) = after(LagChange::SuspendTogether("it is large".into()), true);
    let provider = |state: &mut ControlState| {
        state.change_providers();
        state.provider(view).unwrap().view.id
    };
    assert_eq!(provider(&mut state), SHARED_IDS);
    assert!(state.provider(view).unwrap().suspension().is_some());
    state.change_lag(SHARED_IDS, LagChange::Retry);
    assert_eq!(provider(&mut state), SHARED_IDS);
    state.change_lag(SHARED_IDS, LagChange::Suspend("it is still large".into()));
    assert_eq!(provider(&mut state), view);
}

#[test]
fn a_shared_view_is_no_newer_than_the_view_that_called_for_it() {
    let sizes = [(SHARED_IDS + 5, 100), (9, 300)];
    assert_eq!(crate::first_to_suspend(&sizes, 1, |_| false), Some(9));
}

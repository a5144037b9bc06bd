//! A definition has no effect once its premise has ceased to hold.

use skewproof_control::*;

fn apply(state: &mut ControlState, bytes: &[u8]) -> Option<Answer> {
    let entry = STORED.decode(bytes).expect("it decodes");
    state.apply(entry, bytes).map(|(_, answer)| answer)
}

fn define(state: &mut ControlState, sql: &str) {
    let (id, command) = (
        state.mark.offset,
        skewproof_define::command(state, sql).expect(sql),
    );
    let answer = apply(state, &STORED.encode(&Entry::Command { id, command }));
    assert!(matches!(answer, Some(Ok(_))), "{sql}");
}

fn suspend(state: &mut ControlState, view: ViewId) {
    let decision = Decision {
        term: state.leader.as_ref().expect("a leader").1,
        follows: state.chain,
        time_micros: 1,
        changes: vec![Change::Lag(view, LagChange::Suspend("slow".into()))],
    };
    apply(state, &STORED.encode(&Entry::Decision(decision)));
}

/// The id of `v` in [`with_suspended_view`].
const V: ViewId = 2;

fn with_suspended_view() -> ControlState {
    let mut state = ControlState::default();
    define(&mut state, "CREATE STREAM s (k INT)");
    define(&mut state, "CREATE MATERIALIZED VIEW v AS SELECT k FROM s");
    let node = Node {
        name: "c".into(),
        incarnation: 1,
        role: Role::Coordinator,
        address: "a".into(),
    };
    apply(
        &mut state,
        &STORED.encode(&Entry::Claim { node, follows: 0 }),
    );
    suspend(&mut state, V);
    assert!(!state.layout.views[&V].lifecycle.is_active());
    state
}

#[test]
fn a_discard_has_no_effect_once_its_view_has_been_resumed() {
    for is_resumed in [false, true] {
        let mut state = with_suspended_view();
        let premise = state.stoppage(V).expect("it is suspended");
        define(&mut state, "CREATE STREAM unrelated (k INT)");
        if is_resumed {
            define(&mut state, "ALTER MATERIALIZED VIEW v RESUME");
            suspend(&mut state, V);
        }
        let (mut definition, _) =
            skewproof_define::compile(&state, Default::default(), "DROP MATERIALIZED VIEW v FORCE")
                .expect("it exists");
        definition.premise = Some(premise);
        let command = Command::from(definition);
        let entry = STORED.encode(&Entry::Command { id: 200, command });
        // The log may repeat an entry.
        for _ in 0..2 {
            let answer = apply(&mut state, &entry).expect("an answer");
            assert_eq!(answer.is_err_and(|it| it.code == OUTDATED), is_resumed);
            assert_eq!(state.catalog.view("v").is_some(), is_resumed);
        }
    }
}

#[test]
fn an_entry_of_an_unknown_kind_is_refused_with_a_reason() {
    let unknown = STORED.encode(&std::collections::BTreeMap::from([("Unknown", 1)]));
    let refusal = STORED.decode::<Entry>(&unknown).err().expect("an error");
    assert!(refusal.to_string().contains("a later build"));
}

#[test]
fn a_held_drop_has_no_effect_on_a_stream_that_has_taken_the_name() {
    for is_replaced in [false, true] {
        let mut state = ControlState::default();
        define(&mut state, "CREATE STREAM s (k INT)");
        let command = skewproof_define::command(&state, "DROP STREAM s").expect("it exists");
        let entry = Entry::Command { id: 200, command };
        if is_replaced {
            define(&mut state, "DROP STREAM s");
            define(&mut state, "CREATE STREAM s (k INT)");
        }
        let answer = apply(&mut state, &STORED.encode(&entry)).expect("an answer");
        assert_eq!(answer.is_err_and(|it| it.code == OUTDATED), is_replaced);
        assert_eq!(state.catalog.stream("s").is_some(), is_replaced);
    }
}

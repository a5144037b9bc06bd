//! Conditional entries were added to format 25, whose logs must still be read as they always were.

use skewproof_control::*;

fn apply(state: &mut ControlState, bytes: &[u8]) -> Option<Answer> {
    let entry = STORED.decode(bytes).expect("it decodes");
    state.apply(entry, bytes).map(|(_, answer)| answer)
}

fn define(state: &mut ControlState, sql: &str) {
    let (id, command) = (state.mark.offset, Command::Define(sql.into(), None));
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

/// The id of `v` in [`old_log`].
const V: ViewId = 2;

/// The state after these bytes, as builds without conditional entries wrote them. `v` is suspended.
fn old_log() -> ControlState {
    let entries: [&[u8]; 3] = [
        b"\x19\x02\x64\x02\x17CREATE STREAM s (k INT)\x00",
        b"\x19\x02\x65\x02\x2dCREATE MATERIALIZED VIEW v AS SELECT k FROM s\x00",
        // A claim, by the node `c` at the address `a`.
        b"\x19\x00\x01c\x01\x00\x01a\x00",
    ];
    let mut state = ControlState::default();
    for entry in entries {
        apply(&mut state, entry);
    }
    suspend(&mut state, V);
    assert!(!state.layout.views[&V].lifecycle.is_active());
    state
}

#[test]
fn old_drops_and_discards_are_still_unconditional() {
    let dropping: &[u8] = b"\x19\x02\x66\x02\x18DROP MATERIALIZED VIEW v\x00";
    let discarding = b"\x19\x02\x66\x08\x02";
    for entry in [dropping, discarding] {
        let mut state = old_log();
        define(&mut state, "ALTER MATERIALIZED VIEW v RESUME");
        suspend(&mut state, V);
        assert!(matches!(apply(&mut state, entry), Some(Ok(Some(_)))));
        assert!(state.catalog.view("v").is_none());
    }
}

#[test]
fn a_discard_has_no_effect_once_its_view_has_been_resumed() {
    for is_resumed in [false, true] {
        let mut state = old_log();
        let premise = state.stoppage(V).expect("it is suspended");
        let entry = STORED.encode(&premise.guard(200, Command::Discard(V)));
        define(&mut state, "CREATE STREAM unrelated (k INT)");
        if is_resumed {
            define(&mut state, "ALTER MATERIALIZED VIEW v RESUME");
            suspend(&mut state, V);
        }
        // The log may repeat an entry.
        for _ in 0..2 {
            let answer = apply(&mut state, &entry).expect("an answer");
            assert_eq!(answer.is_err_and(|it| it.code == OUTDATED), is_resumed);
            assert_eq!(state.catalog.view("v").is_some(), is_resumed);
        }
    }
}

#[test]
fn the_encoding_of_conditional_entries_is_pinned() {
    let rebuildable = Premise::Rebuildable {
        views: [7].into(),
        origin: Some(9),
    };
    let stopped = Premise::Stopped {
        view: 7,
        cause: 6,
        since: 9,
    };
    let encode = |premise: Premise| STORED.encode(&premise.guard(3, Command::Discard(7)));
    assert_eq!(
        encode(rebuildable),
        b"\x19\x05\x00\x01\x07\x01\x09\x05\x19\x02\x03\x08\x07"[..]
    );
    assert_eq!(
        encode(stopped),
        b"\x19\x05\x01\x07\x06\x09\x05\x19\x02\x03\x08\x07"[..]
    );
    assert_eq!(
        encode(Premise::Valid),
        b"\x19\x05\x02\x05\x19\x02\x03\x08\x07"[..]
    );
}

#[test]
fn an_entry_of_an_unknown_kind_is_refused_with_a_reason() {
    let refusal = STORED.decode::<Entry>(b"\x19\x7f").err().expect("an error");
    assert!(refusal.to_string().contains("a later build"));
}

//! A suspension by `memory_limit` may reach the log after the ALTER that changes that limit.

use skewproof_control::*;

/// Whether the view is suspended by a decision that was made under a limit of 1 kB, if `statement`
/// is logged first.
fn is_suspended_after(statement: &str, suspension: LagChange) -> bool {
    let mut state = ControlState::default();
    let append = |state: &mut ControlState, entry: Entry| {
        let bytes = STORED.encode(&entry);
        state.apply(entry, &bytes)
    };
    let define = |state: &mut ControlState, sql: &str| {
        let (id, command) = (
            state.mark.offset,
            skewproof_define::command(state, sql).expect(sql),
        );
        let answer = append(state, Entry::Command { id, command });
        assert!(matches!(answer, Some((_, Ok(_)))), "{sql}");
    };
    define(&mut state, "CREATE STREAM s (k INT)");
    define(
        &mut state,
        "CREATE MATERIALIZED VIEW v WITH (memory_limit = '1 kB') AS SELECT k FROM s",
    );
    let node = Node {
        name: "coordinator-0".into(),
        incarnation: 1,
        role: Role::Coordinator,
        address: "host:1".into(),
    };
    append(&mut state, Entry::Claim { node, follows: 0 });

    let view = state.catalog.view("v").expect("it was defined").id;
    let follows = state.chain;
    let decision = Decision {
        term: state.leader.as_ref().expect("a leader").1,
        follows,
        time_micros: 1,
        changes: vec![Change::Lag(view, suspension)],
    };
    define(&mut state, statement);
    append(&mut state, Entry::Decision(decision));
    assert_ne!(state.chain, follows, "the decision was ignored");
    !state.layout.views[&view].lifecycle.is_active()
}

#[test]
fn a_suspension_counts_only_under_the_limit_that_caused_it() {
    for (limit, is_suspended) in [("1 kB", true), ("none", false), ("1 GB", false)] {
        let alter = format!("ALTER MATERIALIZED VIEW v SET (memory_limit = '{limit}')");
        let suspension = LagChange::OverLimit {
            held: 5000,
            limit: 1024,
        };
        assert_eq!(
            is_suspended_after(&alter, suspension),
            is_suspended,
            "{limit}"
        );
    }
}

#[test]
fn lifting_the_limit_stops_no_other_suspension() {
    let alter = "ALTER MATERIALIZED VIEW v SET (memory_limit = 'none')";
    // The words of a reason mean nothing to the state.
    for reason in [
        "it cannot keep up",
        "it held 5000 bytes, but its memory_limit is 1024 bytes",
    ] {
        assert!(is_suspended_after(alter, LagChange::Suspend(reason.into())));
    }
}

//! Pins the stored encoding, and shows which changes to a stored type it tolerates.
//!
//! That today's types can hold what each release stored is checked with that release's own files,
//! in the end-to-end tests of upgrades.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skewproof_control::{Command, ControlState, Definition, Definitions, Entry, STORED, Subject};
use skewproof_define::try_definition;
use skewproof_query::{Catalog, Value};

mod before {
    #[derive(serde::Serialize)]
    pub enum Change {
        Resize { view: u32, cells: u8 },
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Change {
    Added,
    Resize {
        #[serde(default)]
        reason: String,
        cells: u64,
        view: u32,
    },
}

#[test]
fn new_fields_new_variants_wider_integers_and_another_order_need_no_migration() {
    let stored = STORED.encode(&before::Change::Resize { view: 7, cells: 3 });
    assert_eq!(
        stored,
        b"\x1c\x81\xa6Resize\x82\xa4view\x07\xa5cells\x03"[..]
    );
    let expected = Change::Resize {
        reason: String::new(),
        cells: 3,
        view: 7,
    };
    assert_eq!(STORED.decode::<Change>(&stored).unwrap(), expected);
}

#[test]
fn values_and_keys_that_json_lacks_come_back_exactly() {
    let (digits, scale) = (i128::MIN, 38);
    let doubles = [-0.0, f64::NAN, f64::NEG_INFINITY, 0.1].map(Value::Double);
    let values = BTreeMap::from([
        (Subject::Partitions, vec![Value::Decimal { digits, scale }]),
        (Subject::View(u64::MAX), doubles.into()),
    ]);
    let read: BTreeMap<Subject, Vec<Value>> = STORED.decode(&STORED.encode(&values)).unwrap();
    assert_eq!(postcard::to_stdvec(&read), postcard::to_stdvec(&values));
}

#[test]
fn the_deepest_view_is_read_back_on_an_ordinary_threads_stack() {
    let (catalog, _) = try_definition(&Catalog::default(), "CREATE STREAM s (i int)").unwrap();
    let define = |depth| {
        let sum = " + 1".repeat(depth);
        try_definition(
            &catalog,
            &format!("CREATE MATERIALIZED VIEW v AS SELECT i{sum} FROM s"),
        )
        .ok()
    };
    assert!(define(300).is_none());
    let (catalog, _) = (90..300).rev().find_map(define).unwrap();
    assert!(STORED.decode::<Catalog>(&STORED.encode(&catalog)).unwrap() == catalog);
}

fn replayed(log: &[bytes::Bytes]) -> ControlState {
    let mut state = ControlState::default();
    for bytes in log {
        let answer = state.apply(STORED.decode(bytes).expect("an entry"), bytes);
        assert!(matches!(answer, Some((_, Ok(())))));
    }
    state
}

/// The log of a build that compiles as this one does, except for `differently`.
fn log_of(
    statements: &[String],
    differently: impl Fn(&ControlState, &mut Definition),
) -> Vec<bytes::Bytes> {
    let mut log = Vec::new();
    for (id, sql) in (1..).zip(statements) {
        let state = replayed(&log);
        let (mut definition, _) =
            skewproof_define::compile(&state, Default::default(), sql).expect(sql);
        differently(&state, &mut definition);
        let command = definition.into();
        log.push(STORED.encode(&Entry::Command { id, command }));
    }
    log
}

#[test]
fn a_view_stays_as_another_compiler_made_it() {
    let view = |query| format!("CREATE MATERIALIZED VIEW v AS {query}");
    let statements = ["CREATE STREAM s (k INT)".into(), view("SELECT k FROM s")];
    // This build would make inner views of the first text, and would refuse the second.
    for text in [
        "SELECT k FROM s ORDER BY k LIMIT 3",
        "FROM s |> GRAMMAR OF 2030",
    ] {
        let log = log_of(&statements, |state, definition| {
            let mut next = state.catalog.changed(definition.change.clone()).unwrap();
            if let Some(compiled) = next.views.get_mut("v") {
                definition.sql = view(text);
                std::sync::Arc::make_mut(compiled).sql = view(text);
            }
            definition.change = state.catalog.change_to(&next);
        });
        let state = replayed(&log);
        assert_eq!(Vec::from_iter(state.layout.views.keys()), [&2]);
        assert_eq!(state.layout.views[&2].view.sql, view(text));
        let snapshot: ControlState = STORED.decode(&STORED.encode(&state)).unwrap();
        assert!(snapshot.is_sound(&ControlState::default()));
    }
}

#[test]
fn views_are_shared_as_the_log_says_whatever_this_build_would_choose() {
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT count(*) FROM s WHERE k = {n}");
    let mut statements = vec!["CREATE STREAM s (k INT)".to_owned()];
    statements.extend((0..12).map(view));
    let has_shared_view = |log: Vec<_>| {
        let state = replayed(&log);
        (state.layout.views.keys()).any(|id| *id > state.catalog.last_id)
    };
    assert!(has_shared_view(log_of(&statements, |_, _| {})));
    let never_shares = |_: &ControlState, it: &mut Definition| it.sharing = Default::default();
    assert!(!has_shared_view(log_of(&statements, never_shares)));
}

#[test]
fn a_batch_of_definitions_takes_effect_whole_or_not_at_all() {
    let state = ControlState::default();
    let compile = |state: &_, sql: &str| {
        skewproof_define::compile(state, Default::default(), sql)
            .unwrap()
            .0
    };
    let first = compile(&state, "CREATE STREAM a (k INT)");
    let rival = compile(&state, "CREATE STREAM b (k INT)");
    let second = compile(
        &state.defined(vec![first.clone()]).unwrap(),
        &rival.sql.clone(),
    );
    for (second, streams) in [(second, 2), (rival, 0)] {
        let (statements, turn) = (vec![first.clone(), second], None);
        let command = Command::Define(Definitions {
            statements,
            turn,
            ..Definitions::default()
        });
        let mut state = state.clone();
        state.apply(Entry::Command { id: 1, command }, b"an entry");
        assert_eq!(state.catalog.streams().count(), streams);
    }
}

#[test]
fn formats_26_and_27_are_read_as_they_are_and_their_releases_refuse_what_this_one_writes() {
    for released in [26, 27].map(skewproof_control::StoredFormat) {
        assert_eq!(STORED.decode::<u8>(&released.encode(&7)).unwrap(), 7);
        assert_eq!(STORED.earlier_format(&released.encode(&7)), None);
        assert!(released.decode::<u8>(&STORED.encode(&7)).is_err());
    }
    assert_eq!(STORED.earlier_format(&[25]), Some(25));
}

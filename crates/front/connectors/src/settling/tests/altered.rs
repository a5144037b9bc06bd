//! What each `ALTER` does to a table's rows, with the order of events forced.

use super::*;

const KINDS: [&str; 3] = [ORDERED, VERSIONED, BY_LSN];

fn row(id: i64, n: i64, note: &str) -> String {
    format!(r#""id": {id}, "n": {n}, "note": "{note}", "at": null, "w": 7"#)
}

fn text(value: &str) -> Option<Value> {
    Some(Value::from(value))
}

#[test]
fn a_save_that_lands_after_its_reading_has_been_closed_loses_no_row() {
    let actions = ["SET (nulls = 'exact')", "ADD w INT"];
    for (kind, action) in KINDS
        .into_iter()
        .flat_map(|it| actions.map(|action| (it, action)))
    {
        let mut cluster = Cluster::new(kind);
        cluster.send(0, "c", &row(1, 1, "first"));
        cluster.copy();
        cluster.send(0, "u", &row(1, 2, "second"));
        cluster.send(0, "c", &row(2, 1, "first"));
        let late = cluster.fetch(&mut cluster.start_copier(), 9).unwrap();
        cluster.alter(action);
        let closing = cluster.fetch(&mut cluster.start_copier(), 9).unwrap();
        cluster.land(closing);
        cluster.land(late);
        cluster.copy();
        let notes = [1, 2].map(|id| cluster.value(id, "note"));
        assert_eq!(notes, [text("second"), text("first")], "{kind} {action}");
    }
}

#[test]
fn a_key_whose_version_has_started_again_keeps_its_row() {
    for action in ["SET (nulls = 'exact')", "ADD w INT"] {
        let mut cluster = Cluster::new(VERSIONED);
        for (op, n) in [("c", 1), ("u", 2), ("d", 2)] {
            cluster.send(0, op, &row(1, n, "first"));
        }
        cluster.copy();
        cluster.forget_deletions();
        cluster.send(0, "c", &row(1, 1, "again"));
        cluster.copy();
        cluster.alter(action);
        cluster.copy();
        assert_eq!(cluster.value(1, "note"), text("again"), "{action}");
    }
}

#[test]
fn a_fill_loses_to_a_statement_whichever_lands_first() {
    for (kind, is_late) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(kind);
        (1..=3).for_each(|id| cluster.send(0, "c", &row(id, 1, "first")));
        cluster.copy();
        cluster.alter("ADD w INT");
        let closing = cluster.fetch(&mut cluster.start_copier(), 9).unwrap();
        cluster.land(closing);
        let late = is_late.then(|| cluster.fetch(&mut cluster.start_copier(), 9).unwrap());
        cluster.edit(1, Some("by hand"));
        cluster.edit(2, None);
        late.map(|it| cluster.land(it));
        cluster.copy();
        let notes = [1, 2].map(|id| cluster.value(id, "note"));
        assert_eq!(notes, [text("by hand"), None], "{kind} {is_late}");
        assert_eq!(cluster.value(3, "w"), Some(Value::Int(7)));
    }
}

#[test]
fn a_row_that_is_inserted_after_a_set_outlasts_the_next_alter() {
    let mut cluster = Cluster::new(ORDERED);
    cluster.send(0, "c", &row(1, 1, "first"));
    cluster.copy();
    cluster.edit(1, None);
    cluster.alter("SET (nulls = 'exact')");
    cluster.copy();
    cluster.edit(1, Some("by hand"));
    cluster.alter("ADD w INT");
    cluster.copy();
    assert_eq!(cluster.value(1, "note"), text("by hand"));
}

#[test]
fn changes_that_lacked_a_column_are_applied_once_it_is_gone_unless_that_could_undo_a_statement() {
    let actions = ["DROP note", "RENAME note TO remark"];
    for (kind, action) in KINDS
        .into_iter()
        .flat_map(|it| actions.map(|action| (it, action)))
    {
        for has_statement in [false, true] {
            let mut cluster = Cluster::new(kind);
            for id in [1, 2] {
                cluster.send(0, "c", &row(id, 1, "first"));
                cluster.send(
                    0,
                    "u",
                    &format!(r#""id": {id}, "n": 2, "remark": "second""#),
                );
            }
            cluster.copy();
            assert_eq!(cluster.count_rejects("has no field for"), 2);
            if has_statement {
                cluster.edit(2, None);
            }
            cluster.alter(action);
            cluster.copy();
            if has_statement {
                assert_eq!(cluster.value(2, "n"), None, "{kind} {action}");
                assert_eq!(cluster.count_rejects("SET or RESET"), 1);
                cluster.alter("RESET (nulls)");
                cluster.copy();
            }
            assert_eq!(
                cluster.value(1, "n"),
                Some(Value::Int(2)),
                "{kind} {action}"
            );
        }
    }
}

#[test]
fn a_column_that_its_source_renamed_first_is_filled() {
    for kind in KINDS {
        let mut cluster = Cluster::new(kind);
        cluster.send(0, "c", r#""id": 1, "n": 1, "remark": "first""#);
        cluster.copy();
        cluster.alter("RENAME note TO remark");
        cluster.copy();
        assert_eq!(cluster.value(1, "remark"), text("first"), "{kind}");
    }
}

#[test]
fn an_added_column_is_filled_whatever_has_become_of_the_others() {
    for kind in KINDS {
        let mut cluster = Cluster::new(kind);
        cluster.alter("ADD exact TEXT");
        cluster.send(0, "c", &format!(r#"{}, "exact": "e""#, row(1, 1, "first")));
        cluster.copy();
        for action in ["DROP note", "RENAME exact TO note", "ADD w INT"] {
            cluster.alter(action);
            cluster.copy();
        }
        let values = ["note", "w"].map(|it| cluster.value(1, it));
        assert_eq!(values, [text("e"), Some(Value::Int(7))], "{kind}");
    }
}

#[test]
fn a_dropped_columns_value_never_fills_the_column_that_takes_its_name() {
    for kind in KINDS {
        let mut cluster = Cluster::new(kind);
        cluster.send(0, "c", &row(1, 1, "first"));
        for action in [
            "DROP note",
            "ADD note TEXT",
            "ADD w INT",
            "SET (nulls = 'exact')",
        ] {
            cluster.copy();
            cluster.alter(action);
        }
        cluster.copy();
        let values = ["note", "w"].map(|it| cluster.value(1, it));
        assert_eq!(values, [Some(Value::Null), Some(Value::Int(7))], "{kind}");
    }
}

#[test]
fn the_greatest_of_the_rejected_versions_wins_in_any_order_and_partition() {
    for partitions in [[0, 0, 0], [1, 0, 1], [0, 1, 1]] {
        let mut cluster = Cluster::new(VERSIONED);
        for (partition, n) in partitions.into_iter().zip([2, 3, 1]) {
            cluster.send(partition, "u", &format!(r#""id": 1, "n": {n}, "at": 1"#));
        }
        cluster.copy_by(1);
        cluster.alter("SET (epoch = 'at=ms')");
        cluster.copy_by(1);
        assert_eq!(cluster.value(1, "n"), Some(Value::Int(3)), "{partitions:?}");
    }
}

#[test]
fn a_rejected_version_from_before_a_forgotten_deletion_stays_out() {
    let mut cluster = Cluster::new(VERSIONED);
    for (op, n) in [("c", 5), ("d", 5), ("c", 1)] {
        cluster.send(0, op, &format!(r#""id": 1, "n": {n}, "at": 1"#));
        cluster.copy();
        cluster.forget_deletions();
    }
    cluster.alter("SET (epoch = 'at=ms')");
    cluster.copy();
    assert_eq!(cluster.value(1, "n"), Some(Value::Int(1)));
}

#[test]
fn a_null_that_no_row_explains_is_rejected() {
    for (kind, is_added) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(kind);
        cluster.send(0, "c", r#""id": 1, "n": 1, "list": [1]"#);
        cluster.send(0, "u", r#""id": 1, "n": 2, "list": null"#);
        match is_added {
            true => cluster.copy(),
            false => cluster.topic[0].is_dropped = true,
        }
        cluster.alter("ADD list JSONB");
        cluster.copy();
        assert_eq!(
            cluster.count_rejects("column \"list\": its null"),
            1,
            "{kind} {is_added}"
        );
    }
}

#[test]
fn a_row_stays_under_its_old_key_if_the_new_one_does_not_fit() {
    let mut cluster = Cluster::new(ORDERED);
    cluster.send(0, "c", &row(1, 1, "first"));
    let source = r#""source": {"connector": "postgresql", "lsn": 9, "txId": 2}"#;
    for (op, part, id) in [("d", "before", 1), ("c", "after", 1 << 40)] {
        let row = row(id, 1, "first");
        cluster.write(
            0,
            format!(r#"{{"op": "{op}", "{part}": {{{row}}}, {source}}}"#),
        );
    }
    cluster.copy();
    assert_eq!(cluster.value(1, "note"), text("first"));
    assert_eq!(cluster.count_rejects("stays under its old key"), 1);
}

#[test]
fn a_deletion_with_the_greatest_timestamp_can_be_saved() {
    let mut cluster = Cluster::new(ORDERED);
    cluster.send(0, "c", &row(1, 1, "first"));
    cluster.send(0, "d", &row(1, 1, "first"));
    cluster.topic[1].message.millis = i64::MAX as u64;
    cluster.send(0, "c", &row(2, 1, "first"));
    cluster.copy();
    assert_eq!(
        [1, 2].map(|id| cluster.value(id, "note")),
        [None, text("first")]
    );
}

#[test]
fn a_renamed_column_takes_nothing_from_an_old_field_of_its_new_name() {
    for kind in KINDS {
        let mut cluster = Cluster::new(kind);
        for (id, note) in [(1, "null"), (2, r#""own""#)] {
            let row = format!(r#""id": {id}, "n": 1, "note": {note}, "memo": "other", "w": 7"#);
            cluster.send(0, "c", &row);
        }
        cluster.copy();
        for action in ["RENAME note TO memo", "ADD w INT", "SET (nulls = 'exact')"] {
            cluster.alter(action);
            cluster.copy();
            let memos = [1, 2].map(|id| cluster.value(id, "memo"));
            assert_eq!(memos, [Some(Value::Null), text("own")], "{kind} {action}");
        }
        assert_eq!(cluster.value(2, "w"), Some(Value::Int(7)), "{kind}");
        if kind == ORDERED {
            assert_eq!(cluster.count_rejects("former names"), 2);
            cluster.alter("SET (fields = 'memo = memo')");
            cluster.copy();
            assert_eq!(cluster.value(2, "memo"), text("other"));
        }
    }
}

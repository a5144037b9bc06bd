//! Flattened rows, and other sources than PostgreSQL, get the same guards as its whole events.

use super::*;

#[test]
fn the_halves_of_a_keys_update_are_paired_by_any_place_in_the_sources_log() {
    let of_mysql = |op, id: i64| {
        let part = if op == "d" { "before" } else { "after" };
        let source = r#"{"connector": "mysql", "file": "a", "pos": 4, "row": 0, "txId": null}"#;
        format!(r#"{{"op": "{op}", "{part}": {{"id": {id}}}, "source": {source}}}"#)
    };
    let flattened =
        |op, id: i64| format!(r#"{{"id": {id}, "__op": "{op}", "__lsn": 9, "__txId": 2}}"#);
    for half in [&of_mysql as &dyn Fn(_, _) -> _, &flattened] {
        let mut cluster = Cluster::new(ORDERED);
        cluster.write(0, r#"{"id": 1}"#.into());
        cluster.write(0, half("d", 1));
        cluster.write(0, half("c", 1 << 40));
        cluster.copy();
        assert_eq!(cluster.value(1, "id"), Some(Value::Int(1)));
    }
}

#[test]
fn a_sources_own_column_deletes_no_row() {
    let mut cluster = Cluster::new(ORDERED);
    cluster.write(0, r#"{"id": 1, "_deleted": true, "__op": "c"}"#.into());
    cluster.copy();
    assert_eq!(cluster.value(1, "id"), Some(Value::Int(1)));
}

#[test]
fn a_flattened_row_with_an_lsn_may_have_an_array_of_several_dimensions() {
    let mut cluster = Cluster::new(ORDERED);
    cluster.alter("ADD list JSONB");
    cluster.write(
        0,
        r#"{"id": 1, "list": ["a"], "__op": "c", "__lsn": 9}"#.into(),
    );
    cluster.copy();
    assert_eq!(cluster.count_rejects("several dimensions"), 1);
}

#[test]
fn a_deletion_whose_key_is_made_up_spares_the_row_that_has_that_key() {
    let (plain, zoned) = ("", r#", "name": "io.debezium.time.ZonedTime""#);
    let cases = [
        (Some(plain), "another", false),
        (Some(plain), "own", true),
        (Some(plain), "", true),
        // Debezium makes up these values, and not the key.
        (Some(r#", "default": "new""#), "new", true),
        (Some(zoned), "00:00:00Z", true),
        (None, "new", true),
    ];
    for (attributes, before, is_deleted) in cases {
        let schema = attributes.map_or("null".into(), |it| {
            let note = format!(r#"{{"field": "note", "type": "string"{it}}}"#);
            format!(
                r#"{{"type": "struct", "fields": [{{"field": "before", "fields": [{note}]}}]}}"#
            )
        });
        let source = r#"{"connector": "postgresql"}"#;
        let event = format!(
            r#"{{"op": "d", "before": {{"id": 0, "note": "{before}"}}, "source": {source}}}"#
        );
        let mut cluster = Cluster::new(ORDERED);
        cluster.send(0, "c", r#""id": 0, "note": "own""#);
        cluster.write(0, format!(r#"{{"schema": {schema}, "payload": {event}}}"#));
        cluster.copy();
        assert_eq!(cluster.value(0, "id").is_none(), is_deleted, "{before}");
    }
}

#[test]
fn a_flattened_update_without_a_key_must_find_its_row() {
    let mut cluster = Cluster::new(ORDERED);
    for (op, id) in [("c", 1), ("u", 1), ("u", 2)] {
        cluster.write(0, format!(r#"{{"id": {id}, "__op": "{op}"}}"#));
    }
    cluster.copy();
    assert_eq!((cluster.value(2, "id"), cluster.rejects.len()), (None, 1));
}

#[test]
fn any_spelling_of_true_marks_a_deletion() {
    for flag in ["true", "1", "\"True\""] {
        let mut cluster = Cluster::new(ORDERED);
        cluster.write(0, format!(r#"{{"id": 1, "__deleted": {flag}}}"#));
        cluster.copy();
        assert_eq!(cluster.value(1, "id"), None, "{flag}");
    }
}

#[test]
fn a_flattened_insertion_after_another_rows_deletion_is_no_update_of_a_key() {
    let mut cluster = Cluster::new(ORDERED);
    cluster.alter("ADD list JSONB");
    cluster.write(0, r#"{"id": 1, "__op": "d", "__deleted": "true"}"#.into());
    cluster.write(0, r#"{"id": 2, "list": null, "__op": "c"}"#.into());
    cluster.copy();
    assert_eq!(cluster.value(2, "list"), Some(Value::Null));
}

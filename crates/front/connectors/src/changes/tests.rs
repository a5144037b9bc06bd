//! Messages of each kind, and the records that they become.

use skewproof_http::decode_objects;
use skewproof_query::{Catalog, Value};
use skewproof_sql::Define;

use super::*;
use crate::lsn::LsnOrder;

mod debezium;
mod declarations;
mod stand_ins;

fn changes(definition: &str) -> Changes {
    let mut catalog = Catalog::default();
    catalog
        .apply(&format!("CREATE TABLE t {definition}"))
        .unwrap();
    Changes::new(catalog.stream("t").unwrap()).unwrap()
}

fn raw<'a>(key: Option<&'a str>, value: Option<&'a str>) -> Raw<'a> {
    Raw {
        key: key.map(str::as_bytes),
        value: value.map(str::as_bytes),
        updates_key: false,
        ..Raw::default()
    }
}

/// The decoded record with its columns between bars, or else the error.
fn read(definition: &str, key: Option<&str>, value: Option<&str>) -> String {
    let changes = changes(definition);
    let stream = changes.stream();
    let record = match changes.read_after(raw(key, value), &mut None) {
        Ok(Some(mut change)) => {
            LsnOrder::default().give_version(0, &mut change, stream);
            change.to_json(stream).into_bytes()
        }
        Ok(None) => return "nothing".into(),
        Err(error) => return error,
    };
    let (batch, mut faults) = decode_objects(stream, &[&record]).unwrap();
    faults.remove(&0).unwrap_or_else(|| {
        let show = |array: &arrow::array::ArrayRef| match Value::from_array(array, 0) {
            Value::Null => String::new(),
            value => value.to_string(),
        };
        Vec::from_iter(batch.columns().iter().map(show)).join("|")
    })
}

const PLAIN: &str = "(id INT PRIMARY KEY, name TEXT NOT NULL) WITH (kafka_topic = 't')";

#[test]
fn upserts_and_tombstones_take_a_missing_key_from_the_messages_key() {
    let value = Some(r#"{"name": "a", "other": [1]}"#);
    for key in [
        "7",
        r#"{"ID": 7}"#,
        r#"{"schema": {"type": "int32"}, "payload": 7}"#,
    ] {
        assert_eq!(read(PLAIN, Some(key), value), "7|a|");
        assert_eq!(read(PLAIN, Some(key), None), "7||t");
    }
    assert_eq!(
        read(PLAIN, Some("x"), Some(r#"{"id": 1, "name": "a"}"#)),
        "1|a|"
    );
    assert_eq!(
        read(PLAIN, None, Some(r#"{"id": 1, "__deleted": "true"}"#)),
        "1||t"
    );
    assert!(read(PLAIN, None, None).contains("column \"id\""));
    assert!(read(PLAIN, Some("1, \"name\": \"x\""), None).contains("column \"id\""));

    let named = "(name TEXT PRIMARY KEY) WITH (kafka_topic = 't', message_key = 'json')";
    for (key, expected) in [("ab", "ab|t"), ("\"ab\"", "ab|t"), ("12", "12|t")] {
        assert_eq!(read(named, Some(key), None), expected);
    }
}

#[test]
fn a_change_event_puts_its_after_or_deletes_its_before() {
    let event =
        |op, before, after| format!(r#"{{"op": "{op}", "before": {before}, "after": {after}}}"#);
    let (old, new) = (r#"{"id": 1, "name": null}"#, r#"{"id": 1, "name": "new"}"#);
    let read = |value: String| read(PLAIN, Some(r#"{"id": 1}"#), Some(&value));
    for op in ["c", "r", "u"] {
        assert_eq!(read(event(op, old, new)), "1|new|");
    }
    assert_eq!(read(event("d", old, "null")), "1||t");
    assert_eq!(read(event("d", "null", "null")), "1||t");
    assert!(read(event("t", "null", "null")).contains("delete just those"));
    let toasted = r#"{"id": 1, "name": "__debezium_unavailable_value"}"#;
    assert!(read(event("u", "null", toasted)).contains("REPLICA IDENTITY FULL"));
}

#[test]
fn a_version_can_come_from_the_events_source() {
    let table = |format| {
        format!(
            "(id INT PRIMARY KEY, __source_lsn BIGINT) WITH (kafka_topic = 't', version_column = '__source_lsn'{format})"
        )
    };
    let event = r#"{"op": "d", "before": {"id": 1}, "source": {"lsn": 42, "db": "x"}}"#;
    assert_eq!(read(&table(""), None, Some(event)), "1|42|t");
    assert_eq!(
        read(&table(", format = 'debezium'"), Some("1"), None),
        "1|1|t"
    );
    let own = "(id INT PRIMARY KEY, v INT) WITH (kafka_topic = 't', version_column = 'v')";
    assert!(read(own, Some("1"), None).contains("no version"));
    assert_eq!(read(&table(""), Some("1"), None), "1|1|t");
}

#[test]
fn a_tombstone_that_follows_its_deletion_is_nothing() {
    let event = r#"{"op": "d", "before": {"id": 1, "v": 7}, "source": {"lsn": 42, "db": "x"}}"#;
    for version in ["__source_lsn", "v"] {
        let options =
            format!("kafka_topic = 't', version_column = '{version}', format = 'debezium'");
        let changes = changes(&format!(
            "(id INT PRIMARY KEY, {version} BIGINT) WITH ({options})"
        ));
        let (key, mut deletion) = (Some(r#"{"id": 1}"#), None);
        let mut read = |value| changes.read_after(raw(key, value), &mut deletion);
        assert!(matches!(read(Some(event)), Ok(Some(_))));
        assert_eq!(read(None), Ok(None));
        assert_ne!(read(None), Ok(None));
    }
}

#[test]
fn logical_types_follow_the_schema_or_else_the_definition() {
    let table = "(d DATE PRIMARY KEY, t TIMESTAMP, p DECIMAL(8,2), f DOUBLE PRECISION) WITH (kafka_topic = 't')";
    let event = r#"{"op": "c", "after": {"d": -1, "t": 1500, "p": "z8c=", "f": {"scale": 1, "value": "GQ=="}}}"#;
    assert_eq!(
        read(
            &table.replace("'t'", "'t', epoch = 'us', decimals = 'base64'"),
            None,
            Some(&event.replace("1500", "1714557600001500"))
        ),
        "1969-12-31|2024-05-01 10:00:00.0015|-123.45|2.5|"
    );
    let without_epoch = table.replace("'t'", "'t', decimals = 'base64'");
    assert!(read(&without_epoch, None, Some(event)).contains("say epoch ="));

    let schema = r#"{"fields": [{"field": "after", "fields": [
        {"field": "d", "name": "io.debezium.time.Date"},
        {"field": "t", "name": "io.debezium.time.Timestamp"},
        {"field": "p", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "1"}},
        {"field": "f", "name": "io.debezium.data.VariableScaleDecimal"}]}]}"#;
    let wrapped = format!(r#"{{"schema": {schema}, "payload": {event}}}"#);
    assert_eq!(
        read(table, None, Some(&wrapped)),
        "1969-12-31|1970-01-01 00:00:01.5|-1234.50|2.5|"
    );

    for extreme in [
        "9223372036854775807",
        "-9223372036854775808",
        "2147483647",
        "-2147483648",
    ] {
        for event in [event.replace("1500", extreme), event.replace("-1", extreme)] {
            for unit in ["'t', epoch = 's'", "'t', epoch = 'us'"] {
                read(&table.replace("'t'", unit), None, Some(&event));
            }
        }
    }
}

#[test]
fn a_deletions_mark_may_be_in_upper_case() {
    let value = r#"{"ID": 1, "NAME": "a", "__DELETED": "true"}"#;
    assert_eq!(read(PLAIN, None, Some(value)), "1||t");
}

#[test]
fn a_bare_key_may_follow_a_registrys_prefix() {
    assert_eq!(read(PLAIN, Some("\0\0\0\0\u{1}7"), None), "7||t");
}

#[test]
fn a_streams_paths_into_an_event_are_read_by_its_schema() {
    let mut catalog = Catalog::default();
    let options = "kafka_topic = 't', epoch = 'ms', fields = 'placed = after.placed'";
    (catalog.apply(&format!(
        "CREATE STREAM s (placed TIMESTAMP) WITH ({options})"
    )))
    .unwrap();
    let stream = catalog.stream("s").unwrap();
    let event = r#"{"schema": {"type": "struct", "fields": [{"field": "op"}, {"field": "after", "fields": [
        {"field": "NAME", "name": "io.debezium.time.MicroTimestamp"}]}]}, "payload": {"op": "c", "after": {"NAME": 1500}}}"#;
    for event in ["placed", "PLACED"].map(|it| event.replace("NAME", it)) {
        let records = Records::default().read(stream, event.as_bytes()).unwrap();
        let (batch, _) = decode_objects(stream, &[&records[0]]).unwrap();
        assert_eq!(
            Value::from_array(batch.column(0), 0),
            Value::Timestamp(1500)
        );
    }
}

#[test]
fn a_key_of_eight_bytes_is_json_only_if_the_table_says_so() {
    let key = Some("\0\0\0\0\u{1}123");
    assert!(read(PLAIN, key, None).contains("say message_key = 'json'"));
    assert_eq!(
        read(PLAIN, key, Some(r#"{"id": 20001331, "name": "a"}"#)),
        "20001331|a|"
    );
    assert_eq!(
        read(
            &PLAIN.replace("'t'", "'t', message_key = 'json'"),
            key,
            None
        ),
        "123||t"
    );
}

#[test]
fn a_field_that_has_a_columns_very_name_is_no_mark() {
    let table = "(id INT PRIMARY KEY, \"_Deleted\" BOOLEAN) WITH (kafka_topic = 't')";
    assert_eq!(
        read(table, None, Some(r#"{"id": 1, "_Deleted": true}"#)),
        "1|t|"
    );
}

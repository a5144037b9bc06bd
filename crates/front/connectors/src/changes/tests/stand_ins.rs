//! Values that Debezium also sends for others, in the forms that version 3.7 gives them.

use serde_json::{Value as Json, json};

use super::*;

fn table(ty: &str, options: &str) -> String {
    format!("(id INT PRIMARY KEY, v {ty}) WITH (kafka_topic = 't'{options})")
}

/// An update of PostgreSQL's, with a schema if `field` is not null.
fn update(value: Json, mut field: Json) -> String {
    let payload =
        json!({"op": "u", "after": {"id": 1, "v": value}, "source": {"connector": "postgresql"}});
    if field.is_null() {
        return payload.to_string();
    }
    (field["field"], field["optional"]) = ("v".into(), true.into());
    let schema = json!({"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": [field]}]});
    json!({"schema": schema, "payload": payload}).to_string()
}

fn named(name: &str) -> Json {
    json!({"type": "int64", "name": format!("io.debezium.time.{name}")})
}

fn doubts(ty: &str, options: &str, event: &str) -> Doubts {
    let change = changes(&table(ty, options)).read_after(raw(None, Some(event)), &mut None);
    change.unwrap().unwrap().doubts
}

#[test]
fn a_value_that_may_stand_for_another_needs_the_option_that_its_reject_names() {
    let texts = json!({"type": "array", "items": {"type": "string"}});
    for (ty, event, before, option, expected) in [
        (
            "INT",
            update(json!(0), json!({"default": 0})),
            "",
            "defaults = 'exact'",
            "0",
        ),
        (
            "JSONB",
            update(json!(["a"]), texts),
            "",
            "arrays = 'flat'",
            r#"["a"]"#,
        ),
        (
            "JSONB",
            update(json!(["a"]), Json::Null),
            "",
            "arrays = 'flat'",
            r#"["a"]"#,
        ),
        (
            "TIMESTAMP",
            update(json!(1500), Json::Null),
            ", epoch = 'us'",
            "epoch = 'v=ms'",
            "1970-01-01 00:00:01.5",
        ),
    ] {
        let error = read(&table(ty, before), None, Some(&event));
        assert!(
            error.contains(option.split('\'').next().unwrap()),
            "{error}"
        );
        let declared = table(ty, &format!(", {option}"));
        assert_eq!(
            read(&declared, None, Some(&event)),
            format!("1|{expected}|")
        );
    }
    let other = update(json!(1), json!({"default": 0}));
    assert_eq!(read(&table("INT", ""), None, Some(&other)), "1|1|");
}

#[test]
fn a_time_is_read_by_its_schema_or_rejected_with_debeziums_setting() {
    for (ty, name, value, expected) in [
        ("TEXT", "MicroTime", 36_672_000_000, "1|10:11:12|"),
        ("TEXT", "Time", 10_500, "1|00:00:10.5|"),
        ("TEXT", "MicroTime", -3_600_000_000, "1|-01:00:00|"),
        ("TEXT", "MicroDuration", 1, "interval.handling.mode"),
        (
            "TIMESTAMP",
            "NanoTimestamp",
            i64::MAX,
            "time.precision.mode",
        ),
        (
            "TIMESTAMP",
            "NanoTimestamp",
            i64::MIN,
            "time.precision.mode",
        ),
    ] {
        let found = read(
            &table(ty, ""),
            None,
            Some(&update(json!(value), named(name))),
        );
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn debeziums_own_time_keeps_its_unit_under_another_name() {
    let renamed = table("TIMESTAMP", ", epoch = 'us', fields = 'v = __source_ts_ms'");
    let row = r#"{"id": 1, "__source_ts_ms": 1000, "__deleted": "false"}"#;
    assert_eq!(read(&renamed, None, Some(row)), "1|1970-01-01 00:00:01|");
}

#[test]
fn a_null_is_doubted_for_any_array_and_for_long_bits() {
    let bits = |length| json!({"name": "io.debezium.data.Bits", "parameters": {"length": length}});
    for (ty, field, expected) in [
        (
            "JSONB",
            json!({"type": "array", "items": {"type": "int32"}}),
            &[1][..],
        ),
        ("TEXT", bits("2147483647"), &[1]),
        ("TEXT", bits("8"), &[]),
    ] {
        assert_eq!(doubts(ty, "", &update(Json::Null, field)).nulls, expected);
    }
}

#[test]
fn a_null_is_suspected_to_be_nan_only_where_decimals_are_bytes() {
    let bytes = json!({"name": "io.debezium.data.VariableScaleDecimal"});
    for (options, field, is_suspect) in [
        ("", bytes.clone(), true),
        ("", Json::Null, true),
        (", nulls = 'exact'", bytes, false),
        (", decimals = 'digits'", Json::Null, false),
        ("", json!({"type": "string"}), false),
    ] {
        let found = doubts("NUMERIC", options, &update(Json::Null, field));
        assert_eq!(found.suspicion.is_some(), is_suspect, "{options}");
    }
}

//! Messages that could mean two things, and the options that settle each.

use proptest::prelude::*;

use super::*;

struct Case {
    columns: &'static str,
    key: Option<&'static str>,
    value: Option<&'static str>,
    /// Each option that the reject must name, and the record that it gives.
    meanings: &'static [(&'static str, &'static str)],
}

const fn of_value(
    columns: &'static str,
    value: &'static str,
    meanings: &'static [(&'static str, &'static str)],
) -> Case {
    Case {
        columns,
        key: None,
        value: Some(value),
        meanings,
    }
}

const DIGITS: &str = "decimals = 'digits'";
const BASE_64: &str = "decimals = 'base64'";
const CASES: [Case; 13] = [
    of_value(
        "id INT PRIMARY KEY, v TIMESTAMP",
        r#"{"op": "c", "after": {"id": 1, "v": 1714557600123000}}"#,
        &[
            ("epoch = 'us'", "1|2024-05-01 10:00:00.123|"),
            ("epoch = 'us, v=ms'", "1|56302-03-03 16:02:03|"),
        ],
    ),
    of_value(
        "id INT PRIMARY KEY, v TIMESTAMP",
        r#"{"id": 1, "v": 1790000000.5}"#,
        &[("epoch = 's'", "1|2026-09-21 14:13:20.5|")],
    ),
    of_value(
        "id INT PRIMARY KEY, v DECIMAL(10, 0)",
        r#"{"op": "c", "after": {"id": 1, "v": "1234"}}"#,
        &[(DIGITS, "1|1234|"), (BASE_64, "1|-2658824|")],
    ),
    of_value(
        "id INT PRIMARY KEY, v DECIMAL(10, 2)",
        r#"{"id": 1, "v": "1234"}"#,
        &[(DIGITS, "1|1234.00|"), (BASE_64, "1|-26588.24|")],
    ),
    of_value(
        "id INT PRIMARY KEY, v NUMERIC",
        r#"{"id": 1, "v": "1981", "__op": "c"}"#,
        &[(DIGITS, "1|1981|")],
    ),
    of_value(
        "id INT PRIMARY KEY, v JSONB",
        r#"{"id": 1, "v": "[1]"}"#,
        &[
            ("format = 'plain'", "1|\"[1]\"|"),
            ("format = 'flattened'", "1|[1]|"),
        ],
    ),
    of_value(
        "id INT PRIMARY KEY, v DATE",
        r#"{"id": 1, "v": 19844}"#,
        &[("format = 'flattened'", "1|2024-05-01|")],
    ),
    of_value(
        "id INT PRIMARY KEY, v JSONB",
        r#"{"op": "c", "after": {"id": 1, "v": [null]}}"#,
        &[("nulls = 'exact'", "1|[null]|")],
    ),
    of_value(
        "id INT PRIMARY KEY, op TEXT, after JSONB",
        r#"{"id": 1, "op": "c", "after": {"id": 2}}"#,
        &[
            ("format = 'plain'", "1|c|{\"id\": 2}|"),
            ("format = 'debezium'", "2|||"),
        ],
    ),
    of_value(
        "id INT PRIMARY KEY, v INT",
        r#"{"id": 9, "type": "DELETE", "data": [{"id": 1, "v": 5}]}"#,
        &[("format = 'plain'", "9||")],
    ),
    Case {
        columns: "id TEXT PRIMARY KEY",
        key: Some("\"a\""),
        value: None,
        meanings: &[
            ("message_key = 'json'", "a|t"),
            ("message_key = 'text'", "\"a\"|t"),
        ],
    },
    Case {
        columns: "id DECIMAL(10, 0) PRIMARY KEY",
        key: Some(r#"{"id": "1234"}"#),
        value: None,
        meanings: &[(DIGITS, "1234|t"), (BASE_64, "-2658824|t")],
    },
    Case {
        columns: "id TEXT PRIMARY KEY",
        key: Some("item:a"),
        value: Some(r#"{"id": "a"}"#),
        meanings: &[("message_key = 'other'", "a|")],
    },
];

/// Messages with one meaning, from which a reader might draw conclusions about the others.
const CLEAR: [(Option<&str>, Option<&str>); 9] = [
    (
        None,
        Some(r#"{"op": "c", "after": {"id": 1, "v": "AJY="}}"#),
    ),
    (None, Some(r#"{"op": "c", "after": {"id": 1, "v": "1.5"}}"#)),
    (None, Some(r#"{"op": "c", "after": {"id": 1, "v": [0.5]}}"#)),
    (None, Some(r#"{"op": "u", "after": {"id": 1, "v": null}}"#)),
    (
        None,
        Some(r#"{"op": "u", "before": {"id": 1}, "after": {"id": 1}}"#),
    ),
    (
        Some(r#"{"n": 1}"#),
        Some(r#"{"op": "d", "before": {"id": 0}, "source": {"lsn": 1}}"#),
    ),
    (Some("a"), Some("{}")),
    (
        None,
        Some(
            r#"{"schema": {"fields": [{"field": "v", "type": "string"}]}, "payload": {"id": 1, "v": "1234"}}"#,
        ),
    ),
    (
        None,
        Some(
            r#"{"schema": {"fields": [{"field": "v", "type": "bytes"}]}, "payload": {"id": 1, "v": "1234"}}"#,
        ),
    ),
];

#[test]
fn a_message_with_two_meanings_is_rejected_with_the_options_that_give_each() {
    for case in &CASES {
        let read = |options: &str| {
            let definition = format!("({}) WITH (kafka_topic = 't'{options})", case.columns);
            read(&definition, case.key, case.value)
        };
        for (option, record) in case.meanings {
            let (reject, name) = (read(""), option.split('\'').next().unwrap());
            assert!(reject.contains(name), "{reject} does not name {name}");
            assert_eq!(read(&format!(", {option}")), *record);
        }
    }
}

#[test]
fn an_unknown_envelope_is_no_row_of_nulls() {
    let table = "(id INT PRIMARY KEY, v INT, ts INT) WITH (kafka_topic = 't')";
    for value in [
        r#"{"before": {"id": 1, "v": 5}, "after": null}"#,
        r#"{"after": null, "ts": 7}"#,
        r#"{"payload": {"op": "c", "after": {"id": 1, "v": 5}}}"#,
        r#"{"type": "delete", "ts": 7, "data": {"id": 1, "v": 5}}"#,
        r#"{"op": "c", "after": {"Value": {"id": 1, "v": 5}}}"#,
        r#"{"event": "viewed", "__deleted": "false"}"#,
    ] {
        let changes = changes(table);
        assert!(
            changes
                .read_after(raw(Some("1"), Some(value)), &mut None)
                .is_err(),
            "{value}"
        );
    }
    let nested = r#"{"v": 5, "owner": {"id": 2, "v": 6}}"#;
    assert_eq!(read(table, Some("1"), Some(nested)), "1|5||");
    assert_eq!(read(table, Some("1"), Some("{}")), "1|||");
}

#[test]
fn keys_that_are_only_spelt_differently_agree() {
    for (ty, key, value) in [
        ("DECIMAL(5, 2)", "1.5", "\"1.50\""),
        (
            "TIMESTAMP",
            "2024-05-01T12:00:00+02",
            "\"2024-05-01 10:00:00\"",
        ),
        ("CHAR(3)", "a", "\"a  \""),
        ("BIGINT", "\"7\"", "7"),
        ("TEXT", "\"a\"", "\"a\""),
        ("TEXT", "é", "\"\\u00e9\""),
    ] {
        let table = format!("(id {ty} PRIMARY KEY) WITH (kafka_topic = 't')");
        let record = read(&table, Some(key), Some(&format!(r#"{{"id": {value}}}"#)));
        assert!(record.ends_with('|'), "{ty}: {record}");
    }
}

proptest! {
    #[test]
    fn a_message_means_the_same_whatever_came_before_it(
        table in 0..CASES.len(),
        messages in prop::collection::vec(0..CASES.len() + CLEAR.len(), 1..30),
    ) {
        let definition = format!("({}) WITH (kafka_topic = 't')", CASES[table].columns);
        let all = Vec::from_iter(CASES.iter().map(|it| (it.key, it.value)).chain(CLEAR));
        let (experienced, mut deletion) = (changes(&definition), None);
        for (key, value) in messages.into_iter().map(|it| all[it]) {
            let fresh = Changes::new(&experienced.stream).unwrap();
            prop_assert_eq!(
                experienced.read_after(raw(key, value), &mut deletion),
                fresh.read_after(raw(key, value), &mut None)
            );
        }
    }
}

//! Values as Debezium writes them for PostgreSQL, MySQL and SQL Server, in each form of message.
//!
//! The types and their schemas are from the tables of type mappings in Debezium's documentation.

use serde_json::{Value as Json, json};

use super::*;

/// The source's type | the column's | the schema's type | its name | the JSON | the source's value | the
/// option that it needs without a schema. Decimals have the scale 2.
const VALUES: &str = r#"
postgresql TIMESTAMP    | TIMESTAMP   | int64  | io.debezium.time.MicroTimestamp | 1529507596945104 | 2018-06-20 15:13:16.945104 | epoch = 'v=us'
postgresql TIMESTAMP(3) | TIMESTAMP   | int64  | io.debezium.time.Timestamp | -1500 | 1969-12-31 23:59:58.5 | epoch = 'v=ms'
postgresql TIMESTAMP    | TIMESTAMP   | string | io.debezium.time.IsoTimestamp | "2019-07-09T02:28:57.123456Z" | 2019-07-09 02:28:57.123456 |
postgresql TIMESTAMPTZ  | TIMESTAMPTZ | string | io.debezium.time.ZonedTimestamp | "2018-06-20T13:37:03.000000Z" | 2018-06-20 13:37:03+00 |
postgresql DATE         | DATE        | int32  | io.debezium.time.Date | 17702 | 2018-06-20 |
postgresql DATE         | DATE        | string | io.debezium.time.IsoDate | "2017-09-15Z" | 2017-09-15 |
postgresql TIME         | BIGINT      | int64  | io.debezium.time.MicroTime | 3600000000 | 3600000000 |
postgresql NUMERIC(9,2) | DECIMAL(9,2) | bytes | org.apache.kafka.connect.data.Decimal | "z8c=" | -123.45 | decimals = 'base64'
postgresql NUMERIC(9,2) | DECIMAL(9,2) | bytes | org.apache.kafka.connect.data.Decimal | "1234" | -26588.24 | decimals = 'base64'
postgresql NUMERIC      | NUMERIC     | struct | io.debezium.data.VariableScaleDecimal | {"scale": 1, "value": "GQ=="} | 2.5 |
postgresql NUMERIC      | NUMERIC     | string | | "1234" | 1234 | decimals = 'digits'
postgresql NUMERIC      | NUMERIC     | string | | "12.34" | 12.34 |
postgresql FLOAT8       | FLOAT8      | double | | "Infinity" | Infinity |
postgresql JSONB        | JSONB       | string | io.debezium.data.Json | "{\"a\": 1}" | {"a": 1} |
postgresql JSONB        | TEXT        | string | io.debezium.data.Json | "null" | null |
mysql DATETIME          | TIMESTAMP   | int64  | io.debezium.time.Timestamp | 1529476623000 | 2018-06-20 06:37:03 | epoch = 'v=ms'
mysql DATETIME          | TIMESTAMP   | int64  | org.apache.kafka.connect.data.Timestamp | 0 | 1970-01-01 00:00:00 |
mysql TIMESTAMP         | TIMESTAMP   | string | io.debezium.time.ZonedTimestamp | "2018-06-20T13:37:03Z" | 2018-06-20 13:37:03 |
mysql TINYINT(1)        | BOOLEAN     | int16  | | 1 | t |
mysql TINYINT(1)        | BOOLEAN     | int16  | | 0 | f |
mysql YEAR              | INT         | int32  | io.debezium.time.Year | 1981 | 1981 |
mysql ENUM              | TEXT        | string | io.debezium.data.Enum | "1234" | 1234 |
mysql DECIMAL(9,2)      | DECIMAL(9,2) | double | | 12.5 | 12.50 |
sqlserver DATETIME2     | TIMESTAMP   | int64  | io.debezium.time.NanoTimestamp | 1529507596945104700 | 2018-06-20 15:13:16.945105 | epoch = 'v=ns'
sqlserver DATETIME      | TIMESTAMPTZ | int64  | io.debezium.time.Timestamp | 1529476623997 | 2018-06-20 06:37:03.997+00 | epoch = 'v=ms'
sqlserver DATETIMEOFFSET | TIMESTAMPTZ | string | io.debezium.time.ZonedTimestamp | "2018-06-20T15:13:16.9451047+02:00" | 2018-06-20 13:13:16.945105+00 |
sqlserver BIT           | BOOLEAN     | boolean | | true | t |
sqlserver UNIQUEIDENTIFIER | UUID     | string | | "6F9619FF-8B86-D011-B42D-00C04FC964FF" | 6f9619ff-8b86-d011-b42d-00c04fc964ff |
"#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Event,
    Marked,
    Unmarked,
}

fn message(form: Form, connector: &str, value: Json, field: Option<&Json>) -> String {
    let row = |name| json!({"field": name, "type": "struct", "fields": [{"field": "ID", "type": "int32"}, field]});
    let (schema, payload) = match form {
        Form::Event => (
            json!({"type": "struct", "fields": [row(Some("before")), row(Some("after")), {"field": "op", "type": "string"}]}),
            json!({"before": null, "after": {"ID": 1, "V": value}, "source": {"connector": connector}, "op": "c"}),
        ),
        Form::Marked => (
            row(None),
            json!({"ID": 1, "V": value, "__deleted": "false"}),
        ),
        Form::Unmarked => (row(None), json!({"ID": 1, "V": value})),
    };
    match field {
        Some(_) => json!({"schema": schema, "payload": payload}).to_string(),
        None => payload.to_string(),
    }
}

#[test]
fn each_value_is_read_as_its_source_has_it_or_rejected_with_its_option() {
    for line in VALUES.trim().lines() {
        let parts = Vec::from_iter(line.split('|').map(str::trim));
        let [source, ty, literal, name, value, expected, option] = parts[..] else {
            panic!("{line}");
        };
        let field =
            json!({"field": "V", "type": literal, "name": name, "parameters": {"scale": "2"}});
        let (connector, expected) = (source.split(' ').next().unwrap(), format!("1|{expected}|"));
        for form in [Form::Event, Form::Marked, Form::Unmarked] {
            let read = |field, options: &[&str]| {
                let options = [&["kafka_topic = 't'"], options].concat().join(", ");
                let message = message(form, connector, value.parse().unwrap(), field);
                let table = format!("(id INT PRIMARY KEY, v {ty}) WITH ({options})");
                read(&table, Some(r#"{"ID": 1}"#), Some(&message))
            };
            assert_eq!(read(Some(&field), &[]), expected, "{form:?}: {line}");
            let contrary = ["epoch = 's'", "decimals = 'digits'"];
            assert_eq!(read(Some(&field), &contrary), expected, "{form:?}: {line}");

            let mut needed = Vec::from_iter([option].into_iter().filter(|it| !it.is_empty()));
            let undeclared = read(None, &[]);
            if form == Form::Unmarked && undeclared.contains("format = 'flattened'") {
                needed.push("format = 'flattened'");
            }
            assert!(
                undeclared.contains(option.split('\'').next().unwrap()),
                "{line}"
            );
            assert_eq!(read(None, &needed), expected, "{form:?}: {line}");
        }
    }
}

#[test]
fn a_key_is_not_rounded() {
    let table = "(at TIMESTAMP PRIMARY KEY) WITH (kafka_topic = 't', epoch = 'ns')";
    assert_eq!(
        read(table, None, Some(r#"{"at": 1000}"#)),
        "1970-01-01 00:00:00.000001|"
    );
    assert!(read(table, None, Some(r#"{"at": 1100}"#)).contains("BIGINT"));
}

#[test]
fn a_placeholder_is_never_stored() {
    for ty in ["TEXT", "JSONB"] {
        for form in [Form::Event, Form::Marked, Form::Unmarked] {
            let message = message(
                form,
                "sqlserver",
                json!("__debezium_unavailable_value"),
                None,
            );
            let table = format!("(id INT PRIMARY KEY, v {ty}) WITH (kafka_topic = 't')");
            assert!(read(&table, None, Some(&message)).contains("reselect the column"));
        }
    }
}

#[test]
fn a_null_in_an_update_of_a_key_is_doubted_only_if_its_source_may_leave_arrays_out() {
    let is_read = |connector, options: &str| {
        let changes = changes(&format!(
            "(id INT PRIMARY KEY, v JSONB) WITH (kafka_topic = 't'{options})"
        ));
        let message = message(Form::Event, connector, Json::Null, None);
        let raw = Raw {
            updates_key: true,
            ..raw(None, Some(&message))
        };
        changes.read_after(raw, &mut None).is_ok()
    };
    assert!(!is_read("postgresql", ""));
    assert!(is_read("postgresql", ", replica_identity = 'full'"));
    assert!(is_read("postgresql", ", nulls = 'exact'"));
    assert!(is_read("mysql", ""));
}

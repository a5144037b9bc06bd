//! Messages of Avro and Protobuf, and the JSON that they become.

use super::known_files::KNOWN_FILES;
use super::*;

fn read(kind: &str, text: &str, datum: &[u8]) -> String {
    let (kind, text, references) = (kind.into(), text.into(), Vec::new());
    let mut json = Vec::new();
    let written = match compile(Sources {
        kind,
        text,
        references,
    }) {
        Schema::Avro(schema, _) => avro::write(&schema, datum, &mut json).map_err(String::from),
        Schema::Protobuf(schema) => schema.write(datum, &mut json).map(drop),
        Schema::Unusable(why) => Err(why),
        Schema::Missing(_) => unreachable!("no registry was asked"),
    };
    written.err().unwrap_or(String::from_utf8(json).unwrap())
}

fn protobuf(text: &str, datum: &[u8]) -> String {
    read("PROTOBUF", &format!("syntax = 'proto3'; {text}"), datum)
}

#[test]
fn a_type_that_is_nested_after_a_map_is_found_by_either_count_or_rejected() {
    let text = "message Task { map<string, string> labels = 1;
        message Request { int64 cpu = 1; int64 disk = 2; } message Usage { int64 job = 1; int64 cpu = 3; } }";
    let nested = |index: u8, fields: &[u8]| protobuf(text, &[&[4, 0, 2 * index], fields].concat());
    assert_eq!(nested(0, &[8, 7]), r#"{"cpu":7,"disk":0}"#);
    assert_eq!(nested(1, &[8, 7, 16, 4]), r#"{"cpu":7,"disk":4}"#);
    assert_eq!(nested(1, &[8, 7, 24, 4]), r#"{"job":7,"cpu":4}"#);
    assert_eq!(nested(2, &[8, 7]), r#"{"job":7,"cpu":0}"#);
    assert!(nested(1, &[8, 7]).contains("fits two"));
}

#[test]
fn a_wrapper_keeps_what_json_has_no_number_for() {
    let text = "import 'google/protobuf/wrappers.proto';
        message M { google.protobuf.DoubleValue d = 1; google.protobuf.FloatValue f = 2; }";
    let (double, float) = (f64::NAN.to_le_bytes(), f32::NEG_INFINITY.to_le_bytes());
    let datum = [&[0, 10, 9, 9][..], &double, &[18, 5, 13], &float].concat();
    assert_eq!(protobuf(text, &datum), r#"{"d":"NaN","f":"-Infinity"}"#);
}

#[test]
fn a_whole_float_has_all_its_digits_and_another_its_shortest() {
    let float = |it: f32| read("AVRO", "\"float\"", &it.to_le_bytes());
    assert_eq!(float((1u64 << 36) as f32), "68719476736.0");
    assert_eq!(float(0.1), "0.1");
}

#[test]
fn a_schema_needs_no_reference_to_what_the_registry_knows() {
    for (name, ..) in KNOWN_FILES {
        let text = format!("import '{name}'; message M {{ int32 n = 1; }}");
        assert_eq!(protobuf(&text, &[0, 8, 7]), r#"{"n":7}"#, "{name}");
    }
    let text = "message M { int32 n = 1 [(confluent.field_meta) = { doc: 'small' }]; }";
    assert_eq!(protobuf(text, &[0, 8, 7]), r#"{"n":7}"#);
}

//! What the three formats accept, what they say when they refuse, and that no bytes panic them.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::Int8Type;
use arrow::error::ArrowError;
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use proptest::prelude::*;
use proptest::sample::Index;
use skewproof_http::{Decoder, Format, Rejection};
use skewproof_input::{Records, Request, Stamp, pack_requests};
use skewproof_query::{Column, Stream, Type, Value};

const CSV: &str = "name,id,n,x,price,ok,day,at\r\n\"a,\"\"b\"\"\nlong enough\",1,-2,0.5,1.5,true,1970-01-03,1970-01-01 00:00:01\r\n\"\",2,,,,,,\n\n,3,,NaN,,,,";
const NDJSON: &str = r#"{"name":"a,\"b\"\nlong enough","id":1,"n":-2.0,"x":0.5,"price":15e-1,"ok":true,"day":"1970-01-03","at":"1970-01-01T00:00:01"}
{"ID":2,"name":"","n":null}

{"x":"NaN","id":3}"#;
const ROWS: [&str; 3] = [
    "1|-2|0.5|1.50|a,\"b\"\nlong enough|t|1970-01-03|1970-01-01 00:00:01",
    "2|NULL|NULL|NULL||NULL|NULL|NULL",
    "3|NULL|NaN|NULL|NULL|NULL|NULL|NULL",
];
const NAMES: [Option<&str>; 3] = [Some("a,\"b\"\nlong enough"), Some(""), None];

fn stream() -> Stream {
    let columns = [
        ("id", Type::BigInt),
        ("n", Type::Int),
        ("x", Type::Double),
        (
            "price",
            Type::Decimal {
                precision: 5,
                scale: 2,
            },
        ),
        ("name", Type::Text),
        ("ok", Type::Boolean),
        ("day", Type::Date),
        ("at", Type::Timestamp),
    ];
    let columns = columns.map(|(name, ty)| Column {
        name: name.into(),
        ty,
        nullable: name != "id",
        declared: skewproof_query::Declared::Nothing,
    });
    Stream {
        id: 1,
        name: "s".into(),
        columns: columns.into(),
        lengths: Vec::new(),
        mapping: Default::default(),
        topic: None,
        retention_micros: None,
        past: Default::default(),
        is_signed: false,
        has_small_weights: false,
        branches: Vec::new(),
        table: None,
        sql: String::new(),
    }
}

fn decode(format: Format, body: impl Into<Vec<u8>>) -> Result<Vec<String>, Rejection> {
    // One for each test, so that bodies meet both a header that it remembers and others.
    thread_local!(static DECODER: Decoder = Decoder::new(Arc::new(stream())));
    let batch = DECODER.with(|decoder| decoder.decode(format, &body.into().into()))?;
    assert_eq!(batch.schema(), stream().schema());
    let row = |row| {
        batch
            .columns()
            .iter()
            .map(|array| Value::from_array(array, row).to_string())
            .collect::<Vec<_>>()
    };
    Ok((0..batch.num_rows())
        .map(|index| row(index).join("|"))
        .collect())
}

/// A stream of two batches.
fn arrow(columns: Vec<(&str, ArrayRef)>, compression: Option<CompressionType>) -> Vec<u8> {
    let write = || {
        let batch = RecordBatch::try_from_iter(columns)?;
        let options = IpcWriteOptions::default().try_with_compression(compression)?;
        let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
        writer.write(&batch.slice(0, 1))?;
        writer.write(&batch.slice(1, batch.num_rows() - 1))?;
        writer.into_inner()
    };
    write().expect("valid columns")
}

fn decimals(digits: Vec<Option<i128>>, scale: i8) -> ArrayRef {
    Arc::new(
        Decimal128Array::from(digits)
            .with_precision_and_scale(20, scale)
            .expect("a valid type"),
    )
}

/// `ROWS` in types that all need converting, with each kind of string and of compression.
fn arrow_bodies() -> Vec<Vec<u8>> {
    let names: [ArrayRef; 4] = [
        Arc::new(StringArray::from_iter(NAMES)),
        Arc::new(LargeStringArray::from_iter(NAMES)),
        Arc::new(StringViewArray::from_iter(NAMES)),
        Arc::new(DictionaryArray::<Int8Type>::from_iter(NAMES)),
    ];
    let body = |name: &ArrayRef, compression| {
        let columns: Vec<(&str, ArrayRef)> = vec![
            ("name", name.clone()),
            ("id", Arc::new(UInt8Array::from(vec![1, 2, 3]))),
            ("n", Arc::new(Int64Array::from(vec![Some(-2), None, None]))),
            (
                "x",
                Arc::new(Float32Array::from(vec![Some(0.5), None, Some(f32::NAN)])),
            ),
            ("price", decimals(vec![Some(15_000), None, None], 4)),
            (
                "ok",
                Arc::new(BooleanArray::from(vec![Some(true), None, None])),
            ),
            (
                "day",
                Arc::new(Date64Array::from(vec![Some(172_800_000), None, None])),
            ),
            (
                "at",
                Arc::new(TimestampSecondArray::from(vec![Some(1), None, None]).with_timezone_utc()),
            ),
        ];
        arrow(columns, compression)
    };
    let compressions = [
        None,
        Some(CompressionType::LZ4_FRAME),
        Some(CompressionType::ZSTD),
    ];
    names
        .iter()
        .flat_map(|name| compressions.map(|compression| body(name, compression)))
        .collect()
}

#[track_caller]
fn refused(format: Format, body: impl Into<Vec<u8>>, status: u16, error: &str) {
    let rejection = decode(format, body).expect_err("a refusal");
    assert!(rejection.error.starts_with(error), "{}", rejection.error);
    assert_eq!(rejection.status, status);
}

#[test]
fn every_format_gives_the_same_records() {
    assert_eq!(decode(Format::Csv, CSV).unwrap(), ROWS);
    assert_eq!(decode(Format::Ndjson, NDJSON).unwrap(), ROWS);
    for body in arrow_bodies() {
        assert_eq!(decode(Format::Arrow, body).unwrap(), ROWS);
    }
}

#[test]
fn json_numbers_keep_every_digit() {
    let rows = decode(
        Format::Ndjson,
        r#"{"id":9223372036854775807,"price":"-999.990"}"#,
    )
    .unwrap();
    assert!(rows[0].starts_with("9223372036854775807|NULL|NULL|-999.99|"));
}

#[test]
fn bad_json_is_named() {
    for (line, error) in [
        (
            r#"{"id":"7x"}"#,
            r#"row 2, column "id": expected BIGINT NOT NULL, found "7x""#,
        ),
        (r#"{"id":1.5}"#, r#"row 2, column "id": expected BIGINT"#),
        (
            r#"{"id":9223372036854775808}"#,
            r#"row 2, column "id": expected BIGINT"#,
        ),
        (
            r#"{"id":null}"#,
            r#"row 2, column "id": expected BIGINT NOT NULL, found NULL"#,
        ),
        (
            r#"{"n":1}"#,
            r#"row 2, column "id": expected BIGINT NOT NULL"#,
        ),
        (
            r#"{"id":1,"id":2}"#,
            r#"row 2, column "id": expected it only once"#,
        ),
        (
            r#"{"id":1,"x":1e999}"#,
            r#"row 2, column "x": expected DOUBLE"#,
        ),
        (
            r#"{"id":1,"price":0.001}"#,
            r#"row 2, column "price": expected NUMERIC(5,2)"#,
        ),
        (
            r#"{"id":1,"price":1000}"#,
            r#"row 2, column "price": expected NUMERIC(5,2)"#,
        ),
        (
            r#"{"id":1,"name":[1]}"#,
            r#"row 2, column "name": expected TEXT"#,
        ),
        (
            r#"{"id":1,"day":"2023-02-30"}"#,
            r#"row 2, column "day": expected DATE"#,
        ),
        (
            r#"{"id":1,"nme":1}"#,
            r#"row 2, column "nme": expected a column of s (id, n,"#,
        ),
        (r#"{"id":1"#, "row 2: expected one whole JSON object"),
        (
            r#"{"id":1}{"id":2}"#,
            "row 2: expected one whole JSON object",
        ),
        ("[1]", "row 2: expected a JSON object"),
    ] {
        refused(Format::Ndjson, format!("{{\"id\":0}}\n{line}"), 400, error);
    }
    refused(
        Format::Ndjson,
        *b"{\"id\":0}\n\xff",
        400,
        "row 2: expected UTF-8",
    );
}

#[test]
fn bad_csv_is_named() {
    for (body, error) in [
        ("", "expected a CSV header"),
        ("1,2\n", r#"column "1": expected a column of s"#),
        ("id,id\n", r#"column "id": expected it only once"#),
        (
            "id,n\n1,2\n3",
            r#"row 2, column "n": expected 2 fields, found 1"#,
        ),
        ("id,n\n1,2,3", "row 1: expected 2 fields, found more"),
        (
            "id,n\n1,2147483648",
            r#"row 1, column "n": expected INTEGER"#,
        ),
        (
            "id,name\n1,\"ab",
            r#"row 1, column "name": expected a closing quote"#,
        ),
        (
            "id\n1\n\n2",
            r#"row 2, column "id": expected BIGINT NOT NULL"#,
        ),
    ] {
        refused(Format::Csv, body, 400, error);
    }
}

#[test]
fn lossy_arrow_is_named() {
    let cases: [(&str, ArrayRef, usize); 8] = [
        ("name", Arc::new(StringArray::from(vec!["a", "\0"])), 2),
        ("n", Arc::new(Int64Array::from(vec![1, 1 << 31])), 2),
        ("n", Arc::new(Float64Array::from(vec![1.0, 1.5])), 2),
        ("x", Arc::new(Int64Array::from(vec![1, (1 << 53) + 1])), 2),
        ("price", decimals(vec![None, Some(100_000)], 2), 2),
        ("name", Arc::new(Int64Array::from(vec![1, 2])), 1),
        ("name", Arc::new(BinaryArray::from_vec(vec![b"a", b"b"])), 1),
        (
            "at",
            Arc::new(arrow::array::TimestampSecondArray::from(vec![1, i64::MAX])),
            2,
        ),
    ];
    for (name, array, row) in cases {
        let body = arrow(
            vec![
                ("id", Arc::new(Int64Array::from(vec![1, 2]))),
                (name, array),
            ],
            None,
        );
        refused(
            Format::Arrow,
            body,
            400,
            &format!("row {row}, column \"{name}\": expected"),
        );
    }
    let whole = &arrow_bodies()[0];
    refused(
        Format::Arrow,
        &whole[..whole.len() - 20],
        400,
        "expected an Arrow IPC stream, but it is cut short",
    );
    refused(
        Format::Arrow,
        whole.repeat(2),
        400,
        "expected an Arrow IPC stream, but bytes follow",
    );
}

#[test]
fn small_bodies_that_expand_are_too_large() {
    let ids = |rows| ("id", Arc::new(Int64Array::from(vec![0; rows])) as ArrayRef);
    refused(
        Format::Arrow,
        arrow(vec![ids(1 << 20)], Some(CompressionType::ZSTD)),
        413,
        "expected at most",
    );
    let text = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
    let names = DictionaryArray::new(Int8Array::from(vec![0; 10_000]), text);
    refused(
        Format::Arrow,
        arrow(vec![ids(10_000), ("name", Arc::new(names))], None),
        413,
        "column \"name\"",
    );
    refused(
        Format::Ndjson,
        "{}\n".repeat(1 << 20),
        413,
        "expected at most",
    );
}

/// A gateway's budgets count bodies and records, so nothing else may outlive the decoding.
#[test]
fn records_do_not_hold_on_to_what_was_expanded_beyond_them() -> Result<(), ArrowError> {
    const WRITTEN: usize = 500_003;
    let columns: [(&str, ArrayRef); 2] = [
        ("id", Arc::new(Int64Array::from(vec![7; WRITTEN]))),
        ("name", Arc::new(StringArray::from(vec!["abc"; WRITTEN]))),
    ];
    let batch = RecordBatch::try_from_iter(columns)?;
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD))?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
    writer.write(&batch)?;
    let mut body = writer.into_inner()?;
    // The batch and its columns now say that they have one row, and keep their buffers.
    let length = (WRITTEN as u64).to_le_bytes();
    while let Some(at) = body.windows(8).position(|bytes| bytes == length) {
        body[at..at + 8].copy_from_slice(&1_u64.to_le_bytes());
    }
    let rows = decode(Format::Arrow, body.clone()).expect("a good body");
    assert_eq!(rows, ["7|NULL|NULL|NULL|abc|NULL|NULL|NULL"]);
    let records = Decoder::new(Arc::new(stream())).decode(Format::Arrow, &body.into());
    let held = records.expect("a good body").get_array_memory_size();
    assert!(held < 64 << 10, "one record holds {held} bytes");
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]
    #[test]
    fn damage_never_panics(
        damages in prop::collection::vec(
            prop::collection::vec((any::<Index>(), prop_oneof![any::<u8>(), 0..20u8, Just(255), 34..58u8]), 1..5),
            100,
        ),
        cut: Index,
    ) {
        let mut bodies = vec![(Format::Csv, CSV.into()), (Format::Ndjson, NDJSON.into())];
        bodies.extend(arrow_bodies().into_iter().map(|body| (Format::Arrow, body)));
        for (format, body) in bodies {
            let _ = decode(format, &body[..cut.index(body.len())]);
            for damage in &damages {
                let mut body = body.clone();
                for (place, byte) in damage {
                    *place.get_mut(&mut body) = *byte;
                }
                let _ = decode(format, body);
            }
        }
    }
}

/// One batch of `rows` in the columns' own types, for a stream without decimals.
fn plain_body(rows: usize) -> (Decoder, Vec<u8>) {
    let mut stream = stream();
    stream.columns.retain(|it| it.name != "price");
    let some = |every: usize| (0..rows).map(move |row| (row % every != 1).then_some(row as i32 - 3));
    let names = some(3).map(|it| it.map(|n| "é".repeat(n.rem_euclid(3) as usize)));
    let times = some(5).map(|it| it.map(i64::from));
    let columns: [(&str, ArrayRef); 7] = [
        ("name", Arc::new(StringArray::from_iter(names))),
        ("id", Arc::new(Int64Array::from_iter_values(0..rows as i64))),
        ("n", Arc::new(Int32Array::from_iter(some(2)))),
        ("x", Arc::new(Float64Array::from_iter(some(7).map(|it| it.map(f64::from))))),
        ("ok", Arc::new(BooleanArray::from_iter(some(4).map(|it| it.map(|n| n % 3 == 0))))),
        ("day", Arc::new(Date32Array::from_iter(some(99)))),
        ("at", Arc::new(TimestampMicrosecondArray::from_iter(times))),
    ];
    let write = || {
        let batch = RecordBatch::try_from_iter(columns)?;
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    let (decoder, body) = (Decoder::new(Arc::new(stream)), write().expect("valid columns"));
    assert!(decoder.decode(Format::Arrow, &body.clone().into()).is_ok());
    (decoder, body)
}

/// Returns whether the quick reader took `body`, in which case the general one must give the same entry.
fn is_read_quickly(decoder: &Decoder, body: Vec<u8>) -> bool {
    let body = body.into();
    let Some(columns) = decoder.decode_plain(Format::Arrow, &body) else {
        return false;
    };
    let general = Request::from(Records {
        batch: decoder.decode(Format::Arrow, &body).expect("it is valid"),
        ..Records::none(1, "p".into())
    });
    let quick = Request::of_raw(1, "p".into(), 0, columns);
    let packed = |request: Request| (request.bytes, pack_requests(&[request], Stamp::default()));
    assert_eq!(packed(quick), packed(general));
    true
}

#[test]
fn a_plain_body_is_saved_as_if_arrays_had_been_made() {
    for rows in [1, 2, 8, 63, 64, 65, 128, 700] {
        let (decoder, body) = plain_body(rows);
        assert!(is_read_quickly(&decoder, body), "{rows} rows");
    }
}

#[test]
fn the_quick_reader_takes_no_damaged_body_that_the_general_one_refuses_or_reads_otherwise() {
    let (decoder, body) = plain_body(11);
    for at in 0..body.len() {
        assert!(!is_read_quickly(&decoder, body[..at].to_vec()) || at == body.len() - 8);
        for byte in [0, 1, 2, 0x7f, 0x80, 0xff, body[at] ^ 1, body[at] ^ 8] {
            let mut damaged = body.clone();
            damaged[at] = byte;
            is_read_quickly(&decoder, damaged);
        }
    }
}

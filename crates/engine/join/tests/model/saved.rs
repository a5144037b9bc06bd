//! Pins the bytes of saved pages. They come from no code that frames use, so frames can change freely.

use std::sync::Arc;

use arrow::array::RecordBatch;
use skewproof_join::{Inputs, Program};
use skewproof_query::{Catalog, Value, to_array};
use skewproof_sql::Define;

/// Encoding 1, and five columns: a BIGINT key, the records, a counter, a TEXT extreme and a sum.
const HEADER: &[u8] = &[0, 0, 1, 5, 0, 0, 3, 1, 2, 1, 3, 1, 0, 7, 4, 1];
/// One row without failures: the key -2, one record, one value, 'a' and 5.
const BODY: &[u8] = &[1, 0, 1, 3, 1, 1, 1, 1, 9, 5, 1, b'a', 0, 10, 0];

/// A view whose key has this type, and the inputs of one record.
fn example(key: &str) -> (Arc<Program>, Inputs) {
    let mut catalog = Catalog::default();
    let mut define = |sql: &str| catalog.apply(sql).expect("it is valid");
    let stream = define(&format!("CREATE STREAM s (k {key}, t TEXT, n INT)")).stream;
    let view =
        define("CREATE MATERIALIZED VIEW v AS SELECT k, max(t), sum(n) FROM s GROUP BY k").view;
    let (stream, view) = stream.zip(view).expect("they were created");
    let values = stream
        .columns
        .iter()
        .zip([Value::Int(-2), "a".into(), Value::Int(5)]);
    let arrays = values.map(|(column, value)| to_array(column.ty, &[value]).expect("it fits"));
    let batch = RecordBatch::try_new(stream.schema(), arrays.collect()).expect("it fits");
    let program = Program::new(view);
    let inputs = program.project(0, &[batch]);
    (program, inputs)
}

fn saved(inputs: &Inputs) -> Vec<u8> {
    let mut bytes = Vec::new();
    inputs.save(&[0], &mut bytes);
    bytes
}

#[test]
fn a_page_is_read_with_its_columns_in_any_order_or_as_format_25_saved_it() {
    let (program, inputs) = example("BIGINT");
    let page = [HEADER, BODY].concat();
    assert_eq!(saved(&inputs), page);
    let extreme_first = [
        &[0, 0, 1, 5, 3, 1, 0, 7, 0, 0, 3, 1, 2, 1, 4, 1][..],
        &[1, 0, 9, 5, 1, b'a', 1, 3, 1, 1, 1, 1, 0, 10, 0],
    ];
    for bytes in [&page, BODY, &extreme_first.concat()] {
        assert_eq!(saved(&program.read_saved(0, bytes).unwrap()), page);
    }
}

#[test]
fn a_page_of_other_types_or_a_later_encoding_or_that_is_cut_short_is_refused() {
    let (program, mut page) = (example("BIGINT").0, [HEADER, BODY].concat());
    assert!((0..page.len()).all(|end| program.read_saved(0, &page[..end]).is_err()));
    let refusal = example("INT").0.read_saved(0, &page).unwrap_err();
    assert!(refusal.to_string().contains("other columns"));
    page[2] += 1;
    let refusal = program.read_saved(0, &page).unwrap_err();
    assert!(refusal.to_string().contains("a later build"));
}

#[test]
fn a_long_text_that_rows_share_is_saved_and_sent_once() {
    let (program, _) = example("BIGINT");
    let stream = &program.view().aliases[0].stream;
    let text = |k: i64| match k % 3 {
        0 => Value::Null,
        kind => kind.to_string().repeat(1000).as_str().into(),
    };
    let columns: [fn(i64) -> Value; 3] = [Value::Int, text, Value::Int];
    let arrays = (stream.columns.iter().zip(columns))
        .map(|(column, value)| to_array(column.ty, Vec::from_iter((0..500).map(value))).unwrap());
    let batch = RecordBatch::try_new(stream.schema(), arrays.collect()).unwrap();
    let stored = |inputs: &Inputs| {
        let mut cell = skewproof_join::Cell::new(program.clone());
        cell.insert(inputs);
        cell.seal(1);
        (
            crate::read_all(cell.at(1).unwrap()),
            cell.snapshot().pop().unwrap().inputs(),
        )
    };
    let (answer, page) = stored(&program.project(0, &[batch]));
    let (rows, mut saved, mut sent) = (Vec::from_iter(0..500), Vec::new(), Vec::new());
    page.save(&rows, &mut saved);
    program
        .read_saved(0, &saved)
        .unwrap()
        .encode(&rows, &mut sent);
    assert!(saved.len().max(sent.len()) < 20_000);
    assert!(stored(&program.decode(0, &sent).unwrap()).0 == answer);
}

//! Pins the stored encoding, and shows which changes to a stored type it tolerates.
//!
//! That today's types can hold what each release stored is checked with that release's own files,
//! in the end-to-end tests of upgrades.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skewproof_control::{STORED, Subject};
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
        b"\x1a\x81\xa6Resize\x82\xa4view\x07\xa5cells\x03"[..]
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

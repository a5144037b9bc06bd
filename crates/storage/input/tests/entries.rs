//! Entries and the duplicate filter, against a set of numbers.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::concat_batches;
use proptest::prelude::*;
use skewproof_hash::Seed;
use skewproof_input::{
    Fresh, Malformed, Producer, Records, SEQUENCE_LIMIT, Seen, Stamp, pack, pack_stamped,
    partition_of,
};

/// A record of every type for each number, so that a number stands for its record.
fn batch(numbers: impl Iterator<Item = u64> + Clone) -> RecordBatch {
    let all = || numbers.clone().map(|n| n as i64);
    let some = |every: i64| all().map(move |n| (n % every != 0).then_some(n));
    let scatter = |n: i64| (n % 11).wrapping_mul(0x5851_f42d_4c95_7f2d);
    let decimals: Decimal128Array = some(4)
        .map(|n| n.map(|n| i128::from(n) * -1_000_003))
        .collect();
    let columns: [(&str, ArrayRef); 9] = [
        ("rising", Arc::new(all().collect::<Int64Array>())),
        ("ids", Arc::new(all().map(scatter).collect::<Int64Array>())),
        (
            "int",
            Arc::new(some(3).map(|n| n.map(|n| n as i32)).collect::<Int32Array>()),
        ),
        (
            "double",
            Arc::new(all().map(|n| n as f64 / 7.0).collect::<Float64Array>()),
        ),
        (
            "flag",
            Arc::new(
                some(5)
                    .map(|n| n.map(|n| n % 2 == 0))
                    .collect::<BooleanArray>(),
            ),
        ),
        (
            "text",
            Arc::new(
                some(7)
                    .map(|n| n.map(|n| "é".repeat(n as usize % 4)))
                    .collect::<StringArray>(),
            ),
        ),
        (
            "decimal",
            Arc::new(
                decimals
                    .with_precision_and_scale(30, 2)
                    .expect("a valid type"),
            ),
        ),
        (
            "date",
            Arc::new(all().map(|n| Some(-(n as i32))).collect::<Date32Array>()),
        ),
        (
            "time",
            Arc::new(some(9).collect::<TimestampMicrosecondArray>()),
        ),
    ];
    RecordBatch::try_from_iter_with_nullable(
        columns.map(|(name, array)| (name, array, name != "rising")),
    )
    .expect("equal lengths")
}

fn records(stream: u64, producer: &str, numbers: Range<u64>) -> Records {
    // A slice, so that offsets into buffers are exercised.
    let rows = (numbers.end - numbers.start) as usize;
    let batch = batch((0..3).chain(numbers.clone())).slice(3, rows);
    Records {
        stream,
        producer: producer.into(),
        sequence: numbers.start,
        skipped: 0,
        batch,
    }
}

fn admit(seen: &mut Seen, entry: &[u8]) -> Result<Vec<(u64, RecordBatch)>, Malformed> {
    decode(&seen.admit(entry.to_vec().into())?, |_| true)
}

fn decode(
    fresh: &Fresh,
    is_wanted: fn(usize) -> bool,
) -> Result<Vec<(u64, RecordBatch)>, Malformed> {
    let mut batches = Vec::new();
    fresh.decode(
        |_, column| is_wanted(column),
        |stream, batch| batches.push((stream, batch)),
    )?;
    Ok(batches)
}

proptest! {
    #[test]
    fn each_number_enters_once(
        entries in prop::collection::vec(prop::collection::vec((0..2u64, 0..2usize, 0..150u64, 0..30u64), 1..6), 1..12),
    ) {
        let (mut seen, mut held) = (Seen::default(), BTreeSet::new());
        for requests in entries {
            let requests: Vec<_> = requests.into_iter().map(|(s, p, n, rows)| (s, ["a", "b"][p], n..n + rows)).collect();
            let entry = pack(&requests.iter().map(|(s, p, n)| records(*s, p, n.clone())).collect::<Vec<_>>()).unwrap();
            let earlier = seen.clone();
            let admitted = admit(&mut seen, &entry).unwrap();
            let (before, mut moved) = (earlier.producers(), seen.producers());
            moved.retain(|progress| !before.contains(progress));
            prop_assert_eq!(seen.producers_since(&earlier), moved);
            for stream in 0..2 {
                let sent = requests.iter().filter(|request| request.0 == stream);
                let sent = sent.flat_map(|(_, producer, numbers)| numbers.clone().map(move |n| (*producer, n)));
                let fresh: Vec<_> = sent.filter(|&(p, n)| held.insert((stream, p.to_string(), n))).map(|(_, n)| n).collect();
                let expected = batch(fresh.into_iter());
                let found = admitted.iter().filter(|(s, _)| *s == stream).map(|(_, batch)| batch);
                prop_assert_eq!(concat_batches(expected.schema_ref(), found).unwrap(), expected);
            }
        }
        let mut listed = BTreeSet::new();
        for progress in seen.producers() {
            let mut end = progress.next_sequence;
            for range in &progress.beyond {
                prop_assert!(range.start > end && !range.is_empty());
                end = range.end;
            }
            let numbers = (0..progress.next_sequence).chain(progress.beyond.into_iter().flatten());
            listed.extend(numbers.map(|n| (progress.stream, progress.producer.name().to_string(), n)));
        }
        prop_assert_eq!(listed, held);
        prop_assert_eq!(postcard::from_bytes::<Seen>(&postcard::to_stdvec(&seen).unwrap()).unwrap(), seen);
    }

    #[test]
    fn any_values_come_back(
        values in prop::collection::vec(prop_oneof![any::<i64>(), -3..3i64, Just(i64::MIN), Just(i64::MAX)], 1..200),
        picks in prop::collection::vec(any::<prop::sample::Index>(), 1..3000),
        summed: bool,
        narrowing in 0..64,
    ) {
        let mut values: Vec<i64> = picks.iter().map(|pick| *pick.get(&values) >> narrowing).collect();
        for row in (1..values.len()).filter(|_| summed) {
            values[row] = values[row].wrapping_add(values[row - 1]);
        }
        let batch = RecordBatch::try_from_iter([
            ("wide", Arc::new(Int64Array::from(values.clone())) as ArrayRef),
            ("narrow", Arc::new(values.iter().map(|&n| n as i32).collect::<Int32Array>())),
            ("digits", Arc::new(values.iter().map(|&n| i128::from(n) * i128::from(values[0])).collect::<Decimal128Array>())),
            ("bits", Arc::new(values.iter().map(|&n| f64::from_bits(n as u64)).collect::<Float64Array>())),
        ]).unwrap();
        let entry = pack(&[Records { stream: 1, producer: "p".into(), sequence: 0, skipped: 0, batch: batch.clone() }]).unwrap();
        prop_assert_eq!(admit(&mut Seen::default(), &entry).unwrap(), [(1, batch)]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]
    #[test]
    fn damage_never_panics_and_an_error_changes_nothing(
        rows in prop::sample::select(&[2u64, 9, 600][..]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
        cut in prop::option::weighted(0.1, any::<prop::sample::Index>()),
    ) {
        let mut entry = pack(&[records(1, "a", 0..rows), records(2, "b", 5..7)]).unwrap().to_vec();
        for (place, byte) in edits {
            *place.get_mut(&mut entry) = byte;
        }
        entry.truncate(cut.map_or(usize::MAX, |cut| cut.index(entry.len())));
        let mut seen = Seen::default();
        match seen.admit(entry.into()) {
            Ok(fresh) => {
                // A router reads only some columns, and so may get past a damaged one.
                let choices: [fn(usize) -> bool; 3] = [|_| true, |at| at % 2 == 1, |_| false];
                let admitted = choices.map(|choice| decode(&fresh, choice).unwrap_or_default()).concat();
                for column in admitted.iter().flat_map(|(_, batch)| batch.columns()) {
                    column.to_data().validate_full().unwrap();
                }
            }
            Err(_) => prop_assert_eq!(seen, Seen::default()),
        }
    }
}

#[test]
fn a_column_that_is_not_wanted_keeps_its_place_and_has_no_values() {
    let entry = pack(&[records(1, "a", 0..5), records(1, "a", 3..9)]).unwrap();
    let fresh = Seen::default().admit(entry).unwrap();
    let decoded = decode(&fresh, |column| column % 2 == 1).unwrap();
    let (whole, found) = (batch(0..9), &decoded[0].1);
    assert_eq!((fresh.records(), found.num_rows()), (9, 9));
    for (index, expected) in whole.columns().iter().enumerate() {
        match index % 2 {
            1 => assert_eq!(found.column(index), expected),
            _ => assert!(found.column(index).data_type().is_null()),
        }
    }
}

#[test]
fn a_long_entry_is_decoded_in_parts_that_keep_their_order_and_drop_repeats() {
    let overlapping = (0..10).map(|n| records(1, "a", n * 4000..n * 4000 + 5000));
    let entry = pack(&Vec::from_iter(overlapping)).unwrap();
    let parts = admit(&mut Seen::default(), &entry).unwrap();
    assert!(parts.len() > 1);
    let (expected, parts) = (batch(0..41_000), parts.iter().map(|(_, batch)| batch));
    assert_eq!(
        concat_batches(expected.schema_ref(), parts).unwrap(),
        expected
    );
}

#[test]
fn numbers_past_the_limit_are_not_packed() {
    let at = |sequence| Records {
        sequence,
        ..records(1, "a", 0..2)
    };
    assert!(pack(&[at(SEQUENCE_LIMIT - 2)]).is_ok());
    assert!(pack(&[at(SEQUENCE_LIMIT - 1)]).is_err());
    assert!(pack(&[at(u64::MAX)]).is_err());
}

#[test]
fn skipped_numbers_close_a_gap_and_admit_nothing_later() {
    let skipping = |skipped, numbers| {
        pack(&[Records {
            skipped,
            ..records(1, "a", numbers)
        }])
    };
    let mut seen = Seen::default();
    let admitted = admit(&mut seen, &skipping(5, 5..7).unwrap()).unwrap();
    assert_eq!(admitted, [(1, batch(5..7))]);
    assert_eq!(admit(&mut seen, &skipping(4, 9..9).unwrap()).unwrap(), []);
    assert_eq!(seen.producers()[0].next_sequence, 9);
    let admitted = admit(&mut seen, &skipping(0, 0..10).unwrap()).unwrap();
    assert_eq!(admitted, [(1, batch(9..10))]);
    assert!(skipping(6, 5..7).is_err());
}

#[test]
fn producers_spread_over_partitions() {
    let mut counts = [0; 24];
    for producer in 0..24_000 {
        let producer = format!("producer-{producer}").as_str().into();
        counts[partition_of(&Seed::default(), 3, &producer, 24) as usize] += 1;
    }
    assert!(
        counts.iter().all(|count| (880..1120).contains(count)),
        "{counts:?}"
    );
}

#[test]
fn no_user_or_name_reaches_the_numbers_of_another_producer() {
    let client = |user: &str, name: Arc<str>| Producer::Client {
        user: user.into(),
        name,
    };
    let (topic, unnumbered) = (
        Producer::Topic {
            id: 7,
            partition: 0,
        },
        Producer::unnumbered("g"),
    );
    let mut seen = Seen::default();
    for producer in [
        client("eve", "web".into()),
        client("eve", topic.name()),
        client("eve", unnumbered.name()),
        client("an", "nweb".into()),
        client("ann", "web".into()),
        topic,
        unnumbered,
    ] {
        let entry = pack(&[Records {
            producer,
            ..records(1, "", 0..5)
        }])
        .unwrap();
        assert_eq!(admit(&mut seen, &entry).unwrap(), [(1, batch(0..5))]);
    }
}

#[test]
fn unnumbered_records_cost_one_counter_and_an_entry_that_lands_twice_counts_once() {
    let request = Records {
        producer: Producer::unnumbered("g"),
        ..records(1, "", 0..2)
    };
    let requests = [request.clone(), records(1, "a", 0..3), request];
    let mut seen = Seen::default();
    let entered = [1, 2, 1, 3].map(|id| {
        let entry = pack_stamped(&requests, Stamp { id, time_micros: 0 }).unwrap();
        seen.admit(entry).unwrap().records()
    });
    assert_eq!(entered, [7, 4, 0, 4]);
    let producers = seen.producers().into_iter();
    let producers =
        Vec::from_iter(producers.map(|it| (it.next_sequence, it.beyond, it.duplicates)));
    assert_eq!(producers, [(3, vec![], 9), (12, vec![], 4)]);
    let (_, tally) = &seen.tallies()[0];
    assert_eq!((tally.records.total(), tally.duplicates.total()), (15, 13));
}

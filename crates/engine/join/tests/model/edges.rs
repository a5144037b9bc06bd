//! What nested loops cannot check: bad bytes, huge counts and bounds on memory.

use rand::prelude::*;
use skewproof_join::{Cell, Program};
use skewproof_query::{Row, Value};

use crate::{collect, draw, read_all, signed};

fn cell(select: &str) -> Cell {
    Cell::new(Program::new(draw::view(select)))
}

fn count(cell: &Cell, version: u64, key: &[Value]) -> u128 {
    let fixed: Vec<_> = key.iter().cloned().enumerate().collect();
    let found = collect(|visit| cell.at(version).expect("sealed").scan(&fixed, visit));
    found.get(key).map_or(0, |partial| partial.count)
}

/// Inserts records that have only the columns `a` and `t`.
fn insert(cell: &mut Cell, alias: usize, records: impl Iterator<Item = (i64, String)>) {
    let stream = &cell.program().view().aliases[alias].stream;
    let record = |(a, t): (i64, String)| {
        let mut record = vec![Value::Null; stream.columns.len()];
        (record[0], record[3]) = (Value::Int(a), t.as_str().into());
        record
    };
    let records: Vec<Row> = records.map(record).collect();
    let inputs = cell
        .program()
        .project(alias, &[draw::batch(stream, &records)]);
    cell.insert(&inputs);
}

#[test]
fn a_hot_key_is_combined_among_many_cold_ones() {
    const RECORDS: i64 = 300_000;
    let mut cell = cell("SELECT a, COUNT(*) FROM s0 GROUP BY a");
    let stream = &cell.program().view().aliases[0].stream;
    let record = |n: i64| {
        let mut record = vec![Value::Null; stream.columns.len()];
        record[0] = Value::Int(if n % 3 == 0 { -1 } else { n });
        record
    };
    let batch = draw::batch(stream, &Vec::from_iter((0..RECORDS).map(record)));
    let inputs = cell.program().project(0, &[batch]);
    let hot_rows = inputs.len() as i64 - RECORDS / 3 * 2;
    assert!((1..50).contains(&hot_rows), "{hot_rows}");
    cell.insert(&inputs);
    cell.seal(1);
    assert_eq!(count(&cell, 1, &[Value::Int(-1)]), 100_000);
}

#[test]
fn damaged_bytes_never_panic() {
    for seed in 0..700 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let select = draw::select(rng, 3);
        let mut cell = match seed {
            ..400 => cell(&select),
            _ => Cell::new(Program::new(signed::mixed(rng, &select))),
        };
        let program = cell.program().clone();
        for (index, alias) in program.view().aliases.iter().enumerate() {
            let records: Vec<_> = (0..4)
                .map(|_| draw::record(rng, &alias.stream, 3))
                .collect();
            let inputs = program.project(index, &[draw::batch(&alias.stream, &records)]);
            let mut bytes = Vec::new();
            inputs.encode(&(0..inputs.len() as u32).collect::<Vec<_>>(), &mut bytes);
            assert!((0..bytes.len()).all(|end| program.decode(index, &bytes[..end]).is_err()));
            assert!(
                program
                    .decode(program.view().aliases.len(), &bytes)
                    .is_err()
            );
            for _ in 0..40 {
                let mut damaged = bytes.clone();
                damaged[rng.random_range(0..bytes.len())] =
                    [0, 1, 9, 255, rng.random()][rng.random_range(0..5)];
                if let Ok(inputs) = program.decode(index, &damaged) {
                    cell.insert(&inputs);
                }
            }
        }
        cell.seal(1);
        read_all(cell.at(1).unwrap());
        cell.snapshot().iter().for_each(|page| drop(page.inputs()));
    }
}

#[test]
fn counts_are_wider_than_bigint_and_then_saturate() {
    for (aliases, expected) in [(7, 1 << 112), (9, u128::MAX)] {
        let from: Vec<_> = (0..aliases).map(|alias| format!("s0 x{alias}")).collect();
        let mut cell = cell(&format!("SELECT COUNT(*) FROM {}", from.join(", ")));
        for alias in 0..aliases {
            insert(&mut cell, alias, (0..1 << 16).map(|_| (1, String::new())));
        }
        cell.seal(1);
        assert_eq!(count(&cell, 1, &[]), expected);
    }
}

#[test]
fn memory_follows_keys_even_under_a_pin() {
    let mut cell = cell("SELECT a, COUNT(*), MIN(t) FROM s0 GROUP BY a");
    assert!(cell.state_bytes() < 100);
    let mut sizes = Vec::new();
    for version in 1..=300 {
        insert(
            &mut cell,
            0,
            (0..500).map(|a| (a, format!("{version:04} {a}"))),
        );
        cell.seal(version);
        cell.retain(version, &[1]);
        sizes.push(cell.state_bytes());
    }
    assert!(sizes[20..].iter().max() <= sizes[..20].iter().max());
    assert_eq!(count(&cell, 1, &[Value::Int(7)]), 1);
    assert!(cell.at(2).is_none());
}

/// Hubs gain neighbours while the edges between them repeat, and every triangle has its weight.
#[test]
fn triangles_at_hubs_agree_with_a_matrix() {
    const VERTICES: usize = 300;
    for (seed, hubs) in [(0, 2), (1, 5), (2, 40)] {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut cell = cell(
            "SELECT x.a, COUNT(*) FROM s0 x, s0 y, s0 z \
             WHERE x.b = y.a AND y.b = z.a AND z.b = x.a GROUP BY 1",
        );
        let (program, mut edges) = (
            cell.program().clone(),
            vec![vec![[0; VERTICES]; VERTICES]; 3],
        );
        for version in 1..=90 {
            let alias = rng.random_range(0..3);
            let stream = &program.view().aliases[alias].stream;
            let mut records = vec![vec![Value::Null; stream.columns.len()]; hubs * 15];
            for record in &mut records {
                let [tail, head] = [(); 2].map(|()| {
                    let choices = if rng.random() { hubs } else { VERTICES };
                    rng.random_range(0..choices)
                });
                edges[alias][tail][head] += 1;
                (record[0], record[1]) = (Value::Int(tail as i64), Value::Int(head as i64));
            }
            cell.insert(&program.project(alias, &[draw::batch(stream, &records)]));
            cell.seal(version);
        }
        for a in 0..VERTICES {
            let pairs = (0..VERTICES).flat_map(|b| (0..VERTICES).map(move |c| (b, c)));
            let cycles = pairs.map(|(b, c)| edges[0][a][b] * edges[1][b][c] * edges[2][c][a]);
            let found = count(&cell, 90, &[Value::Int(a as i64)]);
            assert_eq!(found, cycles.sum::<u128>());
        }
    }
}

/// Enough keys to split indexes and fill many pages, with one long chain, in frames that cross
/// pages. A snapshot that is held meanwhile must not change.
#[test]
fn a_large_star_has_the_counts_that_arithmetic_gives() {
    const KEYS: i64 = 100_000;
    let select = "SELECT x.a, COUNT(*) FROM s0 x, s1 y WHERE x.t = y.t GROUP BY 1";
    let label = |a: i64| (if a % 2 == 0 { 0 } else { a % 1000 }).to_string();
    let mut cell = cell(select);
    insert(&mut cell, 1, (0..500).map(|a| (0, a.to_string())));
    insert(&mut cell, 0, (0..KEYS).map(|a| (a, label(a))));
    cell.seal(1);
    let snapshot = cell.snapshot();
    insert(&mut cell, 1, (0..1000).map(|a| (0, a.to_string())));
    insert(&mut cell, 0, (0..KEYS).step_by(3).map(|a| (a, label(a))));
    cell.seal(2);

    let mut copy = Cell::new(cell.program().clone());
    for alias in 0..2 {
        let mut frames = Vec::new();
        for page in snapshot.iter().filter(|page| page.alias() == alias) {
            let inputs = page.inputs();
            for rows in Vec::from_iter(0..inputs.len() as u32).chunks(1500) {
                inputs.encode(rows, frames.push_mut(Vec::new()));
            }
        }
        copy.insert_encoded(alias, &frames).unwrap();
    }
    copy.seal(1);

    for a in 0..KEYS {
        let (key, early) = ([Value::Int(a)], u128::from(a % 2 == 0 || a % 1000 < 500));
        assert_eq!([count(&cell, 1, &key), count(&copy, 1, &key)], [early; 2]);
        assert_eq!(
            count(&cell, 2, &key),
            (early + 1) * (1 + u128::from(a % 3 == 0))
        );
    }
}

/// An index keeps 31 bits of each hash, so some twenty pairs of these keys share theirs.
#[test]
fn keys_with_one_hash_stay_apart() {
    let rng = &mut StdRng::seed_from_u64(1);
    let keys: Vec<i64> = (0..300_000).map(|_| rng.random_range(0..1 << 60)).collect();
    let mut grouped = cell("SELECT x.a, COUNT(*) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1");
    let mut joined = cell("SELECT COUNT(*) FROM s0 x, s1 y WHERE x.a = y.a");
    for cell in [&mut grouped, &mut joined] {
        for alias in [0, 1, 0] {
            insert(cell, alias, keys.iter().map(|&a| (a, String::new())));
        }
        cell.seal(1);
    }
    assert_eq!(count(&joined, 1, &[]), 2 * keys.len() as u128);
    assert!(
        keys.iter()
            .all(|&a| count(&grouped, 1, &[Value::Int(a)]) == 2)
    );
}

#[test]
fn a_sample_of_very_wide_rows_is_thinner() {
    let mut cell = cell("SELECT t, COUNT(*) FROM s0 GROUP BY t");
    let wide = |a| (a, format!("{a}{}", "x".repeat(1 << 20)));
    insert(&mut cell, 0, (0..64).map(wide));
    let sample = cell.sample(128);
    assert_eq!((sample.step, sample.aliases[0][0].len()), (4, 16));
}

//! Subscriptions over keys that are heavy, and whose bands have the default width.

use rand::prelude::*;
use skewproof_join::HeavyPolicy;
use skewproof_query::Value;
use skewproof_serve::Cells;

use crate::world::{World, record, sorted};

const FACTS: i64 = 600;

/// Neither key's rows are near the top until one record puts them all there, tied.
#[test]
fn a_heavy_keys_new_maximum_brings_all_its_rows_into_a_top_n() {
    let mut world =
        World::new("SELECT k, max(y) AS most, count(*) AS n FROM a JOIN b ON a.t = b.t GROUP BY k");
    let reading = |t, y| [t, 0, y].map(Value::Int).to_vec();
    let heavy = (0..2 * FACTS).map(|k| record(k, 0, k % 2, 0));
    let light = (0..200).map(|k| record(2 * FACTS + k, 0, 2 + k, 0));
    world.insert("a", heavy.chain(light).collect());
    world.insert("b", (0..200).map(|k| reading(2 + k, 299)).collect());
    let mut readers = [
        "ORDER BY most DESC LIMIT 5",
        "ORDER BY most DESC, k DESC LIMIT 5",
        "WHERE most >= 299",
        "WHERE k = 7",
    ]
    .map(|clauses| world.subscribe(&format!("SELECT * FROM v {clauses}")));
    let rises = [[1, 299], [299, 1], [1, 300], [300, 1], [301, 301]];
    for [first, second] in [[1, 1]; 10].into_iter().chain(rises) {
        world.insert("b", vec![reading(0, first), reading(1, second)]);
        world.publish();
        for reader in &mut readers {
            let expected = sorted(world.expected(&reader.sql));
            assert_eq!(reader.read(), expected, "{}", reader.sql);
        }
    }
    let reading = world.grid.cells[0].at(world.grid.version());
    assert_eq!(reading.expect("just sealed").heavy_keys().count(), 2);
}

/// Counts grow by a thousandth at a time, so groups overtake each other without leaving any band.
#[test]
fn near_ties_under_several_heavy_keys_stay_in_order() {
    const GROUPS: usize = 300;
    for seed in 0..4 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::new(
            "SELECT g, count(*) AS n FROM a JOIN b ON a.t = b.t JOIN c ON g = cg GROUP BY g, k",
        );
        if seed % 2 == 1 {
            world.scatter_groups();
        }
        world.grid.set_policy(HeavyPolicy {
            min_fan_out: 8,
            full_fan_out: 1,
            read_cost: 0.0,
            ..HeavyPolicy::default()
        });
        let keys_of = [(); GROUPS].map(|()| [(); 5].map(|()| rng.random_range(0..12_usize)));
        let facts = (0..).zip(keys_of);
        let facts = facts.flat_map(|(g, keys)| keys.map(|t| record(0, g, t as i64, 0)));
        world.insert("a", facts.collect());
        let (mut readings, mut sides) = ([0; 12], [0; GROUPS]);
        let mut readers = Vec::new();
        for version in 0..300 {
            let [for_keys, for_sides] = if version == 0 {
                [12_000, 90_000]
            } else {
                [12, 40]
            };
            for (stream, counts, records) in [
                ("b", &mut readings[..], for_keys),
                ("c", &mut sides[..], for_sides),
            ] {
                let draw = |_| {
                    let key = rng.random_range(0..counts.len());
                    counts[key] += 1;
                    vec![Value::Int(key as i64)]
                };
                world.insert(stream, (0..records).map(draw).collect());
            }
            if version % 100 == 0 {
                let limit = [40, 3, 15][version / 100];
                let sql = format!("SELECT * FROM v ORDER BY n DESC, g LIMIT {limit}");
                readers.push((limit, world.subscribe(&sql)));
            }
            world.publish();
            let count = |g: usize| keys_of[g].iter().map(|t| readings[*t]).sum::<i64>() * sides[g];
            let mut ranked = Vec::from_iter(0..GROUPS);
            ranked.sort_by_key(|g| -count(*g));
            for (limit, reader) in &mut readers {
                let row = |g: &usize| [*g as i64, count(*g)].map(Value::Int).to_vec();
                let expected = sorted(ranked[..*limit].iter().map(row).collect());
                assert_eq!(reader.read(), expected, "seed {seed}, version {version}");
            }
        }
        let readings = world
            .grid
            .cells
            .iter()
            .filter_map(|it| it.at(world.grid.version()));
        assert!(readings.flat_map(|it| it.heavy_keys()).count() >= 12);
    }
}

//! Subscriptions over keys that are heavy under the default policy.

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

//! Joins under one inequality, in which keys have chains long enough to be summed in order.

use rand::prelude::*;
use skewproof_join::{Cell, Program};
use skewproof_query::Value;

use crate::{Run, draw, read_all};

#[test]
fn long_chains_under_an_inequality_agree_with_nested_loops() {
    let columns = [["b", "b"], ["b", "c"], ["d", "d"], ["n", "c"], ["t", "t"]];
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut pick = |options: &[&'static str]| *options.choose(&mut rng).expect("not empty");
        let [left, right] = columns[seed as usize % columns.len()];
        let (left, right) = (format!("x.{left}"), format!("y.{right}"));
        let sides = if seed % 2 == 0 {
            [left, right]
        } else {
            [right, left]
        };
        let select = format!(
            "SELECT {} AS k, COUNT(*), {}, {} AS o FROM s0 x, {} y WHERE {} AND {} GROUP BY 1",
            pick(&["x.a % 2", "x.a IS NULL", "y.day", "0"]),
            pick(&["SUM(x.d)", "MIN(y.t)", "SUM(10 / (y.c - 1))"]),
            pick(&["AVG(y.n)", "MAX(x.t)", "COUNT(x.c)"]),
            pick(&["s0", "s1"]),
            pick(&["x.a % 2 = y.a % 2", "TRUE"]),
            sides.join(pick(&[" < ", " <= ", " <> ", " > ", " >= "])),
        );
        println!("seed {seed}: {select}");
        Run::new(rng, draw::view(&select)).play(8, 24, 60);
    }
}

/// Visiting each pair would take hours.
#[test]
fn the_paths_through_a_hub_are_counted_without_being_listed() {
    const SPOKES: i64 = 150_000;
    for (comparison, paths) in [
        ("<>", SPOKES * (SPOKES - 1)),
        ("<", SPOKES * (SPOKES - 1) / 2),
    ] {
        let view = draw::view(&format!(
            "SELECT COUNT(*) FROM s0 x JOIN s0 y ON x.b = y.a AND x.a {comparison} y.b AND x.b = 0"
        ));
        let (program, stream) = (Program::new(view.clone()), &view.aliases[0].stream);
        let mut cell = Cell::new(program.clone());
        let edge = |ends: [i64; 2]| [&ends.map(Value::Int)[..], &vec![Value::Null; 5]].concat();
        for spokes in Vec::from_iter(1..=SPOKES).chunks(100) {
            let edges = spokes.iter().flat_map(|&spoke| [[spoke, 0], [0, spoke]]);
            let batch = [draw::batch(stream, &Vec::from_iter(edges.map(edge)))];
            (0..2).for_each(|alias| cell.insert(&program.project(alias, &batch)));
        }
        cell.seal(1);
        let entries = read_all(cell.at(1).expect("sealed")).entries;
        assert_eq!(entries[&Vec::new()].count, paths as u128);
    }
}

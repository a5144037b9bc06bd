//! Random views, selections, plans and faults. A failure names the seed that replays it.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skewproof_hypercube::Plan;
use skewproof_query::{Row, Type, Value, View};
use skewproof_serve::{Cells, Responder};

use crate::model;
use crate::world::{Reader, World, sorted};

fn pick(dice: &mut StdRng, choices: &[&str]) -> String {
    (*choices.choose(dice).expect("some choices")).to_owned()
}

fn view(dice: &mut StdRng) -> String {
    // Where `g` is a key, a cell keeps `c` apart and multiplies it in on read.
    let has_c = dice.random();
    let from = format!(
        "FROM a JOIN b ON a.t = b.t{}",
        if has_c { " JOIN c ON g = cg" } else { "" }
    );
    let keys = pick(
        dice,
        &[
            "k, g", "k, g", "k, g", "a.t, g", "k", "k, h", "s, g", "a.t, k", "p",
        ],
    );
    let mut aggregate = || {
        let any = [
            "count(*)",
            "count(x)",
            "sum(x)",
            "sum(d)",
            "sum(p)",
            "sum(y)",
            "avg(x)",
            "avg(d)",
            "max(x)",
            "min(x)",
            "max(d)",
            "min(p)",
            "max(s)",
            "sum(x) - count(*)",
            "sum(x + y)",
        ];
        if dice.random_ratio(1, 12) {
            pick(dice, &["count(DISTINCT x)", "count(DISTINCT h)"])
        } else if has_c && dice.random_ratio(1, 3) {
            pick(dice, &["count(*)", "count(*)", "sum(z)", "max(z)"])
        } else {
            pick(dice, &any)
        }
    };
    let aggregates = format!("{} AS u, {} AS w", aggregate(), aggregate());
    let having = pick(
        dice,
        &[
            "count(*) > 6",
            "sum(x) >= 20",
            "min(x) < 2",
            "avg(x) < 5",
            "sum(y) < -3",
        ],
    );
    match dice.random_range(0..12) {
        0 if !has_c => format!("SELECT {keys}, y AS u {from}"),
        1 => format!("SELECT {aggregates} {from}"),
        2 => format!("SELECT {aggregates} {from} HAVING {having}"),
        3 => format!("SELECT {aggregates} {from} GROUP BY {keys}"),
        4 | 5 => format!("SELECT {keys}, {aggregates} {from} GROUP BY {keys} HAVING {having}"),
        _ => format!("SELECT {keys}, {aggregates} {from} GROUP BY {keys}"),
    }
}

fn query(dice: &mut StdRng, view: &View) -> String {
    let column = |dice: &mut StdRng| view.columns.choose(dice).expect("some columns");
    let mut sql = match dice.random_ratio(1, 5) {
        true => format!("SELECT {} FROM v", column(dice).name),
        false => "SELECT * FROM v".to_owned(),
    };
    for word in ["WHERE", "AND"]
        .iter()
        .take(dice.random_range(0_usize..5).saturating_sub(2))
    {
        let column = column(dice);
        let operator = pick(dice, &["=", "=", ">", ">=", "<", "<=", "<>"]);
        let constant = pick(dice, &["0", "1", "2", "3", "8", "30"]);
        sql += &format!(" {word} {} {operator} '{constant}'", column.name);
    }
    for word in [" ORDER BY", ","]
        .iter()
        .take(*[0, 1, 1, 1, 1, 2].choose(dice).expect("some"))
    {
        let late = &view.columns[view.columns.len() - dice.random_range(1..=2)];
        let column = if dice.random_ratio(2, 3) {
            late
        } else {
            column(dice)
        };
        let sign = if column.ty != Type::Text && dice.random_ratio(1, 10) {
            "-"
        } else {
            ""
        };
        let direction = pick(
            dice,
            &[
                "",
                "DESC",
                "DESC NULLS LAST",
                "DESC NULLS LAST",
                "NULLS FIRST",
            ],
        );
        sql += &format!("{word} {sign}{} {direction}", column.name);
    }
    sql + &pick(
        dice,
        &[
            "",
            "",
            " LIMIT 0",
            " LIMIT 1",
            " LIMIT 1",
            " LIMIT 3",
            " LIMIT 3",
            " LIMIT 8",
            " LIMIT 2 OFFSET 3",
            " OFFSET 2",
        ],
    )
}

/// Values are few, so that they tie, and `least` decides whether sums can fall.
fn records(dice: &mut StdRng, stream: &str, count: usize, least: i64) -> Vec<Row> {
    let record = |dice: &mut StdRng| {
        let mut int = |range| Value::Int(dice.random_range(range));
        match stream {
            "b" => return vec![int(0..12), int(0..4), int(least..10)],
            "c" => return vec![int(0..6), int(least / 8..2)],
            _ => {}
        }
        let mut row = vec![int(0..12), int(0..6), int(0..12), int(least..10)];
        let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY]
            .choose(dice)
            .copied();
        let double = odd.filter(|_| dice.random_ratio(1, 150));
        row.push(Value::Double(
            double.unwrap_or(dice.random_range(least..30) as f64 / 10.0),
        ));
        row.push(Value::Decimal {
            digits: i128::from(dice.random_range(least..40)) * 25,
            scale: 2,
        });
        row.push(Value::from(dice.random_range(0..15).to_string().as_str()));
        row
    };
    let with_nulls = |_| {
        let row = record(dice).into_iter();
        row.map(|value| {
            if dice.random_ratio(1, 15) {
                Value::Null
            } else {
                value
            }
        })
        .collect()
    };
    (0..count).map(with_nulls).collect()
}

fn disturb(dice: &mut StdRng, world: &World) {
    let network = &mut *world.grid.network();
    if dice.random_ratio(1, 10) {
        network.failing_trip = Some(network.cost.round_trips + dice.random_range(0..3));
    }
    if dice.random_ratio(1, 15) {
        network.responders[dice.random_range(0..world.grid.cells.len())] = Responder::default();
    }
    if dice.random_ratio(1, 3) {
        for (cell, version, request) in network.delayed.drain(..) {
            network.responders[cell].answer(&world.grid.cells[cell], version, request);
        }
    }
}

fn migrate(dice: &mut StdRng, world: &mut World, step: usize) {
    if step == 0 || dice.random_ratio(1, 12) {
        world.migrate(Plan::arbitrary(
            &world.grid.graph,
            dice.random(),
            9,
            &[0, 1, 2, 3],
        ));
    }
    while dice.random_ratio(1, 4) {
        let (grid, values) = (&world.grid, [0, 1, 2, 3, 4, 5]);
        world.migrate((grid.plan()).arbitrarily_amended(&grid.graph, dice.random(), &values));
    }
}

/// Returns whether it succeeded.
fn advance(dice: &mut StdRng, world: &mut World) -> bool {
    disturb(dice, world);
    let failure = world.grid.advance(&mut world.standing).err();
    let has_advanced = failure.is_none();
    assert!(failure.is_none_or(|failure| failure.0 == "the network failed"));
    world.grid.network().failing_trip = None;
    has_advanced
}

fn run(seed: u64) {
    let dice = &mut StdRng::seed_from_u64(seed);
    let definition = view(dice);
    let mut world = World::new(&definition);
    let least = if dice.random() { 0 } else { -8 };
    let mut readers: Vec<Reader> = Vec::new();
    // The groups of a version that is to be read only once the next has been sealed.
    let mut late = None;
    let mut was_passed_over = false;
    let lateness = *[0.0, 0.3, 0.95].choose(dice).expect("some");
    for step in 0..40 {
        if late.is_none() {
            migrate(dice, &mut world, step);
        }
        for (stream, most) in [
            ("a", if step % 8 == 0 { 80 } else { 12 }),
            ("b", if step == 0 { 24 } else { 3 }),
            ("c", if step == 4 { 200 } else { 8 }),
        ] {
            let count = dice.random_range(0..most);
            world.insert(stream, records(dice, stream, count, least));
        }
        (world.grid).seal(dice.random_range(u64::from(late.is_some())..4));
        let context = |sql: &str| format!("seed {seed}, step {step}: {sql} over {definition}");
        if let Some(groups) = late.take() {
            world.grid.lags = true;
            let has_advanced = advance(dice, &mut world);
            let may_pass_over = !std::mem::take(&mut was_passed_over);
            for reader in &mut readers {
                let rows = reader.read();
                if reader.version == world.grid.version() {
                    let expected = model::answer(&world.selection(&reader.sql), &groups);
                    let expected = sorted(expected.expect(&reader.sql));
                    assert_eq!(rows, expected, "{}", context(&reader.sql));
                } else if has_advanced {
                    assert!(may_pass_over, "two in a row, {}", context(&reader.sql));
                    was_passed_over = true;
                }
            }
            world.grid.lags = false;
        }
        readers.retain(|_| !dice.random_ratio(1, 30));
        while readers.len() < 8 {
            let again = readers
                .choose(dice)
                .filter(|_| dice.random_ratio(1, 6))
                .map(|reader| reader.sql.clone());
            readers.push(world.subscribe(&again.unwrap_or_else(|| query(dice, &world.view))));
        }
        if dice.random_ratio(1, 8) && lateness < 0.5 {
            continue;
        }
        let groups = model::groups(&world.view, &world.tables);
        if dice.random_bool(lateness) {
            late = Some(groups);
            continue;
        }
        let has_advanced = advance(dice, &mut world);
        was_passed_over = false;
        let expected = |sql: &str| model::answer(&world.selection(sql), &groups).expect(sql);
        for reader in readers
            .iter_mut()
            .filter(|_| has_advanced && dice.random_ratio(3, 4))
        {
            assert_eq!(
                reader.read(),
                sorted(expected(&reader.sql)),
                "{}",
                context(&reader.sql)
            );
            assert_eq!(reader.version, world.grid.version());
        }
        let sql = query(dice, &world.view);
        let rows = world.select(&sql).expect(&sql);
        match ["ORDER", "LIMIT", "OFFSET"]
            .iter()
            .any(|word| sql.contains(word))
        {
            true => assert_eq!(rows, expected(&sql), "{}", context(&sql)),
            false => assert_eq!(sorted(rows), sorted(expected(&sql)), "{}", context(&sql)),
        }
    }
}

/// Set `SKEWPROOF_SEEDS` for a longer run.
#[test]
fn every_read_and_every_version_equals_the_model() {
    let seeds =
        std::env::var("SKEWPROOF_SEEDS").map_or(480, |seeds| seeds.parse().expect("a number"));
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || (first..seeds).step_by(4).for_each(run));
        }
    });
}

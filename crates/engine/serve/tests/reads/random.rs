//! Random views, selections, plans and faults. A failure names the seed that replays it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skewproof_aggregate::Group;
use skewproof_hypercube::Plan;
use skewproof_join::HeavyPolicy;
use skewproof_query::{OnError, Row, Selection, Type, Value, View};
use skewproof_serve::{
    Cells, Errors, Export, PageLimits, aggregate, group_errors, is_export, record_errors,
};

use crate::model;
use crate::world::{RANGE_SECONDS, Reader, World, sorted};

fn pick(dice: &mut StdRng, choices: &[&str]) -> String {
    (*choices.choose(dice).expect("some choices")).to_owned()
}

/// One aggregate in `distinct_one_in` is a COUNT(DISTINCT).
fn view(dice: &mut StdRng, distinct_one_in: u32) -> String {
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
        if dice.random_ratio(1, distinct_one_in) {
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

/// A view like the others, with expressions that often fail in some of its clauses.
fn failing_view(dice: &mut StdRng, distinct_one_in: u32) -> String {
    let mut sql = view(dice, distinct_one_in);
    let rewrites = [
        ("a.t = b.t", "a.t = b.t AND 20 / x < 11"),
        ("a.t = b.t", "a.t = b.t AND x / y < 3"),
        ("JOIN b ON a.t =", "JOIN b ON a.t * k / k ="),
        ("sum(x)", "sum(12 / x)"),
        ("max(d)", "max(sqrt(d))"),
        ("(y)", "(6 / y)"),
        ("(z)", "(1 / z)"),
        ("x + y", "x / y"),
        ("DISTINCT x", "DISTINCT 6 / x"),
        ("k, h", "k, abs(6 / h)"),
        (" AS w", " * 1 AS w, 9 / (count(*) % 7) AS r"),
        ("HAVING ", "HAVING 9 / (count(*) % 5) > 1 AND "),
    ];
    for (plain, failing) in rewrites {
        let is_text = plain == " AS w" && sql.contains("max(s) AS w");
        let chance = if plain.starts_with(['a', 'J', ' ']) {
            0.25
        } else {
            0.7
        };
        if dice.random_bool(chance) && !is_text {
            sql = sql.replace(plain, failing);
        }
    }
    sql
}

fn listed_errors(world: &World) -> Errors {
    let of_records = block_on(record_errors(
        &Selection::all(world.view.clone()),
        &world.grid,
    ));
    let of_groups = block_on(group_errors(
        &Selection::all(world.view.clone()),
        &world.grid,
    ));
    [of_records.expect("no fault"), of_groups.expect("no fault")].concat()
}

/// Counts must be the model's, and examples those of a single cell that got everything at once.
fn check_errors(world: &World, definition: &str, context: &str) {
    let errors = listed_errors(world);
    let counts = errors
        .iter()
        .map(|(unit, all)| ((*unit, all.least.error.code.clone()), all.count));
    let expected = model::errors(&world.view, &world.tables);
    assert_eq!(
        Vec::from_iter(counts),
        Vec::from_iter(expected),
        "{context}"
    );
    let mut alone = World::new(definition);
    (world.tables.iter()).for_each(|(stream, rows)| alone.insert(stream, rows.clone()));
    alone.grid.seal(0);
    assert_eq!(errors, listed_errors(&alone), "{context}");
}

fn condition(dice: &mut StdRng, view: &View) -> String {
    let name = &view.columns.choose(dice).expect("some columns").name;
    let constant = |dice: &mut StdRng| pick(dice, &["'0'", "'1'", "'2'", "'3'", "'8'", "'30'"]);
    match dice.random_range(0..12) {
        0 => format!("{name} IN ({}, NULL, {})", constant(dice), constant(dice)),
        1 => format!("{name} = ANY ('{{1, 2, 8}}')"),
        2 => format!("({name} = {} OR {})", constant(dice), condition(dice, view)),
        3 => format!(
            "({name} = '1' AND {} OR {name} = '2')",
            condition(dice, view)
        ),
        // This one is taken to be costly.
        4 => format!("length({name}::text) < 2"),
        _ => {
            let operator = pick(dice, &["=", "=", ">", ">=", "<", "<=", "<>"]);
            format!("{name} {operator} {}", constant(dice))
        }
    }
}

fn filter(dice: &mut StdRng, view: &View) -> String {
    let words = [" WHERE", " AND"].into_iter();
    let words = words.take(dice.random_range(0_usize..5).saturating_sub(2));
    String::from_iter(words.map(|word| format!("{word} {}", condition(dice, view))))
}

fn aggregate_query(dice: &mut StdRng, view: &View) -> String {
    let column = |dice: &mut StdRng| view.columns.choose(dice).expect("some columns");
    let call = |dice: &mut StdRng| {
        let column = column(dice);
        let functions: &[_] = match column.ty {
            Type::Text | Type::Numeric => &["count(", "count(DISTINCT ", "max(", "min("],
            _ => &["count(DISTINCT ", "max(", "min(", "sum(", "sum(", "avg("],
        };
        match dice.random_range(0..8) {
            0 | 1 => "count(*)".to_owned(),
            2 => format!("count(*) FILTER (WHERE {})", condition(dice, view)),
            _ => format!("{}{})", pick(dice, functions), column.name),
        }
    };
    let (key, calls, filter) = (
        &column(dice).name,
        [call(dice), call(dice)],
        filter(dice, view),
    );
    let calls = calls[..dice.random_range(1..=2)].join(", ");
    let top = pick(
        dice,
        &["", " ORDER BY 2 DESC LIMIT 1", " ORDER BY 2 LIMIT 2"],
    );
    match dice.random_range(0..8) {
        0 => format!("SELECT DISTINCT {key} FROM v{filter}"),
        1 | 2 => format!("SELECT {calls} FROM v{filter}"),
        _ => format!("SELECT {key}, {calls} FROM v{filter} GROUP BY 1{top}"),
    }
}

fn query(dice: &mut StdRng, view: &View) -> String {
    let column = |dice: &mut StdRng| view.columns.choose(dice).expect("some columns");
    let mut sql = match dice.random_ratio(1, 5) {
        true => format!("SELECT {} FROM v", column(dice).name),
        false => "SELECT * FROM v".to_owned(),
    };
    sql += &filter(dice, view);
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

/// Draws a query of a view.
type Draw = fn(&mut StdRng, &View) -> String;

/// A short top by one of the view's aggregates.
fn top(dice: &mut StdRng, view: &View) -> String {
    let filter = if dice.random_ratio(1, 3) {
        filter(dice, view)
    } else {
        String::new()
    };
    let order = pick(
        dice,
        &[
            "DESC",
            "DESC NULLS LAST",
            "DESC NULLS LAST",
            "",
            "NULLS FIRST",
        ],
    );
    let ties = pick(dice, &["", "", ", 1 DESC", ", w"]);
    let (column, limit) = (pick(dice, &["u", "w"]), dice.random_range(1..5));
    format!("SELECT * FROM v{filter} ORDER BY {column} {order}{ties} LIMIT {limit}")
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
    if dice.random_ratio(1, 5) {
        let from = network.cost.round_trips + dice.random_range(0..3);
        let cell = dice.random_range(0..world.grid.cells.len());
        network.silent_cell = Some((from, cell, dice.random()));
    }
    if dice.random_ratio(1, 15) {
        let cell = dice.random_range(0..world.grid.cells.len());
        network.responders.retain(|(its, _), _| *its != cell);
    }
    if dice.random_ratio(1, 3) {
        for (to, version, request) in std::mem::take(&mut network.delayed) {
            world.grid.answer(network, to, version, request);
        }
    }
}

fn migrate(dice: &mut StdRng, world: &mut World, step: usize) {
    if step == 0 || dice.random_ratio(1, 12) {
        world.migrate(Plan::arbitrary(
            &world.grid.graph,
            dice.random(),
            9,
            &[0, 1, 2, 3].map(crate::support::fingerprint),
        ));
    }
    while dice.random_ratio(1, 4) {
        let (grid, values) = (
            &world.grid,
            [0, 1, 2, 3, 4, 5].map(crate::support::fingerprint),
        );
        world.migrate((grid.plan()).arbitrary_repartition(&grid.graph, dice.random(), &values));
    }
}

/// Returns whether it succeeded.
fn advance(dice: &mut StdRng, world: &mut World) -> bool {
    disturb(dice, world);
    world.change_lanes();
    let failure = world.grid.advance(&mut world.standing).err();
    let failure = failure.or(world.advance_apart().err());
    let has_advanced = failure.is_none();
    failure.inspect(|failure| assert_eq!(failure.0, "the network failed"));
    world.grid.network().failing_trip = None;
    world.grid.network().silent_cell = None;
    has_advanced
}

/// Returns whether it succeeded, and whether any cell read rows to open a search meanwhile.
fn advance_and_tell_of_scans(dice: &mut StdRng, world: &mut World) -> (bool, bool) {
    let before = world.grid.network().cost.rows_visited;
    let has_advanced = advance(dice, world);
    let after = world.grid.network().cost.rows_visited;
    (has_advanced, after > before)
}

fn feed(dice: &mut StdRng, world: &mut World, step: usize, least: i64) {
    for (stream, most) in [
        ("a", if step.is_multiple_of(8) { 80 } else { 12 }),
        ("b", if step == 0 { 24 } else { 3 }),
        ("c", if step == 4 { 200 } else { 8 }),
    ] {
        let count = dice.random_range(0..most);
        world.insert(stream, records(dice, stream, count, least));
    }
}

/// The streams whose records are deleted, and those whose records expire.
#[derive(Clone, Copy, Default)]
struct Losses {
    signed: &'static [&'static str],
    ranged: &'static [&'static str],
}

fn with_ranges(mut definition: String, ranged: &[&str]) -> String {
    for stream in ranged {
        let range = format!("to_timestamp({stream}.ts) > now() - INTERVAL '{RANGE_SECONDS} s'");
        let join = if *stream == "c" {
            "JOIN c ON "
        } else {
            "JOIN b ON "
        };
        definition = definition.replace(join, &format!("{join}{range} AND "));
    }
    definition
}

/// Lets records expire, and deletes a few, or all that have some value, or the oldest.
fn starve(dice: &mut StdRng, world: &mut World, Losses { signed, ranged }: Losses) {
    world.pass_time(*[0, 0, 1, 1, 3].choose(dice).expect("some"), ranged);
    let (kind, share) = (
        dice.random_range(0..8),
        *[0.3, 0.6, 1.0].choose(dice).expect("some"),
    );
    for &stream in signed {
        let (column, value) = (dice.random_range(0..2), Value::Int(dice.random_range(0..6)));
        let oldest = share * world.tables.get(stream).map_or(0, Vec::len) as f64;
        match kind {
            0..3 => world.remove(stream, |_, _| dice.random_ratio(1, 12)),
            3..6 => world.remove(stream, |_, row| row[column] == value),
            6 => world.remove(stream, |position, _| (position as f64) < oldest),
            _ => {}
        }
    }
}

/// Makes keys of a few rows heavy, with bands so wide that small counts stay in them.
fn eager_policy(seed: u64) -> HeavyPolicy {
    let dice = &mut StdRng::seed_from_u64(!seed);
    HeavyPolicy {
        min_fan_out: dice.random_range(1..4),
        full_fan_out: 1,
        price: *[0.002, 0.05, 1.0, 2.0].choose(dice).expect("some"),
        read_cost: *[0.0, 0.0, 0.02, 0.2].choose(dice).expect("some"),
        band_bits: dice.random_range(0..3),
    }
}

fn world(definition: &str, on_error: OnError, policy: HeavyPolicy, signed: &[&str]) -> World {
    let mut world = World::with_signed(definition, signed);
    world.grid.on_error = on_error;
    world.grid.set_policy(policy);
    world
}

fn check_one_off_reads(
    dice: &mut StdRng,
    world: &World,
    groups: &BTreeMap<Row, Group>,
    context: &str,
) {
    let sql = aggregate_query(dice, &world.view);
    if let Some(aggregation) = world.aggregation(&sql).filter(|_| dice.random()) {
        let rows = block_on(aggregate(&aggregation, &world.grid, &())).expect(&sql);
        let expected = model::buckets(&aggregation, groups);
        let rows = model::first_buckets(&aggregation, rows);
        assert_eq!(rows, expected, "{context}: {sql}");
    }
    let sql = query(dice, &world.view);
    let expected = model::answer(&world.selection(&sql), groups).expect(&sql);
    let selection = world.selection(&sql);
    if is_export(&selection) {
        let (mut export, mut rows) = (Export::new(&selection, &world.grid), Vec::new());
        while let Some(page) = block_on(export.next_page()).expect(&sql) {
            rows.extend(page.rows().map(Row::from));
        }
        assert_eq!(sorted(rows), sorted(expected.clone()), "{context}: {sql}");
    }
    let rows = world.select(&sql).expect(&sql);
    match ["ORDER", "LIMIT", "OFFSET"]
        .iter()
        .any(|word| sql.contains(word))
    {
        true => assert_eq!(rows, expected, "{context}: {sql}"),
        false => assert_eq!(sorted(rows), sorted(expected), "{context}: {sql}"),
    }
}

fn replace_some_readers(
    dice: &mut StdRng,
    world: &mut World,
    readers: &mut Vec<Reader>,
    query: Draw,
) {
    readers.retain(|_| !dice.random_ratio(1, 30));
    while readers.len() < 8 {
        let again = readers
            .choose(dice)
            .filter(|_| dice.random_ratio(1, 6))
            .map(|reader| reader.sql.clone());
        readers.push(world.subscribe(&again.unwrap_or_else(|| query(dice, &world.view))));
    }
    // Now and then an alert gets a relative with another bound.
    let constants = ["'0'", "'30'", "'2'", "'8'", "'1'", "'3'", "'0'"];
    let sql = &readers[world.grid.version() as usize % readers.len()].sql;
    let pair = constants.windows(2).find(|pair| sql.contains(pair[0]));
    if let Some(pair) = pair.filter(|_| sql.contains(['<', '>']) && !sql.contains("LIMIT")) {
        readers.push(world.subscribe(&sql.replace(pair[0], pair[1])));
    }
}

/// Newcomers may be served by another advance to the same version.
fn advance_again(seed: u64, world: &mut World, readers: &mut Vec<Reader>, query: Draw) -> bool {
    let dice = &mut StdRng::seed_from_u64(seed ^ world.grid.version() << 32);
    replace_some_readers(dice, world, readers, query);
    advance(dice, world)
}

fn any_view(dice: &mut StdRng, on_error: OnError, distinct_one_in: u32) -> String {
    match on_error {
        OnError::Fail => view(dice, distinct_one_in),
        OnError::Skip => failing_view(dice, distinct_one_in),
    }
}

/// A view that most likely has aggregates whose arguments are keys of its cells.
fn distinct_view(dice: &mut StdRng, on_error: OnError) -> String {
    let others = [
        "count(DISTINCT h)",
        "count(DISTINCT a.t)",
        "count(DISTINCT s)",
        "count(DISTINCT x + y)",
        "approx_percentile(x, 0.4)",
        "percentile_disc(0.4) WITHIN GROUP (ORDER BY x)",
    ];
    any_view(dice, on_error, 2).replace("count(DISTINCT h)", &pick(dice, &others))
}

fn run(seed: u64, on_error: OnError, policy: HeavyPolicy, losses: Losses) {
    let dice = &mut StdRng::seed_from_u64(seed);
    let definition = any_view(dice, on_error, 12);
    run_view(seed, dice, (definition, query), on_error, policy, losses);
}

/// From this seed on, every item is wide, and an answer has room for only a few.
const FIRST_SEED_OF_SMALL_ANSWERS: u64 = 1 << 20;

/// Returns whether pages are small, and whether answers are.
fn choose_limits(seed: u64, dice: &mut StdRng, world: &mut World) -> (bool, bool) {
    // With small pages, a scan spans versions. A reader may pass over those, but no more of the others than usual.
    let has_small_pages = seed % 3 == 2;
    if has_small_pages {
        world.grid.limits = PageLimits {
            rows_by_index: dice.random_range(0..8),
            rows_scanned: dice.random_range(1..40),
            ..PageLimits::default()
        };
    }
    world.grid.limits.rows_gathered = [0, 1, 4, 256][seed as usize / 3 % 4];
    let has_small_answers = seed >= FIRST_SEED_OF_SMALL_ANSWERS;
    if has_small_answers {
        world.grid.limits.wide_bytes = 0;
        world.grid.limits.answer_bytes = *[0, 3, 30, 200].choose(dice).expect("some");
    }
    (has_small_pages, has_small_answers)
}

fn run_view(
    seed: u64,
    dice: &mut StdRng,
    (definition, query): (String, Draw),
    on_error: OnError,
    policy: HeavyPolicy,
    losses: Losses,
) {
    let definition = with_ranges(definition, losses.ranged);
    let mut world = world(&definition, on_error, policy, losses.signed);
    world.grid.freezes = seed % 5 < 2;
    let (has_small_pages, has_small_answers) = choose_limits(seed, dice, &mut world);
    let least = if dice.random() { 0 } else { -8 };
    let mut readers: Vec<Reader> = Vec::new();
    // The groups of a version that is to be read only once the next has been sealed.
    let mut late = None;
    // The readers that passed over the last version, and whether one lane had all the selections.
    let (mut passed_over, mut had_one_lane) = (Vec::new(), true);
    let lateness = *[0.0, 0.3, 0.95].choose(dice).expect("some");
    for step in 0..40 {
        if late.is_none() {
            migrate(dice, &mut world, step);
        }
        feed(dice, &mut world, step, least);
        starve(dice, &mut world, losses);
        (world.grid).seal(dice.random_range(u64::from(late.is_some())..4));
        let context = |sql: &str| format!("seed {seed}, step {step}: {sql} over {definition}");
        if let Some(groups) = late.take() {
            world.grid.lags = true;
            world.grid.round_trip = Duration::from_millis([1000, 20][step % 2]);
            let (has_advanced, has_scanned) = advance_and_tell_of_scans(dice, &mut world);
            let before = std::mem::take(&mut passed_over);
            let has_one_lane =
                std::mem::replace(&mut had_one_lane, world.apart.is_idle()) && had_one_lane;
            for reader in &mut readers {
                let rows = reader.read();
                if reader.version == world.grid.version() {
                    let expected = model::answer(&world.selection(&reader.sql), &groups);
                    let expected = sorted(expected.expect(&reader.sql));
                    assert_eq!(rows, expected, "{}", context(&reader.sql));
                } else if has_advanced && !(has_small_answers || (has_small_pages && has_scanned)) {
                    let is_second = before.iter().any(|sql| has_one_lane || *sql == reader.sql);
                    assert!(!is_second, "two in a row, {}", context(&reader.sql));
                    passed_over.push(reader.sql.clone());
                }
            }
            world.grid.lags = false;
        }
        if step % 3 > 0 {
            block_on(world.standing.keep_up(&world.grid));
        }
        replace_some_readers(dice, &mut world, &mut readers, query);
        if dice.random_ratio(1, 8) && lateness < 0.5 {
            continue;
        }
        let groups = model::groups(&world.view, &world.tables);
        if dice.random_bool(lateness) {
            late = Some(groups);
            continue;
        }
        let has_advanced = advance(dice, &mut world);
        passed_over.clear();
        let has_advanced =
            has_advanced && (step % 5 > 0 || advance_again(seed, &mut world, &mut readers, query));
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
        if on_error == OnError::Skip && step % 4 == 1 {
            check_errors(&world, &definition, &context("errors"));
        }
        check_one_off_reads(dice, &world, &groups, &context(""));
    }
}

/// Set `SKEWPROOF_SEEDS` for a longer run, or `SKEWPROOF_SEED` for only that one.
fn run_seeds(seeds: u64, run: impl Fn(u64) + Copy + Send) {
    if let Ok(seed) = std::env::var("SKEWPROOF_SEED") {
        return run(seed.parse().expect("a number"));
    }
    let seeds =
        std::env::var("SKEWPROOF_SEEDS").map_or(seeds, |seeds| seeds.parse().expect("a number"));
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || (first..seeds).step_by(4).for_each(run));
        }
    });
}

#[test]
fn every_read_and_every_version_equals_the_model() {
    run_seeds(480, |seed| {
        run(
            seed,
            OnError::Fail,
            HeavyPolicy::default(),
            Losses::default(),
        )
    });
}

#[test]
fn what_fails_is_left_out_and_listed_under_any_plan() {
    run_seeds(160, |seed| {
        run(
            seed,
            OnError::Skip,
            HeavyPolicy::default(),
            Losses::default(),
        )
    });
}

#[test]
fn heavy_keys_change_no_answer() {
    run_seeds(240, |seed| {
        run(seed, OnError::Fail, eager_policy(seed), Losses::default())
    });
    run_seeds(80, |seed| {
        run(seed, OnError::Skip, eager_policy(seed), Losses::default())
    });
}

#[test]
fn ranks_may_fall_and_groups_may_vanish_and_return() {
    const ALL: &[&str] = &["a", "b", "c"];
    const LOSSES: [(&[&str], &[&str]); 11] = [
        (ALL, &[]),
        (&[], ALL),
        (&["a"], &[]),
        (&["b"], &[]),
        (&["c"], &[]),
        (&[], &["a"]),
        (&[], &["b"]),
        (&[], &["c"]),
        (&["a", "c"], &["b"]),
        (ALL, &[]),
        (&[], ALL),
    ];
    run_seeds(240, |seed| {
        let (signed, ranged) = LOSSES[seed as usize % LOSSES.len()];
        let on_error = [OnError::Skip, OnError::Fail][usize::from(seed % 7 > 1)];
        let policy = [HeavyPolicy::default(), eager_policy(seed)][seed as usize / 4 % 2];
        run(seed, on_error, policy, Losses { signed, ranged });
    });
}

#[test]
fn tops_by_counts_and_sums_of_shared_factors_equal_the_model() {
    const ALL: &[&str] = &["a", "b", "c"];
    const LOSSES: [(&[&str], &[&str]); 4] = [(&[], &[]), (ALL, &[]), (&[], &[]), (&["c"], &["b"])];
    run_seeds(240, |seed| {
        let (signed, ranged) = LOSSES[seed as usize % LOSSES.len()];
        let on_error = [OnError::Skip, OnError::Fail][usize::from(seed % 7 > 0)];
        let policy = [HeavyPolicy::default(), eager_policy(seed)][usize::from(seed % 11 > 1)];
        let (dice, losses) = (&mut StdRng::seed_from_u64(seed), Losses { signed, ranged });
        let mut views = std::iter::repeat_with(|| any_view(dice, on_error, u32::MAX));
        let adds_up = |sql: &String| !["max(", "min(", "avg("].iter().any(|it| sql.contains(it));
        let definition =
            views.find(|it| adds_up(it) && it.contains("GROUP") && it.contains("JOIN c"));
        let definition = definition.expect("there are many");
        run_view(seed, dice, (definition, top), on_error, policy, losses);
    });
}

#[test]
fn groups_that_find_no_room_in_an_answer_come_in_later_ones() {
    const ALL: &[&str] = &["a", "b", "c"];
    const LOSSES: [(&[&str], &[&str]); 4] = [(&[], &[]), (ALL, &[]), (&[], ALL), (&["b"], &["c"])];
    run_seeds(240, |seed| {
        let seed = seed | FIRST_SEED_OF_SMALL_ANSWERS;
        let (signed, ranged) = LOSSES[seed as usize % LOSSES.len()];
        let on_error = [OnError::Skip, OnError::Fail][usize::from(seed % 7 > 1)];
        let policy = [HeavyPolicy::default(), eager_policy(seed)][seed as usize / 12 % 2];
        let (dice, losses) = (&mut StdRng::seed_from_u64(seed), Losses { signed, ranged });
        let definition = distinct_view(dice, on_error);
        run_view(seed, dice, (definition, query), on_error, policy, losses);
    });
}

#[test]
fn distinct_values_are_counted_once_whatever_changes() {
    const ALL: &[&str] = &["a", "b", "c"];
    const LOSSES: [(&[&str], &[&str]); 5] = [
        (&[], &[]),
        (ALL, &[]),
        (&[], ALL),
        (&["b"], &["c"]),
        (&[], &[]),
    ];
    run_seeds(240, |seed| {
        let (signed, ranged) = LOSSES[seed as usize % LOSSES.len()];
        let on_error = [OnError::Skip, OnError::Fail][usize::from(seed % 7 > 1)];
        let policy = [HeavyPolicy::default(), eager_policy(seed)][seed as usize / 12 % 2];
        let (dice, losses) = (&mut StdRng::seed_from_u64(seed), Losses { signed, ranged });
        let definition = distinct_view(dice, on_error);
        run_view(seed, dice, (definition, query), on_error, policy, losses);
    });
}

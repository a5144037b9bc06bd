//! Every recursive form of the grammar, at any depth, is accepted or refused in good time, and
//! whatever is accepted can be walked on a small stack.

use std::hint::black_box;

use crate::support::compile;
use skewproof_query::View;
use skewproof_sql::{Define, Statement, parse};

/// Each limit has depths on both sides of it.
const DEPTHS: [usize; 20] = [
    1, 2, 3, 7, 15, 17, 24, 33, 48, 49, 50, 66, 98, 99, 100, 101, 198, 200, 2_000, 100_000,
];

/// The statement that a line of `recursive.txt` stands for at this depth.
fn statement(form: &str, depth: usize) -> String {
    let [before, opening, middle, closing, after] = form.split('@').collect::<Vec<_>>()[..] else {
        panic!("{form} does not have five parts");
    };
    let numbered = |level: usize| {
        (opening.replace('#', &level.to_string())).replace('$', &(level - 1).to_string())
    };
    let openings: String = (1..=depth).map(numbered).collect();
    let middle = middle.replace('#', &depth.to_string());
    [before, &openings, &middle, &closing.repeat(depth), after].concat()
}

/// Does to a statement everything that walks it recursively.
fn exercise(sql: &str) {
    match parse(sql) {
        Ok(statements) => {
            assert!(black_box(statements.clone()) == statements);
            if let [Statement::Other(tree)] = &statements[..] {
                black_box(tree.to_string());
            }
        }
        Err(error) => assert_ne!(error.code, "XX000", "{error}"),
    }
    match compile(sql) {
        Ok(view) => {
            let decoded: View = postcard::from_bytes(&postcard::to_stdvec(&view).expect("encodes"))
                .expect("decodes");
            assert!(decoded.is_sound());
        }
        Err(error) => assert_ne!(error.code, "XX000", "{error}"),
    }
}

#[test]
fn no_form_exhausts_the_stack_or_the_clock_at_any_depth() {
    // A gateway's threads have four times this stack.
    exercise_every_form(4 << 20, &DEPTHS);
}

/// On a smaller stack than 12 MiB, the compiler moves to one that is larger than a gateway's.
#[test]
fn every_form_compiles_on_the_least_stack_that_it_may_get() {
    let within_limits = DEPTHS.partition_point(|depth| *depth <= 200);
    exercise_every_form((12 << 20) + (256 << 10), &DEPTHS[..within_limits]);
}

fn exercise_every_form(stack_bytes: usize, depths: &[usize]) {
    let forms = include_str!("../cases/recursive.txt").lines();
    let forms: Vec<_> =
        (forms.filter(|line| !line.is_empty() && !line.starts_with("--"))).collect();
    for forms in forms.chunks(8) {
        std::thread::scope(|scope| {
            for form in forms {
                // An overflow is reported with the thread's name.
                let thread = std::thread::Builder::new().name((*form).into());
                let attempts = || depths.iter().for_each(|it| exercise(&statement(form, *it)));
                thread
                    .stack_size(stack_bytes)
                    .spawn_scoped(scope, attempts)
                    .expect("a thread starts");
            }
        });
    }
}

#[test]
fn backtracking_over_a_long_list_is_cut_short() {
    let names = "a, ".repeat(100_000);
    for form in [
        format!("SELECT @CAST(@i::t({names} a) i@)@"),
        format!("SELECT 1 FROM @((SELECT * FROM @one t({names} a) t@))@"),
    ] {
        assert_eq!(parse(&statement(&form, 30)).unwrap_err().code, "54001");
    }
}

#[test]
fn the_documented_depths_are_accepted() {
    for (form, depth) in [
        ("SELECT @(@i@)@ FROM one", 99),
        ("SELECT @abs(@i@)@ FROM one", 99),
        ("SELECT @CASE WHEN yes THEN i ELSE @i@ END@ FROM one", 99),
        ("SELECT @@i@ + 1@ FROM one", 199),
        ("@SELECT i FROM (@SELECT i FROM one@) t@", 99),
        ("@@SELECT 1@ UNION ALL SELECT 1@", 200),
    ] {
        assert!(parse(&statement(form, depth)).is_ok(), "{form}");
        let refusal = parse(&statement(form, depth + 2)).unwrap_err();
        assert_eq!(refusal.code, "54001", "{form}");
    }
}

#[test]
fn a_long_list_of_conditions_keeps_its_order_and_its_precedence() {
    let sql = statement("SELECT 1 FROM one WHERE @i = # AND i <> $ OR @yes@@", 2000);
    let [Statement::Other(tree)] = &parse(&sql).unwrap()[..] else {
        panic!("it is one query");
    };
    assert_eq!(tree.to_string(), sql);
    let bracketed = statement(
        "SELECT 1 FROM one WHERE @(i = # AND i <> $) OR @yes@@",
        2000,
    );
    assert_eq!(
        compile(&sql).unwrap().aliases,
        compile(&bracketed).unwrap().aliases
    );
}

#[test]
fn long_lists_of_keys_and_joined_columns_compile_in_good_time() {
    let keys = statement("SELECT 1 FROM one GROUP BY i@, i + #@@@", 5000);
    assert_eq!(compile(&keys).unwrap_err().code, "54001");

    let mut catalog = skewproof_query::Catalog::default();
    catalog
        .apply(&statement("CREATE STREAM w (c0 int@, c# int@@@)", 1000))
        .unwrap();
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM w a, w b \
                WHERE true@ AND a.c# = b.c0 AND b.c0 <> #@@@";
    catalog.apply(&statement(view, 1000)).unwrap();
}

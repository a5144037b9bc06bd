//! The query crate's cases, whose answers PostgreSQL gave, run through real cells under many plans.

#[expect(dead_code, reason = "shared with other tests")]
mod support;

use futures::executor::block_on;
use skewproof_hypercube::Plan;
use skewproof_query::{Catalog, Selection, SqlError};
use skewproof_serve::{ReadError, select};
use skewproof_sql::{Define, Statement, insert_rows, parse};
use support::Grid;

/// The view's rows as the case files write them.
fn answer(query: &str, seed: u64) -> Result<String, SqlError> {
    let mut catalog = Catalog::default();
    catalog.apply_all(include_str!("../../../language/sql/tests/cases/schema.sql"))?;
    let defined = catalog.apply(&format!("CREATE MATERIALIZED VIEW v AS {query}"))?;
    let view = defined.view.expect("a view was created");
    let mut grid = Grid::new(&view);
    let hot = [0, 1, 2].map(support::fingerprint);
    grid.replace_cells(Plan::arbitrary(&grid.graph, seed, 12, &hot));
    for statement in parse(include_str!("../../../language/sql/tests/cases/data.sql"))? {
        let Statement::Insert(insert) = statement else {
            panic!("not an INSERT")
        };
        let (stream, batch) = insert_rows(&catalog, &insert)?;
        grid.insert(&stream.name, &batch);
        grid.seal(1);
    }
    let rows = match block_on(select(&Selection::all(view), &grid, &())) {
        Ok(rows) => rows,
        Err(ReadError::Sql(error)) => return Err(error),
        Err(ReadError::Unavailable(_)) => panic!("no cell failed"),
    };
    let line = |row: &Vec<_>| {
        format!(
            " ({})",
            row.iter()
                .map(ToString::to_string)
                .collect::<Vec<_>>()
                .join(", ")
        )
    };
    let mut lines: Vec<_> = rows.iter().map(line).collect();
    lines.sort();
    Ok(lines.concat())
}

#[test]
fn views_agree_with_postgresql_under_any_plan() {
    let cases = include_str!("../../../language/sql/tests/cases/views.txt")
        .lines()
        .filter(|line| !line.starts_with('#'));
    for (query, expected) in cases.filter_map(|line| line.split_once(" => ")) {
        let expected = expected
            .split_once(':')
            .map_or(expected, |(_types, rows)| rows);
        for seed in 0..20 {
            let actual =
                answer(query, seed).unwrap_or_else(|error| format!("error {}", error.code));
            assert_eq!(actual, expected, "plan {seed} of {query}");
        }
    }
}

//! Compiled views mean what PostgreSQL says their queries mean, and carry no more than they need.

use crate::support::{cases, compile, rows};
use skewproof_query::{Argument, SqlError, Type, View};

fn answer(query: &str) -> Result<String, SqlError> {
    let view = compile(query)?;
    let types = view.columns.iter().map(|column| match column.ty {
        Type::Decimal { .. } => "numeric".into(),
        other => other.to_string(),
    });
    let line = |row: &Vec<_>| {
        format!(
            " ({})",
            row.iter()
                .map(ToString::to_string)
                .collect::<Vec<_>>()
                .join(", ")
        )
    };
    let mut lines: Vec<_> = rows(&view)?.iter().map(line).collect();
    lines.sort();
    Ok(format!(
        "{}:{}",
        types.collect::<Vec<_>>().join(", "),
        lines.concat()
    ))
}

fn check(file: &str) {
    let wrong = cases(file).filter_map(|(query, expected)| {
        let actual = answer(&query).unwrap_or_else(|error| format!("error {}", error.code));
        (actual != expected)
            .then(|| format!("{query}\n  expected {expected}\n  actual   {actual}\n"))
    });
    let wrong: String = wrong.collect();
    assert!(wrong.is_empty(), "\n{wrong}");
}

/// Each alias with the variables that it binds; a `?` marks one with a filter.
fn graph(query: &str) -> String {
    let View {
        aliases, variables, ..
    } = &*compile(query).expect("the query is valid");
    let aliases = aliases.iter().map(|alias| {
        let names: Vec<_> = alias
            .bindings
            .iter()
            .map(|(variable, _)| &*variables[*variable].name)
            .collect();
        format!(
            "{}{}({})",
            alias.name,
            if alias.filter.is_some() { "?" } else { "" },
            names.join(" ")
        )
    });
    aliases.collect::<Vec<_>>().join(" ")
}

#[test]
fn scalars_agree_with_postgresql() {
    check(include_str!("../cases/scalars.txt"));
}

#[test]
fn views_agree_with_postgresql() {
    check(include_str!("../cases/views.txt"));
}

#[test]
fn differences_are_as_documented() {
    check(include_str!("../cases/differences.txt"));
}

#[test]
fn refusals_name_the_construct() {
    for (query, words) in cases(include_str!("../cases/refused.txt")) {
        let error = compile(&query).unwrap_err();
        assert!(
            error.code == "0A000" && error.message.contains(words),
            "{query}: {error:?}"
        );
    }
}

#[test]
fn only_needed_values_become_variables() {
    let query = "SELECT m.machine_id, j.job_id, MAX(cpu) FROM machines m
                 JOIN tasks t ON t.machine_id = m.machine_id JOIN jobs j ON j.job_id = t.job_id
                 JOIN usage u ON u.job_id = t.job_id AND u.task_index = t.task_index WHERE owner <> '' GROUP BY 1, 2";
    assert_eq!(
        graph(query),
        "m(machine_id) t(machine_id job_id task_index) j?(job_id) u(job_id task_index)"
    );
    assert!(matches!(
        compile(query).unwrap().aggregates[0].argument,
        Argument::Local { alias: 3, .. }
    ));
}

#[test]
fn integers_of_both_widths_share_a_variable() {
    let query = "SELECT priority FROM tasks t, jobs j, jobs k WHERE priority = j.job_id AND priority = k.class";
    assert_eq!(graph(query), "t(priority) j(priority) k(priority)");
}

#[test]
fn an_equality_in_every_branch_of_an_or_joins() {
    let query = "SELECT COUNT(*) FROM jobs j, tasks t
                 WHERE (j.job_id = t.job_id AND class = 1 AND priority = 1) OR (t.job_id = j.job_id AND class = 2)";
    assert_eq!(
        graph(query),
        "j?(job_id f(class) j.f(class)) t(job_id f(priority))"
    );
}

#[test]
fn a_filter_on_a_joined_column_reaches_every_stream() {
    let query = "SELECT COUNT(*) FROM jobs JOIN tasks USING (job_id) JOIN machines USING (machine_id) WHERE jobs.job_id < 3";
    assert_eq!(
        graph(query),
        "jobs?(job_id) tasks?(job_id machine_id) machines(machine_id)"
    );
}

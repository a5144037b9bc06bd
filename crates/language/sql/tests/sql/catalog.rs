//! Definitions, and the statements around them.

use skewproof_query::{Catalog, Expr, OnError, Selection, SqlError, Type, Value};
use skewproof_sql::{Define, Explained, Rebind, Statement, insert_rows, parse};

const SCHEMA: &str = include_str!("../cases/schema.sql");

fn catalog() -> Catalog {
    let mut catalog = Catalog::default();
    catalog.apply_all(SCHEMA).expect("the schema is valid");
    catalog
}

fn only(sql: &str) -> Statement {
    parse(sql).expect("the statement parses").remove(0)
}

fn selection(sql: &str) -> Result<Selection, SqlError> {
    let Statement::Subscribe(query, _) = only(&format!("SUBSCRIBE {sql}")) else {
        panic!("not a subscription")
    };
    skewproof_sql::plan_selection(&catalog(), &query)
}

fn inserted(sql: &str) -> Result<Vec<String>, SqlError> {
    let Statement::Insert(insert) = only(sql) else {
        panic!("not an INSERT")
    };
    let (_, batch) = insert_rows(&catalog(), &insert)?;
    let row = |row| {
        batch
            .columns()
            .iter()
            .map(|column| Value::from_array(column, row).to_string())
            .collect::<Vec<_>>()
            .join("|")
    };
    Ok((0..batch.num_rows()).map(row).collect())
}

#[test]
fn a_failed_definition_changes_nothing() {
    let mut catalog = catalog();
    for (sql, code) in [
        ("CREATE STREAM peaks (a INT)", "42P07"),
        ("CREATE STREAM s (a INT, A TEXT)", "42701"),
        ("CREATE STREAM s (a BYTEA)", "0A000"),
        ("CREATE STREAM s (a INT PRIMARY KEY)", "0A000"),
        ("CREATE STREAM s (a INT DEFAULT 1)", "0A000"),
        ("CREATE STREAM s (a DECIMAL(39,2))", "22023"),
        ("CREATE STREAM s (a INT) nonsense", "42601"),
        ("CREATE STREAM s (a INT); CREATE STREAM t (a INT)", "42601"),
        (
            "CREATE MATERIALIZED VIEW v AS SELECT MIN(cpu), MIN(at) FROM usage",
            "42701",
        ),
        ("DROP STREAM jobs", "2BP01"),
        ("DROP STREAM peaks", "42809"),
        ("DROP MATERIALIZED VIEW peaks, absent", "42P01"),
    ] {
        assert_eq!(catalog.apply(sql).unwrap_err().code, code, "{sql}");
        assert_eq!(catalog, self::catalog(), "{sql}");
    }
}

#[test]
fn cascade_drops_views_and_ids_are_not_reused() {
    let mut catalog = catalog();
    let ids = [
        catalog.stream("jobs").unwrap().id,
        catalog.view("peaks").unwrap().id,
    ];
    assert_eq!(
        catalog
            .apply("DROP STREAM IF EXISTS jobs, absent CASCADE")
            .unwrap()
            .dropped,
        ids
    );
    let again = catalog
        .apply("create stream Jobs (a int);")
        .unwrap()
        .stream
        .unwrap();
    assert!(again.name == "jobs" && again.id > ids[1]);
    assert_eq!(
        catalog
            .apply("CREATE STREAM IF NOT EXISTS jobs (b TEXT)")
            .unwrap()
            .stream,
        None
    );
}

#[test]
fn a_catalog_survives_serialisation() {
    let bytes = postcard::to_stdvec(&catalog()).unwrap();
    assert_eq!(postcard::from_bytes::<Catalog>(&bytes).unwrap(), catalog());
}

#[test]
fn statements_are_split_and_classified() {
    let statements = parse(
        "SELECT 'é;'; -- a ; comment\n ; CREATE STREAM \"é\"\n(a INT) ; EXPLAIN MATERIALIZED VIEW Peaks;
         COPY (SUBSCRIBE (SELECT * FROM peaks)) TO STDOUT; SUBSCRIBE peaks; BEGIN READ ONLY",
    )
    .unwrap();
    assert!(matches!(
        statements[..],
        [
            Statement::Other(_),
            _,
            _,
            Statement::Subscribe(..),
            _,
            Statement::Other(_)
        ]
    ));
    assert_eq!(
        statements[1],
        Statement::Define("CREATE STREAM \"é\"\n(a INT)".into())
    );
    assert_eq!(
        statements[2],
        Statement::Explain(Explained::View("peaks".into()))
    );
    assert_eq!(statements[3], statements[4]);
}

#[test]
fn explain_finds_a_view_or_compiles_one() {
    let catalog = catalog();
    for (sql, name) in [
        ("EXPLAIN peaks", "peaks"),
        ("EXPLAIN SELECT * FROM peaks WHERE job_id = 1", "peaks"),
        ("EXPLAIN SELECT COUNT(*) FROM jobs", "query"),
        (
            "EXPLAIN CREATE MATERIALIZED VIEW v AS SELECT owner FROM jobs",
            "query",
        ),
    ] {
        let Statement::Explain(subject) = only(sql) else {
            panic!("{sql}")
        };
        assert_eq!(catalog.explained(&subject).unwrap().0.name, name);
    }
}

#[test]
fn a_selection_exposes_its_equalities_and_order() {
    let sql = "SELECT job_id, max_cpu AS peak FROM peaks p WHERE (p.job_id = '7' AND 2.0 = machine_id) AND matches > 1
               ORDER BY peak DESC, 1, matches NULLS FIRST LIMIT CAST('5' AS INT) OFFSET 2";
    let selection = selection(sql).unwrap();
    let equalities: Vec<_> = selection
        .filter
        .as_ref()
        .unwrap()
        .conjuncts()
        .iter()
        .map(Expr::as_equality)
        .collect();
    assert_eq!(
        equalities,
        [Some((1, &Value::Int(7))), Some((0, &Value::Int(2))), None]
    );
    let order: Vec<_> = selection
        .order
        .iter()
        .map(|key| (key.expr.as_column(), key.descending, key.nulls_first))
        .collect();
    assert_eq!(
        order,
        [
            (Some(2), true, true),
            (Some(1), false, false),
            (Some(3), false, true)
        ]
    );
    assert_eq!(
        (selection.limit, selection.offset, selection.columns[1].ty),
        (Some(5), 2, Type::Double)
    );
}

#[test]
fn other_queries_are_not_selections_but_mistakes_are_errors() {
    for sql in [
        "SELECT 1",
        "SELECT COUNT(*) FROM peaks",
        "SELECT DISTINCT job_id FROM peaks",
        "SELECT current_version(), * FROM peaks",
        "SELECT * FROM peaks, peaks p",
        "SELECT * FROM skewproof.workers",
    ] {
        assert_eq!(selection(sql).unwrap_err().code, "0A000", "{sql}");
    }
    for (sql, code) in [
        ("SELECT absent FROM peaks", "42703"),
        ("SELECT * FROM peaks ORDER BY 5", "42P10"),
        ("SELECT * FROM peaks LIMIT -1", "2201W"),
        ("SELECT * FROM peaks WHERE job_id = 'x'", "22P02"),
    ] {
        assert_eq!(selection(sql).unwrap_err().code, code, "{sql}");
    }
}

#[test]
fn insert_converts_values_to_their_columns() {
    assert_eq!(
        inserted("INSERT INTO jobs (due, job_id, budget) VALUES ('2024-02-29', '7', 1.005), (DEFAULT, 1 + 1, -3)").unwrap(),
        ["7|NULL|NULL|1.01|2024-02-29", "2|NULL|NULL|-3.00|NULL"]
    );
    for (sql, code) in [
        ("INSERT INTO jobs VALUES (NULL)", "23502"),
        ("INSERT INTO jobs VALUES (true)", "42804"),
        ("INSERT INTO jobs VALUES (1, 'a', 3000000000)", "22003"),
        ("INSERT INTO jobs (job_id) VALUES (1, 2)", "42601"),
        ("INSERT INTO jobs (absent) VALUES (1)", "42703"),
        ("INSERT INTO peaks VALUES (1)", "42809"),
    ] {
        assert_eq!(inserted(sql).unwrap_err().code, code, "{sql}");
    }
}

#[test]
fn a_stream_on_a_topic_comes_and_goes_with_its_rejects() -> Result<(), SqlError> {
    let mut catalog = Catalog::default();
    let create = |options| format!("CREATE STREAM s (n INT) WITH ({options})");
    let code = |catalog: &mut Catalog, sql: &str| catalog.apply(sql).err().map(|error| error.code);
    for (options, expected) in [
        ("kafka_brokers = 'a:1'", "22023"),
        ("kafka_topic = 7", "22023"),
        ("kafka_topic = '^.*'", "22023"),
        ("kafka_topic = 'a', kafka_topic = 'b'", "0A000"),
        ("kafka_topic = 'a', kafka_group = 'b'", "0A000"),
    ] {
        assert_eq!(code(&mut catalog, &create(options)), Some(expected.into()));
    }
    let create = create("kafka_topic = 't', kafka_brokers = 'a:1,b:2'");
    catalog.apply("CREATE STREAM s_rejected (n INT)")?;
    let before = catalog.clone();
    assert_eq!(code(&mut catalog, &create), Some("42P07".into()));
    assert_eq!(catalog, before);

    catalog.apply("DROP STREAM s_rejected")?;
    assert_eq!(
        catalog.apply(&create)?.view.as_ref(),
        catalog.view("s_rejected")
    );
    catalog.apply("CREATE MATERIALIZED VIEW faults AS SELECT COUNT(*) FROM s_rejects")?;
    for sql in ["DROP STREAM s_rejects CASCADE", "DROP STREAM s"] {
        assert_eq!(code(&mut catalog, sql), Some("2BP01".into()));
    }
    catalog.apply("DROP VIEW faults")?;
    assert_eq!(catalog.apply("DROP STREAM s")?.dropped.len(), 3);
    assert_eq!((catalog.streams().count(), catalog.views().count()), (0, 0));
    Ok(())
}

#[test]
fn a_table_on_a_topic_keeps_its_origins_to_itself() -> Result<(), SqlError> {
    let mut catalog = Catalog::default();
    let options = "kafka_topic = 't', remember_deletions = '2 seconds'";
    catalog.apply(&format!(
        "CREATE TABLE t (n INT PRIMARY KEY) WITH ({options})"
    ))?;
    for (sql, code) in [
        (r#"DROP TABLE "t#origins""#, "2BP01"),
        (r#"ALTER TABLE "t#origins" ADD n INT"#, "2BP01"),
        (r#"ALTER TABLE "t#origins" RENAME TO other"#, "2BP01"),
        (r#"CREATE TABLE "other#origins" (n INT)"#, "42602"),
    ] {
        assert_eq!(catalog.apply(sql).unwrap_err().code, code, "{sql}");
    }
    catalog.apply("ALTER TABLE t RENAME TO u")?;
    let origins = catalog.origins_of(catalog.stream("u").unwrap()).unwrap();
    let remembered = origins.table.as_ref().unwrap().remember_deletions_micros;
    assert_eq!(
        (remembered, catalog.listed_streams().count()),
        (2_000_000, 2)
    );
    catalog.apply("DROP TABLE u")?;
    assert_eq!((catalog.streams().count(), catalog.views().count()), (0, 0));
    Ok(())
}

#[test]
fn a_views_options_are_checked_kept_and_altered() {
    let mut catalog = Catalog::default();
    let script = "CREATE STREAM s (n INT);
        CREATE MATERIALIZED VIEW v (m) WITH (on_error = 'skip') AS SELECT 1 / n FROM s";
    catalog.apply_all(script).unwrap();
    let view = catalog.view("v").unwrap().clone();
    for (rest, code) in [
        ("v SET (on_error = 'fail', replicas = 3)", "22023"),
        ("v SET (priority = 'urgent')", "22023"),
        ("v SET (memory_limit = '4 parsecs')", "22023"),
        ("v SET (on_error = 'ignore')", "22023"),
        ("v SET (on_error = 'fail', on_error = 'skip')", "22023"),
        ("v SET (colour = 'red')", "22023"),
        ("v ADD COLUMN w INT", "0A000"),
        ("s SET (on_error = 'fail')", "42809"),
        ("w SET (on_error = 'fail')", "42P01"),
    ] {
        let refusal = catalog.apply(&format!("ALTER MATERIALIZED VIEW {rest}"));
        assert_eq!(refusal.unwrap_err().code, code, "{rest}");
        assert_eq!(catalog.options(view.id).on_error, OnError::Skip);
    }
    let script = "ALTER MATERIALIZED VIEW v SET (ON_ERROR = Fail);
        ALTER MATERIALIZED VIEW IF EXISTS w SET (on_error = 'skip')";
    catalog.apply_all(script).unwrap();
    assert_eq!(catalog.options(view.id).on_error, OnError::Fail);
    assert!(catalog.view("v") == Some(&view) && catalog.is_sound(&Catalog::default()));
}

#[test]
fn a_view_keeps_the_views_that_it_reads_from_being_dropped() {
    let mut catalog = Catalog::default();
    // The names sort against the order of the chain.
    let chain = "CREATE STREAM s (k INT, n INT);
        CREATE MATERIALIZED VIEW c AS SELECT k, avg(n) AS mean FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW b AS SELECT mean, count(*) AS n FROM c JOIN s USING (k) GROUP BY 1;
        CREATE MATERIALIZED VIEW a AS SELECT max(b.n) FROM b, c WHERE b.mean = c.mean";
    catalog.apply_all(chain).unwrap();
    assert!(catalog.is_sound(&Catalog::default()));
    let id = |name| catalog.view(name).unwrap().id;
    let sources = catalog.view("a").unwrap().sources();
    assert_eq!(Vec::from_iter(sources), [id("c"), id("b")]);

    let refusal = catalog.apply("DROP VIEW b").unwrap_err();
    assert_eq!(refusal.code, "2BP01");
    assert!(refusal.message.contains("view b because view a"));
    assert_eq!(catalog.apply("DROP VIEW c, b").unwrap_err().code, "2BP01");
    let dropped = |sql| catalog.clone().apply(sql).unwrap().dropped.len();
    assert_eq!(dropped("DROP VIEW b, a"), 2);
    assert_eq!(dropped("DROP VIEW c CASCADE"), 3);
    assert_eq!(dropped("DROP STREAM s CASCADE"), 4);
}

#[test]
fn a_condition_across_views_reads_only_variables_whatever_its_types() {
    let mut catalog = Catalog::default();
    let script = "CREATE STREAM s (k INT, n INT);
        CREATE MATERIALIZED VIEW m AS SELECT k, avg(n) AS mean FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW v AS SELECT s.k FROM s, m WHERE s.k = m.k AND n > mean";
    catalog.apply_all(script).unwrap();
    let view = catalog.view("v").unwrap();
    let mut reads = view.conditions[0].columns().into_iter();
    assert!(reads.all(|variable| variable < view.variables.len()));
}

#[test]
fn a_subquery_that_aggregates_is_an_inner_view_which_goes_with_its_view() {
    let mut catalog = Catalog::default();
    catalog.apply("CREATE STREAM s (k INT, n INT)").unwrap();
    let names = |catalog: &Catalog| Vec::from_iter(catalog.views().map(|it| it.name.clone()));
    let view = "CREATE MATERIALIZED VIEW v AS
        WITH s AS (SELECT k, n FROM s WHERE n > 0), t (key, most) AS (SELECT k, max(n) FROM s GROUP BY k),
            unused AS (SELECT count(*) FROM s)
        SELECT a.key, b.most, c.x FROM t a, t b (k2), (SELECT DISTINCT most AS x FROM t) c, s
        WHERE a.key = b.k2 AND c.x = s.n";
    let before = catalog.clone();
    catalog.apply(&format!("{view} AND missing")).unwrap_err();
    assert_eq!(catalog, before);

    catalog.apply(view).unwrap();
    assert_eq!(names(&catalog), ["v", "v#1", "v#2"]);
    assert!(catalog.is_sound(&Catalog::default()));
    assert!(catalog.view("v").unwrap().as_written(&catalog, 0).is_ok());
    assert_eq!(
        catalog.apply("DROP VIEW \"v#1\"").unwrap_err().code,
        "2BP01"
    );
    for drop in ["DROP VIEW v", "DROP VIEW \"v#2\" CASCADE"] {
        let mut catalog = catalog.clone();
        catalog.apply(drop).unwrap();
        assert!(names(&catalog).is_empty());
    }

    let replace = view.replace("CREATE", "CREATE OR REPLACE");
    let flat = catalog.apply("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k FROM s");
    catalog.complete_replacement(flat.unwrap().replacement.unwrap());
    assert_eq!(names(&catalog), ["v"]);
    let replacement = catalog.apply(&format!("{replace} AND s.k > 1")).unwrap();
    catalog.complete_replacement(replacement.replacement.unwrap());
    assert_eq!(names(&catalog), ["v", "v#1", "v#2"]);
    assert!(catalog.is_sound(&Catalog::default()));

    let doubled = (1..40).map(|n| format!(", q{n} AS (SELECT a.k FROM q{0} a, q{0} b)", n - 1));
    let doubled = String::from_iter(doubled);
    let view = format!(
        "CREATE MATERIALIZED VIEW w AS WITH q0 AS (SELECT k FROM s){doubled} SELECT k FROM q39"
    );
    assert!(catalog.apply(&view).is_err());
}

#[test]
fn a_table_on_a_topic_is_dumped_without_its_companions() -> Result<(), SqlError> {
    let create =
        "CREATE TABLE t (k INT PRIMARY KEY) WITH (kafka_topic = 't', kafka_brokers = 'a:1')";
    let mut catalog = Catalog::default();
    catalog.apply(create)?;
    let dump = skewproof_sql::definitions(&catalog)?;
    assert_eq!(dump.len(), 1, "{dump:?}");
    let needed = |it| skewproof_sql::statements_for(it, &dump[0], |_| true, || Ok(()));
    let empty = Catalog::default();
    assert_eq!((needed(&catalog)?.len(), needed(&empty)?.len()), (0, 1));
    Ok(())
}
